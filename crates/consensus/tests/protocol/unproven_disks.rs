//! Why a running majority waits if too few of its disks are proven current.
//!
//! Each test runs two histories that leave the running replicas in the same state, and in which fewer
//! than half of the disks are old images. Any rule therefore continues in both or in neither, and
//! continuing loses a committed entry in the second.

use crate::{
    group::Group,
    host::{DiskSource, Host, MarkSource, get_node_id},
};

/// Returns the group after node 0 has stopped and the nodes `rebooted` have restarted without marks.
/// With `has_hidden_commit`, those nodes first commit an entry, and `rebooted` start from images.
fn run_history(voter_count: usize, rebooted: &[usize], has_hidden_commit: bool) -> Group {
    let (mut group, nodes) = (Group::new(voter_count, voter_count), Vec::from_iter(0..voter_count));
    group.update_raft(0, |raft| raft.campaign());
    group.deliver_all(&nodes);
    rebooted.iter().for_each(|node| group.update_host(*node, Host::capture_image));
    let mut disk = DiskSource::Current;
    if has_hidden_commit {
        let commit_index = group.get_raft(0).get_commit_index();
        group.propose_entry(0);
        group.deliver_all(&[&[0], rebooted].concat());
        assert_eq!(group.get_raft(0).get_commit_index(), commit_index + 1);
        disk = DiskSource::Image;
    }
    group.links.clear();
    for node in rebooted {
        group.update_host(*node, |host| host.restart(disk, MarkSource::Rebooted));
    }
    for node in 1..voter_count {
        group.update_raft(node, |raft| raft.handle_disconnection(get_node_id(0)));
    }
    group
}

fn require_wait(voter_count: usize, rebooted: &[usize]) {
    let running = Vec::from_iter(1..voter_count);
    let [intact, mut restored] = [false, true]
        .map(|has_hidden_commit| run_history(voter_count, rebooted, has_hidden_commit));
    for node in &running {
        assert_eq!(intact.get_raft(*node), restored.get_raft(*node), "node={node}");
    }
    assert!(!intact.can_resume(&running) && !restored.can_resume(&running));

    assert!(!restored.has_lost_committed_entry);
    rebooted.iter().for_each(|node| restored.update_raft(*node, |raft| raft.force_confirmation()));
    (0..50).for_each(|_| restored.run_tick(&running));
    assert!(restored.has_lost_committed_entry);
}

#[test]
fn two_of_three_replicas_cannot_tell_a_power_loss_from_an_old_image() {
    require_wait(3, &[1]);
}

#[test]
fn four_of_five_replicas_cannot_tell_two_power_losses_from_two_old_images() {
    require_wait(5, &[1, 2]);
}
