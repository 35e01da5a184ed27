//! Length-prefixed requests and responses, and the versions that a gateway supports.

use std::time::Duration;

use anyhow::anyhow;
use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::{
    ResponseError,
    messages::{ApiKey, ApiVersionsResponse, ResponseHeader, api_versions_response::ApiVersion},
    protocol::{Decodable, Encodable, StrBytes, decode_request_header_from_buffer},
};
use tailfold_fair_limit::{FairPermit, IDLE_TIMEOUT, ReceiveBuffer, UNCHARGED_BYTES};
use tailfold_protocol::Error;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    time::timeout,
};

use crate::error::ConnectionError;

/// The limit of a `Produce` request. A larger frame closes its connection.
pub(crate) const MAX_FRAME_BYTES: usize = 32 << 20;
/// The limit of other requests, whose decoded form is many times larger than their encoding.
const MAX_CONTROL_FRAME_BYTES: usize = 1 << 20;
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(600);
/// The longest wait for a share of the memory for requests.
pub(crate) const MEMORY_TIMEOUT: Duration = Duration::from_secs(10);

/// librdkafka compresses only if `Produce` is advertised from version 0. Its oldest decodable version is 3.
const SUPPORTED_VERSIONS: [(ApiKey, i16, i16); 20] = [
    (ApiKey::Produce, 0, 8),
    (ApiKey::Fetch, 4, 11),
    (ApiKey::ListOffsets, 1, 5),
    (ApiKey::Metadata, 0, 8),
    (ApiKey::OffsetCommit, 1, 7),
    (ApiKey::OffsetFetch, 1, 5),
    (ApiKey::FindCoordinator, 0, 2),
    (ApiKey::JoinGroup, 0, 5),
    (ApiKey::Heartbeat, 0, 3),
    (ApiKey::LeaveGroup, 0, 3),
    (ApiKey::SyncGroup, 0, 3),
    (ApiKey::DescribeGroups, 0, 4),
    (ApiKey::ListGroups, 0, 2),
    (ApiKey::SaslHandshake, 0, 1),
    (ApiKey::ApiVersions, 0, 4),
    (ApiKey::InitProducerId, 0, 1),
    (ApiKey::SaslAuthenticate, 0, 1),
    (ApiKey::DeleteGroups, 0, 1),
    (ApiKey::DescribeConfigs, 1, 3),
    (ApiKey::OffsetDelete, 0, 0),
];

/// Returns the next frame without its length, and `permit` with the charge for its memory.
pub(crate) async fn read_frame(
    stream: &mut (impl AsyncRead + Unpin),
    limit_bytes: usize,
    permit: FairPermit,
) -> Result<(Bytes, FairPermit), ConnectionError> {
    let size_bytes = timeout(TRANSFER_TIMEOUT, stream.read_u32()).await?? as usize;
    Error::check_size("the frame", size_bytes, limit_bytes)?;
    let mut frame = ReceiveBuffer::new(permit, MEMORY_TIMEOUT);
    while let received_bytes = frame.bytes.len()
        && received_bytes < size_bytes
    {
        let needed_bytes = size_bytes.min(UNCHARGED_BYTES).max(received_bytes + 1);
        frame.reserve_bytes(needed_bytes, size_bytes).await?;
        let max_pause = if frame.is_charged() { IDLE_TIMEOUT } else { TRANSFER_TIMEOUT };
        let mut remainder = stream.take((size_bytes - received_bytes) as u64);
        let result = timeout(max_pause, remainder.read_buf(&mut frame.bytes)).await;
        if result.map_err(|_| ConnectionError::Stalled { received_bytes })?? == 0 {
            return Err(std::io::Error::from(std::io::ErrorKind::UnexpectedEof).into());
        }
    }
    Ok((frame.bytes.into(), frame.permit))
}

pub(crate) async fn write_frame(
    stream: &mut (impl AsyncWrite + Unpin),
    frame: &[u8],
) -> Result<(), ConnectionError> {
    timeout(TRANSFER_TIMEOUT, stream.write_all(frame)).await??;
    Ok(timeout(TRANSFER_TIMEOUT, stream.flush()).await??)
}

/// What the response to a request depends on.
#[derive(Clone, Copy)]
pub(crate) struct Envelope {
    pub api_key: ApiKey,
    pub version: i16,
    correlation_id: i32,
}

/// A request whose body is not yet decoded.
pub(crate) struct Request {
    pub envelope: Envelope,
    pub client_id: StrBytes,
    pub body: Bytes,
}

impl Request {
    pub fn parse(mut frame: Bytes) -> Result<Self, ConnectionError> {
        if frame.len() < size_of::<[i16; 2]>() {
            return Err(anyhow!("the frame is shorter than a request header").into());
        } else if !frame.starts_with(&(ApiKey::Produce as i16).to_be_bytes()) {
            Error::check_size("the request", frame.len(), MAX_CONTROL_FRAME_BYTES)?;
        }
        let header = decode_request_header_from_buffer(&mut frame)?;
        let api_key = ApiKey::try_from(header.request_api_key)
            .map_err(|_| anyhow!("unknown api_key {}", header.request_api_key))?;
        let envelope = Envelope {
            api_key,
            version: header.request_api_version,
            correlation_id: header.correlation_id,
        };
        if api_key != ApiKey::ApiVersions && !envelope.is_supported() {
            return Err(envelope.build_unsupported_error());
        }
        Ok(Self { envelope, client_id: header.client_id.unwrap_or_default(), body: frame })
    }

    pub fn decode_body<T: Decodable>(&self) -> Result<T, ConnectionError> {
        Ok(T::decode(&mut self.body.clone(), self.envelope.version)?)
    }
}

impl Envelope {
    fn is_supported(self) -> bool {
        (SUPPORTED_VERSIONS.iter())
            .any(|&(key, min, max)| key == self.api_key && (min..=max).contains(&self.version))
    }

    pub fn build_unsupported_error(self) -> ConnectionError {
        ConnectionError::Unsupported { api_key: self.api_key, version: self.version }
    }

    /// Returns a whole frame.
    pub fn encode_response(self, response: &impl Encodable) -> Result<Bytes, ConnectionError> {
        if (self.api_key, self.version) == (ApiKey::OffsetCommit, 1) {
            return Self { version: 2, ..self }.encode_response(response);
        }
        let header = ResponseHeader::default().with_correlation_id(self.correlation_id);
        let header_version = self.api_key.response_header_version(self.version);
        let size_bytes =
            header.compute_size(header_version)? + response.compute_size(self.version)?;
        let mut frame = BytesMut::with_capacity(size_of::<u32>() + size_bytes);
        frame.put_u32(size_bytes as u32);
        header.encode(&mut frame, header_version)?;
        response.encode(&mut frame, self.version)?;
        Ok(frame.freeze())
    }

    /// Answers `ApiVersions`. A newer client receives version 0 with an error, and asks again.
    pub fn encode_versions(self) -> Result<Bytes, ConnectionError> {
        let versions = SUPPORTED_VERSIONS.map(|(key, min, max)| {
            ApiVersion::default()
                .with_api_key(key as i16)
                .with_min_version(min)
                .with_max_version(max)
        });
        let response = ApiVersionsResponse::default().with_api_keys(versions.into());
        if self.is_supported() {
            return self.encode_response(&response);
        }
        let response = response.with_error_code(ResponseError::UnsupportedVersion.code());
        Self { version: 0, ..self }.encode_response(&response)
    }
}

#[cfg(test)]
mod tests {
    use super::{ApiKey::*, Envelope};

    /// Sarama 1.45 sends the versions of Kafka 2.1 without negotiation.
    #[test]
    fn supports_the_versions_of_kafka_2_1() {
        let versions = [
            (Produce, 7),
            (Fetch, 10),
            (ListOffsets, 4),
            (Metadata, 7),
            (OffsetCommit, 6),
            (OffsetFetch, 5),
            (FindCoordinator, 2),
            (JoinGroup, 3),
            (Heartbeat, 2),
            (LeaveGroup, 2),
            (SyncGroup, 2),
            (DescribeGroups, 2),
            (ListGroups, 2),
            (InitProducerId, 1),
            (DescribeConfigs, 2),
            (DeleteGroups, 1),
        ];
        for (api_key, version) in versions {
            assert!(Envelope { api_key, version, correlation_id: 0 }.is_supported(), "{api_key:?}");
        }
    }
}
