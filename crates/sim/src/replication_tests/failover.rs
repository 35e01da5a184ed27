//! How long clients wait, and how many elections occur, when a replica fails or degrades.

use tailfold_protocol::cluster::GroupPlacement;

use super::*;

#[test]
fn replaces_a_frozen_leader_within_a_second() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.world.freeze_process(nodes[0]);
        simulation.require_append_latency(2 * SECOND, 1_000)?;
        simulation.world.resume_process(nodes[0]);
        simulation.require_append_latency(8 * SECOND, 100)?;
        assert_eq!(simulation.get_leader(), nodes[0], "the preferred leader returns");
        Ok(())
    });
}

#[test]
fn replaces_a_killed_leader_without_waiting_for_its_lease() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.world.kill_process(nodes[0]);
        simulation.require_append_latency(2 * SECOND, 250)
    });
}

#[test]
fn restarts_every_node_gracefully_without_a_stall() {
    run_scenario(3, 3, |simulation, nodes| {
        for node in nodes {
            simulation.world.stop_gracefully(*node);
            simulation.require_append_latency(SECOND, 100)?;
            assert!(simulation.world.get_host(*node).process.is_none());
            simulation.start_node(*node)?;
            simulation.require_append_latency(3 * SECOND, 100)?;
        }
        Ok(())
    });
}

#[test]
fn a_frozen_or_slow_follower_causes_neither_a_stall_nor_an_election() {
    run_scenario(3, 3, |simulation, nodes| {
        let term = simulation.fetch_term(nodes[0])?;
        simulation.world.freeze_process(nodes[1]);
        simulation.require_append_latency(10 * SECOND, 50)?;
        simulation.world.resume_process(nodes[1]);
        simulation.require_append_latency(5 * SECOND, 50)?;
        // Commits now depend on the follower that was frozen.
        simulation.world.get_host(nodes[2]).is_disk_slow = true;
        simulation.require_append_latency(5 * SECOND, 50)?;
        assert_eq!(simulation.fetch_term(nodes[0])?, term);
        Ok(())
    });
}

#[test]
fn a_leader_with_a_slow_disk_hands_over_once() {
    run_scenario(3, 3, |simulation, nodes| {
        let term = simulation.fetch_term(nodes[1])?;
        simulation.world.get_host(nodes[0]).is_disk_slow = true;
        simulation.measure_append_latency(3 * SECOND)?;
        simulation.require_append_latency(40 * SECOND, 50)?;
        assert_eq!(simulation.fetch_term(nodes[1])?, term + 1);
        Ok(())
    });
}

#[test]
fn a_one_way_partition_of_the_leader_causes_one_election() {
    for is_sending_blocked in [false, true] {
        run_scenario(3, 3, |simulation, nodes| {
            let term = simulation.fetch_term(nodes[1])?;
            let side = if is_sending_blocked { &nodes[..1] } else { &nodes[1..] };
            simulation.block_paths(side, nodes, true);
            simulation.require_append_latency(15 * SECOND, 2_000)?;
            // A split vote costs one more term.
            assert!(simulation.fetch_term(nodes[1])? <= term + 2);
            Ok(())
        });
    }
}

#[test]
fn a_follower_that_loses_only_its_leader_causes_no_election() {
    run_scenario(3, 3, |simulation, nodes| {
        let term = simulation.fetch_term(nodes[0])?;
        simulation.block_paths(&nodes[..1], &nodes[..2], true);
        simulation.require_append_latency(10 * SECOND, 50)?;
        simulation.heal_network();
        simulation.require_append_latency(5 * SECOND, 50)?;
        assert_eq!(simulation.fetch_term(nodes[0])?, term);
        Ok(())
    });
}

#[test]
fn a_leader_without_agents_skips_a_successor_that_reaches_no_other_replica() {
    for isolated_index in 1..5 {
        run_scenario(5, 5, |simulation, nodes| {
            let agents = simulation.world.list_nodes(Role::Agent);
            simulation.block_paths(&nodes[..1], &agents, false);
            simulation.block_paths(&[nodes[isolated_index]], &nodes[1..], false);
            Ok(())
        });
    }
}

#[test]
fn output_resumes_when_a_returning_agent_reaches_only_a_majority() {
    for outage_seconds in [20, 30] {
        run_scenario(5, 5, |simulation, nodes| {
            let agents = simulation.world.list_nodes(Role::Agent);
            agents.iter().for_each(|agent| simulation.world.cut_power(*agent));
            simulation.append_one_input(SECOND)?;
            simulation.run_for(outage_seconds * SECOND)?;
            // Every replica has failed to reach an agent, so they take turns by node index.
            let previous = simulation.get_leader();
            simulation.run_until(MAX_STALL, |simulation| simulation.get_leader() != previous)?;
            let leader = simulation.get_leader();
            let next = NodeId::new(Role::Log, (leader.index + 1) % nodes.len() as u32);
            simulation.block_paths(&[leader, next], &agents, false);
            simulation.start_node(agents[0])
        });
    }
}

#[test]
fn two_replicas_without_agents_do_not_alternate_as_leader() {
    run_scenario(3, 3, |simulation, _| {
        let agents = simulation.world.list_nodes(Role::Agent);
        agents.iter().for_each(|agent| simulation.world.cut_power(*agent));
        simulation.append_one_input(SECOND)?;
        simulation.run_for(20 * SECOND)?;
        let previous = simulation.get_leader();
        simulation.run_until(MAX_STALL, |simulation| simulation.get_leader() != previous)?;
        let leader = simulation.get_leader();
        let [next, last] = [1, 2].map(|step| NodeId::new(Role::Log, (leader.index + step) % 3));
        // `next` can only return the leadership, and only `last` reaches an agent.
        simulation.block_paths(&[next], &[last], false);
        simulation.block_paths(&[leader, next], &agents, false);
        simulation.start_node(agents[0])
    });
}

#[test]
fn a_node_outside_the_placement_does_not_return_the_group_at_once_to_a_leader_without_agents() {
    run_scenario(4, 3, |simulation, nodes| {
        let spare = *simulation.list_log_nodes().iter().find(|node| !nodes.contains(node)).unwrap();
        simulation.world.kill_process(spare);
        let replicas = vec![nodes[0], nodes[1], spare];
        simulation
            .apply_change(Change::SetPlacements(vec![(SHARD, GroupPlacement { replicas })]))?;
        simulation.run_for(SECOND / 2)?;
        simulation.world.kill_process(nodes[1]);
        let agents = simulation.world.list_nodes(Role::Agent);
        simulation.block_paths(&nodes[..1], &agents, false);
        simulation.append_one_input(SECOND)?;
        assert!(simulation.run_until(MAX_STALL, |simulation| simulation.get_leader() == nodes[2])?);
        let has_returned = |simulation: &Simulation| simulation.get_leader() != nodes[2];
        assert!(!simulation.run_until(SECOND * 3 / 2, has_returned)?);
        Ok(())
    });
}

#[test]
fn transfers_to_a_preferred_leader_that_cannot_win_become_rare() {
    run_scenario(5, 5, |simulation, nodes| {
        simulation.world.kill_process(nodes[0]);
        simulation.measure_append_latency(SECOND)?;
        let leader = simulation.get_leader();
        let followers: Vec<_> = nodes.iter().copied().filter(|node| *node != leader).collect();
        simulation.block_paths(&nodes[..1], &followers, false);
        simulation.start_node(nodes[0])?;
        let initial_count = simulation.world.monitor.count_elections();
        simulation.run_for(120 * SECOND)?;
        let election_count = simulation.world.monitor.count_elections() - initial_count;
        assert!(election_count <= 10, "election_count={election_count}");
        Ok(())
    });
}

#[test]
fn a_full_disk_refuses_inputs_only_if_the_majority_needs_it() {
    run_scenario(3, 3, |simulation, nodes| {
        let fill_disk = |simulation: &mut Simulation, node| {
            let disk = &simulation.world.get_host(node).disk;
            disk.set_capacity_bytes(Some(disk.get_used_bytes()));
            simulation.run_for(2 * SECOND)
        };
        fill_disk(simulation, nodes[0])?;
        simulation.require_append_latency(SECOND, 100)?;
        fill_disk(simulation, nodes[1])?;
        assert_eq!(simulation.append_one_input(MAX_STALL)?, AppendState::Failed);
        nodes
            .iter()
            .for_each(|node| simulation.world.get_host(*node).disk.set_capacity_bytes(None));
        simulation.require_convergence()
    });
}

#[test]
fn a_failed_fsync_stops_the_node() {
    run_scenario(3, 3, |simulation, nodes| {
        let host = simulation.world.get_host(nodes[0]);
        host.may_fail = true;
        host.disk.fail_next_sync();
        simulation.require_append_latency(2 * SECOND, 1_000)?;
        assert!(simulation.world.get_host(nodes[0]).process.is_none());
        simulation.start_node(nodes[0])?;
        simulation.require_convergence()
    });
}

#[test]
fn a_takeover_needs_no_replica_of_the_metadata_group() {
    run_scenario(6, 3, |simulation, nodes| {
        let metadata_nodes = simulation.world.config.initial_map.metadata_group.replicas.clone();
        assert!(metadata_nodes.iter().all(|node| !nodes.contains(node)));
        let agents = simulation.world.list_nodes(Role::Agent);
        for node in metadata_nodes.iter().chain(&agents).chain(&nodes[..2]) {
            simulation.world.kill_process(*node);
        }
        [nodes[1], agents[0]].into_iter().try_for_each(|node| simulation.start_node(node))?;
        simulation.require_progress()?;
        metadata_nodes.into_iter().try_for_each(|node| simulation.start_node(node))
    });
}

#[test]
fn a_frozen_metadata_follower_delays_no_deployment() {
    run_scenario(5, 5, |simulation, nodes| {
        let deploy_module = |simulation: &mut Simulation| {
            let expected_count = simulation.fetch_deployments(0)?.len() + 1;
            let request = simulation.build_deploy_request();
            simulation.require_response(GroupId::METADATA, request)?;
            simulation.run_for(SECOND)?;
            assert_eq!(simulation.fetch_deployments(0)?.len(), expected_count);
            Ok(())
        };
        // The shard learns the metadata leader from this fetch.
        deploy_module(simulation)?;
        let leader = simulation.world.monitor.find_leader(GroupId::METADATA).unwrap().get_node();
        for follower in nodes[1..].iter().filter(|node| **node != leader) {
            simulation.world.freeze_process(*follower);
            (0..3).try_for_each(|_| deploy_module(simulation))?;
            simulation.world.resume_process(*follower);
        }
        Ok(())
    });
}
