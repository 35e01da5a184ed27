//! Everything that an agent holds for one workload.
//!
//! This module tracks the committed position and sends steps. `fold` advances the instance, `job`
//! lends it to another thread, `restore` obtains it and its missing inputs, `snapshot` captures it,
//! `delta` stores and applies its changes, `refold` has them verified, `query` reads it, and `eviction`
//! frees it.
//!
//! # Invariants
//!
//! - A step is sent only from a position that this instance computed itself.
//! - The results are trimmed to a position of another agent only after the two were compared.
//! - An instance is discarded when its position differs from the committed one at the same
//!   point. A refusal alone never discards it.
//! - Nothing that depends on an uncommitted input outlives the connection that delivered it.

mod delta;
mod eviction;
mod fold;
mod job;
mod query;
mod queue_flags;
mod refold;
mod restore;
mod revision;
mod run;
mod snapshot;

use std::{fmt::Display, sync::Arc, time::Duration};

use tailfold_protocol::{
    AppId, DeploymentId, Digest, InputOffset, MonotonicTime, Timestamp, WorkloadIndex,
    agent::{Assignment, AssignmentRole, Notice},
    delta::StepDelta,
    deployment::Boundary,
    pause::{Revision, Skip},
    prefetch::prefetch_range,
    snapshot_points,
    step::{Position, StepVerdict},
    timer::FoldPoint,
};
use tailfold_runtime::MissingTableData;

use self::{delta::DeltaState, restore::Restore, snapshot::SnapshotState};
pub use self::{
    fold::MIGRATION_COPY_COUNT,
    query::send_reply,
    queue_flags::{Queue, QueueFlags, WakeCondition},
};
use crate::{
    SpeculationDefect, inputs::InputQueue, instance::WorkloadInstance, load::WorkloadLoad,
    memory::Footprint, priority::Priority, scope::Scope,
};

/// A report is sent early when its steps reach this size.
const MAX_REPORT_BYTES: usize = 512 << 10;
/// The delay before a restore that follows a failure.
const RETRY_DELAY: Duration = Duration::from_millis(100);

enum InstanceState {
    Absent,
    Restoring(Box<Restore>),
    /// A job has the instance and the inputs below `end`.
    InJob {
        job_id: u64,
        end: InputOffset,
        /// [`Slot::get_ready_point`] at the start of the job, or at a later assignment.
        ready_point: FoldPoint,
    },
    Present(Box<WorkloadInstance>),
}

/// Whether an instance stays after its inputs have committed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Residency {
    Normal,
    /// It was restored for bulk work, and no live work has used it.
    Probation,
    /// It was evicted after such work. Further work is recurring, so the next instance stays.
    AfterProbation,
}

/// An input that is folded on arrival reads only the fields before `swept_at`.
#[repr(C)]
pub struct Slot {
    pub index: WorkloadIndex,
    pub app: AppId,
    /// `None` while the workload is not assigned. The instance remains as a cache.
    pub role: Option<AssignmentRole>,
    pub flags: QueueFlags,
    /// That of the most urgent work that waits.
    priority: Priority,
    residency: Residency,
    /// Whether a step was refused while later ones are in flight. Sending resumes after the last
    /// of them, so that a resend never duplicates a step that can still commit.
    is_awaiting_verdicts: bool,
    /// Whether results from an earlier assignment wait for space among the application's uncommitted
    /// results. Until then they are not sent, and the instance folds nothing.
    is_awaiting_resend: bool,
    /// Whether the next step has large records, and their window was full.
    is_awaiting_window: bool,
    is_ready_notice_due: bool,
    has_requested_standby: bool,
    /// Whether the last folded inputs were within the event loop's allowance.
    has_cheap_inputs: bool,
    /// Whether the last folded inputs took longer than the start of a job.
    is_worth_job: bool,
    /// Whether the next input has exhausted the allowance of a job.
    is_next_input_long: bool,
    /// Whether a step has committed since the instance was created.
    has_committed: bool,
    revision: Revision,
    pub load: WorkloadLoad,
    pub used_at: MonotonicTime,
    instance: InstanceState,
    inputs: InputQueue,
    input_tail: InputOffset,
    /// The timestamp of the last input from the current leader.
    last_input_time: Timestamp,
    committed: FoldPoint,
    /// The end of the last step sent.
    sent: FoldPoint,
    /// The offset of the next boundary, or a lower value.
    next_boundary_offset: InputOffset,
    /// The fold time on the event loop since the last call of [`Self::flush_results`].
    inline_ns: u64,
    /// Inputs are folded in jobs until this time.
    heavy_until: MonotonicTime,
    accounted_result_bytes: usize,
    footprint: Footprint,
    queries: Option<Box<query::PendingQueries>>,
    /// A committed position that the instance has not been compared with.
    unverified: Option<Box<Position>>,
    snapshot: SnapshotState,
    deltas: DeltaState,
    swept_at: MonotonicTime,
    retry_at: MonotonicTime,
    /// What the next transaction lacks, and when it is repeated regardless.
    table_wait: Option<Box<(MissingTableData, MonotonicTime)>>,
    initial_deployment: DeploymentId,
    boundaries: Vec<Boundary>,
    skips: Box<[Skip]>,
    key: Arc<str>,
}

impl Slot {
    pub fn new(assignment: &Assignment) -> Self {
        Self {
            index: assignment.workload,
            role: None,
            flags: QueueFlags::default(),
            priority: Priority::Live,
            residency: Residency::Normal,
            used_at: MonotonicTime(0),
            swept_at: MonotonicTime(0),
            load: WorkloadLoad::default(),
            instance: InstanceState::Absent,
            inputs: InputQueue::default(),
            input_tail: InputOffset(0),
            last_input_time: Timestamp::default(),
            committed: FoldPoint::default(),
            sent: FoldPoint::default(),
            is_awaiting_verdicts: false,
            is_awaiting_resend: false,
            is_awaiting_window: false,
            is_ready_notice_due: false,
            has_requested_standby: false,
            next_boundary_offset: InputOffset(0),
            inline_ns: 0,
            heavy_until: MonotonicTime(0),
            accounted_result_bytes: 0,
            footprint: Footprint::default(),
            has_cheap_inputs: false,
            is_worth_job: false,
            is_next_input_long: false,
            has_committed: false,
            snapshot: SnapshotState::default(),
            deltas: DeltaState::default(),
            queries: None,
            unverified: None,
            retry_at: MonotonicTime(0),
            table_wait: None,
            app: assignment.app,
            initial_deployment: assignment.initial_deployment,
            boundaries: Vec::new(),
            revision: assignment.revision,
            skips: assignment.skips.as_slice().into(),
            key: assignment.key.as_str().into(),
        }
    }

    #[inline]
    pub fn prefetch_fields(&self) {
        let address = std::ptr::from_ref(self).addr();
        prefetch_range(address..address + std::mem::offset_of!(Self, swept_at));
    }

    #[inline]
    pub fn is_owner(&self) -> bool {
        self.role.is_some_and(|role| role.is_owner)
    }

    #[inline]
    fn can_send_results(&self) -> bool {
        self.is_owner() && !self.is_awaiting_resend
    }

    #[inline]
    pub fn get_priority(&self) -> Priority {
        if self.is_owner() { self.priority } else { Priority::Bulk }
    }

    #[inline]
    fn record_live_work(&mut self) {
        (self.priority, self.residency) = (Priority::Live, Residency::Normal);
    }

    /// Records bulk work that follows the inputs below `offset`.
    pub fn record_bulk_work(&mut self, offset: InputOffset) {
        if offset <= self.committed.offset && self.queries.is_none() {
            self.priority = Priority::Bulk;
        }
    }

    /// Verdicts may have been lost before an assignment, so an owner resends from its position.
    pub fn handle_assignment(&mut self, scope: &mut Scope<'_>, assignment: Assignment) {
        let point = assignment.position.get_point();
        // Only a forced confirmation of a log replica can move a workload backward.
        if point < self.committed
            || assignment.input_tail < self.input_tail
            || assignment.app != self.app
            || *assignment.key != *self.key
        {
            self.close_account(scope);
            self.key = assignment.key.as_str().into();
        }
        scope.port.large_steps.forget_steps(self.index);
        self.adopt_revision(scope, &assignment);
        self.snapshot.handle_assignment(&assignment);
        if assignment.input_tail > self.input_tail {
            // The inputs that were not pushed can be live.
            self.priority = Priority::Live;
        }
        (self.app, self.initial_deployment) = (assignment.app, assignment.initial_deployment);
        let has_results = match &self.instance {
            InstanceState::Present(instance) => instance.get_point() > point,
            InstanceState::InJob { .. } => true,
            InstanceState::Absent | InstanceState::Restoring(_) => false,
        };
        self.is_awaiting_resend =
            has_results && assignment.role.is_owner && !self.can_send_results();
        (self.role, self.used_at) = (Some(assignment.role), scope.now);
        (self.boundaries, self.next_boundary_offset) = (assignment.boundaries, InputOffset(0));
        (self.input_tail, self.committed, self.sent) = (assignment.input_tail, point, point);
        (self.is_ready_notice_due, self.has_requested_standby, self.is_awaiting_verdicts) =
            (true, false, false);
        let current_ready_point = self.get_ready_point();
        if let InstanceState::InJob { ready_point, .. } = &mut self.instance {
            *ready_point = current_ready_point;
        }
        self.record_position(assignment.position);
    }

    pub fn release(&mut self, scope: &mut Scope<'_>) {
        self.refuse_queries(scope);
        scope.port.large_steps.forget_steps(self.index);
        (self.role, self.used_at, self.inputs) = (None, scope.now, InputQueue::default());
        self.deltas.clear_queue();
        self.cancel_snapshot();
        scope.host.cancel_refold((scope.port.shard, self.index));
        self.account_bytes(scope);
    }

    /// Ends the assignment. The next leader can save other inputs at the offsets of uncommitted
    /// ones, so an instance that may have folded one is discarded. The shard would refuse its steps.
    pub fn detach_leader(&mut self, scope: &mut Scope<'_>) {
        if std::mem::take(&mut self.last_input_time) > scope.port.committed_time {
            let defect = scope.host.config.defect_for_tests;
            let is_kept = match self.instance {
                InstanceState::InJob { .. } => {
                    defect == Some(SpeculationDefect::KeepsInstanceInJob)
                }
                _ => defect == Some(SpeculationDefect::KeepsInstance),
            };
            let end = match &self.instance {
                InstanceState::Present(instance) => Some(instance.get_point()),
                _ => self.get_needed_offset().map(FoldPoint::from),
            };
            if !is_kept && end.is_some_and(|end| end > self.committed) {
                self.discard_instance(scope);
            }
            self.input_tail = self.committed.offset;
            match defect {
                Some(SpeculationDefect::KeepsQueuedInputs) => self.role = None,
                _ => self.release(scope),
            }
        } else if self.role.is_some() {
            self.release(scope);
        }
        assert!(self.role.is_none(), "workload {} is assigned without a leader", self.index);
    }

    /// Returns whether the slot has more to do than trimming its results.
    #[inline]
    pub fn handle_commit(&mut self, scope: &mut Scope<'_>, point: FoldPoint) -> bool {
        self.committed = self.committed.max(point);
        scope.port.large_steps.record_commit(scope.now, self.index, point);
        self.has_committed =
            matches!(self.instance, InstanceState::Present(_) | InstanceState::InJob { .. });
        if let InstanceState::Present(instance) = &mut self.instance
            && self.unverified.is_none()
            && !self.is_awaiting_verdicts
            && !self.is_awaiting_resend
            && self.residency != Residency::Probation
            && !self.snapshot.is_waiting_for_commit()
            && instance.get_offset() >= self.input_tail
        {
            instance.results.trim(self.committed);
            self.account_bytes(scope);
            return false;
        }
        true
    }

    pub fn handle_refusal(
        &mut self,
        scope: &mut Scope<'_>,
        verdict: StepVerdict,
        end: FoldPoint,
        position: Position,
    ) {
        scope.host.metrics.refused_steps.increment(1);
        scope.port.large_steps.forget_steps(self.index);
        if verdict == StepVerdict::Invalid {
            self.handle_failure(
                scope,
                format_args!("the shard refused the step that ends at {end} as invalid"),
            );
        } else if verdict == StepVerdict::InputMismatch {
            scope.host.metrics.divergences.increment(1);
            self.handle_failure(
                scope,
                format_args!("the step that ends at {end} consumed an input that was not saved"),
            );
            // The buffered inputs can have the same origin.
            self.evict(scope);
        }
        self.is_awaiting_verdicts = end < self.sent;
        if !self.is_awaiting_verdicts {
            self.sent = position.get_point();
        }
        self.record_position(position);
    }

    pub fn handle_progress(
        &mut self,
        scope: &mut Scope<'_>,
        position: Position,
        is_snapshot_point: bool,
        is_tracked: bool,
    ) {
        scope.port.large_steps.record_commit(scope.now, self.index, position.get_point());
        self.deltas.record_progress(is_tracked);
        if !is_tracked && !self.is_owner() {
            self.get_instance().into_iter().for_each(|instance| instance.workload.stop_tracking());
        }
        if is_snapshot_point
            && !is_tracked
            && self.role == Some(AssignmentRole { is_owner: false, takes_snapshots: true })
        {
            let targets = &mut self.snapshot.targets;
            snapshot_points::push_point(targets, position, snapshot_points::STANDBY_CAPACITY);
            self.report_standby_lag(scope);
        }
        self.used_at = scope.now;
        self.record_position(position);
    }

    fn record_position(&mut self, position: Position) {
        self.committed = self.committed.max(position.get_point());
        match &mut self.unverified {
            Some(unverified) => **unverified = position,
            None => self.unverified = Some(Box::new(position)),
        }
    }

    /// Checks the instance against the committed position, and sends its new steps and notices.
    #[inline]
    pub fn flush_results(&mut self, scope: &mut Scope<'_>) {
        (self.inline_ns, self.is_awaiting_window) = (0, false);
        if self.unverified.is_some() {
            self.verify_position(scope);
        }
        if self.role.is_some() {
            self.plan_refold(scope);
            self.plan_delta(scope);
            self.plan_snapshot(scope);
        }
        let can_send = self.can_send_results();
        if let InstanceState::Present(instance) = &mut self.instance {
            // A trim discards the positions that a committed one must still be compared with.
            assert!(
                self.unverified.as_ref().is_none_or(|next| next.get_point() > instance.get_point()),
                "workload {} has reached a committed position without a comparison",
                self.index
            );
            instance.results.trim(self.committed);
            let (results, port) = (&instance.results, &mut *scope.port);
            let start = self.committed.max(results.get_start());
            if self.sent <= start {
                (self.sent, self.is_awaiting_verdicts) = (start, false);
            }
            let default_delta = match instance.workload.is_tracking() {
                true => StepDelta::Pending,
                false if self.deltas.is_distrusted => StepDelta::Distrusted,
                false => StepDelta::Untracked,
            };
            while can_send && !self.is_awaiting_verdicts && self.sent < results.get_end() {
                assert!(self.sent >= self.committed, "a step would resend committed results");
                let window = (results.has_large_records(self.sent))
                    .then(|| scope.host.step_windows.get_window(self.app));
                if window.as_ref().is_some_and(|window| !window.has_room(scope.now)) {
                    self.is_awaiting_window = true;
                    break;
                }
                let steps = &mut port.report.steps;
                let start_bytes = steps.get_size_bytes();
                self.sent = results.encode_step(
                    (self.index, self.revision),
                    self.sent,
                    default_delta,
                    &mut port.scratch,
                    steps,
                );
                if let Some(window) = window {
                    let (step, size_bytes) =
                        ((self.index, self.sent), steps.get_size_bytes() - start_bytes);
                    port.large_steps.record_step(scope.now, &window, step, size_bytes);
                }
                if steps.get_size_bytes() >= MAX_REPORT_BYTES {
                    port.send_report(scope.network);
                }
            }
            if instance.get_point() >= self.get_ready_point() {
                self.send_ready_notice(scope);
            }
        }
        self.account_bytes(scope);
    }

    fn verify_position(&mut self, scope: &mut Scope<'_>) {
        let InstanceState::Present(instance) = &mut self.instance else { return };
        instance.repeat_deltas(self.committed);
        let Some(committed) =
            self.unverified.take_if(|position| position.get_point() <= instance.get_point())
        else {
            return;
        };
        if let Some(own) = instance.results.find_position(committed.get_point())
            && own != *committed
        {
            scope.host.metrics.divergences.increment(1);
            self.handle_failure(
                scope,
                format_args!("divergence: expected={committed:?}, actual={own:?}"),
            );
            self.unverified = Some(committed);
        }
    }

    /// Returns the point that the instance must reach before a [`Notice::Ready`]. A pause among timers
    /// withholds the input that they precede, so no instance can repeat them.
    #[inline]
    fn get_ready_point(&self) -> FoldPoint {
        match self.committed.offset < self.input_tail {
            true => self.committed,
            false => self.committed.offset.into(),
        }
    }

    #[inline]
    fn send_ready_notice(&mut self, scope: &mut Scope<'_>) {
        if std::mem::take(&mut self.is_ready_notice_due) && self.role.is_some() {
            scope.port.push_notice(Notice::Ready(self.index));
        }
    }

    /// Discards the instance, and restores it after a delay.
    #[cold]
    fn handle_failure(&mut self, scope: &mut Scope<'_>, cause: impl Display) {
        tracing::error!(shard = %scope.port.shard, workload = %self.index, "discarding the instance: {cause}");
        self.discard_instance(scope);
        self.retry_at = scope.now + RETRY_DELAY;
    }

    /// Returns the number of known inputs that the instance has not folded.
    pub fn count_unfolded_inputs(&self) -> u64 {
        self.input_tail.0.saturating_sub(self.get_needed_offset().unwrap_or(self.input_tail).0)
    }

    /// Returns whether every known input is committed, so that eviction loses no work.
    pub fn is_idle(&self) -> bool {
        self.committed.offset >= self.input_tail
            && !self.is_ready_notice_due
            && self.queries.is_none()
    }

    #[inline]
    pub fn get_instance(&mut self) -> Option<&mut WorkloadInstance> {
        match &mut self.instance {
            InstanceState::Present(instance) => Some(instance),
            _ => None,
        }
    }

    /// Returns the position and the state digest of the instance, if it is on the event loop.
    pub fn inspect_instance(&mut self) -> Option<(Position, Digest)> {
        let InstanceState::Present(instance) = &mut self.instance else { return None };
        Some((instance.workload.get_position(), instance.workload.compute_state_digest()))
    }
}
