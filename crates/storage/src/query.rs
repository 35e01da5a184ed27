//! The queries that a group store answers, and their results.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    ChunkOffset, Digest, InputOffset, OutputOffset, OutputSequence, Timestamp, WorkloadIndex,
    define_batch,
    delta::DeltaBatch,
    records::{InputBatch, OutputBatch, OutputRecord},
    shard::OutputStart,
    step::SnapshotRecord,
};

/// A batch ends with the record that reaches this size.
pub const MAX_READ_BYTES: usize = 1 << 20;
/// The same for [`Query::OutputsBySequence`], whose result a lane converts record by record.
pub const MAX_SEQUENCE_READ_BYTES: usize = 128 << 10;

/// A batch has at least one record if one exists and `limit` is positive. It can have fewer than
/// `limit` although more exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    /// Returns `Inputs`.
    Inputs { workload: WorkloadIndex, from: InputOffset, limit: u32 },
    /// Returns `Outputs`.
    Outputs { workload: WorkloadIndex, from: OutputOffset, limit: u32 },
    /// Returns `Outputs`, from the first retained one whose input offset is at least `from`.
    OutputsOfInputs { workload: WorkloadIndex, from: InputOffset, limit: u32 },
    /// Returns `Outputs`: every retained one of the input at `offset`, whatever their size.
    OutputsOfInput { workload: WorkloadIndex, offset: InputOffset },
    /// Returns `Offset`: the first input stamped after `time`, or the input tail. `time` must not
    /// precede the horizon.
    OffsetAtTime { workload: WorkloadIndex, time: Timestamp },
    /// Returns `Snapshot`: the latest retained one whose `next_input_offset` is at most `offset`.
    SnapshotAtOrBefore { workload: WorkloadIndex, offset: InputOffset },
    /// Returns `Snapshot`: the earliest retained one whose `next_input_offset` is at least `offset`.
    SnapshotAtOrAfter { workload: WorkloadIndex, offset: InputOffset },
    /// Returns `Bytes`; `None` at or past the tail. Fails with `Trimmed` if the chunk's snapshot
    /// was thinned or trimmed.
    Chunk { workload: WorkloadIndex, offset: ChunkOffset },
    /// Returns `Bytes`, or `BlobRange` for the offset and the length `range` of a blob of the node.
    Blob { digest: Digest, range: Option<(u64, u32)> },
    /// Returns `SequencedOutputs`: the outputs of all workloads in sequence order, without gaps.
    OutputsBySequence { from: OutputSequence, limit: u32 },
    /// Returns `UnexpiredOffset`: the first offset at or after `from` that `expiry` does not cover.
    FirstUnexpired { workload: WorkloadIndex, from: u64, expiry: Expiry },
    /// Like `Inputs`, but also returns what trims have kept for open faults, so offsets can have gaps.
    FaultInputs { workload: WorkloadIndex, from: InputOffset, limit: u32 },
    /// Returns `Outputs`, with the rejections that trims have kept, so offsets can have gaps.
    FaultOutputs { workload: WorkloadIndex, from: OutputStart, limit: u32 },
    /// Returns `Deltas`: the first retained ones that end after `after` and at or before `through`.
    Deltas { workload: WorkloadIndex, after: InputOffset, through: InputOffset },
}

/// The records of one log that are before the audit horizon, whether or not they are trimmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expiry {
    InputsThrough(Timestamp),
    OutputsBelow(OutputSequence),
}

impl Query {
    pub fn get_workload(self) -> Option<WorkloadIndex> {
        match self {
            Self::Inputs { workload, .. }
            | Self::Outputs { workload, .. }
            | Self::OutputsOfInputs { workload, .. }
            | Self::OutputsOfInput { workload, .. }
            | Self::OffsetAtTime { workload, .. }
            | Self::SnapshotAtOrBefore { workload, .. }
            | Self::SnapshotAtOrAfter { workload, .. }
            | Self::FirstUnexpired { workload, .. }
            | Self::FaultInputs { workload, .. }
            | Self::FaultOutputs { workload, .. }
            | Self::Deltas { workload, .. }
            | Self::Chunk { workload, .. } => Some(workload),
            Self::Blob { .. } | Self::OutputsBySequence { .. } => None,
        }
    }
}

/// The result of a [`Query`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadResult {
    Inputs(InputBatch),
    Outputs(OutputBatch),
    Offset(InputOffset),
    Snapshot(Option<SnapshotRecord>),
    Bytes(Option<Bytes>),
    SequencedOutputs(SequencedOutputBatch),
    UnexpiredOffset(u64),
    Deltas(DeltaBatch),
    BlobRange(tailfold_protocol::blob::BlobRange),
}

impl ReadResult {
    /// Returns the size of the records or the content.
    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Inputs(InputBatch(bytes))
            | Self::Deltas(DeltaBatch(bytes))
            | Self::Outputs(OutputBatch(bytes))
            | Self::SequencedOutputs(SequencedOutputBatch(bytes)) => bytes.len(),
            Self::Bytes(Some(bytes)) => bytes.len(),
            Self::BlobRange(range) => range.data.len(),
            Self::Offset(_) | Self::UnexpiredOffset(_) | Self::Snapshot(_) | Self::Bytes(None) => 0,
        }
    }
}

/// An output with its position among all outputs of the shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequencedOutput<'a> {
    pub sequence: OutputSequence,
    pub workload: WorkloadIndex,
    /// `None` if the output was committed before format version 3.
    pub commit_time_ms: Option<u64>,
    #[serde(borrow)]
    pub record: OutputRecord<'a>,
}

define_batch!(SequencedOutputBatch of SequencedOutput);
