//! Samples the processes and the cluster's counters during the measured time.

use std::{collections::BTreeMap, ops::Range};

use tailfold_client::Client;
use tailfold_protocol::{GroupId, Role};

use super::{
    report::{ClusterActivity, RoleUsage, ServerUsage},
    resources::{Usage, UsageSampler, read_proportional_memory_bytes, read_usage},
};
use crate::{clock::RunClock, cluster::ManagedCluster};

pub struct Sample {
    pub time_us: u64,
    pub generator_cpu_s: f64,
    pub usage_by_role: BTreeMap<Role, Usage>,
}

impl Sample {
    /// Returns the usage of `role`, or of all server processes.
    pub fn get_usage(&self, role: Option<Role>) -> Usage {
        let selected =
            self.usage_by_role.iter().filter(|(other, _)| role.is_none_or(|role| role == **other));
        selected.map(|(_, usage)| *usage).sum()
    }
}

/// Returns the mean of `get_cpu_s` per second from the first sample to the last.
pub fn compute_cores(samples: &[Sample], get_cpu_s: impl Fn(&Sample) -> f64) -> f64 {
    let (first, last) = (&samples[0], &samples[samples.len() - 1]);
    (get_cpu_s(last) - get_cpu_s(first)) * 1e6 / (last.time_us - first.time_us).max(1) as f64
}

/// Returns a sample at each full second of `measured_us` and at its end.
pub async fn sample_processes(
    cluster: Option<&ManagedCluster>,
    clock: RunClock,
    measured_us: Range<u64>,
    mut on_second: impl FnMut(u64),
) -> Vec<Sample> {
    let (mut sampler, mut samples) = (UsageSampler::default(), Vec::new());
    for time_us in measured_us.clone().step_by(1_000_000).chain([measured_us.end]) {
        clock.sleep_until(time_us).await;
        let processes = cluster.map(ManagedCluster::list_processes).unwrap_or_default();
        samples.push(Sample {
            time_us: clock.read_us(),
            generator_cpu_s: read_usage(std::process::id()).unwrap_or_default().cpu_s,
            usage_by_role: sampler.sample_usage(&processes),
        });
        on_second(time_us);
    }
    samples
}

pub fn summarize_servers(cluster: &ManagedCluster, samples: &[Sample]) -> ServerUsage {
    let summarize_role = |role| RoleUsage {
        cores: compute_cores(samples, |sample| sample.get_usage(role).cpu_s),
        peak_private_memory_bytes: (samples.iter())
            .map(|sample| sample.get_usage(role).private_memory_bytes)
            .fold(0, u64::max),
        peak_process_memory_bytes: (samples.iter())
            .map(|sample| sample.get_usage(role).max_process_memory_bytes)
            .fold(0, u64::max),
    };
    let pids = cluster.list_processes().into_iter().map(|(_, pid)| pid);
    ServerUsage {
        total: summarize_role(None),
        proportional_memory_bytes: pids.filter_map(read_proportional_memory_bytes).sum(),
        disk_bytes: cluster.measure_disk_bytes(),
        by_role: samples[0]
            .usage_by_role
            .keys()
            .map(|role| (*role, summarize_role(Some(*role))))
            .collect(),
    }
}

/// The counters of each shard at one time. `election_count` holds the shard's term.
pub struct ShardCounters(BTreeMap<GroupId, ClusterActivity>);

impl ShardCounters {
    pub async fn fetch(client: &Client) -> Self {
        let status = client.fetch_cluster_status().await;
        let mut counters = BTreeMap::<GroupId, ClusterActivity>::new();
        for (shard, shard_status) in status.cluster_map.list_shards().zip(&status.shards) {
            let Ok(shard_status) = shard_status else { continue };
            counters.insert(
                shard,
                ClusterActivity {
                    election_count: 0,
                    move_count: shard_status.move_count,
                    hedge_count: shard_status.hedge_count,
                    refused_step_count: shard_status.refused_step_count,
                    backlog_input_count: shard_status.input_count
                        - shard_status.processed_input_count,
                },
            );
        }
        let lanes = status.log_nodes.values().flatten().flat_map(|node| &node.lanes);
        for replica in lanes.flat_map(|lane| &lane.replicas) {
            counters.entry(replica.group).and_modify(|counters| {
                counters.election_count = counters.election_count.max(replica.term.0);
            });
        }
        Self(counters)
    }

    pub fn subtract_earlier(&self, earlier: &Self) -> ClusterActivity {
        let mut sum = ClusterActivity::default();
        for (shard, end) in &self.0 {
            let Some(start) = earlier.0.get(shard) else { continue };
            let election_count = end.election_count.saturating_sub(start.election_count);
            // A new leader counts moves and hedges from zero.
            let same_leader_start =
                if election_count == 0 { *start } else { ClusterActivity::default() };
            sum.backlog_input_count += end.backlog_input_count;
            sum.election_count += election_count;
            sum.move_count += end.move_count.saturating_sub(same_leader_start.move_count);
            sum.hedge_count += end.hedge_count.saturating_sub(same_leader_start.hedge_count);
            sum.refused_step_count +=
                end.refused_step_count.saturating_sub(start.refused_step_count);
        }
        sum
    }
}
