//! The nodes, zones and ports of a local cluster.

use std::{collections::BTreeMap, ffi::OsString, path::PathBuf};

use tailfold_protocol::{NodeId, Role};
use tailfold_transport::NodeConfig;

use crate::{ClusterError, ClusterSettings, NodeSpec, PortAllocator};

/// The size and the settings of a [`crate::LocalCluster`].
#[derive(Clone, Debug)]
pub struct LocalOptions {
    /// The `tailfold` executable.
    pub binary: PathBuf,
    pub log_node_count: u32,
    pub agent_count: u32,
    pub gateway_count: u32,
    /// Agent N runs only on the core at index N, if there is one.
    pub agent_cores: Vec<usize>,
    /// The nodes of each role are assigned to this many zones in rotation.
    pub zone_count: u32,
    /// Only this many nodes of each role serve metrics, since each needs a port and a thread.
    pub metrics_nodes_per_role: u32,
    pub settings: ClusterSettings,
    /// The first gateway's port; the other nodes use the next free ones. `None` selects free ports.
    pub base_port: Option<u16>,
    /// Added to the environment of every node.
    pub environment: Vec<(OsString, OsString)>,
}

impl LocalOptions {
    /// Three log nodes, three agents and one gateway on free ports.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            log_node_count: 3,
            agent_count: 3,
            gateway_count: 1,
            agent_cores: Vec::new(),
            zone_count: 3,
            metrics_nodes_per_role: 12,
            settings: ClusterSettings::default(),
            base_port: None,
            environment: Vec::new(),
        }
    }

    pub(crate) fn plan_nodes(
        &self,
        ports: &mut PortAllocator,
    ) -> Result<Vec<NodeSpec>, ClusterError> {
        let counts = [
            (Role::Gateway, self.gateway_count),
            (Role::Log, self.log_node_count),
            (Role::Agent, self.agent_count),
        ];
        let ids = counts.map(|(role, count)| (0..count).map(move |index| NodeId::new(role, index)));
        ids.into_iter().flatten().map(|id| self.plan_node(id, ports)).collect()
    }

    pub(crate) fn plan_node(
        &self,
        id: NodeId,
        ports: &mut PortAllocator,
    ) -> Result<NodeSpec, ClusterError> {
        let listen_address = ports.allocate_address()?.to_string();
        let advertised_address = listen_address.clone();
        let zone = format!("zone-{}", id.index % self.zone_count.max(1));
        Ok(NodeSpec { id, zone, listen_address, advertised_address, metrics_address: None })
    }
}

/// Moves the nodes of an existing cluster to consecutive ports. The replicated map still has the
/// old addresses, so every node overrides the ones that it dials.
pub(crate) fn move_nodes(
    configs: &mut [NodeConfig],
    ports: &mut PortAllocator,
) -> Result<(), ClusterError> {
    configs.sort_by_key(|config| (config.id.role != Role::Gateway, config.id));
    let mut addresses = BTreeMap::new();
    for config in configs.iter_mut().filter(|config| config.id.role != Role::Client) {
        config.listen_address = ports.allocate_address()?.to_string();
        addresses.insert(config.id, config.listen_address.clone());
    }
    for config in configs {
        let dialed = (addresses.iter())
            .filter(|(peer, _)| peer.role == Role::Log || config.id.role == Role::Log);
        config.address_overrides = dialed.map(|(peer, address)| (*peer, address.clone())).collect();
        config.save()?;
    }
    Ok(())
}

/// Tells clients and gateways where each moved gateway listens, because `status` probes it.
pub(crate) fn override_gateway_addresses(configs: &mut [NodeConfig]) -> Result<(), ClusterError> {
    let gateways = configs.iter().filter(|config| config.id.role == Role::Gateway);
    let addresses: Vec<_> = gateways
        .map(|config| (config.id, config.listen_address.clone(), config.advertised_address.clone()))
        .collect();
    for config in
        configs.iter_mut().filter(|config| matches!(config.id.role, Role::Client | Role::Gateway))
    {
        for (gateway, listen_address, advertised_address) in &addresses {
            if config.address_overrides.get(gateway).unwrap_or(advertised_address) != listen_address
            {
                config.address_overrides.insert(*gateway, listen_address.clone());
                config.save()?;
            }
        }
    }
    Ok(())
}

/// Gives the first nodes of each role a metrics port that is free now.
pub(crate) fn assign_metrics_ports(
    configs: &mut [NodeConfig],
    nodes_per_role: u32,
    ports: &mut PortAllocator,
) -> Result<(), ClusterError> {
    for config in configs {
        if config.id.role != Role::Client && config.id.index < nodes_per_role {
            config.metrics_address = Some(ports.allocate_address()?);
            config.save()?;
        }
    }
    Ok(())
}
