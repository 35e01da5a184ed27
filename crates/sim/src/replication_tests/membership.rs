//! Changes of the set of log nodes while inputs arrive.

use super::*;
use crate::profile::describe_node;

impl Simulation {
    fn fetch_voters(&mut self) -> Result<Vec<NodeId>, Violation> {
        let mut voters =
            self.fetch_status(self.get_leader())?.expect("the leader has a replica").voters;
        voters.sort();
        Ok(voters)
    }
}

#[test]
fn a_drained_leader_moves_to_a_new_node_and_deletes_its_files() {
    run_scenario(3, 3, |simulation, nodes| {
        let node = NodeId::new(Role::Log, 3);
        simulation.start_node(node)?;
        simulation.apply_change(Change::RegisterNode { node, info: describe_node(node) })?;
        simulation.apply_change(Change::SetDraining { node: nodes[0], is_draining: true })?;
        simulation.require_append_latency(20 * SECOND, 100)?;
        assert_eq!(simulation.fetch_voters()?, [nodes[1], nodes[2], node]);
        assert!(simulation.fetch_status(nodes[0])?.is_none());
        let files = simulation.world.get_host(nodes[0]).disk.list_files();
        assert!(!files.iter().any(|(path, _)| path.starts_with("/data/groups")), "{files:?}");
        simulation.apply_change(Change::RemoveNode { node: nodes[0] })?;
        simulation.world.kill_process(nodes[1]);
        Ok(())
    });
}

#[test]
fn a_node_that_stays_dead_is_replaced() {
    run_scenario(4, 3, |simulation, nodes| {
        let timeout = simulation.world.config.replication.dead_node_timeout;
        simulation.world.cut_power(nodes[1]);
        simulation.run_for(timeout + 15 * SECOND)?;
        let mut expected = simulation.list_log_nodes();
        expected.retain(|node| *node != nodes[1]);
        assert_eq!(simulation.fetch_voters()?, expected);
        simulation.world.kill_process(nodes[0]);
        Ok(())
    });
}

#[test]
fn the_replica_count_changes_without_a_stall() {
    run_scenario(5, 3, |simulation, _| {
        for replica_count in [5, 3] {
            simulation.apply_change(Change::SetReplicaCount(replica_count))?;
            simulation.require_append_latency(15 * SECOND, 100)?;
            assert_eq!(simulation.fetch_voters()?.len(), usize::from(replica_count));
        }
        Ok(())
    });
}
