//! `tailfold append`: appends records from an argument, a file or stdin.
//!
//! A thread parses batches, one task submits them and another collects their results. Bounded
//! channels connect the three, so memory does not depend on the number of records.

mod held_batches;
mod interrupt;
mod key_range;
mod prefix;
mod prefix_usage;
mod source;
mod unrecorded_runs;
mod wait;

use std::{path::PathBuf, time::Duration};

use anyhow::{anyhow, ensure};
use serde::Serialize;
use tailfold_client::{AppendError, Client, PendingBatch, Receipt};
use tokio::sync::mpsc;

pub use self::wait::join_wait_value;
use self::{
    interrupt::Interrupt,
    prefix::SkippedRecords,
    source::{Batch, RecordSource},
    wait::OutputWaiter,
};
use crate::{
    connection::ClusterArguments, output::print_note, progress::create_byte_bar,
    record_printer::PrinterArguments, record_reader::RecordFormat,
};

const MAX_PENDING_BATCH_COUNT: usize = 8;

#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  tailfold append ledger 4711 --data '{"type":"fee","payment_id":1,"amount":50}'
  tailfold append ledger 4711 --file payments.jsonl --idempotency-prefix batch-1
  tailfold append ledger --file payments.jsonl --key-field merchant --idempotency-field event_id

Without KEY and --key-field, each line names its workload and has `json`, `text` or base64 `data`:
  {"key": "4711", "json": {"type": "void", "payment_id": 1}, "idempotency_key": "optional"}"#)]
#[command(group = clap::ArgGroup::new("workload").args(["key", "key_field"]))]
pub struct Arguments {
    app: String,
    /// The workload of every record
    key: Option<String>,
    /// Append this text as one record
    #[arg(long, value_name = "TEXT", requires = "key", conflicts_with_all = ["file", "format"], allow_hyphen_values = true)]
    data: Option<String>,
    /// Read the records from this file [default: stdin]
    #[arg(long, value_name = "PATH")]
    file: Option<PathBuf>,
    /// How the input is divided into records
    #[arg(long, value_enum, default_value = "lines")]
    format: RecordFormat,
    /// Take the workload key from this field of each JSON record
    #[arg(long, value_name = "FIELD")]
    key_field: Option<String>,
    /// The idempotency key of a single record (--data or --format raw)
    #[arg(long, value_name = "KEY", group = "idempotency", requires = "key", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    idempotency_key: Option<String>,
    /// Take the idempotency key from this field of each JSON record
    #[arg(long, value_name = "FIELD", group = "idempotency", requires = "workload")]
    idempotency_field: Option<String>,
    /// Give the Nth record of each workload the idempotency key PREFIX:N, so that the command can be repeated. Each input needs its own PREFIX
    #[arg(long, value_name = "PREFIX", group = "idempotency", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    idempotency_prefix: Option<String>,
    /// Print each record's outputs or rejection, and wait up to this long for them [default: 30s]
    #[arg(long, value_name = "DURATION", num_args = 0..=1, require_equals = true, default_missing_value = "30s", value_parser = tailfold_protocol::text::parse_duration)]
    wait: Option<Duration>,
    #[command(flatten)]
    printer: PrinterArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Default, Serialize)]
struct Summary {
    /// Includes `duplicate_count`.
    saved_count: u64,
    /// Records that an earlier append with the same idempotency key had saved.
    duplicate_count: u64,
    not_saved_count: u64,
    unknown_count: u64,
    /// The offset and the timestamp of the last saved record.
    offset: Option<u64>,
    timestamp: Option<String>,
    #[serde(skip)]
    first_failure: Option<(u64, AppendError)>,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let output = arguments.printer.output;
    // A concurrent run with another token's key prefix has its own prefix usage, and can shift the numbers.
    let has_prefix = arguments.idempotency_prefix.is_some();
    let client = arguments
        .cluster
        .connect_configured_client(|config| config.stops_at_key_conflict = has_prefix)
        .await?;
    let app = client.find_application(&arguments.app).await?;
    arguments.wait.map_or(Ok(()), |wait| client.check_wait(wait))?;
    let mut waiter = arguments.wait.map(|wait| OutputWaiter {
        client: client.clone(),
        app,
        wait,
        printer: arguments.printer.create_printer(),
        prints_keys: arguments.key.is_none(),
    });
    let mut wait_result = Ok(());
    let source = RecordSource::open(arguments, &client, app)?;
    let progress = create_byte_bar("Appending", source.get_size_bytes());
    let interrupt = Interrupt::install_handler()?;
    let (batch_sender, batches) = mpsc::channel(1);
    let reader_client = client.clone();
    let reader =
        tokio::task::spawn_blocking(move || source.send_batches(&reader_client, &batch_sender));
    let (pending_sender, mut pending_batches) = mpsc::channel(MAX_PENDING_BATCH_COUNT);
    let collect_results = async {
        let mut summary = Summary::default();
        while let Some(Batch {
            records,
            earlier_receipts,
            line_numbers,
            keys,
            skipped,
            end_position_bytes,
        }) = pending_batches.recv().await
        {
            let results = PendingBatch::wait_for_results(records).await;
            let results = merge_results(results, earlier_receipts);
            if let (Some(waiter), Ok(())) = (&mut waiter, &wait_result) {
                wait_result = tokio::select! {
                    biased;
                    () = interrupt.wait_until_raised() => Ok(()),
                    result = waiter.print_outputs(&keys, &results) => result,
                };
            }
            summary.add_results(results, &line_numbers);
            summary.add_skipped_records(skipped, line_numbers.last().copied());
            progress.set_position(end_position_bytes);
            if summary.first_failure.is_some() || wait_result.is_err() {
                pending_batches.close();
            }
        }
        summary
    };
    let ((), summary) =
        tokio::join!(submit_batches(&client, batches, pending_sender, &interrupt), collect_results);
    let is_interrupted = interrupt.is_raised();
    drop(progress);
    // After a failure or an interruption, the reader may be blocked on stdin.
    let is_stopped = is_interrupted || summary.first_failure.is_some() || wait_result.is_err();
    let read_result = if is_stopped { Ok(()) } else { reader.await? };
    if summary.saved_count > 0 || (summary.first_failure.is_none() && read_result.is_ok()) {
        match waiter {
            Some(_) if output.json && !is_stopped => {}
            Some(_) => print_note(&summary.format_text()),
            None => output.print_result(&summary, Summary::format_text)?,
        }
    }
    summary.check_failure()?;
    wait_result?;
    ensure!(
        !is_interrupted,
        "interrupted; the first {} records are saved, and no later one",
        summary.saved_count
    );
    read_result
}

/// Submits batches until the input ends, the collector closes `pending`, or SIGINT arrives.
async fn submit_batches(
    client: &Client,
    mut batches: mpsc::Receiver<Batch>,
    pending: mpsc::Sender<Batch<PendingBatch>>,
    interrupt: &Interrupt,
) {
    let mut producer = client.create_producer();
    // The slot is reserved first, so the collector receives the results of every submitted batch.
    while let Ok(slot) = pending.reserve().await {
        let batch = tokio::select! {
            biased;
            () = interrupt.wait_until_raised() => None,
            () = pending.closed() => None,
            batch = batches.recv() => batch,
        };
        // Ctrl-C also ends the writer of a pipe, possibly inside a record.
        let batch = batch.filter(|_| !interrupt.is_raised());
        let Some(Batch {
            records,
            earlier_receipts,
            line_numbers,
            keys,
            skipped,
            end_position_bytes,
        }) = batch
        else {
            break;
        };
        slot.send(Batch {
            records: producer.submit_batch(records).await,
            earlier_receipts,
            line_numbers,
            keys,
            skipped,
            end_position_bytes,
        });
    }
}

/// Inserts each of `earlier_receipts` at its index.
fn merge_results(
    results: Vec<Result<Receipt, AppendError>>,
    earlier_receipts: Vec<(usize, Receipt)>,
) -> Vec<Result<Receipt, AppendError>> {
    let (mut merged, mut results) = (Vec::new(), results.into_iter());
    for (index, receipt) in earlier_receipts {
        merged.extend(results.by_ref().take(index - merged.len()));
        merged.push(Ok(receipt));
    }
    merged.extend(results);
    merged
}

impl Summary {
    fn add_results(&mut self, results: Vec<Result<Receipt, AppendError>>, line_numbers: &[u64]) {
        if let Some(receipt) = results.iter().flatten().next_back() {
            self.set_last_receipt(receipt);
        }
        for (result, line_number) in results.into_iter().zip(line_numbers) {
            match result {
                Ok(receipt) => {
                    self.saved_count += 1;
                    self.duplicate_count += u64::from(receipt.is_duplicate);
                }
                Err(error) => {
                    self.unknown_count += u64::from(error.is_outcome_unknown());
                    self.not_saved_count += u64::from(!error.is_outcome_unknown());
                    self.first_failure.get_or_insert((*line_number, error));
                }
            }
        }
    }

    fn add_skipped_records(&mut self, skipped: SkippedRecords, last_sent_line: Option<u64>) {
        self.saved_count += skipped.record_count;
        self.duplicate_count += skipped.record_count;
        if let Some((line_number, receipt)) = skipped.last_record
            && Some(line_number) > last_sent_line
        {
            self.set_last_receipt(&receipt);
        }
    }

    fn set_last_receipt(&mut self, receipt: &Receipt) {
        (self.offset, self.timestamp) =
            (Some(receipt.offset.0), Some(receipt.timestamp.to_string()));
    }

    fn format_text(&self) -> String {
        match (self.saved_count, self.duplicate_count, self.offset.zip(self.timestamp.as_ref())) {
            (1, 0, Some((offset, timestamp))) => format!("Saved at offset {offset} ({timestamp})."),
            (1, _, Some((offset, timestamp))) => {
                format!("Already saved at offset {offset} ({timestamp}).")
            }
            (count, 0, _) => format!("Saved {count} records."),
            (count, duplicate_count, _) => {
                format!("Saved {count} records, of which {duplicate_count} were already saved.")
            }
        }
    }

    fn check_failure(&self) -> anyhow::Result<()> {
        let Self { saved_count, not_saved_count, unknown_count, .. } = *self;
        let Some((line_number, error)) = self.first_failure.clone() else { return Ok(()) };
        let submitted_count = saved_count + not_saved_count + unknown_count;
        if submitted_count == 1 && line_number == 1 {
            return Err(error.into());
        }
        Err(anyhow!(error).context(format!(
            "stopped after the first {submitted_count} records (saved_count={saved_count}, \
             not_saved_count={not_saved_count}, unknown_count={unknown_count}); the first failure is on line {line_number}"
        )))
    }
}
