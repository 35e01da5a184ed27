//! Reads of one workload's committed history from a cluster.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use tailfold_client::Client;
use tailfold_protocol::{
    AppId, ChunkOffset, Error, InputOffset, OutputOffset, Timestamp,
    delta::DeltaBatch,
    deployment::Deployment,
    records::{InputBatch, OutputBatch},
    shard::{ShardResponse, WorkloadQuery},
    step::SnapshotRecord,
};

use crate::{AuditError, admission::Admission};

const MAX_ATTEMPT_COUNT: usize = 4;

/// One workload in a cluster.
#[derive(Clone)]
pub struct WorkloadSource {
    pub client: Client,
    pub app: AppId,
    pub key: String,
    /// Weak, because a pipelined read can outlive its request.
    admission: Weak<Admission>,
}

/// Sends a query and returns the content of its response, which must be of the given variant.
macro_rules! run_query {
    ($source:expr, $query:expr, $variant:ident) => {
        match $source.send_query($query).await? {
            ShardResponse::$variant(content) => Ok(content),
            _ => Err(Error::Unavailable("a log node sent a response of the wrong type".into())),
        }
    };
}

impl WorkloadSource {
    pub fn new(client: &Client, app: AppId, key: String, admission: &Arc<Admission>) -> Self {
        Self { client: client.clone(), app, key, admission: Arc::downgrade(admission) }
    }

    /// Returns a source whose reads fail at once if the archive is unavailable.
    pub fn without_archive_retries(&self) -> Self {
        Self { admission: Weak::new(), ..self.clone() }
    }

    /// Counts the inputs stamped at or before `time`, or before the audit horizon for `None`.
    pub async fn count_inputs(&self, time: Option<Timestamp>) -> Result<InputOffset, Error> {
        run_query!(self, WorkloadQuery::OffsetAtTime { time }, Offset)
    }

    pub async fn list_deployments(&self) -> Result<Vec<Deployment>, Error> {
        self.client.list_deployments(self.client.locate_shard(self.app, &self.key), self.app).await
    }

    pub async fn read_inputs(&self, from: InputOffset, limit: u32) -> Result<InputBatch, Error> {
        run_query!(self, WorkloadQuery::Inputs { from, limit }, Inputs)
    }

    pub async fn read_output_page(
        &self,
        from: OutputOffset,
        limit: u32,
    ) -> Result<OutputBatch, Error> {
        run_query!(self, WorkloadQuery::Outputs { from, limit, wait: Duration::ZERO }, Outputs)
    }

    pub async fn read_outputs_of_inputs(
        &self,
        from: InputOffset,
        limit: u32,
    ) -> Result<OutputBatch, Error> {
        run_query!(self, WorkloadQuery::OutputsOfInputs { from, limit }, Outputs)
    }

    pub async fn find_snapshot(
        &self,
        query: WorkloadQuery,
    ) -> Result<Option<SnapshotRecord>, Error> {
        run_query!(self, query, Snapshot)
    }

    pub async fn read_chunk(&self, offset: ChunkOffset) -> Result<Bytes, Error> {
        run_query!(self, WorkloadQuery::Chunk { offset }, Bytes)
    }

    /// Returns the deltas that lead from `offset` toward `through`, and advances `offset` past them.
    pub async fn read_deltas(
        &self,
        offset: &mut InputOffset,
        through: InputOffset,
    ) -> Result<DeltaBatch, Error> {
        let (mut deltas, mut next_page) = (DeltaBatch::default(), Some(*offset));
        while let Some(after) = next_page.filter(|after| *after < through) {
            let page: Result<_, Error> =
                run_query!(self, WorkloadQuery::Deltas { after, through }, Deltas);
            next_page = deltas.extend_chain(&page?, offset);
        }
        Ok(deltas)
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

    async fn send_query(&self, query: WorkloadQuery) -> Result<ShardResponse, Error> {
        let Self { client, app, key, admission } = self;
        let can_retry =
            || admission.upgrade().is_some_and(|admission| admission.try_start_archive_retries());
        match client.without_archive_retries().read_workload(*app, key, query.clone()).await {
            Err(Error::ArchiveUnavailable(_)) if can_retry() => {
                client.read_workload(*app, key, query).await
            }
            result => result,
        }
    }
}
