//! Keeps a connection to every log node on each lane in use, and tracks each group's leader.
//!
//! A frozen leader's connection stays open. Its successor announces itself on another connection,
//! which changes the group's [`Destination`]; whoever sent a request to the old one then resends.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tailfold_protocol::{
    ConnectionId, Error, GroupId, LaneId, MonotonicTime, NodeId, Role, Term,
    access::Token,
    cluster::{ClusterMap, KnownPlacements, MapRank},
    machine::{Event, Network, Target},
    map_update::MapBase,
    message::Message,
    time::select_earliest,
};

/// How often a request without a destination looks for one.
pub(super) const ROUTE_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// After this long without a response or an announcement, a request goes to another replica.
pub(super) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// A node that was not announced as the leader should refuse at once. Its timeout is this multiple of
/// its connection's handshake, and at least [`ROUTE_RETRY_INTERVAL`].
const UNANNOUNCED_TIMEOUT_FACTOR: u32 = 4;
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(10);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Destination {
    pub(super) connection: ConnectionId,
    node: NodeId,
    term: Term,
}

impl Destination {
    pub(super) fn get_term(self) -> Term {
        self.term
    }
}

struct Link {
    target: Target,
    connection: Option<ConnectionId>,
    is_established: bool,
    dialed_at: MonotonicTime,
    handshake_time: Duration,
    reconnect_time: MonotonicTime,
    reconnect_delay: Duration,
    /// Why the last connection ended. Cleared by the first message on a later one.
    failure: Option<String>,
    received_map: MapBase,
}

impl Link {
    fn send_placements(&self, network: &mut dyn Network, map: &ClusterMap, rank: MapRank) {
        let Some(connection) = self.connection.filter(|_| self.is_established) else { return };
        let Target { node, lane, .. } = self.target;
        let groups = map.list_groups().filter(|group| map.get_lane(*group) == lane);
        let placements = groups.filter_map(|group| {
            let placement = map.get_placement(group)?;
            placement.replicas.contains(&node).then(|| (group, placement.clone()))
        });
        let placements = KnownPlacements { rank, placements: placements.collect() };
        network.send(connection, &Message::KnownPlacements(placements));
    }
}

#[derive(Default)]
struct Route {
    term: Term,
    /// The presumed leader.
    node: Option<NodeId>,
    /// The leader of `term`.
    announced_node: Option<NodeId>,
    /// When to try another replica, while `node` is unknown or not connected.
    fallback_time: Option<MonotonicTime>,
    fallback_count: usize,
    /// Until then a timeout means that the leader delays the request, not that it has failed.
    trusted_until: MonotonicTime,
}

pub(super) struct Router {
    cluster_map: Arc<ClusterMap>,
    /// False while the map is the one from the configuration.
    is_map_received: bool,
    has_map_update: bool,
    /// A node has sent a map that precedes the one from the configuration.
    has_seen_earlier_map: bool,
    /// That of the first map with the placements of `cluster_map`.
    placement_rank: MapRank,
    has_unsent_placements: bool,
    token: Option<Token>,
    lanes: BTreeSet<LaneId>,
    links: BTreeMap<(LaneId, NodeId), Link>,
    routes: BTreeMap<GroupId, Route>,
    has_route_changed: bool,
    now: MonotonicTime,
    /// When `links` must next be compared with the map and reconnected.
    next_link_check: Option<MonotonicTime>,
}

impl Router {
    pub(super) fn new(cluster_map: Arc<ClusterMap>, token: Option<Token>) -> Self {
        Self {
            lanes: BTreeSet::from([cluster_map.get_lane(GroupId::METADATA)]),
            placement_rank: cluster_map.get_rank(),
            has_unsent_placements: false,
            cluster_map,
            is_map_received: false,
            has_map_update: false,
            has_seen_earlier_map: false,
            token,
            links: BTreeMap::new(),
            routes: BTreeMap::new(),
            has_route_changed: false,
            now: MonotonicTime(0),
            next_link_check: Some(MonotonicTime(0)),
        }
    }

    pub(super) fn get_cluster_map(&self) -> &Arc<ClusterMap> {
        &self.cluster_map
    }

    pub(super) fn take_cluster_map_update(&mut self) -> Option<Arc<ClusterMap>> {
        std::mem::take(&mut self.has_map_update).then(|| self.cluster_map.clone())
    }

    pub(super) fn take_route_change(&mut self) -> bool {
        std::mem::take(&mut self.has_route_changed)
    }

    pub(super) fn update_cluster_map(&mut self, map: Arc<ClusterMap>) {
        let current = &self.cluster_map;
        let is_newer = if self.is_map_received {
            map.get_rank() > current.get_rank()
        } else {
            map.get_rank() >= current.get_rank()
        };
        self.has_seen_earlier_map = !is_newer && !self.is_map_received;
        if is_newer {
            if (&map.shards, &map.metadata_group) != (&current.shards, &current.metadata_group) {
                (self.placement_rank, self.has_unsent_placements) = (map.get_rank(), true);
                self.has_route_changed = true;
            }
            self.cluster_map = map;
            (self.is_map_received, self.has_map_update) = (true, true);
            self.next_link_check = Some(MonotonicTime(0));
        }
    }

    /// The configured map has no token hashes, so a node's copy of the same version replaces it.
    fn get_known_version(&self) -> u64 {
        self.cluster_map.version.saturating_sub(u64::from(!self.is_map_received))
    }

    /// Returns the connection to `node` on the lane of `group`.
    pub(super) fn find_node(&mut self, group: GroupId, node: NodeId) -> Option<Destination> {
        let lane = self.use_lane(group);
        let link = self.links.get(&(lane, node)).filter(|link| link.is_established)?;
        Some(Destination { connection: link.connection?, node, term: Term(0) })
    }

    pub(super) fn find_leader(
        &mut self,
        now: MonotonicTime,
        group: GroupId,
    ) -> Option<Destination> {
        self.use_lane(group);
        let &mut Route { term, node, .. } = self.routes.entry(group).or_default();
        let destination = node.and_then(|node| self.find_node(group, node));
        let route = self.routes.entry(group).or_default();
        if let Some(destination) = destination {
            route.fallback_time = None;
            return Some(Destination { term, ..destination });
        }
        if now >= *route.fallback_time.get_or_insert(now + ROUTE_RETRY_INTERVAL) {
            self.select_next_replica(group);
        }
        None
    }

    fn use_lane(&mut self, group: GroupId) -> LaneId {
        let lane = self.cluster_map.get_lane(group);
        if self.lanes.insert(lane) {
            self.next_link_check = Some(MonotonicTime(0));
        }
        lane
    }

    /// Presumes that another connected replica leads. If it does not, its refusal names the leader.
    fn select_next_replica(&mut self, group: GroupId) {
        let lane = self.cluster_map.get_lane(group);
        let Some(placement) = self.cluster_map.get_placement(group) else { return };
        let route = self.routes.entry(group).or_default();
        let candidates: Vec<_> = (placement.replicas.iter())
            .filter(|node| Some(**node) != route.node)
            .filter(|node| self.links.get(&(lane, **node)).is_some_and(|link| link.is_established))
            .collect();
        if let Some(index) = route.fallback_count.checked_rem(candidates.len()) {
            route.node = Some(*candidates[index]);
            route.fallback_count += 1;
            route.fallback_time = None;
            self.has_route_changed = true;
        }
    }

    /// Returns whether another node than `destination` was announced as the leader of its term.
    fn is_guess(&self, group: GroupId, destination: Destination) -> bool {
        self.routes.get(&group).is_some_and(|route| {
            route.term == destination.term
                && route.announced_node.is_some_and(|node| node != destination.node)
        })
    }

    /// Returns how long a request waits for `destination`. An announced leader can be delaying the
    /// request on purpose, and its successor would announce itself, so that wait is long.
    pub(super) fn get_attempt_timeout(&self, group: GroupId, destination: Destination) -> Duration {
        let is_guess = self.is_guess(group, destination);
        let find_link = || self.links.get(&(self.cluster_map.get_lane(group), destination.node));
        is_guess.then(find_link).flatten().map_or(ATTEMPT_TIMEOUT, |link| {
            (link.handshake_time * UNANNOUNCED_TIMEOUT_FACTOR)
                .clamp(ROUTE_RETRY_INTERVAL, ATTEMPT_TIMEOUT)
        })
    }

    pub(super) fn set_time(&mut self, now: MonotonicTime) {
        self.now = now;
    }

    /// Records that the leader of `group` has committed a request.
    pub(super) fn record_commit(&mut self, group: GroupId, now: MonotonicTime) {
        self.routes.entry(group).or_default().trusted_until = now + ATTEMPT_TIMEOUT / 3;
    }

    /// Learns from a request to `destination` that failed with `error`, or timed out if `None`.
    pub(super) fn report_failure(
        &mut self,
        group: GroupId,
        destination: Destination,
        error: Option<&Error>,
    ) {
        let route = self.routes.entry(group).or_default();
        if (route.node, route.term) != (Some(destination.node), destination.term) {
            return;
        }
        match error {
            Some(Error::NotLeader { leader: Some(leader), .. }) => {
                route.node = Some(*leader);
                self.has_route_changed = true;
            }
            None if self.now < route.trusted_until => {}
            Some(Error::NotLeader { leader: None, .. }) | None => self.select_next_replica(group),
            Some(_) => {}
        }
    }

    /// Learns from an operation that reached its deadline before `destination` answered. If every
    /// operation's timeout is below the attempt's, nothing else moves the route from a frozen node.
    pub(super) fn report_expiry(&mut self, group: GroupId, destination: Destination) {
        if self.is_guess(group, destination) {
            self.report_failure(group, destination, None);
        }
    }

    /// Returns why `node` is not connected on the lane of `group`, unless the first attempt is
    /// still in progress.
    pub(super) fn get_link_failure(&self, group: GroupId, node: NodeId) -> Option<&str> {
        let link = self.links.get(&(self.cluster_map.get_lane(group), node))?;
        link.failure.as_deref()
    }

    /// Returns the error of an operation on `group` that has reached its deadline.
    pub(super) fn describe_timeout(&self, group: GroupId, last_error: Option<Error>) -> Error {
        let failure = match last_error {
            None | Some(Error::NotLeader { .. }) => "did not answer",
            Some(_) => "could not complete the request",
        };
        let mut causes = match last_error {
            Some(Error::NotLeader { .. }) => vec!["no replica reports a reachable leader".into()],
            Some(error @ Error::ArchiveUnavailable(_)) => return error,
            Some(Error::Unavailable(cause) | Error::OutcomeUnknown(cause)) => vec![cause],
            Some(error) => return error,
            None => Vec::new(),
        };
        let replicas = self.cluster_map.get_placement(group).map(|placement| &placement.replicas);
        causes.extend(replicas.into_iter().flatten().filter_map(|node| {
            Some(format!("no connection to {node} ({})", self.get_link_failure(group, *node)?))
        }));
        if self.has_seen_earlier_map {
            causes.push(
                "the log nodes have an earlier cluster map than this client's cluster-map.json. If their \
                 disks were put back on purpose, follow \"After a rewind\" in docs/operations.md"
                    .into(),
            );
        }
        let group = match group {
            GroupId::METADATA => "the metadata group".into(),
            shard => format!("shard {shard}"),
        };
        causes.insert(0, format!("{group} {failure} before the timeout"));
        Error::Unavailable(causes.join("; "))
    }

    /// Replaces a map update by the message that it stands for, and returns other events unchanged.
    pub(super) fn decode_event(&mut self, event: Event, network: &mut dyn Network) -> Event {
        let Event::Message { connection, peer, message: Message::MapUpdate(update) } = event else {
            return event;
        };
        let link = self.links.values_mut().find(|link| link.connection == Some(connection));
        match link.and_then(|link| link.received_map.decode_update(connection, *update)) {
            Some(message) => Event::Message { connection, peer, message },
            None => {
                network.close(connection);
                Event::Disconnected {
                    connection,
                    reason: format!("{peer} sent an invalid map update"),
                }
            }
        }
    }

    pub(super) fn handle_event(
        &mut self,
        now: MonotonicTime,
        event: Event,
        network: &mut dyn Network,
    ) {
        let (Event::Connected { connection, .. }
        | Event::Message { connection, .. }
        | Event::Disconnected { connection, .. }) = event;
        let known_version = self.get_known_version();
        let Some(link) = self.links.values_mut().find(|link| link.connection == Some(connection))
        else {
            return;
        };
        // A route change visits every request and subscription, and most maps change no route.
        self.has_route_changed |=
            !matches!(event, Event::Message { message: Message::ClusterMap(_), .. });
        match event {
            Event::Connected { .. } => {
                link.is_established = true;
                link.handshake_time = now.duration_since(link.dialed_at);
                if let Some(token) = &self.token {
                    network.send(connection, &Message::Authenticate(token.clone()));
                }
                link.send_placements(network, &self.cluster_map, self.placement_rank);
                if link.target.lane == self.cluster_map.get_lane(GroupId::METADATA) {
                    network.send(connection, &Message::WatchClusterMap { known_version });
                }
            }
            Event::Message { message, peer, .. } => {
                (link.failure, link.reconnect_delay) = (None, MIN_RECONNECT_DELAY);
                match message {
                    Message::Leaders(leaders) => self.handle_leaders(peer, leaders),
                    Message::ClusterMap(map) => self.update_cluster_map(map),
                    Message::WatchClusterMap { .. } if self.is_map_received => {
                        network.send(connection, &Message::ClusterMap(self.cluster_map.clone()));
                    }
                    _ => {}
                }
            }
            Event::Disconnected { reason, .. } => {
                (link.connection, link.is_established, link.failure) = (None, false, Some(reason));
                link.reconnect_time = now + link.reconnect_delay;
                link.reconnect_delay = MAX_RECONNECT_DELAY.min(link.reconnect_delay * 2);
                self.next_link_check = Some(now);
            }
        }
    }

    fn handle_leaders(&mut self, peer: NodeId, leaders: Vec<(GroupId, Term, NodeId)>) {
        for (group, term, leader) in leaders {
            let route = self.routes.entry(group).or_default();
            if term > route.term || term == route.term && leader == peer {
                (route.term, route.node, route.fallback_time) = (term, Some(leader), None);
                route.announced_node = Some(leader);
            }
        }
    }

    /// Call before any request is sent, so that a changed map precedes it on each connection.
    pub(super) fn send_changed_placements(&mut self, network: &mut dyn Network) {
        if std::mem::take(&mut self.has_unsent_placements) {
            for link in self.links.values() {
                link.send_placements(network, &self.cluster_map, self.placement_rank);
            }
        }
    }

    /// Opens and closes connections to follow the map. Returns the time of the next call.
    pub(super) fn poll(
        &mut self,
        now: MonotonicTime,
        network: &mut dyn Network,
    ) -> Option<MonotonicTime> {
        if self.next_link_check.is_some_and(|time| time <= now) {
            self.update_links(network);
            self.next_link_check = None;
            for link in self.links.values_mut().filter(|link| link.connection.is_none()) {
                if now >= link.reconnect_time {
                    (link.connection, link.dialed_at) = (Some(network.connect(&link.target)), now);
                } else {
                    self.next_link_check =
                        select_earliest(self.next_link_check, Some(link.reconnect_time));
                }
            }
        }
        if self.has_route_changed { Some(now) } else { self.next_link_check }
    }

    fn update_links(&mut self, network: &mut dyn Network) {
        self.links.retain(|(_, node), link| {
            let info = self.cluster_map.nodes.get(node);
            let is_current = info.is_some_and(|info| info.address == link.target.address);
            if let Some(connection) = link.connection.filter(|_| !is_current) {
                network.close(connection);
                self.has_route_changed = true;
            }
            is_current
        });
        for &lane in &self.lanes {
            for (node, info) in self.cluster_map.list_nodes(Role::Log) {
                self.links.entry((lane, node)).or_insert_with(|| Link {
                    target: Target { node, address: info.address.clone(), lane },
                    connection: None,
                    is_established: false,
                    dialed_at: MonotonicTime(0),
                    handshake_time: Duration::ZERO,
                    reconnect_time: MonotonicTime(0),
                    reconnect_delay: MIN_RECONNECT_DELAY,
                    failure: None,
                    received_map: MapBase::default(),
                });
            }
        }
    }
}
