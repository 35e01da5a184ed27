//! `tailfold query`: prints a workload's current state.

use std::time::Duration;

use tailfold_client::{Client, LiveState, QueryError};
use tailfold_protocol::{AppId, Error};

use crate::{
    connection::ClusterArguments,
    output::{OutputArguments, escape_controls, print_note},
};

/// For the request that finds the cause of a timeout.
const DIAGNOSIS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    app: String,
    key: String,
    /// The argument of the guest's `query`
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    argument: String,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { app, key, argument, output, cluster } = arguments;
    let client = cluster.connect_client().await?;
    let app = client.find_application(&app).await?;
    let answer =
        query_with_retries(&client, app, &key, argument.as_bytes(), cluster.timeout).await?;
    if answer.offset.0 == 0 {
        print_note(&format!("workload {key:?} has no inputs"));
    } else if answer.state.is_none() {
        print_note("the module does not export `query`");
    }
    output.print_result(&answer, |answer| {
        // Line breaks and tabs are whitespace in valid JSON, because strings escape them.
        let json = answer.state.as_ref().map_or("null", |state| state.get());
        escape_controls(&json.replace(['\n', '\r', '\t'], " ")).into_owned()
    })
}

/// One attempt of [`Client::query_state`] lasts for the leader's timeout, whatever `timeout` is.
async fn query_with_retries(
    client: &Client,
    app: AppId,
    key: &str,
    argument: &[u8],
    timeout: Duration,
) -> Result<LiveState, QueryError> {
    let deadline = tokio::time::Instant::now() + timeout;
    while let Ok(result) =
        tokio::time::timeout_at(deadline, client.query_state(app, key, argument)).await
    {
        if !matches!(result, Err(QueryError::Cluster(Error::Unavailable(_)))) {
            return result;
        }
    }
    let workload = client.with_timeout(DIAGNOSIS_TIMEOUT).describe_workload(app, key).await?;
    let count = workload.map_or(0, |info| info.input_tail.0 - info.position.next_input_offset.0);
    let cause = format!(
        "the shard is reachable, but no agent answered within {timeout:?}: unprocessed_input_count={count}"
    );
    Err(Error::Unavailable(cause).into())
}
