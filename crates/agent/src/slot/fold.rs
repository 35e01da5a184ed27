//! Advances a workload's instance over its inputs.
//!
//! An input is first tried on the event loop with a small gas allowance, if possible as it arrives.
//! If it exhausts that, it is rolled back and repeated in a job with a larger allowance, and then in
//! one with the deployment's limit. A guest cannot read its gas, so each attempt has the same result.
//!
//! Inputs that the event loop had no time for on arrival also run in a job, if a thread is free.

use std::{collections::VecDeque, ops::Range, time::Duration};

use tailfold_protocol::{
    InputOffset, MonotonicTime, agent::FoldUsage, records::InputRecord, step::Position,
};
use tailfold_runtime::{MissingTableData, RuntimeError};

use super::{InstanceState, Slot, WakeCondition};
use crate::{
    guest_pool::Tier,
    instance::{FoldCost, FoldTask, GAS_PER_US},
    priority::Priority,
    scope::Scope,
};

const INLINE_QUANTUM_NS: u64 = 500_000;
const JOB_QUANTUM_NS: u64 = 10_000_000;
const JOB_GAS_ALLOWANCE: u64 = JOB_QUANTUM_NS / 1000 * GAS_PER_US;
/// The CPU time of a hand-off to another thread and back, with both wake-ups.
const JOB_OVERHEAD_NS: u64 = 40_000;
/// The time to find the program of one due boundary, or to find that its module is requested.
const PROGRAM_LOOKUP_NS: u64 = 1000;
/// How long a workload stays off the event loop after an expensive input.
const HEAVY_DURATION: Duration = Duration::from_secs(1);
/// A transaction that waits for a table is repeated this often, because a new leader can replace its input.
const TABLE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// One workload buffers at most this fraction of its application's inputs in the shard.
const INPUT_SHARE_DIVISOR: usize = 4;
/// In a larger memory, cache misses and page faults can make gas far slower than estimated.
const MAX_SMALL_INSTANCE_BYTES: usize = 4 << 20;
const REDUCED_ALLOWANCE_DIVISOR: u64 = 16;
/// The credit for what the inputs of one job add to a state.
const JOB_GROWTH_BYTES: usize = 1 << 20;
/// The memory of a migration and its check, as a multiple of the instance's. A hash set of integers needs the
/// most, because each element is paired with its counterpart. See journal/migration-check.md.
pub const MIGRATION_COPY_COUNT: usize = 16;

impl Slot {
    /// Returns whether the input was folded at once.
    #[inline]
    pub fn handle_input(&mut self, scope: &mut Scope<'_>, input: &InputRecord<'_>) -> bool {
        (self.input_tail, self.used_at) = (self.input_tail.max(input.offset + 1), scope.now);
        self.last_input_time = input.timestamp;
        match Priority::from_input(input) {
            Priority::Live => self.record_live_work(),
            Priority::Bulk => self.record_bulk_work(input.offset),
        }
        let (can_send, gas_allowance) = (self.can_send_results(), self.get_inline_gas(scope));
        // Each iteration runs a timer that precedes the input, or the input.
        while let InstanceState::Present(instance) = &mut self.instance
            && can_send
            && input.offset == instance.get_offset()
            && input.offset < self.next_boundary_offset
            && self.inline_ns < INLINE_QUANTUM_NS
            && scope.host.loop_time.has_budget(self.app)
            && self.heavy_until <= scope.now
            && !instance.results.is_full()
            && scope.usage.get(self.app).has_result_space(self.has_cheap_inputs)
        {
            let result = instance.try_transaction(input, gas_allowance);
            let cost = result.as_ref().copied().unwrap_or_default();
            self.record_inline_fold(scope, result);
            if cost.input_count > 0 {
                return true;
            } else if cost.transaction_count == 0 {
                break;
            }
        }
        scope.shard_load.watch_workload(self.index, &mut self.load);
        let limit_bytes = scope.host.config.max_buffered_input_bytes;
        let memory = &scope.host.memory;
        if scope.usage.get(self.app).input_bytes < limit_bytes
            && memory.get_footprint(self.app).input_bytes < memory.get_input_limit_bytes()
            && self.inputs.get_size_bytes() < limit_bytes / INPUT_SHARE_DIVISOR
        {
            self.inputs.push_input(input);
            self.account_bytes(scope);
        }
        false
    }

    /// Returns the gas allowance of a call on the event loop. A workload without a record of cheap
    /// inputs has the record of its application.
    #[inline]
    pub(super) fn get_inline_gas(&self, scope: &Scope<'_>) -> u64 {
        let gas = scope.host.config.heavy_input_us.saturating_mul(GAS_PER_US);
        let is_reduced = self.footprint.instance_bytes > MAX_SMALL_INSTANCE_BYTES
            || (!self.has_cheap_inputs && scope.host.loop_time.is_wasteful(scope.now, self.app));
        if is_reduced { gas / REDUCED_ALLOWANCE_DIVISOR } else { gas }
    }

    pub(super) fn fold_inputs(&mut self, scope: &mut Scope<'_>) -> WakeCondition {
        let limit = self.get_fold_limit();
        let InstanceState::Present(instance) = &mut self.instance else {
            return WakeCondition::Event;
        };
        if self.is_awaiting_resend {
            if instance.get_point() > self.committed
                && !scope.usage.get(self.app).has_result_space(self.has_cheap_inputs)
            {
                return WakeCondition::ResendSpace;
            }
            self.is_awaiting_resend = false;
        }
        let Position { next_input_offset: offset, deployment, .. } =
            instance.workload.get_position();
        let upcoming = &self.boundaries
            [self.boundaries.partition_point(|boundary| boundary.deployment <= deployment)..];
        self.next_boundary_offset =
            upcoming.first().map_or(InputOffset(u64::MAX), |next| next.input_offset);
        let Some(run) = self.inputs.take_run(offset) else { return WakeCondition::Event };
        let (due, later) =
            upcoming.split_at(upcoming.partition_point(|boundary| boundary.input_offset == offset));
        if offset >= limit || instance.results.is_full() {
            self.inputs.insert_run(run);
            // The limit may be reached only by results that `flush_results` is about to trim.
            let can_trim = offset < limit && instance.results.get_start() < self.committed;
            return if can_trim { WakeCondition::Run } else { WakeCondition::Event };
        }
        if let Some((missing, retry_at)) = self.table_wait.as_deref()
            && scope.request_table_data(self.app, missing)
            && scope.now < *retry_at
        {
            self.inputs.insert_run(run);
            return WakeCondition::Retry;
        }
        self.table_wait = None;
        if !due.is_empty() {
            scope.host.loop_time.charge_time(self.app, due.len() as u64 * PROGRAM_LOOKUP_NS);
        }
        let migrations: VecDeque<_> = (due.iter())
            .filter_map(|next| Some((next.clone(), scope.load_program(self.app, next.deployment)?)))
            .collect();
        if migrations.len() < due.len() {
            self.inputs.insert_run(run);
            let deployments: Vec<_> = due.iter().map(|next| next.deployment).collect();
            return self.wait_for_modules(scope, &deployments);
        }
        if self.is_owner() && !scope.usage.get(self.app).has_result_space(self.has_cheap_inputs) {
            self.inputs.insert_run(run);
            return WakeCondition::ResultSpace;
        }
        let limit = later.first().map_or(limit, |next| next.input_offset.min(limit));
        let (budget_ns, gas_allowance) = (INLINE_QUANTUM_NS, self.get_inline_gas(scope));
        let mut task = FoldTask { run, migrations, limit, budget_ns, gas_allowance };
        // A migration has no allowance, because its gas limit grows with the state.
        if scope.now < self.heavy_until
            || !task.migrations.is_empty()
            || (self.is_worth_job && self.can_start_job(scope, Tier::Short, JOB_GROWTH_BYTES))
        {
            self.fold_in_job(scope, task);
            return WakeCondition::Event;
        }
        let result = self.get_instance().expect("the instance is present").run_task(&mut task);
        self.inputs.insert_run(task.run);
        self.record_inline_fold(scope, result);
        WakeCondition::Run
    }

    fn fold_in_job(&mut self, scope: &mut Scope<'_>, mut task: FoldTask) {
        let short_tier = match task.migrations.is_empty() {
            true => Tier::Short,
            false if self.footprint.instance_bytes <= MAX_SMALL_INSTANCE_BYTES => Tier::Migration,
            false => Tier::Long,
        };
        let tier;
        (tier, task.budget_ns, task.gas_allowance) = match self.is_next_input_long {
            true => (Tier::Long, 0, u64::MAX),
            false => (short_tier, JOB_QUANTUM_NS, JOB_GAS_ALLOWANCE),
        };
        let copy_bytes = MIGRATION_COPY_COUNT * self.footprint.instance_bytes;
        let targets = task.migrations.iter().map(|(_, target)| target.get_initial_memory_bytes());
        let credit_bytes =
            JOB_GROWTH_BYTES + targets.max().map_or(0, |initial_bytes| initial_bytes + copy_bytes);
        let Some(request) = self.request_job(scope, tier, credit_bytes) else {
            return self.inputs.insert_run(task.run);
        };
        // The results and the snapshot so far must not wait for the job, which another can follow.
        self.flush_results(scope);
        self.advance_snapshot(scope);
        if let InstanceState::Present(mut instance) =
            std::mem::replace(&mut self.instance, InstanceState::Absent)
        {
            self.load.is_job_measured = task.migrations.is_empty();
            self.spawn_job(scope, request, task.run.get_end(), move || {
                instance.advance_capture_in_job();
                let cost = instance.run_task(&mut task)?;
                Ok((instance, cost, Some(task.run)))
            });
        }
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
            migrations: VecDeque::new(),
            limit,
            budget_ns: JOB_QUANTUM_NS,
            gas_allowance: JOB_GAS_ALLOWANCE,
        })
    }

    #[inline]
    fn record_inline_fold(
        &mut self,
        scope: &mut Scope<'_>,
        result: Result<FoldCost, RuntimeError>,
    ) {
        if let Ok(cost) = &result {
            self.inline_ns += cost.total_ns;
            scope.host.loop_time.charge_time(self.app, cost.total_ns);
            if cost.wasted_ns > 0 {
                scope.host.loop_time.charge_waste(scope.now, self.app, cost.wasted_ns);
            }
        }
        self.record_fold(scope, result, None);
    }

    /// `cpu_time` is that of a job that did nothing but fold.
    #[inline]
    pub(super) fn record_fold(
        &mut self,
        scope: &mut Scope<'_>,
        result: Result<FoldCost, RuntimeError>,
        cpu_time: Option<Duration>,
    ) {
        match result {
            Ok(cost) => {
                if let Some(missing) =
                    self.get_instance().and_then(|instance| instance.missing_table_data.take())
                {
                    self.wait_for_table(scope, *missing);
                }
                scope.host.input_count += cost.input_count;
                if cost.transaction_count > 1 || cost.total_ns >= JOB_OVERHEAD_NS {
                    self.snapshot.record_input_time(cost.total_ns / cost.transaction_count.max(1));
                }
                self.is_worth_job = cost.max_input_ns >= JOB_OVERHEAD_NS;
                self.record_usage(scope, &cost, cpu_time);
                if cost.wasted_ns > 0 {
                    (self.has_cheap_inputs, self.heavy_until) = (false, MonotonicTime(u64::MAX));
                } else if cost.max_input_ns / 1000 >= scope.host.config.heavy_input_us {
                    (self.has_cheap_inputs, self.heavy_until) = (false, scope.now + HEAVY_DURATION);
                } else if cost.transaction_count > 0
                    && !std::mem::replace(&mut self.has_cheap_inputs, true)
                {
                    self.heavy_until = self.heavy_until.min(scope.now + HEAVY_DURATION);
                }
            }
            Err(RuntimeError::TableUnavailable(missing)) => {
                self.discard_instance(scope);
                self.wait_for_table(scope, missing);
            }
            Err(error) => self.handle_runtime_error(scope, error),
        }
        self.account_bytes(scope);
    }

    #[cold]
    fn wait_for_table(&mut self, scope: &mut Scope<'_>, missing: MissingTableData) {
        metrics::counter!("tailfold_agent_table_waits_total").increment(1);
        scope.request_table_data(self.app, &missing);
        self.table_wait = Some(Box::new((missing, scope.now + TABLE_RETRY_INTERVAL)));
    }

    /// Omits replay, which a move causes and which would then cause the next move, migrations, and the
    /// input that initializes a guest.
    #[inline]
    fn record_usage(&mut self, scope: &mut Scope<'_>, cost: &FoldCost, cpu_time: Option<Duration>) {
        let cpu_ns = match (cpu_time, cost.transaction_count) {
            (Some(cpu_time), _) => cpu_time.as_nanos() as u64,
            (None, 0) => cost.total_ns,
            (None, count) => cost.total_ns.min(cost.max_input_ns * count),
        };
        scope.host.estimated_fold_time += Duration::from_nanos(cost.total_ns);
        if let InstanceState::Present(instance) = &self.instance
            && instance.get_offset() >= self.committed.offset.max(InputOffset(1)) + cost.input_count
        {
            scope.host.fold_time_meter.record_time(self.app, cpu_ns);
            let usage = FoldUsage { input_count: cost.input_count as u32, cpu_ns };
            scope.shard_load.record_usage(self.app, self.index, &mut self.load, usage);
        }
    }

    /// Returns the offsets of the live inputs for which this owner has sent no step.
    pub fn get_waiting_offsets(&self) -> Range<InputOffset> {
        let start = self.sent.max(self.committed).offset;
        start..if self.get_priority() == Priority::Live { self.input_tail } else { start }
    }

    pub fn get_instance_bytes(&self) -> usize {
        self.footprint.instance_bytes
    }
}
