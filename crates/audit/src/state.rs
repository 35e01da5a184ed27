//! Past states and the deployment history.

use std::{ops::ControlFlow, time::Duration};

use serde_json::value::RawValue;
use tailfold_client::Client;
use tailfold_protocol::{Timestamp, fault::FaultKind, release::Releases};
use tailfold_runtime::{QueryError, Workload};

use crate::{
    AuditError, Auditor, DeploymentReport, Period, StatePoint, StateReport,
    history::{WorkloadHistory, wait_until_processed},
    replay::{Replay, get_failure},
    source::WorkloadSource,
};

/// How long a query of the latest state waits for acknowledged inputs. Below the attempt timeouts
/// of the clients, so that the caller receives the reason.
const LATEST_STATE_TIMEOUT: Duration = Duration::from_secs(5);

impl StateReport {
    /// Runs the guest's `query` on the current state of `workload`. Blocks.
    pub fn from_workload(
        workload: &mut Workload,
        query_argument: &[u8],
    ) -> Result<Self, AuditError> {
        let state = match workload.run_query(query_argument) {
            Ok(json) => Some(serde_json::from_slice::<Box<RawValue>>(&json).map_err(|error| {
                AuditError::QueryFailed { reason: format!("its result is not JSON: {error}") }
            })?),
            Err(QueryError::NotExported) => None,
            Err(QueryError::Failed { reason }) => return Err(AuditError::QueryFailed { reason }),
            Err(QueryError::Runtime(error)) => return Err(error.into()),
        };
        let (position, digest) = (workload.get_position(), workload.compute_state_digest());
        let deployment = workload.get_program().get_deployment();
        Ok(Self {
            time: None,
            offset: position.next_input_offset,
            fired_timer_count: position.timer_count,
            unfired_timer_count: 0,
            digest,
            lacks_query: state.is_none(),
            state,
            chain_hash: position.chain_hash,
            deployment: deployment.id,
            module_hash: deployment.module_hash,
        })
    }
}

impl WorkloadHistory {
    /// Returns the state at `range.start`, after the committed timers that are due by `time`.
    pub async fn query_state(
        &self,
        time: Option<Timestamp>,
        query_argument: &[u8],
    ) -> Result<StateReport, AuditError> {
        if let Some(deletion) = self.deletion.filter(|deletion| {
            self.range.start > deletion.offset || time >= Some(deletion.deleted_at)
        }) {
            return Err(deletion.build_error().into());
        }
        let count_due = move |replay: &Replay| replay.count_due_timers(time);
        let argument = query_argument.to_vec();
        let build_report = move |mut replay: Replay| {
            let report = StateReport::from_workload(&mut replay.workload, &argument)?;
            Ok(StateReport { unfired_timer_count: count_due(&replay), ..report })
        };
        // Most states have no due timer, and need only one job.
        let build_early_report = build_report.clone();
        let job = self.prepare_replay().await?.add_step(move |replay| {
            Ok(match time.filter(|_| count_due(&replay) > 0) {
                Some(time) => ControlFlow::Continue((replay, time)),
                None => ControlFlow::Break(build_early_report(replay)?),
            })
        });
        match job.run_steps(&self.auditor).await? {
            ControlFlow::Break(report) => Ok(report),
            ControlFlow::Continue((replay, time)) => {
                let replay = self.fire_timers(replay, time).await?;
                self.auditor.run_job(move || build_report(replay)).await
            }
        }
    }
}

impl Auditor {
    /// Replays the state at `point`. Before its first input, a workload has the initial state of the
    /// deployment that was the latest at that time. The latest state follows every input that was
    /// acknowledged before the call. Fails with `NotFound` for a key that has no input.
    pub async fn fetch_state(
        &self,
        client: &Client,
        app: &str,
        key: &str,
        point: StatePoint,
        query_argument: &[u8],
    ) -> Result<StateReport, AuditError> {
        client.record_read("state", app, Some(key)).await?;
        // Before the admission, so that a stalled workload holds no permit.
        if point == StatePoint::Latest {
            let app = client.find_application(app).await?;
            wait_until_processed(client, app, key, None, LATEST_STATE_TIMEOUT).await?;
        }
        let (auditor, source, _admission) = self.admit_query(client, app, key).await?;
        let report = auditor.replay_state(&source, point, query_argument).await?;
        Ok(StateReport { time: point.get_time(), ..report })
    }

    pub(crate) async fn replay_state(
        &self,
        source: &WorkloadSource,
        point: StatePoint,
        query_argument: &[u8],
    ) -> Result<StateReport, AuditError> {
        let attempt = || async {
            let mut history =
                WorkloadHistory::open(self, source, Period { from: point, to: point }).await?;
            if let StatePoint::Time(time) = point
                && history.range.end.0 == 0
            {
                history.rewind_before_first_input(time);
            }
            history.query_state(point.get_time(), query_argument).await
        };
        source.retry_after_trim(attempt).await
    }

    /// Lists the deployments of `app`, oldest first, and their effect on the workload `key`.
    pub async fn list_deployments(
        &self,
        client: &Client,
        app: &str,
        key: Option<&str>,
    ) -> Result<Vec<DeploymentReport>, AuditError> {
        let app = client.find_application(app).await?;
        let shard = client.locate_shard(app, key.unwrap_or_default());
        let info = match key {
            Some(key) => client.describe_workload(app, key).await?,
            None => None,
        };
        let deployments = client.list_deployments(shard, app).await?;
        let reports = deployments.iter().map(|deployment| {
            let mut boundaries = info.iter().flat_map(|info| &info.boundaries);
            let boundary = boundaries.find(|boundary| boundary.deployment == deployment.id);
            let is_initial =
                info.as_ref().is_some_and(|info| info.initial_deployment == deployment.id);
            DeploymentReport {
                id: deployment.id,
                created_at: deployment.created_at,
                module_hash: deployment.module_hash,
                source_hash: deployment.source_hash,
                limits: deployment.limits,
                on_limit: deployment.get_fault_action(FaultKind::Limit),
                on_trap: deployment.get_fault_action(FaultKind::Trap),
                send_to: deployment.send_to.iter().cloned().collect(),
                allows_state_change: deployment.allows_state_change,
                allowed_changes: deployment.allowed_changes.iter().map(String::from).collect(),
                canary: deployment.canary.clone(),
                withdrawn_by: Releases(&deployments).find_withdrawal(deployment.id),
                input_offset: boundary
                    .map(|found| found.input_offset)
                    .or(is_initial.then(Default::default)),
                migration_failure: boundary.and_then(|found| get_failure(found.verdict.clone()?)),
            }
        });
        Ok(reports.collect())
    }
}
