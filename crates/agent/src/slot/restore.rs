//! Obtains a workload's instance and the deltas and inputs that it lacks from the shard.
//!
//! A large snapshot is decoded while it arrives, in short jobs that take turns with those of other restores.

mod download;

use std::ops::Range;

use bytes::Bytes;
use tailfold_protocol::{
    AppId, ChunkOffset, Error, InputOffset, MonotonicTime, WorkloadIndex, agent::RestoreData,
    limits::MAX_CHUNK_BYTES, step::SnapshotRecord,
};
use tailfold_runtime::{Program, RuntimeError, SnapshotDecoder, Workload};

use self::download::Download;
use super::{InstanceState, RETRY_DELAY, Residency, Slot, WakeCondition};
use crate::{
    fetcher::RestoreRequest,
    guest_pool::{JobRequest, Tier},
    host::JobOutput,
    inputs::InputRun,
    instance::{FoldCost, WorkloadInstance},
    memory::Footprint,
    priority::Priority,
    scope::Scope,
};

/// The time that the event loop is charged for the instance of a new workload.
const INSTANTIATION_NS: u64 = 100_000;
/// A larger instance is created in a job, which is not one of the short restores.
const MAX_SMALL_RESTORE_BYTES: usize = 2 << 20;
/// One job decodes this many chunks at most, in about 2 ms.
const MAX_JOB_CHUNK_COUNT: usize = 8;
/// That of a small state, which is mostly zeros.
const TYPICAL_COMPRESSION_RATIO: usize = 64;
/// The next inputs are read while fewer bytes than this precede them in the queue.
const READ_AHEAD_BYTES: usize = 2 << 20;
/// The next deltas are read while fewer bytes than this are queued. It exceeds the limit on forwarded
/// deltas, so a full queue always has one that applies.
const DELTA_READ_AHEAD_BYTES: usize = 16 << 20;
/// Buffer space beyond `max_buffered_input_bytes`, for inputs that can be folded next.
const RESERVE_BYTES: usize = 128 << 20;

enum DecoderState {
    Absent,
    InJob { job_id: u64 },
    Present(Box<SnapshotDecoder>),
}

/// A restore that waits for its module, or has chunks left to decode.
pub(super) struct Restore {
    /// `None` for a workload that starts from its initial state.
    snapshot: Option<SnapshotRecord>,
    download: Download,
    decoder: DecoderState,
    /// Whether the workload has had deltas, so that the instance continues them.
    is_tracked: bool,
    started_at: MonotonicTime,
}

/// Bounds the size of the pages, because a manifest has no memory size.
fn bound_restore_bytes(snapshot: &SnapshotRecord) -> usize {
    snapshot.chunk_offsets.len() * MAX_CHUNK_BYTES
}

fn estimate_restore_bytes(snapshot: &SnapshotRecord) -> usize {
    bound_restore_bytes(snapshot).min(TYPICAL_COMPRESSION_RATIO * snapshot.size_bytes as usize)
}

impl Restore {
    /// A restore counts as a whole instance from its first job on.
    pub fn estimate_footprint(&self) -> Footprint {
        let mut footprint = Footprint::default();
        match (&self.snapshot, &self.decoder) {
            (None, _) => {}
            (Some(snapshot), DecoderState::Absent) => {
                footprint.restore_bytes = estimate_restore_bytes(snapshot)
            }
            (Some(snapshot), _) => {
                footprint.instance_bytes = bound_restore_bytes(snapshot);
                footprint.unallocated_bytes =
                    self.download.count_remaining_chunks() * MAX_CHUNK_BYTES;
            }
        }
        footprint
    }

    pub fn is_waiting_for_job(&self, job_id: u64) -> bool {
        matches!(self.decoder, DecoderState::InJob { job_id: expected_id } if job_id == expected_id)
    }

    pub fn return_decoder(&mut self, decoder: Box<SnapshotDecoder>) {
        self.decoder = DecoderState::Present(decoder);
    }

    pub fn cancel(self, scope: &mut Scope<'_>, app: AppId, workload: WorkloadIndex) {
        self.download.cancel_requests(scope.fetcher, app, workload);
        if let DecoderState::Present(decoder) = self.decoder {
            scope.host.drop_in_job(decoder);
        }
    }

    /// Returns the function that decodes the next `chunk_count` chunks, or `None` without a snapshot.
    fn take_decoding(
        &mut self,
        program: &Program,
        chunk_count: usize,
    ) -> Option<impl FnOnce() -> Result<Box<SnapshotDecoder>, RuntimeError> + use<>> {
        let manifest = &self.snapshot.as_ref()?.manifest;
        let decoder = match std::mem::replace(&mut self.decoder, DecoderState::Absent) {
            DecoderState::Absent => {
                SnapshotDecoder::new(program, manifest, self.is_tracked).map(Box::new)
            }
            DecoderState::InJob { job_id } => panic!("job {job_id} has the decoder"),
            DecoderState::Present(decoder) => Ok(decoder),
        };
        let chunks = self.download.take_chunks(chunk_count);
        Some(move || {
            let mut decoder = decoder?;
            chunks.iter().try_for_each(|chunk| decoder.decode_chunk(chunk)).map(|()| decoder)
        })
    }

    fn get_offset(&self) -> InputOffset {
        self.snapshot
            .as_ref()
            .map_or(InputOffset(0), |snapshot| snapshot.manifest.position.next_input_offset)
    }
}

impl Slot {
    /// An evicted workload stays absent until there is a reason to restore it.
    fn needs_instance(&self) -> bool {
        !self.deltas.is_standby_suspended
            && (!self.is_idle() || !self.inputs.is_empty() || self.snapshot.is_requested)
    }

    fn count_uncommitted_inputs(&self) -> u64 {
        self.input_tail.0.saturating_sub(self.committed.offset.0)
    }

    /// Decodes the chunks that have arrived, and creates the instance with the last ones.
    pub(super) fn restore_instance(&mut self, scope: &mut Scope<'_>) -> WakeCondition {
        self.update_standby_suspension(scope);
        let is_new = self.committed.offset == InputOffset(0);
        if matches!(self.instance, InstanceState::Absent) && is_new && self.needs_instance() {
            if !scope.host.memory.can_begin_restore(self.app, self.get_priority()) {
                return WakeCondition::RestoreMemory;
            }
            self.begin_restore(scope, None, Vec::new(), false);
        }
        let (priority, waiting_count) = (self.get_priority(), self.count_uncommitted_inputs());
        let InstanceState::Restoring(restore) = &mut self.instance else {
            return WakeCondition::Event;
        };
        restore.download.request_chunks(
            scope.fetcher,
            (self.app, self.index, priority),
            waiting_count,
        );
        let snapshot = restore.snapshot.as_ref();
        let deployment = snapshot
            .map_or(self.initial_deployment, |snapshot| snapshot.manifest.running_deployment);
        let Some(program) = scope.load_program(self.app, deployment) else {
            return self.wait_for_modules(scope, &[deployment]);
        };
        let initial_bytes = program.get_initial_memory_bytes();
        let is_small =
            snapshot.map_or(0, bound_restore_bytes) + initial_bytes <= MAX_SMALL_RESTORE_BYTES;
        let chunk_count = restore.download.count_ready_chunks().min(MAX_JOB_CHUNK_COUNT);
        let is_last = chunk_count == restore.download.count_remaining_chunks();
        match restore.decoder {
            DecoderState::InJob { .. } => return WakeCondition::Event,
            _ if !is_last && (is_small || chunk_count == 0) => return WakeCondition::Event,
            DecoderState::Absent if !scope.host.memory.can_create_instance(self.app, priority) => {
                return WakeCondition::InstanceMemory;
            }
            DecoderState::Absent | DecoderState::Present(_) => {}
        }
        let tier = if is_small { (!is_new).then_some(Tier::Restore) } else { Some(Tier::Decode) };
        let size_bytes = chunk_count * MAX_CHUNK_BYTES + initial_bytes;
        let request = match tier.map(|tier| self.request_job(scope, tier, size_bytes)) {
            Some(None) => return WakeCondition::Event,
            request => request.flatten(),
        };
        if let Some(request) = request.filter(|_| !is_last) {
            self.decode_chunks(scope, request, &program, chunk_count);
            return WakeCondition::Event;
        }
        let is_bulk = !is_new && is_small && self.is_owner() && self.priority == Priority::Bulk;
        self.residency = match self.residency {
            Residency::Normal | Residency::Probation if is_bulk => Residency::Probation,
            _ => Residency::Normal,
        };
        self.account_bytes(scope);
        let InstanceState::Restoring(restore) = &mut self.instance else {
            return WakeCondition::Event;
        };
        if !is_new {
            scope.host.metrics.restores.increment(1);
            metrics::histogram!("tailfold_agent_restore_seconds")
                .record(scope.now.duration_since(restore.started_at));
        }
        let decode_chunks = restore.take_decoding(&program, chunk_count);
        let (skips, key) = (self.skips.clone(), self.key.clone());
        let tables = scope.get_table_view(self.app).clone();
        let observer = scope.host.config.state_observer_for_tests;
        let (delta_runs, offset) = self.deltas.take_job_runs(restore.get_offset());
        let create_instance = move || {
            let mut workload = match decode_chunks {
                Some(decode_chunks) => Workload::from_decoder(*decode_chunks()?)?,
                None => Workload::new(&program)?,
            };
            workload.set_skips(&skips);
            workload.set_key(key);
            workload.set_table_source(tables);
            let mut instance = Box::new(WorkloadInstance::new(workload, observer));
            delta_runs.iter().try_for_each(|run| instance.apply_deltas(run)).map(|()| instance)
        };
        // A takeover uses all cores, and leaves the event loop to the workloads that are running.
        if let Some(request) = request {
            let has_deltas = self.deltas.follow_deltas(offset) > offset;
            let task = if has_deltas { None } else { self.plan_replay(offset) };
            let end = task.as_ref().map_or(offset, |task| task.run.get_end());
            self.spawn_job(scope, request, end, move || {
                let mut instance = create_instance()?;
                let Some(mut task) = task else { return Ok((instance, FoldCost::default(), None)) };
                let cost = instance.run_task(&mut task)?;
                Ok((instance, cost, Some(task.run)))
            });
            return WakeCondition::Event;
        }
        scope.host.charge_loop_time(self.app, INSTANTIATION_NS);
        match create_instance() {
            Ok(instance) => self.instance = InstanceState::Present(instance),
            Err(error) => {
                self.handle_runtime_error(scope, error);
                return WakeCondition::Retry;
            }
        }
        WakeCondition::Event
    }

    /// Decodes `chunk_count` chunks in a job. They are not the last ones.
    fn decode_chunks(
        &mut self,
        scope: &mut Scope<'_>,
        request: JobRequest,
        program: &Program,
        chunk_count: usize,
    ) {
        let InstanceState::Restoring(mut restore) =
            std::mem::replace(&mut self.instance, InstanceState::Absent)
        else {
            panic!("workload {} has no restore", self.index);
        };
        let decode_chunks =
            restore.take_decoding(program, chunk_count).expect("chunks have a snapshot");
        let job_id = self.submit_job(scope, request, || decode_chunks().map(JobOutput::Decoder));
        restore.decoder = DecoderState::InJob { job_id };
        let subject = (self.app, self.index, request.flow.priority);
        restore.download.request_chunks(scope.fetcher, subject, self.count_uncommitted_inputs());
        self.instance = InstanceState::Restoring(restore);
        self.account_bytes(scope);
    }

    fn begin_restore(
        &mut self,
        scope: &mut Scope<'_>,
        snapshot: Option<SnapshotRecord>,
        chunks: Vec<Bytes>,
        is_tracked: bool,
    ) {
        self.discard_instance(scope);
        self.snapshot.stored_bytes =
            snapshot.as_ref().map_or(0, |snapshot| snapshot.size_bytes as usize);
        // The shard has no later snapshot to offer, so `discard_outdated_instance` keeps this one.
        self.snapshot.assigned_point = Default::default();
        let offsets = snapshot.as_ref().map_or(&[][..], |snapshot| &snapshot.chunk_offsets);
        let restore = Restore {
            download: Download::new(offsets, chunks, self.get_priority()),
            snapshot,
            decoder: DecoderState::Absent,
            is_tracked: is_tracked && !self.deltas.is_distrusted,
            started_at: scope.now,
        };
        self.instance = InstanceState::Restoring(Box::new(restore));
    }

    /// Returns the offset of the first input that the instance will need from the queue.
    pub(super) fn get_needed_offset(&self) -> Option<InputOffset> {
        Some(self.deltas.follow_deltas(match &self.instance {
            InstanceState::Absent => return None,
            InstanceState::Restoring(restore) => restore.get_offset(),
            InstanceState::InJob { end, .. } => *end,
            InstanceState::Present(instance) => instance.get_offset(),
        }))
    }

    /// Returns the first offsets from `from` that neither inputs nor deltas cover, if they are to be read now.
    fn find_history_gap(&self, mut from: InputOffset) -> Option<Range<InputOffset>> {
        loop {
            let (gap, preceding_bytes) = self.inputs.find_gap(from, self.input_tail)?;
            from = self.deltas.follow_deltas(gap.start);
            if from == gap.start {
                return (preceding_bytes < READ_AHEAD_BYTES).then_some(gap);
            }
        }
    }

    /// Requests the snapshot or the next missing inputs.
    pub(super) fn fetch_history(&mut self, scope: &mut Scope<'_>) -> WakeCondition {
        let (range, is_blocked) = match self.get_needed_offset() {
            None if scope.now < self.retry_at => return WakeCondition::Retry,
            None if self.needs_instance() && !scope.fetcher.is_reading_history(self.index) => {
                if !scope.host.memory.can_begin_restore(self.app, self.get_priority()) {
                    return WakeCondition::RestoreMemory;
                }
                ((None, self.inputs.get_start().unwrap_or(self.input_tail)), true)
            }
            None => return WakeCondition::Event,
            Some(_) if self.deltas.get_size_bytes() >= DELTA_READ_AHEAD_BYTES => {
                return WakeCondition::Event;
            }
            Some(offset) => match self.find_history_gap(offset) {
                Some(gap) => ((Some(gap.start), gap.end), gap.start == offset),
                None => return WakeCondition::Event,
            },
        };
        // A workload that has no next input may use the reserve, because a full buffer can
        // consist entirely of inputs that follow gaps.
        let (shard_bytes, shard_limit) =
            (scope.usage.get(self.app).input_bytes, scope.host.config.max_buffered_input_bytes);
        let (agent_bytes, agent_limit) = (
            scope.host.memory.get_footprint(self.app).input_bytes,
            scope.host.memory.get_input_limit_bytes(),
        );
        let is_buffer_full = shard_bytes >= shard_limit || agent_bytes >= agent_limit;
        if scope.fetcher.is_reading_history(self.index) || (is_buffer_full && !is_blocked) {
            return WakeCondition::Event;
        }
        if shard_bytes >= shard_limit + RESERVE_BYTES || agent_bytes >= 2 * agent_limit {
            return WakeCondition::Retry;
        }
        if !scope.fetcher.has_capacity(self.app, self.get_priority()) {
            return WakeCondition::Fetch;
        }
        scope.fetcher.request_history(
            scope.now,
            (scope.port, scope.network),
            (self.app, self.index, self.get_priority()),
            range,
            !self.deltas.is_distrusted,
        );
        self.account_bytes(scope);
        WakeCondition::Event
    }

    /// Handles the answer to `request`.
    pub fn handle_history(
        &mut self,
        scope: &mut Scope<'_>,
        &RestoreRequest { from, reserved_bytes, .. }: &RestoreRequest,
        result: Result<Box<RestoreData>, Error>,
    ) {
        let RestoreData { snapshot, chunks, inputs, deltas } = match result {
            Ok(history) if self.role.is_some() => *history,
            Ok(_) => return,
            Err(error) => return self.handle_read_error(scope, error),
        };
        let snapshot_offset =
            snapshot.as_ref().map(|snapshot| snapshot.manifest.position.next_input_offset);
        let is_restore = match self.get_needed_offset() {
            None => snapshot.is_some() || from.is_none(),
            // A newer snapshot does not interrupt a restore, which might then never end.
            Some(_) if matches!(self.instance, InstanceState::Restoring(_)) && from.is_none() => {
                false
            }
            Some(offset) => snapshot_offset.is_some_and(|snapshot_offset| snapshot_offset > offset),
        };
        if is_restore {
            // The request was admitted for the size of an earlier restore.
            let size_bytes = snapshot.as_ref().map_or(0, estimate_restore_bytes);
            scope.fetcher.record_restore_size(self.app, size_bytes);
            if matches!(self.instance, InstanceState::Absent)
                && size_bytes > 2 * reserved_bytes
                && !scope.host.memory.can_begin_restore(self.app, self.get_priority())
            {
                return;
            }
            self.begin_restore(scope, snapshot, chunks, deltas.is_some());
        }
        deltas.iter().for_each(|deltas| self.deltas.push_batch(deltas));
        InputRun::from_batch(inputs).into_iter().for_each(|run| self.inputs.insert_run(run));
        self.account_bytes(scope);
    }

    /// Returns whether the restore can continue, or has failed.
    pub fn handle_chunk(
        &mut self,
        scope: &mut Scope<'_>,
        offset: ChunkOffset,
        result: Result<Bytes, Error>,
    ) -> bool {
        let InstanceState::Restoring(restore) = &mut self.instance else { return false };
        match result {
            Ok(chunk) => {
                restore.download.add_chunk(offset, &chunk);
                restore.download.count_ready_chunks() > 0
            }
            Err(error) => {
                self.discard_instance(scope);
                self.handle_read_error(scope, error);
                true
            }
        }
    }

    fn handle_read_error(&mut self, scope: &mut Scope<'_>, error: Error) {
        tracing::warn!(shard = %scope.port.shard, workload = %self.index, %error, "cannot read the history");
        if matches!(error, Error::Trimmed { .. }) {
            self.discard_instance(scope);
        }
        self.retry_at = scope.now + RETRY_DELAY;
    }
}
