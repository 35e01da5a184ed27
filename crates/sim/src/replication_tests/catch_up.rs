//! A follower that is behind its leader's log fetches a checkpoint.

mod bulk_traffic;
mod bursts;
pub(super) mod open_load;
mod withheld_cpu;

use super::*;

#[test]
fn a_follower_catches_up_under_load_although_each_transfer_outlasts_the_log_tail() {
    run_scenario(3, 3, |simulation, nodes| {
        let config = &mut simulation.world.config;
        (config.store.seal_size_bytes, config.replication.dead_node_timeout) =
            (1 << 10, 600 * SECOND);
        simulation.disable_log_tails(nodes)?;
        assert_eq!(simulation.get_leader(), nodes[0]);
        simulation.world.kill_process(nodes[2]);
        simulation.measure_append_latency(5 * SECOND)?;
        // The leader seals several times during each round trip of the transfer.
        simulation.world.network.added_delays.insert(nodes[2], (SECOND / 10, 1.0));
        simulation.start_node(nodes[2])?;
        let mut list_compactions = |duration| {
            simulation.world.monitor.recorded_messages = Some(Vec::new());
            simulation.measure_append_latency(duration)?;
            let messages = simulation.world.monitor.recorded_messages.take().unwrap().into_iter();
            Ok::<_, Violation>(Vec::from_iter(messages.filter(|(group, message)| {
                *group == SHARD && matches!(message.body, RaftBody::Compacted { .. })
            })))
        };
        assert!(!list_compactions(15 * SECOND)?.is_empty(), "the follower needed no checkpoint");
        assert_eq!(list_compactions(5 * SECOND)?.len(), 0);
        let applied_index = simulation.fetch_status(nodes[0])?.unwrap().applied_index;
        simulation.run_for(SECOND / 2)?;
        assert!(simulation.fetch_status(nodes[2])?.unwrap().applied_index >= applied_index);
        Ok(())
    });
}

#[test]
fn the_status_check_fails_until_a_restarted_follower_has_caught_up() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.world.config.replication.dead_node_timeout = 600 * SECOND;
        simulation.disable_log_tails(nodes)?;
        simulation.world.kill_process(nodes[2]);
        simulation.measure_append_latency(2 * SECOND)?;
        let applied_index = simulation.fetch_status(nodes[0])?.unwrap().applied_index;
        simulation.world.config.replication.transfer_bytes_per_second = Some(1 << 10);
        simulation.start_node(nodes[2])?;
        simulation.run_for(SECOND)?;
        let report = tailfold_status::ClusterReport::new(simulation.fetch_observations()?);
        assert!(simulation.fetch_status(nodes[2])?.unwrap().applied_index < applied_index);
        let expected_cause = format!("{} is catching up.", nodes[2]);
        let causes = Vec::from_iter(report.problems.iter().map(|problem| &problem.cause));
        assert!(!report.are_nodes_healthy && causes.contains(&&expected_cause), "{causes:?}");
        simulation.require_health()?;
        assert!(simulation.fetch_status(nodes[2])?.unwrap().applied_index >= applied_index);
        Ok(())
    });
}
