//! An archive that a running cluster receives through restarts without a handover.

use tailfold_protocol::{Role, backup::BackupRequest};

use crate::{
    profile::Profile,
    simulation::{MAX_STALL, Simulation},
    world::Scheduler,
};

fn start_without_archive(seed: u64) -> Option<Simulation> {
    let mut scheduler = Scheduler::new(seed);
    let profile = Profile {
        log_node_count: 3,
        replica_count: 3,
        shard_count: 3,
        short_audit_horizon: None,
        ..Profile::generate(&mut scheduler)
    };
    let simulation = Simulation::start(profile, scheduler).unwrap();
    simulation.world.config.archive.is_none().then_some(simulation)
}

#[test]
fn an_archive_that_killed_nodes_restart_with_receives_the_backup() {
    for mut simulation in (0..).filter_map(start_without_archive).take(3) {
        simulation.require_progress().unwrap();
        simulation.world.config.archive = Some(Default::default());
        let nodes = simulation.world.list_nodes(Role::Log);
        for &node in &nodes[..2] {
            simulation.world.kill_process(node);
            simulation.start_node(node).unwrap();
        }
        let time = simulation.get_true_time();
        simulation.run_for(2 * MAX_STALL).unwrap();
        let backup = simulation.request_backup(BackupRequest::GetStatus).unwrap();
        let period = backup.get_restorable_period();
        assert!(period.is_some_and(|period| period.end >= time), "{backup:?}");
        assert_eq!(backup.list_failing_nodes(), [nodes[2]]);
    }
}
