//! Nodes that start from a disk whose membership the group has left, or from their first directory.

use tailfold_storage::fs::DiskImage;

use super::*;
use crate::{profile::describe_node, world::DATA_DIRECTORY};

const FIRST_NODE: NodeId = NodeId::new(Role::Log, 0);

impl Simulation {
    /// Replaces the machine of `node`, and gives it the data directory that `init` wrote.
    fn reinstall_node(&mut self, node: NodeId) {
        self.world.cut_power(node);
        let disk = &self.world.get_host(node).disk;
        disk.restore_image(&DiskImage::default());
        tailfold_log::write_bootstrap_marker(disk, DATA_DIRECTORY.as_ref()).unwrap();
    }

    /// Grows a cluster of one log node to three. Stops the first, whose disk returns to the time
    /// before the growth, or with `is_reinstalled` to the cluster's creation.
    fn rewind_first_node(&mut self, is_reinstalled: bool) -> Result<[NodeId; 2], Violation> {
        let image = self.world.get_host(FIRST_NODE).disk.capture_image();
        // The group's next election then follows the same entry as that of the image.
        self.world.cut_power(FIRST_NODE);
        self.start_node(FIRST_NODE)?;
        self.require_progress()?;
        let added_nodes = [1, 2].map(|index| NodeId::new(Role::Log, index));
        for node in added_nodes {
            self.start_node(node)?;
            self.apply_change(Change::RegisterNode { node, info: describe_node(node) })?;
        }
        self.require_append_latency(15 * SECOND, 1000)?;
        self.require_convergence()?;
        assert_eq!(self.fetch_status(FIRST_NODE)?.unwrap().voters.len(), 3);
        if is_reinstalled {
            self.reinstall_node(FIRST_NODE);
        } else {
            self.world.cut_power(FIRST_NODE);
            self.world.get_host(FIRST_NODE).disk.restore_image(&image);
        }
        self.measure_append_latency(SECOND)?;
        Ok(added_nodes)
    }
}

/// Like [`run_scenario`], which finds the leader by its messages and so needs several replicas.
fn run_on_one_node(scenario: impl Fn(&mut Simulation) -> Result<(), Violation>) {
    for seed in 0..SEED_COUNT {
        let run_seed = || {
            let mut simulation = start_simulation(seed, 1, 3)?;
            simulation.require_progress()?;
            scenario(&mut simulation)?;
            simulation.require_progress()?;
            simulation.verify_histories()
        };
        run_seed().unwrap_or_else(|violation: Violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn a_former_sole_voter_rejoins() {
    for is_reinstalled in [false, true] {
        run_on_one_node(|simulation| {
            let [peer, _] = simulation.rewind_first_node(is_reinstalled)?;
            simulation.start_node(FIRST_NODE)?;
            simulation.measure_append_latency(5 * SECOND)?;
            simulation.require_convergence()?;
            simulation.world.kill_process(peer);
            Ok(())
        });
    }
}

#[test]
fn a_former_sole_voter_that_reaches_only_clients_acknowledges_nothing() {
    for is_reinstalled in [false, true] {
        run_on_one_node(|simulation| {
            let peers = simulation.rewind_first_node(is_reinstalled)?;
            simulation.block_paths(&[FIRST_NODE, Traffic::CLIENTS[0]], &peers, false);
            simulation.world.monitor.forked_node = Some(FIRST_NODE);
            simulation.start_node(FIRST_NODE)?;
            simulation.run_for(5 * SECOND)?;
            simulation.require_no_commit()?;
            simulation.heal_network();
            simulation.require_convergence()
        });
    }
}

#[test]
fn a_former_sole_voter_that_was_elected_in_isolation_acknowledges_nothing() {
    for is_reinstalled in [false, true] {
        run_on_one_node(|simulation| {
            let peers = simulation.rewind_first_node(is_reinstalled)?;
            let others =
                [simulation.list_servers(), simulation.world.list_nodes(Role::Gateway)].concat();
            simulation.block_paths(&[FIRST_NODE], &others, false);
            simulation.world.monitor.forked_node = Some(FIRST_NODE);
            simulation.start_node(FIRST_NODE)?;
            simulation.run_for(5 * SECOND)?;

            let client = Traffic::CLIENTS[0];
            simulation.block_paths(&[client], &peers, false);
            let world = &mut simulation.world;
            world.network.unblock_paths(&mut world.scheduler, |path| {
                [(client, FIRST_NODE), (FIRST_NODE, client)].contains(path)
            });
            let id = simulation.append_inputs(client, 0, &[Behavior::EmitOnce])[0] as usize;
            simulation.run_for(15 * SECOND)?;
            assert_ne!(simulation.history.appends[id].state, AppendState::Acknowledged);

            simulation.heal_network();
            simulation.require_convergence()
        });
    }
}

/// The second process cannot know whether the first one acknowledged an entry of the fork.
#[test]
fn a_former_sole_voter_keeps_a_fork_from_before_its_start() {
    for is_detected_before_reboot in [false, true] {
        run_on_one_node(|simulation| {
            simulation.rewind_first_node(false)?;
            let others =
                [simulation.list_servers(), simulation.world.list_nodes(Role::Gateway)].concat();
            simulation.block_paths(&[FIRST_NODE], &others, false);
            simulation.world.monitor.forked_node = Some(FIRST_NODE);
            for is_connected in [false, is_detected_before_reboot, true] {
                simulation.world.cut_power(FIRST_NODE);
                simulation.start_node(FIRST_NODE)?;
                simulation.run_for(5 * SECOND)?;
                if is_connected {
                    simulation.heal_network();
                    simulation.run_for(20 * SECOND)?;
                }
            }
            let reason = simulation.fetch_status(FIRST_NODE)?.unwrap().unconfirmed_reason;
            assert!(reason.as_ref().is_some_and(|text| text.contains("differs")), "{reason:?}");

            simulation.reinstall_node(FIRST_NODE);
            simulation.start_node(FIRST_NODE)?;
            simulation.require_convergence()
        });
    }
}

#[test]
fn the_survivor_of_an_override_resumes_alone_after_a_reboot() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.run_for(SECOND)?;
        nodes[1..].iter().for_each(|node| simulation.world.kill_process(*node));
        simulation.run_for(10 * SECOND)?;
        simulation.send_to_all_replicas(nodes[0], Request::ForceSoleVoter)?;
        simulation.require_progress()?;
        simulation.world.cut_power(nodes[0]);
        simulation.start_node(nodes[0])?;
        simulation.require_progress()?;
        nodes[1..].iter().try_for_each(|node| simulation.start_node(*node))?;
        simulation.require_convergence()
    });
}

#[test]
fn an_image_of_an_overrides_survivor_does_not_lead_once_the_group_has_regrown() {
    run_scenario(3, 3, |simulation, nodes| {
        let (survivor, peers) = (nodes[0], &nodes[1..]);
        simulation.run_for(SECOND)?;
        peers.iter().for_each(|node| simulation.world.kill_process(*node));
        simulation.run_for(10 * SECOND)?;
        simulation.send_to_all_replicas(survivor, Request::ForceSoleVoter)?;
        simulation.measure_append_latency(5 * SECOND)?;
        let image = simulation.world.get_host(survivor).disk.capture_image();
        peers.iter().try_for_each(|node| simulation.start_node(*node))?;
        simulation.require_convergence()?;
        simulation.measure_append_latency(5 * SECOND)?;

        simulation.world.cut_power(survivor);
        simulation.world.get_host(survivor).disk.restore_image(&image);
        // The clients notice that their connections are lost.
        simulation.measure_append_latency(15 * SECOND)?;
        simulation.block_paths(&[survivor], peers, false);
        simulation.start_node(survivor)?;
        simulation.run_for(5 * SECOND)?;
        assert_eq!(simulation.fetch_status(survivor)?.unwrap().leader, None);
        simulation.heal_network();
        simulation.require_convergence()
    });
}

#[test]
fn two_reinstalled_nodes_do_not_recover_from_a_lagging_third() {
    run_scenario(3, 3, |simulation, nodes| {
        let (lagging, current) = (nodes[2], &nodes[..2]);
        simulation.world.kill_process(lagging);
        simulation.measure_append_latency(SECOND)?;
        let image = simulation.world.get_host(current[0]).disk.capture_image();
        current.iter().for_each(|node| simulation.reinstall_node(*node));
        nodes.iter().try_for_each(|node| simulation.start_node(*node))?;
        simulation.require_no_commit()?;
        let reason = simulation.fetch_status(current[0])?.unwrap().unconfirmed_reason.unwrap();
        assert!(reason.contains("lacks data"), "{reason}");

        simulation.world.cut_power(current[0]);
        simulation.world.get_host(current[0]).disk.restore_image(&image);
        simulation.start_node(current[0])?;
        simulation.require_convergence()
    });
}

#[test]
fn old_disks_on_a_minority_do_not_recover_an_earlier_membership() {
    for is_drained in [false, true] {
        run_scenario(5, 3, |simulation, nodes| {
            let [first, second, lagging] = [nodes[0], nodes[1], nodes[2]];
            let mut others = simulation.list_log_nodes();
            others.retain(|node| !nodes.contains(node));
            let mut images =
                [first, second].map(|node| simulation.world.get_host(node).disk.capture_image());
            simulation.world.kill_process(lagging);
            if is_drained {
                simulation.apply_change(Change::SetDraining { node: second, is_draining: true })?;
                images[1] = DiskImage::default();
            } else {
                simulation.apply_change(Change::SetReplicaCount(5))?;
            }
            simulation.measure_append_latency(20 * SECOND)?;
            for (node, image) in [first, second].into_iter().zip(&images) {
                simulation.world.cut_power(node);
                simulation.world.get_host(node).disk.restore_image(image);
            }
            // The clients notice that their connections are lost.
            simulation.append_one_input(15 * SECOND)?;
            simulation.block_paths(nodes, &others, false);
            nodes.iter().try_for_each(|node| simulation.start_node(*node))?;
            simulation.append_one_input(5 * SECOND)?;
            simulation.run_for(5 * SECOND)?;
            assert_eq!(simulation.fetch_status(first)?.unwrap().leader, None);
            simulation.heal_network();
            simulation.require_convergence()
        });
    }
}

/// A known issue: neither the node nor the client has any evidence of the group's growth.
#[test]
#[should_panic(expected = "Durability: workload 0 offset")]
fn a_former_sole_voter_acknowledges_nothing_to_a_client_with_an_old_map() {
    run_on_one_node(|simulation| {
        let client = Traffic::CLIENTS[0];
        simulation.rewind_first_node(false)?;
        simulation.world.kill_process(client);
        let others = [simulation.list_servers(), simulation.world.list_nodes(Role::Gateway)];
        simulation.block_paths(&[FIRST_NODE, client], &others.concat(), false);
        [FIRST_NODE, client].into_iter().try_for_each(|node| simulation.start_node(node))?;
        simulation.run_for(5 * SECOND)?;
        let state = simulation.append_one_input(5 * SECOND)?;
        assert_ne!(state, AppendState::Acknowledged, "the former sole voter acknowledged an input");
        simulation.heal_network();
        Ok(())
    });
}
