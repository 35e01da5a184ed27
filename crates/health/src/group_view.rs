//! What the leadership policy knows about one group.

use std::time::Duration;

use tailfold_consensus::RaftNode;
use tailfold_protocol::{GroupId, MonotonicTime, NodeId, replication::NodeHealth};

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
    ///
    /// A node that is catching up measures its own backlog. Its vote is needed all the same, so it
    /// counts only if most of the other observers agree.
    pub(crate) fn is_slow_for_majority(&self, raft: &RaftNode, node: NodeId) -> bool {
        let mut voters = raft.list_voter_nodes();
        let has_majority = |observers: &[NodeId]| {
            let count = observers.iter().filter(|voter| self.is_slow_for(node, **voter)).count();
            count > observers.len() / 2
        };
        has_majority(&voters) && {
            voters.retain(|voter| {
                *voter != node
                    && self.peers.get_health(*voter).is_some_and(|health| !health.is_catching_up)
            });
            voters.is_empty() || has_majority(&voters)
        }
    }

    /// Returns whether `node` responds, and could accept inputs.
    pub(crate) fn is_usable(&self, node: NodeId) -> bool {
        self.peers
            .get_health(node)
            .is_some_and(|health| !health.is_stopping && !health.is_disk_full)
    }

    /// Returns whether `node` responds, and could commit steps.
    pub(crate) fn has_wal_space(&self, node: NodeId) -> bool {
        self.peers
            .get_health(node)
            .is_some_and(|health| !health.is_stopping && !health.is_wal_out_of_space)
    }

    /// Returns whether the probes of the archive fail on `node`.
    pub(crate) fn lacks_archive(&self, node: NodeId) -> bool {
        self.peers.get_health(node).is_some_and(|health| health.archive.failure_seconds.is_some())
    }

    /// Returns the recent worst time in which this node and a majority sync a vote, or `None` if too
    /// few voters respond. A replica whose id has no vote can win only a recovery, which needs the
    /// slowest node.
    pub(crate) fn estimate_vote_latency(&self, raft: &RaftNode) -> Option<Duration> {
        let own_delay = self.get_own_health().network_delay;
        let get_latency = |health: NodeHealth| {
            health.write_latency.max(health.peak_write_latency)
                + health.network_delay.max(own_delay)
        };
        let peers = raft
            .list_voter_nodes()
            .into_iter()
            .filter(|node| *node != self.node && !self.peers.is_silent(*node));
        let mut latencies: Vec<_> =
            peers.filter_map(|node| self.peers.get_health(node)).map(get_latency).collect();
        latencies.push(Duration::ZERO);
        latencies.sort_unstable();
        let peer_latency = match raft.is_voter() || raft.get_leader().is_some() {
            true => latencies.get(raft.get_membership().get_majority_count() - 1),
            false => latencies.last(),
        };
        Some(get_latency(self.get_own_health()).max(*peer_latency?))
    }
}
