//! JSON Lines responses.
//!
//! A stream reads its source only when the socket accepts more data, so a slow reader holds one
//! batch in the gateway and slows no writer.

use std::{convert::Infallible, sync::Weak, time::Duration};

use axum::{
    body::Body,
    http::header::{CONTENT_TYPE, HeaderName},
    response::{IntoResponse, Response},
};
use futures_util::{Stream, StreamExt, stream};
use tailfold_protocol::Error;
use tokio::sync::mpsc;

use crate::{
    access::Caller, connection_activity::ConnectionActivity, error::ApiError, lines::LineEncoder,
    response_charge::wait_while_writing,
};

const X_ACCEL_BUFFERING: HeaderName = HeaderName::from_static("x-accel-buffering");
/// Proxies close a response that is silent for 60 s.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(25);

/// A producer can hold a permit of the auditor, which a reader that stops must not keep.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct ChunkSender(mpsc::Sender<Result<Vec<u8>, ApiError>>, Weak<ConnectionActivity>);

impl ChunkSender {
    /// Waits while the response is not being read, and fails once it is dropped.
    pub(super) async fn send_chunk(&self, chunk: Vec<u8>) -> Result<(), Error> {
        let result = wait_while_writing(&self.1, WRITE_TIMEOUT, self.0.send(Ok(chunk))).await;
        result.and_then(Result::ok).ok_or_else(|| {
            Error::Unavailable(format!("the response was not read for {WRITE_TIMEOUT:?}"))
        })
    }
}

/// Runs `produce` until the returned stream is dropped. An error before the first chunk is returned
/// here, so that it gets its status code.
pub(super) async fn spawn_chunk_producer<
    F: Future<Output = Result<(), ApiError>> + Send + 'static,
>(
    connection: Weak<ConnectionActivity>,
    produce: impl FnOnce(ChunkSender) -> F,
) -> Result<stream::BoxStream<'static, Result<Vec<u8>, ApiError>>, ApiError> {
    let (sender, mut receiver) = mpsc::channel(2);
    let producer = produce(ChunkSender(sender.clone(), connection));
    tokio::spawn(async move {
        let result = tokio::select! {
            result = producer => result,
            () = sender.closed() => return,
        };
        if let Err(error) = result {
            let _ = sender.send(Err(error)).await;
        }
    });
    let first_chunk = receiver.recv().await.transpose()?;
    let later_chunks = stream::poll_fn(move |context| receiver.poll_recv(context));
    Ok(stream::iter(first_chunk.map(Ok)).chain(later_chunks).boxed())
}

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
    stream_with_keepalives(end_at_interruption(caller, chunks).map(|result| {
        result.unwrap_or_else(|error| {
            let mut encoder = LineEncoder::default();
            encoder.write_object(&error);
            encoder.take_lines()
        })
    }))
}

/// Like [`stream_lines`], for `chunks` that handle their own errors and interruptions.
pub(super) fn stream_with_keepalives(
    chunks: impl Stream<Item = Vec<u8>> + Send + 'static,
) -> Response {
    let lines = chunks.map(Ok::<_, Infallible>);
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

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
        os::fd::AsRawFd,
        sync::Arc,
    };

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_chunk_waits_while_its_connection_accepts_bytes() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut socket = listener.accept().unwrap().0;
        let activity = ConnectionActivity::new(socket.as_raw_fd());
        // No chunk is taken, as while the kernel's buffer is full.
        let (sender, _receiver) = mpsc::channel(1);
        let sender = ChunkSender(sender, Arc::downgrade(&activity));
        sender.send_chunk(Vec::new()).await.unwrap();
        let send = tokio::spawn(async move { sender.send_chunk(Vec::new()).await });
        for _ in 0..4 {
            tokio::time::sleep(WRITE_TIMEOUT * 4 / 5).await;
            assert!(!send.is_finished());
            socket.write_all(&[0]).unwrap();
            client.read_exact(&mut [0]).unwrap();
            // The reply carries the acknowledgement.
            client.write_all(&[0]).unwrap();
            socket.read_exact(&mut [0]).unwrap();
        }
        assert!(send.await.unwrap().is_err());
    }
}
