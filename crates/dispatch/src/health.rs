//! One agent's lease in one shard, and its record of suspicions.

use std::time::Duration;

use tailfold_protocol::{
    MonotonicTime,
    delay::{AdaptiveTimeout, Degradation, TimeoutPolicy},
};

/// Failures that are further apart than this count as unrelated.
const FAILURE_MEMORY: Duration = Duration::from_secs(60);
/// The number of related failures that an agent recovers from without probation.
const TOLERATED_FAILURE_COUNT: u32 = 2;
/// A shorter suspicion is an error of the timeout, and does not count as a failure.
const MIN_FAILURE_DURATION: Duration = Duration::from_millis(100);
const MIN_PROBATION: Duration = Duration::from_secs(2);
const MAX_PROBATION: Duration = Duration::from_secs(32);

/// An agent's fitness for work. A workload prefers the highest status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Status {
    /// Holds no lease and no assignments.
    #[default]
    Down,
    /// Holds a lease but has left inputs unanswered.
    Suspected,
    /// Is draining, stopping or no longer needed.
    Leaving,
    /// Has failed repeatedly, so it gets workloads only if no other agent can.
    OnProbation,
    /// Is healthy and substitutes for a home agent.
    Substitute,
    Home,
}

impl Status {
    pub fn is_responsive(self) -> bool {
        self > Self::Suspected
    }

    pub fn is_healthy(self) -> bool {
        self >= Self::Substitute
    }
}

#[derive(Debug, Default)]
pub(crate) struct Health {
    /// The time of the last report, or of the dial if there was none.
    pub renewed_at: MonotonicTime,
    pub has_lease: bool,
    /// False while a new leader only presumes the lease.
    pub has_reported: bool,
    pub is_suspected: bool,
    /// `None` until the agent has answered this leader.
    pub hedge_timeout: Option<AdaptiveTimeout>,
    /// The latest slow measurement of the current probation, while the agent stays slow.
    pub degradation: Option<Degradation>,
    /// Until this time, the agent stays connected although the shard does not need it.
    pub trial_ends_at: MonotonicTime,
    failure_count: u32,
    failed_at: MonotonicTime,
    /// The start of a failure from which the agent has not recovered.
    failing_since: Option<MonotonicTime>,
    probation_ends_at: MonotonicTime,
}

impl Health {
    /// Records a report. `is_current` is whether the agent has answered all but recent inputs.
    pub fn renew_lease(&mut self, now: MonotonicTime, is_current: bool) {
        (self.has_lease, self.has_reported, self.renewed_at) = (true, true, now);
        if let Some(since) = self.failing_since.take_if(|_| is_current)
            && !(std::mem::take(&mut self.is_suspected) && now < since + MIN_FAILURE_DURATION)
        {
            self.count_failure(since);
            self.start_probation(now);
        }
    }

    pub fn record_answer(
        &mut self,
        now: MonotonicTime,
        answer_time: Duration,
        was_overdue: bool,
        policy: TimeoutPolicy,
    ) {
        let timeout = self.hedge_timeout.get_or_insert_with(|| AdaptiveTimeout::new(policy, now));
        timeout.record_delay(now, answer_time, was_overdue);
    }

    /// Starts a probation at once, because slowness is only reported after it has persisted. Extends
    /// one that is running.
    pub fn record_slowness(&mut self, now: MonotonicTime, degradation: Degradation) {
        if self.is_on_probation(now) {
            self.probation_ends_at = self.probation_ends_at.max(now + MIN_PROBATION);
        } else {
            self.count_failure(now);
            self.failure_count = self.failure_count.max(TOLERATED_FAILURE_COUNT) + 1;
            self.start_probation(now);
        }
        self.degradation = Some(degradation);
    }

    fn start_probation(&mut self, now: MonotonicTime) {
        if let Some(exponent) = self.failure_count.checked_sub(TOLERATED_FAILURE_COUNT + 1) {
            let probation = MIN_PROBATION.saturating_mul(2u32.saturating_pow(exponent));
            self.degradation = None;
            self.probation_ends_at = now + probation.min(MAX_PROBATION);
        }
    }

    pub fn suspect(&mut self, now: MonotonicTime) {
        self.is_suspected = true;
        self.failing_since.get_or_insert(now);
    }

    pub fn end_lease(&mut self, now: MonotonicTime) {
        if self.has_lease {
            self.failing_since.get_or_insert(now);
        }
        (self.has_lease, self.is_suspected) = (false, false);
    }

    fn count_failure(&mut self, now: MonotonicTime) {
        let is_related = now.duration_since(self.failed_at) < FAILURE_MEMORY;
        self.failure_count = if is_related { self.failure_count + 1 } else { 1 };
        self.failed_at = now;
    }

    pub fn is_on_probation(&self, now: MonotonicTime) -> bool {
        now < self.probation_ends_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn to_time(seconds: u64) -> MonotonicTime {
        MonotonicTime(seconds * 1_000_000)
    }

    fn fail_and_recover(health: &mut Health, seconds: u64) {
        health.suspect(to_time(seconds));
        health.end_lease(to_time(seconds));
        health.renew_lease(to_time(seconds), true);
    }

    #[test]
    fn probation_starts_at_the_third_failure_and_doubles() {
        let mut health = Health::default();
        for seconds in [1, 2] {
            fail_and_recover(&mut health, seconds);
            assert!(!health.is_on_probation(to_time(seconds)));
        }
        for (seconds, expected_end) in [(3, 5), (6, 10), (11, 19)] {
            fail_and_recover(&mut health, seconds);
            assert_eq!(health.probation_ends_at, to_time(expected_end));
        }
        fail_and_recover(&mut health, 100);
        assert!(!health.is_on_probation(to_time(100)));
    }
}
