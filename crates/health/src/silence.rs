//! Suspects a peer that has been silent for much longer than the usual gaps between its frames.
//!
//! A peer is *watched* while it leads or follows a group of this lane, so that it sends a frame at
//! least in every tick.

use std::time::Duration;

use tailfold_protocol::{
    MonotonicTime,
    delay::{AdaptiveTimeout, ConfirmedTimer, TimeoutPolicy},
};

pub(crate) struct SilenceDetector {
    timeout: AdaptiveTimeout,
    timer: ConfirmedTimer,
    /// The last frame, or the start of the watch if that is later.
    silent_since: MonotonicTime,
    is_watched: bool,
    is_suspected: bool,
    /// Whether another node has suspected the peer during the current silence.
    is_corroborated: bool,
}

impl SilenceDetector {
    pub fn new(policy: TimeoutPolicy, now: MonotonicTime) -> Self {
        Self {
            timeout: AdaptiveTimeout::new(policy, now),
            timer: ConfirmedTimer::default(),
            silent_since: now,
            is_watched: false,
            is_suspected: false,
            is_corroborated: false,
        }
    }

    pub fn set_watched(&mut self, now: MonotonicTime, is_watched: bool) {
        if is_watched && !self.is_watched && !self.timer.is_overdue() {
            self.timeout.restart_measurement(now);
            self.silent_since = now;
        }
        self.is_watched = is_watched;
    }

    pub fn set_policy(&mut self, policy: TimeoutPolicy) {
        self.timeout.set_policy(policy);
    }

    pub fn is_watched(&self) -> bool {
        self.is_watched
    }

    pub fn record_frame(&mut self, now: MonotonicTime) {
        let was_overdue = std::mem::take(&mut self.timer).is_overdue();
        if self.is_watched || was_overdue {
            self.timeout.record_delay(now, now.duration_since(self.silent_since), was_overdue);
        }
        (self.silent_since, self.is_suspected, self.is_corroborated) = (now, false, false);
    }

    /// Records that another node suspects the peer. That node remembers the peer's own pauses too, so
    /// any longer false alarm of this link was caused elsewhere.
    pub fn record_corroboration(&mut self) {
        self.is_corroborated = true;
    }

    /// Returns the time of the next call.
    pub fn poll(&mut self, now: MonotonicTime) -> Option<MonotonicTime> {
        if !self.is_watched || self.is_suspected {
            return None;
        }
        let timeout = if self.is_corroborated {
            self.timeout.get_recent_timeout()
        } else {
            self.get_timeout()
        };
        // A deadline that a corroboration has moved into the past is no delay of this process, which
        // would extend the confirmation.
        let mut start = self.silent_since;
        if !self.timer.is_overdue() && now < self.timer.get_deadline(start, self.get_timeout()) {
            start = start + now.duration_since(self.timer.get_deadline(start, timeout));
        }
        self.is_suspected = self.timer.poll_expiry(now, start, timeout);
        Some(self.timer.get_deadline(self.silent_since, timeout))
    }

    pub fn is_suspected(&self) -> bool {
        self.is_suspected
    }

    pub fn get_timeout(&self) -> Duration {
        self.timeout.get_timeout()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_corroboration_does_not_extend_the_confirmation() {
        let [min, max, min_outage] = [80, 400, 600].map(Duration::from_millis);
        let policy = TimeoutPolicy { min, initial: min, max, min_outage, factor: 3 };
        let to_time = |time_ms: u64| MonotonicTime(time_ms * 1000);
        let mut detector = SilenceDetector::new(policy, to_time(0));
        detector.set_watched(to_time(0), true);
        // A false alarm raises the timeout to its maximum.
        detector.poll(to_time(60));
        (200..=5000).step_by(10).for_each(|time_ms| detector.record_frame(to_time(time_ms)));
        assert_eq!(detector.get_timeout(), max);
        detector.record_corroboration();
        assert_eq!(detector.poll(to_time(5150)), Some(to_time(5170)));
        detector.poll(to_time(5170));
        assert!(detector.is_suspected());
    }
}
