//! Appends that wait for their own outputs.

use futures_util::future::join_all;
use serde_json::{Value, json};
use tailfold_cluster::Signal;
use tailfold_protocol::{NodeId, Role};

use super::fixture::{Fixture, Reply, WORKLOAD};

/// Emits one output of 1,024 bytes for each byte of the input.
const REPEATING_MODULE: &str = r#"(module
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (memory (export "memory") 5)
  (func (export "apply") (param $length i32) (param i64) (param i64)
    (block $done (loop $outputs
      (br_if $done (i32.eqz (local.get $length)))
      (call $emit (i32.const 0) (i32.const 1024))
      (local.set $length (i32.sub (local.get $length) (i32.const 1)))
      (br $outputs)))))"#;

async fn send_call(fixture: &Fixture, wait: &str, data: &str) -> Reply {
    let request =
        fixture.build_request(&format!("POST {WORKLOAD}/inputs?wait={wait}&encoding=text"));
    Reply::fetch(request.header("Idempotency-Key", data).body(data.to_owned())).await
}

#[tokio::test]
async fn concurrent_calls_and_their_retries_get_their_own_outputs() {
    let fixture = Fixture::start().await;
    let payloads: Vec<_> =
        (0..200).map(|index| format!("{}{index}", if index % 7 == 0 { "!" } else { "" })).collect();
    let send_calls = || {
        join_all(
            payloads.iter().map(async |data| send_call(&fixture, "30s", data).await.parse_json()),
        )
    };
    let results = send_calls().await;
    for (data, result) in payloads.iter().zip(&results) {
        let [output] = &result["outputs"].as_array().unwrap()[..] else { panic!("{result}") };
        assert_eq!(output["input_offset"], result["offset"]);
        assert_eq!(output["rejected"].is_object(), data.starts_with('!'));
        assert!(data.starts_with('!') || output["text"] == **data, "{data}: {result}");
    }
    let leader =
        fixture.get(WORKLOAD).await.parse_json()["log_leader"].as_str().unwrap().parse().unwrap();
    fixture.cluster.signal_node(leader, Signal::KILL).unwrap();
    assert_eq!(send_calls().await, results);
}

#[tokio::test]
async fn a_call_returns_no_outputs_or_more_than_one_page() {
    let fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/repeat", REPEATING_MODULE).await.parse_json();
    for output_count in [0, 1024, 0, 1] {
        let data = "x".repeat(output_count);
        let result = fixture.send("POST /v1/apps/repeat/workloads/m1/inputs?wait=30s", data).await;
        assert_eq!(result.parse_json()["outputs"].as_array().unwrap().len(), output_count);
    }
}

#[tokio::test]
async fn an_unprocessed_call_is_saved_and_its_retry_has_the_outputs() {
    let fixture = Fixture::start().await;
    for wait in ["10", "1h"] {
        let error =
            send_call(&fixture, wait, "refused").await.assert_error(400, "invalid_request", wait);
        assert_eq!(error["outcome"], "not_saved");
    }
    let agents = [0, 1].map(|index| NodeId::new(Role::Agent, index));
    agents.iter().for_each(|agent| fixture.cluster.signal_node(*agent, Signal::STOP).unwrap());
    let reply = send_call(&fixture, "200ms", "a").await;
    let receipt: Value = serde_json::from_str(&reply.text).unwrap();
    assert_eq!((reply.status, &receipt["offset"], receipt.get("outputs")), (202, &json!(0), None));
    let reply = fixture.run_command("append echo m1 --data b --wait 200ms", "").await;
    reply.assert_command_failure("input 1 of workload \"m1\" is saved, but was not processed");

    agents.iter().for_each(|agent| fixture.cluster.signal_node(*agent, Signal::CONT).unwrap());
    let result = send_call(&fixture, "30s", "a").await.parse_json();
    assert_eq!(result["outputs"], json!([{"offset": 0, "input_offset": 0, "text": "a"}]));
}

#[tokio::test]
async fn append_prints_the_outputs_of_a_file_in_order_and_again_on_a_retry() {
    let fixture = Fixture::start().await;
    let create_line = |index| format!("{{\"key\":\"m{}\",\"text\":\"{index}\"}}\n", index % 5);
    fixture.write_file("records.jsonl", (0..1000).map(create_line).collect::<String>());
    let expected: String = (0..1000).map(|index| format!("m{}\t{index}\n", index % 5)).collect();
    for _ in 0..2 {
        let command = "append --wait echo --file records.jsonl --idempotency-prefix import";
        assert_eq!(fixture.run_command(command, "").await.get_text(), expected);
    }
    let result =
        fixture.run_command("append echo m1 --data ! --wait --json", "").await.parse_json();
    assert!(result["offset"] == 200 && result["outputs"][0]["rejected"].is_object(), "{result}");
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_calls_block_no_other_request_and_end_with_their_callers() {
    use std::time::Duration;

    use tailfold_client::Client;
    use tailfold_protocol::records::AppendRecord;

    let fixture = Fixture::start().await;
    fixture.send("POST /v1/apps/echo/pause", "").await.get_text();
    let client = Client::start(fixture.cluster.get_client_config()).unwrap();
    let app = client.find_application("echo").await.unwrap();
    let record = AppendRecord { app, key: "m1", idempotency_key: &[], data: b"a" };
    let receipt = client.append(&record).await.unwrap();
    let request_outputs =
        |wait_s| client.request_outputs(app, "m1", receipt, Duration::from_secs(wait_s));
    // As many as a shard holds for one application.
    let mut calls = Vec::from_iter((0..1 << 15).map(|_| request_outputs(300)));
    client.describe_workload(app, "m1").await.unwrap();
    // As many as a client holds.
    calls.extend((0..1 << 15).map(|_| request_outputs(300)));
    client.fetch_cluster_map().await.unwrap();
    drop(calls);
    let is_admitted = async || request_outputs(1).await.is_some();
    crate::support::wait_until("the shard admits a call", is_admitted).await.unwrap();
}
