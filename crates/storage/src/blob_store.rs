//! A node's one copy of each blob, in a file that is named by the blob's digest.
//!
//! A [`BlobHandle`] is a reference to a blob that the node has or needs. The node fetches each
//! referenced blob that it lacks, so the first transfer and the repair of damage are one mechanism.
//!
//! # Invariants
//!
//! - A blob is present only once its file and its name are synced.
//! - Every read verifies the blocks that it returns. A damaged blob is absent.
//! - A blob is deleted only if it had no handle from one [`BlobStore::collect_garbage`] to the next.

mod blocks;

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::Waker,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tailfold_protocol::{
    Digest, NodeId,
    blob::{BlobRange, MAX_RANGE_BYTES},
    limits::MAX_MODULE_BYTES,
};

use self::blocks::BlockDigests;
use crate::{
    Archive, Storage, StorageError,
    fs::{FileSystem, WriteMode},
};

/// The directory of a node's blobs, relative to its data directory.
pub const BLOB_DIRECTORY: &str = "blobs";
/// The name of the file of an insertion. That of a fetch continues with `-` and the digest.
const TEMPORARY_NAME: &str = "incomplete";
/// A write of the WAL waits behind at most this much of a blob.
const SYNC_INTERVAL_BYTES: usize = 1 << 20;

struct Blob {
    digest: Digest,
    is_present: AtomicBool,
    is_lost: AtomicBool,
    source: Mutex<Option<NodeId>>,
    /// From the first read on.
    blocks: Mutex<Option<Arc<BlockDigests>>>,
}

/// Keeps a blob from being deleted, and makes the node fetch it while it is absent.
#[derive(Clone)]
pub struct BlobHandle(Arc<Blob>);

impl BlobHandle {
    pub fn get_digest(&self) -> Digest {
        self.0.digest
    }

    pub fn is_present(&self) -> bool {
        self.0.is_present.load(Ordering::Acquire)
    }

    /// Returns whether the blob is absent, and a peer can still supply it.
    pub fn is_pending(&self) -> bool {
        !self.is_present() && !self.0.is_lost.load(Ordering::Relaxed)
    }

    /// Records that no log node has the blob, so that nothing waits for it any longer.
    pub fn mark_lost(&self) {
        self.0.is_lost.store(true, Ordering::Relaxed);
    }

    /// Returns the node that was last said to have the blob.
    pub fn get_source(&self) -> Option<NodeId> {
        *self.0.source.lock()
    }
}

struct Record {
    handle: BlobHandle,
    /// Whether the blob has had no handle since the last collection.
    is_garbage: bool,
}

impl Record {
    fn is_referenced(&self) -> bool {
        Arc::strong_count(&self.handle.0) > 1
    }
}

pub struct BlobStore {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    records: Mutex<BTreeMap<Digest, Record>>,
    /// Held while a file or a blob's presence changes.
    file_lock: Mutex<()>,
    /// Set, with a call of `wakers`, when a referenced blob is found absent or becomes present.
    has_changed: AtomicBool,
    wakers: Vec<Waker>,
}

impl BlobStore {
    /// Returns a store that knows no blob. Its first insertion creates the directory `path`.
    pub fn new(file_system: Arc<dyn FileSystem>, path: &Path, wakers: Vec<Waker>) -> Self {
        let (records, file_lock, has_changed) = Default::default();
        Self { file_system, path: path.into(), records, file_lock, has_changed, wakers }
    }

    /// Registers the files in the directory, without reading or changing them. Blocks.
    pub fn load_names(&self) -> Result<(), StorageError> {
        let names = self.list_names()?;
        if names.is_empty() {
            return Ok(());
        }
        // A crash can have left a rename unsynced.
        self.sync_directory()?;
        for digest in names.iter().filter_map(|name| Digest::from_hex(name)) {
            self.acquire_record(digest).0.is_present.store(true, Ordering::Release);
        }
        Ok(())
    }

    fn list_names(&self) -> Result<Vec<String>, StorageError> {
        match self.file_system.list_directory(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            result => result.map_err(StorageError::wrap_io("list", &self.path)),
        }
    }

    /// Returns a reference to the blob, which `source` is known to have.
    pub fn acquire_blob(&self, digest: Digest, source: Option<NodeId>) -> BlobHandle {
        let handle = self.acquire_record(digest);
        if !handle.is_present() {
            source.inspect(|source| *handle.0.source.lock() = Some(*source));
            self.report_change();
        }
        handle
    }

    fn acquire_record(&self, digest: Digest) -> BlobHandle {
        let mut records = self.records.lock();
        let record = records.entry(digest).or_insert_with(|| {
            let (is_present, is_lost, source, blocks) = Default::default();
            let handle = BlobHandle(Arc::new(Blob { digest, is_present, is_lost, source, blocks }));
            Record { handle, is_garbage: false }
        });
        if !record.is_referenced() {
            record.handle.0.is_lost.store(false, Ordering::Relaxed);
        }
        record.is_garbage = false;
        record.handle.clone()
    }

    /// Returns a reference to the blob if the node has it or needs it.
    pub fn find_blob(&self, digest: Digest) -> Option<BlobHandle> {
        let records = self.records.lock();
        let record = records.get(&digest)?;
        (record.handle.is_present() || record.is_referenced()).then(|| record.handle.clone())
    }

    /// Returns whether [`Self::list_missing_blobs`] can have changed since the last call.
    pub fn take_change_flag(&self) -> bool {
        self.has_changed.load(Ordering::Relaxed) && self.has_changed.swap(false, Ordering::Acquire)
    }

    /// Returns the digests of the referenced blobs that are absent.
    pub fn list_missing_blobs(&self) -> Vec<Digest> {
        self.list_digests(|record| record.is_referenced() && !record.handle.is_present())
    }

    pub fn is_empty(&self) -> bool {
        self.records.lock().is_empty()
    }

    pub fn list_present_blobs(&self) -> Vec<Digest> {
        self.list_digests(|record| record.handle.is_present())
    }

    fn list_digests(&self, predicate: impl Fn(&Record) -> bool) -> Vec<Digest> {
        let records = self.records.lock();
        records.iter().filter(|(_, record)| predicate(record)).map(|(digest, _)| *digest).collect()
    }

    /// Stores `content` durably, unless the node has an intact copy. Fails with `Corrupt` if its
    /// digest is not `digest`. Blocks.
    pub fn insert_blob(&self, digest: Digest, content: &[u8]) -> Result<BlobHandle, StorageError> {
        if Digest::from_content(content) != digest {
            return Err(StorageError::new_corrupt(
                &self.get_path(digest),
                "the content is another",
            ));
        }
        let (handle, _guard) = (self.acquire_record(digest), self.file_lock.lock());
        if !handle.is_present() || self.scan_file(&self.get_path(digest), digest).is_err() {
            let path = self.path.join(TEMPORARY_NAME);
            self.write_file(&path, 0, content)?;
            self.publish_file(&path, &handle)?;
        }
        Ok(handle)
    }

    /// Adds `piece` to the file that [`Self::complete_fetch`] verifies. An `offset` of 0 starts it. Blocks.
    pub fn write_fetched_piece(
        &self,
        digest: Digest,
        offset: u64,
        piece: &[u8],
    ) -> Result<(), StorageError> {
        let _guard = self.file_lock.lock();
        self.write_file(&self.get_fetch_path(digest), offset, piece)
    }

    /// Makes the fetched pieces the blob. Fails with `Corrupt` if their digest is not `digest`. Blocks.
    pub fn complete_fetch(&self, digest: Digest) -> Result<(), StorageError> {
        let (handle, _guard) = (self.acquire_record(digest), self.file_lock.lock());
        let path = self.get_fetch_path(digest);
        self.scan_file(&path, digest).inspect_err(|_| self.discard_file(&path))?;
        self.publish_file(&path, &handle)
    }

    /// A failed sync is not fatal, because the next attempt writes a new file.
    fn write_file(&self, path: &Path, offset: u64, content: &[u8]) -> Result<(), StorageError> {
        let write_pieces = || {
            let file = if offset == 0 {
                self.file_system.create_directory(&self.path)?;
                self.file_system.create_file(path, WriteMode::Buffered)?
            } else {
                self.file_system.open_file(path, WriteMode::Buffered)?
            };
            let offsets = (offset..).step_by(SYNC_INTERVAL_BYTES);
            std::iter::zip(content.chunks(SYNC_INTERVAL_BYTES), offsets).try_for_each(
                |(piece, offset)| file.write_all_at(piece, offset).and_then(|()| file.sync()),
            )
        };
        write_pieces()
            .inspect_err(|_| self.discard_file(path))
            .map_err(StorageError::wrap_io("write", path))
    }

    /// A partial file must not keep a disk full.
    fn discard_file(&self, path: &Path) {
        drop(self.file_system.remove_file(path));
    }

    fn publish_file(&self, path: &Path, handle: &BlobHandle) -> Result<(), StorageError> {
        (self.file_system.rename_file(path, &self.get_path(handle.get_digest())))
            .inspect_err(|_| self.discard_file(path))
            .map_err(StorageError::wrap_io("rename", path))?;
        self.sync_directory()?;
        handle.0.is_present.store(true, Ordering::Release);
        handle.0.is_lost.store(false, Ordering::Relaxed);
        self.report_change();
        Ok(())
    }

    /// Returns the content. Fails with `Corrupt` if the blob is absent or damaged. Blocks.
    pub fn read_blob(&self, handle: &BlobHandle) -> Result<Bytes, StorageError> {
        Ok(self.read_part(handle, 0..u64::MAX)?.data)
    }

    /// Like [`Self::read_blob`], for the existing part of the `length` bytes at `offset`.
    pub fn read_range(
        &self,
        handle: &BlobHandle,
        (offset, length): (u64, u32),
    ) -> Result<BlobRange, StorageError> {
        self.read_part(handle, offset..offset.saturating_add(length.min(MAX_RANGE_BYTES).into()))
    }

    fn read_part(&self, handle: &BlobHandle, range: Range<u64>) -> Result<BlobRange, StorageError> {
        let digest = handle.get_digest();
        self.detect_damage(handle, |path| {
            let blocks = match &mut *handle.0.blocks.lock() {
                Some(blocks) => blocks.clone(),
                unknown => unknown.insert(Arc::new(self.scan_file(path, digest)?)).clone(),
            };
            let size_bytes = blocks.size_bytes;
            let (offset, end) = (range.start.min(size_bytes), range.end.min(size_bytes));
            let data = blocks.read_range(&*self.file_system, path, offset..end)?;
            Ok(BlobRange { digest, size_bytes, offset, data })
        })
    }

    /// Reads the whole file, and returns its size. Fails like [`Self::read_blob`]. Blocks.
    pub fn verify_blob(&self, handle: &BlobHandle) -> Result<u64, StorageError> {
        self.detect_damage(handle, |path| Ok(self.scan_file(path, handle.get_digest())?.size_bytes))
    }

    /// Makes the blob absent if `read_file` finds its file corrupt.
    fn detect_damage<T>(
        &self,
        handle: &BlobHandle,
        read_file: impl Fn(&Path) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let path = self.get_path(handle.get_digest());
        read_file(&path).or_else(|_| {
            // An insertion can have replaced the file since.
            let _guard = self.file_lock.lock();
            read_file(&path).inspect_err(|error| {
                if matches!(error, StorageError::Corrupt { .. })
                    && handle.0.is_present.swap(false, Ordering::AcqRel)
                {
                    tracing::error!(%error, "detected a damaged file");
                    metrics::counter!("tailfold_corrupt_files_total").increment(1);
                    self.report_change();
                }
            })
        })
    }

    fn scan_file(&self, path: &Path, digest: Digest) -> Result<BlockDigests, StorageError> {
        BlockDigests::scan_file(&*self.file_system, path, digest)
    }

    /// Deletes the blobs that nothing has acquired or held since the previous call, and the partial files
    /// that no fetch can continue. Blocks.
    pub fn collect_garbage(&self) -> Result<(), StorageError> {
        let _guard = self.file_lock.lock();
        let is_due = |_: &Digest, record: &mut Record| {
            let is_garbage = !record.is_referenced();
            std::mem::replace(&mut record.is_garbage, is_garbage) && is_garbage
        };
        let digests =
            Vec::from_iter(self.records.lock().extract_if(.., is_due).map(|(digest, _)| digest));
        let paths = digests.into_iter().map(|digest| self.get_path(digest));
        let fetch_paths =
            self.list_missing_blobs().into_iter().map(|digest| self.get_fetch_path(digest));
        let fetch_paths = Vec::from_iter(fetch_paths);
        let names = self.list_names()?.into_iter().filter(|name| name.starts_with(TEMPORARY_NAME));
        let partial_paths =
            names.map(|name| self.path.join(name)).filter(|path| !fetch_paths.contains(path));
        for path in paths.chain(partial_paths) {
            match self.file_system.remove_file(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result.map_err(StorageError::wrap_io("remove", &path))?,
            }
        }
        Ok(())
    }

    pub fn get_path(&self, digest: Digest) -> PathBuf {
        self.path.join(digest.to_string())
    }

    fn get_fetch_path(&self, digest: Digest) -> PathBuf {
        self.path.join(format!("{TEMPORARY_NAME}-{digest}"))
    }

    fn sync_directory(&self) -> Result<(), StorageError> {
        self.file_system.sync_directory(&self.path).map_err(StorageError::wrap_sync(&self.path))
    }

    fn report_change(&self) {
        self.has_changed.store(true, Ordering::Release);
        self.wakers.iter().for_each(Waker::wake_by_ref);
    }
}

/// Returns the name of a blob in the archive, where all groups share it.
pub fn get_blob_object_name(digest: Digest) -> String {
    format!("backup/{BLOB_DIRECTORY}/{digest}")
}

impl dyn Archive + '_ {
    /// Fails with `DamagedObject` unless the archive has the blob intact. Blocks.
    pub fn fetch_blob(&self, digest: Digest) -> Result<Bytes, StorageError> {
        let name = get_blob_object_name(digest);
        let content = self.fetch_range(&name, 0..MAX_MODULE_BYTES as u64 + 1)?;
        if Digest::from_content(&content) != digest {
            return Err(StorageError::new_damaged(&name, "its checksum differs"));
        }
        Ok(content)
    }
}

impl Storage {
    /// Returns a blob that the node references. A storage that only replays a backup references none,
    /// and reads it from the source. Blocks.
    pub fn read_blob(&self, digest: Digest) -> Result<Option<Bytes>, StorageError> {
        match self.blobs.find_blob(digest) {
            Some(handle) => self.blobs.read_blob(&handle).map(Some),
            None => self.read_source_blob(digest),
        }
    }

    /// Like [`Self::read_blob`], for the offset and the length `range`.
    pub fn read_blob_range(
        &self,
        digest: Digest,
        range: (u64, u32),
    ) -> Result<Option<BlobRange>, StorageError> {
        match self.blobs.find_blob(digest) {
            Some(handle) => self.blobs.read_range(&handle, range).map(Some),
            None => Ok((self.read_source_blob(digest)?)
                .map(|content| BlobRange::new(digest, &content, range.0, range.1))),
        }
    }

    /// Returns `None` unless the source of a restore has the blob intact. Blocks.
    pub fn read_source_blob(&self, digest: Digest) -> Result<Option<Bytes>, StorageError> {
        let Some(sources) = self.get_sources() else { return Ok(None) };
        match <dyn Archive>::fetch_blob(&sources.archives[0], digest) {
            Err(error @ StorageError::DamagedObject { .. }) => {
                // Every object is missing from a source that is not mounted.
                let marker = <dyn Archive>::require_marker(&sources.archives[0]);
                marker.map_err(|cause| {
                    StorageError::new_unavailable(&get_blob_object_name(digest), cause)
                })?;
                tracing::warn!(%error, "the source of the restore lacks a module; deploy it again");
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fs::MemoryFileSystem;

    fn open_store(disk: &MemoryFileSystem) -> BlobStore {
        let store = BlobStore::new(Arc::new(disk.clone()), "/blobs".as_ref(), Vec::new());
        store.load_names().unwrap();
        store
    }

    fn insert_content(store: &BlobStore, content: &[u8]) -> BlobHandle {
        store.insert_blob(Digest::from_content(content), content).unwrap()
    }

    #[test]
    fn collects_a_blob_only_after_a_whole_interval_without_a_handle() {
        let disk = MemoryFileSystem::new();
        let store = open_store(&disk);
        let held = insert_content(&store, b"held");
        let [reused, unused] =
            [b"reused", b"unused"].map(|content| insert_content(&store, content).get_digest());
        store.collect_garbage().unwrap();
        assert!(store.find_blob(unused).is_some());
        drop(store.acquire_blob(reused, None));
        store.collect_garbage().unwrap();
        let mut expected = vec![held.get_digest(), reused];
        expected.sort();
        assert_eq!(open_store(&disk).list_present_blobs(), expected);
    }

    #[test]
    fn a_damaged_blob_is_missing_until_its_content_is_inserted_again() {
        let disk = MemoryFileSystem::new();
        let store = open_store(&disk);
        let handle = insert_content(&store, b"content");
        let file = disk.open_file(&store.get_path(handle.get_digest()), WriteMode::Buffered);
        file.unwrap().write_all_at(b"k", 0).unwrap();
        assert!(matches!(store.read_blob(&handle), Err(StorageError::Corrupt { .. })));
        assert_eq!(store.list_missing_blobs(), [handle.get_digest()]);

        assert!(store.insert_blob(handle.get_digest(), b"kontent").is_err());
        assert!(handle.is_pending());
        insert_content(&store, b"content");
        assert_eq!(store.read_blob(&handle).unwrap(), "content");
        assert_eq!(store.list_missing_blobs(), []);
    }

    #[test]
    fn a_range_reads_and_verifies_only_its_blocks() {
        let disk = MemoryFileSystem::new();
        let store = open_store(&disk);
        let content = Vec::from_iter((0..1_000_000_u32).map(|index| (index % 251) as u8));
        let handle = insert_content(&store, &content);
        for (offset, length) in [(0, 10), (65_530, 70_000), (999_990, 100), (2_000_000, 1)] {
            let expected =
                BlobRange::new(handle.get_digest(), &content.clone().into(), offset, length);
            assert_eq!(store.read_range(&handle, (offset, length)).unwrap(), expected);
        }
        let file = disk.open_file(&store.get_path(handle.get_digest()), WriteMode::Buffered);
        file.unwrap().write_all_at(&[255], 500_000).unwrap();
        disk.take_io_counts();
        assert!(store.read_range(&handle, (0, 10)).is_ok() && handle.is_present());
        assert_eq!(disk.take_io_counts().0, 64 << 10);
        assert!(store.read_range(&handle, (499_990, 1)).is_err() && !handle.is_present());
    }

    #[test]
    fn a_fetch_survives_a_collection_only_while_its_blob_is_referenced() {
        let disk = MemoryFileSystem::new();
        let store = open_store(&disk);
        let [needed, wrong, abandoned] = [b"needed", b"wrong!", b"unused"].map(|content| {
            let handle = store.acquire_blob(Digest::from_content(content), None);
            store.write_fetched_piece(handle.get_digest(), 0, b"nee").unwrap();
            handle
        });
        drop(abandoned);
        store.collect_garbage().unwrap();
        for (handle, is_intact) in [(&needed, true), (&wrong, false)] {
            store.write_fetched_piece(handle.get_digest(), 3, b"ded").unwrap();
            assert_eq!(store.complete_fetch(handle.get_digest()).is_ok(), is_intact);
            assert_eq!(handle.is_present(), is_intact);
        }
        assert_eq!(store.list_names().unwrap(), [needed.get_digest().to_string()]);
    }
}
