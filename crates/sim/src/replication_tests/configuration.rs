//! The path of deployments and directives from the metadata group to a shard.

use tailfold_protocol::{
    pause::{Directive, DirectiveAction},
    shard::{ShardRequest, ShardResponse},
};

use super::*;
use crate::traffic::APP;

#[test]
fn a_shard_applies_changes_while_its_leader_cannot_reach_the_metadata_leader() {
    run_scenario(6, 3, |simulation, nodes| {
        let others = Vec::from_iter(
            simulation.list_log_nodes().into_iter().filter(|node| !nodes.contains(node)),
        );
        let placement = tailfold_protocol::cluster::GroupPlacement { replicas: others.clone() };
        simulation.apply_change(Change::SetPlacements(vec![(GroupId::METADATA, placement)]))?;
        simulation.require_convergence()?;
        let monitor = &simulation.world.monitor;
        let metadata_leader = monitor.find_leader(GroupId::METADATA).unwrap().get_node();
        simulation.block_paths(nodes, &[metadata_leader], false);

        let request = simulation.build_deploy_request();
        simulation.require_response(GroupId::METADATA, request)?;
        for action in [DirectiveAction::Pause, DirectiveAction::Resume] {
            let directive = Directive { key: None, action };
            simulation.apply_change(Change::IssueDirective { app: "app".into(), directive })?;
            simulation.run_for(5 * SECOND)?;
            let request = Request::Shard(ShardRequest::DescribeApplication { app: APP });
            let Response::Shard(ShardResponse::Application(application)) =
                simulation.require_response(SHARD, request)?
            else {
                panic!("the shard does not describe its application");
            };
            assert_eq!(application.is_paused, action == DirectiveAction::Pause);
        }
        assert_eq!(simulation.fetch_deployments(0)?.len(), 2);
        let monitor = &simulation.world.monitor;
        assert_eq!(monitor.find_leader(GroupId::METADATA).unwrap().get_node(), metadata_leader);
        Ok(())
    });
}
