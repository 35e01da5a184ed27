//! The amount of data that a leader sends to a follower that catches up.

use tailfold_protocol::replication::{EntryKind, GroupMessage, RaftBody, RaftMessage};

use crate::{group::Group, host::get_node_id};

fn count_entry_bytes(messages: &[GroupMessage]) -> usize {
    let entries = messages.iter().flat_map(|message| match message {
        GroupMessage::Raft {
            message: RaftMessage { body: RaftBody::Append { entries, .. }, .. },
            ..
        } => entries.as_slice(),
        _ => &[],
    });
    entries.map(|entry| entry.data.len()).sum()
}

fn commit_entry(group: &mut Group, nodes: &[usize]) {
    group
        .update_raft(0, |raft| _ = raft.propose_entry(EntryKind::Command, vec![0; 100_000].into()));
    group.run_tick(nodes);
}

/// Node 2 has missed 10 MB, and has yet to receive the heartbeats of that time.
fn create_lagging_group() -> Group {
    let mut group = Group::new(3, 3);
    group.update_raft(0, |raft| raft.campaign());
    group.deliver_all(&[0, 1, 2]);
    (0..100).for_each(|_| commit_entry(&mut group, &[0, 1]));
    let heartbeats = group.links.get_mut(&(0, 2)).unwrap();
    heartbeats.retain(|message| count_entry_bytes(std::slice::from_ref(message)) == 0);
    assert!(heartbeats.len() >= 100);
    group
}

#[test]
fn a_follower_that_the_quorum_does_not_need_receives_only_the_granted_chunks() {
    let mut group = create_lagging_group();
    let get_last_index =
        |group: &Group, node| group.get_raft(node).get_log().get_last_position().index.0;
    let start_index = get_last_index(&group, 2);
    (0..20).for_each(|_| commit_entry(&mut group, &[0, 1, 2]));
    assert_eq!(get_last_index(&group, 2), start_index);
    assert!((100_000..101_000).contains(&group.get_raft(0).count_lag_growth_bytes()));
    let mut chunks = 0..400;
    while !chunks.is_empty() {
        group.update_raft(0, |raft| raft.send_bulk_entries(|| chunks.next().is_some()));
        group.deliver_all(&[0, 1, 2]);
    }
    // 400 chunks of 16 KiB start 66 entries of 100 KB.
    assert_eq!(get_last_index(&group, 2), start_index + 66);
}

#[test]
fn a_follower_that_the_quorum_needs_catches_up_without_a_grant() {
    let mut group = create_lagging_group();
    (0..8).for_each(|_| commit_entry(&mut group, &[0, 2]));
    let leader = group.get_raft(0);
    assert_eq!(leader.get_commit_index(), leader.get_log().get_last_position().index);
}

#[test]
fn a_resumed_follower_receives_one_probe_and_then_a_bounded_window() {
    let mut group = create_lagging_group();
    (0..2).for_each(|_| group.run_tick(&[0, 1]));
    group
        .links
        .get_mut(&(0, 2))
        .unwrap()
        .retain(|message| count_entry_bytes(std::slice::from_ref(message)) == 0);

    let mut round_sizes_bytes = Vec::new();
    while group.links.contains_key(&(0, 2)) {
        group.deliver_link((0, 2));
        group.deliver_link((2, 0));
        group.update_raft(0, |raft| raft.send_bulk_entries(|| true));
        round_sizes_bytes
            .extend(group.links.get(&(0, 2)).map(|messages| count_entry_bytes(messages)));
    }
    assert!(round_sizes_bytes[0] <= 256 << 10, "{round_sizes_bytes:?}");
    assert!(round_sizes_bytes.iter().all(|size| *size < 2 << 20), "{round_sizes_bytes:?}");
    let [leader, follower] =
        [0, 2].map(|index| group.get_raft(index).get_log().get_last_position());
    assert_eq!(follower, leader);
}

#[test]
fn an_entry_on_a_slow_link_is_sent_once_and_keeps_its_leader() {
    const ENTRY_BYTES: usize = 8 << 20;
    let mut group = Group::new(3, 3);
    group.update_raft(0, |raft| raft.campaign());
    group.deliver_all(&[0, 1, 2]);
    group.update_raft(0, |raft| {
        _ = raft.propose_entry(EntryKind::Command, vec![0; ENTRY_BYTES].into())
    });
    for _ in 0..100 {
        for follower in [1, 2] {
            group.update_raft(follower, |raft| raft.handle_partial_message(get_node_id(0)));
            group.run_tick(&[follower]);
            group.deliver_link((follower, 0));
        }
        group.run_tick(&[0]);
    }
    assert_eq!(count_entry_bytes(&group.links[&(0, 1)]), ENTRY_BYTES);
    group.deliver_all(&[0, 1, 2]);
    let leader = group.get_raft(0);
    assert!(leader.is_leader());
    assert_eq!(leader.get_commit_index(), leader.get_log().get_last_position().index);
}

#[test]
fn a_late_acknowledgement_repeats_no_queued_append() {
    const ENTRY_COUNT: usize = 8;
    for is_rest_lost in [false, true] {
        let mut group = Group::new(3, 3);
        group.update_raft(0, |raft| raft.campaign());
        group.deliver_all(&[0, 1, 2]);
        commit_entry(&mut group, &[0, 1]);
        let first_messages = group.links.remove(&(0, 2)).unwrap();
        (1..ENTRY_COUNT).for_each(|_| commit_entry(&mut group, &[0, 1]));
        (0..20).for_each(|_| group.run_tick(&[0, 1]));
        group.deliver_messages((0, 2), first_messages);
        group.deliver_link((2, 0));
        assert_eq!(count_entry_bytes(&group.links[&(0, 2)]), (ENTRY_COUNT - 1) * 100_000);
        if is_rest_lost {
            group.links.remove(&(0, 2));
        }
        for _ in 0..2 {
            group.run_tick(&[0, 1, 2]);
            group.update_raft(0, |raft| raft.send_bulk_entries(|| true));
            group.deliver_all(&[0, 1, 2]);
        }
        let [leader, follower] =
            [0, 2].map(|index| group.get_raft(index).get_log().get_last_position());
        assert_eq!(follower, leader, "is_rest_lost={is_rest_lost}");
    }
}
