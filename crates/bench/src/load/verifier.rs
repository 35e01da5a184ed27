//! The checkers of all workloads and the statistics of a run, shared by its tasks.
//!
//! Each workload has its own lock, and a task merges its findings once for each batch.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Context;
use parking_lot::{Mutex, MutexGuard};
use tailfold_protocol::{
    InputOffset, Timestamp,
    records::{InputRecord, KeyedOutputBatch},
};

use super::{
    checker::{Completion, Findings, SendTimes, WorkloadChecker},
    profile::WorkloadSpec,
    random::report::AppStatistics,
    statistics::Statistics,
};
use crate::violation::{Promise, Violations};

/// An input that the client has accepted.
#[derive(Clone, Copy)]
pub struct SentInput {
    pub rank: u32,
    pub scheduled_us: u64,
}

/// The merged findings of all checkers.
#[derive(Default)]
pub struct Totals {
    pub statistics: Statistics,
    /// Empty except during and after the measured time of the random profile.
    pub app_statistics: Vec<AppStatistics>,
    pub violations: Violations,
    pub checked_output_count: u64,
}

/// Routes acknowledgements and outputs to the checker of their workload.
pub struct Verifier {
    pub key_prefix: String,
    pub workloads: Vec<WorkloadSpec>,
    /// The workload of `--oversized-key-cores`, which is the last one.
    pub oversized_rank: Option<u32>,
    pub totals: Mutex<Totals>,
    checkers: Vec<Mutex<WorkloadChecker>>,
    /// Inputs that were sent, and their timers and messages, that are not yet resolved.
    outstanding_count: AtomicU64,
}

impl Verifier {
    pub fn new(
        key_prefix: String,
        mut workloads: Vec<WorkloadSpec>,
        oversized_workload: Option<WorkloadSpec>,
    ) -> Self {
        let oversized_rank = oversized_workload.is_some().then_some(workloads.len() as u32);
        workloads.extend(oversized_workload);
        let create_checker = |(rank, workload): (u32, &WorkloadSpec)| {
            let fold = workload.traffic.guest.create_reference_fold();
            let mut checker = WorkloadChecker::new(workload.key.clone(), rank, fold);
            if workload.has_effect_inputs {
                checker.enable_effects();
            }
            Mutex::new(checker)
        };
        let checkers = (0..).zip(&workloads).map(create_checker).collect();
        Self {
            key_prefix,
            workloads,
            oversized_rank,
            totals: Mutex::default(),
            checkers,
            outstanding_count: 0.into(),
        }
    }

    pub fn list_timed_workloads(&self) -> &[WorkloadSpec] {
        &self.workloads[..self.workloads.len() - usize::from(self.oversized_rank.is_some())]
    }

    pub(super) fn lock_checker(&self, rank: usize) -> MutexGuard<'_, WorkloadChecker> {
        self.checkers[rank].lock()
    }

    /// Returns the popularity rank that `key` encodes, before any suffix of `--hot-shard-share`.
    pub fn find_rank(&self, key: &str) -> anyhow::Result<usize> {
        let rank = key
            .strip_prefix(&self.key_prefix)
            .and_then(|rest| rest.split('.').next()?.parse().ok());
        rank.filter(|rank| *rank < self.checkers.len())
            .with_context(|| format!("the cluster returned key={key:?}, which this run never used"))
    }

    pub fn get_outstanding_count(&self) -> u64 {
        self.outstanding_count.load(Ordering::Relaxed)
    }

    pub fn add_outstanding_inputs(&self, input_count: usize) {
        self.outstanding_count.fetch_add(input_count as u64, Ordering::Relaxed);
    }

    /// Folds an input. Its data is generated again, so inputs in flight cost no memory here.
    #[inline]
    pub(super) fn record_acknowledgement(
        &self,
        input: SentInput,
        sent_us: u64,
        (mut offset, timestamp): (InputOffset, Timestamp),
        buffer: &mut Vec<u8>,
        findings: &mut Findings,
    ) {
        let rank = input.rank as usize;
        let WorkloadSpec { traffic, has_effect_inputs, .. } = &self.workloads[rank];
        if *has_effect_inputs {
            offset = InputOffset(self.lock_checker(rank).acknowledged_inputs.length);
        }
        traffic.generate_input(offset.0, buffer);
        traffic.visit_effects(offset.0, |rank, effect| {
            self.add_outstanding_inputs(1);
            self.lock_checker(rank as usize).record_effect_cause(effect, findings);
        });
        let times = SendTimes { scheduled_us: input.scheduled_us, sent_us };
        let record = InputRecord { offset, timestamp, data: buffer, cause: Default::default() };
        self.lock_checker(rank).record_input(&record, times, findings);
    }

    pub(super) fn record_outputs(
        &self,
        outputs: &KeyedOutputBatch,
        received_us: u64,
        findings: &mut Findings,
    ) -> anyhow::Result<()> {
        for output in outputs.iter() {
            let output = output?;
            self.lock_checker(self.find_rank(output.key)?).record_output(
                &output,
                received_us,
                findings,
            );
        }
        self.merge_findings(findings);
        Ok(())
    }

    /// Adds `findings` to the totals and clears it.
    pub(super) fn merge_findings(&self, findings: &mut Findings) {
        if findings.resolved_input_count + findings.checked_output_count + findings.violations.count
            == 0
            && findings.effect_outputs.is_empty()
        {
            return;
        }
        let mut totals = self.totals.lock();
        let is_untimed = |completion: &mut Completion| Some(completion.rank) == self.oversized_rank;
        for completion in findings.completions.extract_if(.., is_untimed) {
            totals.statistics.record_untimed_completion(completion.received_us);
        }
        totals.statistics.record_completions(&findings.completions);
        if !totals.app_statistics.is_empty() {
            let get_app_index = |rank: u32| self.workloads[rank as usize].app_index;
            for completion in &findings.completions {
                totals.app_statistics[get_app_index(completion.rank)].record_completion(completion);
            }
            for &(rank, effect, due_us) in &findings.effect_outputs {
                totals.app_statistics[get_app_index(rank)].record_effect(effect, due_us);
            }
        }
        findings.completions.clear();
        findings.effect_outputs.clear();
        totals.violations.merge(std::mem::take(&mut findings.violations));
        totals.checked_output_count += std::mem::take(&mut findings.checked_output_count);
        self.outstanding_count
            .fetch_sub(std::mem::take(&mut findings.resolved_input_count), Ordering::Relaxed);
    }

    pub fn report_violation(&self, rank: usize, promise: Promise, description: String) {
        let mut findings = Findings::default();
        self.lock_checker(rank).report_violation(promise, description, &mut findings);
        self.merge_findings(&mut findings);
    }

    pub fn record_open_stalls(&self, now_us: u64) {
        for checker in &self.checkers[..self.list_timed_workloads().len()] {
            let start_us = checker.lock().get_stall_start_us();
            if let Some(start_us) = start_us {
                self.totals.lock().statistics.record_open_stall(start_us, now_us);
            }
        }
    }

    /// Reports each workload with missing or excess outputs.
    pub fn check_end(&self) {
        let mut findings = Findings::default();
        self.checkers.iter().for_each(|checker| checker.lock().check_end(&mut findings));
        self.merge_findings(&mut findings);
    }
}
