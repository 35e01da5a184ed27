//! Changes of membership and certificates through the command line, under recorded load.

use std::{collections::BTreeSet, fs, time::Duration};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tailfold_bench::cluster::DiskFault;
use tailfold_client::{Client, ClientConfig};
use tailfold_cluster::Signal;
use tailfold_protocol::{NodeId, Role};
use tailfold_transport::credentials::IDENTITY_FILE;

use crate::{
    scenario::{Scenario, run_scenario},
    support::{REFUSAL_TIMEOUT, run_json_command, wait_until},
};

async fn administer(scenario: &Scenario<'_>, arguments: &str) -> Result<Value> {
    let command = format!("{arguments} --cluster {}", scenario.cluster.get_path().display());
    let result = tokio::time::timeout(Duration::from_secs(120), run_json_command(&command)).await;
    result.with_context(|| format!("`tailfold {arguments}` timed out"))?
}

async fn retire_node(scenario: &Scenario<'_>, node: NodeId) -> Result<()> {
    administer(scenario, &format!("node drain {node}")).await?;
    administer(scenario, &format!("node remove {node}")).await?;
    scenario.cluster.kill_nodes(&[node])?;
    scenario.wait_for_progress().await
}

/// Waits until every group has a leader whose voters satisfy `is_expected`.
async fn wait_for_voters(
    scenario: &Scenario<'_>,
    is_expected: impl Fn(&[NodeId]) -> bool,
) -> Result<()> {
    wait_until("every group has the expected voters", async || {
        let status = scenario.recorder.client.fetch_cluster_status().await;
        let leaders = status.list_leaders().filter(|(_, replica)| is_expected(&replica.voters));
        leaders.count() == status.shards.len() + 1
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn replaces_every_log_node() -> Result<()> {
    run_scenario("", async |scenario| {
        let old_nodes = scenario.cluster.list_nodes(Role::Log);
        let refusal =
            administer(scenario, "node remove log-0").await.err().context("not refused")?;
        ensure!(refusal.to_string().contains("node drain log-0"), "{refusal}");
        for node in &old_nodes {
            scenario.cluster.add_node(Role::Log)?;
            retire_node(scenario, *node).await?;
        }
        wait_for_voters(scenario, |voters| {
            voters.len() == 3 && !voters.iter().any(|node| old_nodes.contains(node))
        })
        .await?;
        // Their configured maps name only nodes that no longer exist.
        scenario.cluster.restart_node(NodeId::new(Role::Gateway, 0))?;
        scenario.cluster.wait_until_ready()
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn replaces_a_dead_log_node_with_a_spare() -> Result<()> {
    run_scenario("", async |scenario| {
        let dead_node = scenario.find_leader().await?;
        scenario.cluster.kill_nodes(&[dead_node])?;
        scenario.cluster.add_node(Role::Log)?;
        administer(scenario, &format!("node drain {dead_node}")).await?;
        administer(scenario, &format!("node remove {dead_node}")).await?;
        // Progress after a second failure needs the new node's vote.
        scenario.cluster.kill_nodes(&[scenario.find_leader().await?])
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn added_log_nodes_take_replicas_from_full_disks() -> Result<()> {
    run_scenario("", async |scenario| {
        let full_nodes = scenario.cluster.list_nodes(Role::Log);
        let set_available_bytes = |available_bytes| {
            let fault = DiskFault { available_bytes, ..Default::default() };
            full_nodes.iter().try_for_each(|node| scenario.cluster.set_disk_fault(*node, fault))
        };
        let has_moved_replicas = async || {
            let status = scenario.recorder.client.fetch_cluster_status().await;
            full_nodes.iter().all(|node| {
                status.log_nodes[node].as_ref().is_ok_and(|node_status| {
                    let replicas = node_status.lanes.iter().flat_map(|lane| &lane.replicas);
                    replicas.count() < status.shards.len()
                })
            })
        };
        let add_nodes = async || {
            // Below `min_available_bytes`. The remainder lets the groups commit their changes.
            set_available_bytes(Some(128 << 20))?;
            for _ in &full_nodes {
                scenario.cluster.add_node(Role::Log)?;
            }
            wait_until("each full node has deleted a shard", has_moved_replicas).await?;
            set_available_bytes(None)
        };
        scenario.run_outage(add_nodes).await
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn replaces_the_replicas_of_a_lost_zone_without_an_operator() -> Result<()> {
    let options = "--log-nodes 6 --agents 6 --tuning replication.dead_node_timeout=5s";
    run_scenario(options, async |scenario| {
        let map = scenario.recorder.client.get_cluster_map();
        let get_zone = |node: &NodeId| &map.nodes[node].zone;
        let count_zones =
            |nodes: &[NodeId]| nodes.iter().map(get_zone).collect::<BTreeSet<_>>().len();
        // The recorder's two gateways are in the other zones.
        let lost_zone = get_zone(&NodeId::new(Role::Log, 2));
        let lost_nodes: Vec<_> =
            map.nodes.keys().copied().filter(|node| get_zone(node) == lost_zone).collect();

        scenario.cluster.signal_nodes(&lost_nodes, Signal::STOP)?;
        scenario.wait_for_progress().await?;
        wait_for_voters(scenario, |voters| {
            voters.len() == 3 && !voters.iter().any(|node| lost_nodes.contains(node))
        })
        .await?;
        scenario.cluster.signal_nodes(&lost_nodes, Signal::CONT)?;
        wait_for_voters(scenario, |voters| voters.len() == 3 && count_zones(voters) == 3).await
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn grows_to_five_replicas_and_survives_two_failures() -> Result<()> {
    run_scenario("", async |scenario| {
        ensure!(
            administer(scenario, "node set-replicas 5").await.is_err(),
            "only 3 log nodes exist"
        );
        scenario.cluster.add_node(Role::Log)?;
        scenario.cluster.add_node(Role::Log)?;
        administer(scenario, "node set-replicas 5").await?;
        wait_for_voters(scenario, |voters| voters.len() == 5).await?;
        scenario.cluster.kill_nodes(&scenario.cluster.list_nodes(Role::Log)[..2])
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn replaces_every_agent() -> Result<()> {
    run_scenario("--agents 2", async |scenario| {
        let old_agents = scenario.cluster.list_nodes(Role::Agent);
        let new_agent = scenario.cluster.add_node(Role::Agent)?;
        administer(scenario, &format!("node drain {new_agent}")).await?;
        administer(scenario, &format!("node undrain {new_agent}")).await?;
        for agent in old_agents {
            retire_node(scenario, agent).await?;
        }
        ensure!(scenario.find_owner().await? == new_agent);
        let nodes = administer(scenario, "node list").await?;
        let ids = nodes["nodes"]
            .as_array()
            .context("no nodes")?
            .iter()
            .filter_map(|node| node["id"].as_str());
        ensure!(ids.filter(|id| id.starts_with("agent")).eq(["agent-2"]), "{nodes}");
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn rotates_certificates_and_then_refuses_the_old_ones() -> Result<()> {
    run_scenario("", async |scenario| {
        let created = administer(scenario, "node add client").await?;
        let directory = created["nodes"][0]["directory"].as_str().context("no directory")?;
        let mut config = ClientConfig::load(directory.as_ref())?;
        (config.token, config.timeout) =
            (scenario.cluster.get_access().client_config.token, Duration::from_secs(10));
        let old_identity = fs::read(config.node.directory.join(IDENTITY_FILE))?;
        let old_trust = fs::read_to_string(config.node.directory.join("trusted-cas.pem"))?;

        administer(scenario, "certificates renew").await?;
        for step in ["trusted_new_authority", "reissued_certificates", "retired_old_authority"] {
            ensure!(administer(scenario, "certificates rotate-ca").await?["step"] == step);
            scenario.hold_fault().await?;
        }
        Client::connect(config.clone()).await?.fetch_cluster_map().await?;

        // A holder of the old key trusts both authorities, so only the log nodes can refuse it.
        let new_trust = fs::read_to_string(config.node.directory.join("trusted-cas.pem"))?;
        fs::write(config.node.directory.join("trusted-cas.pem"), old_trust + &new_trust)?;
        fs::write(config.node.directory.join(IDENTITY_FILE), old_identity)?;
        config.timeout = REFUSAL_TIMEOUT;
        let refusal =
            Client::connect(config).await.err().context("the old certificate is accepted")?;
        ensure!(refusal.to_string().contains("UnknownCA"), "{refusal}");
        Ok(())
    })
    .await
}
