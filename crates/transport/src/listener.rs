//! Accepts connections, reads their preambles and passes each socket to its lane's event loop.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, TcpListener, ToSocketAddrs},
    os::fd::OwnedFd,
};

use rustix::{
    event::epoll::{self, EventData, EventFlags},
    io::Errno,
    net::{self, RecvFlags, SocketFlags},
};
use tailfold_protocol::{LaneId, MonotonicTime};

use crate::{
    LoopHandle,
    connection::create_socket,
    connections::{HANDSHAKE_TIMEOUT, report_refusal},
    error::ConnectionError,
    frame::{self, PREAMBLE_BYTES},
    mailbox::Notification,
    socket_limits::SocketLimits,
};

/// The epoll token of the listening socket. Higher tokens are sockets without a preamble.
pub(crate) const LISTENER_TOKEN: u64 = 1 << 63;
const BACKLOG: i32 = 4096;
const MAX_ACCEPTS_PER_TURN: usize = 32;

struct PendingSocket {
    socket: OwnedFd,
    address: String,
    preamble: [u8; PREAMBLE_BYTES],
    received_bytes: usize,
    deadline: MonotonicTime,
}

impl PendingSocket {
    /// Returns the lane once the preamble is complete.
    fn read_preamble(&mut self) -> Result<Option<LaneId>, ConnectionError> {
        let buffer = &mut self.preamble[self.received_bytes..];
        match net::recv(&self.socket, buffer, RecvFlags::empty()) {
            Ok((0, _)) => return Err(ConnectionError::Closed),
            Ok((size_bytes, _)) => self.received_bytes += size_bytes,
            Err(Errno::AGAIN | Errno::INTR) => {}
            Err(errno) => return Err(errno.into()),
        }
        let is_complete = self.received_bytes == PREAMBLE_BYTES;
        Ok(is_complete.then(|| frame::decode_preamble(self.preamble)).transpose()?)
    }
}

pub(crate) struct Listener {
    socket: TcpListener,
    lanes: Vec<LoopHandle>,
    limits: SocketLimits,
    /// By token, which is also by age. Above their limit, the oldest is closed.
    pending_sockets: BTreeMap<u64, PendingSocket>,
    last_token: u64,
    is_registered: bool,
}

/// Returns a non-blocking listener. `[::]` accepts IPv4 too, also on a host without IPv6.
pub fn bind_listener(address: &str) -> io::Result<std::net::TcpListener> {
    let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::NotFound)?;
    let is_dual_stack = address.is_ipv6() && address.ip().is_unspecified();
    let socket = match create_socket(address) {
        Err(rustix::io::Errno::AFNOSUPPORT) if is_dual_stack => {
            return bind_listener(&format!("0.0.0.0:{}", address.port()));
        }
        result => result?,
    };
    if is_dual_stack {
        net::sockopt::set_ipv6_v6only(&socket, false)?;
    }
    net::bind(&socket, &address)?;
    net::listen(&socket, BACKLOG)?;
    Ok(socket.into())
}

impl Listener {
    pub(crate) fn bind(
        address: &str,
        lanes: Vec<LoopHandle>,
        limits: SocketLimits,
    ) -> io::Result<Self> {
        Ok(Self {
            socket: bind_listener(address)?,
            lanes,
            limits,
            pending_sockets: BTreeMap::new(),
            last_token: LISTENER_TOKEN,
            is_registered: false,
        })
    }

    pub(crate) fn get_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Starts or resumes accepting, and closes sockets that sent no preamble in time.
    pub(crate) fn check_sockets(&mut self, epoll: &OwnedFd, now: MonotonicTime) {
        self.pending_sockets.retain(|_, pending| now < pending.deadline);
        if !self.is_registered {
            let data = EventData::new_u64(LISTENER_TOKEN);
            self.is_registered = epoll::add(epoll, &self.socket, data, EventFlags::IN).is_ok();
        }
    }

    pub(crate) fn handle_readiness(&mut self, epoll: &OwnedFd, token: u64, now: MonotonicTime) {
        if token != LISTENER_TOKEN {
            return self.route_socket(epoll, token);
        }
        for _ in 0..MAX_ACCEPTS_PER_TURN {
            match self.accept_socket(epoll, now) {
                Ok(()) | Err(Errno::CONNABORTED | Errno::INTR) => {}
                Err(Errno::AGAIN) => return,
                Err(error) => {
                    // Without file descriptors the listener stays readable and the loop would spin.
                    let file_limit = self.limits.file_limit;
                    tracing::warn!(%error, file_limit, "accept failed; retrying within one second");
                    self.is_registered = epoll::delete(epoll, &self.socket).is_err();
                    return;
                }
            }
        }
    }

    fn accept_socket(&mut self, epoll: &OwnedFd, now: MonotonicTime) -> Result<(), Errno> {
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let (socket, address) = net::acceptfrom_with(&self.socket, flags)?;
        if self.limits.is_in_reserve(&socket) {
            return Err(Errno::MFILE);
        }
        self.last_token += 1;
        epoll::add(epoll, &socket, EventData::new_u64(self.last_token), EventFlags::IN)?;
        let address = address.and_then(|address| SocketAddr::try_from(address).ok());
        let pending = PendingSocket {
            socket,
            address: address.map(|address| address.to_string()).unwrap_or_default(),
            preamble: [0; PREAMBLE_BYTES],
            received_bytes: 0,
            deadline: now + HANDSHAKE_TIMEOUT,
        };
        self.pending_sockets.insert(self.last_token, pending);
        if self.pending_sockets.len() > self.limits.get_max_unauthenticated_count()
            && let Some(&oldest) = self.pending_sockets.keys().next()
        {
            // Its preamble can have arrived since this loop last read its events.
            self.route_socket(epoll, oldest);
            self.pending_sockets.remove(&oldest);
        }
        Ok(())
    }

    fn route_socket(&mut self, epoll: &OwnedFd, token: u64) {
        let Some(pending) = self.pending_sockets.get_mut(&token) else { return };
        let Some(lane) = pending.read_preamble().transpose() else { return };
        let PendingSocket { socket, address, .. } =
            self.pending_sockets.remove(&token).expect("the token was found above");
        let lane_count = self.lanes.len();
        let handle = lane.and_then(|lane| {
            epoll::delete(epoll, &socket)?;
            let handle = self.lanes.get(usize::from(lane.0));
            handle.ok_or(ConnectionError::UnknownLane { lane, lane_count })
        });
        match handle {
            Ok(handle) => handle.send_notification(Notification::Accepted { socket, address }),
            Err(error) => report_refusal(&address, &error),
        }
    }
}
