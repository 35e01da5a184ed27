//! Replays a period of one workload on its own modules and on a candidate, side by side.
//!
//! The candidate starts from the real state at the start of the period, and keeps its own state
//! across the deployments within it. If it cannot import that state, it tries again after each of
//! them.

use std::collections::{BTreeMap, BTreeSet};

use tailfold_protocol::{
    InputOffset,
    effect::{InputCause, TimerId},
    fault::{FaultKind, SKIP_REASON},
    records::InputRecord,
};
use tailfold_runtime::{LossCheck, Program, RuntimeError, Workload};

use super::{DryRunReport, NewFault, OutputDifference, plan::Plan};
use crate::{
    AuditError, Payload,
    deferred_job::DeferredJob,
    history::WorkloadHistory,
    replay::{Replay, visit_inputs},
    span::Span,
};

/// The differences and the faults that one workload adds to a report.
const MAX_LISTED_COUNT: usize = 3;

enum Candidate {
    /// No state of the period has reached the candidate yet.
    Unmigrated,
    Running(Box<Replay>),
    /// It exceeded a limit, which can take seconds for each further input.
    Stopped,
}

pub struct Trial {
    key: String,
    baseline: Replay,
    program: Program,
    candidate: Candidate,
    /// The offsets at which the candidate can start, with the programs between that state and it.
    paths: BTreeMap<InputOffset, Vec<Program>>,
    report: DryRunReport,
    /// Whether a committed transaction of the period has exceeded the memory limit.
    has_full_baseline: bool,
}

impl Trial {
    /// Returns the steps that replay `history.range`.
    pub async fn prepare_replay(
        plan: &Plan,
        history: &WorkloadHistory,
    ) -> Result<DeferredJob<Self>, AuditError> {
        let range = history.range.clone();
        let upgrades = history.boundaries.iter().map(|boundary| boundary.input_offset);
        let offsets = upgrades.chain([range.start]).filter(|offset| range.contains(offset));
        let mut paths = BTreeMap::new();
        for offset in BTreeSet::from_iter(offsets) {
            paths.insert(offset, plan.load_path(history, offset).await?);
        }
        let (key, program) = (history.source.key.clone(), plan.candidate.clone());
        let job = history.prepare_replay().await?.add_step(move |baseline| {
            let (candidate, report) = (Candidate::Unmigrated, DryRunReport::default());
            Ok(Self { key, baseline, program, candidate, paths, report, has_full_baseline: false })
        });
        let reader = history.create_reader(range, false);
        let committed = history.committed;
        let job = job.add_spans(&history.auditor, reader, Self::fold_span).await?;
        Ok(job.add_step(move |trial| {
            trial.baseline.check_committed_position(&committed).map(|()| trial)
        }))
    }

    /// Returns the real state at the end of the period, and the findings about its inputs.
    pub fn finish_replay(mut self) -> (Replay, DryRunReport) {
        // A state that fills the memory reaches the limit at another input in each module.
        if self.has_full_baseline {
            self.report.new_faults.retain(|fault| !is_memory_fault(&fault.reason));
        }
        (self.baseline, self.report)
    }

    fn fold_span(&mut self, span: &Span) -> Result<(), AuditError> {
        visit_inputs(span, |input, committed| {
            self.baseline.run_migrations(input)?;
            if matches!(self.candidate, Candidate::Unmigrated)
                && let Some(path) = self.paths.remove(&input.offset)
            {
                // Timers can precede the migration, after which `path` starts.
                let next = self.baseline.migrations.front();
                if next.is_some_and(|next| next.boundary.input_offset == input.offset) {
                    self.paths.entry(input.offset + 1).or_insert(path);
                } else {
                    self.start_candidate(&path)?;
                }
                if let Candidate::Running(candidate) = &mut self.candidate {
                    candidate.workload.adopt_timers(None, input);
                }
            }
            self.baseline.apply_input(input, committed)?;
            self.has_full_baseline |=
                self.baseline.list_rejections().any(|(_, reason)| is_memory_fault(reason));
            self.compare_input(input).map(|()| true)
        })
    }

    /// A deployment migrates only the latest state, so a failure or a loss here is no finding.
    fn start_candidate(&mut self, path: &[Program]) -> Result<(), RuntimeError> {
        let mut state: Option<Workload> = None;
        let mut has_migrated = false;
        for program in path.iter().chain([&self.program]) {
            let source = state.as_mut().unwrap_or(&mut self.baseline.workload);
            let result = source.migrate_copy(program, LossCheck::Skip)?;
            has_migrated = result.is_ok();
            if let Ok((migrated, _)) = result {
                state = Some(migrated);
            }
        }
        if let Some(workload) = state.filter(|_| has_migrated) {
            self.candidate = Candidate::Running(Replay::new(workload, Default::default()).into());
        }
        Ok(())
    }

    fn compare_input(&mut self, input: &InputRecord<'_>) -> Result<(), AuditError> {
        let Self { key, baseline, report, .. } = self;
        let candidate = match &mut self.candidate {
            Candidate::Running(candidate) => candidate,
            Candidate::Unmigrated => {
                report.omitted_inputs.unmigrated_count += 1;
                return Ok(());
            }
            Candidate::Stopped => {
                report.omitted_inputs.after_limit_count += 1;
                return Ok(());
            }
        };
        candidate.apply_input(input, None)?;
        report.input_count += 1;
        if candidate.has_same_outputs(baseline) {
            return Ok(());
        }
        report.differing_input_count += 1;
        if report.differences.len() < MAX_LISTED_COUNT {
            report.differences.push(OutputDifference {
                key: key.clone(),
                offset: input.offset,
                input: Payload(input.data.to_vec()),
                committed: baseline.list_outputs(),
                candidate: candidate.list_outputs(),
                committed_effects: baseline.list_effects(),
                candidate_effects: candidate.list_effects(),
            });
        }
        let Some((timer_id, kind, reason)) = find_new_fault(baseline, candidate, input) else {
            return Ok(());
        };
        if report.new_faults.len() < MAX_LISTED_COUNT {
            // The detail is that of the last transaction.
            let detail = candidate.workload.get_fault_detail().filter(|_| timer_id.is_none());
            report.new_faults.push(NewFault {
                key: key.clone(),
                offset: Some(input.offset),
                timer_id,
                reason: detail.unwrap_or(reason).to_owned(),
            });
        }
        if matches!(kind, FaultKind::Limit | FaultKind::Table) {
            self.candidate = Candidate::Stopped;
        }
        Ok(())
    }
}

/// Includes the skip of a transaction that exceeded the memory limit.
fn is_memory_fault(reason: &str) -> bool {
    let skipped = reason.strip_prefix(SKIP_REASON).and_then(|rest| rest.strip_prefix(": "));
    skipped.unwrap_or(reason).starts_with("memory limit exceeded")
}

/// Returns the first fault of `candidate` in `input` or in a timer before it that `baseline` does
/// not have. A trap or an exceeded limit is also new where `baseline` rejected deliberately.
fn find_new_fault<'a>(
    baseline: &Replay,
    candidate: &'a Replay,
    input: &InputRecord<'_>,
) -> Option<(Option<TimerId>, FaultKind, &'a str)> {
    let is_trap = |kind| {
        matches!(kind, FaultKind::Limit | FaultKind::Trap | FaultKind::Panic | FaultKind::Table)
    };
    // Under the rules of format version 2, a timer's rejection is that of its input.
    let named_timer = match input.cause.decode() {
        Ok(Some(InputCause::Timer { timer_id, .. })) => Some(timer_id),
        _ => None,
    };
    let committed: BTreeMap<_, _> = (baseline.list_rejections())
        .map(|(timer_id, reason)| (timer_id.or(named_timer), FaultKind::from_reason(reason)))
        .collect();
    candidate.list_rejections().find_map(|(timer_id, reason)| {
        let kind = FaultKind::from_reason(reason)?;
        let is_new = (committed.get(&timer_id.or(named_timer)))
            .is_none_or(|committed| is_trap(kind) && !committed.is_some_and(is_trap));
        is_new.then_some((timer_id, kind, reason))
    })
}
