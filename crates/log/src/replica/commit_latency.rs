//! Estimates the commit latency that each voter would achieve as the leader.
//!
//! The estimate adds the write latencies and round trips that the voters advertise. A round trip
//! includes the time for which an event loop is busy or paused, so a slow CPU counts too.

use std::time::Duration;

use tailfold_protocol::{NodeId, delay::is_much_slower, replication::NodeHealth};

use super::Replica;
use crate::lane_state::LaneState;

impl Replica {
    /// Compares the current latency under `leader` with the recent worst one under `alternative`.
    /// A slow disk looks fast between its stalls, and an election on it takes seconds.
    pub(super) fn commits_much_slower(
        &self,
        lane: &LaneState,
        leader: NodeId,
        alternative: NodeId,
    ) -> bool {
        let latency = self.estimate_commit_latency(lane, leader, |health| health.write_latency);
        let reference = self.estimate_worst_commit_latency(lane, alternative);
        latency
            .zip(reference)
            .is_some_and(|(latency, reference)| is_much_slower(latency, reference))
    }

    pub(super) fn estimate_worst_commit_latency(
        &self,
        lane: &LaneState,
        leader: NodeId,
    ) -> Option<Duration> {
        self.estimate_commit_latency(lane, leader, |health| {
            health.write_latency.max(health.peak_write_latency)
        })
    }

    /// Returns `None` if too few voters respond.
    fn estimate_commit_latency(
        &self,
        lane: &LaneState,
        leader: NodeId,
        get_write_latency: fn(&NodeHealth) -> Duration,
    ) -> Option<Duration> {
        let (health, membership) = (lane.peers.get_health(leader)?, self.raft.get_membership());
        let mut latencies: Vec<_> = (membership.voters.iter().map(|voter| voter.get_node()))
            .filter(|node| *node != leader && !lane.peers.is_silent(*node))
            .filter_map(|node| lane.peers.get_health(node))
            .map(|peer| get_write_latency(&peer) + peer.network_delay.max(health.network_delay))
            .collect();
        latencies.push(Duration::ZERO);
        latencies.sort_unstable();
        // A leader applies only what it has written.
        let own_latency = get_write_latency(&health) + health.network_delay;
        Some(own_latency.max(*latencies.get(membership.get_majority_count() - 1)?))
    }
}
