//! The state of one replica, and the routing of its messages.
//!
//! # Invariants
//!
//! - The term never decreases, and a node's vote within a term never changes, under any of its ids.
//! - A replica that is stopping, awaits the verdict on its stop token or has found a conflict neither
//!   votes nor acknowledges under its id.

use tailfold_protocol::{
    LogIndex, NodeId, Term,
    replication::{
        FollowerStatus, GroupMessage, LogEntry, Membership, RaftBody, RaftMessage, ReplicaId,
    },
};

use crate::{
    LogTail, VotingState,
    election::Election,
    follower::{Conflict, StartupLog},
    generations::Generations,
    leader::Leader,
    log::Log,
    output::Outbox,
    restart::Restart,
    stop_token::CleanStop,
    timer::ElectionTimer,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Role {
    Follower { leader: Option<ReplicaId> },
    Candidate(Election),
    Leader(Leader),
}

/// One replica's consensus state.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RaftNode {
    pub(crate) voting: VotingState,
    pub(crate) role: Role,
    pub(crate) log: Log,
    pub(crate) timer: ElectionTimer,
    pub(crate) restart: Restart,
    pub(crate) clean_stop: CleanStop,
    pub(crate) generations: Generations,
    pub(crate) follower_status: FollowerStatus,
    pub(crate) conflict: Option<Conflict>,
    pub(crate) startup_log: StartupLog,
    /// The leader no longer holds the entries up to this index.
    pub(crate) required_checkpoint_index: LogIndex,
    /// The other nodes of the group's placement.
    pub(crate) placed_peers: Vec<NodeId>,
    pub(crate) awaits_placement: bool,
    pub(crate) outbox: Outbox,
}

impl RaftNode {
    pub fn get_replica_id(&self) -> ReplicaId {
        self.voting.replica
    }

    pub(crate) fn get_node_id(&self) -> NodeId {
        self.voting.replica.get_node()
    }

    pub fn get_term(&self) -> Term {
        self.voting.term
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        match &self.role {
            Role::Follower { leader } => leader.map(ReplicaId::get_node),
            Role::Candidate(_) => None,
            Role::Leader(_) => Some(self.get_node_id()),
        }
    }

    pub fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader(_))
    }

    /// Returns the term if this replica leads and has applied an entry of that term.
    pub fn get_leading_term(&self) -> Option<Term> {
        let Role::Leader(leader) = &self.role else { return None };
        (self.get_applied_index() >= leader.get_first_index()).then_some(self.voting.term)
    }

    /// Returns the last committed membership.
    pub fn get_membership(&self) -> &Membership {
        self.log.get_committed_membership()
    }

    /// Returns the membership that belongs in a checkpoint at the applied index.
    pub fn get_applied_membership(&self) -> &Membership {
        self.log.get_applied_membership()
    }

    /// Returns false for a replica without data, until it has a checkpoint.
    pub fn has_membership(&self) -> bool {
        !self.get_membership().voters.is_empty()
    }

    pub fn list_voter_nodes(&self) -> Vec<NodeId> {
        self.get_membership().voters.iter().map(|voter| voter.get_node()).collect()
    }

    /// Returns the latest id of each node that votes in the committed membership or a later one.
    pub fn list_electorate(&self) -> Vec<ReplicaId> {
        self.log.list_electorate()
    }

    pub fn is_voter(&self) -> bool {
        self.get_membership().voters.contains(&self.voting.replica)
    }

    pub fn get_log(&self) -> &LogTail {
        self.log.get_tail()
    }

    pub fn get_commit_index(&self) -> LogIndex {
        self.log.get_commit_index()
    }

    pub fn get_applied_index(&self) -> LogIndex {
        self.log.get_applied_index()
    }

    /// Returns whether this replica's own storage holds every applied entry, as a checkpoint requires.
    pub fn is_applied_index_durable(&self) -> bool {
        self.get_applied_index() <= self.log.get_durable_index()
    }

    pub fn get_unapplied_bytes(&self) -> u64 {
        self.get_log().count_bytes_after(self.get_applied_index())
    }

    /// Returns the next entry to apply. [`Self::advance_applied_index`] consumes it.
    pub fn get_next_committed_entry(&self) -> Option<(LogIndex, &LogEntry)> {
        self.log.get_next_committed_entry(self.is_leader())
    }

    pub fn advance_applied_index(&mut self, index: LogIndex) {
        self.log.advance_applied_index(index);
    }

    /// Drops entries up to `checkpoint_index` from memory. Stops at the first one from which those
    /// take at most `get_limit_bytes` of its index.
    ///
    /// Entries after `checkpoint_index` always stay. A follower that lacked them would need a new
    /// checkpoint, and committing its seal entry can require that same follower.
    pub fn compact_log(
        &mut self,
        checkpoint_index: LogIndex,
        get_limit_bytes: impl Fn(LogIndex) -> u64,
    ) {
        self.log.compact(checkpoint_index, get_limit_bytes);
    }

    /// Handles a message from the authenticated node `peer`. Ignores those that concern the
    /// placement or checkpoints; the caller decides whether the sender of a `Join` becomes a learner.
    pub fn handle_message(&mut self, peer: NodeId, message: GroupMessage) {
        match message {
            GroupMessage::Restart(message) => self.handle_restart_message(peer, message),
            _ if self.is_stopping() || self.get_conflict_index().is_some() => {}
            GroupMessage::Raft { generation, message } if message.from.get_node() == peer => {
                self.clean_stop.record_running_peer(peer);
                self.detect_reinstallation(&message.body);
                if self.admit_generation(generation, &message) && self.admit_recipient(&message) {
                    self.handle_raft_message(message);
                }
            }
            GroupMessage::Join { replica, version } if replica.get_node() == peer => {
                self.send_id_verdict(replica, version);
                self.replicate_to_unlisted_id(replica, version);
            }
            GroupMessage::Fenced { replica, generation } => self.handle_fence(replica, generation),
            _ => {}
        }
    }

    fn handle_raft_message(&mut self, RaftMessage { from, term, body, .. }: RaftMessage) {
        match body {
            RaftBody::Vote(request) => self.handle_vote_request(from, term, request),
            RaftBody::VoteResponse(response) => self.handle_vote_response(from, term, response),
            RaftBody::AppendResponse { .. } | RaftBody::HeartbeatResponse { .. } => {
                self.handle_follower_message(from, term, body);
            }
            _ => self.handle_leader_message(from, term, body),
        }
    }

    /// Reports that a large message of `node` is arriving, behind which its heartbeats or their responses
    /// wait. It postpones the timeouts, and confirms no read barrier.
    pub fn handle_partial_message(&mut self, node: NodeId) {
        let may_respond = self.is_participating() && self.conflict.is_none();
        match &mut self.role {
            Role::Leader(leader) => leader.record_contact(node),
            &mut Role::Follower { leader: Some(leader) }
                if leader.get_node() == node && may_respond =>
            {
                self.timer.restart(true);
                let status = self.follower_status;
                self.send(leader, RaftBody::HeartbeatResponse { barrier_id: None, status });
            }
            _ => {}
        }
    }

    /// Reports that messages to and from `node` were lost with their connection.
    pub fn handle_disconnection(&mut self, node: NodeId) {
        if let Role::Leader(leader) = &mut self.role {
            leader.restart_probing(node);
        } else if self.get_leader() == Some(node) {
            // The leader's process has probably exited. If not, the other voters refuse the pre-vote.
            self.timer.end_lease();
        }
    }

    pub(crate) fn become_follower(&mut self, term: Term, leader: Option<ReplicaId>) {
        assert!(term >= self.voting.term, "term {} would decrease to {term}", self.voting.term);
        if term > self.voting.term {
            (self.voting.term, self.voting.vote) = (term, None);
            self.outbox.request_write();
        }
        self.role = Role::Follower { leader };
        self.timer.restart(leader.is_some());
    }

    pub fn step_down(&mut self) {
        if !matches!(self.role, Role::Follower { .. }) {
            self.become_follower(self.voting.term, None);
        }
    }

    /// Returns whether a membership committed.
    pub(crate) fn commit_through(&mut self, index: LogIndex) -> bool {
        let has_new_membership = self.log.commit_through(index);
        if has_new_membership {
            self.handle_committed_membership();
        }
        has_new_membership
    }
}
