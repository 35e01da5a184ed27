//! A minority of wrong clocks changes no timestamp. The history check compares each with the true time.

use tailfold_protocol::{
    cluster::GroupPlacement,
    message::{Request, Response},
    shard::{ShardRequest, ShardResponse},
};

use super::{Change, SECOND, SHARD, run_scenario, start_simulation};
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
fn two_wrong_clocks_of_five_have_no_effect_while_two_other_replicas_join() {
    run_scenario(5, 3, |simulation, voters| {
        simulation.history.max_time_lag = CLOCK_TOLERANCE;
        let mut joining = simulation.list_log_nodes();
        joining.retain(|node| !voters.contains(node));
        simulation.block_paths(&joining, &voters[..1], false);
        simulation.apply_change(Change::SetReplicaCount(5))?;
        let replicas = [voters, &joining].concat();
        simulation
            .apply_change(Change::SetPlacements(vec![(SHARD, GroupPlacement { replicas })]))?;
        simulation.run_for(5 * SECOND)?;
        for node in &voters[1..] {
            simulation.world.get_host(*node).clock_offset_us = YEAR_US;
        }
        simulation.measure_append_latency(3 * SECOND)?;
        assert_eq!(simulation.fetch_status(voters[0])?.unwrap().voters.len(), 3);
        simulation.heal_network();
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

#[test]
fn appends_continue_beside_a_dead_node_and_a_wrong_clock_after_all_clocks_were_set_back() {
    for (offset_us, should_restart) in [(YEAR_US, false), (YEAR_US, true), (-YEAR_US, true)] {
        run_scenario(3, 3, |simulation, nodes| {
            simulation.history.max_time_lag = 600 * SECOND + CLOCK_TOLERANCE;
            simulation.world.set_clocks_back(600 * SECOND);
            simulation.measure_append_latency(2 * SECOND)?;
            simulation.world.get_host(nodes[1]).clock_offset_us = offset_us;
            simulation.world.cut_power(nodes[2]);
            if should_restart {
                nodes[..2].iter().for_each(|node| simulation.world.kill_process(*node));
                nodes[..2].iter().try_for_each(|node| simulation.start_node(*node))?;
            }
            // The dead node's last clock sample expires.
            simulation.run_for(5 * SECOND)
        });
    }
}

#[test]
fn two_wrong_clocks_of_six_have_no_effect_as_the_majority_of_a_shard() {
    for offset_us in [YEAR_US, -YEAR_US] {
        run_scenario(6, 3, |simulation, replicas| {
            simulation.history.max_time_lag = CLOCK_TOLERANCE;
            for node in &replicas[..2] {
                simulation.world.get_host(*node).clock_offset_us = offset_us;
            }
            simulation.require_append_latency(5 * SECOND, 100)
        });
    }
}

#[test]
fn two_fast_clocks_of_six_have_no_effect_while_they_reach_no_other_log_node() {
    run_scenario(6, 3, |simulation, replicas| {
        simulation.history.max_time_lag = CLOCK_TOLERANCE;
        let log_nodes = simulation.list_log_nodes();
        simulation.block_paths(&replicas[..2], &log_nodes, false);
        for node in &replicas[..2] {
            simulation.world.get_host(*node).clock_offset_us = YEAR_US;
        }
        simulation.measure_append_latency(5 * SECOND)?;
        replicas[..2].iter().for_each(|node| simulation.world.kill_process(*node));
        replicas[..2].iter().try_for_each(|node| simulation.start_node(*node))?;
        simulation.measure_append_latency(5 * SECOND)?;
        simulation.heal_network();
        Ok(())
    });
}

#[test]
fn two_hosts_that_boot_with_fast_clocks_wait_for_the_other_clocks() {
    run_scenario(6, 3, |simulation, replicas| {
        simulation.history.max_time_lag = CLOCK_TOLERANCE;
        let log_nodes = simulation.list_log_nodes();
        simulation.block_paths(&replicas[..2], &log_nodes, false);
        for node in &replicas[..2] {
            simulation.world.reboot_gracefully(*node);
        }
        simulation.run_for(10 * SECOND)?;
        for node in &replicas[..2] {
            simulation.world.get_host(*node).clock_offset_us = YEAR_US;
            simulation.start_node(*node)?;
        }
        simulation.append_one_input(SECOND)?;
        simulation.heal_network();
        Ok(())
    });
}

#[test]
fn a_shard_that_boots_before_most_log_nodes_stamps_the_true_time() {
    run_scenario(6, 3, |simulation, replicas| {
        simulation.history.max_time_lag = CLOCK_TOLERANCE;
        let log_nodes = simulation.list_log_nodes();
        log_nodes.iter().for_each(|node| simulation.world.cut_power(*node));
        simulation.run_for(60 * SECOND)?;
        replicas.iter().try_for_each(|node| simulation.start_node(*node))?;
        simulation.measure_append_latency(5 * SECOND)?;
        let mut other_nodes = log_nodes.into_iter().filter(|node| !replicas.contains(node));
        other_nodes.try_for_each(|node| simulation.start_node(node))
    });
}

#[test]
fn a_shard_that_boots_with_one_late_clock_beside_a_dead_node_stamps_the_true_time() {
    for offset_us in [-YEAR_US, -2 * MINUTE_US] {
        run_scenario(4, 3, |simulation, replicas| {
            simulation.history.max_time_lag = CLOCK_TOLERANCE;
            let log_nodes = simulation.list_log_nodes();
            log_nodes.iter().for_each(|node| simulation.world.cut_power(*node));
            simulation.run_for(120 * SECOND)?;
            simulation.world.get_host(replicas[2]).clock_offset_us = offset_us;
            replicas.iter().try_for_each(|node| simulation.start_node(*node))?;
            simulation.run_for(5 * SECOND)?;
            simulation.require_append_latency(2 * SECOND, 100)?;
            let mut other_nodes = log_nodes.into_iter().filter(|node| !replicas.contains(node));
            other_nodes.try_for_each(|node| simulation.start_node(node))
        });
    }
}

#[test]
fn wrong_clocks_that_set_the_time_after_a_boot_expire_no_history() {
    let mut simulation = start_simulation(0, 7, 3).unwrap();
    simulation.require_progress().unwrap();
    simulation.require_convergence().unwrap();
    let replicas = simulation.world.config.initial_map.shards[0].replicas.clone();
    simulation.list_log_nodes().iter().for_each(|node| simulation.world.cut_power(*node));
    simulation.run_for(10 * SECOND).unwrap();
    for node in &replicas[..2] {
        simulation.world.get_host(*node).clock_offset_us = 2 * YEAR_US;
    }
    simulation.world.get_host(replicas[2]).clock_offset_us = -YEAR_US;
    replicas.iter().try_for_each(|node| simulation.start_node(*node)).unwrap();
    simulation.run_for(10 * SECOND).unwrap();
    let response = simulation.require_response(SHARD, Request::Shard(ShardRequest::GetStatus));
    let Ok(Response::Shard(ShardResponse::Status(status))) = response else { panic!() };
    let now = simulation.get_true_time();
    assert!(status.shard_time.0 > now.0 + YEAR_US, "{status:?}");
    assert!(
        status.horizon_start <= now.saturating_sub(status.retention.audit_horizon),
        "{status:?}"
    );
}
