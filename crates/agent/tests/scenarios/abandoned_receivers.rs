//! The sender's view of a receiving shard whose old majority still runs after an override.

use std::sync::Arc;

use tailfold_protocol::{
    DeploymentId, GroupId, NodeId, Timestamp,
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
/// Each input sends one message to `absent/KEY`.
const GUEST: &str = r#"(module
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 1) (data (i32.const 0) "absentKEY")
  (func (export "apply") (param i32 i64 i64)
    (call $send (i32.const 0) (i32.const 6) (i32.const 6) (i32.const 1) (i32.const 0) (i32.const 1))))"#;

/// A leader of `TARGET` that has not received the current cluster map.
struct Receiver {
    node: NodeId,
    rewound_at: Timestamp,
    saved_ids: Vec<MessageId>,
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
            if delivery.previous_id == Some(self.get_last_id()) {
                self.saved_ids.extend(delivery.messages.iter().map(|message| message.unwrap().id));
            }
            let receipt = DeliveryReceipt {
                last_id: self.get_last_id(),
                shard_time: cluster.now.wall,
                refusal: None,
                receiver_load: Default::default(),
                rewound_at: Some(self.rewound_at),
            };
            let result = Ok(Response::Shard(ShardResponse::Delivered(receipt)));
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

#[test]
fn a_message_that_an_abandoned_majority_saved_reaches_the_survivor() {
    let mut cluster = Cluster::start(1, Default::default(), Default::default());
    let rewound_at = cluster.now.wall;
    let mut receivers = [(1, Timestamp(0)), (2, rewound_at)].map(|(index, rewound_at)| Receiver {
        node: NodeId { index, ..LOG },
        rewound_at,
        saved_ids: Vec::new(),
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

    let map = Arc::make_mut(&mut cluster.log.map);
    map.recoveries.insert(TARGET, rewound_at);
    map.version += 1;
    run_rounds(&mut cluster, &mut receivers);
    assert_eq!(receivers[1].saved_ids, receivers[0].saved_ids);
}
