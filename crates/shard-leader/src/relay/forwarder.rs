//! A follower's forwarding of deliveries whose sender cannot reach the shard's leader.
//!
//! The leader receives an ordinary delivery, so none is forwarded twice. The sender repeats a
//! delivery that gets no response.

use std::collections::BTreeMap;

use tailfold_protocol::{
    ConnectionId, Error, MonotonicTime, NodeId, RequestId, Role,
    message::{Message, Request, Response},
    relay::Delivery,
    shard::ShardRequest,
};
use tailfold_service::{Context, Requester, Session};

use super::{MAX_DELIVERY_TIMEOUT, MIN_DELIVERY_TIMEOUT, REACHABLE_TIMEOUT_FACTOR};

#[derive(Default)]
pub struct Forwarder {
    upstream: Option<(NodeId, ConnectionId)>,
    /// The sender and the start time of each delivery that has no response.
    pending: BTreeMap<RequestId, (Requester, MonotonicTime)>,
    last_request_id: RequestId,
}

impl Forwarder {
    pub fn forward_delivery(
        &mut self,
        context: &mut Context<'_>,
        session: Session,
        requester: Requester,
        delivery: Delivery,
    ) -> Result<(), Error> {
        // The leader sees only this node's identity. `find_grant` refuses a removed node.
        if session.peer.role != Role::Log {
            return Err(Error::PermissionDenied("only log nodes forward messages".into()));
        }
        session.find_grant(context.cluster_map)?;
        let (group, now) = (context.group, context.now.monotonic);
        let connection =
            self.connect_to_leader(context).ok_or(Error::NotLeader { group, leader: None })?;
        self.last_request_id = self.last_request_id + 1;
        let (id, request) =
            (self.last_request_id, Request::Shard(ShardRequest::DeliverMessages(delivery)));
        context.network.send(connection, &Message::Request { id, group, request });
        self.pending.insert(id, (requester, now));
        Ok(())
    }

    /// Fails the deliveries that wait for a former leader, because their senders see only this node.
    pub fn poll(&mut self, context: &mut Context<'_>) -> Option<MonotonicTime> {
        let (now, (leader, _)) = (context.now.monotonic, self.upstream?);
        let (_, started_at) = *self.pending.values().next()?;
        let is_replaced = context.consensus.get_leader() != Some(leader);
        if (is_replaced && now >= started_at + MIN_DELIVERY_TIMEOUT)
            || now >= started_at + MAX_DELIVERY_TIMEOUT * REACHABLE_TIMEOUT_FACTOR
        {
            self.close_connection(context);
        }
        Some(now + MIN_DELIVERY_TIMEOUT / 4)
    }

    /// Replaces a connection that is to a former leader.
    fn connect_to_leader(&mut self, context: &mut Context<'_>) -> Option<ConnectionId> {
        let leader = context.consensus.get_leader().filter(|leader| *leader != context.node)?;
        if self.upstream.is_some_and(|(node, _)| node != leader) {
            self.close_connection(context);
        }
        if self.upstream.is_none() {
            let map = context.cluster_map;
            let target = map.get_target(leader, map.get_lane(context.group))?;
            self.upstream = Some((leader, context.network.connect(&target)));
        }
        self.upstream.map(|(_, connection)| connection)
    }

    fn is_upstream(&self, connection: ConnectionId) -> bool {
        self.upstream.is_some_and(|(_, upstream)| upstream == connection)
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context<'_>,
        (connection, id): (ConnectionId, RequestId),
        result: Result<Response, Error>,
    ) {
        if self.is_upstream(connection)
            && let Some((requester, _)) = self.pending.remove(&id)
        {
            requester.send_result(context, result);
        }
    }

    pub fn handle_disconnection(&mut self, context: &mut Context<'_>, connection: ConnectionId) {
        if self.is_upstream(connection) {
            self.upstream = None;
            self.fail_pending(context);
        }
    }

    pub fn close_connection(&mut self, context: &mut Context<'_>) {
        if let Some((_, connection)) = self.upstream.take() {
            context.network.close(connection);
            self.fail_pending(context);
        }
    }

    /// An error that names no leader makes each sender try the next replica.
    fn fail_pending(&mut self, context: &mut Context<'_>) {
        for (requester, _) in std::mem::take(&mut self.pending).into_values() {
            requester.send_error(context, Error::NotLeader { group: context.group, leader: None });
        }
    }
}
