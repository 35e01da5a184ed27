//! The options with which `init` and `dev` create a cluster from a backup.

use anyhow::{Context, ensure};
use serde::Serialize;
use tailfold_cluster::ClusterSettings;
use tailfold_log::{PreparedRestore, RestoreRequest, prepare_restore};
use tailfold_protocol::{Timestamp, archive::ArchiveConfig, backup::RestoreConfig};

use crate::time::TimezoneArguments;

#[derive(clap::Args)]
#[command(next_help_heading = "Restore")]
pub struct RestoreArguments {
    /// Create the cluster from the backup at URL, the old cluster's --archive-url
    #[arg(long, value_name = "URL", group = "object_store")]
    restore_from: Option<String>,
    /// Keep what was saved at or before this time [default: the latest that the backup covers]
    #[arg(long, value_name = "TIME", requires = "restore_from")]
    restore_time: Option<String>,
    #[command(flatten)]
    timezone: TimezoneArguments,
    /// The old cluster's id, if several clusters back up to the URL
    #[arg(long, value_name = "ID", requires = "restore_from")]
    restore_cluster: Option<String>,
    /// The S3-compatible server of the backup [default: --archive-endpoint]
    #[arg(long, value_name = "URL", requires = "restore_from")]
    restore_endpoint: Option<String>,
    /// The region of the backup's bucket [default: --archive-region]
    #[arg(long, value_name = "REGION", requires = "restore_from")]
    restore_region: Option<String>,
    /// Do not wait for `resume --all`. Timers then fire as soon as the backup's inputs and messages
    /// are processed, before producers can resend the lost inputs. Appends that can affect a timer wait for that
    #[arg(long, requires = "restore_from")]
    pub resume: bool,
}

impl RestoreArguments {
    /// Reads the backup, if one is named. `defaults` has the settings of the new cluster's archive.
    pub fn prepare_restore(
        &self,
        defaults: &ArchiveConfig,
    ) -> anyhow::Result<Option<PreparedRestore>> {
        let Some(url) = self.restore_from.clone() else { return Ok(None) };
        let mut archive = ArchiveConfig {
            url,
            kms_key_id: None,
            after_seconds: None,
            restore_window_seconds: None,
            ..defaults.clone()
        };
        archive.endpoint = self.restore_endpoint.clone().or(archive.endpoint);
        archive.region = self.restore_region.clone().or(archive.region);
        let (cluster_id, time) = (self.restore_cluster.clone(), self.parse_time()?);
        let restore = prepare_restore(&RestoreRequest { archive, cluster_id, time });
        restore.map(Some).context("cannot use --restore-from")
    }

    /// Fails if a backup is named and `existing`, which a reopened cluster has, is another one.
    pub fn check_existing_cluster(&self, existing: Option<&RestoreConfig>) -> anyhow::Result<()> {
        let Some(url) = &self.restore_from else { return Ok(()) };
        let time = self.parse_time()?;
        let is_same =
            existing.is_some_and(|RestoreConfig { time: restored_time, sources, .. }| {
                time.is_none_or(|time| time == *restored_time)
                    && sources.first().is_some_and(|source| {
                        source.archive.url == *url
                            && self
                                .restore_cluster
                                .as_ref()
                                .is_none_or(|id| *id == source.cluster_id)
                    })
            });
        ensure!(
            is_same,
            "--data-dir already contains another cluster; --restore-from needs a new directory"
        );
        Ok(())
    }

    fn parse_time(&self) -> anyhow::Result<Option<Timestamp>> {
        let time = self.restore_time.as_deref().map(|time| self.timezone.parse_time(time));
        time.transpose().context("invalid --restore-time")
    }
}

/// What a restore keeps and loses.
#[derive(Serialize)]
pub struct RestoreReport {
    source_cluster_id: String,
    /// Everything that the source saved later is lost.
    restored_time: String,
    /// The last time in the source's backup. The source can have run for longer.
    source_time: String,
    /// Whether the cluster starts paused.
    starts_paused: bool,
}

impl RestoreReport {
    /// Returns `None` for a cluster that is not restored.
    pub fn from_settings(settings: &ClusterSettings) -> Option<Self> {
        let restore = settings.restore.as_ref()?;
        let RestoreConfig { time, source_time, sources } = &restore.config;
        Some(Self {
            starts_paused: !settings.skips_restore_pause,
            source_cluster_id: sources[0].cluster_id.clone(),
            restored_time: time.to_string(),
            source_time: source_time.to_string(),
        })
    }

    /// Returns a paragraph, or nothing for a cluster that is not restored.
    pub fn format_report(report: Option<&Self>) -> String {
        let Some(Self { source_cluster_id, restored_time, source_time, starts_paused }) = report
        else {
            return String::new();
        };
        let next_step = match starts_paused {
            true => {
                "The cluster starts paused: it saves appends, and processes no input or timer.\n\
                     Have producers resend the lost period, and then run `tailfold resume --all`.\n"
            }
            false => {
                "Timers fire once the backup's inputs and messages are processed.\n\
                     Admit traffic after `tailfold status --check` passes.\n"
            }
        };
        format!(
            "Restored cluster {source_cluster_id} as of {restored_time}.\n\
             The period from then until that cluster stopped is lost; its backup ends at {source_time}.\n\
             Every old token is invalid, and this cluster has a new administrator's token.\n{next_step}\n"
        )
    }
}
