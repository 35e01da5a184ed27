//! Removes the agents that started from a join file and ended without leaving the cluster.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tailfold_protocol::{NodeId, metadata::Change};

use crate::{node::Gateway, status::NodeState};

/// An agent is removed when it is unreachable in this many consecutive checks.
const CHECK_COUNT: u32 = 10;

pub(crate) async fn remove_unreachable_agents(gateway: Arc<Gateway>, timeout: Duration) {
    let mut failure_counts = BTreeMap::<NodeId, u32>::new();
    loop {
        tokio::time::sleep(timeout / CHECK_COUNT).await;
        let previous_counts = std::mem::take(&mut failure_counts);
        if !gateway.client.get_cluster_map().nodes.keys().any(|node| node.is_joined_agent()) {
            continue;
        }
        let Ok(report) = gateway.fetch_report().await else { continue };
        // After an outage of all agents, output must resume without a new registration.
        if !report.agents.iter().any(|agent| agent.state == NodeState::Up) {
            continue;
        }
        let unreachable = report.agents.iter().filter(|agent| agent.state == NodeState::NoLease);
        for node in unreachable.map(|agent| agent.id).filter(|node| node.is_joined_agent()) {
            let count = previous_counts.get(&node).map_or(1, |count| count + 1);
            failure_counts.insert(node, count);
            if count >= CHECK_COUNT
                && let Err(error) =
                    gateway.client.apply_change(Change::RemoveNode { node }, None).await
            {
                tracing::warn!(%error, %node, "cannot remove an unreachable agent");
            }
        }
    }
}
