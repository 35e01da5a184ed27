//! The shards that all lanes of a node lead, and whether the node should give one up.

use std::{
    sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tailfold_protocol::MonotonicTime;

/// The time in which a transfer shows in the counts of both nodes, and in their peers' copies.
const TRANSFER_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct LedShards {
    count: AtomicU32,
    is_overloaded: AtomicBool,
    /// A monotonic time.
    next_transfer_at: AtomicU64,
}

impl LedShards {
    pub fn replace_lane_count(&self, previous_count: u32, count: u32) {
        if count != previous_count {
            self.count.fetch_add(count.wrapping_sub(previous_count), Relaxed);
        }
    }

    pub fn get_count(&self) -> u32 {
        self.count.load(Relaxed)
    }

    pub fn set_overloaded(&self, is_overloaded: bool) {
        self.is_overloaded.store(is_overloaded, Relaxed);
    }

    pub fn record_transfer(&self, now: MonotonicTime) {
        self.next_transfer_at.store((now + TRANSFER_INTERVAL).0, Relaxed);
    }

    /// Returns whether the node is overloaded, and the counts include its last transfer.
    pub fn may_shed_load(&self, now: MonotonicTime) -> bool {
        self.is_overloaded.load(Relaxed) && now.0 >= self.next_transfer_at.load(Relaxed)
    }
}
