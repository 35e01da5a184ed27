//! `tailfold token`: creates, lists, updates and revokes access tokens.

use tailfold_gateway::tokens::{CreatedToken, TokenDefinition, list_grants};
use tailfold_protocol::access::{Permission, TokenRole};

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
        /// admin (everything), producer (append), consumer (read outputs), auditor (read everything) or deployer (read everything and deploy)
        #[arg(long, value_parser = parse_variant::<TokenRole>, required_unless_present = "permissions")]
        role: Option<TokenRole>,
        /// Instead of a role: any of append, outputs and query, separated by commas
        #[arg(long, alias = "permission", value_parser = parse_variant::<Permission>, value_delimiter = ',', conflicts_with = "role")]
        permissions: Vec<Permission>,
        /// Make the token expire after this time, such as 12h
        #[arg(long, value_name = "DURATION")]
        expires_in: Option<String>,
        /// Make the token expire at this time, such as 2027-03-01T00:00:00Z
        #[arg(long, value_name = "TIME", conflicts_with = "expires_in")]
        expires_at: Option<String>,
        /// Restrict the token to this application
        #[arg(long)]
        app: Option<String>,
        /// Restrict the token to the workloads whose key starts with this
        #[arg(long, value_name = "PREFIX")]
        key_prefix: Option<String>,
        /// Let its Kafka producers append without idempotence, whose retries can save a record twice
        #[arg(long)]
        allow_non_idempotent: bool,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// List the names, roles and scopes of the tokens
    List(CommonArguments),
    /// Change whether a token's Kafka producers may append without idempotence
    Update {
        name: String,
        /// Give the right, or remove it with =false
        #[arg(long, value_name = "BOOL", required = true, action = clap::ArgAction::Set, num_args = 0..=1, require_equals = true, default_missing_value = "true")]
        allow_non_idempotent: bool,
        #[command(flatten)]
        common: CommonArguments,
    },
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

fn parse_variant<T: serde::de::DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    serde_json::from_value(text.trim().into())
}

pub async fn run_command(command: Command) -> anyhow::Result<()> {
    let (Command::Create { common, .. }
    | Command::List(common)
    | Command::Update { common, .. }
    | Command::Revoke { common, .. }) = &command;
    let client = common.cluster.connect_client().await?;
    let output = common.output;
    match command {
        Command::Create {
            name,
            role,
            permissions,
            expires_in,
            expires_at,
            app,
            key_prefix,
            allow_non_idempotent,
            ..
        } => {
            let key_prefix = key_prefix.unwrap_or_default();
            let definition = TokenDefinition {
                name,
                role,
                permissions,
                app,
                key_prefix,
                expires_at,
                expires_in,
                allow_non_idempotent,
            };
            let grant = definition.into_grant(tailfold_transport::Clock::read_system_time())?;
            let name = grant.name.clone();
            let token = client.create_token(grant, None).await?.0;
            let created = CreatedToken { name: name.clone(), token };
            // This is the only copy of the token, so a closed pipe is a failure.
            output.write_result(&created, |created| created.token.clone()).map_err(|error| {
                anyhow::anyhow!("the token was created but not printed: {error:#}; run `tailfold token revoke {name}`")
            })
        }
        Command::List(_) => {
            let map = client.fetch_cluster_map().await?;
            let grants = list_grants(&map);
            // The map always has an admin token, and the log nodes show tokens to admins only.
            anyhow::ensure!(
                !grants.is_empty(),
                "listing tokens needs an admin token without a scope"
            );
            let definitions: Vec<_> = grants.iter().copied().map(TokenDefinition::from).collect();
            output.print_result(&definitions, |_| {
                let rows = grants.iter().map(|grant| {
                    [
                        grant.name.clone(),
                        grant.describe_rights(),
                        grant.app.clone().unwrap_or("*".into()),
                        format!("{}*", grant.key_prefix),
                        grant.expires_at.map_or("never".into(), |time| time.to_string()),
                        if grant.allows_non_idempotent() { "allowed" } else { "refused" }.into(),
                    ]
                });
                format_table(["NAME", "ROLE", "APP", "KEYS", "EXPIRES", "NON-IDEMPOTENT"], rows)
            })
        }
        Command::Update { name, allow_non_idempotent, .. } => {
            client.update_token(&name, allow_non_idempotent, None).await?;
            let result = serde_json::json!({ "updated": name, "allow_non_idempotent": allow_non_idempotent });
            output.print_result(&result, |_| format!("Updated {name}."))
        }
        Command::Revoke { name, .. } => {
            client.revoke_token(&name, None).await?;
            output.print_result(&serde_json::json!({ "revoked": name }), |_| {
                format!("Revoked {name}.")
            })
        }
    }
}
