//! Derives a group's time from the clocks of the log nodes, of which a minority can be wrong by any
//! amount.
//!
//! A group's time has been reached by the clocks of a majority of all log nodes. The exception is
//! [`GroupClock::compute_agreed_time`].

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{MonotonicTime, Now, Timestamp, backup::Period, wait::SLOWDOWN_RESOLUTION};

use super::clock_readings::{ClockReadings, MAX_UNCERTAINTY, compute_distance};
use crate::lane_io::HEALTH_LIFETIME;

/// The most by which a time may be behind a clock that can be right, unless another clock confirms it.
const MAX_UNCONFIRMED_LAG: Duration = Duration::from_secs(60);

/// A time that was committed or that a majority had reached, minus the monotonic time at which this
/// node observed it, in microseconds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TimeReference(i64);

impl TimeReference {
    fn new(now: MonotonicTime, time: Timestamp) -> Self {
        Self(time.0.saturating_sub_unsigned(now.0))
    }

    fn compute_time(self, now: MonotonicTime) -> Timestamp {
        Timestamp(self.0.saturating_add_unsigned(now.0))
    }
}

#[derive(Default)]
pub(super) struct GroupClock {
    /// The highest one that was observed.
    reference: Option<TimeReference>,
    /// That of the clocks' last agreement, within `MAX_UNCERTAINTY`. It is below `reference` after
    /// the clocks were set back.
    agreed_reference: Option<TimeReference>,
    /// Whether the clocks have agreed since the host's boot. Until then, `reference` is behind by the
    /// time for which the group committed nothing.
    has_seen_agreement: bool,
    committed_time: Timestamp,
    /// The node's time floor at the last tick.
    floor: Timestamp,
    /// The latest time that a majority of the clocks had at any tick.
    max_clock_time: Timestamp,
    /// The times that pass at half speed until the clocks have caught up, as of the last tick.
    slowdown: Option<Period>,
    /// The reference of this node's own clock at the last tick.
    own_reference: Option<TimeReference>,
    /// Until then, the other clocks' samples can be from before a suspension of this host.
    stale_samples_until: MonotonicTime,
}

impl GroupClock {
    pub fn record_committed_time(&mut self, now: MonotonicTime, time: Timestamp) {
        self.committed_time = time;
        self.raise_reference(now, time);
    }

    /// After the clocks were set back, the reference stays ahead until they have caught up with the floor.
    fn record_agreed_time(&mut self, now: MonotonicTime, time: Timestamp) {
        let lead = self.extrapolate_time(now).unwrap_or_default().duration_since(time);
        if lead > MAX_UNCERTAINTY && self.floor.max(self.committed_time) <= time {
            self.reference = None;
        }
        self.raise_reference(now, time);
        self.has_seen_agreement = true;
        // Each change is stored, so jitter must cause none.
        if !self.agreed_reference.is_some_and(|reference| {
            compute_distance(reference.compute_time(now), time) <= MAX_UNCERTAINTY
        }) {
            self.agreed_reference = Some(TimeReference::new(now, time));
        }
    }

    fn raise_reference(&mut self, now: MonotonicTime, time: Timestamp) {
        if time != Timestamp::default() {
            self.reference = self.reference.max(Some(TimeReference::new(now, time)));
        }
    }

    /// Returns a lower bound on the true time that depends on no current wall clock.
    fn extrapolate_time(&self, now: MonotonicTime) -> Option<Timestamp> {
        self.reference.map(|reference| reference.compute_time(now))
    }

    /// Returns the time on which the clocks agree.
    ///
    /// A host that boots while most nodes are unreachable trusts the reachable clocks. Otherwise the
    /// first groups to return after a power loss would be behind by its duration.
    fn compute_agreed_time(
        &self,
        now: MonotonicTime,
        readings: &ClockReadings,
    ) -> Option<Timestamp> {
        let certain_time = readings.compute_certain_time();
        if certain_time.is_some() || self.has_seen_agreement {
            return certain_time;
        }
        let plausible_times = self.list_plausible_times(now, readings);
        readings.compute_unanimous_time().or(readings.compute_prevailing_time(plausible_times))
    }

    /// Returns the known clocks, the latest first, except those that the reference proves wrong.
    fn list_plausible_times<'a>(
        &self,
        now: MonotonicTime,
        readings: &'a ClockReadings,
    ) -> &'a [Timestamp] {
        let min_time = self.extrapolate_time(now).unwrap_or_default();
        let is_plausible = |time: &Timestamp| min_time.duration_since(*time) <= MAX_UNCONFIRMED_LAG;
        &readings.times[..readings.times.partition_point(is_plausible)]
    }

    /// Returns the latest time that a majority of the clocks have reached, or `None` if the known
    /// clocks do not determine it.
    ///
    /// The extrapolated time replaces each unknown clock. Otherwise a clock that is behind would
    /// stop the time while another node is down. If the known clocks disagree and none confirms that
    /// time, the group waits: the later clock could trim its history, and so would the correction
    /// of a time that is far behind. A clock that has run steadily since the last agreement also
    /// confirms that time, although it is behind it if all clocks were set back.
    ///
    /// The result is at least the floor, but never jumps to it: the floor can come from a group
    /// whose time was set by wrong clocks.
    pub fn compute_majority_time(
        &self,
        now: MonotonicTime,
        readings: &ClockReadings,
    ) -> Option<Timestamp> {
        if readings.times.len() < readings.voter_majority_count {
            return None;
        }
        let can_extrapolate = self.has_seen_agreement || readings.has_tried_all_nodes;
        let extrapolated_time = self.extrapolate_time(now).filter(|_| can_extrapolate);
        let substitute = extrapolated_time.max(self.compute_agreed_time(now, readings))?;
        let time = readings.compute_with_substitute(substitute)?;
        let steady_time = self.agreed_reference.map(|reference| reference.compute_time(now));
        let confirms_substitute = |clock: &Timestamp| {
            let mut expected_times = steady_time.into_iter().chain([substitute]);
            expected_times.any(|time| compute_distance(*clock, time) <= MAX_UNCONFIRMED_LAG)
        };
        // After a boot, a clock that continues from the power loss is as far behind as the reference.
        let min_confirmation_count = if self.has_seen_agreement {
            1
        } else {
            self.list_plausible_times(now, readings).len().div_ceil(2).max(1)
        };
        let is_determined = readings.get_max_time()?.duration_since(time) <= MAX_UNCONFIRMED_LAG
            || readings.times.iter().copied().filter(confirms_substitute).count()
                >= min_confirmation_count
            || readings.compute_unanimous_time().is_some();
        let floor = self.floor.min(extrapolated_time.unwrap_or_default());
        // A process that has just started has no floor yet.
        is_determined.then(|| time.max(floor).max(self.committed_time))
    }

    /// Returns whether this node's clock has jumped ahead since the last tick, as after a suspension.
    fn has_own_clock_jumped(&self, now: Now) -> bool {
        self.own_reference.is_some_and(|reference| {
            now.wall.duration_since(reference.compute_time(now.monotonic)) > MAX_UNCONFIRMED_LAG
        })
    }

    pub fn record_own_clock(&mut self, now: Now) {
        if self.has_own_clock_jumped(now) {
            self.stale_samples_until = now.monotonic + HEALTH_LIFETIME;
        }
        self.own_reference = Some(TimeReference::new(now.monotonic, now.wall));
    }

    /// Returns whether half of all nodes show about `time`. They cannot all be wrong.
    pub fn is_time_confirmed(&self, now: Now, readings: &ClockReadings, time: Timestamp) -> bool {
        let agrees = |clock: &&Timestamp| compute_distance(**clock, time) <= MAX_UNCONFIRMED_LAG;
        readings.times.iter().filter(agrees).count() >= readings.node_count.div_ceil(2)
            && now.monotonic >= self.stale_samples_until
            && !self.has_own_clock_jumped(now)
    }

    pub fn get_committed_time(&self) -> Timestamp {
        self.committed_time
    }

    pub fn get_slowdown(&self) -> Option<Period> {
        self.slowdown
    }

    fn update_slowdown(&mut self, now: MonotonicTime, readings: &ClockReadings) {
        if let Some(time) = self.compute_majority_time(now, readings)
            && let Some(clock_time) = readings.compute_with_substitute(time)
        {
            self.max_clock_time = self.max_clock_time.max(clock_time);
            let lead = time.duration_since(clock_time);
            let period = Period { start: self.max_clock_time, end: time.saturating_add(lead) };
            self.slowdown = (lead > SLOWDOWN_RESOLUTION).then_some(period);
        }
    }

    /// Advances the reference to `stored` and to the time on which the clocks agree. Returns it if
    /// they have agreed since the host's boot.
    pub fn update_reference(
        &mut self,
        now: MonotonicTime,
        readings: &ClockReadings,
        stored: Option<TimeReference>,
        floor: Timestamp,
    ) -> Option<TimeReference> {
        (self.reference, self.floor) = (self.reference.max(stored), floor);
        self.has_seen_agreement |= stored.is_some();
        self.update_slowdown(now, readings);
        if let Some(time) = self.compute_agreed_time(now, readings) {
            self.record_agreed_time(now, time);
        }
        self.reference.filter(|_| self.has_seen_agreement)
    }

    /// Adopts `stored` unless this process has seen an agreement. Returns the reference to store.
    pub fn merge_agreed_reference(
        &mut self,
        stored: Option<TimeReference>,
    ) -> Option<TimeReference> {
        self.agreed_reference = self.agreed_reference.or(stored);
        self.agreed_reference
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_US: i64 = 3_600_000_000;
    const NOW: MonotonicTime = MonotonicTime(HOUR_US as u64);

    /// `hours` are the known clocks, the latest first.
    fn create_readings(hours: &[i64], node_count: usize) -> ClockReadings {
        let times = hours.iter().map(|hour| Timestamp(hour * HOUR_US)).collect();
        ClockReadings { times, node_count, voter_majority_count: 2, has_tried_all_nodes: true }
    }

    fn compute_hour(clock: &GroupClock, hours: &[i64], node_count: usize) -> Option<i64> {
        Some(clock.compute_majority_time(NOW, &create_readings(hours, node_count))?.0 / HOUR_US)
    }

    #[test]
    fn two_different_clocks_yield_a_time_only_after_a_commit() {
        let mut clock = GroupClock::default();
        assert_eq!(compute_hour(&clock, &[9, 9, 1], 3), Some(9));
        assert_eq!(compute_hour(&clock, &[9, 9], 3), Some(9));
        assert_eq!(compute_hour(&clock, &[9, 1], 3), None);
        clock.record_committed_time(MonotonicTime(0), Timestamp(8 * HOUR_US));
        assert_eq!(compute_hour(&clock, &[9, 1], 3), Some(9));
        assert_eq!(compute_hour(&clock, &[20, 9], 3), Some(9));
        assert_eq!(compute_hour(&clock, &[9], 3), None);
    }

    #[test]
    fn a_minority_of_the_clocks_sets_the_time_only_if_unanimous_after_a_boot() {
        let mut clock = GroupClock::default();
        clock.record_committed_time(NOW, Timestamp(5 * HOUR_US));
        let early = ClockReadings { has_tried_all_nodes: false, ..create_readings(&[9, 9], 9) };
        assert_eq!(clock.compute_majority_time(NOW, &early), None);
        let disagreeing = create_readings(&[20, 20, 9], 9);
        assert!(clock.update_reference(NOW, &disagreeing, None, Timestamp::default()).is_none());
        assert_eq!(compute_hour(&clock, &[20, 20, 9], 9), None);
        assert_eq!(compute_hour(&clock, &[20, 20, 5], 9), None);
        assert_eq!(compute_hour(&clock, &[20, 5, 5], 9), Some(5));
        assert_eq!(compute_hour(&clock, &[20, 5], 9), Some(5));
        assert_eq!(compute_hour(&clock, &[9, 9], 9), Some(9));

        let stored =
            clock.update_reference(NOW, &create_readings(&[9, 9], 9), None, Timestamp::default());
        let mut restarted = GroupClock::default();
        restarted.update_reference(
            NOW,
            &create_readings(&[20, 20], 9),
            stored,
            Timestamp::default(),
        );
        for clock in [clock, restarted] {
            assert_eq!(compute_hour(&clock, &[20, 20], 9), Some(9));
            assert_eq!(compute_hour(&clock, &[20; 5], 9), Some(20));
        }
    }

    /// Returns the hour after a boot, if the last commit was at hour 5.
    fn compute_hour_after_boot(hours: &[i64], node_count: usize) -> Option<i64> {
        let mut clock = GroupClock::default();
        clock.record_committed_time(NOW, Timestamp(5 * HOUR_US));
        let hour = compute_hour(&clock, hours, node_count);
        clock.update_reference(NOW, &create_readings(hours, node_count), None, Timestamp(0));
        assert_eq!(compute_hour(&clock, hours, node_count), hour);
        hour
    }

    #[test]
    fn one_wrong_clock_has_no_effect_after_a_boot_beside_dead_nodes() {
        for wrong_hour in [1, 5, 7] {
            assert_eq!(compute_hour_after_boot(&[9, 9, wrong_hour], 4), Some(9));
            assert_eq!(compute_hour_after_boot(&[9, 9, 9, wrong_hour], 6), Some(9));
        }
        for node_count in 4..10 {
            assert_eq!(compute_hour_after_boot(&[9, 9, 1], node_count), Some(9));
            assert_eq!(compute_hour_after_boot(&[20, 9, 9], node_count), Some(9));
        }
        assert_eq!(compute_hour_after_boot(&[9, 1], 3), None);
    }

    #[test]
    fn two_fast_clocks_do_not_prevail_over_two_that_were_set_back() {
        assert_eq!(compute_hour_after_boot(&[20, 20, 4, 4], 5), None);
    }

    #[test]
    #[should_panic(expected = "the fast clocks set the time")]
    fn two_fast_clocks_of_five_set_no_time_after_a_boot() {
        let hour = compute_hour_after_boot(&[20, 20, 4], 5);
        assert_ne!(hour, Some(20), "the fast clocks set the time");
    }

    #[test]
    #[should_panic(expected = "the time lags")]
    fn a_clock_that_continues_from_the_power_loss_does_not_backdate_the_time() {
        assert_ne!(compute_hour_after_boot(&[9, 5], 3), Some(5), "the time lags");
    }

    #[test]
    #[should_panic(expected = "the group has no time")]
    fn two_right_clocks_of_five_outvote_one_that_continues_from_the_power_loss() {
        assert_eq!(compute_hour_after_boot(&[9, 9, 5], 5).expect("the group has no time"), 9);
    }

    #[test]
    fn only_current_samples_of_half_of_all_clocks_confirm_a_time() {
        let (mut clock, time) = (GroupClock::default(), Timestamp(9 * HOUR_US));
        let now = Now { monotonic: NOW, wall: time };
        clock.record_own_clock(now);
        assert!(!clock.is_time_confirmed(now, &create_readings(&[9, 9, 5], 5), time));
        let readings = create_readings(&[30, 9, 9], 4);
        assert!(clock.is_time_confirmed(now, &readings, time));
        let resumed = Now { wall: Timestamp(30 * HOUR_US), ..now };
        assert!(!clock.is_time_confirmed(resumed, &readings, time));
        clock.record_own_clock(resumed);
        assert!(!clock.is_time_confirmed(resumed, &readings, time));
        let later = Now { monotonic: NOW + HEALTH_LIFETIME, ..resumed };
        assert!(clock.is_time_confirmed(later, &readings, time));
    }

    #[test]
    fn two_different_clocks_yield_no_time_if_neither_confirms_the_reference() {
        let mut clock = GroupClock::default();
        clock.record_agreed_time(NOW, Timestamp(30 * HOUR_US));
        assert_eq!(compute_hour(&clock, &[55, 7], 3), None);
        assert_eq!(compute_hour(&clock, &[55, 40], 3), None);
        assert_eq!(compute_hour(&clock, &[55, 55], 3), Some(55));
        assert_eq!(compute_hour(&clock, &[55, 55, 7], 3), Some(55));
    }

    #[test]
    fn a_clock_that_was_set_back_with_the_others_confirms_the_reference() {
        let mut clock = GroupClock::default();
        clock.record_committed_time(NOW, Timestamp(30 * HOUR_US));
        assert_eq!(compute_hour(&clock, &[55, 7], 3), None);
        clock.record_agreed_time(NOW, Timestamp(7 * HOUR_US));
        assert_eq!(compute_hour(&clock, &[55, 7], 3), Some(30));
        assert_eq!(compute_hour(&clock, &[55, 9], 3), None);
    }

    #[test]
    fn a_restarted_process_starts_at_the_committed_time_after_the_clocks_were_set_back() {
        let mut clock = GroupClock::default();
        clock.record_committed_time(NOW, Timestamp(2 * HOUR_US));
        assert_eq!(compute_hour(&clock, &[1; 3], 3), Some(2));
    }

    #[test]
    fn follows_the_floor_without_a_jump_and_forgets_a_lead_that_has_ended() {
        let [first, second, third] = [1, 2, 3].map(|hour| Timestamp(hour * HOUR_US));
        let mut clock = GroupClock { floor: second, ..GroupClock::default() };
        clock.record_agreed_time(NOW, first);
        assert_eq!(compute_hour(&clock, &[1; 3], 3), Some(1));
        clock.record_agreed_time(NOW, third);
        clock.record_agreed_time(NOW, first);
        assert_eq!(compute_hour(&clock, &[1; 3], 3), Some(2));
        assert_eq!(compute_hour(&clock, &[1; 2], 9), Some(2));
        clock.record_agreed_time(NOW, second);
        assert_eq!(compute_hour(&clock, &[3, 2], 3), Some(2));
    }
}
