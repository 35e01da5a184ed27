//! The messages that enter and leave a replica's Raft state.

use raft::eraftpb::MessageType;
use tailfold_protocol::{
    LogIndex, Term,
    replication::{FollowerStatus, RaftBody, RaftMessage},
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
        // The crate treats a message without a term as a local command.
        if message.term == Term(0) || !self.observe_response(&message) {
            return None;
        }
        let mut missing_index = None;
        let last_index = self.get_log().get_last_position().index;
        match &mut message.body {
            RaftBody::Heartbeat { commit_index, .. } => {
                *commit_index = last_index.min(*commit_index)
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
