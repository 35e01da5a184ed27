//! Why a new group waits for a node that dies during its first election.
//!
//! Each test runs two histories that leave the running replicas in the same state. In the second, a minority
//! of the nodes were installed again after a commit, so continuing would lose an entry.

use crate::group::Group;

/// Returns the group after its candidate, node 0, has died. Only the nodes after `writers` have its vote
/// request. With `has_hidden_commit`, it first commits with `writers`, which are then installed again.
fn run_history(voter_count: usize, writers: &[usize], has_hidden_commit: bool) -> Group {
    let mut group = Group::new(voter_count, voter_count);
    group.update_raft(0, |raft| raft.campaign());
    (1..voter_count).for_each(|node| group.deliver_link((0, node)));
    (1..voter_count).for_each(|node| group.deliver_link((node, 0)));
    // A pre-vote stores nothing, so these hosts are as they were installed.
    let installed = group.hosts.clone();
    for node in writers.len() + 1..voter_count {
        group.deliver_link((0, node));
        group.deliver_link((node, 0));
    }
    if has_hidden_commit {
        group.deliver_all(&[&[0], writers].concat());
        assert!(group.get_raft(0).can_propose());
        writers.iter().for_each(|node| group.hosts[*node] = installed[*node].clone());
    }
    group.links.clear();
    group
}

fn require_wait(voter_count: usize, writers: &[usize]) {
    let running = Vec::from_iter(1..voter_count);
    let [new, mut reinstalled] =
        [false, true].map(|has_hidden_commit| run_history(voter_count, writers, has_hidden_commit));
    assert_eq!(new.hosts[1..], reinstalled.hosts[1..]);
    (0..200).for_each(|_| reinstalled.run_tick(&running));
    assert!(!reinstalled.has_lost_committed_entry, "a committed entry is lost");
    assert!(!new.can_resume(&running));
}

#[test]
fn two_of_three_replicas_cannot_tell_a_new_group_from_a_reinstalled_node() {
    require_wait(3, &[1]);
}

#[test]
fn four_of_five_replicas_cannot_tell_a_new_group_from_two_reinstalled_nodes() {
    require_wait(5, &[1, 2]);
}
