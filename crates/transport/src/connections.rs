//! The connections of one event loop, which implement [`Network`].
//!
//! A connection's id is also its epoll token. Ids are never reused, so a late readiness event
//! cannot reach another connection.

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    net::SocketAddr,
    os::fd::OwnedFd,
    sync::Arc,
    time::Duration,
};

use rustix::event::epoll::{self, EventData, EventFlags};
use tailfold_protocol::{
    ConnectionId, MonotonicTime, Role,
    machine::{Event, Network, SegmentCounts, Target},
    memory::{MemoryBudget, MemoryCharge},
    message::Message,
    version::FormatVersion,
};

use crate::{
    Clock, Endpoint, LoopHandle,
    connection::{Connection, Phase, SCRATCH_BYTES},
    credentials::Credentials,
    error::ConnectionError,
    mailbox::Notification,
};

const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(10);
/// Allows the kernel one retransmission of the SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// What an empty buffer keeps at each check of the connections.
const IDLE_BUFFER_BYTES: usize = 64 << 10;
/// No connection is closed for holding less than this.
const MIN_CLOSED_BUFFER_BYTES: usize = 1 << 20;

pub(crate) struct Connections {
    pub(crate) epoll: OwnedFd,
    /// Holds the connections of [`Network::set_deferrable`].
    pub(crate) deferrable_epoll: OwnedFd,
    /// Events that the state machine has not received.
    pub(crate) events: VecDeque<Event>,
    /// Above this number of `inbound_handshakes`, the oldest is closed.
    pub(crate) max_handshake_count: usize,
    inbound_handshakes: BTreeSet<ConnectionId>,
    endpoint: Endpoint,
    handle: LoopHandle,
    credentials: Arc<Credentials>,
    connections: foldhash::HashMap<ConnectionId, Box<Connection>>,
    next_id: u64,
    scheduled_flushes: Vec<ConnectionId>,
    scratch: Vec<u8>,
    messages: Vec<Message>,
    memory: MemoryBudget,
    /// For the buffers of all connections.
    charge: MemoryCharge,
}

impl Connections {
    pub(crate) fn new(
        endpoint: Endpoint,
        handle: LoopHandle,
        epoll: OwnedFd,
        deferrable_epoll: OwnedFd,
    ) -> Self {
        let memory = MemoryBudget::new(usize::MAX);
        Self {
            charge: memory.charge(0),
            memory,
            epoll,
            deferrable_epoll,
            events: VecDeque::new(),
            max_handshake_count: usize::MAX,
            inbound_handshakes: BTreeSet::new(),
            credentials: endpoint.get_credentials(),
            endpoint,
            handle,
            connections: Default::default(),
            next_id: 0,
            scheduled_flushes: Vec::new(),
            scratch: vec![0; SCRATCH_BYTES],
            messages: Vec::new(),
        }
    }

    pub(crate) fn set_memory_budget(&mut self, memory: MemoryBudget) {
        (self.charge, self.memory) = (memory.charge(self.charge.get_size_bytes()), memory);
    }

    /// Charges the connection's buffers. If they grew beyond the budget, closes the connection with
    /// the largest ones, unless that is to a log node.
    fn charge_buffers(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if resize_charge(&mut self.charge, connection)
            && self.memory.get_used_bytes() > self.memory.get_limit_bytes()
            && let candidates = self.connections.iter().filter(|(_, other)| other.is_deferrable)
            && let Some((size_bytes @ MIN_CLOSED_BUFFER_BYTES.., id)) =
                candidates.map(|(id, other)| (other.charged_bytes, *id)).max()
        {
            self.close_on_error(id, Err(ConnectionError::OverMemoryBudget { size_bytes }));
        }
    }

    pub(crate) fn allocate_id(&mut self) -> ConnectionId {
        self.next_id += 1;
        ConnectionId(self.next_id)
    }

    pub(crate) fn handle_notification(&mut self, notification: Notification) {
        match notification {
            Notification::Accepted { socket, address } => {
                let id = self.allocate_id();
                if let Err(error) = self.adopt_socket(id, socket, address.clone()) {
                    report_refusal(&address, &error);
                }
            }
            Notification::Resolved { connection: id, addresses } => {
                self.use_addresses(id, addresses)
            }
        }
    }

    /// Dials the first of `addresses`. A connection that is dialing its name's last known addresses
    /// starts again only if they have changed.
    fn use_addresses(&mut self, id: ConnectionId, addresses: io::Result<Vec<SocketAddr>>) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let is_changed = addresses.as_ref().is_ok_and(|addresses| {
            !connection.dialed_address.is_some_and(|address| addresses.contains(&address))
        });
        if !(connection.phase == Phase::Resolving
            || connection.phase == Phase::Connecting && is_changed)
        {
            return;
        }
        let address = addresses.and_then(|addresses| {
            connection.untried_addresses = addresses;
            connection.untried_addresses.pop().ok_or(io::ErrorKind::NotFound.into())
        });
        self.dial_address(id, address)
    }

    fn adopt_socket(
        &mut self,
        id: ConnectionId,
        socket: OwnedFd,
        address: String,
    ) -> Result<(), ConnectionError> {
        epoll::add(&self.epoll, &socket, EventData::new_u64(id.0), EventFlags::IN)?;
        let mut connection = Connection::new_inbound(&self.credentials, socket, address)?;
        connection.deadline = Clock::read_monotonic_time() + HANDSHAKE_TIMEOUT;
        self.connections.insert(id, Box::new(connection));
        self.inbound_handshakes.insert(id);
        if self.inbound_handshakes.len() > self.max_handshake_count
            && let Some(&oldest) = self.inbound_handshakes.first()
        {
            self.close_on_error(oldest, Err(ConnectionError::Timeout("the TLS handshake")));
        }
        Ok(())
    }

    fn dial_address(&mut self, id: ConnectionId, address: io::Result<SocketAddr>) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if let Some(socket) = connection.socket.take() {
            let _ = epoll::delete(&self.epoll, socket);
        }
        connection.dialed_address = address.as_ref().ok().copied();
        connection.deadline = Clock::read_monotonic_time() + CONNECT_TIMEOUT;
        let result = address
            .map_err(|cause| ConnectionError::Resolution {
                address: connection.address.clone(),
                cause,
            })
            .and_then(|address| connection.start_connecting(address))
            .and_then(|()| {
                let socket = connection.socket.as_ref().expect("start_connecting created it");
                let flags = EventFlags::IN | EventFlags::OUT;
                Ok(epoll::add(&self.epoll, socket, EventData::new_u64(id.0), flags)?)
            });
        self.close_on_error(id, result);
    }

    /// Reads from and writes to a connection that epoll reported, and queues its events.
    pub(crate) fn handle_readiness(&mut self, id: ConnectionId, flags: EventFlags) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if connection.phase == Phase::Connecting {
            let socket = connection.socket.as_ref().expect("start_connecting created it");
            if let Err(errno) = rustix::net::sockopt::socket_error(socket).flatten() {
                return self.close_on_error(id, Err(errno.into()));
            }
            connection.phase = Phase::Handshaking;
            connection.deadline = Clock::read_monotonic_time() + HANDSHAKE_TIMEOUT;
        }
        let mut result = Ok(());
        if flags != EventFlags::OUT {
            let was_established = connection.get_peer().is_some();
            result =
                connection.read_messages(&self.credentials, &mut self.scratch, &mut self.messages);
            let messages = self.messages.drain(..);
            if let Some(peer) = connection.get_peer() {
                if !was_established {
                    self.inbound_handshakes.remove(&id);
                    let is_inbound = connection.is_inbound;
                    self.events.push_back(Event::Connected { connection: id, peer, is_inbound });
                    if peer.role != Role::Log && is_inbound && result.is_ok() {
                        result =
                            switch_epoll_set([&self.epoll, &self.deferrable_epoll], id, connection);
                    }
                }
                self.events.extend(messages.map(|message| Event::Message {
                    connection: id,
                    peer,
                    message,
                }));
            }
        }
        if flags.contains(EventFlags::OUT)
            || !connection.awaits_writability && connection.has_writable_bytes()
        {
            schedule_flush(&mut self.scheduled_flushes, id, connection);
        }
        self.close_on_error(id, result);
        self.charge_buffers(id);
    }

    /// Ends phases that passed their deadline, and closes the connections whose certificate
    /// authority is no longer trusted.
    pub(crate) fn check_connections(&mut self, now: MonotonicTime) {
        for connection in self.connections.values_mut() {
            let empty_buffers =
                connection.list_buffers().into_iter().filter(|buffer| buffer.is_empty());
            empty_buffers.for_each(|buffer| buffer.shrink_to(IDLE_BUFFER_BYTES));
            resize_charge(&mut self.charge, connection);
        }
        let credentials = self.endpoint.get_credentials();
        let has_reloaded = !Arc::ptr_eq(&credentials, &self.credentials);
        self.credentials = credentials;
        let check_connection = |connection: &Connection| match connection.phase {
            Phase::Established(_) if has_reloaded => connection.verify_peer(&self.credentials),
            Phase::Established(_) => Ok(()),
            _ if now < connection.deadline => Ok(()),
            Phase::Resolving => Err(ConnectionError::Timeout("name resolution")),
            Phase::Connecting => Err(ConnectionError::Timeout("the TCP handshake")),
            Phase::Handshaking => Err(ConnectionError::Timeout("the TLS handshake")),
        };
        let failures: Vec<_> = (self.connections.iter())
            .filter_map(|(id, connection)| Some((*id, check_connection(connection).err()?)))
            .collect();
        for (id, error) in failures {
            self.close_on_error(id, Err(error));
        }
    }

    fn close_on_error(&mut self, id: ConnectionId, result: Result<(), ConnectionError>) {
        let Err(error) = result else { return };
        if let Some(connection) = self.connections.get_mut(&id)
            && matches!(connection.phase, Phase::Resolving | Phase::Connecting)
            && matches!(error, ConnectionError::Io(_) | ConnectionError::Timeout(_))
            && let Some(address) = connection.untried_addresses.pop()
        {
            return self.dial_address(id, Ok(address));
        }
        let Some(connection) = self.remove_connection(id) else { return };
        let peer = connection.get_peer();
        let address = &connection.address;
        let name = peer.map_or_else(|| address.clone(), |peer| format!("{peer} at {address}"));
        report_refusal(&name, &error);
        // The state machine does not know an inbound connection before its handshake.
        if !connection.is_inbound || peer.is_some() {
            let reason = format!("{name}: {error}");
            self.events.push_back(Event::Disconnected { connection: id, reason });
        }
    }

    fn remove_connection(&mut self, id: ConnectionId) -> Option<Box<Connection>> {
        let mut connection = self.connections.remove(&id)?;
        self.inbound_handshakes.remove(&id);
        self.charge.resize(self.charge.get_size_bytes() - connection.charged_bytes);
        // The last write delivers a TLS alert or final responses if it can.
        let _ = connection.write_queue(&mut self.scratch);
        // A child process between fork and exec shares the socket and would keep it registered.
        if let Some(socket) = &connection.socket {
            let epoll = if connection.is_deferrable { &self.deferrable_epoll } else { &self.epoll };
            let _ = epoll::delete(epoll, socket);
        }
        Some(connection)
    }

    fn write_connection(&mut self, id: ConnectionId) -> Result<(), ConnectionError> {
        let Some(connection) = self.connections.get_mut(&id) else { return Ok(()) };
        connection.is_flush_scheduled = false;
        if matches!(connection.phase, Phase::Resolving | Phase::Connecting) {
            return Ok(());
        }
        connection.write_queue(&mut self.scratch)?;
        let is_blocked = connection.has_writable_bytes();
        if std::mem::replace(&mut connection.awaits_writability, is_blocked) != is_blocked
            && let Some(socket) = &connection.socket
        {
            let epoll = if connection.is_deferrable { &self.deferrable_epoll } else { &self.epoll };
            epoll::modify(epoll, socket, EventData::new_u64(id.0), select_flags(connection))?;
        }
        Ok(())
    }
}

/// Returns whether the connection's buffers have grown.
fn resize_charge(charge: &mut MemoryCharge, connection: &mut Connection) -> bool {
    let size_bytes = connection.list_buffers().iter().map(|buffer| buffer.capacity()).sum();
    let previous_bytes = std::mem::replace(&mut connection.charged_bytes, size_bytes);
    if size_bytes != previous_bytes {
        charge.resize(charge.get_size_bytes() + size_bytes - previous_bytes);
    }
    size_bytes > previous_bytes
}

fn select_flags(connection: &Connection) -> EventFlags {
    if connection.awaits_writability { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN }
}

/// Moves `connection` to the other of `sets`, which are the main one and the deferrable one.
fn switch_epoll_set(
    sets: [&OwnedFd; 2],
    id: ConnectionId,
    connection: &mut Connection,
) -> Result<(), ConnectionError> {
    let socket = connection.socket.as_ref().expect("an established connection has a socket");
    epoll::delete(sets[usize::from(connection.is_deferrable)], socket)?;
    connection.is_deferrable ^= true;
    let set = sets[usize::from(connection.is_deferrable)];
    Ok(epoll::add(set, socket, EventData::new_u64(id.0), select_flags(connection))?)
}

fn schedule_flush(flushes: &mut Vec<ConnectionId>, id: ConnectionId, connection: &mut Connection) {
    if !std::mem::replace(&mut connection.is_flush_scheduled, true) {
        flushes.push(id);
    }
}

pub(crate) fn report_refusal(peer: &str, error: &ConnectionError) {
    if error.is_refusal() {
        metrics::counter!("tailfold_refused_connections_total").increment(1);
        tracing::warn!(peer, %error, "closed a connection");
    } else {
        tracing::debug!(peer, %error, "a connection ended");
    }
}

impl Network for Connections {
    fn connect(&mut self, target: &Target) -> ConnectionId {
        let id = self.allocate_id();
        let address = self.endpoint.select_address(target).to_owned();
        let mut connection =
            match Connection::new_outbound(&self.credentials, target, address.clone()) {
                Ok(connection) => connection,
                Err(error) => {
                    let reason = format!("{address}: {error}");
                    self.events.push_back(Event::Disconnected { connection: id, reason });
                    return id;
                }
            };
        connection.deadline = Clock::read_monotonic_time() + RESOLUTION_TIMEOUT;
        self.connections.insert(id, Box::new(connection));
        if let Ok(address) = address.parse() {
            self.dial_address(id, Ok(address));
        } else {
            let handle = self.handle.clone();
            let callback = Box::new(move |addresses| {
                handle.send_notification(Notification::Resolved { connection: id, addresses });
            });
            if let Some(addresses) =
                self.endpoint.get_resolver().resolve_address(&address, callback)
            {
                self.use_addresses(id, Ok(addresses));
            }
        }
        id
    }

    fn send(&mut self, id: ConnectionId, message: &Message) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let result = connection.queue_message(message).map(|refusal| {
            if let Some((message, peer)) = refusal.zip(connection.get_peer()) {
                self.events.push_back(Event::Message { connection: id, peer, message: *message });
            }
        });
        if !connection.awaits_writability {
            schedule_flush(&mut self.scheduled_flushes, id, connection);
        }
        self.close_on_error(id, result);
    }

    fn flush(&mut self) {
        let mut ids = std::mem::take(&mut self.scheduled_flushes);
        for id in ids.drain(..) {
            let result = self.write_connection(id);
            self.close_on_error(id, result);
            self.charge_buffers(id);
        }
        self.scheduled_flushes = ids;
    }

    fn close(&mut self, id: ConnectionId) {
        self.remove_connection(id);
        self.events.retain(|event| event.get_connection() != id);
    }

    fn is_established(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(|connection| connection.get_peer().is_some())
    }

    fn get_wire_version(&self, id: ConnectionId) -> FormatVersion {
        self.connections
            .get(&id)
            .and_then(|connection| connection.get_wire_version())
            .unwrap_or(FormatVersion::OLDEST_LIVE)
    }

    fn get_received_bytes(&self, id: ConnectionId) -> u64 {
        self.connections.get(&id).map_or(0, |connection| connection.received_bytes)
    }

    fn set_deferrable(&mut self, id: ConnectionId, is_deferrable: bool) {
        if let Some(connection) = self.connections.get_mut(&id)
            && connection.get_peer().is_some()
            && connection.is_deferrable != is_deferrable
        {
            let result = switch_epoll_set([&self.epoll, &self.deferrable_epoll], id, connection);
            self.close_on_error(id, result);
        }
    }

    fn read_segment_counts(&self, id: ConnectionId) -> Option<SegmentCounts> {
        crate::tcp_info::read_segment_counts(self.connections.get(&id)?.socket.as_ref()?)
    }

    fn read_unacknowledged_bytes(&self, id: ConnectionId) -> usize {
        let socket = self.connections.get(&id).and_then(|connection| connection.socket.as_ref());
        self.get_queued_bytes(id) + socket.map_or(0, crate::tcp_info::read_unacknowledged_bytes)
    }

    fn get_queued_bytes(&self, id: ConnectionId) -> usize {
        self.connections.get(&id).map_or(0, |connection| connection.get_queued_bytes())
    }
}
