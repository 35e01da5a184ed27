//! The report on one workload.

use std::time::Duration;

use futures_util::future::select_ok;
use serde::Serialize;
use tailfold_client::{Client, core::Recipient};
use tailfold_protocol::{
    Error, GroupId, NodeId,
    cluster::ClusterMap,
    message::{Request, Response},
    shard::WorkloadInfo,
};

use super::{
    CostReport, PauseReport, Problem,
    diagnosis::{diagnose_shard, diagnose_workload},
    waits::find_input_wait,
};

/// Longer than an election, and short enough that a user soon learns why a shard is down.
const DESCRIBE_TIMEOUT: Duration = Duration::from_secs(5);

/// A workload's nodes, its offsets and its problems.
#[derive(Debug, Default, Serialize, utoipa::ToSchema)]
pub struct WorkloadReport {
    pub app: String,
    pub key: String,
    pub shard: u32,
    /// The agent that processes the inputs.
    #[schema(value_type = Option<String>)]
    pub owner: Option<NodeId>,
    #[schema(value_type = Option<String>)]
    pub standby: Option<NodeId>,
    #[schema(value_type = Option<String>)]
    pub log_leader: Option<NodeId>,
    #[schema(value_type = Vec<String>)]
    pub log_replicas: Vec<NodeId>,
    /// The number of saved inputs.
    pub input_tail: u64,
    /// The number of processed inputs.
    pub next_input_offset: u64,
    /// The number of committed outputs.
    pub output_tail: u64,
    /// The number of inputs that the latest snapshot covers.
    pub snapshot_offset: u64,
    /// For how long the oldest unprocessed input has waited, to within a second.
    pub wait_ms: u64,
    /// For how long inputs have been waiting without progress.
    pub stall_ms: u64,
    /// Null unless the workload is paused, in which case `wait_ms` and `stall_ms` are 0.
    pub pause: Option<PauseReport>,
    /// Where its time goes. Null before format version 5, and without agents.
    pub cost: Option<CostReport>,
    /// The time from which a legal hold keeps the history. Null without one.
    pub held_from: Option<String>,
    /// Null unless the workload or its application is deleted.
    pub deleted_at: Option<String>,
    pub problems: Vec<Problem>,
}

impl WorkloadReport {
    pub fn from_info(map: &ClusterMap, info: &WorkloadInfo) -> Self {
        let (wait, stall) =
            find_input_wait(info).map(|wait| (wait.duration, wait.stall)).unwrap_or_default();
        let shard = map.locate_shard(info.app, &info.key);
        let app_name = map.applications.get(info.app.0 as usize).map_or("", |app| &app.name);
        Self {
            app: app_name.to_owned(),
            pause: info.pause.as_ref().map(PauseReport::from),
            key: info.key.clone(),
            deleted_at: info.deletion.map(|deletion| deletion.deleted_at.to_string()),
            held_from: info.held_from.map(|time| time.to_string()),
            shard: shard.0,
            owner: info.owner,
            standby: info.standby,
            log_leader: Some(info.log_leader),
            log_replicas: info.log_replicas.clone(),
            input_tail: info.input_tail.0,
            next_input_offset: info.position.next_input_offset.0,
            output_tail: info.position.output_tail.0,
            snapshot_offset: info.snapshot_offset.0,
            wait_ms: wait.as_millis() as u64,
            stall_ms: stall.as_millis() as u64,
            cost: CostReport::from_info(app_name, info),
            problems: diagnose_workload(app_name, shard, info),
        }
    }
}

/// Returns every workload of an application, by key.
pub async fn list_workload_reports(
    client: &Client,
    app_name: &str,
) -> Result<Vec<WorkloadReport>, Error> {
    let mut workloads = client.list_workloads(client.find_application(app_name).await?, "").await?;
    workloads.sort_by(|left, right| left.key.cmp(&right.key));
    let map = client.get_cluster_map();
    Ok(workloads.iter().map(|info| WorkloadReport::from_info(&map, info)).collect())
}

/// If the workload's shard is down, the error says why and what to do.
pub async fn fetch_workload_report(
    client: &Client,
    app_name: &str,
    key: &str,
) -> Result<WorkloadReport, Error> {
    let app = client.find_application(app_name).await?;
    let (map, shard) = (client.get_cluster_map(), client.locate_shard(app, key));
    let client = client.with_timeout(DESCRIBE_TIMEOUT);
    match client.describe_workload(app, key).await {
        Ok(Some(info)) => Ok(WorkloadReport::from_info(&map, &info)),
        Ok(None) => {
            let log_replicas = map.shards[shard.0 as usize].replicas.clone();
            let log_leader = find_leader(&client, shard, &log_replicas).await;
            let (app, key) = (app_name.to_owned(), key.to_owned());
            Ok(WorkloadReport {
                app,
                key,
                shard: shard.0,
                log_leader,
                log_replicas,
                ..Default::default()
            })
        }
        Err(
            error @ (Error::Unavailable(_)
            | Error::ArchiveUnavailable(_)
            | Error::NotLeader { .. }
            | Error::OutcomeUnknown(_)),
        ) => {
            let status = client.fetch_cluster_status().await;
            status.check_authorization().map_err(|_| error)?;
            let Problem { cause, action } = diagnose_shard(&status, shard);
            Err(Error::Unavailable(format!(
                "the workload is in shard {shard}, which does not answer. {cause} {action}"
            )))
        }
        Err(error) => Err(error),
    }
}

/// Returns the leader that the first replica to answer knows.
async fn find_leader(client: &Client, shard: GroupId, replicas: &[NodeId]) -> Option<NodeId> {
    let requests = replicas.iter().map(|node| {
        Box::pin(client.send_request(Recipient::Replica(shard, *node), Request::GetLaneStatus))
    });
    let (Response::LaneStatus(lane), _) = select_ok(requests).await.ok()? else { return None };
    lane.replicas.iter().find(|replica| replica.group == shard)?.leader
}
