//! Decides when queued appends become batches.
//!
//! An append that follows a pause is sent at once. Under load, all shards flush together, a fixed
//! number of times per commit latency. So one write carries the batches of a whole lane, and the
//! added delay stays a small fraction of the latency.

use std::time::Duration;

use tailfold_protocol::MonotonicTime;

const FLUSHES_PER_ROUND_TRIP: u32 = 8;

pub(super) struct SendInterval {
    max_interval: Duration,
    smoothed_round_trip: Duration,
    last_flush: MonotonicTime,
}

impl SendInterval {
    pub(super) fn new(max_interval: Duration) -> Self {
        Self { max_interval, smoothed_round_trip: Duration::ZERO, last_flush: MonotonicTime(0) }
    }

    /// Returns the earliest time for the next flush.
    pub(super) fn get_flush_time(&self) -> MonotonicTime {
        self.last_flush + self.max_interval.min(self.smoothed_round_trip / FLUSHES_PER_ROUND_TRIP)
    }

    pub(super) fn record_flush(&mut self, now: MonotonicTime) {
        self.last_flush = now;
    }

    pub(super) fn record_round_trip(&mut self, round_trip: Duration) {
        self.smoothed_round_trip = (self.smoothed_round_trip * 7 + round_trip) / 8;
    }
}
