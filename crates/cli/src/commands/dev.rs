//! `tailfold dev`: runs a local cluster until SIGINT or SIGTERM.

use std::{net::TcpListener, path::PathBuf, time::Duration};

use anyhow::{Context, ensure};
use serde::Serialize;
use signal_hook::{
    consts::{SIGCHLD, SIGINT, SIGTERM},
    iterator::Signals,
};
use tailfold_client::{Client, block_on};
use tailfold_cluster::{ClusterDirectory, LocalCluster, LocalOptions};
use tailfold_protocol::{Role, cluster::Retention, metadata::Change};

use crate::{
    cluster_settings::SettingsArguments, connection::DEFAULT_CLUSTER_DIRECTORY,
    output::OutputArguments, restore_arguments::RestoreReport,
};

const DEFAULT_BASE_PORT: u16 = 7400;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory for configuration and data; an existing cluster there is reopened
    #[arg(long, value_name = "DIR", default_value = DEFAULT_CLUSTER_DIRECTORY)]
    data_dir: PathBuf,
    /// Log nodes [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1000))]
    log_nodes: Option<u32>,
    /// Agents [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(0..=10_000))]
    agents: Option<u32>,
    /// Gateways [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=100))]
    gateways: Option<u32>,
    /// The HTTP port; the other nodes and the metrics use the next free ports [default: 7400 if free]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    #[command(flatten)]
    settings: SettingsArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct Summary {
    url: String,
    kafka_address: String,
    cluster_file: PathBuf,
    log_node_count: usize,
    agent_count: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    restore: Option<RestoreReport>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let options = build_options(&arguments)?;
    let restore = RestoreReport::from_settings(&options.settings);
    LocalCluster::refuse_installed_cluster(&arguments.data_dir)?;
    let mut cluster = LocalCluster::open(&arguments.data_dir, options)?;
    let log_config = cluster.get_config(cluster.list_nodes(Role::Log)[0])?;
    arguments.settings.restore.check_existing_cluster(log_config.restore.as_ref())?;
    // Until here and during startup, a signal ends this process and the kernel kills its nodes.
    start_cluster(&mut cluster, &arguments)?;
    let mut signals = Signals::new([SIGINT, SIGTERM, SIGCHLD])?;
    cluster.write_cluster_file()?;
    print_summary(&cluster, restore, &arguments)?;
    let path = cluster.get_directory().get_path().to_owned();
    std::thread::spawn(move || tailfold_transport::files::sync_file_system(&path));
    loop {
        for (node, status) in cluster.reap_exited_nodes() {
            let log_file = cluster.get_log_path(node)?;
            tracing::warn!(%node, %status, log_file = %log_file.display(), "a node exited and is not restarted");
        }
        if signals.wait().any(|signal| signal != SIGCHLD) {
            cluster.stop_nodes();
            return Ok(());
        }
    }
}

fn build_options(arguments: &Arguments) -> anyhow::Result<LocalOptions> {
    let mut options =
        LocalOptions::new(std::env::current_exe().context("cannot locate this executable")?);
    options.log_node_count = arguments.log_nodes.unwrap_or(options.log_node_count);
    options.agent_count = arguments.agents.unwrap_or(options.agent_count);
    options.gateway_count = arguments.gateways.unwrap_or(options.gateway_count);
    if !ClusterDirectory::has_cluster(&arguments.data_dir) {
        options.settings = arguments.settings.build_settings(options.log_node_count as usize)?;
    }
    options.settings.is_low_latency = arguments.settings.low_latency;
    let is_default_usable = || {
        !ClusterDirectory::has_cluster(&arguments.data_dir)
            && TcpListener::bind(("127.0.0.1", DEFAULT_BASE_PORT)).is_ok()
    };
    options.base_port =
        arguments.base_port.or_else(|| is_default_usable().then_some(DEFAULT_BASE_PORT));
    Ok(options)
}

/// Starts the nodes, and brings a reopened cluster up to the options that were passed.
fn start_cluster(cluster: &mut LocalCluster, arguments: &Arguments) -> anyhow::Result<()> {
    let counts = [
        (Role::Log, arguments.log_nodes),
        (Role::Agent, arguments.agents),
        (Role::Gateway, arguments.gateways),
    ];
    let mut missing_roles = Vec::new();
    for (role, count) in counts {
        let nodes = cluster.list_nodes(role);
        let count = count.map_or(nodes.len(), |count| count as usize);
        ensure!(
            role != Role::Log || count >= nodes.len(),
            "the cluster in {} has {} log nodes, but --log-nodes is {count}; omit the option",
            arguments.data_dir.display(),
            nodes.len()
        );
        missing_roles.extend((nodes.len()..count).map(|_| role));
        nodes.into_iter().take(count).try_for_each(|node| cluster.start_node(node, &[]))?;
    }
    cluster.wait_until_serving()?;
    // The map on the disk can be outdated.
    let client = Client::start(cluster.get_client_config())?;
    let map = block_on(client.fetch_cluster_map())?;
    let log_config = cluster.get_config(cluster.list_nodes(Role::Log)[0])?;
    arguments.settings.check_existing_cluster(&map, log_config.archive.as_ref())?;
    if !missing_roles.is_empty() {
        missing_roles.into_iter().try_for_each(|role| cluster.add_node(role).map(drop))?;
        cluster.wait_until_serving()?;
    }
    arguments.settings.audit_horizon.map_or(Ok(()), |horizon| set_audit_horizon(&client, horizon))
}

fn set_audit_horizon(client: &Client, audit_horizon: Duration) -> anyhow::Result<()> {
    let current = block_on(client.fetch_cluster_map())?.retention;
    if current.audit_horizon != audit_horizon {
        let retention = Retention { audit_horizon, ..current };
        block_on(client.apply_change(Change::SetRetention { retention, confirm_deletion: false }, None))
            .context("cannot apply --audit-horizon to the existing cluster; omit it and use `tailfold retention`")?;
    }
    Ok(())
}

fn print_summary(
    cluster: &LocalCluster,
    restore: Option<RestoreReport>,
    arguments: &Arguments,
) -> anyhow::Result<()> {
    let pids = cluster.list_pids();
    let count_nodes = |role| pids.iter().filter(|(node, _)| node.role == role).count();
    let summary = Summary {
        url: cluster.get_url(),
        kafka_address: cluster.get_kafka_address(),
        cluster_file: arguments.data_dir.join("cluster.json"),
        log_node_count: count_nodes(Role::Log),
        agent_count: count_nodes(Role::Agent),
        restore,
    };
    let cluster_option = if arguments.data_dir.as_os_str() == DEFAULT_CLUSTER_DIRECTORY {
        String::new()
    } else {
        format!(" --cluster {}", arguments.data_dir.display())
    };
    arguments.output.print_result(&summary, |summary| {
        format!(
            "{}Tailfold is running with {} log nodes and {} agents. Press Ctrl-C to stop it.\n\n  \
             HTTP API and console  {}\n  Kafka clients         {}\n  Token and pids        {}\n\n\
             Next, in another terminal:\n  tailfold deploy APP MODULE.wasm{cluster_option}\n  \
             tailfold status{cluster_option}",
            RestoreReport::format_report(summary.restore.as_ref()),
            summary.log_node_count,
            summary.agent_count,
            summary.url,
            summary.kafka_address,
            summary.cluster_file.display(),
        )
    })
}
