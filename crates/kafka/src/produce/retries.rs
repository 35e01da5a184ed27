//! Reports for how long a producer's batch has waited at this gateway, over all its attempts.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tailfold_client::core::MIN_REPORTED_WAIT;
use tailfold_protocol::{
    AppId,
    wait::{BATCH_REPORT_INTERVAL, BatchWait},
};
use tokio::time::{Instant, sleep};

use super::{PendingAppend, idempotent::is_retriable};
use crate::{broker::Broker, error::Refusal, records::ProducerSequence};

/// A batch without an attempt for this long was abandoned, or saved through another gateway.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_FAILED_BATCH_COUNT: usize = 4096;

/// The application, the producer id, its epoch and the first sequence.
type BatchKey = (AppId, i64, i16, i32);

struct Failure {
    first_attempt_at: Instant,
    failed_at: Instant,
    message: String,
}

/// The batches whose last attempt received a retriable error.
#[derive(Default)]
pub(crate) struct FailedBatches(Mutex<BTreeMap<BatchKey, Failure>>);

/// One transmission of a batch.
#[derive(Clone)]
pub(super) struct Attempt {
    broker: Arc<Broker>,
    key: BatchKey,
    first_attempt_at: Instant,
    last_error: Option<String>,
}

impl Attempt {
    pub fn start(broker: Arc<Broker>, app: AppId, sequence: ProducerSequence) -> Self {
        let key = (app, sequence.producer_id, sequence.epoch, sequence.first_sequence);
        let failure = broker.failed_batches.0.lock().remove(&key);
        let failure = failure.filter(|failure| failure.failed_at.elapsed() < RETRY_TIMEOUT);
        let first_attempt_at =
            failure.as_ref().map_or_else(Instant::now, |failure| failure.first_attempt_at);
        Self { broker, key, first_attempt_at, last_error: failure.map(|failure| failure.message) }
    }

    /// Reports the wait until `future` is ready.
    pub async fn await_step<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        loop {
            tokio::select! {
                biased;
                output = &mut future => return output,
                () = sleep(BATCH_REPORT_INTERVAL) => self.report_wait(),
            }
        }
    }

    pub async fn finish_append(self, pending: PendingAppend) -> Result<(), Refusal> {
        let result = self.await_step(pending).await;
        self.record_result(&result);
        result
    }

    fn record_result(mut self, result: &Result<(), Refusal>) {
        let Some(refusal) = result.as_ref().err().filter(|refusal| is_retriable(refusal.code))
        else {
            return;
        };
        self.last_error = Some(refusal.message.clone());
        self.report_wait();
        let mut failures = self.broker.failed_batches.0.lock();
        if failures.len() == MAX_FAILED_BATCH_COUNT {
            failures.retain(|_, failure| failure.failed_at.elapsed() < RETRY_TIMEOUT);
        }
        if failures.len() < MAX_FAILED_BATCH_COUNT {
            let (first_attempt_at, message) = (self.first_attempt_at, refusal.message.clone());
            failures
                .insert(self.key, Failure { first_attempt_at, failed_at: Instant::now(), message });
        }
    }

    fn report_wait(&self) {
        let (app, duration) = (self.key.0, self.first_attempt_at.elapsed());
        if duration >= MIN_REPORTED_WAIT {
            self.broker.client.report_wait(BatchWait {
                app,
                duration,
                error: self.last_error.clone(),
            });
        }
    }
}
