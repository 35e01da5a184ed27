//! What keeps one application or token from delaying the others on a log node.
//!
//! Each shard queues its work by tenant in a [`FairQueue`]. The queues of all shards draw on the
//! node's [`Shares`] of time, and each application is charged for its bytes in [`MemoryShares`].

mod fair_queue;
mod memory_shares;
mod record_window;
mod shares;
mod work;

use std::num::NonZeroU64;

pub use fair_queue::FairQueue;
pub use memory_shares::{ApplicationCharges, CHARGE_RESOLUTION_BYTES, MemoryShares};
pub use record_window::{ApplicationWindows, LARGE_RECORD_BYTES, RecordWindow, WindowCharge};
use serde::{Deserialize, Deserializer, de::Error};
pub use shares::Shares;
use tailfold_protocol::{AppId, memory::MemoryBudget};
pub use work::{Tenant, WorkClass, WorkSize};

/// The parts of the memory budget that the applications divide.
const TABLE_MEMORY_PERCENT: usize = 66;
const BUFFER_MEMORY_PERCENT: usize = 20;
/// The limit of one queue or outbox of an application in a shard, with and without memory credit.
const MAX_BUFFER_BYTES: usize = 64 << 20;
const MIN_BUFFER_BYTES: usize = 256 << 10;

/// The table `[tuning.isolation]` of a node's configuration file.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct IsolationConfig {
    /// The rate below which the node never throttles a tenant, in the units of [`WorkSize`].
    pub min_share_cost_per_second: NonZeroU64,
    #[doc(hidden)]
    #[serde(deserialize_with = "refuse_target_commit_delay")]
    pub target_commit_delay: (),
    /// In the whole cluster. Each shard enforces an equal part.
    pub max_workloads_per_application: u64,
    /// In each shard.
    pub max_subscriptions_per_application: usize,
    /// In each shard.
    pub max_kafka_producers_per_application: usize,
}

fn refuse_target_commit_delay<'a, D: Deserializer<'a>>(_: D) -> Result<(), D::Error> {
    Err(D::Error::custom(
        "release 0.3.0 removed target_commit_delay; delete it, and raise min_share_cost_per_second \
         to favor throughput",
    ))
}

impl Default for IsolationConfig {
    fn default() -> Self {
        Self {
            min_share_cost_per_second: const { NonZeroU64::new(8 << 20).unwrap() },
            target_commit_delay: (),
            max_workloads_per_application: 100_000_000,
            max_subscriptions_per_application: 4096,
            max_kafka_producers_per_application: 32_768,
        }
    }
}

/// The limits that the shards of one node share.
pub struct Isolation {
    pub config: IsolationConfig,
    pub shares: Shares,
    pub memory: MemoryBudget,
    /// For workloads, timers and Kafka producers.
    pub tables: MemoryShares,
    /// For outboxes, sessions, consumer groups, and the inputs and steps that wait for an entry.
    pub buffers: MemoryShares,
    pub large_records: RecordWindow,
    /// Separate from `large_records`, for which a delivery waits at its receiver.
    pub large_deliveries: ApplicationWindows,
}

impl Isolation {
    pub fn new(config: IsolationConfig, memory: MemoryBudget) -> Self {
        let [tables, buffers] = [TABLE_MEMORY_PERCENT, BUFFER_MEMORY_PERCENT]
            .map(|percent| MemoryShares::new(memory.create_share(percent)));
        Self {
            config,
            shares: Shares::new(&config),
            memory,
            tables,
            buffers,
            large_records: RecordWindow::default(),
            large_deliveries: ApplicationWindows::default(),
        }
    }

    /// While this is true, each tenant gets only the memory that it needs to make progress.
    pub fn is_memory_exhausted(&self) -> bool {
        self.memory.get_available_bytes() == 0
    }

    /// Returns whether a queue or an outbox of `app` that has `size_bytes` may grow. Without an
    /// application, only the limits that all of them share apply.
    pub fn has_buffer_credit(&self, app: impl Into<Option<AppId>>, size_bytes: usize) -> bool {
        size_bytes < MIN_BUFFER_BYTES
            || (size_bytes <= MAX_BUFFER_BYTES
                && !self.is_memory_exhausted()
                && app.into().is_none_or(|app| self.buffers.has_credit(app)))
    }
}

impl Default for Isolation {
    /// Has no memory limit.
    fn default() -> Self {
        Self::new(IsolationConfig::default(), MemoryBudget::new(usize::MAX))
    }
}

#[cfg(test)]
mod tests {
    use serde::de::value::{Error, MapDeserializer};

    use super::*;

    #[test]
    fn limits_a_buffer_without_an_application() {
        let has_credit = |size_bytes| Isolation::default().has_buffer_credit(None, size_bytes);
        assert_eq!([MAX_BUFFER_BYTES, MAX_BUFFER_BYTES + 1].map(has_credit), [true, false]);
    }

    #[test]
    fn names_the_removed_setting() {
        let table = MapDeserializer::<_, Error>::new([("target_commit_delay", "3ms")].into_iter());
        let error = IsolationConfig::deserialize(table).unwrap_err().to_string();
        assert!(error.contains("removed target_commit_delay"), "{error}");
    }
}
