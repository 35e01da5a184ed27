//! Nodes whose wall clock is wrong.

use std::time::Duration;

use tailfold_protocol::Role;

use crate::scenario::run_scenario;

const HOUR_S: i64 = 60 * 60;
const YEAR_S: i64 = 365 * 24 * HOUR_S;

/// The history check bounds every timestamp. The horizon is shorter than each offset, so a clock
/// that advances it makes the audit queries and the final reads fail.
async fn run_with_clock_offset(offset_s: i64) -> anyhow::Result<()> {
    run_scenario("--agents 1 --audit-horizon 30m", async |scenario| {
        let cluster = scenario.cluster;
        let [wrong_node, peer, _] = scenario.list_log_nodes().await?;
        for node in
            [wrong_node, cluster.list_nodes(Role::Agent)[0], cluster.list_nodes(Role::Gateway)[0]]
        {
            cluster.kill_nodes(&[node])?;
            cluster.start_node_with_clock_offset(node, offset_s)?;
        }
        scenario.wait_for_replicas().await?;
        scenario.wait_until_leading(wrong_node).await?;
        scenario.wait_for_progress().await?;
        // The wrong clock is now half of the reachable majority. The fault lasts long enough
        // that a stopped shard time would exceed the bound.
        cluster.kill_nodes(&[peer])?;
        tokio::time::sleep(Duration::from_secs(8)).await;
        scenario.wait_for_progress().await?;
        cluster.start_nodes(&[peer])?;
        scenario.wait_for_replicas().await
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn clocks_are_one_hour_ahead() -> anyhow::Result<()> {
    run_with_clock_offset(HOUR_S).await
}

#[tokio::test(flavor = "multi_thread")]
async fn clocks_are_one_hour_behind() -> anyhow::Result<()> {
    run_with_clock_offset(-HOUR_S).await
}

#[tokio::test(flavor = "multi_thread")]
async fn clocks_are_one_year_ahead() -> anyhow::Result<()> {
    run_with_clock_offset(YEAR_S).await
}

#[tokio::test(flavor = "multi_thread")]
async fn clocks_are_one_year_behind() -> anyhow::Result<()> {
    run_with_clock_offset(-YEAR_S).await
}
