//! `tailfold agent`: runs an agent from its own directory or from a join file.

use std::{
    net::SocketAddr,
    path::PathBuf,
    sync::mpsc::{self, RecvTimeoutError},
    time::Duration,
};

use anyhow::{Context, ensure};
use tailfold_client::{Client, ClientConfig, block_on};
use tailfold_cluster::JoinFile;
use tailfold_protocol::{NodeId, Role, metadata::Change};
use tailfold_transport::NodeConfig;

use super::serve;
use crate::node_address::{NodeAddress, VALUE_NAME};

/// Gateways remove an unreachable joined agent, so a running one repeats its registration.
const REGISTRATION_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's node.toml, or its directory
    #[arg(long, value_name = "PATH", required_unless_present = "join", conflicts_with = "join")]
    config: Option<PathBuf>,
    /// Start from this file of `tailfold certificates join-file`
    #[arg(long, value_name = "PATH", requires = "address")]
    join: Option<PathBuf>,
    /// Where the log nodes reach this agent [default port: 7402]
    #[arg(long, value_name = VALUE_NAME, conflicts_with = "config")]
    address: Option<NodeAddress>,
    /// Where to serve metrics and health checks [default: loopback, at the port plus 2000]
    #[arg(long, value_name = "IP:PORT", conflicts_with = "config")]
    metrics_address: Option<SocketAddr>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Some((path, address)) = arguments.join.zip(arguments.address) else {
        let config = arguments.config.expect("the parser requires --config or --join");
        return serve::run_command(Role::Agent, serve::Arguments { config });
    };
    let mut spec = address.build_spec(NodeId::new(Role::Agent, 0));
    spec.id = JoinFile::compute_agent_id(&spec.advertised_address);
    spec.metrics_address = arguments.metrics_address.or(spec.metrics_address);
    let directory = tempfile::tempdir().context("cannot create a temporary directory")?;
    let config = &JoinFile::load(&path)?.write_node(directory.path(), &spec)?;
    std::thread::scope(|scope| {
        let (_stop_sender, stop_receiver) = mpsc::channel::<()>();
        scope.spawn(move || {
            loop {
                let result = register_agent(config).inspect_err(|error| {
                    tracing::warn!("cannot join the cluster; retrying: {error:#}")
                });
                let delay = if result.is_ok() { REGISTRATION_INTERVAL } else { RETRY_INTERVAL };
                if stop_receiver.recv_timeout(delay) != Err(RecvTimeoutError::Timeout) {
                    break;
                }
            }
        });
        serve::run_node(config.clone())
    })?;
    let removal =
        block_on(start_client(config)?.apply_change(Change::RemoveNode { node: config.id }, None));
    if let Err(error) = removal {
        tracing::warn!(%error, "cannot leave the cluster; a gateway removes this agent later");
    }
    Ok(())
}

fn start_client(config: &NodeConfig) -> anyhow::Result<Client> {
    Ok(Client::start(ClientConfig::from_node(config)?)?.with_timeout(REQUEST_TIMEOUT))
}

fn register_agent(config: &NodeConfig) -> anyhow::Result<()> {
    let (client, NodeConfig { id, advertised_address: address, zone, .. }) =
        (start_client(config)?, config);
    let map = block_on(client.fetch_cluster_map())?;
    if let Some(info) = map.nodes.get(id) {
        ensure!(
            info.address == *address,
            "the agent at {} has the same id {id}; use another port",
            info.address
        );
        if info.zone == *zone {
            return Ok(());
        }
    }
    block_on(client.register_node(*id, address, zone))?;
    tracing::info!(%id, address, zone, "joined the cluster");
    Ok(())
}
