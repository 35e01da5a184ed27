//! `tailfold log`, `tailfold agent` and `tailfold gateway`: run one node until SIGINT or SIGTERM.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use tailfold_client::{Client, ClientConfig, block_on};
use tailfold_protocol::Role;
use tailfold_storage::fs::FAULT_FILE_VARIABLE;
use tailfold_transport::{
    CLOCK_OFFSET_VARIABLE, NodeConfig, credentials::permits_fault_injection, files,
};

use crate::{
    live_version::{check_log_peers, wait_for_live_version},
    registration::start_registration,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's node.toml, or its directory
    #[arg(long, value_name = "PATH")]
    pub config: PathBuf,
}

pub fn run_command(role: Role, arguments: Arguments) -> anyhow::Result<()> {
    let config = NodeConfig::load(&arguments.config)?;
    let id = config.id;
    if role != Role::Log {
        // Each of their many pool threads would wait for huge pages of its own; see journal/mixed-traffic.md.
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
    ensure!(
        id.role == role,
        "{} configures {id}, not a {} node",
        arguments.config.display(),
        role.as_str()
    );
    if role == Role::Log {
        check_log_peers(&config)?;
    }
    start_registration(&config)?;
    run_node(config)
}

/// Only the certificate decides, so nothing on a production node's machine can turn faults on.
fn check_fault_injection(config: &NodeConfig) -> anyhow::Result<()> {
    let policy =
        config.tuning.get("dispatch").and_then(|table| table.get("takeover_policy")?.as_str());
    let variables = [CLOCK_OFFSET_VARIABLE, FAULT_FILE_VARIABLE].into_iter();
    let mut faults = variables
        .filter(|name| std::env::var_os(name).is_some())
        .chain(policy.filter(|policy| policy.ends_with("_for_tests")));
    if let Some(name) = faults.next() {
        ensure!(
            permits_fault_injection(&config.directory)?,
            "{name} injects faults, which only a cluster from `tailfold dev` or `tailfold bench` \
             accepts; remove it"
        );
    }
    Ok(())
}

pub fn run_node(config: NodeConfig) -> anyhow::Result<()> {
    let (id, role) = (config.id, config.id.role);
    check_fault_injection(&config)?;
    files::create_private_directory(&config.data_dir)?;
    if let Some(address) = config.metrics_address.filter(|_| role != Role::Gateway) {
        tailfold_metrics::install_exporter(&config, address).with_context(|| {
            format!("cannot listen on {address}; stop the process that uses it, or configure another address")
        })?;
    }
    if matches!(role, Role::Agent | Role::Gateway) {
        wait_for_live_version(&config)?;
    }
    match role {
        Role::Log => {
            crate::heap::start_heap_reserve()?;
            tailfold_log::run_node(config)?;
        }
        Role::Agent => tailfold_agent::run_node(config)?,
        Role::Gateway => {
            let client = Client::start(ClientConfig::from_node(&config)?)?;
            std::thread::spawn(move || block_on(client.revoke_revived_tokens()));
            tailfold_gateway::run_node(config)?;
        }
        Role::Client => bail!("{id} is a client and cannot be run"),
    }
    Ok(())
}
