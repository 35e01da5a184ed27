//! `tailfold import`: loads another system's history with its original times, and then goes live.

use std::path::{Path, PathBuf};

use anyhow::Context;
use indicatif::ProgressBar;
use tailfold_client::{Client, ImportedFile};
use tailfold_gateway::{
    lines::{ImportFields, JsonLinesSource, LineSource, TimeUnit},
    status::ImportReport,
};
use tailfold_protocol::{AppId, Error, import::FileId, text::parse_time};

use crate::{
    connection::ClusterArguments,
    output::{OutputArguments, escape_controls},
    progress::create_byte_bar,
    record_reader::{RecordFormat, RecordReader},
};

#[derive(clap::Args)]
#[command(after_help = "Example:
  tailfold deploy ledger ledger.wasm --import
  tailfold import ledger --file 2026.jsonl --key-field merchant --time-field at
  tailfold import ledger --finish")]
#[command(group = clap::ArgGroup::new("action").required(true))]
pub struct Arguments {
    /// An application that was deployed with --import
    app: String,
    /// JSON Lines, or - for stdin. Several files are imported in their order
    #[arg(long = "file", value_name = "PATH", num_args = 1.., group = "action", requires_all = ["key_field", "time_field"])]
    files: Vec<PathBuf>,
    /// The top-level field that holds a record's workload key
    #[arg(long, value_name = "NAME", conflicts_with_all = ["finish", "abandon"])]
    key_field: Option<String>,
    /// The top-level field that holds a record's original time
    #[arg(long, value_name = "NAME", conflicts_with_all = ["finish", "abandon"])]
    time_field: Option<String>,
    /// The unit of a time that is a number since 1970 [default: by its magnitude]
    #[arg(long, value_name = "s|ms|us|ns", conflicts_with_all = ["finish", "abandon"])]
    time_unit: Option<TimeUnit>,
    /// The zone of times that have no offset, such as UTC or Europe/Berlin
    #[arg(long, value_name = "ZONE", allow_hyphen_values = true)]
    timezone: Option<String>,
    /// End the import for good, so that the application takes live inputs
    #[arg(long, group = "action")]
    finish: bool,
    /// With --finish: when the old system stopped. Timers that were due by then count as imported [default: now]
    #[arg(long, value_name = "TIME", conflicts_with_all = ["files", "abandon"])]
    cutover_time: Option<String>,
    /// Give up the remaining records of an incomplete file
    #[arg(long, value_name = "FILE_ID", group = "action")]
    abandon: Option<FileId>,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// A file's lines, with the progress of the current pass.
struct FileLines {
    reader: RecordReader,
    progress: ProgressBar,
}

impl LineSource for FileLines {
    fn read_line(&mut self) -> Result<Option<(&[u8], u64)>, Error> {
        if self.reader.get_line_number().is_multiple_of(4096) {
            self.progress.set_position(self.reader.get_position_bytes());
        }
        // The outermost context has the file's name, which the caller adds.
        let name_bytes = self.reader.get_name().len() + ", ".len();
        self.reader
            .read_record()
            .map_err(|error| Error::InvalidRequest(format!("{error:#}").split_off(name_bytes)))
    }

    fn rewind_lines(&mut self) -> Result<(), Error> {
        self.progress.reset();
        self.progress.set_message("Importing");
        self.reader.rewind_file().map_err(|error| Error::InvalidRequest(error.to_string()))
    }
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { app: app_name, output, time_unit, .. } = &arguments;
    let timezone = arguments.timezone.as_deref();
    let cutover_time =
        arguments.cutover_time.as_ref().map(|text| parse_time(text, timezone)).transpose()?;
    let client = arguments.cluster.connect_client().await?;
    let app = client.find_application(app_name).await?;
    if let Some((key_field, time_field)) =
        arguments.key_field.as_deref().zip(arguments.time_field.as_deref())
    {
        for path in &arguments.files {
            let fields = ImportFields { key_field, time_field, time_unit: *time_unit, timezone };
            output.print_result(&import_file(&client, app, path, fields).await?, format_file)?;
        }
        return Ok(());
    }
    let status = match arguments.abandon {
        Some(id) => {
            client.abandon_import_file(app, id).await?;
            client.describe_application(app).await?.import.unwrap_or_default()
        }
        None => client.finish_import(app_name, cutover_time, None).await?,
    };
    output.print_result(&ImportReport::from(status), |report| report.format_summary(app_name))
}

async fn import_file(
    client: &Client,
    app: AppId,
    path: &Path,
    fields: ImportFields<'_>,
) -> anyhow::Result<ImportedFile> {
    let reader = RecordReader::open(Some(path), RecordFormat::Lines)?.spool_stream()?;
    let name = reader.get_name().to_owned();
    let progress = create_byte_bar("Checking", reader.get_size_bytes());
    let mut source = JsonLinesSource::new(FileLines { reader, progress }, fields)?;
    let result = client.import_file(app, &name, &mut source).await;
    let is_interrupted = matches!(
        result,
        Err(Error::Unavailable(_)
            | Error::Overloaded(_)
            | Error::OutcomeUnknown(_)
            | Error::DiskFull { .. })
    );
    result.with_context(|| match is_interrupted {
        true => format!("the import of {name} was interrupted, and the same command continues it"),
        false => format!("cannot import {name}"),
    })
}

fn format_file(
    ImportedFile { file, record_count, skipped_count, key_count, .. }: &ImportedFile,
) -> String {
    let summary = format!(
        "Imported {record_count} records of {key_count} keys from {}",
        escape_controls(file)
    );
    match skipped_count {
        0 => summary + ".",
        _ => format!("{summary}; earlier runs had saved {skipped_count} of them."),
    }
}
