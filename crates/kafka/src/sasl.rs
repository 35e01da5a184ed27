//! The start of a connection: SASL/PLAIN with any user name and a token as the password.

use std::sync::Arc;

use kafka_protocol::{
    ResponseError,
    messages::{
        ApiKey, ApiVersionsRequest, SaslAuthenticateRequest, SaslAuthenticateResponse,
        SaslHandshakeRequest, SaslHandshakeResponse,
    },
};
use tailfold_protocol::{Error, access::Token, access_log::Access};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::{
    access::Caller,
    broker::Broker,
    error::{ConnectionError, Refusal},
    frames::{Request, read_frame, write_frame},
};

const MECHANISM: &str = "PLAIN";
const MAX_UNAUTHENTICATED_FRAME_BYTES: usize = 8 << 10;
const EMPTY_FRAME: [u8; 4] = [0; 4];

/// Returns whether the `ApiVersions` `request` names the Java client, librdkafka or a binding of it.
/// They raise their epoch before they renumber a batch, which kafkajs does not.
/// librdkafka names itself before authentication, and the Java client only after it.
pub(crate) fn has_stable_sequences(request: &Request) -> bool {
    request.decode_body::<ApiVersionsRequest>().is_ok_and(|body| {
        let name = body.client_software_name.as_str();
        matches!(name, "apache-kafka-java" | "librdkafka" | "rust-rdkafka")
            || name.starts_with("confluent-kafka-")
    })
}

/// Serves the requests that precede authentication. Any other request closes the connection.
pub(crate) async fn authenticate_connection(
    broker: &Arc<Broker>,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> Result<Caller, ConnectionError> {
    let mut is_stable = false;
    let mut handshake_version = None;
    loop {
        let permit = broker.limits.requests.create_permit(Default::default());
        let (frame, _) = read_frame(stream, MAX_UNAUTHENTICATED_FRAME_BYTES, permit).await?;
        // After version 0 of the handshake, the credentials have no request header.
        if handshake_version == Some(0) {
            let caller = check_credentials(broker, &frame, is_stable).await??;
            return write_frame(stream, &EMPTY_FRAME).await.map(|()| caller);
        }
        let request = Request::parse(frame)?;
        let envelope = request.envelope;
        let response = match envelope.api_key {
            ApiKey::ApiVersions => {
                is_stable = has_stable_sequences(&request);
                envelope.encode_versions()?
            }
            ApiKey::SaslHandshake => {
                let mut response =
                    SaslHandshakeResponse::default().with_mechanisms(vec![MECHANISM.into()]);
                if request.decode_body::<SaslHandshakeRequest>()?.mechanism == *MECHANISM {
                    handshake_version = Some(envelope.version);
                } else {
                    response.error_code = ResponseError::UnsupportedSaslMechanism.code();
                }
                envelope.encode_response(&response)?
            }
            ApiKey::SaslAuthenticate if handshake_version.is_some() => {
                let credentials = request.decode_body::<SaslAuthenticateRequest>()?.auth_bytes;
                let result = check_credentials(broker, &credentials, is_stable).await?;
                let mut response = SaslAuthenticateResponse::default().with_error_message(None);
                if let Err(refusal) = &result {
                    response.error_code = refusal.report_code();
                    response.error_message = refusal.clone().into_message();
                }
                write_frame(stream, &envelope.encode_response(&response)?).await?;
                let mut caller = result?;
                caller.authentication_version = Some(envelope.version);
                return Ok(caller);
            }
            _ => return Err(envelope.build_unsupported_error()),
        };
        write_frame(stream, &response).await?;
    }
}

/// Clients do not retry a `Refusal`. The outer error closes the connection, which they do retry.
async fn check_credentials(
    broker: &Arc<Broker>,
    message: &[u8],
    has_stable_sequences: bool,
) -> Result<Result<Caller, Refusal>, Error> {
    let password = message.splitn(3, |byte| *byte == 0).nth(2).unwrap_or_default();
    let token_hash = Token(String::from_utf8_lossy(password).trim().to_owned()).compute_hash();
    if !broker.client.get_cluster_map().tokens.contains_key(&token_hash) {
        (broker.refresh_map)().await?;
    }
    let caller = Caller::new(broker.clone(), token_hash, has_stable_sequences);
    if caller.is_err() {
        broker.client.record_refusal(Access::new_anonymous_refusal());
    }
    Ok(caller.map_err(|error| Refusal::new(ResponseError::SaslAuthenticationFailed, error)))
}
