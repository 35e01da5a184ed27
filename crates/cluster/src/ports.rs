//! Loopback ports for local nodes.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    ops::Range,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{self, UnixDatagram},
    },
};

use crate::ClusterError;

/// Below the range from which Linux assigns the ports of outbound connections.
const AUTOMATIC_PORTS: Range<u32> = 27_008..32_768;
const BLOCK_SIZE: u32 = 16;

/// Hands out free ports. It reserves automatic ports against other allocators on this machine
/// until it is dropped, so a port stays available while its node restarts.
pub struct PortAllocator {
    /// The remainder of the current block, or all ports from the base port.
    available: Range<u32>,
    is_automatic: bool,
    /// One abstract Unix socket for each block. The kernel releases them when the process exits.
    reservations: Vec<UnixDatagram>,
    spare_ports: Option<Box<Self>>,
}

impl PortAllocator {
    /// Uses consecutive ports from `base_port`, or any free ports without one.
    pub fn new(base_port: Option<u16>) -> Self {
        let available = base_port.map_or(0..0, |port| port.into()..u32::MAX);
        Self {
            available,
            is_automatic: base_port.is_none(),
            reservations: Vec::new(),
            spare_ports: None,
        }
    }

    pub fn allocate_address(&mut self) -> Result<SocketAddr, ClusterError> {
        loop {
            let Some(port) = self.available.next() else {
                self.reserve_block()?;
                continue;
            };
            let address = u16::try_from(port).map(|port| (Ipv4Addr::LOCALHOST, port).into());
            match address {
                Ok(address) if port > 0 && TcpListener::bind(address).is_ok() => {
                    return Ok(address);
                }
                _ if self.is_automatic => {}
                _ => return Err(ClusterError::PortInUse(port)),
            }
        }
    }

    /// Returns a reserved automatic port, also if there is a base port.
    pub fn allocate_spare_address(&mut self) -> Result<SocketAddr, ClusterError> {
        if self.is_automatic {
            return self.allocate_address();
        }
        self.spare_ports.get_or_insert_with(|| Box::new(Self::new(None))).allocate_address()
    }

    fn reserve_block(&mut self) -> Result<(), ClusterError> {
        let block_count = AUTOMATIC_PORTS.len() as u32 / BLOCK_SIZE;
        let first_index = rand::random_range(0..block_count);
        for index in first_index..first_index + block_count {
            let start = AUTOMATIC_PORTS.start + index % block_count * BLOCK_SIZE;
            let name = net::SocketAddr::from_abstract_name(format!("tailfold-ports-{start}"));
            if let Ok(reservation) = name.and_then(|name| UnixDatagram::bind_addr(&name)) {
                self.reservations.push(reservation);
                self.available = start..start + BLOCK_SIZE;
                return Ok(());
            }
        }
        let message = format!("no port in {AUTOMATIC_PORTS:?} is free; pass a base port");
        Err(ClusterError::InvalidOptions(message))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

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
        assert!(matches!(result, Err(ClusterError::PortInUse(actual)) if actual == port.into()));
    }
}
