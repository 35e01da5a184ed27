//! The HTTP API as an outside program uses it. It shares no types with the gateway.

use std::time::Duration;

use base64::prelude::*;
use reqwest::{Method, RequestBuilder, Response};
use serde::{Deserialize, Deserializer, Serialize, de::DeserializeOwned};
use tailfold_protocol::{Timestamp, access::Token};

pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// The failure of one HTTP request, or of one line of a bulk append.
#[derive(Debug, thiserror::Error)]
pub enum HttpError {
    #[error("the gateway answered with status={status}: {}", .detail.message)]
    Refused { status: u16, detail: ErrorDetail },
    #[error("the HTTP request failed: {0}")]
    Transport(#[from] reqwest::Error),
    #[error("the HTTP connection failed: {0}")]
    Connection(#[from] std::io::Error),
    #[error("the gateway's response is malformed: {0}")]
    Malformed(#[from] serde_json::Error),
}

impl HttpError {
    pub(crate) fn from_refusal(status: u16, body: &[u8]) -> Self {
        serde_json::from_slice(body).map_or_else(Self::Malformed, |body: ErrorBody| Self::Refused {
            status,
            detail: body.error,
        })
    }

    /// Returns whether the same request can succeed later.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Refused { detail, .. } => {
                matches!(
                    detail.code.as_str(),
                    "unavailable" | "outcome_unknown" | "overloaded" | "disk_full"
                )
            }
            Self::Transport(_) | Self::Connection(_) => true,
            Self::Malformed(_) => false,
        }
    }

    /// Returns whether the failure proves that the append had no effect.
    pub fn is_definitely_not_saved(&self) -> bool {
        match self {
            Self::Refused { detail, .. } => match detail.outcome.as_deref() {
                // With another code, only a different request can have saved the record.
                Some("unknown") => detail.code != "outcome_unknown",
                outcome => outcome == Some("not_saved"),
            },
            Self::Transport(error) => error.is_connect(),
            Self::Connection(_) | Self::Malformed(_) => false,
        }
    }
}

/// The `error` object of a response.
#[derive(Debug, Deserialize)]
pub struct ErrorDetail {
    pub code: String,
    pub message: String,
    pub outcome: Option<String>,
}

#[derive(Debug, Deserialize)]
struct ErrorBody {
    error: ErrorDetail,
}

/// The response to a saved append.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Acknowledgement {
    pub offset: u64,
    #[serde(deserialize_with = "decode_timestamp")]
    pub timestamp: Timestamp,
}

/// The response to an append of one record.
#[derive(Debug, Deserialize)]
pub struct AppendReply {
    #[serde(flatten)]
    pub saved: Acknowledgement,
    pub outputs: Option<Vec<OutputLine>>,
}

/// An output. Only a subscription's lines have `key`, and a rejection has no `data`.
#[derive(Debug, Deserialize)]
pub struct OutputLine {
    #[serde(default)]
    pub key: String,
    pub offset: u64,
    pub input_offset: u64,
    pub data: Option<Base64Data>,
}

/// The response to a live query.
#[derive(Debug, Deserialize)]
pub struct LiveStateBody<State> {
    pub offset: u64,
    pub state: State,
}

/// One record of a bulk append. `data` is base64.
#[derive(Serialize)]
pub struct AppendLine<'a> {
    pub key: &'a str,
    pub idempotency_key: &'a str,
    pub data: &'a str,
}

impl AppendLine<'_> {
    pub fn encode_into(&self, body: &mut Vec<u8>) {
        serde_json::to_writer(&mut *body, self).expect("a Vec accepts every write");
        body.push(b'\n');
    }
}

/// The response to a state query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StateBody {
    pub offset: u64,
    pub digest: String,
    pub state: serde_json::Value,
}

/// Deserializes an RFC 3339 time.
pub fn decode_timestamp<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Timestamp, D::Error> {
    Ok(Timestamp(jiff::Timestamp::deserialize(deserializer)?.as_microsecond()))
}

/// The bytes of a base64 string.
#[derive(Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Base64Data(pub Vec<u8>);

impl TryFrom<String> for Base64Data {
    type Error = base64::DecodeError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        BASE64_STANDARD.decode(text).map(Self)
    }
}

/// A client for one application. Workload keys must need no percent-encoding.
#[derive(Clone)]
pub struct GatewayClient {
    http: reqwest::Client,
    app_url: String,
    token: Token,
}

impl GatewayClient {
    /// A request fails when the gateway is silent for `timeout`.
    pub fn new(url: &str, token: Token, app: &str, timeout: Duration) -> Result<Self, HttpError> {
        let http = reqwest::Client::builder()
            .no_proxy()
            .connect_timeout(timeout)
            .read_timeout(timeout)
            .build()?;
        Ok(Self { http, app_url: format!("{}/v1/apps/{app}", url.trim_end_matches('/')), token })
    }

    /// With `wait`, the reply has the input's outputs if they commit in time.
    pub async fn append_record(
        &self,
        key: &str,
        idempotency_key: Option<&str>,
        data: Vec<u8>,
        wait: Option<Duration>,
    ) -> Result<AppendReply, HttpError> {
        let query = wait.map(|wait| format!("?wait={}ms", wait.as_millis())).unwrap_or_default();
        let request = self.create_request(Method::POST, &format!("workloads/{key}/inputs{query}"));
        // reqwest omits the length of an empty body.
        let mut request = request.header("Content-Length", data.len()).body(data);
        if let Some(idempotency_key) = idempotency_key {
            request = request.header("Idempotency-Key", idempotency_key);
        }
        Ok(serde_json::from_slice(&send_request(request).await?.bytes().await?)?)
    }

    /// Appends encoded [`AppendLine`]s and returns the result of each.
    pub async fn append_lines(
        &self,
        lines: bytes::Bytes,
    ) -> Result<Vec<Result<Acknowledgement, HttpError>>, HttpError> {
        let request = self.create_request(Method::POST, "inputs").body(lines);
        Ok(split_lines(&send_request(request).await?.bytes().await?).map(decode_line).collect())
    }

    /// `path` is relative to the application and can have a query.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, HttpError> {
        Ok(serde_json::from_slice(&self.open_stream(path).await?.bytes().await?)?)
    }

    pub async fn get_lines<T: DeserializeOwned>(&self, path: &str) -> Result<Vec<T>, HttpError> {
        split_lines(&self.open_stream(path).await?.bytes().await?).map(decode_line).collect()
    }

    pub async fn open_stream(&self, path: &str) -> Result<Response, HttpError> {
        send_request(self.create_request(Method::GET, path)).await
    }

    fn create_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}/{path}", self.app_url)).bearer_auth(&self.token.0)
    }
}

async fn send_request(request: RequestBuilder) -> Result<Response, HttpError> {
    let response = request.send().await?;
    if response.status().is_success() {
        return Ok(response);
    }
    let status = response.status().as_u16();
    Err(HttpError::from_refusal(status, &response.bytes().await?))
}

/// Returns the non-empty lines of `body`.
pub fn split_lines(body: &[u8]) -> impl Iterator<Item = &[u8]> {
    body.split(|byte| *byte == b'\n').filter(|line| !line.is_empty())
}

/// Decodes one line of a response with status 200, which can be an error object.
pub fn decode_line<T: DeserializeOwned>(line: &[u8]) -> Result<T, HttpError> {
    serde_json::from_slice(line).map_err(|error| match serde_json::from_slice::<ErrorBody>(line) {
        Ok(body) => HttpError::Refused { status: 200, detail: body.error },
        Err(_) => error.into(),
    })
}
