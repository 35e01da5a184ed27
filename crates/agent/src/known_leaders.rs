//! Keeps the log nodes in an agent's `cluster-map.json` current, so that the agent can register a new
//! address after all of them were replaced. A running agent receives no map, but each leader names itself.

use std::{collections::BTreeMap, sync::mpsc};

use tailfold_protocol::{NodeId, cluster::NodeInfo, machine::Target};
use tailfold_transport::{NodeConfig, TransportError, config::CLUSTER_MAP_FILE, files};

/// Returns the sender of the leaders to save. Another thread writes the file.
pub fn start_leader_recording(config: NodeConfig) -> mpsc::Sender<Target> {
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || {
        let mut known_addresses = BTreeMap::new();
        for Target { node, address, .. } in receiver {
            if known_addresses.insert(node, address.clone()).as_ref() != Some(&address)
                && let Err(error) = save_address(&config, node, address)
            {
                tracing::warn!(%node, %error, "cannot save the address of a log node");
            }
        }
    });
    sender
}

fn save_address(config: &NodeConfig, node: NodeId, address: String) -> Result<(), TransportError> {
    let mut map = config.load_cluster_map()?;
    if map.nodes.get(&node).is_some_and(|info| info.address == address) {
        return Ok(());
    }
    map.nodes.insert(node, NodeInfo { address, zone: String::new(), is_draining: false });
    files::write_json(&config.directory.join(CLUSTER_MAP_FILE), &map)
}
