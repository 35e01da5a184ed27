//! Combines the clocks of a group's nodes, of which a minority can be wrong by any amount.

use std::time::Duration;

use tailfold_protocol::{MonotonicTime, Timestamp};

/// How much a group's first time may depend on the clocks that are unknown.
const MAX_INITIAL_UNCERTAINTY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct GroupClock {
    /// The committed time that extrapolates to the latest time, and when it was applied.
    reference: Option<(Timestamp, MonotonicTime)>,
}

impl GroupClock {
    pub fn record_committed_time(&mut self, now: MonotonicTime, time: Timestamp) {
        if time != Timestamp::default() && self.extrapolate_time(now) < Some(time) {
            self.reference = Some((time, now));
        }
    }

    /// Returns a lower bound on the true time that depends on no current wall clock.
    fn extrapolate_time(&self, now: MonotonicTime) -> Option<Timestamp> {
        self.reference.map(|(time, applied_at)| time.saturating_add(now.duration_since(applied_at)))
    }

    /// Returns the latest time that a majority of `node_times` have reached, or `None` if fewer
    /// than `min_known_count` are known.
    ///
    /// The extrapolated time replaces each unknown clock. Otherwise a clock that is behind would
    /// stop the time while another node is down. A known majority bounds the result on both sides.
    /// A group without a committed time waits until the known clocks agree, because the correction
    /// of a time that is far behind would expire its idempotency keys and trim its inputs.
    pub fn compute_majority_time(
        &self,
        now: MonotonicTime,
        node_times: impl Iterator<Item = Option<Timestamp>> + Clone,
        min_known_count: usize,
    ) -> Option<Timestamp> {
        if node_times.clone().flatten().count() < min_known_count {
            return None;
        }
        let majority_count = node_times.clone().count() / 2 + 1;
        let compute_with_substitute = |substitute: Timestamp| {
            let times = node_times.clone().map(move |time| time.unwrap_or(substitute));
            let is_reached_by_majority = |time: &Timestamp| {
                times.clone().filter(|other| other >= time).count() >= majority_count
            };
            times.clone().filter(is_reached_by_majority).max()
        };
        if let Some(time) = self.extrapolate_time(now) {
            return compute_with_substitute(time);
        }
        let min_time = compute_with_substitute(Timestamp(i64::MIN))?;
        let max_time = compute_with_substitute(Timestamp(i64::MAX))?;
        (max_time.duration_since(min_time) <= MAX_INITIAL_UNCERTAINTY).then_some(min_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_US: i64 = 3_600_000_000;

    #[test]
    fn two_different_clocks_yield_a_time_only_after_a_commit() {
        let compute_hour = |clock: &GroupClock, hours: [Option<i64>; 3]| {
            let times = hours.into_iter().map(|hour| Some(Timestamp(hour? * HOUR_US)));
            Some(clock.compute_majority_time(MonotonicTime(HOUR_US as u64), times, 2)?.0 / HOUR_US)
        };
        let mut clock = GroupClock::default();
        assert_eq!(compute_hour(&clock, [Some(1), Some(9), Some(9)]), Some(9));
        assert_eq!(compute_hour(&clock, [None, Some(9), Some(9)]), Some(9));
        assert_eq!(compute_hour(&clock, [Some(1), Some(9), None]), None);
        clock.record_committed_time(MonotonicTime(0), Timestamp(8 * HOUR_US));
        assert_eq!(compute_hour(&clock, [Some(1), Some(9), None]), Some(9));
        assert_eq!(compute_hour(&clock, [Some(20), Some(9), None]), Some(9));
        assert_eq!(compute_hour(&clock, [None, Some(9), None]), None);
    }
}
