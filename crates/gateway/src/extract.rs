//! Request parsing whose failures have the API's error body.

use std::time::Duration;

use axum::{
    extract::{self, FromRequestParts, Request},
    http::{StatusCode, header::CONTENT_LENGTH, request::Parts},
};
use futures_util::StreamExt;
use serde::{Deserialize, de::DeserializeOwned};
use tailfold_protocol::{Error, text::strip_byte_order_mark};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};

use crate::{content_coding::ContentCoding, error::ApiError};

/// The total size of the request bodies that a gateway holds.
static BODY_MEMORY_BYTES: Semaphore = Semaphore::const_new(256 << 20);
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_JSON_BYTES: usize = 64 << 10;

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Path)]
pub(crate) struct AppPath {
    /// The application name.
    pub app: String,
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Path)]
pub(crate) struct WorkloadPath {
    /// The application name.
    pub app: String,
    /// The workload key, percent-encoded.
    pub key: String,
}

pub(crate) struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let result = extract::Path::from_request_parts(parts, state).await;
        Ok(Self(result.map_err(|rejection| ApiError::new_invalid(rejection.body_text()))?.0))
    }
}

pub(crate) struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let query = extract::Query::try_from_uri(&parts.uri).map_err(|rejection| {
            let cause = std::error::Error::source(&rejection).map(ToString::to_string);
            ApiError::new_invalid(format!("invalid query string: {}", cause.unwrap_or_default()))
        })?;
        Ok(Self(query.0))
    }
}

/// The query of an endpoint that has no parameters.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NoParameters {}

/// A request body, which counts against the gateway's memory budget until it is dropped.
pub(crate) struct BufferedBody {
    pub bytes: Vec<u8>,
    _permit: SemaphorePermit<'static>,
}

/// Reads and decompresses the body of `request`. A declared size above `limit_bytes` is refused
/// before any read.
pub(crate) async fn read_body(
    request: Request,
    name: &str,
    limit_bytes: usize,
) -> Result<BufferedBody, ApiError> {
    let header = request.headers().get(CONTENT_LENGTH);
    let declared_bytes = header.and_then(|value| value.to_str().ok()?.parse::<usize>().ok());
    Error::check_size(name, declared_bytes.unwrap_or(0), limit_bytes)?;
    let coding = ContentCoding::from_headers(request.headers())?;
    let reserved_bytes = declared_bytes.filter(|_| coding.is_none()).unwrap_or(limit_bytes);
    let admission =
        timeout(ADMISSION_TIMEOUT, BODY_MEMORY_BYTES.acquire_many(reserved_bytes as u32));
    let Ok(Ok(mut permit)) = admission.await else {
        return Err(Error::Overloaded(
            "the gateway's request buffers are full; retry later".into(),
        )
        .into());
    };
    let mut bytes = Vec::with_capacity(declared_bytes.unwrap_or(0));
    let mut chunks = request.into_body().into_data_stream();
    let read_chunks = async {
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk
                .map_err(|error| ApiError::new_invalid(format!("cannot read {name}: {error}")))?;
            Error::check_size(name, bytes.len() + chunk.len(), limit_bytes)?;
            bytes.extend_from_slice(&chunk);
        }
        Ok::<(), ApiError>(())
    };
    timeout(BODY_TIMEOUT, read_chunks).await.map_err(|_| {
        let message = format!("{name} did not arrive within {BODY_TIMEOUT:?}");
        ApiError::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message)
    })??;
    if let Some(coding) = coding {
        bytes = tokio::task::block_in_place(|| coding.decode_body(name, &bytes, limit_bytes))?;
        drop(permit.split(limit_bytes - bytes.len()));
    }
    Ok(BufferedBody { bytes, _permit: permit })
}

/// Reads a JSON body whatever its `Content-Type`.
pub(crate) async fn read_json<T: DeserializeOwned>(request: Request) -> Result<T, ApiError> {
    let body = read_body(request, "the request body", MAX_JSON_BYTES).await?;
    serde_json::from_slice(strip_byte_order_mark(&body.bytes))
        .map_err(|error| ApiError::new_invalid(format!("invalid request body: {error}")))
}
