//! Requests about a group's backup, and the configuration of a restore.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{NodeId, Timestamp, archive::ArchiveConfig};

/// No caller waits for a group's clocks to reach a time that is further ahead of them.
pub const MAX_AWAITED_TIME_LEAD: Duration = Duration::from_mins(1);

/// The backup from which a cluster was created: the table `[restore]` of its log nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreConfig {
    /// Every group keeps the entries that are stamped at or before this time.
    #[serde(rename = "time_us")]
    pub time: Timestamp,
    /// The latest time in any group's backup when the restore was planned.
    #[serde(rename = "source_time_us")]
    pub source_time: Timestamp,
    /// The cluster that wrote the backup, then the earlier ones whose objects it still referenced.
    pub sources: Vec<RestoreSource>,
}

/// Another cluster's archive, which is only read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreSource {
    pub cluster_id: String,
    pub archive: ArchiveConfig,
}

/// A request to a group's leader. Each returns its [`BackupStatus`] at once.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum BackupRequest {
    GetStatus,
    /// Uploads without waiting for the interval, unless the backup has reached `time`.
    Upload {
        time: Timestamp,
    },
    /// Reads every object, unless a verification has done so that started at or after `time`.
    Verify {
        time: Timestamp,
    },
}

/// The times from `start` to `end`, inclusive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    pub start: Timestamp,
    pub end: Timestamp,
}

/// One group's backup, as its leader knows it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BackupStatus {
    /// The time of the last applied entry.
    pub group_time: Timestamp,
    /// The latest period in which the group can be restored to any time.
    pub restorable_period: Option<Period>,
    /// The elapsed time since the end of that period or, without one, since this leader's election.
    /// With an error and no known period, it counts from 1970.
    pub age: Duration,
    /// The error of a job that has not succeeded since.
    pub error: Option<String>,
    /// The size of the objects that are not yet copied from the source of a restore.
    pub inherited_bytes: u64,
    /// What scrubs and verifications have found, apart from what they repaired.
    pub damaged_objects: Vec<DamagedObject>,
    /// The latest complete verification.
    pub verification: Option<Verification>,
    /// The restorable periods before `restorable_period`, oldest first. An outage follows each.
    #[serde(default, with = "crate::version::since_v3")]
    pub earlier_periods: Vec<Period>,
    /// How far the log's time is ahead of the group's clocks, as after the clocks were set back.
    #[serde(default, with = "crate::version::since_v3")]
    pub time_lead: Duration,
    /// The group's nodes that have been unable to use the archive for some seconds.
    #[serde(default, with = "crate::version::since_v4")]
    pub failing_nodes: Vec<NodeId>,
    /// For the metadata group, the leader's [`ArchiveConfig`] in JSON, whose optional fields postcard cannot omit.
    #[serde(default, with = "crate::version::since_v4")]
    pub archive_config: Option<String>,
}

/// The [`BackupStatus::error`] of a leader whose archive has a batch with a higher override count.
pub const REPLACED_HISTORY_ERROR: &str =
    "an override has replaced this leader's history in the archive";

/// The [`DamagedObject::reason`] of an inherited object that could not be copied.
pub const LOST_IN_SOURCE_REASON: &str = "the source of the restore has no intact copy";

/// A log node's access to the archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveHealth {
    /// Whether its configuration has an archive.
    pub has_archive: bool,
    /// Whether the node has ever read the archive's marker at its URL. No peer then creates one.
    pub has_seen_marker: bool,
    /// Of its configuration once it has seen the marker, and 0 before.
    pub restore_window_seconds: u32,
    /// For how long its probes have failed.
    pub failure_seconds: Option<u16>,
    /// Whether the upload of a group that it leads has failed or is overdue.
    pub has_stalled_upload: bool,
    /// Whether its writes have succeeded for some seconds, in which a leader's have failed.
    pub can_take_over: bool,
    /// In a restored cluster without an archive, whether its replicas have copied the source's files.
    pub has_copied_files: bool,
    /// Whether every log node responds to it.
    pub reaches_all_nodes: bool,
    /// The latest batch of the metadata group that its archive held when it was last readable.
    pub metadata_batch: Option<BatchId>,
    /// The intersection of the latest restorable periods of the groups that it leads, which is empty
    /// if `start > end`. It has no meaning unless the number of these periods is positive.
    pub led_period: Period,
    pub led_period_count: u16,
    /// The wrapping sum of the hashes of those groups' ids. During a handover, two nodes report one group.
    pub led_group_digest: u64,
}

/// Distinguishes the batches that two copies of an archive have under one number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchId {
    pub time: Timestamp,
    pub number: u64,
}

impl BackupStatus {
    /// Returns the elapsed time in which the log's time has advanced by `duration`. It runs at half
    /// speed while it is ahead of the clocks.
    pub fn estimate_elapsed_time(&self, duration: Duration) -> Duration {
        duration + duration.min(self.time_lead)
    }
}

/// The result of reading every object of a group's backup.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verification {
    /// The time that the backup had reached at the start.
    pub started_at: Timestamp,
    pub object_count: u64,
    pub size_bytes: u64,
    /// At most [`MAX_DAMAGED_OBJECT_COUNT`].
    pub damaged_objects: Vec<DamagedObject>,
}

/// The limit on the damaged objects that one group reports.
pub const MAX_DAMAGED_OBJECT_COUNT: usize = 100;

/// An object that is missing or differs from its checksum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamagedObject {
    /// Relative to the cluster's prefix.
    pub name: String,
    pub reason: String,
    /// Whether the leader has uploaded it again.
    pub is_repaired: bool,
}

impl Period {
    /// Returns the times that all `periods` contain, if there are any.
    pub fn intersect_all(periods: impl IntoIterator<Item = Option<Self>>) -> Option<Self> {
        let intersect = |left: Option<Self>, right: Option<Self>| {
            Some(Self { start: left?.start.max(right?.start), end: left?.end.min(right?.end) })
        };
        periods.into_iter().reduce(intersect)?.filter(|period| period.start <= period.end)
    }

    /// Returns the times that every list contains. The periods of each list, and of the result, are
    /// disjoint and ascend.
    pub fn intersect_lists(lists: impl IntoIterator<Item = Vec<Self>>) -> Vec<Self> {
        let intersect = |left: Vec<Self>, right: Vec<Self>| {
            let pairs =
                left.iter().flat_map(|left| right.iter().map(|right| [Some(*left), Some(*right)]));
            pairs.filter_map(Self::intersect_all).collect()
        };
        lists.into_iter().reduce(intersect).unwrap_or_default()
    }
}
