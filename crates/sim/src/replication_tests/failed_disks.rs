//! The disk of a store fails while that of the WAL works.

use std::path::Path;

use super::*;
use crate::world::DATA_DIRECTORY;

const EIO: i32 = 5;
const EROFS: i32 = 30;

fn fail_store(simulation: &mut Simulation, node: NodeId, error_number: i32) {
    let directory = tailfold_log::get_group_directory(Path::new(DATA_DIRECTORY), SHARD);
    simulation.world.get_host(node).disk.fail_path(&directory, error_number);
}

#[test]
fn a_leader_whose_store_has_failed_hands_over_until_it_works_again() {
    for error_number in [EIO, EROFS] {
        run_scenario(3, 3, |simulation, nodes| {
            simulation.disable_log_tails(nodes)?;
            assert_eq!(simulation.get_leader(), nodes[0]);
            let term = simulation.fetch_term(nodes[1])?;
            fail_store(simulation, nodes[0], error_number);
            simulation.require_append_latency(20 * SECOND, 8_000)?;
            assert_eq!(simulation.fetch_term(nodes[1])?, term + 1);
            simulation.world.get_host(nodes[0]).disk.resume();
            simulation.require_convergence()
        });
    }
}

#[test]
fn a_failure_of_every_store_causes_no_election() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.disable_log_tails(nodes)?;
        let term = simulation.fetch_term(nodes[1])?;
        nodes.iter().for_each(|node| fail_store(simulation, *node, EROFS));
        simulation.append_one_input(SECOND)?;
        simulation.run_for(20 * SECOND)?;
        assert_eq!(simulation.fetch_term(nodes[1])?, term);
        nodes.iter().for_each(|node| simulation.world.get_host(*node).disk.resume());
        simulation.require_convergence()
    });
}

/// Makes only the writes of the cluster map fail, as on a failed disk whose stores are not due to seal.
fn fail_cluster_map(simulation: &mut Simulation, node: NodeId) {
    let path = Path::new(DATA_DIRECTORY).join("cluster-map.tmp");
    simulation.world.get_host(node).disk.fail_path(&path, EIO);
}

#[test]
fn a_leader_that_cannot_store_a_new_application_hands_over() {
    run_scenario(3, 3, |simulation, nodes| {
        fail_cluster_map(simulation, nodes[0]);
        simulation.deploy_transfers_as("new")?;
        simulation.run_for(7 * SECOND)?;
        assert_ne!(simulation.get_leader(), nodes[0]);
        simulation.world.get_host(nodes[0]).disk.resume();
        simulation.require_convergence()
    });
}

#[test]
fn an_application_that_no_node_can_store_causes_no_election() {
    run_scenario(3, 3, |simulation, nodes| {
        let term = simulation.fetch_term(nodes[1])?;
        nodes.iter().for_each(|node| fail_cluster_map(simulation, *node));
        simulation.deploy_transfers_as("new")?;
        simulation.run_for(20 * SECOND)?;
        assert_eq!(simulation.fetch_term(nodes[1])?, term);
        nodes.iter().for_each(|node| simulation.world.get_host(*node).disk.resume());
        simulation.require_convergence()
    });
}

#[test]
fn a_drain_moves_no_replica_to_a_spare_whose_data_disk_has_failed() {
    for spare_index in 0..2 {
        run_scenario(5, 3, |simulation, _| {
            let nodes = simulation.fetch_status(simulation.get_leader())?.unwrap().voters;
            let mut spares = simulation.list_log_nodes();
            spares.retain(|node| !nodes.contains(node));
            let failed = spares[spare_index];
            fail_cluster_map(simulation, failed);
            // An idle node notices the failure at the next change of the map.
            simulation.deploy_transfers_as("new")?;
            simulation
                .run_for(simulation.world.config.replication.dead_node_timeout + 10 * SECOND)?;
            simulation.apply_change(Change::SetDraining { node: nodes[2], is_draining: true })?;
            simulation.run_for(10 * SECOND)?;
            let voters = simulation.fetch_status(simulation.get_leader())?.unwrap().voters;
            assert!(
                !voters.contains(&failed) && !voters.contains(&nodes[2]),
                "{failed}: {voters:?}"
            );
            simulation.world.get_host(failed).disk.resume();
            simulation.require_convergence()
        });
    }
}

#[test]
fn a_node_reports_a_store_that_completes_no_checkpoint_until_it_works_again() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.disable_log_tails(nodes)?;
        fail_store(simulation, nodes[1], EIO);
        simulation.require_append_latency(20 * SECOND, 8_000)?;
        simulation.run_for(10 * SECOND)?;
        assert!(simulation.fetch_lane_status(nodes[1])?.has_failed_data_disk);
        assert!(!simulation.fetch_lane_status(nodes[2])?.has_failed_data_disk);
        simulation.world.get_host(nodes[1]).disk.resume();
        simulation.run_for(10 * SECOND)?;
        assert!(!simulation.fetch_lane_status(nodes[1])?.has_failed_data_disk);
        simulation.require_convergence()
    });
}

#[test]
fn the_wait_on_a_full_disk_counts_as_no_failure() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.disable_log_tails(nodes)?;
        fail_store(simulation, nodes[1], EIO);
        simulation.require_append_latency(20 * SECOND, 8_000)?;
        for (capacity_bytes, duration, expected) in
            [(Some(0), 20 * SECOND, false), (None, 8 * SECOND, false), (None, 15 * SECOND, true)]
        {
            simulation.world.get_host(nodes[1]).disk.set_capacity_bytes(capacity_bytes);
            simulation.run_for(duration)?;
            assert_eq!(simulation.fetch_lane_status(nodes[1])?.has_failed_data_disk, expected);
        }
        simulation.world.get_host(nodes[1]).disk.resume();
        simulation.require_convergence()
    });
}

#[test]
fn a_node_reports_that_it_cannot_store_the_cluster_map() {
    run_scenario(3, 3, |simulation, nodes| {
        fail_cluster_map(simulation, nodes[1]);
        simulation.deploy_transfers_as("new")?;
        simulation.run_for(7 * SECOND)?;
        for &node in nodes {
            let response =
                simulation.send_to_replica(GroupId::METADATA, node, Request::GetLaneStatus)?;
            let Ok(Response::LaneStatus(status)) = response else { panic!("{response:?}") };
            assert_eq!(status.has_failed_data_disk, node == nodes[1], "{node}");
        }
        simulation.world.get_host(nodes[1]).disk.resume();
        simulation.require_convergence()
    });
}

/// A known issue: nothing probes the data disk.
#[test]
#[should_panic(expected = "the idle node reports no failed data disk")]
fn an_idle_node_reports_a_failed_data_disk() {
    run_scenario(3, 3, |simulation, nodes| {
        // Covers the last checkpoint before the failure, and any periodic one after it.
        let duration = simulation.world.config.replication.seal_interval + 30 * SECOND;
        simulation.run_for(duration)?;
        fail_store(simulation, nodes[1], EIO);
        simulation.run_for(duration)?;
        let status = simulation.fetch_lane_status(nodes[1])?;
        assert!(status.has_failed_data_disk, "the idle node reports no failed data disk");
        simulation.world.get_host(nodes[1]).disk.resume();
        simulation.require_convergence()
    });
}

/// A known issue: the controller learns only of a cluster map that a node cannot store.
#[test]
#[should_panic(expected = "the drained node keeps its replica")]
fn a_drain_avoids_a_spare_that_stores_the_map_but_no_replica() {
    for spare_index in 0..2 {
        run_scenario(5, 3, |simulation, _| {
            let nodes = simulation.fetch_status(simulation.get_leader())?.unwrap().voters;
            let mut spares = simulation.list_log_nodes();
            spares.retain(|node| !nodes.contains(node));
            let failed = spares[spare_index];
            fail_store(simulation, failed, EIO);
            simulation.apply_change(Change::SetDraining { node: nodes[2], is_draining: true })?;
            simulation
                .run_for(simulation.world.config.replication.dead_node_timeout + 60 * SECOND)?;
            let voters = simulation.fetch_status(simulation.get_leader())?.unwrap().voters;
            assert!(!voters.contains(&nodes[2]), "the drained node keeps its replica: {voters:?}");
            simulation.world.get_host(failed).disk.resume();
            simulation.require_convergence()
        });
    }
}
