//! Makes the cluster map name the address and the zone at which a node was started last.
//!
//! The node compares its configuration with the live map, because a copy of its directory can have
//! registered another address. A node that is not in the map stays out of it.
//!
//! The old machine of a moved log node can boot again. Its unedited directory does not run beside the
//! moved node, because the two would take the node's votes from each other without end.

use std::{
    net::{SocketAddr, TcpStream, ToSocketAddrs},
    os::unix::process::CommandExt,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures_util::{
    FutureExt,
    future::{join_all, select},
};
use tailfold_client::{Client, ClientConfig, block_on};
use tailfold_protocol::{Error, NodeId, Role, cluster::ClusterMap};
use tailfold_transport::{NodeConfig, files};

/// The location that this directory last registered, if it ever did.
const REGISTRATION_FILE: &str = "registration.json";
/// The address at which a copy of this log node was last found running.
const COPY_FILE: &str = "running-copy.json";
/// Bounds the delay of a start by log nodes that neither answer nor refuse a connection.
pub const MAP_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// An address and a zone.
type Location = (String, String);

/// How the map's location of a node compared with its own.
enum Registration {
    Unchanged,
    Updated,
    /// A copy of the node runs at this address.
    Deferred(String),
}

/// Updates the node's entry in the cluster map, in the background. Blocks while a copy of it runs.
pub fn start_registration(config: &NodeConfig) -> anyhow::Result<()> {
    let mut client_config = ClientConfig::from_node(config)?;
    let (node, path) = (config.id, config.directory.join(REGISTRATION_FILE));
    let copy_path = config.directory.join(COPY_FILE);
    let location = (config.advertised_address.clone(), config.zone.clone());
    let previous = files::read_json(&path).ok().or(get_location(&client_config.cluster_map, node));
    let defers_to_live_node = node.role == Role::Log && previous.as_ref() == Some(&location);
    // A log node's own map is current, also if the log nodes in its file have been replaced.
    client_config.node.address_overrides.insert(node, location.0.clone());
    let client = Client::start(client_config)?;
    let listen_address = config.listen_address.clone();
    // This start waits until that address is free. If it then answers again, it leads to this process.
    let copy_address: Option<String> = files::read_json(&copy_path).ok();
    if defers_to_live_node {
        let registered = probe_cluster_map(&client).and_then(|map| get_location(&map, node));
        let address = registered.map(|(address, _)| address).filter(|other| *other != location.0);
        if let Some(address) = address.or(copy_address.clone()) {
            while address != location.0 && open_connection(&address).is_some() {
                tracing::warn!("a copy of {node} runs at {address}; stop one of the two");
                std::thread::sleep(RETRY_INTERVAL);
            }
        }
        drop(std::fs::remove_file(&copy_path));
    }
    std::thread::spawn(move || {
        let is_copy_running = |address: &str| {
            defers_to_live_node
                && copy_address.as_deref() != Some(address)
                && open_connection(address)
                    .is_some_and(|stream| !is_connected_to_listener(&stream, &listen_address))
        };
        loop {
            match update_location(&client, node, &location, is_copy_running) {
                // A removed node is refused.
                Ok(Registration::Unchanged) | Err(Error::PermissionDenied(_)) => return,
                Ok(Registration::Updated) => break,
                Ok(Registration::Deferred(address)) => {
                    // The next start can again reach no log node that knows the address.
                    if let Err(error) = files::write_json(&copy_path, &address) {
                        tracing::warn!(%error, address, "cannot record the running copy");
                        std::thread::sleep(RETRY_INTERVAL);
                    }
                    restart_process();
                }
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

/// Returns the map of a log node, or `None` if none is reachable.
pub fn probe_cluster_map(client: &Client) -> Option<Arc<ClusterMap>> {
    let (client, map) = (client.with_timeout(MAP_PROBE_TIMEOUT), client.get_cluster_map());
    let requests = map.list_nodes(Role::Log).map(|(node, _)| client.fetch_log_node_status(node));
    let (received_map, responses) = (pin!(client.wait_for_cluster_map(0)), join_all(requests));
    block_on(select(received_map, responses));
    client.wait_for_cluster_map(0).now_or_never()
}

/// Ends every thread, as a crash does, and repeats the checks of the node's start.
pub fn restart_process() -> ! {
    let error = match std::env::current_exe() {
        Ok(program) => std::process::Command::new(program).args(std::env::args_os().skip(1)).exec(),
        Err(error) => error,
    };
    tracing::error!(%error, "cannot restart the process");
    std::process::exit(1)
}

fn update_location(
    client: &Client,
    node: NodeId,
    location: &Location,
    is_copy_running: impl Fn(&str) -> bool,
) -> Result<Registration, Error> {
    let registered = get_location(&*block_on(client.fetch_cluster_map())?, node);
    let Some((previous_address, _)) = registered.filter(|registered| registered != location) else {
        return Ok(Registration::Unchanged);
    };
    let (address, zone) = location;
    if previous_address != *address && is_copy_running(&previous_address) {
        return Ok(Registration::Deferred(previous_address));
    }
    block_on(client.register_node(node, address, zone))?;
    tracing::info!(address, zone, previous_address, "registered this node");
    Ok(Registration::Updated)
}

fn get_location(map: &ClusterMap, node: NodeId) -> Option<Location> {
    map.nodes.get(&node).map(|info| (info.address.clone(), info.zone.clone()))
}

fn open_connection(address: &str) -> Option<TcpStream> {
    let mut addresses = address.to_socket_addrs().into_iter().flatten();
    addresses.find_map(|address| TcpStream::connect_timeout(&address, PROBE_TIMEOUT).ok())
}

/// Returns whether `stream` ends at this machine's `listen_address`, without a proxy between them.
fn is_connected_to_listener(stream: &TcpStream, listen_address: &str) -> bool {
    let (Ok(local), Ok(peer)) = (stream.local_addr(), stream.peer_addr()) else { return false };
    let is_local = peer.ip().is_loopback() || peer.ip() == local.ip();
    let accepts_peer = |listener: SocketAddr| {
        listener.port() == peer.port()
            && (listener.ip() == peer.ip() || listener.ip().is_unspecified() && is_local)
    };
    listen_address.to_socket_addrs().into_iter().flatten().any(accepts_peer)
}
