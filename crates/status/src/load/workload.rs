//! Where one workload's time goes, and whether a core is too little for it.

use std::time::Duration;

use serde::Serialize;
use tailfold_protocol::{
    NodeId,
    shard::{
        WorkloadInfo,
        usage::{BusyWorkload, WorkloadCost},
    },
};
use utoipa::ToSchema;

use super::compute_rate;
use crate::{Problem, waits::find_input_wait};

/// A shorter wait is no evidence, because its measurement has about this resolution.
const MIN_DIAGNOSED_WAIT: Duration = Duration::from_secs(1);
/// The agent's own work and its other workloads take the rest of a core.
const MAX_WORKLOAD_CORES: f64 = 0.8;

/// One workload's recent load. An input's time until its outputs commit is the sum of the three
/// times.
#[derive(Debug, Serialize, ToSchema)]
pub struct CostReport {
    pub inputs_per_s: f64,
    pub cpu_cores: f64,
    /// The estimated size of its instance. Null if it uses too little CPU time to be measured.
    pub memory_bytes: Option<u64>,
    /// For earlier inputs, for a core, for a restore and on the network.
    pub waiting_us: u64,
    /// The CPU time of an input, or the application's mean if the workload is not measured.
    pub folding_us: u64,
    /// From the arrival of the outputs at the leader until a majority has them on disk.
    pub committing_us: u64,
    /// Present if its inputs wait because one core is too little for them.
    pub advice: Option<Problem>,
}

/// One of the workloads with the most CPU time.
#[derive(Debug, Serialize, ToSchema)]
pub struct BusyWorkloadReport {
    pub app: String,
    pub key: String,
    #[schema(value_type = Option<String>)]
    pub owner: Option<NodeId>,
    pub waiting_input_count: u64,
    #[serde(flatten)]
    pub cost: CostReport,
}

impl BusyWorkloadReport {
    pub(super) fn new(app: &str, workload: &BusyWorkload) -> Self {
        let BusyWorkload { ref key, owner, waiting_input_count, wait, ref cost, .. } = *workload;
        let cost = CostReport::new((app, key), cost, waiting_input_count, wait);
        Self { app: app.to_owned(), key: key.clone(), owner, waiting_input_count, cost }
    }
}

impl CostReport {
    /// `wait` is the age of the oldest of the `waiting_count` unprocessed inputs.
    fn new(
        (app, key): (&str, &str),
        cost: &WorkloadCost,
        waiting_count: u64,
        wait: Duration,
    ) -> Self {
        let WorkloadCost { window, work, input_time, memory_bytes, latency, commit_time } = *cost;
        let is_behind = wait >= MIN_DIAGNOSED_WAIT;
        let latency = if is_behind { wait } else { latency };
        let cpu_cores = compute_rate(work.cpu_ns, window) / 1e9;
        // The waiting inputs arrived during `wait`. Backpressure can hold that rate at the folded one.
        let needed_cores =
            (compute_rate(waiting_count, wait) * input_time.as_secs_f64()).max(cpu_cores);
        let is_too_costly = is_behind && work.input_count > 0 && needed_cores >= MAX_WORKLOAD_CORES;
        let advice = is_too_costly.then(|| {
            Problem::new(
                format!(
                    "The inputs of {app} {key:?} need {needed_cores:.1} cores, at {input_time:.1?} each, and are {} s behind.",
                    wait.as_secs()
                ),
                "A workload runs on one core, so more agents do not help. Unless this is a short burst, \
                 the key must be split into several, or the guest made cheaper.",
            )
        });
        Self {
            inputs_per_s: compute_rate(work.input_count, window),
            cpu_cores,
            memory_bytes,
            waiting_us: latency.saturating_sub(input_time + commit_time).as_micros() as u64,
            folding_us: input_time.as_micros() as u64,
            committing_us: commit_time.as_micros() as u64,
            advice,
        }
    }

    pub(crate) fn from_info(app: &str, info: &WorkloadInfo) -> Option<Self> {
        let waiting_count = info.input_tail.0 - info.position.next_input_offset.0;
        let wait = find_input_wait(info).map(|wait| wait.duration).unwrap_or_default();
        Some(Self::new((app, &info.key), info.cost.as_ref()?, waiting_count, wait))
    }
}

/// Returns a problem if the workload is behind because one core is too little for it.
pub(crate) fn diagnose_cost(app: &str, info: &WorkloadInfo) -> Option<Problem> {
    CostReport::from_info(app, info)?.advice
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::shard::usage::Work;

    use super::*;

    fn create_report(
        input_ms: u64,
        folded_count: u64,
        waiting_count: u64,
        wait_s: u64,
    ) -> CostReport {
        let cost = WorkloadCost {
            window: Duration::from_secs(10),
            work: Work { input_count: folded_count, cpu_ns: folded_count * input_ms * 1_000_000 },
            input_time: Duration::from_millis(input_ms),
            memory_bytes: None,
            latency: Duration::from_millis(10),
            commit_time: Duration::from_millis(2),
        };
        CostReport::new(("app", "key"), &cost, waiting_count, Duration::from_secs(wait_s))
    }

    #[test]
    fn splits_the_latency() {
        let report = create_report(1, 100, 0, 0);
        assert_eq!(
            [report.waiting_us, report.folding_us, report.committing_us],
            [7000, 1000, 2000]
        );
        assert_eq!(create_report(1, 100, 5, 3).waiting_us, 2_997_000);
    }

    #[test]
    fn blames_only_a_workload_that_needs_a_core() {
        let advice = create_report(1, 5000, 40_000, 20).advice.unwrap();
        assert!(advice.cause.contains("need 2.0 cores, at 1.0ms each"), "{advice:?}");
        assert!(create_report(3000, 3, 1, 2).advice.is_some());
        // The first waits for an overloaded agent, and the second keeps up.
        assert_eq!(create_report(1, 1000, 4000, 20).advice, None);
        assert_eq!(create_report(1, 9000, 50, 0).advice, None);
    }
}
