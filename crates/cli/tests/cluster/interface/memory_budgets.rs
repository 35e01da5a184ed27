//! Agents and gateways whose clients need more memory than their budgets.

use std::{collections::BTreeMap, time::Duration};

use futures_util::future::join_all;
use kafka_protocol::records::RecordBatchDecoder;
use serde_json::json;
use tailfold_bench::kafka_client::build_fetch_request;
use tailfold_protocol::Role;
use tailfold_transport::read_private_memory_bytes;

use super::{
    fixture::Fixture,
    kafka::support::{Peer, SHARD_COUNT, parse_code},
};
use crate::support::wait_until;

const BUDGET_BYTES: u64 = 256 << 20;

/// Restarts the only node of `role` with [`BUDGET_BYTES`], and returns its process id.
async fn restart_node(fixture: &mut Fixture, role: Role) -> u32 {
    let (node, cluster) = (fixture.cluster.list_nodes(role)[0], &mut fixture.cluster);
    cluster.kill_node(node).unwrap();
    let budget_bytes = BUDGET_BYTES as i64;
    cluster
        .update_config(node, |config| config.set_tuning("memory", "budget_bytes", budget_bytes))
        .unwrap();
    cluster.start_nodes().unwrap();
    cluster.wait_until_ready().unwrap();
    let is_connected = async || fixture.build_request("GET /healthz").send().await.is_ok();
    wait_until("the client reaches the gateway", is_connected).await.unwrap();
    fixture.cluster.list_pids().into_iter().find(|(other, _)| *other == node).unwrap().1
}

async fn assert_within_budget(pid: u32, work: impl Future<Output = impl Sized>) {
    let check_memory = async {
        loop {
            let used_bytes = read_private_memory_bytes(pid).unwrap();
            assert!(used_bytes <= BUDGET_BYTES, "used_bytes={used_bytes}");
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::select! { _ = work => {}, () = check_memory => {} }
}

async fn append_to_keys(fixture: &Fixture, app: &str, key_count: usize, text: &str) {
    let lines = (0..key_count)
        .map(|index| format!("{}\n", json!({"key": format!("m{index}"), "text": text})));
    fixture
        .send(&format!("POST /v1/apps/{app}/inputs"), lines.collect::<String>())
        .await
        .get_text();
    fixture.wait_until_processed().await;
}

/// Has 3 MiB of constants. An import writes 3 MiB of other memory, and each input counts in the state.
fn build_module(constant: &str) -> String {
    let constants = constant.repeat(3 << 20);
    format!(
        r#"(module (import "tailfold" "read" (func $read (param i32)))
        (import "tailfold" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 97) (data (i32.const 65536) "{constants}")
        (func (export "apply") (param i32 i64 i64)
            (i32.store8 (i32.const 0) (i32.add (i32.load8_u (i32.const 0)) (i32.const 1)))
            (call $emit (i32.const 0) (i32.const 1)))
        (func (export "export_state") (call $emit (i32.const 0) (i32.const 1)))
        (func (export "import_state") (param i32)
            (call $read (i32.const 0))
            (memory.fill (i32.const 0x310000) (i32.const 1) (i32.const 0x300000))))"#
    )
}

#[tokio::test]
async fn an_upgrade_and_a_restart_stay_within_the_agents_budget() {
    const KEY_COUNT: usize = 400;
    let mut fixture = Fixture::start_with(|options| options.agent_count = 1).await;
    let pid = restart_node(&mut fixture, Role::Agent).await;
    assert_within_budget(pid, async {
        for constant in ["a", "b"] {
            fixture.send("PUT /v1/apps/large", build_module(constant)).await.get_text();
            append_to_keys(&fixture, "large", KEY_COUNT, "x").await;
        }
    })
    .await;
    let pid = restart_node(&mut fixture, Role::Agent).await;
    assert_within_budget(pid, append_to_keys(&fixture, "large", KEY_COUNT, "x")).await;
    let outputs =
        fixture.get("/v1/apps/large/workloads/m399/outputs?encoding=base64").await.parse_lines();
    assert_eq!(
        Vec::from_iter(outputs.iter().map(|output| &output["data"])),
        ["AQ==", "Ag==", "Aw=="]
    );
}

#[tokio::test]
async fn consumers_that_catch_up_stay_connected_and_within_the_gateways_budget() {
    const OUTPUT_COUNT: usize = 2000;
    let mut fixture = Fixture::start().await;
    append_to_keys(&fixture, "echo", OUTPUT_COUNT, &"x".repeat(4000)).await;
    let pid = restart_node(&mut fixture, Role::Gateway).await;
    let catch_up = async |_| {
        let mut peer = Peer::connect(&fixture).await;
        let mut offsets = BTreeMap::from_iter((0..SHARD_COUNT).map(|partition| (partition, 0)));
        let mut record_count = 0;
        while record_count < OUTPUT_COUNT {
            let mut response =
                peer.send_request(build_fetch_request("echo.outputs", &offsets)).await;
            for data in response.responses.remove(0).partitions {
                assert!(parse_code(data.error_code).err().is_none_or(|error| error.is_retriable()));
                let batches = RecordBatchDecoder::decode_all(&mut data.records.unwrap_or_default());
                let offset = offsets.get_mut(&data.partition_index).unwrap();
                for record in batches.unwrap().into_iter().flat_map(|batch| batch.records) {
                    record_count += usize::from(record.offset >= *offset && !record.control);
                    *offset = (record.offset + 1).max(*offset);
                }
            }
        }
        assert_eq!(record_count, OUTPUT_COUNT);
    };
    assert_within_budget(pid, join_all((0..60).map(catch_up))).await;
}

/// Its query returns 50,000 digits, and each input changes all of them.
const WINDOW_MODULE: &str = r#"(module (import "tailfold" "emit" (func $emit (param i32 i32)))
    (memory (export "memory") 1) (data (i32.const 0) "[0,0]")
    (func (export "apply") (param i32 i64 i64)
        (i32.store8 (i32.const 1) (i32.xor (i32.load8_u (i32.const 1)) (i32.const 1))))
    (func (export "query") (param i32) (local $count i32)
        (call $emit (i32.const 0) (i32.const 1))
        (loop $digits (call $emit (i32.const 1) (i32.const 2))
            (local.set $count (i32.add (local.get $count) (i32.const 1)))
            (br_if $digits (i32.lt_u (local.get $count) (i32.const 50000))))
        (call $emit (i32.const 3) (i32.const 2))))"#;

#[tokio::test(flavor = "multi_thread")]
async fn an_explanation_with_many_changes_ends_early() {
    let fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/window", WINDOW_MODULE).await.parse_json();
    for _ in 0..10 {
        append_to_keys(&fixture, "window", 1, "a").await;
    }
    let explanation = fixture.get("/v1/apps/window/workloads/m0/explain").await.parse_json();
    assert_eq!(explanation["inputs"][0]["changes"].as_array().unwrap().len(), 50_000);
    assert!(explanation["next_offset"].as_u64().unwrap() <= 4, "{}", explanation["next_offset"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_responses_hold_back_their_token() {
    let mut fixture = Fixture::start().await;
    let pid = restart_node(&mut fixture, Role::Gateway).await;
    let body = "{\"key\":\"m1\",\"text\":\"a\"}\n".repeat(65_536);
    let fill_share = async {
        let mut unread_responses = Vec::new();
        loop {
            assert!(unread_responses.len() < 20, "no request was refused");
            let request = fixture.build_request("POST /v1/apps/echo/inputs?producer=new");
            let response = request.body(body.clone()).send().await.unwrap();
            if response.status() == 429 {
                break;
            }
            unread_responses.push(response.error_for_status().unwrap());
        }
        fixture.append("a small request").await;
        for response in unread_responses {
            assert_eq!(response.text().await.unwrap().lines().count(), 65_537);
        }
        fixture.send("POST /v1/apps/echo/inputs?producer=new", body.clone()).await.get_text();
    };
    assert_within_budget(pid, fill_share).await;
}

/// A known issue: a replay that needs more than the gateway's budget still runs.
#[tokio::test]
#[should_panic(expected = "the query exceeded the budget")]
async fn a_query_of_a_large_state_stays_within_the_gateways_budget() {
    const MODULE: &str = r#"(module (import "tailfold" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1) (data (i32.const 0) "0") (func (export "apply") (param i32 i64 i64))
        (func (export "query") (param i32) (call $emit (i32.const 0) (i32.const 1)) (drop (memory.grow (i32.const 5120)))
            (memory.fill (i32.const 65536) (i32.const 1) (i32.const 0x14000000))))"#;
    let mut fixture = Fixture::start().await;
    fixture
        .send(&format!("PUT /v1/apps/large?memory_bytes={}", 2 * BUDGET_BYTES), MODULE)
        .await
        .get_text();
    append_to_keys(&fixture, "large", 1, "x").await;
    let pid = restart_node(&mut fixture, Role::Gateway).await;
    let read_peak_bytes = || {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let line = status.lines().find(|line| line.starts_with("VmHWM:")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() << 10
    };
    let initial_bytes = read_peak_bytes();
    fixture.get("/v1/apps/large/workloads/m0/state?offset=1").await.get_text();
    assert!(read_peak_bytes() - initial_bytes <= BUDGET_BYTES, "the query exceeded the budget");
}
