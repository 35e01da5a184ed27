//! `tailfold table`: publishes, updates and reads the tables that all workloads of an application share.

use std::{
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use tailfold_client::{TableReport, build_table};
use tailfold_protocol::Error;
use tailfold_table::MAX_FILE_BYTES;

use crate::{
    connection::ClusterArguments,
    output::{OutputArguments, escape_controls, format_table},
    progress::create_spinner,
    time::TimezoneArguments,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create or replace a table from a file of CSV, JSON Lines or bytes
    Publish(PublishArguments),
    /// Add, replace and delete rows, in one version
    Update(UpdateArguments),
    /// Make an earlier version of a table current again
    Restore(RestoreArguments),
    /// List an application's tables, or the versions of one
    List(ListArguments),
    /// Print the row of a key, now or at a past time
    Get(GetArguments),
}

#[derive(clap::Args)]
struct CommonArguments {
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// CSV with a header or JSON Lines, which the content tells apart
    #[value(aliases = ["csv", "jsonl"])]
    Rows,
    /// Bytes that a guest reads by offset, such as a model
    Raw,
}

#[derive(clap::Args)]
#[command(
    after_help = "Example: tailfold table publish scorer blocklist cards.csv --key-field card"
)]
pub struct PublishArguments {
    app: String,
    name: String,
    /// The file, or - for stdin
    file: PathBuf,
    /// The column or the field that holds each row's key
    #[arg(long, value_name = "FIELD")]
    key_field: Option<String>,
    #[arg(long, value_enum, default_value = "rows")]
    format: Format,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
#[command(
    after_help = "Example: tailfold table update scorer blocklist new-cards.csv --delete card-17"
)]
pub struct UpdateArguments {
    app: String,
    name: String,
    /// Whole rows to add or replace, with the table's key field, or - for stdin
    #[arg(required_unless_present = "delete")]
    file: Option<PathBuf>,
    /// Delete the row of this key. Repeatable
    #[arg(long, value_name = "KEY")]
    delete: Vec<String>,
    /// Refuse the update unless this is the table's key field
    #[arg(long, value_name = "FIELD")]
    key_field: Option<String>,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
#[command(after_help = "Example: tailfold table restore scorer model 3")]
pub struct RestoreArguments {
    app: String,
    name: String,
    /// A number that `table list APP NAME` shows
    #[arg(id = "table_version", value_name = "VERSION")]
    version: u64,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
pub struct ListArguments {
    app: String,
    /// List the versions of this table, newest first
    name: Option<String>,
    /// The most versions to list
    #[arg(long, value_name = "N", default_value_t = 20, requires = "name", value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
#[command(
    after_help = "Example: tailfold table get scorer rates EUR --time '2026-12-03 10:31' --timezone UTC"
)]
pub struct GetArguments {
    app: String,
    name: String,
    key: String,
    /// Use the version that the inputs at this time read
    #[arg(long)]
    time: Option<String>,
    #[command(flatten)]
    timezone: TimezoneArguments,
    #[command(flatten)]
    common: CommonArguments,
}

pub async fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Publish(arguments) => publish_table(arguments).await,
        Command::Update(arguments) => update_table(arguments).await,
        Command::Restore(RestoreArguments { app, name, version, common }) => {
            let client = common.cluster.connect_client().await?;
            common.output.print_result(
                &client.restore_table(&app, &name, version, None).await?,
                format_change,
            )
        }
        Command::List(ListArguments { app, name, limit, common }) => {
            let client = common.cluster.connect_client().await?;
            let reports = match name {
                Some(name) => client.list_table_versions(&app, &name, limit as usize).await?,
                None => client.list_tables(&app).await?,
            };
            common.output.print_result(&reports, |reports| format_reports(reports))
        }
        Command::Get(arguments) => print_row(arguments).await,
    }
}

fn read_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    let read_content = || -> anyhow::Result<Vec<u8>> {
        let mut content = Vec::new();
        let source: Box<dyn Read> = if path == Path::new("-") {
            Box::new(std::io::stdin())
        } else {
            let size_bytes = path.metadata()?.len() as usize;
            Error::check_size("the file", size_bytes, MAX_FILE_BYTES)?;
            content.reserve_exact(size_bytes);
            Box::new(std::fs::File::open(path)?)
        };
        source.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut content)?;
        Error::check_size("the file", content.len(), MAX_FILE_BYTES)?;
        Ok(content)
    };
    read_content().with_context(|| format!("cannot read {}", path.display()))
}

async fn publish_table(arguments: PublishArguments) -> anyhow::Result<()> {
    let PublishArguments { app, name, file, key_field, format, common } = arguments;
    ensure!(
        key_field.is_some() == (format == Format::Rows),
        "pass either --key-field for a file of rows, or --format raw for a file of bytes"
    );
    let client = common.cluster.connect_client().await?;
    client.find_application(&app).await?;
    let spinner = create_spinner("Publishing");
    let version = build_table(&read_file(&file)?, key_field.as_deref())
        .with_context(|| format!("cannot publish {}", file.display()))?;
    let report = client.publish_table(&app, &name, &version, None).await?;
    drop(spinner);
    common.output.print_result(&report, format_change)
}

async fn update_table(arguments: UpdateArguments) -> anyhow::Result<()> {
    let UpdateArguments { app, name, file, delete, key_field, common } = arguments;
    let rows = file.as_deref().map(read_file).transpose()?.unwrap_or_default();
    let client = common.cluster.connect_client().await?;
    let edit = tailfold_client::TableEdit {
        rows: &rows,
        deleted_keys: &delete,
        key_field: key_field.as_deref(),
    };
    let report = client.update_table(&app, &name, edit, None).await?;
    common.output.print_result(&report, format_change)
}

async fn print_row(arguments: GetArguments) -> anyhow::Result<()> {
    let GetArguments { app, name, key, time, timezone, common } = arguments;
    let time = time.map(|time| timezone.parse_time(&time)).transpose()?;
    let client = common.cluster.connect_client().await?;
    let row = client.read_table_row(&app, (&name, &key), time).await?;
    if common.output.json || row.value.is_some() {
        let value = row.value.as_ref().map_or("", |value| value.get());
        common.output.print_result(&row, |_| escape_controls(value).into())?;
    }
    ensure!(row.value.is_some(), "version {} of table {name:?} has no key {key:?}", row.version);
    Ok(())
}

fn format_content(report: &TableReport) -> String {
    match (report.format, report.change_count) {
        ("raw", _) => format!("{} bytes", report.size_bytes),
        (_, 0) => format!("{} rows", report.row_count),
        (_, count) => format!("{} rows and {count} later changes", report.row_count),
    }
}

fn format_change(report: &TableReport) -> String {
    let TableReport { name, version, digest, .. } = report;
    format!(
        "New inputs read version {version} of table {name}: {}, digest {digest:.16}.",
        format_content(report)
    )
}

fn format_reports(reports: &[TableReport]) -> String {
    let format_row = |report: &TableReport| {
        let TableReport { name, version, created_at, digest, .. } = report;
        [
            name.clone(),
            version.to_string(),
            created_at.clone(),
            format!("{digest:.16}"),
            format_content(report),
        ]
    };
    format_table(
        ["TABLE", "VERSION", "CREATED", "DIGEST", "CONTENT"],
        reports.iter().map(format_row),
    )
}
