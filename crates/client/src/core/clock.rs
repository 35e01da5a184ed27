//! The time of a [`super::ClientCore`], which can omit the freezes of its own process.

use std::time::Duration;

use tailfold_protocol::{MonotonicTime, Now};

/// A call that follows the requested time of a poll by this much shows that the process did not run.
const MIN_FREEZE_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct CoreClock {
    omits_freezes: bool,
    omitted_duration: Duration,
    /// Like `next_poll`, this is the caller's time.
    last_call: MonotonicTime,
    next_poll: Option<MonotonicTime>,
}

impl CoreClock {
    pub(super) fn new(omits_freezes: bool) -> Self {
        Self { omits_freezes, ..Self::default() }
    }

    /// Converts the caller's time. A freeze can have begun at any time since the last call.
    pub(super) fn read_time(&mut self, Now { monotonic, .. }: Now) -> MonotonicTime {
        if self.omits_freezes
            && self.next_poll.take_if(|time| monotonic >= *time + MIN_FREEZE_DURATION).is_some()
        {
            self.omitted_duration += monotonic.duration_since(self.last_call);
        }
        self.last_call = monotonic;
        MonotonicTime::default()
            + monotonic.duration_since(MonotonicTime::default() + self.omitted_duration)
    }

    /// Converts the time of the next poll to the caller's time.
    pub(super) fn schedule_poll(&mut self, time: Option<MonotonicTime>) -> Option<MonotonicTime> {
        self.next_poll = time.map(|time| time + self.omitted_duration);
        self.next_poll
    }
}
