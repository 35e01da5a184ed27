//! Linearizable reads of workloads and deployments.

use std::time::Duration;

use bytes::Bytes;
use tailfold_protocol::{
    AppId, DeploymentId, Error, GroupId, InputOffset, OutputOffset, Timestamp, WorkloadIndex,
    deployment::Deployment,
    records::{InputBatch, OutputBatch},
    shard::{ShardRequest, ShardResponse, WorkloadInfo, WorkloadQuery, WorkloadRef},
};

use crate::Client;

const FOLLOW_WAIT: Duration = Duration::from_secs(10);
const WORKLOADS_PER_PAGE: u32 = 2048;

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
        let response = self.read_workload(app, key, WorkloadQuery::Inputs { from, limit }).await?;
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
        expect_variant!(self.read_workload(app, key, query).await?, ShardResponse::Outputs)
    }

    /// Returns at most `limit` outputs, from the first retained one whose input offset is at least
    /// `from`.
    pub async fn read_outputs_of_inputs(
        &self,
        app: AppId,
        key: &str,
        from: InputOffset,
        limit: u32,
    ) -> Result<OutputBatch, Error> {
        let query = WorkloadQuery::OutputsOfInputs { from, limit };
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
        OutputFollower { client: self.clone(), app, key: key.to_owned(), next_offset: from }
    }

    /// Returns the deployments that `shard` has installed, oldest first.
    pub async fn list_deployments(
        &self,
        shard: GroupId,
        app: AppId,
    ) -> Result<Vec<Deployment>, Error> {
        let response = self.request_shard(shard, ShardRequest::ListDeployments { app }).await?;
        expect_variant!(response, ShardResponse::Deployments)
    }

    /// Returns the instrumented module of a deployment that `shard` has installed.
    pub async fn read_module(
        &self,
        shard: GroupId,
        app: AppId,
        deployment: DeploymentId,
    ) -> Result<Bytes, Error> {
        let response =
            self.request_shard(shard, ShardRequest::GetModule { app, deployment }).await?;
        expect_variant!(response, ShardResponse::Bytes)
    }

    /// Returns the workloads of `app` in all shards whose key starts with `key_prefix`.
    pub async fn list_workloads(
        &self,
        app: AppId,
        key_prefix: &str,
    ) -> Result<Vec<WorkloadInfo>, Error> {
        let mut workloads = Vec::new();
        for shard in self.shared.layout.list_shards() {
            let mut start = WorkloadIndex(0);
            loop {
                let (key_prefix, limit) = (key_prefix.to_owned(), WORKLOADS_PER_PAGE);
                let request = ShardRequest::ListWorkloads { app, key_prefix, start, limit };
                let page = self.request_shard(shard, request).await?;
                let page = expect_variant!(page, ShardResponse::Workloads)?;
                let Some(last) = page.last() else { break };
                start = last.index + 1;
                workloads.extend(page);
            }
        }
        Ok(workloads)
    }
}

/// Reads one workload's outputs as they commit.
pub struct OutputFollower {
    client: Client,
    app: AppId,
    key: String,
    next_offset: OutputOffset,
}

impl OutputFollower {
    /// Waits for at least one output. A cancelled or failed call loses none.
    pub async fn next_batch(&mut self) -> Result<OutputBatch, Error> {
        loop {
            let Self { client, app, key, next_offset } = self;
            let outputs =
                client.read_outputs(*app, key, *next_offset, u32::MAX, FOLLOW_WAIT).await?;
            if let Some(last) = outputs.iter().last().transpose()? {
                *next_offset = last.offset + 1;
                return Ok(outputs);
            }
        }
    }
}
