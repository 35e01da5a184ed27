//! Agents that crash, freeze or are partitioned.

use tailfold_protocol::Role;

use crate::scenario::run_scenario;

#[tokio::test(flavor = "multi_thread")]
async fn owner_freezes_and_then_crashes() -> anyhow::Result<()> {
    run_scenario("", async |scenario| {
        scenario.freeze_nodes(&[scenario.find_owner().await?]).await?;
        scenario.crash_nodes(&[scenario.find_owner().await?]).await
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_is_partitioned_in_each_direction() -> anyhow::Result<()> {
    run_scenario("", async |scenario| {
        let log_nodes = scenario.cluster.list_nodes(Role::Log);
        scenario.block_direction(&[scenario.find_owner().await?], &log_nodes).await?;
        scenario.block_direction(&log_nodes, &[scenario.find_owner().await?]).await?;
        scenario.isolate_nodes(&[scenario.find_owner().await?]);
        scenario.hold_fault().await?;
        scenario.heal_network();
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn one_agent_serves_every_workload() -> anyhow::Result<()> {
    run_scenario("--agents 9", async |scenario| {
        let agents = scenario.cluster.list_nodes(Role::Agent);
        scenario.cluster.kill_nodes(&agents[1..])?;
        scenario.wait_for_progress().await?;
        scenario
            .run_outage(async || {
                scenario.cluster.kill_nodes(&agents[..1])?;
                tokio::time::sleep(std::time::Duration::from_secs(2)).await;
                scenario.cluster.start_nodes(&agents[8..])
            })
            .await
    })
    .await
}
