//! The limits of a new deployment.

use tailfold_client::Client;
use tailfold_protocol::{
    Error, GroupId,
    deployment::{Deployment, GuestLimits},
    version::FormatVersion,
};

/// An absent limit keeps its value from the application's latest deployment.
#[derive(Clone, Copy, Debug, Default)]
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
        Ok(self.derive_limits(client, find_latest_deployment(client, app).await?.as_ref()))
    }

    pub(crate) fn derive_limits(self, client: &Client, latest: Option<&Deployment>) -> GuestLimits {
        let limits =
            self.apply_to(latest.map(|latest| inherit_limits(latest.limits)).unwrap_or_default());
        GuestLimits { sandbox_version: client.get_cluster_map().active_version, ..limits }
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

pub(crate) async fn find_latest_deployment(
    client: &Client,
    app: &str,
) -> Result<Option<Deployment>, Error> {
    let read = match list_deployments(client, app).await {
        Err(Error::UnknownApplication(_)) => None,
        result => result?.pop(),
    };
    client.wait_for_latest_deployment(app, read).await
}

pub(crate) async fn list_deployments(client: &Client, app: &str) -> Result<Vec<Deployment>, Error> {
    client.list_deployments(GroupId(0), client.find_application(app).await?).await
}

/// Replaces the defaults of release 0.1, which are too low for ordinary code, with the present ones.
fn inherit_limits(mut limits: GuestLimits) -> GuestLimits {
    let (old, new) = (GuestLimits::SMALL, GuestLimits::default());
    if limits.sandbox_version == FormatVersion::V1 {
        if limits.gas_per_input == old.gas_per_input {
            limits.gas_per_input = new.gas_per_input;
        }
        if limits.stack_size == old.stack_size {
            limits.stack_size = new.stack_size;
        }
        if limits.output_count_per_input == old.output_count_per_input {
            limits.output_count_per_input = new.output_count_per_input;
        }
    }
    limits
}
