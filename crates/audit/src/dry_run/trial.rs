//! Runs one workload on its own module and on a candidate, side by side. Performs no I/O.

use tailfold_protocol::records::InputRecord;
use tailfold_runtime::{Program, QueryError};

use super::{
    ChangedValue, DryRunReport, FailedMigration, NewFault, OutputDifference,
    comparison::list_losses,
};
use crate::{
    AuditError, Output, Payload,
    replay::{Replay, get_failure, visit_inputs},
    span::Span,
};

const MAX_DIFFERENCES_PER_WORKLOAD: usize = 3;

pub struct Trial {
    key: String,
    baseline: Replay,
    program: Program,
    /// Absent before the first input, and after a failed migration or a new fault.
    candidate: Option<Replay>,
    has_started: bool,
    /// Whether the report counts and lists the outputs that differ.
    is_sampled: bool,
    report: DryRunReport,
}

impl Trial {
    pub fn new(key: String, baseline: Replay, program: Program, is_sampled: bool) -> Self {
        let report = DryRunReport {
            compared_workload_count: 1,
            workload_count: is_sampled.into(),
            ..DryRunReport::default()
        };
        Self { key, baseline, program, candidate: None, has_started: false, is_sampled, report }
    }

    pub fn get_baseline(&self) -> &Replay {
        &self.baseline
    }

    pub fn fold_span(&mut self, span: &Span) -> Result<(), AuditError> {
        if !std::mem::replace(&mut self.has_started, true) {
            self.baseline.run_migrations()?;
            let mut workload = self.baseline.workload.try_clone()?;
            // A deployment migrates only the latest state, so a failure here is no finding.
            let is_migrated = get_failure(workload.migrate_to(&self.program)?).is_none();
            self.candidate = is_migrated.then(|| Replay::new(workload, Default::default()));
        }
        visit_inputs(span, |input, committed| {
            let outcome = self.baseline.apply_input(input, committed)?;
            self.compare_input(input, outcome.is_rejected).map(|()| true)
        })
    }

    fn compare_input(
        &mut self,
        input: &InputRecord<'_>,
        was_rejected: bool,
    ) -> Result<(), AuditError> {
        let Self { key, baseline, candidate: Some(candidate), report, .. } = self else {
            return Ok(());
        };
        let is_rejected = candidate.apply_input(input, None)?.is_rejected;
        report.input_count += u64::from(self.is_sampled);
        if self.is_sampled && !candidate.has_same_outputs(baseline) {
            report.differing_input_count += 1;
            if report.differences.len() < MAX_DIFFERENCES_PER_WORKLOAD {
                report.differences.push(OutputDifference {
                    key: key.clone(),
                    offset: input.offset,
                    input: Payload(input.data.to_vec()),
                    committed: baseline.list_outputs(),
                    candidate: candidate.list_outputs(),
                });
            }
        }
        if is_rejected
            && !was_rejected
            && let Some(Output::Rejected { reason }) = candidate.list_outputs().pop()
            && is_fault(&reason)
        {
            let reason = candidate.workload.get_fault_detail().map_or(reason, String::from);
            report.add_fault(NewFault { key: key.clone(), offset: Some(input.offset), reason });
            self.candidate = None;
        }
        Ok(())
    }

    /// Migrates the latest state through `pending` and then to the candidate.
    pub fn compare_states(self, pending: &[Program]) -> Result<DryRunReport, AuditError> {
        let Self { key, baseline, program, mut report, candidate, .. } = self;
        drop(candidate);
        let mut before = baseline.workload;
        for program in pending {
            before.migrate_to(program)?;
        }
        let mut after = before.try_clone()?;
        if let Some(mut reason) = get_failure(after.migrate_to(&program)?) {
            if let Some(detail) = after.get_fault_detail() {
                reason = format!("import_state failed: {detail}");
            }
            report.failed_migration_count = 1;
            report.failed_migrations.push(FailedMigration { key, reason });
            return Ok(report);
        }
        let states = match (before.run_query(&[]), after.run_query(&[])) {
            (Ok(before), Ok(after)) => Some((before, after)),
            (Err(QueryError::Runtime(error)), _) | (_, Err(QueryError::Runtime(error))) => {
                return Err(error.into());
            }
            (Ok(_), Err(QueryError::Failed { reason })) if is_fault(&reason) => {
                report.add_fault(NewFault { key, offset: None, reason });
                return Ok(report);
            }
            _ => None,
        };
        // A `query` that needs an argument shows nothing without one.
        let states = match states.filter(|(before, _)| !super::comparison::is_empty_value(before)) {
            None => before.export_state()?.zip(after.export_state()?),
            states => states,
        };
        for change in states.iter().flat_map(|(before, after)| list_losses(before, after)) {
            report.changed_workload_count = 1;
            report.changed_values.push(ChangedValue { key: key.clone(), change });
        }
        Ok(report)
    }
}

fn is_fault(reason: &str) -> bool {
    reason.starts_with("trap: ")
        || reason.starts_with("panicked")
        || reason.contains(" limit exceeded: limit")
}
