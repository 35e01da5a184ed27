//! Deploys a module from its binary or text form, after a dry run on the application's workloads.
//!
//! The command line, the HTTP API and Rust programs all call [`deploy_source`].

mod limits;

use bytes::Bytes;
use serde::Serialize;
use tailfold_audit::{AuditError, Auditor, DryRunOptions, DryRunReport};
use tailfold_client::Client;
use tailfold_protocol::{
    DeploymentId, Digest, Error,
    deployment::{Deployment, GuestLimits},
    fault::{FaultAction, FaultKind},
    release::{Canary, ReleaseOptions},
};

pub use crate::limits::LimitOverrides;
use crate::limits::{find_latest_deployment, has_lower_limit};

/// The settings of [`deploy_source`].
#[derive(Clone, Debug, Default)]
pub struct DeployOptions {
    pub limits: LimitOverrides,
    pub release: ReleaseOptions,
    /// Skips the dry run, and so accepts lost values, failed migrations and new traps.
    pub allow_state_change: bool,
    /// The name of the token that a gateway acts for.
    pub actor: Option<String>,
}

/// Why a module was not deployed.
#[derive(Debug, thiserror::Error)]
pub enum DeployError {
    #[error(
        "{}\nTo deploy anyway, pass --allow-state-change (in an API: allow_state_change).",
        .0.describe_findings()
    )]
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
        }
    }
}

/// Validates and deploys `source`. Returns once it governs every new input of `app`.
pub async fn deploy_source(
    client: &Client,
    auditor: &Auditor,
    app: &str,
    source: Bytes,
    options: DeployOptions,
) -> Result<DeployReport, DeployError> {
    let limits = options.limits.resolve_limits(client, app).await?;
    let module = auditor.prepare_module(source.clone(), limits).await?;
    // The same module keeps its memory, and higher limits cause no new fault.
    let can_change_state = find_latest_deployment(client, app).await?.is_some_and(|latest| {
        latest.canary.is_some()
            || latest.module_hash != module.module_hash
            || has_lower_limit(&limits, &latest.limits)
            || options
                .release
                .send_to
                .as_ref()
                .is_some_and(|names| !names.is_superset(&latest.send_to))
    });
    if can_change_state && !options.allow_state_change {
        let options = DryRunOptions {
            limits,
            send_to: options.release.send_to.clone(),
            ..DryRunOptions::default()
        };
        let report = auditor.run_candidate(client, app, source, options).await?;
        if !report.is_safe() {
            return Err(DeployError::Refused(report.into()));
        }
    }
    let DeployOptions { release, actor, .. } = options;
    let (_, deployment) = client
        .release_module(app, module.bytes, module.source_hash, limits, release, actor)
        .await?;
    Ok(DeployReport::new(app, deployment))
}
