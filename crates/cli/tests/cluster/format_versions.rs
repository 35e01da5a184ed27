//! The activation of a format version. `scripts/check-upgrade.py` adds nodes of the old release.

use std::path::Path;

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
