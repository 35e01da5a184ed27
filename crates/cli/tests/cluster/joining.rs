//! Clusters from `init`: agents that start from a join file, and the refusal of injected faults.

use std::{path::Path, process::Command};

use anyhow::{Result, ensure};
use tailfold_cluster::{PortAllocator, Signal};
use tailfold_transport::NodeConfig;

use crate::{
    startup::{process_input, send_signal, spawn_process},
    support::{BINARY, acquire_cluster_permit, run_json_command, wait_until},
};

async fn wait_for_agents(cluster: &Path, agent_count: usize) -> Result<()> {
    wait_until(&format!("the cluster is healthy with {agent_count} agents"), async || {
        run_json_command(&format!("status --cluster {}", cluster.display())).await.is_ok_and(
            |status| {
                status["is_healthy"] == true
                    && status["agents"].as_array().map(Vec::len) == Some(agent_count)
            },
        )
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn agents_join_from_one_file_and_leave_after_a_stop_or_a_crash() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (directory, mut ports) = (tempfile::tempdir()?, PortAllocator::new(None));
    let (cluster, path) = (directory.path(), directory.path().display());
    let (log, gateway) = (ports.allocate_address()?, ports.allocate_address()?);
    run_json_command(&format!(
        "init {path} --shards 2 --replicas 1 --log {log} --gateway {gateway}"
    ))
    .await?;
    run_json_command(&format!("certificates join-file {path}/join.json --cluster {path}")).await?;
    for node in ["log-0", "gateway-0"] {
        let mut config = NodeConfig::load(&cluster.join("nodes").join(node))?;
        // The default is an offset from the node's port, which no allocator has reserved.
        config.metrics_address = Some(ports.allocate_address()?);
        if node == "gateway-0" {
            config.set_tuning("gateway", "joined_agent_timeout_s", 5);
        }
        config.save()?;
    }
    let start = |arguments: String| spawn_process(BINARY, arguments.split(' '));
    let mut agents = Vec::new();
    for _ in 0..3 {
        let (address, metrics) = (ports.allocate_address()?, ports.allocate_address()?);
        agents.push(start(format!(
            "agent --join {path}/join.json --address {address} --metrics-address {metrics}"
        ))?);
    }
    let _nodes =
        ["log", "gateway"].map(|role| start(format!("{role} --config {path}/nodes/{role}-0")));
    wait_for_agents(cluster, 3).await?;
    for (index, signal) in [Signal::TERM, Signal::KILL].into_iter().enumerate() {
        send_signal(agents[index].id().expect("the agent runs"), signal)?;
        wait_for_agents(cluster, 2 - index).await?;
        ensure!(process_input(cluster).await? == index as u64);
    }
    Ok(())
}

#[tokio::test]
async fn a_node_from_init_refuses_injected_faults() -> Result<()> {
    let directory = tempfile::tempdir()?;
    run_json_command(&format!("init {} --log localhost", directory.path().display())).await?;
    let mut config = NodeConfig::load(&directory.path().join("nodes/log-0"))?;
    // Without the refusal, the node exits with another error.
    config.listen_address = "invalid".into();
    config.set_tuning("dispatch", "takeover_policy", "two_owners_for_tests");
    config.save()?;
    for name in ["TAILFOLD_CLOCK_OFFSET_S", "TAILFOLD_DISK_FAULT_FILE", "two_owners_for_tests"] {
        let output = Command::new(BINARY)
            .args(["log", "--config"])
            .arg(&config.directory)
            .env(name, "1")
            .output()?;
        let message = String::from_utf8(output.stderr)?;
        ensure!(!output.status.success() && message.contains(&format!("{name} injects")), message);
    }
    Ok(())
}
