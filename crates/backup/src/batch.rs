//! A batch: consecutive committed entries of one group.
//!
//! Its object has two frames: a [`BatchHeader`], and the entries in one Zstandard frame. A *run* is
//! a sequence of batches with no entry missing between them. A new run starts after a rewind, and
//! when the leader no longer holds the entries that follow the last batch.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    LogIndex, Timestamp,
    backup::{MAX_AWAITED_TIME_LEAD, Period},
    codec::{decode_value, encode_into},
    replication::{LogEntry, LogPosition},
};
use tailfold_storage::StorageError;

use crate::object::{append_frame, take_frame, take_last_frame};

const COMPRESSION_LEVEL: i32 = -1;
/// The memory that an entry occupies apart from its data.
const ENTRY_OVERHEAD_BYTES: u64 = size_of::<StampedEntry>() as u64;

/// An applied entry, with the group's time after it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StampedEntry {
    pub index: LogIndex,
    pub time: Timestamp,
    pub entry: LogEntry,
}

impl StampedEntry {
    pub fn get_position(&self) -> LogPosition {
        LogPosition { term: self.entry.term, index: self.index }
    }

    pub(crate) fn get_size_bytes(&self) -> u64 {
        self.entry.data.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

/// A checkpoint whose files are all in the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CheckpointRef {
    pub number: u64,
    pub time: Timestamp,
    /// No earlier batch of its run has an entry after the checkpoint.
    pub first_batch: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BatchHeader {
    pub number: u64,
    /// The number of the first batch of this run.
    pub run_start: u64,
    /// Of the last entry.
    pub position: LogPosition,
    /// Of the last entry. No later entry that changes the group's state has the same time.
    pub time: Timestamp,
    /// The latest checkpoint, which can be of an earlier run.
    pub checkpoint: Option<CheckpointRef>,
    /// From the first checkpoint of the latest run that has one, to that run's end.
    pub restorable_period: Option<Period>,
    /// Of the group's membership. A leader with a lower one has an abandoned history.
    #[serde(default, with = "tailfold_protocol::version::since_v4")]
    pub override_count: u32,
    /// The ids of the history that began this backup, and of the one that wrote this batch. They
    /// differ after an override from a replica without entries, which can be discarded later.
    #[serde(default, with = "tailfold_protocol::version::since_v4")]
    pub history_ids: Option<[Timestamp; 2]>,
    /// A time that the backups of all groups had reached before this upload.
    #[serde(default, with = "tailfold_protocol::version::since_v4")]
    pub common_end: Option<Timestamp>,
    /// A time of another group that is over `MAX_AWAITED_TIME_LEAD` ahead of this group and its clocks.
    #[serde(default, with = "tailfold_protocol::version::since_v4")]
    pub future_group_time: Option<Timestamp>,
}

impl BatchHeader {
    /// Returns the header of a batch that ends with `last` and follows `previous`, which is the
    /// latest intact batch.
    pub fn new(
        number: u64,
        previous: Option<Self>,
        continues_run: bool,
        last: &StampedEntry,
        uploaded_checkpoint: Option<CheckpointRef>,
    ) -> Self {
        let run_start = previous.filter(|_| continues_run).map_or(number, |batch| batch.run_start);
        let checkpoints = [previous.and_then(|batch| batch.checkpoint), uploaded_checkpoint];
        let checkpoint = (checkpoints.into_iter().flatten())
            .filter(|checkpoint| checkpoint.time < last.time)
            .max_by_key(|checkpoint| checkpoint.number);
        let restorable_period = previous.and_then(|batch| batch.restorable_period);
        let (position, time) = (last.get_position(), last.time);
        let override_count = previous.map_or(0, |batch| batch.override_count);
        let mut header = Self {
            number,
            run_start,
            position,
            time,
            checkpoint,
            restorable_period,
            override_count,
            history_ids: previous.and_then(|batch| batch.history_ids),
            common_end: None,
            future_group_time: previous.and_then(|batch| batch.future_group_time),
        };
        if let Some(checkpoint) = header.get_base_checkpoint() {
            let was_restorable =
                continues_run && previous.and_then(Self::get_base_checkpoint).is_some();
            let start = restorable_period
                .filter(|_| was_restorable)
                .map_or(checkpoint.time, |period| period.start);
            header.restorable_period = Some(Period { start, end: time });
        }
        header
    }

    /// Keeps the previous batch's `future_group_time` until `own_time` nears it, because a restart
    /// while that group is down resets `cluster_time`.
    pub fn record_cluster_time(&mut self, cluster_time: Timestamp, own_time: Timestamp) {
        self.future_group_time = (self.future_group_time.max(Some(cluster_time)))
            .filter(|time| time.duration_since(own_time) > MAX_AWAITED_TIME_LEAD);
    }

    /// Returns the checkpoint from which a replay reaches the end of this batch.
    pub fn get_base_checkpoint(self) -> Option<CheckpointRef> {
        self.checkpoint.filter(|checkpoint| checkpoint.first_batch >= self.run_start)
    }

    /// The time distinguishes entries that two histories have at one position.
    pub fn ends_with(&self, entry: &StampedEntry) -> bool {
        (self.position, self.time) == (entry.get_position(), entry.time)
    }
}

pub(crate) fn encode_batch(header: &BatchHeader, entries: &[StampedEntry]) -> Bytes {
    let size_bytes: u64 = entries.iter().map(StampedEntry::get_size_bytes).sum();
    let mut encoded = Vec::with_capacity(size_bytes as usize);
    encode_into(entries, &mut encoded);
    let compressed =
        zstd::bulk::compress(&encoded, COMPRESSION_LEVEL).expect("any bytes can be compressed");
    let mut object = encoded;
    object.clear();
    append_frame(header, &mut object);
    append_frame(&serde_bytes::Bytes::new(&compressed), &mut object);
    object.into()
}

/// Verifies the object `name`, and returns its header and its compressed entries.
pub(crate) fn split_batch(
    name: &str,
    mut object: Bytes,
) -> Result<(BatchHeader, Bytes), StorageError> {
    Ok((take_frame(name, &mut object)?, take_last_frame(name, object)?))
}

pub(crate) fn decode_entries(name: &str, object: Bytes) -> Result<Vec<StampedEntry>, StorageError> {
    let (_, compressed) = split_batch(name, object)?;
    let encoded = zstd::decode_all(&compressed[..])
        .map_err(|error| StorageError::new_damaged(name, error))?;
    decode_value(&encoded).map_err(StorageError::Malformed)
}
