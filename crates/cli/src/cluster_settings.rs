//! The options that `init` and `dev` share for a new cluster.

use std::{fmt::Display, time::Duration};

use anyhow::{bail, ensure};
use tailfold_cluster::ClusterSettings;
use tailfold_protocol::{
    archive::{ArchiveConfig, DEFAULT_ARCHIVE_AFTER, DEFAULT_RESTORE_WINDOW},
    cluster::ClusterMap,
    text::{format_duration, parse_duration},
};

use crate::{output::print_note, restore_arguments::RestoreArguments};

#[derive(clap::Args)]
#[command(next_help_heading = "New cluster", group = clap::ArgGroup::new("object_store").multiple(true))]
pub struct SettingsArguments {
    /// How far back past states can be queried [default: 400d]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub audit_horizon: Option<Duration>,
    /// Raft groups that divide the workloads; cannot be changed later [default: 24]
    #[arg(long, value_name = "N")]
    shards: Option<u32>,
    /// Event-loop threads for shards on each log node; cannot be changed later [default: 6]
    #[arg(long, value_name = "N")]
    lanes: Option<u16>,
    /// Replicas of each shard: 1, 3 or 5 [default: 5 with five or more log nodes, otherwise 3]
    #[arg(long, value_name = "N")]
    replicas: Option<u8>,
    /// Poll for the lowest latency, which takes up to four cores for each log node and one for each agent and client
    #[arg(long)]
    pub low_latency: bool,
    /// Back up, and move old segments, to s3://BUCKET/PREFIX or file:///DIRECTORY
    #[arg(long, value_name = "URL", group = "object_store")]
    archive_url: Option<String>,
    /// The URL of an S3-compatible server other than AWS
    #[arg(long, value_name = "URL", requires = "object_store")]
    archive_endpoint: Option<String>,
    /// The region of the archive's bucket
    #[arg(long, value_name = "REGION", requires = "object_store")]
    archive_region: Option<String>,
    /// Encrypt the archive's objects with this KMS key (SSE-KMS) [default: as the bucket does]
    #[arg(long, value_name = "KEY_ID", requires = "archive_url")]
    archive_kms_key_id: Option<String>,
    /// Take S3 credentials from the machine's instance role
    #[arg(long, requires = "object_store")]
    archive_instance_role: bool,
    /// The age at which a segment moves to the archive [default: 1d]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, requires = "archive_url")]
    archive_after: Option<Duration>,
    /// How far back a restore can go, within the audit horizon [default: 7d]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, requires = "archive_url")]
    restore_window: Option<Duration>,
    #[command(flatten)]
    pub restore: RestoreArguments,
}

impl SettingsArguments {
    /// Returns the settings of a new cluster. Reads the backup that `--restore-from` names.
    pub fn build_settings(&self, log_node_count: usize) -> anyhow::Result<ClusterSettings> {
        let archive = ArchiveConfig {
            url: self.archive_url.clone().unwrap_or_default(),
            endpoint: self.archive_endpoint.clone(),
            region: self.archive_region.clone(),
            kms_key_id: self.archive_kms_key_id.clone(),
            instance_role: self.archive_instance_role,
            after_seconds: self.archive_after.map(|age| age.as_secs()),
            restore_window_seconds: self.restore_window.map(|window| window.as_secs()),
        };
        let mut settings = ClusterSettings {
            replica_count: self.replicas.unwrap_or(if log_node_count >= 5 { 5 } else { 3 }),
            restore: self.restore.prepare_restore(&archive)?,
            is_low_latency: self.low_latency,
            skips_restore_pause: self.restore.resume,
            archive: self.archive_url.is_some().then_some(archive),
            ..ClusterSettings::default()
        };
        if let Some(restore) = &settings.restore {
            let map = &restore.source_map;
            (settings.shard_count, settings.retention) = (map.shards.len() as u32, map.retention);
            ensure!(
                self.audit_horizon.is_none_or(|horizon| horizon >= map.retention.audit_horizon),
                "--audit-horizon is shorter than the backup's {}, which would delete history; omit it",
                format_duration(map.retention.audit_horizon)
            );
            for cluster_id in &restore.skipped_cluster_ids {
                print_note(&format!(
                    "ignoring cluster {cluster_id}, which never completed a backup"
                ));
            }
            if settings.archive.is_none() {
                print_note(
                    "without --archive-url, the new cluster has no backup and copies the whole history to its disks",
                );
            }
        }
        settings.lane_count = self.lanes.unwrap_or(settings.lane_count);
        settings.shard_count = self.shards.unwrap_or(settings.shard_count);
        if let Some(audit_horizon) = self.audit_horizon {
            settings.retention.audit_horizon = audit_horizon;
        }
        Ok(settings)
    }

    /// Fails if an option was passed whose value differs from `map` or `archive` of a reopened cluster.
    pub fn check_existing_cluster(
        &self,
        map: &ClusterMap,
        archive: Option<&ArchiveConfig>,
    ) -> anyhow::Result<()> {
        check_option("--shards", self.shards, Some(map.shards.len() as u32))?;
        // A new cluster gets at most one lane for each shard.
        let lane_count = self.lanes.map(|count| usize::from(count).min(map.shards.len()));
        check_option("--lanes", lane_count, Some(map.lane_count.into()))?;
        check_option("--replicas", self.replicas, Some(map.replica_count))?;
        // Without it, the other options describe the source of a restore.
        let Some(url) = &self.archive_url else { return Ok(()) };
        let stored_url = archive.map(|archive| archive.url.trim_end_matches('/'));
        check_option("--archive-url", Some(url.trim_end_matches('/')), stored_url)?;
        let archive = archive.expect("its URL is equal");
        for (name, passed, stored) in [
            ("--archive-endpoint", &self.archive_endpoint, &archive.endpoint),
            ("--archive-region", &self.archive_region, &archive.region),
            ("--archive-kms-key-id", &self.archive_kms_key_id, &archive.kms_key_id),
        ] {
            check_option(name, passed.as_ref(), stored.as_ref())?;
        }
        let instance_role = self.archive_instance_role.then_some(true);
        check_option("--archive-instance-role", instance_role, Some(archive.instance_role))?;
        let format_seconds = |seconds| format_duration(Duration::from_secs(seconds));
        for (name, passed, stored, default) in [
            ("--archive-after", self.archive_after, archive.after_seconds, DEFAULT_ARCHIVE_AFTER),
            (
                "--restore-window",
                self.restore_window,
                archive.restore_window_seconds,
                DEFAULT_RESTORE_WINDOW,
            ),
        ] {
            let passed = passed.map(|duration| format_seconds(duration.as_secs()));
            check_option(name, passed, Some(format_seconds(stored.unwrap_or(default.as_secs()))))?;
        }
        Ok(())
    }
}

fn check_option<T: Display + PartialEq>(
    name: &str,
    passed: Option<T>,
    stored: Option<T>,
) -> anyhow::Result<()> {
    let Some(passed) = passed.filter(|passed| Some(passed) != stored.as_ref()) else {
        return Ok(());
    };
    bail!(
        "{name} is {passed}, but the cluster in --data-dir has {}; the option applies only to a new \
         cluster, so omit it or use a new directory",
        stored.map_or("none".into(), |stored| stored.to_string())
    )
}
