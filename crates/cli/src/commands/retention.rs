//! `tailfold retention`: shows or changes the audit horizon and the idempotency key lifetime.

use std::time::Duration;

use tailfold_gateway::administration::{RetentionChange, RetentionReport};
use tailfold_protocol::text::parse_duration;

use crate::{connection::ClusterArguments, output::OutputArguments};

#[derive(clap::Args)]
pub struct Arguments {
    /// Set for how long past states can be queried, such as 400d
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    audit_horizon: Option<Duration>,
    /// Set for how long an idempotency key deduplicates retries, such as 24h
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    idempotency_key_lifetime: Option<Duration>,
    /// Required to shorten either duration, which deletes data permanently
    #[arg(long)]
    confirm_deletion: bool,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { audit_horizon, idempotency_key_lifetime, confirm_deletion, output, cluster } =
        arguments;
    let client = cluster.connect_client().await?;
    let report: RetentionReport = match audit_horizon.or(idempotency_key_lifetime) {
        None => client.fetch_cluster_map().await?.retention.into(),
        Some(_) => {
            RetentionChange { audit_horizon, idempotency_key_lifetime, confirm_deletion }
                .apply_to(&client, None)
                .await?
        }
    };
    output.print_result(&report, |report| {
        format!(
            "Audit horizon:            {}\nIdempotency key lifetime: {}",
            report.audit_horizon, report.idempotency_key_lifetime
        )
    })
}
