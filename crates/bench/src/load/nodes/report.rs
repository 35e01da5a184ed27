//! The part of the report that shows where the nodes' time went.

use std::{collections::BTreeMap, fmt, ops::Range};

use serde::Serialize;
use tailfold_protocol::{NodeId, Role};

use super::history::{CoreTime, Counter, History};

#[derive(Debug, Serialize)]
pub struct ResourceReport {
    /// Includes replays and the folds of standbys.
    pub folds_per_input: Option<f64>,
    /// The role `client` is the process of this load.
    pub by_role: BTreeMap<Role, NodeUsage>,
    pub by_node: BTreeMap<NodeId, NodeUsage>,
}

/// The usage of a node, or the sum over a role's nodes. The four shares divide the time of the
/// cores that each node may run on. Bytes are `None` if no node reports them.
#[derive(Debug, Serialize)]
pub struct NodeUsage {
    pub node_count: usize,
    pub busy_cores: f64,
    pub busy_share: f64,
    /// Other processes, and interrupts.
    pub other_share: f64,
    /// Taken by the hypervisor, or spent stopped by the benchmark.
    pub withheld_share: f64,
    pub idle_share: f64,
    /// The busy fraction of the time that was not withheld.
    pub utilization: f64,
    pub cpu_us_per_input: f64,
    pub sent_bytes_per_input: Option<f64>,
    /// To the WAL and to segments.
    pub written_bytes_per_input: Option<f64>,
    pub wal_syncs_per_s: Option<f64>,
    pub mean_wal_sync_ms: Option<f64>,
}

impl ResourceReport {
    /// `input_count` is the number of inputs that the whole cluster processed in `interval_us`.
    pub fn new(history: &History, interval_us: &Range<u64>, input_count: f64) -> Self {
        let duration_s = (interval_us.end - interval_us.start) as f64 / 1e6;
        let input_count = input_count.max(1.0);
        let summarize_nodes = |nodes: &[NodeId]| {
            let sum_increase = |counter| history.sum_increase(nodes, counter, interval_us);
            let time = history.sum_core_time(nodes, interval_us);
            let CoreTime { busy_s, other_s, withheld_s, idle_s } = time;
            let total_s = (busy_s + other_s + withheld_s + idle_s).max(f64::MIN_POSITIVE);
            let sync_count = sum_increase(Counter::Syncs);
            NodeUsage {
                node_count: nodes.len(),
                busy_cores: busy_s / duration_s,
                busy_share: busy_s / total_s,
                other_share: other_s / total_s,
                withheld_share: withheld_s / total_s,
                idle_share: idle_s / total_s,
                utilization: time.compute_utilization().unwrap_or(0.0),
                cpu_us_per_input: busy_s * 1e6 / input_count,
                sent_bytes_per_input: sum_increase(Counter::SentBytes).map(|sum| sum / input_count),
                written_bytes_per_input: sum_increase(Counter::WrittenBytes)
                    .map(|sum| sum / input_count),
                wal_syncs_per_s: sync_count.map(|count| count / duration_s),
                mean_wal_sync_ms: (sum_increase(Counter::SyncS).zip(sync_count))
                    .map(|(sync_s, count)| sync_s * 1e3 / count.max(1.0)),
            }
        };
        let (mut by_role, mut by_node) = (BTreeMap::new(), BTreeMap::new());
        for role in [Role::Log, Role::Agent, Role::Client] {
            let nodes = history.list_nodes(role);
            by_role.extend((!nodes.is_empty()).then(|| (role, summarize_nodes(&nodes))));
            by_node.extend(nodes.iter().map(|node| (*node, summarize_nodes(&[*node]))));
        }
        let fold_count =
            history.sum_increase(&history.list_nodes(Role::Agent), Counter::Folds, interval_us);
        Self { folds_per_input: fold_count.map(|count| count / input_count), by_role, by_node }
    }

    /// Returns the name and the text of each row.
    pub fn list_rows(&self) -> Vec<(String, String)> {
        let mut rows = Vec::new();
        for (role, usage) in &self.by_role {
            rows.push((format!("{} time", role.as_str()), usage.to_string()));
        }
        let agents = self.by_node.iter().filter(|(node, _)| node.role == Role::Agent);
        let mut agents: Vec<_> =
            agents.map(|(node, usage)| (100.0 * usage.utilization, node)).collect();
        agents.sort_by(|left, right| left.0.total_cmp(&right.0));
        if let (Some(all), Some((max_percent, busiest))) =
            (self.by_role.get(&Role::Agent), agents.last())
        {
            let (mean_percent, min_percent) = (100.0 * all.utilization, agents[0].0);
            let median_percent = agents[agents.len() / 2].0;
            rows.push((
                "utilization".into(),
                format!(
                    "{mean_percent:.1}%; by agent min {min_percent:.0}%, median {median_percent:.0}%, max {max_percent:.0}% ({busiest})"
                ),
            ));
        }
        rows.extend(
            self.folds_per_input.map(|count| ("folds".into(), format!("{count:.3} per input"))),
        );
        rows
    }
}

impl fmt::Display for NodeUsage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [busy, other, withheld, idle] =
            [self.busy_share, self.other_share, self.withheld_share, self.idle_share]
                .map(|share| 100.0 * share);
        write!(
            formatter,
            "{busy:.0}% busy ({:.2} cores), {other:.0}% other processes, {withheld:.0}% withheld, {idle:.0}% idle; per input {:.0} µs",
            self.busy_cores, self.cpu_us_per_input
        )?;
        if let Some(size_bytes) = self.sent_bytes_per_input {
            write!(formatter, ", {size_bytes:.0} bytes sent")?;
        }
        if let Some(size_bytes) = self.written_bytes_per_input {
            write!(formatter, ", {size_bytes:.0} bytes written")?;
        }
        if let Some((rate, mean_ms)) = self.wal_syncs_per_s.zip(self.mean_wal_sync_ms) {
            write!(formatter, "; {rate:.0} syncs/s of {mean_ms:.2} ms")?;
        }
        Ok(())
    }
}
