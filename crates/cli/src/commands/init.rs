//! `tailfold init`: creates the configuration and certificates of a cluster.

use std::path::PathBuf;

use serde::Serialize;
use tailfold_cluster::{ClusterDirectory, NodeSpec};
use tailfold_protocol::{NodeId, Role};

use crate::{
    cluster_settings::SettingsArguments,
    connection::DEFAULT_CLUSTER_DIRECTORY,
    node_address::{NodeAddress, VALUE_NAME},
    output::{OutputArguments, format_table},
    restore_arguments::RestoreReport,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster directory to create
    #[arg(default_value = DEFAULT_CLUSTER_DIRECTORY)]
    directory: PathBuf,
    /// A log node [default port: 7401]; repeat the option or separate nodes with commas
    #[arg(long = "log", value_name = VALUE_NAME, value_delimiter = ',', required = true)]
    log_nodes: Vec<NodeAddress>,
    /// An agent [default port: 7402]
    #[arg(long = "agent", value_name = VALUE_NAME, value_delimiter = ',')]
    agents: Vec<NodeAddress>,
    /// A gateway [default port: 7400]
    #[arg(long = "gateway", value_name = VALUE_NAME, value_delimiter = ',')]
    gateways: Vec<NodeAddress>,
    #[command(flatten)]
    settings: SettingsArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
pub struct CreatedNode {
    id: NodeId,
    address: String,
    zone: String,
    directory: PathBuf,
}

impl CreatedNode {
    pub fn new(directory: &ClusterDirectory, spec: NodeSpec) -> Self {
        let NodeSpec { id, advertised_address: address, zone, .. } = spec;
        Self { id, address, zone, directory: directory.get_node_path(id) }
    }
}

#[derive(Serialize)]
struct CreatedNodes {
    nodes: Vec<CreatedNode>,
    #[serde(skip_serializing_if = "Option::is_none")]
    restore: Option<RestoreReport>,
}

/// Makes the files of `nodes` durable, and prints the nodes and how to start them.
pub fn finish_creation(
    directory: &ClusterDirectory,
    nodes: Vec<NodeSpec>,
    restore: Option<RestoreReport>,
    output: OutputArguments,
) -> anyhow::Result<()> {
    tailfold_transport::files::sync_file_system(directory.get_path())?;
    let next_command = match nodes.iter().all(|spec| spec.id.role == Role::Client) {
        true => "tailfold status --cluster DIRECTORY --token-file FILE",
        false => "tailfold log|agent|gateway --config DIRECTORY",
    };
    let nodes = nodes.into_iter().map(|spec| CreatedNode::new(directory, spec)).collect();
    output.print_result(&CreatedNodes { nodes, restore }, |created| {
        let rows = created.nodes.iter().map(|node| {
            let directory = node.directory.display().to_string();
            [node.id.to_string(), node.address.clone(), node.zone.clone(), directory]
        });
        RestoreReport::format_report(created.restore.as_ref())
            + &format_table(["NODE", "ADDRESS", "ZONE", "DIRECTORY"], rows)
    })?;
    eprintln!("\nCopy each node's directory to its machine and run there:\n  {next_command}");
    Ok(())
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let addresses = [
        (Role::Log, &arguments.log_nodes),
        (Role::Agent, &arguments.agents),
        (Role::Gateway, &arguments.gateways),
    ];
    let nodes: Vec<_> = (addresses.into_iter())
        .flat_map(|(role, addresses)| {
            (0..)
                .zip(addresses)
                .map(move |(index, address)| address.build_spec(NodeId::new(role, index)))
        })
        .collect();
    let settings = arguments.settings.build_settings(arguments.log_nodes.len())?;
    let directory = ClusterDirectory::create(&arguments.directory, &settings, &nodes)?;
    finish_creation(&directory, nodes, RestoreReport::from_settings(&settings), arguments.output)?;
    eprintln!(
        "Once all log nodes run:\n  tailfold status --cluster {}",
        arguments.directory.display()
    );
    Ok(())
}
