//! Migrates a workload's latest state to a candidate as its shard and agent would. Performs no I/O.

use std::sync::atomic::{AtomicBool, Ordering};

use tailfold_protocol::{DeploymentId, fault::FaultKind};
use tailfold_runtime::{
    Answers, LossCheck, Program, QueryError, RuntimeError, StateLoss, Workload, is_empty_value,
    list_losses,
};

use super::{DryRunReport, FailedMigration, NewFault};

/// A workload's latest state, after the deployments that precede the candidate.
pub struct LatestState {
    key: String,
    workload: Workload,
}

impl LatestState {
    /// Migrates `workload` through `path`. It stays on its module at each deployment that cannot
    /// import the state, or that would lose a part of it without permission.
    pub fn new(
        key: String,
        mut workload: Workload,
        path: &[Program],
    ) -> Result<Self, RuntimeError> {
        for program in path {
            let check = LossCheck::from_target(program);
            if let Ok((migrated, None)) = workload.migrate_copy(program, check)? {
                workload = migrated;
            }
        }
        Ok(Self { key, workload })
    }

    pub fn get_running_deployment(&self) -> DeploymentId {
        self.workload.get_program().get_deployment().id
    }

    /// Reports what the migration to `candidate` loses, or why it fails. With `has_changed_answer`,
    /// also reports what `query` shows to be lost, such as a field that no export has, and then sets it.
    pub fn check_migration(
        mut self,
        candidate: &Program,
        has_changed_answer: Option<&AtomicBool>,
    ) -> Result<DryRunReport, RuntimeError> {
        let mut report = DryRunReport { compared_workload_count: 1, ..DryRunReport::default() };
        match self.workload.migrate_copy(candidate, LossCheck::Run)? {
            Ok((mut migrated, loss)) => {
                if let Some(loss) = loss {
                    report.add_loss(&self.key, loss);
                }
                if let Some(has_changed_answer) = has_changed_answer {
                    self.compare_queries(&mut migrated, has_changed_answer, &mut report)?;
                }
            }
            Err(failure) => {
                let detail = failure.detail.map(|detail| format!("import_state failed: {detail}"));
                let reason = detail.unwrap_or(failure.reason);
                report.failed_migration_count = 1;
                report.failed_migrations.push(FailedMigration { key: self.key, reason });
            }
        }
        Ok(report)
    }

    fn compare_queries(
        &mut self,
        migrated: &mut Workload,
        has_changed_answer: &AtomicBool,
        report: &mut DryRunReport,
    ) -> Result<(), RuntimeError> {
        match (self.workload.run_query(&[]), migrated.run_query(&[])) {
            (Err(QueryError::Runtime(error)), _) | (_, Err(QueryError::Runtime(error))) => {
                return Err(error);
            }
            (Ok(_), Err(QueryError::Failed { reason }))
                if FaultKind::from_reason(&reason).is_some() =>
            {
                report.new_faults.push(NewFault {
                    key: self.key.clone(),
                    offset: None,
                    timer_id: None,
                    reason,
                });
            }
            // A `query` that needs an argument shows nothing without one.
            (Ok(before), Ok(after)) if !is_empty_value(&before) && before != after => {
                // The check of the exports has decided about a `query` that only repeats them.
                if self.workload.export_state()?.is_some_and(|state| state == before)
                    && migrated.export_state()?.is_some_and(|state| state == after)
                {
                    return Ok(());
                }
                let initial = self.query_initial_state()?;
                let initial = initial.as_deref();
                // One changed answer decides the dry run, so later ones need no further imports.
                let values = if has_changed_answer.load(Ordering::Relaxed) {
                    list_losses(&before, &after, initial)
                } else {
                    self.workload.list_changed_answers(Answers {
                        before: &before,
                        after: &after,
                        initial,
                    })?
                };
                if !values.is_empty() {
                    has_changed_answer.store(true, Ordering::Relaxed);
                    let loss = StateLoss { values, timer_count: 0, export_failure: None };
                    report.add_loss(&self.key, loss);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn query_initial_state(&self) -> Result<Option<Vec<u8>>, RuntimeError> {
        let mut initial = Workload::new(self.workload.get_program())?;
        initial.set_key(self.key.as_str());
        match initial.run_query(&[]) {
            Err(QueryError::Runtime(error)) => Err(error),
            result => Ok(result.ok()),
        }
    }
}
