//! A frame that takes seconds to arrive delays the heartbeats behind it.

use tailfold_protocol::LogIndex;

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

/// Restarts `nodes[2]` behind a delay, and returns the index that it needs a checkpoint to reach.
fn start_lagging_follower(
    simulation: &mut Simulation,
    nodes: &[NodeId],
) -> Result<LogIndex, Violation> {
    let config = &mut simulation.world.config;
    (config.store.seal_size_bytes, config.replication.dead_node_timeout) = (1 << 10, 3600 * SECOND);
    simulation.disable_log_tails(nodes)?;
    simulation.world.kill_process(nodes[2]);
    simulation.measure_append_latency(SECOND)?;
    let applied_index = simulation.fetch_status(nodes[0])?.unwrap().applied_index;
    simulation.world.network.added_delays.insert(nodes[2], (SECOND / 2, 1.0));
    simulation.start_node(nodes[2])?;
    Ok(applied_index)
}

/// The follower's link is fast for too short a time to complete a transfer, so each attempt has a piece
/// that arrives for `piece_duration`.
fn require_catch_up_with_slow_pieces(piece_duration: Duration) {
    run_scenario(3, 3, |simulation, nodes| {
        let applied_index = start_lagging_follower(simulation, nodes)?;
        let mut installed_index = Default::default();
        for _ in 0..20 {
            simulation.run_for(3 * SECOND)?;
            for source in &nodes[..2] {
                simulation.world.network.block_path(*source, nodes[2]);
                let transfer = (simulation.world.scheduler.now, 1);
                simulation.world.network.slow_paths.insert((*source, nodes[2]), transfer);
            }
            simulation.run_for(piece_duration)?;
            installed_index = simulation.fetch_status(nodes[2])?.unwrap().applied_index;
            simulation.world.network.slow_paths.clear();
            simulation.world.network.unblock_paths(&mut simulation.world.scheduler, |_| true);
            if installed_index >= applied_index {
                break;
            }
        }
        assert!(installed_index >= applied_index, "the follower installed no checkpoint");
        simulation.world.network.added_delays.clear();
        Ok(())
    });
}

#[test]
fn a_checkpoint_transfer_continues_while_a_piece_is_arriving() {
    require_catch_up_with_slow_pieces(7 * SECOND);
}

#[test]
fn an_export_does_not_expire_while_a_piece_is_being_sent() {
    require_catch_up_with_slow_pieces(35 * SECOND);
}

/// The leader's link to the follower becomes slow during a transfer. The other source is fast, unless
/// it `is_frozen` during the first attempts.
fn require_catch_up_from_fast_source(is_frozen: bool) {
    run_scenario(3, 3, |simulation, nodes| {
        let applied_index = start_lagging_follower(simulation, nodes)?;
        simulation.run_for(3 * SECOND)?;
        if is_frozen {
            simulation.world.freeze_process(nodes[1]);
        }
        for _ in 0..3 {
            simulation.world.network.block_path(nodes[0], nodes[2]);
            let transfer = (simulation.world.scheduler.now, 1);
            simulation.world.network.slow_paths.insert((nodes[0], nodes[2]), transfer);
            simulation.run_for(14 * SECOND)?;
            simulation.world.network.unblock_paths(&mut simulation.world.scheduler, |_| true);
            simulation.run_for(3 * SECOND)?;
        }
        simulation.world.network.block_path(nodes[0], nodes[2]);
        simulation.world.network.added_delays.clear();
        simulation.world.resume_process(nodes[1]);
        simulation.run_for(30 * SECOND)?;
        let installed_index = simulation.fetch_status(nodes[2])?.unwrap().applied_index;
        assert!(installed_index >= applied_index, "the transfer stays on the slow source");
        simulation.world.network.slow_paths.clear();
        simulation.heal_network();
        Ok(())
    });
}

#[test]
fn a_checkpoint_transfer_leaves_a_slow_source() {
    require_catch_up_from_fast_source(false);
}

#[test]
fn a_checkpoint_transfer_returns_to_a_fast_source_that_was_frozen() {
    require_catch_up_from_fast_source(true);
}
