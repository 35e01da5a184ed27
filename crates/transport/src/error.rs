//! Errors of this crate.

use std::{io, path::PathBuf};

use tailfold_protocol::{LaneId, NodeId, version::UPGRADE_ADVICE};

use crate::frame::FrameError;

/// A failure to configure or start a node.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error("cannot {operation} {}: {cause}", path.display())]
    File { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error("{} is invalid: {reason}", path.display())]
    InvalidFile { path: PathBuf, reason: String },
    #[error(
        "cannot listen on {address}: {cause}; stop the process that uses it or change the port"
    )]
    Listen { address: String, cause: io::Error },
    #[error("cannot create a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    #[error("{operation} failed: {cause}")]
    System { operation: &'static str, cause: io::Error },
}

impl TransportError {
    pub fn from_invalid_file(path: impl Into<PathBuf>, reason: impl ToString) -> Self {
        Self::InvalidFile { path: path.into(), reason: reason.to_string() }
    }

    /// Returns a `map_err` argument for a failed system call.
    pub fn map_system<E: Into<io::Error>>(operation: &'static str) -> impl Fn(E) -> Self {
        move |cause| Self::System { operation, cause: cause.into() }
    }
}

/// The reason that one connection closed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error("the peer closed the connection")]
    Closed,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("cannot resolve {address}: {cause}")]
    Resolution { address: String, cause: io::Error },
    #[error("{0} timed out")]
    Timeout(&'static str),
    #[error("TLS failed: {0}")]
    Tls(rustls::Error),
    #[error("the certificate names no node of cluster {0}")]
    ForeignCertificate(String),
    #[error("{0} runs release 0.1: {UPGRADE_ADVICE}")]
    UnsupportedRelease(NodeId),
    #[error("the peer's release has no wire version in common with this one: {UPGRADE_ADVICE}")]
    NoCommonVersion,
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("the peer asked for lane {lane}, but lane_count={lane_count}")]
    UnknownLane { lane: LaneId, lane_count: usize },
    #[error("the send queue to {peer:?} is full: queued_bytes={queued_bytes}")]
    QueueFull { peer: Option<NodeId>, queued_bytes: usize },
    #[error("the node's memory for connections is used up, and this one holds {size_bytes} bytes")]
    OverMemoryBudget { size_bytes: usize },
}

impl ConnectionError {
    /// Returns whether the cause is a misconfigured or faulty peer, which an operator must see.
    pub(crate) fn is_refusal(&self) -> bool {
        !matches!(self, Self::Closed | Self::Io(_) | Self::Resolution { .. } | Self::Timeout(_))
    }
}

impl From<rustls::Error> for ConnectionError {
    fn from(error: rustls::Error) -> Self {
        match error {
            rustls::Error::NoApplicationProtocol
            | rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol) => {
                Self::NoCommonVersion
            }
            error => Self::Tls(error),
        }
    }
}

impl From<rustix::io::Errno> for ConnectionError {
    fn from(errno: rustix::io::Errno) -> Self {
        Self::Io(errno.into())
    }
}
