//! Errors of the group store, classified by the caller's next action.

use std::{
    io,
    path::{Path, PathBuf},
};

use rustix::io::Errno;

/// Why an operation of a group store failed.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The record is no longer retained. `requested` and `first` are offsets or sequences.
    #[error("offset {requested} was trimmed; the first retained offset is {first}")]
    Trimmed { requested: u64, first: u64 },
    /// The file is damaged, unreadable or missing. Repair it from a peer.
    #[error("{path} is corrupt: {reason}")]
    Corrupt { path: PathBuf, reason: String },
    /// A record passed its checksum and is not valid.
    #[error("a stored record is invalid: {0}")]
    Malformed(tailfold_protocol::codec::DecodeError),
    /// The file was written by a newer release.
    #[error("{path} has format version {actual}, and this release reads {expected}; upgrade it")]
    UnsupportedVersion { path: PathBuf, expected: u32, actual: u32 },
    /// Nothing was lost, and a retry can succeed, for example after space is freed.
    #[error("cannot {operation} {path}: {source}")]
    Io { operation: &'static str, path: PathBuf, source: io::Error },
    /// The durable content of the file is undefined. Stop the node.
    #[error("fsync of {path} failed: {source}; check the disk before restarting the node")]
    SyncFailed { path: PathBuf, source: io::Error },
    #[error("invalid archive configuration: {0}")]
    InvalidArchiveConfig(String),
    #[error("the caller cancelled the read")]
    Cancelled,
    /// Retry later.
    #[error("the archive is unavailable: object={object}: {reason}")]
    ArchiveUnavailable { object: String, reason: String },
    /// The archive answered, and a retry does not help.
    #[error("the backup's object {object} is damaged: {reason}")]
    DamagedObject { object: String, reason: String },
}

impl StorageError {
    /// Returns whether the node must stop.
    pub fn is_fatal(&self) -> bool {
        matches!(self, Self::SyncFailed { .. })
    }

    pub fn new_unavailable(object: &str, reason: impl ToString) -> Self {
        metrics::counter!("tailfold_archive_errors_total").increment(1);
        Self::ArchiveUnavailable { object: object.to_owned(), reason: reason.to_string() }
    }

    pub fn new_damaged(object: &str, reason: impl ToString) -> Self {
        Self::DamagedObject { object: object.to_owned(), reason: reason.to_string() }
    }

    /// Classifies a failed read of an object that must exist.
    pub(crate) fn from_object_read(object: &str, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::new_damaged(object, "it is missing"),
            io::ErrorKind::UnexpectedEof => Self::new_damaged(object, "it is truncated"),
            _ => Self::new_unavailable(object, error),
        }
    }

    pub(crate) fn new_corrupt(path: &Path, reason: impl ToString) -> Self {
        Self::Corrupt { path: path.to_owned(), reason: reason.to_string() }
    }

    /// Returns a converter for `map_err`.
    pub(crate) fn wrap_io(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io { operation, path: path.to_owned(), source }
    }

    /// Returns a converter for `map_err`.
    pub(crate) fn wrap_sync(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::SyncFailed { path: path.to_owned(), source }
    }

    /// Returns a converter for `map_err` on a read of a file that a manifest references.
    pub(crate) fn wrap_read(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| {
            // File systems report damaged metadata, such as an inode, as `EBADMSG` or `EUCLEAN`.
            let is_media_error = matches!(
                Errno::from_io_error(&source),
                Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN)
            );
            if is_media_error
                || matches!(source.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
            {
                Self::new_corrupt(path, source)
            } else {
                Self::wrap_io("read", path)(source)
            }
        }
    }
}

impl From<StorageError> for tailfold_protocol::Error {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::Trimmed { requested, first } => Self::Trimmed { requested, first },
            StorageError::ArchiveUnavailable { object, reason } => {
                Self::ArchiveUnavailable(format!("object={object}: {reason}"))
            }
            other => Self::Unavailable(other.to_string()),
        }
    }
}
