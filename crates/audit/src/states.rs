//! The states of all workloads of an application at one time.

use std::{collections::BTreeMap, sync::Arc};

use futures_util::{StreamExt, future::try_join_all, stream::BoxStream};
use serde::Serialize;
use tailfold_client::Client;
use tailfold_protocol::{
    AppId, Error, GroupId, Timestamp, deployment::Deployment, shard::WorkloadInfo, timer::FoldPoint,
};
use tokio::time::Instant;

use crate::{
    AuditError, Auditor, StatePoint, StateReport,
    bulk_replay::{BulkReplay, ListedWorkload},
    history::{PROCESSING_TIMEOUT, WorkloadHistory},
    report::remove_line_breaks,
};

/// Selects the states of [`Auditor::scan_states`].
#[derive(Clone, Copy, Debug)]
pub struct StateSelection<'a> {
    pub app: AppId,
    pub key_prefix: &'a str,

    pub time: Timestamp,
    pub query_argument: &'a [u8],
}

/// One workload's state.
#[derive(Debug, Serialize)]
pub struct KeyedState {
    pub key: String,
    /// The prefix to which the scan was limited.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub key_prefix: String,
    #[serde(flatten)]
    pub report: StateReport,
}

impl KeyedState {
    fn new(key: String, mut report: StateReport, scan: &ScanParameters) -> Self {
        report.state = report.state.map(remove_line_breaks);
        report.time = Some(scan.time);
        Self { key, key_prefix: scan.key_prefix.clone(), report }
    }
}

/// What a scan found for one workload.
#[derive(Debug)]
pub enum ScannedState {
    Found(KeyedState),
    /// The workload's first input follows the selected time.
    NoInput,
    /// The cause is specific to this workload, so the scan continues.
    Failed {
        key: String,
        error: AuditError,
    },
}

/// A running scan. Dropping it cancels its replays.
pub struct StateScan<'a> {
    replays: BulkReplay<BoxStream<'a, Result<WorkloadInfo, Error>>, ScannedState>,
    parameters: Arc<ScanParameters>,
}

impl StateScan<'_> {
    /// Returns one result for each workload, in no particular order. Cancellation loses no result.
    pub async fn read_state(&mut self) -> Result<Option<ScannedState>, AuditError> {
        self.replays.take_result(|workload| self.parameters.clone().scan_workload(workload)).await
    }
}

impl Auditor {
    /// Starts to replay each selected workload. Refuses a time outside the audit horizon.
    pub async fn scan_states<'a>(
        &self,
        client: &'a Client,
        StateSelection { app, key_prefix, time, query_argument }: StateSelection<'a>,
    ) -> Result<StateScan<'a>, AuditError> {
        let admission = self.admit_scan(app).await?;
        client
            .record_read(
                "states",
                &client.get_cluster_map().applications[app.0 as usize].name,
                Some(key_prefix),
            )
            .await?;
        let finalization = finalize_time(client, app, key_prefix, time).await;
        if let Err(Error::PermissionDenied(_)) = finalization {
            // That refusal names a generated key, while the listing's names `key_prefix`.
            client.stream_workloads(app, key_prefix).boxed().next().await.transpose()?;
        }
        finalization?;
        let parameters = Arc::new(ScanParameters {
            time,
            key_prefix: key_prefix.to_owned(),
            query_argument: query_argument.to_vec(),
            deployments: client.list_deployments(GroupId(0), app).await?,
            processing_deadline: Instant::now() + PROCESSING_TIMEOUT,
        });
        let workloads = client.stream_workloads(app, key_prefix).boxed();
        Ok(StateScan { replays: BulkReplay::new(self, client, admission, workloads), parameters })
    }
}

/// Has each shard check `time` and move past it, so that a later listing covers every input up to it.
pub(crate) async fn finalize_time(
    client: &Client,
    app: AppId,
    key_prefix: &str,
    time: Timestamp,
) -> Result<(), Error> {
    let (shard_count, mut keys_by_shard) = (client.get_cluster_map().shards.len(), BTreeMap::new());
    for suffix in 0u64.. {
        let key = format!("{key_prefix}{suffix}");
        keys_by_shard.insert(client.locate_shard(app, &key), key);
        if keys_by_shard.len() == shard_count {
            break;
        }
    }
    try_join_all(
        keys_by_shard.values().map(|key| client.find_offset_at_time(app, key, Some(time))),
    )
    .await?;
    Ok(())
}

struct ScanParameters {
    time: Timestamp,
    key_prefix: String,
    query_argument: Vec<u8>,
    deployments: Vec<Deployment>,
    /// Shared, so that the waits for stalled workloads do not add up.
    processing_deadline: Instant,
}

impl ScanParameters {
    async fn scan_workload(
        self: Arc<Self>,
        workload: ListedWorkload,
    ) -> Result<ScannedState, AuditError> {
        let key = workload.info.key.clone();
        match self.replay_workload(workload).await {
            Ok(Some(report)) => Ok(ScannedState::Found(KeyedState::new(key, report, &self))),
            Ok(None) | Err(AuditError::Cluster(Error::WorkloadDeleted { .. })) => {
                Ok(ScannedState::NoInput)
            }
            Err(AuditError::Cluster(error)) if !matches!(error, Error::WorkloadPaused { .. }) => {
                Err(error.into())
            }
            Err(error) => Ok(ScannedState::Failed { key, error }),
        }
    }

    async fn replay_workload(
        &self,
        mut workload: ListedWorkload,
    ) -> Result<Option<StateReport>, AuditError> {
        let offset = workload.count_inputs(self.time).await?;
        if offset.0 == 0 {
            return Ok(None);
        }
        workload.wait_for_inputs(offset, self.processing_deadline).await?;
        let ListedWorkload { auditor, source, info } = workload;
        if info.position.deployment.0 as usize <= self.deployments.len() {
            let mut history = WorkloadHistory::from_description(
                &auditor,
                &source,
                &info,
                self.deployments.clone(),
            );
            if FoldPoint::from(offset) < info.position.get_point() {
                (history.range, history.first_offset) = (offset..offset, Default::default());
            }
            match history.query_state(Some(self.time), &self.query_argument).await {
                // This replay assumed that nothing is trimmed. The one below looks up the horizon.
                Err(AuditError::Mismatch { .. } | AuditError::Cluster(Error::Trimmed { .. })) => {}
                result => return result.map(Some),
            }
        }
        auditor
            .replay_state(&source, StatePoint::Time(self.time), &self.query_argument)
            .await
            .map(Some)
    }
}
