//! Appends a record and waits for that input's outputs.

use std::time::Duration;

use tailfold_protocol::{
    AppId, Error,
    limits::MAX_CALL_WAIT,
    records::{AppendRecord, OutputBatch},
    shard::{ShardResponse, WorkloadQuery},
    text::format_duration,
};

use crate::{AppendError, Client, Receipt};

/// The time after `wait` in which the shard's last answer can arrive.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(500);

/// A saved input and what its workload made of it.
#[derive(Clone, Debug)]
pub struct CallResult {
    pub receipt: Receipt,
    /// As returned by [`Client::wait_for_outputs`]. The input is saved also if this is an error.
    pub outputs: Result<Option<OutputBatch>, Error>,
}

impl Client {
    /// Appends `record`, and then waits up to `wait` for its outputs or its rejection. A retry with
    /// the same idempotency key returns those of the original input or, after a redrive, of its copy.
    pub async fn call(
        &self,
        record: &AppendRecord<'_>,
        wait: Duration,
    ) -> Result<CallResult, AppendError> {
        self.check_wait(wait).map_err(AppendError::NotSaved)?;
        let receipt = self.append(record).await?;
        let outputs = self.wait_for_outputs(record.app, record.key, receipt, wait).await;
        Ok(CallResult { receipt, outputs })
    }

    /// Fails if `wait` exceeds its limit or the cluster does not support calls yet.
    pub fn check_wait(&self, wait: Duration) -> Result<(), Error> {
        if wait > MAX_CALL_WAIT {
            let [wait, limit] = [wait, MAX_CALL_WAIT].map(format_duration);
            return Err(Error::InvalidRequest(format!("wait={wait} exceeds the limit of {limit}")));
        }
        Ok(())
    }

    /// Returns all outputs of the input that `receipt` names, which can be none or one rejection.
    /// Returns `None` if the input is not known to be processed within `wait`. The request is sent
    /// at once, so several of the returned futures run concurrently.
    pub fn wait_for_outputs(
        &self,
        app: AppId,
        key: &str,
        receipt: Receipt,
        wait: Duration,
    ) -> impl Future<Output = Result<Option<OutputBatch>, Error>> + use<> {
        let outputs = self.request_outputs(app, key, receipt, wait);
        async move { outputs.await.unwrap_or(Ok(None)) }
    }

    /// Like [`Self::wait_for_outputs`], and returns `None` if the shard has not answered.
    pub fn request_outputs(
        &self,
        app: AppId,
        key: &str,
        Receipt { offset, timestamp, .. }: Receipt,
        wait: Duration,
    ) -> impl Future<Output = Option<Result<Option<OutputBatch>, Error>>> + use<> {
        let query = WorkloadQuery::OutputsOfInput { offset, timestamp, wait };
        let response = (self.check_wait(wait))
            .map(|()| self.with_timeout(RESPONSE_TIMEOUT).read_workload(app, key, query));
        async move {
            match async { response?.await }.await {
                Ok(ShardResponse::NotProcessed) => Some(Ok(None)),
                Err(
                    Error::Unavailable(_)
                    | Error::ArchiveUnavailable(_)
                    | Error::Overloaded(_)
                    | Error::NotLeader { .. },
                ) => None,
                response => Some(response.and_then(|response| {
                    expect_variant!(response, ShardResponse::Outputs).map(Some)
                })),
            }
        }
    }
}
