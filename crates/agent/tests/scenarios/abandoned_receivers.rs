//! The sender's view of a receiving shard that is rewound, slow or without a leader.

use std::sync::Arc;

use tailfold_protocol::{
    DeploymentId, Error, GroupId, NodeId, Timestamp,
    cluster::{Application, GroupPlacement, NodeInfo},
    deployment::GuestLimits,
    machine::{Event, Network},
    message::{Message, Request, Response},
    relay::{DeliveryReceipt, MessageId},
    shard::{ShardRequest, ShardResponse},
    version::FormatVersion,
};

use crate::{
    cluster::{Cluster, NEIGHBOR_APP},
    log_node::LOG,
    model::InputKind,
    network::NodeNetwork,
};

const TARGET: GroupId = GroupId(1);
/// Each input sends one message of 20,000 bytes to `absent/KEY`.
const GUEST: &str = r#"(module
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 1) (data (i32.const 0) "absentKEY")
  (func (export "apply") (param i32 i64 i64)
    (call $send (i32.const 0) (i32.const 6) (i32.const 6) (i32.const 1) (i32.const 0) (i32.const 20000))))"#;

/// A leader of `TARGET` that has not received the current cluster map.
struct Receiver {
    node: NodeId,
    rewound_at: Timestamp,
    saved_ids: Vec<MessageId>,
    is_leader: bool,
    /// The messages of all deliveries, including repeated and refused ones.
    received_count: usize,
}

impl Receiver {
    fn answer_deliveries(&mut self, cluster: &mut Cluster) {
        for event in std::mem::take(cluster.wires.inboxes.get_mut(&self.node).unwrap()) {
            let Event::Message { connection, message, .. } = event else { continue };
            let Message::Request {
                id,
                request:
                    Request::Shard(ShardRequest::DeliverMessages(delivery))
                    | Request::ForwardMessages(delivery),
                ..
            } = message
            else {
                continue;
            };
            self.received_count += delivery.messages.iter().count();
            if self.is_leader && delivery.previous_id == Some(self.get_last_id()) {
                self.saved_ids.extend(delivery.messages.iter().map(|message| message.unwrap().id));
            }
            let receipt = DeliveryReceipt {
                last_id: self.get_last_id(),
                shard_time: cluster.now.wall,
                refusal: None,
                receiver_load: Default::default(),
                rewound_at: Some(self.rewound_at),
            };
            let result = match self.is_leader {
                true => Ok(Response::Shard(ShardResponse::Delivered(receipt))),
                false => Err(Error::NotLeader { group: TARGET, leader: None }),
            };
            NodeNetwork { node: self.node, wires: &mut cluster.wires }
                .send(connection, &Message::Response { id, result });
        }
    }

    fn get_last_id(&self) -> MessageId {
        self.saved_ids.last().copied().unwrap_or_default()
    }
}

fn run_rounds(cluster: &mut Cluster, receivers: &mut [Receiver]) {
    for _ in 0..1000 {
        cluster.run_idle(1);
        receivers.iter_mut().for_each(|receiver| receiver.answer_deliveries(cluster));
    }
}

/// Returns after the first receiver has saved one message.
fn start_receivers() -> (Cluster, [Receiver; 2]) {
    let mut cluster = Cluster::start(1, Default::default(), Default::default());
    let rewound_at = cluster.now.wall;
    let mut receivers = [(1, Timestamp(0)), (2, rewound_at)].map(|(index, rewound_at)| Receiver {
        node: NodeId { index, ..LOG },
        rewound_at,
        saved_ids: Vec::new(),
        is_leader: true,
        received_count: 0,
    });
    let map = Arc::make_mut(&mut cluster.log.map);
    let replicas = Vec::from_iter(receivers.iter().map(|receiver| receiver.node));
    for &node in &replicas {
        cluster.wires.inboxes.insert(node, Default::default());
        map.nodes.insert(node, NodeInfo { address: node.to_string(), ..map.nodes[&LOG].clone() });
    }
    map.shards[TARGET.0 as usize] = GroupPlacement { replicas };
    map.applications.push(Application { name: "absent".into(), ..Application::default() });
    map.version += 1;
    let app = map.find_application("absent").unwrap();
    let key = ('a'..='z').map(String::from).find(|key| map.locate_shard(app, key) == TARGET);
    let source = GUEST.replace("KEY", &key.unwrap());
    let limits = GuestLimits { sandbox_version: FormatVersion::V3, ..GuestLimits::default() };
    cluster.propose_module(NEIGHBOR_APP, DeploymentId(1), &source, limits);
    cluster.append_inputs([("neighbor".into(), InputKind::Plain)]);
    run_rounds(&mut cluster, &mut receivers);
    assert_eq!(receivers.each_ref().map(|receiver| receiver.saved_ids.len()), [1, 0]);
    (cluster, receivers)
}

#[test]
fn a_message_that_an_abandoned_majority_saved_reaches_the_survivor() {
    let (mut cluster, mut receivers) = start_receivers();
    let map = Arc::make_mut(&mut cluster.log.map);
    map.recoveries.insert(TARGET, receivers[1].rewound_at);
    map.version += 1;
    run_rounds(&mut cluster, &mut receivers);
    assert_eq!(receivers[1].saved_ids, receivers[0].saved_ids);
}

#[test]
fn an_idle_channel_repeats_a_message_that_its_receiver_lost_without_an_override() {
    for is_sender_replaced in [false, true] {
        let (mut cluster, mut receivers) = start_receivers();
        let expected_ids = std::mem::take(&mut receivers[0].saved_ids);
        if is_sender_replaced {
            cluster.log.change_leader();
        } else {
            cluster.wires.remove_node(receivers[0].node);
            cluster.wires.inboxes.insert(receivers[0].node, Default::default());
        }
        run_rounds(&mut cluster, &mut receivers);
        assert_eq!(receivers[0].saved_ids, expected_ids, "is_sender_replaced={is_sender_replaced}");
    }
}

#[test]
fn a_delivery_that_waits_on_a_live_connection_is_sent_once() {
    let (mut cluster, mut receivers) = start_receivers();
    cluster.append_inputs([("neighbor".into(), InputKind::Plain)]);
    cluster.run_idle(5000);
    run_rounds(&mut cluster, &mut receivers);
    assert_eq!(receivers.each_ref().map(|receiver| receiver.received_count), [2, 0]);
    assert_eq!(receivers[0].saved_ids.len(), 2);
}

#[test]
fn a_delivery_without_a_response_continues_at_another_replica() {
    let (mut cluster, [first, mut second]) = start_receivers();
    second.saved_ids = first.saved_ids;
    cluster.append_inputs([("neighbor".into(), InputKind::Plain)]);
    cluster.run_idle(7000);
    run_rounds(&mut cluster, std::slice::from_mut(&mut second));
    assert_eq!(second.saved_ids.len(), 2);
}

#[test]
fn the_search_for_a_leader_repeats_no_large_message() {
    let (mut cluster, mut receivers) = start_receivers();
    receivers.iter_mut().for_each(|receiver| receiver.is_leader = false);
    cluster.append_inputs([("neighbor".into(), InputKind::Plain)]);
    run_rounds(&mut cluster, &mut receivers);
    assert_eq!(receivers.each_ref().map(|receiver| receiver.received_count), [2, 0]);
    receivers[0].is_leader = true;
    run_rounds(&mut cluster, &mut receivers);
    assert_eq!(receivers[0].saved_ids.len(), 2);
}
