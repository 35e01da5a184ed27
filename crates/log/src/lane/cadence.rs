//! The interval at which a lane's leaders propose entries.
//!
//! A commit costs a WAL write and several frames and wake-ups on every replica, whatever its size.
//! Under load all leaders therefore propose at multiples of one interval, so that they share those
//! costs, and an agent's steps are ready for the proposal after the one that carried their inputs.
//! The intervals are powers of two, so lanes with different loads still coincide.
//! journal/proposal-cadence.md has the measurements.

use std::time::Duration;

/// The lowest applied rate in bytes per second for each interval in microseconds, descending.
const INTERVALS: [(u64, u64); 5] =
    [(72 << 20, 8192), (48 << 20, 4096), (8 << 20, 2048), (2 << 20, 1024), (512 << 10, 512)];

#[derive(Default)]
pub struct Cadence {
    bytes_in_tick: u64,
    /// The smoothed rate of applied entries, over the lane's leaders and followers.
    bytes_per_second: u64,
    interval: Duration,
}

impl Cadence {
    pub fn record_applied_bytes(&mut self, size_bytes: usize) {
        self.bytes_in_tick += size_bytes as u64;
    }

    pub fn tick(&mut self, max_interval: Duration) {
        let bytes_per_second = std::mem::take(&mut self.bytes_in_tick) * super::TICKS_PER_SECOND;
        self.bytes_per_second = (3 * self.bytes_per_second + bytes_per_second) / 4;
        let step = INTERVALS.iter().find(|(min_rate, _)| self.bytes_per_second >= *min_rate);
        let interval_us = step.map_or(0, |(_, interval_us)| *interval_us);
        self.interval = Duration::from_micros(interval_us).min(max_interval);
    }

    /// Returns zero at low load.
    pub fn get_interval(&self) -> Duration {
        self.interval
    }
}
