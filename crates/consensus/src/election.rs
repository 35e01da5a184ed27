//! Elections, by a quorum of ids or by every node.
//!
//! A candidate asks each node that has a voter in an active membership. The node answers under the
//! id that it has now, by the usual rules and from the log, term and vote on its disk.
//!
//! - Votes from a quorum of the memberships' ids win an ordinary election.
//! - Votes from every node win a *recovery*, which needs no id to have survived. Each earlier
//!   majority includes an intact disk, so the winner holds every committed entry and a new term. Its
//!   first entry is a membership of the ids that voted.
//!
//! A recovery is refused if the nodes that know of their own data loss include a majority. It also
//! needs the votes of the group's [witnesses](crate::witnesses).

use tailfold_protocol::{
    NodeId, Term,
    replication::{
        DiskState, LogPosition, Membership, RaftBody, ReplicaId, VoteKind, VoteRequest,
        VoteResponse,
    },
};

use crate::{RaftNode, leader::Recovery, log::Log, node::Role};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Election {
    pub is_pre_vote: bool,
    /// One for each node at most, in the order of the ids.
    votes: Vec<(ReplicaId, DiskState)>,
    /// The election that timed out before this pre-vote. A vote from a slow disk resumes it.
    suspended: Option<Box<Election>>,
}

impl Election {
    fn record_vote(&mut self, voter: ReplicaId, disk: DiskState) {
        self.votes.retain(|(other, _)| other.node_index != voter.node_index);
        self.votes.insert(self.votes.partition_point(|(other, _)| *other < voter), (voter, disk));
    }

    /// Discards the vote of the node of `replica`, under any id.
    pub fn discard_vote(&mut self, replica: ReplicaId) {
        self.votes.retain(|(voter, _)| voter.node_index != replica.node_index);
        self.suspended.iter_mut().for_each(|election| election.discard_vote(replica));
    }

    fn has_vote_of(&self, node: NodeId) -> bool {
        self.votes.iter().any(|(voter, _)| voter.get_node() == node)
    }

    fn has_quorum(&self, log: &Log) -> bool {
        let votes = || self.votes.iter().filter(|(_, disk)| *disk != DiskState::Absent);
        log.find_quorum_value(|replica| votes().any(|(voter, _)| *voter == replica))
    }

    /// Returns the recovery that the votes permit, if any.
    fn plan_recovery(&self, log: &Log, candidate: ReplicaId) -> Option<Recovery> {
        let find_vote = |member: &ReplicaId| {
            self.votes.iter().find(|(voter, _)| voter.node_index == member.node_index).copied()
        };
        let electorate = log.list_electorate();
        let votes = electorate.iter().map(find_vote).collect::<Option<Vec<_>>>()?;
        // An earlier copy of every disk is the restore of a backup, which an operator performed.
        let is_restore = votes.iter().all(|(_, disk)| *disk == DiskState::RolledBack);
        let has_data =
            |(_, disk): &(ReplicaId, DiskState)| is_restore || *disk == DiskState::Retained;
        let has_lost_majority = |membership: &Membership| {
            let votes = membership.voters.iter().filter_map(find_vote);
            votes.filter(|vote| !has_data(vote)).count() >= membership.get_majority_count()
        };
        if log.list_active_memberships().any(has_lost_majority) {
            return None;
        }
        // A node without data rejoins later, because it needs a checkpoint whose seal entry commits
        // without it. Until then its earlier id stays a voter, unless that would leave no majority.
        let keeps_earlier_ids =
            2 * votes.iter().filter(|vote| has_data(vote)).count() > votes.len();
        let mut recovery = Recovery::default();
        for (earlier_id, vote @ (voter, _)) in electorate.into_iter().zip(votes) {
            if has_data(&vote) || voter == candidate {
                recovery.voters.push(voter);
                recovery.surviving_voters.extend(log.is_active_voter(voter).then_some(voter));
            } else if keeps_earlier_ids {
                recovery.voters.push(earlier_id);
            }
        }
        Some(recovery)
    }
}

impl RaftNode {
    fn is_in_electorate(&self) -> bool {
        let is_own = |voter: &ReplicaId| voter.get_node() == self.get_node_id();
        self.log.list_active_memberships().any(|active| active.voters.iter().any(is_own))
    }

    pub(crate) fn can_campaign(&self) -> bool {
        self.is_participating() && self.is_in_electorate() && !self.is_superseded()
    }

    /// Returns the position that a candidate's log must reach. A node that has no vote in its own log
    /// cannot campaign, and no commit has depended on its uncommitted entries.
    fn get_required_position(&self) -> LogPosition {
        if self.is_in_electorate() {
            self.log.get_last_position()
        } else {
            self.log.get_committed_position()
        }
    }

    /// Starts a pre-vote, as an election timeout does, unless this replica leads or cannot win.
    pub fn campaign(&mut self) {
        if !self.is_leader() && self.can_campaign() {
            self.request_votes(VoteKind::PreVote);
        }
    }

    pub(crate) fn request_votes(&mut self, kind: VoteKind) {
        let is_pre_vote = kind == VoteKind::PreVote;
        let skipped_count = if is_pre_vote { 0 } else { self.count_skipped_terms() };
        let (own_id, term) = (self.voting.replica, self.voting.term + 1 + skipped_count);
        if !is_pre_vote {
            self.cast_vote(term, own_id);
            self.timer.count_election(self.is_voter());
        }
        // A repeated pre-vote keeps its votes, which can take longer than its interval to arrive.
        if !matches!(&self.role, Role::Candidate(election) if election.is_pre_vote) {
            let suspended = match &self.role {
                Role::Candidate(election) => Some(Box::new(election.clone())),
                _ => None,
            };
            self.role = Role::Candidate(Election { is_pre_vote, votes: Vec::new(), suspended });
        }
        self.timer.restart(false);
        let request = VoteRequest {
            kind,
            last_position: self.log.get_last_position(),
            committed: self.log.get_committed_position(),
            version: self.log.get_latest_membership().version,
        };
        for voter in self.log.list_electorate() {
            if voter.node_index != own_id.node_index {
                self.send_in_term(voter, term, RaftBody::Vote(request));
            }
        }
        for node in self.list_witnesses() {
            let incarnation = ReplicaId::INITIAL_INCARNATION;
            let witness = ReplicaId { node_index: node.index, incarnation };
            self.send_in_term(witness, term, RaftBody::Vote(request));
        }
        self.count_vote(own_id, self.restart.get_disk_state());
    }

    pub(crate) fn cast_vote(&mut self, term: Term, candidate: ReplicaId) {
        self.become_follower(term, None);
        let previous = self.voting.vote.replace(candidate);
        assert!(previous.is_none_or(|vote| vote == candidate), "a second vote in term {term}");
        self.outbox.request_write();
    }

    fn count_vote(&mut self, voter: ReplicaId, disk: DiskState) {
        let witnesses = self.list_witnesses();
        let Role::Candidate(election) = &mut self.role else { return };
        election.record_vote(voter, disk);
        let own_id = self.voting.replica;
        let has_quorum = election.has_quorum(&self.log) && self.log.is_active_voter(own_id);
        let may_recover = !has_quorum
            && !self.awaits_placement
            && witnesses.iter().all(|node| election.has_vote_of(*node));
        let recovery = may_recover.then(|| election.plan_recovery(&self.log, own_id)).flatten();
        if !has_quorum && recovery.is_none() {
            return;
        }
        if election.is_pre_vote {
            self.request_votes(VoteKind::Election);
        } else {
            self.become_leader(recovery);
        }
    }

    pub(crate) fn handle_vote_request(
        &mut self,
        from: ReplicaId,
        term: Term,
        request: VoteRequest,
    ) {
        let is_pre_vote = request.kind == VoteKind::PreVote;
        let has_lease = self.is_leader() || self.timer.has_lease();
        if (term > self.voting.term && has_lease && request.kind != VoteKind::Transfer)
            || !self.may_vote_for(&request)
        {
            return;
        }
        if term > self.voting.term && !is_pre_vote {
            self.become_follower(term, None);
        }
        let is_available = if is_pre_vote {
            term > self.voting.term
        } else {
            let is_free = self.voting.vote.is_none() && self.get_leader().is_none();
            term == self.voting.term && (is_free || self.voting.vote == Some(from))
        };
        // A sole voter that was elected from an old disk has a later term, but an earlier membership.
        let is_granted = is_available
            && request.last_position >= self.get_required_position()
            && request.version >= self.get_membership().version;
        if is_granted && !is_pre_vote {
            self.cast_vote(term, from);
        }
        let (committed, disk) = (self.log.get_committed_position(), self.restart.get_disk_state());
        let has_unrecorded_confirmation = self.has_unrecorded_confirmation();
        if has_unrecorded_confirmation && is_granted && !is_pre_vote {
            self.record_confirmation(Term(term.0 - 1));
        }
        let response =
            VoteResponse { is_pre_vote, is_granted, committed, disk, has_unrecorded_confirmation };
        let term = if is_granted { term } else { self.voting.term };
        self.send_in_term(from, term, RaftBody::VoteResponse(response));
    }

    pub(crate) fn handle_vote_response(
        &mut self,
        from: ReplicaId,
        term: Term,
        response: VoteResponse,
    ) {
        let VoteResponse { is_pre_vote, is_granted, committed, disk, .. } = response;
        let Role::Candidate(election) = &mut self.role else { return };
        let is_vote_of_term = is_granted && !is_pre_vote && term == self.voting.term;
        if let Some(suspended) = election.suspended.take_if(|_| is_vote_of_term) {
            *election = *suspended;
            self.timer.restart(false);
        }
        let is_current = election.is_pre_vote == is_pre_vote
            && term == self.voting.term + u64::from(is_pre_vote);
        // An unused replica's term rises only with its first vote.
        if term > self.voting.term && !is_granted && !self.is_unused() {
            self.become_follower(term, None);
        } else if term > self.voting.term && !is_current {
            return;
        }
        // The voter can be the only replica that knows that a pending membership is committed.
        if self.log.get_tail().contains(committed) {
            self.commit_through(committed.index);
        }
        if is_granted && is_current && !self.is_contradicted_by_witness(from, committed) {
            if response.has_unrecorded_confirmation && !is_pre_vote {
                self.record_confirmation(Term(term.0 - 1));
            }
            self.count_vote(from, disk);
        }
    }
}
