//! A workload's instance with its uncommitted results. It can move to another thread.

use std::{collections::VecDeque, time::Duration};

use tailfold_protocol::{
    InputOffset,
    deployment::Boundary,
    input_digest::InputDigest,
    live_query::{LiveQuery, QueryAnswer},
    records::InputRecord,
    timer::FoldPoint,
};
use tailfold_runtime::{
    CapturedSnapshot, MissingTableData, Program, ReplayCost, RuntimeError, Workload,
};

use crate::{
    StateObserver, StateOrigin, delta_queue::DeltaRun, inputs::InputRun,
    schedule::SnapshotSchedule, uncommitted_results::UncommittedResults,
};

/// The cost of a trap and its rollback, which gas does not include.
const REJECTION_NS: u64 = 20_000;

/// The gas that a guest uses in a microsecond, as in [`ReplayCost::estimate_duration`].
pub const GAS_PER_US: u64 = 5000;

/// A smaller state fits the caches, and its snapshots are frequent despite a wrong estimate.
const MIN_MEASURED_MEMORY_BYTES: usize = 1 << 20;
/// One in this many transactions outside a task is measured, because the clock is a system call.
const SAMPLE_INTERVAL: u32 = 64;

/// The least memory that a job scans for a capture.
const JOB_CAPTURE_BYTES: usize = 2 << 20;

pub fn estimate_gas_ns(gas: u64) -> u64 {
    gas / (GAS_PER_US / 1000)
}

pub struct WorkloadInstance {
    pub workload: Workload,
    pub results: UncommittedResults,
    pub schedule: SnapshotSchedule,
    /// Returns the calling thread's CPU time, which a pause or a wait for a core does not advance.
    pub read_cpu_time: Option<fn() -> Duration>,
    observer: Option<StateObserver>,
    pub is_capturing: bool,
    /// Carries a capture that a job completed to the event loop.
    pub completed_capture: Option<Box<CapturedSnapshot>>,
    /// Carries the answer of a query from its job to the event loop.
    pub query_result: Option<Box<(LiveQuery, QueryAnswer)>>,
    /// Why the last transaction did not happen.
    pub missing_table_data: Option<Box<MissingTableData>>,
}

/// A bounded amount of folding.
pub struct FoldTask {
    pub run: InputRun,
    /// The boundaries at the next input that the instance has not passed.
    pub migrations: VecDeque<(Boundary, Program)>,
    /// The task stops before the input at this offset, which is after the next input.
    pub limit: InputOffset,
    pub budget_ns: u64,
    /// The task stops before a transaction that needs more gas, unless that follows a migration.
    pub gas_allowance: u64,
}

/// Estimated fold time.
#[derive(Clone, Copy, Default)]
pub struct FoldCost {
    pub input_count: u64,
    /// The inputs and the timers.
    pub transaction_count: u64,
    pub total_ns: u64,
    pub max_input_ns: u64,
    /// The time of a last transaction that exhausted its allowance and was rolled back, or 0.
    pub wasted_ns: u64,
}

impl WorkloadInstance {
    pub fn new(mut workload: Workload, observer: Option<StateObserver>) -> Self {
        observer.inspect(|observe| observe(&mut workload, StateOrigin::Snapshot));
        let position = workload.get_position();
        let mut schedule = SnapshotSchedule::new(position.next_input_offset);
        if workload.is_tracking() {
            schedule.record_tracking(position.deployment);
        }
        Self {
            workload,
            results: UncommittedResults::new(position),
            schedule,
            read_cpu_time: None,
            observer,
            is_capturing: false,
            completed_capture: None,
            query_result: None,
            missing_table_data: None,
        }
    }

    /// Returns the offset of the next input.
    #[inline]
    pub fn get_offset(&self) -> InputOffset {
        self.get_point().offset
    }

    #[inline]
    pub fn get_point(&self) -> FoldPoint {
        self.workload.get_position().get_point()
    }

    /// Returns the clock if gas can underestimate the replay. A replay does not repeat the copies that
    /// a capture causes, so those must not make the next snapshot due.
    #[inline]
    fn select_cpu_clock(&self) -> Option<fn() -> Duration> {
        let is_large = self.workload.get_memory_bytes() >= MIN_MEASURED_MEMORY_BYTES;
        self.read_cpu_time.filter(|_| is_large && !self.is_capturing)
    }

    /// Runs the next timer that precedes `input`, or else `input`, within `gas_allowance`. After an
    /// error the instance must be discarded.
    #[inline]
    pub fn try_transaction(
        &mut self,
        input: &InputRecord<'_>,
        gas_allowance: u64,
    ) -> Result<FoldCost, RuntimeError> {
        // A hash cannot miss the expensive inputs of a periodic sequence.
        let is_sampled = |point: FoldPoint| {
            let seed = point.timer_count.into();
            xxhash_rust::xxh3::xxh3_64_with_seed(&point.offset.0.to_le_bytes(), seed)
                .is_multiple_of(SAMPLE_INTERVAL.into())
        };
        let clock = self.select_cpu_clock().filter(|_| is_sampled(self.get_point()));
        let sample = clock.map(|read_cpu_time| (read_cpu_time, read_cpu_time(), read_cpu_time()));
        let cost = self.run_transaction(input, gas_allowance)?;
        if let Some((read_cpu_time, previous_time, start)) = sample {
            let clock_overhead = start.saturating_sub(previous_time);
            let cpu_time = read_cpu_time().saturating_sub(start + clock_overhead);
            let estimated_ns = (cost.total_ns + cost.wasted_ns) * u64::from(SAMPLE_INTERVAL);
            self.schedule.record_cpu_time(cpu_time * SAMPLE_INTERVAL, estimated_ns);
        }
        Ok(cost)
    }

    #[inline]
    fn run_transaction(
        &mut self,
        input: &InputRecord<'_>,
        gas_allowance: u64,
    ) -> Result<FoldCost, RuntimeError> {
        let outputs = self.results.get_output_buffer();
        let previous_bytes = outputs.len();
        let outcome = match self.workload.try_transaction(input, 0, outputs, gas_allowance) {
            Ok(Some(outcome)) => outcome,
            Ok(None) => {
                let wasted_ns = estimate_gas_ns(gas_allowance) + REJECTION_NS;
                return Ok(FoldCost { wasted_ns, ..FoldCost::default() });
            }
            Err(RuntimeError::TableUnavailable(missing)) => {
                self.missing_table_data = Some(Box::new(missing));
                return Ok(FoldCost { total_ns: REJECTION_NS, ..FoldCost::default() });
            }
            Err(error) => return Err(error),
        };
        self.observer.inspect(|observe| observe(&mut self.workload, StateOrigin::Fold));
        let (effects, position) = (self.workload.take_effects(), self.workload.get_position());
        // An output is hashed and copied as an input is.
        let input_bytes =
            (input.data.len() + effects.len() + outputs.len() - previous_bytes) as u64;
        let timers = outcome.has_timer_changes.then(|| self.workload.get_timers().build_summary());
        self.results.record_effects(effects, timers);
        self.results.record_transaction(position, InputDigest::from_input(input));
        let cost = ReplayCost { input_count: 1, input_bytes, gas: outcome.gas_used };
        let fold_ns = cost.estimate_duration().as_nanos() as u64
            + u64::from(outcome.is_rejected) * REJECTION_NS;
        self.schedule.record_input(fold_ns);
        Ok(FoldCost {
            input_count: (position.timer_count == 0).into(),
            transaction_count: 1,
            total_ns: fold_ns,
            max_input_ns: fold_ns,
            wasted_ns: 0,
        })
    }

    /// Scans up to `budget_bytes` of memory for the capture in progress, if there is one.
    pub fn continue_capture(&mut self, budget_bytes: usize) {
        if let Some(captured) = self.workload.continue_snapshot(budget_bytes) {
            self.completed_capture = Some(Box::new(captured));
        }
    }

    /// Advances the capture in progress on a job's thread, before the job folds. It scans about one
    /// byte for each nanosecond of a long transaction.
    pub fn advance_capture_in_job(&mut self) {
        self.continue_capture(JOB_CAPTURE_BYTES.max(self.schedule.get_mean_fold_ns() as usize));
    }

    /// Advances to the end of `run`, which is committed. After an error the instance must be discarded.
    pub fn apply_deltas(&mut self, run: &DeltaRun) -> Result<(), RuntimeError> {
        run.apply_deltas(&mut self.workload)?;
        self.observer.inspect(|observe| observe(&mut self.workload, StateOrigin::Deltas));
        let position = self.workload.get_position();
        self.results = UncommittedResults::new(position);
        self.schedule.restart_interval(position.next_input_offset);
        self.schedule.record_tracking(position.deployment);
        Ok(())
    }

    /// Makes the next delta cover the attached ones, if another agent may have committed the
    /// transactions of one of them up to `committed`, so that its step was never stored.
    pub fn repeat_deltas(&mut self, committed: FoldPoint) {
        if self.results.list_deltas().next().is_some_and(|first| first.end.get_point() <= committed)
        {
            self.results.list_deltas().rev().for_each(|delta| self.workload.repeat_delta(&delta));
        }
    }

    /// Runs each migration together with the next transaction, so that the instance is never left
    /// between the two. The task's run must contain the next input.
    pub fn run_task(&mut self, task: &mut FoldTask) -> Result<FoldCost, RuntimeError> {
        assert!(self.get_offset() < task.limit, "the task ends at its start {}", task.limit);
        let mut cost = FoldCost::default();
        let measurement =
            self.select_cpu_clock().map(|read_cpu_time| (read_cpu_time, read_cpu_time()));
        while let Some(input) = task.run.seek_input(self.get_offset()) {
            let (mut gas_allowance, migration_count) = (task.gas_allowance, task.migrations.len());
            while let Some((boundary, program)) =
                task.migrations.pop_front_if(|(next, _)| self.workload.is_at_boundary(next, &input))
            {
                let copy_ns = self.workload.estimate_snapshot_duration().as_nanos() as u64;
                let previous_gas = self.workload.get_replay_cost().gas;
                self.results.record_migration(self.workload.migrate_to(&program)?);
                let gas = self.workload.get_replay_cost().gas - previous_gas;
                self.schedule.record_input(copy_ns + estimate_gas_ns(gas));
                cost.total_ns += copy_ns;
                self.workload.adopt_timers(boundary.starts_at, &input);
                gas_allowance = u64::MAX;
            }
            let added = self.run_transaction(&input, gas_allowance)?;
            let has_migrated = task.migrations.len() < migration_count;
            if let Some(missing) = self.missing_table_data.take_if(|_| has_migrated) {
                return Err(RuntimeError::TableUnavailable(*missing));
            }
            assert!(
                added.input_count == 0 || task.migrations.is_empty(),
                "input {} was folded before its migrations",
                input.offset
            );
            cost.input_count += added.input_count;
            cost.transaction_count += added.transaction_count;
            cost.total_ns += added.total_ns;
            cost.max_input_ns = cost.max_input_ns.max(added.total_ns);
            cost.wasted_ns = added.wasted_ns;
            if self.get_offset() >= task.limit
                || cost.total_ns >= task.budget_ns
                || added.transaction_count == 0
                || self.results.is_full()
            {
                break;
            }
        }
        if let Some((read_cpu_time, start)) = measurement {
            let cpu_time = read_cpu_time().saturating_sub(start);
            self.schedule.record_cpu_time(cpu_time, cost.total_ns + cost.wasted_ns);
        }
        // Frees a run that has no further input.
        task.run.seek_input(self.get_offset());
        Ok(cost)
    }
}
