//! `tailfold promote` and `tailfold rollback`, and the options of `deploy` that stage a release.

use std::time::Duration;

use tailfold_audit::{Auditor, PauseForecast};
use tailfold_client::{Client, CopyOptions};
use tailfold_deploy::{Allowances, DeployReport, PromoteOptions, format_path_options};
use tailfold_gateway::status::format_list;
use tailfold_protocol::{
    Error,
    fault::{FaultAction, FaultPolicy},
    release::{AllowedChanges, Canary, ReleaseOptions},
};
use tailfold_runtime::{Runtime, RuntimeConfig};

use super::pauses::note_absent_workload;
use crate::{
    connection::ClusterArguments,
    output::{OutputArguments, print_note},
    progress::create_spinner,
};

const FORECAST_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(next_help_heading = "Release")]
pub struct ReleaseArguments {
    /// What an exceeded limit does: pause the workload at that input, or reject the input
    /// [default: the last explicit value, or pause]
    #[arg(long, value_name = "pause|reject")]
    on_limit: Option<FaultAction>,
    /// What a trap or a panic does [default: the last explicit value, or reject]
    #[arg(long, value_name = "reject|pause")]
    on_trap: Option<FaultAction>,
    /// Deploy to this share of the keys only, such as 1%, until `promote` or `rollback`
    #[arg(long, value_name = "PERCENTAGE", value_parser = require_percent_sign)]
    canary: Option<String>,
    /// Deploy to this key only, or in addition to --canary; can be repeated
    #[arg(long = "canary-key", value_name = "KEY")]
    canary_keys: Vec<String>,
    /// Permit messages to this other application; can be repeated, and '' permits none
    /// [default: those of the latest deployment]
    #[arg(long, value_name = "APP")]
    send_to: Vec<String>,
}

/// A bare number could be meant as a fraction or as a workload key.
fn require_percent_sign(text: &str) -> Result<String, &'static str> {
    if text.ends_with('%') {
        return Ok(text.into());
    }
    Err("expected a percentage such as 1%; for one workload, use --canary-key")
}

impl ReleaseArguments {
    /// Prints a note for each canary key without inputs, which may be misspelled.
    pub async fn note_absent_canary_keys(&self, client: &Client, app: &str) -> Result<(), Error> {
        for key in &self.canary_keys {
            note_absent_workload(client, app, key).await?;
        }
        Ok(())
    }

    pub fn to_options(&self) -> Result<ReleaseOptions, Error> {
        Ok(ReleaseOptions {
            fault_policy: FaultPolicy { on_limit: self.on_limit, on_trap: self.on_trap },
            canary: Canary::parse(self.canary.as_deref(), &self.canary_keys)?,
            send_to: ReleaseOptions::parse_send_to(&self.send_to)?,
            ..ReleaseOptions::default()
        })
    }
}

#[derive(clap::Args)]
pub struct PathArguments {
    /// Let the migration lose or change the values at this JSON Pointer, in which * is any name or index;
    /// can be repeated. After `query:`, it covers only the answer of `query`. A workload that would lose any
    /// other value pauses
    #[arg(long, value_name = "PATH")]
    allow_change: Vec<String>,
}

impl PathArguments {
    pub fn parse_paths(&self) -> Result<AllowedChanges, Error> {
        AllowedChanges::parse(&self.allow_change)
    }
}

#[derive(clap::Args)]
pub struct AllowanceArguments {
    #[command(flatten)]
    pub paths: PathArguments,
    /// Accept every lost or changed value, and failed migrations
    #[arg(long)]
    allow_state_change: bool,
    /// Accept the traps and the exceeded limits that the dry run finds
    #[arg(long)]
    allow_new_traps: bool,
}

impl AllowanceArguments {
    pub fn to_allowances(&self) -> Allowances {
        Allowances { state_change: self.allow_state_change, new_traps: self.allow_new_traps }
    }
}

#[derive(clap::Args)]
pub struct PromoteArguments {
    app: String,
    #[command(flatten)]
    allowances: AllowanceArguments,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn promote_canary(arguments: PromoteArguments) -> anyhow::Result<()> {
    let PromoteArguments { app, allowances, output, cluster } = arguments;
    let options = PromoteOptions {
        allowances: allowances.to_allowances(),
        allowed_changes: allowances.paths.parse_paths()?,
        ..PromoteOptions::default()
    };
    let client = cluster.connect_client().await?;
    let auditor = Auditor::new(Runtime::new(RuntimeConfig::default())?);
    let spinner = create_spinner("Promoting");
    let report = tailfold_deploy::promote_canary_with(&client, &auditor, &app, options).await?;
    drop(spinner);
    note_dry_run(&report);
    output.print_result(&report, format_deployment)
}

#[derive(clap::Args)]
pub struct RetryArguments {
    /// Makes a repetition of this command with the same value have no further effect
    #[arg(long, value_name = "TEXT", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    idempotency_key: Option<String>,
}

impl RetryArguments {
    pub fn bind_client(&self, client: Client) -> Client {
        match &self.idempotency_key {
            Some(key) => client.with_idempotency_key(key.as_bytes()),
            None => client,
        }
    }
}

#[derive(clap::Args)]
pub struct RollbackArguments {
    app: String,
    #[command(flatten)]
    paths: PathArguments,
    /// Let workloads lose any value instead of pausing. Directly after a rollback that allows less, this option
    /// and --allow-change repeat that rollback and do not go further back
    #[arg(long)]
    allow_state_change: bool,
    #[command(flatten)]
    retry: RetryArguments,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn roll_back(arguments: RollbackArguments) -> anyhow::Result<()> {
    let RollbackArguments { app, paths, allow_state_change, retry, output, cluster } = arguments;
    let allowed_changes = paths.parse_paths()?;
    let client = retry.bind_client(cluster.connect_client().await?);
    let auditor = Auditor::new(Runtime::new(RuntimeConfig::default())?);
    let options =
        CopyOptions { allows_state_change: allow_state_change, allowed_changes, actor: None };
    let mut report = tailfold_deploy::roll_back(&client, &app, options).await?;
    if !output.json {
        // The count can take a while, and the rollback is in effect already.
        output.print_result(&report, format_rollback)?;
    }
    let spinner = create_spinner("Counting the workloads that will pause (Ctrl-C skips this)");
    report.add_forecast(&client, &auditor, FORECAST_TIMEOUT).await;
    drop(spinner);
    output.print_result(&report, |report| {
        report.forecast.iter().map(|forecast| format_forecast(&app, forecast)).collect()
    })
}

fn format_rollback(report: &DeployReport) -> String {
    let is_repeated = report.withdrawn.is_empty();
    let note = " It repeats the previous rollback, and allows more changes.";
    format_deployment(report) + if is_repeated { note } else { "" }
}

/// Prints what the dry run of a deployment accepted, and the inputs that it could not replay.
pub fn note_dry_run(report: &DeployReport) {
    let Some(dry_run) = &report.dry_run else { return };
    if !dry_run.is_safe() {
        print_note(&dry_run.describe_findings());
    }
    if let Some(omissions) = dry_run.describe_omissions() {
        print_note(&omissions);
    }
}

fn format_forecast(app: &str, forecast: &PauseForecast) -> String {
    let PauseForecast { pausing_workload_count, changed_workload_count, .. } = forecast;
    let mut text = format!("{pausing_workload_count} workloads will pause at their next input");
    if *changed_workload_count > 0 {
        text += &format!(", and {changed_workload_count} will lose or change values");
    }
    if let Some(reason) = &forecast.incomplete_reason {
        text += &format!(", or more, because the count is incomplete: {reason}");
    }
    text += ".";
    text.extend(forecast.findings.iter().map(|line| format!("\n  {line}")));
    if *pausing_workload_count > 0 {
        let options = match &forecast.required_paths[..] {
            [] => "--allow-state-change".into(),
            paths => format_path_options(paths.iter().map(String::as_str)),
        };
        text += &format!(
            "\nTo keep their states, deploy a module that imports them, with --canary-key for single \
             workloads. To accept lost values, run `tailfold rollback {app} {options}`."
        );
    }
    text
}

pub fn format_deployment(report: &DeployReport) -> String {
    let DeployReport { app, deployment, module_hash, canary, withdrawn, .. } = report;
    let mut text = format!("{app} runs deployment {deployment} (module {module_hash:.16})");
    if let Some(canary) = canary {
        text += &format!(
            " for {canary}. Finish with `tailfold promote {app}` or `tailfold rollback {app}`"
        );
    }
    if !withdrawn.is_empty() {
        text += &format!(". Withdrew deployment {}", format_list(withdrawn));
    }
    text + "."
}
