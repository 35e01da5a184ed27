//! What an agent measures about its own load. These values affect placement, never output content.
//!
//! Rates of CPU time are in millicores: thousandths of a CPU second per second.

use serde::{Deserialize, Serialize};

use crate::{AppId, WorkloadIndex};

/// An agent measures its load at this interval while it has work.
pub const LOAD_SAMPLE_INTERVAL: std::time::Duration = std::time::Duration::from_millis(25);
/// The time constant of the moving averages in [`AgentLoad`].
pub const LOAD_SMOOTHING_TIME: std::time::Duration = std::time::Duration::from_millis(100);
/// A saturated agent whose waiting inputs need this long reports each sample at once.
pub const URGENT_QUEUE_DELAY_US: u32 = 20_000;

/// The load of one agent, summed over all its shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgentLoad {
    /// The cores that its affinity mask and its cgroup permit.
    pub core_count: u16,
    /// The CPU time that it receives when all those cores have work. It is lower than `core_count`
    /// under a quota, beside other processes, and on a host that withholds CPU time.
    pub capacity_millicores: u32,
    /// The CPU time of the whole process.
    pub busy_millicores: u32,
    /// The busy time plus the growth of the waiting work, in thousandths of the capacity, or the
    /// event loop's share of its core if that is higher. It exceeds 1000 in an overload.
    pub utilization_permille: u32,
    /// The busy time without recovery, in thousandths of the capacity, over [`Self::SETTLING_TIME`].
    pub settled_permille: u32,
    /// The part of the utilization that restores, replays, standbys and migrations take.
    pub recovery_permille: u32,
    /// The time that its live waiting inputs need at its capacity. 0 if a core was idle in the last
    /// sample, because the inputs then wait for something else.
    pub queue_delay_us: u32,
    /// The age of its oldest live input without a step, to within one sample.
    pub oldest_input_age_us: u32,
    /// The resident size of the process.
    pub memory_bytes: u64,
    pub memory_budget_bytes: u64,
    /// The leaders that are connected to it.
    pub shard_count: u16,
}

impl AgentLoad {
    /// The noise of a host or of the arrivals does not last this long.
    pub const SETTLING_TIME: std::time::Duration = std::time::Duration::from_millis(1500);
}

/// What the workloads that an agent owns in one shard have used since its previous such report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardUsage {
    pub period_us: u32,
    /// The totals of each application that had work.
    pub applications: Vec<(AppId, FoldUsage)>,
    /// The workloads that used at least 100 µs.
    pub workloads: Vec<WorkloadUsage>,
}

/// Folds and queries, without replays, migrations and the input that initializes a guest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoldUsage {
    pub input_count: u32,
    /// Measured for inputs that run on a guest thread. Estimated from gas for those on the event
    /// loop, where reading the clock would cost as much as the input.
    pub cpu_ns: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkloadUsage {
    pub workload: WorkloadIndex,
    pub app: AppId,
    pub usage: FoldUsage,
    /// The estimated size of its instance.
    pub memory_bytes: u64,
    /// The age of its oldest live input without a step, at the end of the period.
    pub oldest_input_age_us: u32,
}

/// Which agents own the workloads of one application in one shard.
///
/// A workload belongs to the bucket that the leading bits of its index's hash select.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerTable {
    /// The agent index of each bucket's owner. The length is a power of two.
    pub owners: Vec<u32>,
    /// By bucket: the index of the agent that runs it while its owner is unfit.
    pub substitutes: std::collections::BTreeMap<u16, u32>,
    /// By bucket: the index of the agent that has a standby of one of its workloads.
    pub standbys: std::collections::BTreeMap<u16, u32>,
    /// Whether an input costs more than the messages that a further owner needs.
    pub is_expensive: bool,
}
