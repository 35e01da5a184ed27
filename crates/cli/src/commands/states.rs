//! `tailfold states`: replays the state of every workload at one time.

use anyhow::ensure;
use tailfold_audit::{Auditor, ScannedState, StateSelection};
use tailfold_runtime::{Runtime, RuntimeConfig};

use crate::{
    connection::ClusterArguments,
    output::{escape_controls, print_note, write_stdout},
    progress::create_count_bar,
    time::TimezoneArguments,
};

const WRITE_BYTES: usize = 64 << 10;

#[derive(clap::Args)]
#[command(
    after_help = "Example: tailfold states ledger --time '2026-12-31 23:59:59.999999' --timezone Europe/Berlin"
)]
pub struct Arguments {
    app: String,
    /// The states after every input stamped at or before this time
    #[arg(long)]
    time: String,
    #[command(flatten)]
    timezone: TimezoneArguments,
    /// Only the workloads whose key starts with this text
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    key_prefix: String,
    /// The argument of the guest's `query`
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    argument: String,
    /// Has no effect: the output is always JSON Lines
    #[arg(long, help_heading = "Output")]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let time = arguments.timezone.parse_time(&arguments.time)?;
    let (key_prefix, query_argument) = (&*arguments.key_prefix, arguments.argument.as_bytes());
    let client = arguments.cluster.connect_client().await?;
    let app = client.find_application(&arguments.app).await?;
    let auditor = Auditor::new(Runtime::new(RuntimeConfig::default())?);
    let mut scan = auditor
        .scan_states(&client, StateSelection { app, key_prefix, time, query_argument })
        .await?;
    let progress = create_count_bar("Replaying workloads", Some(0));
    if !progress.is_hidden() {
        progress.set_length(client.count_workloads(app, key_prefix).await?);
    }
    let (mut lines, mut state_count, mut failed_count) = (Vec::new(), 0u64, 0u64);
    while let Some(scanned) = scan.read_state().await? {
        progress.inc(1);
        match scanned {
            ScannedState::Found(state) => {
                serde_json::to_writer(&mut lines, &state)?;
                lines.push(b'\n');
                match state.report.unfired_timer_count {
                    0 => state_count += 1,
                    count => {
                        let message = format!(
                            "the state of workload {:?} lacks {count} timers that were due by then",
                            state.key
                        );
                        progress.suspend(|| print_note(&escape_controls(&message)));
                        failed_count += 1;
                    }
                }
            }
            ScannedState::NoInput => {}
            ScannedState::Failed { key, error } => {
                let message = format!("the state of workload {key:?} is missing: {error}");
                progress.suspend(|| print_note(&escape_controls(&message)));
                failed_count += 1;
            }
        }
        if lines.len() >= WRITE_BYTES {
            progress.suspend(|| write_stdout(&std::mem::take(&mut lines)))?;
        }
    }
    drop(progress);
    write_stdout(&lines)?;
    let scope = match key_prefix {
        "" => String::new(),
        _ => format!(" with key prefix {key_prefix:?}"),
    };
    ensure!(
        failed_count == 0,
        "the output is incomplete: the states of {failed_count} workloads are missing or lack due timers, \
         of the {} at {time}{scope}",
        state_count + failed_count
    );
    print_note(&match state_count {
        0 => format!("no workload{scope} has an input at or before {time}"),
        _ => format!("printed the states of {state_count} workloads{scope} at {time}"),
    });
    Ok(())
}
