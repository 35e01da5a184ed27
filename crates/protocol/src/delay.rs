//! Timeouts that follow a link's measured delays, and the comparison that defines a slow node.
//!
//! Everything here affects availability only. journal/adaptive-timeouts.md has the measurements.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{MonotonicTime, NodeId};

/// An ordinary delay raises a timeout for one to two of these periods.
const RECENT_PERIOD: Duration = Duration::from_millis(1500);
/// The same for a delay that nearly or wrongly caused a suspicion.
const FALSE_ALARM_PERIOD: Duration = Duration::from_secs(120);
const MAX_CONFIRMATION_EXTENSION: Duration = Duration::from_millis(250);

/// Returns whether `delay` is long in itself and in comparison with `reference`.
pub fn is_much_slower(delay: Duration, reference: Duration) -> bool {
    delay > compute_slow_delay(reference)
}

/// Returns the delay above which [`is_much_slower`] holds.
pub fn compute_slow_delay(reference: Duration) -> Duration {
    reference.saturating_mul(3).saturating_add(Duration::from_millis(20))
}

/// The maximum of the samples in the current period and the previous one.
#[derive(Clone, Copy, Debug)]
struct WindowedMax {
    period: Duration,
    period_start: MonotonicTime,
    /// Of the current period, then of the previous one.
    maxima: [Duration; 2],
}

impl WindowedMax {
    fn new(period: Duration, now: MonotonicTime) -> Self {
        Self { period, period_start: now, maxima: Default::default() }
    }

    fn record_sample(&mut self, now: MonotonicTime, sample: Duration) {
        if now >= self.period_start + self.period {
            (self.period_start, self.maxima) = (now, [Duration::ZERO, self.maxima[0]]);
        }
        self.maxima[0] = self.maxima[0].max(sample);
    }

    fn get_max(&self) -> Duration {
        self.maxima[0].max(self.maxima[1])
    }
}

/// The parameters of an [`AdaptiveTimeout`].
#[derive(Clone, Copy, Debug)]
pub struct TimeoutPolicy {
    pub min: Duration,
    /// The least timeout until the link has been measured for a few seconds.
    pub initial: Duration,
    pub max: Duration,
    /// A delay of this length is a failure, which the timeout should not learn to tolerate.
    pub min_outage: Duration,
    /// The ratio of the timeout to the longest remembered delay.
    pub factor: u32,
}

impl TimeoutPolicy {
    pub fn from_fixed_timeout(timeout: Duration) -> Self {
        Self { min: timeout, initial: timeout, max: timeout, min_outage: timeout, factor: 1 }
    }

    /// Raises `max` to `limit`, and `min_outage` in proportion. A fixed timeout stays as it is.
    pub fn raise_limit(self, limit: Duration) -> Self {
        let max = if self.min == self.max { self.max } else { self.max.max(limit) };
        Self { max, min_outage: self.min_outage.mul_f64(max.div_duration_f64(self.max)), ..self }
    }
}

/// A multiple of the longest delay that one link has recently shown. Only a new sample can lower it.
#[derive(Clone, Copy, Debug)]
pub struct AdaptiveTimeout {
    policy: TimeoutPolicy,
    recent_delays: WindowedMax,
    false_alarms: WindowedMax,
}

impl AdaptiveTimeout {
    pub fn new(policy: TimeoutPolicy, now: MonotonicTime) -> Self {
        let [recent_delays, false_alarms] =
            [RECENT_PERIOD, FALSE_ALARM_PERIOD].map(|period| WindowedMax::new(period, now));
        let mut timeout = Self { policy, recent_delays, false_alarms };
        timeout.restart_measurement(now);
        timeout
    }

    /// Keeps the remembered delays.
    pub fn set_policy(&mut self, policy: TimeoutPolicy) {
        self.policy = policy;
    }

    /// Applies the initial timeout again, after a time without samples.
    pub fn restart_measurement(&mut self, now: MonotonicTime) {
        self.recent_delays.record_sample(now, self.policy.initial / self.policy.factor);
    }

    /// `was_overdue` is whether the timeout had reached its confirmation stage.
    pub fn record_delay(&mut self, now: MonotonicTime, delay: Duration, was_overdue: bool) {
        if delay >= self.policy.min_outage {
            return self.restart_measurement(now);
        }
        self.recent_delays.record_sample(now, delay);
        self.false_alarms.record_sample(now, if was_overdue { delay } else { Duration::ZERO });
    }

    pub fn get_timeout(&self) -> Duration {
        self.compute_timeout(self.recent_delays.get_max().max(self.false_alarms.get_max()))
    }

    /// Returns the timeout that the last few seconds justify, without earlier false alarms.
    pub fn get_recent_timeout(&self) -> Duration {
        self.compute_timeout(self.recent_delays.get_max())
    }

    fn compute_timeout(&self, max_delay: Duration) -> Duration {
        (max_delay * self.policy.factor).clamp(self.policy.min, self.policy.max)
    }
}

/// A timeout in two stages. The second starts when its owner notices the end of the first, so a
/// process that was itself paused or busy reads its sockets before it suspects a peer.
#[derive(Clone, Copy, Debug, Default)]
pub struct ConfirmedTimer {
    confirmation_end: Option<MonotonicTime>,
}

impl ConfirmedTimer {
    /// Returns the end of the current stage of a `timeout` that started at `start`.
    pub fn get_deadline(&self, start: MonotonicTime, timeout: Duration) -> MonotonicTime {
        self.confirmation_end.map_or(start + timeout * 3 / 4, |end| end.max(start + timeout))
    }

    /// Returns whether both stages have ended.
    pub fn poll_expiry(
        &mut self,
        now: MonotonicTime,
        start: MonotonicTime,
        timeout: Duration,
    ) -> bool {
        let (deadline, was_overdue) = (self.get_deadline(start, timeout), self.is_overdue());
        if now >= deadline && !was_overdue {
            // What delayed this process can have delayed a peer on the same host.
            let own_delay = now.duration_since(deadline).min(MAX_CONFIRMATION_EXTENSION);
            self.confirmation_end = Some(now + timeout / 4 + own_delay);
        }
        now >= deadline && was_overdue
    }

    /// Returns whether the first stage has ended.
    pub fn is_overdue(&self) -> bool {
        self.confirmation_end.is_some()
    }
}

/// What is slow on a degraded node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DegradationKind {
    /// A log node's round trips, because of its network or its CPU.
    RoundTrips,
    /// A log node's round trips, because packets are lost.
    Retransmissions,
    /// A log node's WAL writes.
    Writes,
    /// An agent's answers to a leader.
    Answers,
    /// A gateway's HTTP responses.
    Responses,
}

/// One observer's finding that `node` is much slower than its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Degradation {
    pub node: NodeId,
    pub kind: DegradationKind,
    pub delay: Duration,
    /// The same measurement for the node's peers.
    pub reference: Duration,
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn to_time(time_ms: u64) -> MonotonicTime {
        MonotonicTime(time_ms * 1000)
    }

    /// Records one delay at 10 s among delays of 1 ms, and returns the timeout at `end_ms`.
    fn compute_timeout_ms(delay_ms: u32, was_overdue: bool, end_ms: u64) -> u128 {
        let policy = TimeoutPolicy {
            min: 20 * MS,
            initial: 100 * MS,
            max: 500 * MS,
            min_outage: 250 * MS,
            factor: 2,
        };
        let mut timeout = AdaptiveTimeout::new(policy, to_time(0));
        for time_ms in (0..=end_ms).step_by(100) {
            match time_ms {
                10_000 => timeout.record_delay(to_time(time_ms), delay_ms * MS, was_overdue),
                _ => timeout.record_delay(to_time(time_ms), MS, false),
            }
        }
        timeout.get_timeout().as_millis()
    }

    #[test]
    fn remembers_a_false_alarm_for_longer_than_a_delay_or_an_outage() {
        for (delay_ms, was_overdue, expected_ms) in [
            (14, false, [100, 20, 28, 20, 20]),
            (60, true, [100, 20, 120, 120, 20]),
            (900, true, [100, 20, 100, 20, 20]),
        ] {
            let actual_ms = [1_000, 9_000, 11_000, 100_000, 250_000]
                .map(|end_ms| compute_timeout_ms(delay_ms, was_overdue, end_ms));
            assert_eq!(actual_ms, expected_ms, "delay_ms={delay_ms}");
        }
    }

    #[test]
    fn a_late_poll_extends_the_confirmation() {
        for (first_poll_ms, expected_end_ms) in [(75, 100), (95, 140), (5_000, 5_275)] {
            let mut timer = ConfirmedTimer::default();
            let expiries = [74, first_poll_ms, expected_end_ms - 1, expected_end_ms]
                .map(|time_ms| timer.poll_expiry(to_time(time_ms), to_time(0), 100 * MS));
            assert_eq!(expiries, [false, false, false, true], "first_poll_ms={first_poll_ms}");
        }
    }
}
