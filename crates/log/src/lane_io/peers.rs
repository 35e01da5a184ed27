//! The links from one lane to the same lane of other log nodes.
//!
//! A link is one connection that carries both directions. Either side dials it; if both do, the
//! connection of the node with the lower index stays. All messages of one poll for one peer travel
//! in one frame with this node's health, so heartbeats cost one frame per peer, not per group.
//! Messages are dropped while there is no link.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tailfold_health::{Monitor, PeerView, TICK, TICKS_PER_SECOND};
use tailfold_protocol::{
    ConnectionId, GroupId, LaneId, MonotonicTime, NodeId, Now, Timestamp,
    cluster::ClusterMap,
    delay::TimeoutPolicy,
    machine::Network,
    message::Message,
    replication::{GroupMessage, LinkProbe, NodeHealth, RaftBody, ReplicationMessage},
};

use crate::node::{ClockSample, ClockSamples, SharedClockSamples};

const KEEPALIVE_TICKS: u64 = TICKS_PER_SECOND / 2;
/// A link is closed after this much silence, which also bounds what is queued for a frozen peer.
/// Ticks are counted, not time, so that a process that resumes from a freeze keeps its links.
const SILENCE_TIMEOUT_TICKS: u64 = 2 * TICKS_PER_SECOND;
const RECONNECT_TICKS: u64 = 2;
const MAX_BATCH_BYTES: usize = 4 << 20;
/// A peer's clock and health are forgotten after this time.
pub const HEALTH_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Peer {
    link: Option<ConnectionId>,
    last_batch_connection: Option<ConnectionId>,
    outbox: Vec<(GroupId, GroupMessage)>,
    health: Option<(NodeHealth, MonotonicTime)>,
    sent_map_version: u64,
    sent_map: tailfold_protocol::map_update::MapBase,
    /// The tick until which this node needs the link.
    needed_until: u64,
    is_needed_by_peer: bool,
    last_receipt_tick: u64,
    /// Of the link, at the last tick or frame.
    received_bytes: u64,
    /// The link's received bytes at the last tick, and the time of that tick.
    rate_sample: (u64, MonotonicTime),
    next_keepalive_tick: u64,
    next_connect_tick: u64,
}

pub struct Peers {
    pub monitor: Monitor,
    node: NodeId,
    lane: LaneId,
    own_health: NodeHealth,
    now: MonotonicTime,
    tick_count: u64,
    peers: BTreeMap<NodeId, Peer>,
    /// The nodes in the placement of any group.
    placed_nodes: Vec<NodeId>,
    /// The samples of all lanes, as of the last tick.
    clock_samples: ClockSamples,
}

impl Peer {
    fn get_clock_sample(&self) -> Option<ClockSample> {
        let (health, received_at) = self.health?;
        Some(ClockSample { wall_time: health.wall_time, received_at })
    }
}

impl Peers {
    pub fn new(node: NodeId, lane: LaneId, policy: TimeoutPolicy, map: &ClusterMap) -> Self {
        let (own_health, now, tick_count, peers, clock_samples) = Default::default();
        let (monitor, placed_nodes) = (Monitor::new(policy), collect_placed_nodes(map));
        Self {
            monitor,
            node,
            lane,
            own_health,
            now,
            tick_count,
            peers,
            placed_nodes,
            clock_samples,
        }
    }

    pub fn handle_map(&mut self, map: &ClusterMap) {
        self.placed_nodes = collect_placed_nodes(map);
    }

    pub fn list_placed_nodes(&self) -> &[NodeId] {
        &self.placed_nodes
    }

    /// Returns whether every reachable node has had the time to establish a link since the start.
    pub fn has_tried_all_nodes(&self) -> bool {
        self.tick_count > SILENCE_TIMEOUT_TICKS
    }

    pub fn exchange_clock_samples(&mut self, shared: &SharedClockSamples) {
        let samples =
            self.peers.iter().filter_map(|(node, peer)| Some((*node, peer.get_clock_sample()?)));
        shared.exchange_samples(samples, &mut self.clock_samples);
    }

    pub fn set_own_health(&mut self, now: MonotonicTime, health: NodeHealth) {
        // Every peer must see when a pause ends, so that it tolerates the next one.
        let was_paused = now.duration_since(self.now) > TICK * 3 / 2;
        if was_paused || health.slow_peers != self.own_health.slow_peers {
            self.peers.values_mut().for_each(|peer| peer.next_keepalive_tick = 0);
        }
        (self.now, self.own_health) = (now, health);
    }

    /// Keeps a link to `node` open for the next second.
    pub fn require_link(&mut self, node: NodeId) {
        if node != self.node {
            self.peers.entry(node).or_default().needed_until = self.tick_count + TICKS_PER_SECOND;
        }
    }

    pub fn queue_message(&mut self, node: NodeId, group: GroupId, message: GroupMessage) {
        self.require_link(node);
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.outbox.push((group, message));
        }
    }

    fn get_sample(&self, node: NodeId) -> Option<(NodeHealth, MonotonicTime)> {
        let sample = self.peers.get(&node)?.health;
        sample.filter(|(_, received_at)| self.now.duration_since(*received_at) < HEALTH_LIFETIME)
    }

    /// Returns a time that the clock of `node` has reached.
    pub fn estimate_wall_time(&self, node: NodeId, now: Now) -> Option<Timestamp> {
        if node == self.node {
            return Some(now.wall);
        }
        let own_sample = self.peers.get(&node).and_then(Peer::get_clock_sample);
        let samples = self.clock_samples.get(&node).copied().into_iter().chain(own_sample);
        let sample = samples.max_by_key(|sample| sample.received_at)?;
        let age = now.monotonic.duration_since(sample.received_at);
        (age < HEALTH_LIFETIME).then(|| sample.wall_time.saturating_add(age))
    }

    /// Returns the latest time floor that a peer has reported.
    pub fn find_time_floor(&self) -> Option<Timestamp> {
        self.peers.values().filter_map(|peer| Some(peer.health?.0.time_floor)).max()
    }

    /// Returns the largest difference between this node's clock and a peer's.
    pub fn measure_clock_skew(&self, now: Now) -> Duration {
        let times = self.peers.keys().filter_map(|node| self.estimate_wall_time(*node, now));
        Duration::from_micros(times.map(|time| time.0.abs_diff(now.wall.0)).max().unwrap_or(0))
    }

    /// Returns whether the previous batch of `node` used another connection, as after its restart.
    pub fn record_connection(&mut self, node: NodeId, connection: ConnectionId) -> bool {
        let peer = self.peers.entry(node).or_default();
        peer.last_batch_connection.replace(connection) != Some(connection)
    }

    /// Records a batch's header. Returns whether `connection` has just become the link.
    pub fn handle_batch(
        &mut self,
        network: &mut dyn Network,
        (node, connection): (NodeId, ConnectionId),
        now: MonotonicTime,
        (health, probe): (NodeHealth, Option<LinkProbe>),
        is_link_needed: bool,
    ) -> bool {
        let peer = self.peers.entry(node).or_default();
        let is_adopted = peer.link != Some(connection) && (peer.link.is_none() || node < self.node);
        if is_adopted {
            if let Some(previous) = peer.link.replace(connection) {
                network.close(previous);
            }
            (peer.sent_map_version, peer.next_keepalive_tick) = (0, 0);
        }
        if peer.link == Some(connection) {
            peer.last_receipt_tick = self.tick_count;
            peer.received_bytes = network.get_received_bytes(connection);
        }
        peer.health = Some((health, now));
        self.monitor.record_frame(now, node, &health, probe.filter(|_| !is_adopted));
        peer.is_needed_by_peer = is_link_needed;
        is_adopted
    }

    pub fn list_links(&self) -> impl Iterator<Item = ConnectionId> {
        self.peers.values().filter_map(|peer| peer.link)
    }

    /// Returns the peer whose link `connection` was, if any.
    pub fn handle_disconnection(&mut self, connection: ConnectionId) -> Option<NodeId> {
        let (node, peer) = self.peers.iter_mut().find(|(_, peer)| peer.link == Some(connection))?;
        peer.link = None;
        peer.next_connect_tick = self.tick_count + RECONNECT_TICKS;
        self.monitor.record_disconnection(*node);
        Some(*node)
    }

    /// Returns the peers from which only a part of a frame has arrived since the last tick. They count
    /// as responsive, because their heartbeats wait behind that frame. Call before [`Self::tick`].
    pub fn detect_partial_frames(&mut self, network: &dyn Network) -> Vec<NodeId> {
        let mut nodes = Vec::new();
        for (node, peer) in &mut self.peers {
            let received_bytes = peer.link.map_or(0, |link| network.get_received_bytes(link));
            let (previous_bytes, sampled_at) =
                std::mem::replace(&mut peer.rate_sample, (received_bytes, self.now));
            let interval_ms = self.now.duration_since(sampled_at).max(TICK).as_millis() as u64;
            let bytes_per_second =
                received_bytes.saturating_sub(previous_bytes) * 1000 / interval_ms;
            self.monitor.record_receive_rate(bytes_per_second);
            if std::mem::replace(&mut peer.received_bytes, received_bytes) < received_bytes {
                let is_large = std::mem::replace(&mut peer.last_receipt_tick, self.tick_count)
                    < self.tick_count;
                self.monitor.record_partial_frame(self.now, *node, is_large, bytes_per_second);
                nodes.extend(is_large.then_some(*node));
            }
        }
        nodes
    }

    /// Closes silent links and returns their peers.
    pub fn tick(&mut self, network: &mut dyn Network) -> Vec<NodeId> {
        self.tick_count += 1;
        let mut disconnected = Vec::new();
        let needs_samples = self.monitor.needs_samples(self.now);
        self.peers.retain(|node, peer| {
            if let Some(counts) = peer.link.and_then(|link| network.read_segment_counts(link)) {
                self.monitor.record_segment_counts(*node, counts);
            }
            if needs_samples {
                peer.next_keepalive_tick = 0;
            }
            let is_silent = self.tick_count > peer.last_receipt_tick + SILENCE_TIMEOUT_TICKS;
            if let Some(link) = peer.link.take_if(|_| is_silent) {
                network.close(link);
                disconnected.push(*node);
            }
            peer.link.is_some() || peer.needed_until >= self.tick_count
        });
        disconnected
    }

    /// Sends the queued messages and the keepalives that are due, and `map` to peers that lack it.
    pub fn send_batches(&mut self, network: &mut dyn Network, map: &Arc<ClusterMap>) {
        for (node, peer) in &mut self.peers {
            let is_link_needed = peer.needed_until >= self.tick_count;
            let is_keepalive_due = (is_link_needed || peer.is_needed_by_peer)
                && self.tick_count >= peer.next_keepalive_tick;
            // One lane distributes the map for the whole node. A new token waits for no keepalive.
            let known_version = peer.health.map_or(u64::MAX, |(health, _)| health.map_version);
            let is_map_missing = self.lane == map.get_lane(GroupId::METADATA)
                && known_version < map.version
                && !map.removed_nodes.contains(node);
            let is_map_due =
                is_map_missing && peer.link.is_some() && peer.sent_map_version < map.version;
            if peer.outbox.is_empty() && !is_keepalive_due && !is_map_due {
                continue;
            }
            if peer.link.is_none() && is_link_needed && self.tick_count >= peer.next_connect_tick {
                peer.link = map.get_target(*node, self.lane).map(|target| network.connect(&target));
                (peer.last_receipt_tick, peer.sent_map_version) = (self.tick_count, 0);
            }
            let Some(link) = peer.link else {
                peer.outbox.clear();
                continue;
            };
            peer.next_keepalive_tick = self.tick_count + KEEPALIVE_TICKS;
            let probe = (network.is_established(link))
                .then(|| self.monitor.build_probe(self.now, *node))
                .flatten();
            loop {
                let remainder = peer.outbox.split_off(count_batch_messages(&peer.outbox));
                let messages = std::mem::replace(&mut peer.outbox, remainder);
                let batch = ReplicationMessage::Batch {
                    health: self.own_health,
                    is_link_needed,
                    messages,
                    probe,
                };
                network.send(link, &Message::Replication(batch));
                if peer.outbox.is_empty() {
                    break;
                }
            }
            if is_map_missing && peer.sent_map_version < map.version {
                peer.sent_map_version = map.version;
                peer.sent_map.send_message(network, link, &Message::ClusterMap(map.clone()));
            }
        }
    }
}

impl PeerView for Peers {
    fn get_health(&self, node: NodeId) -> Option<NodeHealth> {
        if node == self.node { Some(self.own_health) } else { Some(self.get_sample(node)?.0) }
    }

    fn is_silent(&self, node: NodeId) -> bool {
        self.monitor.is_silent(node)
            || self.peers.get(&node).is_some_and(|peer| peer.link.is_none())
    }

    fn get_monitor(&self) -> &Monitor {
        &self.monitor
    }
}

fn collect_placed_nodes(map: &ClusterMap) -> Vec<NodeId> {
    let placements = map.list_groups().filter_map(|group| map.get_placement(group));
    let nodes = placements.flat_map(|placement| placement.replicas.iter().copied());
    Vec::from_iter(BTreeSet::from_iter(nodes))
}

/// Returns how many of `messages` fit in one frame: at least one, if there is any.
fn count_batch_messages(messages: &[(GroupId, GroupMessage)]) -> usize {
    let mut size_bytes = 0;
    let fitting = messages.iter().take_while(|(_, message)| {
        if let GroupMessage::Raft { message, .. } = message
            && let RaftBody::Append { entries, .. } = &message.body
        {
            size_bytes += entries.iter().map(|entry| entry.data.len()).sum::<usize>();
        }
        size_bytes <= MAX_BATCH_BYTES
    });
    fitting.count().max(1).min(messages.len())
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::version::FormatVersion;

    use tailfold_protocol::{Role, machine::Target};

    use super::*;

    /// Records the version of each sent map.
    struct MapVersions(Vec<u64>);

    impl Network for MapVersions {
        fn connect(&mut self, _: &Target) -> ConnectionId {
            unreachable!("the peer has dialed")
        }

        fn send(&mut self, _: ConnectionId, message: &Message) {
            if let Message::ClusterMap(map) = message {
                self.0.push(map.version);
            }
        }

        fn flush(&mut self) {}

        fn close(&mut self, _: ConnectionId) {}

        fn get_queued_bytes(&self, _: ConnectionId) -> usize {
            0
        }

        fn is_established(&self, _: ConnectionId) -> bool {
            true
        }

        fn get_wire_version(&self, _: ConnectionId) -> FormatVersion {
            FormatVersion::V4
        }
    }

    #[test]
    fn sends_each_new_map_once_and_before_the_next_keepalive() {
        let create_map =
            |version| Arc::new(ClusterMap { version, ..ClusterMap::new(1, 3, Default::default()) });
        let [node, peer] = [0, 1].map(|index| NodeId::new(Role::Log, index));
        let policy = TimeoutPolicy::from_fixed_timeout(TICK);
        let mut peers =
            Peers::new(node, create_map(1).get_lane(GroupId::METADATA), policy, &create_map(1));
        let network = &mut MapVersions(Vec::new());
        peers.handle_batch(
            network,
            (peer, ConnectionId(1)),
            MonotonicTime(0),
            Default::default(),
            true,
        );
        for version in [1, 2, 2] {
            peers.send_batches(network, &create_map(version));
        }
        assert_eq!(network.0, [1, 2]);
    }
}
