//! Locates the cluster and the token. Secrets come from files or the environment, never from argv.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use tailfold_protocol::access::Token;

/// The default `--data-dir` of `dev`, and so the default cluster of every other command.
pub const DEFAULT_CLUSTER_DIRECTORY: &str = "tailfold-data";

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ClusterArguments {
    /// The directory that `dev` or `init` created, or a client configuration file
    #[arg(long, env = "TAILFOLD_CLUSTER", value_name = "PATH", default_value = DEFAULT_CLUSTER_DIRECTORY)]
    pub cluster: PathBuf,
    /// A file that contains the token [default: $TAILFOLD_TOKEN, or the cluster directory's token]
    #[arg(long, env = "TAILFOLD_TOKEN_FILE", value_name = "PATH")]
    token_file: Option<PathBuf>,
}

impl ClusterArguments {
    /// Returns the token that overrides the cluster directory's, if any.
    pub fn read_token_override(&self) -> anyhow::Result<Option<Token>> {
        let text = match &self.token_file {
            Some(path) => std::fs::read_to_string(path)
                .with_context(|| format!("cannot read the token file {}", path.display()))?,
            None => match std::env::var("TAILFOLD_TOKEN") {
                Ok(text) => text,
                Err(_) => return Ok(None),
            },
        };
        let token = text.trim_start_matches('\u{feff}').trim();
        ensure!(!token.is_empty(), "the token from --token-file or TAILFOLD_TOKEN is empty");
        Ok(Some(Token(token.to_owned())))
    }
}
