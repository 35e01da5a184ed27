//! `tailfold log`, `tailfold agent` and `tailfold gateway`: run one node until SIGINT or SIGTERM.

use std::{path::PathBuf, time::Duration};

use anyhow::{bail, ensure};
use libmimalloc_sys::{mi_option_purge_delay, mi_option_set};
use tailfold_client::{Client, ClientConfig, block_on};
use tailfold_protocol::Role;
use tailfold_transport::{NodeConfig, files};

/// The address and zone that the node last registered, if they were ever edited.
const REGISTRATION_FILE: &str = "registration.json";
const REGISTRATION_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A log node reuses its buffers within seconds. Returning them to the kernel sooner causes page
/// faults on the lanes.
const LOG_PURGE_DELAY_MS: std::ffi::c_long = 10_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's node.toml, or its directory
    #[arg(long, value_name = "PATH")]
    config: PathBuf,
}

pub fn run_command(role: Role, arguments: Arguments) -> anyhow::Result<()> {
    let config = NodeConfig::load(&arguments.config)?;
    let id = config.id;
    ensure!(
        id.role == role,
        "{} configures {id}, not a {} node",
        arguments.config.display(),
        role.as_str()
    );
    files::create_private_directory(&config.data_dir)?;
    start_registration(&config)?;
    if role != Role::Gateway {
        tailfold_gateway::install_exporter(&config)?;
    }
    match role {
        Role::Log => {
            // SAFETY: the option exists, and the allocator reads it only to schedule purges.
            unsafe { mi_option_set(mi_option_purge_delay, LOG_PURGE_DELAY_MS) };
            tailfold_log::run_node(config)?;
        }
        Role::Agent => tailfold_agent::run_node(config)?,
        Role::Gateway => tailfold_gateway::run_node(config)?,
        Role::Client => bail!("{id} is a client and cannot be run"),
    }
    Ok(())
}

/// Registers the node in the background if its address or zone was edited after its creation.
/// Otherwise a start sends nothing to the metadata group, and a removed node stays removed.
fn start_registration(config: &NodeConfig) -> anyhow::Result<()> {
    let mut client_config = ClientConfig::from_node(config)?;
    let NodeConfig { id, advertised_address: address, zone, .. } = config.clone();
    let path = config.directory.join(REGISTRATION_FILE);
    let created = client_config.cluster_map.nodes.get(&id);
    let created = created.map(|info| (info.address.clone(), info.zone.clone()));
    let location = (address.clone(), zone.clone());
    if files::read_json(&path).ok().or(created).is_none_or(|registered| registered == location) {
        return Ok(());
    }
    // A log node's own map is current, also if the log nodes in its file have been replaced.
    client_config.node.address_overrides.insert(id, address.clone());
    let client = Client::start(client_config)?;
    std::thread::spawn(move || {
        while let Err(error) = block_on(client.register_node(id, &address, &zone)) {
            tracing::warn!(%error, address, zone, "cannot register this node; retrying");
            std::thread::sleep(REGISTRATION_RETRY_INTERVAL);
        }
        tracing::info!(address, zone, "registered this node");
        if let Err(error) = files::write_json(&path, &location) {
            tracing::warn!(%error, "the next start will register this node again");
        }
    });
    Ok(())
}
