//! What a shard's workloads and agents have recently used, for `tailfold top`.
//!
//! A leader sums its agents' reports over a window of the last 5 to 10 s. A new leader's window
//! starts empty. Rates of CPU time are in millicores: thousandths of a CPU second per second.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{AppId, NodeId};

/// A shard lists at most this many workloads of each application.
pub const MAX_BUSY_WORKLOAD_COUNT: usize = 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLoad {
    pub window: Duration,
    /// The agents that have reported in the last 2 s.
    pub agents: Vec<AgentUsage>,
    /// The applications that had work in this shard.
    pub applications: Vec<(AppId, Work)>,
    /// Each application's workloads with the most CPU time.
    pub workloads: Vec<BusyWorkload>,
}

/// The folds and queries in a window, without replays and migrations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    pub input_count: u64,
    pub cpu_ns: u64,
}

impl Work {
    pub fn add_work(&mut self, other: Self) {
        self.input_count += other.input_count;
        self.cpu_ns = self.cpu_ns.saturating_add(other.cpu_ns);
    }

    /// Returns `None` without inputs.
    pub fn compute_input_time(&self) -> Option<Duration> {
        self.cpu_ns.checked_div(self.input_count).map(Duration::from_nanos)
    }
}

/// One agent's load in all its shards. The CPU times are means over `measured_time`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgentUsage {
    pub node: NodeId,
    pub measured_time: Duration,
    pub busy_millicores: u32,
    pub capacity_millicores: u32,
    /// The age of its oldest input without a step.
    pub oldest_input_age: Duration,
    pub memory_bytes: u64,
    pub memory_budget_bytes: u64,
    /// The estimated size of each application's instances and buffers.
    pub application_memory_bytes: Vec<(AppId, u64)>,
}

/// Where one workload's time goes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkloadCost {
    pub window: Duration,
    /// Omits the periods in which the workload used too little CPU time to be reported.
    pub work: Work,
    /// The CPU time of an input. It is the application's mean if `work` has no input.
    pub input_time: Duration,
    /// The estimated size of its instance, if `work` is not empty.
    pub memory_bytes: Option<u64>,
    /// The recent mean from an input's timestamp to the commit of its step.
    pub latency: Duration,
    /// The shard's recent mean from the arrival of a step to its commit.
    pub commit_time: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BusyWorkload {
    pub app: AppId,
    pub key: String,
    pub owner: Option<NodeId>,
    pub waiting_input_count: u64,
    /// The age of its oldest unprocessed input, or zero.
    pub wait: Duration,
    pub cost: WorkloadCost,
}
