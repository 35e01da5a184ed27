//! `tailfold promote` and `tailfold rollback`, and the options of `deploy` that stage a release.

use tailfold_client::Client;
use tailfold_deploy::DeployReport;
use tailfold_gateway::status::format_list;
use tailfold_protocol::{
    Error,
    fault::{FaultAction, FaultPolicy},
    release::{Canary, ReleaseOptions},
};

use super::pauses::note_absent_workload;
use crate::{connection::ClusterArguments, output::OutputArguments};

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
        })
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    app: String,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn promote_canary(Arguments { app, output, cluster }: Arguments) -> anyhow::Result<()> {
    let deployment = cluster.connect_client().await?.promote_canary(&app, None).await?;
    output.print_result(&DeployReport::new(&app, deployment), format_deployment)
}

pub async fn roll_back(Arguments { app, output, cluster }: Arguments) -> anyhow::Result<()> {
    let deployment = cluster.connect_client().await?.roll_back(&app, None).await?;
    output.print_result(&DeployReport::new(&app, deployment), format_deployment)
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
