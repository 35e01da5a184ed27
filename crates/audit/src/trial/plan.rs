//! A candidate deployment, and the migrations through which a workload's state would reach it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use tailfold_client::Client;
use tailfold_protocol::{
    DeploymentId, InputOffset,
    deployment::{Boundary, Deployment, MigrationVerdict},
    release::Releases,
};
use tailfold_runtime::{Program, RuntimeError};
use tailfold_table::Table;
use tokio::sync::OnceCell;

use crate::{AuditError, Auditor, history::WorkloadHistory};

/// What the workloads of one scan share.
pub struct Plan {
    /// The program of the last of `deployments`.
    pub candidate: Program,
    /// The tables that the candidate reads instead of those with the same names in the history.
    pub table_overrides: Arc<BTreeMap<String, Table>>,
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
        Self { candidate, table_overrides: Arc::default(), deployments, programs }
    }

    /// Compiles the instrumented `module` as the deployment after `earlier`. Without `send_to`, it has the
    /// receivers of the last of those.
    pub async fn load(
        auditor: &Auditor,
        client: &Client,
        earlier: &[Deployment],
        mut deployment: Deployment,
        module: Bytes,
        send_to: Option<BTreeSet<String>>,
    ) -> Result<Self, AuditError> {
        deployment.id = DeploymentId(earlier.len() as u32 + 1);
        Releases(earlier)
            .complete_release(&mut deployment, client.get_cluster_map().active_version);
        deployment.send_to =
            send_to.or_else(|| Some(earlier.last()?.send_to.clone())).unwrap_or_default();
        let runtime = auditor.get_runtime();
        let load_program = move || Ok(runtime.load_program(&deployment, &module)?);
        Ok(Self::new(earlier, auditor.run_job(load_program).await?))
    }

    pub fn get_releases(&self) -> Releases<'_> {
        Releases(&self.deployments)
    }

    pub fn list_earlier_deployments(&self) -> &[Deployment] {
        &self.deployments[..self.programs.len()]
    }

    /// Returns [`Self::load_path`] for each state of `history.range` that precedes the candidate, by the
    /// deployment of its position.
    pub async fn load_period_paths(
        &self,
        history: &WorkloadHistory,
    ) -> Result<BTreeMap<DeploymentId, Vec<Program>>, AuditError> {
        let (boundaries, range) = (&history.boundaries, &history.range);
        let first_count = boundaries.partition_point(|next| next.input_offset < range.start);
        let last_count = boundaries.partition_point(|next| next.input_offset <= range.end);
        let mut paths = BTreeMap::new();
        for count in first_count..=last_count {
            let state = locate_state(history.initial_deployment, &boundaries[..count], range.end);
            if state.0 < self.candidate.get_deployment().id {
                paths.insert(state.0, self.load_path(history, state).await?);
            }
        }
        Ok(paths)
    }

    /// Returns the programs through which a state reaches the candidate, which is not among them.
    /// `passed` and `running` are the result of [`locate_state`].
    pub async fn load_path(
        &self,
        history: &WorkloadHistory,
        (passed, running): (DeploymentId, DeploymentId),
    ) -> Result<Vec<Program>, AuditError> {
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
        match self.programs.get(id.0 as usize - 1) {
            Some(program) => program.get_or_try_init(load_program).await.cloned(),
            // The deployment followed the start of the scan.
            None => load_program().await,
        }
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
