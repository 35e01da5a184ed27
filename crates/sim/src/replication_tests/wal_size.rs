//! A replica that makes no progress does not keep its node's WAL from being released.

use super::*;

impl Simulation {
    #[track_caller]
    fn assert_bounded_wal(&mut self, node: NodeId) {
        let files = self.world.get_host(node).disk.list_files();
        let wal_files = files.iter().filter(|(path, _)| path.starts_with("/data/wal"));
        let size_bytes: u64 = wal_files.map(|(_, size_bytes)| size_bytes).sum();
        let limit_bytes = self.world.config.wal.max_retained_bytes + (4 << 20);
        assert!(size_bytes < limit_bytes, "size_bytes={size_bytes}");
    }
}

#[test]
fn a_group_without_a_majority_does_not_pin_the_shared_wal() {
    run_scenario(5, 3, |simulation, nodes| {
        let metadata_nodes = simulation.world.config.initial_map.metadata_group.replicas.clone();
        let (shared, others): (Vec<_>, Vec<_>) =
            metadata_nodes.into_iter().partition(|node| nodes.contains(node));
        assert_eq!(shared.len(), 1);
        // A small entry, which causes no seal.
        simulation.apply_change(Change::SetReplicaCount(3))?;
        simulation.run_for(SECOND / 2)?;
        others.iter().for_each(|node| simulation.world.kill_process(*node));
        // Each append writes at least two blocks, so this writes more than 16 MiB.
        simulation.require_append_latency(60 * SECOND, 100)?;
        simulation.assert_bounded_wal(shared[0]);
        // The rewritten entries must survive a restart.
        simulation.world.kill_process(shared[0]);
        [shared[0], others[0]].into_iter().try_for_each(|node| simulation.start_node(node))?;
        simulation.apply_change(Change::SetReplicaCount(3))
    });
}

#[test]
fn a_follower_that_fetches_a_checkpoint_does_not_pin_the_shared_wal() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.world.config.replication.max_log_tail_bytes = Some(2 << 10);
        nodes.iter().for_each(|node| simulation.world.kill_process(*node));
        nodes[..2].iter().try_for_each(|node| simulation.start_node(*node))?;
        simulation.measure_append_latency(10 * SECOND)?;
        let config = simulation.world.config.replication.clone();
        simulation.world.config.replication.transfer_bytes_per_second = Some(1);
        simulation.start_node(nodes[2])?;
        // The metadata group writes more than 12 MiB to the same WAL.
        for _ in 0..3_000 {
            simulation.apply_change(Change::SetReplicaCount(3))?;
            simulation.run_for(APPEND_INTERVAL)?;
        }
        simulation.assert_bounded_wal(nodes[2]);
        simulation.world.config.replication = config;
        simulation.world.kill_process(nodes[2]);
        simulation.start_node(nodes[2])?;
        simulation.require_convergence()
    });
}
