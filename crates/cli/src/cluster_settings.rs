//! The options that `init` and `dev` share for a new cluster.

use std::time::Duration;

use tailfold_cluster::ClusterSettings;
use tailfold_protocol::{archive::ArchiveConfig, text::parse_duration};

#[derive(clap::Args)]
#[command(next_help_heading = "New cluster")]
pub struct SettingsArguments {
    /// How far back past states can be queried [default: 400d]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub audit_horizon: Option<Duration>,
    /// Raft groups that divide the workloads; cannot be changed later
    #[arg(long, value_name = "N", default_value_t = ClusterSettings::default().shard_count)]
    shards: u32,
    /// Event-loop threads for shards on each log node; cannot be changed later
    #[arg(long, value_name = "N", default_value_t = ClusterSettings::default().lane_count)]
    lanes: u16,
    /// Replicas of each shard: 1, 3 or 5 [default: 5 with five or more log nodes, otherwise 3]
    #[arg(long, value_name = "N")]
    replicas: Option<u8>,
    /// Move old segments to s3://BUCKET/PREFIX or file:///DIRECTORY
    #[arg(long, value_name = "URL")]
    archive_url: Option<String>,
    /// The URL of an S3-compatible server other than AWS
    #[arg(long, value_name = "URL", requires = "archive_url")]
    archive_endpoint: Option<String>,
    /// The region of the archive's bucket
    #[arg(long, value_name = "REGION", requires = "archive_url")]
    archive_region: Option<String>,
    /// The age at which a segment moves to the archive [default: 1d]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, requires = "archive_url")]
    archive_after: Option<Duration>,
}

impl SettingsArguments {
    pub fn build_settings(&self, log_node_count: usize) -> ClusterSettings {
        let mut settings = ClusterSettings {
            shard_count: self.shards,
            lane_count: self.lanes,
            replica_count: self.replicas.unwrap_or(if log_node_count >= 5 { 5 } else { 3 }),
            archive: self.archive_url.clone().map(|url| ArchiveConfig {
                url,
                endpoint: self.archive_endpoint.clone(),
                region: self.archive_region.clone(),
                after_seconds: self.archive_after.map(|age| age.as_secs()),
            }),
            ..ClusterSettings::default()
        };
        if let Some(audit_horizon) = self.audit_horizon {
            settings.retention.audit_horizon = audit_horizon;
        }
        settings
    }
}
