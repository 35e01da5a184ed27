//! `inspect` on a stopped log node whose inputs are in its WAL or in the archive.

use std::{collections::BTreeSet, fs, path::Path};

use anyhow::Result;
use serde_json::Value;
use tailfold_bench::{cluster::deploy_guest, guests::Guest};
use tailfold_client::Client;
use tailfold_cluster::{LocalCluster, LocalOptions};
use tailfold_protocol::{NodeId, Role, archive::ArchiveConfig, records::AppendRecord};
use tokio::{process::Command, task::block_in_place};

use crate::support::{BINARY, acquire_cluster_permit, create_directory_archive, wait_until};

const GUEST: Guest = Guest::Ledger;
const STORE_TUNING: &str = "
[tuning.store]
seal_size_bytes = 4096
merge_fan_in = 2
final_segment_size_bytes = 4096
block_size_bytes = 512
";
const AGENT_TUNING: &str = "
[tuning.agent]
max_snapshot_interval_inputs = 1
";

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

    let parse_text = |line| serde_json::from_str::<Value>(line).unwrap()["text"].take();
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

#[tokio::test(flavor = "multi_thread")]
async fn prints_archived_inputs_with_the_hashes_of_their_idempotency_keys() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let [directory, archive] = [tempfile::tempdir()?, tempfile::tempdir()?];
    let mut options =
        LocalOptions { log_node_count: 1, agent_count: 1, ..LocalOptions::new(BINARY) };
    (options.settings.shard_count, options.settings.lane_count) = (1, 1);
    options.settings.archive =
        Some(ArchiveConfig { after_seconds: Some(0), ..create_directory_archive(archive.path()) });
    let mut cluster = LocalCluster::open(&directory.path().join("cluster"), options)?;
    for (role, tuning) in [(Role::Log, STORE_TUNING), (Role::Agent, AGENT_TUNING)] {
        let path = cluster.get_config(NodeId::new(role, 0))?.get_path();
        fs::write(&path, fs::read_to_string(&path)? + tuning)?;
    }
    block_in_place(|| cluster.start_nodes().and_then(|()| cluster.wait_until_ready()))?;
    let client = Client::connect(cluster.get_client_config()).await?;
    let app = deploy_guest(&client, GUEST).await?;
    let data_directory = cluster.describe_cluster().nodes[0].data_dir.clone();
    // All payloads are equal, and each input with an even offset has an idempotency key.
    let (mut input_count, data) = (0_usize, &[b'a'; 512]);
    wait_until("several segments are archived", async || {
        let key = if input_count.is_multiple_of(2) { &input_count.to_le_bytes()[..] } else { &[] };
        client.append(&AppendRecord { app, key: "k", idempotency_key: key, data }).await.unwrap();
        // A stub keeps the inputs after the latest snapshot.
        let has_snapshot = async || {
            let workload = client.describe_workload(app, "k").await.unwrap().unwrap();
            workload.snapshot_offset.0 + 2 >= input_count as u64
        };
        wait_until("the workload has a recent snapshot", has_snapshot).await.unwrap();
        input_count += 1;
        let entries = fs::read_dir(data_directory.join("groups/0")).unwrap().flatten();
        entries.filter(|entry| entry.path().extension() == Some("stub".as_ref())).count() >= 3
    })
    .await?;
    block_in_place(|| cluster.stop_nodes());

    let arguments = ["--inputs", GUEST.get_app_name()];
    let text = run_inspect(&data_directory, &arguments).await.unwrap();
    let lines: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let actual = lines
        .iter()
        .map(|line| (line["offset"].as_u64(), line["idempotency_key_hash"].is_string()));
    let expected = (0..input_count as u64).map(|offset| (Some(offset), offset.is_multiple_of(2)));
    assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected));
    let hashes = lines.iter().filter_map(|line| line["idempotency_key_hash"].as_str());
    assert_eq!(BTreeSet::from_iter(hashes).len(), input_count.div_ceil(2));

    let config_path = directory.path().join("moved.toml");
    fs::rename(data_directory.join("../node.toml"), &config_path)?;
    let error = run_inspect(&data_directory, &arguments).await.unwrap_err();
    assert!(error.contains("needs the archive") && error.contains("--config"), "{error}");
    let arguments = [&arguments[..], &["--config", config_path.to_str().unwrap()]].concat();
    assert_eq!(run_inspect(&data_directory, &arguments).await, Ok(text));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn prints_no_hash_that_matches_the_inputs_of_two_workloads() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let mut options =
        LocalOptions { log_node_count: 1, agent_count: 1, ..LocalOptions::new(BINARY) };
    (options.settings.shard_count, options.settings.lane_count) = (1, 1);
    let mut cluster = LocalCluster::open(&directory.path().join("cluster"), options)?;
    block_in_place(|| cluster.start_nodes().and_then(|()| cluster.wait_until_ready()))?;
    let client = Client::connect(cluster.get_client_config()).await?;
    let app = deploy_guest(&client, GUEST).await?;
    // The records of one batch have the same timestamp.
    let mut batch = client.create_batch();
    for (key, idempotency_key, data) in
        [("keyed", "1", "a"), ("keyless", "", "a"), ("unique", "2", "b")]
    {
        let [idempotency_key, data] = [idempotency_key, data].map(str::as_bytes);
        batch.push(&AppendRecord { app, key, idempotency_key, data })?;
    }
    for result in client.append_batch(batch).await {
        result?;
    }
    block_in_place(|| cluster.stop_nodes());

    let data_directory = &cluster.describe_cluster().nodes[0].data_dir;
    let text = run_inspect(data_directory, &["--inputs", GUEST.get_app_name()]).await.unwrap();
    let is_ambiguous = |line| {
        let line: Value = serde_json::from_str(line).unwrap();
        line.get("idempotency_key_hash").map(Value::is_null)
    };
    let actual: Vec<_> = text.lines().map(is_ambiguous).collect();
    assert_eq!(actual, [Some(true), Some(true), Some(false)], "{text}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn prints_distinct_hashes_for_one_idempotency_key_in_the_workloads_of_two_shards()
-> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let mut options =
        LocalOptions { log_node_count: 1, agent_count: 1, ..LocalOptions::new(BINARY) };
    (options.settings.shard_count, options.settings.lane_count) = (2, 1);
    let mut cluster =
        block_in_place(|| LocalCluster::start(&directory.path().join("cluster"), options))?;
    let client = Client::connect(cluster.get_client_config()).await?;
    let app = deploy_guest(&client, GUEST).await?;
    let workload_count = 16;
    for key in (0..workload_count).map(|index| format!("k{index}")) {
        let data = key.as_bytes();
        client.append(&AppendRecord { app, key: &key, idempotency_key: b"1", data }).await?;
    }
    block_in_place(|| cluster.stop_nodes());

    let data_directory = &cluster.describe_cluster().nodes[0].data_dir;
    let text = run_inspect(data_directory, &["--inputs", GUEST.get_app_name()]).await.unwrap();
    let lines: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let hashes = lines.iter().filter_map(|line| line["idempotency_key_hash"].as_str());
    assert_eq!(BTreeSet::from_iter(hashes).len(), workload_count, "{text}");

    // The `shard` of each line is the `--group` that exports it.
    let mut shard_texts = String::new();
    for shard in BTreeSet::from_iter(lines.iter().map(|line| line["shard"].to_string())) {
        let arguments = ["--inputs", GUEST.get_app_name(), "--group", &shard];
        let shard_text = run_inspect(data_directory, &arguments).await.unwrap();
        assert_ne!(shard_text, text);
        shard_texts += &shard_text;
    }
    assert_eq!(shard_texts, text);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_a_replica_that_has_moved_as_absent_and_not_as_damaged() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let mut options =
        LocalOptions { log_node_count: 2, agent_count: 1, ..LocalOptions::new(BINARY) };
    (options.settings.shard_count, options.settings.lane_count) = (1, 1);
    options.settings.replica_count = 1;
    let cluster_path = directory.path().join("cluster");
    let mut cluster = block_in_place(|| LocalCluster::start(&cluster_path, options))?;
    let client = Client::connect(cluster.get_client_config()).await?;
    deploy_guest(&client, GUEST).await?;
    let nodes = cluster.describe_cluster().nodes;
    let node = nodes.iter().find(|node| node.data_dir.join("groups/0").exists()).unwrap();
    let mut drain = Command::new(BINARY);
    drain.args(["node", "drain", &node.id.to_string(), "--cluster"]).arg(&cluster_path);
    assert!(drain.kill_on_drop(true).output().await?.status.success());
    wait_until("the replica's files are deleted", async || {
        fs::read_dir(node.data_dir.join("groups/0")).unwrap().next().is_none()
    })
    .await?;
    block_in_place(|| cluster.stop_nodes());

    for arguments in [&[][..], &["--verify"], &["--inputs", GUEST.get_app_name()]] {
        run_inspect(&node.data_dir, arguments).await.unwrap();
        let arguments = [arguments, &["--group", "0"]].concat();
        let error = run_inspect(&node.data_dir, &arguments).await.unwrap_err();
        assert!(error.contains("has no group \"0\""), "{error}");
    }
    Ok(())
}
