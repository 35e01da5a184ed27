//! Authorization of requests and delivery of their responses, for every service.

use std::sync::Arc;

use tailfold_protocol::{
    AppId, ConnectionId, Error, RequestId, Role, Timestamp,
    access::{Action, Grant, Scope},
    author::Author,
    cluster::ClusterMap,
    message::{Message, Response},
    shard::ShardResponse,
};

use crate::{Context, Session};

/// The destination of a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Requester {
    pub connection: ConnectionId,
    pub id: RequestId,
}

impl Requester {
    pub const MIN: Self = Self { connection: ConnectionId(0), id: RequestId(0) };

    pub fn send_result(self, context: &mut Context<'_>, result: Result<Response, Error>) {
        context.network.send(self.connection, &Message::Response { id: self.id, result });
    }

    pub fn send_shard_result(
        self,
        context: &mut Context<'_>,
        result: Result<ShardResponse, Error>,
    ) {
        self.send_result(context, result.map(Response::Shard));
    }

    pub fn send_error(self, context: &mut Context<'_>, error: Error) {
        self.send_result(context, Err(error));
    }
}

impl Context<'_> {
    pub fn build_not_leader_error(&self) -> Error {
        let leader = self.consensus.get_leader().filter(|leader| *leader != self.node);
        Error::NotLeader { group: self.group, leader }
    }

    /// Returns the error for a command that was proposed and not applied in this leadership.
    pub fn build_lost_leadership_error(&self) -> Error {
        Error::OutcomeUnknown(format!("{} stopped leading group {}", self.node, self.group))
    }
}

impl Session {
    /// Returns the grant of a client's token, or `None` for a node.
    pub fn find_grant<'a>(&self, map: &'a ClusterMap) -> Result<Option<&'a Grant>, Error> {
        if map.removed_nodes.contains(&self.peer) {
            return Err(Error::PermissionDenied(format!(
                "{} was removed from the cluster",
                self.peer
            )));
        } else if self.peer.role != Role::Client {
            return Ok(None);
        }
        map.find_grant(&self.token_hash.ok_or(Error::Unauthenticated)?).map(Some)
    }

    /// Returns a client's token, or `None` for a node or an unknown token.
    pub fn find_author(&self, map: &ClusterMap) -> Option<Author> {
        Some(Author::new(&self.token_hash?, &self.find_grant(map).ok()??.name))
    }

    /// Like [`Self::find_grant`], and fails if the token has expired at `time`. The metadata group
    /// removes an expired token, but it can be unavailable.
    pub fn find_valid_grant<'a>(
        &self,
        map: &'a ClusterMap,
        time: Timestamp,
    ) -> Result<Option<&'a Grant>, Error> {
        match self.find_grant(map)? {
            Some(grant) if grant.has_expired(time) => Err(Error::Unauthenticated),
            grant => Ok(grant),
        }
    }

    /// Returns `map` without its tokens unless the peer checks or administers them, and without
    /// what is outside the scope of the peer's token.
    pub fn filter_map(&self, map: &Arc<ClusterMap>) -> Arc<ClusterMap> {
        let administers = self.authorize_action(map, Action::Administer, Scope::Cluster).is_ok();
        if administers || self.peer.role == Role::Log {
            return map.clone();
        }
        let mut filtered = map.clone_without_tokens();
        if let Ok(Some(grant)) = self.find_grant(map) {
            filtered.restrict_to_scope(grant);
            filtered.legal_holds.holds = map.list_legal_holds(grant);
        }
        Arc::new(filtered)
    }

    /// A gateway checks its callers' tokens itself. Agents and log nodes may only read.
    pub fn authorize_action(
        &self,
        map: &ClusterMap,
        action: Action,
        scope: Scope<'_>,
    ) -> Result<(), Error> {
        match self.find_grant(map)? {
            Some(grant) => grant.authorize_action(action, scope),
            None if self.peer.role == Role::Gateway => Ok(()),
            None if !matches!(action, Action::Append | Action::Deploy | Action::Administer) => {
                Ok(())
            }
            None => Err(Error::PermissionDenied(format!(
                "the certificate of {} does not permit {action:?}",
                self.peer
            ))),
        }
    }

    pub fn authorize_workloads(
        &self,
        map: &ClusterMap,
        action: Action,
        app: AppId,
        key_prefix: &str,
    ) -> Result<(), Error> {
        let app = get_application_name(map, app)?;
        self.authorize_action(map, action, Scope::Workloads { app, key_prefix })
    }
}

/// A client can know a newer map than this node, so an unknown id is a retryable error.
pub fn get_application_name(map: &ClusterMap, app: AppId) -> Result<&str, Error> {
    let application = map.applications.get(app.0 as usize).ok_or_else(|| {
        Error::Unavailable(format!("application id {app} is not in map version {}", map.version))
    })?;
    Ok(&application.name)
}
