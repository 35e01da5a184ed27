//! Rejections that no producer receives: those of messages and of redriven inputs.

use serde_json::{Value, json};
use tailfold_client::Client;

use super::{
    effects::FORWARDER,
    fixture::{Fixture, Reply},
};
use crate::support::wait_until;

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

#[tokio::test]
async fn a_dismissal_beside_a_waiting_timer_leaves_only_that_fault_counted() {
    // An input of 1 byte sets a timer that traps, one of 2 bytes traps, and one of 3 bytes loops.
    let module = r#"(module
      (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
      (memory (export "memory") 1)
      (func (export "apply") (param $length i32) (param i64 i64)
        (if (i32.eq (local.get $length) (i32.const 2)) (then unreachable))
        (loop (br_if 0 (i32.eq (local.get $length) (i32.const 3))))
        (call $set_timer (i64.const 7) (i64.add (local.get 2) (i64.const 1))))
      (func (export "handle_timer") (param i64 i64 i64) unreachable))"#;
    let fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/bank?gas_per_input=100000", module).await.parse_json();
    // The timer is set only after the last input is saved, so no input is appended for it.
    fixture.run_checked("pause bank").await;
    let batch = ["x", "xx", "xx"].map(|text| json!({"key": "a", "text": text}).to_string());
    fixture.send("POST /v1/apps/bank/inputs", batch.join("\n")).await.get_text();
    fixture.send("POST /v1/apps/bank/workloads/a/inputs", "xxx").await.parse_json();
    fixture.run_checked("resume bank").await;
    let is_paused = async || fixture.wait_for_pause("a").await == json!([3, "limit"]);
    wait_until("the last input exceeds its limit", is_paused).await.unwrap();
    let summary = fixture.send("DELETE /v1/apps/bank/rejections", "").await.parse_json();
    assert_eq!((&summary["input_count"], &summary["waiting_count"]), (&json!(2), &json!(1)));
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let app = client.find_application("bank").await.unwrap();
    assert_eq!(client.describe_application(app).await.unwrap().open_fault_count, 1);
}
