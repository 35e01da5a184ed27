//! What the leadership policy knows about one group, and the commit latency that each voter would
//! achieve as the leader.
//!
//! The estimate adds the write latencies and round trips that the voters advertise. A round trip
//! includes the time for which an event loop is busy or paused, so a slow CPU counts too.

use std::time::Duration;

use tailfold_consensus::RaftNode;
use tailfold_protocol::{
    GroupId, MonotonicTime, NodeId, delay::is_much_slower, replication::NodeHealth,
};

use crate::Monitor;

/// What a lane knows about its own node and its peers.
pub trait PeerView {
    /// Returns the health of this node, or of a peer that was heard recently.
    fn get_health(&self, node: NodeId) -> Option<NodeHealth>;

    /// Returns whether the link to `node` has closed or has exceeded its timeout.
    fn is_silent(&self, node: NodeId) -> bool;
    fn get_monitor(&self) -> &Monitor;
}

/// One group's surroundings on one node.
#[derive(Clone, Copy)]
pub struct GroupView<'a> {
    pub group: GroupId,
    pub node: NodeId,
    pub now: MonotonicTime,
    /// The nodes that should hold the group, the preferred leader first.
    pub placement: &'a [NodeId],
    /// Choices that rotate by this index spread the groups of a failed leader over its followers.
    pub rotation: usize,
    pub peers: &'a dyn PeerView,
}

impl GroupView<'_> {
    pub(crate) fn get_own_health(&self) -> NodeHealth {
        self.peers.get_health(self.node).expect("a node knows its own health")
    }

    pub(crate) fn is_slow_for(&self, node: NodeId, observer: NodeId) -> bool {
        self.peers.get_health(observer).is_some_and(|health| health.slow_peers.contains(node))
    }

    /// Returns whether the voters would depose `node` if it led.
    pub(crate) fn is_slow_for_majority(&self, raft: &RaftNode, node: NodeId) -> bool {
        let voters = raft.list_voter_nodes();
        voters.iter().filter(|voter| self.is_slow_for(node, **voter)).count() > voters.len() / 2
    }

    /// Compares the current latency under `leader` with the recent worst one under `alternative`.
    /// A slow disk looks fast between its stalls, and an election on it takes seconds.
    pub(crate) fn commits_much_slower(
        &self,
        raft: &RaftNode,
        leader: NodeId,
        alternative: NodeId,
    ) -> bool {
        let latency = self.estimate_commit_latency(raft, leader, |health| health.write_latency);
        let reference = self.estimate_worst_commit_latency(raft, alternative);
        latency
            .zip(reference)
            .is_some_and(|(latency, reference)| is_much_slower(latency, reference))
    }

    pub(crate) fn estimate_worst_commit_latency(
        &self,
        raft: &RaftNode,
        leader: NodeId,
    ) -> Option<Duration> {
        self.estimate_commit_latency(raft, leader, |health| {
            health.write_latency.max(health.peak_write_latency)
        })
    }

    /// Returns `None` if too few voters respond.
    fn estimate_commit_latency(
        &self,
        raft: &RaftNode,
        leader: NodeId,
        get_write_latency: fn(&NodeHealth) -> Duration,
    ) -> Option<Duration> {
        let (health, membership) = (self.peers.get_health(leader)?, raft.get_membership());
        let mut latencies: Vec<_> = (membership.voters.iter().map(|voter| voter.get_node()))
            .filter(|node| *node != leader && !self.peers.is_silent(*node))
            .filter_map(|node| self.peers.get_health(node))
            .map(|peer| get_write_latency(&peer) + peer.network_delay.max(health.network_delay))
            .collect();
        latencies.push(Duration::ZERO);
        latencies.sort_unstable();
        // A leader applies only what it has written.
        let own_latency = get_write_latency(&health) + health.network_delay;
        Some(own_latency.max(*latencies.get(membership.get_majority_count() - 1)?))
    }
}
