//! The response to a bulk append that waits for each record's outputs.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use axum::response::Response;
use futures_util::{FutureExt, StreamExt, stream};
use tailfold_client::{AppendError, Receipt};
use tailfold_protocol::{AppId, Error, records::OutputBatch};

use super::streams::stream_with_keepalives;
use crate::{
    access::Caller,
    error::ApiError,
    lines::{Encoding, LineEncoder},
};

/// Bounds the outputs that one response holds while its caller does not read.
const MAX_CONCURRENT_WAIT_COUNT: usize = 16;

/// Ends the wait for `outputs` at `interruption`, like a timeout, so that the receipt is returned.
pub(super) async fn wait_until_interrupted(
    outputs: impl Future<Output = Result<Option<OutputBatch>, Error>>,
    interruption: impl Future,
) -> Result<Option<OutputBatch>, Error> {
    tokio::select! {
        biased;
        _ = interruption => Ok(None),
        outputs = outputs => outputs,
    }
}

pub(super) struct Calls {
    pub app: AppId,
    /// The workload key of each record.
    pub keys: Vec<String>,
    pub wait: Duration,
    pub encoding: Encoding,
}

impl Calls {
    /// Streams one line for each of `results`. `reservation` is dropped when the response ends.
    pub fn stream_results(
        self,
        caller: Caller,
        results: Vec<Result<Receipt, AppendError>>,
        reservation: impl Send + 'static,
    ) -> Response {
        let Self { app, keys, wait, encoding } = self;
        let (client, deadline) = (caller.gateway.client.clone(), Instant::now() + wait);
        let interruption = caller.wait_for_interruption().map(drop).boxed().shared();
        // Each further record of a shard that has not answered by `deadline` would add a timeout.
        let silent_shards = Arc::new(Mutex::new(BTreeSet::new()));
        let lines = stream::iter(keys.into_iter().zip(results)).map(move |(key, result)| {
            let (client, interruption, silent_shards, _reservation) =
                (client.clone(), interruption.clone(), silent_shards.clone(), &reservation);
            async move {
                let mut encoder = LineEncoder::new(encoding);
                let write_line = async {
                    let (receipt, wait) = (result?, deadline - Instant::now());
                    // The block sends no request after the interruption.
                    let outputs = async {
                        let shard = client.locate_shard(app, &key);
                        let lock_shards = || silent_shards.lock().expect("no panic holds the lock");
                        if lock_shards().contains(&shard) {
                            return Ok(None);
                        }
                        let outputs = client.request_outputs(app, &key, receipt, wait).await;
                        if outputs.is_none() && Instant::now() >= deadline {
                            lock_shards().insert(shard);
                        }
                        outputs.unwrap_or(Ok(None))
                    };
                    let outputs = wait_until_interrupted(outputs, interruption).await;
                    let outputs =
                        outputs.map_err(|error| ApiError::from(error).mark_saved(&receipt))?;
                    (encoder.write_call_result(None, &receipt, outputs.as_ref()))
                        .map_err(|error| ApiError::from(error).mark_saved(&receipt))
                };
                if let Err(error) = write_line.await {
                    encoder.write_object(&error);
                }
                encoder.take_lines()
            }
        });
        stream_with_keepalives(lines.buffered(MAX_CONCURRENT_WAIT_COUNT))
    }
}
