//! Takes an owner's deltas, and applies stored ones instead of folding.
//!
//! # Invariants
//!
//! - An applied delta is committed, so it never touches a result that the slot may have to send.
//! - Once deltas have produced or missed a wrong memory, the slot neither takes nor applies another.

use std::time::Duration;

use tailfold_protocol::{
    InputOffset, MonotonicTime,
    delta::{Delta, DeltaBatch},
};
use tailfold_runtime::RuntimeError;

use super::{InstanceState, Slot, WakeCondition};
use crate::{
    delta_queue::{DeltaQueue, DeltaRun},
    guest_pool::Tier,
    instance::FoldCost,
    schedule::DeltaDecision,
    scope::Scope,
};

/// A slot that has queued this much discards forwarded deltas, and reads them later.
const MAX_FORWARDED_BYTES: usize = 8 << 20;
/// One job applies this much in about 2 ms. The event loop applies the deltas of a shorter queue.
const JOB_DELTA_BYTES: usize = 256 << 10;
/// The time to encode or apply one byte of a delta, whose words mostly miss the caches.
const DELTA_NS_PER_BYTE: u64 = 5;
/// An owner compares one byte of its memory with its deltas for this much replay cost, which adds
/// about 1% to its folds.
const REPLAY_NS_PER_VERIFIED_BYTE: u64 = 20;
const MAX_VERIFIED_BYTES: u64 = 2 << 20;
const VERIFIED_BYTES_PER_NS: u64 = 4;
/// The longest time from the end of an upload to the commit of its snapshot, in normal operation.
const SNAPSHOT_COMMIT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct DeltaState {
    queue: Option<Box<DeltaQueue>>,
    /// Whether the last step of another agent is covered by a delta, or will be.
    is_owner_tracking: bool,
    pub is_distrusted: bool,
    /// The result of a refold, until the instance is back from its job.
    pub confirmed_offset: Option<InputOffset>,
    /// Whether a standby that applied deltas was evicted for lack of memory.
    pub is_standby_suspended: bool,
    /// The leader's requests for a snapshot are answered by the last one until this time.
    snapshot_pending_until: MonotonicTime,
}

impl DeltaState {
    #[inline]
    pub fn get_size_bytes(&self) -> usize {
        self.queue.as_ref().map_or(0, |queue| queue.get_size_bytes())
    }

    pub fn clear_queue(&mut self) {
        (self.queue, self.is_owner_tracking, self.confirmed_offset) = (None, false, None);
    }

    /// Removes the runs from `offset` that one job applies, and returns them with their end.
    pub fn take_job_runs(&mut self, mut offset: InputOffset) -> (Vec<DeltaRun>, InputOffset) {
        let (mut runs, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < JOB_DELTA_BYTES
            && let Some(run) = self.queue.as_mut().and_then(|queue| queue.take_run(offset))
        {
            (offset, size_bytes) = (run.get_end(), size_bytes + run.get_size_bytes());
            runs.push(run);
        }
        (runs, offset)
    }

    /// Returns the offset to which the queued deltas lead from `offset`.
    pub fn follow_deltas(&self, offset: InputOffset) -> InputOffset {
        self.queue.as_ref().map_or(offset, |queue| queue.follow_deltas(offset))
    }

    pub fn push_batch(&mut self, batch: &DeltaBatch) {
        for delta in batch.iter().map_while(Result::ok).filter(|_| !self.is_distrusted) {
            self.queue.get_or_insert_default().push_delta(&delta);
        }
    }

    /// Returns the offset up to which a standby must fold, or `None` if it folds every input.
    pub fn find_fold_limit(&self) -> Option<InputOffset> {
        let start = self.queue.as_ref().and_then(|queue| queue.find_start());
        start.or(self.is_owner_tracking.then_some(InputOffset(0)))
    }

    pub fn record_progress(&mut self, is_tracked: bool) {
        self.is_owner_tracking = is_tracked && !self.is_distrusted;
    }

    pub fn record_snapshot_activity(&mut self, now: MonotonicTime) {
        self.snapshot_pending_until = now + SNAPSHOT_COMMIT_TIMEOUT;
    }
}

impl Slot {
    /// Queues the delta of another agent's step.
    pub fn handle_delta(&mut self, scope: &mut Scope<'_>, delta: &Delta<'_>) {
        if self.role.is_some()
            && !self.deltas.is_distrusted
            && self.deltas.get_size_bytes() < MAX_FORWARDED_BYTES
        {
            self.deltas.queue.get_or_insert_default().push_delta(delta);
            self.account_bytes(scope);
        }
    }

    /// Handles the leader's notice that the deltas need a new snapshot to start from.
    pub fn handle_due_snapshot(&mut self, scope: &mut Scope<'_>) {
        if self.is_taking_snapshot() || scope.uploader.has_upload(self.app, self.index) {
            self.deltas.record_snapshot_activity(scope.now);
        }
        self.snapshot.is_chain_full |= self.deltas.snapshot_pending_until <= scope.now;
    }

    /// Applies the next deltas that continue the instance.
    pub(super) fn apply_deltas(&mut self, scope: &mut Scope<'_>) -> WakeCondition {
        let (InstanceState::Present(instance), Some(queue)) =
            (&mut self.instance, &mut self.deltas.queue)
        else {
            return WakeCondition::Event;
        };
        let offset = instance.get_offset();
        if queue.get_size_bytes() > JOB_DELTA_BYTES && queue.follow_deltas(offset) > offset {
            self.apply_deltas_in_job(scope);
            return WakeCondition::Event;
        }
        let Some(run) = queue.take_run(offset) else {
            self.deltas.queue.take_if(|queue| queue.get_size_bytes() == 0);
            return WakeCondition::Event;
        };
        scope.host.charge_loop_time(self.app, run.get_size_bytes() as u64 * DELTA_NS_PER_BYTE);
        match instance.apply_deltas(&run) {
            Ok(()) => self.is_next_input_long = false,
            Err(error) => self.handle_runtime_error(scope, error),
        }
        WakeCondition::Run
    }

    fn apply_deltas_in_job(&mut self, scope: &mut Scope<'_>) {
        if let Some(request) = self.request_job(scope, Tier::Decode, JOB_DELTA_BYTES)
            && let InstanceState::Present(mut instance) =
                std::mem::replace(&mut self.instance, InstanceState::Absent)
        {
            let (runs, end) = self.deltas.take_job_runs(instance.get_offset());
            self.is_next_input_long = false;
            self.spawn_job(scope, request, end, move || {
                runs.iter().try_for_each(|run| instance.apply_deltas(run))?;
                Ok((instance, FoldCost::default(), None))
            });
        }
    }

    /// Discards the instance after `error`.
    #[cold]
    pub(super) fn handle_runtime_error(&mut self, scope: &mut Scope<'_>, error: RuntimeError) {
        if let RuntimeError::InvalidDelta(_) = error {
            self.distrust_deltas(scope);
        }
        self.handle_failure(scope, error);
    }

    pub(super) fn distrust_deltas(&mut self, scope: &mut Scope<'_>) {
        scope.host.metrics.divergences.increment(1);
        self.deltas.clear_queue();
        self.deltas.is_distrusted = true;
    }

    /// Adds a delta to the owner's next step if one is due.
    #[inline]
    pub(super) fn plan_delta(&mut self, scope: &mut Scope<'_>) {
        if matches!(&self.instance, InstanceState::Present(instance) if instance.workload.is_tracking())
        {
            self.take_due_delta(scope);
        }
    }

    fn take_due_delta(&mut self, scope: &mut Scope<'_>) {
        let is_owner = self.is_owner();
        let InstanceState::Present(instance) = &mut self.instance else { return };
        let Some(size_bytes) = instance.workload.estimate_delta_bytes() else { return };
        if !is_owner || instance.get_point() <= self.sent.max(self.committed) {
            return;
        }
        // An evicted instance then needs no replay.
        let is_urgent = scope.host.memory.is_near_eviction(self.app);
        let state_bytes = instance.workload.estimate_changed_bytes();
        match instance.schedule.judge_delta(&scope.host.config, size_bytes, state_bytes, is_urgent)
        {
            DeltaDecision::Wait => return,
            DeltaDecision::StopTracking => return instance.workload.stop_tracking(),
            DeltaDecision::Take => {}
        }
        let replay_ns = instance.schedule.record_delta(size_bytes);
        let verified_bytes = (replay_ns / REPLAY_NS_PER_VERIFIED_BYTE)
            .min(MAX_VERIFIED_BYTES)
            .min(instance.workload.get_memory_bytes() as u64);
        let duration_ns =
            size_bytes as u64 * DELTA_NS_PER_BYTE + verified_bytes / VERIFIED_BYTES_PER_NS;
        scope.host.charge_loop_time(self.app, duration_ns);
        if let Err(error) = instance.workload.verify_tracking(verified_bytes as usize) {
            tracing::error!(shard = %scope.port.shard, workload = %self.index, "discarding the stored deltas: {error}");
            instance.workload.stop_tracking();
            self.snapshot.is_requested = true;
            self.distrust_deltas(scope);
        } else if let Some((start, changes)) = instance.workload.take_delta() {
            metrics::counter!("tailfold_agent_delta_bytes_total").increment(changes.len() as u64);
            instance.results.attach_delta(start, changes);
        }
    }
}
