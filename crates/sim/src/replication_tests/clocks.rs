//! One wrong clock changes no timestamp. The history check compares each with the true time.

use super::{FormatVersion, SECOND, run_scenario, run_scenario_in};
use crate::check::CLOCK_TOLERANCE;

const MINUTE_US: i64 = 60_000_000;
const YEAR_US: i64 = 365 * 24 * 60 * MINUTE_US;

#[test]
fn a_leader_whose_clock_is_wrong_by_years_stamps_the_majority_time() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.history.max_time_lag = CLOCK_TOLERANCE;
        for offset_us in [10 * YEAR_US, -10 * YEAR_US] {
            simulation.world.get_host(nodes[0]).clock_offset_us = offset_us;
            simulation.require_append_latency(2 * SECOND, 50)?;
        }
        Ok(())
    });
}

#[test]
fn timestamps_advance_while_one_node_is_down_and_another_clock_is_wrong() {
    for (wrong_index, dead_index, offset_us) in
        [(0, 1, -YEAR_US), (1, 2, -MINUTE_US), (1, 0, -MINUTE_US), (1, 0, YEAR_US)]
    {
        run_scenario(3, 3, |simulation, nodes| {
            simulation.history.max_time_lag = CLOCK_TOLERANCE;
            simulation.world.get_host(nodes[wrong_index]).clock_offset_us = offset_us;
            simulation.world.cut_power(nodes[dead_index]);
            simulation.measure_append_latency(5 * SECOND).map(drop)
        });
    }
}

#[test]
fn two_wrong_clocks_of_five_have_no_effect_while_two_other_replicas_rejoin() {
    // In version 1 a rejoin removes the previous id first, which leaves three voters.
    run_scenario_in(FormatVersion::V1, 5, 5, |simulation, nodes| {
        simulation.history.max_time_lag = CLOCK_TOLERANCE;
        for node in &nodes[1..3] {
            let host = simulation.world.get_host(*node);
            (host.clock_offset_us, host.added_write_latency) = (YEAR_US, SECOND / 100);
        }
        for node in &nodes[3..] {
            simulation.world.kill_process(*node);
            simulation.world.get_host(*node).disk.restore_image(&Default::default());
            simulation.start_node(*node)?;
            // It is silent by the time the removal of its previous id commits, and so is not promoted.
            simulation.wait_for_membership(nodes[1], |membership| {
                membership.voters.iter().all(|voter| voter.get_node() != *node)
            })?;
            [nodes[1], nodes[2], *node]
                .into_iter()
                .for_each(|node| simulation.world.freeze_process(node));
            simulation.run_for(SECOND / 4)?;
            nodes[1..3].iter().for_each(|node| simulation.world.resume_process(*node));
            simulation.run_for(SECOND)?;
        }
        assert_eq!(simulation.fetch_status(nodes[0])?.unwrap().voters.len(), 3);
        simulation.measure_append_latency(SECOND)?;
        nodes[3..].iter().for_each(|node| simulation.world.resume_process(*node));
        simulation.require_convergence()
    });
}

#[test]
fn restarted_processes_keep_the_time_beside_a_dead_node_and_a_wrong_clock() {
    for offset_us in [-YEAR_US, -MINUTE_US / 10, YEAR_US] {
        run_scenario(3, 3, |simulation, nodes| {
            simulation.history.max_time_lag = CLOCK_TOLERANCE;
            simulation.world.get_host(nodes[1]).clock_offset_us = offset_us;
            // The last committed time becomes 20 s old.
            nodes.iter().for_each(|node| simulation.world.cut_power(*node));
            nodes.iter().try_for_each(|node| simulation.start_node(*node))?;
            simulation.run_for(10 * SECOND)?;
            nodes.iter().for_each(|node| simulation.world.kill_process(*node));
            simulation.run_for(10 * SECOND)?;
            nodes[..2].iter().try_for_each(|node| simulation.start_node(*node))
        });
    }
}
