//! Log nodes that crash, freeze, restart or are partitioned.

use std::time::Duration;

use tailfold_protocol::Role;

use crate::scenario::run_scenario;

#[tokio::test(flavor = "multi_thread")]
async fn leader_freezes_and_then_crashes() -> anyhow::Result<()> {
    run_scenario("", async |scenario| {
        scenario.freeze_nodes(&[scenario.find_leader().await?]).await?;
        scenario.crash_nodes(&[scenario.find_leader().await?]).await?;
        scenario.crash_nodes(&[scenario.find_leader().await?]).await
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn leader_is_partitioned_from_peers_but_not_from_clients() -> anyhow::Result<()> {
    run_scenario("", async |scenario| {
        let [leader, followers @ ..] = scenario.list_log_nodes().await?;
        scenario.cluster.network.block_direction(&followers, &[leader]);
        scenario.block_direction(&[leader], &followers).await?;

        let [leader, followers @ ..] = scenario.list_log_nodes().await?;
        scenario.block_direction(&[leader], &followers).await?;
        let [leader, followers @ ..] = scenario.list_log_nodes().await?;
        scenario.block_direction(&followers, &[leader]).await
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn leader_loses_one_follower_and_then_all_agents() -> anyhow::Result<()> {
    run_scenario("", async |scenario| {
        let [leader, follower, _] = scenario.list_log_nodes().await?;
        scenario.cluster.network.block_direction(&[follower], &[leader]);
        scenario.block_direction(&[leader], &[follower]).await?;

        // A log majority still reaches the agents, so output must resume.
        let leader = scenario.find_leader().await?;
        let agents = scenario.cluster.list_nodes(Role::Agent);
        scenario.cluster.network.block_direction(&agents, &[leader]);
        scenario.block_direction(&[leader], &agents).await
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn output_resumes_when_one_of_two_killed_log_nodes_restarts() -> anyhow::Result<()> {
    run_scenario("", async |scenario| {
        let [leader, follower, _] = scenario.list_log_nodes().await?;
        scenario
            .run_outage(async || {
                scenario.cluster.kill_nodes(&[leader, follower])?;
                tokio::time::sleep(Duration::from_secs(2)).await;
                scenario.cluster.start_nodes(&[follower])
            })
            .await
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn every_node_restarts_in_turn() -> anyhow::Result<()> {
    run_scenario("", async |scenario| {
        for role in [Role::Log, Role::Agent, Role::Gateway] {
            for node in scenario.cluster.list_nodes(role) {
                scenario.cluster.restart_node(node)?;
                scenario.wait_for_replicas().await?;
                scenario.wait_for_progress().await?;
            }
        }
        Ok(())
    })
    .await
}
