//! The text of traces. Nodes are `a`, `b` and so on, and `b2` is the id that b's second process drew.

use tailfold_consensus::{Output, RaftNode, Write};
use tailfold_protocol::{
    NodeId,
    codec::decode_stored,
    replication::{
        DiskState, EntryKind, GroupMessage, LogEntry, LogPosition, Membership, RaftBody, ReplicaId,
    },
};

use crate::{group::Group, host::IDS_PER_PROCESS};

fn format_node(node: NodeId) -> char {
    char::from(b'a' + node.index as u8)
}

pub fn format_id(id: ReplicaId) -> String {
    let (process, draw) = (id.incarnation / IDS_PER_PROCESS, id.incarnation % IDS_PER_PROCESS);
    let primes = "'".repeat(if process == 0 { 0 } else { draw as usize });
    format!("{}{process}{primes}", format_node(id.get_node()))
}

fn format_position(position: LogPosition) -> String {
    format!("{}@{}", position.index, position.term)
}

fn format_membership(membership: &Membership) -> String {
    let learners = membership.learners.iter().map(|id| format!("learner:{}", format_id(*id)));
    let members: Vec<_> =
        membership.voters.iter().copied().map(format_id).chain(learners).collect();
    format!("{{{}}}", members.join(" "))
}

fn format_entries(first_index: u64, entries: &[LogEntry]) -> String {
    let format_entry = |(entry, index): (&LogEntry, u64)| match entry.kind {
        EntryKind::Membership => {
            format!(
                "{index}@{}{}",
                entry.term,
                format_membership(&decode_stored(&entry.data).unwrap())
            )
        }
        _ => format!("{index}@{}", entry.term),
    };
    format!("[{}]", Vec::from_iter(entries.iter().zip(first_index..).map(format_entry)).join(" "))
}

fn format_body(body: &RaftBody) -> String {
    let format_barrier = |id: &Option<u64>| id.map_or(String::new(), |id| format!(" barrier={id}"));
    match body {
        RaftBody::Append { previous, entries, commit_index } => {
            let entries = format_entries(previous.index.0 + 1, entries);
            format!(
                "Append previous={} {entries} commit={commit_index}",
                format_position(*previous)
            )
        }
        RaftBody::AppendResponse { index, rejection_hint: None } => {
            format!("AppendResponse {index}")
        }
        RaftBody::AppendResponse { index, rejection_hint: Some(hint) } => {
            format!("AppendResponse {index} rejected hint={}", format_position(*hint))
        }
        RaftBody::Heartbeat { commit_index, barrier_id } => {
            format!("Heartbeat commit={commit_index}{}", format_barrier(barrier_id))
        }
        RaftBody::HeartbeatResponse { barrier_id, .. } => {
            format!("HeartbeatResponse{}", format_barrier(barrier_id))
        }
        RaftBody::Vote(request) => {
            format!("{:?} last={}", request.kind, format_position(request.last_position))
        }
        RaftBody::VoteResponse(response) => format!(
            "{} {}{}",
            if response.is_pre_vote { "PreVoteResponse" } else { "VoteResponse" },
            if response.is_granted { "granted" } else { "refused" },
            if response.disk == DiskState::Retained {
                String::new()
            } else {
                format!(" {:?}", response.disk)
            }
        ),
        RaftBody::Compacted { position, .. } => format!("Compacted {}", format_position(*position)),
        RaftBody::TimeoutNow => "TimeoutNow".into(),
    }
}

fn format_output(node: NodeId, output: &Output) -> Vec<String> {
    let node = format_node(node);
    let format_write = |Write { first_index, entries, state, .. }: &Write| {
        let vote = state.voting.vote.map_or("none".into(), format_id);
        let (id, entries) =
            (format_id(state.voting.replica), format_entries(first_index.0, entries));
        format!(
            "{id} writes term={} vote={vote} commit={} {entries}",
            state.voting.term, state.commit_index
        )
    };
    let format_message = |(recipient, message): &(NodeId, GroupMessage)| match message {
        GroupMessage::Raft { message, .. } => {
            let (from, to) = (format_id(message.from), format_id(message.to));
            format!("{from} -> {to} term={} {}", message.term, format_body(&message.body))
        }
        GroupMessage::Join { replica, .. } => {
            format!("{} -> {} Join", format_id(*replica), format_node(*recipient))
        }
        other => {
            let text = match other {
                GroupMessage::Restart(message) => format!("{message:?}"),
                GroupMessage::Fenced { replica, generation } => {
                    format!("Fenced {} generation={generation}", format_id(*replica))
                }
                _ => format!("{other:?}"),
            };
            format!("{node} -> {} {text}", format_node(*recipient))
        }
    };
    let deferred =
        output.messages_after_sync.iter().map(|message| format_message(message) + " (after sync)");
    output
        .write
        .iter()
        .map(format_write)
        .chain(output.messages.iter().map(format_message))
        .chain(deferred)
        .collect()
}

pub fn format_status(raft: &RaftNode) -> String {
    format!(
        "{} term={} leader={} last={} commit={} {} {}",
        format_id(raft.get_replica_id()),
        raft.get_term(),
        raft.get_leader().map_or('-', format_node),
        format_position(raft.get_log().get_last_position()),
        raft.get_commit_index(),
        format_membership(raft.get_membership()),
        match raft.find_unconfirmed_reason() {
            None => "confirmed".into(),
            Some(tailfold_consensus::UnconfirmedReason::AwaitingHolder { holder }) =>
                format!("AwaitingHolder {}", format_node(holder)),
            Some(reason) => format!("{reason:?}"),
        },
    )
}

/// Returns one line for each write and message since the previous call.
pub fn take_trace_lines(group: &mut Group) -> Vec<String> {
    let trace = group.trace.replace(Vec::new()).unwrap_or_default();
    trace.iter().flat_map(|(node, output)| format_output(*node, output)).collect()
}
