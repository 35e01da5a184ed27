//! Tokens, retention and the administration log.

use axum::{Json, extract::Request, http::StatusCode, response::Response};
use serde::Deserialize;
use tailfold_protocol::{access::Action, text::parse_duration};

use super::streams::create_lines_response;
use crate::{
    access::Caller,
    administration::{AdminLogEntry, RetentionChange, RetentionReport},
    error::ApiError,
    extract::{NoParameters, Path, Query},
    idempotency_key::ChangeKey,
    lines::LineEncoder,
    tokens::{CreatedToken, TokenDefinition, TokenUpdate, list_grants},
};

/// Create a token
#[utoipa::path(
    post, path = "/v1/tokens", tag = "administration", request_body = TokenDefinition,
    responses((status = 200, body = CreatedToken, description = "The secret, which the cluster does not store"))
)]
pub(super) async fn create_token(
    caller: Caller,
    _: Query<NoParameters>,
    request: Request,
) -> Result<Json<CreatedToken>, ApiError> {
    caller.authorize_cluster(Action::Administer)?;
    let definition: TokenDefinition = caller.read_json(request).await?;
    let grant = definition.into_grant(tailfold_transport::Clock::read_system_time())?;
    let name = grant.name.clone();
    let token = caller.gateway.client.create_token(grant, caller.get_actor()).await?;
    Ok(Json(CreatedToken { name, token: token.0 }))
}

/// List the tokens' names, roles and scopes
#[utoipa::path(
    get, path = "/v1/tokens", tag = "administration",
    responses((status = 200, body = Vec<TokenDefinition>, description = "The tokens, without secrets"))
)]
pub(super) async fn list_tokens(
    caller: Caller,
    _: Query<NoParameters>,
) -> Result<Json<Vec<TokenDefinition>>, ApiError> {
    caller.authorize_cluster(Action::Administer)?;
    let map = caller.gateway.client.fetch_cluster_map().await?;
    Ok(Json(list_grants(&map).into_iter().map(TokenDefinition::from).collect()))
}

/// Change whether a token's Kafka producers may append without idempotence
#[utoipa::path(
    patch, path = "/v1/tokens/{name}", tag = "administration", params(("name" = String, Path)),
    request_body = TokenUpdate, responses((status = 204, description = "Changed"))
)]
pub(super) async fn update_token(
    caller: Caller,
    change_key: ChangeKey,
    Path(name): Path<String>,
    _: Query<NoParameters>,
    request: Request,
) -> Result<StatusCode, ApiError> {
    caller.authorize_cluster(Action::Administer)?;
    let TokenUpdate { allow_non_idempotent } = caller.read_json(request).await?;
    let client = change_key.bind_client(&caller.gateway.client);
    client.update_token(&name, allow_non_idempotent, caller.get_actor()).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Revoke a token, and end its streams
#[utoipa::path(
    delete, path = "/v1/tokens/{name}", tag = "administration", params(("name" = String, Path)),
    responses((status = 204, description = "Revoked"))
)]
pub(super) async fn revoke_token(
    caller: Caller,
    change_key: ChangeKey,
    Path(name): Path<String>,
    _: Query<NoParameters>,
    request: Request,
) -> Result<StatusCode, ApiError> {
    caller.authorize_cluster(Action::Administer)?;
    caller.refuse_body(request).await?;
    let client = change_key.bind_client(&caller.gateway.client);
    client.revoke_token(&name, caller.get_actor()).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Get the retention
#[utoipa::path(
    get, path = "/v1/retention", tag = "administration",
    responses((status = 200, body = RetentionReport, description = "The retention"))
)]
pub(super) async fn get_retention(
    caller: Caller,
    _: Query<NoParameters>,
) -> Result<Json<RetentionReport>, ApiError> {
    Ok(Json(caller.gateway.client.fetch_cluster_map().await?.retention.into()))
}

/// An absent duration keeps its value.
#[derive(Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
struct RetentionRequest {
    #[schema(example = "400d")]
    audit_horizon: Option<String>,
    #[schema(example = "24h")]
    idempotency_key_lifetime: Option<String>,
    /// Required to shorten either duration, which deletes data permanently.
    #[serde(default)]
    confirm_deletion: bool,
}

/// Change the retention
#[utoipa::path(
    put, path = "/v1/retention", tag = "administration", request_body = RetentionRequest,
    responses((status = 200, body = RetentionReport, description = "The new retention"))
)]
pub(super) async fn change_retention(
    caller: Caller,
    change_key: ChangeKey,
    _: Query<NoParameters>,
    request: Request,
) -> Result<Json<RetentionReport>, ApiError> {
    caller.authorize_cluster(Action::Administer)?;
    let request: RetentionRequest = caller.read_json(request).await?;
    let change = RetentionChange {
        audit_horizon: request.audit_horizon.as_deref().map(parse_duration).transpose()?,
        idempotency_key_lifetime: request
            .idempotency_key_lifetime
            .as_deref()
            .map(parse_duration)
            .transpose()?,
        confirm_deletion: request.confirm_deletion,
    };
    let client = change_key.bind_client(&caller.gateway.client);
    Ok(Json(change.apply_to(&client, caller.get_actor()).await?))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct AdminLogParameters {
    /// The first offset.
    #[serde(default)]
    from: u64,
    /// The most entries to return.
    limit: Option<u32>,
}

/// Read the log of administrative actions
#[utoipa::path(
    get, path = "/v1/admin-log", tag = "administration", params(AdminLogParameters),
    responses((status = 200, body = AdminLogEntry, content_type = "application/x-ndjson", description = "Empty at the tail"))
)]
pub(super) async fn read_admin_log(
    caller: Caller,
    Query(parameters): Query<AdminLogParameters>,
) -> Result<Response, ApiError> {
    caller.authorize_cluster(Action::Audit)?;
    let limit = parameters.limit.unwrap_or(u32::MAX);
    let records = caller.gateway.client.read_admin_log(parameters.from, limit).await?;
    let mut encoder = LineEncoder::default();
    for record in records.into_iter().take(limit as usize) {
        encoder.write_object(&AdminLogEntry::from(record));
    }
    Ok(create_lines_response(encoder.take_lines()))
}
