//! `tailfold read`: prints or follows one workload's outputs, or prints its inputs.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    pin::Pin,
    time::Duration,
};

use anyhow::{bail, ensure};
use tailfold_client::{Client, OutputFollower};
use tailfold_protocol::{
    AppId, Error, InputOffset, OutputOffset,
    origin::InputOrigin,
    shard::{LogKind, ShardResponse, WorkloadQuery},
};

use crate::{
    connection::ClusterArguments,
    output::print_note,
    progress::create_count_bar,
    record_printer::{PrinterArguments, RecordPrinter},
    time::TimezoneArguments,
};

/// Offsets are dense, so later pages can be requested before earlier ones arrive.
const PREFETCH_PAGE_COUNT: usize = 4;
/// Below the size at which a log node ends a page, so that most requests are answered whole.
const TARGET_PAGE_BYTES: u64 = 768 << 10;

#[derive(clap::Args)]
pub struct Arguments {
    app: String,
    key: String,
    /// Read the inputs instead of the outputs
    #[arg(long)]
    inputs: bool,
    /// The first offset, or the time of the first input [default: the oldest retained record]
    #[arg(long, value_name = "OFFSET|TIME")]
    from: Option<String>,
    #[command(flatten)]
    timezone: TimezoneArguments,
    /// Stop after this many records
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// Keep running, and print each output as it commits
    #[arg(long, short, conflicts_with = "inputs")]
    follow: bool,
    /// With --follow: also print the outputs of an imported history
    #[arg(long, requires = "follow")]
    include_imported: bool,
    #[command(flatten)]
    printer: PrinterArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// The input log or the output log of one workload.
struct LogReader<'a> {
    client: &'a Client,
    app: AppId,
    arguments: &'a Arguments,
}

/// A request that has been sent. Its response can cover only a prefix of `offsets`.
struct PendingPage {
    offsets: Range<u64>,
    /// [`OutputFollower::count_route_changes`] before the request.
    route_count: u64,
    response: Pin<Box<dyn Future<Output = Result<ShardResponse, Error>>>>,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.cluster.connect_client().await?;
    let app = client.find_application(&arguments.app).await?;
    let reader = LogReader { client: &client, app, arguments: &arguments };
    let workload = client.describe_workload(app, &arguments.key).await?;
    if workload.is_none() {
        let Arguments { app, key, .. } = &arguments;
        print_note(&format!(
            "workload {key:?} has no inputs; `tailfold status {app}` lists the keys"
        ));
    }
    let tail = workload.map_or(0, |info| {
        if arguments.inputs { info.input_tail.0 } else { info.position.output_tail.0 }
    });
    let start = reader.find_start(tail).await?;
    let end = start.saturating_add(arguments.limit.unwrap_or(u64::MAX)).min(if arguments.follow {
        u64::MAX
    } else {
        tail
    });
    let mut printer = arguments.printer.create_printer();
    let mut follower = client
        .follow_outputs(app, &arguments.key, OutputOffset(start))
        .with_imported(arguments.include_imported);
    // Only the follower skips imported outputs.
    if arguments.follow && !arguments.include_imported && reader.starts_with_import().await? {
        return follow_outputs(&mut printer, &mut follower, start..end).await;
    }
    reader.print_records(&mut printer, &mut follower, start..end.min(tail)).await?;
    follow_outputs(&mut printer, &mut follower, start.max(tail)..end).await
}

/// Prints as many outputs as `offsets` has, as they commit.
async fn follow_outputs(
    printer: &mut RecordPrinter,
    follower: &mut OutputFollower,
    mut offsets: Range<u64>,
) -> anyhow::Result<()> {
    while !offsets.is_empty() {
        for (output, _) in follower.next_batch().await?.iter().zip(&mut offsets) {
            printer.write_output(&output?);
        }
        printer.flush_lines()?;
    }
    Ok(())
}

impl LogReader<'_> {
    async fn starts_with_import(&self) -> Result<bool, Error> {
        let shard = self.client.locate_shard(self.app, &self.arguments.key);
        Ok(self
            .client
            .list_deployments(shard, self.app)
            .await?
            .first()
            .is_some_and(|first| first.starts_import))
    }

    /// Prints `offsets`, which precede the tail.
    async fn print_records(
        &self,
        printer: &mut RecordPrinter,
        follower: &mut OutputFollower,
        offsets: Range<u64>,
    ) -> anyhow::Result<()> {
        let total_count =
            (!self.arguments.follow).then(|| offsets.end.saturating_sub(offsets.start));
        let progress =
            RecordPrinter::is_redirected().then(|| create_count_bar("Reading", total_count));
        let origins = match self.arguments.inputs {
            true => {
                self.client
                    .read_origins(
                        self.app,
                        &self.arguments.key,
                        InputOffset(offsets.start)..InputOffset(offsets.end),
                    )
                    .await?
            }
            false => BTreeMap::new(),
        };
        let mut imported_count = 0;
        let (mut pages, mut unrequested, mut page_record_count) = (VecDeque::new(), offsets, 64);
        loop {
            while pages.len() < PREFETCH_PAGE_COUNT && !unrequested.is_empty() {
                let page_end = unrequested.end.min(unrequested.start + page_record_count);
                pages.push_back(self.request_page(follower, unrequested.start..page_end));
                unrequested.start = page_end;
            }
            let Some(PendingPage { offsets, route_count, response }) = pages.pop_front() else {
                if imported_count > 0 && !self.arguments.printer.output.json {
                    print_note(&format!(
                        "{imported_count} of these records belong to an import; --json marks each"
                    ));
                }
                return Ok(());
            };
            let page = response.await?;
            if let ShardResponse::Outputs(outputs) = &page {
                follower.accept_page(outputs, route_count).await?;
                // A prefetched page can be from an earlier history than the page before it.
                if route_count != follower.count_route_changes() {
                    follower.verify_previous_output().await?;
                }
            }
            let (record_count, size_bytes) =
                write_page(printer, page, &origins, &mut imported_count)?;
            ensure!(
                record_count > 0,
                "a rewind has removed the records from offset {} on; read them again",
                offsets.start
            );
            printer.flush_lines()?;
            if offsets.start + record_count < offsets.end {
                pages.push_front(
                    self.request_page(follower, offsets.start + record_count..offsets.end),
                );
            }
            page_record_count = (TARGET_PAGE_BYTES * record_count / size_bytes.max(1)).max(1);
            progress.iter().for_each(|progress| progress.inc(record_count));
        }
    }

    fn request_page(&self, follower: &OutputFollower, offsets: Range<u64>) -> PendingPage {
        let route_count = follower.count_route_changes();
        let query = self.build_query(&offsets);
        let response = self.client.read_workload(self.app, &self.arguments.key, query);
        PendingPage { offsets, route_count, response: Box::pin(response) }
    }

    fn build_query(&self, offsets: &Range<u64>) -> WorkloadQuery {
        let from = offsets.start;
        let limit = (offsets.end - offsets.start).try_into().unwrap_or(u32::MAX);
        if self.arguments.inputs {
            WorkloadQuery::Inputs { from: InputOffset(from), limit }
        } else {
            WorkloadQuery::Outputs { from: OutputOffset(from), limit, wait: Duration::ZERO }
        }
    }

    /// Returns an offset inside the audit horizon.
    async fn find_start(&self, tail: u64) -> anyhow::Result<u64> {
        let log = if self.arguments.inputs { LogKind::Inputs } else { LogKind::Outputs };
        let find_first =
            |from| self.client.find_first_unexpired(self.app, &self.arguments.key, log, from);
        let Some(text) = &self.arguments.from else {
            let start = find_first(0).await?;
            let query = self.build_query(&(start..start + 1));
            return match self.client.read_workload(self.app, &self.arguments.key, query).await {
                Err(Error::Trimmed { first, .. }) => Ok(first),
                result => Ok(result.map(|_| start)?),
            };
        };
        let Ok(requested) = text.parse() else { return self.find_offset_at_time(text, tail).await };
        let first = find_first(requested).await?;
        ensure!(first == requested, Error::Trimmed { requested, first });
        Ok(first)
    }

    /// If no input stamped at or after `time` has an output yet, waits for one with `--follow`, and
    /// otherwise returns `tail`.
    async fn find_offset_at_time(&self, time: &str, tail: u64) -> anyhow::Result<u64> {
        // The inputs stamped before a time are those stamped at or before its previous microsecond.
        let time = self
            .arguments
            .timezone
            .parse_start_time(time)?
            .saturating_sub(Duration::from_micros(1));
        let key = &self.arguments.key;
        let from = self.client.find_offset_at_time(self.app, key, Some(time)).await?;
        if self.arguments.inputs {
            return Ok(from.0);
        }
        let mut outputs = self.client.read_outputs_of_inputs(self.app, key, from, 1).await?;
        // The outputs from `tail` on can belong to inputs before `from` that are still waiting.
        let mut follower = self.client.follow_outputs(self.app, key, OutputOffset(tail));
        loop {
            for output in outputs.iter() {
                let output = output?;
                if output.input_offset >= from {
                    return Ok(output.offset.0);
                }
            }
            if !self.arguments.follow {
                return Ok(tail);
            }
            outputs = follower.next_batch().await?;
        }
    }
}

/// Returns the number of records in `page` and their encoded size.
fn write_page(
    printer: &mut RecordPrinter,
    page: ShardResponse,
    origins: &BTreeMap<InputOffset, InputOrigin>,
    imported_count: &mut u64,
) -> anyhow::Result<(u64, u64)> {
    let mut record_count = 0;
    let size_bytes = match page {
        ShardResponse::Inputs(inputs) => {
            for input in inputs.iter() {
                let input = input?;
                printer.write_input(&input, origins.get(&input.offset));
                *imported_count += u64::from(input.is_imported());
                record_count += 1;
            }
            inputs.get_size_bytes()
        }
        ShardResponse::Outputs(outputs) => {
            for output in outputs.iter() {
                let output = output?;
                printer.write_output(&output);
                *imported_count += u64::from(output.is_imported);
                record_count += 1;
            }
            outputs.get_size_bytes()
        }
        _ => bail!("the log node did not answer with records"),
    };
    Ok((record_count, size_bytes as u64))
}
