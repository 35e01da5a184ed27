//! Obtains a workload's instance and the deltas and inputs that it lacks from the shard.

use bytes::Bytes;
use tailfold_protocol::{
    AppId, ChunkOffset, Error, InputOffset, MonotonicTime, WorkloadIndex, agent::RestoreData,
    limits::MAX_CHUNK_BYTES, step::SnapshotRecord,
};
use tailfold_runtime::Workload;

use super::{InstanceState, RETRY_DELAY, Residency, Slot, WakeCondition};
use crate::{
    fetcher::{Resource, RestoreRequest},
    guest_pool::Tier,
    inputs::InputRun,
    instance::{FoldCost, WorkloadInstance},
    priority::Priority,
    scope::Scope,
};

/// The time that the event loop is charged for the instance of a new workload.
const INSTANTIATION_NS: u64 = 100_000;
/// A larger instance is created in a job, which is not one of the short restores.
const MAX_SMALL_RESTORE_BYTES: usize = 2 << 20;
/// A larger restore takes longer than a short job may, and would delay the inputs of other workloads.
const MAX_SHORT_RESTORE_BYTES: usize = 16 << 20;
/// That of a small state, which is mostly zeros.
const TYPICAL_COMPRESSION_RATIO: usize = 64;
/// The next inputs are read while fewer bytes than this precede them in the queue.
const READ_AHEAD_BYTES: usize = 2 << 20;
/// Buffer space beyond `max_buffered_input_bytes`, for inputs that can be folded next.
const RESERVE_BYTES: usize = 128 << 20;

/// A restore that waits for chunks or for its module.
pub(super) struct Restore {
    /// `None` for a workload that starts from its initial state.
    snapshot: Option<SnapshotRecord>,
    chunks: Vec<Option<Bytes>>,
    /// Whether the workload has had deltas, so that the instance continues them.
    is_tracked: bool,
    /// That of the requests for `chunks`.
    priority: Priority,
    started_at: MonotonicTime,
}

/// Bounds the size of the chunks and of their pages, because a manifest has no memory size.
fn bound_restore_bytes(snapshot: &SnapshotRecord) -> usize {
    snapshot.size_bytes as usize + snapshot.chunk_offsets.len() * MAX_CHUNK_BYTES
}

fn estimate_restore_bytes(snapshot: &SnapshotRecord) -> usize {
    bound_restore_bytes(snapshot).min(TYPICAL_COMPRESSION_RATIO * snapshot.size_bytes as usize)
}

impl Restore {
    pub fn estimate_size_bytes(&self) -> usize {
        self.snapshot.as_ref().map_or(0, estimate_restore_bytes)
    }

    /// Queues the requests of the chunks that have not arrived.
    fn request_chunks(&self, scope: &mut Scope<'_>, (app, workload): (AppId, WorkloadIndex)) {
        let offsets = self.snapshot.iter().flat_map(|snapshot| &snapshot.chunk_offsets);
        for (&offset, _) in offsets.zip(&self.chunks).filter(|(_, chunk)| chunk.is_none()) {
            let priority = self.priority;
            scope.fetcher.request_resource(Resource::Chunk { app, workload, offset, priority });
        }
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
        !self.is_idle() || !self.inputs.is_empty() || self.snapshot.is_requested
    }

    /// Creates the instance if everything that it needs has arrived.
    pub(super) fn restore_instance(&mut self, scope: &mut Scope<'_>) -> WakeCondition {
        let is_new = self.committed.offset == InputOffset(0);
        if matches!(self.instance, InstanceState::Absent) && is_new && self.needs_instance() {
            if !scope.host.memory.can_begin_restore(self.app, self.get_priority()) {
                return WakeCondition::RestoreMemory;
            }
            self.begin_restore(scope, None, Vec::new(), false);
        }
        let priority = self.get_priority();
        let InstanceState::Restoring(restore) = &mut self.instance else {
            return WakeCondition::Event;
        };
        if priority < restore.priority {
            restore.priority = priority;
            scope.fetcher.cancel_chunks(self.app, self.index);
            restore.request_chunks(scope, (self.app, self.index));
        }
        let snapshot = restore.snapshot.as_ref();
        let deployment = snapshot
            .map_or(self.initial_deployment, |snapshot| snapshot.manifest.running_deployment);
        let Some(program) = scope.load_program(self.app, deployment) else {
            return self.wait_for_modules(scope, &[deployment]);
        };
        if restore.chunks.iter().any(Option::is_none) {
            return WakeCondition::Event;
        }
        let size_bytes =
            snapshot.map_or(0, bound_restore_bytes) + program.get_initial_memory_bytes();
        if !scope.host.memory.can_create_instance(self.app, self.get_priority()) {
            return WakeCondition::InstanceMemory;
        }
        let is_small = size_bytes <= MAX_SMALL_RESTORE_BYTES;
        let tier = match is_small {
            true => (!is_new).then_some(Tier::Restore),
            // A long job gets a tenth of a busy core, which is too little for a waiting input.
            false if size_bytes > MAX_SHORT_RESTORE_BYTES => match priority {
                Priority::Live if !is_new => Some(Tier::Restore),
                _ => Some(Tier::Long),
            },
            false => Some(Tier::Short),
        };
        let request = match tier.map(|tier| self.request_job(scope, tier, size_bytes)) {
            Some(None) => return WakeCondition::Event,
            request => request.flatten(),
        };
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
        let (mut offset, snapshot) = (restore.get_offset(), restore.snapshot.take());
        let is_tracked = restore.is_tracked && !self.deltas.is_distrusted;
        let chunks: Vec<_> = restore.chunks.drain(..).flatten().collect();
        let (skips, key) = (self.skips.clone(), self.key.clone());
        let observer = scope.host.config.state_observer_for_tests;
        let mut delta_runs = Vec::new();
        while let Some(run) = self.deltas.get_queue().and_then(|queue| queue.take_run(offset)) {
            offset = run.get_end();
            delta_runs.push(run);
        }
        let create_instance = move || {
            let mut workload = match snapshot {
                Some(snapshot) if is_tracked => {
                    Workload::restore_tracked(&program, &snapshot.manifest, &chunks)?
                }
                Some(snapshot) => Workload::restore(&program, &snapshot.manifest, &chunks)?,
                None => Workload::new(&program)?,
            };
            drop(chunks);
            workload.set_skips(&skips);
            workload.set_key(key);
            let mut instance = Box::new(WorkloadInstance::new(workload, observer));
            delta_runs
                .into_iter()
                .try_for_each(|run| instance.apply_deltas(&run))
                .map(|()| instance)
        };
        // A takeover uses all cores, and leaves the event loop to the workloads that are running.
        if let Some(request) = request {
            let task = self.plan_replay(offset);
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
        let mut chunks: Vec<_> = chunks.into_iter().map(Some).collect();
        chunks.resize(snapshot.as_ref().map_or(0, |snapshot| snapshot.chunk_offsets.len()), None);
        let priority = self.get_priority();
        let restore = Restore { snapshot, chunks, is_tracked, priority, started_at: scope.now };
        restore.request_chunks(scope, (self.app, self.index));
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
            Some(offset) => match self.inputs.find_gap(offset, self.input_tail) {
                Some((gap, preceding_bytes)) if preceding_bytes < READ_AHEAD_BYTES => {
                    ((Some(gap.start), gap.end), gap.start == offset)
                }
                _ => return WakeCondition::Event,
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

    /// Returns whether the chunk completes a download or fails it.
    pub fn handle_chunk(
        &mut self,
        scope: &mut Scope<'_>,
        offset: ChunkOffset,
        result: Result<Bytes, Error>,
    ) -> bool {
        let InstanceState::Restoring(restore) = &mut self.instance else { return false };
        match result {
            Ok(chunk) => {
                let offsets = restore.snapshot.iter().flat_map(|snapshot| &snapshot.chunk_offsets);
                for (_, entry) in
                    offsets.zip(&mut restore.chunks).filter(|(other, _)| **other == offset)
                {
                    *entry = Some(chunk.clone());
                }
                restore.chunks.iter().all(Option::is_some)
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
