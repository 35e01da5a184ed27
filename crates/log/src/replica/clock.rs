//! Combines the clocks of a group's voters, of which a minority can be wrong by any amount.

use tailfold_protocol::{MonotonicTime, Timestamp};

#[derive(Default)]
pub(super) struct GroupClock {
    /// The committed time that extrapolates to the latest time, and when it was applied.
    reference: Option<(Timestamp, MonotonicTime)>,
}

impl GroupClock {
    pub fn record_committed_time(&mut self, now: MonotonicTime, time: Timestamp) {
        if self.extrapolate_time(now) < Some(time) {
            self.reference = Some((time, now));
        }
    }

    /// Returns a lower bound on the true time that depends on no current wall clock.
    fn extrapolate_time(&self, now: MonotonicTime) -> Option<Timestamp> {
        self.reference.map(|(time, applied_at)| time.saturating_add(now.duration_since(applied_at)))
    }

    /// Returns the latest time that `majority_count` of `voter_times` have reached, or `None` if
    /// fewer are known.
    ///
    /// The extrapolated time replaces each unknown clock. Otherwise a clock that is behind would
    /// stop the time while another voter is down. The result is always between two known clocks.
    pub fn compute_majority_time(
        &self,
        now: MonotonicTime,
        voter_times: impl Iterator<Item = Option<Timestamp>> + Clone,
        majority_count: usize,
    ) -> Option<Timestamp> {
        if voter_times.clone().flatten().count() < majority_count {
            return None;
        }
        let times = voter_times.filter_map(|time| time.or_else(|| self.extrapolate_time(now)));
        let is_reached_by_majority = |time: &Timestamp| {
            times.clone().filter(|other| other >= time).count() >= majority_count
        };
        times.clone().filter(is_reached_by_majority).max()
    }
}
