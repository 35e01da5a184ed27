//! Replays many workloads of one application concurrently, within the requester's shares.
//!
//! See journal/bulk-replay.md for the measurements.

use std::sync::Arc;

use futures_util::{Stream, StreamExt, stream::Fuse};
use tailfold_client::Client;
use tailfold_protocol::{Error, InputOffset, Timestamp, shard::WorkloadInfo};
use tokio::{sync::Semaphore, task::JoinSet, time::Instant};

use crate::{
    AuditError, Auditor, admission::Admission, history::wait_until_processed,
    source::WorkloadSource,
};

const MIN_CONCURRENT_WORKLOADS: usize = 8;
const MAX_CONCURRENT_WORKLOADS: usize = 512;
/// Twice the queries that a shard runs at once. Further workloads would only wait there, and their
/// archived ranges would leave the log node's cache between two reads of one replay.
const MAX_CONCURRENT_WORKLOADS_PER_SHARD: usize = 32;

/// What the replay of one workload starts from.
pub struct ListedWorkload {
    /// Has the workload's reservation.
    pub auditor: Auditor,
    pub source: WorkloadSource,
    pub info: WorkloadInfo,
}

impl ListedWorkload {
    /// Counts the inputs stamped at or before `time`, which the shard passed before the listing.
    pub async fn count_inputs(&self, time: Timestamp) -> Result<InputOffset, Error> {
        let WorkloadInfo { position, input_tail, last_progress_at, .. } = self.info;
        // An idle workload has no input after its last progress.
        match position.next_input_offset == input_tail && last_progress_at <= time {
            true => Ok(input_tail),
            false => self.source.count_inputs(Some(time)).await,
        }
    }

    /// Updates `info` once the inputs before `end` are processed.
    pub async fn wait_for_inputs(
        &mut self,
        end: InputOffset,
        deadline: Instant,
    ) -> Result<(), AuditError> {
        let WorkloadSource { client, app, key, .. } = &self.source;
        let timeout = deadline.saturating_duration_since(Instant::now());
        if self.info.position.next_input_offset < end
            && let Some(info) = wait_until_processed(client, *app, key, Some(end), timeout).await?
        {
            self.info = info;
        }
        Ok(())
    }
}

/// Runs one task for each item of `workloads`. Dropping it cancels them.
pub struct BulkReplay<S, T> {
    auditor: Auditor,
    client: Client,
    admission: Arc<Admission>,
    workloads: Fuse<S>,
    /// A result keeps its reservation until it is taken.
    tasks: JoinSet<(Result<T, AuditError>, Auditor)>,
    /// Grows from 1 with each result, so that few tasks compile the same module. Shrinks after a
    /// large state, so that the token's queries find memory.
    task_limit: usize,
    min_task_limit: usize,
    job_permits: Arc<Semaphore>,
}

impl<S: Stream<Item = Result<WorkloadInfo, Error>> + Unpin, T: Send + 'static> BulkReplay<S, T> {
    pub fn new(
        auditor: &Auditor,
        client: &Client,
        admission: Arc<Admission>,
        workloads: S,
    ) -> Self {
        Self {
            auditor: auditor.clone(),
            client: client.clone(),
            admission,
            workloads: workloads.fuse(),
            tasks: JoinSet::new(),
            task_limit: 1,
            min_task_limit: MIN_CONCURRENT_WORKLOADS,
            job_permits: Semaphore::new(auditor.get_pool().bulk_job_count).into(),
        }
    }

    /// For long replays: starts two tasks for each thread at once, and never fewer.
    pub fn keep_threads_busy(self) -> Self {
        let task_limit = (2 * self.auditor.get_pool().bulk_job_count).max(self.min_task_limit);
        Self { task_limit, min_task_limit: task_limit, ..self }
    }

    /// Starts `replay` for further workloads, and returns the next result in order of completion.
    pub async fn take_result<F: Future<Output = Result<T, AuditError>> + Send + 'static>(
        &mut self,
        mut replay: impl FnMut(ListedWorkload) -> F,
    ) -> Result<Option<T>, AuditError> {
        while self.tasks.len() < self.task_limit
            && let Some(info) = self.workloads.next().await.transpose()?
        {
            let source =
                WorkloadSource::new(&self.client, info.app, info.key.clone(), &self.admission);
            let auditor = self.auditor.with_bulk_workload(&source, self.job_permits.clone());
            let task = Box::pin(replay(ListedWorkload { auditor: auditor.clone(), source, info }));
            self.tasks.spawn(async move { (task.await, auditor) });
        }
        let Some(joined) = self.tasks.join_next().await else { return Ok(None) };
        let (result, auditor) = joined.map_err(std::io::Error::from)?;
        let max_limit =
            auditor.reservation.count_fitting_reservations().min(MAX_CONCURRENT_WORKLOADS);
        let shard_limit =
            self.client.get_cluster_map().shards.len() * MAX_CONCURRENT_WORKLOADS_PER_SHARD;
        self.task_limit =
            max_limit.min(shard_limit).max(self.min_task_limit).min(self.task_limit + 1);
        result.map(Some)
    }
}
