//! The first elections of a cluster, which need every node.

use super::*;
use crate::world::World;

fn run_for(world: &mut World, duration: Duration) {
    let deadline = world.scheduler.now + duration;
    while world.run_step(deadline).unwrap() {}
}

/// Returns the number of groups that have a running leader after one of five nodes was killed,
/// `delay` after the last one's start.
fn count_led_groups(seed: u64, delay: Duration) -> usize {
    let mut scheduler = Scheduler::new(seed);
    let profile = Profile {
        log_node_count: 5,
        replica_count: 5,
        shard_count: 6,
        lane_count: 2,
        max_network_latency: Duration::from_millis(1),
        ..Profile::generate(&mut scheduler)
    };
    let config = profile.draw_process_config(&mut scheduler);
    let mut world = World::new(scheduler, config);
    world.network.max_latency = profile.max_network_latency;
    let nodes = world.list_nodes(Role::Log);
    nodes[..4].iter().for_each(|node| world.start_process(*node).unwrap());
    run_for(&mut world, 2 * SECOND);
    world.start_process(nodes[4]).unwrap();
    run_for(&mut world, delay);
    world.kill_process(nodes[0]);
    run_for(&mut world, MAX_STALL);
    let leaders =
        world.config.initial_map.list_groups().filter_map(|group| world.monitor.find_leader(group));
    leaders.filter(|leader| leader.get_node() != nodes[0]).count()
}

#[test]
fn every_group_survives_a_failure_soon_after_the_last_node_has_started() {
    for seed in 0..SEED_COUNT {
        assert_eq!(count_led_groups(seed, SECOND / 10), 7, "seed={seed}");
    }
}

#[test]
#[should_panic(expected = "a group has no leader")]
fn every_group_survives_a_failure_during_its_first_election() {
    assert_eq!(count_led_groups(0, Duration::from_millis(2)), 7, "a group has no leader");
}
