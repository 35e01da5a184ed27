//! The messages that enter and leave a replica's Raft state.

use raft::eraftpb::MessageType;
use tailfold_protocol::{
    LogIndex, Term,
    replication::{EntryKind, FollowerStatus, LogPosition, RaftBody, RaftMessage, ReplicaId},
};

use super::{
    RaftNode,
    leader::Follower,
    wire::{self, encode_replica_id},
};

pub struct OutgoingMessage {
    pub message: RaftMessage,
    /// The message may be sent only after everything written so far is durable.
    pub requires_durability: bool,
}

impl RaftNode {
    /// Handles a message for this replica. Returns the index of the checkpoint that the replica
    /// must fetch, if the leader no longer holds the entries that it lacks.
    pub fn handle_message(&mut self, mut message: RaftMessage) -> Option<LogIndex> {
        if !self.observe_response(&message) {
            return None;
        }
        // The crate would treat a message without a term as a local command.
        if message.term == Term(0) {
            if let RaftBody::VoteResponse { committed, .. } = message.body {
                self.adopt_committed_position(committed);
            }
            return None;
        }
        let mut missing_index = None;
        let last_position = self.get_log().get_last_position();
        match &mut message.body {
            RaftBody::Heartbeat { commit_index, .. } => {
                // The leader relies on acknowledgements that an old image does not hold. Only a log
                // that ends in the leader's term is certain to be a prefix of the leader's.
                let is_prefix = last_position.term == message.term;
                *commit_index =
                    if is_prefix { last_position.index.min(*commit_index) } else { LogIndex(0) };
            }
            &mut RaftBody::Compacted { position } => {
                // An empty append either is acknowledged or proves that the entries are missing.
                let log = &self.raft.raft_log;
                if position.index.0 <= log.committed
                    || log.match_term(position.index.0, position.term.0)
                {
                    let (previous, commit_index) = (position, position.index);
                    message.body = RaftBody::Append { previous, entries: Vec::new(), commit_index };
                } else {
                    missing_index = Some(position.index);
                }
            }
            _ => {}
        }
        let sender = encode_replica_id(message.from);
        self.step(wire::decode_message(message));
        if self.raft.leader_id == sender {
            (self.leaderless_ticks, self.has_seen_leader) = (0, true);
        }
        missing_index
    }

    /// Returns a message that reports the committed position and affects no term or election.
    pub fn build_announcement(&self, to: ReplicaId) -> RaftMessage {
        let committed = self.get_committed_position();
        let body = RaftBody::VoteResponse { is_pre_vote: true, is_granted: false, committed };
        RaftMessage { from: self.get_replica_id(), to, term: Term(0), body }
    }

    /// Commits up to `position` if the log holds that entry.
    fn adopt_committed_position(&mut self, position: LogPosition) {
        let previous_index = self.get_commit_index();
        if self.is_leader() || !self.raft.raft_log.maybe_commit(position.index.0, position.term.0) {
            return;
        }
        let entry_count = (position.index.0 - previous_index.0) as usize;
        // An election counts its votes against one membership.
        if (self.get_log().list_entries_after(previous_index).take(entry_count))
            .any(|entry| entry.kind == EntryKind::Membership)
        {
            self.step_down();
        }
    }

    /// Passes the pending messages to `send`. `status` goes into heartbeat responses.
    pub fn take_messages(&mut self, status: FollowerStatus, mut send: impl FnMut(OutgoingMessage)) {
        if std::mem::take(&mut self.has_unsent_proposals) && self.is_leader() {
            self.raft.bcast_append();
        }
        let mut messages = std::mem::take(&mut self.raft.msgs);
        for message in messages.drain(..) {
            if self.detect_repeated_probe(&message) {
                continue;
            } else if message.msg_type == MessageType::MsgSnapshot {
                // Return to probing, so that the notice is repeated with each heartbeat.
                self.step_local_message(MessageType::MsgSnapStatus, message.to);
            }
            let message = wire::encode_message(message, status);
            let is_backlogged = |follower: &Follower| follower.status.is_backlogged;
            let implies_durable_state = match message.body {
                RaftBody::Append { .. }
                    if self.followers.get(&message.to).is_some_and(is_backlogged) =>
                {
                    continue;
                }
                RaftBody::AppendResponse { .. } | RaftBody::Vote { .. } => true,
                RaftBody::VoteResponse { is_pre_vote, .. } => !is_pre_vote,
                _ => false,
            };
            let requires_durability = implies_durable_state || self.durable_term < self.get_term();
            send(OutgoingMessage { message, requires_durability });
        }
        if self.raft.msgs.is_empty() {
            self.raft.msgs = messages;
        }
    }
}
