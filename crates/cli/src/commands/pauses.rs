//! `tailfold pause` and `tailfold resume`: stop and continue the processing of inputs.

use serde::Serialize;
use tailfold_client::Client;
use tailfold_protocol::{
    AppId, Error,
    pause::{Incident, PauseCause},
    restore_pause::RestorePhase,
};

use super::releases::RetryArguments;
use crate::{
    connection::ClusterArguments,
    output::{OutputArguments, escape_controls, print_note},
};

#[derive(clap::Args)]
pub struct Arguments {
    app: String,
    /// The workload [default: all of the application, including future ones]
    key: Option<String>,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(clap::Args)]
#[command(
    override_usage = "tailfold resume [OPTIONS] <APP> [KEY]\n       tailfold resume [OPTIONS] --all"
)]
pub struct ResumeArguments {
    #[arg(required_unless_present = "all")]
    app: Option<String>,
    /// The workload [default: all of the application]
    key: Option<String>,
    /// End the pause in which a restored cluster starts, after producers have resent the lost
    /// inputs. Those and their messages precede the overdue timers. Other pauses remain
    #[arg(long, conflicts_with_all = ["app", "skip_input"])]
    all: bool,
    /// Reject the input or timer at which the workload is paused. Without a key, reject each one whose
    /// fault caused a pause
    #[arg(long)]
    skip_input: bool,
    #[command(flatten)]
    retry: RetryArguments,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Serialize)]
struct Confirmation<'a> {
    app: &'a str,
    key: Option<&'a str>,
    is_paused: bool,
}

pub async fn note_absent_workload(client: &Client, app: &str, key: &str) -> Result<(), Error> {
    if client.describe_workload(client.find_application(app).await?, key).await?.is_none() {
        print_note(&format!("workload {key:?} has no inputs yet"));
    }
    Ok(())
}

impl Arguments {
    async fn note_absent_workload(&self, client: &Client) -> anyhow::Result<()> {
        let Some(key) = &self.key else { return Ok(()) };
        Ok(note_absent_workload(client, &self.app, key).await?)
    }

    fn print_confirmation(&self, is_paused: bool, effect: &str) -> anyhow::Result<()> {
        let (app, key) = (&self.app, self.key.as_deref());
        let verb = if is_paused { "Paused" } else { "Resumed" };
        self.output.print_result(&Confirmation { app, key, is_paused }, |_| match key {
            Some(key) => format!("{verb} workload {key:?} of {app}.{effect}"),
            None => format!("{verb} every workload of {app}.{effect}"),
        })
    }
}

pub async fn pause_workloads(arguments: Arguments) -> anyhow::Result<()> {
    let (client, app) = (arguments.cluster.connect_client().await?, &arguments.app);
    client.pause_workloads(app, arguments.key.as_deref(), None).await?;
    arguments.note_absent_workload(&client).await?;
    arguments.print_confirmation(true, " Inputs are still saved.")
}

#[derive(Serialize)]
struct ClusterConfirmation {
    was_paused: bool,
}

/// Names the applications whose inputs or messages the drain has not waited for.
async fn note_undrained_work(client: &Client) -> anyhow::Result<()> {
    let map = client.fetch_cluster_map().await?;
    for (app, application) in (0..).map(AppId).zip(map.applications.iter()) {
        let status = match client.describe_application(app).await {
            Err(Error::UnknownApplication(_)) => continue,
            status => status?,
        };
        let (name, input_count) = (&application.name, status.paused_input_count);
        let message_count: u64 =
            status.effects.undelivered.iter().map(|message| message.waiting_count).sum();
        if input_count + message_count > 0 {
            print_note(&format!(
                "{name} has {input_count} inputs in paused workloads and {message_count} \
                 undeliverable messages; its messages can follow their receivers' overdue timers"
            ));
        }
    }
    Ok(())
}

async fn resume_cluster(cluster: &ClusterArguments, output: OutputArguments) -> anyhow::Result<()> {
    let client = cluster.connect_client().await?;
    let was_paused = client.resume_cluster(None).await?;
    if was_paused {
        note_undrained_work(&client).await?;
    }
    output.print_result(&ClusterConfirmation { was_paused }, |_| {
        let result = if was_paused {
            "Ended the restored cluster's pause."
        } else {
            "The cluster has no pause from a restore."
        };
        format!("{result} Other pauses remain; `tailfold status` lists them.")
    })
}

/// Describes a pause of the selected workloads whose cause `resume` does not remove.
async fn describe_remaining_pause(
    client: &Client,
    app: &str,
    key: Option<&str>,
) -> anyhow::Result<Option<String>> {
    let map = client.fetch_cluster_map().await?;
    if map.restore_pause.is_some_and(|pause| pause.phase == RestorePhase::Paused) {
        return Ok(Some(format!("no input is processed yet: {}", PauseCause::Restore)));
    }
    let app_id = map.find_application(app)?;
    let workloads = match key {
        Some(key) => Vec::from_iter(client.describe_workload(app_id, key).await?),
        None => client.list_incidents(app_id, Incident::Paused).await?,
    };
    let causes = (workloads.iter())
        .filter_map(|info| Some((&info.key, &info.pause.as_ref()?.cause)))
        .filter(|(_, cause)| !matches!(cause, PauseCause::Operator | PauseCause::MessageLoop));
    let tables = match causes.clone().any(|(_, cause)| cause.find_unknown_table().is_some()) {
        true => client.list_tables(app).await?,
        false => Vec::new(),
    };
    let is_published = |name: &str| tables.iter().any(|table| table.name == name);
    let mut causes =
        causes.filter(|(_, cause)| !cause.find_unknown_table().is_some_and(is_published));
    Ok(causes.next().map(|(key, cause)| {
        format!(
            "{} workloads pause again, because their causes remain; `tailfold status {app} KEY` \
             has the remedy\n  {}",
            causes.count() + 1,
            escape_controls(&format!("{key}: {cause}"))
        )
    }))
}

pub async fn resume_workloads(
    ResumeArguments { app, key, skip_input, retry, output, cluster, .. }: ResumeArguments,
) -> anyhow::Result<()> {
    let Some(app) = app else { return resume_cluster(&cluster, output).await };
    let workloads = Arguments { app, key, output, cluster };
    let client = retry.bind_client(workloads.cluster.connect_client().await?);
    let (app, key) = (&workloads.app, workloads.key.as_deref());
    if skip_input {
        client.skip_inputs(app, key, None).await?;
        return workloads
            .print_confirmation(false, " `tailfold rejections` lists the skipped inputs.");
    }
    // A fault recurs only after the request has returned, so the causes are read before it.
    let remaining_pause = describe_remaining_pause(&client, app, key).await?;
    client.resume_workloads(app, key, None).await?;
    workloads.note_absent_workload(&client).await?;
    remaining_pause.as_deref().into_iter().for_each(print_note);
    workloads.print_confirmation(false, "")
}
