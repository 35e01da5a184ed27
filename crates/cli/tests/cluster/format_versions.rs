//! The activation of a format version. `scripts/check-upgrade.py` adds nodes of the old release.

use std::{
    io::{Read, Write},
    net::TcpListener,
    path::Path,
};

use serde_json::json;
use tailfold_cluster::{LocalCluster, LocalOptions};
use tailfold_protocol::{NodeId, Role, version::FormatVersion};

use crate::support::{BINARY, acquire_cluster_permit, run_json_command, wait_until};

async fn wait_for_version(path: &Path, active: u8, pending_nodes: &[NodeId]) -> anyhow::Result<()> {
    let expected =
        json!({"active": active, "latest": 5, "pending_nodes": pending_nodes, "refused_nodes": []});
    wait_until(&format!("the status reports {expected}"), async || {
        let status = run_json_command(&format!("status --cluster {}", path.display())).await;
        status.is_ok_and(|status| status["format_version"] == expected)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn activation_waits_for_every_node_and_names_it() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let mut options = LocalOptions::new(BINARY);
    (options.settings.shard_count, options.settings.format_version) = (2, FormatVersion::V4);
    let mut cluster = LocalCluster::open(directory.path(), options)?;
    let stopped = [Role::Log, Role::Agent, Role::Gateway].map(|role| NodeId::new(role, 0));
    for role in [Role::Log, Role::Agent] {
        (1..3).try_for_each(|index| cluster.start_node(NodeId::new(role, index), &[]))?;
    }
    // A new cluster needs each of its log nodes once.
    cluster.start_node(stopped[0], &[])?;
    cluster.wait_until_ready()?;
    cluster.stop_node(stopped[0])?;
    for (index, node) in stopped.iter().enumerate() {
        wait_for_version(directory.path(), 4, &stopped[index..]).await?;
        cluster.start_node(*node, &[])?;
    }
    wait_for_version(directory.path(), 5, &[]).await?;
    let client = tailfold_client::Client::connect(cluster.get_client_config()).await?;
    let records = client.read_admin_log(0, 100).await?;
    let expected = "activated format version 5, which all 7 nodes support";
    assert_eq!(records.iter().filter(|record| record.description == expected).count(), 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_names_no_path_before_version_5_is_active() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let mut options = LocalOptions::new(BINARY);
    (options.settings.shard_count, options.settings.format_version) = (1, FormatVersion::V4);
    let mut cluster = LocalCluster::open(directory.path(), options)?;
    // The stopped gateway keeps version 4 active.
    for role in [Role::Log, Role::Agent] {
        (0..3).try_for_each(|index| cluster.start_node(NodeId::new(role, index), &[]))?;
    }
    cluster.wait_until_ready()?;
    let path = directory.path().display();
    for version in [1, 2] {
        let module = format!(
            r#"(module (import "tailfold" "emit" (func $emit (param i32 i32)))
            (memory (export "memory") 1) (data (i32.const 0) "{{\"version\":{version}}}")
            (func (export "apply") (param i32 i64 i64)) (func (export "import_state") (param i32))
            (func (export "export_state") (call $emit (i32.const 0) (i32.const 13))))"#
        );
        std::fs::write(format!("{path}/{version}.wat"), module)?;
    }
    let run_command =
        async |arguments: &str| run_json_command(&format!("{arguments} --cluster {path}")).await;
    run_command(&format!("deploy app {path}/1.wat")).await?;
    run_command("append app key --data x --wait").await?;
    let deployment = format!("deploy app {path}/2.wat");
    let error = run_command(&deployment).await.unwrap_err().to_string();
    assert!(error.contains("pass --allow-state-change (in an API"), "{error}");
    run_command(&format!("{deployment} --allow-state-change")).await?;
    run_command("append app key --data x --wait").await?;
    let forecast = &run_command("rollback app").await?["forecast"];
    assert_eq!(
        [&forecast["pausing_workload_count"], &forecast["required_paths"]],
        [&json!(1), &json!([])]
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_node_beside_release_0_3_writes_nothing_and_starts_after_a_full_stop()
-> anyhow::Result<()> {
    /// The TLS alert `no_application_protocol`, with which releases 0.2 and 0.3 answer this one.
    const ALERT: [u8; 7] = [21, 3, 3, 0, 2, 2, 120];
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let mut options = LocalOptions::new(BINARY);
    (options.settings.shard_count, options.settings.format_version) = (2, FormatVersion::V3);
    let mut cluster = LocalCluster::open(directory.path(), options)?;
    let [new_node, old_node] = [0, 1].map(|index| NodeId::new(Role::Log, index));
    let listener = TcpListener::bind(&cluster.get_config(old_node)?.listen_address)?;
    listener.set_nonblocking(true)?;
    let node_directory = cluster.get_config(new_node)?.directory.clone();
    let list_paths = || {
        let entries = walkdir::WalkDir::new(&node_directory).sort_by_file_name().into_iter();
        Vec::from_iter(entries.map(|entry| entry.unwrap().into_path()))
    };
    let paths = list_paths();
    let mut command = tokio::process::Command::new(BINARY);
    command.args(["log", "--config"]).arg(&node_directory).kill_on_drop(true);
    let mut process = command.stderr(std::process::Stdio::piped()).spawn()?;
    let mut streams = Vec::new();
    wait_until("the new node exits", async || {
        while let Ok((mut stream, _)) = listener.accept() {
            drop(stream.read_exact(&mut [0]).and_then(|()| stream.write_all(&ALERT)));
            streams.push(stream);
        }
        process.try_wait().unwrap().is_some()
    })
    .await?;
    let error = String::from_utf8(process.wait_with_output().await?.stderr)?;
    assert!(error.contains("log-1 runs an older release") && error.contains("stop every node"));
    assert_eq!(list_paths(), paths);

    drop((listener, streams));
    cluster.start_nodes()?;
    wait_for_version(directory.path(), 5, &[]).await
}
