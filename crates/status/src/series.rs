//! The cluster report as Prometheus series.
//!
//! The counters come from replicated state, so they survive restarts and leader changes. A shard
//! that does not answer has only `tailfold_shard_up`. No label is a workload key.

use std::fmt::{Display, Write};

use tailfold_protocol::{NodeId, wait::WaitKind};

use super::{
    AgentLoadReport, ApplicationHealth, ApplicationLoadReport, ClusterReport, Counts, LoadReport,
    NodeState, ShardReport, ThrottleReport,
};

type GetValue = fn(&ShardReport, &Counts) -> f64;

/// The name, the help text and the value of each per-shard family. A `_total` is a counter.
const SHARD_FAMILIES: [(&str, &str, GetValue); 12] = [
    ("inputs_total", "Saved inputs.", |_, counts| counts.input_count as f64),
    ("outputs_total", "Committed outputs.", |_, counts| counts.output_count as f64),
    ("rejections_total", "Rejected inputs.", |_, counts| counts.rejection_count as f64),
    ("refused_steps_total", "Steps whose condition failed.", |_, counts| {
        counts.refused_step_count as f64
    }),
    ("divergences_total", "Steps with another chain hash.", |_, counts| {
        counts.divergence_count as f64
    }),
    ("failed_migrations_total", "Failed state migrations.", |_, counts| {
        counts.failed_migration_count as f64
    }),
    ("workloads", "Workloads.", |_, counts| counts.workload_count as f64),
    ("waiting_inputs", "Saved inputs not yet processed.", |_, counts| {
        counts.waiting_input_count as f64
    }),
    ("agents", "Agents that hold a lease.", |shard, _| shard.agent_count as f64),
    ("stall_seconds", "The longest current stall of a workload.", |shard, _| {
        shard.max_stall_ms as f64 / 1000.0
    }),
    ("snapshot_lag_inputs", "The most inputs after a latest snapshot.", |shard, _| {
        shard.max_snapshot_lag as f64
    }),
    ("snapshot_age_seconds", "The age of the oldest outdated snapshot.", |shard, _| {
        shard.oldest_snapshot_age_ms as f64 / 1000.0
    }),
];

type GetCount = fn(&ApplicationHealth) -> u64;

const APPLICATION_FAMILIES: [(&str, &str, GetCount); 10] = [
    ("paused", "Whether an operator paused the application.", |app| app.is_paused.into()),
    ("paused_workloads", "Paused workloads.", |app| app.paused_workload_count),
    ("paused_inputs", "Inputs that wait in paused workloads.", |app| app.paused_input_count),
    ("rejections_total", "Inputs that a guest rejected deliberately.", |app| app.rejection_count),
    ("open_faults", "Faults neither redriven nor dismissed.", |app| app.open_fault_count),
    ("pending_timers", "Timers that have not fired.", |app| app.pending_timer_count),
    ("pending_messages", "Sent messages without a receipt.", |app| app.pending_message_count),
    ("undelivered_messages", "Sent messages that are refused or overdue.", |app| {
        app.undelivered_messages.iter().map(|message| message.waiting_count).sum()
    }),
    ("redriven_inputs_total", "Inputs appended again.", |app| app.redriven_input_count),
    ("unmigrated_workloads", "Workloads whose migration failed.", |app| {
        app.unmigrated_workload_count
    }),
];

#[derive(Default)]
struct Exposition {
    text: String,
    family: String,
}

impl Exposition {
    fn start_family(&mut self, name: &str, kind: &str, help: &str) {
        self.family = format!("tailfold_{name}");
        let _ = writeln!(self.text, "# HELP {0} {help}\n# TYPE {0} {kind}", self.family);
    }

    fn write_sample(&mut self, suffix: &str, labels: impl Display, value: impl Display) {
        let _ = writeln!(self.text, "{}{suffix}{{{labels}}} {value}", self.family);
    }
}

pub fn render_cluster_metrics(report: &ClusterReport) -> String {
    let mut exposition = Exposition::default();
    let shards: Vec<_> =
        report.shards.iter().map(|shard| (format!("shard=\"{}\"", shard.id), shard)).collect();
    exposition.start_family("shard_up", "gauge", "Whether the shard's leader answers.");
    for (labels, shard) in &shards {
        exposition.write_sample("", labels, u8::from(shard.counts.is_some()));
    }
    for (name, help, get_value) in SHARD_FAMILIES {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        exposition.start_family(&format!("shard_{name}"), kind, help);
        for (labels, shard) in &shards {
            if let Some(counts) = &shard.counts {
                exposition.write_sample("", labels, get_value(shard, counts));
            }
        }
    }
    exposition.start_family(
        "shard_latency_seconds",
        "histogram",
        "From an input's timestamp to the commit of its outputs.",
    );
    for (labels, shard) in shards.iter().filter(|(_, shard)| shard.counts.is_some()) {
        write_latency(&mut exposition, labels, &shard.latency_counts, &report.latency_bounds_ms);
    }
    write_applications(&mut exposition, report);
    report.load.iter().for_each(|load| write_load(&mut exposition, load));
    exposition.start_family("restore_paused", "gauge", "Whether the restored cluster is paused.");
    exposition.write_sample("", "", u8::from(report.has_restore_pause));
    exposition.start_family("agent_up", "gauge", "Whether the agent holds a lease or is drained.");
    report.agents.iter().for_each(|node| write_liveness(&mut exposition, node.id, node.state));
    exposition.start_family("gateway_up", "gauge", "Whether the gateway answers or is drained.");
    report.gateways.iter().for_each(|node| write_liveness(&mut exposition, node.id, node.state));
    exposition.start_family("log_node_up", "gauge", "Whether the log node answers.");
    report.log_nodes.iter().for_each(|node| write_liveness(&mut exposition, node.id, node.state));
    exposition.start_family(
        "node_degraded",
        "gauge",
        "Whether the node is far slower than its peers.",
    );
    let states = (report.log_nodes.iter().map(|node| (node.id, node.state)))
        .chain(report.agents.iter().map(|node| (node.id, node.state)))
        .chain(report.gateways.iter().map(|node| (node.id, node.state)));
    for (node, state) in states {
        let is_degraded = state == NodeState::Degraded;
        exposition.write_sample("", format_args!("node=\"{node}\""), u8::from(is_degraded));
    }
    exposition.start_family(
        "log_node_disk_available_bytes",
        "gauge",
        "The free space of the data directory.",
    );
    for node in &report.log_nodes {
        if let Some(bytes) = node.available_disk_bytes {
            exposition.write_sample("", format_args!("node=\"{}\"", node.id), bytes);
        }
    }
    exposition.start_family("throttled_nodes", "gauge", "Nodes that delay or refuse the work.");
    if report.throttles.is_empty() {
        exposition.write_sample("", "", 0);
    }
    for ThrottleReport { resource, app, token, nodes, .. } in &report.throttles {
        let [app, token] = [app, token].map(|name| name.as_deref().unwrap_or_default());
        let resource = serde_json::json!(resource);
        let labels = format!("resource={resource},app={app:?},token={token:?}");
        exposition.write_sample("", labels, nodes.len());
    }
    exposition.text
}

/// Omits the counters while a shard does not answer, because a partial sum would look like a reset.
/// An application's name has no character that a label must escape.
fn write_applications(exposition: &mut Exposition, report: &ClusterReport) {
    let is_complete = report.shards.iter().all(|shard| shard.counts.is_some());
    let list_applications = |is_counter: bool| {
        let applications = report.applications.iter().filter(move |_| is_complete || !is_counter);
        applications.filter_map(|app| Some((format!("app=\"{}\"", app.name), app.health.as_ref()?)))
    };
    for (name, help, get_count) in APPLICATION_FAMILIES {
        let is_counter = name.ends_with("_total");
        exposition.start_family(
            &format!("app_{name}"),
            if is_counter { "counter" } else { "gauge" },
            help,
        );
        for (labels, health) in list_applications(is_counter) {
            exposition.write_sample("", labels, get_count(health));
        }
    }
    exposition.start_family("app_wait_seconds", "gauge", "The longest current wait of the kind.");
    for app in &report.applications {
        for kind in WaitKind::ALL {
            let waits =
                report.waits.iter().filter(|wait| wait.app == app.name && wait.kind == kind);
            let wait_ms = waits.map(|wait| wait.wait_ms).max().unwrap_or(0);
            let labels = format!("app=\"{}\",kind=\"{}\"", app.name, kind.as_str());
            exposition.write_sample("", labels, wait_ms as f64 / 1000.0);
        }
    }
    exposition.start_family("app_faults_total", "counter", "Inputs that a fault rejected.");
    for (labels, health) in list_applications(true) {
        for (kind, count) in &health.fault_counts {
            exposition.write_sample("", format_args!("{labels},kind=\"{kind}\""), count);
        }
    }
}

fn write_load(exposition: &mut Exposition, load: &LoadReport) {
    type Family<Report> = (&'static str, &'static str, fn(&Report) -> f64);
    const AGENT_FAMILIES: [Family<AgentLoadReport>; 3] = [
        ("agent_busy_cores", "The agent's recent CPU time.", |agent| agent.busy_cores),
        ("agent_capacity_cores", "The CPU time that the agent gets.", |agent| agent.capacity_cores),
        ("agent_wait_seconds", "The age of its oldest input.", |agent| agent.wait_ms as f64 / 1e3),
    ];
    const APP_FAMILIES: [Family<ApplicationLoadReport>; 2] = [
        ("app_cpu_cores", "The recent CPU time of folds and queries.", |app| app.cpu_cores),
        ("app_memory_bytes", "The estimated size of the instances.", |app| app.memory_bytes as f64),
    ];
    for (name, help, get_value) in AGENT_FAMILIES {
        exposition.start_family(name, "gauge", help);
        for agent in &load.agents {
            exposition.write_sample("", format_args!("node=\"{}\"", agent.id), get_value(agent));
        }
    }
    for (name, help, get_value) in APP_FAMILIES {
        exposition.start_family(name, "gauge", help);
        for app in &load.applications {
            exposition.write_sample("", format_args!("app=\"{}\"", app.name), get_value(app));
        }
    }
    if let Some(loss) = load.headroom.as_ref().and_then(|headroom| headroom.zone_loss.as_ref()) {
        let help = "The agents' utilization without their largest zone.";
        exposition.start_family("zone_loss_utilization", "gauge", help);
        exposition.write_sample("", "", loss.utilization);
    }
}

fn write_liveness(exposition: &mut Exposition, node: NodeId, state: NodeState) {
    let is_up = matches!(state, NodeState::Up | NodeState::Draining | NodeState::Degraded);
    exposition.write_sample("", format_args!("node=\"{node}\""), u8::from(is_up));
}

/// Writes every second bucket, so bounds double. The last input bucket has no upper bound. The
/// shards keep no sum, so there is no `_sum` series.
fn write_latency(exposition: &mut Exposition, labels: &str, counts: &[u64], bounds_ms: &[f64]) {
    let mut total_count = 0;
    for (index, (count, bound_ms)) in counts.iter().zip(bounds_ms).enumerate() {
        total_count += count;
        if index % 2 == 0 {
            exposition.write_sample(
                "_bucket",
                format_args!("{labels},le=\"{:.4}\"", bound_ms / 1000.0),
                total_count,
            );
        }
    }
    exposition.write_sample("_bucket", format_args!("{labels},le=\"+Inf\""), total_count);
    exposition.write_sample("_count", labels, total_count);
}
