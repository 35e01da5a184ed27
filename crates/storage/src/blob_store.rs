//! A node's one copy of each blob, in a file that is named by the blob's digest.
//!
//! A [`BlobHandle`] is a reference to a blob that the node has or needs. The node fetches each
//! referenced blob that it lacks, so the first transfer and the repair of damage are one mechanism.
//!
//! # Invariants
//!
//! - A blob is present only once its file and its name are synced.
//! - Every read verifies the whole file. A damaged blob is absent.
//! - A blob is deleted only if it had no handle from one [`BlobStore::collect_garbage`] to the next.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::Waker,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tailfold_protocol::{Digest, NodeId, limits::MAX_MODULE_BYTES};

use crate::{
    Archive, Storage, StorageError,
    fs::{FileSystem, WriteMode},
};

/// The directory of a node's blobs, relative to its data directory.
pub const BLOB_DIRECTORY: &str = "blobs";
const TEMPORARY_NAME: &str = "incomplete";
/// A write of the WAL waits behind at most this much of a blob.
const SYNC_INTERVAL_BYTES: usize = 1 << 20;

struct Blob {
    digest: Digest,
    is_present: AtomicBool,
    is_lost: AtomicBool,
    source: Mutex<Option<NodeId>>,
    /// The verified content while it is being read, and whether it was read since the last eviction.
    cache: Mutex<Option<(Bytes, bool)>>,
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
        let names = match self.file_system.list_directory(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result.map_err(StorageError::wrap_io("list", &self.path))?,
        };
        // A crash can have left a rename unsynced.
        self.sync_directory()?;
        for digest in names.iter().filter_map(|name| Digest::from_hex(name)) {
            self.acquire_record(digest).0.is_present.store(true, Ordering::Release);
        }
        Ok(())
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
            let (is_present, is_lost, source, cache) = Default::default();
            let handle = BlobHandle(Arc::new(Blob { digest, is_present, is_lost, source, cache }));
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
        if !handle.is_present() || self.read_file(digest).is_err() {
            let path = self.path.join(TEMPORARY_NAME);
            let result = self.write_file(&path, content);
            let result =
                result.and_then(|()| self.file_system.rename_file(&path, &self.get_path(digest)));
            // The partial file must not keep a disk full.
            result
                .inspect_err(|_| drop(self.file_system.remove_file(&path)))
                .map_err(StorageError::wrap_io("write", &path))?;
            self.sync_directory()?;
            handle.0.is_present.store(true, Ordering::Release);
            handle.0.is_lost.store(false, Ordering::Relaxed);
            self.report_change();
        }
        Ok(handle)
    }

    /// A failed sync is not fatal, because the next attempt writes a new file.
    fn write_file(&self, path: &Path, content: &[u8]) -> io::Result<()> {
        self.file_system.create_directory(&self.path)?;
        let file = self.file_system.create_file(path, WriteMode::Buffered)?;
        let offsets = (0..).step_by(SYNC_INTERVAL_BYTES);
        std::iter::zip(content.chunks(SYNC_INTERVAL_BYTES), offsets).try_for_each(
            |(piece, offset)| file.write_all_at(piece, offset).and_then(|()| file.sync()),
        )
    }

    /// Returns the content. Fails with `Corrupt` if the blob is absent or damaged. Blocks.
    pub fn read_blob(&self, handle: &BlobHandle) -> Result<Bytes, StorageError> {
        let mut cache = handle.0.cache.lock();
        let content = match cache.take() {
            Some((content, _)) => content,
            None => self.verify_blob(handle)?,
        };
        Ok(cache.insert((content, true)).0.clone())
    }

    /// Frees the content of the blobs that nothing has read since the previous call.
    pub fn evict_idle_content(&self) {
        for record in self.records.lock().values() {
            if let Some(mut cache) = record.handle.0.cache.try_lock() {
                cache.take_if(|(_, was_read)| !std::mem::take(was_read));
            }
        }
    }

    /// Like [`Self::read_blob`], and always reads the file.
    pub fn verify_blob(&self, handle: &BlobHandle) -> Result<Bytes, StorageError> {
        let digest = handle.get_digest();
        self.read_file(digest).or_else(|_| {
            // An insertion can have replaced the file since.
            let _guard = self.file_lock.lock();
            self.read_file(digest).inspect_err(|error| {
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

    fn read_file(&self, digest: Digest) -> Result<Bytes, StorageError> {
        let path = self.get_path(digest);
        let read_content = || {
            let file = self.file_system.open_file(&path, WriteMode::Buffered)?;
            let mut content = vec![0; file.get_size_bytes()? as usize];
            file.read_exact_at(&mut content, 0).map(|()| content)
        };
        let content = read_content().map_err(StorageError::wrap_read(&path))?;
        if Digest::from_content(&content) != digest {
            return Err(StorageError::new_corrupt(&path, "the content has another digest"));
        }
        Ok(content.into())
    }

    /// Deletes the blobs that nothing has acquired or held since the previous call. Blocks.
    pub fn collect_garbage(&self) -> Result<(), StorageError> {
        let _guard = self.file_lock.lock();
        let is_due = |_: &Digest, record: &mut Record| {
            let is_garbage = !record.is_referenced();
            std::mem::replace(&mut record.is_garbage, is_garbage) && is_garbage
        };
        let digests =
            Vec::from_iter(self.records.lock().extract_if(.., is_due).map(|(digest, _)| digest));
        let paths = digests.into_iter().map(|digest| self.get_path(digest));
        for path in paths.chain([self.path.join(TEMPORARY_NAME)]) {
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
}
