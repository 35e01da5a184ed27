//! Sends Kafka requests to a gateway, and moves to the next gateway after a failure.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use kafka_protocol::{
    ResponseError,
    messages::{
        ApiKey, RequestHeader, ResponseHeader, SaslAuthenticateRequest, SaslHandshakeRequest,
    },
    protocol::{Decodable, Encodable, HeaderVersion, Request},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::cluster::ClusterAccess;

/// Short enough to expire during a failover, so that retries race with their originals.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub(super) fn check_error_code(error_code: i16) -> anyhow::Result<()> {
    ResponseError::try_from_code(error_code).map_or(Ok(()), |error| Err(error.into()))
}

fn select_version<R: Request>() -> i16 {
    match ApiKey::try_from(R::KEY) {
        Ok(ApiKey::Produce | ApiKey::Fetch) => 8,
        Ok(ApiKey::OffsetCommit | ApiKey::OffsetFetch) => 3,
        _ => 1,
    }
}

/// One connection, on which requests can be pipelined.
pub struct KafkaConnection(BufReader<TcpStream>);

impl KafkaConnection {
    pub async fn connect(address: &str) -> anyhow::Result<Self> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        Ok(Self(BufReader::new(socket)))
    }

    pub async fn authenticate(mut self, token: &str) -> anyhow::Result<Self> {
        let handshake = SaslHandshakeRequest::default().with_mechanism("PLAIN".into());
        check_error_code(self.exchange_request(&handshake).await?.error_code)?;
        let request =
            SaslAuthenticateRequest::default().with_auth_bytes(format!("\0bench\0{token}").into());
        check_error_code(self.exchange_request(&request).await?.error_code).map(|()| self)
    }

    pub async fn send_bytes(&mut self, bytes: &[u8]) -> anyhow::Result<()> {
        Ok(self.0.write_all(bytes).await?)
    }

    /// Returns a whole frame.
    pub fn encode_request<R: Request>(request: &R) -> anyhow::Result<Vec<u8>> {
        Self::encode_request_in(select_version::<R>(), request)
    }

    fn encode_request_in<R: Request>(version: i16, request: &R) -> anyhow::Result<Vec<u8>> {
        let mut frame = vec![0; 4];
        let header =
            RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version);
        header.encode(&mut frame, R::header_version(version))?;
        request.encode(&mut frame, version)?;
        let length = frame.len() as u32 - 4;
        frame[..4].copy_from_slice(&length.to_be_bytes());
        Ok(frame)
    }

    pub async fn send_request<R: Request>(&mut self, request: &R) -> anyhow::Result<()> {
        self.send_bytes(&Self::encode_request(request)?).await
    }

    /// Sends `request` in one segment with the close of the sending direction.
    pub async fn send_last_request<R: Request>(&mut self, request: &R) -> anyhow::Result<()> {
        rustix::net::sockopt::set_tcp_cork(self.0.get_ref(), true)?;
        self.send_request(request).await?;
        Ok(self.0.shutdown().await?)
    }

    pub async fn receive_response<R: Request>(&mut self) -> anyhow::Result<R::Response> {
        self.receive_response_in::<R>(select_version::<R>()).await
    }

    async fn receive_response_in<R: Request>(
        &mut self,
        version: i16,
    ) -> anyhow::Result<R::Response> {
        let mut frame = vec![0; self.0.read_u32().await? as usize];
        self.0.read_exact(&mut frame).await?;
        let mut frame = Bytes::from(frame);
        ResponseHeader::decode(&mut frame, R::Response::header_version(version))?;
        R::Response::decode(&mut frame, version)
    }

    pub async fn exchange_request<R: Request>(
        &mut self,
        request: &R,
    ) -> anyhow::Result<R::Response> {
        self.exchange_request_in(select_version::<R>(), request).await
    }

    pub async fn exchange_request_in<R: Request>(
        &mut self,
        version: i16,
        request: &R,
    ) -> anyhow::Result<R::Response> {
        self.send_bytes(&Self::encode_request_in(version, request)?).await?;
        self.receive_response_in::<R>(version).await
    }
}

/// A connection to the first of some gateways, which rotate after each failure.
pub struct KafkaGateways {
    addresses: Vec<String>,
    token: String,
    connection: Option<KafkaConnection>,
}

impl KafkaGateways {
    pub fn new(access: &ClusterAccess) -> anyhow::Result<Self> {
        let addresses = access.gateway_urls.iter().filter_map(|url| url.strip_prefix("http://"));
        let addresses: Vec<_> =
            addresses.map(|address| address.trim_end_matches('/').to_owned()).collect();
        ensure!(!addresses.is_empty(), "the built-in Kafka client needs a --gateway without TLS");
        let token = access.client_config.token.clone().context("Kafka requests need a token")?.0;
        Ok(Self { addresses, token, connection: None })
    }

    /// Pipelines `requests` in one attempt.
    pub(super) async fn exchange_requests<R: Request>(
        &mut self,
        requests: &[R],
    ) -> anyhow::Result<Vec<R::Response>> {
        let attempt = async {
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => {
                    KafkaConnection::connect(&self.addresses[0])
                        .await?
                        .authenticate(&self.token)
                        .await?
                }
            };
            for request in requests {
                connection.send_request(request).await?;
            }
            let mut responses = Vec::new();
            for _ in requests {
                responses.push(connection.receive_response::<R>().await?);
            }
            self.connection = Some(connection);
            Ok(responses)
        };
        let result =
            timeout(ATTEMPT_TIMEOUT, attempt).await.unwrap_or_else(|error| Err(error.into()));
        if result.is_err() {
            self.select_next_gateway().await;
        }
        result
    }

    pub(super) async fn select_next_gateway(&mut self) {
        self.connection = None;
        self.addresses.rotate_left(1);
        sleep(RETRY_DELAY).await;
    }
}
