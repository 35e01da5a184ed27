//! Deploys a module from its binary or text form, after a dry run on the application's workloads.
//!
//! The command line, the HTTP API and Rust programs all call [`deploy_source`].

mod limits;

use bytes::Bytes;
use serde::Serialize;
use tailfold_audit::{AuditError, Auditor, DryRunOptions, DryRunReport};
use tailfold_client::Client;
use tailfold_protocol::{DeploymentId, Digest, Error, deployment::GuestLimits};

pub use crate::limits::LimitOverrides;
use crate::limits::{find_latest_deployment, has_lower_limit};

/// The settings of [`deploy_source`].
#[derive(Clone, Debug, Default)]
pub struct DeployOptions {
    pub limits: LimitOverrides,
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
        latest.module_hash != module.module_hash || has_lower_limit(&limits, &latest.limits)
    });
    if can_change_state && !options.allow_state_change {
        let options = DryRunOptions { limits, ..DryRunOptions::default() };
        let report = auditor.run_candidate(client, app, source, options).await?;
        if !report.is_safe() {
            return Err(DeployError::Refused(report.into()));
        }
    }
    let (_, deployment) =
        client.deploy_module(app, module.bytes, module.source_hash, limits, options.actor).await?;
    Ok(DeployReport {
        app: app.to_owned(),
        deployment: deployment.id,
        module_hash: deployment.module_hash,
        source_hash: deployment.source_hash,
        limits,
    })
}
