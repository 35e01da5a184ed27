//! The interval at which a lane's leaders propose entries.
//!
//! A commit costs a WAL write and several frames and wake-ups on every replica, whatever its size.
//! Under load all leaders therefore propose at multiples of one interval, so that they share those
//! costs, and an agent's steps are ready for the proposal after the one that carried their inputs.
//! The intervals are powers of two, so lanes with different loads still coincide.
//! journal/proposal-cadence.md has the measurements.
//!
//! A loaded lane also lengthens its interval up to its commit latency. Slow commits mean a distant
//! or congested peer, which more frequent proposals slow further; see journal/scaling.md.

use std::time::Duration;

/// The lowest applied rate in bytes per second for each interval in microseconds, descending.
const INTERVALS: [(u64, u64); 5] =
    [(72 << 20, 8192), (48 << 20, 4096), (8 << 20, 2048), (2 << 20, 1024), (512 << 10, 512)];

/// Limits the effect of one pause on the smoothed commit latency.
const MAX_COMMIT_SAMPLE: Duration = Duration::from_millis(16);
const COMMIT_SMOOTHING_SAMPLES: u32 = 64;

#[derive(Default)]
pub struct ProposalInterval {
    bytes_in_tick: u64,
    /// The smoothed rate of applied entries, over the lane's leaders and followers.
    bytes_per_second: u64,
    /// The smoothed time from a proposal until its entry is applied.
    commit_latency: Duration,
    interval: Duration,
}

impl ProposalInterval {
    pub fn record_applied_bytes(&mut self, size_bytes: usize) {
        self.bytes_in_tick += size_bytes as u64;
    }

    pub fn record_commit_latency(&mut self, latency: Duration) {
        let history = self.commit_latency * (COMMIT_SMOOTHING_SAMPLES - 1);
        self.commit_latency = (history + latency.min(MAX_COMMIT_SAMPLE)) / COMMIT_SMOOTHING_SAMPLES;
    }

    pub fn tick(&mut self, max_interval: Duration) {
        let bytes_per_second = std::mem::take(&mut self.bytes_in_tick) * super::TICKS_PER_SECOND;
        self.bytes_per_second = (3 * self.bytes_per_second + bytes_per_second) / 4;
        let step = INTERVALS.iter().find(|(min_rate, _)| self.bytes_per_second >= *min_rate);
        let min_interval_us = 1 << self.commit_latency.as_micros().max(1).ilog2();
        let interval_us = step.map_or(0, |&(_, interval_us)| interval_us.max(min_interval_us));
        self.interval = Duration::from_micros(interval_us).min(max_interval);
    }

    /// Returns zero at low load.
    pub fn get_interval(&self) -> Duration {
        self.interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_interval_us(bytes_per_second: u64, commit_latencies_us: &[u64]) -> u128 {
        let mut proposal_interval = ProposalInterval::default();
        for latency_us in commit_latencies_us {
            proposal_interval.record_applied_bytes(
                (bytes_per_second / crate::lane_state::TICKS_PER_SECOND) as usize,
            );
            proposal_interval.record_commit_latency(Duration::from_micros(*latency_us));
            proposal_interval.tick(Duration::from_micros(8192));
        }
        proposal_interval.get_interval().as_micros()
    }

    #[test]
    fn follows_the_commit_latency_only_under_load() {
        assert_eq!(compute_interval_us(1 << 20, &[5000; 500]), 4096);
        assert_eq!(compute_interval_us(1 << 20, &[100_000; 500]), 8192);
        assert_eq!(compute_interval_us(1 << 10, &[5000; 500]), 0);
    }

    #[test]
    fn ignores_one_slow_commit() {
        let mut latencies_us = vec![500; 500];
        let expected_us = compute_interval_us(1 << 20, &latencies_us);
        latencies_us.push(20_000_000);
        assert_eq!(compute_interval_us(1 << 20, &latencies_us), expected_us);
    }
}
