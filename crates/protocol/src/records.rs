//! Input and output records as clients send and receive them.

use serde::{Deserialize, Serialize};

use crate::{
    AppId, Error, InputOffset, OutputOffset, OutputSequence, Timestamp, define_batch,
    effect::{EncodedCause, TimerId},
    fault::FaultKind,
    limits,
};

/// An input for the workload `(app, key)`, before it has an offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendRecord<'a> {
    pub app: AppId,
    pub key: &'a str,
    /// Empty if the record has no idempotency key.
    #[serde(with = "serde_bytes")]
    pub idempotency_key: &'a [u8],
    #[serde(with = "serde_bytes")]
    pub data: &'a [u8],
}

impl AppendRecord<'_> {
    /// Refuses what [`Self::check_sizes`] refuses, and a workload key that is a URL dot segment.
    #[inline]
    pub fn check_limits(&self) -> Result<(), Error> {
        if matches!(self.key, "." | "..") {
            return Err(Error::InvalidRequest(format!(
                "the workload key {:?} is reserved, because HTTP clients remove it from a URL's path",
                self.key
            )));
        }
        self.check_sizes()
    }

    /// Refuses an empty workload key and any field above its size limit. A shard checks only this:
    /// its refusal fails a whole batch.
    #[inline]
    pub fn check_sizes(&self) -> Result<(), Error> {
        if self.key.is_empty() {
            return Err(Error::InvalidRequest("the workload key is empty".into()));
        }
        Error::check_size("the workload key", self.key.len(), limits::MAX_KEY_BYTES)?;
        let key_limit_bytes = limits::MAX_IDEMPOTENCY_KEY_BYTES;
        Error::check_size("the idempotency key", self.idempotency_key.len(), key_limit_bytes)?;
        Error::check_size("the record", self.data.len(), limits::MAX_RECORD_BYTES)
    }
}

define_batch!(AppendBatch of AppendRecord);

impl AppendBatch {
    /// Returns the default id if the batch is empty or malformed.
    pub fn get_first_application(&self) -> AppId {
        self.iter().find_map(Result::ok).map(|record| record.app).unwrap_or_default()
    }
}

/// The result for one record of an [`AppendBatch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AppendOutcome {
    /// Saved with the batch's timestamp.
    Saved { offset: InputOffset },
    /// An earlier record has the same idempotency key and payload.
    Duplicate { offset: InputOffset, timestamp: Timestamp },
    /// Not saved: the record at `offset` has the same idempotency key and another payload.
    KeyConflict { offset: InputOffset },
    /// Not saved: the session stops at a conflict, and an earlier record had one.
    Skipped,
    /// Not saved: the record's workload does not exist and cannot be created.
    Refused(WorkloadRefusal),
}

/// Why a shard creates no more workloads for an application.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum WorkloadRefusal {
    #[error(
        "the key is new, and the application has reached this shard's part of \
         max_workloads_per_application={0}; existing keys still take inputs"
    )]
    Quota(u64),
    #[error(
        "the key is new, and workloads fill their part of the memory budget of {0}; existing keys \
         still take inputs; add memory or log nodes"
    )]
    Memory(crate::NodeId),
}

impl From<WorkloadRefusal> for Error {
    fn from(refusal: WorkloadRefusal) -> Self {
        Self::QuotaExceeded(refusal.to_string())
    }
}

/// Returns the hash by which a shard compares the payloads of two uses of an idempotency key.
#[inline]
pub fn hash_payload(data: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(data)
}

/// A lookup of an idempotency key of the workload `(app, key)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyQuery<'a> {
    pub app: AppId,
    pub key: &'a str,
    #[serde(with = "serde_bytes")]
    pub idempotency_key: &'a [u8],
    /// From [`hash_payload`].
    pub payload_hash: u64,
}

define_batch!(KeyQueryBatch of KeyQuery);

/// The result for one [`KeyQuery`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyStatus {
    /// The key was never used, or had expired, at `shard_time`.
    Unused { shard_time: Timestamp },
    /// The input at `offset` has the key.
    Used { offset: InputOffset, timestamp: Timestamp, has_same_payload: bool },
}

/// A committed input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputRecord<'a> {
    pub offset: InputOffset,
    pub timestamp: Timestamp,
    #[serde(with = "serde_bytes")]
    pub data: &'a [u8],
    #[serde(borrow, default, with = "crate::version::since_v2")]
    pub cause: EncodedCause<'a>,
}

impl InputRecord<'_> {
    /// Returns whether the input belongs to an import, as do the timers that precede it.
    #[inline]
    pub fn is_imported(&self) -> bool {
        self.cause.get_marks().imported_at.is_some()
    }
}

define_batch!(InputBatch of InputRecord);

/// The content of an output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputBody<'a> {
    Data(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The only output of a rejected input or timer.
    Rejected {
        reason: &'a str,
    },
}

impl<'a> OutputBody<'a> {
    /// Returns the kind and the reason of a rejection that the guest did not ask for.
    #[inline]
    pub fn find_fault(&self) -> Option<(FaultKind, &'a str)> {
        let Self::Rejected { reason } = *self else { return None };
        Some((FaultKind::from_reason(reason)?, reason))
    }
}

/// A committed output of the input at `input_offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputRecord<'a> {
    pub offset: OutputOffset,
    pub input_offset: InputOffset,
    /// Present if the output is that of a timer which precedes the input.
    #[serde(default, with = "crate::version::since_v3")]
    pub timer_id: Option<TimerId>,
    /// The prefix of the chain hash after `input_offset`. Present on the last output of a step
    /// whose last input has an output.
    pub chain_check: Option<[u8; 4]>,
    #[serde(borrow)]
    pub body: OutputBody<'a>,
    /// Whether its input belongs to an import. Another system has already acted on the output.
    #[serde(default, with = "crate::version::since_v5")]
    pub is_imported: bool,
}

define_batch!(OutputBatch of OutputRecord);

/// An output in an application's subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyedOutput<'a> {
    pub sequence: OutputSequence,
    /// When the output was committed, in milliseconds since 1970. It is an upper bound for an output
    /// from before format version 3, and `None` from a log node of release 0.2.
    #[serde(default, with = "crate::version::since_v3")]
    pub commit_time_ms: Option<u64>,
    pub key: &'a str,
    pub offset: OutputOffset,
    pub input_offset: InputOffset,
    /// Present if the output is that of a timer which precedes the input.
    #[serde(default, with = "crate::version::since_v3")]
    pub timer_id: Option<TimerId>,
    #[serde(borrow)]
    pub body: OutputBody<'a>,
    /// Whether its input belongs to an import. Another system has already acted on the output.
    #[serde(default, with = "crate::version::since_v5")]
    pub is_imported: bool,
}

define_batch!(KeyedOutputBatch of KeyedOutput);
