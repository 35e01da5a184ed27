//! Makes the cluster map name the address and the zone at which a node was started last.
//!
//! The node compares its configuration with the live map, because a copy of its directory can have
//! registered another address. A node that is not in the map stays out of it.

use std::{
    net::{TcpStream, ToSocketAddrs},
    time::Duration,
};

use tailfold_client::{Client, ClientConfig, block_on};
use tailfold_protocol::{Error, NodeId, Role, cluster::ClusterMap};
use tailfold_transport::{NodeConfig, files};

/// The location that this directory last registered, if it ever did.
const REGISTRATION_FILE: &str = "registration.json";
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// An address and a zone.
type Location = (String, String);

/// Updates the node's entry in the cluster map, in the background.
pub fn start_registration(config: &NodeConfig) -> anyhow::Result<()> {
    let mut client_config = ClientConfig::from_node(config)?;
    let (node, path) = (config.id, config.directory.join(REGISTRATION_FILE));
    let location = (config.advertised_address.clone(), config.zone.clone());
    let previous = files::read_json(&path).ok().or(get_location(&client_config.cluster_map, node));
    // An old machine of a moved log node can boot again. Its disk is the outdated one.
    let defers_to_live_node = node.role == Role::Log && previous.as_ref() == Some(&location);
    // A log node's own map is current, also if the log nodes in its file have been replaced.
    client_config.node.address_overrides.insert(node, location.0.clone());
    let client = Client::start(client_config)?;
    std::thread::spawn(move || {
        loop {
            match update_location(&client, node, &location, defers_to_live_node) {
                // A removed node is refused.
                Ok(false) | Err(Error::PermissionDenied(_)) => return,
                Ok(true) => break,
                Err(error) => {
                    tracing::warn!(%error, ?location, "cannot register this node; retrying")
                }
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
        if let Err(error) = files::write_json(&path, &location) {
            tracing::warn!(%error, "cannot record the registration");
        }
    });
    Ok(())
}

/// Returns whether the map named another location.
fn update_location(
    client: &Client,
    node: NodeId,
    location: &Location,
    defers_to_live_node: bool,
) -> Result<bool, Error> {
    let registered = get_location(&*block_on(client.fetch_cluster_map())?, node);
    let Some((previous_address, _)) = registered.filter(|registered| registered != location) else {
        return Ok(false);
    };
    let (address, zone) = location;
    if defers_to_live_node && previous_address != *address && is_listening(&previous_address) {
        return Err(Error::Unavailable(format!(
            "a copy of {node} runs at {previous_address}; stop one of the two"
        )));
    }
    block_on(client.register_node(node, address, zone))?;
    tracing::info!(address, zone, previous_address, "registered this node");
    Ok(true)
}

fn get_location(map: &ClusterMap, node: NodeId) -> Option<Location> {
    map.nodes.get(&node).map(|info| (info.address.clone(), info.zone.clone()))
}

fn is_listening(address: &str) -> bool {
    let mut addresses = address.to_socket_addrs().into_iter().flatten();
    addresses.any(|address| TcpStream::connect_timeout(&address, PROBE_TIMEOUT).is_ok())
}
