//! The deletion of workloads and applications.

use std::collections::BTreeSet;

use serde_json::json;

use super::{
    expiry::{ExpiringCluster, generate_marker},
    fixture::{ECHO_MODULE, Fixture, Reply, WORKLOAD},
    horizon::set_horizon,
    legal_holds::append_input,
};
use crate::support::wait_until;

const REJECTION: &str = "the workload was deleted";

/// An input sets a timer for a day later, and is sent to the workload that its data names.
const SENDER_MODULE: &str = r#"(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 1) (data (i32.const 0) "echo")
  (func (export "handle_timer") (param i64 i64 i64))
  (func (export "apply") (param $length i32) (param i64) (param $time i64)
    (call $read (i32.const 8))
    (call $set_timer (i64.const 1) (i64.add (local.get $time) (i64.const 86400000000)))
    (call $send (i32.const 0) (i32.const 4) (i32.const 8) (local.get $length) (i32.const 0) (i32.const 4))))"#;

async fn assert_rejected(fixture: &Fixture, workload: &str, data: &str) {
    let result = append_input(fixture, workload, data).await;
    assert!(result.to_string().contains(REJECTION), "{result}");
}

async fn wait_for_health(fixture: &Fixture, app_index: usize, field: &str, expected: u64) {
    let has_value = async || {
        fixture.get("/v1/status").await.parse_json()["applications"][app_index]["health"][field]
            == expected
    };
    wait_until(&format!("{field} is {expected}"), has_value).await.unwrap();
}

#[tokio::test]
async fn a_deleted_key_and_its_data_leave_every_disk_and_the_archive_unless_they_are_held() {
    let cluster = ExpiringCluster::start().await;
    let fixture = &cluster.fixture;
    fixture.send("PUT /v1/apps/bank", ECHO_MODULE).await.parse_json();
    // Each has a key, an input that stays in the guest's memory, and an idempotency key.
    let [closed, held, of_bank, open] = [(); 4].map(|()| [(); 3].map(|()| generate_marker()));
    for (app, [key, data, id]) in
        [("echo", &closed), ("echo", &held), ("bank", &of_bank), ("echo", &open)]
    {
        let request =
            fixture.build_request(&format!("POST /v1/apps/{app}/workloads/{key}/inputs?wait=30s"));
        Reply::fetch(request.header("Idempotency-Key", id).body(data.clone())).await.get_text();
    }
    for command in [
        format!("pause echo {}", closed[0]),
        format!("resume echo {}", closed[0]),
        format!("legal-hold add echo {} --reason case", held[0]),
        "backup wait".to_owned(),
        format!("delete echo {} --yes", closed[0]),
        format!("delete echo {} --yes", held[0]),
        "delete bank --yes".to_owned(),
    ] {
        fixture.run_command(&command, "").await.get_text();
    }
    let late_data = generate_marker();
    assert_rejected(fixture, &format!("echo {}", closed[0]), &late_data).await;
    let is_stored_everywhere = async || {
        let paths = closed.iter().flat_map(|text| cluster.search_files(text));
        let names = BTreeSet::from_iter(paths.map(|path| path.to_string_lossy().into_owned()));
        ["/wal/", "/groups/", ".workloads", "/manifest", "/batches/", "/shard-"]
            .iter()
            .all(|part| names.iter().any(|name| name.contains(part)))
    };
    wait_until("the search finds the workload in each kind of file", is_stored_everywhere)
        .await
        .unwrap();

    set_horizon(fixture, "2s").await;
    for text in closed.iter().chain(&of_bank).chain([&late_data]) {
        cluster.wait_until_erased(text).await;
    }
    let read = fixture.run_command(&format!("read echo {} --from 0", held[0]), "").await;
    assert_eq!(read.get_text().trim(), held[1]);
    let state = fixture.get(&format!("/v1/apps/echo/workloads/{}/state?offset=1", held[0])).await;
    assert_eq!(state.parse_json()["state"]["count"], 1);
    fixture
        .run_command(&format!("legal-hold remove echo {} --reason case", held[0]), "")
        .await
        .get_text();
    for text in &held {
        cluster.wait_until_erased(text).await;
    }
    assert!(!cluster.search_files(&open[1]).is_empty());
    let listed = fixture.run_command("status echo --json", "").await.parse_json();
    assert!(
        listed.as_array().unwrap().iter().map(|report| &report["key"]).eq([&open[0]]),
        "{listed}"
    );

    // The tombstone still deduplicates, rejects, and continues the offsets.
    let request =
        fixture.build_request(&format!("POST /v1/apps/echo/workloads/{}/inputs", closed[0]));
    let retry =
        Reply::fetch(request.header("Idempotency-Key", &closed[2]).body(closed[1].clone())).await;
    assert_eq!(retry.parse_json()["offset"], 0);
    let result = append_input(fixture, &format!("echo {}", closed[0]), &late_data).await;
    assert!(result["offset"] == 3 && result.to_string().contains(REJECTION), "{result}");
    cluster.wait_until_erased(&closed[0]).await;
    cluster.wait_until_erased(&late_data).await;
    fixture.run_command("verify echo", "").await.get_text();
}

#[tokio::test]
async fn a_deletion_ends_the_state_and_the_timers_and_loses_no_input_or_message() {
    let fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/sender?send_to=echo", SENDER_MODULE).await.parse_json();
    let delete =
        async |arguments: &str| fixture.run_command(&format!("delete {arguments}"), "").await;
    delete("echo m1 --yes").await.assert_command_failure("not found");
    append_input(&fixture, "echo m1", "a").await;
    append_input(&fixture, "echo m1", "!").await;
    delete("echo m1").await.assert_command_failure("--yes");
    for arguments in ["echo m1 --yes", "echo --yes"] {
        delete(arguments).await.assert_command_failure("1 faults are open");
    }
    fixture.send("DELETE /v1/apps/echo/rejections", "").await.get_text();
    fixture.run_command("pause echo m1", "").await.get_text();
    fixture.send(&format!("DELETE {WORKLOAD}"), "").await.assert_error(409, "workload_paused", "");
    delete("echo --yes").await.assert_command_failure("are paused");
    fixture.run_command("resume echo m1", "").await.get_text();
    for _ in 0..2 {
        assert_eq!(delete("echo m1 --yes --json").await.parse_json()["offset"], 2);
    }

    // Neither a release nor its rollback reaches the deleted workload.
    fixture.send("PUT /v1/apps/echo?on_trap=pause", ECHO_MODULE).await.parse_json();
    assert_rejected(&fixture, "echo m1", "b").await;
    fixture.send("POST /v1/apps/echo/rollback", "").await.get_text();
    let batch = "{\"key\":\"m1\",\"text\":\"c\"}\n{\"key\":\"m2\",\"text\":\"d\"}";
    let receipts = fixture.send("POST /v1/apps/echo/inputs", batch).await.parse_lines();
    assert!(receipts.iter().map(|receipt| &receipt["offset"]).eq([4, 0].iter()), "{receipts:?}");
    for path in ["query", "state", "state?offset=3"] {
        fixture.get(&format!("{WORKLOAD}/{path}")).await.assert_error(
            410,
            "workload_deleted",
            "offset 2",
        );
    }
    assert_eq!(
        fixture.get(&format!("{WORKLOAD}/state?offset=2")).await.parse_json()["state"]["count"],
        1
    );
    let time = fixture.fetch_past_time("/v1/apps/echo/workloads/m2").await;
    let states = fixture.run_command(&format!("states echo --time {time}"), "").await.parse_lines();
    assert!(states.iter().map(|state| &state["key"]).eq(["m2"]), "{states:?}");

    // The sender's last message completes, and is a fault of its deleted receiver until its dismissal.
    append_input(&fixture, "sender s1", "m2").await;
    wait_for_health(&fixture, 1, "pending_timer_count", 1).await;
    fixture.send("POST /v1/apps/sender/workloads/s1/inputs", "m1").await.get_text();
    fixture.send("POST /v1/apps/sender/delete", "").await.get_text();
    wait_for_health(&fixture, 1, "pending_timer_count", 0).await;
    wait_for_health(&fixture, 0, "open_fault_count", 1).await;
    assert_eq!(fixture.send("POST /v1/apps/echo/redrive", "").await.parse_json()["input_count"], 1);
    wait_for_health(&fixture, 0, "open_fault_count", 1).await;
    let faults = fixture.get("/v1/apps/echo/rejections").await.parse_lines();
    assert_eq!(json!([faults[0]["kind"], faults[0]["input_offset"]]), json!(["message", 6]));
    fixture.send("DELETE /v1/apps/echo/rejections", "").await.get_text();
    assert_rejected(&fixture, "sender new", "m2").await;
    fixture.send("PUT /v1/apps/sender", SENDER_MODULE).await.assert_error(
        400,
        "invalid_request",
        "was deleted",
    );

    for command in
        ["verify echo", "verify sender", "export echo m1 m1.export", "verify --file m1.export"]
    {
        fixture.run_command(command, "").await.get_text();
    }
    for (command, expected) in [
        ("explain echo m1", "the deletion of the workload"),
        ("status echo m1", "Deleted"),
        ("status", "sender (deleted)"),
        ("admin-log", "started deleting workload \"m1\" of echo"),
    ] {
        let reply = fixture.run_command(command, "").await;
        assert!(reply.get_text().contains(expected), "{reply:?}");
    }
}
