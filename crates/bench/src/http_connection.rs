//! One HTTP/1.1 connection for small requests at high rates.
//!
//! A general client needs several times the CPU that the gateway needs for the same request, so it
//! would limit the measurement.

use std::{io, io::Write, time::Duration};

use serde::de::DeserializeOwned;
use tailfold_protocol::access::Token;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, sleep, timeout_at},
};

use crate::gateway_client::{HttpError, RETRY_INTERVAL};

const MAX_HEADER_COUNT: usize = 32;
const READ_SIZE_BYTES: usize = 512;

/// Applications and workload keys must need no percent-encoding.
pub struct HttpConnection {
    address: String,
    common_headers: String,
    timeout: Duration,
    socket: Option<TcpStream>,
    request: Vec<u8>,
    response: Vec<u8>,
}

impl HttpConnection {
    /// `address` is `HOST:PORT`. A request is retried after transient failures for `timeout`.
    pub fn new(address: &str, token: &Token, timeout: Duration) -> Self {
        Self {
            address: address.into(),
            common_headers: format!("Host: {address}\r\nAuthorization: Bearer {}\r\n", token.0),
            timeout,
            socket: None,
            request: Vec::new(),
            response: Vec::new(),
        }
    }

    /// `query` is empty or starts with `?`.
    pub async fn append_record<T: DeserializeOwned>(
        &mut self,
        (app, key): (&str, &str),
        query: &str,
        idempotency_key: &str,
        data: &[u8],
    ) -> Result<T, HttpError> {
        self.request.clear();
        write!(
            self.request,
            "POST /v1/apps/{app}/workloads/{key}/inputs{query} HTTP/1.1\r\n{}\
             Idempotency-Key: {idempotency_key}\r\nContent-Length: {}\r\n\r\n",
            self.common_headers,
            data.len()
        )?;
        self.request.extend_from_slice(data);
        self.send_with_retries().await
    }

    pub async fn query_state<T: DeserializeOwned>(
        &mut self,
        app: &str,
        key: &str,
    ) -> Result<T, HttpError> {
        self.request.clear();
        let headers = &self.common_headers;
        write!(self.request, "GET /v1/apps/{app}/workloads/{key}/query HTTP/1.1\r\n{headers}\r\n")?;
        self.send_with_retries().await
    }

    async fn send_with_retries<T: DeserializeOwned>(&mut self) -> Result<T, HttpError> {
        let deadline = Instant::now() + self.timeout;
        loop {
            match timeout_at(deadline, self.send_request()).await.map_err(io::Error::from)? {
                Err(error)
                    if error.is_transient() && Instant::now() + RETRY_INTERVAL < deadline =>
                {
                    sleep(RETRY_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    /// Keeps the socket only after a success.
    async fn send_request<T: DeserializeOwned>(&mut self) -> Result<T, HttpError> {
        let mut socket = match self.socket.take() {
            Some(socket) => socket,
            None => TcpStream::connect(&self.address)
                .await
                .and_then(|socket| socket.set_nodelay(true).map(|()| socket))?,
        };
        socket.write_all(&self.request).await?;
        self.response.clear();
        let (status, body) = loop {
            self.response.reserve(READ_SIZE_BYTES);
            if socket.read_buf(&mut self.response).await? == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            } else if let Some(response) = parse_response(&self.response)? {
                break response;
            }
        };
        if status >= 300 {
            return Err(HttpError::from_refusal(status, body));
        }
        self.socket = Some(socket);
        Ok(serde_json::from_slice(body)?)
    }
}

/// Returns the status and the body once `bytes` has all of the response.
fn parse_response(bytes: &[u8]) -> io::Result<Option<(u16, &[u8])>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut head = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head_bytes) = head.parse(bytes).map_err(io::Error::other)?
    else {
        return Ok(None);
    };
    let length =
        head.headers.iter().find(|header| header.name.eq_ignore_ascii_case("content-length"));
    let length = length.and_then(|header| str::from_utf8(header.value).ok()?.parse::<usize>().ok());
    let length = length.ok_or_else(|| io::Error::other("the response has no Content-Length"))?;
    Ok(head.code.zip(bytes[head_bytes..].get(..length)))
}
