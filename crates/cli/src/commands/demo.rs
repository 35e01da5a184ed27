//! `tailfold demo`: the main job on a temporary cluster, through a frozen owner.

use std::{cell::Cell, time::Duration};

use anyhow::{Context, ensure};
use serde::Serialize;
use tailfold_audit::{Auditor, Explanation, Output, Period, StatePoint, StateReport};
use tailfold_bench::{
    cluster::{CLIENT_TIMEOUT, ManagedCluster},
    load::{Progress, options::BenchOptions, report::BenchReport, run_load},
};
use tailfold_protocol::{InputOffset, Timestamp};
use tailfold_runtime::{Runtime, RuntimeConfig};

use crate::output::{OutputArguments, format_payload, write_stdout};

const OPTIONS: &str = "--guest json-ledger --workloads 1000 --rate 5000 --agents 3 --warmup 1s \
    --duration 10s --fault freeze-agent --disturb-after 2s --fault-duration 3s";
const MERCHANT: &str = "merchant-0";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct DemoReport {
    #[serde(flatten)]
    load: BenchReport,
    /// A time at which the merchant's owner was frozen.
    audit_time: String,
    audit_state: StateReport,
    audit_explanation: Explanation,
}

pub async fn run_command(Arguments { output }: Arguments) -> anyhow::Result<()> {
    // A closed stdout fails the final write, after the cluster has stopped.
    let print_step =
        |text: &str| drop((!output.json).then(|| write_stdout(format!("{text}\n").as_bytes())));
    let options = BenchOptions::parse_text(OPTIONS)?;
    let binary = std::env::current_exe().context("cannot locate the tailfold binary")?;
    print_step("1. Start 3 log nodes, 3 agents and a gateway, each in its own process.");
    let cluster = ManagedCluster::start(&binary, &options.cluster, Default::default()).await?;
    let report = cluster.supervise_nodes(run_demo(&options, &cluster, &print_step)).await?;
    drop(cluster);
    output.print_result(&report, format_results)?;
    ensure!(report.load.violations.count == 0, "the run had {}", report.load.violations);
    Ok(())
}

async fn run_demo(
    options: &BenchOptions,
    cluster: &ManagedCluster,
    print_step: &dyn Fn(&str),
) -> anyhow::Result<DemoReport> {
    print_step(&format!(
        "\n2. Append {} payments/s to the ledgers of {} merchants, and freeze the agent\n   \
         that owns the busiest one. It resumes unaware that it was replaced.\n",
        options.load.get_rate(),
        options.load.get_workload_count()
    ));
    let freeze_time = Cell::new(None);
    let show_progress = |progress: Progress<'_>| match progress {
        Progress::Phase(_) => {}
        Progress::Second { second, .. } => print_step(&format!(
            "   {:>2} s  {:>5} outputs/s   p99 {:>6.1} ms",
            second.time_s + 1,
            second.inputs_per_s,
            second.p99_ms
        )),
        Progress::Fault(step) => {
            freeze_time.set(freeze_time.get().or(Some(jiff::Timestamp::now())));
            print_step(&format!("         -> {step}"));
        }
    };
    let access = cluster.get_access();
    let load = run_load(&options.load, &access, Some(cluster), &show_progress).await?;

    let freeze_time = freeze_time.get().context("the owner was never frozen")?;
    let time = Timestamp(freeze_time.as_microsecond()).saturating_add(Duration::from_secs(1));
    let client = access.connect_client(1, CLIENT_TIMEOUT).await?;
    let auditor = Auditor::new(Runtime::new(RuntimeConfig::default())?);
    let app = options.load.guest.get_app_name();
    let audit_state =
        auditor.fetch_state(&client, app, MERCHANT, StatePoint::Time(time), b"").await?;
    let last_input = Period::from_input(InputOffset(audit_state.offset.0.saturating_sub(1)));
    let audit_explanation = auditor.explain_period(&client, app, MERCHANT, last_input, 1).await?;
    Ok(DemoReport { load, audit_time: time.to_string(), audit_state, audit_explanation })
}

fn format_results(report: &DemoReport) -> String {
    let DemoReport { load, audit_time, audit_state, audit_explanation } = report;
    let state = audit_state.state.as_ref().map_or("", |state| state.get());
    let mut lines = vec![
        "\n3. Compare every output with a native run of the same ledger.\n".to_owned(),
        format!(
            "   {} outputs of {} payments: {}",
            load.checked_output_count, load.input_count, load.violations
        ),
        format!(
            "   The longest that any merchant waited for an output: {:.0} ms",
            load.max_stall_ms
        ),
        format!(
            "\n4. Audit: what did the ledger of {MERCHANT} say at {audit_time},\n   while its owner was frozen, and why?\n"
        ),
        format!(
            "   state after {} inputs\n     {}",
            audit_state.offset,
            format_payload(state.as_bytes())
        ),
    ];
    for input in &audit_explanation.inputs {
        lines.push(format!(
            "   last input, at {}\n     {}",
            input.timestamp,
            format_payload(&input.data.0)
        ));
        lines.extend(input.outputs.iter().map(|output| match output {
            Output::Data(data) => format!("   its output\n     {}", format_payload(&data.0)),
            Output::Rejected { reason } => {
                format!("   rejected\n     {}", format_payload(reason.as_bytes()))
            }
        }));
    }
    lines.push("\nThe cluster is stopped and its files are deleted. For one that stays, run `tailfold dev`.".into());
    lines.join("\n")
}
