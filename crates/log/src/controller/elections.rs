//! Detects the elections that no change of a placement has caused.
//!
//! A group reports the load that it has carried. During a fault or an overload that is less than its
//! demand, so the most overloaded node looks the least loaded, and balancing would add to it.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{GroupId, MonotonicTime, Term};

/// Twice the time constant of a reported load.
const SETTLING_DURATION: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct ElectionMonitor {
    terms: BTreeMap<GroupId, Term>,
    /// Until when a group's elections count as planned.
    planned_until: BTreeMap<GroupId, MonotonicTime>,
    quiet_at: MonotonicTime,
}

impl ElectionMonitor {
    pub fn expect_elections(&mut self, now: MonotonicTime, group: GroupId) {
        self.planned_until.insert(group, now + SETTLING_DURATION);
    }

    /// `term` is `None` in a report of release 0.4.
    pub fn record_term(&mut self, now: MonotonicTime, group: GroupId, term: Option<Term>) {
        if let Some(term) = term
            && self.terms.insert(group, term).is_some_and(|previous| previous != term)
            && self.planned_until.get(&group).is_none_or(|time| *time <= now)
        {
            self.quiet_at = now + SETTLING_DURATION;
        }
    }

    /// Returns whether the reported loads are from after the last unplanned election.
    pub fn is_quiet(&self, now: MonotonicTime) -> bool {
        self.quiet_at <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unplanned_election_suspends_the_balancing() {
        let (mut monitor, now) = (ElectionMonitor::default(), MonotonicTime(0));
        let [planned, other] = [0, 1].map(GroupId);
        monitor.expect_elections(now, planned);
        for (group, term) in [(planned, 1), (other, 1), (other, 1), (planned, 2)] {
            monitor.record_term(now, group, Some(Term(term)));
        }
        assert!(monitor.is_quiet(now));
        monitor.record_term(now, other, Some(Term(2)));
        assert!(!monitor.is_quiet(now + SETTLING_DURATION / 2));
        assert!(monitor.is_quiet(now + SETTLING_DURATION));
    }
}
