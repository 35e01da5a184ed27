//! `tailfold state`: replays a workload's latest or past state.

use tailfold_audit::{Auditor, StatePoint, StateReport};
use tailfold_runtime::{Runtime, RuntimeConfig};

use crate::{
    connection::ClusterArguments,
    output::{OutputArguments, escape_controls, print_note},
    progress::create_spinner,
    time::TimezoneArguments,
};

#[derive(clap::Args)]
#[command(
    after_help = "Example: tailfold state ledger 4711 --time '2026-12-03 10:31' --timezone Europe/Berlin"
)]
pub struct Arguments {
    app: String,
    key: String,
    /// The state after this many inputs, or `earliest` for the oldest one inside the audit horizon
    #[arg(long, value_name = "N", default_value = "latest", value_parser = parse_offset)]
    offset: StatePoint,
    /// The state after every input stamped at or before this time
    #[arg(long, conflicts_with = "offset")]
    time: Option<String>,
    #[command(flatten)]
    timezone: TimezoneArguments,
    /// The argument of the guest's `query`
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    argument: String,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

fn parse_offset(text: &str) -> Result<StatePoint, &'static str> {
    StatePoint::parse_offset(text).ok_or("expected a count of inputs, `earliest` or `latest`")
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { app, key, argument, .. } = &arguments;
    let point = match &arguments.time {
        Some(time) => StatePoint::Time(arguments.timezone.parse_time(time)?),
        None => arguments.offset,
    };
    let client = arguments.cluster.connect_client().await?;
    let spinner = create_spinner("Replaying");
    let auditor = Auditor::new(Runtime::new(RuntimeConfig::default())?);
    let report = auditor.fetch_state(&client, app, key, point, argument.as_bytes()).await?;
    drop(spinner);
    if report.offset.0 == 0 && report.time.is_some() {
        print_note(&format!(
            "workload {key:?} has no input at that time, so this is the initial state"
        ));
    }
    arguments.output.print_result(&report, format_state)
}

/// Returns a line for the timers that a state includes after its last input, and one for those that it lacks.
pub fn format_timer_counts(fired_count: u32, unfired_count: u64) -> String {
    let mut lines = String::new();
    if fired_count > 0 {
        lines += &format!("timers      includes {fired_count} that fired after that many inputs\n");
    }
    if unfired_count > 0 {
        lines += &format!(
            "timers      excludes {unfired_count} that were due by then and had not fired\n"
        );
    }
    lines
}

/// Prints the guest's JSON as it was emitted, because parsing it could round its numbers.
pub fn format_state(report: &StateReport) -> String {
    let state =
        report.state.as_ref().map_or("(the module does not export `query`)", |state| state.get());
    let time = report.time.map(|time| format!("time        {time}\n")).unwrap_or_default();
    let timers = format_timer_counts(report.fired_timer_count, report.unfired_timer_count);
    format!(
        "{time}offset      {}\n{timers}digest      {}\nchain hash  {}\ndeployment  {} (module {:.16})\nstate       {}",
        report.offset,
        report.digest,
        report.chain_hash,
        report.deployment,
        report.module_hash,
        escape_controls(state)
    )
}
