//! Reads of one workload's committed history from a cluster.

use bytes::Bytes;
use tailfold_client::Client;
use tailfold_protocol::{
    AppId, ChunkOffset, Error, InputOffset, Timestamp,
    deployment::Deployment,
    shard::{ShardResponse, WorkloadQuery},
    step::SnapshotRecord,
};

use crate::AuditError;

const MAX_ATTEMPT_COUNT: usize = 4;

/// One workload in a cluster.
#[derive(Clone)]
pub struct WorkloadSource {
    pub client: Client,
    pub app: AppId,
    pub key: String,
}

fn create_response_error() -> Error {
    Error::Unavailable("a log node sent a response of the wrong type".into())
}

impl WorkloadSource {
    pub async fn open(client: &Client, app: &str, key: &str) -> Result<Self, Error> {
        Ok(Self {
            client: client.clone(),
            app: client.find_application(app).await?,
            key: key.into(),
        })
    }

    /// Counts the inputs stamped at or before `time`, or before the audit horizon for `None`.
    pub async fn count_inputs(&self, time: Option<Timestamp>) -> Result<InputOffset, Error> {
        self.client.find_offset_at_time(self.app, &self.key, time).await
    }

    pub async fn list_deployments(&self) -> Result<Vec<Deployment>, Error> {
        self.client.list_deployments(self.client.locate_shard(self.app, &self.key), self.app).await
    }

    pub async fn read_chunk(&self, offset: ChunkOffset) -> Result<Bytes, Error> {
        match self.send_query(WorkloadQuery::Chunk { offset }).await? {
            ShardResponse::Bytes(chunk) => Ok(chunk),
            _ => Err(create_response_error()),
        }
    }

    /// Repeats `attempt` if trimming or thinning removed data while it ran. The next attempt
    /// starts from a retained snapshot, or is refused because the horizon has moved.
    pub async fn retry_after_trim<T, F: Future<Output = Result<T, AuditError>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T, AuditError> {
        for _ in 1..MAX_ATTEMPT_COUNT {
            match attempt().await {
                Err(AuditError::Cluster(Error::Trimmed { .. })) => {}
                // Trimmed outputs are omitted from a read, which then looks like a mismatch.
                Err(AuditError::Mismatch { offset, .. })
                    if offset < self.count_inputs(None).await? => {}
                result => return result,
            }
        }
        attempt().await
    }

    fn send_query(
        &self,
        query: WorkloadQuery,
    ) -> impl Future<Output = Result<ShardResponse, Error>> + use<> {
        self.client.read_workload(self.app, &self.key, query)
    }

    pub async fn find_snapshot(
        &self,
        query: WorkloadQuery,
    ) -> Result<Option<SnapshotRecord>, Error> {
        match self.send_query(query).await? {
            ShardResponse::Snapshot(snapshot) => Ok(snapshot),
            _ => Err(create_response_error()),
        }
    }
}
