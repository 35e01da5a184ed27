//! Queries of current states.

use futures_util::future::join_all;
use serde_json::json;
use tailfold_cluster::Signal;

use super::fixture::{Fixture, WORKLOAD};
use crate::support::REFUSAL_TIMEOUT;

/// `query` counts down from 2 to the power of the argument's length, increments the digit at
/// address 0 and emits it. It traps on an argument of 9 bytes.
const SLOW_MODULE: &str = r#"(module
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 0) "0")
  (func (export "apply") (param i32 i64 i64) (call $emit (i32.const 0) (i32.const 1)))
  (func (export "query") (param $length i32) (local $count i64)
    (if (i32.eq (local.get $length) (i32.const 9)) (then unreachable))
    (local.set $count (i64.shl (i64.const 1) (i64.extend_i32_u (local.get $length))))
    (loop $delay
      (local.set $count (i64.sub (local.get $count) (i64.const 1)))
      (br_if $delay (i64.ne (local.get $count) (i64.const 0))))
    (i32.store8 (i32.const 0) (i32.add (i32.load8_u (i32.const 0)) (i32.const 1)))
    (call $emit (i32.const 0) (i32.const 1))))"#;

async fn append_and_query(fixture: &Fixture) {
    let offset = fixture.append("a").await["offset"].as_u64().unwrap();
    let answer = fixture.get(&format!("{WORKLOAD}/query")).await.parse_json();
    assert!(answer["offset"].as_u64().unwrap() > offset, "offset={offset}, answer={answer}");
    assert_eq!(answer["state"]["count"], answer["offset"]);
}

#[tokio::test]
async fn a_query_follows_every_acknowledged_append_also_after_failovers() {
    let fixture = Fixture::start().await;
    let query = async || fixture.get(&format!("{WORKLOAD}/query")).await.parse_json();
    assert_eq!(query().await, json!({"offset": 0, "state": null}));
    let run_client = async |_| {
        for _ in 0..25 {
            append_and_query(&fixture).await;
        }
    };
    join_all((0..8).map(run_client)).await;
    let expected = json!({"offset": 200, "state": {"count": 200}});
    for field in ["owner", "log_leader"] {
        let node =
            fixture.get(WORKLOAD).await.parse_json()[field].as_str().unwrap().parse().unwrap();
        fixture.cluster.signal_node(node, Signal::STOP).unwrap();
        // No answer for this argument is cached, and no input wakes the workload.
        let path = format!("{WORKLOAD}/query?argument={field}");
        assert_eq!(fixture.get(&path).await.parse_json(), expected);
    }
    assert_eq!(fixture.run_command("query echo m1 --json", "").await.parse_json(), expected);
    append_and_query(&fixture).await;
}

#[tokio::test]
async fn a_query_of_any_cost_has_the_same_answer_and_changes_nothing() {
    let fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/slow?gas_per_input=5000000000", SLOW_MODULE).await.parse_json();
    let workload = "/v1/apps/slow/workloads/m1";
    let query = async |length| {
        fixture.get(&format!("{workload}/query?argument={}", "x".repeat(length))).await
    };
    // On the event loop, in a job, and in a replay.
    for length in [0, 20, 26] {
        let call =
            fixture.send(&format!("POST {workload}/inputs?wait=30s&encoding=text"), "").await;
        assert_eq!(call.parse_json()["outputs"][0]["text"], "0");
        assert_eq!(query(length).await.parse_json()["state"], 1);
    }
    query(9).await.assert_error(422, "query_failed", "unreachable");
    query(5000).await.assert_error(413, "too_large", "argument");
    let command = format!("query slow m1 --argument {}", "x".repeat(26));
    fixture.run_command(&command, "").await.assert_command_failure("limits of a live query");
}

#[tokio::test]
async fn a_timeout_blames_the_log_nodes_only_if_they_are_unreachable() {
    let mut fixture = Fixture::start().await;
    for agent in fixture.cluster.list_nodes(tailfold_protocol::Role::Agent) {
        fixture.cluster.kill_node(agent).unwrap();
    }
    fixture.append("a").await;
    let timeout = format!("{}s", REFUSAL_TIMEOUT.as_secs());
    let reply = fixture.run_command(&format!("query echo m1 --timeout {timeout}"), "").await;
    let expected = format!("no agent answered within {timeout}: unprocessed_input_count=1");
    reply.assert_command_failure(&expected);
    assert!(!reply.stderr.contains("log nodes"), "{reply:?}");
    fixture.cluster.kill_nodes();
    let reply = fixture.run_command("query echo m1 --timeout 1s", "").await;
    reply.assert_command_failure("check that the log nodes run");
}
