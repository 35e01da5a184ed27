//! `tailfold rejections` and `tailfold redrive`: list faults, and append their inputs again.

use futures_util::TryStreamExt;
use tailfold_audit::Auditor;
use tailfold_client::{Fault, FaultSelection, RedriveSummary};
use tailfold_runtime::{Runtime, RuntimeConfig};

use crate::{
    connection::ClusterArguments,
    output::{OutputArguments, escape_controls, print_note, write_stdout},
};

#[derive(clap::Args)]
pub struct Arguments {
    app: String,
    /// The workload [default: all of the application]
    key: Option<String>,
    /// Scan whole output logs, which also finds closed faults and those from before release 0.2
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(clap::Args)]
pub struct RejectionArguments {
    /// Close the open faults for good, so that `redrive` and `status` ignore them
    #[arg(long)]
    dismiss: bool,
    #[command(flatten)]
    faults: Arguments,
}

impl Arguments {
    fn to_selection(&self) -> FaultSelection {
        FaultSelection { key: self.key.clone(), scans_history: self.all }
    }

    fn print_summary(&self, verb: &str, summary: RedriveSummary) -> anyhow::Result<()> {
        let RedriveSummary { workload_count, input_count, expired_count, waiting_count } = summary;
        if expired_count > 0 {
            print_note(&format!(
                "closed {expired_count} faults whose inputs are past the audit horizon"
            ));
        }
        if waiting_count > 0 && self.all {
            print_note(&format!(
                "{waiting_count} faults stay open. Those from a timer or a message that failed under \
                 release 0.2 wait until the upgrade is finished and the application has a new \
                 deployment. Those of later timers wait until the inputs that they precede are \
                 processed, which a pause prevents. Repeat this command afterward"
            ));
        } else if waiting_count > 0 {
            print_note(&format!(
                "{waiting_count} faults of timers stay open, because the inputs that they precede \
                 are not processed; end the workloads' pauses, and repeat this command"
            ));
        }
        self.output.print_result(&summary, |_| {
            format!("{verb} {input_count} inputs of {workload_count} workloads.")
        })
    }
}

pub async fn list_faults(
    RejectionArguments { dismiss, faults: arguments }: RejectionArguments,
) -> anyhow::Result<()> {
    let (client, selection) = (arguments.cluster.connect_client().await?, arguments.to_selection());
    if dismiss {
        return arguments.print_summary(
            "Dismissed",
            client.dismiss_faults(&arguments.app, &selection, None).await?,
        );
    }
    let mut batches =
        client.list_faults(client.find_application(&arguments.app).await?, &selection).await?;
    let mut fault_count = 0;
    while let Some(faults) = batches.try_next().await? {
        let mut text = String::new();
        for fault in &faults {
            text += &if arguments.output.json {
                serde_json::to_string(fault)?
            } else {
                format_fault(fault)
            };
            text.push('\n');
        }
        fault_count += faults.len();
        write_stdout(text.as_bytes())?;
    }
    if fault_count == 0 {
        print_note(
            "found no faults; a guest's rejection of a producer's input is only in its outputs",
        );
    }
    Ok(())
}

pub async fn redrive_faults(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.cluster.connect_client().await?;
    let auditor = Auditor::new(Runtime::new(RuntimeConfig::default())?);
    arguments.print_summary(
        "Redrove",
        auditor.redrive_faults(&client, &arguments.app, &arguments.to_selection(), None).await?,
    )
}

fn format_fault(Fault { key, input_offset, timer_id, reason, is_open, .. }: &Fault) -> String {
    let suffix = if *is_open { "" } else { " (closed)" };
    let timer = crate::record_printer::format_timer_prefix(*timer_id);
    format!(
        "{}, {timer}input {input_offset}{suffix}: {}",
        escape_controls(key),
        escape_controls(reason)
    )
}
