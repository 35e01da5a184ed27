//! Carries all connections from one lane to one agent on one TCP connection.
//!
//! Each shard's leader dials its agents itself. The leaders of a lane send in the same poll and an agent
//! answers them in the same poll, so a shared socket saves a packet, two system calls and a wake-up for
//! each further shard. journal/data-path.md has the measurements.
//!
//! State machines see ordinary connections. Each is a *stream* of a *carrier*, which is the TCP
//! connection. [`Message::SelectStream`] directs the following messages to a stream, and opens that stream if
//! its number is new. A peer whose wire version lacks streams gets a TCP connection for each.
//!
//! # Invariants
//!
//! - Only the dialing end opens streams, in ascending order from 1, and it closes the carrier with the last one.
//! - A carrier gets no new stream after its dialing end has closed one, because the cause can be a
//!   TCP connection that has stopped delivering.

use std::collections::{BTreeMap, VecDeque};

use tailfold_protocol::{
    ConnectionId, NodeId, Role,
    machine::{Event, Network, SegmentCounts, Target},
    message::Message,
    version::FormatVersion,
};

use crate::connections::Connections;

struct Stream {
    carrier: ConnectionId,
    number: u32,
    is_deferrable: bool,
    /// The messages that were sent before the handshake determined the wire version.
    held_messages: Vec<Message>,
}

#[derive(Default)]
struct Carrier {
    /// `None` at the accepting end.
    target: Option<Target>,
    accepts_streams: bool,
    /// `None` during the handshake.
    peer: Option<NodeId>,
    /// Whether the peer's wire version lacks streams. The carrier then has only stream 1.
    is_exclusive: bool,
    streams: BTreeMap<u32, ConnectionId>,
    last_opened_number: u32,
    sending_number: u32,
    receiving_number: u32,
}

pub(crate) struct Streams {
    pub(crate) connections: Connections,
    is_log_node: bool,
    streams: foldhash::HashMap<ConnectionId, Stream>,
    carriers: foldhash::HashMap<ConnectionId, Carrier>,
    /// They precede the events of `connections`.
    events: VecDeque<Event>,
}

impl Streams {
    pub(crate) fn new(connections: Connections, own_role: Role) -> Self {
        let (streams, carriers, events) = Default::default();
        Self { connections, is_log_node: own_role == Role::Log, streams, carriers, events }
    }

    pub(crate) fn has_events(&self) -> bool {
        !self.events.is_empty() || !self.connections.events.is_empty()
    }

    /// Returns the next event for the state machine.
    pub(crate) fn pop_event(&mut self) -> Option<Event> {
        loop {
            if let Some(event) = self.events.pop_front() {
                return Some(event);
            }
            match self.connections.events.pop_front()? {
                Event::Message { connection, peer, message: Message::SelectStream(number) }
                    if peer.role == Role::Log || self.carriers.contains_key(&connection) =>
                {
                    self.select_stream(connection, peer, number);
                }
                event if !self.carriers.contains_key(&event.get_connection()) => {
                    return Some(event);
                }
                Event::Connected { connection, peer, .. } => self.start_streams(connection, peer),
                Event::Message { connection, peer, message } => {
                    self.route_message(connection, peer, message)
                }
                Event::Disconnected { connection, reason } => self.end_carrier(connection, &reason),
            }
        }
    }

    fn find_socket(&self, id: ConnectionId) -> ConnectionId {
        self.streams.get(&id).map_or(id, |stream| stream.carrier)
    }

    fn dial_carrier(&mut self, target: &Target, accepts_streams: bool) -> ConnectionId {
        let id = self.connections.connect(target);
        let target = Some(target.clone());
        self.carriers.insert(id, Carrier { target, accepts_streams, ..Carrier::default() });
        id
    }

    fn add_stream(&mut self, id: ConnectionId, carrier_id: ConnectionId, held: Vec<Message>) {
        let carrier = self.carriers.get_mut(&carrier_id).expect("the caller has found the carrier");
        carrier.last_opened_number += 1;
        let number = carrier.last_opened_number;
        carrier.streams.insert(number, id);
        let stream =
            Stream { carrier: carrier_id, number, is_deferrable: false, held_messages: held };
        self.streams.insert(id, stream);
        if let Some(peer) = carrier.peer {
            self.announce_stream(id, peer);
        }
    }

    /// Reports a stream of an established carrier to the state machine, and opens it at the other end.
    fn announce_stream(&mut self, id: ConnectionId, peer: NodeId) {
        let stream = self.streams.get_mut(&id).expect("a carrier lists only open streams");
        let (carrier_id, messages) = (stream.carrier, std::mem::take(&mut stream.held_messages));
        let is_inbound = self.carriers[&carrier_id].target.is_none();
        self.events.push_back(Event::Connected { connection: id, peer, is_inbound });
        if !is_inbound {
            self.prepare_send(id);
        }
        messages.iter().for_each(|message| self.send(id, message));
        self.update_deferral(carrier_id);
    }

    /// Handles the end of an outbound carrier's handshake.
    fn start_streams(&mut self, carrier_id: ConnectionId, peer: NodeId) {
        let is_exclusive = self.connections.get_wire_version(carrier_id) < FormatVersion::V5;
        let carrier = self.carriers.get_mut(&carrier_id).expect("the event is of a carrier");
        let (target, streams) = (carrier.target.take(), std::mem::take(&mut carrier.streams));
        let target = target.expect("an inbound connection becomes a carrier after its handshake");
        *carrier = Carrier {
            target: Some(target.clone()),
            accepts_streams: carrier.accepts_streams && !is_exclusive,
            peer: Some(peer),
            is_exclusive,
            receiving_number: 1,
            ..Carrier::default()
        };
        for (index, id) in streams.into_values().enumerate() {
            let stream = self.streams.remove(&id).expect("a carrier lists only open streams");
            let carrier_id = match is_exclusive && index > 0 {
                true => self.dial_carrier(&target, false),
                false => carrier_id,
            };
            self.add_stream(id, carrier_id, stream.held_messages);
        }
    }

    fn select_stream(&mut self, carrier_id: ConnectionId, peer: NodeId, number: u32) {
        let carrier = self.carriers.entry(carrier_id).or_default();
        (carrier.peer, carrier.receiving_number) = (Some(peer), number);
        if carrier.target.is_none() && number == carrier.last_opened_number + 1 {
            let id = self.connections.allocate_id();
            self.add_stream(id, carrier_id, Vec::new());
        }
    }

    /// Discards a message for a stream that this end has closed.
    fn route_message(&mut self, carrier_id: ConnectionId, peer: NodeId, message: Message) {
        let carrier = &self.carriers[&carrier_id];
        let Some(&connection) = carrier.streams.get(&carrier.receiving_number) else { return };
        if let Message::CloseStream = message {
            self.remove_stream(connection);
            let reason = format!("{peer}: the peer closed the connection");
            self.events.push_back(Event::Disconnected { connection, reason });
        } else {
            self.events.push_back(Event::Message { connection, peer, message });
        }
    }

    fn end_carrier(&mut self, id: ConnectionId, reason: &str) {
        let carrier = self.carriers.remove(&id).expect("the event is of a carrier");
        // The accepting end reported the connection before it became a carrier.
        for connection in
            carrier.streams.into_values().chain(carrier.target.is_none().then_some(id))
        {
            self.streams.remove(&connection);
            self.events.push_back(Event::Disconnected { connection, reason: reason.to_owned() });
        }
    }

    fn remove_stream(&mut self, id: ConnectionId) {
        let stream = self.streams.remove(&id).expect("the caller has found the stream");
        let carrier = self.carriers.get_mut(&stream.carrier).expect("a stream has a carrier");
        carrier.streams.remove(&stream.number);
        if carrier.streams.is_empty() && carrier.target.is_some() {
            self.carriers.remove(&stream.carrier);
            self.connections.close(stream.carrier);
        } else {
            self.update_deferral(stream.carrier);
        }
    }

    /// A carrier's messages can wait only if those of all its streams can.
    fn update_deferral(&mut self, carrier_id: ConnectionId) {
        let mut streams = self.carriers[&carrier_id].streams.values();
        let is_deferrable = streams.all(|id| self.streams[id].is_deferrable);
        self.connections.set_deferrable(carrier_id, is_deferrable);
    }

    /// Selects stream `id` for the next messages. Returns their socket, or `None` during the handshake.
    fn prepare_send(&mut self, id: ConnectionId) -> Option<ConnectionId> {
        let Some(stream) = self.streams.get(&id) else { return Some(id) };
        let carrier = self.carriers.get_mut(&stream.carrier).expect("a stream has a carrier");
        carrier.peer?;
        if std::mem::replace(&mut carrier.sending_number, stream.number) != stream.number
            && !carrier.is_exclusive
        {
            self.connections.send(stream.carrier, &Message::SelectStream(stream.number));
        }
        Some(stream.carrier)
    }
}

impl Network for Streams {
    fn connect(&mut self, target: &Target) -> ConnectionId {
        if !self.is_log_node || target.node.role != Role::Agent {
            return self.connections.connect(target);
        }
        let shared = self.carriers.iter().find_map(|(id, carrier)| {
            (carrier.accepts_streams && carrier.target.as_ref() == Some(target)).then_some(*id)
        });
        let carrier_id = shared.unwrap_or_else(|| self.dial_carrier(target, true));
        let id = self.connections.allocate_id();
        self.add_stream(id, carrier_id, Vec::new());
        id
    }

    fn send(&mut self, id: ConnectionId, message: &Message) {
        match self.prepare_send(id) {
            Some(socket) => self.connections.send(socket, message),
            None => {
                let stream = self.streams.get_mut(&id).expect("only a stream holds messages");
                stream.held_messages.push(message.clone());
            }
        }
    }

    fn flush(&mut self) {
        self.connections.flush();
    }

    fn close(&mut self, id: ConnectionId) {
        if let Some(stream) = self.streams.get(&id) {
            let carrier = self.carriers.get_mut(&stream.carrier).expect("a stream has a carrier");
            carrier.accepts_streams = false;
            if carrier.peer.is_some() && !carrier.is_exclusive {
                self.send(id, &Message::CloseStream);
            }
            self.remove_stream(id);
        } else {
            if self.carriers.contains_key(&id) {
                self.end_carrier(id, "this node closed the connection");
            }
            self.connections.close(id);
        }
        self.events.retain(|event| event.get_connection() != id);
    }

    fn is_established(&self, id: ConnectionId) -> bool {
        let is_started = |stream: &Stream| self.carriers[&stream.carrier].peer.is_some();
        self.streams.get(&id).is_none_or(is_started)
            && self.connections.is_established(self.find_socket(id))
    }

    fn get_wire_version(&self, id: ConnectionId) -> FormatVersion {
        self.connections.get_wire_version(self.find_socket(id))
    }

    fn get_received_bytes(&self, id: ConnectionId) -> u64 {
        self.connections.get_received_bytes(self.find_socket(id))
    }

    fn set_deferrable(&mut self, id: ConnectionId, is_deferrable: bool) {
        let Some(stream) = self.streams.get_mut(&id) else {
            return self.connections.set_deferrable(id, is_deferrable);
        };
        stream.is_deferrable = is_deferrable;
        let carrier_id = stream.carrier;
        self.update_deferral(carrier_id);
    }

    fn read_segment_counts(&self, id: ConnectionId) -> Option<SegmentCounts> {
        self.connections.read_segment_counts(self.find_socket(id))
    }

    fn read_unacknowledged_bytes(&self, id: ConnectionId) -> usize {
        self.connections.read_unacknowledged_bytes(self.find_socket(id))
    }

    fn get_queued_bytes(&self, id: ConnectionId) -> usize {
        self.connections.get_queued_bytes(self.find_socket(id))
    }
}
