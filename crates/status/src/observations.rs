//! Collects the answers from which a cluster report is built.

use std::time::Duration;

use futures_util::future::join_all;
use tailfold_client::{Client, ClusterBackup, ClusterStatus};
use tailfold_protocol::{
    AppId, Error, Timestamp, WorkloadIndex,
    pause::Incident,
    shard::{ShardRequest, ShardResponse, WorkloadInfo},
};

use super::{ClusterReport, GatewayReport, gateways::probe_gateways};

const MAX_PAUSED_WORKLOAD_COUNT: usize = 10;
const LIST_TIMEOUT: Duration = Duration::from_millis(500);

/// What the nodes of a cluster answered at about the same time.
pub struct Observations {
    /// The reporter's clock at the first request.
    pub time: Timestamp,
    pub status: ClusterStatus,
    pub gateways: Vec<GatewayReport>,
    /// `Ok(None)` if the cluster has no archive.
    pub backup: Result<Option<ClusterBackup>, Error>,
    /// A sample. No count and no verdict depends on it.
    pub paused_workloads: Vec<WorkloadInfo>,
}

/// Returns within about two seconds, also if no node answers. Fails if the token is refused.
pub async fn fetch_cluster_report(client: &Client) -> Result<ClusterReport, Error> {
    let time = tailfold_transport::Clock::from_environment().read_time().wall;
    let status_client = client.with_status_timeout();
    let (status, gateways, backup) = tokio::join!(
        client.fetch_cluster_status(),
        probe_gateways(client),
        status_client.fetch_backup_status()
    );
    status.check_authorization()?;
    let paused_workloads = fetch_paused_workloads(client, &status).await;
    Ok(ClusterReport::new(Observations { time, status, gateways, backup, paused_workloads }))
}

async fn fetch_paused_workloads(client: &Client, status: &ClusterStatus) -> Vec<WorkloadInfo> {
    let (client, map) = (client.with_timeout(LIST_TIMEOUT), &status.cluster_map);
    let mut responses = Vec::new();
    for (shard, answer) in map.list_shards().zip(&status.shards) {
        let applications = answer.iter().flat_map(|answer| &answer.applications);
        for (app, application) in (0..).map(AppId).zip(applications) {
            if application.paused_workload_count > 0 && responses.len() < MAX_PAUSED_WORKLOAD_COUNT
            {
                let (start, limit) = (WorkloadIndex(0), MAX_PAUSED_WORKLOAD_COUNT as u32);
                let request =
                    ShardRequest::ListIncidents { app, incident: Incident::Paused, start, limit };
                responses.push(client.request_shard(shard, request));
            }
        }
    }
    let workloads = join_all(responses).await.into_iter().flat_map(|response| match response {
        Ok(ShardResponse::Workloads(workloads)) => workloads,
        _ => Vec::new(),
    });
    workloads.filter(|info| info.pause.is_some()).take(MAX_PAUSED_WORKLOAD_COUNT).collect()
}
