//! Tries a candidate module on every workload of an application, without deploying it.
//!
//! A loss can depend on a value that only one workload has, so every latest state is migrated and
//! compared. Each workload also folds the inputs since its last snapshot on the candidate, because
//! they are read anyway. A sample folds more, and reports the outputs that differ.

mod comparison;
mod report;
mod trial;

use std::{
    cmp::Reverse,
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tailfold_client::Client;
use tailfold_protocol::{
    AppId, DeploymentId, Error, InputOffset, deployment::Deployment, release::Releases,
    shard::WorkloadInfo,
};
use tailfold_runtime::{Program, RuntimeError};

pub use self::report::{
    ChangedValue, DryRunOptions, DryRunReport, FailedMigration, NewFault, OutputDifference,
};
use self::trial::Trial;
use crate::{
    AuditError, Auditor, Period,
    bulk_replay::{BulkReplay, ListedWorkload},
    deferred_job::DeferredJob,
    history::History,
};

/// How long the dry run waits for the inputs that were acknowledged before it.
const PROCESSING_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long the scan looks for more findings after the first one.
const SCAN_TIME_AFTER_FINDING: Duration = Duration::from_secs(1);

/// What the workloads of one dry run share.
struct Scan {
    candidate: Program,
    deployments: Vec<Deployment>,
    /// `deployments`, and then the candidate's.
    planned_deployments: Vec<Deployment>,
    input_limit: u64,
}

impl Auditor {
    /// Migrates each workload's state to the module `source`, and folds recent inputs on it.
    pub async fn run_candidate(
        &self,
        client: &Client,
        app: &str,
        source: Bytes,
        options: DryRunOptions,
    ) -> Result<DryRunReport, AuditError> {
        let app_name = app.to_owned();
        let app = client.find_application(app).await?;
        let admission = self.admit_scan(app).await?;
        let (runtime, limits) = (self.get_runtime(), options.limits);
        let module = self.prepare_module(source, limits).await?;
        let mut workloads = list_workloads(client, app, &options.keys).await?;
        workloads.sort_by_cached_key(|info| {
            (Reverse(info.position.next_input_offset), info.index, info.key.clone())
        });
        let mut total = DryRunReport::default();
        let Some(newest) = workloads.iter().max_by_key(|info| info.position.deployment) else {
            return Ok(total);
        };
        let deployments =
            client.list_deployments(client.locate_shard(app, &newest.key), app).await?;
        let send_to = options
            .send_to
            .or_else(|| Some(deployments.last()?.send_to.clone()))
            .unwrap_or_default();
        let deployment = Deployment {
            app_name,
            send_to,
            ..module.create_deployment(DeploymentId(u32::MAX), limits)
        };
        let candidate =
            self.run_job(move || Ok(runtime.load_program(&deployment, &module.bytes)?)).await?;
        let scan = Arc::new(Scan {
            planned_deployments: plan_deployments(&deployments, &candidate),
            deployments,
            candidate,
            input_limit: options.input_limit,
        });
        total.total_workload_count = workloads.len() as u64;
        let sample_count = options.workload_limit.max(options.keys.len());
        let mut started_count = 0;
        let mut check_workload = |workload: ListedWorkload| {
            let (scan, is_sampled) = (scan.clone(), started_count < sample_count);
            started_count += 1;
            async move {
                workload
                    .source
                    .retry_after_trim(|| scan.check_workload(&workload, is_sampled))
                    .await
            }
        };
        let mut replays = BulkReplay::new(self, client, admission, stream::iter(workloads).map(Ok));
        let mut first_finding_at = None;
        while let Some(report) = replays.take_result(&mut check_workload).await? {
            total.add_report(report);
            if !total.is_safe()
                && first_finding_at.get_or_insert_with(Instant::now).elapsed()
                    > SCAN_TIME_AFTER_FINDING
            {
                break;
            }
        }
        Ok(total)
    }
}

/// Describes the workloads of `keys`, or all, once their acknowledged inputs are processed.
async fn list_workloads(
    client: &Client,
    app: AppId,
    keys: &[String],
) -> Result<Vec<WorkloadInfo>, Error> {
    let (started_at, mut input_tails) = (Instant::now(), HashMap::new());
    loop {
        let mut workloads =
            if keys.is_empty() { client.list_workloads(app, "").await? } else { Vec::new() };
        for key in keys {
            let info = client.describe_workload(app, key).await?;
            workloads.push(info.ok_or_else(|| Error::NotFound(format!("workload {key:?}")))?);
        }
        if input_tails.is_empty() {
            input_tails.extend(workloads.iter().map(|info| (info.key.clone(), info.input_tail)));
        }
        let is_behind = |info: &WorkloadInfo| {
            info.pause.is_none()
                && input_tails
                    .get(&info.key)
                    .is_some_and(|&tail| info.position.next_input_offset < tail)
        };
        if !workloads.iter().any(is_behind) || started_at.elapsed() > PROCESSING_TIMEOUT {
            return Ok(workloads);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

impl Scan {
    async fn check_workload(
        &self,
        ListedWorkload { auditor, source, info }: &ListedWorkload,
        is_sampled: bool,
    ) -> Result<DryRunReport, AuditError> {
        let (mut history, first_offset);
        if is_sampled {
            history = History::open(auditor, source, Period::HORIZON).await?;
            first_offset = history.first_offset;
        } else {
            history = History::from_description(auditor, source, info, self.deployments.clone());
            first_offset = info.snapshot_offset;
        }
        if history.committed.deployment.0 as usize > self.deployments.len() {
            let message = "another deployment took effect during the dry run; retry";
            return Err(Error::Unavailable(message.into()).into());
        }
        let end = history.range.end;
        if end == InputOffset(0)
            && load_valid_program(&history, info.initial_deployment).await?.is_none()
        {
            return Ok(DryRunReport { compared_workload_count: 1, ..DryRunReport::default() });
        }
        // Only the inputs that the current deployment processed are comparable.
        let mut upgrades = history.boundaries.iter().map(|boundary| boundary.input_offset);
        let last_upgrade = upgrades.rfind(|&offset| offset < end).unwrap_or_default();
        let offset =
            InputOffset(end.0.saturating_sub(self.input_limit)).max(first_offset).max(last_upgrade);
        history.range.start = offset;

        let (key, candidate, committed) =
            (source.key.clone(), self.candidate.clone(), history.committed);
        let job = history.prepare_replay().await?;
        let job = job.add_step(move |replay| Ok(Trial::new(key, replay, candidate, is_sampled)));
        let reader = history.create_reader(offset..end, false);
        let mut job = job.add_spans(auditor, reader, Trial::fold_span).await?;

        let mut pending = Vec::new();
        if (committed.deployment.0 as usize) < self.deployments.len() {
            let trial = job.run_steps(auditor).await?;
            let running = trial.get_baseline().workload.get_program().get_deployment().id;
            for id in self.list_pending_deployments(&history, running) {
                pending.extend(load_valid_program(&history, id).await?);
            }
            job = DeferredJob::new(|| Ok(trial));
        }
        let job = job.add_step(move |trial| {
            trial.get_baseline().check_committed_position(&committed)?;
            trial.compare_states(&pending)
        });
        job.run_steps(auditor).await
    }

    /// Returns the deployments that the workload has yet to migrate through before the candidate.
    fn list_pending_deployments(
        &self,
        history: &History,
        running: DeploymentId,
    ) -> Vec<DeploymentId> {
        let ids = self.planned_deployments.iter().map(|deployment| deployment.id);
        let later_ids = ids.filter(|&id| id > history.committed.deployment);
        let mut path = Releases(&self.planned_deployments).select_path(
            &history.source.key,
            running,
            later_ids,
        );
        path.pop();
        path
    }
}

/// Returns `deployments` as they would be after a deployment of `candidate`.
fn plan_deployments(deployments: &[Deployment], candidate: &Program) -> Vec<Deployment> {
    let id = DeploymentId(deployments.len() as u32 + 1);
    let mut next = Deployment { id, ..candidate.get_deployment().clone() };
    next.withdraws = Releases(deployments).select_withdrawals(&next);
    [deployments, &[next]].concat()
}

/// Returns `None` for a module that no node can start. It holds no state, and must not prevent the
/// deployment that replaces it.
async fn load_valid_program(
    history: &History,
    id: DeploymentId,
) -> Result<Option<Program>, AuditError> {
    match history.load_program(id).await {
        Err(AuditError::Runtime(RuntimeError::InvalidModule(_) | RuntimeError::StartFailed(_))) => {
            Ok(None)
        }
        result => Ok(Some(result?.program)),
    }
}
