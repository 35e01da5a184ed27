//! Advances a workload's instance over its inputs.
//!
//! A cheap input is folded on the event loop as it arrives. Other inputs wait in the queue and
//! are folded one quantum at a time, in a background job if the workload is heavy, so that no
//! workload delays its neighbours for long.

use std::time::Duration;

use tailfold_protocol::{InputOffset, machine::JobClass, records::InputRecord};
use tailfold_runtime::RuntimeError;

use super::{InstanceState, Slot, WakeCondition};
use crate::{
    host::{Completion, JobResult},
    inputs::InputRun,
    instance::{FoldCost, FoldTask, MAX_JOURNAL_BYTES, WorkloadInstance},
    shard::Scope,
};

const INLINE_QUANTUM_NS: u64 = 500_000;
const JOB_QUANTUM_NS: u64 = 10_000_000;
/// How long a workload stays heavy after an expensive input.
const HEAVY_DURATION: Duration = Duration::from_secs(10);
/// One workload buffers at most this fraction of the shard's inputs.
const INPUT_SHARE_DIVISOR: usize = 4;
/// No workload folds while the shard's uncommitted results are larger.
const MAX_SHARD_JOURNAL_BYTES: usize = 16 << 20;
/// A larger instance migrates in a job.
const MAX_INLINE_MIGRATION_BYTES: usize = 1 << 20;

impl Slot {
    /// Returns whether the input was folded at once.
    #[inline]
    pub fn handle_input(&mut self, scope: &mut Scope<'_>, input: &InputRecord<'_>) -> bool {
        (self.input_tail, self.used_at) = (self.input_tail.max(input.offset + 1), scope.now);
        self.last_input_time = input.timestamp;
        let is_owner = self.is_owner();
        if let InstanceState::Present(instance) = &mut self.instance
            && is_owner
            && input.offset == instance.get_offset()
            && input.offset < self.next_boundary_offset
            && self.inline_ns < INLINE_QUANTUM_NS
            && scope.host.fold_ns < scope.host.inline_limit_ns
            && self.heavy_until <= scope.now
            && self.accounted_journal_bytes < MAX_JOURNAL_BYTES
            && scope.usage.journal_bytes < MAX_SHARD_JOURNAL_BYTES
        {
            let result = instance.apply_input(input);
            let is_folded = result.is_ok();
            self.record_fold(scope, result);
            return is_folded;
        }
        let limit_bytes = scope.host.config.max_buffered_input_bytes;
        if scope.usage.input_bytes < limit_bytes
            && self.inputs.get_size_bytes() < limit_bytes / INPUT_SHARE_DIVISOR
        {
            self.inputs.push_input(input);
            self.account_bytes(scope);
        }
        false
    }

    /// Does one quantum of the work that is not done when an input arrives.
    pub fn run(&mut self, scope: &mut Scope<'_>) -> WakeCondition {
        if self.role.is_none() {
            return WakeCondition::Event;
        }
        if scope.now < self.retry_at {
            return WakeCondition::Retry;
        }
        let conditions =
            [self.restore_instance(scope), self.answer_queries(scope), self.fold_inputs(scope)];
        let had_instance = !matches!(self.instance, InstanceState::Absent);
        self.flush_results(scope);
        let is_discarded = had_instance && matches!(self.instance, InstanceState::Absent);
        let conditions = [
            conditions[0],
            conditions[1],
            conditions[2],
            self.advance_snapshot(scope),
            self.fetch_history(scope),
        ];
        let fallback = if is_discarded { WakeCondition::Retry } else { WakeCondition::Event };
        [WakeCondition::Run, WakeCondition::Fetch, WakeCondition::Retry]
            .into_iter()
            .find(|condition| conditions.contains(condition))
            .unwrap_or(fallback)
    }

    /// Returns whether [`Self::run`] can have work after [`Self::flush_results`].
    #[inline]
    pub fn has_work(&self) -> bool {
        match &self.instance {
            InstanceState::Present(instance) => {
                instance.is_capturing
                    || self.queries.is_some()
                    || instance.get_offset() < self.input_tail
            }
            _ => true,
        }
    }

    /// A standby stays at the committed position, so that it can stop at a snapshot point.
    fn get_fold_limit(&self) -> InputOffset {
        match self.is_owner() {
            true => self.input_tail,
            false => (self.snapshot.targets.first())
                .map_or(self.committed_offset, |target| target.next_input_offset),
        }
    }

    fn fold_inputs(&mut self, scope: &mut Scope<'_>) -> WakeCondition {
        let limit = self.get_fold_limit();
        let InstanceState::Present(instance) = &mut self.instance else {
            return WakeCondition::Event;
        };
        let offset = instance.get_offset();
        let upcoming = &self.boundaries
            [self.boundaries.partition_point(|boundary| boundary.input_offset < offset)..];
        self.next_boundary_offset =
            upcoming.first().map_or(InputOffset(u64::MAX), |next| next.input_offset);
        let Some(run) = self.inputs.take_run(offset) else { return WakeCondition::Event };
        let (due, later) =
            upcoming.split_at(upcoming.partition_point(|boundary| boundary.input_offset == offset));
        if offset >= limit || instance.journal.get_size_bytes() >= MAX_JOURNAL_BYTES {
            self.inputs.insert_run(run);
            // The journal may be full only of results that `flush_results` is about to trim.
            let can_trim = offset < limit && instance.journal.get_start() < self.committed_offset;
            return if can_trim { WakeCondition::Run } else { WakeCondition::Event };
        }
        let migrations: Vec<_> =
            due.iter().filter_map(|next| scope.load_program(self.app, next.deployment)).collect();
        if migrations.len() < due.len() || scope.usage.journal_bytes >= MAX_SHARD_JOURNAL_BYTES {
            self.inputs.insert_run(run);
            return WakeCondition::Retry;
        }
        let is_heavy = scope.now < self.heavy_until
            || (!due.is_empty()
                && instance.workload.get_memory_bytes() > MAX_INLINE_MIGRATION_BYTES);
        let mut task = FoldTask {
            run,
            migrations,
            limit: later.first().map_or(limit, |next| next.input_offset.min(limit)),
            budget_ns: if is_heavy { JOB_QUANTUM_NS } else { INLINE_QUANTUM_NS },
            max_input_ns: if is_heavy { u64::MAX } else { scope.host.config.heavy_input_us * 1000 },
        };
        if is_heavy {
            // The results so far must not wait for the job.
            self.flush_results(scope);
            let end = task.run.get_end();
            if let InstanceState::Present(mut instance) =
                std::mem::replace(&mut self.instance, InstanceState::Absent)
            {
                self.spawn_job(scope, JobClass::Background, end, move || {
                    let cost = instance.run_task(&mut task)?;
                    Ok((instance, cost, Some(task.run)))
                });
            }
            return WakeCondition::Event;
        }
        let result = instance.run_task(&mut task);
        self.inputs.insert_run(task.run);
        self.record_fold(scope, result);
        WakeCondition::Run
    }

    /// Takes the buffered inputs from `offset` for a replay that ends before the next boundary.
    pub(super) fn plan_replay(&mut self, offset: InputOffset) -> Option<FoldTask> {
        let boundaries = self.boundaries.iter().map(|boundary| boundary.input_offset);
        let limit = boundaries.filter(|next| *next >= offset).fold(self.get_fold_limit(), Ord::min);
        if offset >= limit {
            return None;
        }
        Some(FoldTask {
            run: self.inputs.take_run(offset)?,
            migrations: Vec::new(),
            limit,
            budget_ns: JOB_QUANTUM_NS,
            max_input_ns: u64::MAX,
        })
    }

    /// Runs `job`, which owns the instance and the inputs below `end` until it returns.
    pub(super) fn spawn_job(
        &mut self,
        scope: &mut Scope<'_>,
        class: JobClass,
        end: InputOffset,
        job: impl FnOnce() -> Result<(Box<WorkloadInstance>, FoldCost, Option<InputRun>), RuntimeError>
        + Send
        + 'static,
    ) {
        let (shard, workload, job_id) =
            (scope.port.shard, self.index, scope.host.allocate_job_id());
        self.instance =
            InstanceState::InJob { job_id, end, committed_at_start: self.committed_offset };
        scope.host.spawn_job(class, move || {
            let result = JobResult::Returned { job_id, result: job() };
            Completion::Workload { shard, workload, result }
        });
    }

    pub fn handle_job_result(&mut self, scope: &mut Scope<'_>, result: JobResult) {
        match (result, &self.instance) {
            (JobResult::Encoded(snapshot), _) => self.upload_snapshot(scope, snapshot),
            (
                JobResult::Returned { job_id, result },
                InstanceState::InJob { job_id: expected_id, committed_at_start, .. },
            ) if job_id == *expected_id => {
                let committed_at_start = *committed_at_start;
                let result = result.map(|(instance, cost, run)| {
                    // A busy standby is always one job behind the committed position.
                    if run.is_some() && instance.get_offset() >= committed_at_start {
                        self.send_ready_notice(scope);
                    }
                    self.instance = InstanceState::Present(instance);
                    run.into_iter().for_each(|run| self.inputs.insert_run(run));
                    cost
                });
                self.record_fold(scope, result);
            }
            (JobResult::Returned { .. }, _) => {}
        }
    }

    #[inline]
    fn record_fold(&mut self, scope: &mut Scope<'_>, result: Result<FoldCost, RuntimeError>) {
        match result {
            Ok(cost) => {
                self.inline_ns += cost.total_ns;
                self.load_ns += cost.total_ns;
                scope.host.fold_ns += cost.total_ns;
                scope.host.input_count += cost.input_count;
                if cost.max_input_ns > scope.host.config.heavy_input_us * 1000 {
                    self.heavy_until = scope.now + HEAVY_DURATION;
                }
            }
            Err(error) => self.handle_failure(scope, error),
        }
        self.account_bytes(scope);
    }
}
