//! One connection: its socket, TLS session and queues.
//!
//! # Invariants
//!
//! - A call of [`Connection::read_messages`] makes one `recv`. Epoll is level-triggered, so the
//!   remainder waits until every other ready connection has had its turn.
//! - Bytes reach the socket in order: `ciphertext` first, then `plaintext`.
//! - No message is sent or delivered before the peer's certificate is verified.
//! - Until the connection is established, `plaintext` is in the latest version.

use std::{net::SocketAddr, os::fd::OwnedFd, time::Duration};

use rustix::{
    io::Errno,
    net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, sockopt},
};
use tailfold_protocol::{
    MonotonicTime, NodeId, machine::Target, message::Message, version::FormatVersion,
};

use crate::{
    credentials::Credentials,
    error::ConnectionError,
    frame::{self, FrameDecoder, RETAINED_BUFFER_BYTES},
    tls::{MAX_CIPHERTEXT_BYTES, MAX_PLAINTEXT_BYTES, TlsSession},
};

/// The kernel closes a connection whose data or keepalive probes are unacknowledged for this
/// long. It also bounds the retransmission backoff that follows a partition.
const DEAD_PEER_TIMEOUT_MS: u32 = 5_000;
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(5);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// Senders bound their own queues. This limit protects the process if one fails to.
const MAX_QUEUED_BYTES: usize = 512 << 20;
/// The most that one connection writes before the next has its turn.
const MAX_WRITES_PER_TURN: usize = 4;
/// The buffer that all connections of an event loop share for reads and writes.
pub(crate) const SCRATCH_BYTES: usize = MAX_CIPHERTEXT_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    Resolving,
    Connecting,
    Handshaking,
    Established(NodeId),
}

pub(crate) struct Connection {
    pub(crate) phase: Phase,
    /// The end of the current phase, unless that is `Established`.
    pub(crate) deadline: MonotonicTime,
    /// The peer's address, for error messages.
    pub(crate) address: String,
    /// The other IP addresses of a host name, which are dialed if the current one fails.
    pub(crate) untried_addresses: Vec<SocketAddr>,
    pub(crate) dialed_address: Option<SocketAddr>,
    pub(crate) is_inbound: bool,
    /// `None` while resolving.
    pub(crate) socket: Option<OwnedFd>,
    /// Whether epoll reports the socket when it is writable.
    pub(crate) awaits_writability: bool,
    pub(crate) is_flush_scheduled: bool,
    /// Whether the socket is in the deferrable epoll set instead of the main one.
    pub(crate) is_deferrable: bool,
    wire_version: FormatVersion,
    /// The part of the event loop's memory charge that is for this connection.
    pub(crate) charged_bytes: usize,
    /// After decryption.
    pub(crate) received_bytes: u64,
    tls: TlsSession,
    decoder: FrameDecoder,
    /// The start of an incomplete TLS record or handshake message.
    partial_record: Vec<u8>,
    /// Frames to send, from `plaintext_start`.
    plaintext: Vec<u8>,
    plaintext_start: usize,
    /// Records that the kernel has not accepted.
    ciphertext: Vec<u8>,
}

impl Connection {
    pub(crate) fn new_outbound(
        credentials: &Credentials,
        target: &Target,
        address: String,
    ) -> Result<Self, ConnectionError> {
        let mut connection = Self::new(TlsSession::new_client(credentials, target.node)?, address);
        connection.ciphertext.extend_from_slice(&frame::encode_preamble(target.lane));
        connection.tls.process_records(&mut [], &mut connection.ciphertext, |_| Ok(()))?;
        Ok(connection)
    }

    /// Wraps an accepted socket whose preamble has been read.
    pub(crate) fn new_inbound(
        credentials: &Credentials,
        socket: OwnedFd,
        address: String,
    ) -> Result<Self, ConnectionError> {
        configure_socket(&socket)?;
        let connection = Self::new(TlsSession::new_server(credentials)?, address);
        Ok(Self { phase: Phase::Handshaking, is_inbound: true, socket: Some(socket), ..connection })
    }

    fn new(tls: TlsSession, address: String) -> Self {
        Self {
            phase: Phase::Resolving,
            deadline: MonotonicTime::default(),
            address,
            untried_addresses: Vec::new(),
            dialed_address: None,
            is_inbound: false,
            socket: None,
            awaits_writability: false,
            is_flush_scheduled: false,
            is_deferrable: false,
            charged_bytes: 0,
            received_bytes: 0,
            wire_version: FormatVersion::OLDEST_LIVE,
            tls,
            decoder: FrameDecoder::default(),
            partial_record: Vec::new(),
            plaintext: Vec::new(),
            plaintext_start: 0,
            ciphertext: Vec::new(),
        }
    }

    /// Starts the TCP handshake. The socket becomes writable when that ends.
    pub(crate) fn start_connecting(&mut self, address: SocketAddr) -> Result<(), ConnectionError> {
        let socket = create_socket(address)?;
        configure_socket(&socket)?;
        match net::connect(&socket, &address) {
            Ok(()) | Err(Errno::INPROGRESS) => {}
            Err(errno) => return Err(errno.into()),
        }
        self.socket = Some(socket);
        self.phase = Phase::Connecting;
        self.awaits_writability = true;
        Ok(())
    }

    pub(crate) fn get_peer(&self) -> Option<NodeId> {
        if let Phase::Established(peer) = self.phase { Some(peer) } else { None }
    }

    pub(crate) fn get_queued_bytes(&self) -> usize {
        self.plaintext.len() - self.plaintext_start + self.ciphertext.len()
    }

    /// Returns `None` until the connection is established.
    pub(crate) fn get_wire_version(&self) -> Option<FormatVersion> {
        self.get_peer().map(|_| self.wire_version)
    }

    pub(crate) fn list_buffers(&mut self) -> [&mut Vec<u8>; 3] {
        [&mut self.plaintext, &mut self.ciphertext, self.decoder.get_buffer()]
    }

    /// Returns the refusal of a request that the peer's wire version lacks.
    pub(crate) fn queue_message(
        &mut self,
        message: &Message,
    ) -> Result<Option<Box<Message>>, ConnectionError> {
        let queued_bytes = self.get_queued_bytes();
        if queued_bytes > MAX_QUEUED_BYTES {
            return Err(ConnectionError::QueueFull { peer: self.get_peer(), queued_bytes });
        }
        let version = self.get_wire_version().unwrap_or(FormatVersion::LATEST);
        Ok(frame::encode_frame(version, message, &mut self.plaintext)?)
    }

    /// Encodes the messages that were queued during the handshake in an older wire version.
    fn transcode_queue(&mut self, refusals: &mut Vec<Message>) -> Result<(), ConnectionError> {
        let (frames, mut queued) = (std::mem::take(&mut self.plaintext), Vec::new());
        FrameDecoder::default()
            .decode_chunk(FormatVersion::LATEST, &frames, |message| queued.push(message))?;
        for message in queued {
            refusals.extend(self.queue_message(&message)?.map(|refusal| *refusal));
        }
        Ok(())
    }

    /// Checks an established connection against changed authorities.
    pub(crate) fn verify_peer(&self, credentials: &Credentials) -> Result<(), ConnectionError> {
        Ok(self.tls.get_peer_chain().map_or(Ok(()), |chain| credentials.verify_peer(chain))?)
    }

    /// Appends received messages to `messages`, also when it returns an error. They are valid only
    /// if the connection is established afterward.
    pub(crate) fn read_messages(
        &mut self,
        credentials: &Credentials,
        scratch: &mut [u8],
        messages: &mut Vec<Message>,
    ) -> Result<(), ConnectionError> {
        let Some(socket) = &self.socket else { return Ok(()) };
        let start = self.partial_record.len();
        let end = match net::recv(socket, &mut scratch[start..], RecvFlags::empty()) {
            Ok((0, _)) => return Err(ConnectionError::Closed),
            Ok((received_bytes, _)) => start + received_bytes,
            Err(Errno::AGAIN | Errno::INTR) => return Ok(()),
            Err(errno) => return Err(errno.into()),
        };
        scratch[..start].copy_from_slice(&self.partial_record);
        let result = self.tls.process_records(&mut scratch[..end], &mut self.ciphertext, |chunk| {
            self.received_bytes += chunk.len() as u64;
            Ok(self
                .decoder
                .decode_chunk(self.wire_version, chunk, |message| messages.push(message))?)
        });
        if self.phase == Phase::Handshaking {
            let version = self.tls.find_wire_version();
            self.wire_version = version.unwrap_or(self.wire_version);
            if let Some(chain @ [certificate, ..]) = self.tls.get_peer_chain() {
                // The authorities can have changed since the handshake started.
                credentials.verify_peer(chain)?;
                let peer = credentials.identify_peer(certificate)?;
                version.ok_or(ConnectionError::UnsupportedRelease(peer))?;
                self.phase = Phase::Established(peer);
                if self.wire_version < FormatVersion::LATEST {
                    self.transcode_queue(messages)?;
                }
            }
        }
        self.partial_record.clear();
        self.partial_record.extend_from_slice(&scratch[result?..end]);
        Ok(())
    }

    /// Returns whether [`Self::write_queue`] has bytes to write in the current phase.
    pub(crate) fn has_writable_bytes(&self) -> bool {
        match self.phase {
            Phase::Resolving | Phase::Connecting => false,
            Phase::Handshaking => !self.ciphertext.is_empty(),
            Phase::Established(_) => self.get_queued_bytes() > 0,
        }
    }

    /// Writes until the queue is empty, the kernel's buffer is full or the turn ends.
    pub(crate) fn write_queue(&mut self, scratch: &mut [u8]) -> Result<(), ConnectionError> {
        let Some(socket) = self.socket.as_ref().filter(|_| self.has_writable_bytes()) else {
            return Ok(());
        };
        if !self.ciphertext.is_empty() {
            let sent_bytes = send_bytes(socket, &self.ciphertext)?;
            self.ciphertext.drain(..sent_bytes);
        }
        for _ in 0..MAX_WRITES_PER_TURN {
            let plaintext = &self.plaintext[self.plaintext_start..];
            if plaintext.is_empty() || !self.ciphertext.is_empty() || self.get_peer().is_none() {
                break;
            }
            let plaintext = &plaintext[..plaintext.len().min(MAX_PLAINTEXT_BYTES)];
            let size_bytes = self.tls.encrypt(plaintext, scratch)?;
            self.plaintext_start += plaintext.len();
            let sent_bytes = send_bytes(socket, &scratch[..size_bytes])?;
            self.ciphertext.extend_from_slice(&scratch[sent_bytes..size_bytes]);
        }
        // Compacting only when half is sent keeps the copying linear in the bytes sent.
        if self.plaintext_start * 2 >= self.plaintext.len() {
            self.plaintext.drain(..std::mem::take(&mut self.plaintext_start));
            if self.plaintext.is_empty() {
                self.plaintext.shrink_to(RETAINED_BUFFER_BYTES);
            }
        }
        Ok(())
    }
}

/// Returns the number of bytes that the kernel accepted.
fn send_bytes(socket: &OwnedFd, bytes: &[u8]) -> Result<usize, Errno> {
    thread_local! {
        static SENT_BYTES: metrics::Counter = metrics::counter!("tailfold_sent_bytes_total");
    }
    match net::send(socket, bytes, SendFlags::NOSIGNAL) {
        Err(Errno::AGAIN | Errno::INTR) => Ok(0),
        result => result.inspect(|&size_bytes| {
            // A connection can close while its thread's locals are being destroyed.
            _ = SENT_BYTES.try_with(|counter| counter.increment(size_bytes as u64));
        }),
    }
}

pub(crate) fn create_socket(address: SocketAddr) -> Result<OwnedFd, Errno> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = net::socket_with(family, SocketType::STREAM, flags, None)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    Ok(socket)
}

fn configure_socket(socket: &OwnedFd) -> Result<(), Errno> {
    sockopt::set_tcp_nodelay(socket, true)?;
    sockopt::set_tcp_user_timeout(socket, DEAD_PEER_TIMEOUT_MS)?;
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_IDLE_TIME)?;
    sockopt::set_tcp_keepintvl(socket, KEEPALIVE_INTERVAL)?;
    sockopt::set_socket_keepalive(socket, true)
}
