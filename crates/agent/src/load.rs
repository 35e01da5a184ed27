//! The fold time of each workload, for a shard's load reports.

use tailfold_protocol::WorkloadIndex;

/// The fold time in one period from which a workload can be in a load report.
const HOT_LOAD_NS: u64 = 10_000_000;

/// One workload's estimated fold time in the shard's period `period_number`.
#[derive(Default)]
pub struct WorkloadLoad {
    period_number: u32,
    fold_ns: u64,
}

impl WorkloadLoad {
    pub fn get_fold_ns(&self) -> u64 {
        self.fold_ns
    }
}

/// The workloads whose fold time in the current period is high enough for a load report.
#[derive(Default)]
pub struct HotWorkloads {
    period_number: u32,
    indexes: Vec<WorkloadIndex>,
}

impl HotWorkloads {
    /// Adds `duration_ns` to `load`, which is that of the workload `index`.
    #[inline]
    pub fn record_fold(&mut self, index: WorkloadIndex, load: &mut WorkloadLoad, duration_ns: u64) {
        if load.period_number != self.period_number {
            *load = WorkloadLoad { period_number: self.period_number, fold_ns: 0 };
        }
        if (load.fold_ns..load.fold_ns + duration_ns).contains(&HOT_LOAD_NS) {
            self.indexes.push(index);
        }
        load.fold_ns += duration_ns;
    }

    /// Starts the next period, and returns the hot workloads of the one that has ended.
    pub fn end_period(&mut self) -> impl Iterator<Item = WorkloadIndex> {
        self.period_number += 1;
        self.indexes.drain(..)
    }
}
