//! Authenticates bearer tokens. The checks of roles and scopes are those of the log nodes.

use std::{
    future::pending,
    sync::{Arc, Weak},
    time::Duration,
};

use axum::{
    extract::{FromRequestParts, MatchedPath},
    http::{HeaderValue, Method, header::AUTHORIZATION, request::Parts},
};
use tailfold_audit::Auditor;
use tailfold_client::{Client, core::DEFAULT_TIMEOUT};
use tailfold_fair_limit::{FairPermit, Requester};
use tailfold_protocol::{
    AppId, Digest, Error,
    access::{Action, Grant, Scope, Token},
    author::Author,
    cluster::ClusterMap,
};
use tailfold_transport::Clock;
use tokio::time::{sleep, timeout};

use crate::{
    access_log::name_operation, connection_activity::ConnectionActivity, error::ApiError,
    extract::WorkloadPath, node::Gateway,
};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(5);
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);
/// The clock can be set forward during a wait for a token's expiry.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// An authenticated request. It is the handlers' only way to reach the gateway.
pub(crate) struct Caller {
    pub gateway: Arc<Gateway>,
    pub grant: Grant,
    token_hash: Digest,
    /// `None` for a [`crate::routes::DirectRoute`].
    route: Option<MatchedPath>,
    _request_permit: FairPermit,
    connection: Option<Arc<ConnectionActivity>>,
}

/// A caller according to the cached map, for a handler that must answer while the gateway is cut off.
pub(crate) struct UnconfirmedCaller(pub Caller);

impl FromRequestParts<Arc<Gateway>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(
        parts: &mut Parts,
        gateway: &Arc<Gateway>,
    ) -> Result<Self, ApiError> {
        let UnconfirmedCaller(caller) =
            UnconfirmedCaller::from_request_parts(parts, gateway).await?;
        caller.confirm_token().await?;
        Ok(caller)
    }
}

impl FromRequestParts<Arc<Gateway>> for UnconfirmedCaller {
    type Rejection = ApiError;

    async fn from_request_parts(
        parts: &mut Parts,
        gateway: &Arc<Gateway>,
    ) -> Result<Self, ApiError> {
        let token_hash = parse_token(parts.headers.get(AUTHORIZATION))
            .ok_or(Error::Unauthenticated)?
            .compute_hash();
        let mut map = gateway.client.get_cluster_map();
        if !map.tokens.contains_key(&token_hash) {
            map = Box::pin(refresh_map(gateway)).await.map_err(|error| {
                Error::Unavailable(format!("the gateway cannot look up an unknown token: {error}"))
            })?;
        }
        let grant = find_valid_grant(&map, &token_hash)?.clone();
        let permit = gateway
            .limits
            .requests
            .create_permit(Requester::from_grant(&grant, &map))
            .try_acquire(1)?;
        let connection = parts.extensions.get().and_then(ConnectionActivity::begin_request);
        if let Some(connection) = &connection {
            connection.replace_token_hash(Some(token_hash));
        }
        Ok(Self(Caller {
            gateway: gateway.clone(),
            grant,
            token_hash,
            route: parts.extensions.get().cloned(),
            _request_permit: permit,
            connection,
        }))
    }
}

pub(crate) fn parse_token(authorization: Option<&HeaderValue>) -> Option<Token> {
    let (scheme, token) = authorization?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then(|| Token(token.trim().to_owned()))
}

fn find_valid_grant<'a>(map: &'a ClusterMap, token_hash: &Digest) -> Result<&'a Grant, Error> {
    let grant = map.find_grant(token_hash)?;
    // The metadata group removes an expired token, but it can be unavailable.
    match grant.has_expired(Clock::read_system_time()) {
        true => Err(Error::Unauthenticated),
        false => Ok(grant),
    }
}

/// Returns a map with every token created so far. Fails if the metadata group does not answer.
pub(crate) async fn refresh_map(gateway: &Gateway) -> Result<Arc<ClusterMap>, Error> {
    let client = gateway.client.with_timeout(REFRESH_TIMEOUT);
    timeout(STARTUP_TIMEOUT, client.wait_for_cluster_map(0)).await.map_err(|_| {
        Error::Unavailable("the gateway cannot check tokens until it reaches a log node".into())
    })?;
    gateway.map_refresh.run_shared(client.fetch_cluster_map()).await
}

impl Caller {
    /// Holds the request while the gateway is cut off. It would otherwise run when the gateway
    /// reconnects, although its token was revoked before it arrived.
    pub(crate) async fn confirm_token(&self) -> Result<(), Error> {
        let gateway = &self.gateway;
        if gateway.presence.has_recent_contact() {
            return Ok(());
        }
        let current_map = gateway.presence.wait_for_current_map(|| refresh_map(gateway));
        Box::pin(timeout(DEFAULT_TIMEOUT, current_map)).await.map_err(|_| {
            Error::Unavailable(format!(
                "neither a shard nor the metadata group answered within {DEFAULT_TIMEOUT:?}"
            ))
        })??;
        find_valid_grant(&gateway.client.get_cluster_map(), &self.token_hash).map(drop)
    }

    pub(crate) fn authorize_cluster(&self, action: Action) -> Result<(), Error> {
        self.grant.authorize_action(action, Scope::Cluster)
    }

    /// Authorizes before the lookup, so that a refusal does not reveal whether `app` exists. Adds an
    /// audit to the access log.
    pub(crate) async fn authorize_prefix(
        &self,
        action: Action,
        app: &str,
        key_prefix: &str,
    ) -> Result<AppId, Error> {
        self.grant.authorize_action(action, Scope::Workloads { app, key_prefix })?;
        let app_id = self.gateway.client.find_application(app).await?;
        if action == Action::Audit {
            self.record_read(app, Some(key_prefix)).await?;
        }
        Ok(app_id)
    }

    /// Returns once the access log has the request.
    pub(crate) async fn record_read(&self, app: &str, key: Option<&str>) -> Result<(), Error> {
        let route = self.route.as_ref().map_or("other", MatchedPath::as_str);
        let client = self.attribute_client(&self.gateway.audit_client);
        // Boxed, because each append's future contains that of `authorize_prefix`.
        Box::pin(client.record_read(name_operation(&Method::GET, route), app, key)).await
    }

    pub(crate) async fn authorize_workload(
        &self,
        action: Action,
        path: &WorkloadPath,
    ) -> Result<AppId, Error> {
        self.authorize_prefix(action, &path.app, &path.key).await
    }

    /// Admits a request without a body that changes `app`, and returns the client that sends it.
    pub(crate) async fn begin_application_change(
        &self,
        app: &str,
        change_key: crate::idempotency_key::ChangeKey,
        request: axum::extract::Request,
    ) -> Result<Client, ApiError> {
        self.authorize_prefix(Action::Administer, app, "").await?;
        self.refuse_body(request).await?;
        Ok(change_key.bind_client(&self.gateway.client))
    }

    /// Returns a handle of `client` whose inputs record this caller's token.
    pub(crate) fn attribute_client(&self, client: &Client) -> Client {
        client.with_author(Author::new(&self.token_hash, &self.grant.name))
    }

    pub(crate) fn get_auditor(&self) -> Auditor {
        self.gateway.auditor.with_token(self.grant.name.clone())
    }

    pub(crate) fn get_connection(&self) -> Weak<ConnectionActivity> {
        self.connection.as_ref().map(Arc::downgrade).unwrap_or_default()
    }

    /// Returns the name that the administration log records.
    pub(crate) fn get_actor(&self) -> Option<String> {
        Some(self.grant.name.clone())
    }

    /// Waits until a stream must end: the token is revoked or expires, or the gateway stops.
    pub(crate) async fn wait_for_interruption(self) -> ApiError {
        let wait_for_revocation = self.gateway.client.wait_for_revocation(&self.token_hash);
        let wait_for_expiry = async {
            while !self.grant.has_expired(Clock::read_system_time()) {
                let Some(expires_at) = self.grant.expires_at else { return pending().await };
                let lifetime = expires_at.duration_since(Clock::read_system_time());
                sleep(lifetime.min(CLOCK_CHECK_INTERVAL)).await;
            }
        };
        tokio::select! {
            () = wait_for_revocation => Error::Unauthenticated.into(),
            () = wait_for_expiry => Error::Unauthenticated.into(),
            () = self.gateway.shutdown.clone().wait_until_set() => {
                Error::Unavailable("the gateway is stopping; reconnect to resume".into()).into()
            }
        }
    }
}
