//! Why no rule protects a group from a virtual machine that is restored with its memory.

use crate::{group::Group, host::get_node_id};

/// Returns the group after the leader, node 0, has died. With `is_restored`, it first commits an entry
/// with node 1, which then returns to a snapshot. Otherwise node 1 is only paused meanwhile.
fn run_history(is_restored: bool) -> Group {
    let mut group = Group::new(3, 3);
    group.update_raft(0, |raft| raft.campaign());
    group.deliver_all(&[0, 1, 2]);
    if is_restored {
        let snapshot = group.hosts[1].clone();
        group.propose_entry(0);
        group.deliver_all(&[0, 1]);
        group.hosts[1] = snapshot;
    }
    group.links.clear();
    for node in [1, 2] {
        group.update_raft(node, |raft| raft.handle_disconnection(get_node_id(0)));
    }
    group
}

#[test]
fn two_of_three_replicas_cannot_tell_a_restored_snapshot_from_a_pause() {
    let [paused, restored] = [false, true].map(run_history);
    assert_eq!(paused.hosts[1..], restored.hosts[1..]);
    assert!(paused.can_resume(&[1, 2]));
}

/// A known issue: the replicas must continue after the pause, so they also do after the restore.
#[test]
#[should_panic(expected = "a committed entry is lost")]
fn a_restored_snapshot_loses_no_committed_entry() {
    let mut group = run_history(true);
    (0..50).for_each(|_| group.run_tick(&[1, 2]));
    assert!(!group.has_lost_committed_entry, "a committed entry is lost");
}
