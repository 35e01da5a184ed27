//! `tailfold legal-hold`: keeps history past the audit horizon.

use serde::Serialize;
use tailfold_gateway::status::LegalHoldList;
use tailfold_protocol::metadata::format_workloads;

use super::pauses::note_absent_workload;
use crate::{
    connection::ClusterArguments,
    output::{OutputArguments, format_table, print_note},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Keep the history that is inside the audit horizon now, and all later history
    Add(HoldArguments),
    /// Remove a hold. The history before the horizon is then lost, unless another hold keeps it
    Remove(HoldArguments),
    /// List the holds
    List(CommonArguments),
    /// Let a restored cluster trim, after adding the holds that the restore has lost
    Confirm(CommonArguments),
}

#[derive(clap::Args)]
pub struct HoldArguments {
    app: String,
    /// The workload [default: all of the application, including future ones]
    key: Option<String>,
    /// For the administration log, such as a case number. It also selects one of several holds
    #[arg(long, value_name = "TEXT")]
    reason: String,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
pub struct CommonArguments {
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Serialize)]
struct HoldResult<'a> {
    app: &'a str,
    key: Option<&'a str>,
    /// Whether any hold covers the workloads after the command.
    is_held: bool,
}

pub async fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Add(arguments) => add_hold(arguments).await,
        Command::Remove(arguments) => remove_hold(arguments).await,
        Command::List(arguments) => list_holds(arguments).await,
        Command::Confirm(arguments) => {
            arguments.cluster.connect_client().await?.confirm_legal_holds(None).await?;
            list_holds(arguments).await
        }
    }
}

async fn add_hold(HoldArguments { app, key, reason, common }: HoldArguments) -> anyhow::Result<()> {
    let (client, key) = (common.cluster.connect_client().await?, key.as_deref());
    client.add_legal_hold(&app, key, &reason, None).await?;
    if let Some(key) = key {
        note_absent_workload(&client, &app, key).await?;
    }
    common.output.print_result(&HoldResult { app: &app, key, is_held: true }, |_| {
        format!("Added a legal hold on {}.", format_workloads(&app, key))
    })
}

async fn remove_hold(arguments: HoldArguments) -> anyhow::Result<()> {
    let HoldArguments { app, key, reason, common } = arguments;
    let (client, key) = (common.cluster.connect_client().await?, key.as_deref());
    client.remove_legal_hold(&app, key, &reason, None).await?;
    let map = client.fetch_legal_holds().await?;
    let app_id = map.find_application(&app)?;
    let is_held = (map.legal_holds.holds.iter())
        .any(|hold| hold.app == app_id && (hold.key.is_none() || hold.key.as_deref() == key));
    let remainder = if is_held { " Another hold remains." } else { "" };
    common.output.print_result(&HoldResult { app: &app, key, is_held }, |_| {
        format!("Removed a legal hold on {}.{remainder}", format_workloads(&app, key))
    })
}

async fn list_holds(CommonArguments { output, cluster }: CommonArguments) -> anyhow::Result<()> {
    let map = cluster.connect_client().await?.fetch_legal_holds().await?;
    let list = LegalHoldList::new(&map, map.legal_holds.holds.clone());
    if list.needs_confirmation {
        print_note("the restored cluster trims nothing until `tailfold legal-hold confirm`");
    }
    output.print_result(&list, |list| {
        let rows = list.holds.iter().map(|hold| {
            let key = hold.key.as_ref().map_or("all".into(), |key| format!("{key:?}"));
            [hold.app.clone(), key, hold.added_at.clone(), hold.reason.clone()]
        });
        format_table(["APP", "KEY", "ADDED", "REASON"], rows)
    })
}
