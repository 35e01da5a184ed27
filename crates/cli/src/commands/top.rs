//! `tailfold top`: the busiest applications, agents and workloads, and the headroom.

use std::time::Duration;

use indicatif::HumanBytes;
use tailfold_gateway::status::{HeadroomReport, LoadReport, fetch_load_report};

use super::status::{format_fields, format_node, format_problem};
use crate::{
    connection::ClusterArguments,
    output::{OutputArguments, format_table},
};

/// `--json` has all agents and applications.
const MAX_ROW_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// List only this application and its workloads
    app: Option<String>,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.cluster.connect_client().await?;
    let report = fetch_load_report(&client, arguments.app.as_deref()).await?;
    arguments.output.print_result(&report, format_report)
}

pub(super) fn format_microseconds(time_us: u64) -> String {
    match time_us {
        ..1000 => format!("{time_us} µs"),
        1000..1_000_000 => format!("{:.1} ms", time_us as f64 / 1e3),
        _ => format!("{:.1} s", Duration::from_micros(time_us).as_secs_f64()),
    }
}

fn format_percent(fraction: f64) -> String {
    format!("{:.0}%", 100.0 * fraction)
}

pub(super) fn format_cpu_use(headroom: &HeadroomReport) -> String {
    let HeadroomReport { busy_cores, capacity_cores, utilization, spare_cores, .. } = headroom;
    format!(
        "{busy_cores:.1} of {capacity_cores:.1} cores busy ({}), {spare_cores:.1} to spare",
        format_percent(*utilization)
    )
}

fn format_headroom(headroom: &HeadroomReport) -> String {
    let zone_loss =
        headroom.zone_loss.as_ref().map_or("the agents are in one zone".into(), |loss| {
            format!(
                "{}: {} busy without {}, with {} of memory",
                if loss.is_tolerated { "tolerated" } else { "NOT tolerated" },
                format_percent(loss.utilization),
                loss.zone,
                HumanBytes(loss.memory_budget_bytes)
            )
        });
    let [state_size, budget] = [headroom.state_bytes, headroom.memory_budget_bytes].map(HumanBytes);
    format_fields([
        ("CPU", format_cpu_use(headroom)),
        ("Memory", format!("{state_size} of states in a budget of {budget}")),
        ("Zone loss", zone_loss),
    ])
}

/// Shows the first rows, and counts the others.
fn format_first_rows<const N: usize>(
    header: [&str; N],
    rows: impl ExactSizeIterator<Item = [String; N]>,
) -> String {
    let omitted_count = rows.len().saturating_sub(MAX_ROW_COUNT);
    let table = format_table(header, rows.take(MAX_ROW_COUNT));
    match omitted_count {
        0 => format!("\n{table}"),
        _ => format!("\n{table}and {omitted_count} more\n"),
    }
}

fn format_report(report: &LoadReport) -> String {
    let mut text: String =
        report.advice.iter().map(|advice| format_problem("Warning", advice)).collect();
    if report.missing_shard_count > 0 {
        text += &format!(
            "The workloads of {} shards are missing; see `tailfold status`.\n\n",
            report.missing_shard_count
        );
    }
    text +=
        &report.headroom.as_ref().map_or("No agent reports its load.\n".into(), format_headroom);
    let applications = report.applications.iter().map(|app| {
        [
            app.name.clone(),
            format!("{:.0}", app.inputs_per_s),
            format!("{:.2}", app.cpu_cores),
            app.cpu_us_per_input
                .map_or("-".into(), |time_us| format_microseconds(time_us.round() as u64)),
            HumanBytes(app.memory_bytes).to_string(),
        ]
    });
    text += &format_first_rows(["APP", "INPUTS/S", "CORES", "PER INPUT", "MEMORY"], applications);
    let agents = report.agents.iter().map(|agent| {
        [
            agent.id.to_string(),
            agent.zone.clone(),
            format_percent(agent.utilization),
            format!("{:.2} of {:.2}", agent.busy_cores, agent.capacity_cores),
            format!("{} ms", agent.wait_ms),
            format!(
                "{} of {}",
                HumanBytes(agent.memory_bytes),
                HumanBytes(agent.memory_budget_bytes)
            ),
        ]
    });
    text +=
        &format_first_rows(["AGENT", "ZONE", "BUSY", "CORES", "OLDEST INPUT", "MEMORY"], agents);
    let workloads = report.workloads.iter().take(MAX_ROW_COUNT).map(|workload| {
        let cost = &workload.cost;
        [
            workload.app.clone(),
            workload.key.clone(),
            format_node(workload.owner),
            format!("{:.0}", cost.inputs_per_s),
            format!("{:.2}", cost.cpu_cores),
            format_microseconds(cost.waiting_us),
            format_microseconds(cost.folding_us),
            format_microseconds(cost.committing_us),
            cost.memory_bytes.map_or("-".into(), |size_bytes| HumanBytes(size_bytes).to_string()),
        ]
    });
    let header =
        ["APP", "KEY", "OWNER", "INPUTS/S", "CORES", "WAITING", "FOLDING", "COMMITTING", "MEMORY"];
    text + &format_first_rows(header, workloads)
}
