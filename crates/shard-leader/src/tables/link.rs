//! A connection to the metadata group that stays open, because tables can change every second.

use tailfold_protocol::{
    ConnectionId, Error, GroupId, MonotonicTime, NodeId, RequestId, Role,
    message::{Message, Request, Response},
    metadata::{MetadataRequest, MetadataResponse},
};
use tailfold_service::Context;

use crate::configuration::{FETCH_TIMEOUT, RETRY_INTERVAL};

/// Has one request in flight.
#[derive(Default)]
pub(super) struct MetadataLink {
    connection: Option<(ConnectionId, NodeId)>,
    is_waiting: bool,
    /// The end of the request's timeout, or of the delay after a failure.
    deadline: MonotonicTime,
    leader_hint: Option<NodeId>,
    /// Whether the connection has followed a hint. Its own hint is ignored, because stale ones can form a cycle.
    is_hinted: bool,
    /// The node of the last connection without a hint. The next one is to another node.
    dialed_node: Option<NodeId>,
}

impl MetadataLink {
    pub fn get_deadline(&self) -> MonotonicTime {
        self.deadline
    }

    pub fn is_own_connection(&self, connection: ConnectionId) -> bool {
        self.connection.is_some_and(|(own, _)| own == connection)
    }

    /// Returns whether a request may be sent. Abandons one that has timed out, or whose node is silent.
    pub fn is_ready(&mut self, context: &mut Context<'_>) -> bool {
        let is_silent =
            self.connection.is_some_and(|(_, node)| !context.consensus.is_node_reachable(node));
        if self.is_waiting && (is_silent || context.now.monotonic >= self.deadline) {
            self.close_connection(context);
        }
        context.now.monotonic >= self.deadline
    }

    pub fn send_request(&mut self, context: &mut Context<'_>, request: MetadataRequest) {
        self.deadline = context.now.monotonic + FETCH_TIMEOUT;
        self.connection = self.connection.or_else(|| self.dial_node(context));
        if let Some((connection, _)) = self.connection {
            let (id, group, request) =
                (RequestId(0), GroupId::METADATA, Request::Metadata(request));
            context.network.send(connection, &Message::Request { id, group, request });
            self.is_waiting = true;
        }
    }

    /// Tries every log node in turn. One without a replica refuses at once.
    fn dial_node(&mut self, context: &mut Context<'_>) -> Option<(ConnectionId, NodeId)> {
        let map = context.cluster_map;
        let first =
            map.metadata_group.replicas.first().copied().filter(|_| self.dialed_node.is_none());
        let nodes = map.list_nodes(Role::Log).map(|(node, _)| node);
        let next = nodes.min_by_key(|node| (Some(*node) <= self.dialed_node, *node));
        self.is_hinted = self.leader_hint.is_some();
        let node = match self.leader_hint.take() {
            Some(node) => node,
            None => *self.dialed_node.insert(first.or(next)?),
        };
        Some((
            context.network.connect(&map.get_target(node, map.get_lane(GroupId::METADATA))?),
            node,
        ))
    }

    /// Returns a successful response, with the node that has sent it.
    pub fn handle_response(
        &mut self,
        context: &mut Context<'_>,
        result: Result<Response, Error>,
    ) -> Option<(NodeId, MetadataResponse)> {
        match result {
            Ok(Response::Metadata(response)) => {
                (self.is_waiting, self.deadline) = (false, context.now.monotonic);
                return Some((self.connection?.1, response));
            }
            Err(Error::NotLeader { leader, .. }) => {
                self.leader_hint = leader.filter(|_| !self.is_hinted)
            }
            unexpected => tracing::debug!(?unexpected, "a request about tables failed"),
        }
        self.close_connection(context);
        None
    }

    pub fn close_connection(&mut self, context: &mut Context<'_>) {
        self.connection
            .take()
            .into_iter()
            .for_each(|(connection, _)| context.network.close(connection));
        (self.is_waiting, self.deadline) = (false, context.now.monotonic + RETRY_INTERVAL);
    }
}
