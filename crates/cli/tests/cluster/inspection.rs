//! `inspect` on a stopped log node whose inputs are only in its WAL.

use std::{fs, path::Path};

use anyhow::Result;
use tailfold_bench::{cluster::deploy_guest, guests::Guest};
use tailfold_client::Client;
use tailfold_cluster::{LocalCluster, LocalOptions};
use tailfold_protocol::records::AppendRecord;
use tokio::{process::Command, task::block_in_place};

use crate::support::{BINARY, acquire_cluster_permit};

const GUEST: Guest = Guest::Ledger;

/// Returns the standard output, or all output after a failure.
async fn run_inspect(data_directory: &Path, arguments: &[&str]) -> Result<String, String> {
    let mut command = Command::new(BINARY);
    let output = command.arg("inspect").arg(data_directory).args(arguments).output().await.unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    if output.status.success() { Ok(stdout) } else { Err(stdout + &stderr) }
}

#[tokio::test(flavor = "multi_thread")]
async fn prints_the_inputs_in_the_wal_and_reports_missing_files() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let mut options =
        LocalOptions { log_node_count: 1, agent_count: 1, ..LocalOptions::new(BINARY) };
    (options.settings.shard_count, options.settings.lane_count) = (1, 1);
    let mut cluster = LocalCluster::open(&directory.path().join("cluster"), options)?;
    block_in_place(|| cluster.start_nodes().and_then(|()| cluster.wait_until_ready()))?;
    let client = Client::connect(cluster.get_client_config()).await?;
    let app = deploy_guest(&client, GUEST).await?;
    let expected = ["first", "second", "third"];
    for data in expected.map(str::as_bytes) {
        client.append(&AppendRecord { app, key: "k", idempotency_key: b"", data }).await?;
    }
    block_in_place(|| cluster.stop_nodes());
    let data_directory = &cluster.describe_cluster().nodes[0].data_dir;
    let print_inputs =
        async || run_inspect(data_directory, &["--inputs", GUEST.get_app_name()]).await;

    let parse_text = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["text"].take();
    assert_eq!(print_inputs().await.unwrap().lines().map(parse_text).collect::<Vec<_>>(), expected);
    run_inspect(data_directory, &["--verify"]).await.unwrap();

    for (name, expected) in [("groups/0", "groups/0"), ("wal", "WAL")] {
        let (path, saved_path) = (data_directory.join(name), directory.path().join("saved"));
        fs::rename(&path, &saved_path)?;
        for is_empty_directory in [false, true] {
            if is_empty_directory {
                fs::create_dir(&path)?;
            }
            for result in [print_inputs().await, run_inspect(data_directory, &["--verify"]).await] {
                assert!(
                    result.as_ref().is_err_and(|text| text.contains(expected)),
                    "{name}: {result:?}"
                );
            }
        }
        // This fails if `inspect` has created a file.
        fs::remove_dir(&path)?;
        fs::rename(&saved_path, &path)?;
    }
    Ok(())
}
