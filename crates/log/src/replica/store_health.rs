//! Judges a replica's store by its progress, because its disk can fail beside a working WAL.

use tailfold_health::TICKS_PER_SECOND;
use tailfold_protocol::LogIndex;
use tailfold_storage::GroupStore;

/// A store is impaired once a sealed checkpoint has waited this long while none became durable.
const FLUSH_TIMEOUT_TICKS: u64 = 2 * TICKS_PER_SECOND;
/// A store has failed once it has been impaired for this long. By then a peer has usually supplied a
/// damaged file, and followers that share the cause have reported it.
const FAILURE_TICKS: u64 = 3 * TICKS_PER_SECOND;
/// `status` blames the disk once a checkpoint has waited this long, which a merely busy disk avoids.
const STALL_TICKS: u64 = 15 * TICKS_PER_SECOND;

impl super::Replica {
    pub fn has_stalled_store(&self) -> bool {
        self.store_health.stall_ticks >= STALL_TICKS
    }
}

#[derive(Default)]
pub struct StoreHealth {
    durable_index: LogIndex,
    flush_wait_ticks: u64,
    /// The part of `flush_wait_ticks` since the disk was last full.
    stall_ticks: u64,
    impaired_ticks: u64,
}

impl StoreHealth {
    /// `has_unstored_application` says that the cluster map waits for the same disk, like a checkpoint.
    pub fn tick(&mut self, store: &GroupStore, has_unstored_application: bool, is_disk_full: bool) {
        let previous_index = std::mem::replace(&mut self.durable_index, store.get_durable_index());
        let is_waiting = has_unstored_application
            || store.has_pending_checkpoint() && previous_index == self.durable_index;
        self.flush_wait_ticks = if is_waiting { self.flush_wait_ticks + 1 } else { 0 };
        self.stall_ticks = if is_waiting && !is_disk_full { self.stall_ticks + 1 } else { 0 };
        self.impaired_ticks = if self.is_impaired(store) { self.impaired_ticks + 1 } else { 0 };
    }

    /// Returns whether `store` has a damaged file, or its disk completes no checkpoint or cluster map.
    pub fn is_impaired(&self, store: &GroupStore) -> bool {
        store.has_damage() || self.flush_wait_ticks >= FLUSH_TIMEOUT_TICKS
    }

    pub fn has_failed(&self) -> bool {
        self.impaired_ticks >= FAILURE_TICKS
    }
}
