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
                    simulation.world.network.slow_paths.insert((source, destination));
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
