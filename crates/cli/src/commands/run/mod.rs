//! `tailfold run`: folds a file of inputs through a module, with no cluster.

mod local_application;

use std::{borrow::Cow, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, bail};
use tailfold_audit::StateReport;
use tailfold_gateway::lines::{check_key_whitespace, select_fields};
use tailfold_protocol::{
    DeploymentId, Timestamp,
    codec::decode_sequence,
    deployment::{Deployment, GuestLimits},
    effect::Effect,
    fault::FaultKind,
    records::{AppendRecord, KeyedOutput, OutputRecord},
    release::ReleaseOptions,
    step::StepOutput,
    text::parse_duration,
};
use tailfold_runtime::{Program, Runtime, RuntimeConfig};

use self::local_application::{FoldObserver, FoldedInput, LocalApplication};
use super::state::format_state;
use crate::{
    module_arguments::{LimitArguments, read_module},
    output::{escape_controls, format_payload},
    progress::create_byte_bar,
    record_printer::{PrinterArguments, RecordPrinter},
    record_reader::{RecordFormat, RecordReader},
    table_arguments::TableArguments,
    time::TimezoneArguments,
};

const FLUSH_BYTES: usize = 1 << 20;
const PROGRESS_INPUT_COUNT: u64 = 1024;

#[derive(clap::Args)]
#[command(
    after_help = "Example: tailfold run examples/modules/ledger.wasm examples/ledger/inputs.jsonl --state"
)]
pub struct Arguments {
    /// A WebAssembly module in binary or text format
    module: PathBuf,
    /// The inputs [default: stdin]
    file: Option<PathBuf>,
    /// How the file is split into records
    #[arg(long, value_enum, default_value_t = RecordFormat::Lines)]
    format: RecordFormat,
    /// Print the final state after the outputs
    #[arg(long)]
    state: bool,
    /// Print the full message of each rejection whose reason omits values, to stderr
    #[arg(long)]
    details: bool,
    /// The timestamp of the first input
    #[arg(long, value_name = "TIME", default_value = "2027-01-01T00:00:00Z")]
    start_time: String,
    /// The time between two inputs
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_duration)]
    interval: Duration,
    /// Let this much time pass after the last input, so that timers fire
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    advance: Duration,
    /// The workload that receives the inputs
    #[arg(long, default_value = "default")]
    key: String,
    /// Take each input's workload key from this JSON field
    #[arg(long, value_name = "NAME", conflicts_with = "key")]
    key_field: Option<String>,
    /// The application's name, to which its own messages go [default: the module's file name]
    #[arg(long)]
    app: Option<String>,
    /// Permit messages to this other application, and print them to stderr; can be repeated
    #[arg(long, value_name = "APP")]
    send_to: Vec<String>,
    #[command(flatten)]
    tables: TableArguments,
    #[command(flatten)]
    timezone: TimezoneArguments,
    #[command(flatten)]
    printer: PrinterArguments,
    #[command(flatten)]
    limits: LimitArguments,
}

/// Prints the results of inputs, and counts them.
struct Reporter {
    printer: RecordPrinter,
    app: String,
    /// The workload whose lines have no key.
    default_key: Option<String>,
    prints_details: bool,
    input_count: u64,
    rejection_count: u64,
    max_gas: u64,
    unflushed_bytes: usize,
}

impl FoldObserver for Reporter {
    fn handle_input(&mut self, input: FoldedInput<'_>) -> anyhow::Result<()> {
        let FoldedInput { key, position, outcome, .. } = input;
        let (input_offset, has_default_key) =
            (position.next_input_offset, self.default_key.as_deref() == Some(key));
        for (index, output) in (0..).zip(decode_sequence::<StepOutput<'_>>(input.outputs)) {
            let (offset, StepOutput { timer_id, body, .. }) =
                (position.output_tail + index, output?);
            if let Some((FaultKind::Table, reason)) = body.find_fault() {
                bail!(
                    "input {input_offset} of {key:?} would pause its workload: {reason}; pass --table NAME=FILE"
                );
            }
            if has_default_key {
                self.printer.write_output(&OutputRecord {
                    is_imported: false,
                    offset,
                    input_offset,
                    timer_id,
                    chain_check: None,
                    body,
                });
            } else {
                self.printer.write_keyed_output(&KeyedOutput {
                    is_imported: false,
                    sequence: Default::default(),
                    commit_time_ms: None,
                    key,
                    offset,
                    input_offset,
                    timer_id,
                    body,
                });
            }
        }
        let detail = input.workload.get_fault_detail().filter(|_| self.prints_details);
        let messages = decode_sequence(input.effects).filter_map(|effect| match effect {
            Ok(Effect::Send { app, key, data }) if app != self.app => {
                Some(format!("message to {app}/{key}: {}", format_payload(data)))
            }
            _ => None,
        });
        for note in messages.chain(detail.map(String::from)) {
            self.printer.flush_lines()?;
            let owner = if has_default_key { String::new() } else { format!(" of {key}") };
            eprintln!("{}", escape_controls(&format!("input {input_offset}{owner}: {note}")));
        }
        self.input_count += u64::from(input.workload.get_position().timer_count == 0);
        self.rejection_count += u64::from(outcome.is_rejected);
        self.max_gas = outcome.gas_used.max(self.max_gas);
        self.unflushed_bytes += input.outputs.len();
        if self.unflushed_bytes >= FLUSH_BYTES {
            self.unflushed_bytes = 0;
            self.printer.flush_lines()?;
        }
        Ok(())
    }
}

fn load_program(arguments: &Arguments) -> anyhow::Result<Program> {
    let source = read_module(&arguments.module)?;
    let limits = arguments.limits.to_overrides().apply_to(GuestLimits::default());
    let runtime = Runtime::new(RuntimeConfig::default())?;
    let module = (runtime.prepare_module(&source, &limits))
        .with_context(|| format!("cannot load {}", arguments.module.display()))?;
    let file_stem = arguments.module.file_stem().unwrap_or_default().to_string_lossy();
    let deployment = Deployment {
        app_name: arguments.app.clone().unwrap_or(file_stem.into()),
        send_to: ReleaseOptions::parse_send_to(&arguments.send_to)?.unwrap_or_default(),
        ..module.create_deployment(DeploymentId(1), limits)
    };
    Ok(runtime.load_program(&deployment, &module.bytes)?)
}

fn fold_records(
    arguments: &Arguments,
    application: &mut LocalApplication<Reporter>,
    mut time: Timestamp,
) -> anyhow::Result<()> {
    let mut reader = RecordReader::open(arguments.file.as_deref(), arguments.format)?;
    let progress =
        RecordPrinter::is_redirected().then(|| create_byte_bar("Folding", reader.get_size_bytes()));
    let mut interval = Duration::ZERO;
    while let Some((data, _)) = reader.read_record()? {
        let key = match select_key(arguments, data) {
            Ok(key) => key,
            Err(error) => return Err(error.context(reader.format_location())),
        };
        time = time.saturating_add(std::mem::replace(&mut interval, arguments.interval));
        application.append_input(time, &key, data)?;
        if reader.is_buffer_empty() {
            application.observer.printer.flush_lines()?;
        }
        if application.observer.input_count.is_multiple_of(PROGRESS_INPUT_COUNT) {
            progress.iter().for_each(|bar| bar.set_position(reader.get_position_bytes()));
        }
    }
    application.advance_time(time.saturating_add(arguments.advance))
}

fn select_key<'a>(arguments: &'a Arguments, data: &'a [u8]) -> anyhow::Result<Cow<'a, str>> {
    let [key, _] = select_fields(data, [arguments.key_field.as_deref(), None])?;
    key.as_deref().map(check_key_whitespace).transpose()?;
    let key = key.unwrap_or(Cow::Borrowed(&arguments.key));
    AppendRecord { app: Default::default(), key: &key, idempotency_key: &[], data }
        .check_limits()?;
    Ok(key)
}

#[derive(serde::Serialize)]
struct KeyedState<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<&'a String>,
    #[serde(flatten)]
    report: StateReport,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let start_time = arguments.timezone.parse_start_time(&arguments.start_time)?;
    let program = load_program(&arguments)?;
    let Deployment { app_name, limits, .. } = program.get_deployment().clone();
    let default_key = arguments.key_field.is_none().then(|| arguments.key.clone());
    let reporter = Reporter {
        printer: arguments.printer.create_printer(),
        app: app_name,
        default_key: default_key.clone(),
        prints_details: arguments.details,
        input_count: 0,
        rejection_count: 0,
        max_gas: 0,
        unflushed_bytes: 0,
    };
    let mut application = LocalApplication::new(
        program,
        Arc::new(arguments.tables.load_tables()?),
        start_time,
        reporter,
    );
    default_key.iter().try_for_each(|key| application.create_workload(key))?;
    fold_records(&arguments, &mut application, start_time)
        .and(application.observer.printer.flush_lines())?;

    let (mut memory_bytes, mut timer_count) = (0, 0);
    for (key, workload) in &mut application.workloads {
        memory_bytes = workload.get_memory_bytes().max(memory_bytes);
        timer_count += workload.get_timers().get_count();
        if arguments.state {
            let key = Some(key).filter(|key| Some(*key) != default_key.as_ref());
            let heading = key.map(|key| format!("{}:\n", escape_controls(key))).unwrap_or_default();
            let state = KeyedState { key, report: StateReport::from_workload(workload, b"")? };
            arguments
                .printer
                .output
                .print_result(&state, |state| heading.clone() + &format_state(&state.report))?;
        }
    }
    let Reporter { input_count, rejection_count, max_gas, .. } = application.observer;
    eprintln!(
        "Folded {input_count} inputs, {rejection_count} rejected. The most gas for one input was {max_gas} of {}. \
         The memory has {memory_bytes} bytes.",
        limits.gas_per_input
    );
    if timer_count > 0 {
        eprintln!("{timer_count} timers are pending. Pass --advance DURATION to fire them.");
    }
    Ok(())
}
