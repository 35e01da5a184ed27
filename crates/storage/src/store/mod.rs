//! The store of one replicated group: its records, idempotency keys, blobs and checkpoint.
//!
//! ```text
//! active memtable -seal-> sealed memtables -flush-> `manifest` -write-> `durable_manifest`
//! ```
//!
//! The lane owns the store and changes only memory. Jobs write new files, and `poll` adds them to
//! the manifest.
//!
//! # Invariants
//!
//! - A manifest's files hold exactly what was appended before its checkpoint was sealed, except
//!   for what thinning and trimming removed. Replaying the log from that checkpoint restores the rest.
//! - Seals and merges are functions of the log, so all replicas write the same segments.

mod flush;
mod jobs;
mod maintenance;
mod open;
mod plan;
mod policy;
mod removal;
mod scrub;
mod transfer;

use std::{collections::VecDeque, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
pub use plan::ReadPlan;
use tailfold_protocol::{
    ChunkOffset, Digest, LogIndex, OutputSequence, Timestamp, WorkloadIndex,
    codec::{encode_into, encode_stored},
    records::{InputRecord, OutputBody, OutputRecord},
    step::SnapshotRecord,
};
pub use transfer::{CheckpointExport, CheckpointImport, PieceId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::{flush::SealedMemtable, jobs::Scheduler, scrub::Scrubber};
use crate::{
    Checkpoint, KeyRecord, StorageError,
    file::Directory,
    keys::KeyRun,
    manifest::{Manifest, Times},
    memtable::Memtable,
    record::{RecordId, Stream},
};

/// The number of sealed memtables from which the store is backlogged.
const MAX_SEALED_COUNT: usize = 3;
/// The advance of the shard time after which time-based jobs are considered again.
const TIME_RESOLUTION: Duration = Duration::from_millis(250);

/// One replica's applied history. Only its lane calls it.
pub struct GroupStore {
    directory: Arc<Directory>,
    active: Memtable,
    seal_threshold_bytes: usize,
    /// Oldest first.
    sealed: VecDeque<Arc<SealedMemtable>>,
    manifest: Arc<Manifest>,
    /// Keeps the files of the manifest on disk from being deleted.
    durable_manifest: Arc<Manifest>,
    times: Times,
    /// The shard time from which time-based jobs are considered again.
    next_scheduling_time: Timestamp,
    corruption: Option<String>,
    /// Unreferenced files, oldest first.
    removal_queue: VecDeque<PathBuf>,
    scheduler: Scheduler,
    scrubber: Scrubber,
}

impl GroupStore {
    #[inline]
    pub fn append_input(&mut self, workload: WorkloadIndex, record: &InputRecord<'_>) {
        let order = record.timestamp.0.max(0).cast_unsigned();
        let id = RecordId { workload: workload.0, key: record.offset.0, order };
        self.append_bytes(Stream::Inputs, id, record.data);
    }

    /// `sequence` is dense from 0.
    #[inline]
    pub fn append_output(
        &mut self,
        workload: WorkloadIndex,
        sequence: OutputSequence,
        record: &OutputRecord<'_>,
    ) {
        const MAX_HEADER_BYTES: usize = 16;
        assert_eq!(sequence.0, self.active.get_output_range().end, "output sequences are dense");
        let id =
            RecordId { workload: workload.0, key: record.offset.0, order: record.input_offset.0 };
        let body_bytes = match record.body {
            OutputBody::Data(data) => data.len(),
            OutputBody::Rejected { reason } => reason.len(),
        };
        self.active.append_record(Stream::Outputs, id, body_bytes + MAX_HEADER_BYTES, |page| {
            encode_into(&(record.chain_check, record.body), page);
        });
    }

    pub fn append_chunk(&mut self, workload: WorkloadIndex, offset: ChunkOffset, data: &[u8]) {
        self.append_bytes(
            Stream::Chunks,
            RecordId { workload: workload.0, key: offset.0, order: 0 },
            data,
        );
    }

    /// `record` must follow the workload's previous snapshot, and may reference only that
    /// snapshot's chunks and chunks appended after it.
    pub fn append_snapshot(&mut self, workload: WorkloadIndex, record: &SnapshotRecord) {
        let id = RecordId {
            workload: workload.0,
            key: record.manifest.position.next_input_offset.0,
            order: self.active.get_stream(Stream::Chunks).get_tail(workload.0).key_end,
        };
        self.append_bytes(Stream::Snapshots, id, &encode_stored(record));
    }

    /// Blobs are never trimmed.
    pub fn put_blob(&mut self, digest: Digest, content: Bytes) {
        self.active.insert_blob(digest, content);
    }

    /// The bits of `hash` must be uniformly distributed.
    pub fn insert_key(&mut self, hash: u128, record: KeyRecord) {
        self.active.keys.insert(hash, record);
    }

    /// Returns the newest record of `hash` unless it is stamped before `not_before` or the key
    /// expiry. Can read from disk. After an error, stop applying entries.
    pub fn find_key(
        &self,
        hash: u128,
        not_before: Timestamp,
    ) -> Result<Option<KeyRecord>, StorageError> {
        let not_before = not_before.max(self.times.key_expiry);
        KeyRun::preload_buckets(&self.manifest.key_runs, hash);
        let mut found =
            self.list_memtables().rev().find_map(|memtable| memtable.keys.get(&hash).copied());
        let mut runs =
            self.manifest.key_runs.iter().rev().filter(|run| run.extent.last_time >= not_before);
        while found.is_none()
            && let Some(run) = runs.next()
        {
            found = run.find_key(hash)?;
        }
        Ok(found.filter(|record| record.timestamp >= not_before))
    }

    /// Call at apply, whenever the shard time changes. Each value is kept at its maximum so far.
    pub fn set_times(
        &mut self,
        shard_time: Timestamp,
        horizon_start: Timestamp,
        key_expiry: Timestamp,
    ) {
        self.times = Times {
            shard_time: self.times.shard_time.max(shard_time),
            horizon_start: self.times.horizon_start.max(horizon_start),
            key_expiry: self.times.key_expiry.max(key_expiry),
        };
        if shard_time >= self.next_scheduling_time {
            self.next_scheduling_time = shard_time.saturating_add(TIME_RESOLUTION);
            self.scheduler.request_scheduling();
        }
    }

    /// Returns the oldest retained output sequence.
    pub fn get_first_output_sequence(&self) -> OutputSequence {
        OutputSequence(
            self.manifest.segments.first().map_or(0, |segment| segment.extent.first_sequence),
        )
    }

    /// Check after each applied entry, so that all replicas seal at the same index.
    #[inline]
    pub fn should_seal(&self) -> bool {
        self.active.get_size_bytes() >= self.seal_threshold_bytes
    }

    /// Freezes what was appended so far. Jobs then make it durable together with `checkpoint`.
    pub fn seal(&mut self, checkpoint: Checkpoint) {
        let sealed_index = self.get_sealed_index();
        assert!(
            checkpoint.index >= sealed_index,
            "checkpoint out of order: index={}, sealed_index={sealed_index}",
            checkpoint.index
        );
        let tails = Arc::new(self.active.collect_tails());
        let mut memtable = Memtable::new(
            &self.directory.storage.memtable_pools,
            &tails,
            self.active.get_output_range().end,
        );
        // Avoids rehashing on the lane.
        memtable.keys.reserve(self.active.keys.len());
        std::mem::swap(&mut memtable, &mut self.active);
        let (first_index, times) = (sealed_index + 1, self.times);
        self.sealed.push_back(Arc::new(SealedMemtable {
            memtable,
            first_index,
            checkpoint,
            times,
            tails,
        }));
        self.update_seal_threshold();
        self.scheduler.request_scheduling();
        self.scheduler.wake_lane();
    }

    /// Returns the index of the latest durable checkpoint, or 0.
    pub fn get_durable_index(&self) -> LogIndex {
        self.durable_manifest.get_index()
    }

    /// Returns whether too many sealed memtables wait for the disk. Refuse new inputs while true.
    pub fn is_backlogged(&self) -> bool {
        self.sealed.len() >= MAX_SEALED_COUNT
    }

    /// Describes a damaged file, from the next `poll` after its detection until `repair_files` or
    /// `install_checkpoint` replaces it.
    pub fn get_corruption(&self) -> Option<String> {
        self.corruption.clone()
    }

    #[inline]
    fn append_bytes(&mut self, stream: Stream, id: RecordId, payload: &[u8]) {
        self.active
            .append_record(stream, id, payload.len(), |page| page.extend_from_slice(payload));
    }

    /// Oldest first.
    fn list_memtables(&self) -> impl DoubleEndedIterator<Item = &Memtable> {
        self.sealed.iter().map(|sealed| &sealed.memtable).chain([&self.active])
    }

    fn get_sealed_index(&self) -> LogIndex {
        self.sealed.back().map_or(self.manifest.get_index(), |sealed| sealed.checkpoint.index)
    }

    /// Varies the threshold from 75% to 125% of the configured size, and from 25% for the first
    /// segment, so that shards with equal load do not flush at the same time.
    fn update_seal_threshold(&mut self) {
        let quarter_bytes = self.directory.storage.config.seal_size_bytes / 4;
        let min_bytes = if self.active.has_workloads() { 3 * quarter_bytes } else { quarter_bytes };
        let hash = xxh3_64_with_seed(
            &self.get_sealed_index().0.to_le_bytes(),
            self.directory.group.0.into(),
        );
        self.seal_threshold_bytes =
            (min_bytes + hash as usize % (5 * quarter_bytes - min_bytes + 1)).max(1);
    }

    fn edit_manifest(&mut self, edit: impl FnOnce(&mut Manifest)) {
        let mut manifest = Manifest::clone(&self.manifest);
        edit(&mut manifest);
        self.manifest = Arc::new(manifest);
        self.update_corruption();
        self.scheduler.request_scheduling();
    }

    fn update_corruption(&mut self) {
        self.corruption =
            self.manifest.list_files().find_map(|file| file.get_damage()).map(str::to_owned);
    }
}

impl Drop for GroupStore {
    fn drop(&mut self) {
        self.directory.close();
    }
}
