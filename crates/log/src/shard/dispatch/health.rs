//! One agent's lease in one shard, and its record of suspicions.

use std::time::Duration;

use tailfold_protocol::MonotonicTime;

/// Failures that are further apart than this count as unrelated.
const FAILURE_MEMORY: Duration = Duration::from_secs(60);
/// The number of related failures that an agent recovers from without probation.
const TOLERATED_FAILURE_COUNT: u32 = 2;
const MIN_PROBATION: Duration = Duration::from_secs(2);
const MAX_PROBATION: Duration = Duration::from_secs(32);

/// An agent's fitness for work. A workload prefers the highest status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Status {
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
pub(super) struct Health {
    /// The time of the last report, or of the dial if there was none.
    pub renewed_at: MonotonicTime,
    pub has_lease: bool,
    /// False while a new leader only presumes the lease.
    pub has_reported: bool,
    pub is_suspected: bool,
    failure_count: u32,
    failed_at: MonotonicTime,
    /// Whether the agent has failed and not yet recovered.
    is_failing: bool,
    probation_ends_at: MonotonicTime,
}

impl Health {
    /// Records a report. `is_current` is whether the agent has answered all but recent inputs.
    pub fn renew_lease(&mut self, now: MonotonicTime, is_current: bool) {
        (self.has_lease, self.has_reported, self.renewed_at) = (true, true, now);
        if is_current && self.is_failing {
            (self.is_suspected, self.is_failing) = (false, false);
            self.start_probation(now);
        }
    }

    /// Starts a probation at once, because slowness is only reported after it has persisted.
    pub fn record_slowness(&mut self, now: MonotonicTime) {
        self.record_failure(now);
        self.failure_count = self.failure_count.max(TOLERATED_FAILURE_COUNT) + 1;
        self.is_failing = self.is_suspected;
        self.start_probation(now);
    }

    fn start_probation(&mut self, now: MonotonicTime) {
        if let Some(exponent) = self.failure_count.checked_sub(TOLERATED_FAILURE_COUNT + 1) {
            let probation = MIN_PROBATION.saturating_mul(2u32.saturating_pow(exponent));
            self.probation_ends_at = now + probation.min(MAX_PROBATION);
        }
    }

    pub fn suspect(&mut self, now: MonotonicTime) {
        self.is_suspected = true;
        self.record_failure(now);
    }

    pub fn end_lease(&mut self, now: MonotonicTime) {
        if self.has_lease {
            self.record_failure(now);
        }
        (self.has_lease, self.is_suspected) = (false, false);
    }

    fn record_failure(&mut self, now: MonotonicTime) {
        if self.is_failing {
            return;
        }
        let is_related = now.duration_since(self.failed_at) < FAILURE_MEMORY;
        self.failure_count = if is_related { self.failure_count + 1 } else { 1 };
        (self.failed_at, self.is_failing) = (now, true);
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
