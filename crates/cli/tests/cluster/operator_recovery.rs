//! The runbook's commands for a damaged disk and for a lost majority.

use std::{fs, time::Duration};

use anyhow::{Context, ensure};
use tailfold_protocol::NodeId;

use crate::{
    disk_faults::{SMALL_SEGMENTS, flip_bits},
    scenario::{Scenario, run_scenario},
    support::{run_json_command, wait_until},
};

pub fn delete_marks(scenario: &Scenario<'_>, id: NodeId) -> anyhow::Result<()> {
    let mut config = scenario.cluster.get_access().client_config.node;
    config.id = id;
    crate::support::delete_marks(&config)
}

async fn run_override(scenario: &Scenario<'_>, command: &str, node: NodeId) -> anyhow::Result<()> {
    let path = scenario.cluster.get_path();
    let arguments =
        format!("node {command} {node} --accept-data-loss --cluster {}", path.display());
    run_json_command(&arguments).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn rebooted_node_waits_for_its_dead_peer_until_force_confirm() -> anyhow::Result<()> {
    run_scenario("", async |scenario| {
        let [rebooted, dead, _] = scenario.list_log_nodes().await?;
        let reboot_and_confirm = async || {
            scenario.cluster.kill_nodes(&[dead, rebooted])?;
            delete_marks(scenario, rebooted)?;
            scenario.cluster.start_nodes(&[rebooted])?;
            let is_started = async || !scenario.list_replicas(rebooted).await.is_empty();
            wait_until("the rebooted node reports its status", is_started).await?;
            tokio::time::sleep(Duration::from_secs(3)).await;
            for replica in scenario.list_replicas(rebooted).await {
                let reason = replica.unconfirmed_reason.as_deref().unwrap_or_default();
                ensure!(
                    replica.leader.is_none() && reason.contains(&dead.to_string()),
                    "{replica:?}"
                );
            }
            run_override(scenario, "force-confirm", rebooted).await
        };
        scenario.run_outage(reboot_and_confirm).await?;
        scenario.wait_for_progress().await?;
        let is_recorded = async || {
            let records = scenario.recorder.client.read_admin_log(0, u32::MAX).await;
            records.iter().flatten().any(|record| record.description.contains("recovered shard"))
        };
        wait_until("the recovery is in the administration log", is_recorded).await?;
        scenario.cluster.start_nodes(&[dead])?;
        scenario.wait_for_replicas().await
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn force_sole_voter_keeps_every_input_that_the_survivor_received() -> anyhow::Result<()> {
    run_scenario(SMALL_SEGMENTS, async |scenario| {
        let [second_lost, first_lost, survivor] = scenario.list_log_nodes().await?;
        // From here on, every commit includes the survivor.
        scenario.cluster.kill_nodes(&[first_lost])?;
        scenario.hold_fault().await?;
        let recover_majority = async || {
            scenario.cluster.kill_nodes(&[second_lost])?;
            wait_until("the survivor has no leader", async || {
                let replicas = scenario.list_replicas(survivor).await;
                !replicas.is_empty() && replicas.iter().all(|replica| replica.leader.is_none())
            })
            .await?;
            // A replica counts its time without a leader in ticks, and a paused host skips those.
            for _ in 0..60 {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            run_override(scenario, "force-sole-voter", survivor).await
        };
        scenario.run_outage(recover_majority).await?;
        scenario.wait_for_progress().await?;
        for node in [first_lost, second_lost] {
            fs::remove_dir_all(scenario.cluster.get_data_directory(node)?)?;
            scenario.cluster.start_nodes(&[node])?;
        }
        scenario.wait_for_replicas().await?;
        scenario.cluster.kill_nodes(&[survivor])
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn inspect_accepts_an_intact_directory_and_reports_a_flipped_bit() -> anyhow::Result<()> {
    run_scenario(SMALL_SEGMENTS, async |scenario| {
        scenario.hold_fault().await?;
        let node = scenario.find_leader().await?;
        scenario.cluster.kill_nodes(&[node])?;
        let directory = scenario.cluster.get_data_directory(node)?;
        let arguments = format!("inspect --verify {}", directory.display());
        let report = run_json_command(&arguments).await?;
        ensure!(report.to_string().contains(".segment"), "{report}");
        flip_bits(&directory, ".segment")?;
        let error = run_json_command(&arguments).await.err().context("inspect found no damage")?;
        ensure!(error.to_string().contains("is damaged"), "{error}");
        scenario.cluster.start_nodes(&[node])
    })
    .await
}
