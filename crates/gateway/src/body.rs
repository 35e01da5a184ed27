//! Reads request bodies, and charges their senders for the bytes that have arrived.

use std::time::Duration;

use axum::{
    extract::Request,
    http::{StatusCode, header::CONTENT_LENGTH},
};
use futures_util::StreamExt;
use serde::de::DeserializeOwned;
use tailfold_fair_limit::{FairPermit, IDLE_TIMEOUT, ReceiveBuffer, Requester};
use tailfold_protocol::{Error, text::strip_byte_order_mark};
use tokio::time::{Instant, timeout_at};

use crate::{access::Caller, content_coding::ContentCoding, error::ApiError};

const ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_JSON_BYTES: usize = 64 << 10;

impl Caller {
    /// Reads and decompresses the body of `request`, which is for the application `app`. A declared
    /// size above `limit_bytes` is refused before any read.
    pub(crate) async fn read_body(
        &self,
        app: &str,
        request: Request,
        name: &str,
        limit_bytes: usize,
    ) -> Result<ReceiveBuffer, ApiError> {
        let app = self.gateway.client.get_cluster_map().find_application(app).ok();
        let requester = Requester { app, token: self.grant.name.clone(), key: None };
        let permit = self.gateway.limits.request_memory.create_permit(requester);
        read_charged_body(request, name, limit_bytes, permit).await
    }

    /// Reads a JSON body whatever its `Content-Type`.
    pub(crate) async fn read_json<T: DeserializeOwned>(
        &self,
        request: Request,
    ) -> Result<T, ApiError> {
        let body = self.read_body("", request, "the request body", MAX_JSON_BYTES).await?;
        serde_json::from_slice(strip_byte_order_mark(&body.bytes))
            .map_err(|error| ApiError::new_invalid(format!("invalid request body: {error}")))
    }

    /// Accepts only an empty body or `{}`. Ignoring a parameter in it would widen the request.
    pub(crate) async fn refuse_body(&self, request: Request) -> Result<(), ApiError> {
        let body = self.read_body("", request, "the request body", MAX_JSON_BYTES).await?;
        match body.bytes.trim_ascii() {
            b"" | b"{}" => Ok(()),
            _ => Err(ApiError::new_invalid(
                "this endpoint takes no body; pass its parameters in the query string",
            )),
        }
    }
}

async fn read_charged_body(
    request: Request,
    name: &str,
    limit_bytes: usize,
    permit: FairPermit,
) -> Result<ReceiveBuffer, ApiError> {
    let header = request.headers().get(CONTENT_LENGTH);
    let declared_bytes = header.and_then(|value| value.to_str().ok()?.parse::<usize>().ok());
    Error::check_size(name, declared_bytes.unwrap_or(0), limit_bytes)?;
    let coding = ContentCoding::from_headers(request.headers())?;
    let mut body = ReceiveBuffer::new(permit, ADMISSION_TIMEOUT);
    let (mut chunks, end) = (request.into_body().into_data_stream(), Instant::now() + BODY_TIMEOUT);
    loop {
        let deadline = if body.is_charged() { end.min(Instant::now() + IDLE_TIMEOUT) } else { end };
        let chunk = timeout_at(deadline, chunks.next()).await.map_err(|_| {
            let cause = match deadline == end {
                true => format!("did not arrive within {BODY_TIMEOUT:?}"),
                false => format!("paused for {IDLE_TIMEOUT:?}"),
            };
            let message = format!("{name} {cause}: received_bytes={}", body.bytes.len());
            ApiError::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message)
        })?;
        let Some(chunk) = chunk else { break };
        let chunk =
            chunk.map_err(|error| ApiError::new_invalid(format!("cannot read {name}: {error}")))?;
        let size_bytes = body.bytes.len() + chunk.len();
        Error::check_size(name, size_bytes, limit_bytes)?;
        body.reserve_bytes(size_bytes, declared_bytes.unwrap_or(limit_bytes)).await?;
        body.bytes.extend_from_slice(&chunk);
    }
    if let Some(coding) = coding {
        body.charge_bytes(body.bytes.len() + limit_bytes).await?;
        body.bytes =
            tokio::task::block_in_place(|| coding.decode_body(name, &body.bytes, limit_bytes))?;
        body.permit.shrink_to(body.bytes.len());
    }
    Ok(body)
}

#[cfg(test)]
mod tests {
    use axum::{body::Body, response::IntoResponse};
    use futures_util::stream;
    use tailfold_protocol::memory::MemoryBudget;

    use super::*;
    use crate::limits::Limits;

    /// Sends `size_bytes` of an open or a complete body, and returns the status and its delay.
    async fn send_body(
        limits: &Limits,
        token: &str,
        size_bytes: usize,
        is_open: bool,
    ) -> (u16, Duration) {
        let end = stream::pending().take(is_open.into());
        let body = Body::from_stream(
            stream::iter([Ok::<_, std::io::Error>(vec![0; size_bytes])]).chain(end),
        );
        let requester = Requester { token: token.into(), ..Requester::default() };
        let permit = limits.request_memory.create_permit(requester);
        let started_at = Instant::now();
        let result = read_charged_body(Request::new(body), "the body", 16 << 20, permit).await;
        (result.map(drop).into_response().status().as_u16(), started_at.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_body_delays_only_large_bodies_of_its_token_and_times_out() {
        let limits = Limits::new(&MemoryBudget::new(80 << 20));
        let bodies = [
            (("a", 1, true), (408, BODY_TIMEOUT)),
            (("a", 4 << 20, true), (408, IDLE_TIMEOUT)),
            (("a", 1 << 20, false), (429, ADMISSION_TIMEOUT)),
            (("a", 1000, false), (200, Duration::ZERO)),
            (("b", 1 << 20, false), (200, Duration::ZERO)),
        ];
        let requests = bodies.map(|((token, size_bytes, is_open), _)| {
            send_body(&limits, token, size_bytes, is_open)
        });
        assert_eq!(
            futures_util::future::join_all(requests).await,
            bodies.map(|(_, expected)| expected)
        );
    }
}
