//! What keeps one application or token from delaying the others on a log node.
//!
//! Each shard queues its work by tenant in a [`FairQueue`]. The queues of all shards draw on the
//! node's [`Shares`], and charge what they hold to its memory budget.

mod fair_queue;
mod shares;
mod work;

use std::{num::NonZeroU64, time::Duration};

pub use fair_queue::FairQueue;
use serde::Deserialize;
pub use shares::Shares;
use tailfold_protocol::{memory::MemoryBudget, text::deserialize_duration};
pub use work::{Tenant, WorkClass, WorkSize};

/// New workloads are refused once the workload tables take this part of the memory budget.
const WORKLOAD_MEMORY_PERCENT: usize = 60;

/// The table `[tuning.isolation]` of a node's configuration file.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct IsolationConfig {
    /// The rate below which the node never throttles a tenant, in the units of [`WorkSize`].
    pub min_share_cost_per_second: NonZeroU64,
    /// The shares grow while commits take at most this much longer than the fastest recent one.
    #[serde(deserialize_with = "deserialize_duration")]
    pub target_commit_delay: Duration,
    /// In the whole cluster. Each shard enforces an equal part.
    pub max_workloads_per_application: u64,
    /// In each shard.
    pub max_subscriptions_per_application: usize,
    /// In each shard.
    pub max_kafka_producers_per_application: usize,
}

impl Default for IsolationConfig {
    fn default() -> Self {
        Self {
            min_share_cost_per_second: const { NonZeroU64::new(8 << 20).unwrap() },
            target_commit_delay: Duration::from_millis(3),
            max_workloads_per_application: 100_000_000,
            max_subscriptions_per_application: 4096,
            max_kafka_producers_per_application: 32_768,
        }
    }
}

/// How many of an application's queued appends a leader proposes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Admission {
    #[default]
    Open,
    /// One entry, after the previous one is applied. The backlog counts only applied inputs, so a
    /// full pipeline would exceed its limit by its whole size.
    Serial,
    Closed,
}

/// The limits that the shards of one node share.
pub struct Isolation {
    pub config: IsolationConfig,
    pub shares: Shares,
    pub memory: MemoryBudget,
    /// A share of `memory`.
    pub workload_memory: MemoryBudget,
}

impl Isolation {
    pub fn new(config: IsolationConfig, memory: MemoryBudget) -> Self {
        let workload_memory = memory.create_share(WORKLOAD_MEMORY_PERCENT);
        Self { config, shares: Shares::new(&config), memory, workload_memory }
    }

    /// While this is true, each tenant gets only the memory that it needs to make progress.
    pub fn is_memory_exhausted(&self) -> bool {
        self.memory.get_available_bytes() == 0
    }
}

impl Default for Isolation {
    /// Has no memory limit.
    fn default() -> Self {
        Self::new(IsolationConfig::default(), MemoryBudget::new(usize::MAX))
    }
}
