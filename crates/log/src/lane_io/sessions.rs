//! The lane's connections other than links: their credentials, owners and map subscriptions.

use std::{collections::BTreeMap, sync::Arc};

use tailfold_protocol::{
    ConnectionId, Digest, GroupId, NodeId, Role, Term,
    cluster::{ClusterMap, KnownPlacements},
    machine::{Network, Target},
    map_update::{MapBase, MapUpdate},
    message::Message,
    version::FormatVersion,
};
use tailfold_service::Session;

struct Connection {
    session: Session,
    /// The group whose service dialed the connection, or `None` if it is inbound.
    owner: Option<GroupId>,
    /// The version of the map that a watching peer has.
    watched_version: Option<u64>,
    sent_map: MapBase,
    /// The peer is a gateway that was asked for its newer map.
    is_map_requested: bool,
    known_placements: Option<KnownPlacements>,
}

#[derive(Default)]
pub struct Sessions {
    connections: BTreeMap<ConnectionId, Connection>,
    /// Of the links to other log nodes.
    received_maps: BTreeMap<ConnectionId, MapBase>,
}

impl Sessions {
    pub fn insert_connection(
        &mut self,
        connection: ConnectionId,
        peer: NodeId,
        owner: Option<GroupId>,
    ) {
        let session = Session { connection, peer, token_hash: None };
        self.connections.insert(
            connection,
            Connection {
                session,
                owner,
                watched_version: None,
                sent_map: MapBase::default(),
                is_map_requested: false,
                known_placements: None,
            },
        );
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
    }

    pub fn get_session(&self, connection: ConnectionId) -> Option<Session> {
        Some(self.connections.get(&connection)?.session)
    }

    pub fn list_log_node_connections(&self) -> impl Iterator<Item = ConnectionId> {
        let sessions = self.connections.values().map(|entry| entry.session);
        sessions.filter(|session| session.peer.role == Role::Log).map(|session| session.connection)
    }

    pub fn get_owner(&self, connection: ConnectionId) -> Option<GroupId> {
        self.connections.get(&connection)?.owner
    }

    pub fn set_token_hash(&mut self, connection: ConnectionId, token_hash: Digest) {
        if let Some(entry) = self.connections.get_mut(&connection) {
            entry.session.token_hash = Some(token_hash);
        }
    }

    pub fn set_known_placements(&mut self, connection: ConnectionId, placements: KnownPlacements) {
        if let Some(entry) = self.connections.get_mut(&connection) {
            entry.known_placements = Some(placements);
        }
    }

    /// Returns whether the peer of `connection` has a later map than `map`, in which `group` is placed
    /// on another node.
    pub fn knows_later_peer(
        &self,
        connection: ConnectionId,
        map: &ClusterMap,
        group: GroupId,
    ) -> bool {
        let known =
            self.connections.get(&connection).and_then(|entry| entry.known_placements.as_ref());
        known.is_some_and(|known| known.has_later_peer(map, group))
    }

    /// Returns whether [`Self::knows_later_peer`] holds for any authenticated peer.
    pub fn has_later_peer(&self, map: &ClusterMap, group: GroupId) -> bool {
        self.connections.iter().any(|(connection, entry)| {
            self.knows_later_peer(*connection, map, group) && entry.session.find_grant(map).is_ok()
        })
    }

    pub fn watch_map(
        &mut self,
        network: &mut dyn Network,
        connection: ConnectionId,
        known_version: u64,
        map: &Arc<ClusterMap>,
    ) {
        if let Some(entry) = self.connections.get_mut(&connection) {
            entry.watched_version = Some(known_version);
            entry.send_map(network, map);
            // After a rewind, only a gateway may still know a revocation.
            if known_version > map.version
                && entry.session.peer.role == Role::Gateway
                && entry.session.find_grant(map).is_ok()
            {
                entry.is_map_requested = true;
                network.send(connection, &Message::WatchClusterMap { known_version: map.version });
            }
        }
    }

    /// See [`MapBase::decode_update`].
    pub fn decode_map_update(
        &mut self,
        network: &dyn Network,
        connection: ConnectionId,
        update: MapUpdate,
    ) -> Option<Message> {
        let message =
            self.received_maps.entry(connection).or_default().decode_update(connection, update);
        self.received_maps
            .retain(|other, _| *other == connection || network.is_established(*other));
        message
    }

    /// Returns whether the peer was asked for its map since the last call.
    pub fn take_map_request(&mut self, connection: ConnectionId) -> bool {
        let entry = self.connections.get_mut(&connection);
        entry.is_some_and(|entry| std::mem::take(&mut entry.is_map_requested))
    }

    pub fn publish_map(&mut self, network: &mut dyn Network, map: &Arc<ClusterMap>) {
        self.connections.values_mut().for_each(|connection| connection.send_map(network, map));
    }

    pub fn announce_leader(&self, network: &mut dyn Network, leader: (GroupId, Term, NodeId)) {
        let message = Message::Leaders(vec![leader]);
        for (id, connection) in &self.connections {
            if connection.owner.is_none() && connection.session.peer.role != Role::Log {
                network.send(*id, &message);
            }
        }
    }

    /// Returns a network that attributes new connections to the service of `group`.
    pub fn wrap_network<'a>(
        &'a mut self,
        network: &'a mut dyn Network,
        group: GroupId,
    ) -> impl Network + 'a {
        ServiceNetwork { network, sessions: self, group }
    }
}

impl Connection {
    /// A client's token may be newer than the map, so a refused watch stays in place.
    fn send_map(&mut self, network: &mut dyn Network, map: &Arc<ClusterMap>) {
        if self.watched_version.is_some_and(|version| version != map.version)
            && self.session.find_grant(map).is_ok()
        {
            self.watched_version = Some(map.version);
            let message = Message::ClusterMap(self.session.filter_map(map));
            self.sent_map.send_message(network, self.session.connection, &message);
        }
    }
}

struct ServiceNetwork<'a> {
    network: &'a mut dyn Network,
    sessions: &'a mut Sessions,
    group: GroupId,
}

impl Network for ServiceNetwork<'_> {
    fn connect(&mut self, target: &Target) -> ConnectionId {
        let connection = self.network.connect(target);
        self.sessions.insert_connection(connection, target.node, Some(self.group));
        connection
    }

    fn send(&mut self, connection: ConnectionId, message: &Message) {
        if self.group == GroupId::METADATA
            && let Some(entry) = self.sessions.connections.get_mut(&connection)
            && entry.watched_version.is_some()
        {
            return entry.sent_map.send_message(self.network, connection, message);
        }
        self.network.send(connection, message);
    }

    fn flush(&mut self) {
        self.network.flush();
    }

    fn close(&mut self, connection: ConnectionId) {
        self.sessions.remove_connection(connection);
        self.network.close(connection);
    }

    fn is_established(&self, connection: ConnectionId) -> bool {
        self.network.is_established(connection)
    }

    fn get_wire_version(&self, connection: ConnectionId) -> FormatVersion {
        self.network.get_wire_version(connection)
    }

    fn get_queued_bytes(&self, connection: ConnectionId) -> usize {
        self.network.get_queued_bytes(connection)
    }

    fn read_unacknowledged_bytes(&self, connection: ConnectionId) -> usize {
        self.network.read_unacknowledged_bytes(connection)
    }

    fn set_deferrable(&mut self, connection: ConnectionId, is_deferrable: bool) {
        self.network.set_deferrable(connection, is_deferrable);
    }

    fn get_received_bytes(&self, connection: ConnectionId) -> u64 {
        self.network.get_received_bytes(connection)
    }
}
