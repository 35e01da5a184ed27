//! Nodes that are slow rather than dead.

use std::time::Duration;

use tailfold_bench::faults::shaper::Impairment;
use tailfold_gateway::status::fetch_cluster_report;
use tailfold_protocol::NodeId;

use crate::{
    scenario::{Scenario, run_scenario},
    support::wait_until,
};

/// Far above the delays of a loaded test machine.
const DELAY: Impairment = Impairment::Delay(Duration::from_millis(500));

/// Delays the packets of `node` until the status names it and the busiest workload has left it.
async fn delay_node(scenario: &Scenario<'_>, node: NodeId) -> anyhow::Result<()> {
    let expected_cause = format!("{node} is degraded");
    let find_cause = async || {
        let report = fetch_cluster_report(&scenario.recorder.client).await.unwrap();
        let mut causes = report.problems.into_iter().map(|problem| problem.cause);
        causes.find(|cause| cause.starts_with(&expected_cause))
    };
    let is_named = async || find_cause().await.is_some();
    scenario.cluster.network.shaper.set_impairment(node, Some(DELAY));
    wait_until("the status names the node", async || is_named().await).await?;
    wait_until("the workload has left the node", async || {
        let info = scenario.describe_busiest().await;
        info.is_ok_and(|info| info.log_leader != node && info.owner != Some(node))
    })
    .await?;
    scenario.wait_for_progress().await?;
    scenario.cluster.network.shaper.set_impairment(node, None);
    match wait_until(&format!("{node} has recovered"), async || !is_named().await).await {
        Err(error) => Err(error.context(format!("cause={:?}", find_cause().await))),
        result => result,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn delayed_leader_and_owner_are_named_and_replaced() -> anyhow::Result<()> {
    run_scenario("", async |scenario| {
        delay_node(scenario, scenario.find_leader().await?).await?;
        delay_node(scenario, scenario.find_owner().await?).await
    })
    .await
}
