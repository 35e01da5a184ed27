//! Routes each event to a replica, a transfer or the lane itself, after checking the peer's role.
//!
//! Only log nodes replicate, and only agents send steps. Any other use closes the connection.
//! A removed log node is heard only in a group in which it still votes, and is told to delete its replicas.

use tailfold_consensus::answer_for_absent_replica;
use tailfold_protocol::{
    ConnectionId, Error, GroupId, NodeId, RequestId, Role,
    access::{Action, Scope},
    backup::BackupRequest,
    machine::Network,
    message::{Message, Request, Response},
    replication::{GroupMessage, LaneStatus, ReplicationMessage},
};
use tailfold_service::{Requester, Session};

use super::{
    Lane,
    hosting::{is_initial_group, shows_past_election},
};
use crate::replica::Replica;

/// A peer that sends requests and leaves this much of their responses unread is disconnected.
const MAX_UNREAD_RESPONSE_BYTES: usize = 128 << 20;

/// Returns whether `replica` handles `message` of the removed node `peer`.
fn admits_removed_node(replica: Option<&Replica>, peer: NodeId, message: &GroupMessage) -> bool {
    let voters = replica.into_iter().flat_map(|replica| replica.get_raft().list_electorate());
    match message {
        GroupMessage::Join { .. } => true,
        GroupMessage::Report { .. } | GroupMessage::RevokeTokens { .. } => false,
        _ => voters.map(|voter| voter.get_node()).any(|node| node == peer),
    }
}

impl Lane {
    pub(super) fn handle_inbound_connection(
        &mut self,
        network: &mut dyn Network,
        connection: ConnectionId,
        peer: NodeId,
    ) {
        self.state.sessions.insert_connection(connection, peer, None);
        if peer.role != Role::Log {
            let leaders = self.replicas.iter().filter_map(|(group, replica)| {
                let raft = replica.get_raft();
                Some((*group, raft.get_term(), raft.get_leader()?))
            });
            network.send(connection, &Message::Leaders(leaders.collect()));
        }
    }

    pub(super) fn handle_disconnection(
        &mut self,
        network: &mut dyn Network,
        connection: ConnectionId,
    ) {
        self.state.sessions.remove_connection(connection);
        self.versions.record_disconnection(connection);
        self.exports.remove_export(connection);
        self.fetcher.handle_disconnection(connection);
        self.blobs.fetcher.handle_disconnection(self.state.info.now.monotonic, connection);
        let peer = self.state.peers.handle_disconnection(connection);
        for replica in self.replicas.values_mut() {
            match peer {
                Some(peer) => replica.handle_peer_disconnection(peer),
                None => replica
                    .call_service(&mut self.state.lend_io(network), |service, context| {
                        service.handle_disconnection(context, connection)
                    }),
            }
        }
    }

    fn close_connection(&mut self, network: &mut dyn Network, session: Session, reason: &str) {
        tracing::warn!(peer = %session.peer, reason, "closing a connection");
        network.close(session.connection);
        self.handle_disconnection(network, session.connection);
    }

    pub(super) fn close_refused_connections(&mut self, network: &mut dyn Network) {
        for connection in self.versions.take_refused_connections(
            self.state.info.now.monotonic,
            network,
            &self.state.info.map,
        ) {
            network.close(connection);
            self.handle_disconnection(network, connection);
        }
    }

    pub(super) fn route_message(
        &mut self,
        network: &mut dyn Network,
        connection: ConnectionId,
        peer: NodeId,
        message: Message,
    ) {
        let message = match message {
            Message::MapUpdate(update) if peer.role == Role::Log => {
                match self.state.sessions.decode_map_update(network, connection, *update) {
                    Some(message @ Message::ClusterMap(_)) => message,
                    _ => {
                        let session = Session { connection, peer, token_hash: None };
                        return self.close_connection(
                            network,
                            session,
                            "its map update is invalid",
                        );
                    }
                }
            }
            message => message,
        };
        let is_newer_map = matches!(&message, Message::ClusterMap(map) if map.active_version > self.state.info.map.active_version);
        if let Some(error) = self.versions.find_refusal(&self.state.info.map, connection)
            && !is_newer_map
        {
            if let Message::Request { id, .. } = message {
                network.send(connection, &Message::Response { id, result: Err(error) });
            }
            return;
        }
        let sessions = &mut self.state.sessions;
        let session = sessions.get_session(connection);
        let session = session.unwrap_or(Session { connection, peer, token_hash: None });
        let is_removed = self.state.info.map.removed_nodes.contains(&peer);
        match (message, peer.role) {
            (Message::ClusterMap(_), _) if is_removed => {}
            (Message::Agent { .. }, _) if is_removed => {
                self.close_connection(network, session, "the node was removed");
            }
            (Message::Replication(message), Role::Log) => {
                self.route_replication_message(network, session, message);
            }
            (message @ Message::Agent { shard, .. }, Role::Agent) => {
                self.deliver_to_service(network, shard, session, message);
            }
            (Message::Request { id, group, request }, _) => {
                self.route_request(network, session, id, group, request);
            }
            (Message::Response { id, result }, _) => match sessions.get_owner(connection) {
                Some(group) => self.deliver_to_service(
                    network,
                    group,
                    session,
                    Message::Response { id, result },
                ),
                None => self.blobs.fetcher.handle_response(
                    &self.state.info,
                    network,
                    connection,
                    result,
                ),
            },
            (Message::Authenticate(token), _) => {
                sessions.set_token_hash(connection, token.compute_hash());
            }
            (Message::WatchClusterMap { known_version }, _) => {
                sessions.watch_map(network, connection, known_version, &self.state.info.map);
            }
            (Message::KnownPlacements(placements), _) => {
                sessions.set_known_placements(connection, placements);
            }
            (Message::ClusterMap(map), Role::Log) => {
                let own_map = &self.state.info.map;
                // Links compare only versions, so that peer would never be sent this map.
                if map.version > own_map.version && map.get_rank() < own_map.get_rank() {
                    network.send(connection, &Message::ClusterMap(own_map.clone()));
                }
                self.state.info.node.publish_map(&map);
            }
            (Message::ClusterMap(map), _) if sessions.take_map_request(connection) => {
                self.state.info.node.publish_map(&map);
            }
            _ => self.close_connection(network, session, "its role does not permit the message"),
        }
    }

    pub(super) fn deliver_to_service(
        &mut self,
        network: &mut dyn Network,
        group: GroupId,
        session: Session,
        message: Message,
    ) {
        if let Some(replica) = self.replicas.get_mut(&group) {
            replica.call_service(&mut self.state.lend_io(network), |service, context| {
                service.handle_message(context, session, message)
            });
        }
    }

    fn route_replication_message(
        &mut self,
        network: &mut dyn Network,
        session @ Session { connection, peer, .. }: Session,
        message: ReplicationMessage,
    ) {
        let lane = &mut self.state;
        let is_removed = lane.info.map.removed_nodes.contains(&peer);
        match message {
            ReplicationMessage::Batch { mut health, is_link_needed, messages, probe } => {
                if is_removed {
                    health.time_floor = Default::default();
                }
                let (source, now) = ((peer, connection), lane.info.now.monotonic);
                if lane.peers.handle_batch(network, source, now, (health, probe), is_link_needed) {
                    lane.sessions.remove_connection(connection);
                }
                if lane.peers.record_connection(peer, connection) {
                    self.replicas
                        .values_mut()
                        .for_each(|replica| replica.handle_peer_connection(peer));
                }
                for (group, message) in messages {
                    let replica = self.replicas.get_mut(&group);
                    let notice = replica.and_then(|own| own.build_abandonment_notice(&message));
                    if let Some(notice) = notice {
                        self.state.peers.queue_message(peer, group, notice);
                    }
                    let replica = self.replicas.get(&group);
                    if !is_removed || admits_removed_node(replica, peer, &message) {
                        self.route_group_message(network, peer, group, message);
                    }
                }
            }
            ReplicationMessage::Transfer(message) => match self.fetcher.find_group(connection) {
                Some(group) => {
                    let replica =
                        self.replicas.get_mut(&group).expect("a removal cancels the fetch");
                    self.fetcher.handle_reply(&lane.info, connection, replica, message);
                }
                None if is_removed => {
                    self.close_connection(network, session, "the node was removed")
                }
                None => self.exports.handle_request(
                    lane.info.now.monotonic,
                    &mut lane.peers,
                    network,
                    &mut self.replicas,
                    connection,
                    message,
                ),
            },
        }
    }

    fn route_group_message(
        &mut self,
        network: &mut dyn Network,
        peer: NodeId,
        group: GroupId,
        message: GroupMessage,
    ) {
        let lane = &mut self.state;
        match (self.replicas.get_mut(&group), message) {
            (_, GroupMessage::Report { subject, report }) => {
                self.controller.handle_report(lane.info.now.monotonic, subject, report);
            }
            (_, GroupMessage::RevokeTokens { token_hashes }) => {
                self.revoke_tokens(network, &token_hashes)
            }
            (Some(replica), GroupMessage::Removed { membership, epoch_times }) => {
                if replica.handle_removal(&lane.info, &membership, epoch_times) {
                    self.remove_replica(network, group, membership);
                }
            }
            (Some(replica), message) => {
                replica.check_later_override(&lane.info);
                replica.handle_peer_message(&lane.info, &mut lane.peers, peer, message)
            }
            // A first election needs every node, so a past one shows that this is not the node's first start.
            (None, message) if lane.info.node.is_awaiting_cluster() => {
                if is_initial_group(&lane.info, group) && shows_past_election(&message) {
                    lane.info.node.set_awaiting_cluster(false);
                }
            }
            (None, message) => {
                let reply = answer_for_absent_replica(&self.hosting.get_tombstone(group), message);
                reply.into_iter().for_each(|reply| lane.peers.queue_message(peer, group, reply));
            }
        }
    }

    fn route_request(
        &mut self,
        network: &mut dyn Network,
        session: Session,
        id: RequestId,
        group: GroupId,
        request: Request,
    ) {
        if network.get_queued_bytes(session.connection) > MAX_UNREAD_RESPONSE_BYTES {
            return self.close_connection(network, session, "it does not read its responses");
        }
        let result = match request {
            Request::GetLaneStatus => {
                let authorization = session.authorize_action(
                    &self.state.info.map,
                    Action::Describe,
                    Scope::Cluster,
                );
                authorization.map(|()| Response::LaneStatus(self.build_lane_status(network)))
            }
            Request::ReadBlob { digest, offset, length } => {
                let lane = &self.state.info;
                if session.peer.role == Role::Log
                    && !lane.map.removed_nodes.contains(&session.peer)
                    && lane.is_assigned(GroupId::METADATA)
                {
                    let requester = Requester { connection: session.connection, id };
                    return self.blobs.start_read(lane, requester, digest, (offset, length));
                }
                Err(Error::PermissionDenied(
                    "only log nodes read blobs, from the metadata lane".into(),
                ))
            }
            Request::ForceConfirm => {
                let replica = self.find_replica_to_override(session, group);
                replica.and_then(Replica::force_confirmation).map(|()| Response::Done)
            }
            Request::ForceSoleVoter if self.lacks_clients_map(session, group) => {
                let replica = self.find_replica_to_override(session, group);
                replica.and_then(Replica::override_later_voters).map(|()| Response::Done)
            }
            Request::ForceSoleVoter => {
                let replica = self.find_replica_to_override(session, group);
                replica.and_then(Replica::force_sole_voter).map(|()| Response::Done)
            }
            _ if self.lacks_clients_map(session, group) => {
                Err(Error::NotLeader { group, leader: None })
            }
            Request::Backup(request) => self.route_backup_request(session, group, request),
            request if let Some(replica) = self.replicas.get_mut(&group) => {
                if session.peer != self.state.info.get_node_id() {
                    replica.record_external_request();
                }
                replica.check_later_override(&self.state.info);
                let message = Message::Request { id, group, request };
                return self.deliver_to_service(network, group, session, message);
            }
            _ => Err(self.explain_absent_replica(group)),
        };
        network.send(session.connection, &Message::Response { id, result });
    }

    /// Returns whether this node is the sole voter of `group`, and only the client knows of other
    /// replicas. No quorum would reveal that those have a later history.
    fn lacks_clients_map(&self, session: Session, group: GroupId) -> bool {
        self.state.sessions.knows_later_peer(session.connection, &self.state.info.map, group)
            && self.replicas.get(&group).is_some_and(|own| own.get_raft().is_sole_voter_node())
    }

    fn route_backup_request(
        &mut self,
        session: Session,
        group: GroupId,
        request: BackupRequest,
    ) -> Result<Response, Error> {
        let action = match request {
            BackupRequest::GetStatus | BackupRequest::Upload { .. } => Action::Describe,
            BackupRequest::Verify { .. } => Action::Administer,
        };
        session.authorize_action(&self.state.info.map, action, Scope::Cluster)?;
        let Some(replica) = self.replicas.get_mut(&group) else {
            return Err(self.explain_absent_replica(group));
        };
        Ok(Response::Backup(
            replica.handle_backup_request(&self.state.info, request)?.map(Box::new),
        ))
    }

    fn explain_absent_replica(&self, group: GroupId) -> Error {
        let lane = &self.state;
        if !lane.info.is_assigned(group) {
            return Error::InvalidRequest(format!(
                "lane {} does not serve group {group}",
                lane.info.id
            ));
        }
        let mut nodes = lane.info.get_placement(group).iter().copied();
        Error::NotLeader { group, leader: nodes.find(|node| *node != lane.info.get_node_id()) }
    }

    fn find_replica_to_override(
        &mut self,
        session: Session,
        group: GroupId,
    ) -> Result<&mut Replica, Error> {
        session.authorize_action(&self.state.info.map, Action::Administer, Scope::Cluster)?;
        let name = || format!("a replica of group {group} on {}", self.state.info.get_node_id());
        self.replicas.get_mut(&group).ok_or_else(|| Error::NotFound(name()))
    }

    /// Describes this lane's replicas without consulting any peer.
    pub fn build_lane_status(&mut self, network: &dyn Network) -> LaneStatus {
        let connections =
            self.state.peers.list_links().chain(self.state.sessions.list_log_node_connections());
        LaneStatus {
            queued_bytes: connections.map(|id| network.get_queued_bytes(id) as u64).sum::<u64>()
                + self.blobs.fetcher.count_remaining_bytes(),
            has_failed_data_disk: self.has_failed_data_disk()
                || self.replicas.values().any(Replica::has_stalled_store),
            degradations: self.state.peers.monitor.list_degradations(),
            versions: self.versions.build_status(),
            available_disk_bytes: self.state.info.node.get_available_bytes(),
            is_disk_full: self.state.info.node.is_disk_full(),
            replicas: self
                .replicas
                .values_mut()
                .map(|replica| replica.build_status(&self.state.info, &self.state.peers))
                .collect(),
        }
    }
}
