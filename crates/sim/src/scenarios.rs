//! Scripted runs. The seed varies only their timing and options.

use std::time::Duration;

use rand::RngExt;
use tailfold_client::core::Recipient;
use tailfold_protocol::{GroupId, NodeId, Role, shard::WorkloadQuery};

use crate::{
    check::{AppendState, Violation, ensure},
    guest::Behavior,
    profile::Profile,
    simulation::Simulation,
    traffic::Traffic,
    world::Scheduler,
};

/// Cuts off C, commits on A and B, gives B an old image, cuts off A and reconnects C. B and C must
/// neither elect a leader nor answer, and everything must recover when A returns.
pub fn run_old_disk_scenario(seed: u64) -> Result<(), Violation> {
    const SHARD: GroupId = GroupId(0);
    let mut scheduler = Scheduler::new(seed);
    let profile = Profile {
        log_node_count: 3,
        replica_count: 3,
        shard_count: 1,
        lane_count: 1,
        short_audit_horizon: None,
        ..Profile::generate(&mut scheduler)
    };
    let first_index = scheduler.random.random_range(0..3);
    let [node_a, node_b, node_c] =
        [0, 1, 2].map(|index| NodeId::new(Role::Log, (first_index + index) % 3));
    let mut simulation = Simulation::start(profile, scheduler)?;
    simulation.require_progress()?;
    simulation.require_convergence()?;
    let old_image = simulation.world.get_host(node_b).disk.capture_image();
    let all_nodes: Vec<_> = simulation.world.hosts.keys().copied().collect();

    simulation.block_paths(&[node_c], &all_nodes, false);
    simulation.require_progress()?;

    let world = &mut simulation.world;
    world.get_host(node_b).is_power_failing = world.scheduler.random.random();
    world.kill_process(node_b);
    world.get_host(node_b).disk.restore_image(&old_image);
    world.network.unblock_paths(&mut world.scheduler, |_| true);
    simulation.block_paths(&[node_a], &all_nodes, false);
    simulation.start_node(node_b)?;

    let leader = simulation.world.monitor.find_leader(SHARD);

    let id = simulation.append_inputs(Traffic::CLIENTS[0], 0, &[Behavior::EmitOnce])[0];
    for _ in 0..5 {
        simulation.run_for(Duration::from_secs(1))?;
        // Nothing that B has written meanwhile may pass for proof at its next start.
        simulation.world.kill_process(node_b);
        simulation.start_node(node_b)?;
        simulation.run_for(Duration::from_secs(3))?;
        for node in [node_b, node_c] {
            let (_, request) = simulation.prepare_read(0, WorkloadQuery::Describe);
            let result = simulation.send_request(
                Recipient::Replica(SHARD, node),
                request,
                Duration::from_millis(200),
            )?;
            ensure!(
                result.is_err(),
                Linearizability,
                "{node} answered without {node_a}: {result:?}"
            );
        }
    }
    let is_saved = simulation.history.appends[id as usize].state == AppendState::Acknowledged;
    let has_elected = simulation.world.monitor.find_leader(SHARD) != leader;
    ensure!(
        !is_saved && !has_elected,
        ReplicaAgreement,
        "{node_b} and {node_c} replaced the leader {leader:?}"
    );

    simulation.world.network.unblock_paths(&mut simulation.world.scheduler, |_| true);
    simulation.require_progress()?;
    simulation.require_convergence()?;
    simulation.verify_histories()
}
