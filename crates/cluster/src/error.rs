//! Errors of this crate.

use std::{path::PathBuf, process::ExitStatus};

use tailfold_protocol::NodeId;
use tailfold_transport::TransportError;

/// Why a cluster could not be created, started or changed.
#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error(transparent)]
    Local(#[from] TransportError),
    #[error(transparent)]
    Request(#[from] tailfold_protocol::Error),
    #[error("{0}")]
    InvalidOptions(String),
    #[error("{} already contains a cluster; choose another directory", .0.display())]
    AlreadyExists(PathBuf),
    #[error("{} is not a directory that `tailfold init` or `tailfold dev` created", .0.display())]
    NotAClusterDirectory(PathBuf),
    #[error("another process already runs the cluster in {}", .0.display())]
    AlreadyRunning(PathBuf),
    #[error("{} configures a cluster of other machines; choose another --data-dir", .0.display())]
    NotLocal(PathBuf),
    #[error(
        "the cluster of {} has run from other directories, and an empty copy would replace its backup; \
         choose another --data-dir",
        .0.display()
    )]
    InstalledElsewhere(PathBuf),
    #[error(
        "cannot tell whether the cluster of {} has run from other directories; make its archive \
         available or choose another --data-dir: {cause}",
        directory.display()
    )]
    UnreadableArchive { directory: PathBuf, cause: String },
    #[error("cannot prepare the data directory of {node}: {cause}")]
    Bootstrap { node: NodeId, cause: String },
    #[error("port {0} is not free; choose another base port")]
    PortInUse(u16),
    #[error("{0} is not a node of this cluster")]
    UnknownNode(NodeId),
    #[error("{0} is not running")]
    NotRunning(NodeId),
    #[error("{node} exited during startup ({status}); the end of its log:\n{log_tail}")]
    NodeExited { node: NodeId, status: ExitStatus, log_tail: String },
    #[error("the cluster in {} did not become ready: {cause}", directory.display())]
    NotReady { directory: PathBuf, cause: String },
}
