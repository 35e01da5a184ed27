//! A workload's instance with its uncommitted results. It can move to another thread.

use tailfold_protocol::{
    InputOffset,
    input_digest::InputDigest,
    live_query::{LiveQuery, QueryAnswer},
    records::InputRecord,
};
use tailfold_runtime::{Program, ReplayCost, RuntimeError, Workload};

use crate::{inputs::InputRun, journal::Journal, schedule::SnapshotSchedule};

/// A workload stops folding while its journal is larger.
pub const MAX_JOURNAL_BYTES: usize = 4 << 20;
/// The cost of a trap and its rollback, which gas does not include.
const REJECTION_NS: u64 = 20_000;

pub struct WorkloadInstance {
    pub workload: Workload,
    pub journal: Journal,
    pub schedule: SnapshotSchedule,
    pub is_capturing: bool,
    /// Carries the answer of a query from its job to the event loop.
    pub query_result: Option<Box<(LiveQuery, QueryAnswer)>>,
}

/// A bounded amount of folding.
pub struct FoldTask {
    pub run: InputRun,
    /// The boundaries that precede the next input.
    pub migrations: Vec<Program>,
    /// The task stops before the input at this offset, which is after the next input.
    pub limit: InputOffset,
    pub budget_ns: u64,
    /// The task stops after an input that takes longer.
    pub max_input_ns: u64,
}

/// Estimated fold time.
#[derive(Clone, Copy, Default)]
pub struct FoldCost {
    pub input_count: u64,
    pub total_ns: u64,
    pub max_input_ns: u64,
}

impl WorkloadInstance {
    pub fn new(workload: Workload) -> Self {
        let position = workload.get_position();
        let schedule = SnapshotSchedule::new(position.next_input_offset);
        Self {
            workload,
            journal: Journal::new(position),
            schedule,
            is_capturing: false,
            query_result: None,
        }
    }

    /// Returns the offset of the next input.
    #[inline]
    pub fn get_offset(&self) -> InputOffset {
        self.journal.get_end()
    }

    /// Folds the next input. After an error the instance must be discarded.
    #[inline]
    pub fn apply_input(&mut self, input: &InputRecord<'_>) -> Result<FoldCost, RuntimeError> {
        let outcome = self.workload.apply_input(input, 0, self.journal.get_output_buffer())?;
        self.journal.record_input(self.workload.get_position(), InputDigest::from_input(input));
        let cost = ReplayCost {
            input_count: 1,
            input_bytes: input.data.len() as u64,
            gas: outcome.gas_used,
        };
        let fold_ns = cost.estimate_duration().as_nanos() as u64
            + u64::from(outcome.is_rejected) * REJECTION_NS;
        self.schedule.record_input(fold_ns);
        Ok(FoldCost { input_count: 1, total_ns: fold_ns, max_input_ns: fold_ns })
    }

    /// Runs the task's migrations and at least one input, so that the instance is never left
    /// between the two. The task's run must contain the next input.
    pub fn run_task(&mut self, task: &mut FoldTask) -> Result<FoldCost, RuntimeError> {
        let mut cost = FoldCost::default();
        for program in &task.migrations {
            cost.total_ns += self.workload.estimate_snapshot_duration().as_nanos() as u64;
            self.journal.record_migration(self.workload.migrate_to(program)?);
        }
        while let Some(input) = task.run.take_input(self.get_offset()) {
            let input_ns = self.apply_input(&input)?.total_ns;
            cost.input_count += 1;
            cost.total_ns += input_ns;
            cost.max_input_ns = cost.max_input_ns.max(input_ns);
            if self.get_offset() >= task.limit
                || cost.total_ns >= task.budget_ns
                || input_ns > task.max_input_ns
                || self.journal.get_size_bytes() >= MAX_JOURNAL_BYTES
            {
                break;
            }
        }
        Ok(cost)
    }
}
