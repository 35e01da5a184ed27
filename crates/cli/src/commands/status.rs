//! `tailfold status`: reports the health of the cluster, of an application or of one workload.

use anyhow::ensure;
use indicatif::HumanBytes;
use tailfold_gateway::status::{
    AgentReport, ClusterReport, GatewayReport, NodeState, Problem, VersionReport, WorkloadReport,
    fetch_cluster_report, fetch_workload_report, format_list, list_workload_reports,
};
use tailfold_protocol::NodeId;

use super::top::{format_cpu_use, format_microseconds};
use crate::{
    connection::ClusterArguments,
    output::{OutputArguments, escape_controls, format_table},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// List this application's workloads instead of the cluster's health
    app: Option<String>,
    /// Describe this workload, and say why it is stalled if it is
    key: Option<String>,
    /// Exit with status 1 if there is a problem, such as any work that has waited for over 15 s
    #[arg(long)]
    check: bool,
    /// Let --check ignore the backup, and applications' backlogs, pauses and faults, as a rolling restart should
    #[arg(long, requires = "check", conflicts_with = "app")]
    nodes_only: bool,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.cluster.connect_client().await?;
    let output = arguments.output;
    let problem_count = match (&arguments.app, &arguments.key) {
        (None, _) => {
            let report = fetch_cluster_report(&client).await?;
            output.print_result(&report, format_cluster)?;
            if arguments.nodes_only && report.are_nodes_healthy { 0 } else { report.problems.len() }
        }
        (Some(app), None) => {
            let reports = list_workload_reports(&client, app).await?;
            output.print_result(&reports, |reports| format_workload_table(reports))?;
            reports.iter().map(|report| report.problems.len()).sum()
        }
        (Some(app), Some(key)) => {
            let report = fetch_workload_report(&client, app, key).await?;
            output.print_result(&report, format_workload)?;
            report.problems.len()
        }
    };
    ensure!(!arguments.check || problem_count == 0, "found {problem_count} problems");
    Ok(())
}

fn format_cluster(report: &ClusterReport) -> String {
    let totals = &report.totals;
    let applications: Vec<_> = (report.applications.iter())
        .map(|app| format!("{}{}", app.name, app.deleted_at.as_ref().map_or("", |_| " (deleted)")))
        .collect();
    let available_count = report.shards.iter().filter(|shard| shard.counts.is_some()).count();
    let mut text = format_problems(&report.problems, "The cluster is healthy.");
    text.extend(report.warnings.iter().map(|warning| format_problem("Warning", warning)));
    text.extend(report.throttles.iter().map(|throttle| format!("{}\n\n", throttle.description)));
    for app in &report.applications {
        let import = app.health.as_ref().and_then(|health| health.import.as_ref());
        let open_import = import.filter(|import| import.cutover_time.is_none());
        text.extend(open_import.map(|import| import.format_summary(&app.name) + "\n\n"));
    }
    let headroom = report.load.as_ref().and_then(|load| load.headroom.as_ref());
    let format_total = |text: String| match report.shards.len() - available_count {
        0 => text,
        _ if available_count == 0 => "unknown".into(),
        count => format!("unknown; {text} without the {count} unavailable shards"),
    };
    text += &format_fields([
        (
            "Applications",
            if applications.is_empty() {
                "none; run `tailfold deploy`".into()
            } else {
                applications.join(", ")
            },
        ),
        ("Shards", format!("{available_count} of {} available", report.shards.len())),
        ("Agents", format_agents(&report.agents)),
        ("Load", headroom.map_or("unknown".into(), format_cpu_use)),
        ("Gateways", format_gateways(&report.gateways)),
        ("Format", format_version(&report.format_version)),
        ("Backup", format_backup(report)),
        ("Workloads", format_total(totals.workload_count.to_string())),
        (
            "Inputs",
            format_total(format!(
                "{} saved, {} waiting, {} rejected",
                totals.input_count, totals.waiting_input_count, totals.rejection_count
            )),
        ),
        ("Outputs", format_total(totals.output_count.to_string())),
        ("Migrations", format_total(format!("{} failed", totals.failed_migration_count))),
    ]);
    let log_nodes = report.log_nodes.iter().map(|node| {
        let state = match node.state {
            NodeState::Up => "up",
            NodeState::Degraded => "degraded",
            NodeState::Draining => "draining",
            NodeState::Unreachable | NodeState::NoLease => "unreachable",
        };
        let disk = node
            .available_disk_bytes
            .map_or("-".into(), |bytes| indicatif::HumanBytes(bytes).to_string());
        let (replicas, leads) = (node.replica_count.to_string(), node.led_shard_count.to_string());
        [
            node.id.to_string(),
            state.into(),
            node.zone.clone(),
            node.address.clone(),
            replicas,
            leads,
            disk,
        ]
    });
    text += &format!(
        "\n{}",
        format_table(
            ["LOG NODE", "STATE", "ZONE", "ADDRESS", "REPLICAS", "LEADS", "FREE DISK"],
            log_nodes
        )
    );
    if !report.paused_workloads.is_empty() {
        text +=
            &format!("\nPaused workloads:\n{}", format_workload_table(&report.paused_workloads));
    }
    if !report.lagging_workloads.is_empty() {
        text +=
            &format!("\nLagging workloads:\n{}", format_workload_table(&report.lagging_workloads));
    }
    text
}

fn format_backup(report: &ClusterReport) -> String {
    let summary = match &report.backup {
        Some(backup) => super::backup::format_summary(backup),
        None if report.are_nodes_healthy => "none; see docs/backup.md".into(),
        None => "none, or unknown".into(),
    };
    if !report.needs_restore_source {
        return summary;
    }
    let inherited_bytes = report.backup.as_ref().map_or(0, |backup| backup.inherited_bytes);
    let remainder = match (report.remote_file_count, inherited_bytes) {
        (None | Some(0), 0) => "not every group has confirmed its copy".into(),
        (Some(file_count), 0) => format!("{file_count} files remain to be copied"),
        (_, size_bytes) => format!("up to {} remain to be copied", HumanBytes(size_bytes)),
    };
    format!("{summary}; keep the source of the restore: {remainder}")
}

fn format_version(report: &VersionReport) -> String {
    let VersionReport { active, latest, pending_nodes, .. } = report;
    match pending_nodes.as_slice() {
        [] if active >= latest => format!("version {active}"),
        [] => format!("version {active}; activating version {latest}"),
        nodes => format!(
            "version {active}; version {latest} waits for the upgrade of {}",
            format_list(nodes)
        ),
    }
}

fn format_agents(agents: &[AgentReport]) -> String {
    let unleased = agents.iter().filter(|agent| agent.leased_shard_count == 0);
    format_node_count(agents.len(), "hold a lease", unleased.map(|agent| agent.id))
}

fn format_gateways(gateways: &[GatewayReport]) -> String {
    let unavailable = gateways.iter().filter(|gateway| gateway.state != NodeState::Up);
    format_node_count(gateways.len(), "up", unavailable.map(|gateway| gateway.id))
}

fn format_node_count(
    node_count: usize,
    condition: &str,
    exceptions: impl Iterator<Item = NodeId>,
) -> String {
    let exceptions: Vec<_> = exceptions.collect();
    let summary = format!("{} of {node_count} {condition}", node_count - exceptions.len());
    match exceptions.is_empty() {
        true => summary,
        false => format!("{summary}; down or drained: {}", format_list(&exceptions)),
    }
}

fn format_workload_table(reports: &[WorkloadReport]) -> String {
    let rows = reports.iter().map(|report| {
        [
            report.app.clone(),
            report.key.clone() + report.deleted_at.as_ref().map_or("", |_| " (deleted)"),
            report.input_tail.to_string(),
            (report.input_tail - report.next_input_offset).to_string(),
            format!("{} ms", report.wait_ms),
            format!("{} ms", report.stall_ms),
            format_node(report.owner),
            report.problems.first().map(|problem| problem.cause.clone()).unwrap_or_default(),
        ]
    });
    format_table(["APP", "KEY", "INPUTS", "WAITING", "OLDEST", "STALL", "OWNER", "PROBLEM"], rows)
}

fn format_workload(report: &WorkloadReport) -> String {
    let waiting_count = report.input_tail - report.next_input_offset;
    let summary = match (report.input_tail, waiting_count) {
        (0, _) => "The workload has no inputs.".into(),
        (_, 0) => "The workload is up to date.".into(),
        _ => format!("The workload is {:.1} s behind.", report.wait_ms as f64 / 1000.0),
    };
    let replicas: Vec<_> = report.log_replicas.iter().map(NodeId::to_string).collect();
    let advice = report.cost.iter().flat_map(|cost| &cost.advice);
    let warnings: String = (advice.filter(|advice| !report.problems.contains(advice)))
        .map(|advice| format_problem("Warning", advice))
        .collect();
    let input_time = report.cost.as_ref().map_or("unknown".into(), |cost| {
        let [waiting, folding, committing] =
            [cost.waiting_us, cost.folding_us, cost.committing_us].map(format_microseconds);
        format!("{waiting} waiting, {folding} folding, {committing} committing")
    });
    format_problems(&report.problems, &summary)
        + &warnings
        + &format_retention(report)
        + &format_fields([
            (
                "Inputs",
                format!(
                    "{} saved, {} processed, {waiting_count} waiting",
                    report.input_tail, report.next_input_offset
                ),
            ),
            ("Outputs", report.output_tail.to_string()),
            ("Input time", input_time),
            ("Snapshot", format!("covers {} inputs", report.snapshot_offset)),
            ("Owner", format_node(report.owner)),
            ("Standby", format_node(report.standby)),
            (
                "Shard",
                format!(
                    "{}, led by {}, on {}",
                    report.shard,
                    format_node(report.log_leader),
                    replicas.join(", ")
                ),
            ),
        ])
}

fn format_retention(report: &WorkloadReport) -> String {
    let hold = report
        .held_from
        .iter()
        .map(|time| ("Legal hold", format!("keeps the history from {time}")));
    let deletion = report.deleted_at.iter().map(|time| ("Deleted", format!("at {time}")));
    deletion.chain(hold).map(|field| format_fields([field])).collect()
}

pub fn format_problems(problems: &[Problem], summary_without_problems: &str) -> String {
    if problems.is_empty() {
        return format!("{summary_without_problems}\n\n");
    }
    problems.iter().map(|problem| format_problem("Problem", problem)).collect()
}

pub(super) fn format_problem(label: &str, Problem { cause, action }: &Problem) -> String {
    format!("{label}: {}\nAction:  {}\n\n", escape_controls(cause), escape_controls(action))
}

pub(super) fn format_fields<const N: usize>(fields: [(&str, String); N]) -> String {
    fields.map(|(name, value)| format!("{name:14}{value}\n")).concat()
}

pub(super) fn format_node(node: Option<NodeId>) -> String {
    node.map_or("none".into(), |node| node.to_string())
}
