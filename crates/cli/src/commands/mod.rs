//! One module per command, each with `Arguments` and `run_command`.

mod certificates;
mod completions;
mod dev;
mod init;
mod node;
mod serve;

use anyhow::Context;
use tailfold_protocol::Role;

#[derive(clap::Subcommand)]
pub enum Command {
    // Start a cluster.
    /// Start a local cluster, one process per node, and run until SIGINT or SIGTERM
    Dev(dev::Arguments),
    /// Create the configuration and certificates of a cluster on several machines
    Init(init::Arguments),

    // Develop a guest.

    // Use a cluster.

    // Audit.

    // Administer a cluster.
    /// List, add, drain and remove nodes
    Node(node::Arguments),
    /// Renew certificates and rotate the certificate authority
    Certificates(certificates::Arguments),

    // Run one node.
    /// Run a log node
    Log(serve::Arguments),
    /// Run an agent
    Agent(serve::Arguments),
    /// Run a gateway
    Gateway(serve::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    pub fn run_command(self) -> anyhow::Result<()> {
        match self {
            // Start a cluster.
            Self::Dev(arguments) => dev::run_command(arguments),
            Self::Init(arguments) => init::run_command(arguments),

            // Develop a guest.

            // Use a cluster.

            // Audit.

            // Administer a cluster.
            Self::Node(arguments) => block_on(node::run_command(arguments)),
            Self::Certificates(arguments) => certificates::run_command(arguments),

            // Run one node.
            Self::Log(arguments) => serve::run_command(Role::Log, arguments),
            Self::Agent(arguments) => serve::run_command(Role::Agent, arguments),
            Self::Gateway(arguments) => serve::run_command(Role::Gateway, arguments),
            Self::Completions(arguments) => completions::run_command(arguments),
        }
    }

    /// Returns whether the command is a server process, whose stderr is its log.
    pub fn is_node(&self) -> bool {
        matches!(self, Self::Log(_) | Self::Agent(_) | Self::Gateway(_))
    }
}

/// Runs an asynchronous command on the calling thread.
fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.context("cannot start the async runtime")?;
    let result = runtime.block_on(command);
    // A blocking task may still be waiting on stdin.
    runtime.shutdown_background();
    result
}
