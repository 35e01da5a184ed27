//! Takes a workload's snapshots.
//!
//! The owner declares a snapshot point in a step. The agent that takes snapshots, which is the
//! standby if there is one, captures that position and uploads it once it is committed.
//!
//! An owner that stores deltas takes its snapshots itself, because a standby's memory is then only a
//! copy of those deltas.
//!
//! The shard accepts a position that no step declares only while it is the workload's position. A
//! snapshot that missed its point therefore waits for the next one, or until the workload is idle.
//! From format version 5, the owner of a large, idle state declares its position without a step.
//!
//! A large snapshot waits until the uploader has room. Deltas start meanwhile, so the replay that a
//! takeover would repeat does not grow.
//!
//! In a long series of timers before one input, the owner takes snapshots that only restores use.

use tailfold_protocol::{
    InputOffset,
    agent::{AgentMessage, Assignment, Notice},
    machine::JobClass,
    step::{Position, SnapshotPart},
    timer::FoldPoint,
};
use tailfold_runtime::{CapturedSnapshot, EncodedSnapshot};

use super::{InstanceState, Slot, WakeCondition, refold::is_awaiting_refold};
use crate::{
    charge::Charge,
    host::{Completion, JobResult},
    instance::WorkloadInstance,
    schedule::{LONG_REPLAY_NS, SnapshotCost, SnapshotReason},
    scope::Scope,
    uploader::{MAX_SMALL_SNAPSHOT_BYTES, estimate_upload_duration},
};

/// The memory that one quantum of a capture scans.
const CAPTURE_QUANTUM_BYTES: usize = 1 << 20;
const CAPTURED_BYTES_PER_NS: u64 = 4;
/// The time to hash and compress, for each byte of the result.
const ENCODING_NS_PER_BYTE: u64 = 6;
/// The snapshot of a larger memory is encoded in a job.
const MAX_INLINE_ENCODE_BYTES: usize = 256 << 10;
/// A deferred snapshot needs no snapshot point after an idle time of this many uploads.
const IDLE_UPLOAD_COUNT: u32 = 4;
/// A standby that keeps up can have this many snapshot points ahead of it.
const MAX_STANDBY_TARGET_COUNT: usize = 2;

/// What a snapshot holds from the start of its capture until its upload begins.
struct SnapshotCharges {
    debt: Charge,
    _queue_space: Charge,
}

/// A snapshot that is being captured, or that waits for the commit of its position.
pub(super) struct PendingCapture {
    /// `None` while the instance scans its memory.
    snapshot: Option<Box<CapturedSnapshot>>,
    charges: SnapshotCharges,
}

#[derive(Default)]
pub(super) struct SnapshotState {
    /// The snapshot points at which a standby stops, in order.
    pub targets: Vec<Position>,
    /// Whether the leader has asked for a snapshot.
    pub is_requested: bool,
    /// Whether a due snapshot was not taken. It is taken once the workload is idle, at the latest.
    pub is_deferred: bool,
    /// Whether the leader has said that the deltas need a new snapshot.
    pub is_chain_full: bool,
    /// The size of the last snapshot that the slot encoded or restored.
    pub stored_bytes: usize,
    pub captured: Option<Box<PendingCapture>>,
    /// Present while a job encodes the snapshot.
    encoding: Option<Box<SnapshotCharges>>,
    /// The offset of the shard's latest snapshot at the assignment.
    pub stored_offset: InputOffset,
    /// The committed point at the assignment, unless a restore has begun since.
    pub assigned_point: FoldPoint,
    /// The average fold time of an input in the last fold of several inputs or of an expensive one.
    pub input_ns: u64,
    /// The schedule's threshold, for the time in which a job has the instance.
    interval_ns: u64,
    /// The offset of the last capture, if no step declares it and no input has followed it.
    undeclared_offset: Option<InputOffset>,
}

impl SnapshotState {
    pub fn handle_assignment(&mut self, assignment: &Assignment) {
        self.targets = Vec::new();
        self.stored_offset = assignment.snapshot_offset;
        self.assigned_point = assignment.position.get_point();
    }

    #[inline]
    pub fn is_waiting_for_commit(&self) -> bool {
        self.captured.is_some() || self.is_deferred
    }

    #[inline]
    pub fn record_input_time(&mut self, input_ns: u64) {
        self.input_ns = input_ns;
    }
}

fn is_small(instance: &WorkloadInstance) -> bool {
    instance.workload.get_memory_bytes() <= MAX_INLINE_ENCODE_BYTES
}

impl Slot {
    pub fn request_snapshot(&mut self) {
        self.snapshot.is_requested = true;
        self.record_bulk_work(self.input_tail);
    }

    pub(super) fn is_taking_snapshot(&self) -> bool {
        self.snapshot.captured.is_some() || self.snapshot.encoding.is_some()
    }

    /// Frees the capacity of a snapshot that cannot proceed without an assignment. It is due again
    /// after the next one.
    pub(super) fn cancel_snapshot(&mut self) {
        self.snapshot.is_deferred |= self.snapshot.captured.take().is_some();
        self.get_instance().and_then(|instance| instance.schedule.take_debt());
    }

    /// Leaves the snapshots to the owner once this standby is far behind.
    pub(super) fn report_standby_lag(&mut self, scope: &mut Scope<'_>) {
        let SnapshotState { targets, input_ns, interval_ns, .. } = &self.snapshot;
        let interval_count = targets.len().saturating_sub(MAX_STANDBY_TARGET_COUNT) as u64;
        if interval_count * input_ns.max(interval_ns) >= LONG_REPLAY_NS {
            scope.port.report.lagging_standbys.push(self.index);
            scope.port.is_report_due = true;
        }
    }

    /// Discards a new owner's instance if a restore is much faster than its replay.
    pub(super) fn discard_outdated_instance(&mut self, scope: &mut Scope<'_>) {
        let InstanceState::Present(instance) = &self.instance else { return };
        let SnapshotState { stored_offset, assigned_point, input_ns, interval_ns, .. } =
            self.snapshot;
        let point = instance.get_point();
        let input_count = stored_offset.0.saturating_sub(self.deltas.follow_deltas(point.offset).0);
        let mut timer_count = 0;
        // An assignment does not name the snapshot among timers, which is near its position.
        if point < assigned_point {
            let folded_count =
                if point.offset == assigned_point.offset { point.timer_count } else { 0 };
            timer_count = u64::from(assigned_point.timer_count - folded_count);
        }
        let replay_ns = (input_count + timer_count).saturating_mul(input_ns);
        if self.is_owner() && replay_ns >= LONG_REPLAY_NS + interval_ns {
            (self.snapshot.stored_offset, self.snapshot.assigned_point) = Default::default();
            self.evict(scope);
        }
    }

    /// Declares a snapshot point or begins a capture if one is due at the instance's position.
    #[inline]
    pub(super) fn plan_snapshot(&mut self, scope: &mut Scope<'_>) {
        let (InstanceState::Present(instance), Some(role)) = (&mut self.instance, self.role) else {
            return;
        };
        let (offset, state, config) =
            (instance.get_offset(), &mut self.snapshot, &scope.host.config);
        let point = instance.get_point();
        let seed = scope.host.seed ^ u64::from(self.index.0);
        let workload = &instance.workload;
        instance.schedule.update_threshold(seed, || SnapshotCost {
            capture_duration: workload.estimate_snapshot_duration(),
            restore_duration: workload.estimate_restore_duration(),
            size_bytes: state.stored_bytes,
        });
        let is_among_timers = point.timer_count > 0;
        let is_tracking = workload.is_tracking();
        let has_budget = role.is_owner && (is_among_timers || !is_tracking);
        instance
            .schedule
            .update_budget(has_budget.then_some(&scope.host.replay_budget), is_among_timers);
        state.interval_ns = instance.schedule.get_threshold_ns();
        let can_track =
            role.is_owner && scope.port.are_deltas_enabled && !self.deltas.is_distrusted;
        let deployment = workload.get_position().deployment;
        let reason = match is_tracking {
            true if state.is_chain_full => SnapshotReason::FullChain,
            true => SnapshotReason::None,
            false if can_track && instance.schedule.should_try_tracking(config, deployment) => {
                SnapshotReason::FirstDelta
            }
            false => SnapshotReason::Replay,
        };
        let is_current = point == self.committed && offset == self.input_tail;
        let is_busy = instance.is_capturing || state.captured.is_some() || state.encoding.is_some();
        // The shard refuses the snapshot that this input has overtaken.
        if state.undeclared_offset.take_if(|captured| *captured < offset).is_some() {
            state.is_deferred |= is_busy || scope.uploader.has_upload(self.app, self.index);
        }
        let has_been_idle = || {
            let upload_duration =
                estimate_upload_duration(instance.workload.estimate_resident_bytes());
            is_current && scope.now >= self.used_at + upload_duration * IDLE_UPLOAD_COUNT
        };
        let (is_due, is_declared) = if role.is_owner {
            if !self.has_requested_standby
                && instance.schedule.is_slow_to_restore(config, reason != SnapshotReason::Replay)
            {
                self.has_requested_standby = true;
                scope.port.push_notice(Notice::StandbyNeeded(self.index));
            }
            let is_unsent = point > self.sent.max(self.committed);
            state.is_deferred |= instance.schedule.is_due(config, offset, reason);
            let is_due = (state.is_requested && (is_unsent || is_current))
                || (state.is_deferred && (is_unsent || has_been_idle()));
            let is_due_among_timers =
                || is_unsent && instance.schedule.is_due_among_timers(is_tracking);
            (if is_among_timers { is_due_among_timers() } else { is_due }, is_unsent)
        } else {
            state.is_requested = false;
            let reached_count =
                state.targets.partition_point(|target| target.next_input_offset <= offset);
            let mut reached = state.targets.drain(..reached_count);
            let is_at_target = reached.any(|target| target.next_input_offset == offset);
            state.is_deferred = role.takes_snapshots && (state.is_deferred || reached_count > 0);
            (is_at_target || (state.is_deferred && has_been_idle()), is_at_target)
        };
        let state_bytes = instance.workload.estimate_changed_bytes();
        if is_due || state.is_deferred {
            instance.schedule.update_debt(&scope.host.replay_budget, state_bytes);
        }
        if !is_due || (is_among_timers && !role.is_owner) {
            return;
        }
        let will_track = can_track
            && (is_tracking || (!is_among_timers && instance.schedule.is_worth_tracking(config)));
        // A standby cannot capture a position that no step declares.
        if role.takes_snapshots
            || will_track
            || is_among_timers
            || (role.is_owner && offset == self.committed.offset)
        {
            let size_bytes = match is_small(instance) {
                true => state.stored_bytes,
                false => state_bytes,
            };
            let is_urgent =
                !scope.port.are_deltas_enabled || scope.host.replay_budget.is_debt_excessive();
            // A snapshot of a wrong state would outlive the deltas that it came from.
            let is_unverified = !is_urgent && is_awaiting_refold(scope, self.app, instance);
            let admission = (!is_busy && !is_unverified)
                .then(|| scope.uploader.admit_capture(self.app, size_bytes, is_urgent))
                .flatten();
            let Some(queue_space) = admission else {
                state.is_deferred |= state.is_requested || is_unverified;
                if will_track && !is_tracking {
                    instance.workload.start_tracking();
                    instance.schedule.record_tracking(deployment);
                    instance.schedule.restart_after_gap(offset, state_bytes);
                    instance.schedule.update_debt(&scope.host.replay_budget, state_bytes);
                }
                return;
            };
            instance.workload.begin_snapshot();
            instance.is_capturing = true;
            let debt = instance.schedule.take_debt().expect("a due snapshot has a debt");
            let charges = SnapshotCharges { debt, _queue_space: queue_space };
            state.captured = Some(Box::new(PendingCapture { snapshot: None, charges }));
            let can_declare = role.is_owner
                && scope.port.are_deltas_enabled
                && size_bytes > MAX_SMALL_SNAPSHOT_BYTES;
            if !is_declared && can_declare {
                let part = SnapshotPart::Point(instance.workload.get_position());
                let message = AgentMessage::Upload { workload: self.index, part };
                scope.port.send_message(scope.network, scope.port.main, message);
            }
            state.undeclared_offset = (!is_declared && !can_declare).then_some(offset);
        }
        if will_track {
            instance.workload.start_tracking();
            instance.schedule.record_tracking(deployment);
            self.deltas.record_snapshot_activity(scope.now);
        }
        instance.results.mark_snapshot_point();
        instance.schedule.restart_interval(offset);
        // An ordinary snapshot follows the series.
        (state.is_requested, state.is_chain_full, state.is_deferred) =
            (false, false, is_among_timers);
    }

    /// Continues a capture, and encodes it once its position is committed and verified.
    pub(super) fn advance_snapshot(&mut self, scope: &mut Scope<'_>) -> WakeCondition {
        let InstanceState::Present(instance) = &mut self.instance else {
            return WakeCondition::Event;
        };
        if instance.is_capturing {
            let scanned_bytes = instance.workload.get_memory_bytes().min(CAPTURE_QUANTUM_BYTES);
            scope.host.charge_loop_time(self.app, scanned_bytes as u64 / CAPTURED_BYTES_PER_NS);
            instance.continue_capture(CAPTURE_QUANTUM_BYTES);
            let Some(captured) = instance.completed_capture.take() else {
                return WakeCondition::Run;
            };
            instance.is_capturing = false;
            if let Some(pending) = &mut self.snapshot.captured {
                pending.snapshot = Some(captured);
            }
        }
        // No event tells a workload that it has been idle, or that the uploader has capacity again.
        let is_idle = self.committed.offset >= self.input_tail;
        let condition = match self.snapshot.is_deferred && is_idle {
            true => WakeCondition::Retry,
            false => WakeCondition::Event,
        };
        let is_committed = |pending: &mut Box<PendingCapture>| {
            (pending.snapshot.as_ref())
                .is_some_and(|captured| captured.get_position().get_point() <= self.committed)
        };
        let Some(PendingCapture { snapshot: Some(captured), charges }) =
            self.snapshot.captured.take_if(is_committed).map(|pending| *pending)
        else {
            return condition;
        };
        self.snapshot.encoding = Some(Box::new(charges));
        assert!(
            instance.get_point() >= captured.get_position().get_point(),
            "the capture is ahead of its instance"
        );
        if is_small(instance) {
            let snapshot = captured.encode();
            let size_bytes: usize = snapshot.chunks.iter().map(|chunk| chunk.len()).sum();
            scope.host.charge_loop_time(self.app, size_bytes as u64 * ENCODING_NS_PER_BYTE);
            self.upload_snapshot(scope, snapshot);
        } else {
            let (shard, workload) = (scope.port.shard, self.index);
            scope.host.spawn_job(JobClass::Background, move || Completion::Workload {
                shard,
                workload,
                result: JobResult::Encoded(captured.encode()),
            });
        }
        condition
    }

    pub(super) fn upload_snapshot(&mut self, scope: &mut Scope<'_>, snapshot: EncodedSnapshot) {
        // The slot that started the job may have been removed since.
        let Some(charges) = self.snapshot.encoding.take() else { return };
        self.snapshot.stored_bytes = snapshot.chunks.iter().map(|chunk| chunk.len()).sum();
        self.deltas.record_snapshot_activity(scope.now);
        scope.host.metrics.snapshots.increment(1);
        scope.uploader.push_snapshot(self.app, self.index, snapshot, charges.debt);
    }
}
