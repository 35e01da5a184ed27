//! What `force-sole-voter` leaves behind: the nodes of the lost majority, and the changes only they had.

use std::time::Duration;

use anyhow::{Result, ensure};
use tailfold_bench::{
    cluster::{ManagedCluster, deploy_guest},
    guests::Guest,
};
use tailfold_client::Client;
use tailfold_protocol::{
    GroupId, NodeId, Role, access::Grant, metadata::Change, replication::ReplicaStatus,
};

use crate::support::{WAIT_TIMEOUT, acquire_cluster_permit, start_cluster, wait_until};

const LOST_NODES: [NodeId; 2] = [NodeId::new(Role::Log, 0), NodeId::new(Role::Log, 1)];
const SURVIVOR: NodeId = NodeId::new(Role::Log, 2);

async fn list_replicas(client: &Client, node: NodeId) -> Vec<ReplicaStatus> {
    let status = client.with_timeout(Duration::from_secs(2)).fetch_log_node_status(node).await;
    status.into_iter().flat_map(|status| status.lanes).flat_map(|lane| lane.replicas).collect()
}

async fn wait_for_three_voters(client: &Client) -> Result<()> {
    wait_until("every group has three confirmed voters", async || {
        let map = client.get_cluster_map();
        let mut confirmed_count = 0;
        for (node, _) in map.list_nodes(Role::Log) {
            let is_confirmed = |replica: &&ReplicaStatus| {
                replica.unconfirmed_reason.is_none()
                    && replica.voters.len() == 3
                    && replica.voters.contains(&SURVIVOR)
            };
            confirmed_count +=
                list_replicas(client, node).await.iter().filter(is_confirmed).count();
        }
        confirmed_count == 3 * map.list_groups().count()
    })
    .await
}

/// Kills the lost nodes, and makes the survivor the only voter of every group.
async fn override_membership(cluster: &ManagedCluster, client: &Client) -> Result<()> {
    cluster.kill_nodes(&LOST_NODES)?;
    cluster.start_nodes(&[SURVIVOR])?;
    for group in client.get_cluster_map().list_groups() {
        let is_accepted = async || client.force_sole_voter(SURVIVOR, group).await.is_ok();
        wait_until("the survivor accepts the override", is_accepted).await?;
    }
    let is_recovered =
        async || client.get_cluster_map().recoveries.contains_key(&GroupId::METADATA);
    wait_until("the metadata group has recovered", is_recovered).await
}

/// Starts the lost majority with its disks. It changes its own map before it reaches the others.
async fn run_returning_majority(is_removed: bool) -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("--agents 1").await?;
    let access = cluster.get_access();
    let client = access.connect_client(1, WAIT_TIMEOUT).await?;
    let token = client.create_token(Grant::new_admin("revoked"), None).await?;
    let old_map = client.get_cluster_map();
    wait_for_three_voters(&client).await?;
    override_membership(&cluster, &client).await?;
    if is_removed {
        for node in LOST_NODES {
            cluster.add_node(Role::Log)?;
            client.apply_change(Change::SetDraining { node, is_draining: true }, None).await?;
            let is_accepted = async || {
                let result = client.apply_change(Change::RemoveNode { node }, None).await;
                result.is_ok()
            };
            wait_until("the lost node is removed", is_accepted).await?;
        }
    }
    client.apply_change(Change::RevokeToken { name: "revoked".into() }, None).await?;
    let recovered_at = client.get_cluster_map().recoveries[&GroupId::METADATA];
    drop(client);

    let mut others = [Role::Log, Role::Gateway].map(|role| cluster.list_nodes(role)).concat();
    others.retain(|node| !LOST_NODES.contains(node));
    cluster.kill_nodes(&others)?;
    cluster.start_nodes(&LOST_NODES)?;
    let mut old_access = access.clone();
    old_access.client_config.cluster_map = (*old_map).clone();
    let old_client = old_access.connect_client(1, WAIT_TIMEOUT).await?;
    old_client.create_token(Grant::new_admin("abandoned"), None).await?;
    cluster.start_nodes(&others)?;
    if is_removed {
        wait_until("the lost majority has no leader", async || {
            let replicas = [
                list_replicas(&old_client, LOST_NODES[0]).await,
                list_replicas(&old_client, LOST_NODES[1]).await,
            ];
            replicas.iter().flatten().all(|replica| replica.leader.is_none())
        })
        .await?;
    }

    let client = cluster.get_access().connect_client(1, WAIT_TIMEOUT).await?;
    wait_for_three_voters(&client).await?;
    let map = client.fetch_cluster_map().await?;
    ensure!(map.find_grant(&token.compute_hash()).is_err(), "the revoked token is valid");
    ensure!(map.recoveries[&GroupId::METADATA] == recovered_at, "an abandoned map was adopted");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_nodes_do_not_replace_the_cluster_map() -> Result<()> {
    run_returning_majority(true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_abandoned_majority_rejoins_without_its_map() -> Result<()> {
    run_returning_majority(false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_application_without_deployments_is_unknown() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("--agents 1").await?;
    let client = cluster.get_access().connect_client(1, WAIT_TIMEOUT).await?;
    wait_for_three_voters(&client).await?;
    cluster.kill_nodes(&[SURVIVOR])?;
    let app = deploy_guest(&client, Guest::Ledger).await?;
    let name = client.get_cluster_map().applications[app.0 as usize].name.clone();
    override_membership(&cluster, &client).await?;
    let changes = [
        Change::Rollback {
            app: name.clone(),
            allows_state_change: false,
            allowed_changes: Default::default(),
        },
        Change::Promote {
            app: name.clone(),
            allows_state_change: false,
            allowed_changes: Default::default(),
        },
    ];
    for change in changes {
        let result = client.apply_change(change, None).await;
        let is_unknown = matches!(result, Err(tailfold_protocol::Error::UnknownApplication(_)));
        ensure!(is_unknown, "{result:?}");
    }
    deploy_guest(&client, Guest::Ledger).await.map(drop)
}

async fn wait_for_leaderless_replicas(client: &Client, nodes: &[NodeId]) -> Result<()> {
    wait_until("the running replicas have no leader", async || {
        let mut leaderless_count = 0;
        for node in nodes {
            let replicas = list_replicas(client, *node).await;
            leaderless_count += replicas.iter().filter(|replica| replica.leader.is_none()).count();
        }
        leaderless_count == nodes.len() * client.get_cluster_map().list_groups().count()
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_override_needs_the_survivor_with_the_most_entries() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("--agents 1").await?;
    let client = cluster.get_access().connect_client(1, WAIT_TIMEOUT).await?;
    wait_for_three_voters(&client).await?;
    let [lagging, dead] = LOST_NODES;
    cluster.kill_nodes(&[lagging])?;
    client.create_token(Grant::new_admin("recent"), None).await?;
    cluster.kill_nodes(&[dead])?;
    wait_for_leaderless_replicas(&client, &[SURVIVOR]).await?;
    // Without its marks, the lagging node forms no majority with the survivor.
    let mut config = cluster.get_access().client_config.node;
    config.id = lagging;
    crate::support::delete_marks(&config)?;
    cluster.start_nodes(&[lagging])?;
    wait_for_leaderless_replicas(&client, &[lagging, SURVIVOR]).await?;

    let group = GroupId::METADATA;
    let result = client.force_sole_voter(lagging, group).await;
    ensure!(format!("{result:?}").contains("log-2 is running and has"), "{result:?}");
    let is_accepted = async || client.force_sole_voter(SURVIVOR, group).await.is_ok();
    wait_until("the survivor accepts the override", is_accepted).await?;
    let result = client.force_sole_voter(lagging, group).await;
    ensure!(format!("{result:?}").contains("log-2 leads the group"), "{result:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn force_confirm_refuses_a_replica_that_has_lost_data() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("--agents 1").await?;
    let client = cluster.get_access().connect_client(1, WAIT_TIMEOUT).await?;
    wait_for_three_voters(&client).await?;
    let emptied = LOST_NODES[0];
    cluster.kill_nodes(&LOST_NODES)?;
    wait_for_leaderless_replicas(&client, &[SURVIVOR]).await?;
    std::fs::remove_dir_all(cluster.get_data_directory(emptied)?)?;
    cluster.start_nodes(&[emptied])?;
    wait_for_leaderless_replicas(&client, &[emptied]).await?;
    let result = client.force_confirm(emptied, GroupId(0)).await;
    ensure!(format!("{result:?}").contains("has lost data"), "{result:?}");
    wait_until("the status says that the node lacks data", async || {
        let mut command = tokio::process::Command::new(crate::support::BINARY);
        let output = command.args(["status", "--cluster"]).arg(cluster.get_path()).output().await;
        output.is_ok_and(|output| {
            String::from_utf8_lossy(&output.stdout).contains("Lacking data: log-0")
        })
    })
    .await
}
