//! The records of generations that earlier releases left.

use tailfold_protocol::replication::{GroupMessage, ReplicaId};

use crate::{
    group::Group,
    host::{DiskSource, MarkSource},
};

/// A confirmed replica keeps 16 records, and each new record discards its node's vote.
#[test]
fn a_recovery_succeeds_although_the_peers_record_more_generations_than_one_replica_keeps() {
    const RECORDS_PER_PEER: u32 = 12;
    let (mut group, nodes) = (Group::new(3, 3), [0, 1, 2]);
    for (holder, subject) in [(1, 2), (2, 1)] {
        let create_record = |index| GroupMessage::Fenced {
            replica: ReplicaId { node_index: subject as u32, incarnation: 1_000 + index },
            generation: 1,
        };
        group.deliver_messages(
            (subject, holder),
            (0..RECORDS_PER_PEER).map(create_record).collect(),
        );
    }
    group.update_host(0, |host| host.restart(DiskSource::Current, MarkSource::Rebooted));
    group.trace = Some(Vec::new());
    for _ in 0..3 {
        group.update_raft(0, |raft| raft.campaign());
        group.deliver_all(&nodes);
    }
    let messages = group
        .trace
        .iter()
        .flatten()
        .flat_map(|(_, output)| output.messages.iter().chain(&output.messages_after_sync));
    let records = messages.filter(|(recipient, message)| {
        recipient.index == 0 && matches!(message, GroupMessage::Fenced { .. })
    });
    let records = std::collections::HashSet::<_>::from_iter(records);
    assert_eq!(records.len(), 2 * RECORDS_PER_PEER as usize);
    assert!(group.get_raft(0).can_propose());
}
