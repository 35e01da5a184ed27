//! The division of an overloaded lane's leaderships.

use super::*;

/// Returns the leader of each shard.
fn list_leaders(simulation: &Simulation) -> Vec<NodeId> {
    let find_leader = |shard| simulation.world.monitor.find_leader(shard).unwrap().get_node();
    simulation.world.config.initial_map.list_shards().map(find_leader).collect()
}

fn divide_and_unite_leaderships(seed: u64) -> Result<(), Violation> {
    let mut scheduler = Scheduler::new(seed);
    let profile = Profile {
        log_node_count: 3,
        replica_count: 3,
        shard_count: 18,
        lane_count: 6,
        max_single_leader_input_rate: 5,
        short_audit_horizon: None,
        client_timeout: 2 * MAX_STALL,
        max_network_latency: Duration::from_millis(1),
        packet_delay_probability: 0.0,
        ..Profile::generate(&mut scheduler)
    };
    let mut simulation = Simulation::start(profile, scheduler)?;
    simulation.require_progress()?;
    simulation.run_for(6 * SECOND)?;
    let shards = &simulation.world.config.initial_map.shards;
    let preferred = Vec::from_iter(shards.iter().map(|shard| shard.replicas[0]));
    assert_eq!(list_leaders(&simulation), preferred);

    // All inputs are for one workload, so one lane hands over two of its three shards.
    simulation.measure_append_latency(4 * SECOND)?;
    let divided = list_leaders(&simulation);
    assert_eq!(divided.iter().zip(&preferred).filter(|(left, right)| left != right).count(), 2);
    for _ in 0..10 {
        simulation.run_for(SECOND)?;
        assert_eq!(list_leaders(&simulation), divided, "a short pause of the load moves nothing");
    }
    simulation.run_for(55 * SECOND)?;
    assert_eq!(list_leaders(&simulation), preferred);
    simulation.require_progress()?;
    simulation.verify_histories()
}

#[test]
fn an_overloaded_lane_divides_its_leaderships_until_the_load_has_ended() {
    for seed in 0..2 {
        divide_and_unite_leaderships(seed)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}
