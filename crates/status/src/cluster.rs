//! The cluster report, assembled from the answers of every shard leader and log node.

use std::{cmp::Reverse, collections::BTreeMap};

use serde::Serialize;
use tailfold_client::ClusterStatus;
use tailfold_protocol::{
    GroupId, NodeId, Role,
    cluster::NodeInfo,
    shard::{LATENCY_BUCKET_COUNT, ShardStatus, get_latency_bucket_bound},
};
use utoipa::ToSchema;

use super::{
    ApplicationReport, BackupReport, GatewayReport, LoadReport, Observations, Problem,
    VersionReport, WorkloadReport,
    applications::{
        describe_applications, diagnose_application, diagnose_old_rules, diagnose_restore_pause,
    },
    backup::{count_remote_files, diagnose_absence, diagnose_unknown_age},
    degradation::{diagnose_degradation, find_degradations},
    diagnosis::{
        diagnose_agents, diagnose_cluster, diagnose_gateway, diagnose_starting_agents,
        list_replicas,
    },
    throttles::{ThrottleReport, describe_throttles},
    waits::{WaitReport, describe_waits, list_wait_problems},
};

const MAX_LAGGING_WORKLOAD_COUNT: usize = 10;

/// The health of a cluster, its nodes and its shards.
#[derive(Debug, Serialize, ToSchema)]
pub struct ClusterReport {
    /// When the report was requested, by the reporter's clock.
    pub time: String,
    pub is_healthy: bool,
    /// Whether there is no problem apart from the backup's, and applications' backlogs, pauses,
    /// faults and failed migrations.
    pub are_nodes_healthy: bool,
    pub problems: Vec<Problem>,
    /// Risks that stop no work, and do not make the cluster unhealthy.
    pub warnings: Vec<Problem>,
    /// Each application's longest waits. One above 15 s is a problem.
    pub waits: Vec<WaitReport>,
    /// Throttling protects other work, and does not make the cluster unhealthy.
    pub throttles: Vec<ThrottleReport>,
    pub format_version: VersionReport,
    /// Null without an archive, before format version 2, and while a group has no leader.
    pub backup: Option<BackupReport>,
    /// Whether the cluster was restored, and `tailfold resume --all` has not ended its pause.
    pub has_restore_pause: bool,
    /// Whether the cluster was restored, and some group has not confirmed that its replicas and its
    /// backup hold everything from the source.
    pub needs_restore_source: bool,
    /// After a restore, the files that replicas have not yet copied to their disks. Null if that is
    /// unknown, because a group has no leader.
    pub remote_file_count: Option<u64>,
    /// Sums over the shards that answered.
    pub totals: Counts,
    /// Null before format version 5.
    pub load: Option<LoadReport>,
    pub applications: Vec<ApplicationReport>,
    pub log_nodes: Vec<LogNodeReport>,
    pub agents: Vec<AgentReport>,
    pub gateways: Vec<GatewayReport>,
    pub shards: Vec<ShardReport>,
    /// Up to ten workloads with waiting inputs, longest wait first.
    pub lagging_workloads: Vec<WorkloadReport>,
    /// Up to ten paused workloads.
    pub paused_workloads: Vec<WorkloadReport>,
    /// The upper bound of each of a shard's `latency_counts`.
    pub latency_bounds_ms: Vec<f64>,
}

/// The counters of one shard, or their sums.
#[derive(Clone, Copy, Debug, Default, Serialize, ToSchema)]
pub struct Counts {
    pub workload_count: u64,
    pub input_count: u64,
    pub waiting_input_count: u64,
    pub output_count: u64,
    pub rejection_count: u64,
    pub refused_step_count: u64,
    pub divergence_count: u64,
    pub failed_migration_count: u64,
}

impl Counts {
    fn add_shard(mut self, shard: &ShardStatus) -> Self {
        self.workload_count += shard.workload_count;
        self.input_count += shard.input_count;
        self.waiting_input_count += shard.input_count - shard.processed_input_count;
        self.output_count += shard.output_count;
        self.rejection_count += shard.rejection_count;
        self.refused_step_count += shard.refused_step_count;
        self.divergence_count += shard.divergence_count;
        self.failed_migration_count += shard.failed_migration_count;
        self
    }
}

/// Whether a node serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Up,
    Draining,
    /// A node that answers far more slowly than its peers.
    Degraded,
    /// A log node or gateway that does not answer.
    Unreachable,
    /// An agent that serves no shard: it is down, or the leaders of its shards cannot reach it.
    NoLease,
}

/// One log node.
#[derive(Debug, Serialize, ToSchema)]
pub struct LogNodeReport {
    #[schema(value_type = String)]
    pub id: NodeId,
    pub state: NodeState,
    pub zone: String,
    pub address: String,
    /// The number of shards placed on the node.
    pub replica_count: usize,
    pub led_shard_count: usize,
    pub available_disk_bytes: Option<u64>,
}

/// One agent, as the shard leaders see it.
#[derive(Debug, Serialize, ToSchema)]
pub struct AgentReport {
    #[schema(value_type = String)]
    pub id: NodeId,
    pub state: NodeState,
    pub zone: String,
    pub address: String,
    pub leased_shard_count: usize,
}

/// One shard, as its leader reports it.
#[derive(Debug, Default, Serialize, ToSchema)]
pub struct ShardReport {
    pub id: u32,
    #[schema(value_type = Option<String>)]
    pub leader: Option<NodeId>,
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<NodeId>,
    /// Why the shard did not answer. If it is set, `counts` is null.
    pub error: Option<String>,
    pub counts: Option<Counts>,
    pub agent_count: usize,
    /// The longest time for which a workload has had waiting inputs and no progress.
    pub max_stall_ms: u64,
    /// The most processed inputs after any workload's latest snapshot.
    pub max_snapshot_lag: u64,
    pub oldest_snapshot_age_ms: u64,
    /// Inputs by the time from their timestamp to the commit of their outputs, under this leader.
    pub latency_counts: Vec<u64>,
}

impl ClusterReport {
    pub fn new(observations: Observations) -> Self {
        let Observations { time, status, mut gateways, backup, paused_workloads } = observations;
        let map = &status.cluster_map;
        let answered_shards = || status.shards.iter().flatten();
        let shards: Vec<_> =
            map.list_shards().map(|shard| describe_shard(&status, shard)).collect();
        let mut log_nodes: Vec<_> = map
            .list_nodes(Role::Log)
            .map(|(id, info)| describe_log_node(&status, &shards, id, info))
            .collect();
        let mut lagging_workloads: Vec<_> = answered_shards()
            .flat_map(|shard| &shard.lagging_workloads)
            .map(|info| WorkloadReport::from_info(map, info))
            .collect();
        lagging_workloads.sort_by_key(|workload| Reverse(workload.wait_ms));
        lagging_workloads.truncate(MAX_LAGGING_WORKLOAD_COUNT);
        let totals = answered_shards().fold(Counts::default(), Counts::add_shard);
        let mut agents = describe_agents(&status);
        let mut problems = diagnose_cluster(&status, time);
        problems.extend(diagnose_agents(&status, &agents));
        problems.extend(diagnose_starting_agents(&status));
        problems.extend(gateways.iter().filter_map(diagnose_gateway));
        problems.extend(crate::gateways::diagnose_unready_gateways(&status, &mut gateways));
        let applications = describe_applications(&status);
        let paused_workloads =
            paused_workloads.iter().map(|info| WorkloadReport::from_info(map, info)).collect();
        let degradations = find_degradations(&status, &gateways);
        problems.extend(degradations.values().map(diagnose_degradation));
        (log_nodes.iter_mut().map(|node| (node.id, &mut node.state)))
            .chain(agents.iter_mut().map(|node| (node.id, &mut node.state)))
            .chain(gateways.iter_mut().map(|node| (node.id, &mut node.state)))
            .filter(|(id, state)| **state == NodeState::Up && degradations.contains_key(id))
            .for_each(|(_, state)| *state = NodeState::Degraded);
        let format_version = VersionReport::new(&status);
        problems.extend(format_version.diagnose_refusals());
        let waits = describe_waits(&status);
        problems.extend(list_wait_problems(&waits, &applications, true));
        let are_nodes_healthy = problems.is_empty();
        let restore_pause = diagnose_restore_pause(&status);
        let has_restore_pause = restore_pause.is_some();
        problems.extend(restore_pause);
        problems.extend(crate::backup::diagnose_source(&status));
        problems.extend(list_wait_problems(&waits, &applications, false));
        let mut warnings = Vec::from_iter(matches!(backup, Ok(None)).then(diagnose_absence));
        warnings.extend(applications.iter().filter_map(diagnose_old_rules));
        if status.shards.iter().all(Result::is_ok) {
            problems.extend(backup.as_ref().err().map(diagnose_unknown_age));
        }
        let needs_restore_source = crate::backup::needs_restore_source(&status, &backup);
        let backup = backup.ok().flatten().map(BackupReport::from);
        problems.extend(backup.iter().flat_map(BackupReport::diagnose_problems));
        problems.extend(applications.iter().flat_map(diagnose_application));
        problems.extend(super::message_losses::diagnose_message_losses(&status));
        warnings.extend(super::kafka::diagnose_producers(&status));
        warnings.extend(crate::legal_holds::diagnose_unconfirmed_holds(map));
        let load = LoadReport::new(&status, None);
        let advice = load.iter().flat_map(|load| &load.advice);
        warnings.extend(advice.filter(|advice| !problems.contains(advice)).cloned());
        let compute_bound_ms = |index| get_latency_bucket_bound(index).as_micros() as f64 / 1000.0;
        Self {
            time: time.to_string(),
            is_healthy: problems.is_empty(),
            are_nodes_healthy,
            problems,
            warnings,
            waits,
            format_version,
            backup,
            has_restore_pause,
            needs_restore_source,
            remote_file_count: count_remote_files(&status),
            throttles: describe_throttles(
                map,
                answered_shards().flat_map(|shard| &shard.throttles),
            ),
            totals,
            load,
            applications,
            paused_workloads,
            log_nodes,
            agents,
            gateways,
            shards,
            lagging_workloads,
            latency_bounds_ms: (0..LATENCY_BUCKET_COUNT).map(compute_bound_ms).collect(),
        }
    }
}

fn describe_shard(status: &ClusterStatus, shard: GroupId) -> ShardReport {
    let (id, map) = (shard.0, &status.cluster_map);
    let replicas = map.shards[id as usize].replicas.clone();
    let answer = match &status.shards[id as usize] {
        Ok(answer) => answer,
        Err(error) => {
            return ShardReport {
                id,
                replicas,
                error: Some(error.to_string()),
                ..Default::default()
            };
        }
    };
    let newest_replica = list_replicas(status)
        .filter(|(_, replica)| replica.group == shard && replica.leader.is_some())
        .max_by_key(|(_, replica)| replica.term);
    let lagging_workload =
        answer.lagging_workloads.first().map(|info| WorkloadReport::from_info(map, info));
    ShardReport {
        id,
        leader: newest_replica.and_then(|(_, replica)| replica.leader),
        replicas,
        error: None,
        counts: Some(Counts::default().add_shard(answer)),
        agent_count: answer.agents.len(),
        max_stall_ms: lagging_workload.map_or(0, |workload| workload.stall_ms),
        max_snapshot_lag: answer.max_snapshot_lag,
        oldest_snapshot_age_ms: answer.oldest_snapshot_age.as_millis() as u64,
        latency_counts: answer.latency_counts.clone(),
    }
}

fn describe_log_node(
    status: &ClusterStatus,
    shards: &[ShardReport],
    id: NodeId,
    info: &NodeInfo,
) -> LogNodeReport {
    let answer = status.log_nodes.get(&id).and_then(|answer| answer.as_ref().ok());
    LogNodeReport {
        id,
        state: match (answer, info.is_draining) {
            (None, _) => NodeState::Unreachable,
            (Some(_), true) => NodeState::Draining,
            (Some(_), false) => NodeState::Up,
        },
        zone: info.zone.clone(),
        address: info.address.clone(),
        replica_count: shards.iter().filter(|shard| shard.replicas.contains(&id)).count(),
        led_shard_count: shards.iter().filter(|shard| shard.leader == Some(id)).count(),
        available_disk_bytes: answer
            .and_then(|answer| answer.lanes.iter().map(|lane| lane.available_disk_bytes).min()),
    }
}

fn describe_agents(status: &ClusterStatus) -> Vec<AgentReport> {
    let mut lease_counts = BTreeMap::<NodeId, usize>::new();
    for agent in status.shards.iter().flatten().flat_map(|shard| &shard.agents) {
        *lease_counts.entry(*agent).or_default() += 1;
    }
    let describe_agent = |(id, info): (NodeId, &NodeInfo)| {
        let leased_shard_count = lease_counts.get(&id).copied().unwrap_or(0);
        let state = match (info.is_draining, leased_shard_count) {
            (true, _) => NodeState::Draining,
            (false, 0) => NodeState::NoLease,
            (false, _) => NodeState::Up,
        };
        AgentReport {
            id,
            state,
            zone: info.zone.clone(),
            address: info.address.clone(),
            leased_shard_count,
        }
    };
    status.cluster_map.list_nodes(Role::Agent).map(describe_agent).collect()
}
