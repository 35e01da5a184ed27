//! Sets the rates of a node's bulk traffic from the two delays of a commit: the round trip to the
//! peers, and the WAL write. journal/bulk-traffic.md has the measurements.
//!
//! A rate rises while it is in use and its delay is normal, slowly at first. It falls by a quarter in
//! each tick in which the delay is above normal and still rising. *Normal* is learned only while bulk
//! traffic is far below its recent peak, so a queue that it has built never counts as normal.
//!
//! The floors of repairs fall and rise with the rate, so that a node has time to hand over shards. The
//! least share of them rises with the duration of the bulk traffic, until they are unconditional.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailfold_protocol::{
    MonotonicTime, NodeId,
    bulk::{BulkBudget, BulkDemand, INITIAL_BULK_BYTES_PER_SECOND},
};

use crate::TICKS_PER_SECOND;

const MIN_BYTES_PER_SECOND: f64 = (64 << 10) as f64;
/// The full floors of two returning nodes can exceed the spare bandwidth, so they too start lower.
const INITIAL_FLOOR_SHARE: f64 = 0.25;
const INITIAL_BYTES_PER_SECOND: f64 = INITIAL_BULK_BYTES_PER_SECOND as f64;
const DECREASE_FACTOR: f64 = 0.75;
/// A rate rises only up to this multiple of the demand, so that a decrease soon has an effect.
const MAX_DEMAND_RATIO: f64 = 4.0;
/// The increase in each tick grows by this share of the rate, up to `MAX_INCREASE`.
const INCREASE_STEP: f64 = 0.004;
const MAX_INCREASE: f64 = 0.125;
/// The weight of one tick in the smoothed demand.
const SMOOTHING_WEIGHT: f64 = 0.125;
/// An unused rate moves by this share toward the initial one in each tick.
const IDLE_DECAY: f64 = 1.0 / 32.0;
/// The peak rate loses this share in each tick, which halves it in 35 s.
const PEAK_DECAY: f64 = 0.001;
/// After bulk traffic has lasted this long, no delay lowers a floor.
const FULL_FLOOR_TICKS: u64 = 60 * TICKS_PER_SECOND;
/// A resource counts as full for this long after its rate was lowered.
const FULL_MEMORY_TICKS: u64 = 2 * TICKS_PER_SECOND;
const HISTORY_TICKS: usize = 128;
const MIN_HISTORY_TICKS: usize = 8;
/// A delay is above normal if it exceeds by this much both 1.5 times the median of the history and
/// its 90th percentile. The latter keeps the jitter of a busy host from lowering the rate.
const DELAY_MARGIN: Duration = Duration::from_millis(2);

/// The mean of the samples of one tick.
#[derive(Clone, Copy, Default)]
pub struct MeanDelay {
    sum: Duration,
    sample_count: u32,
}

impl MeanDelay {
    pub fn add_sample(&mut self, delay: Duration) {
        (self.sum, self.sample_count) = (self.sum + delay, self.sample_count + 1);
    }

    /// Returns `None` without a sample, and starts the next tick.
    pub fn take_mean(&mut self) -> Option<Duration> {
        let Self { sum, sample_count } = std::mem::take(self);
        sum.checked_div(sample_count)
    }
}

struct RateController {
    bytes_per_second: f64,
    peak_bytes_per_second: f64,
    demand_bytes_per_second: f64,
    increase: f64,
    floor_share: f64,
    /// The consecutive ticks in which the rate was in use.
    busy_tick_count: u64,
    remaining_full_ticks: u64,
    normal_delays: VecDeque<Duration>,
    /// The previous delay, if that was above normal.
    excessive_delay: Option<Duration>,
}

impl Default for RateController {
    fn default() -> Self {
        Self {
            bytes_per_second: INITIAL_BYTES_PER_SECOND,
            peak_bytes_per_second: INITIAL_BYTES_PER_SECOND,
            demand_bytes_per_second: 0.0,
            increase: MAX_INCREASE,
            floor_share: INITIAL_FLOOR_SHARE,
            busy_tick_count: 0,
            remaining_full_ticks: 0,
            normal_delays: VecDeque::new(),
            excessive_delay: None,
        }
    }
}

impl RateController {
    /// Returns the median of the history, and the longest delay that is normal.
    fn compute_normal_delays(&self) -> (Duration, Duration) {
        if self.normal_delays.len() < MIN_HISTORY_TICKS {
            return (Duration::MAX, Duration::MAX);
        }
        let mut delays = Vec::from(self.normal_delays.clone());
        delays.sort_unstable();
        let median = delays[delays.len() / 2];
        (median, (median * 3 / 2).max(delays[delays.len() * 9 / 10]) + DELAY_MARGIN)
    }

    fn record_normal_delay(&mut self, delay: Duration) {
        if self.normal_delays.len() == HISTORY_TICKS {
            self.normal_delays.pop_front();
        }
        self.normal_delays.push_back(delay);
    }

    /// Returns the rate for the next tick. `delay` is `None` if nothing was measured in this one.
    fn tick(&mut self, delay: Option<Duration>, demand: BulkDemand) -> u64 {
        let tick_rate = (demand.requested_bytes * TICKS_PER_SECOND) as f64;
        self.demand_bytes_per_second +=
            (tick_rate - self.demand_bytes_per_second) * SMOOTHING_WEIGHT;
        let is_in_use =
            demand.was_throttled || self.demand_bytes_per_second > self.bytes_per_second / 2.0;
        let mut is_queue_growing = false;
        if let Some(delay) = delay {
            let (median, limit) = self.compute_normal_delays();
            let is_excessive = delay > limit;
            let previous =
                std::mem::replace(&mut self.excessive_delay, is_excessive.then_some(delay));
            is_queue_growing = is_excessive && previous.is_some_and(|previous| delay >= previous);
            let is_backed_off = self.bytes_per_second
                <= (self.peak_bytes_per_second / 2.0).max(MIN_BYTES_PER_SECOND);
            if !is_in_use || is_backed_off || delay < median / 2 {
                // A queue that is still draining raises the limit only slowly.
                self.record_normal_delay(delay.min(limit));
            }
        }
        self.remaining_full_ticks = self.remaining_full_ticks.saturating_sub(1);
        self.busy_tick_count = if is_in_use { self.busy_tick_count + 1 } else { 0 };
        let factor = if is_in_use && is_queue_growing {
            (self.increase, self.remaining_full_ticks) = (0.0, FULL_MEMORY_TICKS);
            DECREASE_FACTOR
        } else if is_in_use && delay.is_some() && self.excessive_delay.is_some() {
            1.0
        } else {
            self.increase = MAX_INCREASE.min(self.increase + INCREASE_STEP);
            1.0 + self.increase
        };
        if is_in_use {
            let min_floor_share = self.busy_tick_count as f64 / FULL_FLOOR_TICKS as f64;
            self.floor_share = (self.floor_share * factor).max(min_floor_share).min(1.0);
            let max_rate = MAX_DEMAND_RATIO * self.demand_bytes_per_second.max(tick_rate);
            let rate = (self.bytes_per_second * factor).min(self.bytes_per_second.max(max_rate));
            self.bytes_per_second = MIN_BYTES_PER_SECOND.max(rate);
        } else {
            // The spare bandwidth can be much lower when the next transfer starts.
            self.floor_share += (INITIAL_FLOOR_SHARE - self.floor_share) * IDLE_DECAY;
            self.bytes_per_second +=
                (INITIAL_BYTES_PER_SECOND - self.bytes_per_second) * IDLE_DECAY;
        }
        self.peak_bytes_per_second =
            self.bytes_per_second.max(self.peak_bytes_per_second * (1.0 - PEAK_DECAY));
        self.bytes_per_second as u64
    }
}

/// Collects the delays that all lanes of a node measure, and controls its [`BulkBudget`].
#[derive(Default)]
pub struct BulkController {
    round_trips: BTreeMap<NodeId, MeanDelay>,
    write_latency: MeanDelay,
    network: RateController,
    disk: RateController,
}

impl BulkController {
    pub fn record_round_trip(&mut self, peer: NodeId, delay: Duration) {
        self.round_trips.entry(peer).or_default().add_sample(delay);
    }

    pub fn record_write_latency(&mut self, delay: Duration) {
        self.write_latency.add_sample(delay);
    }

    /// Returns whether the node's own link has recently limited its bulk traffic.
    pub fn is_link_full(&self) -> bool {
        self.network.remaining_full_ticks > 0
    }

    /// Returns the new rates of the network and the disk, in bytes per second.
    pub fn tick(&mut self, now: MonotonicTime, budget: &BulkBudget) -> [u64; 2] {
        let mut round_trips =
            Vec::from_iter(self.round_trips.values_mut().filter_map(MeanDelay::take_mean));
        round_trips.sort_unstable();
        // A commit waits for the faster half of the peers. A queue on this node's link delays all.
        let round_trip = round_trips.get(round_trips.len().saturating_sub(1) / 2).copied();
        [
            (&mut self.network, &budget.network, round_trip),
            (&mut self.disk, &budget.disk, self.write_latency.take_mean()),
        ]
        .map(|(controller, limiter, delay)| {
            let bytes_per_second = controller.tick(delay, limiter.take_demand());
            limiter.set_rate(now, bytes_per_second, controller.floor_share);
            bytes_per_second
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TICK;

    const LINK_RATE: f64 = 20e6;

    /// A first-in, first-out link. The controller sees its delay one tick late.
    #[derive(Default)]
    struct Link {
        controller: RateController,
        queued_bytes: f64,
        rate: u64,
        tick_count: u64,
    }

    impl Link {
        /// Returns the mean bulk rate and the longest queueing delay. `get_base_delay_ms` receives the tick.
        fn run_ticks(
            &mut self,
            tick_count: u64,
            live_rate: f64,
            has_bulk_traffic: bool,
            get_base_delay_ms: fn(u64) -> u64,
        ) -> (f64, Duration) {
            let (mut rate_sum, mut max_delay) = (0, Duration::ZERO);
            for _ in 0..tick_count {
                let rate = if has_bulk_traffic { self.rate } else { 0 };
                let delay = Duration::from_secs_f64(self.queued_bytes / LINK_RATE);
                let excess_bytes = (live_rate + rate as f64 - LINK_RATE) * TICK.as_secs_f64();
                self.queued_bytes = (self.queued_bytes + excess_bytes).max(0.0);
                let demand = BulkDemand {
                    requested_bytes: rate / TICKS_PER_SECOND,
                    was_throttled: has_bulk_traffic,
                };
                let base_delay = Duration::from_millis(get_base_delay_ms(self.tick_count));
                self.rate = self.controller.tick(Some(base_delay + delay), demand);
                (self.tick_count, rate_sum, max_delay) =
                    (self.tick_count + 1, rate_sum + rate, max_delay.max(delay));
            }
            (rate_sum as f64 / tick_count as f64, max_delay)
        }
    }

    #[test]
    fn takes_most_of_the_spare_bandwidth_for_an_hour_without_a_growing_queue() {
        let mut link = Link::default();
        link.run_ticks(100, LINK_RATE / 2.0, false, |_| 2);
        link.run_ticks(100, LINK_RATE / 2.0, true, |_| 2);
        let (rate, max_delay) = link.run_ticks(72_000, LINK_RATE / 2.0, true, |_| 2);
        assert!(rate > 0.7 * LINK_RATE / 2.0, "rate={rate}");
        assert!(max_delay < Duration::from_millis(20), "max_delay={max_delay:?}");
    }

    #[test]
    fn a_delay_that_bulk_traffic_did_not_cause_lowers_the_rate_only_for_a_while() {
        let jitter: fn(u64) -> u64 =
            |tick| 2 + tick.wrapping_mul(0x9e37_79b9_7f4a_7c15) % 1021 % 30;
        for get_base_delay_ms in [|_| 20, jitter] {
            let mut link = Link::default();
            link.run_ticks(100, LINK_RATE / 2.0, false, |_| 2);
            link.run_ticks(600, LINK_RATE / 2.0, true, get_base_delay_ms);
            let (rate, _) = link.run_ticks(1200, LINK_RATE / 2.0, true, get_base_delay_ms);
            assert!(rate > 0.7 * LINK_RATE / 2.0, "rate={rate}");
        }
    }

    #[test]
    fn short_waits_do_not_raise_the_rate_far_above_the_demand() {
        let mut controller = RateController::default();
        let demand = BulkDemand { requested_bytes: 500_000, was_throttled: true };
        let rate = (0..1000).fold(0, |_, _| controller.tick(Some(Duration::ZERO), demand));
        assert!((10_000_000..=40_000_000).contains(&rate), "rate={rate}");
    }

    #[test]
    fn an_overloaded_link_lowers_the_floors_for_at_most_a_minute() {
        let mut link = Link::default();
        link.run_ticks(100, LINK_RATE / 2.0, false, |_| 2);
        link.run_ticks(40, LINK_RATE * 1.1, true, |_| 2);
        assert!(link.controller.floor_share < 0.1 && link.rate == MIN_BYTES_PER_SECOND as u64);
        link.run_ticks(FULL_FLOOR_TICKS - 40, LINK_RATE * 1.1, true, |_| 2);
        assert_eq!(link.controller.floor_share, 1.0);
    }
}
