//! `tailfold query`: prints a workload's current state.

use crate::{
    connection::ClusterArguments,
    output::{OutputArguments, escape_controls, print_note},
};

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
    let answer = client.query_state(app, &key, argument.as_bytes()).await?;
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
