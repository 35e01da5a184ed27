//! The passage of time, in ticks of one heartbeat interval. The caller selects every timeout.

use crate::{RaftNode, node::Role};

/// Followers start their elections in this many distinct ticks.
const ELECTION_SLOT_COUNT: u32 = 4;
const MAX_BACKOFF_EXPONENT: u32 = 4;

/// Durations in ticks. They affect availability only, and can change with each tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    /// A follower refuses votes for this long after a message from its leader. The first follower
    /// campaigns one tick later.
    pub lease_ticks: u32,
    /// A leader steps down after this long without responses from a quorum.
    pub quorum_ticks: u32,
    /// A follower that responded within this time is active.
    pub activity_ticks: u32,
    /// A leader accepts proposals again after a transfer has taken this long.
    pub transfer_ticks: u32,
    /// Unacknowledged appends are presumed lost after this long without progress.
    pub retransmission_ticks: u32,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            lease_ticks: 6,
            quorum_ticks: 12,
            activity_ticks: 4,
            transfer_ticks: 4,
            retransmission_ticks: 10,
        }
    }
}

/// Whether a replica that is not the leader may start an election.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Candidacy {
    Ineligible,
    #[default]
    Normal,
    /// The preferred leader campaigns without a timeout until it first sees a leader. Pre-vote
    /// makes that harmless if one exists.
    Preferred,
}

/// The inputs of one tick.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tick {
    pub timeouts: Timeouts,
    pub candidacy: Candidacy,
    /// Selects the follower that campaigns first. It must be the same on all replicas of a group.
    pub rotation: usize,
    pub random: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct ElectionTimer {
    elapsed_ticks: u32,
    /// Drawn once for each wait.
    random: u32,
    has_lease: bool,
    /// The ticks since the last message from a leader, or since the start.
    leaderless_ticks: u32,
    has_seen_leader: bool,
    /// The consecutive elections that needed every node, and so the slowest disk.
    recovery_attempt_count: u32,
}

impl ElectionTimer {
    pub fn restart(&mut self, has_leader: bool) {
        if has_leader {
            *self = Self { has_seen_leader: true, ..Self::default() };
        }
        (self.elapsed_ticks, self.has_lease) = (0, has_leader);
    }

    pub fn expire(&mut self) {
        self.elapsed_ticks = u32::MAX;
    }

    pub fn count_election(&mut self, is_voter: bool) {
        self.recovery_attempt_count += u32::from(!is_voter);
    }

    /// Returns a candidate's timeout. Each failed recovery doubles it, and also its distinct values, so
    /// that split votes become less likely as they become longer.
    fn compute_retry_ticks(&self, min_ticks: u32) -> u32 {
        let exponent = self.recovery_attempt_count.saturating_sub(1).min(MAX_BACKOFF_EXPONENT);
        (min_ticks << exponent) + self.random % (ELECTION_SLOT_COUNT << exponent)
    }

    pub fn has_lease(&self) -> bool {
        self.has_lease
    }

    pub fn end_lease(&mut self) {
        self.has_lease = false;
    }
}

impl RaftNode {
    pub fn tick(&mut self, tick: &Tick) {
        if self.is_leader() {
            return self.tick_leader(&tick.timeouts);
        }
        self.tick_redemption(&tick.timeouts);
        self.tick_conflict(&tick.timeouts);
        let (has_leader, timer) = (self.get_leader().is_some(), &mut self.timer);
        if timer.elapsed_ticks == 0 {
            timer.random = tick.random;
        }
        if has_leader && !timer.has_lease {
            timer.elapsed_ticks = timer.elapsed_ticks.max(tick.timeouts.lease_ticks);
        }
        timer.elapsed_ticks = timer.elapsed_ticks.saturating_add(1);
        timer.leaderless_ticks = timer.leaderless_ticks.saturating_add(1);
        timer.has_lease &= timer.elapsed_ticks < tick.timeouts.lease_ticks;
        let is_eager = tick.candidacy == Candidacy::Preferred
            && !timer.has_seen_leader
            && !matches!(&self.role, Role::Candidate(election) if !election.is_pre_vote);
        if !is_eager && self.timer.elapsed_ticks < self.compute_election_timeout(tick) {
            return;
        }
        if tick.candidacy != Candidacy::Ineligible && self.can_campaign() {
            self.campaign();
        } else {
            self.role = Role::Follower { leader: None };
        }
    }

    fn compute_election_timeout(&self, tick: &Tick) -> u32 {
        let (min_ticks, random) = (tick.timeouts.lease_ticks + 1, self.timer.random);
        match (&self.role, self.find_succession_rank(tick.rotation)) {
            // A pre-vote disrupts nobody, and often fails only because a lease has a tick left.
            (Role::Candidate(election), _) if election.is_pre_vote => {
                1 + random % (ELECTION_SLOT_COUNT - 1)
            }
            (Role::Candidate(_), _) => self.timer.compute_retry_ticks(min_ticks),
            // The followers' timers can differ by a tick, so the first turn has two.
            (_, Some(rank)) => min_ticks + rank + u32::from(rank > 0),
            (_, None) => min_ticks + random % ELECTION_SLOT_COUNT,
        }
    }

    /// Returns this replica's turn among the followers of a known leader. Distinct turns avoid a
    /// split vote in the first election; any further one uses random timeouts.
    pub fn find_succession_rank(&self, rotation: usize) -> Option<u32> {
        let (leader, voters) = (self.get_leader()?, &self.get_membership().voters);
        let list_followers = || voters.iter().filter(|voter| voter.get_node() != leader);
        let index = list_followers().position(|voter| *voter == self.voting.replica)?;
        Some(((index + rotation) % list_followers().count()) as u32)
    }

    /// Lets this replica grant votes until it next hears from a leader.
    pub fn end_lease(&mut self) {
        self.timer.end_lease();
    }

    /// Returns the ticks since the last contact with a leader, or `None` if there was none yet.
    pub fn get_leaderless_ticks(&self) -> Option<u32> {
        self.timer.has_seen_leader.then_some(self.timer.leaderless_ticks)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_failed_recovery_halves_the_probability_of_equal_timeouts() {
        let count_timeouts = |recovery_attempt_count| {
            let timers = (0..1000).map(|random| ElectionTimer {
                random,
                recovery_attempt_count,
                ..Default::default()
            });
            BTreeSet::from_iter(timers.map(|timer| timer.compute_retry_ticks(7))).len()
        };
        assert_eq!([1, 2, 3, 4, 5].map(count_timeouts), [4, 8, 16, 32, 64]);
    }
}
