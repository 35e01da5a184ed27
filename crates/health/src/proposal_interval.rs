//! The interval at which a lane's leaders propose entries.
//!
//! A commit costs a WAL write and several frames and wake-ups on every replica, whatever its size.
//! Under load all leaders therefore propose at multiples of one interval, so that they share those
//! costs. The intervals are powers of two, so lanes with different loads still coincide.
//! journal/proposal-cadence.md has the measurements.
//!
//! A loaded lane also lengthens its interval up to its commit latency. Slow commits mean a distant
//! or congested peer, which more frequent proposals slow further; see journal/scaling.md.

use std::{ops::RangeInclusive, time::Duration};

use crate::TICKS_PER_SECOND;

/// The lowest rate in inputs per second for each interval in microseconds, descending. Up to 2,048 us,
/// an interval applies from the rate at which it saves most commits. The longer ones make the steps
/// of a nearly saturated lane larger.
const INTERVALS: [(u64, u64); 5] =
    [(300_000, 8192), (120_000, 4096), (2_500, 2048), (1_800, 1024), (1_200, 512)];
const RATE_SMOOTHING_TICKS: u64 = 4;
/// The rate at which a frame waits about 1 ms for a leader's event loop. The wait grows with its square.
const INPUTS_PER_SECOND_AT_1_MS: u64 = 60_000;
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(50);

/// Limits the effect of one pause on the smoothed commit latency.
const MAX_COMMIT_SAMPLE: Duration = Duration::from_millis(16);
const COMMIT_SMOOTHING_SAMPLES: u32 = 64;

#[derive(Default)]
pub struct ProposalInterval {
    input_count_in_tick: u64,
    /// The smoothed rate of applied inputs, over the lane's leaders and followers.
    inputs_per_second: u64,
    /// The smoothed time from a proposal until its entry is applied.
    commit_latency: Duration,
    interval: Duration,
}

impl ProposalInterval {
    pub fn record_applied_inputs(&mut self, input_count: u64) {
        self.input_count_in_tick += input_count;
    }

    pub fn record_commit_latency(&mut self, latency: Duration) {
        let history = self.commit_latency * (COMMIT_SMOOTHING_SAMPLES - 1);
        self.commit_latency = (history + latency.min(MAX_COMMIT_SAMPLE)) / COMMIT_SMOOTHING_SAMPLES;
    }

    pub fn tick(&mut self, bounds: RangeInclusive<Duration>) {
        let rate = std::mem::take(&mut self.input_count_in_tick) * TICKS_PER_SECOND;
        let history = self.inputs_per_second * (RATE_SMOOTHING_TICKS - 1);
        self.inputs_per_second = (history + rate) / RATE_SMOOTHING_TICKS;
        let step = INTERVALS.iter().find(|(min_rate, _)| self.inputs_per_second >= *min_rate);
        let min_interval_us = 1 << self.commit_latency.as_micros().max(1).ilog2();
        let interval_us = step.map_or(0, |&(_, interval_us)| interval_us.max(min_interval_us));
        self.interval = Duration::from_micros(interval_us).max(*bounds.start()).min(*bounds.end());
    }

    /// Returns the round trip that the lane's load alone can cause on a healthy leader.
    pub fn estimate_queueing_delay(&self) -> Duration {
        let delay_us = self.inputs_per_second.pow(2) / (INPUTS_PER_SECOND_AT_1_MS.pow(2) / 1000);
        Duration::from_micros(delay_us).min(MAX_QUEUEING_DELAY)
    }

    /// Returns zero at low load.
    pub fn get_interval(&self) -> Duration {
        self.interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_interval_us(inputs_per_second: u64, commit_latencies_us: &[u64]) -> u128 {
        let mut proposal_interval = ProposalInterval::default();
        for latency_us in commit_latencies_us {
            proposal_interval.record_applied_inputs(inputs_per_second / TICKS_PER_SECOND);
            proposal_interval.record_commit_latency(Duration::from_micros(*latency_us));
            proposal_interval.tick(Duration::ZERO..=Duration::from_micros(8192));
        }
        proposal_interval.get_interval().as_micros()
    }

    #[test]
    fn follows_the_commit_latency_only_under_load() {
        assert_eq!(compute_interval_us(1500, &[5000; 500]), 4096);
        assert_eq!(compute_interval_us(1500, &[100_000; 500]), 8192);
        assert_eq!(compute_interval_us(100, &[5000; 500]), 0);
    }

    #[test]
    fn ignores_one_slow_commit() {
        let mut latencies_us = vec![500; 500];
        let expected_us = compute_interval_us(1500, &latencies_us);
        latencies_us.push(20_000_000);
        assert_eq!(compute_interval_us(1500, &latencies_us), expected_us);
    }
}
