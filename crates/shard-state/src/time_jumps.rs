//! Keeps a wrong shard time from expiring history or idempotency keys early.
//!
//! An entry's time is *confirmed* if the clocks of half of all log nodes show it, since one of those
//! is right. Any other time can be ahead or behind by any amount. A *jump* is a long interval between
//! two entries of which one is unconfirmed. It may be no elapsed time, so it adds nothing to an age.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailfold_protocol::Timestamp;

/// The longest interval that counts as elapsed time without a confirmation.
pub const MAX_UNCONFIRMED_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct TimeJump {
    start: Timestamp,
    end: Timestamp,
    /// The time of the first unconfirmed entry before or at `end`. Earlier timestamps are right, so
    /// the jump adds to their age again once the time is confirmed.
    unconfirmed_since: Timestamp,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TimeJumps {
    /// The time of the first entry after the last confirmed one.
    unconfirmed_since: Option<Timestamp>,
    /// Oldest first.
    jumps: Vec<TimeJump>,
}

impl TimeJumps {
    /// Returns whether the time of the last entry is confirmed.
    pub fn is_confirmed(&self) -> bool {
        self.unconfirmed_since.is_none()
    }

    /// Records an entry at `end` that follows one at `start`.
    pub(crate) fn record_entry(&mut self, start: Timestamp, end: Timestamp, is_confirmed: bool) {
        let unconfirmed_since = self.unconfirmed_since.or((!is_confirmed).then_some(end));
        if let Some(unconfirmed_since) = unconfirmed_since
            && start != Timestamp::default()
            && end.duration_since(start) > MAX_UNCONFIRMED_INTERVAL
        {
            self.jumps.push(TimeJump { start, end, unconfirmed_since });
        }
        self.unconfirmed_since = unconfirmed_since.filter(|_| !is_confirmed);
        if is_confirmed {
            self.jumps.retain(|jump| jump.unconfirmed_since < jump.end);
        }
    }

    /// Forgets the jumps that precede everything which is not yet expired.
    pub(crate) fn remove_jumps_through(&mut self, expiry: Timestamp) {
        self.jumps.retain(|jump| jump.end > expiry);
    }

    /// Returns the time before which every timestamp is older than `lifetime` at `time`.
    pub(crate) fn compute_expiry(&self, time: Timestamp, lifetime: Duration) -> Timestamp {
        let mut expiry = time.saturating_sub(lifetime);
        for jump in self.jumps.iter().rev() {
            if expiry < jump.end {
                let earliest = expiry.saturating_sub(jump.end.duration_since(jump.start));
                expiry = match self.unconfirmed_since == Some(jump.unconfirmed_since) {
                    true => earliest,
                    false => jump.unconfirmed_since.clamp(earliest, expiry),
                };
            }
        }
        expiry
    }
}
