//! Log nodes whose host reboots or is restored from a snapshot.

use std::{fs, os::unix::fs::FileExt};

use anyhow::{Context, ensure};
use tailfold_cluster::Signal;
use tailfold_protocol::{NodeId, Role};

use crate::{
    operator_recovery::delete_marks,
    scenario::{Scenario, run_scenario},
    support::wait_until,
};

fn reboot_cleanly(scenario: &Scenario<'_>, node: NodeId) -> anyhow::Result<()> {
    scenario.cluster.stop_node(node)?;
    delete_marks(scenario, node)?;
    scenario.cluster.start_nodes(&[node])
}

#[tokio::test(flavor = "multi_thread")]
async fn cleanly_rebooted_node_forms_majority_beside_frozen_peer() -> anyhow::Result<()> {
    run_scenario("", async |scenario| {
        scenario.wait_for_replicas().await?;
        let [rebooted, frozen, _] = scenario.list_log_nodes().await?;
        scenario.cluster.signal_nodes(&[frozen], Signal::STOP)?;
        reboot_cleanly(scenario, rebooted)?;
        scenario.wait_for_progress().await?;
        scenario.cluster.signal_nodes(&[frozen], Signal::CONT)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn every_node_loses_its_marks_in_turn_and_then_at_once() -> anyhow::Result<()> {
    run_scenario("", async |scenario| {
        let nodes = scenario.cluster.list_nodes(Role::Log);
        for node in &nodes {
            reboot_cleanly(scenario, *node)?;
            scenario.wait_for_replicas().await?;
        }
        scenario.cluster.kill_nodes(&nodes)?;
        nodes.iter().try_for_each(|node| delete_marks(scenario, *node))?;
        scenario.cluster.start_nodes(&nodes)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn new_vm_generation_stops_node_and_invalidates_its_marks() -> anyhow::Result<()> {
    run_scenario(r#"--tuning replication.vmclock_path="vmclock""#, async |scenario| {
        let (cluster, node) = (scenario.cluster, scenario.find_leader().await?);
        let device = fs::File::create(cluster.get_data_directory(node)?.with_file_name("vmclock"))?;
        let set_generation = |generation: u64| device.write_all_at(&generation.to_le_bytes(), 104);
        device.write_all_at(b"VCLK", 0)?;
        device.write_all_at(&(1u64 << 8).to_le_bytes(), 24)?;
        set_generation(0)?;
        cluster.restart_node(node)?;
        scenario.wait_for_replicas().await?;

        cluster.expect_exit(node);
        set_generation(1)?;
        wait_until("the node exits", async || !cluster.is_running(node)).await?;
        cluster.start_nodes(&[node])?;
        scenario.wait_for_replicas().await?;
        let log = cluster.read_log_tail(node, usize::MAX);
        let (_, after_exit) =
            log.rsplit_once("restored from a snapshot").context("no reason is logged")?;
        ensure!(after_exit.contains("Unproven"), "the marks still proved the disk: {after_exit}");
        Ok(())
    })
    .await
}
