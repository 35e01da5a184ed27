//! Appends with backpressure. Every append is retried until its timeout and saved at most once.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use tailfold_protocol::{
    GroupId,
    limits::MAX_APPEND_BATCH_BYTES,
    records::{AppendBatch, AppendRecord},
    shard::AppendResult,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::{
    AppendError, Client, PendingBatch, Receipt, RecordBatch,
    core::{FailureFlag, ShardAppend},
    error::describe_stopped_client,
};

/// The memory of an unfinished append besides its records.
const APPEND_OVERHEAD_BYTES: usize = 256;

/// The result of a submitted append to one shard. Dropping it does not cancel the append.
///
/// Its error covers this append alone, and no other one with the same idempotency keys.
pub struct PendingAppend(oneshot::Receiver<Result<AppendResult, AppendError>>);

impl Future for PendingAppend {
    type Output = Result<AppendResult, AppendError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map(|result| {
            result.unwrap_or_else(|_| Err(AppendError::OutcomeUnknown(describe_stopped_client())))
        })
    }
}

/// Returns the permits for `records`. An oversized batch must reach the core, which refuses it.
fn count_permits(records: &AppendBatch) -> u32 {
    (records.get_size_bytes().min(MAX_APPEND_BATCH_BYTES) + APPEND_OVERHEAD_BYTES) as u32
}

impl Client {
    /// Appends one record. Concurrent calls share batches. A failure does not affect later calls.
    pub async fn append(&self, record: &AppendRecord<'_>) -> Result<Receipt, AppendError> {
        record.check_limits().map_err(AppendError::NotSaved)?;
        let shard = self.locate_shard(record.app, record.key);
        let mut records =
            AppendBatch(Vec::with_capacity(record.key.len() + record.data.len() + 16));
        records.push(record);
        let permit = self.acquire_budget(shard, &records).await;
        let pending = self.queue_append(shard, records, 1, None, permit);
        self.get_driver(shard).wake_thread();
        (pending.await)
            .and_then(|result| Receipt::from_outcome(result.outcomes[0], result.timestamp))
            .map_err(|error| error.into_record_error(!record.idempotency_key.is_empty()))
    }

    /// Appends `batch` and returns one result for each record, in order. Records of one workload
    /// are saved in order.
    pub async fn append_batch(&self, batch: RecordBatch) -> Vec<Result<Receipt, AppendError>> {
        self.create_producer().submit_batch(batch).await.wait_for_results().await
    }

    /// Returns an empty batch for [`Self::append_batch`] or [`Producer::submit_batch`].
    pub fn create_batch(&self) -> RecordBatch {
        RecordBatch::new(self.shared.layout.clone())
    }

    /// Returns a handle for pipelined appends that keep their order.
    pub fn create_producer(&self) -> Producer {
        Producer { client: self.clone(), failure_flag: FailureFlag::default() }
    }

    fn get_budget(&self, shard: GroupId, records: &AppendBatch) -> Arc<Semaphore> {
        let key = (records.get_first_application(), shard);
        let mut budgets =
            self.shared.append_budgets.lock().expect("no thread panics while it holds the lock");
        budgets
            .entry(key)
            .or_insert_with(|| Semaphore::new(self.shared.append_budget_bytes).into())
            .clone()
    }

    async fn acquire_budget(&self, shard: GroupId, records: &AppendBatch) -> OwnedSemaphorePermit {
        let budget = self.get_budget(shard, records);
        budget.acquire_many_owned(count_permits(records)).await.expect("it is never closed")
    }

    /// The caller wakes the driver.
    fn queue_append(
        &self,
        shard: GroupId,
        records: AppendBatch,
        record_count: usize,
        failure_flag: Option<FailureFlag>,
        permit: OwnedSemaphorePermit,
    ) -> PendingAppend {
        let (sender, receiver) = oneshot::channel();
        let callback = Box::new(move |result| {
            drop(permit);
            drop(sender.send(result));
        });
        let app = records.get_first_application();
        let author = self.author.clone();
        let append = ShardAppend { app, author, records, record_count, failure_flag, callback };
        self.get_driver(shard)
            .queue_command(move |core, now| core.submit_append(now, shard, append));
        PendingAppend(receiver)
    }
}

/// A pipelined sequence of appends. Each workload's records are saved in submission order.
///
/// After one append fails, every append of this producer that is not yet sent is refused,
/// so no record overtakes a failed one. Create a new producer to continue.
pub struct Producer {
    client: Client,
    failure_flag: FailureFlag,
}

/// Fails a producer if it is dropped while it holds the producer's flag.
struct CancellationGuard<'a>(Option<&'a FailureFlag>);

impl Drop for CancellationGuard<'_> {
    fn drop(&mut self) {
        if let Some(flag) = self.0 {
            flag.set_flag(&"submit_batch was cancelled after a part of its batch");
        }
    }
}

impl Producer {
    /// Submits `batch` without waiting for its results. Waits while a shard's buffer is full.
    ///
    /// Dropping the future after it has submitted a part of `batch` fails this producer
    /// ([`Self::has_failed`]), and leaves the outcome of that batch unknown. Otherwise, no record of
    /// it is submitted.
    pub async fn submit_batch(&mut self, batch: RecordBatch) -> PendingBatch {
        let (parts, has_idempotency_key) = batch.into_parts();
        let mut pending_parts = Vec::with_capacity(parts.len());
        let mut guard = CancellationGuard(None);
        for part in parts {
            let permit = match self.try_acquire_budget(part.shard, &part.records) {
                Some(permit) => permit,
                None => {
                    self.wake_threads();
                    self.client.acquire_budget(part.shard, &part.records).await
                }
            };
            let pending = self.queue_append(part.shard, part.records, part.indexes.len(), permit);
            pending_parts.push((part.indexes, pending));
            guard.0 = Some(&self.failure_flag);
        }
        guard.0 = None;
        self.wake_threads();
        PendingBatch::new(pending_parts, has_idempotency_key)
    }

    /// Submits `record_count` records of one application that all belong to `shard`
    /// ([`Client::locate_shard`]), or returns them if that shard's buffer is full. `records` must
    /// be at most 2 MiB.
    ///
    /// # Panics
    ///
    /// If `records` has several applications, whose order no single session can keep.
    pub fn try_submit_to_shard(
        &mut self,
        shard: GroupId,
        records: AppendBatch,
        record_count: usize,
    ) -> Result<PendingAppend, AppendBatch> {
        let app = records.get_first_application();
        assert!(
            records.iter().map_while(Result::ok).all(|record| record.app == app),
            "records has other applications than id {app}; use submit_batch"
        );
        let Some(permit) = self.try_acquire_budget(shard, &records) else { return Err(records) };
        let pending = self.queue_append(shard, records, record_count, permit);
        self.client.get_driver(shard).wake_thread();
        Ok(pending)
    }

    /// Returns whether an append has failed, after which this producer saves nothing more.
    pub fn has_failed(&self) -> bool {
        self.failure_flag.is_set()
    }

    fn try_acquire_budget(
        &self,
        shard: GroupId,
        records: &AppendBatch,
    ) -> Option<OwnedSemaphorePermit> {
        let budget = self.client.get_budget(shard, records);
        budget.try_acquire_many_owned(count_permits(records)).ok()
    }

    fn queue_append(
        &self,
        shard: GroupId,
        records: AppendBatch,
        record_count: usize,
        permit: OwnedSemaphorePermit,
    ) -> PendingAppend {
        let failure_flag = Some(self.failure_flag.clone());
        self.client.queue_append(shard, records, record_count, failure_flag, permit)
    }

    fn wake_threads(&self) {
        self.client.shared.drivers.iter().for_each(|driver| driver.wake_thread());
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tailfold_protocol::{
        AppId,
        cluster::{ClusterMap, GroupPlacement},
        memory::MemoryBudget,
    };

    use super::*;

    #[test]
    fn a_cancellation_inside_a_batch_fails_the_producer() {
        let map = ClusterMap {
            shards: vec![GroupPlacement { replicas: Vec::new() }],
            ..ClusterMap::new(1, 3, Default::default())
        };
        let (client, _core) = Client::new_without_threads(
            "test",
            Default::default(),
            map.into(),
            MemoryBudget::new(0),
            0,
        );
        let data = vec![0; 1 << 20];
        let record = AppendRecord { app: AppId(0), key: "m", idempotency_key: b"", data: &data };
        // Nothing drives the core, so the buffer is full after three records.
        for (record_count, is_complete, has_failed) in
            [(1, true, false), (4, false, true), (1, false, false)]
        {
            let (mut producer, mut batch) = (client.create_producer(), client.create_batch());
            (0..record_count).for_each(|_| batch.push(&record).unwrap());
            assert_eq!(producer.submit_batch(batch).now_or_never().is_some(), is_complete);
            assert_eq!(producer.has_failed(), has_failed, "record_count={record_count}");
        }
    }
}
