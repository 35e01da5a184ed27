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

mod durable;
mod flush;
mod holds;
mod jobs;
mod key_search;
mod maintenance;
mod open;
mod plan;
mod policy;
mod remote;
mod removal;
mod repair;
mod scrub;
mod transfer;
mod trim;

use std::{collections::VecDeque, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
pub use durable::{CheckpointFile, DurableCheckpoint, SegmentObject};
pub use key_search::{KeyFiles, KeySearch};
pub use plan::ReadPlan;
use tailfold_protocol::{
    ChunkOffset, Digest, LogIndex, OutputSequence, Timestamp, WorkloadIndex,
    codec::{encode_into, encode_stored},
    delta::Delta,
    legal_hold::HoldStarts,
    records::{InputRecord, OutputBody, OutputRecord},
    step::SnapshotRecord,
    version::FormatVersion,
};
pub use transfer::{CheckpointExport, CheckpointImport, LoadedImport, PieceId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::{flush::SealedMemtable, jobs::Scheduler, scrub::Scrubber, trim::BaseCompaction};
use crate::{
    Checkpoint, RetentionDecoder,
    file::Directory,
    manifest::{Manifest, Times},
    memtable::Memtable,
    record::{DELTA_MARK, IMPORTED_OUTPUT_FLAG, RecordId, Stream, Tails},
    segment::count_bases,
    tail_table::TailTable,
};

/// The number of sealed memtables from which the store is backlogged.
const MAX_SEALED_COUNT: usize = 3;
/// Bounds the time for which a seal occupies the lane.
const MAX_CHANGED_WORKLOAD_COUNT: usize = 16_384;
/// This many auxiliary rows take as long to encode as one workload.
const AUXILIARY_ROWS_PER_WORKLOAD: usize = 2;
/// The advance of the shard time after which time-based jobs are considered again.
const TIME_RESOLUTION: Duration = Duration::from_millis(250);

/// One replica's applied history. Only its lane calls it.
pub struct GroupStore {
    directory: Arc<Directory>,
    active: Memtable,
    seal_threshold_bytes: usize,
    changed_auxiliary_count: usize,
    /// Whether `active` receives every row of the workload table.
    is_rewriting_workloads: bool,
    /// Whether the rows that those of `active` replace must leave the disk.
    erases_rows: bool,
    /// Oldest first.
    sealed: VecDeque<Arc<SealedMemtable>>,
    manifest: Arc<Manifest>,
    /// At the checkpoint of `manifest`.
    flushed_tails: TailTable,
    /// Of the next checkpoint.
    version: FormatVersion,
    /// Keeps the files of the manifest on disk from being deleted.
    durable_manifest: Arc<Manifest>,
    times: Times,
    /// The shard time from which time-based jobs are considered again.
    next_scheduling_time: Timestamp,
    corruption: Option<String>,
    /// Unreferenced files, oldest first.
    removal_queue: VecDeque<PathBuf>,
    /// The files that [`Self::open_empty`] has found, until they join `removal_queue`.
    superseded_paths: Vec<PathBuf>,
    scheduler: Scheduler,
    scrubber: Scrubber,
    base_compaction: BaseCompaction,
    /// Whether this replica verifies, and if necessary uploads, a segment that is due for the archive.
    is_uploader: bool,
    retention_decoder: Option<RetentionDecoder>,
    holds: Arc<HoldStarts>,
    /// See [`Self::set_input_floor`].
    input_floors: std::collections::BTreeMap<u32, u64>,
}

impl GroupStore {
    #[inline]
    pub fn append_input(&mut self, workload: WorkloadIndex, record: &InputRecord<'_>) {
        let order = record.timestamp.0.max(0).cast_unsigned();
        let id = RecordId { workload: workload.0, key: record.offset.0, order };
        let (cause, data) = (record.cause.0, record.data);
        let cause_bytes = cause.len().try_into().expect("the shard bounds the size of a cause");
        let get_tails = || get_sealed_tails(&self.sealed, &self.flushed_tails, workload.0);
        let sizes = (cause.len() + data.len(), cause_bytes);
        self.active.append_record(Stream::Inputs, id, sizes, get_tails, |page| {
            page.extend_from_slice(cause);
            page.extend_from_slice(data);
        });
    }

    /// Starts loading what appending an input or an output of `workload` reads.
    #[inline]
    pub fn prefetch_workload(&self, workload: WorkloadIndex) {
        self.active.prefetch_workload(workload.0);
    }

    /// `sequence` is dense from 0. `commit_time_ms` must be `None` before format version 3.
    #[inline]
    pub fn append_output(
        &mut self,
        workload: WorkloadIndex,
        sequence: OutputSequence,
        commit_time_ms: Option<u64>,
        record: &OutputRecord<'_>,
    ) {
        const MAX_HEADER_BYTES: usize = 36;
        assert!(record.timer_id.is_none() || commit_time_ms.is_some(), "timer ids need version 3");
        assert_eq!(sequence.0, self.active.get_output_range().end, "output sequences are dense");
        let id =
            RecordId { workload: workload.0, key: record.offset.0, order: record.input_offset.0 };
        let body_bytes = match record.body {
            OutputBody::Data(data) => data.len(),
            OutputBody::Rejected { reason } => reason.len(),
        };
        let capacity_bytes = body_bytes + MAX_HEADER_BYTES;
        let get_tails = || get_sealed_tails(&self.sealed, &self.flushed_tails, workload.0);
        self.active.append_record(Stream::Outputs, id, (capacity_bytes, 0), get_tails, |page| {
            encode_into(&(record.chain_check, record.body), page);
            let flags = if record.is_imported { IMPORTED_OUTPUT_FLAG } else { 0 };
            commit_time_ms.iter().for_each(|time_ms| encode_into(&(time_ms | flags), page));
            record.timer_id.iter().for_each(|timer_id| encode_into(timer_id, page));
        });
    }

    pub fn append_chunk(&mut self, workload: WorkloadIndex, offset: ChunkOffset, data: &[u8]) {
        let order = self.get_tails(workload.0)[Stream::Chunks as usize].order_end.saturating_sub(1);
        let id = RecordId { workload: workload.0, key: offset.0, order };
        self.append_bytes(Stream::Chunks, id, 0, data);
    }

    /// `delta` takes the chunk offset `offset`, and must end after the workload's previous one.
    pub fn append_delta(
        &mut self,
        workload: WorkloadIndex,
        offset: ChunkOffset,
        delta: &Delta<'_>,
    ) {
        let order = delta.end.next_input_offset.0;
        let id = RecordId { workload: workload.0, key: offset.0, order };
        self.append_bytes(Stream::Chunks, id, DELTA_MARK, &encode_stored(delta));
    }

    /// `record` must follow the workload's previous snapshot, and may reference only that
    /// snapshot's chunks and chunks appended after it.
    pub fn append_snapshot(&mut self, workload: WorkloadIndex, record: &SnapshotRecord) {
        let id = RecordId {
            workload: workload.0,
            key: record.manifest.position.next_input_offset.0,
            order: self.get_tails(workload.0)[Stream::Chunks as usize].key_end,
        };
        self.append_bytes(Stream::Snapshots, id, 0, &encode_stored(record));
    }

    /// Stores a module that an entry holds, which is never trimmed. Ignores a reference, whose blob the
    /// node has.
    pub fn put_blob(&mut self, digest: Digest, content: Bytes) {
        if tailfold_protocol::blob::decode_reference(&content).is_none() {
            self.active.insert_blob(digest, content);
        }
    }

    /// Selects the format of later checkpoints. The first one in version 2 stores every workload,
    /// so [`Self::put_workload`] must follow for each.
    pub fn activate_version(&mut self, version: FormatVersion) {
        if self.version == FormatVersion::V1 && version > self.version {
            let rows = self.list_memtables().filter_map(|memtable| memtable.list_rows().pop());
            let end = rows.map(|row| row.workload + 1).fold(self.flushed_tails.len(), u32::max);
            (0..end).for_each(|workload| self.put_workload(WorkloadIndex(workload), |_| ()));
        }
        self.version = self.version.max(version);
    }

    /// Makes the bytes that `write_state` appends to a buffer the workload's state in the next
    /// checkpoint, and in later ones until it is put again. Version 1 does not store them.
    pub fn put_workload(
        &mut self,
        workload: WorkloadIndex,
        write_state: impl FnOnce(&mut Vec<u8>),
    ) {
        let get_tails = || get_sealed_tails(&self.sealed, &self.flushed_tails, workload.0);
        self.active.put_workload(workload.0, get_tails, write_state);
    }

    /// Like [`Self::put_workload`], for state that has no records. `index` is at least
    /// [`crate::FIRST_AUXILIARY_ROW`], and ascends between two seals.
    pub fn put_auxiliary_row(&mut self, index: u32, write_state: impl FnOnce(&mut Vec<u8>)) {
        assert!(index >= crate::FIRST_AUXILIARY_ROW, "row {index} belongs to a workload");
        self.active.put_auxiliary_row(index, write_state);
    }

    /// Makes every row that the next checkpoint has replaced leave the disk soon after it.
    pub fn erase_replaced_rows(&mut self) {
        self.erases_rows = true;
    }

    /// Reports how many auxiliary rows the next checkpoint will put, which counts toward a seal.
    pub fn set_changed_auxiliary_count(&mut self, row_count: usize) {
        self.changed_auxiliary_count = row_count;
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
            ..self.times
        };
        if shard_time >= self.next_scheduling_time {
            self.next_scheduling_time = shard_time.saturating_add(TIME_RESOLUTION);
            self.scheduler.request_scheduling();
        }
    }

    /// Keeps the outputs from `sequence` on, also in a segment that was sealed before the horizon.
    /// Has no effect before format version 4. The limit is kept at its maximum so far.
    pub fn set_trim_limit(&mut self, sequence: OutputSequence) {
        if self.version >= FormatVersion::V4 {
            self.times.trim_limit = self.times.trim_limit.max(Some(sequence.0));
        }
    }

    /// From format version 4, trims keep what `decoder` finds. Call before the first poll.
    pub fn set_retention_decoder(&mut self, decoder: RetentionDecoder) {
        self.retention_decoder = Some(decoder);
    }

    /// Returns the shard time up to which this replica has trimmed.
    pub fn find_trimmed_time(&self) -> Option<Timestamp> {
        let segments = &self.manifest.segments;
        segments[..count_bases(segments)].last().map(|base| base.extent.sealed_at)
    }

    /// Lets trims drop the inputs below `offset` of a `workload` that has no snapshots.
    pub fn set_input_floor(
        &mut self,
        workload: WorkloadIndex,
        offset: tailfold_protocol::InputOffset,
    ) {
        self.input_floors.insert(workload.0, offset.0);
    }

    /// Returns whether the store has only what a trim keeps of the records up to `time`.
    pub fn is_trimmed_through(&self, time: Timestamp) -> bool {
        let segments = &self.manifest.segments;
        let (bases, later) = segments.split_at(count_bases(segments));
        bases.last().is_some_and(|base| base.extent.sealed_at >= time)
            || (later.is_empty() && !self.list_memtables().any(Memtable::has_records))
    }

    /// Returns the oldest retained output sequence.
    pub fn get_first_output_sequence(&self) -> OutputSequence {
        let segments = &self.manifest.segments;
        let first = segments.get(count_bases(segments).saturating_sub(1));
        OutputSequence(first.map_or(0, |segment| segment.extent.first_sequence))
    }

    /// Returns the first retained output after the segments that were sealed before `horizon_start`.
    pub fn find_first_unexpired_sequence(&self, horizon_start: Timestamp) -> OutputSequence {
        let segments = &self.manifest.segments;
        let expired_count =
            segments.partition_point(|segment| segment.extent.sealed_at < horizon_start);
        let end = segments[..expired_count].last().map_or(0, |segment| segment.extent.sequence_end);
        self.get_first_output_sequence().max(OutputSequence(end))
    }

    /// Check after each applied entry, so that all replicas seal at the same index.
    #[inline]
    pub fn should_seal(&self) -> bool {
        self.active.get_size_bytes() >= self.seal_threshold_bytes
            || (self.version >= FormatVersion::V2
                && self
                    .active
                    .count_changed_workloads()
                    .max(self.changed_auxiliary_count / AUXILIARY_ROWS_PER_WORKLOAD)
                    >= MAX_CHANGED_WORKLOAD_COUNT)
    }

    /// Freezes what was appended so far. Jobs then make it durable together with `checkpoint`.
    pub fn seal(&mut self, checkpoint: Checkpoint) {
        let sealed_index = self.get_sealed_index();
        assert!(
            checkpoint.index >= sealed_index,
            "checkpoint out of order: index={}, sealed_index={sealed_index}",
            checkpoint.index
        );
        self.changed_auxiliary_count = 0;
        let successor = self.active.create_successor();
        let memtable = std::mem::replace(&mut self.active, successor);
        let (first_index, times, version) = (sealed_index + 1, self.times, self.version);
        let has_all_rows = std::mem::take(&mut self.is_rewriting_workloads);
        let holds = self.holds.clone();
        let sealed = SealedMemtable {
            memtable,
            first_index,
            checkpoint,
            times,
            holds,
            version,
            has_all_rows,
            erases_rows: std::mem::take(&mut self.erases_rows),
        };
        self.sealed.push_back(Arc::new(sealed));
        self.update_seal_threshold();
        self.scheduler.request_scheduling();
        self.scheduler.wake_lane();
    }

    /// Call with false while another replica uploads the group's segments.
    pub fn set_uploader(&mut self, is_uploader: bool) {
        self.is_uploader = is_uploader;
    }

    pub fn get_storage(&self) -> &crate::Storage {
        &self.directory.storage
    }

    pub fn get_group(&self) -> tailfold_protocol::GroupId {
        self.directory.group
    }

    /// Returns the index of the latest durable checkpoint, or 0.
    pub fn get_durable_index(&self) -> LogIndex {
        self.durable_manifest.get_index()
    }

    /// Returns the size of the records, keys and blobs that are not yet in files.
    pub fn get_buffered_bytes(&self) -> usize {
        self.list_memtables().map(Memtable::get_size_bytes).sum()
    }

    pub fn is_flushing(&self) -> bool {
        !self.sealed.is_empty()
    }

    /// Returns whether a sealed checkpoint is not yet durable.
    pub fn has_pending_checkpoint(&self) -> bool {
        self.get_sealed_index() > self.get_durable_index()
    }

    /// Returns whether the next seal would make the store backlogged.
    pub fn is_nearly_backlogged(&self) -> bool {
        self.sealed.len() + 1 >= MAX_SEALED_COUNT
    }

    /// Returns whether too many sealed memtables wait for the disk. Refuse new inputs while true.
    pub fn is_backlogged(&self) -> bool {
        self.sealed.len() >= MAX_SEALED_COUNT
    }

    pub fn has_damage(&self) -> bool {
        self.corruption.is_some()
    }

    /// Describes a damaged file, from the next `poll` after its detection until it is replaced.
    pub fn get_corruption(&self) -> Option<String> {
        self.corruption.clone()
    }

    #[inline]
    fn append_bytes(&mut self, stream: Stream, id: RecordId, mark: u16, payload: &[u8]) {
        let get_tails = || get_sealed_tails(&self.sealed, &self.flushed_tails, id.workload);
        let write_payload = |page: &mut Vec<u8>| page.extend_from_slice(payload);
        self.active.append_record(stream, id, (payload.len(), mark), get_tails, write_payload);
    }

    fn get_tails(&self, workload: u32) -> Tails {
        let changed = self.active.find_tails(workload);
        changed.unwrap_or_else(|| get_sealed_tails(&self.sealed, &self.flushed_tails, workload))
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
        let has_records =
            !self.manifest.segments.is_empty() || self.list_memtables().any(Memtable::has_records);
        let min_bytes = if has_records { 3 * quarter_bytes } else { quarter_bytes };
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
        if manifest.list_files().all(|file| file.get_damage().is_none()) {
            manifest.received_damage = Default::default();
        }
        self.manifest = Arc::new(manifest);
        self.update_corruption();
        self.scheduler.request_scheduling();
    }

    fn update_corruption(&mut self) {
        self.corruption =
            self.manifest.list_files().find_map(|file| file.get_damage()).map(str::to_owned);
    }
}

/// Returns a workload's tails at the last seal.
fn get_sealed_tails(
    sealed: &VecDeque<Arc<SealedMemtable>>,
    flushed_tails: &TailTable,
    workload: u32,
) -> Tails {
    let changed = sealed.iter().rev().find_map(|sealed| sealed.memtable.find_tails(workload));
    changed.unwrap_or_else(|| flushed_tails.get_tails(workload))
}

impl Drop for GroupStore {
    fn drop(&mut self) {
        self.directory.close();
    }
}
