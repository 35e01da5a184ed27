//! Locates the cluster and the token. Secrets come from files or the environment, never from argv.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, ensure};
use tailfold_client::{Client, ClientConfig};
use tailfold_protocol::{access::Token, text::parse_duration};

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
    /// How long to retry a request while the cluster is unavailable
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = parse_duration)]
    pub timeout: Duration,
}

impl ClusterArguments {
    pub fn load_client_config(&self) -> anyhow::Result<ClientConfig> {
        let path = self.cluster.display();
        ensure!(
            self.cluster.try_exists().unwrap_or(true),
            "no cluster at {path}; start one with `tailfold dev`, or pass --cluster"
        );
        let mut config = ClientConfig::load(&self.cluster)
            .with_context(|| format!("cannot load {path} as a cluster or client directory"))?;
        config.token = self.read_token_override()?.or(config.token);
        config.timeout = self.timeout;
        Ok(config)
    }

    pub async fn connect_client(&self) -> anyhow::Result<Client> {
        self.connect_configured_client(|_| ()).await
    }

    pub async fn connect_configured_client(
        &self,
        configure: impl FnOnce(&mut ClientConfig),
    ) -> anyhow::Result<Client> {
        let mut config = self.load_client_config()?;
        config.omits_freezes = true;
        configure(&mut config);
        Client::connect(config).await.context("cannot connect to the cluster")
    }

    /// Returns the token that overrides the cluster directory's, if any.
    fn read_token_override(&self) -> anyhow::Result<Option<Token>> {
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
