//! Combines the clocks of a group's nodes, of which a minority can be wrong by any amount.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    MonotonicTime, NodeId, Now, Timestamp, backup::Period, replication::Membership,
    wait::SLOWDOWN_RESOLUTION,
};

use crate::lane_io::Peers;

/// How much a time without a reference may depend on the clocks that are unknown.
const MAX_UNCERTAINTY: Duration = Duration::from_secs(5);

/// A time that was committed or that a majority had reached, minus the monotonic time at which this
/// node observed it, in microseconds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TimeReference(i64);

#[derive(Default)]
pub(super) struct GroupClock {
    /// The highest one that was observed.
    reference: Option<TimeReference>,
    committed_time: Timestamp,
    /// The node's time floor at the last tick.
    floor: Timestamp,
    /// The latest time that a majority of the clocks had at any tick.
    max_clock_time: Timestamp,
    /// The times that pass at half speed until the clocks have caught up, as of the last tick.
    slowdown: Option<Period>,
}

impl GroupClock {
    pub fn record_committed_time(&mut self, now: MonotonicTime, time: Timestamp) {
        self.committed_time = time;
        self.raise_reference(now, time);
    }

    /// Records a time on which the clocks agree. After they were set back, the reference stays ahead
    /// until they have caught up with the floor.
    fn record_certain_time(&mut self, now: MonotonicTime, time: Timestamp) {
        let lead = self.extrapolate_time(now).unwrap_or_default().duration_since(time);
        if lead > MAX_UNCERTAINTY && self.floor.max(self.committed_time) <= time {
            self.reference = None;
        }
        self.raise_reference(now, time);
    }

    fn raise_reference(&mut self, now: MonotonicTime, time: Timestamp) {
        if time != Timestamp::default() {
            let reference = TimeReference(time.0.saturating_sub_unsigned(now.0));
            self.reference = self.reference.max(Some(reference));
        }
    }

    /// Returns a lower bound on the true time that depends on no current wall clock.
    fn extrapolate_time(&self, now: MonotonicTime) -> Option<Timestamp> {
        self.reference.map(|reference| Timestamp(reference.0.saturating_add_unsigned(now.0)))
    }

    /// Returns the latest time that a majority of `node_times` have reached, or `None` if fewer
    /// than `min_known_count` are known.
    ///
    /// The extrapolated time replaces each unknown clock. Otherwise a clock that is behind would
    /// stop the time while another node is down. A known majority bounds the result on both sides.
    /// A group without a reference waits until the known clocks agree, because the correction
    /// of a time that is far behind would expire its idempotency keys and trim its inputs.
    ///
    /// The result is at least the floor, but never jumps to it: the floor can come from another
    /// group, a majority of whose clocks are wrong.
    pub fn compute_majority_time(
        &self,
        now: MonotonicTime,
        node_times: impl Iterator<Item = Option<Timestamp>> + Clone,
        min_known_count: usize,
    ) -> Option<Timestamp> {
        if node_times.clone().flatten().count() < min_known_count {
            return None;
        }
        match self.extrapolate_time(now) {
            Some(time) => {
                // A process that has just started has no floor yet.
                let min_time = self.floor.min(time).max(self.committed_time);
                Some(compute_with_substitute(node_times, time)?.max(min_time))
            }
            None => compute_certain_time(node_times),
        }
    }
}

/// Returns the latest time that a majority has reached, if each unknown clock shows `substitute`.
fn compute_with_substitute(
    node_times: impl Iterator<Item = Option<Timestamp>> + Clone,
    substitute: Timestamp,
) -> Option<Timestamp> {
    let majority_count = node_times.clone().count() / 2 + 1;
    let times = node_times.map(move |time| time.unwrap_or(substitute));
    let is_reached_by_majority =
        |time: &Timestamp| times.clone().filter(|other| other >= time).count() >= majority_count;
    times.clone().filter(is_reached_by_majority).max()
}

/// Returns the majority's time, unless it depends on the unknown clocks.
pub(super) fn compute_certain_time(
    node_times: impl Iterator<Item = Option<Timestamp>> + Clone,
) -> Option<Timestamp> {
    let min_time = compute_with_substitute(node_times.clone(), Timestamp(i64::MIN))?;
    let max_time = compute_with_substitute(node_times, Timestamp(i64::MAX))?;
    (max_time.duration_since(min_time) <= MAX_UNCERTAINTY).then_some(min_time)
}

/// Returns the clock of each of the group's nodes, or `None` for an unreachable one.
pub(super) fn list_node_times(
    membership: &Membership,
    placement: &[NodeId],
    peers: &Peers,
    now: Now,
) -> impl Iterator<Item = Option<Timestamp>> + Clone {
    let list_voters = move || membership.voters.iter().map(|voter| voter.get_node());
    // A node that rejoins has no vote. Without its clock, a minority of the nodes could set the time.
    let others =
        placement.iter().copied().filter(move |node| list_voters().all(|voter| voter != *node));
    let nodes = list_voters().chain(others).take(membership.voters.len().max(placement.len()));
    nodes.map(move |node| peers.estimate_wall_time(node, now))
}

impl GroupClock {
    pub fn get_committed_time(&self) -> Timestamp {
        self.committed_time
    }

    pub fn get_slowdown(&self) -> Option<Period> {
        self.slowdown
    }

    fn update_slowdown(
        &mut self,
        now: MonotonicTime,
        node_times: impl Iterator<Item = Option<Timestamp>> + Clone,
    ) {
        let majority_count = node_times.clone().count() / 2 + 1;
        if let Some(time) = self.compute_majority_time(now, node_times.clone(), majority_count)
            && let Some(clock_time) = compute_with_substitute(node_times, time)
        {
            self.max_clock_time = self.max_clock_time.max(clock_time);
            let lead = time.duration_since(clock_time);
            let period = Period { start: self.max_clock_time, end: time.saturating_add(lead) };
            self.slowdown = (lead > SLOWDOWN_RESOLUTION).then_some(period);
        }
    }

    /// Advances the reference to `stored` and to the time on which the clocks agree, and returns it.
    pub fn update_reference(
        &mut self,
        now: MonotonicTime,
        node_times: impl Iterator<Item = Option<Timestamp>> + Clone,
        stored: Option<TimeReference>,
        floor: Timestamp,
    ) -> Option<TimeReference> {
        (self.reference, self.floor) = (self.reference.max(stored), floor);
        self.update_slowdown(now, node_times.clone());
        if let Some(time) = compute_certain_time(node_times) {
            self.record_certain_time(now, time);
        }
        self.reference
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

    #[test]
    fn a_restarted_process_starts_at_the_committed_time_after_the_clocks_were_set_back() {
        let (mut clock, now, committed) =
            (GroupClock::default(), MonotonicTime(0), Timestamp(2 * HOUR_US));
        clock.record_committed_time(now, committed);
        let times = [Some(Timestamp(HOUR_US)); 3].into_iter();
        assert_eq!(clock.compute_majority_time(now, times, 2), Some(committed));
    }

    #[test]
    fn follows_the_floor_without_a_jump_and_forgets_a_lead_that_has_ended() {
        let (now, [first, second, third]) =
            (MonotonicTime(0), [1, 2, 3].map(|hour| Timestamp(hour * HOUR_US)));
        let compute_time = |clock: &GroupClock, times: [Option<Timestamp>; 3]| {
            clock.compute_majority_time(now, times.into_iter(), 2).unwrap()
        };
        let mut clock = GroupClock { floor: second, ..GroupClock::default() };
        clock.record_certain_time(now, first);
        assert_eq!(compute_time(&clock, [Some(first); 3]), first);
        clock.record_certain_time(now, third);
        clock.record_certain_time(now, first);
        assert_eq!(compute_time(&clock, [Some(first); 3]), second);
        clock.record_certain_time(now, second);
        assert_eq!(compute_time(&clock, [Some(second), Some(third), None]), second);
    }
}
