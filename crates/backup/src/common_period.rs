//! Detects that the groups' latest restorable periods have no time in common.
//!
//! If the archive is slower than the load, each group's backup is recent but has gaps, and a restore
//! reaches only an earlier time that all groups cover. No single group's age shows that.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{
    GroupId, MonotonicTime, Timestamp,
    backup::{ArchiveHealth, Period},
};
use xxhash_rust::xxh3::xxh3_64;

/// A replica that has not repeated its period for this long was removed.
const PERIOD_LIFETIME: Duration = Duration::from_secs(1);

fn compute_group_digest(groups: impl Iterator<Item = GroupId>) -> u64 {
    groups.map(|group| xxh3_64(&group.0.to_le_bytes())).fold(0, u64::wrapping_add)
}

#[derive(Default)]
pub(crate) struct CommonPeriod {
    /// The latest period of each group that this node leads, and when its leader last reported it.
    led_periods: BTreeMap<GroupId, (Period, MonotonicTime)>,
    group_count: u32,
    /// Of all `group_count` groups.
    expected_digest: u64,
    /// The latest time that all groups were seen to cover.
    end: Option<Timestamp>,
    is_empty: bool,
}

impl CommonPeriod {
    /// `period` is `None` unless the replica leads and has one.
    pub fn record_period(
        &mut self,
        now: MonotonicTime,
        (group, group_count): (GroupId, u32),
        period: Option<Period>,
    ) {
        if self.group_count != group_count {
            let shards = (0..group_count - 1).map(GroupId);
            self.expected_digest = compute_group_digest(shards.chain([GroupId::METADATA]));
            self.group_count = group_count;
        }
        match period {
            Some(period) => self.led_periods.insert(group, (period, now)),
            None => self.led_periods.remove(&group),
        };
    }

    /// Compares the periods of all nodes, and returns this node's `ArchiveHealth::led_period`
    /// with its count.
    pub fn update_period(
        &mut self,
        now: MonotonicTime,
        peers: &[ArchiveHealth],
    ) -> Option<(Period, u16)> {
        let intersect = |(left, left_count): (Period, u16), (right, right_count): (Period, u16)| {
            let period =
                Period { start: left.start.max(right.start), end: left.end.min(right.end) };
            (period, left_count.saturating_add(right_count))
        };
        self.led_periods.retain(|_, (_, time)| now < *time + PERIOD_LIFETIME);
        let own = self.led_periods.values().map(|(period, _)| (*period, 1)).reduce(intersect);
        let others = peers.iter().map(|peer| (peer.led_period, peer.led_period_count));
        let all = others.filter(|(_, count)| *count > 0).chain(own).reduce(intersect);
        // In a count, a group that two nodes report would replace one without a leader.
        let digests = peers.iter().map(|peer| peer.led_group_digest);
        let digest = digests.fold(self.compute_led_digest(), u64::wrapping_add);
        if let Some((period, _)) = all.filter(|_| digest == self.expected_digest) {
            self.is_empty = period.start > period.end;
            self.end = self.end.filter(|_| self.is_empty).or(Some(period.end));
        }
        own
    }

    /// Returns this node's `ArchiveHealth::led_group_digest`.
    pub fn compute_led_digest(&self) -> u64 {
        compute_group_digest(self.led_periods.keys().copied())
    }

    /// Returns the latest time that all groups were seen to cover.
    pub fn get_end(&self) -> Option<Timestamp> {
        self.end
    }

    /// Returns the latest common time while the latest periods have none.
    pub fn get_outdated_end(&self) -> Option<Timestamp> {
        self.end.filter(|_| self.is_empty)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_last_common_time_while_recent_periods_are_disjoint() {
        let (mut common, now) = (CommonPeriod::default(), MonotonicTime::default());
        let build_period = |(start, end)| Period { start: Timestamp(start), end: Timestamp(end) };
        for (own, peer, expected_end) in [
            ((0, 10), Some((5, 12)), None),
            ((20, 21), Some((22, 23)), Some(10)),
            ((30, 31), None, Some(10)),
            ((40, 41), Some((38, 39)), Some(10)),
            ((40, 50), Some((45, 49)), None),
        ] {
            common.record_period(now, (GroupId(0), 2), Some(build_period(own)));
            let (led_period, led_period_count) =
                (peer.map(build_period).unwrap_or_default(), peer.is_some().into());
            let led_group_digest = compute_group_digest(peer.iter().map(|_| GroupId::METADATA));
            let health = ArchiveHealth {
                led_period,
                led_period_count,
                led_group_digest,
                ..Default::default()
            };
            common.update_period(now, &[health]);
            assert_eq!(common.get_outdated_end(), expected_end.map(Timestamp), "own={own:?}");
        }
    }

    #[test]
    fn a_group_that_two_nodes_report_does_not_replace_one_without_a_leader() {
        let (mut common, now) = (CommonPeriod::default(), MonotonicTime::default());
        for (peer_groups, end, expected_end) in [
            ([0, 1].as_slice(), 10, 10),
            (&[0], 20, 10),
            (&[0, 0], 30, 10),
            (&[0, GroupId::METADATA.0], 40, 10),
            (&[1, 0], 50, 50),
        ] {
            let led_period = Period { start: Timestamp(0), end: Timestamp(end) };
            common.record_period(now, (GroupId::METADATA, 3), Some(led_period));
            let build_health = |group: &u32| ArchiveHealth {
                led_period,
                led_period_count: 1,
                led_group_digest: compute_group_digest([GroupId(*group)].into_iter()),
                ..Default::default()
            };
            common.update_period(now, &peer_groups.iter().map(build_health).collect::<Vec<_>>());
            assert_eq!(
                common.get_end(),
                Some(Timestamp(expected_end)),
                "peer_groups={peer_groups:?}"
            );
        }
    }
}
