//! The settings of an agent.

use serde::{Deserialize, Serialize};
use tailfold_runtime::Workload;

/// The table `[tuning.agent]` of a node's configuration file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AgentConfig {
    /// An instance without inputs for this long is evicted, and restored on its next input.
    pub idle_timeout_ms: u64,
    /// Limits the estimated size of instances and buffered inputs, besides the memory budget.
    pub max_instance_bytes: u64,
    /// The inputs that the agent buffers per shard and application. It reads further ones later.
    pub max_buffered_input_bytes: usize,
    /// A workload that takes longer than this to restore and replay asks for a standby.
    pub standby_threshold_us: u64,
    /// Snapshots are at least this many inputs apart, whatever their replay cost.
    pub min_snapshot_interval_inputs: u64,
    /// Snapshots are due after this many inputs, whatever their replay cost.
    pub max_snapshot_interval_inputs: u64,
    /// The gas allowance of an input on the event loop, as estimated time.
    pub heavy_input_us: u64,
    /// Concurrent short guest jobs; long ones get half as many. With 0, a node uses all its
    /// cores, and at least 2.
    pub guest_thread_count: usize,
    /// Gives every workload deltas, whatever they cost, after this many transactions each.
    #[serde(skip)]
    pub delta_interval_for_tests: Option<u64>,
    #[serde(skip)]
    pub state_observer_for_tests: Option<StateObserver>,
    #[serde(skip)]
    pub defect_for_tests: Option<SpeculationDefect>,
}

/// Receives an instance after each transaction, restore and run of deltas.
pub type StateObserver = fn(&mut Workload, StateOrigin);

/// How an instance has reached its position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StateOrigin {
    Fold,
    Snapshot,
    Deltas,
}

/// Speculative state that the agent wrongly keeps when a leader's connection ends. Tests set one to
/// show that the shard alone keeps the outputs right.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpeculationDefect {
    KeepsInstance,
    KeepsInstanceInJob,
    KeepsQueuedInputs,
}

impl Default for AgentConfig {
    fn default() -> Self {
        Self {
            idle_timeout_ms: 10 * 60 * 1000,
            max_instance_bytes: i64::MAX as u64,
            max_buffered_input_bytes: 32 << 20,
            standby_threshold_us: 50_000,
            min_snapshot_interval_inputs: 1,
            max_snapshot_interval_inputs: u32::MAX.into(),
            heavy_input_us: 200,
            guest_thread_count: 0,
            delta_interval_for_tests: None,
            state_observer_for_tests: None,
            defect_for_tests: None,
        }
    }
}
