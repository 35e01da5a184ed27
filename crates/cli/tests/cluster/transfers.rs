//! Money that moves by messages and timers is conserved while processes fail.

use std::time::Duration;

use rustix::process::Signal;
use tailfold_bench::transfers::TransferClient;
use tailfold_client::Client;
use tailfold_cluster::{LocalCluster, LocalOptions};
use tailfold_protocol::{NodeId, Role};
use tailfold_transfer_guest::Request;

use crate::support::{BINARY, acquire_cluster_permit, run_json_command, start_cluster, wait_until};

pub const ACCOUNT_COUNT: usize = 64;

fn build_options() -> LocalOptions {
    let mut options = LocalOptions { agent_count: 2, ..LocalOptions::new(BINARY) };
    (options.settings.shard_count, options.settings.lane_count) = (6, 2);
    options
}

/// Returns while timers are pending and transfers are in flight.
pub async fn start_transfers(transfers: &TransferClient) -> anyhow::Result<()> {
    let deposit =
        Request::Deposit { amount: 1000, hop_count: 100, account_count: ACCOUNT_COUNT as i64 };
    for _ in 0..10 {
        let now_us = jiff::Timestamp::now().as_microsecond();
        let random = (0..200).map(|index| {
            (
                index % ACCOUNT_COUNT,
                Request::encode_random(ACCOUNT_COUNT, now_us, |end| rand::random_range(0..end)),
            )
        });
        transfers.append_inputs(random.chain([(0, deposit.encode())])).await?;
    }
    Ok(())
}

pub async fn verify_transfers(
    cluster: &LocalCluster,
    transfers: &TransferClient,
) -> anyhow::Result<()> {
    let totals = transfers.wait_until_settled().await?;
    assert!(totals.received_count > 1000 && totals.fired_timer_count > 100, "{totals:?}");
    let report = run_json_command(&format!(
        "verify transfers --cluster {}",
        cluster.get_directory().get_path().display()
    ))
    .await?;
    assert!(report["input_count"].as_i64() > Some(totals.received_count), "{report}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn conserves_money_through_crashes_freezes_and_an_upgrade() -> anyhow::Result<()> {
    let (_permit, directory) = (acquire_cluster_permit().await, tempfile::tempdir()?);
    let mut cluster = LocalCluster::start(&directory.path().join("cluster"), build_options())?;
    let client =
        Client::connect(cluster.get_client_config()).await?.with_timeout(Duration::from_secs(60));
    let transfers = TransferClient::deploy_guest(client.clone(), ACCOUNT_COUNT, 0).await?;
    for role in [Role::Log, Role::Agent] {
        let [crashed, frozen] = [0, 1].map(|index| NodeId::new(role, index));
        start_transfers(&transfers).await?;
        cluster.kill_node(crashed)?;
        start_transfers(&transfers).await?;
        cluster.start_nodes()?;
        cluster.wait_until_ready()?;
        start_transfers(&transfers).await?;
        cluster.signal_node(frozen, Signal::STOP)?;
        transfers.wait_until_settled().await?;
        cluster.signal_node(frozen, Signal::CONT)?;
    }
    start_transfers(&transfers).await?;
    TransferClient::deploy_guest(client, ACCOUNT_COUNT, 1).await?;
    start_transfers(&transfers).await?;
    cluster.kill_nodes();
    cluster.start_nodes()?;
    cluster.wait_until_ready()?;
    verify_transfers(&cluster, &transfers).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_above_the_workload_quota_is_kept_and_reported() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("--tuning isolation.max_workloads_per_application=1").await?;
    let client = Client::connect(cluster.get_access().client_config.clone()).await?;
    let transfers = TransferClient::deploy_guest(client.clone(), 2, 0).await?;
    // Each shard has room for one account.
    let deposit = Request::Deposit { amount: 1000, hop_count: 100, account_count: 100_000 };
    transfers.append_inputs([(1, deposit.encode())].into_iter()).await?;
    wait_until("the message is reported", async || {
        let status = client.describe_application(transfers.app).await.unwrap().effects;
        status.pending_message_count == 1
            && status
                .undelivered
                .iter()
                .any(|message| message.reason.contains("max_workloads_per_application=1"))
    })
    .await
}
