//! How long a node must wait before it receives a leadership that nothing urgent requires.

use std::time::Duration;

use tailfold_protocol::MonotonicTime;

/// The wait after a node was last unfit.
const STABILITY_DURATION: Duration = Duration::from_secs(2);
/// The wait after a failure that can be invisible while a node does not lead. It doubles with each
/// failure that follows its end, and starts again with any other.
const MIN_BACKOFF: Duration = Duration::from_secs(30);
const MAX_BACKOFF: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Default)]
pub(crate) struct Backoff {
    pub failed_at: Option<MonotonicTime>,
    duration: Duration,
    stable_at: MonotonicTime,
    is_degraded: bool,
}

impl Backoff {
    pub fn record_unfit(&mut self, now: MonotonicTime) {
        self.stable_at = now + STABILITY_DURATION;
    }

    /// Counts the start of a period in which the node is slow or reaches no agent as a failure.
    pub fn set_degraded(&mut self, now: MonotonicTime, is_degraded: bool) {
        if !std::mem::replace(&mut self.is_degraded, is_degraded) && is_degraded {
            self.record_failure(now);
        }
    }

    pub fn record_failure(&mut self, now: MonotonicTime) {
        let is_repeated =
            self.failed_at.is_some_and(|time| now < time + self.duration + MAX_BACKOFF);
        if !self.has_recent_failure(now) {
            self.duration =
                if is_repeated { MAX_BACKOFF.min(2 * self.duration) } else { MIN_BACKOFF };
        }
        self.failed_at = Some(now);
    }

    /// Returns whether the node has recently neither led nor been unfit.
    pub fn is_stable(&self, now: MonotonicTime) -> bool {
        self.stable_at <= now
    }

    pub fn has_recent_failure(&self, now: MonotonicTime) -> bool {
        self.failed_at.is_some_and(|time| now < time + self.duration)
    }

    pub fn has_ended(&self, now: MonotonicTime) -> bool {
        self.is_stable(now) && !self.has_recent_failure(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn doubles_for_repeated_failures_and_restarts_after_a_long_success() {
        let (mut backoff, mut now) = (Backoff::default(), MonotonicTime(0));
        let mut measure_wait_s = |success_s| {
            now = now + Duration::from_secs(success_s);
            backoff.record_failure(now);
            let wait_s = (0..).find(|wait_s| backoff.has_ended(now + Duration::from_secs(*wait_s)));
            now = now + Duration::from_secs(wait_s.unwrap());
            wait_s.unwrap()
        };
        assert_eq!([1, 1, 1, 1, 120].map(&mut measure_wait_s), [30, 60, 120, 120, 30]);
    }

    #[test]
    fn the_failures_of_one_overload_do_not_double_it() {
        let (mut backoff, start) = (Backoff::default(), MonotonicTime(0));
        (0..=10).for_each(|second| backoff.record_failure(start + Duration::from_secs(second)));
        let has_ended = |second| backoff.has_ended(start + Duration::from_secs(second));
        assert!(!has_ended(39) && has_ended(40));
    }
}
