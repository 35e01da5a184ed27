//! The load report: the busiest agents, applications and workloads, and the headroom.

mod headroom;
mod workload;

use std::{collections::BTreeMap, time::Duration};

use serde::Serialize;
use tailfold_client::{Client, ClusterStatus};
use tailfold_protocol::{
    AppId, Error, NodeId, Role,
    cluster::ClusterMap,
    shard::usage::{AgentUsage, MAX_BUSY_WORKLOAD_COUNT, ShardLoad},
    version::FormatVersion,
};
use utoipa::ToSchema;

pub(crate) use self::workload::diagnose_cost;
pub use self::{
    headroom::{HeadroomReport, ZoneLossReport},
    workload::{BusyWorkloadReport, CostReport},
};
use crate::Problem;

/// What the agents have done in the last 5 to 10 s.
#[derive(Debug, Serialize, ToSchema)]
pub struct LoadReport {
    /// The shards that did not answer, and whose workloads are missing.
    pub missing_shard_count: usize,
    /// Of all applications. Null if no agent has reported.
    pub headroom: Option<HeadroomReport>,
    /// What follows from the load.
    pub advice: Vec<Problem>,
    /// The agents that report to a shard, the highest utilization first.
    pub agents: Vec<AgentLoadReport>,
    /// The most CPU time first.
    pub applications: Vec<ApplicationLoadReport>,
    /// Up to 20 workloads, the most CPU time first. A workload that uses less than about 0.1 ms in
    /// a quarter of a second is not measured by itself.
    pub workloads: Vec<BusyWorkloadReport>,
}

/// One agent's load, of all applications.
#[derive(Debug, Serialize, ToSchema)]
pub struct AgentLoadReport {
    #[schema(value_type = String)]
    pub id: NodeId,
    pub zone: String,
    pub is_draining: bool,
    /// The CPU time of the whole process.
    pub busy_cores: f64,
    /// The CPU time that it gets when it has work, which a quota or a busy host lowers.
    pub capacity_cores: f64,
    /// `busy_cores` divided by `capacity_cores`.
    pub utilization: f64,
    /// For how long its oldest input has waited for a fold.
    pub wait_ms: u64,
    pub memory_bytes: u64,
    pub memory_budget_bytes: u64,
}

/// One application's load on all agents.
#[derive(Debug, Default, Serialize, ToSchema)]
pub struct ApplicationLoadReport {
    pub name: String,
    pub inputs_per_s: f64,
    /// Of folds and live queries, without replays and migrations.
    pub cpu_cores: f64,
    /// Null without inputs.
    pub cpu_us_per_input: Option<f64>,
    /// The estimated size of the instances, with standbys.
    pub memory_bytes: u64,
}

fn compute_rate(count: u64, window: Duration) -> f64 {
    count as f64 / window.as_secs_f64().max(1e-3)
}

fn get_app_name(map: &ClusterMap, app: AppId) -> &str {
    map.applications.get(app.0 as usize).map_or("", |app| &app.name)
}

/// With `app_name`, lists only that application and its workloads.
pub async fn fetch_load_report(
    client: &Client,
    app_name: Option<&str>,
) -> Result<LoadReport, Error> {
    let app = match app_name {
        Some(name) => Some(client.find_application(name).await?),
        None => None,
    };
    let status = client.fetch_cluster_status().await;
    status.check_authorization()?;
    if status.shards.iter().all(Result::is_err) {
        return Err(Error::Unavailable("no shard answers; `tailfold status` says why".into()));
    }
    LoadReport::new(&status, app).ok_or_else(|| Error::VersionNotActive {
        feature: "the load report".into(),
        required: FormatVersion::V5,
        active: status.cluster_map.active_version,
    })
}

impl LoadReport {
    /// Returns `None` before format version 5, in which agents report their load.
    pub fn new(status: &ClusterStatus, app: Option<AppId>) -> Option<Self> {
        let map = &status.cluster_map;
        if map.active_version < FormatVersion::V5 {
            return None;
        }
        let shards: Vec<_> =
            status.shards.iter().flatten().filter_map(|shard| shard.load.as_deref()).collect();
        // An agent reports the same load to each of its shards, which have led for different times.
        let mut usages: Vec<_> = shards.iter().flat_map(|shard| &shard.agents).collect();
        usages.sort_by_key(|usage| usage.measured_time);
        let usages: BTreeMap<_, _> = usages.into_iter().map(|usage| (usage.node, usage)).collect();

        let mut agents: Vec<_> = (map.list_nodes(Role::Agent))
            .filter_map(|(id, info)| {
                let usage = usages.get(&id)?;
                Some(AgentLoadReport {
                    id,
                    zone: info.zone.clone(),
                    is_draining: info.is_draining,
                    busy_cores: f64::from(usage.busy_millicores) / 1e3,
                    capacity_cores: f64::from(usage.capacity_millicores) / 1e3,
                    utilization: f64::from(usage.busy_millicores)
                        / f64::from(usage.capacity_millicores.max(1)),
                    wait_ms: usage.oldest_input_age.as_millis() as u64,
                    memory_bytes: usage.memory_bytes,
                    memory_budget_bytes: usage.memory_budget_bytes,
                })
            })
            .collect();
        agents.sort_by(|left, right| right.utilization.total_cmp(&left.utilization));

        let mut applications = sum_applications(map, &shards, usages.into_values());
        let state_bytes = applications.values().map(|report| report.memory_bytes).sum();
        let headroom = HeadroomReport::new(&agents, state_bytes);
        let is_selected = |other: AppId| app.is_none_or(|app| app == other);
        applications.retain(|app, _| is_selected(*app));
        let mut applications: Vec<_> = applications.into_values().collect();
        applications.sort_by(|left, right| right.cpu_cores.total_cmp(&left.cpu_cores));

        let workloads = shards.iter().flat_map(|shard| &shard.workloads);
        let mut workloads: Vec<_> = (workloads.filter(|workload| is_selected(workload.app)))
            .map(|workload| BusyWorkloadReport::new(get_app_name(map, workload.app), workload))
            .collect();
        workloads.sort_by(|left, right| right.cost.cpu_cores.total_cmp(&left.cost.cpu_cores));
        workloads.truncate(MAX_BUSY_WORKLOAD_COUNT);

        let advice = workloads.iter().filter_map(|workload| workload.cost.advice.clone());
        let advice =
            advice.chain(headroom.iter().filter_map(HeadroomReport::diagnose_capacity)).collect();
        let missing_shard_count = status.shards.len() - shards.len();
        Some(Self { missing_shard_count, headroom, advice, agents, applications, workloads })
    }
}

fn sum_applications<'a>(
    map: &ClusterMap,
    shards: &[&ShardLoad],
    agents: impl Iterator<Item = &'a AgentUsage>,
) -> BTreeMap<AppId, ApplicationLoadReport> {
    let create_report =
        |name: &str| ApplicationLoadReport { name: name.to_owned(), ..Default::default() };
    let mut reports: BTreeMap<_, _> =
        (0..).map(AppId).zip(map.applications.iter().map(|app| create_report(&app.name))).collect();
    for shard in shards {
        for (app, work) in &shard.applications {
            let Some(report) = reports.get_mut(app) else { continue };
            report.inputs_per_s += compute_rate(work.input_count, shard.window);
            report.cpu_cores += compute_rate(work.cpu_ns, shard.window) / 1e9;
            report.cpu_us_per_input =
                (report.inputs_per_s > 0.0).then(|| report.cpu_cores * 1e6 / report.inputs_per_s);
        }
    }
    for (app, size_bytes) in agents.flat_map(|agent| &agent.application_memory_bytes) {
        reports.entry(*app).and_modify(|report| report.memory_bytes += size_bytes);
    }
    reports
}
