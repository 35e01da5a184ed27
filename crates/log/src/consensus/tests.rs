//! The amount of data that a leader sends to a follower that catches up.

use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};
use tailfold_protocol::replication::{FollowerStatus, MembershipVersion, RaftBody, RaftMessage};

use super::*;

const PAUSED_INDEX: usize = 2;

fn take_messages(node: &mut RaftNode) -> Vec<RaftMessage> {
    node.handle_durable_write(node.get_term(), node.get_log().get_last_position());
    let mut messages = Vec::new();
    node.take_messages(FollowerStatus::default(), |outgoing| messages.push(outgoing.message));
    messages
}

/// Delivers `messages` to `node`, and returns what it sends in response.
fn deliver_messages(node: &mut RaftNode, messages: Vec<RaftMessage>) -> Vec<RaftMessage> {
    for message in messages {
        node.handle_message(message);
    }
    take_messages(node)
}

/// Ticks replica 0, lets it exchange messages with replica 1, and returns those for replica 2.
fn run_tick(nodes: &mut [RaftNode]) -> Vec<RaftMessage> {
    nodes[0].tick(Candidacy::Preferred, 0, &mut Xoshiro256PlusPlus::seed_from_u64(0));
    let (mut pending, mut undelivered) = (VecDeque::from(take_messages(&mut nodes[0])), Vec::new());
    while let Some(message) = pending.pop_front() {
        match message.to.node_index as usize {
            PAUSED_INDEX => undelivered.push(message),
            index => pending.extend(deliver_messages(&mut nodes[index], vec![message])),
        }
    }
    nodes[0].advance_applied_index(nodes[0].get_commit_index());
    undelivered
}

fn count_entry_bytes(messages: &[RaftMessage]) -> u64 {
    let entries = messages.iter().flat_map(|message| match &message.body {
        RaftBody::Append { entries, .. } => entries.as_slice(),
        _ => &[],
    });
    entries.map(|entry| entry.data.len() as u64).sum()
}

#[test]
fn a_resumed_follower_receives_one_probe_and_then_a_bounded_window() {
    let voters = [0, 1, 2].map(|node_index| ReplicaId { node_index, incarnation: 1 });
    let base = LogPosition { term: Term(1), index: LogIndex(1) };
    let mut nodes = voters.map(|replica| {
        let version = MembershipVersion { override_count: 0, index: base.index };
        let membership = Membership { version, voters: voters.to_vec(), learners: Vec::new() };
        let state = VotingState { replica, term: base.term, vote: None };
        RaftNode::new(state, base.index, LogTail::new(base), membership)
    });
    let mut messages = run_tick(&mut nodes);
    for _ in 0..100 {
        nodes[0].propose_entry(EntryKind::Command, vec![0; 100_000].into());
        messages.extend(run_tick(&mut nodes));
    }
    messages.retain(|message| matches!(message.body, RaftBody::Heartbeat { .. }));
    assert!(messages.len() >= 100);

    let mut round_sizes_bytes = Vec::new();
    while !messages.is_empty() {
        let responses = deliver_messages(&mut nodes[PAUSED_INDEX], messages);
        messages = deliver_messages(&mut nodes[0], responses);
        round_sizes_bytes.push(count_entry_bytes(&messages));
    }
    assert!(round_sizes_bytes[0] <= MAX_APPEND_BYTES, "{round_sizes_bytes:?}");
    assert!(round_sizes_bytes.iter().all(|size| *size < 2 << 20), "{round_sizes_bytes:?}");
    let [leader, _, follower] = nodes.map(|node| node.get_log().get_last_position());
    assert_eq!(follower, leader);
}
