//! A replica that knows of an override, beside a leader of the abandoned majority.

use tailfold_consensus::{RaftNode, Startup};
use tailfold_protocol::{
    LogIndex,
    replication::{GroupMessage, MembershipVersion},
};

use crate::{group::Group, host::get_node_id};

#[test]
fn a_deleted_replica_names_the_override_to_an_abandoned_leader() {
    let mut group = Group::new(3, 3);
    group.update_raft(0, |raft| raft.campaign());
    group.deliver_all(&[0, 1, 2]);
    let recreated = RaftNode::new(Startup {
        node: get_node_id(2),
        state: None,
        log: Default::default(),
        membership: Default::default(),
        has_stale_entries: false,
        mark: None,
        removal: MembershipVersion { override_count: 1, index: LogIndex(3) },
        nonce: 1000,
    });
    group.update_raft(2, |raft| *raft = recreated);
    group.update_raft(0, |raft| raft.request_heartbeats());
    group.deliver_link((0, 2));
    let replies = &group.links[&(2, 0)];
    assert!(
        matches!(replies[..], [GroupMessage::Join { version, .. }] if version.override_count == 1),
        "{replies:?}"
    );
}

#[test]
fn a_second_survivor_accepts_no_entry_of_an_abandoned_leader() {
    let mut group = Group::new(5, 5);
    group.update_raft(0, |raft| raft.campaign());
    group.deliver_all(&[0, 1, 2, 3, 4]);
    group.update_raft(3, |raft| raft.force_sole_voter().unwrap());
    group.deliver_all(&[3, 4]);
    assert_eq!(group.get_raft(4).get_override_count(), 1);
    let expected = group.get_raft(4).get_log().clone();
    group.links.clear();

    group.update_raft(0, |raft| raft.step_down());
    for node in [1, 2] {
        group.update_raft(node, |raft| raft.handle_disconnection(get_node_id(0)));
    }
    group.update_raft(1, |raft| raft.campaign());
    group.deliver_all(&[0, 1, 2]);
    assert!(group.get_raft(1).get_leading_term().unwrap() < group.get_raft(3).get_term());
    group.links.clear();
    group.propose_entry(1);
    (0..100).for_each(|_| group.run_tick(&[0, 1, 2, 4]));
    assert_eq!(group.get_raft(4).get_conflict_index(), None);
    assert_eq!(*group.get_raft(4).get_log(), expected);
}
