//! Keeps the time of all groups advancing together after the clocks are set back.
//!
//! A group's time never decreases. If it stood still until the clocks had caught up, no timer would
//! fire, and each group would stop at another value, so that no later entry would be in a restore.
//! The floor instead continues from the latest time of any group at half speed. For example, clocks
//! that are set back by 10 minutes reach it after 20 minutes. Until then it is the groups' time.

use std::sync::atomic::{AtomicI64, Ordering};

use tailfold_protocol::{MonotonicTime, Timestamp};

/// The monotonic time that passes for each unit by which the floor advances.
const SLOWDOWN_FACTOR: u64 = 2;

/// Shared by a node's lanes, which also exchange it with their peers.
#[derive(Default)]
pub struct TimeFloor {
    /// The floor at monotonic time 0.
    origin_us: AtomicI64,
}

impl TimeFloor {
    /// `time` is a committed time or a peer's floor that was observed before `now` was read.
    pub fn record_time(&self, now: MonotonicTime, time: Timestamp) {
        let origin_us = time.0.saturating_sub_unsigned(now.0 / SLOWDOWN_FACTOR);
        self.origin_us.fetch_max(origin_us, Ordering::Relaxed);
    }

    pub fn get_time(&self, now: MonotonicTime) -> Timestamp {
        let origin_us = self.origin_us.load(Ordering::Relaxed);
        Timestamp(origin_us.saturating_add_unsigned(now.0 / SLOWDOWN_FACTOR))
    }
}
