//! A candidate deployment, and the migrations through which a workload's state would reach it.

use tailfold_protocol::{
    DeploymentId, InputOffset, Timestamp,
    deployment::{Boundary, Deployment, MigrationVerdict},
    release::Releases,
};
use tailfold_runtime::{Program, RuntimeError};
use tokio::sync::OnceCell;

use super::latest_state::LatestState;
use crate::{AuditError, deferred_job::DeferredJob, history::WorkloadHistory, replay::Replay};

/// What the workloads of one scan share.
pub struct Plan {
    /// The program of the last of `deployments`.
    pub candidate: Program,
    /// The application's deployments once the candidate is installed.
    deployments: Vec<Deployment>,
    /// By deployment id minus 1. `None` is a module that no node can start.
    programs: Vec<OnceCell<Option<Program>>>,
}

impl Plan {
    /// `earlier` has the deployments before that of `candidate`.
    pub fn new(earlier: &[Deployment], candidate: Program) -> Self {
        assert_eq!(candidate.get_deployment().id.0 as usize, earlier.len() + 1);
        let deployments = [earlier, &[candidate.get_deployment().clone()]].concat();
        let programs = earlier.iter().map(|_| OnceCell::new()).collect();
        Self { candidate, deployments, programs }
    }

    pub fn get_releases(&self) -> Releases<'_> {
        Releases(&self.deployments)
    }

    pub fn list_earlier_deployments(&self) -> &[Deployment] {
        &self.deployments[..self.programs.len()]
    }

    /// Returns the programs through which a state reaches the candidate, which is not among them.
    /// The state has passed the committed boundaries up to and including those at input `offset`.
    pub async fn load_path(
        &self,
        history: &WorkloadHistory,
        offset: InputOffset,
    ) -> Result<Vec<Program>, AuditError> {
        let (passed, running) =
            locate_state(history.initial_deployment, &history.boundaries, offset);
        let releases = self.get_releases();
        let later_ids = releases.list_after(passed).iter().map(|later| later.id);
        let mut ids = releases.select_path(&history.source.key, running, later_ids);
        ids.pop();
        let mut programs = Vec::new();
        for id in ids {
            programs.extend(self.load_valid_program(history, id).await?);
        }
        Ok(programs)
    }

    /// Continues the replay of `job`, which has processed the last input of `history`, up to the
    /// migration to the candidate.
    pub async fn prepare_latest_state<T: Send + 'static>(
        &self,
        history: &WorkloadHistory,
        mut job: DeferredJob<(Replay, T)>,
    ) -> Result<DeferredJob<(LatestState, T)>, AuditError> {
        if history.committed.timer_count > 0 {
            let (replay, result) = job.run_steps(&history.auditor).await?;
            let replay = history.fire_timers(replay, Timestamp(i64::MAX)).await?;
            job = DeferredJob::new(|| Ok((replay, result)));
        }
        let path = self.load_path(history, history.range.end).await?;
        let key = history.source.key.clone();
        Ok(job.add_step(move |(replay, result)| {
            Ok((LatestState::new(key, replay.workload, &path)?, result))
        }))
    }

    /// Returns `None` for a module that no node can start. It holds no state, and must not prevent
    /// the deployment that replaces it.
    pub async fn load_valid_program(
        &self,
        history: &WorkloadHistory,
        id: DeploymentId,
    ) -> Result<Option<Program>, AuditError> {
        let load_program = async || match history.load_program(id).await {
            Err(AuditError::Runtime(
                RuntimeError::InvalidModule(_) | RuntimeError::StartFailed(_),
            )) => Ok(None),
            result => result.map(|loaded| Some(loaded.program)),
        };
        self.programs[id.0 as usize - 1].get_or_try_init(load_program).await.cloned()
    }
}

/// Returns the deployment of the last committed boundary at or before input `offset`, and the one
/// whose module runs after it.
pub fn locate_state(
    initial: DeploymentId,
    boundaries: &[Boundary],
    offset: InputOffset,
) -> (DeploymentId, DeploymentId) {
    let passed = boundaries
        .iter()
        .take_while(|boundary| boundary.input_offset <= offset && boundary.verdict.is_some());
    passed.fold((initial, initial), |(_, running), Boundary { deployment, verdict, .. }| {
        let has_migrated = *verdict == Some(MigrationVerdict::Migrated);
        (*deployment, if has_migrated { *deployment } else { running })
    })
}
