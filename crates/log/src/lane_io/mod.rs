//! What a lane lends to its replicas: its links, its client connections and its WAL writes.

mod leader_orders;
mod peers;
mod round;
mod sessions;
mod wakeups;
mod write_queue;

use std::sync::Arc;

use tailfold_health::GroupView;
use tailfold_protocol::{
    GroupId, LaneId, NodeId, Now,
    cluster::ClusterMap,
    machine::{Executor, Network},
};

pub use self::{
    leader_orders::LeaderOrders,
    peers::{HEALTH_LIFETIME, Peers},
    round::Round,
    sessions::Sessions,
    wakeups::LaneExecutor,
    write_queue::WriteQueue,
};
use crate::node::{NodeState, ReplicationConfig};

/// Only the lane changes it, between its calls of a replica.
pub struct LaneInfo {
    pub id: LaneId,
    pub node: Arc<NodeState>,
    /// The time of the current event or poll.
    pub now: Now,
    pub map: Arc<ClusterMap>,
    pub executor: Arc<dyn Executor>,
    pub leader_orders: LeaderOrders,
    /// Set during a graceful stop.
    pub is_stopping: bool,
    /// Whether a replica of this lane has just started, and its group can be waiting for it.
    pub has_election: bool,
}

impl LaneInfo {
    /// Returns whether the cluster map has an application that the copy on disk lacks.
    pub fn has_unstored_application(&self) -> bool {
        self.map.applications.len() > self.node.get_stored_application_count()
    }

    pub fn get_time_floor(&self) -> tailfold_protocol::Timestamp {
        self.node.time_floor.get_time(self.now.monotonic)
    }

    pub fn get_node_id(&self) -> NodeId {
        self.node.config.node
    }

    pub fn get_config(&self) -> &ReplicationConfig {
        &self.node.config.replication
    }

    /// Returns the nodes that should hold `group`, the preferred leader first.
    pub fn get_placement(&self, group: GroupId) -> &[NodeId] {
        self.map.get_placement(group).map_or(&[], |placement| &placement.replicas)
    }

    /// Returns whether `group` exists and belongs to this lane on every node.
    pub fn is_assigned(&self, group: GroupId) -> bool {
        self.map.get_placement(group).is_some() && self.map.get_lane(group) == self.id
    }

    /// Returns the index of `group` among this lane's groups. Choices that rotate by it spread the
    /// groups of a failed leader over its followers.
    pub fn get_rotation(&self, group: GroupId) -> usize {
        (group.0 / u32::from(self.map.lane_count)) as usize
    }

    pub fn view_group<'a>(&'a self, group: GroupId, peers: &'a Peers) -> GroupView<'a> {
        GroupView {
            group,
            node: self.get_node_id(),
            now: self.now.monotonic,
            placement: self.leader_orders.get_order(group, self.get_placement(group)),
            rotation: self.get_rotation(group),
            peers,
        }
    }
}

/// What a call of a service can use.
pub struct ServiceIo<'a> {
    pub lane: &'a LaneInfo,
    pub peers: &'a Peers,
    pub sessions: &'a mut Sessions,
    pub round: &'a mut Round,
    pub network: &'a mut dyn Network,
}
