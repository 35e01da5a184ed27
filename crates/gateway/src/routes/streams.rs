//! JSON Lines responses.
//!
//! A stream reads its source only when the socket accepts more data, so a slow reader holds one
//! batch in the gateway and slows no writer.

use std::convert::Infallible;

use axum::{
    body::Body,
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use futures_util::{Stream, StreamExt, stream};

use crate::{access::Caller, error::ApiError, lines::LineEncoder};

pub(super) fn create_lines_response(lines: impl Into<Body>) -> Response {
    ([(CONTENT_TYPE, "application/x-ndjson")], lines.into()).into_response()
}

/// Streams `chunks` of whole lines. An error or an interruption becomes the last line.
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
