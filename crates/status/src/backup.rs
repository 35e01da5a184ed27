//! The age and the problems of the cluster's backup.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::Serialize;
use tailfold_client::{ClusterBackup, ClusterStatus};
use tailfold_protocol::{
    Error,
    backup::{BackupStatus, DamagedObject, LOST_IN_SOURCE_REASON, Period, REPLACED_HISTORY_ERROR},
};
use utoipa::ToSchema;

use super::{Problem, diagnosis::list_replicas, format_list};

/// A backup that is this far behind the clock is a problem, whatever the cause.
pub const MAX_BACKUP_AGE: Duration = Duration::from_mins(1);
/// The same for a backup whose last upload failed.
const MAX_FAILING_AGE: Duration = Duration::from_secs(10);
const SOURCE_REMEDY: &str = "Keep the source, and give every log node access to it and its credentials. The copy then continues by itself.";

/// The continuous backup to the archive.
#[derive(Debug, Serialize, ToSchema)]
pub struct BackupReport {
    /// The length of the period that a restore would lose now. While an error hides the latest
    /// backup, a restore could lose everything, and this counts from 1970.
    pub age_ms: u64,
    /// The cluster can be restored to every time from this one to `latest_time`. Both are null
    /// until the first backup is complete.
    pub earliest_time: Option<String>,
    pub latest_time: Option<String>,
    /// The earlier periods that can be restored too, oldest first. An outage follows each.
    pub earlier_periods: Vec<PeriodReport>,
    /// The error of an upload, a deletion or a scrub that has not succeeded since.
    pub error: Option<String>,
    /// The log nodes that cannot use the archive. They lead only groups that no other node can back up.
    pub failing_nodes: Vec<String>,
    /// After a restore, the size of the objects that only the source's archive holds. It is an upper
    /// bound until each group's leader has read or written a checkpoint of this backup.
    pub inherited_bytes: u64,
    pub damaged_objects: Vec<DamagedObjectReport>,
}

/// The cluster can be restored to every time from `earliest_time` to `latest_time`.
#[derive(Debug, Serialize, ToSchema)]
pub struct PeriodReport {
    pub earliest_time: String,
    pub latest_time: String,
}

/// An object of the backup that is missing or differs from its checksum.
#[derive(Debug, Serialize, ToSchema)]
pub struct DamagedObjectReport {
    /// Relative to the cluster's prefix.
    pub name: String,
    pub reason: String,
    /// Whether a log node has uploaded it again.
    pub is_repaired: bool,
}

impl From<DamagedObject> for DamagedObjectReport {
    fn from(DamagedObject { name, reason, is_repaired }: DamagedObject) -> Self {
        Self { name, reason, is_repaired }
    }
}

impl From<ClusterBackup> for BackupReport {
    fn from(backup: ClusterBackup) -> Self {
        let mut periods = backup.list_restorable_periods();
        let period = periods.pop();
        let describe_period = |Period { start, end }| PeriodReport {
            earliest_time: start.to_string(),
            latest_time: end.to_string(),
        };
        Self {
            age_ms: backup.get_age().as_millis() as u64,
            earliest_time: period.map(|period| period.start.to_string()),
            latest_time: period.map(|period| period.end.to_string()),
            earlier_periods: periods.into_iter().map(describe_period).collect(),
            error: backup.find_error().map(str::to_owned),
            failing_nodes: backup.list_failing_nodes().iter().map(ToString::to_string).collect(),
            inherited_bytes: backup.groups.values().map(|status| status.inherited_bytes).sum(),
            damaged_objects: (backup.groups.into_values())
                .flat_map(|status| status.damaged_objects)
                .map(Into::into)
                .collect(),
        }
    }
}

impl BackupReport {
    pub fn diagnose_problems(&self) -> Vec<Problem> {
        let (age, mut problems) = (Duration::from_millis(self.age_ms), Vec::new());
        let state = match self.latest_time {
            Some(_) => format!("The backup is {} s old", age.as_secs()),
            None => "No complete backup is known".into(),
        };
        match &self.error {
            Some(error) if error == REPLACED_HISTORY_ERROR => problems.push(Problem::new(
                format!("{state}: {error}."),
                "If the survivor of `force-sole-voter` has its data, stop the other log nodes and \
                 empty their data directories. If it is lost, start it with an empty data directory \
                 or drain it. The backup continues once every log node responds.",
            )),
            Some(error) if age >= MAX_FAILING_AGE || self.latest_time.is_none() => {
                problems.push(Problem::new(
                    format!("{state}: {error}."),
                    "Make the archive available to every log node. The backup then continues by itself.",
                ));
            }
            _ if age >= MAX_BACKUP_AGE => problems.push(Problem::new(
                format!("{state}."),
                "Wait while the log nodes upload their files. If it persists, check their bandwidth to the archive.",
            )),
            _ if !self.failing_nodes.is_empty() => problems.push(Problem::new(
                format!("The archive is unavailable to {}.", format_list(&self.failing_nodes)),
                "Make the same archive available to every log node. The node's log has the cause.",
            )),
            Some(error) if self.inherited_bytes > 0 => problems.push(Problem::new(
                format!("The backup still depends on the source of the restore, and fails: {error}."),
                SOURCE_REMEDY,
            )),
            _ => {}
        }
        let names: Vec<_> = self.damaged_objects.iter().map(|object| &object.name).collect();
        if !names.is_empty() {
            problems.push(Problem::new(
                format!("The backup has missing or damaged objects: {}.", format_list(&names)),
                "Follow \"Damaged objects\" in docs/backup.md.",
            ));
        }
        problems
    }
}

pub(super) fn diagnose_absence() -> Problem {
    Problem::new(
        "The cluster has no backup, so the loss of a shard's replicas loses its history.",
        "Configure an archive; see docs/backup.md.",
    )
}

/// `error` is the result of the request for the backup's status.
pub(super) fn diagnose_unknown_age(error: &Error) -> Problem {
    Problem::new(
        format!("The age of the backup is unknown: {error}."),
        "Retry, because an election takes about a second. If it persists, check the log nodes of \
         the group that does not answer.",
    )
}

/// Returns the number of files that replicas still read from the source of a restore. Returns `None`
/// instead of 0 if a group of a restored cluster has no leader among the replicas that answered.
pub(super) fn count_remote_files(status: &ClusterStatus) -> Option<u64> {
    let file_count = list_replicas(status).map(|(_, replica)| replica.remote_file_count).sum();
    let led_groups = BTreeSet::from_iter(status.list_leaders().map(|(_, replica)| replica.group));
    let is_complete = led_groups.len() > status.cluster_map.shards.len();
    (file_count > 0 || is_complete || !is_restored(status)).then_some(file_count)
}

/// Returns false only if every group has confirmed that it needs nothing from the source of a restore.
pub(super) fn needs_restore_source(
    status: &ClusterStatus,
    backup: &Result<Option<ClusterBackup>, Error>,
) -> bool {
    let is_backup_independent = backup.as_ref().is_ok_and(|backup| {
        backup.iter().flat_map(|backup| backup.groups.values()).all(has_copied_source)
    });
    is_restored(status) && !(is_backup_independent && count_remote_files(status) == Some(0))
}

/// An earlier version in the source can still replace an object that could not be copied.
fn has_copied_source(group: &BackupStatus) -> bool {
    group.inherited_bytes == 0
        && group.damaged_objects.iter().all(|object| object.reason != LOST_IN_SOURCE_REASON)
}

fn is_restored(status: &ClusterStatus) -> bool {
    status.cluster_map.origin_cluster_id.is_some()
}

/// Reports the log nodes that cannot copy those files.
pub(super) fn diagnose_source(status: &ClusterStatus) -> Option<Problem> {
    let errors: BTreeMap<_, _> = list_replicas(status)
        .filter_map(|(node, replica)| Some((node, replica.source_error.as_ref()?)))
        .collect();
    let (error, nodes) = (errors.values().next()?, Vec::from_iter(errors.keys()));
    Some(Problem::new(
        format!(
            "{} cannot copy files from the source of the restore: {error}.",
            format_list(&nodes)
        ),
        SOURCE_REMEDY,
    ))
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::{GroupId, Timestamp};

    use super::*;

    #[test]
    fn a_current_backup_that_cannot_copy_its_source_is_a_problem() {
        for (inherited_bytes, expected_count) in [(0, 0), (1, 1)] {
            let status = BackupStatus {
                restorable_period: Some(Period { start: Timestamp(0), end: Timestamp(0) }),
                error: Some("no credentials".into()),
                inherited_bytes,
                ..BackupStatus::default()
            };
            let report =
                BackupReport::from(ClusterBackup { groups: [(GroupId(0), status)].into() });
            assert_eq!(report.diagnose_problems().len(), expected_count);
        }
    }
}
