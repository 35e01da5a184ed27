//! Conditional steps and snapshots: everything that an agent writes to a shard.
//!
//! # Invariants
//!
//! - A step commits only if `expected` equals the workload's committed [`Position`], and
//!   `input_digest` equals the digest of the saved inputs that it reads.
//! - A step commits only if `revision` is the workload's, and the workload is not paused.
//! - A step that has a fault starts with one of the same kind, so that the shard can pause there.
//! - A step commits whole or not at all, and has at least one transaction.
//! - No lease or clock is part of the condition.

use serde::{Deserialize, Serialize};

use crate::{
    ChunkOffset, DeploymentId, Digest, InputOffset, OutputOffset, Timestamp, WorkloadIndex,
    codec::{DecodeError, decode_sequence},
    define_batch,
    delta::StepDelta,
    deployment::{Deployment, MigrationVerdict},
    effect::{Effect, TimerId},
    input_digest::InputDigest,
    pause::Revision,
    records::OutputBody,
    timer::{FoldPoint, StepTimers},
    version::{since_v2, since_v3, since_v5},
};

/// How far a workload has been folded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Position {
    pub next_input_offset: InputOffset,
    pub output_tail: OutputOffset,
    /// Covers every input, output and migration verdict so far, record by record.
    pub chain_hash: Digest,
    /// The last deployment boundary passed, whether or not its migration succeeded.
    pub deployment: DeploymentId,
    /// The timers that have fired since the last processed input. No snapshot has any.
    #[serde(default, with = "since_v3")]
    pub timer_count: u32,
}

impl Position {
    #[inline]
    pub fn get_point(&self) -> FoldPoint {
        FoldPoint { offset: self.next_input_offset, timer_count: self.timer_count }
    }

    /// Returns the position of a workload whose first input `deployment` governs.
    pub fn new_initial(deployment: &Deployment) -> Self {
        Self {
            next_input_offset: InputOffset(0),
            output_tail: OutputOffset(0),
            chain_hash: deployment.compute_digest(),
            deployment: deployment.id,
            timer_count: 0,
        }
    }
}

/// The result of consecutive transactions of one workload from the position `expected`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step<'a, P = Position> {
    pub workload: WorkloadIndex,
    pub expected: P,
    /// One verdict for each boundary that precedes the first transaction. No other boundary may lie
    /// within the step.
    pub migrations: Vec<MigrationVerdict>,
    pub input_count: u32,
    /// The chain hash after the last transaction.
    pub chain_hash: Digest,
    /// Makes the shard remember the resulting position, so that it can accept a snapshot of that
    /// position after later steps have committed.
    pub is_snapshot_point: bool,
    /// Concatenated [`StepOutput`] encodings in order.
    #[serde(with = "serde_bytes")]
    pub outputs: &'a [u8],
    /// The digest of the inputs in `get_input_range`, as the agent folded them.
    #[serde(default, with = "since_v2")]
    pub input_digest: InputDigest,
    /// The revision of the assignment from which the step was computed.
    #[serde(default, with = "crate::version::since_v2")]
    pub revision: Revision,
    #[serde(borrow, default, with = "since_v2")]
    pub effects: StepEffects<'a>,
    /// Present if the step fires, sets or cancels a timer under the rules of format version 3.
    #[serde(default, with = "since_v3")]
    pub timers: Option<StepTimers>,
    #[serde(borrow, default, with = "since_v5")]
    pub delta: StepDelta<'a>,
}

impl<'a, P> Step<'a, P> {
    /// Returns the step with another representation of its expected position.
    #[inline]
    pub fn with_expected<Q>(self, expected: Q) -> Step<'a, Q> {
        Step {
            workload: self.workload,
            expected,
            migrations: self.migrations,
            input_count: self.input_count,
            chain_hash: self.chain_hash,
            is_snapshot_point: self.is_snapshot_point,
            outputs: self.outputs,
            input_digest: self.input_digest,
            revision: self.revision,
            effects: self.effects,
            timers: self.timers,
            delta: self.delta,
        }
    }
}

impl<'a> Step<'a> {
    #[inline]
    pub fn get_end(&self) -> FoldPoint {
        let offset = self.expected.next_input_offset.0.saturating_add(self.input_count.into());
        let timer_count = self.timers.map_or(0, |timers| timers.timer_count);
        FoldPoint { offset: InputOffset(offset), timer_count }
    }

    /// Returns the number of transactions that send more than one message.
    pub fn count_branching_transactions(&self) -> u64 {
        let reported = self.timers.and_then(|timers| timers.branching_count);
        reported.map_or_else(|| self.effects.count_branching_inputs(), u64::from)
    }

    /// Returns the offsets of the inputs that the step reads: those that it consumes, and the next
    /// one if it ends among the timers before that.
    #[inline]
    pub fn get_input_range(&self) -> std::ops::Range<InputOffset> {
        let FoldPoint { offset, timer_count } = self.get_end();
        self.expected.next_input_offset
            ..InputOffset(offset.0.saturating_add((timer_count > 0).into()))
    }

    /// Returns whether the step reads an input with `input_index`.
    #[inline]
    pub fn has_input_index(&self, input_index: u32) -> bool {
        self.get_input_range().contains(&(self.expected.next_input_offset + input_index.into()))
    }

    #[inline]
    pub fn decode_outputs(&self) -> impl Iterator<Item = Result<StepOutput<'a>, DecodeError>> {
        decode_sequence(self.outputs)
    }
}

/// Concatenated encodings of an input's index within its step and one of its effects, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepEffects<'a>(#[serde(with = "serde_bytes")] pub &'a [u8]);

impl<'a> StepEffects<'a> {
    #[inline]
    pub fn decode(self) -> impl Iterator<Item = Result<(u32, Effect<'a>), DecodeError>> {
        decode_sequence(self.0)
    }

    /// Returns the number of inputs that send more than one message.
    fn count_branching_inputs(self) -> u64 {
        let sends =
            self.decode().flatten().filter(|(_, effect)| matches!(effect, Effect::Send { .. }));
        let (mut count, mut previous, mut counted) = (0, None, None);
        for (index, _) in sends {
            if previous.replace(index) == Some(index) && counted.replace(index) != Some(index) {
                count += 1;
            }
        }
        count
    }
}

/// One output of a [`Step`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedOutput<'a>", into = "EncodedOutput<'a>", bound(deserialize = "'de: 'a"))]
pub struct StepOutput<'a> {
    /// The input's index within the step's `get_input_range`.
    pub input_index: u32,
    /// Present if the output is that of a timer which precedes the input.
    pub timer_id: Option<TimerId>,
    pub body: OutputBody<'a>,
}

#[derive(Serialize, Deserialize)]
struct EncodedOutput<'a> {
    input_index: u32,
    #[serde(borrow)]
    body: EncodedBody<'a>,
}

/// A step's outputs are not transcoded between versions, so the first two variants are those of
/// [`OutputBody`], and only a timer's output has another encoding.
#[derive(Serialize, Deserialize)]
#[serde(rename = "OutputBody")]
enum EncodedBody<'a> {
    Data(#[serde(with = "serde_bytes")] &'a [u8]),
    Rejected { reason: &'a str },
    Timer(TimerId, #[serde(borrow)] OutputBody<'a>),
}

impl<'a> From<StepOutput<'a>> for EncodedOutput<'a> {
    #[inline]
    fn from(StepOutput { input_index, timer_id, body }: StepOutput<'a>) -> Self {
        let body = match (timer_id, body) {
            (None, OutputBody::Data(data)) => EncodedBody::Data(data),
            (None, OutputBody::Rejected { reason }) => EncodedBody::Rejected { reason },
            (Some(timer_id), body) => EncodedBody::Timer(timer_id, body),
        };
        Self { input_index, body }
    }
}

impl<'a> From<EncodedOutput<'a>> for StepOutput<'a> {
    #[inline]
    fn from(EncodedOutput { input_index, body }: EncodedOutput<'a>) -> Self {
        let (timer_id, body) = match body {
            EncodedBody::Data(data) => (None, OutputBody::Data(data)),
            EncodedBody::Rejected { reason } => (None, OutputBody::Rejected { reason }),
            EncodedBody::Timer(timer_id, body) => (Some(timer_id), body),
        };
        Self { input_index, timer_id, body }
    }
}

define_batch!(StepBatch of Step);

/// Whether a shard applied a [`Step`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepVerdict {
    Committed,
    /// `expected` differs from the committed position.
    PositionMismatch,
    /// The step consumes inputs that do not exist, crosses a boundary or has malformed outputs.
    Invalid,
    /// `input_digest` differs from the digest of the saved inputs.
    InputMismatch,
    /// The shard holds no digest of a consumed input. The leader supplies it if the step is resent.
    DigestUnavailable,
    /// The workload is paused or has another revision, possibly because of this step. No agent is
    /// told: it receives a release or a new assignment instead.
    Superseded,
}

/// Describes a snapshot. The concatenation of its chunks is the runtime's snapshot encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotManifest {
    pub position: Position,
    /// The deployment whose module the state belongs to. Differs from `position.deployment` after
    /// a failed migration.
    pub running_deployment: DeploymentId,
    pub state_digest: Digest,
    pub chunk_hashes: Vec<Digest>,
}

/// An accepted snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotRecord {
    pub manifest: SnapshotManifest,
    /// The location of each of `manifest.chunk_hashes`.
    pub chunk_offsets: Vec<ChunkOffset>,
    pub size_bytes: u64,
    pub committed_at: Timestamp,
}

/// One part of a snapshot upload: its chunks in any order, then its manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotPart {
    Chunk(bytes::Bytes),
    Manifest(SnapshotManifest),
    /// Precedes the upload of an idle workload, and makes its position a snapshot point, so that the next
    /// input does not invalidate the upload. Needs format version 5.
    Point(Position),
}
