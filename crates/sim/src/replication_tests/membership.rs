//! Changes of the set of log nodes while inputs arrive.

use tailfold_protocol::cluster::GroupPlacement;
use tailfold_storage::fs::DiskImage;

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

/// A new replica says that it lacks data until it learns that its addition is committed. If it were
/// promoted before that, one lost disk would look like a lost majority.
#[test]
fn a_learner_that_loses_power_before_its_addition_commits_is_not_promoted() {
    run_scenario(4, 3, |simulation, nodes| {
        let (leader, followers) = (nodes[0], &nodes[1..]);
        let all_nodes = simulation.list_log_nodes();
        let joining = *all_nodes.iter().find(|node| !nodes.contains(node)).unwrap();
        // A checkpoint that precedes the addition lets the learner catch up without a commit.
        simulation.world.config.replication.seal_interval = SECOND;
        simulation.world.kill_process(leader);
        simulation.start_node(leader)?;
        simulation.measure_append_latency(6 * SECOND)?;
        assert_eq!(simulation.get_leader(), leader);
        simulation.world.freeze_process(joining);
        let placement = GroupPlacement { replicas: vec![leader, followers[0], joining] };
        simulation.apply_change(Change::SetPlacements(vec![(SHARD, placement)]))?;
        let set_write_latency = |simulation: &mut Simulation, latency| {
            for node in followers {
                simulation.world.get_host(*node).added_write_latency = latency;
            }
        };
        set_write_latency(simulation, 3 * SECOND);
        simulation.world.resume_process(joining);
        simulation.run_for(2 * SECOND)?;
        let status = simulation.fetch_status(joining)?.unwrap();
        assert!(status.unconfirmed_reason.unwrap().contains("lacks data"));
        assert_eq!(status.voters.len(), 3, "the learner has no checkpoint");

        // The commit does not reach the learner, whose last answer is recent.
        set_write_latency(simulation, Duration::ZERO);
        simulation.wait_for_message(
            leader,
            |body| matches!(body, RaftBody::AppendResponse { index, .. } if *index > status.applied_index),
        )?;
        simulation.world.cut_power(joining);
        simulation.measure_append_latency(SECOND)?;
        assert!(!simulation.fetch_voters()?.contains(&joining));
        all_nodes.iter().for_each(|node| simulation.world.cut_power(*node));
        simulation.world.get_host(leader).disk.restore_image(&DiskImage::default());
        all_nodes.iter().try_for_each(|node| simulation.start_node(*node))?;
        simulation.require_convergence()
    });
}

#[test]
fn a_voter_that_is_being_replaced_regains_its_vote_after_a_power_loss() {
    run_scenario(4, 3, |simulation, nodes| {
        let all_nodes = simulation.list_log_nodes();
        let successor = *all_nodes.iter().find(|node| !nodes.contains(node)).unwrap();
        // The move does not end, and the controller does not undo it.
        simulation.world.freeze_process(successor);
        simulation.apply_change(Change::SetDraining { node: nodes[2], is_draining: true })?;
        let placement = GroupPlacement { replicas: vec![nodes[0], nodes[1], successor] };
        simulation.apply_change(Change::SetPlacements(vec![(SHARD, placement)]))?;
        simulation.run_for(SECOND)?;
        simulation.world.cut_power(nodes[2]);
        simulation.start_node(nodes[2])?;
        simulation.measure_append_latency(5 * SECOND)?;
        assert_eq!(simulation.fetch_status(nodes[2])?.unwrap().unconfirmed_reason, None);
        simulation.world.kill_process(nodes[1]);
        simulation.require_append_latency(SECOND, 1000)?;
        simulation.world.resume_process(successor);
        simulation.start_node(nodes[1])
    });
}
