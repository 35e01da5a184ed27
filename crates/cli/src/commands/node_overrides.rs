//! The `tailfold node` commands with which an operator overrides a safety rule of replication.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use anyhow::ensure;
use futures_util::future::join_all;
use serde_json::json;
use tailfold_client::Client;
use tailfold_protocol::{
    Error, GroupId, NodeId, Role, replication::ReplicaStatus, shard::ShardRequest,
};

use crate::output::{OutputArguments, print_note};

const APPLY_TIMEOUT: Duration = Duration::from_secs(60);
const APPLY_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct OverrideArguments {
    node: NodeId,
    /// Only this shard [default: every affected replica on the node]
    #[arg(long, value_name = "N")]
    shard: Option<u32>,
    /// Confirm that saved inputs that this node's disk lacks may be lost
    #[arg(long)]
    accept_data_loss: bool,
}

impl OverrideArguments {
    /// Returns the groups to override. `condition` describes `is_affected` in messages.
    async fn select_groups(
        &self,
        client: &Client,
        condition: &str,
        is_affected: impl Fn(&ReplicaStatus) -> bool,
    ) -> anyhow::Result<Vec<GroupId>> {
        let node = self.node;
        ensure!(node.role == Role::Log, "{node} is not a log node");
        let status = client.fetch_log_node_status(node).await?;
        let groups: Vec<_> = (status.lanes.iter().flat_map(|lane| &lane.replicas))
            .filter(|replica| {
                is_affected(replica) && self.shard.is_none_or(|shard| shard == replica.group.0)
            })
            .map(|replica| replica.group)
            .collect();
        ensure!(!groups.is_empty(), "{node} has no matching {condition} replica");
        ensure!(
            self.accept_data_loss,
            "{node} has {} {condition} replicas. If its disk is out of date, this command loses \
             saved inputs. Restart the missing log nodes instead, or pass --accept-data-loss",
            groups.len()
        );
        Ok(groups)
    }
}

/// Fails with each distinct error in `results`, and the `groups` that it applies to.
fn check_results(groups: &[GroupId], results: Vec<Result<(), Error>>) -> anyhow::Result<()> {
    let success_count = results.iter().flatten().count();
    let mut groups_by_error = BTreeMap::<_, Vec<_>>::new();
    for (group, result) in groups.iter().zip(results) {
        if let Err(error) = result {
            let name =
                if *group == GroupId::METADATA { "metadata".into() } else { group.to_string() };
            groups_by_error.entry(error.to_string()).or_default().push(name);
        }
    }
    let failures: Vec<_> = (groups_by_error.iter())
        .map(|(error, names)| format!("groups {}: {error}", names.join(", ")))
        .collect();
    ensure!(
        failures.is_empty(),
        "the override applied to {success_count} of {} groups\n{}",
        groups.len(),
        failures.join("\n")
    );
    Ok(())
}

pub async fn force_confirm(
    client: &Client,
    arguments: OverrideArguments,
    output: OutputArguments,
) -> anyhow::Result<()> {
    let is_unconfirmed = |replica: &ReplicaStatus| replica.unconfirmed_reason.is_some();
    let groups = arguments.select_groups(client, "unconfirmed", is_unconfirmed).await?;
    let (mut epoch_requests, mut results) = (Vec::new(), Vec::new());
    for &group in &groups {
        let result = client.force_confirm(arguments.node, group).await;
        // The group's next leader can be another replica, which knows nothing of the override.
        if group != GroupId::METADATA && result.is_ok() {
            epoch_requests.push((group, client.request_shard(group, ShardRequest::BeginEpoch)));
        }
        results.push(result);
    }
    for (shard, request) in epoch_requests {
        if let Err(error) = request.await {
            print_note(&format!("the recovery of shard {shard} is not recorded: {error}"));
        }
    }
    check_results(&groups, results)?;
    output.print_result(&json!({ "confirmed_groups": groups }), |_| {
        format!("Confirmed {} replicas on {}.", groups.len(), arguments.node)
    })
}

/// Returns the groups whose replica on `node` names a leader that answers no read. A replica names its
/// leader for some time after the loss of the majority, and waiting for these reads outlasts that time.
async fn list_silent_groups(client: &Client, node: NodeId) -> anyhow::Result<BTreeSet<GroupId>> {
    ensure!(node.role == Role::Log, "{node} is not a log node");
    let (status, client) =
        (client.fetch_log_node_status(node).await?, client.with_status_timeout());
    let probe_group = async |group| {
        let has_answered = match group {
            GroupId::METADATA => client.fetch_cluster_map().await.is_ok(),
            shard => client.fetch_shard_status(shard).await.is_ok(),
        };
        (!has_answered).then_some(group)
    };
    let replicas = status.lanes.iter().flat_map(|lane| &lane.replicas);
    let groups = replicas.filter(|replica| replica.leader.is_some()).map(|replica| replica.group);
    Ok(join_all(groups.map(probe_group)).await.into_iter().flatten().collect())
}

/// Waits until the replicas of `groups` on `node` have applied their present logs, which are then
/// durable. A node before release 0.4 does not report the end of its log.
async fn wait_until_applied(
    client: &Client,
    node: NodeId,
    groups: &[GroupId],
) -> anyhow::Result<()> {
    let (deadline, mut end_indexes) = (Instant::now() + APPLY_TIMEOUT, BTreeMap::new());
    loop {
        let status = client.fetch_log_node_status(node).await?;
        let mut replicas = status.lanes.iter().flat_map(|lane| &lane.replicas).collect::<Vec<_>>();
        replicas.retain(|replica| {
            let last_index = replica.last_position.map(|position| position.index);
            let end_index = *end_indexes.entry(replica.group).or_insert(last_index);
            groups.contains(&replica.group) && Some(replica.applied_index) < end_index
        });
        let Some(replica) = replicas.first() else { return Ok(()) };
        ensure!(
            Instant::now() < deadline,
            "{node} has not applied the override of group {} within {APPLY_TIMEOUT:?}; check \
             `tailfold status`",
            replica.group
        );
        tokio::time::sleep(APPLY_POLL_INTERVAL).await;
    }
}

pub async fn force_sole_voter(
    client: &Client,
    arguments: OverrideArguments,
    output: OutputArguments,
) -> anyhow::Result<()> {
    let silent_groups = list_silent_groups(client, arguments.node).await?;
    let is_leaderless = |replica: &ReplicaStatus| {
        replica.leader.is_none() || silent_groups.contains(&replica.group)
    };
    let groups = arguments.select_groups(client, "leaderless", is_leaderless).await?;
    check_results(&groups, client.force_sole_voter_in(arguments.node, &groups).await)?;
    wait_until_applied(client, arguments.node, &groups).await?;
    output.print_result(&json!({ "overridden_groups": groups }), |_| {
        format!(
            "{} is now the only voter of {} groups. Empty the data directories of the lost nodes \
             before starting them.",
            arguments.node,
            groups.len()
        )
    })
}
