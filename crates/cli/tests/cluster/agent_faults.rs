//! Agents that crash, freeze or are partitioned.

use std::{pin::pin, time::Duration};

use rustix::process::Signal;
use tailfold_bench::{
    cluster::{CLIENT_TIMEOUT, deploy_guest, deploy_module},
    guests::Guest,
};
use tailfold_protocol::{Role, records::AppendRecord};
use tokio::time::timeout;

use crate::{
    scenario::run_scenario,
    support::{acquire_cluster_permit, start_cluster, wait_until},
};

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
                tokio::time::sleep(Duration::from_secs(2)).await;
                scenario.cluster.start_nodes(&agents[8..])
            })
            .await
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deployment_waits_for_the_agents_to_load_its_module_and_a_rollback_does_not()
-> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("--agents 1 --tuning dispatch.lease_timeout_ms=600000").await?;
    let client = cluster.get_access().connect_client(1, CLIENT_TIMEOUT).await?;
    let (guest, agents) = (Guest::Scorer, cluster.list_nodes(Role::Agent));
    let app = deploy_guest(&client, guest).await?;
    let mut batch = client.create_batch();
    batch.push(&AppendRecord { app, key: "merchant", idempotency_key: b"", data: b"" })?;
    client.append_batch(batch).await.into_iter().try_for_each(|result| result.map(drop))?;
    wait_until("the input's step", async || {
        let info = client.describe_workload(app, "merchant").await;
        info.is_ok_and(|info| info.is_some_and(|info| info.position.next_input_offset.0 == 1))
    })
    .await?;

    // Both limits are far below the leader's timeout of 20 s.
    let (blocked_duration, max_duration) = (Duration::from_secs(2), Duration::from_secs(12));
    cluster.signal_nodes(&agents, Signal::STOP)?;
    let source = guest.build_module(0, 1);
    let mut deployment = pin!(deploy_module(&client, "bench-scorer", &source, guest.get_limits()));
    assert!(timeout(blocked_duration, &mut deployment).await.is_err());
    cluster.signal_nodes(&agents, Signal::CONT)?;
    timeout(max_duration, deployment).await??;

    cluster.signal_nodes(&agents, Signal::STOP)?;
    timeout(max_duration, client.roll_back_with("bench-scorer", Default::default())).await??;
    cluster.signal_nodes(&agents, Signal::CONT)
}
