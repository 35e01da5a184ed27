//! One leader's connections to the leaders of other shards.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{ConnectionId, GroupId, LaneId, MonotonicTime, NodeId};
use tailfold_service::Context;

/// After a replica was unreachable, any replica of its shard may forward deliveries for this long.
const FORWARDING_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub struct Peer {
    pub node: NodeId,
    pub connection: ConnectionId,
    /// The time of the last response, or of the connection attempt.
    active_at: MonotonicTime,
    has_responded: bool,
}

#[derive(Default)]
pub struct LeaderConnections {
    /// The presumed leader of each shard, or the follower that forwards to it.
    leaders: BTreeMap<GroupId, NodeId>,
    /// When a replica of each shard was last unreachable.
    unreachable_at: BTreeMap<GroupId, MonotonicTime>,
    peers: BTreeMap<(NodeId, LaneId), Peer>,
}

impl LeaderConnections {
    /// Returns the presumed leader of `shard`, and connects to it if necessary.
    pub fn connect_to_leader(&mut self, context: &mut Context<'_>, shard: GroupId) -> Option<Peer> {
        let (map, lane) = (context.cluster_map, context.cluster_map.get_lane(shard));
        let known = self.leaders.get(&shard).filter(|node| map.nodes.contains_key(node));
        let node = *known.or(map.get_placement(shard)?.replicas.first())?;
        self.leaders.insert(shard, node);
        if let Some(peer) = self.peers.get(&(node, lane)) {
            return Some(*peer);
        }
        let connection = context.network.connect(&map.get_target(node, lane)?);
        let peer =
            Peer { node, connection, active_at: context.now.monotonic, has_responded: false };
        self.peers.insert((node, lane), peer);
        Some(peer)
    }

    /// Presumes that `hint`, or else the replica after `failed`, leads `shard`.
    pub fn replace_leader(
        &mut self,
        context: &Context<'_>,
        shard: GroupId,
        failed: NodeId,
        hint: Option<NodeId>,
    ) {
        let Some(placement) = context.cluster_map.get_placement(shard) else { return };
        let mut later = placement.replicas.iter().skip_while(|node| **node != failed).skip(1);
        if self.leaders.get(&shard) == Some(&failed)
            && let Some(next) = hint.or(later.next().or(placement.replicas.first()).copied())
        {
            self.leaders.insert(shard, next);
        }
    }

    /// Continues with the replica after `node`, whose connection has failed or is silent.
    pub fn record_unreachable(&mut self, context: &Context<'_>, shard: GroupId, node: NodeId) {
        self.unreachable_at.insert(shard, context.now.monotonic);
        self.replace_leader(context, shard, node, None);
    }

    /// Returns whether a follower of `shard` should forward a delivery instead of naming its leader.
    pub fn needs_forwarding(&self, context: &Context<'_>, shard: GroupId) -> bool {
        (self.unreachable_at.get(&shard))
            .is_some_and(|time| context.now.monotonic < *time + FORWARDING_DURATION)
    }

    /// Returns whether `connection` is one of these.
    pub fn record_response(&mut self, now: MonotonicTime, connection: ConnectionId) -> bool {
        let peer = self.peers.values_mut().find(|peer| peer.connection == connection);
        peer.map(|peer| (peer.active_at, peer.has_responded) = (now, true)).is_some()
    }

    pub fn has_responded_after(&self, connection: ConnectionId, time: MonotonicTime) -> bool {
        self.peers.values().any(|peer| peer.connection == connection && peer.active_at > time)
    }

    /// Returns the node of `connection` if it has ever responded.
    pub fn remove_connection(&mut self, connection: ConnectionId) -> Option<NodeId> {
        let (_, peer) =
            self.peers.extract_if(.., |_, peer| peer.connection == connection).next()?;
        peer.has_responded.then_some(peer.node)
    }

    pub fn close(self, context: &mut Context<'_>) {
        self.peers.into_values().for_each(|peer| context.network.close(peer.connection));
    }
}
