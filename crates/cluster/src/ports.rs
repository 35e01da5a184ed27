//! Loopback ports for local nodes.

use std::{
    collections::BTreeSet,
    fs,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    ops::Range,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{self, UnixDatagram},
    },
    sync::LazyLock,
};

use crate::ClusterError;

const AUTOMATIC_PORT_COUNT: u16 = 5760;
const DEFAULT_FIRST_EPHEMERAL_PORT: u16 = 32_768;
const BLOCK_SIZE: u16 = 16;

/// Below the ephemeral range, from which Linux assigns the ports of outbound connections, if enough
/// unprivileged ports are.
static AUTOMATIC_PORTS: LazyLock<Range<u16>> = LazyLock::new(|| {
    let range = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let end = (range.split_whitespace().next().and_then(|port| port.parse().ok()))
        .filter(|port| *port >= 1024 + AUTOMATIC_PORT_COUNT)
        .unwrap_or(DEFAULT_FIRST_EPHEMERAL_PORT);
    end - AUTOMATIC_PORT_COUNT..end
});

/// Hands out free ports. It reserves automatic ports against other allocators on this machine
/// until it is dropped, so a port stays available while its node restarts.
pub struct PortAllocator {
    base_port: Option<u16>,
    /// The unused ports after `base_port`.
    following_ports: Range<u16>,
    /// The unused ports of the last reserved block.
    automatic_ports: Range<u16>,
    /// Ports that a node has or will have, although it may not listen yet.
    assigned_ports: BTreeSet<u16>,
    /// One abstract Unix socket for each block. The kernel releases them when the process exits.
    reservations: Vec<UnixDatagram>,
}

impl PortAllocator {
    /// With a `base_port`, hands out that port and then the next free ones, as long as those are
    /// below the ephemeral range. All other ports are automatic.
    pub fn new(base_port: Option<u16>) -> Self {
        Self {
            base_port,
            following_ports: base_port
                .map_or(0..0, |port| port.saturating_add(1)..AUTOMATIC_PORTS.end),
            automatic_ports: 0..0,
            assigned_ports: BTreeSet::new(),
            reservations: Vec::new(),
        }
    }

    pub fn allocate_address(&mut self) -> Result<SocketAddr, ClusterError> {
        if let Some(port) = self.base_port.take() {
            return self.claim_port(port).ok_or(ClusterError::PortInUse(port));
        }
        while let Some(port) = self.following_ports.next() {
            if let Some(address) = self.claim_port(port) {
                return Ok(address);
            }
        }
        self.allocate_automatic_address()
    }

    fn allocate_automatic_address(&mut self) -> Result<SocketAddr, ClusterError> {
        loop {
            match self.automatic_ports.next().map(|port| self.claim_port(port)) {
                Some(Some(address)) => return Ok(address),
                Some(None) => {}
                None => self.reserve_block()?,
            }
        }
    }

    /// Excludes the port of an existing node's `address`.
    pub(crate) fn exclude_address(&mut self, address: &str) {
        self.assigned_ports.extend(address.parse::<SocketAddr>().map(|address| address.port()));
        self.base_port.take_if(|port| self.assigned_ports.contains(port));
    }

    fn claim_port(&mut self, port: u16) -> Option<SocketAddr> {
        let address = (Ipv4Addr::LOCALHOST, port).into();
        (self.assigned_ports.insert(port) && TcpListener::bind(address).is_ok()).then_some(address)
    }

    fn reserve_block(&mut self) -> Result<(), ClusterError> {
        let block_count = AUTOMATIC_PORTS.len() as u16 / BLOCK_SIZE;
        let first_index = rand::random_range(0..block_count);
        for index in first_index..first_index + block_count {
            let start = AUTOMATIC_PORTS.start + index % block_count * BLOCK_SIZE;
            let name = net::SocketAddr::from_abstract_name(format!("tailfold-ports-{start}"));
            if let Ok(reservation) = name.and_then(|name| UnixDatagram::bind_addr(&name)) {
                self.reservations.push(reservation);
                self.automatic_ports = start..start + BLOCK_SIZE;
                return Ok(());
            }
        }
        let message = format!("no port in {AUTOMATIC_PORTS:?} is free; pass a base port");
        Err(ClusterError::InvalidOptions(message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_allocators_never_share_a_port() {
        let mut allocators: Vec<_> = (0..40).map(|_| PortAllocator::new(None)).collect();
        let addresses: BTreeSet<_> =
            allocators.iter_mut().map(|allocator| allocator.allocate_address().unwrap()).collect();
        assert_eq!(addresses.len(), 40);
    }

    #[test]
    fn refuses_a_base_port_that_is_in_use() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        let result = PortAllocator::new(Some(port)).allocate_address();
        assert!(matches!(result, Err(ClusterError::PortInUse(actual)) if actual == port));
    }
}
