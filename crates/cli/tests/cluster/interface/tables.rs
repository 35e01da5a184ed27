//! Shared tables: their changes, and the folds and replays that read them.

use std::{cell::Cell, collections::BTreeMap};

use futures_util::future::join_all;
use serde_json::{Value, json};
use tailfold_protocol::{Role, archive::ArchiveConfig};
use tailfold_transport::NodeConfig;

use super::{
    backup::wait_for_backup,
    fixture::{Fixture, Reply},
};
use crate::support::{create_directory_archive, wait_until};

const APP: &str = "/v1/apps/fx";

/// Emits the row of the input in `rates`, or `-`. For the input `m`, it emits the last byte of `model`.
const MODULE: &str = r#"(module
    (import "tailfold" "read" (func $read (param i32)))
    (import "tailfold" "emit" (func $emit (param i32 i32)))
    (import "tailfold" "lookup" (func $lookup (param i32 i32 i32 i32 i32 i32) (result i32)))
    (import "tailfold" "open_raw_table" (func $open (param i32 i32) (result i32)))
    (import "tailfold" "read_raw_table" (func $copy (param i32 i32 i32)))
    (memory (export "memory") 1)
    (data (i32.const 0) "ratesmodel-")
    (func (export "apply") (param $length i32) (param i64 i64)
        (call $read (i32.const 100))
        (if (i32.eq (i32.load8_u (i32.const 100)) (i32.const 109)) (then
            (call $copy (i32.sub (call $open (i32.const 5) (i32.const 5)) (i32.const 1)) (i32.const 200) (i32.const 1))
            (return (call $emit (i32.const 200) (i32.const 1)))))
        (local.set $length (call $lookup (i32.const 0) (i32.const 5)
            (i32.const 100) (local.get $length) (i32.const 200) (i32.const 1000)))
        (if (i32.lt_s (local.get $length) (i32.const 0))
            (then (call $emit (i32.const 10) (i32.const 1)))
            (else (call $emit (i32.const 200) (local.get $length))))))"#;

async fn deploy_module(fixture: &Fixture) {
    fixture.send(&format!("PUT {APP}"), MODULE).await.parse_json();
}

async fn change_table(fixture: &Fixture, arguments: &str, file: &str) -> Value {
    fixture.run_command(&format!("table {arguments} --json"), file).await.parse_json()
}

async fn publish_rates(fixture: &Fixture, rows: &str) -> Value {
    change_table(fixture, "publish fx rates - --key-field code", &format!("code,rate\n{rows}"))
        .await
}

/// Has several blobs.
async fn publish_model(fixture: &Fixture, last_byte: u8) {
    let mut model = Vec::from_iter((0..5_000_000u32).map(|index| (index % 251) as u8));
    model.push(last_byte);
    fixture.send(&format!("PUT {APP}/tables/model?format=raw"), model).await.parse_json();
}

/// Returns rows that fill several blobs.
fn build_rows(rate: u32) -> String {
    (0..60_000).map(|index| format!("C{index},{rate}\n")).collect()
}

/// Returns the output of an input of the workload `key`.
async fn call_workload(fixture: &Fixture, key: &str, input: &str) -> String {
    let target = format!("POST {APP}/workloads/{key}/inputs?wait=60s&encoding=text");
    let reply = fixture.send(&target, input.to_owned()).await.parse_json();
    reply["outputs"][0]["text"].as_str().unwrap_or_else(|| panic!("{reply}")).to_owned()
}

async fn fetch_rate(fixture: &Fixture, key: &str, code: &str) -> Value {
    let output = call_workload(fixture, key, code).await;
    serde_json::from_str::<Value>(&output).map_or(Value::Null, |mut row| row["rate"].take())
}

async fn verify_history(fixture: &Fixture) {
    let report = fixture.run_command("verify fx --json", "").await.parse_json();
    assert_eq!(report["mismatches"], json!([]));
}

#[tokio::test]
async fn each_input_reads_the_version_that_was_current_and_replays_with_it() {
    let fixture = Fixture::start().await;
    deploy_module(&fixture).await;
    assert_eq!(
        publish_rates(&fixture, &format!("EUR,1\nGBP,7\n{}", build_rows(3))).await["version"],
        1
    );
    publish_model(&fixture, b'a').await;
    assert_eq!(fetch_rate(&fixture, "w0", "EUR").await, 1);
    assert_eq!(call_workload(&fixture, "w0", "m").await, "a");
    let first_time = fixture.fetch_past_time(&format!("{APP}/workloads/w0")).await;
    for rate in 2..8 {
        let rows = format!("code,rate\nEUR,{rate}\n");
        assert_eq!(
            change_table(&fixture, "update fx rates - --delete GBP", &rows).await["version"],
            rate
        );
        let keys = Vec::from_iter((0..8).map(|index| format!("w{index}")));
        assert_eq!(
            join_all(keys.iter().map(|key| fetch_rate(&fixture, key, "EUR"))).await,
            [rate; 8]
        );
    }
    publish_model(&fixture, b'b').await;
    assert_eq!(call_workload(&fixture, "w0", "m").await, "b");
    assert_eq!(fetch_rate(&fixture, "w0", "GBP").await, Value::Null);
    assert_eq!(change_table(&fixture, "restore fx rates 1", "").await["version"], 8);
    assert_eq!(fetch_rate(&fixture, "w0", "GBP").await, 7);
    change_table(&fixture, "update fx rates --delete EUR", "").await;

    let row = change_table(&fixture, &format!("get fx rates EUR --time {first_time}"), "").await;
    assert_eq!([&row["version"], &row["value"]["rate"]], [1, 1]);
    assert_eq!(
        fixture.get(&format!("{APP}/tables/rates/rows?key=EUR")).await.parse_json()["value"],
        Value::Null
    );
    let versions = fixture.run_command("table list fx rates", "").await;
    assert_eq!(versions.get_text().lines().count(), 10, "{}", versions.text);
    let log = fixture.get("/v1/admin-log").await;
    assert!(log.get_text().contains("model"), "{}", log.text);

    verify_history(&fixture).await;
    let explanation = fixture
        .run_command("explain fx w0 --from earliest --to latest --json", "")
        .await
        .parse_json();
    let lookups = Vec::from_iter(
        explanation["inputs"].as_array().unwrap().iter().map(|input| &input["lookups"][0]),
    );
    assert!(lookups.iter().map(|lookup| &lookup["version"]).eq(&[1, 1, 2, 3, 4, 5, 6, 7, 2, 7, 8]));
    assert_eq!([&lookups[2]["value"]["rate"], &lookups[1]["size_bytes"]], [2, 5_000_001]);
    let text = fixture.run_command("explain fx w0 --from 9 --to 10", "").await;
    assert!(text.get_text().contains(r#"rates version 7, key "GBP": (absent)"#), "{}", text.text);

    fixture.write_file("fx.wat", MODULE);
    fixture.run_command("deploy fx fx.wat --dry-run", "").await.get_text();
    let exported = fixture.run_command("export fx w0 w0.tfx --json", "").await.parse_json();
    assert_eq!(exported["tables"].as_array().unwrap().len(), 10);
    let mut fixture = fixture;
    fixture.cluster.kill_nodes();
    assert_eq!(fixture.run_command("verify --file w0.tfx --json", "").await.parse_json(), exported);
}

#[tokio::test]
async fn concurrent_and_repeated_updates_lose_nothing() {
    let fixture = Fixture::start().await;
    deploy_module(&fixture).await;
    publish_rates(&fixture, "EUR,1\n").await;
    let update_row = async |index: u32, rate: u32| {
        let request = fixture.build_request(&format!("PATCH {APP}/tables/rates"));
        let request = request.header("Idempotency-Key", format!("{index}-{rate}"));
        Reply::fetch(request.body(format!("code,rate\nC{index},{rate}\n"))).await.parse_json()
    };
    join_all((0..12).map(|index| update_row(index, index))).await;
    update_row(0, 50).await;
    update_row(0, 0).await;
    for index in 0..12 {
        assert_eq!(
            fetch_rate(&fixture, "w", &format!("C{index}")).await,
            if index == 0 { 50 } else { index }
        );
    }
    let reply = fixture.send(&format!("PATCH {APP}/tables/rates"), "code,rate\nC1,9\nC2\n").await;
    reply.assert_error(400, "invalid_request", "line 3");
    assert_eq!(
        fixture.get(&format!("{APP}/tables/rates/rows?key=C1")).await.parse_json()["version"],
        14
    );
}

/// Each shard installs other versions of concurrent publications.
#[tokio::test]
async fn lists_and_restores_every_version_that_an_input_has_read() {
    let fixture = Fixture::start().await;
    deploy_module(&fixture).await;
    publish_rates(&fixture, "EUR,0\n").await;
    let (is_publishing, fixture) = (Cell::new(true), &fixture);
    let publish_series = async |publisher: u32| {
        for rate in (1..=12).map(|index| publisher * 100 + index) {
            let target = format!("PUT {APP}/tables/rates?key_field=code");
            fixture.send(&target, format!("code,rate\nEUR,{rate}\n")).await.parse_json();
        }
    };
    let publish_all = async {
        join_all((0..12).map(publish_series)).await;
        is_publishing.set(false);
    };
    let read_versions = async |index: u32| {
        while is_publishing.get() {
            fixture
                .send(&format!("POST {APP}/workloads/w{index}/inputs"), "EUR")
                .await
                .parse_json();
        }
        fetch_rate(fixture, &format!("w{index}"), "EUR").await;
        let command = format!("export fx w{index} w{index}.tfx --json");
        fixture.run_command(&command, "").await.parse_json()["tables"].take()
    };
    let (_, exports) = tokio::join!(publish_all, join_all((0..16).map(read_versions)));
    let collect_digests = |lists: &[Value]| {
        let versions = lists.iter().flat_map(|list| list.as_array().unwrap());
        BTreeMap::from_iter(
            versions.map(|entry| (entry["version"].as_u64().unwrap(), entry["digest"].clone())),
        )
    };
    let listed = collect_digests(&[change_table(fixture, "list fx rates --limit 999", "").await]);
    for (number, digest) in collect_digests(&exports) {
        assert_eq!(listed.get(&number), Some(&digest), "version={number}");
        let target = format!("POST {APP}/tables/rates/restore?version={number}");
        assert_eq!(fixture.send(&target, "").await.parse_json()["digest"], digest);
    }
}

#[tokio::test]
async fn publishing_an_unknown_table_lets_its_paused_reader_resume() {
    let fixture = Fixture::start().await;
    deploy_module(&fixture).await;
    fixture.send(&format!("POST {APP}/workloads/w/inputs"), "EUR").await.parse_json();
    let is_paused =
        async || fixture.get(&format!("{APP}/workloads/w")).await.text.contains("unknown table");
    wait_until("the workload pauses", is_paused).await.unwrap();
    let status = fixture.run_command("status fx w", "").await;
    assert!(status.text.contains("tailfold table publish fx rates FILE"), "{status:?}");
    publish_rates(&fixture, "EUR,1\n").await;
    publish_rates(&fixture, "EUR,2\n").await;
    let reply = fixture.run_command("resume fx w", "").await;
    reply.get_text();
    assert!(!reply.stderr.contains("pause again"), "{reply:?}");
    assert_eq!(fetch_rate(&fixture, "w", "EUR").await, 2);
    let outputs = fixture.run_command("read fx w", "").await;
    let rates = outputs
        .get_text()
        .lines()
        .map(|row| serde_json::from_str::<Value>(row).unwrap()["rate"].take());
    assert_eq!(Vec::from_iter(rates), [1, 2]);
    verify_history(&fixture).await;
}

#[tokio::test]
async fn takeovers_and_restores_read_the_earlier_versions() {
    let directory = tempfile::tempdir().unwrap();
    let archive = Some(create_directory_archive(directory.path()));
    let mut fixture = Fixture::start_with(|options| options.settings.archive = archive).await;
    deploy_module(&fixture).await;
    for rate in 1..4 {
        publish_rates(&fixture, &build_rows(rate)).await;
        publish_model(&fixture, b'0' + rate as u8).await;
        change_table(&fixture, "update fx rates -", &format!("code,rate\nEUR,{rate}\n")).await;
        assert_eq!(
            [fetch_rate(&fixture, "w", "C59999").await, fetch_rate(&fixture, "w", "EUR").await],
            [rate; 2]
        );
        assert_eq!(call_workload(&fixture, "w", "m").await, rate.to_string());
    }
    for node in fixture.cluster.list_nodes(Role::Agent) {
        fixture.cluster.kill_node(node).unwrap();
    }
    fixture.cluster.start_nodes().unwrap();
    fixture.cluster.kill_node(fixture.cluster.list_nodes(Role::Log)[0]).unwrap();
    assert_eq!(fetch_rate(&fixture, "w", "C7").await, 3);
    fixture.cluster.start_nodes().unwrap();
    wait_for_backup(&fixture).await;
    fixture.restore_cluster(None, None).await;
    assert_eq!(call_workload(&fixture, "w", "m").await, "3");
    change_table(&fixture, "restore fx rates 2", "").await;
    change_table(&fixture, "update fx rates -", "code,rate\nGBP,9\n").await;
    assert_eq!(
        [fetch_rate(&fixture, "w", "C7").await, fetch_rate(&fixture, "w", "GBP").await],
        [1, 9]
    );
    verify_history(&fixture).await;
}

#[tokio::test]
async fn a_backtest_replaces_one_table_and_keeps_the_others() {
    let fixture = Fixture::start().await;
    deploy_module(&fixture).await;
    publish_model(&fixture, b'a').await;
    for rate in 1..3 {
        publish_rates(&fixture, &format!("EUR,{rate}\n")).await;
        assert_eq!(fetch_rate(&fixture, "w", "EUR").await, rate);
        assert_eq!(call_workload(&fixture, "w", "m").await, "a");
    }
    fixture.write_file("fx.wat", MODULE);
    fixture.write_file("rates.csv", "code,rate\nEUR,2\n");
    for (option, difference_count) in [("", 0), ("--table rates=rates.csv", 1)] {
        let reply = fixture.run_command(&format!("backtest fx fx.wat --json {option}"), "").await;
        let lines = Vec::from_iter(
            reply.text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()),
        );
        assert!(reply.stderr.contains("compared 4 inputs"), "{reply:?}");
        let count_lines = |kind| lines.iter().filter(|line| line["type"] == kind).count();
        assert_eq!(["output", "gap"].map(count_lines), [difference_count, 0], "{reply:?}");
    }
}

/// Publishes two models each for `fx`, which has a legal hold, and for `echo`. Returns once a log node has deleted one.
async fn expire_first_models(archive: Option<ArchiveConfig>) -> Fixture {
    let mut fixture = Fixture::start_with(|options| options.settings.archive = archive).await;
    for node in fixture.cluster.list_nodes(Role::Log) {
        let configure = |config: &mut NodeConfig| {
            config.set_tuning("replication", "seal_interval", "500ms");
            config.set_tuning("store", "scrub_interval", "1s");
        };
        fixture.cluster.update_config(node, configure).unwrap();
        fixture.cluster.kill_node(node).unwrap();
    }
    fixture.cluster.start_nodes().unwrap();
    fixture.cluster.wait_until_ready().unwrap();
    deploy_module(&fixture).await;
    fixture.run_command("legal-hold add fx w --reason case", "").await.get_text();
    let blob_directory = fixture.cluster.describe_cluster().nodes[0].data_dir.join("blobs");
    let count_blobs = || std::fs::read_dir(&blob_directory).unwrap().count();
    let module_count = count_blobs();
    for (app, byte) in [("fx", 1), ("fx", 2), ("echo", 3), ("echo", 4)] {
        let target = format!("PUT /v1/apps/{app}/tables/model?format=raw");
        fixture.send(&target, vec![byte; 300_000]).await.parse_json();
        call_workload(&fixture, "w", "m").await;
    }
    assert_eq!(count_blobs(), module_count + 4);
    let body = json!({"audit_horizon": "1s", "confirm_deletion": true});
    fixture.send("PUT /v1/retention", body.to_string()).await.parse_json();
    let has_blob_count = async |count| {
        // A checkpoint follows new entries.
        fixture.send(&format!("POST {APP}/workloads/w/inputs"), "m").await.parse_json();
        count_blobs() == module_count + count
    };
    wait_until("the first model of echo is deleted", async || has_blob_count(3).await)
        .await
        .unwrap();
    fixture
}

#[tokio::test]
#[should_panic(expected = "the archive has the expired blob")]
async fn a_version_leaves_the_archive_after_the_restore_window() {
    let directory = tempfile::tempdir().unwrap();
    let archive = ArchiveConfig {
        restore_window_seconds: Some(1),
        ..create_directory_archive(directory.path())
    };
    let fixture = expire_first_models(Some(archive)).await;
    wait_for_backup(&fixture).await;
    let paths = walkdir::WalkDir::new(directory.path()).into_iter().flatten();
    let mut contents = paths.filter_map(|entry| std::fs::read(entry.path()).ok());
    assert!(
        !contents.any(|content| content.ends_with(&[3; 100_000])),
        "the archive has the expired blob"
    );
}

#[tokio::test]
async fn a_version_leaves_the_nodes_after_the_horizon_unless_a_hold_keeps_it() {
    let fixture = expire_first_models(None).await;
    verify_history(&fixture).await;
    let explanation =
        fixture.run_command("explain fx w --from 0 --to 1 --json", "").await.parse_json();
    assert_eq!(explanation["inputs"][0]["lookups"][0]["version"], 1);
}
