//! `tailfold export`: writes a period of one workload's history to a verifiable file.

use std::{
    io::BufWriter,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use tailfold_audit::Auditor;
use tailfold_runtime::{Runtime, RuntimeConfig};

use super::verify::format_period;
use crate::{
    connection::ClusterArguments, output::OutputArguments, period::PeriodArguments,
    progress::create_byte_bar,
};

#[derive(clap::Args)]
#[command(
    after_help = "Example: tailfold export ledger 4711 december.tfx --from 2026-12-01 --to '2026-12-31 23:59:59.999999' --timezone UTC"
)]
pub struct Arguments {
    app: String,
    key: String,
    /// The file to create
    file: PathBuf,
    #[command(flatten)]
    period: PeriodArguments,
    /// Replace the file if it exists
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { app, key, file, .. } = &arguments;
    let period = arguments.period.parse_period()?;
    let is_replaceable = !file.exists() || (arguments.force && file.is_file());
    ensure!(is_replaceable, "{} exists; --force replaces a regular file", file.display());
    let describe_failure = || format!("cannot write {}", file.display());
    // The file appears only once it is complete.
    let directory =
        file.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."));
    let temporary_file =
        tempfile::NamedTempFile::new_in(directory).with_context(describe_failure)?;

    let client = arguments.cluster.connect_client().await?;
    let progress = create_byte_bar("Exporting", None);
    let writer = BufWriter::new(progress.wrap_write(temporary_file.reopen()?));
    let auditor = Auditor::new(Runtime::new(RuntimeConfig::default())?);
    let report = auditor.export_period(&client, app, key, period, writer).await?;
    temporary_file.as_file().sync_all().with_context(describe_failure)?;
    temporary_file.persist(file).with_context(describe_failure)?;
    drop(progress);
    arguments.output.print_result(&report, |report| format_period("Exported", report))
}
