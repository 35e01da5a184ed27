//! `tailfold deploy` and `tailfold deployments`: upgrade an application and list its upgrades.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use tailfold_audit::{Auditor, DryRunOptions, DryRunReport, Output};
use tailfold_deploy::{Allowances, DeployOptions, deploy_source, describe_refusal};
use tailfold_runtime::{Runtime, RuntimeConfig};

use super::{
    explain::format_effect,
    releases::{AllowanceArguments, ReleaseArguments, format_deployment, note_dry_run},
};
use crate::{
    connection::ClusterArguments,
    module_arguments::{LimitArguments, read_module},
    output::{OutputArguments, escape_controls, format_payload, format_table, print_note},
    progress::create_spinner,
};

#[derive(clap::Args)]
#[command(after_help = "Example: tailfold deploy ledger examples/modules/ledger.wasm")]
pub struct Arguments {
    /// The application to create or upgrade
    app: String,
    /// A WebAssembly module in binary or text format
    module: PathBuf,
    /// Create an application that takes a history from `tailfold import`, and no live input until that is finished
    #[arg(long, conflicts_with = "dry_run")]
    import: bool,
    #[command(flatten)]
    allowances: AllowanceArguments,
    /// Show which states and outputs would differ, without deploying. Exits with status 1 if the
    /// deployment would be refused
    #[arg(long)]
    dry_run: bool,
    /// A workload for the dry run; can be repeated [default: all]
    #[arg(long = "key", value_name = "KEY", requires = "dry_run")]
    keys: Vec<String>,
    /// The number of workloads, those with the most inputs, whose outputs the dry run compares
    #[arg(long, value_name = "N", requires = "dry_run", default_value_t = DryRunOptions::default().workload_limit)]
    workloads: usize,
    /// The number of latest inputs that the dry run replays in each workload. Unless it is below the
    /// default, it also replays all since the last snapshot
    #[arg(long, value_name = "N", requires = "dry_run", default_value_t = DryRunOptions::default().input_limit)]
    inputs: u64,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    limits: LimitArguments,
    #[command(flatten)]
    release: ReleaseArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { app, module, limits, output, .. } = arguments;
    let allowances = arguments.allowances.to_allowances();
    let mut release = arguments.release.to_options()?;
    release.allowed_changes = arguments.allowances.paths.parse_paths()?;
    release.starts_import = arguments.import;
    let source = read_module(&module)?.into();
    let client = arguments.cluster.connect_client().await?;
    let auditor = Auditor::new(Runtime::new(RuntimeConfig::default())?);
    let limits = limits.to_overrides();
    let spinner = create_spinner(if arguments.dry_run { "Replaying" } else { "Deploying" });
    if arguments.dry_run {
        let options = DryRunOptions {
            limits: limits.resolve_limits(&client, &app).await?,
            send_to: release.send_to,
            canary: release.canary,
            allowed_changes: release.allowed_changes,
            stops_unless: None,
            keys: arguments.keys,
            workload_limit: arguments.workloads,
            input_limit: arguments.inputs,
        };
        let report = auditor.run_candidate(&client, &app, source, options).await?;
        drop(spinner);
        output.print_result(&report, format_dry_run)?;
        if let Some(omissions) = report.describe_omissions() {
            print_note(&omissions);
        }
        ensure!(report.is_acceptable(allowances), "{}", describe_refusal(&report));
        print_note(&report.describe_findings());
        return Ok(());
    }
    let Allowances { state_change: allow_state_change, new_traps: allow_new_traps } = allowances;
    let options =
        DeployOptions { limits, release, allow_state_change, allow_new_traps, actor: None };
    let deployment = deploy_source(&client, &auditor, &app, source, options).await;
    let report = deployment.with_context(|| format!("cannot deploy {}", module.display()))?;
    drop(spinner);
    note_dry_run(&report);
    // The deployment has succeeded, so a failed lookup must not fail the command.
    let _ = arguments.release.note_absent_canary_keys(&client, &app).await;
    output.print_result(&report, format_deployment)
}

fn format_dry_run(report: &DryRunReport) -> String {
    let mut text = String::new();
    for difference in &report.differences {
        let (key, input) = (escape_controls(&difference.key), format_payload(&difference.input.0));
        text += &format!("{key}, input {}: {input}\n", difference.offset);
        for (sign, outputs, effects) in [
            ('-', &difference.committed, &difference.committed_effects),
            ('+', &difference.candidate, &difference.candidate_effects),
        ] {
            for (label, effect) in effects.iter().map(format_effect) {
                text += &format!("  {sign} {label} {}\n", escape_controls(&effect));
            }
            for output in outputs {
                text += &match output {
                    Output::Data(payload) => format!("  {sign} {}\n", format_payload(&payload.0)),
                    Output::Rejected { reason } => {
                        format!("  {sign} rejected: {}\n", escape_controls(reason))
                    }
                };
            }
        }
    }
    if (report.differences.len() as u64) < report.differing_input_count {
        text += "These are the first few differences. `tailfold backtest` lists all.\n";
    }
    text + &format!(
        "Replayed {} inputs of {} workloads: {} have other outputs. Nothing was deployed.",
        report.input_count, report.workload_count, report.differing_input_count
    )
}

#[derive(clap::Args)]
pub struct DeploymentsArguments {
    app: String,
    /// Also show where each deployment took effect in this workload
    key: Option<String>,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn list_deployments(arguments: DeploymentsArguments) -> anyhow::Result<()> {
    let client = arguments.cluster.connect_client().await?;
    let auditor = Auditor::new(Runtime::new(RuntimeConfig::default())?);
    let deployments =
        auditor.list_deployments(&client, &arguments.app, arguments.key.as_deref()).await?;
    arguments.output.print_result(&deployments, |deployments| {
        let rows = deployments.iter().map(|deployment| {
            let effect = match (deployment.input_offset, &deployment.migration_failure) {
                (Some(offset), Some(reason)) => {
                    format!("migration failed at input {offset}: {reason}")
                }
                (Some(offset), None) => format!("from input {offset}"),
                (None, _) => String::new(),
            };
            let release =
                match (deployment.withdrawn_by, &deployment.canary) {
                    (Some(id), _) => format!("withdrawn by {id}"),
                    (None, Some(canary)) => format!("canary for {canary}"),
                    (None, None) => "all keys".into(),
                } + &format!(", on-limit {}, on-trap {}", deployment.on_limit, deployment.on_trap);
            let release =
                deployment.send_to.iter().fold(release, |text, app| text + ", send-to " + app);
            let release =
                release + if deployment.allows_state_change { ", allow-state-change" } else { "" };
            let release = (deployment.allowed_changes.iter())
                .fold(release, |text, path| text + ", allow-change " + path);
            let [module, source] =
                [deployment.module_hash, deployment.source_hash].map(|hash| format!("{hash:.16}"));
            [
                deployment.id.to_string(),
                deployment.created_at.to_string(),
                module,
                source,
                effect,
                release,
            ]
        });
        format_table(
            [
                "ID",
                "CREATED",
                "MODULE",
                "SOURCE",
                if arguments.key.is_some() { "EFFECT" } else { "" },
                "RELEASE",
            ],
            rows,
        )
    })
}
