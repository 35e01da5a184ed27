//! Runs one workload on its own module and on a candidate, side by side. Performs no I/O.

use tailfold_protocol::{fault::FaultKind, records::InputRecord};
use tailfold_runtime::{Program, QueryError, RuntimeError, Workload};

use super::{
    ChangedValue, DryRunReport, FailedMigration, NewFault, OutputDifference,
    comparison::{is_empty_value, list_losses},
};
use crate::{
    AuditError, Output, Payload,
    replay::{Replay, visit_inputs},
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
            // A deployment migrates only the latest state, so a failure here is no finding.
            let workload = self.baseline.workload.migrate_copy(&self.program)?.ok();
            self.candidate = workload.map(|workload| Replay::new(workload, Default::default()));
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
                    committed_effects: baseline.list_effects(),
                    candidate_effects: candidate.list_effects(),
                });
            }
        }
        if is_rejected
            && !was_rejected
            && let Some(Output::Rejected { reason }) = candidate.list_outputs().pop()
            && FaultKind::from_reason(&reason).is_some()
        {
            // A state that fills the memory reaches the limit at another input in each module.
            let limit_bytes = self.program.get_deployment().limits.memory_bytes;
            let was_nearly_full = 2 * baseline.workload.get_memory_bytes() as u64 > limit_bytes;
            if !(was_nearly_full && reason.starts_with("memory limit")) {
                let reason = candidate.workload.get_fault_detail().map_or(reason, String::from);
                report.add_fault(NewFault { key: key.clone(), offset: Some(input.offset), reason });
            }
            self.candidate = None;
        }
        Ok(())
    }

    /// Migrates the latest state through `pending` and then to the candidate.
    pub fn compare_states(self, pending: &[Program]) -> Result<DryRunReport, AuditError> {
        let Self { key, baseline, program, mut report, candidate, .. } = self;
        candidate.map(|candidate| candidate.workload.recycle_instance()).transpose()?;
        let mut before = baseline.workload;
        for program in pending {
            if let Ok(migrated) = before.migrate_copy(program)? {
                std::mem::replace(&mut before, migrated).recycle_instance()?;
            }
        }
        let migrated = match before.get_timers().get_count() {
            count @ 1.. if !program.has_timer_handler() => Err(format!(
                "{count} timers are pending, and the new module does not export `handle_timer`"
            )),
            _ => before.migrate_copy(&program)?,
        };
        match migrated {
            Ok(mut after) => {
                report_losses(key, &mut before, &mut after, &mut report)?;
                after.recycle_instance()?;
            }
            Err(reason) => {
                let detail = before.get_fault_detail();
                let reason =
                    detail.map_or(reason, |detail| format!("import_state failed: {detail}"));
                report.failed_migration_count = 1;
                report.failed_migrations.push(FailedMigration { key, reason });
            }
        }
        before.recycle_instance()?;
        Ok(report)
    }
}

/// Compares the `query` results if both exist, and otherwise the exported states.
fn report_losses(
    key: String,
    before: &mut Workload,
    after: &mut Workload,
    report: &mut DryRunReport,
) -> Result<(), RuntimeError> {
    let states = match (before.run_query(&[]), after.run_query(&[])) {
        (Err(QueryError::Runtime(error)), _) | (_, Err(QueryError::Runtime(error))) => {
            return Err(error);
        }
        // A `query` that needs an argument shows nothing without one.
        (Ok(before), Ok(after)) if !is_empty_value(&before) => Some((before, after)),
        (Ok(_), Err(QueryError::Failed { reason }))
            if FaultKind::from_reason(&reason).is_some() =>
        {
            report.add_fault(NewFault { key, offset: None, reason });
            return Ok(());
        }
        _ => before.export_state()?.zip(after.export_state()?),
    };
    for change in states.iter().flat_map(|(before, after)| list_losses(before, after)) {
        report.changed_workload_count = 1;
        report.changed_values.push(ChangedValue { key: key.clone(), change });
    }
    Ok(())
}
