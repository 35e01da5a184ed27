//! Immutable files of checksummed blocks, and the directory that holds them.
//!
//! # Invariants
//!
//! - A file is synced before a manifest references it, and never changes afterward.
//! - A file is deleted only after its last [`StoredFile`] is dropped. The store holds those of the
//!   durable manifest; readers, jobs and transfers hold those that they use.
//! - File ids are local to a replica. Equal content has an equal `hash` on every replica.

mod block;
mod reader;
mod staging;
mod writer;

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

pub(crate) use block::{BlockHandle, decode_block, encode_block};
use parking_lot::{Mutex, RwLock};
pub(crate) use reader::{FileReader, FileVerifier, PIECE_SIZE_BYTES};
use serde::{Deserialize, Serialize};
pub(crate) use staging::{StagedState, Staging, is_staged_name};
use tailfold_protocol::GroupId;
pub(crate) use writer::FileWriter;

use crate::{Storage, StorageError};

/// The version in the header of every file that a manifest references.
pub const STORE_FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum FileKind {
    Segment,
    /// The local part of an archived segment.
    Stub,
    Keys,
    Blob,
    Workloads,
}

impl FileKind {
    const ALL: [Self; 5] = [Self::Segment, Self::Stub, Self::Keys, Self::Blob, Self::Workloads];

    pub fn get_extension(self) -> &'static str {
        match self {
            Self::Segment => "segment",
            Self::Stub => "stub",
            Self::Keys => "keys",
            Self::Blob => "blob",
            Self::Workloads => "workloads",
        }
    }
}

/// Returns the id if `name` is the name of a [`StoredFile`].
pub(crate) fn parse_file_id(name: &str) -> Option<u64> {
    let (id, extension) = name.split_once('.')?;
    FileKind::ALL.iter().find(|kind| kind.get_extension() == extension)?;
    id.parse().ok()
}

pub(crate) struct Directory {
    pub storage: Storage,
    pub path: PathBuf,
    pub group: GroupId,
    next_file_id: AtomicU64,
    is_closed: RwLock<bool>,
    unreferenced_paths: Mutex<Vec<PathBuf>>,
    /// Set when a file becomes unreferenced or damaged.
    has_changed: AtomicBool,
    /// False only if the directory has no staged file.
    has_staged_files: AtomicBool,
    is_staging_locked: AtomicBool,
}

impl Directory {
    pub fn new(storage: &Storage, path: &Path, group: GroupId, next_file_id: u64) -> Arc<Self> {
        Arc::new(Self {
            storage: storage.clone(),
            path: path.to_owned(),
            group,
            next_file_id: next_file_id.into(),
            is_closed: false.into(),
            unreferenced_paths: Mutex::default(),
            has_changed: false.into(),
            has_staged_files: false.into(),
            is_staging_locked: false.into(),
        })
    }

    /// Reserves a name. The file is deleted when the result is dropped.
    pub fn allocate_file(self: &Arc<Self>, kind: FileKind) -> StoredFile {
        let id = self.next_file_id.fetch_add(1, Ordering::Relaxed);
        let file = StoredFile::new(id, kind, (0, 0));
        self.adopt_file(&file);
        file
    }

    /// Attaches a file of a decoded manifest. Its id is not allocated again, even if it is missing.
    pub fn adopt_file(self: &Arc<Self>, file: &StoredFile) {
        self.next_file_id.fetch_max(file.id + 1, Ordering::Relaxed);
        file.directory.get_or_init(|| self.clone());
    }

    /// Runs an operation that creates, renames, shrinks or removes `path`. Fails after [`Self::close`], so
    /// that a job of a dropped store cannot change the files of a reopened one.
    pub fn change_entry<T>(
        &self,
        operation: &'static str,
        path: &Path,
        change: impl FnOnce() -> std::io::Result<T>,
    ) -> Result<T, StorageError> {
        let is_closed = self.is_closed.read();
        let result =
            if *is_closed { Err(std::io::Error::other("the store is closed")) } else { change() };
        result.map_err(StorageError::wrap_io(operation, path))
    }

    pub fn close(&self) {
        *self.is_closed.write() = true;
    }

    pub fn sync_entries(&self) -> Result<(), StorageError> {
        let result = self.storage.file_system.sync_directory(&self.path);
        result.map_err(StorageError::wrap_sync(&self.path))
    }

    pub fn has_staged_files(&self) -> bool {
        self.has_staged_files.load(Ordering::Relaxed)
    }

    pub fn set_has_staged_files(&self, has_staged_files: bool) {
        self.has_staged_files.store(has_staged_files, Ordering::Relaxed);
    }

    pub fn take_change_flag(&self) -> bool {
        self.has_changed.load(Ordering::Relaxed) && self.has_changed.swap(false, Ordering::Acquire)
    }

    pub fn add_unreferenced_path(&self, path: PathBuf) {
        self.unreferenced_paths.lock().push(path);
        self.has_changed.store(true, Ordering::Release);
    }

    pub fn take_unreferenced_paths(&self) -> Vec<PathBuf> {
        std::mem::take(&mut self.unreferenced_paths.lock())
    }
}

/// A reference to a file. A decoded value needs [`Directory::adopt_file`] before any other use.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredFile {
    pub id: u64,
    pub kind: FileKind,
    pub size_bytes: u64,
    /// XXH3-128 of the whole file.
    pub hash: u128,
    #[serde(skip)]
    directory: OnceLock<Arc<Directory>>,
    #[serde(skip)]
    damage: OnceLock<String>,
    /// Replaces `damage` while the file is remote. A verified copy ends it.
    #[serde(skip)]
    remote_damage: OnceLock<String>,
    /// Whether the damage is the loss of the archived segment to which this stub belongs.
    #[serde(skip)]
    is_object_missing: AtomicBool,
    /// The object from which the file is read until `is_fetched`.
    #[serde(skip)]
    remote_name: OnceLock<String>,
    #[serde(skip)]
    is_fetched: AtomicBool,
}

impl StoredFile {
    /// Returns a file that is not attached to a directory.
    pub fn new(id: u64, kind: FileKind, (size_bytes, hash): (u64, u128)) -> Self {
        let (directory, damage, is_object_missing, remote_name, is_fetched) = Default::default();
        Self {
            id,
            kind,
            size_bytes,
            hash,
            directory,
            damage,
            remote_damage: OnceLock::new(),
            is_object_missing,
            remote_name,
            is_fetched,
        }
    }

    /// Makes reads use the inherited object `name`, until [`Self::mark_fetched`].
    pub fn mark_remote(&self, name: &str) {
        self.remote_name.get_or_init(|| name.to_owned());
    }

    pub fn mark_fetched(&self) {
        self.is_fetched.store(true, Ordering::Release);
        self.get_directory().has_changed.store(true, Ordering::Release);
    }

    pub fn get_remote_name(&self) -> Option<&str> {
        self.remote_name
            .get()
            .filter(|_| !self.is_fetched.load(Ordering::Acquire))
            .map(String::as_str)
    }

    pub fn is_remote(&self) -> bool {
        self.get_remote_name().is_some()
    }

    pub fn get_directory(&self) -> &Arc<Directory> {
        self.directory.get().expect("the file is attached to a directory")
    }

    pub fn get_name(&self) -> String {
        format!("{:010}.{}", self.id, self.kind.get_extension())
    }

    pub fn get_path(&self) -> PathBuf {
        self.get_directory().path.join(self.get_name())
    }

    pub fn get_damage(&self) -> Option<&str> {
        self.select_damage().get().map(String::as_str)
    }

    fn select_damage(&self) -> &OnceLock<String> {
        if self.is_remote() { &self.remote_damage } else { &self.damage }
    }

    /// Marks the file for repair and returns the error that describes the damage.
    pub fn report_damage(&self, reason: impl ToString) -> StorageError {
        let reason = reason.to_string();
        // A remote file does not exist at its path.
        let object = self.get_remote_name().filter(|name| !reason.contains(name));
        let path =
            object.map_or(self.get_path(), |name| format!("the backup's object {name}").into());
        let error = StorageError::new_corrupt(&path, reason);
        if self.select_damage().set(error.to_string()).is_ok() {
            tracing::error!(%error, "detected a damaged file");
            metrics::counter!("tailfold_corrupt_files_total").increment(1);
            self.get_directory().has_changed.store(true, Ordering::Release);
        }
        error
    }

    /// Like [`Self::report_damage`], for a stub whose segment the archive lacks.
    pub fn report_missing_object(&self, name: &str) -> StorageError {
        self.is_object_missing.store(true, Ordering::Release);
        self.report_damage(format!("the object {name} is missing"))
    }

    pub fn is_object_missing(&self) -> bool {
        self.is_object_missing.load(Ordering::Acquire)
    }

    /// Converts a failed read, and marks the file for repair unless the failure is transient.
    fn convert_read_error(&self, source: std::io::Error) -> StorageError {
        match StorageError::wrap_read(&self.get_path())(source) {
            StorageError::Corrupt { reason, .. } => self.report_damage(reason),
            transient => transient,
        }
    }
}

impl Drop for StoredFile {
    fn drop(&mut self) {
        if let Some(directory) = self.directory.get() {
            directory.add_unreferenced_path(self.get_path());
        }
    }
}
