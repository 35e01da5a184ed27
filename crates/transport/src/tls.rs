//! One TLS session on the unbuffered API of rustls, so that the caller chooses the size of each
//! read and write.
//!
//! ALPN negotiates the wire version: both ends list `tailfold/N` for each version that they support,
//! and the server selects the highest common one. Releases before 0.4 have none in common.

use rustls::{
    client::UnbufferedClientConnection,
    pki_types::CertificateDer,
    server::UnbufferedServerConnection,
    unbuffered::{ConnectionState, EncodeError, InsufficientSizeError, UnbufferedStatus},
};
use tailfold_protocol::{NodeId, version::FormatVersion};

use crate::{credentials::Credentials, error::ConnectionError};

/// The most plaintext that one call of [`TlsSession::encrypt`] accepts.
pub(crate) const MAX_PLAINTEXT_BYTES: usize = 256 << 10;
/// Holds the records of `MAX_PLAINTEXT_BYTES` and a key update.
pub(crate) const MAX_CIPHERTEXT_BYTES: usize = MAX_PLAINTEXT_BYTES + 1024;

fn format_protocol_name(version: FormatVersion) -> Vec<u8> {
    format!("tailfold/{version}").into_bytes()
}

fn list_wire_versions() -> impl Iterator<Item = FormatVersion> {
    FormatVersion::SUPPORTED
        .into_iter()
        .rev()
        .filter(|version| *version >= FormatVersion::OLDEST_LIVE)
}

/// Returns the ALPN protocol names, most preferred first.
pub(crate) fn list_protocol_names() -> Vec<Vec<u8>> {
    list_wire_versions().map(format_protocol_name).collect()
}

pub(crate) enum TlsSession {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

/// Evaluates `$body` with `$session` bound to either kind of connection.
macro_rules! with_session {
    ($value:expr, $session:ident => $body:expr) => {
        match $value {
            TlsSession::Client($session) => $body,
            TlsSession::Server($session) => $body,
        }
    };
}

impl TlsSession {
    pub(crate) fn new_client(
        credentials: &Credentials,
        peer: NodeId,
    ) -> Result<Self, rustls::Error> {
        let name = credentials.get_server_name(peer);
        UnbufferedClientConnection::new(credentials.client_config.clone(), name).map(Self::Client)
    }

    pub(crate) fn new_server(credentials: &Credentials) -> Result<Self, rustls::Error> {
        UnbufferedServerConnection::new(credentials.server_config.clone()).map(Self::Server)
    }

    /// Returns the peer's verified certificates once the handshake is complete.
    pub(crate) fn get_peer_chain(&self) -> Option<&[CertificateDer<'static>]> {
        with_session!(self, session => {
            session.peer_certificates().filter(|_| !session.is_handshaking())
        })
    }

    /// Returns the wire version, once the peer's first handshake messages have named one.
    pub(crate) fn find_wire_version(&self) -> Option<FormatVersion> {
        let name = with_session!(self, session => session.alpn_protocol())?;
        list_wire_versions().find(|version| format_protocol_name(*version) == name)
    }

    /// Processes the complete records in `incoming` and returns the number of bytes consumed.
    /// Appends handshake messages and alerts to `outgoing`.
    pub(crate) fn process_records(
        &mut self,
        incoming: &mut [u8],
        outgoing: &mut Vec<u8>,
        mut handle_plaintext: impl FnMut(&[u8]) -> Result<(), ConnectionError>,
    ) -> Result<usize, ConnectionError> {
        let mut consumed_bytes = 0;
        loop {
            let remainder = &mut incoming[consumed_bytes..];
            let (discard_bytes, result) = with_session!(self, session => {
                let UnbufferedStatus { discard, state } = session.process_tls_records(remainder);
                (discard, state.map(|state| handle_state(state, outgoing, &mut handle_plaintext)))
            });
            consumed_bytes += discard_bytes;
            match result {
                Ok(progress) => match progress? {
                    Progress::Continue { discard_bytes } => consumed_bytes += discard_bytes,
                    Progress::Blocked => return Ok(consumed_bytes),
                },
                Err(error) => {
                    self.encode_alert(&mut incoming[consumed_bytes..], outgoing);
                    return Err(error.into());
                }
            }
        }
    }

    /// Appends the alert that tells the peer why it was refused.
    fn encode_alert(&mut self, incoming: &mut [u8], outgoing: &mut Vec<u8>) {
        with_session!(self, session => {
            while session.wants_write() {
                let Ok(state) = session.process_tls_records(incoming).state else { break };
                if handle_state(state, outgoing, &mut |_| Ok(())).is_err() {
                    break;
                }
            }
        })
    }

    /// Encrypts `plaintext` into `ciphertext` and returns the size of the records. Requires a
    /// complete handshake.
    pub(crate) fn encrypt(
        &mut self,
        plaintext: &[u8],
        ciphertext: &mut [u8],
    ) -> Result<usize, ConnectionError> {
        with_session!(self, session => match session.process_tls_records(&mut []).state? {
            ConnectionState::WriteTraffic(mut writer) => {
                writer.encrypt(plaintext, ciphertext).map_err(convert_error)
            }
            state => Err(convert_error(format!("cannot encrypt in state {state:?}"))),
        })
    }
}

enum Progress {
    Continue { discard_bytes: usize },
    Blocked,
}

fn handle_state<Data>(
    state: ConnectionState<'_, '_, Data>,
    outgoing: &mut Vec<u8>,
    handle_plaintext: &mut impl FnMut(&[u8]) -> Result<(), ConnectionError>,
) -> Result<Progress, ConnectionError> {
    let mut discard_bytes = 0;
    match state {
        ConnectionState::ReadTraffic(mut reader) => {
            while let Some(record) = reader.next_record().transpose()? {
                discard_bytes += record.discard;
                handle_plaintext(record.payload)?;
            }
        }
        ConnectionState::EncodeTlsData(mut encoder) => {
            let start = outgoing.len();
            while let Err(error) = encoder.encode(&mut outgoing[start..]) {
                let EncodeError::InsufficientSize(InsufficientSizeError { required_size }) = error
                else {
                    return Err(convert_error(error));
                };
                outgoing.resize(start + required_size, 0);
            }
        }
        ConnectionState::TransmitTlsData(transmitter) => transmitter.done(),
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => {
            return Ok(Progress::Blocked);
        }
        _ => return Err(ConnectionError::Closed),
    }
    Ok(Progress::Continue { discard_bytes })
}

fn convert_error(error: impl ToString) -> ConnectionError {
    rustls::Error::General(error.to_string()).into()
}
