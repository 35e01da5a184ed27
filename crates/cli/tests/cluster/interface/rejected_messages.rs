//! Rejections that no producer receives: those of messages and of redriven inputs.

use futures_util::TryStreamExt;
use serde_json::{Value, json};
use tailfold_client::{Client, FaultSelection};
use tailfold_cluster::{LocalCluster, LocalOptions};
use tailfold_protocol::{Role, fault::FaultKind, version::FormatVersion};

use super::{
    effects::FORWARDER,
    fixture::{Fixture, Reply},
};
use crate::support::{BINARY, acquire_cluster_permit, run_json_command, wait_until};

/// Rejects its inputs below the offset `FIRST_ACCEPTED` with their data as the reason, and traps
/// on those below `FIRST_HANDLED`. Emits the sender of any other input.
const RECEIVER: &str = r#"(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (import "tailfold" "read_sender" (func $read_sender (param i32) (result i32)))
  (memory (export "memory") 1)
  (data (i32.const 0) "tailfold:abort:")
  (func (export "apply") (param $length i32) (param $offset i64) (param i64)
    (if (i64.lt_u (local.get $offset) (i64.const FIRST_HANDLED)) (then unreachable))
    (if (i64.lt_u (local.get $offset) (i64.const FIRST_ACCEPTED)) (then
      (call $read (i32.const 15))
      (call $emit (i32.const 0) (i32.add (i32.const 15) (local.get $length)))
      unreachable))
    (call $emit (i32.const 512) (call $read_sender (i32.const 512)))))"#;

fn build_receiver(first_handled: u64, first_accepted: u64) -> String {
    RECEIVER
        .replace("FIRST_HANDLED", &first_handled.to_string())
        .replace("FIRST_ACCEPTED", &first_accepted.to_string())
}

async fn start_receiver(first_handled: u64, first_accepted: u64) -> Fixture {
    let fixture = Fixture::start().await;
    fixture
        .send("PUT /v1/apps/sink", build_receiver(first_handled, first_accepted))
        .await
        .parse_json();
    fixture
}

/// Returns the offset and the kind of each open fault.
async fn list_faults(fixture: &Fixture) -> Value {
    let faults = fixture.get("/v1/apps/sink/rejections").await.parse_lines();
    faults.iter().map(|fault| json!([fault["input_offset"], fault["kind"]])).collect()
}

#[tokio::test]
async fn a_rejected_message_is_open_until_one_copy_is_accepted_with_its_sender() {
    let fixture = start_receiver(0, 4).await;
    fixture.send("PUT /v1/apps/source?send_to=sink", FORWARDER).await.parse_json();
    // A producer's input cannot pass for a message.
    let forged_reason = "the receiver rejected the message from nobody";
    fixture.send("POST /v1/apps/sink/workloads/a/inputs", forged_reason).await.parse_json();
    fixture.send("POST /v1/apps/source/workloads/a/inputs", "closed").await.parse_json();
    fixture.wait_for_offset("sink", "a", 3).await;
    assert_eq!(list_faults(&fixture).await, json!([[1, "message"], [2, "message"]]));
    let listing = fixture.run_checked("rejections sink").await;
    assert!(listing.contains("the message from input 0 of source/a: closed"), "{listing}");
    let sample = r#"tailfold_app_open_faults{app="sink"} 2"#;
    fixture.assert_problem("tailfold rejections sink", sample).await;

    assert!(fixture.run_checked("redrive sink").await.contains("Redrove 2 inputs"));
    fixture.wait_for_offset("sink", "a", 5).await;
    assert_eq!(list_faults(&fixture).await, json!([[3, "message"]]));
    tokio::join!(fixture.run_checked("redrive sink"), fixture.run_checked("redrive sink"));
    fixture.wait_until_healthy().await;
    fixture.wait_for_offset("sink", "a", 6).await;
    let outputs =
        fixture.get("/v1/apps/sink/workloads/a/outputs?encoding=text").await.parse_lines();
    let senders: Vec<_> = outputs.iter().filter_map(|output| output["text"].as_str()).collect();
    assert_eq!(senders, ["source/a"; 2]);
    fixture.run_checked("verify sink").await;
}

#[tokio::test]
async fn a_dismissed_message_is_never_redriven() {
    let fixture = start_receiver(0, 2).await;
    fixture.send("PUT /v1/apps/source?send_to=sink", FORWARDER).await.parse_json();
    fixture.send("POST /v1/apps/source/workloads/a/inputs", "closed").await.parse_json();
    fixture.wait_for_offset("sink", "a", 2).await;
    assert!(fixture.run_checked("rejections sink --dismiss").await.contains("Dismissed 2"));
    assert!(fixture.run_checked("redrive sink --all").await.contains("Redrove 0"));
    assert_eq!(fixture.run_checked("rejections sink --all").await.matches("(closed)").count(), 2);
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn a_rejected_copy_is_a_fault_and_a_retry_returns_the_last_copy() {
    let fixture = start_receiver(1, 3).await;
    let call_workload = async || {
        let request = fixture.build_request("POST /v1/apps/sink/workloads/a/inputs?wait=30s");
        let reply = Reply::fetch(request.header("Idempotency-Key", "p1").body("no funds")).await;
        let mut result = reply.parse_json();
        assert_eq!(result["offset"], 0);
        let output = result["outputs"][0].take();
        json!([output["input_offset"], output["rejected"]["reason"]])
    };
    assert_eq!(call_workload().await, json!([0, "trap: unreachable executed"]));
    fixture.send("POST /v1/apps/sink/workloads/a/inputs?wait=30s", "declined").await.parse_json();

    fixture.run_checked("redrive sink").await;
    assert_eq!(call_workload().await, json!([2, "no funds"]));
    assert_eq!(list_faults(&fixture).await, json!([[2, "redrive"]]));
    assert_eq!(fixture.run_command("status --check", "").await.status, 1);

    fixture.run_checked("redrive sink").await;
    assert_eq!(call_workload().await, json!([3, null]));
    let history = fixture.run_checked("rejections sink --all").await;
    assert_eq!(history.lines().count(), 2, "{history}");
    assert!(history.contains("input 2 (closed): the redrive of input 0 was rejected: no funds"));
    fixture.wait_until_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_finds_and_redrives_messages_rejected_in_format_version_2() -> anyhow::Result<()> {
    let (_permit, directory) = (acquire_cluster_permit().await, tempfile::tempdir()?);
    let mut options = LocalOptions::new(BINARY);
    (options.settings.shard_count, options.settings.format_version) = (2, FormatVersion::V2);
    let path = directory.path().display();
    let mut cluster = LocalCluster::open(&directory.path().join("cluster"), options)?;
    // The gateway never starts, which prevents the activation of version 3.
    for node in [Role::Log, Role::Agent].map(|role| cluster.list_nodes(role)).concat() {
        cluster.start_node(node, &[])?;
    }
    cluster.wait_until_ready()?;
    std::fs::write(directory.path().join("sink.wat"), build_receiver(0, 3))?;
    std::fs::write(directory.path().join("source.wat"), FORWARDER)?;
    for command in [
        format!("deploy sink {path}/sink.wat"),
        format!("deploy source {path}/source.wat --send-to sink"),
        "append sink a --data declined".into(),
        "append source a --data closed".into(),
    ] {
        run_json_command(&format!("{command} --cluster {path}/cluster")).await?;
    }
    let client = Client::connect(cluster.get_client_config()).await?;
    let app = client.find_application("sink").await?;
    let is_processed = async || {
        let info = client.describe_workload(app, "a").await;
        info.is_ok_and(|info| info.is_some_and(|info| info.position.next_input_offset.0 == 3))
    };
    wait_until("the messages are processed", is_processed).await?;
    assert_eq!(client.describe_application(app).await?.open_fault_count, 0);

    let selection = FaultSelection { key: None, scans_history: true };
    for (is_open, expected_count) in [(true, 2), (false, 0)] {
        let faults: Vec<_> = client.list_faults(app, &selection).await?.try_concat().await?;
        let actual = faults.iter().map(|fault| (fault.input_offset.0, fault.kind, fault.is_open));
        assert!(
            actual.eq([1, 2].map(|offset| (offset, FaultKind::Message, is_open))),
            "{faults:?}"
        );
        let summary = client.redrive_faults("sink", &selection, None).await?;
        assert_eq!((summary.input_count, summary.expired_count), (expected_count, 0));
    }
    Ok(())
}
