//! `tailfold token`: creates, lists and revokes access tokens.

use tailfold_gateway::administration::{CreatedToken, list_grants};
use tailfold_protocol::{
    access::{Grant, TokenRole},
    metadata::Change,
};

use crate::{
    connection::ClusterArguments,
    output::{OutputArguments, format_table},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a token and print it; the cluster stores only its hash
    Create {
        /// Identifies the token in the administration log and for revocation
        name: String,
        /// admin (everything), producer (append), consumer (read outputs) or auditor (read everything)
        #[arg(long, value_parser = parse_role)]
        role: TokenRole,
        /// Restrict the token to this application
        #[arg(long)]
        app: Option<String>,
        /// Restrict the token to the workloads whose key starts with this
        #[arg(long, value_name = "PREFIX")]
        key_prefix: Option<String>,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// List the names, roles and scopes of the tokens
    List(CommonArguments),
    /// Revoke a token and end its streams
    Revoke {
        name: String,
        #[command(flatten)]
        common: CommonArguments,
    },
}

#[derive(clap::Args)]
pub struct CommonArguments {
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

fn parse_role(text: &str) -> serde_json::Result<TokenRole> {
    serde_json::from_value(text.into())
}

pub async fn run_command(command: Command) -> anyhow::Result<()> {
    let (Command::Create { common, .. } | Command::List(common) | Command::Revoke { common, .. }) =
        &command;
    let client = common.cluster.connect_client().await?;
    let output = common.output;
    match command {
        Command::Create { name, role, app, key_prefix, .. } => {
            let grant =
                Grant { name: name.clone(), role, app, key_prefix: key_prefix.unwrap_or_default() };
            let token = client.create_token(grant, None).await?.0;
            let created = CreatedToken { name: name.clone(), token };
            // This is the only copy of the token, so a closed pipe is a failure.
            output.write_result(&created, |created| created.token.clone()).map_err(|error| {
                anyhow::anyhow!("the token was created but not printed: {error:#}; run `tailfold token revoke {name}`")
            })
        }
        Command::List(_) => {
            let grants = list_grants(&*client.fetch_cluster_map().await?);
            // The map always has an admin token, and the log nodes show tokens to admins only.
            anyhow::ensure!(
                !grants.is_empty(),
                "listing tokens needs an admin token without a scope"
            );
            output.print_result(&grants, |grants| {
                let rows = grants.iter().cloned().map(|Grant { name, role, app, key_prefix }| {
                    [
                        name,
                        format!("{role:?}").to_lowercase(),
                        app.unwrap_or("*".into()),
                        key_prefix + "*",
                    ]
                });
                format_table(["NAME", "ROLE", "APP", "KEYS"], rows)
            })
        }
        Command::Revoke { name, .. } => {
            client.apply_change(Change::RevokeToken { name: name.clone() }, None).await?;
            output.print_result(&serde_json::json!({ "revoked": name }), |_| {
                format!("Revoked {name}.")
            })
        }
    }
}
