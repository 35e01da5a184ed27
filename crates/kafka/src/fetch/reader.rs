//! A task that fills one partition's buffer from a subscription, ahead of the consumer's fetches.

use std::{convert::Infallible, sync::Arc, time::Duration};

use kafka_protocol::ResponseError;
use parking_lot::{Mutex, MutexGuard};
use tailfold_client::{SubscribeOptions, Subscription};
use tailfold_fair_limit::{FairPermit, Requester};
use tailfold_protocol::{
    AppId, Error, GroupId, OutputSequence,
    kafka::{OutputLocation, OutputTarget},
};
use tokio::{sync::Notify, task::JoinHandle, time::sleep};

use super::{
    buffer::{OutputBuffer, encode_chunk, measure_batches},
    offsets::{locate_outputs, subscribe_partition},
};
use crate::{access::Caller, broker::Broker, error::Refusal};

const WATERMARK_INTERVAL: Duration = Duration::from_secs(1);
/// A buffer that is not fetched for this long is freed if another reader waits for memory.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Gives the chunks that no fetch needs yet a smaller share, which leaves room for the others.
const READ_AHEAD_KEY: &str = "read-ahead";

/// Dropping it ends the subscription.
pub(super) struct PartitionReader {
    shared: Arc<SharedState>,
    task: JoinHandle<()>,
}

struct SharedState {
    broker: Arc<Broker>,
    partition: (AppId, GroupId),
    requester: Requester,
    buffer: Mutex<OutputBuffer>,
    buffer_changed: Arc<Notify>,
    offset_advanced: Notify,
    chunk_received: Notify,
}

impl PartitionReader {
    pub fn start(
        caller: &Caller,
        partition: (AppId, GroupId),
        offset: i64,
        buffer_changed: Arc<Notify>,
    ) -> Self {
        let shared = Arc::new(SharedState {
            broker: caller.broker.clone(),
            partition,
            requester: Requester { app: Some(partition.0), ..caller.create_requester() },
            buffer: OutputBuffer::new(offset).into(),
            buffer_changed,
            offset_advanced: Notify::new(),
            chunk_received: Notify::new(),
        });
        let (state, key_prefix) = (shared.clone(), caller.grant.key_prefix.clone());
        let task = tokio::spawn(async move {
            let Err(refusal) = state.read_outputs(offset, key_prefix).await;
            state.buffer.lock().record_failure(refusal);
            state.buffer_changed.notify_one();
        });
        Self { shared, task }
    }

    /// Returns false if a fetch from `offset` needs another reader.
    pub fn advance_offset(&mut self, offset: i64) -> bool {
        let is_covered = self.lock_buffer().advance_offset(offset);
        self.shared.offset_advanced.notify_one();
        is_covered
    }

    pub fn lock_buffer(&self) -> MutexGuard<'_, OutputBuffer> {
        self.shared.buffer.lock()
    }
}

impl Drop for PartitionReader {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// The consumer fetches the same offset again, and a new reader checks whether it is in range.
fn convert_error(error: Error) -> Refusal {
    Refusal::new(ResponseError::NotLeaderOrFollower, error)
}

impl SharedState {
    async fn read_outputs(&self, offset: i64, key_prefix: String) -> Result<Infallible, Refusal> {
        let location = self.refresh_location(OutputTarget::Sequence(OutputSequence(offset as u64)));
        let OutputLocation { first, high_watermark, target } =
            location.await.map_err(convert_error)?;
        let refuse_offset = || {
            let message = format!("offset {offset} is outside {first} to {high_watermark}");
            Refusal::new(ResponseError::OffsetOutOfRange, message)
        };
        // The location covers the whole application. Only a subscription considers the key prefix.
        let is_expired_prefix = !key_prefix.is_empty() && (offset as u64) < first.0;
        let start = target
            .or(is_expired_prefix.then_some(OutputSequence(offset as u64)))
            .ok_or_else(refuse_offset)?;
        let options = SubscribeOptions { key_prefix, ..Default::default() };
        let subscription = subscribe_partition(&self.broker, self.partition, start, options);
        let mut subscription = match subscription.await {
            Err(Error::Trimmed { .. }) if target.is_none() || start < first => {
                return Err(refuse_offset());
            }
            result => result.map_err(convert_error)?,
        };
        if target.is_none() {
            self.refresh_location(OutputTarget::Latest).await.map_err(convert_error)?;
        }
        let Err(error) = tokio::select! {
            biased;
            result = self.follow_watermark() => result,
            error = self.wait_for_stall() => Err(error),
            result = self.fill_buffer(&mut subscription) => result,
        };
        // The shard can find an expired output of the prefix after its first response.
        let position = subscription.get_cursor().get_position(self.partition.1);
        if matches!(error, Error::Trimmed { .. })
            && position.is_some_and(|position| position.sequence < first)
        {
            return Err(refuse_offset());
        }
        Err(convert_error(error))
    }

    async fn refresh_location(&self, target: OutputTarget) -> Result<OutputLocation, Error> {
        let location = locate_outputs(&self.broker, self.partition, target).await?;
        if location.target.is_some() {
            let mut buffer = self.buffer.lock();
            buffer.log_start_offset = Some(location.first.0 as i64);
            buffer.high_watermark =
                buffer.high_watermark.max(Some(location.high_watermark.0 as i64));
            self.buffer_changed.notify_one();
        }
        Ok(location)
    }

    async fn fill_buffer(&self, subscription: &mut Subscription) -> Result<Infallible, Error> {
        loop {
            while self.buffer.lock().is_full() {
                self.offset_advanced.notified().await;
            }
            let chunk = subscription.next_batch().await?;
            let (batches, scanned_end) = (encode_chunk(&chunk)?, chunk.next_sequence.0 as i64);
            drop(chunk);
            let charge = self.charge_chunk(measure_batches(&batches)).await?;
            self.buffer.lock().push_batches(batches, charge, scanned_end);
            self.buffer_changed.notify_one();
            self.chunk_received.notify_one();
        }
    }

    /// The subscription's window bounds the chunk that waits here.
    async fn charge_chunk(&self, size_bytes: usize) -> Result<FairPermit, Error> {
        let create_permit = |key: Option<&str>| {
            let requester = Requester { key: key.map(Into::into), ..self.requester.clone() };
            self.broker.limits.outputs.create_permit(requester)
        };
        while !self.buffer.lock().is_empty() {
            let mut permit = create_permit(Some(READ_AHEAD_KEY));
            if permit.try_grow_to(size_bytes) {
                return Ok(permit);
            }
            self.offset_advanced.notified().await;
        }
        let mut permit = create_permit(None);
        permit.grow_to(size_bytes, None).await.map(|()| permit)
    }

    async fn wait_for_stall(&self) -> Error {
        loop {
            sleep(STALL_TIMEOUT).await;
            let buffer = self.buffer.lock();
            if !buffer.is_empty()
                && buffer.last_fetched_at.elapsed() >= STALL_TIMEOUT
                && self.broker.limits.outputs.has_waiters()
            {
                return Error::Overloaded(format!(
                    "the outputs were not fetched for {STALL_TIMEOUT:?}"
                ));
            }
        }
    }

    /// The subscription of a consumer that lags, or that has a key prefix, does not show the end.
    async fn follow_watermark(&self) -> Result<Infallible, Error> {
        loop {
            self.chunk_received.notified().await;
            sleep(WATERMARK_INTERVAL).await;
            self.refresh_location(OutputTarget::Latest).await?;
        }
    }
}
