//! Elections in which a vote takes seconds to sync.

use super::*;

#[test]
fn elects_a_leader_although_a_vote_takes_seconds_to_sync() {
    for (slow_indexes, latency_ms) in [(0..3, 1_200), (1..2, 2_200), (2..3, 2_200)] {
        run_scenario(3, 3, |simulation, nodes| {
            for node in &nodes[slow_indexes.clone()] {
                simulation.world.get_host(*node).added_write_latency =
                    Duration::from_millis(latency_ms);
            }
            simulation.append_one_input(MAX_STALL)?;
            simulation.run_for(10 * SECOND)?;
            let leader = simulation.get_leader();
            simulation.world.kill_process(leader);
            let has_successor = |simulation: &Simulation| simulation.get_leader() != leader;
            assert!(simulation.run_until(MAX_STALL, has_successor)?, "{slow_indexes:?}");
            // Each commit can wait for two writes of the slow disk.
            let state = simulation.append_one_input(2 * MAX_STALL)?;
            assert_eq!(state, AppendState::Acknowledged, "slow_indexes={slow_indexes:?}");
            for node in nodes {
                simulation.world.get_host(*node).added_write_latency = Duration::ZERO;
            }
            Ok(())
        });
    }
}
