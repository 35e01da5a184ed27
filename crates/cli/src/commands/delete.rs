//! `tailfold delete`: ends a workload or an application.

use anyhow::ensure;
use serde::Serialize;
use tailfold_protocol::metadata::format_workloads;

use crate::{connection::ClusterArguments, output::OutputArguments};

#[derive(clap::Args)]
pub struct Arguments {
    app: String,
    /// The workload [default: the whole application]
    key: Option<String>,
    /// Required, because a deletion cannot be undone
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Serialize)]
struct DeletionResult<'a> {
    app: &'a str,
    key: Option<&'a str>,
    /// That of the workload's last state.
    offset: Option<u64>,
    /// Whether a legal hold keeps any of the history past the audit horizon.
    is_held: bool,
}

pub async fn run_command(
    Arguments { app, key, yes, output, cluster }: Arguments,
) -> anyhow::Result<()> {
    let (key, workloads) = (key.as_deref(), format_workloads(&app, key.as_deref()));
    ensure!(yes, "deleting {workloads} cannot be undone; to proceed, pass --yes");
    let client = cluster.connect_client().await?;
    let offset = match key {
        Some(key) => Some(client.delete_workload(&app, key, None).await?.offset.0),
        None => client.delete_application(&app, None).await.map(|()| None)?,
    };
    let map = client.fetch_legal_holds().await?;
    let app_id = map.find_application(&app)?;
    let is_held = map.legal_holds.holds.iter().any(|hold| {
        hold.app == app_id && hold.key.as_deref().zip(key).is_none_or(|(held, key)| held == key)
    });
    output.print_result(&DeletionResult { app: &app, key, offset, is_held }, |_| {
        let hold = if is_held { ", and longer under its legal hold" } else { "" };
        format!("Deleted {workloads}. The history stays auditable for the audit horizon{hold}.")
    })
}
