//! Catch-up and copies on limited links and disks, beside live appends.

use super::{
    open_load::{OpenLoad, start_loaded_cluster},
    *,
};
use crate::world::Device;

const INPUTS_PER_SECOND: u32 = 500;
const PADDING_BYTES: usize = 4 << 10;

impl Simulation {
    fn count_link_bytes(&self, nodes: &[NodeId]) -> u64 {
        nodes.iter().map(|node| self.world.network.links[node].total_bytes).sum()
    }

    /// Returns whether a replica of `node` is far behind its leader, or has no vote.
    fn is_catching_up(&mut self, node: NodeId) -> Result<bool, Violation> {
        for lane in 0..self.profile.lane_count {
            let group = GroupId(lane.into());
            let Ok(Response::LaneStatus(status)) =
                self.send_to_replica(group, node, Request::GetLaneStatus)?
            else {
                panic!("{node} did not report its status")
            };
            if status
                .replicas
                .iter()
                .any(|replica| replica.is_catching_up || replica.unconfirmed_reason.is_some())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Appends until `nodes` have caught up in every shard, and returns how long that took.
    fn measure_catch_up(
        &mut self,
        load: &mut OpenLoad,
        nodes: &[NodeId],
        timeout: Duration,
    ) -> Result<Duration, Violation> {
        let start = self.world.scheduler.now;
        load.run_appends(self, 2 * SECOND)?;
        for node in nodes {
            while self.is_catching_up(*node)? {
                assert!(self.world.scheduler.now < start + timeout, "the catch-up did not end");
                load.run_appends(self, SECOND / 2)?;
            }
        }
        Ok(self.world.scheduler.now.duration_since(start))
    }
}

#[test]
fn a_zone_returns_on_half_full_links_without_a_stall() -> Result<(), Violation> {
    // Each node sends a fifth of the inputs to four followers and an agent, which half fills its link.
    const LINK_RATE: u64 = 2 * INPUTS_PER_SECOND as u64 * PADDING_BYTES as u64;
    let mut simulation = start_loaded_cluster(0, 5)?;
    let nodes = simulation.list_log_nodes();
    let (zone, others) = nodes.split_at(2);
    simulation.world.limit_bandwidth(Some(Device::new_link(LINK_RATE)), None);
    let mut load = OpenLoad::new(INPUTS_PER_SECOND, PADDING_BYTES);
    load.run_appends(&mut simulation, 2 * SECOND)?;
    zone.iter().for_each(|node| simulation.world.freeze_process(*node));
    load.run_appends(&mut simulation, 5 * SECOND)?;
    load.take_latencies(&simulation);

    zone.iter().for_each(|node| simulation.world.resume_process(*node));
    let start_bytes = simulation.count_link_bytes(others);
    let duration = simulation.measure_catch_up(&mut load, zone, 60 * SECOND)?;
    let latencies = load.take_latencies(&simulation);
    let utilization = (simulation.count_link_bytes(others) - start_bytes) as f64
        / (3.0 * LINK_RATE as f64 * duration.as_secs_f64());
    assert!(latencies[1] < SECOND / 5 && latencies[2] < SECOND / 2, "latencies={latencies:.0?}");
    assert!(utilization > 0.7, "utilization={utilization:.2} for {duration:.1?}");
    simulation.require_convergence()
}

#[test]
fn a_follower_catches_up_on_a_link_that_is_nearly_full() -> Result<(), Violation> {
    // Each of the two remaining leaders sends half of the inputs to two followers and an agent.
    const LINK_RATE: u64 = 18 * INPUTS_PER_SECOND as u64 * PADDING_BYTES as u64 / 10;
    let mut simulation = start_loaded_cluster(0, 3)?;
    let nodes = simulation.list_log_nodes();
    simulation.world.limit_bandwidth(Some(Device::new_link(LINK_RATE)), None);
    let mut load = OpenLoad::new(INPUTS_PER_SECOND, PADDING_BYTES);
    simulation.world.kill_process(nodes[0]);
    load.run_appends(&mut simulation, 3 * SECOND)?;
    load.take_latencies(&simulation);
    simulation.start_node(nodes[0])?;
    let duration = simulation.measure_catch_up(&mut load, &nodes[..1], 60 * SECOND)?;
    let latencies = load.take_latencies(&simulation);
    assert!(latencies[1] < SECOND / 5, "latencies={latencies:.0?} for {duration:.1?}");
    simulation.require_convergence()
}

fn require_rebuild_without_delays(seed: u64) -> Result<(), Violation> {
    const DISK_RATE: u64 = 125_000_000;
    const MAX_P99_LATENCY: Duration = Duration::from_millis(20);
    let mut simulation = start_loaded_cluster(seed, 3)?;
    // A simulated disk runs a merge or a scrub as one request of up to 40 ms. The longest of those
    // would determine the p99, with or without a rebuild.
    let config = &mut simulation.world.config;
    (config.store.merge_fan_in, config.store.final_segment_size_bytes) = (1000, 1 << 30);
    config.wal.scrub_interval = 3600 * SECOND;
    simulation.restart_servers_with_config()?;
    let nodes = simulation.list_log_nodes();
    OpenLoad::new(INPUTS_PER_SECOND, 32 << 10).run_appends(&mut simulation, 8 * SECOND)?;
    simulation.world.limit_bandwidth(None, Some(Device::new_disk(DISK_RATE, 3000)));
    simulation.world.cut_power(nodes[0]);
    simulation.world.get_host(nodes[0]).disk.restore_image(&Default::default());
    let mut load = OpenLoad::new(INPUTS_PER_SECOND, PADDING_BYTES);
    load.run_appends(&mut simulation, 3 * SECOND)?;
    load.take_latencies(&simulation);
    load.run_appends(&mut simulation, 4 * SECOND)?;
    let normal = load.take_latencies(&simulation);
    simulation.start_node(nodes[0])?;
    let duration = simulation.measure_catch_up(&mut load, &nodes[..1], 60 * SECOND)?;
    let latencies = load.take_latencies(&simulation);
    assert!(
        latencies[0] < normal[0].mul_f64(1.3) && latencies[1] < MAX_P99_LATENCY,
        "seed {seed}: latencies={latencies:.0?}, normally {normal:.0?}"
    );
    assert!(duration < 10 * SECOND, "seed {seed}: the rebuild took {duration:.1?}");
    simulation.require_convergence()
}

#[test]
fn a_node_is_rebuilt_from_limited_disks_without_delaying_appends() -> Result<(), Violation> {
    (0..SEED_COUNT).try_for_each(require_rebuild_without_delays)
}

#[test]
fn random_faults_moves_and_restores_end_on_limited_links_and_disks() {
    for seed in 0..SEED_COUNT {
        let result = crate::run_variant(seed, crate::Variant::LimitedDevices);
        result.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn a_stopping_node_waits_for_the_previous_one_to_catch_up() -> Result<(), Violation> {
    const LINK_RATE: u64 = 10 * INPUTS_PER_SECOND as u64 * PADDING_BYTES as u64;
    let mut simulation = start_loaded_cluster(0, 3)?;
    let nodes = simulation.list_log_nodes();
    simulation.world.limit_bandwidth(Some(Device::new_link(LINK_RATE)), None);
    let mut load = OpenLoad::new(INPUTS_PER_SECOND, PADDING_BYTES);
    simulation.world.stop_gracefully(nodes[0]);
    load.run_appends(&mut simulation, 3 * SECOND)?;
    simulation.start_node(nodes[0])?;
    load.run_appends(&mut simulation, SECOND / 5)?;
    assert!(simulation.is_catching_up(nodes[0])?);
    load.take_latencies(&simulation);

    simulation.world.stop_gracefully(nodes[1]);
    load.run_appends(&mut simulation, 5 * SECOND)?;
    assert!(simulation.world.get_host(nodes[1]).process.is_none());
    let latencies = load.take_latencies(&simulation);
    assert!(latencies[2] < SECOND / 10, "latencies={latencies:.0?}");
    Ok(())
}
