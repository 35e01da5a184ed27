//! TCP connections between simulated processes.
//!
//! A connection delivers encoded messages in order. A blocked path holds them until it opens or the
//! connection times out. A reset reaches the two ends at different times, so a message of an old
//! connection can arrive after its retransmission on a new one: this duplicates and reorders.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use rand::RngExt;
use tailfold_protocol::{
    ConnectionId, MonotonicTime, NodeId,
    codec::{decode_value, decode_value_in, encode_value},
    machine::{Event, Network, SegmentCounts, Target},
    message::{Message, UnsupportedMessage},
    version::FormatVersion,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Device,
    scheduler::{LoopId, Scheduler, Task},
};

/// The transport's limits for a connection attempt and for an unreachable peer.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const DEAD_PEER_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_LATENCY: Duration = Duration::from_micros(20);

enum Packet {
    Handshake,
    Data(Vec<Vec<u8>>),
    Close,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// The accepting end before the handshake reaches it.
    Listening,
    Connecting,
    Open,
    /// The kernel has dropped the connection, and the process has not been told yet.
    Reset,
    Closed,
}

struct Endpoint {
    owner: LoopId,
    state: State,
    outbox: Vec<Vec<u8>>,
    /// With arrival times, which do not decrease.
    inbox: VecDeque<(MonotonicTime, Packet)>,
    last_reachable_at: MonotonicTime,
    wire_version: FormatVersion,
}

/// The two ends of a connection have the ids `2n` and `2n + 1`.
fn get_peer(connection: ConnectionId) -> ConnectionId {
    ConnectionId(connection.0 ^ 1)
}

/// Returns what a peer of `version` receives for a message that was encoded in the latest version.
fn decode_for_peer(version: FormatVersion, encoding: &[u8]) -> Result<Message, UnsupportedMessage> {
    let message: Message = decode_value(encoding).expect("every encoded message decodes");
    if version == FormatVersion::LATEST {
        return Ok(message);
    }
    let mut encoding = Vec::new();
    message.encode_for_peer(version, &mut encoding)?;
    Ok(decode_value_in(version, &encoding).expect("every encoded message decodes"))
}

#[derive(Default)]
pub struct SimulatedNetwork {
    endpoints: Vec<Endpoint>,
    /// The endpoints that a process knows of.
    live_connections: BTreeSet<ConnectionId>,
    unflushed_connections: Vec<ConnectionId>,
    /// Endpoints whose next packet waits for a blocked path.
    held_connections: BTreeSet<ConnectionId>,
    /// `(source, destination)`.
    blocked_paths: BTreeSet<(NodeId, NodeId)>,
    powered_off_nodes: BTreeSet<NodeId>,
    /// The nodes whose process uses the previous wire version.
    pub outdated_nodes: BTreeSet<NodeId>,
    pub max_latency: Duration,
    /// The probability that a packet is delayed by up to a second.
    pub delay_probability: f64,
    /// For each degraded sender, an added delay and the probability that a packet has it.
    pub added_delays: BTreeMap<NodeId, (Duration, f64)>,
    /// Blocked paths on which the bytes of an incomplete frame keep arriving: since when, and how many
    /// in each microsecond.
    pub slow_paths: BTreeMap<(NodeId, NodeId), (MonotonicTime, u64)>,
    /// The senders whose packets, on all connections, share a limited link.
    pub links: BTreeMap<NodeId, Device>,
    pub last_arrival_at: MonotonicTime,
    /// Covers the time and content of every delivered message.
    pub trace_hash: u64,
}

impl SimulatedNetwork {
    fn get_endpoint(&mut self, connection: ConnectionId) -> &mut Endpoint {
        &mut self.endpoints[connection.0 as usize]
    }

    fn get_node(&self, connection: ConnectionId) -> NodeId {
        self.endpoints[connection.0 as usize].owner.node
    }

    fn is_blocked_toward(&self, connection: ConnectionId) -> bool {
        let path = (self.get_node(get_peer(connection)), self.get_node(connection));
        self.blocked_paths.contains(&path)
            || [path.0, path.1].iter().any(|node| self.powered_off_nodes.contains(node))
    }

    pub fn block_path(&mut self, source: NodeId, destination: NodeId) {
        self.blocked_paths.insert((source, destination));
    }

    pub fn unblock_paths(
        &mut self,
        scheduler: &mut Scheduler,
        should_unblock: impl Fn(&(NodeId, NodeId)) -> bool,
    ) {
        self.blocked_paths.retain(|path| !should_unblock(path));
        self.retransmit_held_packets(scheduler);
    }

    pub fn power_on(&mut self, scheduler: &mut Scheduler, node: NodeId) {
        self.powered_off_nodes.remove(&node);
        self.retransmit_held_packets(scheduler);
    }

    fn retransmit_held_packets(&mut self, scheduler: &mut Scheduler) {
        for connection in std::mem::take(&mut self.held_connections) {
            let time =
                scheduler.now + scheduler.draw_duration(MIN_LATENCY, Duration::from_millis(400));
            scheduler.schedule_task(
                time,
                self.get_endpoint(connection).owner,
                Task::Deliver(connection),
            );
        }
    }

    fn send_packet(
        &mut self,
        scheduler: &mut Scheduler,
        destination: ConnectionId,
        packet: Packet,
    ) {
        let is_delayed = scheduler.random.random_bool(self.delay_probability);
        let max_latency = if is_delayed { Duration::from_secs(1) } else { self.max_latency };
        let size_bytes = match &packet {
            Packet::Data(messages) => messages.iter().map(|message| message.len() as u64).sum(),
            Packet::Handshake | Packet::Close => 0,
        };
        let link = self.links.get_mut(&self.get_node(get_peer(destination)));
        let sent_at =
            link.map_or(scheduler.now, |link| link.queue_request(scheduler.now, size_bytes, 0));
        let arrival_time = sent_at + scheduler.draw_duration(MIN_LATENCY, max_latency);
        let added_delay = (self.added_delays.get(&self.get_node(get_peer(destination))))
            .filter(|(_, probability)| scheduler.random.random_bool(*probability));
        let arrival_time = added_delay.map_or(arrival_time, |(delay, _)| arrival_time + *delay);
        self.last_arrival_at = self.last_arrival_at.max(arrival_time);
        let endpoint = self.get_endpoint(destination);
        let arrival_time =
            endpoint.inbox.back().map_or(arrival_time, |(time, _)| arrival_time.max(*time));
        endpoint.inbox.push_back((arrival_time, packet));
        scheduler.schedule_task(arrival_time, endpoint.owner, Task::Deliver(destination));
    }

    fn flush_connection(&mut self, scheduler: &mut Scheduler, connection: ConnectionId) {
        let endpoint = self.get_endpoint(connection);
        if endpoint.state == State::Open && !endpoint.outbox.is_empty() {
            let messages = std::mem::take(&mut endpoint.outbox);
            self.send_packet(scheduler, get_peer(connection), Packet::Data(messages));
        }
    }

    fn forget_connection(&mut self, connection: ConnectionId) {
        let endpoint = self.get_endpoint(connection);
        (endpoint.state, endpoint.outbox) = (State::Closed, Vec::new());
        self.live_connections.remove(&connection);
    }

    /// Drops a random suffix of the packets that `connection` has in flight.
    fn drop_sent_packets(&mut self, scheduler: &mut Scheduler, connection: ConnectionId) {
        let peer = self.get_endpoint(get_peer(connection));
        if peer.state != State::Reset {
            peer.inbox.truncate(scheduler.random.random_range(0..=peer.inbox.len()));
        }
    }

    /// Ends `connection` for its owner at once. The peer notices when it sends or times out.
    fn reset_endpoint(&mut self, scheduler: &mut Scheduler, connection: ConnectionId) {
        self.drop_sent_packets(scheduler, connection);
        let endpoint = self.get_endpoint(connection);
        (endpoint.state, endpoint.inbox) = (State::Reset, [(scheduler.now, Packet::Close)].into());
        scheduler.schedule_task(scheduler.now, endpoint.owner, Task::Deliver(connection));
    }

    /// Resets each endpoint of `node` with probability one half.
    pub fn reset_connections(&mut self, scheduler: &mut Scheduler, node: NodeId) {
        for connection in self.live_connections.clone() {
            if self.get_node(connection) == node && scheduler.random.random() {
                self.reset_endpoint(scheduler, connection);
            }
        }
    }

    /// Drops the connections of an ended process. Its peers are told unless the power failed.
    pub fn disconnect_node(
        &mut self,
        scheduler: &mut Scheduler,
        node: NodeId,
        is_power_loss: bool,
    ) {
        for connection in self.live_connections.clone() {
            if self.get_node(connection) == node {
                self.forget_connection(connection);
                self.drop_sent_packets(scheduler, connection);
                if !is_power_loss {
                    self.send_packet(scheduler, get_peer(connection), Packet::Close);
                }
            }
        }
        self.powered_off_nodes.extend(is_power_loss.then_some(node));
    }

    /// Resets the connections whose peer has been unreachable for too long.
    pub fn expire_connections(&mut self, scheduler: &mut Scheduler) {
        for connection in self.live_connections.clone() {
            let peer = get_peer(connection);
            let has_peer = match self.get_endpoint(peer) {
                Endpoint { state: State::Listening, inbox, .. } => !inbox.is_empty(),
                Endpoint { state, .. } => !matches!(state, State::Reset | State::Closed),
            };
            let is_cut_toward = |end| {
                let path = (self.get_node(get_peer(end)), self.get_node(end));
                self.is_blocked_toward(end) && !self.slow_paths.contains_key(&path)
            };
            let is_reachable = has_peer && !is_cut_toward(connection) && !is_cut_toward(peer);
            let endpoint = self.get_endpoint(connection);
            let timeout = if endpoint.state == State::Connecting {
                CONNECT_TIMEOUT
            } else {
                DEAD_PEER_TIMEOUT
            };
            if is_reachable {
                endpoint.last_reachable_at = scheduler.now;
            } else if endpoint.state != State::Reset
                && scheduler.now >= endpoint.last_reachable_at + timeout
            {
                self.reset_endpoint(scheduler, connection);
            }
        }
    }

    fn negotiate_version(&mut self, connection: ConnectionId) {
        let ends = [connection, get_peer(connection)];
        if ends.iter().any(|end| self.outdated_nodes.contains(&self.get_node(*end))) {
            ends.into_iter()
                .for_each(|end| self.get_endpoint(end).wire_version = FormatVersion::OLDEST_LIVE);
        }
    }

    /// Returns the next event of `connection` that has arrived. `is_listening` is false if no
    /// process would accept a connection.
    pub fn receive_event(
        &mut self,
        scheduler: &mut Scheduler,
        connection: ConnectionId,
        is_listening: bool,
    ) -> Option<Event> {
        let peer = self.get_node(get_peer(connection));
        let is_blocked = self.is_blocked_toward(connection);
        loop {
            let endpoint = &mut self.endpoints[connection.0 as usize];
            let (_, packet) =
                endpoint.inbox.front_mut().filter(|(time, _)| *time <= scheduler.now)?;
            if is_blocked && endpoint.state != State::Reset {
                self.held_connections.insert(connection);
                return None;
            }
            if let (State::Open, Packet::Data(messages)) = (endpoint.state, packet)
                && !messages.is_empty()
            {
                let encoding = messages.remove(0);
                self.trace_hash = xxh3_64_with_seed(&encoding, self.trace_hash ^ scheduler.now.0);
                let message = match decode_for_peer(endpoint.wire_version, &encoding) {
                    Ok(message) => message,
                    // The real transport refuses it at the sender, without a round trip.
                    Err(UnsupportedMessage::Request { id, error }) => {
                        endpoint
                            .outbox
                            .push(encode_value(&Message::Response { id, result: Err(error) }));
                        self.flush_connection(scheduler, connection);
                        continue;
                    }
                    Err(UnsupportedMessage::Other(cause)) => {
                        panic!("{peer} sent {cause} in the previous version")
                    }
                };
                return Some(Event::Message { connection, peer, message });
            }
            match (endpoint.state, endpoint.inbox.pop_front()?.1) {
                (State::Open, Packet::Data(_) | Packet::Handshake) => {}
                (State::Listening | State::Closed, Packet::Close) => {
                    self.forget_connection(connection)
                }
                (_, Packet::Close) => {
                    self.forget_connection(connection);
                    return Some(Event::Disconnected {
                        connection,
                        reason: "connection reset".into(),
                    });
                }
                (state @ (State::Listening | State::Connecting), Packet::Handshake)
                    if is_listening =>
                {
                    let is_inbound = state == State::Listening;
                    (endpoint.state, endpoint.last_reachable_at) = (State::Open, scheduler.now);
                    self.live_connections.insert(connection);
                    self.unflushed_connections.push(connection);
                    if is_inbound {
                        self.negotiate_version(connection);
                        self.send_packet(scheduler, get_peer(connection), Packet::Handshake);
                    }
                    return Some(Event::Connected { connection, peer, is_inbound });
                }
                _ => {
                    self.forget_connection(connection);
                    self.send_packet(scheduler, get_peer(connection), Packet::Close);
                }
            }
        }
    }
}

/// The network as one event loop sees it.
pub struct LoopNetwork<'a> {
    pub network: &'a mut SimulatedNetwork,
    pub scheduler: &'a mut Scheduler,
    pub owner: LoopId,
}

impl Network for LoopNetwork<'_> {
    fn connect(&mut self, target: &Target) -> ConnectionId {
        let connection = ConnectionId(self.network.endpoints.len() as u64);
        let acceptor = LoopId { node: target.node, lane: target.lane.0.into() };
        for (owner, state) in [(self.owner, State::Connecting), (acceptor, State::Listening)] {
            let outbox = Vec::new();
            let inbox = VecDeque::new();
            let last_reachable_at = self.scheduler.now;
            self.network.endpoints.push(Endpoint {
                owner,
                state,
                outbox,
                inbox,
                last_reachable_at,
                wire_version: FormatVersion::LATEST,
            });
        }
        self.network.live_connections.insert(connection);
        self.network.send_packet(self.scheduler, get_peer(connection), Packet::Handshake);
        connection
    }

    fn send(&mut self, connection: ConnectionId, message: &Message) {
        let Some(endpoint) = self.network.endpoints.get_mut(connection.0 as usize) else { return };
        assert_eq!(
            endpoint.owner, self.owner,
            "connection {connection} belongs to another event loop"
        );
        if matches!(endpoint.state, State::Connecting | State::Open) {
            endpoint.outbox.push(encode_value(message));
            self.network.unflushed_connections.push(connection);
        }
    }

    fn flush(&mut self) {
        let (network, owner) = (&mut *self.network, self.owner);
        let is_own =
            |connection: &mut ConnectionId| network.endpoints[connection.0 as usize].owner == owner;
        let connections: Vec<_> = network.unflushed_connections.extract_if(.., is_own).collect();
        connections
            .into_iter()
            .for_each(|connection| network.flush_connection(self.scheduler, connection));
    }

    fn close(&mut self, connection: ConnectionId) {
        let state = self.network.get_endpoint(connection).state;
        self.network.flush_connection(self.scheduler, connection);
        self.network.forget_connection(connection);
        if matches!(state, State::Connecting | State::Open) {
            self.network.send_packet(self.scheduler, get_peer(connection), Packet::Close);
        }
    }

    fn is_established(&self, connection: ConnectionId) -> bool {
        let endpoint = self.network.endpoints.get(connection.0 as usize);
        endpoint.is_some_and(|endpoint| endpoint.state == State::Open)
    }

    fn get_wire_version(&self, connection: ConnectionId) -> FormatVersion {
        if self.is_established(connection) {
            self.network.endpoints[connection.0 as usize].wire_version
        } else {
            FormatVersion::OLDEST_LIVE
        }
    }

    fn get_received_bytes(&self, connection: ConnectionId) -> u64 {
        if !self.is_established(connection) {
            return 0;
        }
        let path = (self.network.get_node(get_peer(connection)), self.owner.node);
        let transfer = self.network.slow_paths.get(&path);
        transfer.map_or(0, |(start, rate)| (self.scheduler.now.0 - start.0) * rate)
    }

    fn read_segment_counts(&self, connection: ConnectionId) -> Option<SegmentCounts> {
        let peer = self.network.endpoints.get(get_peer(connection).0 as usize)?.owner.node;
        let (start, rate) = self.network.slow_paths.get(&(self.owner.node, peer))?;
        let sent_count = ((self.scheduler.now.0 - start.0) * rate / 1500) as u32;
        Some(SegmentCounts { sent_count, retransmitted_count: 0 })
    }

    fn get_queued_bytes(&self, connection: ConnectionId) -> usize {
        let endpoint = self.network.endpoints.get(connection.0 as usize);
        endpoint.map_or(0, |endpoint| endpoint.outbox.iter().map(Vec::len).sum())
    }
}
