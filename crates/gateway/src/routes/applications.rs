//! Applications and their deployments.

use axum::{Json, extract::Request};
use bytes::Bytes;
use serde::Deserialize;
use tailfold_audit::{DeploymentReport, DryRunOptions, DryRunReport};
use tailfold_deploy::{DeployOptions, DeployReport, LimitOverrides, retry_deployment};
use tailfold_protocol::{
    access::{Action, Scope},
    fault::{FaultAction, FaultPolicy},
    limits::MAX_MODULE_BYTES,
    release::{Canary, ReleaseOptions},
};

use super::openapi::Binary;
use crate::{
    access::{Caller, UnconfirmedCaller},
    error::ApiError,
    extract::{AllowChange, AppPath, ExpectedDeployment, NoParameters, Path, Query, SendTo},
    idempotency_key::ChangeKey,
    status::{ApplicationReport, list_application_reports},
};

/// List the applications that the token covers
#[utoipa::path(
    get, path = "/v1/apps", tag = "applications",
    responses((status = 200, body = Vec<ApplicationReport>, description = "The applications"))
)]
pub(super) async fn list_applications(
    UnconfirmedCaller(caller): UnconfirmedCaller,
    _: Query<NoParameters>,
) -> Json<Vec<ApplicationReport>> {
    let mut applications = list_application_reports(&caller.gateway.client.get_cluster_map());
    applications.retain(|app| {
        caller.grant.authorize_action(Action::Describe, Scope::Application(&app.name)).is_ok()
    });
    Json(applications)
}

/// An absent limit keeps its value from the application's latest deployment.
#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct DeployParameters {
    gas_per_input: Option<u64>,
    memory_bytes: Option<u64>,
    stack_size: Option<u32>,
    output_bytes_per_input: Option<u32>,
    output_count_per_input: Option<u32>,
    /// Accepts lost values and failed migrations, in the dry run and when each workload migrates.
    allow_state_change: Option<bool>,
    /// Accepts the traps and the exceeded limits that the dry run finds.
    allow_new_traps: Option<bool>,
    /// `pause` (default) or `reject`. If absent, an earlier deployment's explicit value is kept.
    #[param(value_type = Option<String>)]
    on_limit: Option<FaultAction>,
    /// `reject` (default) or `pause`, for traps and panics. Kept like `on_limit`.
    #[param(value_type = Option<String>)]
    on_trap: Option<FaultAction>,
    /// Deploys to this percentage of the keys only.
    canary: Option<String>,
    /// Deploys to this key only, or in addition to `canary`.
    canary_key: Option<String>,
    /// Creates an application that takes an imported history, and no live input until that import is finished.
    import: Option<bool>,
}

impl DeployParameters {
    fn into_options(
        self,
        SendTo(send_to): SendTo,
        AllowChange(allowed_changes): AllowChange,
        actor: Option<String>,
    ) -> Result<DeployOptions, ApiError> {
        let limits = LimitOverrides {
            gas_per_input: self.gas_per_input,
            memory_bytes: self.memory_bytes,
            stack_size: self.stack_size,
            output_bytes_per_input: self.output_bytes_per_input,
            output_count_per_input: self.output_count_per_input,
        };
        let release = ReleaseOptions {
            fault_policy: FaultPolicy { on_limit: self.on_limit, on_trap: self.on_trap },
            canary: Canary::parse(self.canary.as_deref(), self.canary_key.as_slice())?,
            send_to,
            allowed_changes,
            starts_import: self.import == Some(true),
            ..ReleaseOptions::default()
        };
        Ok(DeployOptions {
            limits,
            release,
            allow_state_change: self.allow_state_change == Some(true),
            allow_new_traps: self.allow_new_traps == Some(true),
            actor,
        })
    }
}

/// Deploy a module
///
/// Creates or upgrades the application. The module governs every input appended after the response.
#[utoipa::path(
    put, path = "/v1/apps/{app}", tag = "applications", params(AppPath, DeployParameters,
        ("allow_change" = Option<Vec<String>>, Query, description = "A JSON Pointer at which a migration may change values. `*` is any name or index"),
        ("send_to" = Option<Vec<String>>, Query, description = "Another application that the module may send to. If absent, the latest deployment's are kept")),
    request_body(content = Binary, content_type = "application/wasm", description = "A module in binary or text format"),
    responses(
        (status = 200, body = DeployReport, description = "Installed in every shard"),
        (status = 400, body = ApiError, description = "The message names the forbidden import or feature"),
        (status = 409, body = ApiError, description = "The dry run found lost values, failed migrations or new traps"),
    )
)]
pub(super) async fn deploy_module(
    caller: Caller,
    change_key: ChangeKey,
    ExpectedDeployment(expected_id): ExpectedDeployment,
    Path(AppPath { app }): Path<AppPath>,
    (send_to, allow_change): (SendTo, AllowChange),
    Query(parameters): Query<DeployParameters>,
    request: Request,
) -> Result<Json<DeployReport>, ApiError> {
    caller.grant.authorize_action(Action::Deploy, Scope::Application(&app))?;
    let mut body = caller.read_body(&app, request, "the module", MAX_MODULE_BYTES).await?;
    let source = Bytes::from(std::mem::take(&mut body.bytes));
    let (gateway, options) =
        (&caller.gateway, parameters.into_options(send_to, allow_change, caller.get_actor())?);
    for app in options.release.list_receivers() {
        caller.grant.authorize_action(Action::Deploy, Scope::Workloads { app, key_prefix: "" })?;
    }
    let (client, auditor) = (change_key.bind_client(&gateway.audit_client), caller.get_auditor());
    Ok(Json(retry_deployment(&client, &auditor, &app, source, options, expected_id).await?))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct DeploymentParameters {
    /// Adds the offset at which each deployment took effect in this workload.
    key: Option<String>,
}

/// List an application's deployments, oldest first
#[utoipa::path(
    get, path = "/v1/apps/{app}/deployments", tag = "applications", params(AppPath, DeploymentParameters),
    responses((status = 200, body = Vec<Object>, description = "The deployments"))
)]
pub(super) async fn list_deployments(
    caller: Caller,
    Path(AppPath { app }): Path<AppPath>,
    Query(DeploymentParameters { key }): Query<DeploymentParameters>,
) -> Result<Json<Vec<DeploymentReport>>, ApiError> {
    caller
        .authorize_prefix(Action::Describe, &app, key.as_ref().unwrap_or(&caller.grant.key_prefix))
        .await?;
    let gateway = &caller.gateway;
    let mut reports =
        caller.get_auditor().list_deployments(&gateway.client, &app, key.as_deref()).await?;
    for DeploymentReport { send_to, canary, .. } in &mut reports {
        send_to.retain(|receiver| caller.grant.can_describe_receiver(&app, receiver));
        canary.iter_mut().for_each(|canary| canary.restrict_to_scope(&caller.grant));
    }
    Ok(Json(reports))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct DryRunParameters {
    /// Replays this workload only.
    key: Option<String>,
    /// The number of workloads to replay (default 100).
    workload_limit: Option<usize>,
    /// The number of latest inputs to replay in each workload (default 1000).
    input_limit: Option<u64>,
    /// Replays only the workloads of a canary with this percentage of the keys.
    canary: Option<String>,
    /// Replays this key only, or in addition to `canary`.
    canary_key: Option<String>,
}

/// Replay real inputs on a candidate module, without deploying it
#[utoipa::path(
    post, path = "/v1/apps/{app}/dry-run", tag = "applications", params(AppPath, DryRunParameters,
        ("allow_change" = Option<Vec<String>>, Query, description = "A JSON Pointer at which a migration may change values. `*` is any name or index"),
        ("send_to" = Option<Vec<String>>, Query, description = "Another application that the module may send to. If absent, the latest deployment's are kept")),
    request_body(content = Binary, content_type = "application/wasm", description = "A module in binary or text format"),
    responses((status = 200, body = Object, description = "The outputs that would differ and the migrations that would fail"))
)]
pub(super) async fn run_candidate(
    caller: Caller,
    Path(AppPath { app }): Path<AppPath>,
    SendTo(send_to): SendTo,
    AllowChange(allowed_changes): AllowChange,
    Query(parameters): Query<DryRunParameters>,
    request: Request,
) -> Result<Json<DryRunReport>, ApiError> {
    caller.authorize_prefix(Action::Deploy, &app, "").await?;
    caller.record_read(&app, None).await?;
    let mut body = caller.read_body(&app, request, "the module", MAX_MODULE_BYTES).await?;
    let source = Bytes::from(std::mem::take(&mut body.bytes));
    let (client, defaults) = (&caller.gateway.audit_client, DryRunOptions::default());
    let options = DryRunOptions {
        limits: LimitOverrides::default().resolve_limits(client, &app).await?,
        send_to,
        canary: Canary::parse(parameters.canary.as_deref(), parameters.canary_key.as_slice())?,
        allowed_changes,
        stops_unless: None,
        keys: parameters.key.into_iter().collect(),
        workload_limit: parameters.workload_limit.unwrap_or(defaults.workload_limit),
        input_limit: parameters.input_limit.unwrap_or(defaults.input_limit),
    };
    Ok(Json(caller.get_auditor().run_candidate(client, &app, source, options).await?))
}
