//! Migrates a workload's latest state to a candidate as its shard and agent would.

use tailfold_protocol::{DeploymentId, Timestamp, fault::FaultKind};
use tailfold_runtime::{LossCheck, Program, QueryError, RuntimeError, Workload};

use super::{DryRunReport, FailedMigration, NewFault};
use crate::{
    AuditError,
    deferred_job::DeferredJob,
    history::WorkloadHistory,
    replay::Replay,
    trial::{Plan, locate_state},
};

/// Continues the replay of `job`, which has processed the last input of `history`, up to the
/// migration to the candidate.
pub async fn prepare_latest_state<T: Send + 'static>(
    plan: &Plan,
    history: &WorkloadHistory,
    mut job: DeferredJob<(Replay, T)>,
) -> Result<DeferredJob<(LatestState, T)>, AuditError> {
    if history.committed.timer_count > 0 {
        let (replay, result) = job.run_steps(&history.auditor).await?;
        let replay = history.fire_timers(replay, Timestamp(i64::MAX)).await?;
        job = DeferredJob::new(|| Ok((replay, result)));
    }
    let state = locate_state(history.initial_deployment, &history.boundaries, history.range.end);
    let path = plan.load_path(history, state).await?;
    let key = history.source.key.clone();
    Ok(job.add_step(move |(replay, result)| {
        Ok((LatestState::new(key, replay.workload, &path)?, result))
    }))
}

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
