//! Deploys a module from its binary or text form.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailfold_audit::AuditError;
use tailfold_client::Client;
use tailfold_protocol::{
    DeploymentId, Digest, Error, GroupId, deployment::GuestLimits, version::FormatVersion,
};
use tailfold_runtime::Runtime;

/// An absent limit keeps its value from the application's latest deployment.
#[derive(Clone, Copy, Debug, Default, Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct LimitOverrides {
    pub gas_per_input: Option<u64>,
    pub memory_bytes: Option<u64>,
    pub stack_size: Option<u32>,
    pub output_bytes_per_input: Option<u32>,
    pub output_count_per_input: Option<u32>,
}

impl LimitOverrides {
    /// Applies the overrides to the limits of the latest deployment of `app`, or to the defaults.
    pub async fn resolve_limits(self, client: &Client, app: &str) -> Result<GuestLimits, Error> {
        let list_deployments = async {
            client.list_deployments(GroupId(0), client.find_application(app).await?).await
        };
        let current = match list_deployments.await {
            Err(Error::UnknownApplication(_)) => GuestLimits::default(),
            result => result?.last().map(|deployment| deployment.limits).unwrap_or_default(),
        };
        Ok(GuestLimits {
            sandbox_version: client.get_cluster_map().active_version,
            ..self.apply_to(current)
        })
    }

    pub fn apply_to(self, current: GuestLimits) -> GuestLimits {
        GuestLimits {
            gas_per_input: self.gas_per_input.unwrap_or(current.gas_per_input),
            memory_bytes: self.memory_bytes.unwrap_or(current.memory_bytes),
            stack_size: self.stack_size.unwrap_or(current.stack_size),
            output_bytes_per_input: self
                .output_bytes_per_input
                .unwrap_or(current.output_bytes_per_input),
            output_count_per_input: self
                .output_count_per_input
                .unwrap_or(current.output_count_per_input),
            sandbox_version: FormatVersion::LATEST,
        }
    }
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
    runtime: Runtime,
    app: &str,
    source: Bytes,
    limits: GuestLimits,
    actor: Option<String>,
) -> Result<DeployReport, AuditError> {
    let preparation = tokio::task::spawn_blocking(move || runtime.prepare_module(&source, &limits));
    let module = preparation.await.map_err(std::io::Error::from)??;
    let (_, deployment) =
        client.deploy_module(app, module.bytes, module.source_hash, limits, actor).await?;
    Ok(DeployReport {
        app: app.to_owned(),
        deployment: deployment.id,
        module_hash: deployment.module_hash,
        source_hash: deployment.source_hash,
        limits,
    })
}
