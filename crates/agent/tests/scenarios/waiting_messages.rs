//! Messages that wait for slow receivers delay no producer of their application.

use tailfold_protocol::{
    GroupId, InputOffset,
    codec::encode_value,
    effect::{EncodedCause, InputCause},
    relay::{Delivery, GuestMessage, InboundChannel, MessageBatch, MessageId},
    shard::ShardRequest,
};

use crate::{
    cluster::{Cluster, NEIGHBOR_APP, to_agent},
    model::InputKind,
};

/// Their messages would use up the credit of 32,768 inputs.
const RECEIVER_COUNT: u32 = 20;
const MESSAGES_PER_RECEIVER: u32 = 2048;

fn deliver_messages(cluster: &mut Cluster, receiver_index: u32) {
    let key = &cluster.complete_key(&format!("neighbor-{receiver_index}"));
    let (mut messages, mut last_id) = (MessageBatch::default(), MessageId::default());
    for message_index in 0..MESSAGES_PER_RECEIVER {
        let sent_by = InputOffset(receiver_index.into());
        let cause = InputCause::Message { app: "neighbor", key: "sender", sent_by, message_index };
        let (cause, data) = (EncodedCause(&encode_value(&cause)), &[InputKind::Plain as u8]);
        last_id = MessageId { sent_at: cluster.now.wall, index: message_index };
        messages.push(&GuestMessage { id: last_id, key, cause, data });
    }
    let channel =
        InboundChannel { source: GroupId(0), sender: NEIGHBOR_APP, receiver: NEIGHBOR_APP };
    let delivery = Delivery { channel, last_id, messages, previous_id: None, sender_history: None };
    cluster.send_peer_request(ShardRequest::DeliverMessages(delivery));
    cluster.run_idle(10);
}

#[test]
fn a_new_leader_saves_an_append_while_many_messages_wait() {
    let mut cluster = Cluster::start(1, Default::default(), Default::default());
    cluster.append_inputs([("merchant".into(), InputKind::Plain)]);
    cluster.finish_outputs();
    // The agent responds, but does not compile the receivers' module.
    cluster.get_agent(to_agent(0)).are_jobs_paused = true;
    cluster.deploy_neighbor();
    (0..RECEIVER_COUNT).for_each(|index| deliver_messages(&mut cluster, index));
    cluster.change_leader();
    cluster.run_idle(300);
    cluster.append_inputs([("neighbor-idle".into(), InputKind::Plain)]);
    cluster.run_idle(100);
    assert_eq!(cluster.count_unacknowledged(), 0);
    let status = cluster.get_status();
    let waiting_count = status.input_count - status.processed_input_count;
    assert!(waiting_count > (RECEIVER_COUNT * MESSAGES_PER_RECEIVER).into(), "{waiting_count}");
}
