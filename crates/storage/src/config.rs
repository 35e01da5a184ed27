//! Thresholds of the group store. Replicas with equal values write identical segments.

use std::{num::NonZeroU64, time::Duration};

use serde::{Deserialize, Deserializer};
use tailfold_protocol::text::deserialize_duration;

/// The table `[tuning.store]` of a node's configuration file. The measurements behind the defaults
/// are in `journal/segment-layout.md`.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreConfig {
    /// The mean size of the buffered records at a seal.
    pub seal_size_bytes: usize,
    /// The uncompressed size at which a block ends.
    pub block_size_bytes: usize,
    /// The Zstandard level of blocks.
    pub compression_level: i32,
    /// The uncompressed size at which a table of outputs ends. A subscription that reads from disk
    /// sorts one table at a time.
    pub output_table_size_bytes: u64,
    /// The number of segments of one level that are merged into one.
    #[serde(deserialize_with = "deserialize_fan_in")]
    pub merge_fan_in: usize,
    /// The uncompressed size from which a segment is not merged again. It grows up to eightfold
    /// once the history exceeds 1,024 times this size.
    pub final_segment_size_bytes: u64,
    /// Thinning creates no gap between snapshots that is longer than this number of inputs.
    pub max_thinned_gap_inputs: u64,
    /// The capacity of the node's cache of decompressed blocks and indexes.
    pub cache_size_bytes: u64,
    /// The node's memory limit for the filters of idempotency keys. A filter beyond the limit is
    /// read from its file in each lookup.
    pub key_filter_size_bytes: u64,
    /// The space that one step of a file's removal frees.
    pub removal_step_bytes: NonZeroU64,
    /// The scrub rate of each group.
    pub scrub_bytes_per_second: u64,
    /// The delay between two scrub passes of a group.
    #[serde(deserialize_with = "deserialize_duration")]
    pub scrub_interval: Duration,
    /// The delay before a failed job is retried.
    #[serde(deserialize_with = "deserialize_duration")]
    pub retry_delay: Duration,
    /// The age at which a segment moves to the archive, if the node has one. Set by its `[archive]`.
    #[serde(skip)]
    pub archive_after: Duration,
    /// The delay between trimming an archived segment and deleting its object, during which
    /// lagging replicas can still read it.
    #[serde(deserialize_with = "deserialize_duration")]
    pub archive_deletion_delay: Duration,
    /// The mean time between two uploads of a group's entries.
    #[serde(deserialize_with = "deserialize_duration")]
    pub backup_interval: Duration,
    /// The size of a group's entries after which it uploads a checkpoint. A restore replays them.
    pub backup_checkpoint_bytes: u64,
    /// The limit on a group's entries that wait in memory for the archive.
    pub backup_buffer_bytes: u64,
    /// How far back a restore can go, within the audit horizon. Set by the node's `[archive]`.
    #[serde(skip)]
    pub restore_window: Duration,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            seal_size_bytes: 16 << 20,
            block_size_bytes: 32 << 10,
            compression_level: -1,
            output_table_size_bytes: 4 << 20,
            merge_fan_in: 16,
            final_segment_size_bytes: 128 << 20,
            max_thinned_gap_inputs: 50_000,
            cache_size_bytes: 256 << 20,
            key_filter_size_bytes: 8 << 30,
            removal_step_bytes: const { NonZeroU64::new(1 << 20).unwrap() },
            scrub_bytes_per_second: 512 << 10,
            scrub_interval: Duration::from_secs(60),
            retry_delay: Duration::from_secs(1),
            archive_after: tailfold_protocol::archive::DEFAULT_ARCHIVE_AFTER,
            archive_deletion_delay: Duration::from_secs(24 * 60 * 60),
            backup_interval: Duration::from_secs(2),
            backup_checkpoint_bytes: 32 << 20,
            backup_buffer_bytes: 64 << 20,
            restore_window: tailfold_protocol::archive::DEFAULT_RESTORE_WINDOW,
        }
    }
}

impl StoreConfig {
    /// Returns thresholds at which a few kilobytes of records exercise every kind of job.
    pub fn new_for_tests() -> Self {
        Self {
            seal_size_bytes: 4 << 10,
            block_size_bytes: 256,
            output_table_size_bytes: 1 << 10,
            merge_fan_in: 3,
            final_segment_size_bytes: 16 << 10,
            cache_size_bytes: 64 << 10,
            removal_step_bytes: const { NonZeroU64::new(4 << 10).unwrap() },
            scrub_interval: Duration::from_secs(5),
            retry_delay: Duration::from_millis(100),
            backup_interval: Duration::from_millis(500),
            backup_checkpoint_bytes: 16 << 10,
            ..Self::default()
        }
    }
}

fn deserialize_fan_in<'de, D: Deserializer<'de>>(deserializer: D) -> Result<usize, D::Error> {
    match usize::deserialize(deserializer)? {
        fan_in @ 2.. => Ok(fan_in),
        fan_in => Err(serde::de::Error::custom(format!("merge_fan_in={fan_in} is below 2"))),
    }
}
