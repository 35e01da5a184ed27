//! `tailfold backtest`: replays a period on a candidate module, and prints what differs.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use tailfold_audit::{
    Auditor, BacktestOptions, BacktestTotals, Finding, FindingBatch, Gap, Partition, Sample,
};
use tailfold_protocol::release::ReleaseOptions;
use tailfold_runtime::{Runtime, RuntimeConfig};

use crate::{
    connection::ClusterArguments,
    executor::block_on_pool,
    module_arguments::{LimitArguments, read_module},
    output::{escape_controls, print_note, write_stdout},
    period::PeriodArguments,
    progress::create_count_bar,
    table_arguments::TableArguments,
};

/// A backtest uses every core, and leaves them first to a node on the same machine.
const NICE_INCREMENT: i32 = 10;
/// For the log of a batch system, which has no progress bar.
const PROGRESS_NOTE_INTERVAL: Duration = Duration::from_secs(10);
const CORES_PER_CLIENT_THREAD: usize = 8;

#[derive(clap::Args)]
#[command(
    after_help = "Example: tailfold backtest ledger new.wasm --from 2026-12-01 --to '2026-12-31 23:59' --timezone UTC"
)]
pub struct Arguments {
    app: String,
    /// The candidate: a WebAssembly module in binary or text format
    module: PathBuf,
    #[command(flatten)]
    period: PeriodArguments,
    /// Only this workload; can be repeated
    #[arg(long = "key", value_name = "KEY")]
    keys: Vec<String>,
    /// Only the workloads whose key starts with this text
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    key_prefix: String,
    /// Only one of N disjoint sets of workloads, with I from 0 to N - 1
    #[arg(long, value_name = "I/N")]
    partition: Option<Partition>,
    /// Only this share of the workloads, such as 1%. Each run selects the same ones
    #[arg(long, value_name = "PERCENTAGE")]
    sample: Option<Sample>,
    /// The argument of the guest's `query` for the final states
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    argument: String,
    /// Permit the candidate's messages to this other application; can be repeated
    /// [default: those of the latest deployment]
    #[arg(long, value_name = "APP")]
    send_to: Vec<String>,
    #[command(flatten)]
    tables: TableArguments,
    /// Has no effect: the output is always JSON Lines
    #[arg(long, help_heading = "Output")]
    json: bool,
    #[command(flatten)]
    limits: LimitArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Differences go to stdout, and gaps to stderr.
#[derive(Default)]
struct PrintedBatch {
    lines: Vec<u8>,
    gaps: Vec<Gap>,
}

impl FindingBatch for PrintedBatch {
    fn add_finding(&mut self, finding: Finding) {
        match finding {
            Finding::Gap(gap) => self.gaps.push(gap),
            finding => finding.write_line(&mut self.lines),
        }
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    // Every later thread inherits the priority.
    tailfold_transport::lower_thread_priority(NICE_INCREMENT)
        .context("cannot lower the priority")?;
    block_on_pool(run_backtest(arguments))
}

async fn run_backtest(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { app, cluster, partition, sample, key_prefix, .. } = arguments;
    let (period, source) = (arguments.period.parse_period()?, read_module(&arguments.module)?);
    let memory_bytes = cluster.load_client_config()?.node.create_memory_budget()?.get_limit_bytes();
    let thread_count =
        std::thread::available_parallelism()?.get().div_ceil(CORES_PER_CLIENT_THREAD);
    let client =
        cluster.connect_configured_client(|config| config.thread_count = thread_count).await?;
    let options = BacktestOptions {
        period,
        limits: arguments.limits.to_overrides().resolve_limits(&client, &app).await?,
        send_to: ReleaseOptions::parse_send_to(&arguments.send_to)?,
        keys: arguments.keys.into_iter().collect(),
        key_prefix,
        partition,
        sample,
        query_argument: arguments.argument.into(),
        tables: arguments.tables.load_tables()?,
    };
    let auditor = Auditor::with_all_cores(Runtime::new(RuntimeConfig::default())?, memory_bytes);
    let mut backtest =
        auditor.start_backtest::<PrintedBatch>(&client, &app, source.into(), &options).await?;
    let progress =
        create_count_bar("Replaying", Some(backtest.get_totals().selected_workload_count));
    let mut noted_at = Instant::now();
    while let Some(PrintedBatch { lines, gaps }) =
        (backtest.read_batch().await).with_context(|| {
            format!("the backtest failed after {}", describe_progress(backtest.get_totals()))
        })?
    {
        if !lines.is_empty() || !gaps.is_empty() {
            progress.suspend(|| {
                gaps.iter().for_each(|gap| print_note(&escape_controls(&describe_gap(gap))));
                write_stdout(&lines)
            })?;
        }
        let totals = backtest.get_totals();
        if !progress.is_hidden() {
            progress.set_position(totals.finished_workload_count);
            progress.set_message(format!("Compared {} inputs; workloads:", totals.input_count));
        } else if noted_at.elapsed() >= PROGRESS_NOTE_INTERVAL {
            print_note(&format!("progress: {}", describe_progress(totals)));
            noted_at = Instant::now();
        }
    }
    drop(progress);
    let totals = backtest.get_totals();
    totals.list_notes().iter().for_each(|note| print_note(&escape_controls(note)));
    match totals.describe_gaps() {
        Some(message) => bail!(message),
        None => Ok(()),
    }
}

fn describe_progress(totals: &BacktestTotals) -> String {
    format!(
        "{} of {} workloads and {} inputs, of which {} differ",
        totals.finished_workload_count,
        totals.selected_workload_count,
        totals.input_count,
        totals.differing_input_count
    )
}

fn describe_gap(Gap { key, offset, input_count, reason }: &Gap) -> String {
    let part = match offset {
        Some(offset) => format!("{input_count} inputs from offset {offset}"),
        None => "the inputs".into(),
    };
    format!("not covered: {part} of workload {key:?}: {reason}")
}
