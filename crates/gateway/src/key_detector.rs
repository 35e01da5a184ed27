//! Finds out whether a bulk append that is refused before its lines are decoded has idempotency keys.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll},
    time::Duration,
};

use axum::{
    body::{Body, BodyDataStream},
    extract::Request,
};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use memchr::memmem;

use crate::content_coding::ContentCoding;

const FIELD_NAME: &[u8] = b"idempotency_key";
/// The field's name, and the starts of the JSON escapes of its characters.
const PATTERNS: [&[u8]; 4] = [FIELD_NAME, br"\u005", br"\u006", br"\u007"];
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

struct Scan {
    chunks: BodyDataStream,
    /// The last bytes of the earlier chunks, in which a match can start.
    suffix: Vec<u8>,
    may_have_key: bool,
}

/// Searches a request's body while it is read, in constant memory.
#[derive(Clone)]
pub(crate) struct KeyDetector(Arc<Mutex<Scan>>);

impl KeyDetector {
    pub(crate) fn attach_to_request(request: &mut Request) -> Self {
        let detector = Self(Arc::new(Mutex::new(Scan {
            chunks: std::mem::take(request.body_mut()).into_data_stream(),
            suffix: Vec::new(),
            may_have_key: !matches!(ContentCoding::from_headers(request.headers()), Ok(None)),
        })));
        *request.body_mut() = Body::from_stream(detector.stream_chunks());
        detector
    }

    /// Discards the rest of the body. Returns `false` only if all of it has arrived without a key.
    pub(crate) async fn may_have_key(self) -> bool {
        let mut chunks = self.stream_chunks();
        let drain_body =
            async { while !self.lock_scan().may_have_key && chunks.next().await.is_some() {} };
        tokio::time::timeout(DRAIN_TIMEOUT, drain_body).await.is_err()
            || self.lock_scan().may_have_key
    }

    fn stream_chunks(&self) -> impl Stream<Item = Result<Bytes, axum::Error>> + use<> {
        let detector = self.clone();
        stream::poll_fn(move |context| detector.lock_scan().poll_chunk(context))
    }

    fn lock_scan(&self) -> MutexGuard<'_, Scan> {
        self.0.lock().expect("no thread panics while it holds the lock")
    }
}

impl Scan {
    fn poll_chunk(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Bytes, axum::Error>>> {
        let result = self.chunks.poll_next_unpin(context);
        match &result {
            Poll::Ready(Some(Ok(chunk))) if !self.may_have_key => self.search_chunk(chunk),
            Poll::Ready(Some(Err(_))) => self.may_have_key = true,
            _ => {}
        }
        result
    }

    fn search_chunk(&mut self, chunk: &[u8]) {
        let has_match =
            |bytes| PATTERNS.iter().any(|pattern| memmem::find(bytes, pattern).is_some());
        let (prefix, remainder) = chunk.split_at(chunk.len().min(FIELD_NAME.len()));
        self.suffix.extend(prefix);
        self.may_have_key = has_match(&self.suffix) || has_match(chunk);
        self.suffix.extend(&remainder[remainder.len().saturating_sub(FIELD_NAME.len())..]);
        self.suffix.drain(..self.suffix.len().saturating_sub(FIELD_NAME.len()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads the first chunk through the request, and leaves the others to the detector.
    async fn detect_key(body: &'static str, chunk_bytes: usize, is_complete: bool) -> bool {
        let chunks = stream::iter(body.as_bytes().chunks(chunk_bytes).map(Ok::<_, axum::Error>));
        let chunks = chunks.chain(stream::pending().take((!is_complete).into()));
        let mut request = Request::new(Body::from_stream(chunks));
        let detector = KeyDetector::attach_to_request(&mut request);
        request.into_body().into_data_stream().next().await;
        detector.may_have_key().await
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_complete_body_without_the_field_has_no_key() {
        for (body, expected) in [
            (r#"{"key":"merchant-4711","text":"a","idempotency_key":"p1"}"#, true),
            (r#"{"key":"merchant-4711","text":"a","idempotency\u005fkey":"p1"}"#, true),
            (r#"{"key":"merchant-4711","text":"caf\u00e9 idempotency"}"#, false),
        ] {
            for chunk_bytes in 1..=body.len() {
                assert_eq!(detect_key(body, chunk_bytes, true).await, expected, "{chunk_bytes}");
                assert!(detect_key(body, chunk_bytes, false).await);
            }
        }
    }
}
