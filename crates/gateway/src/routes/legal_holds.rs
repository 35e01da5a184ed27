//! Legal holds.

use axum::{Json, extract::Request, http::StatusCode};
use serde::Deserialize;
use tailfold_protocol::access::Action;

use crate::{
    access::Caller,
    error::ApiError,
    extract::{AppPath, NoParameters, Path, Query},
    idempotency_key::ChangeKey,
    status::LegalHoldList,
};

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct HoldParameters {
    /// If absent, every workload, including future ones.
    key: Option<String>,
    /// For the administration log. It also selects one of several holds with the same `key`.
    reason: String,
}

/// Keep history past the audit horizon
#[utoipa::path(
    post, path = "/v1/apps/{app}/legal-holds", tag = "administration", params(AppPath, HoldParameters),
    responses((status = 204, description = "Every shard of the workloads keeps their history"))
)]
pub(super) async fn add_legal_hold(
    caller: Caller,
    change_key: ChangeKey,
    Path(AppPath { app }): Path<AppPath>,
    Query(HoldParameters { key, reason }): Query<HoldParameters>,
    request: Request,
) -> Result<StatusCode, ApiError> {
    let client = caller.begin_application_change(&app, change_key, request).await?;
    client.add_legal_hold(&app, key.as_deref(), &reason, caller.get_actor()).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Remove a legal hold
#[utoipa::path(
    delete, path = "/v1/apps/{app}/legal-holds", tag = "administration", params(AppPath, HoldParameters),
    responses((status = 204, description = "The history before the horizon is lost, unless another hold keeps it"))
)]
pub(super) async fn remove_legal_hold(
    caller: Caller,
    change_key: ChangeKey,
    Path(AppPath { app }): Path<AppPath>,
    Query(HoldParameters { key, reason }): Query<HoldParameters>,
    request: Request,
) -> Result<StatusCode, ApiError> {
    let client = caller.begin_application_change(&app, change_key, request).await?;
    client.remove_legal_hold(&app, key.as_deref(), &reason, caller.get_actor()).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// List the legal holds
#[utoipa::path(
    get, path = "/v1/legal-holds", tag = "administration",
    responses((status = 200, body = LegalHoldList, description = "Those whose workloads the token may audit"))
)]
pub(super) async fn list_legal_holds(
    caller: Caller,
    _: Query<NoParameters>,
) -> Result<Json<LegalHoldList>, ApiError> {
    caller.grant.authorize_own_scope(Action::Audit)?;
    let map = caller.gateway.client.fetch_cluster_map().await?;
    Ok(Json(LegalHoldList::new(&map, map.list_legal_holds(&caller.grant))))
}

/// Let a restored cluster trim
#[utoipa::path(
    post, path = "/v1/legal-holds/confirm", tag = "administration",
    responses((status = 204, description = "The history that no hold keeps expires again"))
)]
pub(super) async fn confirm_legal_holds(
    caller: Caller,
    _: Query<NoParameters>,
    request: Request,
) -> Result<StatusCode, ApiError> {
    caller.authorize_cluster(Action::Administer)?;
    caller.refuse_body(request).await?;
    caller.gateway.client.confirm_legal_holds(caller.get_actor()).await?;
    Ok(StatusCode::NO_CONTENT)
}
