//! The steps with large records that an agent has sent to one leader, and that have no verdict yet.
//!
//! All shards and applications share the agent's link, so these steps have a window for the whole agent.

use std::time::Duration;

use tailfold_flow_control::{RecordWindow, WindowCharge};
use tailfold_protocol::{MonotonicTime, WorkloadIndex, timer::FoldPoint};

/// Stands for the latency until a step has committed. The window uses the least of its shards' latencies.
const INITIAL_COMMIT_LATENCY: Duration = Duration::from_secs(1);

struct LargeStep {
    workload: WorkloadIndex,
    end: FoldPoint,
    sent_at: MonotonicTime,
    charge: WindowCharge,
}

#[derive(Default)]
pub struct LargeSteps {
    steps: Vec<LargeStep>,
    commit_latency: Option<Duration>,
}

impl LargeSteps {
    pub fn record_step(
        &mut self,
        now: MonotonicTime,
        window: &RecordWindow,
        (workload, end): (WorkloadIndex, FoldPoint),
        size_bytes: usize,
    ) {
        let commit_latency = self.commit_latency.unwrap_or(INITIAL_COMMIT_LATENCY);
        let charge = window.charge_command(now, size_bytes, commit_latency);
        self.steps.push(LargeStep { workload, end, sent_at: now, charge });
    }

    #[inline]
    pub fn record_commit(&mut self, now: MonotonicTime, workload: WorkloadIndex, end: FoldPoint) {
        for step in self.steps.extract_if(.., |step| step.workload == workload && step.end <= end) {
            self.commit_latency = Some(now.duration_since(step.sent_at));
            step.charge.record_commit(now);
        }
    }

    /// Frees the window of the steps of `workload`, which can have been refused or discarded.
    pub fn forget_steps(&mut self, workload: WorkloadIndex) {
        self.steps.retain(|step| step.workload != workload);
    }
}
