//! Conversion between the `raft` crate's types and those of the wire protocol.
//!
//! `encode_*` converts to the wire protocol and `decode_*` from it, except for replica ids and
//! barrier ids, which are encoded into the crate's opaque fields.

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType, Message, MessageType};
use tailfold_protocol::{
    LogIndex, Term,
    replication::{
        EntryKind, FollowerStatus, LogEntry, LogPosition, RaftBody, RaftMessage, ReplicaId,
        VoteKind,
    },
};

const SEAL_CONTEXT: Bytes = Bytes::from_static(b"seal");

pub fn encode_replica_id(replica: ReplicaId) -> u64 {
    u64::from(replica.node_index) << 32 | u64::from(replica.incarnation)
}

pub fn decode_replica_id(id: u64) -> ReplicaId {
    ReplicaId { node_index: (id >> 32) as u32, incarnation: id as u32 }
}

pub fn encode_barrier(barrier_id: Option<u64>) -> Bytes {
    barrier_id.map_or(Bytes::new(), |id| Bytes::copy_from_slice(&id.to_le_bytes()))
}

pub fn decode_barrier(context: &[u8]) -> Option<u64> {
    context.try_into().ok().map(u64::from_le_bytes)
}

pub fn encode_entry(entry: Entry) -> LogEntry {
    let kind = match entry.entry_type {
        EntryType::EntryNormal if entry.context.is_empty() => EntryKind::Command,
        EntryType::EntryNormal => EntryKind::Seal,
        _ => EntryKind::Membership,
    };
    LogEntry { term: Term(entry.term), kind, data: entry.data }
}

/// The crate must recognize membership entries, because a replica may not campaign while a
/// committed one is unapplied. It never parses their data.
pub fn decode_entry(index: u64, entry: LogEntry) -> Entry {
    let (entry_type, context) = match entry.kind {
        EntryKind::Command => (EntryType::EntryNormal, Bytes::new()),
        EntryKind::Membership => (EntryType::EntryConfChangeV2, Bytes::new()),
        EntryKind::Seal => (EntryType::EntryNormal, SEAL_CONTEXT),
    };
    Entry { entry_type, term: entry.term.0, index, data: entry.data, context, ..Default::default() }
}

fn create_position(term: u64, index: u64) -> LogPosition {
    LogPosition { term: Term(term), index: LogIndex(index) }
}

pub fn encode_message(mut message: Message, status: FollowerStatus) -> RaftMessage {
    let position = create_position(message.log_term, message.index);
    let committed = create_position(message.commit_term, message.commit);
    let create_vote = |kind| RaftBody::Vote { kind, last_position: position, committed };
    let body = match message.msg_type {
        MessageType::MsgAppend => RaftBody::Append {
            previous: position,
            entries: message.take_entries().into_iter().map(encode_entry).collect(),
            commit_index: committed.index,
        },
        MessageType::MsgAppendResponse => RaftBody::AppendResponse {
            index: position.index,
            rejection_hint: (message.reject)
                .then_some(create_position(message.log_term, message.reject_hint)),
        },
        MessageType::MsgHeartbeat => RaftBody::Heartbeat {
            commit_index: committed.index,
            barrier_id: decode_barrier(&message.context),
        },
        MessageType::MsgHeartbeatResponse => {
            RaftBody::HeartbeatResponse { barrier_id: decode_barrier(&message.context), status }
        }
        MessageType::MsgRequestPreVote => create_vote(VoteKind::PreVote),
        MessageType::MsgRequestVote if message.context.is_empty() => {
            create_vote(VoteKind::Election)
        }
        MessageType::MsgRequestVote => create_vote(VoteKind::Transfer),
        MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse => {
            let is_pre_vote = message.msg_type == MessageType::MsgRequestPreVoteResponse;
            RaftBody::VoteResponse { is_pre_vote, is_granted: !message.reject, committed }
        }
        MessageType::MsgSnapshot => {
            let metadata = message.get_snapshot().get_metadata();
            RaftBody::Compacted { position: create_position(metadata.term, metadata.index) }
        }
        MessageType::MsgTimeoutNow => RaftBody::TimeoutNow,
        other => unreachable!("only a follower that forwards requests sends {other:?}"),
    };
    let (from, to) = (decode_replica_id(message.from), decode_replica_id(message.to));
    RaftMessage { from, to, term: Term(message.term), body }
}

pub fn decode_message(source: RaftMessage) -> Message {
    let mut message = Message {
        from: encode_replica_id(source.from),
        to: encode_replica_id(source.to),
        term: source.term.0,
        ..Default::default()
    };
    message.msg_type = match source.body {
        RaftBody::Append { previous, entries, commit_index } => {
            (message.log_term, message.index) = (previous.term.0, previous.index.0);
            message.commit = commit_index.0;
            let entries = entries.into_iter().zip(previous.index.0 + 1..);
            message.entries = entries.map(|(entry, index)| decode_entry(index, entry)).collect();
            MessageType::MsgAppend
        }
        RaftBody::AppendResponse { index, rejection_hint } => {
            let hint = rejection_hint.unwrap_or_default();
            (message.log_term, message.reject_hint) = (hint.term.0, hint.index.0);
            (message.index, message.reject) = (index.0, rejection_hint.is_some());
            MessageType::MsgAppendResponse
        }
        RaftBody::Heartbeat { commit_index, barrier_id } => {
            (message.commit, message.context) = (commit_index.0, encode_barrier(barrier_id));
            MessageType::MsgHeartbeat
        }
        RaftBody::HeartbeatResponse { barrier_id, .. } => {
            message.context = encode_barrier(barrier_id);
            MessageType::MsgHeartbeatResponse
        }
        RaftBody::Vote { kind, last_position, committed } => {
            (message.log_term, message.index) = (last_position.term.0, last_position.index.0);
            (message.commit_term, message.commit) = (committed.term.0, committed.index.0);
            if kind == VoteKind::Transfer {
                message.context = Bytes::from_static(raft::CAMPAIGN_TRANSFER);
            }
            match kind {
                VoteKind::PreVote => MessageType::MsgRequestPreVote,
                VoteKind::Election | VoteKind::Transfer => MessageType::MsgRequestVote,
            }
        }
        RaftBody::VoteResponse { is_pre_vote, is_granted, committed } => {
            (message.commit_term, message.commit) = (committed.term.0, committed.index.0);
            message.reject = !is_granted;
            match is_pre_vote {
                true => MessageType::MsgRequestPreVoteResponse,
                false => MessageType::MsgRequestVoteResponse,
            }
        }
        // The caller fetches the checkpoint. For Raft, the message only renews the leader's lease.
        RaftBody::Compacted { .. } => MessageType::MsgSnapshot,
        RaftBody::TimeoutNow => MessageType::MsgTimeoutNow,
    };
    message
}
