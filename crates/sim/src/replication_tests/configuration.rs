//! The path of deployments and directives from the metadata group to a shard.

use tailfold_protocol::{
    cluster::GroupPlacement,
    pause::{Directive, DirectiveAction},
    shard::{ShardRequest, ShardResponse},
};

use super::*;
use crate::traffic::APP;

impl Simulation {
    fn place_metadata_group(&mut self, replicas: &[NodeId]) -> Result<(), Violation> {
        let placement = GroupPlacement { replicas: replicas.to_vec() };
        self.apply_change(Change::SetPlacements(vec![(GroupId::METADATA, placement)]))
    }

    /// Moves the metadata group off the shard's `nodes`, and returns its replicas with the leader first.
    fn separate_metadata_group(&mut self, nodes: &[NodeId]) -> Result<Vec<NodeId>, Violation> {
        let mut others = self.list_log_nodes();
        others.retain(|node| !nodes.contains(node));
        self.place_metadata_group(&others)?;
        self.require_convergence()?;
        let leader = self.world.monitor.find_leader(GroupId::METADATA).unwrap().get_node();
        others.sort_by_key(|node| *node != leader);
        Ok(others)
    }

    /// Requires that a deployment, a pause and a resumption reach the shard under one metadata leader.
    fn require_application_updates(&mut self) -> Result<(), Violation> {
        let metadata_leader = self.world.monitor.find_leader(GroupId::METADATA);
        let request = self.build_deploy_request();
        self.require_response(GroupId::METADATA, request)?;
        for action in [DirectiveAction::Pause, DirectiveAction::Resume] {
            let directive = Directive { key: None, action };
            self.apply_change(Change::IssueDirective { app: "app".into(), directive })?;
            self.run_for(MAX_STALL)?;
            let request = Request::Shard(ShardRequest::DescribeApplication { app: APP });
            let Response::Shard(ShardResponse::Application(application)) =
                self.require_response(SHARD, request)?
            else {
                panic!("the shard does not describe its application");
            };
            assert_eq!(application.is_paused, action == DirectiveAction::Pause);
        }
        assert_eq!(self.fetch_deployments(0)?.len(), 2);
        assert_eq!(self.world.monitor.find_leader(GroupId::METADATA), metadata_leader);
        Ok(())
    }
}

#[test]
fn a_shard_applies_changes_while_its_leader_cannot_reach_the_metadata_leader() {
    run_scenario(6, 3, |simulation, nodes| {
        let replicas = simulation.separate_metadata_group(nodes)?;
        simulation.block_paths(nodes, &replicas[..1], false);
        simulation.require_application_updates()
    });
}

#[test]
fn a_shard_fetches_changes_from_a_metadata_replica_that_the_placement_omits() {
    run_scenario(6, 3, |simulation, nodes| {
        let replicas = simulation.separate_metadata_group(nodes)?;
        simulation.block_paths(nodes, &replicas[..2], false);
        // The new replica cannot catch up, so the move does not end.
        simulation.place_metadata_group(&[replicas[0], replicas[1], nodes[2]])?;
        simulation.require_application_updates()
    });
}

#[test]
fn a_leader_that_reaches_no_metadata_replica_hands_over_for_a_change() {
    run_scenario(6, 3, |simulation, nodes| {
        let replicas = simulation.separate_metadata_group(nodes)?;
        simulation.block_paths(&nodes[..1], &replicas, false);
        simulation.require_application_updates()
    });
}
