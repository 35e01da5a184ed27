//! `tailfold verify`: replays stored history or an export file and reports each mismatch.

use std::{
    fs::File,
    io::BufReader,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use tailfold_audit::{
    Auditor, Mismatch, TableVersionReport, Verification, WorkloadVerification, verify_export,
};
use tailfold_runtime::{Runtime, RuntimeConfig};

use super::state::format_timer_counts;
use crate::{
    connection::ClusterArguments,
    output::{OutputArguments, escape_controls},
    progress::{create_byte_bar, create_count_bar},
};

#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  tailfold verify ledger 4711\n  tailfold verify --file december.tfx"
)]
pub struct Arguments {
    #[arg(required_unless_present = "file")]
    app: Option<String>,
    /// The workload to verify [default: all workloads of the application]
    key: Option<String>,
    /// Verify a file that `tailfold export` wrote, with no cluster
    #[arg(long, value_name = "PATH", conflicts_with = "app")]
    file: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let runtime = Runtime::new(RuntimeConfig::default())?;
    if let Some(path) = &arguments.file {
        let report = verify_file(&runtime, path)
            .with_context(|| format!("cannot verify {}", path.display()))?;
        return arguments.output.print_result(&report, |report| format_period("Verified", report));
    }
    let app = arguments.app.as_deref().expect("clap requires it");
    let key = arguments.key.as_deref();
    let client = arguments.cluster.connect_client().await?;
    if Path::new(app).is_file() {
        let context = || format!("to verify the file, run `tailfold verify --file {app}`");
        client.find_application(app).await.with_context(context)?;
    }
    let progress = create_count_bar("Replayed inputs:", None);
    let report_progress = move |input_count| progress.inc(input_count);
    let report = Auditor::new(runtime).verify_history(&client, app, key, report_progress).await?;
    arguments.output.print_result(&report, format_verification)?;
    ensure!(
        report.mismatches.is_empty(),
        "{} workloads do not match their replay",
        report.mismatches.len()
    );
    Ok(())
}

fn verify_file(runtime: &Runtime, path: &Path) -> anyhow::Result<WorkloadVerification> {
    let file = File::open(path)?;
    let progress = create_byte_bar("Verifying", Some(file.metadata()?.len()));
    Ok(verify_export(runtime, BufReader::new(progress.wrap_read(file)))?)
}

fn format_verification(report: &Verification) -> String {
    let format_mismatch = |Mismatch { key, offset, description }: &Mismatch| {
        format!("{}, input {offset}: {}\n", escape_controls(key), escape_controls(description))
    };
    let Verification { workload_count, input_count, output_count, snapshot_count, mismatches } =
        report;
    let matching_count = workload_count - mismatches.len() as u64;
    mismatches.iter().map(format_mismatch).collect::<String>()
        + &format!(
            "{matching_count} of {workload_count} workloads match their replay: \
             {input_count} inputs, {output_count} outputs and {snapshot_count} snapshots."
        )
}

pub fn format_period(verb: &str, report: &WorkloadVerification) -> String {
    let WorkloadVerification {
        from_offset, to_offset, output_count, chain_hash, state_digest, ..
    } = report;
    let start = report.from_time.map(|time| format!(" ({time})")).unwrap_or_default();
    let end = report.to_time.map_or(format!("offset {to_offset}"), |time| time.to_string());
    let timers = format_timer_counts(report.fired_timer_count, report.unfired_timer_count);
    let tables = String::from_iter(
        report.tables.chunk_by(|left, right| left.table == right.table).map(|versions| {
            let TableVersionReport { table, version, digest } = &versions[versions.len() - 1];
            let earlier = match versions.len() - 1 {
                0 => String::new(),
                count => format!(", and {count} earlier (see --json)"),
            };
            format!("\ntable       {} version {version} {digest}{earlier}", escape_controls(table))
        }),
    );
    let tokens = String::from_iter(report.tokens.iter().map(|summary| {
        let author = summary.author.to_string();
        format!("\ntoken       {}: {} inputs", escape_controls(&author), summary.input_count)
    }));
    format!(
        "{verb} {}/{} from offset {from_offset}{start} to {to_offset}, with {output_count} outputs. At {end}:\n{timers}\
         digest      {state_digest}\nchain hash  {chain_hash}{tables}{tokens}",
        escape_controls(&report.app),
        escape_controls(&report.key)
    )
}
