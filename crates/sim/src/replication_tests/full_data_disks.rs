//! Followers whose data disks are full, while their WALs have space.

use std::path::Path;

use tailfold_protocol::{
    memory::MemoryCharge,
    shard::{ShardRequest, ShardResponse, ShardStatus},
    wait::Blocker,
};

use super::*;
use crate::world::DATA_DIRECTORY;

const ENOSPC: i32 = 28;
const MEMORY_BYTES: usize = 1 << 30;
/// Below `min_available_bytes`, and more than the WAL needs.
const FULL_CAPACITY_BYTES: u64 = 1 << 30;

/// Saves a backlog, fills the followers' disks, charges `used_bytes` to their memory budgets, and
/// starts the agents.
fn start_backlog(
    simulation: &mut Simulation,
    nodes: &[NodeId],
    used_bytes: usize,
) -> Result<Vec<MemoryCharge>, Violation> {
    let config = &mut simulation.world.config;
    config.replication.min_available_bytes = 2 * FULL_CAPACITY_BYTES;
    config.replication.max_unapplied_bytes = 4 << 10;
    (config.store.seal_size_bytes, config.memory_bytes) = (4 << 10, MEMORY_BYTES);
    simulation.disable_log_tails(nodes)?;
    let agents = simulation.world.list_nodes(Role::Agent);
    agents.iter().for_each(|agent| simulation.world.kill_process(*agent));
    let (leader, mut charges) = (simulation.get_leader(), Vec::new());
    let followers = Vec::from_iter(nodes.iter().filter(|node| **node != leader));
    let directory = tailfold_log::get_group_directory(Path::new(DATA_DIRECTORY), SHARD);
    for node in &followers {
        simulation.world.get_host(**node).disk.fail_path(&directory, ENOSPC);
    }
    // Flushes fail before the nodes measure their space, so these inputs exceed the followers' limits.
    for _ in 0..100 {
        simulation.append_inputs(Traffic::CLIENTS[0], 0, &[Behavior::EmitTwice; 100]);
        simulation.run_for(SECOND / 20)?;
    }
    for node in followers {
        let host = simulation.world.get_host(*node);
        host.disk.set_capacity_bytes(Some(FULL_CAPACITY_BYTES));
        charges.push(host.process.as_ref().unwrap().memory.charge(used_bytes));
    }
    simulation.run_for(2 * SECOND)?;
    agents.iter().try_for_each(|agent| simulation.start_node(*agent))?;
    simulation.run_for(20 * SECOND)?;
    Ok(charges)
}

fn free_disks(simulation: &mut Simulation, nodes: &[NodeId]) -> Result<(), Violation> {
    for node in nodes {
        let disk = &simulation.world.get_host(*node).disk;
        disk.set_capacity_bytes(None);
        disk.resume();
    }
    simulation.require_convergence()
}

fn fetch_shard_status(simulation: &mut Simulation) -> Result<Box<ShardStatus>, Violation> {
    match simulation.require_response(SHARD, Request::Shard(ShardRequest::GetStatus))? {
        Response::Shard(ShardResponse::Status(status)) => Ok(status),
        other => panic!("expected a status: {other:?}"),
    }
}

#[test]
fn steps_commit_while_the_memory_of_followers_with_full_disks_lasts() {
    run_scenario(3, 3, |simulation, nodes| {
        start_backlog(simulation, nodes, 0)?;
        let status = fetch_shard_status(simulation)?;
        assert_eq!(status.processed_input_count, status.input_count);
        free_disks(simulation, nodes)
    });
}

#[test]
fn followers_without_space_and_memory_are_reported_as_full_disks() {
    run_scenario(3, 3, |simulation, nodes| {
        let charges = start_backlog(simulation, nodes, MEMORY_BYTES / 5 * 4)?;
        let status = fetch_shard_status(simulation)?;
        let mut waits = status.waits.iter().flatten();
        assert!(waits.any(|wait| wait.blocker == Blocker::Storage), "{status:?}");
        for request in
            [ShardRequest::OpenProducer, ShardRequest::OpenPortableProducer { secret: 1 }]
        {
            let result = simulation.send_request(
                Recipient::Leader(SHARD),
                Request::Shard(request),
                SECOND,
            )?;
            assert!(matches!(result, Err(Error::DiskFull { .. })), "{result:?}");
        }
        drop(charges);
        free_disks(simulation, nodes)
    });
}

#[test]
#[should_panic(expected = "the shard commits no command")]
fn a_command_commits_beside_followers_without_space_and_memory() {
    run_scenario(3, 3, |simulation, nodes| {
        let charges = start_backlog(simulation, nodes, MEMORY_BYTES / 5 * 4)?;
        let request = Request::Shard(ShardRequest::BeginEpoch);
        let result = simulation.send_request(Recipient::Leader(SHARD), request, 5 * SECOND);
        assert!(matches!(result, Ok(Ok(_))), "the shard commits no command: {result:?}");
        drop(charges);
        free_disks(simulation, nodes)
    });
}
