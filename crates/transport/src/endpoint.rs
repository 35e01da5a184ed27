//! What the event loops of one node share.

use std::{collections::BTreeMap, sync::Arc};

use tailfold_protocol::{NodeId, Role, machine::Target};

use crate::{
    EventLoop, NodeConfig, TransportError,
    credentials::{CredentialStore, Credentials},
    listener::Listener,
    resolver::Resolver,
    socket_limits::SocketLimits,
};

/// A node's identity on the network, and the factory of its event loops.
#[derive(Clone)]
pub struct Endpoint(Arc<Shared>);

struct Shared {
    role: Role,
    is_low_latency: bool,
    credentials: CredentialStore,
    address_overrides: BTreeMap<NodeId, String>,
    resolver: Resolver,
}

impl Endpoint {
    /// Loads the node's certificates and raises the process's limit on open files.
    pub fn open(config: &NodeConfig) -> Result<Self, TransportError> {
        crate::raise_file_limit();
        Ok(Self(Arc::new(Shared {
            role: config.id.role,
            is_low_latency: config.low_latency,
            credentials: CredentialStore::open(&config.directory, config.id)?,
            address_overrides: config.address_overrides.clone(),
            resolver: Resolver::default(),
        })))
    }

    /// Creates an event loop that has outbound connections only.
    pub fn create_event_loop(&self) -> Result<EventLoop, TransportError> {
        EventLoop::new(self.clone()).map_err(TransportError::map_system("creating an event loop"))
    }

    /// Binds `address` and returns one event loop for each lane in `0..lane_count`. The last loop
    /// accepts the connections of all lanes.
    pub fn listen(
        &self,
        address: &str,
        lane_count: usize,
    ) -> Result<Vec<EventLoop>, TransportError> {
        let mut event_loops =
            (0..lane_count).map(|_| self.create_event_loop()).collect::<Result<Vec<_>, _>>()?;
        let limits = SocketLimits::read_from_process();
        let max_handshake_count = limits.get_max_unauthenticated_count().div_ceil(lane_count);
        for event_loop in &mut event_loops {
            event_loop.set_max_handshake_count(max_handshake_count);
        }
        let listener = Listener::bind(
            address,
            event_loops.iter().map(EventLoop::get_handle).collect(),
            limits,
        )
        .map_err(|cause| TransportError::Listen { address: address.to_owned(), cause })?;
        event_loops.last_mut().expect("lane_count is at least 1").listener = Some(listener);
        Ok(event_loops)
    }

    pub(crate) fn get_role(&self) -> Role {
        self.0.role
    }

    pub(crate) fn is_low_latency(&self) -> bool {
        self.0.is_low_latency
    }

    pub(crate) fn get_credentials(&self) -> Arc<Credentials> {
        self.0.credentials.get_credentials()
    }

    pub(crate) fn select_address<'a>(&'a self, target: &'a Target) -> &'a str {
        self.0.address_overrides.get(&target.node).unwrap_or(&target.address)
    }

    pub(crate) fn get_resolver(&self) -> &Resolver {
        &self.0.resolver
    }
}
