//! The response to a bulk append that waits for each record's outputs.

use std::time::{Duration, Instant};

use axum::response::Response;
use futures_util::{StreamExt, stream};
use tailfold_client::{AppendError, Receipt};
use tailfold_protocol::AppId;

use super::streams::stream_lines;
use crate::{
    access::Caller,
    error::ApiError,
    lines::{Encoding, LineEncoder},
};

/// Bounds the outputs that one response holds while its caller does not read.
const MAX_CONCURRENT_WAIT_COUNT: usize = 16;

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
        let lines = stream::iter(keys.into_iter().zip(results)).map(move |(key, result)| {
            let (client, _reservation) = (client.clone(), &reservation);
            async move {
                let mut encoder = LineEncoder::new(encoding);
                let write_line = async {
                    let (receipt, wait) = (result?, deadline - Instant::now());
                    let outputs = client.wait_for_outputs(app, &key, receipt, wait).await;
                    let outputs =
                        outputs.map_err(|error| ApiError::from(error).mark_saved(&receipt))?;
                    Ok::<_, ApiError>(encoder.write_call_result(
                        None,
                        &receipt,
                        outputs.as_ref(),
                    )?)
                };
                if let Err(error) = write_line.await {
                    encoder.write_object(&error);
                }
                Ok(encoder.take_lines())
            }
        });
        stream_lines(caller, lines.buffered(MAX_CONCURRENT_WAIT_COUNT))
    }
}
