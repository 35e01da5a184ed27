//! What the replicas of one lane share.

mod peers;

mod replication_delay;

mod sessions;

mod write_queue;

use std::sync::Arc;

use rand::rngs::Xoshiro256PlusPlus;
use tailfold_health::ProposalInterval;
use tailfold_protocol::{
    GroupId, LaneId, MonotonicTime, NodeId, Now, cluster::ClusterMap, machine::Executor,
};

use self::sessions::Sessions;
pub use self::{peers::Peers, replication_delay::ReplicationDelay, write_queue::WriteQueue};
use crate::node::{NodeState, ReplicationConfig};

pub struct LaneState {
    pub id: LaneId,
    pub node: Arc<NodeState>,
    /// The time of the current event or poll.
    pub now: Now,
    pub map: Arc<ClusterMap>,
    pub executor: Arc<dyn Executor>,
    pub random: Xoshiro256PlusPlus,
    pub peers: Peers,
    pub sessions: Sessions,
    pub writes: WriteQueue,
    pub proposal_interval: ProposalInterval,
    pub replication_delay: ReplicationDelay,
    /// Until this time, peers do not return leaderships to this lane, which reached no agent.
    pub cut_off_until: MonotonicTime,
    /// Until this time, peers do not return leaderships to this lane, one of whose replicas lags.
    pub catching_up_until: MonotonicTime,
    /// Set during a graceful stop.
    pub is_stopping: bool,
    /// Whether a replica of this lane has just started, and its group can be waiting for it.
    pub has_election: bool,
}

impl LaneState {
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

    pub fn is_stopping(&self) -> bool {
        self.is_stopping
    }
}
