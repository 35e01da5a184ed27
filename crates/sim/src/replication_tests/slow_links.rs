//! A frame that takes seconds to arrive delays the heartbeats behind it.

use super::*;

#[test]
fn a_large_frame_on_a_slow_link_causes_no_election() {
    for is_bidirectional in [false, true] {
        run_scenario(3, 3, |simulation, nodes| {
            let term = simulation.fetch_term(nodes[0])?;
            for follower in &nodes[1..] {
                let paths = [(nodes[0], *follower), (*follower, nodes[0])];
                for (source, destination) in
                    paths.into_iter().take(1 + usize::from(is_bidirectional))
                {
                    simulation.world.network.block_path(source, destination);
                    let transfer = (simulation.world.scheduler.now, 1);
                    simulation.world.network.slow_paths.insert((source, destination), transfer);
                }
            }
            simulation.append_one_input(4 * SECOND)?;
            simulation.world.network.slow_paths.clear();
            simulation.heal_network();
            simulation.require_append_latency(5 * SECOND, 200)?;
            assert_eq!(simulation.fetch_term(nodes[0])?, term);
            Ok(())
        });
    }
}

/// The leader sends at `initial_rate`, and then one large frame at 1 byte per microsecond.
fn require_slow_leader_replacement(initial_rate: u64) {
    run_scenario(3, 3, |simulation, nodes| {
        let set_rate = |simulation: &mut Simulation, bytes_per_microsecond| {
            let transfer = (simulation.world.scheduler.now, bytes_per_microsecond);
            let paths = nodes[1..].iter().map(|follower| ((nodes[0], *follower), transfer));
            simulation.world.network.slow_paths.extend(paths);
        };
        set_rate(simulation, initial_rate);
        simulation.run_for(SECOND / 5)?;
        set_rate(simulation, 1);
        for follower in &nodes[1..] {
            simulation.world.network.block_path(nodes[0], *follower);
        }
        let is_replaced =
            simulation.run_until(2 * SECOND, |simulation| simulation.get_leader() != nodes[0])?;
        assert!(is_replaced, "the slow node still leads");
        simulation.world.network.slow_paths.clear();
        simulation.heal_network();
        Ok(())
    });
}

#[test]
fn a_leader_whose_large_frames_arrive_far_below_the_peak_rate_is_replaced() {
    require_slow_leader_replacement(100);
}

/// Known issue: without a faster transfer, the followers cannot tell a slow node from a slow network.
#[test]
#[should_panic(expected = "the slow node still leads")]
fn a_slow_leader_is_replaced_without_an_earlier_fast_transfer() {
    require_slow_leader_replacement(0);
}
