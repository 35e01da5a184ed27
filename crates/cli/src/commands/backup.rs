//! `tailfold backup`: reports on, waits for and verifies the continuous backup.

use anyhow::{Context, ensure};
use indicatif::HumanBytes;
use serde::Serialize;
use tailfold_client::Client;
use tailfold_gateway::status::{BackupReport, DamagedObjectReport};

use super::status::format_problems;
use crate::{
    connection::ClusterArguments,
    output::{OutputArguments, format_table},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the backup's age, and the times to which the cluster can be restored
    Status(Arguments),
    /// Read every object of the backup, and exit with status 1 if one is missing or damaged
    Verify(Arguments),
    /// Return once everything that was acknowledged before can be restored
    Wait(Arguments),
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Default, Serialize)]
struct VerificationReport {
    object_count: u64,
    size_bytes: u64,
    damaged_objects: Vec<DamagedObjectReport>,
}

pub async fn run_command(command: Command) -> anyhow::Result<()> {
    let (Command::Status(arguments) | Command::Verify(arguments) | Command::Wait(arguments)) =
        &command;
    let client = arguments.cluster.connect_client().await?;
    let backup = match command {
        Command::Status(_) => (client.fetch_backup_status().await?)
            .context("the cluster has no archive, and so no backup; see docs/backup.md")?,
        Command::Wait(_) => client.wait_for_backup().await?,
        Command::Verify(_) => return verify_backup(&client, arguments.output).await,
    };
    arguments.output.print_result(&BackupReport::from(backup), format_report)
}

async fn verify_backup(client: &Client, output: OutputArguments) -> anyhow::Result<()> {
    let mut report = VerificationReport::default();
    for result in client.verify_backup().await?.into_values() {
        report.object_count += result.object_count;
        report.size_bytes += result.size_bytes;
        report.damaged_objects.extend(result.damaged_objects.into_iter().map(Into::into));
    }
    output.print_result(&report, |report| {
        let summary =
            format!("Read {} objects of {}", report.object_count, HumanBytes(report.size_bytes));
        let rows = report.damaged_objects.iter().map(|object| {
            let repair = if object.is_repaired { "uploaded again" } else { "none" };
            [object.name.clone(), object.reason.clone(), repair.into()]
        });
        match report.damaged_objects.is_empty() {
            true => format!("{summary}. All are intact."),
            false => {
                format!("{summary}.\n\n{}", format_table(["OBJECT", "DAMAGE", "REPAIR"], rows))
            }
        }
    })?;
    let damaged_count = report.damaged_objects.len();
    ensure!(
        damaged_count == 0,
        "found {damaged_count} missing or damaged objects; see \"Damaged objects\" in docs/backup.md"
    );
    Ok(())
}

/// Returns the line of `tailfold status`.
pub fn format_summary(report: &BackupReport) -> String {
    match report.earliest_time.as_ref().zip(report.latest_time.as_ref()) {
        Some((earliest, latest)) => {
            format!("{:.1} s old; covers {earliest} to {latest}", report.age_ms as f64 / 1000.0)
        }
        None if report.error.is_some() => "of unknown age".into(),
        None => "not complete yet".into(),
    }
}

fn format_report(report: &BackupReport) -> String {
    let mut text = format_problems(&report.diagnose_problems(), "").trim_start().to_owned();
    text += &format!("Backup: {}\n", format_summary(report));
    for period in report.earlier_periods.iter().rev() {
        text += &format!("Before an outage: {} to {}\n", period.earliest_time, period.latest_time);
    }
    if let Some(error) = &report.error {
        text += &format!("Last error: {error}\n");
    }
    if report.inherited_bytes > 0 {
        let size = HumanBytes(report.inherited_bytes);
        text +=
            &format!("Keep the source of the restore: up to {size} remain to be copied from it.\n");
    }
    text
}
