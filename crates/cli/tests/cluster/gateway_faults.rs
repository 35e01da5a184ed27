//! Gateways that crash, freeze or are partitioned, alone and together with other roles.

use tailfold_protocol::Role;

use crate::scenario::run_scenario;

#[tokio::test(flavor = "multi_thread")]
async fn gateways_crash_freeze_and_lose_responses() -> anyhow::Result<()> {
    run_scenario("", async |scenario| {
        let gateways = scenario.cluster.list_nodes(Role::Gateway);
        scenario.crash_nodes(&gateways[..1]).await?;
        scenario.freeze_nodes(&gateways[1..]).await?;
        // Appends reach the log, and their acknowledgements do not come back.
        scenario.block_direction(&scenario.cluster.list_nodes(Role::Log), &gateways[..1]).await?;
        scenario.crash_nodes(&gateways).await
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_leader_and_gateway_fail_together() -> anyhow::Result<()> {
    run_scenario("", async |scenario| {
        let gateway = scenario.cluster.list_nodes(Role::Gateway)[0];
        let find_nodes = async || {
            anyhow::Ok([scenario.find_owner().await?, scenario.find_leader().await?, gateway])
        };
        scenario.freeze_nodes(&find_nodes().await?).await?;
        scenario.crash_nodes(&find_nodes().await?).await?;
        // The minority side has a leader, an owner and a gateway, and must answer nothing stale.
        scenario.isolate_nodes(&find_nodes().await?);
        scenario.hold_fault().await?;
        scenario.heal_network();
        Ok(())
    })
    .await
}
