//! Promise 3 for a node that fails before the cluster has recovered from the earlier faults.

use std::time::Duration;

use tailfold_protocol::{NodeId, Role};

use crate::{
    check::{Check, Violation},
    simulation::Simulation,
};

/// Enough for a rejoin or a redemption that does not depend on the failed node.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(300);

impl Simulation {
    /// Kills one log node, requires progress if the others include a confirmed majority, and starts
    /// the node again.
    pub fn require_progress_without_one_node(&mut self) -> Result<(), Violation> {
        let failed_node = self.draw_log_node();
        tracing::info!(time = self.world.scheduler.now.0, %failed_node, "stopping early");
        self.world.kill_process(failed_node);
        self.run_for(CONFIRMATION_DELAY)?;
        // A shard needs the metadata group until it has installed the first deployment.
        let is_deployed = self.history.workloads.iter().all(|workload| !workload.inputs.is_empty());
        if is_deployed && self.has_confirmed_majorities(failed_node)?
            && let Err(violation) = self.require_progress()
            // A peer can prove meanwhile that a replica has an old image.
            && (violation.check != Check::Liveness || self.has_confirmed_majorities(failed_node)?)
        {
            return Err(violation);
        }
        self.start_node(failed_node)
    }

    /// Returns whether most voters of each membership that a shard replica reports are confirmed
    /// and intact.
    fn has_confirmed_majorities(&mut self, failed_node: NodeId) -> Result<bool, Violation> {
        let mut nodes = self.world.list_nodes(Role::Log);
        nodes.retain(|node| *node != failed_node);
        for shard in self.world.config.initial_map.list_shards() {
            let (mut confirmed_nodes, mut memberships) = (Vec::new(), Vec::new());
            for node in &nodes {
                let Some(status) = self.fetch_replica_status(shard, *node)? else { continue };
                if status.unconfirmed_reason.is_none() && status.corruption.is_none() {
                    confirmed_nodes.push(*node);
                }
                let voters = [status.voters, status.rejoining_voters].concat();
                memberships.extend((!voters.is_empty()).then_some(voters));
            }
            let has_majority = |voters: &Vec<NodeId>| {
                2 * voters.iter().filter(|voter| confirmed_nodes.contains(voter)).count()
                    > voters.len()
            };
            if memberships.is_empty() || !memberships.iter().all(has_majority) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
