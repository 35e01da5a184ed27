//! `tailfold deploy` and `tailfold deployments`: upgrade an application and list its upgrades.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use tailfold_audit::{Auditor, DryRunOptions, DryRunReport, Output};
use tailfold_deploy::deploy_source;
use tailfold_runtime::{Runtime, RuntimeConfig};

use crate::{
    connection::ClusterArguments,
    module_arguments::{LimitArguments, read_module},
    output::{OutputArguments, escape_controls, format_payload, format_table},
    progress::create_spinner,
};

#[derive(clap::Args)]
#[command(after_help = "Example: tailfold deploy ledger examples/modules/ledger.wasm")]
pub struct Arguments {
    /// The application to create or upgrade
    app: String,
    /// A WebAssembly module in binary or text format
    module: PathBuf,
    /// Replay real inputs on the module and show which outputs would differ, without deploying. Exits with
    /// status 1 if a migration would fail
    #[arg(long)]
    dry_run: bool,
    /// A workload for the dry run; can be repeated [default: the --workloads with the most inputs]
    #[arg(long = "key", value_name = "KEY", requires = "dry_run")]
    keys: Vec<String>,
    /// The number of workloads for the dry run
    #[arg(long, value_name = "N", requires = "dry_run", default_value_t = DryRunOptions::default().workload_limit)]
    workloads: usize,
    /// The number of latest inputs that the dry run replays in each workload
    #[arg(long, value_name = "N", requires = "dry_run", default_value_t = DryRunOptions::default().input_limit)]
    inputs: u64,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    limits: LimitArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { app, module, limits, output, .. } = arguments;
    let source = read_module(&module)?.into();
    let client = arguments.cluster.connect_client().await?;
    let runtime = Runtime::new(RuntimeConfig::default())?;
    let limits = limits.to_overrides().resolve_limits(&client, &app).await?;
    let spinner = create_spinner(if arguments.dry_run { "Replaying" } else { "Deploying" });
    if arguments.dry_run {
        let options = DryRunOptions {
            limits,
            keys: arguments.keys,
            workload_limit: arguments.workloads,
            input_limit: arguments.inputs,
        };
        let report = Auditor::new(runtime).run_candidate(&client, &app, source, options).await?;
        drop(spinner);
        output.print_result(&report, format_dry_run)?;
        let failed_count = report.failed_migrations.len();
        ensure!(failed_count == 0, "{failed_count} migrations would fail");
        return Ok(());
    }
    let deployment = deploy_source(&client, runtime, &app, source, limits, None).await;
    let report = deployment.with_context(|| format!("cannot deploy {}", module.display()))?;
    drop(spinner);
    output.print_result(&report, |report| {
        format!("{app} runs deployment {} (module {:.16}).", report.deployment, report.module_hash)
    })
}

fn format_dry_run(report: &DryRunReport) -> String {
    let mut text = String::new();
    for difference in &report.differences {
        let (key, input) = (escape_controls(&difference.key), format_payload(&difference.input.0));
        text += &format!("{key}, input {}: {input}\n", difference.offset);
        for (sign, outputs) in [('-', &difference.committed), ('+', &difference.candidate)] {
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
    for failure in &report.failed_migrations {
        text += &format!(
            "{}: the migration would fail: {}\n",
            escape_controls(&failure.key),
            escape_controls(&failure.reason)
        );
    }
    text + &format!(
        "Replayed {} inputs of {} workloads: {} have other outputs, and {} migrations would fail. Nothing was deployed.",
        report.input_count,
        report.workload_count,
        report.differing_input_count,
        report.failed_migrations.len()
    )
}

#[derive(clap::Args)]
pub struct HistoryArguments {
    app: String,
    /// Also show where each deployment took effect in this workload
    key: Option<String>,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn list_deployments(arguments: HistoryArguments) -> anyhow::Result<()> {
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
            let [module, source] =
                [deployment.module_hash, deployment.source_hash].map(|hash| format!("{hash:.16}"));
            [deployment.id.to_string(), deployment.created_at.to_string(), module, source, effect]
        });
        format_table(
            [
                "ID",
                "CREATED",
                "MODULE",
                "SOURCE",
                if arguments.key.is_some() { "EFFECT" } else { "" },
            ],
            rows,
        )
    })
}
