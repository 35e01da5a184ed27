//! One module per command, each with `Arguments` and `run_command`.

mod completions;

use anyhow::Context;

#[derive(clap::Subcommand)]
pub enum Command {
    // Start a cluster.

    // Develop a guest.

    // Use a cluster.

    // Audit.

    // Administer a cluster.

    // Run one node.
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    pub fn run_command(self) -> anyhow::Result<()> {
        match self {
            // Start a cluster.

            // Develop a guest.

            // Use a cluster.

            // Audit.

            // Administer a cluster.

            // Run one node.
            Self::Completions(arguments) => completions::run_command(arguments),
        }
    }

    /// Returns whether the command is a server process, whose stderr is its log.
    pub fn is_node(&self) -> bool {
        false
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
