//! Linearizable reads of workloads and deployments.

use std::time::Duration;

use tailfold_protocol::{
    AppId, DeploymentId, Error, GroupId, InputOffset, OutputOffset, Timestamp,
    deployment::Deployment,
    records::{InputBatch, OutputBatch},
    release::find_page_length,
    shard::{LogKind, ShardRequest, ShardResponse, WorkloadInfo, WorkloadQuery, WorkloadRef},
};

use crate::{Client, OutputFollower};

impl Client {
    /// Sends `query` at once. [`WorkloadQuery`] names the response to each query.
    pub fn read_workload(
        &self,
        app: AppId,
        key: &str,
        query: WorkloadQuery,
    ) -> impl Future<Output = Result<ShardResponse, Error>> + use<> {
        let workload = WorkloadRef::Key { app, key: key.to_owned() };
        self.request_shard(self.locate_shard(app, key), ShardRequest::Read { workload, query })
    }

    /// Like [`Self::read_workload`], but refuses `Inputs` and `Outputs` from before the audit horizon
    /// with [`Error::Trimmed`], also while they are still stored.
    pub fn read_within_horizon(
        &self,
        app: AppId,
        key: &str,
        query: WorkloadQuery,
    ) -> impl Future<Output = Result<ShardResponse, Error>> + use<> {
        let start = match query {
            WorkloadQuery::Inputs { from, .. } => Some((LogKind::Inputs, from.0)),
            WorkloadQuery::Outputs { from, .. } => Some((LogKind::Outputs, from.0)),
            _ => None,
        };
        let check = start.map(|(log, from)| (from, self.find_first_unexpired(app, key, log, from)));
        let response = self.read_workload(app, key, query);
        async move {
            if let Some((requested, first)) = check {
                let first = first.await?;
                if first > requested {
                    return Err(Error::Trimmed { requested, first });
                }
            }
            response.await
        }
    }

    /// Returns the first offset of `log`, at or after `from`, that is inside the audit horizon.
    /// Sends the request at once. Returns `from` until format version 2 is active.
    pub fn find_first_unexpired(
        &self,
        app: AppId,
        key: &str,
        log: LogKind,
        from: u64,
    ) -> impl Future<Output = Result<u64, Error>> + use<> {
        let response = self.read_workload(app, key, WorkloadQuery::FirstUnexpired { log, from });
        async move { expect_variant!(response.await?, ShardResponse::UnexpiredOffset) }
    }

    /// Returns `None` for a workload without inputs.
    pub async fn describe_workload(
        &self,
        app: AppId,
        key: &str,
    ) -> Result<Option<WorkloadInfo>, Error> {
        let response = self.read_workload(app, key, WorkloadQuery::Describe).await?;
        Ok(expect_variant!(response, ShardResponse::Workload)?.map(|info| *info))
    }

    /// Returns at most `limit` inputs, and none at the tail.
    pub async fn read_inputs(
        &self,
        app: AppId,
        key: &str,
        from: InputOffset,
        limit: u32,
    ) -> Result<InputBatch, Error> {
        let response =
            self.read_within_horizon(app, key, WorkloadQuery::Inputs { from, limit }).await?;
        expect_variant!(response, ShardResponse::Inputs)
    }

    /// Returns at most `limit` outputs. At the tail, waits up to `wait` and then returns none.
    pub async fn read_outputs(
        &self,
        app: AppId,
        key: &str,
        from: OutputOffset,
        limit: u32,
        wait: Duration,
    ) -> Result<OutputBatch, Error> {
        let query = WorkloadQuery::Outputs { from, limit, wait };
        expect_variant!(self.read_within_horizon(app, key, query).await?, ShardResponse::Outputs)
    }

    /// Returns at most `limit` outputs, from the first one inside the audit horizon whose input
    /// offset is at least `from`.
    pub async fn read_outputs_of_inputs(
        &self,
        app: AppId,
        key: &str,
        from: InputOffset,
        limit: u32,
    ) -> Result<OutputBatch, Error> {
        let query = WorkloadQuery::OutputsOfInputs { from, limit };
        let response = self.read_workload(app, key, query).await?;
        let outputs = expect_variant!(response, ShardResponse::Outputs)?;
        let Some(first) = outputs.iter().next().transpose()? else { return Ok(outputs) };
        let from = OutputOffset(
            self.find_first_unexpired(app, key, LogKind::Outputs, first.offset.0).await?,
        );
        if from == first.offset {
            return Ok(outputs);
        }
        let query = WorkloadQuery::Outputs { from, limit, wait: Duration::ZERO };
        expect_variant!(self.read_workload(app, key, query).await?, ShardResponse::Outputs)
    }

    /// Returns the final count of the inputs stamped at or before `time`. `None` selects the start
    /// of the audit horizon.
    pub async fn find_offset_at_time(
        &self,
        app: AppId,
        key: &str,
        time: Option<Timestamp>,
    ) -> Result<InputOffset, Error> {
        let query = WorkloadQuery::OffsetAtTime { time };
        expect_variant!(self.read_workload(app, key, query).await?, ShardResponse::Offset)
    }

    /// Returns a reader that waits for each output from `from` on.
    pub fn follow_outputs(&self, app: AppId, key: &str, from: OutputOffset) -> OutputFollower {
        OutputFollower::new(self.clone(), app, key, from)
    }

    /// Returns the deployments that `shard` has installed, oldest first.
    pub async fn list_deployments(
        &self,
        shard: GroupId,
        app: AppId,
    ) -> Result<Vec<Deployment>, Error> {
        let mut deployments = Vec::new();
        loop {
            let after = DeploymentId(deployments.len() as u32);
            let request = ShardRequest::ListDeployments { app, after: Some(after) };
            let response = self.request_shard(shard, request).await?;
            let mut page = expect_variant!(response, ShardResponse::Deployments)?;
            // Before wire version 4, a leader returns all of them.
            page.retain(|deployment| deployment.id > after);
            let is_last_page = find_page_length(&page).is_none();
            deployments.append(&mut page);
            if is_last_page {
                return Ok(deployments);
            }
        }
    }
}
