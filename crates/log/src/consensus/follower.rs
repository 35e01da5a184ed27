//! The election timer, and the changes of identity that the restart rule requires.

use raft::{StateRole, eraftpb::MessageType};
use rand::{RngExt, rngs::Xoshiro256PlusPlus};
use tailfold_protocol::{
    NodeId, Term,
    codec::decode_stored,
    replication::{EntryKind, LogEntry, Membership, MembershipVersion, ReplicaId},
};

use super::{LEASE_TICKS, RaftNode, wire::encode_replica_id};

/// With 50 ms ticks, an election starts 300 to 500 ms after the leader's last message.
const ELECTION_SLOT_COUNT: usize = 4;

const LEARNER_CAMPAIGN_TICKS: usize = 40;

/// Whether a replica that is not the leader may start an election.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Candidacy {
    Ineligible,
    Normal,
    /// The preferred leader campaigns without a timeout until it first sees a leader. Pre-vote
    /// makes that harmless if one exists.
    Preferred,
}

impl RaftNode {
    /// Advances the timers by one tick. `rotation` must be the same on all replicas of a group.
    pub fn tick(&mut self, candidacy: Candidacy, rotation: usize, random: &mut Xoshiro256PlusPlus) {
        if self.is_leader() {
            (self.leaderless_ticks, self.has_seen_leader) = (0, true);
            return self.tick_leader();
        }
        self.leaderless_ticks += 1;
        self.raft.election_elapsed += 1;
        // Each leader message and each campaign resets the timer, so each wait has a new timeout.
        if self.raft.election_elapsed == 1 || self.election_timeout_ticks == 0 {
            self.election_timeout_ticks = self.select_election_timeout(rotation, random);
        }
        let is_eager = candidacy == Candidacy::Preferred
            && !self.has_seen_leader
            && self.raft.state != StateRole::Candidate;
        if !is_eager && self.raft.election_elapsed < self.election_timeout_ticks {
            return;
        }
        // A sole voter wins at once, and a new leader's log must be durable.
        let is_log_durable = self.raft.raft_log.persisted == self.raft.raft_log.last_index();
        if candidacy != Candidacy::Ineligible && self.is_electable() && is_log_durable {
            self.raft.election_elapsed = 0;
            self.step_local_message(MessageType::MsgHup, self.raft.id);
        } else if !is_eager {
            self.raft.leader_id = raft::INVALID_ID;
        }
    }

    fn select_election_timeout(&self, rotation: usize, random: &mut Xoshiro256PlusPlus) -> usize {
        // A pre-vote disrupts nobody, and often fails only because a voter's lease has a tick left.
        if self.raft.state == StateRole::PreCandidate {
            return random.random_range(1..ELECTION_SLOT_COUNT);
        }
        // The followers' timers can differ by a tick, so the first turn has two.
        let delay_ticks = match self.find_succession_rank(rotation) {
            Some(rank) => rank + usize::from(rank > 0),
            None => random.random_range(0..ELECTION_SLOT_COUNT),
        };
        LEASE_TICKS + 1 + delay_ticks
    }

    /// Returns this replica's turn among the followers of a known leader. Distinct turns avoid a
    /// split vote in the first election; any further one uses random timeouts.
    fn find_succession_rank(&self, rotation: usize) -> Option<usize> {
        let leader = self.get_leader()?;
        let followers = || self.membership.voters.iter().filter(|voter| voter.get_node() != leader);
        let index = followers().position(|voter| *voter == self.get_replica_id())?;
        Some((index + rotation) % followers().count())
    }

    /// A learner whose log holds its promotion can be the only holder of entries that were counted
    /// toward a commit. After a long time without a leader it asks the voters to elect it.
    fn is_electable(&self) -> bool {
        let own_id = self.get_replica_id();
        let is_promotion = |entry: &LogEntry| {
            entry.kind == EntryKind::Membership
                && decode_stored::<Membership>(&entry.data)
                    .is_ok_and(|membership| membership.voters.contains(&own_id))
        };
        self.is_voter()
            || (self.leaderless_ticks >= LEARNER_CAMPAIGN_TICKS
                && self.membership.has_member(own_id)
                && self.get_log().list_entries_after(self.get_applied_index()).any(is_promotion))
    }

    /// Returns the ticks since the last contact with a leader, or `None` if there was none yet.
    pub fn get_leaderless_ticks(&self) -> Option<usize> {
        self.has_seen_leader.then_some(self.leaderless_ticks)
    }

    /// Reports that messages to and from `node` were lost with their connection.
    pub fn handle_disconnection(&mut self, node: NodeId) {
        let followers = self.followers.keys().filter(|follower| follower.get_node() == node);
        for follower in followers.copied().collect::<Vec<_>>() {
            self.step_local_message(MessageType::MsgUnreachable, encode_replica_id(follower));
        }
        // The leader's process has probably exited. If not, the other voters refuse the pre-vote.
        if self.get_leader() == Some(node) {
            self.raft.election_elapsed = self.raft.election_elapsed.max(LEASE_TICKS);
        }
    }

    pub fn step_down(&mut self) {
        if self.raft.state != StateRole::Follower {
            self.raft.become_follower(self.raft.r.term, raft::INVALID_ID);
            self.reconcile_followers();
        }
    }

    /// Ends a candidacy that has counted a vote of `replica`.
    pub fn discard_vote_of(&mut self, replica: ReplicaId) {
        if !self.is_leader() && self.raft.prs().votes().contains_key(&encode_replica_id(replica)) {
            self.step_down();
        }
    }

    /// Treats every term up to `term` as one in which this replica has already voted.
    pub fn forfeit_votes(&mut self, term: Term) {
        self.raft.become_follower(self.raft.r.term.max(term.0), raft::INVALID_ID);
        self.raft.vote = self.raft.id;
    }

    /// Continues as another replica. The log is kept: any state of a follower is a valid state for
    /// a new learner, which has made no promises.
    pub fn change_replica_id(&mut self, replica: ReplicaId) {
        self.step_down();
        self.raft.id = encode_replica_id(replica);
        self.raft.vote = raft::INVALID_ID;
        self.raft.post_conf_change();
    }

    /// Makes this replica the only voter, in memory. Once it leads, it replicates that membership.
    pub fn override_membership(&mut self) {
        self.step_down();
        let version = MembershipVersion {
            override_count: self.membership.version.override_count + 1,
            index: self.get_log().get_last_position().index,
        };
        let voters = vec![self.get_replica_id()];
        self.set_membership(Membership { version, voters, learners: Vec::new() });
    }
}
