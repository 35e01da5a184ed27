//! `tailfold run`: folds a file of inputs through a module, with no cluster.

use std::{path::PathBuf, time::Duration};

use anyhow::Context;
use tailfold_audit::StateReport;
use tailfold_protocol::{
    DeploymentId, InputOffset,
    codec::decode_sequence,
    deployment::GuestLimits,
    records::{InputRecord, OutputRecord},
    step::StepOutput,
    text::parse_duration,
};
use tailfold_runtime::{Runtime, RuntimeConfig, Workload};

use super::state::format_state;
use crate::{
    module_arguments::{LimitArguments, read_module},
    output::escape_controls,
    progress::create_byte_bar,
    record_printer::{PrinterArguments, RecordPrinter},
    record_reader::{RecordFormat, RecordReader},
    time::TimezoneArguments,
};

const FLUSH_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
#[command(
    after_help = "Example: tailfold run examples/modules/ledger.wasm examples/ledger/inputs.jsonl --state"
)]
pub struct Arguments {
    /// A WebAssembly module in binary or text format
    module: PathBuf,
    /// The inputs of one workload [default: stdin]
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
    #[command(flatten)]
    timezone: TimezoneArguments,
    #[command(flatten)]
    printer: PrinterArguments,
    #[command(flatten)]
    limits: LimitArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut timestamp = arguments.timezone.parse_time(&arguments.start_time)?;
    let source = read_module(&arguments.module)?;
    let mut reader = RecordReader::open(arguments.file.as_deref(), arguments.format)?;
    let limits = arguments.limits.to_overrides().apply_to(GuestLimits::default());
    let program = Runtime::new(RuntimeConfig::default())?
        .load_source(&source, DeploymentId(1), limits)
        .with_context(|| format!("cannot load {}", arguments.module.display()))?;
    let mut workload = Workload::new(&program)?;

    let progress =
        RecordPrinter::is_redirected().then(|| create_byte_bar("Folding", reader.get_size_bytes()));
    let (mut printer, mut outputs) = (arguments.printer.create_printer(), Vec::new());
    let (mut rejection_count, mut max_gas, mut unflushed_bytes) = (0, 0, 0);
    let mut fold_records = || {
        while let Some((data, _)) = reader.read_record()? {
            let position = workload.get_position();
            let input = InputRecord { offset: position.next_input_offset, timestamp, data };
            outputs.clear();
            let outcome = workload.apply_input(&input, 0, &mut outputs)?;
            for (index, output) in (0..).zip(decode_sequence::<StepOutput<'_>>(&outputs)) {
                let (offset, input_offset) = (position.output_tail + index, input.offset);
                printer.write_output(&OutputRecord {
                    offset,
                    input_offset,
                    chain_check: None,
                    body: output?.body,
                });
            }
            if let Some(detail) = workload.get_fault_detail().filter(|_| arguments.details) {
                printer.flush_lines()?;
                eprintln!("input {}: {}", input.offset, escape_controls(detail));
            }
            timestamp = timestamp.saturating_add(arguments.interval);
            rejection_count += u64::from(outcome.is_rejected);
            max_gas = outcome.gas_used.max(max_gas);
            unflushed_bytes += outputs.len();
            if reader.is_buffer_empty() || unflushed_bytes >= FLUSH_BYTES {
                unflushed_bytes = 0;
                printer.flush_lines()?;
                progress.iter().for_each(|bar| bar.set_position(reader.get_position_bytes()));
            }
        }
        anyhow::Ok(())
    };
    let result = fold_records();
    drop(progress);
    result.and(printer.flush_lines())?;

    if arguments.state {
        arguments
            .printer
            .output
            .print_result(&StateReport::from_workload(&mut workload, b"")?, format_state)?;
    }
    let InputOffset(input_count) = workload.get_position().next_input_offset;
    eprintln!(
        "Folded {input_count} inputs, {rejection_count} rejected. The most gas for one input was {max_gas} of {}. \
         The memory has {} bytes.",
        limits.gas_per_input,
        workload.get_memory_bytes()
    );
    Ok(())
}
