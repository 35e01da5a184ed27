//! One workload's replicated state, the step condition and the snapshot condition.
//!
//! # Invariants
//!
//! - `snapshots.latest_offset <= position.next_input_offset <= input_tail`.
//! - The deployments of `boundaries` ascend from above `initial_deployment` to `input_deployment`.
//! - A boundary has a verdict if and only if its deployment is at most `position.deployment`.

use std::{collections::BTreeMap, ops::Range};

use compact_str::CompactString;
use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, ChunkOffset, DeploymentId, Digest, InputOffset, Timestamp,
    deployment::{Boundary, Deployment, MigrationVerdict},
    input_digest::InputDigest,
    limits::MAX_RECORD_BYTES,
    pause::Revision,
    records::OutputBody,
    snapshot_points,
    step::{Position, SnapshotManifest, SnapshotRecord, Step, StepVerdict},
    version::FormatVersion,
};

use crate::{
    arrival_times::ArrivalTimes,
    control::WorkloadControl,
    delta_chain::DeltaChain,
    effects::{WorkloadTimers, has_valid_effects},
    input_digests::InputDigests,
    output_runs::OutputRuns,
};

/// Bounds the chunks of abandoned uploads. At the largest chunk size it allows 4 GiB.
const MAX_PENDING_CHUNKS: usize = 16_384;
/// From format version 4, this many of the latest chunks always remain. Three agents can upload a
/// state of the largest size at once.
const RETAINED_CHUNK_COUNT: usize = 2 * MAX_PENDING_CHUNKS;

/// What every replica knows about one workload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    pub app: AppId,
    pub key: CompactString,
    pub input_tail: InputOffset,
    pub input_digests: InputDigests,
    pub position: Position,
    /// The last commit of a step, or the input that ended the last idle period if that is later.
    pub last_progress_at: Timestamp,
    #[serde(default, with = "tailfold_protocol::version::since_v3")]
    pub(crate) arrival_times: ArrivalTimes,
    /// The deployment that governs input 0.
    pub initial_deployment: DeploymentId,
    /// The deployment that governs the last input.
    pub input_deployment: DeploymentId,
    pub boundaries: Vec<Boundary>,
    pub revision: Revision,
    pub(crate) control: Option<Box<WorkloadControl>>,
    /// Boxed to keep the fields that each record touches in few cache lines.
    pub snapshots: Box<SnapshotState>,
    /// Covers the idempotency keys since format version 2 became active, if there were any.
    pub key_bounds: Option<Box<super::keys::KeyBounds>>,
    #[serde(default, with = "tailfold_protocol::version::since_v3")]
    pub timers: Option<Box<WorkloadTimers>>,
    #[serde(default, with = "tailfold_protocol::version::since_v4")]
    pub(crate) output_runs: OutputRuns,
    /// A lower bound on the messages among the waiting inputs.
    #[serde(default, with = "tailfold_protocol::version::since_v4")]
    pub waiting_message_count: u32,
    /// Present if the first input was imported.
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    pub(crate) import: Option<Box<crate::import::WorkloadImport>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SnapshotState {
    /// The `next_input_offset` of the latest snapshot, or 0.
    pub latest_offset: InputOffset,
    pub latest_size_bytes: u64,
    /// The commit time of the latest snapshot, or of the first input.
    pub latest_at: Timestamp,
    pub(crate) points: Vec<Position>,
    pub(crate) chunk_tail: ChunkOffset,
    /// Chunks stored since the latest snapshot.
    pub(crate) pending_chunks: BTreeMap<Digest, PendingChunk>,
    /// A later snapshot among the timers that precede an input. It is not in the store, which does not
    /// retain its chunks for it, and only shortens an agent's restore.
    #[serde(default, with = "tailfold_protocol::version::since_v4")]
    pub timer_snapshot: Option<Box<SnapshotRecord>>,
    /// Present from the first step whose author stores deltas.
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    pub delta_chain: Option<Box<DeltaChain>>,
    /// Present from the first input or snapshot after the application's first table.
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    pub(crate) table_bound: Option<Box<crate::tables::ReplayBound>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PendingChunk {
    pub(crate) offset: ChunkOffset,
    pub(crate) size_bytes: u64,
    pub(crate) stored_at: Timestamp,
}

/// What a step that can commit contains.
#[derive(Clone, Copy)]
pub(crate) struct StepSummary {
    pub output_count: u64,
    pub has_rejection_or_migration: bool,
}

/// Why a shard did not accept a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotRefusal {
    #[error("a snapshot at the same or a later offset exists")]
    Superseded,
    #[error("the position is neither the committed position nor a retained snapshot point")]
    UnknownPosition,
    #[error("running_deployment is not the deployment that ran at the position")]
    WrongDeployment,
    #[error("a chunk is missing")]
    MissingChunk,
}

impl Workload {
    pub fn new(app: AppId, key: &str, deployment: &Deployment, time: Timestamp) -> Self {
        Self {
            app,
            key: key.into(),
            input_tail: InputOffset(0),
            input_digests: InputDigests::default(),
            position: Position::new_initial(deployment),
            last_progress_at: time,
            arrival_times: ArrivalTimes::default(),
            initial_deployment: deployment.id,
            input_deployment: deployment.id,
            boundaries: Vec::new(),
            revision: Revision::default(),
            control: None,
            key_bounds: None,
            timers: None,
            output_runs: OutputRuns::default(),
            waiting_message_count: 0,
            import: None,
            snapshots: Box::new(SnapshotState { latest_at: time, ..SnapshotState::default() }),
        }
    }

    #[inline]
    pub fn has_key(&self, app: AppId, key: &str) -> bool {
        self.app == app && self.key == key
    }

    pub fn has_waiting_inputs(&self) -> bool {
        self.position.next_input_offset < self.input_tail
    }

    /// Returns when the oldest waiting input was saved, or a little earlier. For an input from
    /// before format version 3, returns the time of the last progress.
    pub fn find_oldest_input_time(&self) -> Option<Timestamp> {
        let find_time = || self.arrival_times.find_oldest_time().unwrap_or(self.last_progress_at);
        self.has_waiting_inputs().then(find_time)
    }

    /// Returns an upper bound on the timestamp of the last input. Before format version 3, it covers
    /// only the first of the waiting inputs.
    pub fn bound_last_input_time(&self) -> Timestamp {
        let waiting = self.has_waiting_inputs().then(|| self.arrival_times.bound_newest_time());
        self.last_progress_at.max(waiting.unwrap_or_default())
    }

    /// Assigns the next input offset.
    #[inline]
    pub(crate) fn add_input(&mut self, time: Timestamp, version: FormatVersion) -> InputOffset {
        let input_offset = self.input_tail;
        if !self.has_waiting_inputs() {
            self.last_progress_at = time;
        }
        if version >= FormatVersion::V3 {
            self.arrival_times.record_input(input_offset, time, !self.has_waiting_inputs());
        }
        self.input_tail = input_offset + 1;
        input_offset
    }

    /// Returns the boundaries that have no verdict yet.
    #[inline]
    pub fn get_pending_boundaries(&self) -> &[Boundary] {
        &self.boundaries[self.count_boundaries_through(self.position.deployment)..]
    }

    /// Returns the deployment whose module runs after the boundary of `deployment` is passed.
    pub fn find_running_deployment(&self, deployment: DeploymentId) -> DeploymentId {
        let passed = &self.boundaries[..self.count_boundaries_through(deployment)];
        let migrated = passed.iter().rfind(|b| b.verdict == Some(MigrationVerdict::Migrated));
        migrated.map_or(self.initial_deployment, |boundary| boundary.deployment)
    }

    #[inline]
    fn count_boundaries_through(&self, deployment: DeploymentId) -> usize {
        if deployment == self.input_deployment {
            return self.boundaries.len();
        }
        self.boundaries.partition_point(|boundary| boundary.deployment <= deployment)
    }

    /// Evaluates the step's condition.
    #[inline]
    pub(crate) fn check_step(&self, step: &Step<'_>) -> Result<StepSummary, StepVerdict> {
        if step.revision != self.revision || self.is_paused() {
            return Err(StepVerdict::Superseded);
        }
        if step.expected != self.position {
            return Err(StepVerdict::PositionMismatch);
        }
        let Range { start, end } = step.get_input_range();
        let pending = self.get_pending_boundaries();
        let starting_count = pending.iter().take_while(|b| b.input_offset == start).count();
        let limit = pending.get(starting_count).map_or(self.input_tail, |b| b.input_offset);
        // Timers that were due before a deployment precede its boundary.
        let has_migrations = match pending[..starting_count].get(step.migrations.len()) {
            Some(next) => next.starts_at.is_some() && step.input_count == 0,
            None => step.migrations.len() == starting_count,
        };
        if step.get_end() <= self.position.get_point()
            || end > limit
            || !has_migrations
            || (!step.effects.0.is_empty() && !has_valid_effects(step))
        {
            return Err(StepVerdict::Invalid);
        }
        let (mut previous_index, index_end) = (0, end.0 - start.0);
        let (mut output_count, mut has_rejection_or_migration) = (0, starting_count > 0);
        for output in step.decode_outputs() {
            let output = output.map_err(|_| StepVerdict::Invalid)?;
            let size_bytes = match output.body {
                OutputBody::Data(data) => data.len(),
                OutputBody::Rejected { reason } => reason.len(),
            };
            if !(previous_index..index_end).contains(&output.input_index.into())
                || size_bytes > MAX_RECORD_BYTES
            {
                return Err(StepVerdict::Invalid);
            }
            previous_index = output.input_index.into();
            output_count += 1;
            has_rejection_or_migration |= matches!(output.body, OutputBody::Rejected { .. });
        }
        Ok(StepSummary { output_count, has_rejection_or_migration })
    }

    /// Returns whether `input_digests` covers every input from `offset` on.
    pub fn has_digests_from(&self, offset: InputOffset) -> bool {
        self.input_tail.0 - self.input_digests.get_count() as u64 <= offset.0
    }

    /// Checks that a step which passed [`Self::check_step`] consumed the saved inputs.
    /// `stored_digest` is their digest if the leader read them from its store.
    #[inline]
    pub(crate) fn check_input_digest(
        &self,
        step: &Step<'_>,
        stored_digest: Option<InputDigest>,
    ) -> Result<(), StepVerdict> {
        let sum_digests = || self.input_digests.sum_range(step.get_input_range(), self.input_tail);
        match stored_digest.or_else(sum_digests) {
            Some(digest) if digest == step.input_digest => Ok(()),
            Some(_) => Err(StepVerdict::InputMismatch),
            None => Err(StepVerdict::DigestUnavailable),
        }
    }

    /// Advances the position by a step that passed [`Self::check_step`].
    #[inline]
    pub(crate) fn commit_step(&mut self, step: &Step<'_>, output_count: u64, time: Timestamp) {
        let passed_count = self.count_boundaries_through(self.position.deployment);
        for (boundary, verdict) in self.boundaries[passed_count..].iter_mut().zip(&step.migrations)
        {
            boundary.verdict = Some(verdict.clone());
            self.position.deployment = boundary.deployment;
        }
        self.position = Position {
            next_input_offset: self.position.next_input_offset + u64::from(step.input_count),
            output_tail: self.position.output_tail + output_count,
            chain_hash: step.chain_hash,
            deployment: self.position.deployment,
            timer_count: step.get_end().timer_count,
        };
        self.last_progress_at = time;
        self.waiting_message_count = self.waiting_message_count.saturating_sub(step.input_count);
        self.arrival_times.discard_processed(self.position.next_input_offset);
        self.input_digests.retain_last(self.input_tail.0 - self.position.next_input_offset.0);
        if step.is_snapshot_point {
            self.declare_snapshot_point(self.position);
        }
    }

    /// Accepts a snapshot at `position` after later steps too. Ignores any but the committed position.
    pub(crate) fn declare_snapshot_point(&mut self, position: Position) {
        let points = &mut self.snapshots.points;
        if position == self.position && points.last() != Some(&position) {
            snapshot_points::push_point(points, position, snapshot_points::SHARD_CAPACITY);
        }
    }

    pub(crate) fn add_chunk(
        &mut self,
        chunk: &[u8],
        time: Timestamp,
        version: FormatVersion,
    ) -> ChunkOffset {
        let snapshots = &mut self.snapshots;
        let (offset, pending_count) = (snapshots.chunk_tail, snapshots.pending_chunks.len());
        if version < FormatVersion::V4 && pending_count == MAX_PENDING_CHUNKS {
            snapshots.pending_chunks.clear();
        } else if pending_count == RETAINED_CHUNK_COUNT + MAX_PENDING_CHUNKS {
            let retained_count = RETAINED_CHUNK_COUNT as u64;
            snapshots.pending_chunks.retain(|_, chunk| chunk.offset + retained_count >= offset);
        }
        snapshots.chunk_tail = offset + 1;
        let pending = PendingChunk { offset, size_bytes: chunk.len() as u64, stored_at: time };
        snapshots.pending_chunks.insert(Digest::from_content(chunk), pending);
        offset
    }

    /// Accepts `manifest` if it describes a committed position and all its chunks are stored. Returns
    /// the record for the store, unless the position is among timers.
    pub(crate) fn accept_snapshot(
        &mut self,
        manifest: SnapshotManifest,
        time: Timestamp,
        horizon_start: Timestamp,
        version: FormatVersion,
    ) -> Result<Option<SnapshotRecord>, SnapshotRefusal> {
        let (position, point) = (manifest.position, manifest.position.get_point());
        let is_among_timers = position.timer_count > 0;
        let has_later_timer_snapshot = (self.snapshots.timer_snapshot.as_ref())
            .is_some_and(|snapshot| snapshot.manifest.position.get_point() >= point);
        if point <= self.snapshots.latest_offset.into()
            || (is_among_timers && has_later_timer_snapshot)
        {
            return Err(SnapshotRefusal::Superseded);
        }
        let is_known = position == self.position || self.snapshots.points.contains(&position);
        if !is_known || (is_among_timers && version < FormatVersion::V4) {
            return Err(SnapshotRefusal::UnknownPosition);
        }
        if manifest.running_deployment != self.find_running_deployment(position.deployment) {
            return Err(SnapshotRefusal::WrongDeployment);
        }
        let snapshots = &mut self.snapshots;
        // A chunk from before the horizon can be trimmed already, because no snapshot refers to it.
        let chunks: Vec<PendingChunk> = (manifest.chunk_hashes.iter())
            .map(|hash| snapshots.pending_chunks.get(hash).filter(|c| c.stored_at > horizon_start))
            .map(Option::<&PendingChunk>::copied)
            .collect::<Option<_>>()
            .filter(|chunks: &Vec<_>| !chunks.is_empty())
            .ok_or(SnapshotRefusal::MissingChunk)?;
        let record = SnapshotRecord {
            manifest,
            chunk_offsets: chunks.iter().map(|chunk| chunk.offset).collect(),
            size_bytes: chunks.iter().map(|chunk| chunk.size_bytes).sum(),
            committed_at: time,
        };
        snapshots.pending_chunks = BTreeMap::new();
        if is_among_timers {
            snapshots.timer_snapshot = Some(Box::new(record));
            return Ok(None);
        }
        snapshots.timer_snapshot.take_if(|_| !has_later_timer_snapshot);
        snapshots.latest_offset = position.next_input_offset;
        if let Some(chain) = &mut snapshots.delta_chain {
            chain.record_snapshot(position.next_input_offset);
        }
        snapshots.latest_size_bytes = record.size_bytes;
        snapshots.latest_at = time;
        snapshots.points.retain(|later| match version >= FormatVersion::V4 {
            true => later.get_point() > point,
            false => later.next_input_offset > position.next_input_offset,
        });
        snapshots.points.shrink_to(4 * snapshots.points.len().max(1));
        Ok(Some(record))
    }
}

#[cfg(test)]
mod chunk_tests {
    use super::*;

    #[test]
    fn accepts_one_of_two_concurrent_uploads_of_the_largest_state_from_version_4() {
        const CHUNK_COUNT: u32 = 9400;
        let missing = Err(SnapshotRefusal::MissingChunk);
        for (version, expected) in [(FormatVersion::V3, missing), (FormatVersion::V4, Ok(()))] {
            let (deployment, time) = (Deployment::default(), Timestamp(1));
            let mut workload = Workload::new(AppId(0), "key", &deployment, time);
            workload.position.next_input_offset = InputOffset(1);
            let to_chunk = |upload: u32, index: u32| [upload, index].map(u32::to_le_bytes).concat();
            // The chunks of abandoned uploads precede them.
            let abandoned = (0..40_000).map(|index| to_chunk(2, index));
            let concurrent =
                (0..CHUNK_COUNT).flat_map(|index| [to_chunk(0, index), to_chunk(1, index)]);
            for chunk in abandoned.chain(concurrent) {
                workload.add_chunk(&chunk, time, version);
            }
            assert!(workload.snapshots.pending_chunks.len() < 50_000);
            let manifest = SnapshotManifest {
                position: workload.position,
                running_deployment: deployment.id,
                state_digest: Digest::default(),
                chunk_hashes: (0..CHUNK_COUNT)
                    .map(|index| Digest::from_content(&to_chunk(0, index)))
                    .collect(),
            };
            let result = workload.accept_snapshot(manifest, time, Timestamp(0), version);
            assert_eq!(result.map(drop), expected, "{version:?}");
        }
    }
}
