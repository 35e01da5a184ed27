//! Counts the workloads that a deployment which is already installed pauses at their next input.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use serde::Serialize;
use tailfold_client::Client;
use tailfold_protocol::{DeploymentId, Error, InputOffset, release::Releases, shard::WorkloadInfo};
use tailfold_runtime::LossCheck;

use super::{DryRunReport, latest_state::prepare_latest_state, list_deployments};
use crate::{
    AuditError, Auditor,
    bulk_replay::{BulkReplay, ListedWorkload},
    history::WorkloadHistory,
    trial::{Plan, locate_state},
};

/// The result of [`Auditor::forecast_pauses`].
#[derive(Clone, Debug, Default, Serialize)]
pub struct PauseForecast {
    /// Includes those that have paused already.
    pub pausing_workload_count: u64,
    /// The workloads that lose or change values without a pause, because the deployment allows it.
    pub changed_workload_count: u64,
    /// One line for each of the first few values and failed migrations.
    pub findings: Vec<String>,
    /// The values of `allow_change` that accept the losses of all pausing workloads, if any do.
    pub required_paths: Vec<String>,
    /// Why the counts are only lower bounds.
    pub incomplete_reason: Option<String>,
}

impl Auditor {
    /// Migrates a copy of each state that has yet to enter the deployment `id`, for at most `timeout`.
    /// An error only makes the forecast incomplete.
    pub async fn forecast_pauses(
        &self,
        client: &Client,
        app: &str,
        id: DeploymentId,
        timeout: Duration,
    ) -> PauseForecast {
        let (mut forecast, mut findings) = (PauseForecast::default(), DryRunReport::default());
        let scan = self.scan_pending_states(client, app, id, |report, is_pause| {
            forecast.pausing_workload_count += u64::from(is_pause);
            forecast.changed_workload_count += report.changed_workload_count * u64::from(!is_pause);
            findings.add_report(report);
        });
        forecast.incomplete_reason = match tokio::time::timeout(timeout, scan).await {
            Ok(result) => result.err().map(|error| error.to_string()),
            Err(_) => Some(format!(
                "the scan stopped after {timeout:?} and {} workloads",
                findings.compared_workload_count
            )),
        };
        findings.restrict_to_version(client.get_cluster_map().active_version);
        if forecast.pausing_workload_count > 0 && !findings.has_undeclarable_loss {
            forecast.required_paths = findings.required_paths.list_declarations();
        }
        PauseForecast { findings: findings.list_finding_lines().collect(), ..forecast }
    }

    /// Calls `add_result` with each workload's findings, and with whether it pauses.
    async fn scan_pending_states(
        &self,
        client: &Client,
        app: &str,
        id: DeploymentId,
        mut add_result: impl FnMut(DryRunReport, bool),
    ) -> Result<(), AuditError> {
        let app = client.find_application(app).await?;
        let admission = self.admit_scan(app).await?;
        let mut workloads = client.list_workloads(app, "").await?;
        workloads.retain(|info| info.deletion.is_none());
        let deployments = list_deployments(client, app, &workloads).await?;
        let releases = Releases(&deployments);
        let target = deployments.iter().find(|deployment| deployment.id == id);
        let target = target.ok_or_else(|| Error::NotFound(format!("deployment {id}")))?;
        workloads.retain(|WorkloadInfo { position, initial_deployment, boundaries, .. }| {
            let offset = position.next_input_offset;
            let (passed, running) = locate_state(*initial_deployment, boundaries, offset);
            offset > InputOffset(0)
                && passed < id
                && !target.is_relaxation_of(releases.get_deployment(running))
        });
        let Some(WorkloadInfo { key, .. }) = workloads.first() else { return Ok(()) };
        let module = client.read_module(client.locate_shard(app, key), app, id);
        let program = self.load_program(target, module).await?.program;
        let plan = Arc::new(Plan::new(&deployments[..id.0 as usize - 1], program));
        let mut check_workload = |workload: ListedWorkload| {
            let plan = plan.clone();
            async move { workload.source.retry_after_trim(|| predict_pause(&plan, &workload)).await }
        };
        let mut replays = BulkReplay::new(self, client, admission, stream::iter(workloads).map(Ok));
        while let Some((report, is_pause)) = replays.take_result(&mut check_workload).await? {
            add_result(report, is_pause);
        }
        Ok(())
    }
}

async fn predict_pause(
    plan: &Plan,
    ListedWorkload { auditor, source, info }: &ListedWorkload,
) -> Result<(DryRunReport, bool), AuditError> {
    let deployments = plan.list_earlier_deployments().to_vec();
    let history = WorkloadHistory::from_description(auditor, source, info, deployments);
    let job = history.prepare_replay().await?.add_step(|replay| Ok((replay, ())));
    let target = plan.candidate.clone();
    let job = prepare_latest_state(plan, &history, job).await?.add_step(move |(state, ())| {
        Ok((state.get_running_deployment(), state.check_migration(&target, LossCheck::Run)?))
    });
    let (running, report) = job.run_steps(auditor).await?;
    let is_pause = match report.failed_migration_count {
        0 => {
            report.changed_workload_count > 0
                && plan.candidate.get_deployment().pauses_on_state_change()
        }
        _ => plan.get_releases().is_withdrawn(running),
    };
    Ok((report, is_pause))
}
