//! Migrates a workload's latest state to a candidate as its shard and agent would. Performs no I/O.

use tailfold_protocol::{DeploymentId, fault::FaultKind};
use tailfold_runtime::{LossCheck, Program, QueryError, RuntimeError, Workload};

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

    /// Reports what the migration to `candidate` loses, or why it fails. With
    /// [`LossCheck::RunWithAnswers`], also reports a `query` that only the candidate fails.
    pub fn check_migration(
        mut self,
        candidate: &Program,
        check: LossCheck,
    ) -> Result<DryRunReport, RuntimeError> {
        let mut report = DryRunReport { compared_workload_count: 1, ..DryRunReport::default() };
        match self.workload.migrate_copy(candidate, check)? {
            Ok((mut migrated, loss)) => {
                if let Some(loss) = loss {
                    report.add_loss(&self.key, loss);
                }
                if check == LossCheck::RunWithAnswers {
                    report.new_faults.extend(self.find_query_fault(&mut migrated)?);
                }
            }
            Err(failure) => {
                let detail = failure.detail.map(|detail| format!("import_state failed: {detail}"));
                let reason = detail.unwrap_or(failure.reason);
                report.failed_migration_count = 1;
                report.has_undeclarable_loss = true;
                report.failed_migrations.push(FailedMigration { key: self.key, reason });
            }
        }
        Ok(report)
    }

    fn find_query_fault(
        &mut self,
        migrated: &mut Workload,
    ) -> Result<Option<NewFault>, RuntimeError> {
        let reason = match migrated.run_query(&[]) {
            Err(QueryError::Runtime(error)) => return Err(error),
            Err(QueryError::Failed { reason }) if FaultKind::from_reason(&reason).is_some() => {
                reason
            }
            _ => return Ok(None),
        };
        match self.workload.run_query(&[]) {
            Err(QueryError::Runtime(error)) => Err(error),
            Err(_) => Ok(None),
            Ok(_) => {
                Ok(Some(NewFault { key: self.key.clone(), offset: None, timer_id: None, reason }))
            }
        }
    }
}
