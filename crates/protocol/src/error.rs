//! Errors that cross the wire.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    GroupId, InputOffset, NodeId, OutputOffset, OutputSequence, Timestamp,
    codec::{DecodeError, scope::Scope},
    history::OutputPosition,
    version::FormatVersion,
};

/// The refusal of one request. An error other than `OutcomeUnknown` means that this transmission
/// had no effect; an earlier transmission of the same request may have had one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(remote = "Self")]
pub enum Error {
    #[error("the node does not lead group {group}")]
    NotLeader { group: GroupId, leader: Option<NodeId> },
    #[error("the outcome is unknown: {0}")]
    OutcomeUnknown(String),
    #[error("unavailable: {0}")]
    Unavailable(String),
    #[error("overloaded: {0}")]
    Overloaded(String),
    #[error("the disk of {node} is full; new inputs are refused until space is freed")]
    DiskFull { node: NodeId },
    #[error("the token is missing, unknown, expired or revoked")]
    Unauthenticated,
    #[error("permission denied: {0}")]
    PermissionDenied(String),
    #[error("{0}")]
    InvalidRequest(String),
    #[error("{name} is too large: size_bytes={size_bytes}, limit_bytes={limit_bytes}")]
    TooLarge { name: String, size_bytes: u64, limit_bytes: u64 },
    #[error("unknown application {0:?}; deploy a module to create it")]
    UnknownApplication(String),
    #[error("{0} was not found")]
    NotFound(String),
    #[error("the producer session has expired")]
    ProducerExpired,
    #[error("sequence gap: expected_sequence={expected}, actual_sequence={actual}")]
    SequenceGap { expected: u64, actual: u64 },
    #[error("sequence {sequence} was already used for another batch")]
    SequenceReused { sequence: u64 },
    #[error("offset {requested} is past the audit horizon; the first retained offset is {first}")]
    Trimmed { requested: u64, first: u64 },
    #[error("time {requested} is before the audit horizon; the valid range is {start} to {end}")]
    BeforeHorizon { requested: Timestamp, start: Timestamp, end: Timestamp },
    #[error("time {requested} is in the future; the valid range is {start} to {end}")]
    InFuture { requested: Timestamp, start: Timestamp, end: Timestamp },
    #[error(
        "{feature} needs format version {required}, and version {active} is active; upgrade the \
         nodes that `tailfold status` names"
    )]
    VersionNotActive { feature: String, required: FormatVersion, active: FormatVersion },
    /// Unlike `Overloaded`, a retry does not help until an operator acts.
    #[error("quota exceeded: {0}")]
    QuotaExceeded(String),
    /// One shard's refusal of a subscription. `resume` skips no output that the shard retains.
    #[error(
        "shard {shard} was rewound, and its history no longer contains output sequence \
         {requested}; resume from sequence {}", resume.sequence
    )]
    PositionLost { shard: GroupId, requested: OutputSequence, resume: OutputPosition },
    /// A client's summary of `PositionLost`. `resume_cursor` is the text of a cursor.
    #[error(
        "the cursor follows outputs that a recovery or a restore has removed from {} of the \
         shards; reconcile what you derived from them, and resume from cursor {resume_cursor}",
        shards.len()
    )]
    HistoryLost { shards: Vec<GroupId>, resume_cursor: String },
    /// An output that a follower of one workload has returned is no longer in the log.
    #[error(
        "a recovery or a restore has removed or replaced output {offset}; read the workload's \
         outputs again and compare them with those that you have"
    )]
    OutputLost { offset: OutputOffset },
    #[error(
        "a recovery or a restore has removed the input that was saved at offset {offset} and time {timestamp}; append it again"
    )]
    InputLost { offset: InputOffset, timestamp: Timestamp },
    /// Unlike `ProducerExpired`, it proves that no transmission of the batch is or will be saved.
    #[error("a recovery or a restore has removed the producer session or its last batches")]
    ProducerRewound,
    /// The request needs inputs to be processed that wait in a paused workload.
    #[error("the workload is paused at input offset {offset}: {reason}")]
    WorkloadPaused { offset: InputOffset, reason: String },
    /// Only the reads that need the archive fail, so a caller can do without them instead of waiting.
    #[error("unavailable: the archive is unavailable: {0}")]
    ArchiveUnavailable(String),
    /// The refusal of an input without an idempotency key in the pause after a restore.
    #[error(
        "the restored cluster is paused, and a new input could cancel one of its overdue timers; give a \
         resent input its idempotency key, and send new ones after `tailfold resume --all`"
    )]
    ClusterPaused,
    #[error(
        "the workload was deleted at {deleted_at}; its last state is at offset {offset}, for as long \
         as the audit horizon or a legal hold keeps that"
    )]
    WorkloadDeleted { offset: InputOffset, deleted_at: Timestamp },
}

impl Serialize for Error {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let scope = Scope::get_current();
        if scope.version < FormatVersion::LATEST
            && !scope.is_lossless
            && let Some(substitute) = self.find_substitute(scope.version)
        {
            return Serialize::serialize(&substitute, serializer);
        }
        let is_v1 = scope.version == FormatVersion::V1;
        let substitute = is_v1.then(|| self.find_v1_substitute()).flatten();
        Self::serialize(substitute.as_ref().unwrap_or(self), serializer)
    }
}

impl<'a> Deserialize<'a> for Error {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        Self::deserialize(deserializer)
    }
}

impl Error {
    /// Returns what a peer of `version` receives instead of a variant that it lacks: the same text, in
    /// `Unavailable` or `Overloaded` if a client retries the error and in `InvalidRequest` if not.
    fn find_substitute(&self, version: FormatVersion) -> Option<Self> {
        match self {
            Self::VersionNotActive { required, .. } if *required > version => {
                Some(Self::InvalidRequest(self.to_string()))
            }
            Self::ClusterPaused | Self::WorkloadDeleted { .. } if version < FormatVersion::V5 => {
                Some(Self::InvalidRequest(self.to_string()))
            }
            Self::NotLeader { .. }
            | Self::OutcomeUnknown(_)
            | Self::Unavailable(_)
            | Self::Overloaded(_)
            | Self::DiskFull { .. }
            | Self::Unauthenticated
            | Self::PermissionDenied(_)
            | Self::InvalidRequest(_)
            | Self::TooLarge { .. }
            | Self::UnknownApplication(_)
            | Self::NotFound(_)
            | Self::ProducerExpired
            | Self::SequenceGap { .. }
            | Self::SequenceReused { .. }
            | Self::Trimmed { .. }
            | Self::BeforeHorizon { .. }
            | Self::InFuture { .. }
            | Self::VersionNotActive { .. }
            | Self::QuotaExceeded(_)
            | Self::PositionLost { .. }
            | Self::HistoryLost { .. }
            | Self::OutputLost { .. }
            | Self::InputLost { .. }
            | Self::ProducerRewound
            | Self::ArchiveUnavailable(_)
            | Self::ClusterPaused
            | Self::WorkloadDeleted { .. }
            | Self::WorkloadPaused { .. } => None,
        }
    }

    /// Returns what version 1 stores, as the result of a change, instead of a variant that it lacks.
    fn find_v1_substitute(&self) -> Option<Self> {
        match self {
            Self::WorkloadPaused { .. } | Self::WorkloadDeleted { .. } | Self::ClusterPaused => {
                Some(Self::InvalidRequest(self.to_string()))
            }
            Self::QuotaExceeded(_) => Some(Self::InvalidRequest(self.to_string())),
            Self::ProducerRewound => Some(Self::ProducerExpired),
            Self::PositionLost { .. }
            | Self::HistoryLost { .. }
            | Self::OutputLost { .. }
            | Self::InputLost { .. }
            | Self::VersionNotActive { .. } => Some(Self::InvalidRequest(self.to_string())),
            _ => None,
        }
    }

    /// Returns `TooLarge` if `size_bytes` exceeds `limit_bytes`.
    #[inline]
    pub fn check_size(name: &str, size_bytes: usize, limit_bytes: usize) -> Result<(), Self> {
        if size_bytes <= limit_bytes {
            return Ok(());
        }
        let (size_bytes, limit_bytes) = (size_bytes as u64, limit_bytes as u64);
        Err(Self::TooLarge { name: name.to_owned(), size_bytes, limit_bytes })
    }
}

impl From<DecodeError> for Error {
    fn from(error: DecodeError) -> Self {
        Self::InvalidRequest(error.to_string())
    }
}
