//! Signatures of the group store.
#![allow(unused_variables)]

use std::{path::Path, sync::Arc};

use bytes::Bytes;
use tailfold_protocol::{archive::ArchiveConfig, machine::Executor, records::*, step::*, *};

use crate::{Query, ReadResult, StorageError, StoreConfig, fs::FileSystem};

/// The resources that the stores of one node share. Cheap to clone.
#[derive(Clone)]
pub struct Storage;

impl Storage {
    pub fn new(config: StoreConfig, file_system: Arc<dyn FileSystem>) -> Self {
        todo!()
    }
    /// Like `new`, with an archive. Sends no request. `cluster_id` becomes part of object names.
    pub fn with_archive_config(
        config: StoreConfig,
        file_system: Arc<dyn FileSystem>,
        archive: &ArchiveConfig,
        cluster_id: &str,
    ) -> Result<Self, StorageError> {
        todo!()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Checkpoint {
    pub index: LogIndex,
    pub term: Term,
    pub consensus_state: Bytes,
    pub service_state: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyRecord {
    pub offset: InputOffset,
    pub timestamp: Timestamp,
    pub payload_hash: u64,
}

pub struct GroupStore;

impl GroupStore {
    /// Opens or creates the store. Blocks. Returns `Corrupt` for a damaged or missing manifest.
    pub fn open(
        storage: &Storage,
        directory: &Path,
        group: GroupId,
        executor: Arc<dyn Executor>,
        seed: u64,
    ) -> Result<(Self, Option<Checkpoint>), StorageError> {
        todo!()
    }
    /// Opens the store as empty after `open` returned `Corrupt`. Deletes nothing until it has a new checkpoint.
    pub fn open_empty(
        storage: &Storage,
        directory: &Path,
        group: GroupId,
        executor: Arc<dyn Executor>,
        seed: u64,
    ) -> Result<Self, StorageError> {
        todo!()
    }
    /// Deletes the store's files. Blocks. Drop the `GroupStore` first.
    pub fn remove_files(storage: &Storage, directory: &Path) -> Result<(), StorageError> {
        todo!()
    }

    pub fn append_input(&mut self, workload: WorkloadIndex, record: &InputRecord<'_>) {
        todo!()
    }
    /// `sequence` is dense from 0.
    pub fn append_output(
        &mut self,
        workload: WorkloadIndex,
        sequence: OutputSequence,
        record: &OutputRecord<'_>,
    ) {
        todo!()
    }
    pub fn append_chunk(&mut self, workload: WorkloadIndex, offset: ChunkOffset, data: &[u8]) {
        todo!()
    }
    /// `record` may reference only chunks of the workload's previous snapshot and chunks appended
    /// after that snapshot.
    pub fn append_snapshot(&mut self, workload: WorkloadIndex, record: &SnapshotRecord) {
        todo!()
    }
    pub fn put_blob(&mut self, digest: Digest, content: Bytes) {
        todo!()
    }
    pub fn insert_key(&mut self, hash: u128, record: KeyRecord) {
        todo!()
    }
    /// Returns the newest record of `hash` if it is stamped at or after `not_before` and `key_expiry`.
    /// After an error, stop applying entries.
    pub fn find_key(
        &self,
        hash: u128,
        not_before: Timestamp,
    ) -> Result<Option<KeyRecord>, StorageError> {
        todo!()
    }
    /// Call at apply, whenever the shard time changes. Each value is kept at its maximum so far.
    pub fn set_times(
        &mut self,
        shard_time: Timestamp,
        horizon_start: Timestamp,
        key_expiry: Timestamp,
    ) {
        todo!()
    }

    pub fn plan_read(&self, query: Query) -> ReadPlan {
        todo!()
    }
    pub fn get_first_output_sequence(&self) -> OutputSequence {
        todo!()
    }

    /// Check after each applied entry.
    pub fn should_seal(&self) -> bool {
        todo!()
    }
    pub fn seal(&mut self, checkpoint: Checkpoint) {
        todo!()
    }
    /// Collects and starts jobs; cheap. Returns the next deadline. An error is fatal for the node.
    pub fn poll(&mut self, now: MonotonicTime) -> Result<Option<MonotonicTime>, StorageError> {
        todo!()
    }
    /// The index of the latest durable checkpoint, or 0.
    pub fn get_durable_index(&self) -> LogIndex {
        todo!()
    }
    /// Whether too many sealed buffers wait for the disk. Refuse new inputs while true.
    pub fn is_backlogged(&self) -> bool {
        todo!()
    }
    /// Describes a damaged file, until `repair_files` or `install_checkpoint` replaces it.
    pub fn get_corruption(&self) -> Option<String> {
        todo!()
    }

    /// Pins the latest durable checkpoint's files until the export is dropped.
    pub fn export_checkpoint(&self) -> Option<CheckpointExport> {
        todo!()
    }
    /// Prepares to receive a peer's `CheckpointExport::encode_manifest`. Performs no I/O.
    pub fn begin_import(&self, manifest: &[u8]) -> Result<CheckpointImport, StorageError> {
        todo!()
    }
    /// Replaces all content with a complete import, which is durable once `get_durable_index`
    /// reaches the returned checkpoint's index.
    pub fn install_checkpoint(&mut self, import: CheckpointImport) -> Checkpoint {
        todo!()
    }
    /// Replaces the files up to a complete import's checkpoint and keeps everything later, so the
    /// applied index is unchanged. Returns false if the import does not fit; retry with a new export.
    pub fn repair_files(&mut self, import: CheckpointImport) -> bool {
        todo!()
    }
}

pub struct ReadPlan;

impl ReadPlan {
    pub fn is_in_memory(&self) -> bool {
        todo!()
    }
    /// Blocks unless `is_in_memory`.
    pub fn execute(self) -> Result<ReadResult, StorageError> {
        todo!()
    }
    /// Executes in a job, and moves to `JobClass::Archive` if the archive is needed.
    pub fn spawn(
        self,
        executor: &Arc<dyn Executor>,
        complete: impl FnOnce(Result<ReadResult, StorageError>) + Send + 'static,
    ) {
        todo!()
    }
}

/// The sender's side of a transfer. Cheap to clone.
#[derive(Clone)]
pub struct CheckpointExport;

impl CheckpointExport {
    pub fn get_checkpoint(&self) -> &Checkpoint {
        todo!()
    }
    pub fn encode_manifest(&self) -> Vec<u8> {
        todo!()
    }
    /// Returns the piece (at most 1 MiB) that the receiver requested. Blocks.
    pub fn read_piece(&self, piece: PieceId) -> Result<Bytes, StorageError> {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct PieceId {
    pub file_index: u32,
    pub piece_index: u32,
}

/// The receiver's side of a transfer. `Send`. Dropping it discards the received files.
pub struct CheckpointImport;

impl CheckpointImport {
    pub fn get_checkpoint(&self) -> &Checkpoint {
        todo!()
    }
    /// Returns the next `limit` pieces to write, in order; none when the import is complete.
    pub fn list_missing_pieces(&self, limit: usize) -> Vec<PieceId> {
        todo!()
    }
    /// Writes the first missing piece and verifies each completed file. Blocks. After an error, drop the import.
    pub fn write_piece(&mut self, piece: PieceId, data: &[u8]) -> Result<(), StorageError> {
        todo!()
    }
}
