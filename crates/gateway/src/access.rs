//! Authenticates bearer tokens. The checks of roles and scopes are those of the log nodes.

use std::{sync::Arc, time::Duration};

use axum::{
    extract::FromRequestParts,
    http::{header::AUTHORIZATION, request::Parts},
};
use tailfold_audit::Auditor;
use tailfold_fair_limit::{FairPermit, Requester};
use tailfold_protocol::{
    AppId, Digest, Error,
    access::{Action, Grant, Scope, Token},
    cluster::ClusterMap,
};
use tokio::time::timeout;

use crate::{
    connection_activity::ConnectionActivity, error::ApiError, extract::WorkloadPath, node::Gateway,
};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(5);
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);

/// An authenticated request. It is the handlers' only way to reach the gateway.
pub(crate) struct Caller {
    pub gateway: Arc<Gateway>,
    pub grant: Grant,
    token_hash: Digest,
    _request_permit: FairPermit,
    _connection: Option<Arc<ConnectionActivity>>,
}

impl FromRequestParts<Arc<Gateway>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(
        parts: &mut Parts,
        gateway: &Arc<Gateway>,
    ) -> Result<Self, ApiError> {
        let token_hash = parse_token(parts).ok_or(Error::Unauthenticated)?.compute_hash();
        let mut map = gateway.client.get_cluster_map();
        if !map.tokens.contains_key(&token_hash) {
            map = Box::pin(refresh_map(gateway)).await?;
        }
        let grant = map.find_grant(&token_hash)?.clone();
        // The metadata group removes an expired token, but it can be unavailable.
        if grant.has_expired(tailfold_transport::Clock::read_system_time()) {
            return Err(Error::Unauthenticated.into());
        }
        let permit = gateway
            .limits
            .requests
            .create_permit(Requester::from_grant(&grant, &map))
            .try_acquire(1)?;
        let connection = parts.extensions.get().and_then(ConnectionActivity::begin_request);
        Ok(Self {
            gateway: gateway.clone(),
            grant,
            token_hash,
            _request_permit: permit,
            _connection: connection,
        })
    }
}

fn parse_token(parts: &Parts) -> Option<Token> {
    let (scheme, token) = parts.headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then(|| Token(token.trim().to_owned()))
}

/// Returns a map with every token created so far, or the cached map if the metadata group is down.
pub(crate) async fn refresh_map(gateway: &Gateway) -> Result<Arc<ClusterMap>, Error> {
    let client = gateway.client.with_timeout(REFRESH_TIMEOUT);
    timeout(STARTUP_TIMEOUT, client.wait_for_cluster_map(0)).await.map_err(|_| {
        Error::Unavailable("the gateway cannot check tokens until it reaches a log node".into())
    })?;
    gateway.map_refresh.run_shared(async { drop(client.fetch_cluster_map().await) }).await;
    Ok(client.get_cluster_map())
}

impl Caller {
    pub(crate) fn authorize_cluster(&self, action: Action) -> Result<(), Error> {
        self.grant.authorize_action(action, Scope::Cluster)
    }

    /// Authorizes before the lookup, so that a refusal does not reveal whether `app` exists.
    pub(crate) async fn authorize_prefix(
        &self,
        action: Action,
        app: &str,
        key_prefix: &str,
    ) -> Result<AppId, Error> {
        self.grant.authorize_action(action, Scope::Workloads { app, key_prefix })?;
        self.gateway.client.find_application(app).await
    }

    pub(crate) async fn authorize_workload(
        &self,
        action: Action,
        path: &WorkloadPath,
    ) -> Result<AppId, Error> {
        self.authorize_prefix(action, &path.app, &path.key).await
    }

    pub(crate) fn get_auditor(&self) -> Auditor {
        self.gateway.auditor.with_token(self.grant.name.clone())
    }

    /// Returns the name that the administration log records.
    pub(crate) fn get_actor(&self) -> Option<String> {
        Some(self.grant.name.clone())
    }

    /// Waits until a stream must end: the token is revoked or the gateway stops.
    pub(crate) async fn wait_for_interruption(self) -> ApiError {
        let wait_for_revocation = async {
            let mut map = self.gateway.client.get_cluster_map();
            while map.tokens.contains_key(&self.token_hash) {
                map = self.gateway.client.wait_for_cluster_map(map.version).await;
            }
        };
        tokio::select! {
            () = wait_for_revocation => Error::Unauthenticated.into(),
            () = self.gateway.shutdown.clone().wait_until_set() => {
                Error::Unavailable("the gateway is stopping; reconnect to resume".into()).into()
            }
        }
    }
}
