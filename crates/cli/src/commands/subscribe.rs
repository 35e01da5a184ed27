//! `tailfold subscribe`: prints an application's outputs and keeps a cursor to resume from.

use std::{
    ffi::OsString,
    path::{Path, PathBuf},
};

use anyhow::Context;
use tailfold_client::{Cursor, Start, SubscribeOptions};
use tailfold_transport::files;

use crate::{
    connection::ClusterArguments, output_sink::OutputSink, record_printer::PrinterArguments,
};

/// The size of the outputs after which stdout is flushed and the cursor is saved.
const CHUNK_BYTES: usize = 4 << 20;

#[derive(clap::Args)]
pub struct Arguments {
    app: String,
    /// Only the workloads whose key starts with this
    #[arg(long, value_name = "PREFIX", default_value = "", hide_default_value = true)]
    key_prefix: String,
    /// Only one of `--partition-count` disjoint sets of workloads, from 0
    #[arg(long, value_name = "I", requires = "partition_count")]
    partition: Option<u32>,
    /// The number of partitions
    #[arg(long, value_name = "N", requires = "partition")]
    partition_count: Option<u32>,
    /// Start at the next output to commit instead of the oldest retained one
    #[arg(long)]
    latest: bool,
    /// Resume after the outputs that preceded this cursor, which --json prints
    #[arg(long, conflicts_with = "latest", allow_hyphen_values = true)]
    cursor: Option<Cursor>,
    /// Resume from this file if it exists, and update it after each batch. Needs COMMAND, or a file or a terminal as stdout
    #[arg(long, value_name = "PATH", conflicts_with = "cursor")]
    cursor_file: Option<PathBuf>,
    /// Stop after the outputs that are committed now
    #[arg(long)]
    no_follow: bool,
    /// Also print the outputs of an imported history, which --json marks
    #[arg(long)]
    include_imported: bool,
    /// Stop after this many outputs
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// Run this for each batch, with the lines on its stdin. Its exit status 0 confirms all of them
    #[arg(last = true, value_name = "COMMAND")]
    command: Vec<OsString>,
    #[command(flatten)]
    printer: PrinterArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let cursor_file = arguments.cursor_file;
    let sink = OutputSink::open(&arguments.command, cursor_file.as_deref())?;
    let saved_cursor =
        cursor_file.as_deref().filter(|path| path.exists()).map(read_cursor).transpose()?;
    let start = match (arguments.cursor.or(saved_cursor), arguments.latest) {
        (Some(cursor), _) => Start::Cursor(cursor),
        (None, true) => Start::Latest,
        (None, false) => Start::Earliest,
    };
    let client = arguments.cluster.connect_client().await?;
    let app = client.find_application(&arguments.app).await?;
    let partition = arguments.partition.zip(arguments.partition_count);
    let shards =
        partition.map(|(index, count)| client.list_partition_shards(index, count)).transpose()?;
    let subscribe = |start| {
        client.subscribe(
            app,
            SubscribeOptions {
                start,
                key_prefix: arguments.key_prefix.clone(),
                shards: shards.clone(),
                includes_imported: arguments.include_imported,
                ..Default::default()
            },
        )
    };
    let end = if arguments.no_follow {
        Some(subscribe(Start::Latest).await?.get_cursor().clone())
    } else {
        None
    };
    let mut subscription = subscribe(start).await?;
    let mut cursor = subscription.get_cursor().clone();
    let mut printer = arguments.printer.create_printer();
    let mut remaining_count = arguments.limit.unwrap_or(u64::MAX);
    loop {
        // The cursor is saved after its outputs are confirmed, so a crash can repeat but not lose one.
        printer.write_cursor(&cursor);
        sink.deliver_lines(&printer.take_lines())?;
        if let Some(path) = &cursor_file {
            files::replace_file(&resolve_links(path)?, &format!("{cursor:#}\n"))?;
        }
        if remaining_count == 0 || end.as_ref().is_some_and(|end| cursor.has_reached(end)) {
            return Ok(());
        }
        let mut next_batch = Some(subscription.next_batch().await?);
        let mut size_bytes = 0;
        while let Some(batch) = next_batch.take() {
            let mut next_sequence = batch.next_sequence;
            for output in batch.outputs.iter() {
                let output = output?;
                if remaining_count == 0 {
                    next_sequence = output.sequence;
                    break;
                }
                printer.write_keyed_output(&output);
                remaining_count -= 1;
            }
            cursor.set_position(batch.shard, batch.get_position(next_sequence));
            size_bytes += batch.outputs.get_size_bytes();
            if size_bytes < CHUNK_BYTES && remaining_count > 0 {
                // A `resume_cursor` follows the buffered outputs. The next call repeats the error.
                next_batch = subscription.try_next_batch().unwrap_or(None);
            }
        }
    }
}

/// Returns the file that `path` refers to, which need not exist yet. Replacing a symbolic link itself
/// would leave its target stale. Links among the directories stay unresolved.
fn resolve_links(path: &Path) -> anyhow::Result<PathBuf> {
    const MAX_LINK_COUNT: usize = 40;
    let mut resolved_path = path.to_owned();
    for _ in 0..=MAX_LINK_COUNT {
        match resolved_path.read_link() {
            Ok(target) => resolved_path.set_file_name(target),
            Err(_) => return Ok(resolved_path),
        }
    }
    anyhow::bail!(
        "cursor_file={} has over {MAX_LINK_COUNT} levels of symbolic links",
        path.display()
    )
}

fn read_cursor(path: &Path) -> anyhow::Result<Cursor> {
    let cursor = files::read_text(path)?.parse();
    cursor.with_context(|| format!("cannot resume from {}", path.display()))
}
