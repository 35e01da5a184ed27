//! Retention, tokens and the administration log, in the form that users see.

use std::time::Duration;

use serde::Serialize;
use tailfold_client::Client;
use tailfold_protocol::{
    Error,
    cluster::Retention,
    metadata::{AdminLogRecord, Change},
    text::format_duration,
};

/// For how long history and idempotency keys are kept.
#[derive(Debug, Serialize, utoipa::ToSchema)]
pub struct RetentionReport {
    #[schema(example = "400d")]
    pub audit_horizon: String,
    #[schema(example = "1d")]
    pub idempotency_key_lifetime: String,
}

impl From<Retention> for RetentionReport {
    fn from(retention: Retention) -> Self {
        Self {
            audit_horizon: format_duration(retention.audit_horizon),
            idempotency_key_lifetime: format_duration(retention.idempotency_key_lifetime),
        }
    }
}

/// An absent duration keeps its value.
#[derive(Clone, Copy, Debug)]
pub struct RetentionChange {
    pub audit_horizon: Option<Duration>,
    pub idempotency_key_lifetime: Option<Duration>,
    pub confirm_deletion: bool,
}

impl RetentionChange {
    /// Refuses to shorten either duration without `confirm_deletion`.
    pub async fn apply_to(
        self,
        client: &Client,
        actor: Option<String>,
    ) -> Result<RetentionReport, Error> {
        let current = client.fetch_cluster_map().await?.retention;
        let retention = Retention {
            audit_horizon: self.audit_horizon.unwrap_or(current.audit_horizon),
            idempotency_key_lifetime: self
                .idempotency_key_lifetime
                .unwrap_or(current.idempotency_key_lifetime),
        };
        let change = Change::SetRetention { retention, confirm_deletion: self.confirm_deletion };
        Ok(client.apply_change(change, actor).await?.retention.into())
    }
}

/// One administrative action.
#[derive(Debug, Serialize, utoipa::ToSchema)]
pub struct AdminLogEntry {
    pub offset: u64,
    pub timestamp: String,
    /// A token name or a node id.
    pub actor: String,
    pub description: String,
}

impl From<AdminLogRecord> for AdminLogEntry {
    fn from(AdminLogRecord { offset, timestamp, actor, description }: AdminLogRecord) -> Self {
        Self { offset, timestamp: timestamp.to_string(), actor, description }
    }
}
