//! Tries a candidate module on every workload that it would govern, without deploying it.
//!
//! A loss can depend on a value that only one workload has, so every latest state is migrated and
//! compared. Each workload also folds the inputs since its last snapshot or delta on the candidate, because
//! they are read anyway. A sample folds more, and reports the outputs that differ.

mod forecast;
mod latest_state;
mod recent_inputs;
mod report;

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
    AppId, DeploymentId, Error, GroupId, InputOffset, deployment::Deployment, shard::WorkloadInfo,
};
use tailfold_runtime::LossCheck;

pub use self::{
    forecast::PauseForecast,
    report::{
        Allowances, ChangedValue, DryRunOptions, DryRunReport, FailedMigration, NewFault,
        OmittedInputs,
    },
};
use self::{latest_state::prepare_latest_state, recent_inputs::prepare_trial};
use crate::{
    AuditError, Auditor, Period,
    bulk_replay::{BulkReplay, ListedWorkload},
    history::WorkloadHistory,
    trial::{Plan, locate_state},
};

const DEFAULT_INPUT_LIMIT: u64 = 1000;
/// How long the dry run waits for the inputs that were acknowledged before it.
const PROCESSING_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long the scan looks for more findings after the first one that refuses the deployment.
const SCAN_TIME_AFTER_FINDING: Duration = Duration::from_secs(1);

impl Auditor {
    /// Migrates each workload's state to the module `source`, and folds recent inputs on it.
    pub async fn run_candidate(
        &self,
        client: &Client,
        app: &str,
        source: Bytes,
        options: DryRunOptions,
    ) -> Result<DryRunReport, AuditError> {
        let module = self.prepare_module(source, options.limits).await?;
        let deployment = module.create_deployment(DeploymentId::default(), options.limits);
        self.run_instrumented_candidate(client, app, deployment, module.bytes, options).await
    }

    /// Like [`Self::run_candidate`] for the instrumented `module`, whose hashes and limits are those
    /// of `deployment`.
    pub async fn run_instrumented_candidate(
        &self,
        client: &Client,
        app: &str,
        deployment: Deployment,
        module: Bytes,
        options: DryRunOptions,
    ) -> Result<DryRunReport, AuditError> {
        let deployment = Deployment {
            app_name: app.to_owned(),
            canary: options.canary,
            allowed_changes: options.allowed_changes,
            ..deployment
        };
        let app = client.find_application(app).await?;
        let admission = self.admit_scan(app).await?;
        let mut workloads = list_workloads(client, app, &options.keys, &deployment).await?;
        workloads.retain(|info| info.deletion.is_none());
        workloads.sort_by_cached_key(|info| {
            (Reverse(info.position.next_input_offset), info.index, info.key.clone())
        });
        let mut total = DryRunReport::default();
        if workloads.is_empty() {
            return Ok(total);
        }
        let earlier = list_deployments(client, app, &workloads).await?;
        let plan = Arc::new(
            Plan::load(self, client, &earlier, deployment, module, options.send_to).await?,
        );
        total.allowed_changes = plan.candidate.get_deployment().allowed_changes.clone();

        total.total_workload_count = workloads.len() as u64;
        let (sample_count, input_limit) =
            (options.workload_limit.max(options.keys.len()), options.input_limit);
        let mut started_count = 0;
        let mut start_check = |workload: ListedWorkload| {
            let (plan, is_sampled) = (plan.clone(), started_count < sample_count);
            started_count += 1;
            async move {
                let check = || check_workload(&plan, &workload, input_limit, is_sampled);
                workload.source.retry_after_trim(check).await
            }
        };
        let mut replays = BulkReplay::new(self, client, admission, stream::iter(workloads).map(Ok));
        let mut first_finding_at = None;
        while let Some(report) = replays.take_result(&mut start_check).await? {
            total.add_report(report);
            if options.stops_unless.is_some_and(|allowances| !total.is_acceptable(allowances))
                && first_finding_at.get_or_insert_with(Instant::now).elapsed()
                    > SCAN_TIME_AFTER_FINDING
            {
                break;
            }
        }
        total.restrict_to_version(client.get_cluster_map().active_version);
        Ok(total)
    }
}

/// Describes the workloads of `keys`, or all, that `candidate` includes, once their acknowledged
/// inputs are processed.
async fn list_workloads(
    client: &Client,
    app: AppId,
    keys: &[String],
    candidate: &Deployment,
) -> Result<Vec<WorkloadInfo>, Error> {
    let (started_at, mut input_tails) = (Instant::now(), HashMap::new());
    loop {
        let mut workloads =
            if keys.is_empty() { client.list_workloads(app, "").await? } else { Vec::new() };
        workloads.retain(|info| candidate.includes_key(&info.key));
        for key in keys {
            if !candidate.includes_key(key) {
                return Err(Error::InvalidRequest(format!("the canary excludes the key {key:?}")));
            }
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

/// Returns at least the deployments that any of `workloads` has passed.
async fn list_deployments(
    client: &Client,
    app: AppId,
    workloads: &[WorkloadInfo],
) -> Result<Vec<Deployment>, Error> {
    let newest = workloads.iter().max_by_key(|info| info.position.deployment);
    let shard = newest.map_or(GroupId(0), |info| client.locate_shard(app, &info.key));
    client.list_deployments(shard, app).await
}

/// Folds the latest inputs on the candidate, and migrates the latest state.
async fn check_workload(
    plan: &Plan,
    ListedWorkload { auditor, source, info }: &ListedWorkload,
    input_limit: u64,
    is_sampled: bool,
) -> Result<DryRunReport, AuditError> {
    let earlier = plan.list_earlier_deployments();
    let mut history = match is_sampled {
        true => WorkloadHistory::open(auditor, source, Period::HORIZON).await?,
        false => WorkloadHistory::from_description(auditor, source, info, earlier.to_vec()),
    };
    if history.committed.deployment.0 as usize > earlier.len() {
        let message = "another deployment took effect during the dry run; retry";
        return Err(Error::Unavailable(message.into()).into());
    }
    let end = history.range.end;
    let mut requested_start = InputOffset(end.0.saturating_sub(input_limit));
    let stored_offset = info.snapshot_offset.max(info.delta_offset);
    if input_limit >= DEFAULT_INPUT_LIMIT {
        requested_start = requested_start.min(stored_offset);
    }
    let available_start = if is_sampled { history.first_offset } else { stored_offset };
    history.range.start = requested_start.max(available_start);

    let mut report = DryRunReport::default();
    report.omitted_inputs.unprocessed_count = info.input_tail.0.saturating_sub(end.0);
    if end == InputOffset(0)
        && plan.load_valid_program(&history, history.initial_deployment).await?.is_none()
    {
        return Ok(DryRunReport { compared_workload_count: 1, ..report });
    }
    let job = prepare_trial(plan, &history, info).await?;
    let candidate = plan.candidate.clone();
    let job =
        (prepare_latest_state(plan, &history, job).await?).add_step(move |(state, replay)| {
            Ok((replay, state.check_migration(&candidate, LossCheck::RunWithAnswers)?))
        });
    let (mut replay, migration) = job.run_steps(auditor).await?;

    let (_, running) = locate_state(history.initial_deployment, &history.boundaries, end);
    let running = plan.get_releases().get_deployment(running);
    if plan.candidate.get_deployment().is_relaxation_of(running) {
        // The workload runs this code already, whatever it does with an earlier module's inputs.
        replay.new_faults.clear();
    }
    if is_sampled {
        report.workload_count = 1;
        report.omitted_inputs.unselected_count = requested_start.0;
        report.omitted_inputs.before_horizon_count = history.range.start.0 - requested_start.0;
    } else {
        report.omitted_inputs.unselected_count = end.0;
        replay = DryRunReport { new_faults: replay.new_faults, ..DryRunReport::default() };
    }
    report.add_report(replay);
    report.add_report(migration);
    report.faulted_workload_count = u64::from(!report.new_faults.is_empty());
    Ok(report)
}
