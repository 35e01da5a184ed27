//! The manifest: a checkpoint and the files that hold everything applied up to it.
//!
//! ```text
//! "TAILMNFT" | version: u32 | Manifest (postcard) | ReceivedDamage (postcard) | zeros | XXH3-64 of all preceding bytes
//! ```
//!
//! It is replaced by a rename, after every file that it references is durable.
//!
//! # Invariants
//!
//! - The files of each kind cover disjoint, ascending ranges of log indexes up to the checkpoint.
//! - The segments hold consecutive output sequences, and only the first one can be a base.
//! - No file id occurs twice.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Digest, LogIndex, Term, Timestamp, WorkloadIndex,
    codec::{decode_prefix_in, encode_into_in},
    legal_hold::HoldStarts,
    version::{FormatVersion, since_v2, since_v5},
};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    StorageError,
    file::{BlockHandle, Directory, FileWriter, StoredFile},
    fs::{AlignedBuffer, BLOCK_SIZE_BYTES, FileSystem, WriteMode},
    keys::KeyRun,
    record::Tails,
    segment::{Segment, Stage, count_bases},
    tail_table::TailTable,
    workloads::{WorkloadRun, WorkloadVisitor},
};

pub(crate) const MANIFEST_NAME: &str = "manifest";
pub(crate) const TEMPORARY_MANIFEST_NAME: &str = "manifest.new";
const MANIFEST_MAGIC: &[u8; 8] = b"TAILMNFT";
/// Keeps later file ids and aligned offsets from overflowing.
const MAX_FILE_ID_AND_SIZE: u64 = 1 << 63;

/// The replicated state that is not in the store, after the entry at `index`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub index: LogIndex,
    pub term: Term,
    pub consensus_state: Bytes,
    pub service_state: Bytes,
}

/// Committed times. None of them ever decreases.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Times {
    pub shard_time: Timestamp,
    pub horizon_start: Timestamp,
    pub key_expiry: Timestamp,
    /// A segment with an output at or after this sequence has not expired.
    #[serde(default, with = "tailfold_protocol::version::since_v4")]
    pub trim_limit: Option<u64>,
}

impl Times {
    pub fn are_outputs_expired(&self, segment: &Segment) -> bool {
        self.trim_limit.is_none_or(|limit| segment.extent.sequence_end <= limit)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Blob {
    pub digest: Digest,
    pub file: Arc<StoredFile>,
    pub content: BlockHandle,
}

/// An object in the archive whose segment was trimmed.
#[derive(Clone, Serialize, Deserialize)]
pub struct ExpiredObject {
    pub name: String,
    /// In shard time.
    pub delete_at: Timestamp,
}

/// What a replica keeps after it has installed damaged files, until they are repaired. The padding of
/// a manifest without it decodes as the default.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ReceivedDamage {
    pub file_hashes: Vec<u128>,
    /// The replica's earlier segments, which can be the only intact copy of a damaged block's records.
    pub replaced_segments: Vec<Segment>,
}

/// Release 0.4 wrote [`ReceivedDamage`] in its latest version, whatever the manifest's.
fn select_damage_version(manifest_version: FormatVersion) -> FormatVersion {
    manifest_version.max(FormatVersion::V4)
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// Stored in the header.
    #[serde(skip)]
    pub version: FormatVersion,
    /// `None` before the first seal.
    pub checkpoint: Option<Checkpoint>,
    /// At the checkpoint.
    pub times: Times,
    /// At the checkpoint, by workload index. Empty from version 2, which has `workload_runs`.
    pub tails: Arc<Vec<Tails>>,
    /// In log order.
    pub segments: Vec<Segment>,
    /// In log order.
    pub key_runs: Vec<KeyRun>,
    pub blobs: Vec<Blob>,
    pub expired_objects: Vec<ExpiredObject>,
    /// In log order.
    #[serde(default, with = "since_v2")]
    pub workload_runs: Vec<WorkloadRun>,
    /// After a restore, the object of each inherited file by its hash, until all are on the disk.
    #[serde(default, with = "since_v2")]
    pub remote_files: Option<Arc<BTreeMap<u128, String>>>,
    /// At the checkpoint.
    #[serde(default, with = "since_v5")]
    pub holds: Arc<HoldStarts>,
    /// In log order for each workload. They were written by the trims that left the bases.
    #[serde(default, with = "since_v5")]
    pub held_segments: Vec<Segment>,
    #[serde(skip)]
    pub received_damage: ReceivedDamage,
}

impl Manifest {
    pub fn get_index(&self) -> LogIndex {
        self.checkpoint.as_ref().map_or(LogIndex(0), |checkpoint| checkpoint.index)
    }

    pub fn get_output_tail(&self) -> u64 {
        self.segments.last().map_or(0, |segment| segment.extent.sequence_end)
    }

    pub fn find_blob(&self, digest: &Digest) -> Option<&Blob> {
        self.blobs.iter().find(|blob| blob.digest == *digest)
    }

    pub fn find_remote_name(&self, file: &StoredFile) -> Option<&str> {
        self.remote_files.as_ref()?.get(&file.hash).map(String::as_str)
    }

    /// Includes the held segments.
    pub fn list_segments(&self) -> impl DoubleEndedIterator<Item = &Segment> {
        self.held_segments.iter().chain(&self.segments)
    }

    /// Returns the segments of a workload whose hold has `hold_start`, unless trims have not passed that.
    pub fn find_held_history(&self, hold_start: Timestamp) -> Option<Vec<Segment>> {
        let includes_hold =
            |segment: &&Segment| segment.held.is_some_and(|scope| scope.includes_start(hold_start));
        let mut held = self.held_segments.iter().filter(includes_hold).peekable();
        held.peek()?;
        Some(held.chain(&self.segments[count_bases(&self.segments)..]).cloned().collect())
    }

    pub fn list_files(&self) -> impl Iterator<Item = &Arc<StoredFile>> {
        let segments = self.list_segments().map(|segment| &segment.file);
        let key_runs = self.key_runs.iter().map(|run| &run.file);
        let blobs = self.blobs.iter().map(|blob| &blob.file);
        segments.chain(key_runs).chain(blobs).chain(self.workload_runs.iter().map(|run| &run.file))
    }

    /// In the order of [`Self::list_files`].
    pub fn list_files_mut(&mut self) -> impl Iterator<Item = &mut Arc<StoredFile>> {
        let segments = self.held_segments.iter_mut().chain(&mut self.segments);
        let segments = segments.map(|segment| &mut segment.file);
        let key_runs = self.key_runs.iter_mut().map(|run| &mut run.file);
        let blobs = self.blobs.iter_mut().map(|blob| &mut blob.file);
        let workload_runs = self.workload_runs.iter_mut().map(|run| &mut run.file);
        segments.chain(key_runs).chain(blobs).chain(workload_runs)
    }

    pub fn count_workloads(&self) -> usize {
        let ends = self.workload_runs.iter().map(|run| run.workload_end as usize);
        ends.fold(self.tails.len(), usize::max)
    }

    /// Passes each workload's state to `visit`, and returns the tails. Blocks.
    pub fn load_workloads(
        &self,
        visit: &mut WorkloadVisitor<'_>,
    ) -> Result<TailTable, StorageError> {
        let mut table = TailTable::default();
        (0..)
            .zip(self.tails.iter())
            .for_each(|(workload, tails)| table.set_tails(workload, *tails));
        WorkloadRun::scan_runs(&self.workload_runs, |row| {
            if row.workload < crate::FIRST_AUXILIARY_ROW {
                table.set_tails(row.workload, row.tails);
            }
            visit(WorkloadIndex(row.workload), row.state).map_err(StorageError::Malformed)
        })?;
        Ok(table)
    }

    pub fn encode(&self) -> Vec<u8> {
        let version_number = u32::from(u8::from(self.version));
        let mut bytes = [&MANIFEST_MAGIC[..], &version_number.to_le_bytes()].concat();
        encode_into_in(self.version, self, &mut bytes)
            .expect("the files have the manifest's version");
        if !self.received_damage.file_hashes.is_empty() {
            encode_into_in(select_damage_version(self.version), &self.received_damage, &mut bytes)
                .expect("the replaced segments are no newer than the manifest");
        }
        let checksum_size = size_of::<u64>();
        bytes.resize(
            (bytes.len() + checksum_size).next_multiple_of(BLOCK_SIZE_BYTES) - checksum_size,
            0,
        );
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// Returns a manifest whose files are not attached. `path` is for error messages.
    pub fn decode(bytes: &[u8], path: &Path) -> Result<Self, StorageError> {
        let split_parts = || {
            let (content, checksum) = bytes.split_last_chunk()?;
            let (version, body) = content.strip_prefix(MANIFEST_MAGIC)?.split_first_chunk()?;
            (xxh3_64(content) == u64::from_le_bytes(*checksum))
                .then(|| (u32::from_le_bytes(*version), body))
        };
        let Some((actual, body)) = split_parts() else {
            return Err(StorageError::new_corrupt(path, "manifest checksum mismatch"));
        };
        let Some(version) = u8::try_from(actual).ok().and_then(|number| number.try_into().ok())
        else {
            let (path, expected) = (path.to_owned(), u8::from(FormatVersion::LATEST).into());
            return Err(StorageError::UnsupportedVersion { path, expected, actual });
        };
        let is_out_of_range =
            |file: &Arc<StoredFile>| file.id.max(file.size_bytes) > MAX_FILE_ID_AND_SIZE;
        let mut body = body;
        match (!body.is_empty()).then(|| decode_prefix_in::<Self>(version, &mut body)) {
            Some(Ok(manifest)) if manifest.list_files().any(is_out_of_range) => {
                Err(StorageError::new_corrupt(path, "a file's id or size_bytes exceeds 2^63"))
            }
            Some(Ok(manifest)) => Ok(Self {
                version,
                received_damage: decode_prefix_in(select_damage_version(version), &mut body)
                    .unwrap_or_default(),
                ..manifest
            }),
            Some(Err(error)) => Err(StorageError::new_corrupt(path, error)),
            None => Err(StorageError::new_corrupt(path, "the manifest is empty")),
        }
    }

    /// Reads the manifest in `directory`, bypassing the page cache. Its files are not attached.
    pub fn read(file_system: &dyn FileSystem, directory: &Path) -> Result<Self, StorageError> {
        let path = directory.join(MANIFEST_NAME);
        let read_bytes = || {
            let file = file_system.open_file(&path, WriteMode::Direct)?;
            let size_bytes = file.get_size_bytes()? as usize;
            let mut bytes = AlignedBuffer::new_zeroed(size_bytes - size_bytes % BLOCK_SIZE_BYTES);
            file.read_exact_at(&mut bytes, 0).map(|()| bytes)
        };
        Self::decode(&read_bytes().map_err(StorageError::wrap_read(&path))?, &path)
    }

    /// A manifest that violates one would lose or repeat records, so it must not become durable.
    fn assert_invariants(&self, directory: &Path) {
        let index = self.get_index();
        let assert_ranges = |kind: &str, ranges: &mut dyn Iterator<Item = (LogIndex, LogIndex)>| {
            let mut previous_index = LogIndex(0);
            for (first_index, last_index) in ranges {
                assert!(
                    previous_index < first_index && last_index <= index,
                    "{kind} out of order: directory={directory:?}, first_index={first_index}, \
                     last_index={last_index}, previous_index={previous_index}, index={index}"
                );
                previous_index = last_index;
            }
        };
        let extents = self.segments.iter().map(|segment| segment.extent);
        assert_ranges(
            "segment",
            &mut extents.map(|extent| (extent.first_index, extent.last_index)),
        );
        let extents = self.key_runs.iter().map(|run| &run.extent);
        assert_ranges(
            "key run",
            &mut extents.map(|extent| (extent.first_index, extent.last_index)),
        );
        let runs = self.workload_runs.iter();
        assert_ranges("workload run", &mut runs.map(|run| (run.first_index, run.last_index)));
        for [previous, next] in self.segments.array_windows() {
            assert!(
                match next.stage {
                    Stage::Base => previous.stage == Stage::Base,
                    _ => previous.extent.sequence_end == next.extent.first_sequence,
                },
                "segments are not consecutive: directory={directory:?}, previous={:?}, next={:?}, stage={:?}",
                previous.extent,
                next.extent,
                next.stage
            );
        }
        let mut file_ids = BTreeSet::new();
        for StoredFile { id, .. } in self.list_files().map(Arc::as_ref) {
            assert!(file_ids.insert(id), "repeated file: directory={directory:?}, id={id}");
        }
    }

    /// Durably replaces the manifest. After a non-fatal error the previous manifest is in effect.
    pub fn write(&self, directory: &Directory) -> Result<(), StorageError> {
        self.assert_invariants(&directory.path);
        let path = directory.path.join(MANIFEST_NAME);
        let temporary_path = directory.path.join(TEMPORARY_MANIFEST_NAME);
        let mut writer = FileWriter::create(directory, temporary_path.clone())?;
        writer.write_bytes(&self.encode())?;
        writer.finish()?;
        // Makes the names of new files durable before a manifest that references them.
        directory.sync_entries()?;
        let rename = || directory.storage.file_system.rename_file(&temporary_path, &path);
        directory.change_entry("replace", &path, rename).map_err(|error| match error {
            // Either manifest can be in effect, so no file can be deleted safely.
            StorageError::Io { source, .. } if source.kind() != std::io::ErrorKind::StorageFull => {
                StorageError::wrap_sync(&path)(source)
            }
            other => other,
        })?;
        directory.sync_entries()
    }
}
