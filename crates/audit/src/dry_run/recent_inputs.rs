//! Folds a workload's recent inputs on a candidate, and keeps the first few differences.

use tailfold_protocol::shard::WorkloadInfo;

use super::{DryRunReport, NewFault};
use crate::{
    AuditError, CandidateFault,
    deferred_job::DeferredJob,
    history::WorkloadHistory,
    replay::Replay,
    span::Span,
    trial::{Plan, Trial, TrialCounts, TrialSetup, is_memory_fault},
};

/// The differences and the faults that one workload adds to a report.
const MAX_LISTED_COUNT: usize = 3;

/// Returns the steps that replay `history.range`. They yield the real state at its end, and the
/// findings about its inputs.
pub async fn prepare_trial(
    plan: &Plan,
    history: &WorkloadHistory,
    info: &WorkloadInfo,
) -> Result<DeferredJob<(Replay, DryRunReport)>, AuditError> {
    let setup = TrialSetup::load(plan, history, info).await?;
    let job = (history.prepare_replay().await?)
        .add_step(|baseline| Ok((Trial::new(setup, baseline), DryRunReport::default())));
    let (reader, committed) =
        (history.create_reader(history.range.clone(), false), history.committed);
    let job = job.add_spans(&history.auditor, reader, fold_span).await?;
    Ok(job.add_step(move |(trial, mut report)| {
        let TrialCounts { compared_count, unmigrated_count, after_limit_count } = trial.counts;
        report.input_count = compared_count;
        report.omitted_inputs.unmigrated_count = unmigrated_count;
        report.omitted_inputs.after_limit_count = after_limit_count;
        // A state that fills the memory reaches the limit at another input in each module.
        if trial.has_full_baseline {
            report.new_faults.retain(|fault| !is_memory_fault(&fault.reason));
        }
        let baseline = trial.into_baseline();
        baseline.check_committed_position(&committed).map(|()| (baseline, report))
    }))
}

fn fold_span((trial, report): &mut (Trial, DryRunReport), span: &Span) -> Result<(), AuditError> {
    let result = trial.fold_span(span, |difference| {
        report.differing_input_count += 1;
        if let Some(CandidateFault { timer_id, reason, .. }) = difference.new_fault.clone()
            && report.new_faults.len() < MAX_LISTED_COUNT
        {
            let (key, offset) = (difference.key.clone(), Some(difference.offset));
            report.new_faults.push(NewFault { key, offset, timer_id, reason });
        }
        if report.differences.len() < MAX_LISTED_COUNT {
            report.differences.push(difference);
        }
        true
    });
    result.map(drop)
}
