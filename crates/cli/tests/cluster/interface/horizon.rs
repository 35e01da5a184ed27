//! Reads of records that are past the audit horizon and still stored.

use futures_util::TryStreamExt;
use serde_json::json;
use tailfold_client::{Client, FaultSelection};
use tailfold_protocol::{
    Error, InputOffset, Role,
    shard::{ShardResponse, WorkloadQuery},
};

use super::fixture::{Fixture, WORKLOAD};
use crate::support::wait_until;

pub async fn set_horizon(fixture: &Fixture, horizon: &str) {
    let body = json!({"audit_horizon": horizon, "confirm_deletion": true});
    fixture.send("PUT /v1/retention", body.to_string()).await.parse_json();
}

#[tokio::test]
async fn refuses_expired_inputs_outputs_and_cursors_before_they_are_trimmed() {
    let fixture = Fixture::start().await;
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let app = client.find_application("echo").await.unwrap();
    let cursor = fixture.get("/v1/apps/echo/outputs").await.parse_lines()[0]["cursor"].take();
    for data in ["old-0", "old-1"] {
        fixture.append(data).await;
    }
    fixture.wait_until_processed().await;
    set_horizon(&fixture, "1s").await;
    let is_refused =
        async || fixture.get(&format!("{WORKLOAD}/outputs?from=1")).await.status == 410;
    wait_until("the outputs expire", is_refused).await.unwrap();
    // A longer horizon keeps the next record and returns no earlier one.
    set_horizon(&fixture, "1d").await;
    let is_lengthened = async || {
        let status = client.fetch_shard_status(client.locate_shard(app, "m1")).await;
        status.is_ok_and(|status| status.retention.audit_horizon.as_secs() > 1)
    };
    wait_until("the shard has the new horizon", is_lengthened).await.unwrap();
    fixture.append("new").await;
    fixture.wait_until_processed().await;

    for (log, option) in [("inputs", "--inputs"), ("outputs", "")] {
        let reply = fixture.get(&format!("{WORKLOAD}/{log}?from=1")).await;
        reply.assert_error(410, "before_horizon", "the first retained offset is 2");
        assert_eq!(fixture.get(&format!("{WORKLOAD}/{log}?from=2")).await.parse_lines().len(), 1);
        let command = format!("read echo m1 {option}");
        assert_eq!(fixture.run_command(&command, "").await.get_text(), "new\n");
        fixture
            .run_command(&format!("{command} --from 0"), "")
            .await
            .assert_command_failure("horizon");
    }
    let reply =
        fixture.get(&format!("/v1/apps/echo/outputs?cursor={}", cursor.as_str().unwrap())).await;
    reply.assert_error(410, "before_horizon", "horizon");
    let reply = fixture.run_command("subscribe echo --no-follow", "").await;
    assert!(reply.get_text().contains("new") && !reply.text.contains("old"), "{reply:?}");
    let outputs = client.read_outputs_of_inputs(app, "m1", InputOffset(0), 9).await.unwrap();
    assert!(outputs.iter().map(|output| output.unwrap().offset.0).eq([2]));

    // Replays still need the inputs.
    let query = WorkloadQuery::Inputs { from: InputOffset(0), limit: 9 };
    let stored = client.read_workload(app, "m1", query).await;
    assert!(matches!(stored, Ok(ShardResponse::Inputs(inputs)) if inputs.iter().count() == 3));
    assert_eq!(fixture.get(&format!("{WORKLOAD}/state")).await.parse_json()["state"]["count"], 3);
}

#[tokio::test]
async fn redrive_appends_an_open_fault_after_its_history_is_trimmed() {
    let mut fixture = Fixture::start().await;
    for node in fixture.cluster.list_nodes(Role::Log) {
        let cluster = &mut fixture.cluster;
        cluster
            .update_config(node, |config| {
                config.set_tuning("replication", "seal_interval", "500ms")
            })
            .unwrap();
        cluster.kill_node(node).unwrap();
    }
    fixture.cluster.start_nodes().unwrap();
    fixture.cluster.wait_until_ready().unwrap();
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let app = client.find_application("echo").await.unwrap();
    for data in ["old", "!", "old"] {
        fixture.append(data).await;
    }
    fixture.wait_until_processed().await;
    set_horizon(&fixture, "1s").await;
    let is_trimmed = async || {
        let query = WorkloadQuery::Inputs { from: InputOffset(2), limit: 1 };
        matches!(client.read_workload(app, "m1", query).await, Err(Error::Trimmed { .. }))
    };
    wait_until("the inputs are trimmed", is_trimmed).await.unwrap();
    set_horizon(&fixture, "1d").await;
    for query in ["", "?all=true"] {
        let faults = fixture.get(&format!("/v1/apps/echo/rejections{query}")).await.parse_lines();
        let faults = faults.iter().map(|fault| json!([fault["input_offset"], fault["kind"]]));
        assert_eq!(Vec::from_iter(faults), [json!([1, "trap"])]);
    }
    let summary = fixture.send("POST /v1/apps/echo/redrive", "").await.parse_json();
    assert_eq!(
        summary,
        json!({"workload_count": 1, "input_count": 1, "expired_count": 0, "waiting_count": 0})
    );
    let query = WorkloadQuery::FaultInputs { from: InputOffset(3), limit: 9 };
    let Ok(ShardResponse::Inputs(copies)) = client.read_workload(app, "m1", query).await else {
        panic!("the copy is not readable");
    };
    assert!(copies.iter().map(|input| input.unwrap().data).eq([b"!"]));
}

#[tokio::test]
async fn a_scan_of_the_history_continues_while_its_inputs_expire() {
    // The rejections of the first read have long reasons, so that a second read follows.
    const INPUT_COUNT: usize = 1500;
    let module = format!(
        r#"(module (import "tailfold" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1) (data (i32.const 0) "tailfold:abort:{:x<1000}")
        (func (export "apply") (param i32) (param $offset i64) (param i64)
          (if (i64.ne (i64.rem_u (local.get $offset) (i64.const 1499)) (i64.const 0))
            (then (call $emit (i32.const 0) (i32.const 1015))))
          unreachable))"#,
        ""
    );
    let fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/bank", module).await.parse_json();
    let inputs = "{\"key\":\"a\",\"text\":\"1\"}\n".repeat(INPUT_COUNT);
    fixture.send("POST /v1/apps/bank/inputs", inputs).await.get_text();
    fixture.wait_for_offset("bank", "a", INPUT_COUNT).await;
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let app = client.find_application("bank").await.unwrap();
    let selection = FaultSelection { key: None, scans_history: true };
    let mut batches = client.list_faults(app, &selection).await.unwrap();
    assert_eq!(batches.try_next().await.unwrap().unwrap().len(), 1);
    set_horizon(&fixture, "1s").await;
    let is_refused =
        async || fixture.get("/v1/apps/bank/workloads/a/inputs?from=1499").await.status == 410;
    wait_until("the inputs expire", is_refused).await.unwrap();
    let faults = batches.try_concat().await.unwrap();
    assert!(faults.iter().map(|fault| fault.input_offset.0).eq([1499]), "{faults:?}");
}
