//! Deploys, promotes and rolls back modules, and checks them on the application's workloads.
//!
//! The command line, the HTTP API and Rust programs all call [`deploy_source`], [`promote_canary`]
//! and [`roll_back`].

mod limits;
mod refusal;

use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
pub use tailfold_audit::Allowances;
use tailfold_audit::{AuditError, Auditor, DryRunOptions, DryRunReport, PauseForecast};
use tailfold_client::{Client, CopyOptions};
use tailfold_protocol::{
    DeploymentId, Digest, Error, GroupId,
    deployment::{Deployment, GuestLimits},
    fault::{FaultAction, FaultKind},
    release::{AllowedChanges, Canary, ReleaseOptions, Releases},
    version::FormatVersion,
};

use crate::limits::{find_latest_deployment, list_deployments};
pub use crate::{
    limits::LimitOverrides,
    refusal::{describe_refusal, format_path_options},
};

/// The settings of [`deploy_source`].
#[derive(Clone, Debug, Default)]
pub struct DeployOptions {
    pub limits: LimitOverrides,
    /// Its `allowed_changes` are the paths at which a migration may change values.
    pub release: ReleaseOptions,
    /// Accepts lost values and failed migrations, in the dry run and when each workload migrates.
    pub allow_state_change: bool,
    /// Accepts the traps and the exceeded limits that the dry run finds.
    pub allow_new_traps: bool,
    /// The name of the token that a gateway acts for.
    pub actor: Option<String>,
}

/// The settings of [`promote_canary_with`].
#[derive(Clone, Debug, Default)]
pub struct PromoteOptions {
    pub allowances: Allowances,
    /// Adds to the paths of [`Releases::select_promoted_changes`].
    pub allowed_changes: AllowedChanges,
    /// The name of the token that a gateway acts for.
    pub actor: Option<String>,
    /// The latest deployment before the first attempt. No later one is promoted.
    pub expected_id: Option<DeploymentId>,
}

/// Why a module was not deployed.
#[derive(Debug, thiserror::Error)]
pub enum DeployError {
    #[error("{}", describe_refusal(.0))]
    Refused(Box<DryRunReport>),
    /// Includes an invalid module.
    #[error(transparent)]
    Audit(#[from] AuditError),
    #[error(transparent)]
    Cluster(#[from] Error),
}

/// A deployment that every shard has installed.
#[derive(Debug, Serialize, utoipa::ToSchema)]
pub struct DeployReport {
    pub app: String,
    #[schema(value_type = u32)]
    pub deployment: DeploymentId,
    /// The hash of the instrumented module.
    #[schema(value_type = String)]
    pub module_hash: Digest,
    /// The hash of the submitted bytes.
    #[schema(value_type = String)]
    pub source_hash: Digest,
    #[schema(value_type = Object)]
    pub limits: GuestLimits,
    #[schema(value_type = String)]
    pub on_limit: FaultAction,
    #[schema(value_type = String)]
    pub on_trap: FaultAction,
    /// Null if the deployment governs every workload.
    #[schema(value_type = Option<Object>)]
    pub canary: Option<Canary>,
    /// The deployments that this one withdrew.
    #[schema(value_type = Vec<u32>)]
    pub withdrawn: Vec<DeploymentId>,
    /// The other applications that the module may send messages to.
    pub send_to: Vec<String>,
    /// Whether a workload migrates even if it loses or changes values, instead of pausing.
    pub allows_state_change: bool,
    /// The paths at which a migration may lose or change values.
    #[schema(value_type = Vec<String>)]
    pub allowed_changes: AllowedChanges,
    /// What the dry run found and omitted, if one ran. It lists no differing outputs.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub dry_run: Option<Box<DryRunReport>>,
    /// After a rollback: how many workloads will pause, and why.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub forecast: Option<PauseForecast>,
}

impl DeployReport {
    pub fn new(app: &str, deployment: Deployment) -> Self {
        let [on_limit, on_trap] =
            [FaultKind::Limit, FaultKind::Trap].map(|kind| deployment.get_fault_action(kind));
        let Deployment { id, module_hash, source_hash, limits, canary, withdraws, send_to, .. } =
            deployment;
        Self {
            app: app.to_owned(),
            deployment: id,
            module_hash,
            source_hash,
            limits,
            on_limit,
            on_trap,
            canary,
            withdrawn: withdraws,
            send_to: send_to.into_iter().collect(),
            allows_state_change: deployment.allows_state_change,
            allowed_changes: deployment.allowed_changes,
            dry_run: None,
            forecast: None,
        }
    }

    /// Sets `forecast`, for which it replays workloads for at most `timeout`.
    pub async fn add_forecast(&mut self, client: &Client, auditor: &Auditor, timeout: Duration) {
        self.forecast =
            Some(auditor.forecast_pauses(client, &self.app, self.deployment, timeout).await);
    }
}

/// Validates and deploys `source`. Returns once it governs every new input of `app`. Fails if
/// a different deployment or a rollback takes effect before its dry run ends.
pub async fn deploy_source(
    client: &Client,
    auditor: &Auditor,
    app: &str,
    source: Bytes,
    options: DeployOptions,
) -> Result<DeployReport, DeployError> {
    retry_deployment(client, auditor, app, source, options, None).await
}

/// Like [`deploy_source`]. `expected_id` was the latest deployment before the first attempt, and a
/// different deployment after it makes this attempt fail.
pub async fn retry_deployment(
    client: &Client,
    auditor: &Auditor,
    app: &str,
    source: Bytes,
    options: DeployOptions,
    expected_id: Option<DeploymentId>,
) -> Result<DeployReport, DeployError> {
    let DeployOptions {
        limits: overrides,
        mut release,
        allow_state_change,
        allow_new_traps,
        actor,
    } = options;
    let state_change = allow_state_change || release.allows_state_change;
    let allowances = Allowances { state_change, new_traps: allow_new_traps };
    let mut context = client.begin_release(actor).await?;
    let inherited = find_latest_deployment(client, app).await?;
    let limits = overrides.derive_limits(client, inherited.as_ref());
    let module = auditor.prepare_module(source, limits).await?;
    let (latest, mut dry_run) = (find_latest_deployment(client, app).await?, None);
    // The dry run depends on `latest`, and so does its omission for a relaxation or a first deployment.
    let depends_on_latest = !(allowances.state_change && allowances.new_traps)
        || overrides.derive_limits(client, latest.as_ref()) != limits;
    if let Some(latest) = latest {
        let candidate = Deployment {
            canary: release.canary.clone(),
            allowed_changes: release.allowed_changes.clone(),
            send_to: release.send_to.clone().unwrap_or_else(|| latest.send_to.clone()),
            ..module.create_deployment(latest.id + 1, limits)
        };
        if latest.canary.is_some() || !candidate.is_relaxation_of(&latest) {
            let module = module.bytes.clone();
            dry_run = check_candidate(client, auditor, app, candidate, module, allowances).await?;
        }
    }
    match expected_id {
        Some(id) => context.require_deployment(id),
        None if depends_on_latest => {
            context.require_read_deployment(app, inherited.map(|read| read.id).unwrap_or_default())
        }
        None => {}
    }
    release.allows_state_change = state_change;
    let (_, deployment) = client
        .finish_release(app, module.bytes, module.source_hash, limits, release, context)
        .await?;
    Ok(DeployReport { dry_run, ..DeployReport::new(app, deployment) })
}

/// Deploys the canary of `app` to every workload, after a dry run. Fails if another deployment
/// follows that canary. [`Releases::is_allowance_promoted`] says which allowance it inherits.
pub async fn promote_canary(
    client: &Client,
    auditor: &Auditor,
    app: &str,
    allowances: Allowances,
    actor: Option<String>,
) -> Result<DeployReport, DeployError> {
    let options = PromoteOptions { allowances, actor, ..PromoteOptions::default() };
    promote_canary_with(client, auditor, app, options).await
}

/// Like [`promote_canary`], with all settings.
pub async fn promote_canary_with(
    client: &Client,
    auditor: &Auditor,
    app: &str,
    options: PromoteOptions,
) -> Result<DeployReport, DeployError> {
    let PromoteOptions { mut allowances, allowed_changes, actor, expected_id } = options;
    let mut dry_run = None;
    let deployments = list_deployments(client, app).await?;
    let latest_id = deployments.last().map(|latest| latest.id).unwrap_or_default();
    if let Some(id) = expected_id.filter(|id| *id < latest_id) {
        // Succeeds only as the repetition of an attempt that took effect.
        let options =
            CopyOptions { allows_state_change: allowances.state_change, allowed_changes, actor };
        return Ok(DeployReport::new(app, client.promote_deployment(app, id, options).await?));
    }
    if let Some(latest) = deployments.last().filter(|latest| latest.canary.is_some()) {
        allowances.state_change |=
            Releases(&deployments).is_allowance_promoted(latest, FormatVersion::LATEST);
        let app_id = client.find_application(app).await?;
        let module = client.read_module(GroupId(0), app_id, latest.id).await?;
        let limits = latest.limits.adopt_rules(client.get_cluster_map().active_version);
        let mut candidate = Deployment { canary: None, limits, ..latest.clone() };
        candidate.allowed_changes = Releases(&deployments).select_promoted_changes(latest);
        candidate.allowed_changes.add_paths(&allowed_changes);
        dry_run = check_candidate(client, auditor, app, candidate, module, allowances).await?;
    }
    let options =
        CopyOptions { allows_state_change: allowances.state_change, allowed_changes, actor };
    let deployment = client.promote_deployment(app, latest_id, options).await?;
    Ok(DeployReport { dry_run, ..DeployReport::new(app, deployment) })
}

/// Rolls `app` back without a dry run. [`DeployReport::add_forecast`] then counts the pauses.
pub async fn roll_back(
    client: &Client,
    app: &str,
    options: CopyOptions,
) -> Result<DeployReport, Error> {
    Ok(DeployReport::new(app, client.roll_back_with(app, options).await?))
}

/// Runs the dry run unless `allowances` accept every finding.
async fn check_candidate(
    client: &Client,
    auditor: &Auditor,
    app: &str,
    candidate: Deployment,
    module: Bytes,
    allowances: Allowances,
) -> Result<Option<Box<DryRunReport>>, DeployError> {
    if allowances.state_change && allowances.new_traps {
        return Ok(None);
    }
    let options = DryRunOptions {
        limits: candidate.limits,
        send_to: Some(candidate.send_to.clone()),
        canary: candidate.canary.clone(),
        allowed_changes: candidate.allowed_changes.clone(),
        stops_unless: Some(allowances),
        ..DryRunOptions::default()
    };
    let report =
        auditor.run_instrumented_candidate(client, app, candidate, module, options).await?;
    if !report.is_acceptable(allowances) {
        return Err(DeployError::Refused(report.into()));
    }
    Ok(Some(DryRunReport { differences: Vec::new(), ..report }.into()))
}
