//! `tailfold certificates`: replaces certificates in a cluster directory. Running nodes load the
//! changed files within a second.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use serde_json::json;
use tailfold_client::{Client, ClientConfig};
use tailfold_cluster::{ClusterDirectory, JoinFile, RotationStep};
use tailfold_protocol::{NodeId, Role, cluster::ClusterMap};

use crate::{connection::DEFAULT_CLUSTER_DIRECTORY, output::OutputArguments};

const MAP_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The directory that `dev` or `init` created
    #[arg(long, global = true, env = "TAILFOLD_CLUSTER", value_name = "PATH", default_value = DEFAULT_CLUSTER_DIRECTORY)]
    cluster: PathBuf,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Give nodes a new key and certificate
    Renew {
        /// [default: all nodes and clients]
        nodes: Vec<NodeId>,
        #[command(flatten)]
        output: OutputArguments,
    },
    /// Perform the next of the three steps that replace the certificate authority
    RotateCa(OutputArguments),
    /// Write the secret file from which any number of agents start with `tailfold agent --join`
    JoinFile {
        path: PathBuf,
        #[command(flatten)]
        output: OutputArguments,
    },
}

/// Returns `None` if no log node answers. Certificates must also be renewable after they have expired.
async fn fetch_map(cluster: &Path) -> Option<Arc<ClusterMap>> {
    let fetch = async {
        let config = ClientConfig { timeout: MAP_TIMEOUT, ..ClientConfig::load(cluster)? };
        let client = Client::connect(config).await?;
        anyhow::Ok(client.fetch_cluster_map().await.unwrap_or_else(|_| client.get_cluster_map()))
    };
    let warn = |error: &anyhow::Error| {
        eprintln!(
            "warning: gateways get only the hosts in the cluster directory's node.toml files: {error:#}"
        );
    };
    fetch.await.inspect_err(warn).ok()
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut directory = ClusterDirectory::open(&arguments.cluster)?;
    match arguments.command {
        Command::Renew { mut nodes, output } => {
            if nodes.is_empty() {
                nodes.extend(directory.list_nodes()?);
            }
            let map = match nodes.iter().any(|node| node.role == Role::Gateway) {
                true => fetch_map(&arguments.cluster).await,
                false => None,
            };
            nodes.iter().try_for_each(|node| directory.renew_certificate(*node, map.as_deref()))?;
            tailfold_transport::files::sync_file_system(directory.get_path())?;
            output.print_result(&json!({ "renewed": nodes }), |_| {
                format!("Renewed {} certificates. Copy each identity.pem to its node.", nodes.len())
            })
        }
        Command::JoinFile { path, output } => {
            tailfold_transport::files::write_json(&path, &JoinFile::create(&directory)?)?;
            output.print_result(&json!({ "path": path }), |_| {
                format!(
                    "Start each agent with:\n  tailfold agent --join {} --address HOST",
                    path.display()
                )
            })
        }
        Command::RotateCa(output) => {
            let step =
                directory.rotate_authority(fetch_map(&arguments.cluster).await.as_deref())?;
            output.print_result(&json!({ "step": step }), |_| describe_step(step).to_owned())
        }
    }
}

fn describe_step(step: RotationStep) -> &'static str {
    match step {
        RotationStep::TrustedNewAuthority => {
            "Step 1 of 3: added a new authority. Copy trusted-cas.pem to every node and client, \
             then run this command again."
        }
        RotationStep::ReissuedCertificates => {
            "Step 2 of 3: issued new certificates. Copy identity.pem to every node and client, \
             then run this command again."
        }
        RotationStep::RetiredOldAuthority => {
            "Step 3 of 3: removed the old authority. Copy trusted-cas.pem to every node and \
             client; each then refuses the old certificates."
        }
    }
}
