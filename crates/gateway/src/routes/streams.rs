//! JSON Lines responses.
//!
//! A stream reads its source only when the socket accepts more data, so a slow reader holds one
//! batch in the gateway and slows no writer.

use std::{convert::Infallible, time::Duration};

use axum::{
    body::Body,
    http::header::{CONTENT_TYPE, HeaderName},
    response::{IntoResponse, Response},
};
use futures_util::{Stream, StreamExt, stream};

use crate::{access::Caller, error::ApiError, lines::LineEncoder};

const X_ACCEL_BUFFERING: HeaderName = HeaderName::from_static("x-accel-buffering");
/// Proxies close a response that is silent for 60 s.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(25);

pub(super) fn create_lines_response(lines: impl Into<Body>) -> Response {
    // Without the second header, nginx holds a stream's lines until its buffer is full.
    let headers = [(CONTENT_TYPE, "application/x-ndjson"), (X_ACCEL_BUFFERING, "no")];
    (headers, lines.into()).into_response()
}

/// Streams `chunks` of whole lines. An error or an interruption becomes the last line. An idle
/// stream sends a space, which JSON permits before the next line's value.
pub(super) fn stream_lines(
    caller: Caller,
    chunks: impl Stream<Item = Result<Vec<u8>, ApiError>> + Send + 'static,
) -> Response {
    let lines = end_at_interruption(caller, chunks).map(|result| {
        Ok::<_, Infallible>(result.unwrap_or_else(|error| {
            let mut encoder = LineEncoder::default();
            encoder.write_object(&error);
            encoder.take_lines()
        }))
    });
    let lines = stream::unfold(Box::pin(lines), |mut lines| async {
        let chunk = tokio::time::timeout(KEEPALIVE_INTERVAL, lines.next()).await;
        Some((chunk.unwrap_or_else(|_| Some(Ok(b" ".to_vec())))?, lines))
    });
    create_lines_response(Body::from_stream(lines))
}

/// Ends `chunks` after its first error, or with an error when the caller is interrupted.
pub(super) fn end_at_interruption(
    caller: Caller,
    chunks: impl Stream<Item = Result<Vec<u8>, ApiError>> + Send + 'static,
) -> impl Stream<Item = Result<Vec<u8>, ApiError>> + Send + 'static {
    let state = (Box::pin(caller.wait_for_interruption()), Box::pin(chunks));
    stream::unfold(Some(state), |state| async {
        let (mut interruption, mut chunks) = state?;
        let result = tokio::select! {
            biased;
            error = &mut interruption => Err(error),
            result = chunks.next() => result?,
        };
        let state = result.is_ok().then_some((interruption, chunks));
        Some((result, state))
    })
}
