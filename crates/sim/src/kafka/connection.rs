//! A Kafka client's connection to a gateway.

use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use kafka_protocol::{
    messages::{RequestHeader, ResponseHeader, SaslAuthenticateRequest, SaslHandshakeRequest},
    protocol::{Decodable, Encodable, HeaderVersion, Request},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream},
    time::timeout,
};

/// The default `request.timeout.ms` of the Java client.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// The default `socket.connection.setup.timeout.ms` of the Java client.
const SETUP_TIMEOUT: Duration = Duration::from_secs(10);

/// Requests can be pipelined. After an error the connection must be dropped, which closes it.
pub struct Connection {
    stream: DuplexStream,
    /// The received bytes of incomplete and unread responses.
    buffer: Vec<u8>,
    sent_count: i32,
    received_count: i32,
}

impl Connection {
    pub(super) async fn authenticate(stream: DuplexStream, token: &str) -> anyhow::Result<Self> {
        let mut connection = Self { stream, buffer: Vec::new(), sent_count: 0, received_count: 0 };
        let handshake = SaslHandshakeRequest::default().with_mechanism("PLAIN".into());
        connection.exchange_request(1, &handshake, SETUP_TIMEOUT).await?;
        let request =
            SaslAuthenticateRequest::default().with_auth_bytes(format!("\0any\0{token}").into());
        let response = connection.exchange_request(1, &request, SETUP_TIMEOUT).await?;
        assert_eq!(response.error_code, 0, "{response:?}");
        Ok(connection)
    }

    /// Never waits, because the socket's buffer has no limit.
    pub async fn send_request<R: Request>(
        &mut self,
        version: i16,
        request: &R,
    ) -> anyhow::Result<()> {
        let header = RequestHeader::default()
            .with_request_api_key(R::KEY)
            .with_request_api_version(version)
            .with_correlation_id(self.sent_count);
        self.sent_count += 1;
        let mut frame = Vec::new();
        header.encode(&mut frame, R::header_version(version)).expect("the header is valid");
        request.encode(&mut frame, version).expect("the request is valid in its version");
        self.stream.write_u32(frame.len() as u32).await?;
        Ok(self.stream.write_all(&frame).await?)
    }

    /// Sends the first `sent_bytes` of a request of `size_bytes`, and waits until the connection closes.
    pub async fn stall_request(mut self, size_bytes: usize, sent_bytes: usize) {
        let _ = self.stream.write_u32(size_bytes as u32).await;
        let _ = self.stream.write_all(&vec![0; sent_bytes]).await;
        let _ = self.stream.read_u8().await;
    }

    /// Waits for the response to the oldest unanswered request. A cancelled call loses nothing.
    pub async fn receive_response<R: Request>(
        &mut self,
        version: i16,
    ) -> anyhow::Result<R::Response> {
        let frame_end = loop {
            let end = self.buffer.first_chunk().map(|size| 4 + u32::from_be_bytes(*size) as usize);
            match end.filter(|end| *end <= self.buffer.len()) {
                Some(end) => break end,
                None => ensure!(self.stream.read_buf(&mut self.buffer).await? > 0, "disconnected"),
            }
        };
        let mut frame = Bytes::from_iter(self.buffer.drain(..frame_end).skip(4));
        let header = ResponseHeader::decode(&mut frame, R::Response::header_version(version));
        assert_eq!(header.expect("the header is valid").correlation_id, self.received_count);
        self.received_count += 1;
        Ok(R::Response::decode(&mut frame, version).expect("the response is valid"))
    }

    pub async fn exchange_request<R: Request>(
        &mut self,
        version: i16,
        request: &R,
        response_timeout: Duration,
    ) -> anyhow::Result<R::Response> {
        self.send_request(version, request).await?;
        timeout(response_timeout, self.receive_response::<R>(version)).await?
    }
}
