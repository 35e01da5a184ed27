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
        self.is_suspected = self.timer.poll_expiry(now, self.silent_since, timeout);
        Some(self.timer.get_deadline(self.silent_since, timeout))
    }

    pub fn is_suspected(&self) -> bool {
        self.is_suspected
    }

    pub fn get_timeout(&self) -> Duration {
        self.timeout.get_timeout()
    }
}
