//! Learns the other nodes' format versions from their connections.
//!
//! A node supports the latest version while it has an open connection in that version. Gateways
//! keep one to every log node's metadata lane, and that lane dials the log nodes and agents. Once
//! all have one, the metadata group's leader activates the version. From then on every lane refuses
//! nodes of an older version, but not clients.
//!
//! While a version below [`FormatVersion::OLDEST_LIVE`] is active, lanes refuse every older release.
//! The group's majority then runs this release, so its leader activates that version at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tailfold_protocol::{
    ConnectionId, Error, GroupId, LaneId, MonotonicTime, NodeId, Role,
    cluster::ClusterMap,
    machine::Network,
    metadata::Change,
    version::{FormatVersion, UPGRADE_ADVICE, VersionStatus},
};

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// How long a refusal appears in the status, and suppresses further log lines about its node.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct NodeVersions {
    /// The connections in the latest version, until that is active.
    current_connections: BTreeMap<ConnectionId, NodeId>,
    /// The connections in an earlier version, with that version.
    outdated_connections: BTreeMap<ConnectionId, (NodeId, FormatVersion)>,
    /// The connections that were dialed only to learn a version.
    probes: BTreeMap<NodeId, ConnectionId>,
    next_probe_at: MonotonicTime,
    pending_nodes: Vec<NodeId>,
    refusal_times: BTreeMap<NodeId, MonotonicTime>,
}

impl NodeVersions {
    pub fn record_connection(
        &mut self,
        map: &ClusterMap,
        connection: ConnectionId,
        peer: NodeId,
        network: &dyn Network,
    ) {
        if peer.role == Role::Client || !network.is_established(connection) {
            return;
        }
        let version = network.get_wire_version(connection);
        if !is_refused(map, version) {
            self.refusal_times.remove(&peer);
        }
        if version < FormatVersion::LATEST {
            self.outdated_connections.insert(connection, (peer, version));
        } else if map.active_version < FormatVersion::LATEST {
            self.current_connections.insert(connection, peer);
        }
    }

    pub fn record_disconnection(&mut self, connection: ConnectionId) {
        self.current_connections.remove(&connection);
        self.outdated_connections.remove(&connection);
        self.probes.retain(|_, probe| *probe != connection);
    }

    /// Forgets the connections that the lane closed itself, which have no `Disconnected` event.
    pub fn remove_closed_connections(&mut self, network: &dyn Network) {
        self.current_connections.retain(|connection, _| network.is_established(*connection));
        self.outdated_connections.retain(|connection, _| network.is_established(*connection));
    }

    /// Returns the error for a message on `connection` if its node lacks the active version.
    #[inline]
    pub fn find_refusal(&self, map: &ClusterMap, connection: ConnectionId) -> Option<Error> {
        let &(node, version) = self.outdated_connections.get(&connection)?;
        describe_refusal(map, node, version).map(Error::Unavailable)
    }

    /// Returns the connections to close because their nodes lack the active version. A gateway's
    /// stays open, so that it can pass the cause of the refusal to its callers. Below the oldest live
    /// version all do, because a peer's map can show that `map` is out of date.
    pub fn take_refused_connections(
        &mut self,
        now: MonotonicTime,
        network: &dyn Network,
        map: &ClusterMap,
    ) -> Vec<ConnectionId> {
        self.refusal_times.retain(|_, time| now < *time + REFUSAL_LIFETIME);
        if !self.outdated_connections.values().any(|(_, version)| is_refused(map, *version)) {
            return Vec::new();
        }
        self.remove_closed_connections(network);
        for &(node, version) in self.outdated_connections.values() {
            if is_refused(map, version) && self.refusal_times.insert(node, now).is_none() {
                describe_refusal(map, node, version)
                    .inspect(|refusal| tracing::error!("{refusal}"));
            }
        }
        if map.active_version < FormatVersion::OLDEST_LIVE {
            return Vec::new();
        }
        let closed = self.outdated_connections.extract_if(.., |_, (node, version)| {
            is_refused(map, *version) && node.role != Role::Gateway
        });
        closed.map(|(connection, _)| connection).collect()
    }

    /// Dials the nodes whose version is unknown. Returns the change that activates the latest
    /// version if every node supports it.
    pub fn probe_nodes(
        &mut self,
        now: MonotonicTime,
        network: &mut dyn Network,
        own_node: NodeId,
        map: &ClusterMap,
    ) -> Option<Change> {
        let version = FormatVersion::LATEST;
        if map.active_version == version {
            std::mem::take(&mut self.probes).into_values().for_each(|probe| network.close(probe));
            (self.current_connections, self.pending_nodes) = Default::default();
            return None;
        } else if now < self.next_probe_at {
            return None;
        }
        self.next_probe_at = now + PROBE_INTERVAL;
        if map.active_version < FormatVersion::OLDEST_LIVE {
            let version = FormatVersion::OLDEST_LIVE;
            return Some(Change::ActivateVersion { version, map_version: map.version });
        }
        self.remove_closed_connections(network);
        let mut pending: BTreeSet<_> = map.nodes.keys().copied().collect();
        for node in self.current_connections.values().chain([&own_node]) {
            pending.remove(node);
        }
        self.pending_nodes = pending.into_iter().collect();
        for node in &self.pending_nodes {
            let lane = match node.role {
                Role::Log => map.get_lane(GroupId::METADATA),
                Role::Agent => LaneId(0),
                Role::Gateway | Role::Client => continue,
            };
            let target = map.get_target(*node, lane).expect("the map lists the node");
            self.probes.entry(*node).or_insert_with(|| network.connect(&target));
        }
        self.pending_nodes
            .is_empty()
            .then_some(Change::ActivateVersion { version, map_version: map.version })
    }

    pub fn build_status(&self) -> VersionStatus {
        VersionStatus {
            supported_version: FormatVersion::LATEST,
            pending_nodes: self.pending_nodes.clone(),
            refused_nodes: self.refusal_times.keys().copied().collect(),
        }
    }
}

/// Returns whether a node whose connection has `wire_version` is refused.
fn is_refused(map: &ClusterMap, wire_version: FormatVersion) -> bool {
    let is_live = map.active_version >= FormatVersion::OLDEST_LIVE;
    wire_version < if is_live { map.active_version } else { FormatVersion::LATEST }
}

/// Returns why `node`, whose connection has `wire_version`, is refused, if it is.
fn describe_refusal(map: &ClusterMap, node: NodeId, wire_version: FormatVersion) -> Option<String> {
    is_refused(map, wire_version).then(|| match map.active_version {
        version if version < FormatVersion::OLDEST_LIVE => {
            format!("{node} is refused while format version {version} is active: {UPGRADE_ADVICE}")
        }
        version => format!(
            "{node} is refused because its release lacks format version {version}, which is active; upgrade it"
        ),
    })
}
