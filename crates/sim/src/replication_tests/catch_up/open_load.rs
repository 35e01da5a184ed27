//! A cluster with several lanes and the default thresholds, under appends at a fixed rate.

use rand::RngExt;
use tailfold_log::ReplicationConfig;
use tailfold_protocol::MonotonicTime;
use tailfold_storage::{StoreConfig, wal::WalConfig};

use super::*;

/// Returns a cluster in which every log node has every shard, and leads the five shards of one lane.
pub fn start_loaded_cluster(seed: u64, log_node_count: u32) -> Result<Simulation, Violation> {
    let mut scheduler = Scheduler::new(seed);
    let profile = Profile {
        log_node_count,
        replica_count: log_node_count as u8,
        shard_count: 5 * log_node_count,
        lane_count: log_node_count as u16,
        agent_count: 2,
        workload_count: 1000,
        short_audit_horizon: None,
        idempotency_key_probability: 0.0,
        client_timeout: 2 * MAX_STALL,
        max_network_latency: Duration::from_millis(1),
        ..Profile::generate(&mut scheduler)
    };
    let mut simulation = Simulation::start(profile, scheduler)?;
    simulation.require_progress()?;
    let config = &mut simulation.world.config;
    (config.agent, config.dispatch) = Default::default();
    // A second agent would read the inputs since the last snapshot, which no budget covers.
    config.dispatch.takeover_policy = tailfold_dispatch::TakeoverPolicy::LeaseOnly;
    config.replication =
        ReplicationConfig { max_log_tail_bytes: Some(64 << 20), ..ReplicationConfig::default() };
    // Each segment is final after one merge of its own.
    config.store = StoreConfig {
        seal_size_bytes: 1 << 20,
        final_segment_size_bytes: 1 << 19,
        ..StoreConfig::default()
    };
    config.wal = WalConfig {
        min_file_size_bytes: 1 << 20,
        max_file_size_bytes: 2 << 20,
        max_retained_bytes: 64 << 20,
        ..config.wal.clone()
    };
    simulation.restart_servers_with_config()?;
    Ok(simulation)
}

impl Simulation {
    /// Applies a change of `world.config`, and waits until the leaders have settled.
    pub(super) fn restart_servers_with_config(&mut self) -> Result<(), Violation> {
        let nodes = self.list_servers();
        nodes.iter().for_each(|node| self.world.kill_process(*node));
        nodes.iter().try_for_each(|node| self.start_node(*node))?;
        self.require_progress()?;
        self.run_for(4 * SECOND)
    }
}

/// The acknowledgement times of appends that do not wait for each other.
pub struct OpenLoad {
    pub interval: Duration,
    pub padding_bytes: usize,
    pending: Vec<(usize, MonotonicTime)>,
    latencies: Vec<Duration>,
}

impl OpenLoad {
    pub fn new(inputs_per_second: u32, padding_bytes: usize) -> Self {
        Self {
            interval: SECOND / inputs_per_second,
            padding_bytes,
            pending: Vec::new(),
            latencies: Vec::new(),
        }
    }

    /// Appends to random workloads for at least `duration`.
    pub fn run_appends(
        &mut self,
        simulation: &mut Simulation,
        duration: Duration,
    ) -> Result<(), Violation> {
        let end = simulation.world.scheduler.now + duration;
        while simulation.world.scheduler.now < end {
            let workload = simulation
                .world
                .scheduler
                .random
                .random_range(0..simulation.profile.workload_count);
            let ids = simulation.append_padded_inputs(
                Traffic::CLIENTS[0],
                workload,
                &[Behavior::EmitNothing],
                &[self.padding_bytes],
            );
            self.pending.push((ids[0] as usize, simulation.world.scheduler.now));
            simulation.run_until(self.interval, |simulation| {
                let is_acknowledged = |(id, _): &mut (usize, _)| {
                    simulation.history.appends[*id].state == AppendState::Acknowledged
                };
                let now = simulation.world.scheduler.now;
                self.latencies.extend(
                    self.pending
                        .extract_if(.., is_acknowledged)
                        .map(|(_, start)| now.duration_since(start)),
                );
                false
            })?;
        }
        Ok(())
    }

    /// Returns the median, the 99th percentile and the maximum since the last call. A pending
    /// append counts with its age.
    pub fn take_latencies(&mut self, simulation: &Simulation) -> [Duration; 3] {
        let mut latencies = std::mem::take(&mut self.latencies);
        let now = simulation.world.scheduler.now;
        latencies.extend(self.pending.iter().map(|(_, start)| now.duration_since(*start)));
        latencies.sort();
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100])
    }
}
