//! Starts and reads on disks without a free byte.

use std::path::Path;

use tailfold_protocol::{
    InputOffset,
    cluster::GroupPlacement,
    shard::{Append, ShardRequest, ShardResponse, WorkloadQuery},
};
use tailfold_storage::fs::FileSystem;

use super::*;
use crate::world::DATA_DIRECTORY;

fn fill_disk(simulation: &mut Simulation, node: NodeId) {
    let disk = &simulation.world.get_host(node).disk;
    disk.set_capacity_bytes(Some(0));
}

/// Starts `node`, which must keep running, and rejoin once its disk has space.
fn start_and_free_disk(simulation: &mut Simulation, node: NodeId) -> Result<(), Violation> {
    simulation.start_node(node)?;
    simulation.run_for(2 * SECOND)?;
    simulation.world.get_host(node).disk.set_capacity_bytes(None);
    simulation.require_convergence()
}

#[test]
fn a_node_starts_on_a_full_disk_without_its_identity_file() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.world.kill_process(nodes[1]);
        let path = Path::new(DATA_DIRECTORY).join("identity");
        simulation.world.get_host(nodes[1]).disk.remove_file(&path).unwrap();
        fill_disk(simulation, nodes[1]);
        start_and_free_disk(simulation, nodes[1])
    });
}

#[test]
fn a_node_starts_on_a_full_disk_that_has_interrupted_the_creation_of_a_replica() {
    run_scenario(4, 3, |simulation, nodes| {
        let spare = *simulation.list_log_nodes().iter().find(|node| !nodes.contains(node)).unwrap();
        fill_disk(simulation, spare);
        let replicas = vec![nodes[0], nodes[1], spare];
        simulation
            .apply_change(Change::SetPlacements(vec![(SHARD, GroupPlacement { replicas })]))?;
        simulation.run_for(SECOND)?;
        simulation.world.kill_process(spare);
        let disk = &simulation.world.get_host(spare).disk;
        assert!(
            tailfold_log::list_stored_groups(disk, DATA_DIRECTORY.as_ref())
                .unwrap()
                .contains(&SHARD)
        );
        start_and_free_disk(simulation, spare)
    });
}

#[test]
fn reads_of_the_current_time_leave_the_reserve_of_a_full_disk_to_other_work() {
    run_scenario(3, 3, |simulation, nodes| {
        nodes.iter().for_each(|node| fill_disk(simulation, *node));
        let find_offset = |simulation: &mut Simulation, time| {
            let (_, request) = simulation.prepare_read(0, WorkloadQuery::OffsetAtTime { time });
            simulation.run_for(SECOND / 4)?;
            simulation.send_request(Recipient::Leader(SHARD), request, 2 * SECOND)
        };
        let mut last_result = Ok(Response::Done);
        while last_result.is_ok() {
            let time = simulation.get_true_time();
            last_result = find_offset(simulation, Some(time))?;
        }
        assert!(matches!(last_result, Err(Error::DiskFull { .. })), "{last_result:?}");
        for _ in 0..100 {
            find_offset(simulation, None)?.unwrap();
        }
        nodes
            .iter()
            .for_each(|node| simulation.world.get_host(*node).disk.set_capacity_bytes(None));
        simulation.require_convergence()
    });
}

#[test]
fn the_retry_of_a_saved_batch_gets_its_result_on_full_disks() {
    run_scenario(3, 3, |simulation, nodes| {
        let send_request = |simulation: &mut Simulation, request| {
            simulation.send_request(Recipient::Leader(SHARD), Request::Shard(request), 5 * SECOND)
        };
        let response = send_request(simulation, ShardRequest::OpenProducer)?;
        let Ok(Response::Shard(ShardResponse::Producer(producer))) = response else {
            panic!("{response:?}")
        };
        let send_batch = |simulation: &mut Simulation, sequence| {
            let append = Append { producer, sequence, ..Default::default() };
            let result = send_request(simulation, ShardRequest::Append(append))?;
            Ok::<_, Violation>(result.map(|response| match response {
                Response::Shard(ShardResponse::Appended(result)) => result,
                other => panic!("{other:?}"),
            }))
        };
        let original = send_batch(simulation, 0)?.unwrap();
        nodes.iter().for_each(|node| fill_disk(simulation, *node));
        simulation.run_for(3 * SECOND)?;
        let result = send_batch(simulation, 1)?;
        assert!(matches!(result, Err(Error::DiskFull { .. })), "{result:?}");
        assert_eq!(send_batch(simulation, 0)?, Ok(original));
        nodes
            .iter()
            .for_each(|node| simulation.world.get_host(*node).disk.set_capacity_bytes(None));
        simulation.require_convergence()
    });
}

#[test]
fn a_full_disk_of_the_leader_alone_fails_no_append() {
    run_scenario(3, 3, |simulation, nodes| {
        fill_disk(simulation, nodes[0]);
        simulation.measure_appends_at_interval(3 * SECOND, Duration::ZERO)?;
        assert_ne!(simulation.get_leader(), nodes[0]);
        simulation.world.get_host(nodes[0]).disk.set_capacity_bytes(None);
        simulation.require_convergence()
    });
}

#[test]
fn a_leader_without_a_free_byte_hands_over_to_a_follower_below_the_minimum_of_space() {
    run_scenario(3, 3, require_outputs_after_handover);
}

const CAPACITY_BYTES: u64 = 1 << 30;

fn restart_with_minimum_above_capacity(
    simulation: &mut Simulation,
    nodes: &[NodeId],
) -> Result<(), Violation> {
    simulation.world.config.replication.min_available_bytes = 2 * CAPACITY_BYTES;
    nodes.iter().for_each(|node| simulation.world.kill_process(*node));
    nodes.iter().try_for_each(|node| simulation.start_node(*node))?;
    simulation.measure_append_latency(6 * SECOND)?;
    simulation.require_convergence()
}

fn limit_disk_capacities(simulation: &mut Simulation, nodes: &[NodeId]) -> Result<(), Violation> {
    for node in nodes {
        simulation.world.get_host(*node).disk.set_capacity_bytes(Some(CAPACITY_BYTES));
    }
    simulation.run_for(4 * SECOND)
}

fn commit_time_entries(simulation: &mut Simulation) -> Result<(), Violation> {
    // Each of these reads commits an entry, until the leader's WAL has only its reserve left.
    for _ in 0..200 {
        let time = Some(simulation.get_true_time());
        let (_, request) = simulation.prepare_read(0, WorkloadQuery::OffsetAtTime { time });
        simulation.run_for(SECOND / 20)?;
        let _ = simulation.send_request(Recipient::Leader(SHARD), request, 2 * SECOND)?;
    }
    Ok(())
}

fn require_outputs_after_handover(
    simulation: &mut Simulation,
    nodes: &[NodeId],
) -> Result<(), Violation> {
    restart_with_minimum_above_capacity(simulation, nodes)?;
    let end = simulation.history.workloads[0].tails.output + 20;
    let agents = simulation.world.list_nodes(Role::Agent);
    agents.iter().for_each(|agent| simulation.world.kill_process(*agent));
    simulation.append_inputs(Traffic::CLIENTS[0], 0, &[Behavior::EmitTwice; 10]);
    simulation.run_for(2 * SECOND)?;
    limit_disk_capacities(simulation, nodes)?;

    let leader = simulation.get_leader();
    fill_disk(simulation, leader);
    commit_time_entries(simulation)?;
    agents.iter().try_for_each(|agent| simulation.start_node(*agent))?;
    let is_delivered = |simulation: &Simulation| simulation.traffic.has_delivered(0, end);
    assert!(simulation.run_until(MAX_STALL, is_delivered)?, "saved inputs have no outputs");
    assert_ne!(simulation.get_leader(), leader);
    nodes.iter().for_each(|node| simulation.world.get_host(*node).disk.set_capacity_bytes(None));
    simulation.require_convergence()
}

#[test]
fn a_burst_of_steps_leaves_the_reserve_of_a_full_disk_to_elections() {
    require_read_after_burst(None, true);
}

/// Known issue: a follower that lags as the disks fill can need a checkpoint, and cannot store it.
#[test]
#[should_panic(expected = "no replica reports a reachable leader")]
fn a_follower_that_lags_as_the_disks_fill_can_elect_a_leader() {
    require_read_after_burst(None, false);
}

#[test]
fn a_burst_of_steps_within_the_followers_apply_backlog_leaves_space_for_elections() {
    require_read_after_burst(Some(1 << 20), false);
}

#[test]
fn an_idle_cluster_without_a_backup_keeps_the_reserve_of_a_full_disk() {
    require_read_after_idle_period(false).unwrap();
}

/// Each batch of the backup needs an entry, which no full disk delays.
#[test]
fn the_backup_leaves_the_reserve_of_a_full_disk_to_elections() {
    require_read_after_idle_period(true).unwrap();
}

fn require_read_after_idle_period(has_archive: bool) -> Result<(), Violation> {
    let mut simulation = (0..)
        .map(|seed| start_simulation(seed, 3, 3).unwrap())
        .find(|simulation| simulation.world.config.archive.is_some() == has_archive)
        .unwrap();
    simulation.require_progress()?;
    simulation.require_convergence()?;
    simulation.run_for(6 * SECOND)?;
    simulation.list_log_nodes().iter().for_each(|node| fill_disk(&mut simulation, *node));
    simulation.run_for(1200 * SECOND)?;

    simulation.world.kill_process(simulation.get_leader());
    let query = WorkloadQuery::Inputs { from: InputOffset(0), limit: 1 };
    let (_, request) = simulation.prepare_read(0, query);
    let result = simulation.send_request(Recipient::Leader(SHARD), request, 5 * SECOND)?;
    assert!(result.is_ok(), "the shard answers no read: {result:?}");
    Ok(())
}

fn require_read_after_burst(max_unapplied_bytes: Option<u64>, waits_for_followers: bool) {
    run_scenario(3, 3, |simulation, nodes| {
        if let Some(size_bytes) = max_unapplied_bytes {
            simulation.world.config.replication.max_unapplied_bytes = size_bytes;
            nodes.iter().for_each(|node| simulation.world.kill_process(*node));
            nodes.iter().try_for_each(|node| simulation.start_node(*node))?;
            simulation.measure_append_latency(6 * SECOND)?;
        }
        let first_output = simulation.history.workloads[0].tails.output;
        let agents = simulation.world.list_nodes(Role::Agent);
        agents.iter().for_each(|agent| simulation.world.kill_process(*agent));
        for _ in 0..100 {
            simulation.append_inputs(Traffic::CLIENTS[0], 0, &[Behavior::EmitTwice; 300]);
            simulation.run_for(SECOND / 50)?;
        }
        let deadline = simulation.world.scheduler.now + MAX_STALL;
        for node in nodes.iter().filter(|_| waits_for_followers) {
            let applied_index = simulation.fetch_status(nodes[0])?.unwrap().applied_index;
            while simulation.fetch_status(*node)?.unwrap().applied_index < applied_index {
                assert!(simulation.world.scheduler.now < deadline, "{node} does not catch up");
            }
        }
        nodes.iter().for_each(|node| fill_disk(simulation, *node));
        agents.iter().try_for_each(|agent| simulation.start_node(*agent))?;
        simulation.run_for(5 * SECOND)?;

        simulation.world.kill_process(simulation.get_leader());
        let query = WorkloadQuery::Inputs { from: InputOffset(0), limit: 1 };
        let (_, request) = simulation.prepare_read(0, query);
        simulation.send_request(Recipient::Leader(SHARD), request, 5 * SECOND)?.unwrap();

        for node in nodes {
            simulation.world.get_host(*node).disk.set_capacity_bytes(None);
            simulation.start_node(*node)?;
        }
        // With the simulator's small segments, this backlog takes minutes on any disk.
        for output_count in (500..=60_000).step_by(500) {
            let end = first_output + output_count;
            let is_delivered = |simulation: &Simulation| simulation.traffic.has_delivered(0, end);
            assert!(simulation.run_until(MAX_STALL, is_delivered)?, "output_count={output_count}");
        }
        simulation.require_convergence()
    });
}
