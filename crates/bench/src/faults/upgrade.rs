//! Rolling restarts, and a rolling upgrade through the activation of the latest format version.

use std::time::Duration;

use anyhow::{Context, ensure};
use tailfold_client::Client;
use tailfold_protocol::{NodeId, Role, cluster::ClusterMap, version::FormatVersion};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::cluster::ManagedCluster;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The part of the duration that remains for the activation.
const ACTIVATION_SHARE: f64 = 0.2;

/// Returns half of the agents, the log nodes, the other agents and the gateways, so that leaders of
/// each release meet agents and followers of each release.
pub(super) fn plan_upgrade_order(map: &ClusterMap) -> Vec<NodeId> {
    let list_nodes = |role| map.list_nodes(role).map(|(node, _)| node).collect::<Vec<_>>();
    let agents = list_nodes(Role::Agent);
    let (first_agents, last_agents) = agents.split_at(agents.len() / 2);
    [first_agents, &list_nodes(Role::Log), last_agents, &list_nodes(Role::Gateway)].concat()
}

/// Calls `restart_node` for `nodes` in order, evenly spread over `duration`. A log node rejoins before
/// the next restart. Nothing is restarted or awaited after `end`.
pub(super) async fn restart_in_turn(
    client: &Client,
    nodes: &[NodeId],
    (duration, end): (Duration, Instant),
    restart_node: impl AsyncFn(NodeId) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let start = Instant::now();
    for (index, &node) in (0..).zip(nodes) {
        sleep_until(start + duration * index / nodes.len() as u32).await;
        if Instant::now() >= end {
            break;
        }
        restart_node(node).await?;
        let rejoin = async {
            while node.role == Role::Log && !has_rejoined(client, node).await {
                sleep(POLL_INTERVAL).await;
            }
        };
        _ = timeout_at(end, rejoin).await;
    }
    Ok(())
}

/// Restarts `nodes` in turn with the cluster's own executable. Fails unless the latest version
/// becomes active within `duration`, and only after the last restart.
pub(super) async fn upgrade_nodes(
    cluster: &ManagedCluster,
    client: &Client,
    nodes: &[NodeId],
    duration: Duration,
    report_step: &dyn Fn(&str),
) -> anyhow::Result<()> {
    let is_active = || client.get_cluster_map().active_version == FormatVersion::LATEST;
    let end = Instant::now() + duration;
    let upgrade_node = async |node| {
        ensure!(!is_active(), "the version was activated before the upgrade of {node}");
        report_step(&format!("upgrade {node}"));
        cluster.replace_binary(node, None)
    };
    let upgrade = async {
        restart_in_turn(
            client,
            nodes,
            (duration.mul_f64(1.0 - ACTIVATION_SHARE), end),
            upgrade_node,
        )
        .await?;
        report_step("wait for the activation");
        while !is_active() {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    };
    timeout(duration, upgrade)
        .await
        .context("the upgrade and the activation exceeded --fault-duration")?
}

/// Returns whether each replica of `node` votes and knows its leader.
async fn has_rejoined(client: &Client, node: NodeId) -> bool {
    let status = client.fetch_cluster_status().await;
    status.log_nodes[&node].as_ref().is_ok_and(|answer| {
        answer.lanes.iter().flat_map(|lane| &lane.replicas).all(|replica| {
            replica.unconfirmed_reason.is_none()
                && replica.leader.is_some()
                && replica.voters.contains(&node)
        })
    })
}
