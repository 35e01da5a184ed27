//! What a refused or interrupted append reports about its records.

use std::process::Stdio;

use serde_json::{Value, json};
use tailfold_client::{AppendError, Client};
use tailfold_cluster::Signal;
use tailfold_protocol::{Error, Role, records::AppendRecord};
use tailfold_storage::fs::FAULT_FILE_VARIABLE;
use tokio::{io::AsyncWriteExt, process::Command};

use super::fixture::{Fixture, Reply, WORKLOAD};
use crate::support::{BINARY, wait_until};

const KEYED_LINE: &str = "{\"key\":\"m1\",\"text\":\"a\",\"idempotency_key\":\"p1\"}\n";
const KEYLESS_LINE: &str = "{\"key\":\"m1\",\"text\":\"a\"}\n";

async fn send_keyed_record(fixture: &Fixture, query: &str) -> Reply {
    let request = fixture.build_request(&format!("POST {WORKLOAD}/inputs?{query}"));
    Reply::fetch(request.header("Idempotency-Key", "p1").body("a")).await
}

async fn wait_for_input_tail(fixture: &Fixture, key: &str, expected: u64) {
    let has_tail = async || {
        let reply = fixture.get(&format!("/v1/apps/echo/workloads/{key}")).await;
        reply.status == 200 && reply.parse_json()["input_tail"] == expected
    };
    wait_until("the records are saved", has_tail).await.unwrap();
}

#[tokio::test]
async fn a_shards_refusal_of_a_saved_record_is_an_unknown_outcome() {
    let directory = tempfile::tempdir().unwrap();
    let fault_path = directory.path().join("fault.json");
    let environment = vec![(FAULT_FILE_VARIABLE.into(), fault_path.clone().into())];
    let fixture = Fixture::start_with(|options| options.environment = environment).await;
    send_keyed_record(&fixture, "").await.parse_json();
    std::fs::write(&fault_path, json!({"available_bytes": 200 << 20}).to_string()).unwrap();
    let is_full = async || fixture.send(&format!("POST {WORKLOAD}/inputs"), "").await.status == 507;
    wait_until("the disks are full", is_full).await.unwrap();

    let error = send_keyed_record(&fixture, "").await.assert_error(507, "disk_full", "log-");
    assert_eq!(error["outcome"], "unknown");
    let reply =
        fixture.send("POST /v1/apps/echo/inputs", [KEYLESS_LINE, KEYED_LINE].concat()).await;
    let get_fields = |line: &Value| json!([line["error"]["code"], line["error"]["outcome"]]);
    assert_eq!(
        Value::from_iter(reply.parse_lines().iter().map(get_fields)),
        json!([["disk_full", "not_saved"], ["disk_full", "unknown"]])
    );

    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let app = client.find_application("echo").await.unwrap();
    let record = AppendRecord { app, key: "m1", idempotency_key: b"p1", data: b"a" };
    let result = client.append(&record).await;
    assert!(
        matches!(result, Err(AppendError::OutcomeUnknown(Error::DiskFull { .. }))),
        "{result:?}"
    );
    let result = client.append(&AppendRecord { idempotency_key: b"", ..record }).await;
    assert!(matches!(result, Err(AppendError::NotSaved(Error::DiskFull { .. }))), "{result:?}");
}

#[tokio::test]
async fn a_gateways_refusal_of_a_saved_record_is_an_unknown_outcome() {
    let mut fixture = Fixture::start().await;
    send_keyed_record(&fixture, "").await.parse_json();
    let lines =
        fixture.send("POST /v1/apps/echo/inputs?producer=new", KEYLESS_LINE).await.parse_lines();
    fixture.token = "revoked".into();
    let get_outcome =
        |reply: Reply| reply.assert_error(401, "unauthenticated", "")["outcome"].take();
    assert_eq!(get_outcome(send_keyed_record(&fixture, "").await), "unknown");
    let reply = fixture.send(&format!("POST {WORKLOAD}/inputs"), "a").await;
    assert_eq!(get_outcome(reply), "not_saved");
    for (producer, expected) in
        [(lines[1]["producer"].as_str().unwrap(), "unknown"), ("new", "not_saved")]
    {
        let target = format!("POST /v1/apps/echo/inputs?producer={producer}");
        assert_eq!(get_outcome(fixture.send(&target, KEYLESS_LINE).await), expected);
    }
    for (last_line, expected) in [(KEYED_LINE, "unknown"), (KEYLESS_LINE, "not_saved")] {
        let body = KEYLESS_LINE.repeat(10_000) + last_line;
        assert_eq!(get_outcome(fixture.send("POST /v1/apps/echo/inputs", body).await), expected);
    }
}

#[tokio::test]
async fn a_stopping_gateway_returns_the_receipts_of_waiting_calls() {
    let fixture = Fixture::start().await;
    fixture.run_checked("pause echo").await;
    let line_count = 100;
    let stop_gateway = async {
        wait_for_input_tail(&fixture, "m1", line_count + 1).await;
        let gateway = fixture.cluster.list_nodes(Role::Gateway)[0];
        fixture.cluster.signal_node(gateway, Signal::TERM).unwrap();
    };
    let (single, bulk, ()) = tokio::join!(
        send_keyed_record(&fixture, "wait=5m"),
        fixture.send("POST /v1/apps/echo/inputs?wait=5m", KEYLESS_LINE.repeat(line_count as usize)),
        stop_gateway
    );
    assert_eq!(single.status, 202, "{single:?}");
    let mut receipts = bulk.parse_lines();
    receipts.push(serde_json::from_str(&single.text).unwrap());
    assert!(receipts.iter().all(|receipt| receipt.get("outputs").is_none()), "{receipts:?}");
    let mut offsets = Vec::from_iter(receipts.iter().map(|receipt| receipt["offset"].as_u64()));
    offsets.sort_unstable();
    assert_eq!(offsets, Vec::from_iter((0..=line_count).map(Some)));
}

/// Pipes a line and a part of another into `append`, and then acts as Ctrl-C does on the pipeline.
async fn interrupt_append(fixture: &Fixture, key: &str, options: &[&str]) {
    let mut child = Command::new(BINARY)
        .args(["append", "echo", key])
        .args(options)
        .env("TAILFOLD_CLUSTER", fixture.cluster.get_directory().get_path())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut pipe = child.stdin.take().unwrap();
    pipe.write_all(b"1,2500\n2,25").await.unwrap();
    wait_for_input_tail(fixture, key, 1).await;
    let process_id = rustix::process::Pid::from_raw(child.id().unwrap().cast_signed()).unwrap();
    rustix::process::kill_process(process_id, Signal::INT).unwrap();
    drop(pipe);
    let output = child.wait_with_output().await.unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1), "{stderr}");
    assert!(stderr.contains("interrupted; the first 1 records are saved"), "{stderr}");
    assert_eq!(fixture.run_checked(&format!("read echo {key} --inputs")).await, "1,2500\n");
}

#[tokio::test]
async fn an_interrupted_pipeline_saves_no_partial_line() {
    let fixture = Fixture::start().await;
    for index in 0..30 {
        interrupt_append(&fixture, &format!("m{index}"), &[]).await;
    }
}

#[tokio::test]
async fn an_interrupt_ends_the_wait_for_outputs() {
    let fixture = Fixture::start().await;
    fixture.run_checked("pause echo").await;
    interrupt_append(&fixture, "m1", &["--wait=1m"]).await;
}
