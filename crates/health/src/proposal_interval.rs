//! The interval at which a lane's leaders propose entries.
//!
//! A commit costs a WAL write and several frames and wake-ups on every replica, whatever its size.
//! Under load all leaders therefore propose at multiples of one interval, so that they share those
//! costs. The loaded lanes of a node have the same interval, which is a multiple of the shorter ones,
//! so they also share wake-ups and WAL writes. journal/interval-cost.md has the measurements.
//!
//! A loaded lane also lengthens its interval up to its commit latency. Slow commits mean a distant
//! or congested peer, which more frequent proposals slow further; see journal/scaling.md.

use std::{
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use crate::TICKS_PER_SECOND;

/// The lowest rate of a lane in inputs per second for each interval in microseconds, descending. An
/// interval applies from the rate at which it saves most commits.
const LIGHT_LOAD_INTERVALS: [(u64, u64); 2] = [(1_800, 1024), (1_200, 512)];
/// From this rate on, a lane has one of the `NODE_INTERVALS`.
const LOADED_LANE_RATE: u64 = 2_500;
/// Like `LIGHT_LOAD_INTERVALS`, by the rate of the whole node.
const NODE_INTERVALS: [(u64, u64); 2] = [(100_000, 4096), (0, 3072)];
/// The rate of a lane that is nearly saturated although its leaderships are divided, and the interval
/// that makes its steps larger.
const SATURATED_LANE_INTERVAL: (u64, u64) = (380_000, 8192);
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

fn find_interval_us(intervals: &[(u64, u64)], inputs_per_second: u64) -> Option<u64> {
    let row = intervals.iter().find(|(min_rate, _)| inputs_per_second >= *min_rate);
    row.map(|(_, interval_us)| *interval_us)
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
        let base_interval_us = match lane_rate {
            ..LOADED_LANE_RATE => find_interval_us(&LIGHT_LOAD_INTERVALS, lane_rate),
            _ => find_interval_us(&[SATURATED_LANE_INTERVAL], lane_rate)
                .or(find_interval_us(&NODE_INTERVALS, node_rate)),
        };
        let min_interval_us = 1 << self.commit_latency.as_micros().max(1).ilog2();
        let interval_us =
            base_interval_us.map_or(0, |interval_us| interval_us.max(min_interval_us));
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
        assert_eq!(compute_interval_us(1500, &[5000; 500]), 4096);
        assert_eq!(compute_interval_us(1500, &[100_000; 500]), 8192);
        assert_eq!(compute_interval_us(100, &[5000; 500]), 0);
    }

    #[test]
    fn the_loaded_lanes_of_a_node_have_one_interval() {
        let node_rate = NodeInputRate::default();
        let mut lanes = [(); 3].map(|()| ProposalInterval::new(node_rate.clone()));
        for (rates, expected_us) in [
            ([3_000, 20_000, 100], [3072, 3072, 0]),
            ([3_000, 110_000, 2_000], [4096, 4096, 1024]),
            ([3_000, 400_000, 0], [4096, 8192, 0]),
            ([3_000, 0, 0], [3072, 0, 0]),
        ] {
            for _ in 0..100 {
                for (lane, rate) in lanes.iter_mut().zip(rates) {
                    lane.record_applied_inputs(rate / TICKS_PER_SECOND);
                    lane.tick(Duration::ZERO..=Duration::MAX);
                }
            }
            let actual_us = lanes.each_ref().map(|lane| lane.get_interval().as_micros());
            assert_eq!(actual_us, expected_us, "rates={rates:?}");
        }
    }

    #[test]
    fn ignores_one_slow_commit() {
        let mut latencies_us = vec![500; 500];
        let expected_us = compute_interval_us(1500, &latencies_us);
        latencies_us.push(20_000_000);
        assert_eq!(compute_interval_us(1500, &latencies_us), expected_us);
    }
}
