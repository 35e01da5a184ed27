//! Promotions, rollbacks, pauses and faults.

use std::time::Duration;

use axum::{Json, extract::Request, http::StatusCode, response::Response};
use futures_util::StreamExt;
use serde::Deserialize;
use tailfold_client::{CopyOptions, FaultSelection, RedriveSummary};
use tailfold_deploy::{Allowances, DeployReport, PromoteOptions, promote_canary_with};
use tailfold_protocol::access::Action;

use super::streams::stream_lines;
use crate::{
    access::Caller,
    error::ApiError,
    extract::{AllowChange, AppPath, ExpectedDeployment, NoParameters, Path, Query},
    idempotency_key::ChangeKey,
    lines::LineEncoder,
};

/// The rollback has taken effect by then, and a client that gave up could repeat it.
const FORECAST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct PromoteParameters {
    /// Accepts lost values and failed migrations, as it can by inheritance from the canary.
    allow_state_change: Option<bool>,
    /// Accepts the traps and the exceeded limits that the dry run finds.
    allow_new_traps: Option<bool>,
    /// Requires an `Idempotency-Key`. A gateway that would ignore that header refuses this parameter.
    #[serde(default)]
    idempotent: bool,
}

/// Deploy the canary to every workload
#[utoipa::path(
    post, path = "/v1/apps/{app}/promote", tag = "applications", params(AppPath, PromoteParameters,
        ("allow_change" = Option<Vec<String>>, Query, description = "A JSON Pointer at which a migration may change values. `*` is any name or index")),
    responses(
        (status = 200, body = DeployReport, description = "Installed in every shard"),
        (status = 409, body = ApiError, description = "The dry run found lost values, failed migrations or new traps"),
    )
)]
pub(super) async fn promote_canary(
    caller: Caller,
    change_key: ChangeKey,
    ExpectedDeployment(expected_id): ExpectedDeployment,
    Path(AppPath { app }): Path<AppPath>,
    AllowChange(allowed_changes): AllowChange,
    Query(parameters): Query<PromoteParameters>,
    request: Request,
) -> Result<Json<DeployReport>, ApiError> {
    caller.authorize_prefix(Action::Deploy, &app, "").await?;
    caller.refuse_body(request).await?;
    let allowances = Allowances {
        state_change: parameters.allow_state_change == Some(true),
        new_traps: parameters.allow_new_traps == Some(true),
    };
    change_key.check_presence(parameters.idempotent)?;
    let (client, auditor) =
        (&change_key.bind_client(&caller.gateway.audit_client), caller.get_auditor());
    let options =
        PromoteOptions { allowances, allowed_changes, actor: caller.get_actor(), expected_id };
    Ok(Json(promote_canary_with(client, &auditor, &app, options).await?))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct RollbackParameters {
    /// Lets workloads lose values instead of pausing. After a rollback without it, repeats that one.
    allow_state_change: Option<bool>,
    /// Requires an `Idempotency-Key`. A gateway that would ignore that header refuses this parameter.
    #[serde(default)]
    idempotent: bool,
}

/// Withdraw the canary, or else the latest deployment
///
/// Each request goes one deployment further back, unless it repeats an `Idempotency-Key`. It takes
/// effect at once, and `forecast` then counts the workloads that will pause, for at most 5 s.
#[utoipa::path(
    post, path = "/v1/apps/{app}/rollback", tag = "applications", params(AppPath, RollbackParameters,
        ("allow_change" = Option<Vec<String>>, Query, description = "A JSON Pointer at which a migration may change values. `*` is any name or index")),
    responses((status = 200, body = DeployReport, description = "Installed in every shard"))
)]
pub(super) async fn roll_back(
    caller: Caller,
    change_key: ChangeKey,
    Path(AppPath { app }): Path<AppPath>,
    AllowChange(allowed_changes): AllowChange,
    Query(parameters): Query<RollbackParameters>,
    request: Request,
) -> Result<Json<DeployReport>, ApiError> {
    caller.authorize_prefix(Action::Deploy, &app, "").await?;
    caller.refuse_body(request).await?;
    change_key.check_presence(parameters.idempotent)?;
    let (gateway, allows_state_change) =
        (&caller.gateway, parameters.allow_state_change == Some(true));
    let options = CopyOptions { allows_state_change, allowed_changes, actor: caller.get_actor() };
    let client = change_key.bind_client(&gateway.client);
    let mut report = tailfold_deploy::roll_back(&client, &app, options).await?;
    report.add_forecast(&gateway.audit_client, &caller.get_auditor(), FORECAST_TIMEOUT).await;
    Ok(Json(report))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct PauseParameters {
    /// If absent, every workload, including future ones.
    key: Option<String>,
}

/// Stop processing inputs
#[utoipa::path(
    post, path = "/v1/apps/{app}/pause", tag = "applications", params(AppPath, PauseParameters),
    responses((status = 204, description = "No further output commits. Inputs are still saved"))
)]
pub(super) async fn pause_workloads(
    caller: Caller,
    change_key: ChangeKey,
    Path(AppPath { app }): Path<AppPath>,
    Query(PauseParameters { key }): Query<PauseParameters>,
    request: Request,
) -> Result<StatusCode, ApiError> {
    caller.authorize_prefix(Action::Administer, &app, "").await?;
    caller.refuse_body(request).await?;
    let client = change_key.bind_client(&caller.gateway.client);
    client.pause_workloads(&app, key.as_deref(), caller.get_actor()).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ResumeParameters {
    /// If absent, every paused workload.
    key: Option<String>,
    /// Rejects the input at which `key` is paused, or each input whose fault caused a pause.
    #[serde(default)]
    skip_input: bool,
    /// Requires an `Idempotency-Key`. A gateway that would ignore that header refuses this parameter.
    #[serde(default)]
    idempotent: bool,
}

/// Continue processing inputs
#[utoipa::path(
    post, path = "/v1/apps/{app}/resume", tag = "applications", params(AppPath, ResumeParameters),
    responses((status = 204, description = "The workloads continue on their latest deployment"))
)]
pub(super) async fn resume_workloads(
    caller: Caller,
    change_key: ChangeKey,
    Path(AppPath { app }): Path<AppPath>,
    Query(ResumeParameters { key, skip_input, idempotent }): Query<ResumeParameters>,
    request: Request,
) -> Result<StatusCode, ApiError> {
    caller.authorize_prefix(Action::Administer, &app, "").await?;
    caller.refuse_body(request).await?;
    change_key.check_presence(idempotent)?;
    let client = change_key.bind_client(&caller.gateway.client);
    let (key, actor) = (key.as_deref(), caller.get_actor());
    match skip_input {
        true => client.skip_inputs(&app, key, actor).await?,
        false => client.resume_workloads(&app, key, actor).await?,
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Shorter than the timeouts of clients, so that they receive the error that names the pending work.
const DRAIN_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(10);

/// End the pause in which a restored cluster starts
#[utoipa::path(
    post, path = "/v1/resume", tag = "administration",
    responses((status = 200, body = Object, description = "`was_paused`, once the pending inputs and messages are processed. Other pauses remain"))
)]
pub(super) async fn resume_cluster(
    caller: Caller,
    _: Query<NoParameters>,
    request: Request,
) -> Result<Json<serde_json::Value>, ApiError> {
    caller.authorize_cluster(Action::Administer)?;
    caller.refuse_body(request).await?;
    let was_paused = caller
        .gateway
        .client
        .with_timeout(DRAIN_TIMEOUT)
        .resume_cluster(caller.get_actor())
        .await?;
    Ok(Json(serde_json::json!({"was_paused": was_paused})))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct FaultParameters {
    /// If absent, every workload.
    key: Option<String>,
    /// Scans whole output logs, which also finds closed faults and those from before release 0.2.
    #[serde(default)]
    all: bool,
}

impl From<FaultParameters> for FaultSelection {
    fn from(FaultParameters { key, all }: FaultParameters) -> Self {
        Self { key, scans_history: all }
    }
}

/// List the faults: the rejections that need an operator
#[utoipa::path(
    get, path = "/v1/apps/{app}/rejections", tag = "applications", params(AppPath, FaultParameters),
    responses((status = 200, body = String, content_type = "application/x-ndjson", description = "One line for each fault: key, input_offset, kind, reason, is_open"))
)]
pub(super) async fn list_faults(
    caller: Caller,
    Path(AppPath { app }): Path<AppPath>,
    Query(parameters): Query<FaultParameters>,
) -> Result<Response, ApiError> {
    let key_prefix = parameters.key.as_deref().unwrap_or_default();
    let app = caller.authorize_prefix(Action::Audit, &app, key_prefix).await?;
    let batches = caller.gateway.audit_client.list_faults(app, &parameters.into()).await?;
    let chunks = batches.map(|faults| {
        let mut encoder = LineEncoder::default();
        faults?.iter().for_each(|fault| encoder.write_object(fault));
        Ok(encoder.take_lines())
    });
    Ok(stream_lines(caller, chunks))
}

/// Append the input of each open fault again, once
#[utoipa::path(
    post, path = "/v1/apps/{app}/redrive", tag = "applications", params(AppPath, FaultParameters),
    responses((status = 200, body = Object, description = "input_count, workload_count, expired_count and waiting_count"))
)]
pub(super) async fn redrive_faults(
    caller: Caller,
    change_key: ChangeKey,
    Path(AppPath { app }): Path<AppPath>,
    Query(parameters): Query<FaultParameters>,
    request: Request,
) -> Result<Json<RedriveSummary>, ApiError> {
    caller.authorize_prefix(Action::Administer, &app, "").await?;
    caller.refuse_body(request).await?;
    let client = change_key.bind_client(&caller.attribute_client(&caller.gateway.audit_client));
    let (auditor, selection) = (caller.get_auditor(), parameters.into());
    Ok(Json(auditor.redrive_faults(&client, &app, &selection, caller.get_actor()).await?))
}

/// Close each open fault without appending its input again
#[utoipa::path(
    delete, path = "/v1/apps/{app}/rejections", tag = "applications", params(AppPath, FaultParameters),
    responses((status = 200, body = Object, description = "input_count, workload_count, expired_count and waiting_count"))
)]
pub(super) async fn dismiss_faults(
    caller: Caller,
    change_key: ChangeKey,
    Path(AppPath { app }): Path<AppPath>,
    Query(parameters): Query<FaultParameters>,
    request: Request,
) -> Result<Json<RedriveSummary>, ApiError> {
    caller.authorize_prefix(Action::Administer, &app, "").await?;
    caller.refuse_body(request).await?;
    let client = change_key.bind_client(&caller.attribute_client(&caller.gateway.audit_client));
    Ok(Json(client.dismiss_faults(&app, &parameters.into(), caller.get_actor()).await?))
}
