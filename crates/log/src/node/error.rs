//! Errors that stop a log node or keep it from starting.

use std::{
    io,
    path::{Path, PathBuf},
};

use tailfold_backup::RestoreError;
use tailfold_protocol::{GroupId, NodeId, codec::DecodeError};
use tailfold_storage::{StorageError, wal::WalError};
use tailfold_transport::TransportError;

/// Why a log node stops or cannot start.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Wal(#[from] WalError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("cannot {operation} {path}: {cause}")]
    Io { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error("fsync of {path} failed: {cause}; check the disk before restarting the node")]
    SyncFailed { path: PathBuf, cause: io::Error },
    #[error("cannot decode {name}; run the release that wrote it")]
    Undecodable { name: String, source: DecodeError },
    #[error("{0} is not a log node; run it with the command of its role")]
    WrongRole(NodeId),
    #[error("{path} is in use by another process; stop it, or correct data_dir or wal_dir")]
    DirectoryLocked { path: PathBuf },
    #[error("{path} belongs to {actual}, not to {expected}; correct data_dir")]
    ForeignDirectory { path: PathBuf, expected: String, actual: String },
    #[error(
        "the WAL of {data_directory} is missing from {wal_directory}; mount its volume, or correct \
         wal_dir. If that disk is lost, delete {data_directory}/identity, and the node catches up \
         from its peers"
    )]
    MissingWal { data_directory: PathBuf, wal_directory: PathBuf },
    #[error(
        "{wal_directory} holds a WAL that does not belong to {data_directory}; mount both volumes, \
         or correct data_dir and wal_dir. If the data's disk is lost, empty both directories, and \
         the node catches up from its peers"
    )]
    ForeignWal { data_directory: PathBuf, wal_directory: PathBuf },
    #[error(
        "wal_dir and data_dir are both {path}; give the WAL its own directory, or remove wal_dir"
    )]
    SharedWalDirectory { path: PathBuf },
    #[error("{path} must be a directory that user {user_id} owns; remove it")]
    ForeignMarkDirectory { path: PathBuf, user_id: u32 },
    #[error("{path} already holds a node's data; a new cluster needs an empty data_dir")]
    DirectoryNotEmpty { path: PathBuf },
    #[error(
        "{0}; no other replica exists to repair it from, so it was left in place. Restore a \
         backup, or examine it with `tailfold inspect`"
    )]
    Irreparable(WalError),
    #[error("cannot restore {}: {cause}", group.describe_group())]
    Restore { group: GroupId, cause: Box<RestoreError> },
    #[error(
        "the source of the restore holds no backup of the restored time, no archive is available, and \
         no peer runs the restored cluster; mount the source, or check the credentials"
    )]
    MissingSource,
    #[error(
        "the virtual machine was restored from a snapshot; start the node again, and it catches up from its peers"
    )]
    SnapshotRestored,
}

impl NodeError {
    /// Returns a converter for `map_err`.
    pub(crate) fn map_io(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io { operation, path: path.to_owned(), cause }
    }
}
