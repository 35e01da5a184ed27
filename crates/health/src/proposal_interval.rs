//! The interval at which a lane's leaders propose entries.
//!
//! A commit costs a WAL write and several frames and wake-ups on every replica, whatever its size.
//! Under load all leaders therefore propose at multiples of one interval, so that they share those
//! costs. The interval follows the node's input rate, and is a power of two, so all lanes also share
//! wake-ups and WAL writes. journal/rounds.md and journal/data-path.md have the measurements.
//!
//! A lane that has an interval also lengthens it up to its commit latency. Slow commits mean a saturated
//! lane, or a distant or congested peer, which more frequent proposals slow further; see journal/scaling.md.

use std::{
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use crate::TICKS_PER_SECOND;

/// The node's inputs per second for each microsecond of the interval. A client that waits for each
/// answer reaches only a rate at which the interval is about as long as its round trip.
const INPUT_RATE_PER_MICROSECOND: u64 = 6;
/// A shorter interval would collect too few inputs to save a commit, so the lane has none.
const MIN_INTERVAL_US: u64 = 512;
/// The longest interval that the rate alone causes.
const LOADED_INTERVAL_US: u64 = 4096;
const RATE_SMOOTHING_TICKS: u64 = 4;
/// The rate at which a frame waits about 1 ms for a leader's event loop. The wait grows with its square.
const INPUTS_PER_SECOND_AT_1_MS: u64 = 60_000;
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(50);

/// Limits the effect of one pause on the smoothed commit latency.
const MAX_COMMIT_SAMPLE: Duration = Duration::from_millis(16);
const COMMIT_SMOOTHING_SAMPLES: u32 = 64;

/// The sum of the smoothed input rates of a node's lanes. Clones share it.
#[derive(Clone, Default)]
pub struct NodeInputRate(Arc<AtomicU64>);

impl NodeInputRate {
    /// Replaces one lane's `previous_rate` with `rate`, and returns the new sum.
    fn replace_lane_rate(&self, previous_rate: u64, rate: u64) -> u64 {
        let change = rate.wrapping_sub(previous_rate);
        self.0.fetch_add(change, Ordering::Relaxed).wrapping_add(change)
    }
}

#[derive(Default)]
pub struct ProposalInterval {
    node_rate: NodeInputRate,
    input_count_in_tick: u64,
    /// The smoothed rate of applied inputs, over the lane's leaders and followers.
    inputs_per_second: u64,
    /// The smoothed time from a proposal until its entry is applied.
    commit_latency: Duration,
    interval: Duration,
}

impl ProposalInterval {
    pub fn new(node_rate: NodeInputRate) -> Self {
        Self { node_rate, ..Self::default() }
    }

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
        let lane_rate = (history + rate) / RATE_SMOOTHING_TICKS;
        let previous_rate = std::mem::replace(&mut self.inputs_per_second, lane_rate);
        let node_rate = self.node_rate.replace_lane_rate(previous_rate, lane_rate);
        let interval_us = match node_rate / INPUT_RATE_PER_MICROSECOND {
            ..MIN_INTERVAL_US => 0,
            interval_us => {
                let commit_latency_us = self.commit_latency.as_micros() as u64;
                1 << interval_us.min(LOADED_INTERVAL_US).max(commit_latency_us).ilog2()
            }
        };
        self.interval = Duration::from_micros(interval_us).max(*bounds.start()).min(*bounds.end());
    }

    /// Returns the round trip that the lane's load alone can cause on a healthy leader.
    pub fn estimate_queueing_delay(&self) -> Duration {
        let delay_us = self.inputs_per_second.pow(2) / (INPUTS_PER_SECOND_AT_1_MS.pow(2) / 1000);
        Duration::from_micros(delay_us).min(MAX_QUEUEING_DELAY)
    }

    /// Returns the smoothed inputs per second that the lane applies.
    pub fn get_input_rate(&self) -> u64 {
        self.inputs_per_second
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
        assert_eq!(compute_interval_us(4000, &[5000; 500]), 4096);
        assert_eq!(compute_interval_us(4000, &[100_000; 500]), 8192);
        assert_eq!(compute_interval_us(100, &[5000; 500]), 0);
    }

    #[test]
    fn the_lanes_of_a_node_have_one_interval() {
        let node_rate = NodeInputRate::default();
        let mut lanes = [(); 3].map(|()| ProposalInterval::new(node_rate.clone()));
        for (rates, expected_us) in [
            ([2_000, 2_000, 100], 512),
            ([5_000, 5_000, 4_000], 2048),
            ([3_000, 400_000, 0], LOADED_INTERVAL_US.into()),
            ([3_000, 0, 0], 0),
        ] {
            for _ in 0..100 {
                for (lane, rate) in lanes.iter_mut().zip(rates) {
                    lane.record_applied_inputs(rate / TICKS_PER_SECOND);
                    lane.tick(Duration::ZERO..=Duration::MAX);
                }
            }
            let actual_us = lanes.each_ref().map(|lane| lane.get_interval().as_micros());
            assert_eq!(actual_us, [expected_us; 3], "rates={rates:?}");
        }
    }

    #[test]
    fn ignores_one_slow_commit() {
        let mut latencies_us = vec![500; 500];
        let expected_us = compute_interval_us(4000, &latencies_us);
        latencies_us.push(20_000_000);
        assert_eq!(compute_interval_us(4000, &latencies_us), expected_us);
    }
}
