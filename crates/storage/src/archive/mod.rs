//! Moves final segments to an object store.
//!
//! # Invariants
//!
//! - An object's name contains its content hash, so the replicas of a shard share one copy.
//! - A replica deletes its local copy only after it has itself read the object's current version
//!   back and compared its hash.
//! - The archive's identity is verified before and after an upload, before a deletion, and before a
//!   missing object counts as damage. A block that is read has its own checksum.
//! - A stub keeps the segment's indexes, and every block of a workload's latest snapshot or of a
//!   later input. So a takeover and the search for an offset never need the archive.

mod client;
mod copies;
mod directory;
mod host_resolver;
mod identity;
mod memory;
mod read_back;
mod s3;
mod s3_copy;
mod sources;

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;
use tailfold_protocol::{GroupId, archive::ArchiveConfig};

pub use self::{
    client::ObjectStores,
    copies::{ArchiveLocation, PartChecksums},
    memory::MemoryArchive,
    sources::{SourceArchive, Sources},
};
pub(crate) use self::{identity::ArchiveIdentity, read_back::ObjectVerifier, sources::SearchOrder};
use crate::{
    StorageError,
    file::{BlockHandle, FileKind, FileVerifier, FileWriter},
    job_pacing::JobPacing,
    manifest::{ExpiredObject, Manifest},
    record::{Bound, Stream, Tails, get_tail},
    record_sources::RecordSources,
    segment::{
        Access, ArchivedObject, QueryRanges, Segment, SegmentReader, Selection, SnapshotReferences,
        Stage, StubMap, list_tail_blocks, read_all_tails,
    },
};

/// The size of one request for a large object.
pub const OBJECT_PIECE_BYTES: u64 = 8 << 20;
const STUB_BLOCKS_PER_READ: usize = 16;

/// Returns the new content of an object, given its current content unless it is missing.
pub type ObjectUpdate<'a> = dyn FnMut(Option<Bytes>) -> io::Result<Bytes> + 'a;

/// A store of objects. Every method blocks for a bounded time.
pub trait Archive: Send + Sync {
    /// Atomically creates or replaces an object, unless `pieces` yields an error.
    fn put_object(
        &self,
        name: &str,
        pieces: &mut dyn Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()>;

    /// Atomically creates an object. Fails with `AlreadyExists` if it exists.
    fn create_object(&self, name: &str, content: Bytes) -> io::Result<()>;

    /// Atomically creates or replaces a small object with the result of `update`. Fails, and changes
    /// nothing, if another update has changed it since its read. Its directory must already hold an
    /// object.
    fn update_object(&self, name: &str, update: &mut ObjectUpdate<'_>) -> io::Result<()>;

    /// Returns `range` of an object, or its existing part. Fails with `NotFound` if the object does
    /// not exist.
    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes>;

    /// Returns a value that changes whenever an upload changes the object's content. Fails with
    /// `NotFound` if the object does not exist.
    fn read_entity_tag(&self, name: &str) -> io::Result<String>;

    /// Succeeds if the object does not exist.
    fn delete_object(&self, name: &str) -> io::Result<()>;

    /// Returns `None` if no store can copy from this archive, or into it.
    fn get_location(&self) -> Option<ArchiveLocation> {
        None
    }

    /// Makes the store create or replace the object `name` with that of `source`, which it holds too,
    /// with up to `request_count` requests at once. Returns false if it refuses, or lacks the source.
    fn copy_object(
        &self,
        _source: &ArchiveLocation,
        _name: &str,
        _size_bytes: u64,
        _request_count: usize,
    ) -> io::Result<bool> {
        Ok(false)
    }

    /// Returns `None` unless the object has `size_bytes` and the store has computed its checksums.
    fn read_part_checksums(
        &self,
        _name: &str,
        _size_bytes: u64,
    ) -> io::Result<Option<PartChecksums>> {
        Ok(None)
    }

    /// For a directory, returns a view that changes only the volume that is mounted there now, and
    /// fails otherwise. Reads use the path as before.
    fn pin_volume(self: Arc<Self>) -> Option<Arc<dyn Archive>> {
        None
    }

    /// Returns whether some `NotFound` stood for a refusal, so that its object can exist.
    fn has_reported_refusal_as_missing(&self) -> bool {
        false
    }

    /// Returns false if a request takes less time than the start of a thread.
    fn has_request_latency(&self) -> bool {
        true
    }
}

impl dyn Archive + '_ {
    /// Returns `request_count`, or 1 if concurrent requests gain nothing, as in the simulator.
    pub fn limit_concurrency(&self, request_count: usize) -> usize {
        if self.has_request_latency() { request_count.max(1) } else { 1 }
    }

    /// Like [`Archive::read_range`], for an object that must exist.
    pub fn fetch_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, StorageError> {
        self.read_range(name, range).map_err(|error| StorageError::from_object_read(name, error))
    }

    pub fn has_object(&self, name: &str) -> Result<bool, StorageError> {
        let result = skip_missing(self.read_range(name, 0..1));
        Ok(result.map_err(|error| StorageError::new_unavailable(name, error))?.is_some())
    }

    pub fn remove_object(&self, name: &str) -> Result<(), StorageError> {
        self.delete_object(name).map_err(|error| StorageError::new_unavailable(name, error))
    }
}

/// Resolves the URL of an archive.
pub trait ArchiveOpener: Send + Sync {
    /// Returns the objects under `prefix` at the URL of `config`. Sends no request.
    fn open_archive(
        &self,
        config: &ArchiveConfig,
        prefix: &str,
    ) -> Result<Arc<dyn Archive>, StorageError>;
}

/// What a store must know about the backup that shares its archive. Every method blocks.
pub trait BackupContents: Send + Sync {
    /// Removes from `objects` those that the backup of `group` can still need.
    fn retain_deletable_objects(
        &self,
        archive: &dyn Archive,
        group: GroupId,
        objects: &mut Vec<ExpiredObject>,
    ) -> Result<(), StorageError>;

    /// Returns whether the backup of `group` exists and needs nothing from the source of a restore.
    fn is_independent(&self, archive: &dyn Archive, group: GroupId) -> Result<bool, StorageError>;
}

/// Returns `None` for `NotFound`.
fn skip_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Uploads `segment`, which `manifest` has, unless the archive holds it. Returns its replacement.
pub(crate) fn archive_segment(
    archive: &dyn Archive,
    manifest: &Manifest,
    segment: &Segment,
) -> Result<Segment, StorageError> {
    let (file, name) = (&segment.file, segment.get_object_name());
    let verifier = ObjectVerifier::new(archive, segment);
    let store_object = || {
        if verifier.verify_object()? {
            return Ok(());
        }
        let mut pacing = JobPacing::new(&file.get_directory().storage);
        let mut pieces = FileVerifier::read_pieces(file).map(|piece| {
            let piece = piece.map_err(io::Error::other)?;
            pacing.wait_for_disk(piece.len() as u64);
            pacing.wait_for_network(piece.len() as u64);
            Ok(piece)
        });
        archive.put_object(&name, &mut pieces)?;
        let is_intact = verifier.verify_object()?;
        is_intact
            .then_some(())
            .ok_or_else(|| io::Error::other("the uploaded object differs from the file"))
    };
    let storage = &file.get_directory().storage;
    storage.verify_archive_of(manifest)?;
    store_object().map_err(|error| StorageError::new_unavailable(&name, error))?;
    storage.verify_archive_of(manifest)?;

    let mut reader = SegmentReader::new(segment, Access::Bulk);
    let handles = list_local_blocks(&mut reader, manifest)?;
    let (stub, stub_map) =
        FileWriter::write_file(file.get_directory(), FileKind::Stub, |writer| {
            let mut map = StubMap::new();
            for batch in handles.chunks(STUB_BLOCKS_PER_READ) {
                for (handle, stored) in batch.iter().zip(reader.read_stored_blocks(batch)?) {
                    map.push((handle.offset, writer.copy_block(handle, &stored)?.offset));
                }
            }
            writer.write_value(&map)
        })?;
    let object = ArchivedObject { hash: file.hash, size_bytes: file.size_bytes, stub_map };
    Ok(Segment { file: stub, stage: Stage::Archived(object), ..segment.clone() })
}

/// Returns the blocks that the stub of the reader's segment keeps, in file order. No takeover reads a
/// held segment.
fn list_local_blocks(
    reader: &mut SegmentReader<'_>,
    manifest: &Manifest,
) -> Result<Vec<BlockHandle>, StorageError> {
    let (segments, file_id) = (&manifest.segments, reader.segment.file.id);
    let index = segments.iter().position(|segment| segment.file.id == file_id);
    let previous_tails = read_all_tails(&segments[..index.unwrap_or(0)])?;
    let tails = read_all_tails(&segments[..index.map_or(0, |index| index + 1)])?;
    let selection = select_latest_snapshots(manifest, &previous_tails, &tails)?;
    let root = reader.read_root()?;
    let mut handles = Vec::new();
    for table in &root.tables {
        if table.stream != Stream::Outputs && index.is_some() {
            let entries = reader.read_block_index(table)?;
            let needed = entries.iter().filter(|entry| {
                selection.is_block_needed(table.stream, entry, &previous_tails, &tails)
            });
            handles.extend(needed.map(|entry| entry.handle));
        }
        handles.push(table.block_index);
    }
    handles.extend(list_tail_blocks(reader)?);
    handles.push(reader.segment.root);
    handles.sort_unstable_by_key(|handle| handle.offset);
    Ok(handles)
}

/// Selects what a takeover needs, for each workload that has records between the two tails.
fn select_latest_snapshots(
    manifest: &Manifest,
    previous_tails: &[Tails],
    tails: &[Tails],
) -> Result<Selection, StorageError> {
    let segments = &manifest.segments;
    let (latest_tails, mut snapshots) = (read_all_tails(segments)?, Vec::new());
    for workload in 0..tails.len() as u32 {
        if previous_tails.get(workload as usize) != tails.get(workload as usize)
            && let tail = get_tail(&latest_tails, workload, Stream::Snapshots)
            && let Some(offset) = tail.key_end.checked_sub(1)
        {
            let flushed_tails = latest_tails[workload as usize];
            let ranges = QueryRanges::default();
            let access = Access::Query(&ranges);
            let history = RecordSources { segments, memtables: &[], flushed_tails, access };
            let (bound, decode) = (Bound::Key(offset), SnapshotReferences::decode);
            let snapshot = history.find_record(workload, Stream::Snapshots, bound, decode)?;
            snapshots.extend(snapshot.map(|snapshot| (workload, snapshot)));
        }
    }
    Ok(Selection::select_from_snapshots(snapshots))
}
