//! The pause in which a restored cluster starts.

use std::path::Path;

use serde_json::{Value, json};
use tailfold_client::Client;
use tailfold_cluster::{LocalCluster, LocalOptions};
use tailfold_log::{RestoreRequest, prepare_restore};
use tailfold_protocol::{Role, Timestamp, records::AppendRecord};

use super::{
    backup::wait_for_backup,
    fixture::{Fixture, Reply},
};
use crate::support::{BINARY, create_directory_archive, wait_until};

/// Input 0 authorizes a payment for 5 s, and each later one captures it.
const PAYMENTS: &str = r#"(module
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (import "tailfold" "cancel_timer" (func $cancel_timer (param i64)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (memory (export "memory") 1) (data (i32.const 0) "capturedexpired")
  (func (export "apply") (param i32) (param $offset i64) (param $timestamp_us i64)
    (if (i64.eqz (local.get $offset))
      (then (call $set_timer (i64.const 1) (i64.add (local.get $timestamp_us) (i64.const 5000000))))
      (else (call $cancel_timer (i64.const 1)) (call $emit (i32.const 0) (i32.const 8)))))
  (func (export "handle_timer") (param i64 i64 i64) (call $emit (i32.const 8) (i32.const 7))))"#;

/// Sends an input whose first byte is `r` on to `forwarder/relay` without that byte, and any other
/// to `payments/shop`.
const FORWARDER: &str = r#"(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 1) (data (i32.const 0) "forwarderrelaypaymentsshop")
  (func (export "apply") (param $size i32) (param i64 i64)
    (call $read (i32.const 64))
    (if (i32.eq (i32.load8_u (i32.const 64)) (i32.const 114))
      (then (call $send (i32.const 0) (i32.const 9) (i32.const 9) (i32.const 5)
        (i32.const 65) (i32.sub (local.get $size) (i32.const 1))))
      (else (call $send (i32.const 14) (i32.const 8) (i32.const 22) (i32.const 4)
        (i32.const 64) (local.get $size))))))"#;

/// Each input sends a message to `echo/echo`, so the messages never stop.
const ECHO: &str = r#"(module
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 1) (data (i32.const 0) "echo")
  (func (export "apply") (param i32 i64 i64)
    (call $send (i32.const 0) (i32.const 4) (i32.const 0) (i32.const 4) (i32.const 0) (i32.const 1))))"#;

/// Each input sends 512 KiB to `absent`, which is never deployed.
const LARGE_SENDER: &str = r#"(module
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 9) (data (i32.const 0) "absent")
  (func (export "apply") (param i32 i64 i64)
    (call $send (i32.const 0) (i32.const 6) (i32.const 0) (i32.const 6) (i32.const 0) (i32.const 524288))))"#;

async fn append_action(fixture: &Fixture, key: &str, action: &str) -> Value {
    append_input(fixture, "payments", key, action).await
}

async fn append_input(fixture: &Fixture, app: &str, key: &str, action: &str) -> Value {
    let request = fixture.build_request(&format!("POST /v1/apps/{app}/workloads/{key}/inputs"));
    Reply::fetch(request.header("Idempotency-Key", action).body(action.to_owned()))
        .await
        .parse_json()
}

async fn read_outputs(fixture: &Fixture, key: &str) -> String {
    fixture.run_checked(&format!("read payments {key}")).await
}

async fn fetch_pause_cause(fixture: &Fixture, key: &str) -> Value {
    let path = format!("/v1/apps/payments/workloads/{key}");
    fixture.get(&path).await.parse_json()["pause"]["cause"].clone()
}

#[tokio::test]
async fn a_period_can_end_between_a_deadline_and_the_resend_that_precedes_its_timer() {
    let directory = tempfile::tempdir().unwrap();
    let archive = Some(create_directory_archive(directory.path()));
    let mut fixture = Fixture::start_with(|options| options.settings.archive = archive).await;
    // The last input of the period has an output.
    let module = PAYMENTS.replace("(then ", "(then (call $emit (i32.const 0) (i32.const 1)) ");
    fixture.send("PUT /v1/apps/payments", module).await.parse_json();
    wait_for_backup(&fixture).await;
    append_action(&fixture, "shop", "authorize").await;
    let time = fixture.fetch_past_time("/v1/apps/payments/workloads/shop").await;
    let has_expired = async || read_outputs(&fixture, "shop").await == "c\nexpired\n";
    wait_until("the source's timer fires", has_expired).await.unwrap();
    wait_for_backup(&fixture).await;

    fixture.restore_paused_cluster(Some(time), None);
    let receipt = append_action(&fixture, "shop", "capture").await;
    fixture.run_checked("resume --all").await;
    fixture.run_checked("state payments shop").await;
    let saved_at: jiff::Timestamp = receipt["timestamp"].as_str().unwrap().parse().unwrap();
    let end = saved_at - jiff::SignedDuration::from_micros(1);
    let mut reports = Vec::new();
    for command in [
        "state payments shop --time",
        "export payments shop period.tfx --to",
        "explain payments shop --to",
    ] {
        let text = fixture.run_checked(&format!("{command} {end} --json")).await;
        reports.push(serde_json::from_str::<Value>(&text).unwrap());
    }
    assert_eq!(reports[0]["digest"], reports[1]["state_digest"]);
    assert!(reports.iter().all(|report| report["unfired_timer_count"] == 1), "{reports:?}");
}

#[tokio::test]
async fn resends_precede_the_timers_that_became_due_after_the_restored_time() {
    let directory = tempfile::tempdir().unwrap();
    let archive = Some(create_directory_archive(directory.path()));
    let mut fixture = Fixture::start_with(|options| options.settings.archive = archive).await;
    fixture.send("PUT /v1/apps/payments", PAYMENTS).await.parse_json();
    fixture.run_checked("pause payments held").await;
    wait_for_backup(&fixture).await;
    let retention = r#"{"idempotency_key_lifetime":"4s","confirm_deletion":true}"#;
    fixture.send("PUT /v1/retention", retention).await.parse_json();
    let authorization = append_action(&fixture, "shop", "authorize").await;
    for key in ["abandoned", "held"] {
        append_action(&fixture, key, "authorize").await;
    }
    let time = fixture.fetch_past_time("/v1/apps/payments/workloads/shop").await;
    append_action(&fixture, "shop", "capture").await;
    let has_expired =
        async |fixture: &Fixture| read_outputs(fixture, "abandoned").await == "expired\n";
    wait_until("the source's timer fires", async || has_expired(&fixture).await).await.unwrap();
    wait_for_backup(&fixture).await;

    fixture.restore_paused_cluster(Some(time), None);
    for restart_count in 0..2 {
        assert_eq!(
            append_action(&fixture, "shop", "authorize").await["timestamp"],
            authorization["timestamp"]
        );
        assert_eq!(append_action(&fixture, "shop", "capture").await["offset"], 1);
        let reply = fixture.run_command("resume payments shop", "").await;
        assert!(reply.status == 0 && reply.stderr.contains("resume --all"), "{reply:?}");
        fixture.run_command("state payments shop", "").await.assert_command_failure("resume --all");
        let reply = fixture.run_command("status --check", "").await;
        assert!(reply.status == 1 && reply.text.contains("tailfold resume --all"), "{reply:?}");
        assert_eq!(fetch_pause_cause(&fixture, "abandoned").await, "restore");
        let status = fixture.get("/v1/status").await.parse_json();
        assert!(!status["waits"].to_string().contains("timer"), "{status}");
        fixture.assert_problem("is paused", "tailfold_restore_paused{} 1").await;
        assert_eq!(
            read_outputs(&fixture, "shop").await + &read_outputs(&fixture, "abandoned").await,
            ""
        );
        if restart_count == 0 {
            for node in fixture.cluster.list_nodes(Role::Log) {
                fixture.cluster.kill_node(node).unwrap();
            }
            fixture.cluster.start_nodes().unwrap();
            fixture.cluster.wait_until_ready().unwrap();
        }
    }

    append_action(&fixture, "held", "capture").await;
    let reply = fixture.run_command("resume --all --json", "").await;
    assert_eq!(reply.parse_json(), json!({"was_paused": true}));
    assert!(reply.stderr.contains("inputs in paused workloads"), "{reply:?}");
    wait_until("the restored timer fires", async || has_expired(&fixture).await).await.unwrap();
    // The latest state follows every saved input, which can include one for the cancelled timer.
    fixture.run_checked("state payments shop").await;
    assert_eq!(read_outputs(&fixture, "shop").await, "captured\n");
    let explanation = fixture.run_checked("explain payments shop --offset 1").await;
    assert!(explanation.contains(&format!("restored to {time}")), "{explanation}");
    assert_eq!(fetch_pause_cause(&fixture, "held").await, "operator");
    fixture.run_checked("resume payments held").await;
    fixture.wait_until_healthy().await;
    assert_eq!(fixture.get("/v1/status").await.parse_json()["has_restore_pause"], false);
    fixture.run_checked("verify payments").await;
    assert!(fixture.run_checked("resume --all").await.contains("has no pause from a restore"));
    assert_eq!(fixture.run_checked("admin-log").await.matches("ended the pause").count(), 1);
}

#[tokio::test]
async fn forwarded_resends_precede_overdue_timers_and_endless_messages_are_named() {
    let directory = tempfile::tempdir().unwrap();
    let archive = Some(create_directory_archive(directory.path()));
    let mut fixture = Fixture::start_with(|options| options.settings.archive = archive).await;
    fixture.send("PUT /v1/apps/payments", PAYMENTS).await.parse_json();
    fixture.send("PUT /v1/apps/forwarder?send_to=payments", FORWARDER).await.parse_json();
    fixture.send("PUT /v1/apps/echo?send_to=forwarder", ECHO).await.parse_json();
    wait_for_backup(&fixture).await;
    for key in ["shop", "abandoned"] {
        append_action(&fixture, key, "authorize").await;
    }
    let time = Timestamp(jiff::Timestamp::now().as_microsecond());
    let has_expired =
        async |fixture: &Fixture| read_outputs(fixture, "abandoned").await == "expired\n";
    wait_until("the source's timer fires", async || has_expired(&fixture).await).await.unwrap();
    wait_for_backup(&fixture).await;

    fixture.restore_paused_cluster(Some(time), None);
    append_input(&fixture, "forwarder", "front", "rrrcapture").await;
    append_input(&fixture, "echo", "echo", "start").await;
    let reply = fixture.run_command("resume --all --timeout 3s", "").await;
    reply.assert_command_failure("echo");
    reply.assert_command_failure("tailfold pause APP");
    let is_captured = async || read_outputs(&fixture, "shop").await == "captured\n";
    wait_until("the forwarded capture arrives", is_captured).await.unwrap();
    for node in fixture.cluster.list_nodes(Role::Log) {
        fixture.cluster.kill_node(node).unwrap();
    }
    fixture.cluster.start_nodes().unwrap();
    fixture.cluster.wait_until_ready().unwrap();
    fixture.assert_problem("holds its timers", "tailfold_restore_paused{} 1").await;
    assert_eq!(read_outputs(&fixture, "abandoned").await, "");

    // The gateway completes the drain that the failed command has started.
    fixture.run_checked("pause echo").await;
    wait_until("the restored timer fires", async || has_expired(&fixture).await).await.unwrap();
    fixture.run_checked("state payments shop").await;
    assert_eq!(read_outputs(&fixture, "shop").await, "captured\n");
    fixture.run_checked("verify payments").await;
}

/// Returns a fixture and a time after which the timers of `payments/shop` and
/// `payments/direct` have become due. The messages of `echo` never stop.
async fn create_overdue_backup(archive: &Path) -> (Fixture, Timestamp) {
    let archive = Some(create_directory_archive(archive));
    let fixture = Fixture::start_with(|options| options.settings.archive = archive).await;
    fixture.send("PUT /v1/apps/payments", PAYMENTS).await.parse_json();
    fixture.send("PUT /v1/apps/forwarder?send_to=payments", FORWARDER).await.parse_json();
    fixture.send("PUT /v1/apps/echo", ECHO).await.parse_json();
    wait_for_backup(&fixture).await;
    append_input(&fixture, "echo", "echo", "start").await;
    append_action(&fixture, "shop", "authorize").await;
    let receipt = append_action(&fixture, "direct", "authorize").await;
    let time: jiff::Timestamp = receipt["timestamp"].as_str().unwrap().parse().unwrap();
    let has_expired = async || read_outputs(&fixture, "direct").await == "expired\n";
    wait_until("the source's timers fire", has_expired).await.unwrap();
    wait_for_backup(&fixture).await;
    (fixture, Timestamp(time.as_microsecond()))
}

#[tokio::test]
async fn endless_messages_that_can_reach_no_timer_do_not_hold_the_overdue_timers() {
    let directory = tempfile::tempdir().unwrap();
    let (mut fixture, time) = create_overdue_backup(directory.path()).await;
    fixture.restore_paused_cluster(Some(time), None);
    append_input(&fixture, "forwarder", "front", "rrrcapture").await;
    fixture.run_checked("resume --all").await;
    let has_expired = async || read_outputs(&fixture, "direct").await == "expired\n";
    wait_until("the restored timer fires", has_expired).await.unwrap();
    fixture.run_checked("state payments shop").await;
    assert_eq!(read_outputs(&fixture, "shop").await, "captured\n");
}

#[tokio::test]
async fn the_pause_refuses_an_input_without_an_idempotency_key_that_can_reach_a_timer() {
    let directory = tempfile::tempdir().unwrap();
    let (mut fixture, time) = create_overdue_backup(directory.path()).await;
    fixture.restore_paused_cluster(Some(time), None);
    let append_capture = async |app: &str, key: &str| {
        fixture.send(&format!("POST /v1/apps/{app}/workloads/{key}/inputs"), "capture").await
    };
    // The gateway can put the resent input into the same batch as the new ones.
    let (direct, forwarded, _) = tokio::join!(
        append_capture("payments", "direct"),
        append_capture("forwarder", "front"),
        append_action(&fixture, "shop", "capture")
    );
    for reply in [direct, forwarded] {
        assert_eq!(
            reply.assert_error(409, "cluster_paused", "resume --all")["outcome"],
            "not_saved"
        );
    }
    append_capture("echo", "other").await.parse_json();
    fixture.run_checked("resume --all").await;
    append_capture("payments", "direct").await.parse_json();
    let is_captured = async || read_outputs(&fixture, "direct").await.contains("captured");
    wait_until("the late capture is processed", is_captured).await.unwrap();
    assert_eq!(read_outputs(&fixture, "direct").await, "expired\ncaptured\n");
    fixture.run_checked("state payments shop").await;
    assert_eq!(read_outputs(&fixture, "shop").await, "captured\n");
}

#[tokio::test]
async fn new_inputs_follow_the_overdue_timers_of_a_restore_without_a_pause() {
    let directory = tempfile::tempdir().unwrap();
    let (mut fixture, time) = create_overdue_backup(directory.path()).await;
    fixture.cluster.kill_nodes();
    let archive = create_directory_archive(directory.path());
    let request = RestoreRequest { archive, cluster_id: None, time: Some(time) };
    let restore = std::thread::spawn(move || prepare_restore(&request)).join().unwrap().unwrap();
    let mut options = LocalOptions { agent_count: 1, ..LocalOptions::new(BINARY) };
    (options.settings.shard_count, options.settings.lane_count) = (4, 2);
    (options.settings.restore, options.settings.skips_restore_pause) = (Some(restore), true);
    let cluster_directory = tempfile::tempdir().unwrap();
    let mut cluster = LocalCluster::open(&cluster_directory.path().join("new"), options).unwrap();
    // Without a gateway, nothing ends the drain.
    for node in [Role::Log, Role::Agent]
        .into_iter()
        .flat_map(|role| cluster.list_nodes(role))
        .collect::<Vec<_>>()
    {
        cluster.start_node(node, &[]).unwrap();
    }
    let client = Client::connect(cluster.get_client_config()).await.unwrap();
    let append_capture = async |app, key| {
        let app = client.get_cluster_map().find_application(app).unwrap();
        client.append(&AppendRecord { app, key, idempotency_key: b"", data: b"capture" }).await
    };
    let resume_cluster = async {
        // This follows the captures in its shard, and waits for no timer.
        append_capture("echo", "other").await.unwrap();
        client.resume_cluster(None).await.unwrap();
    };
    let (direct, forwarded, ()) = tokio::join!(
        append_capture("payments", "direct"),
        append_capture("forwarder", "front"),
        resume_cluster
    );
    direct.and(forwarded).unwrap();
    cluster.start_nodes().unwrap();
    cluster.wait_until_ready().unwrap();
    (fixture.token, fixture.cluster) = (cluster.get_token().0, cluster);
    for key in ["direct", "shop"] {
        let is_captured = async || read_outputs(&fixture, key).await.contains("captured");
        wait_until("the capture is processed", is_captured).await.unwrap();
        assert_eq!(read_outputs(&fixture, key).await, "expired\ncaptured\n", "key={key}");
    }
}

#[tokio::test]
async fn the_drain_does_not_wait_for_inputs_behind_an_outbox_of_undeliverable_messages() {
    let directory = tempfile::tempdir().unwrap();
    let archive = Some(create_directory_archive(directory.path()));
    let mut fixture = Fixture::start_with(|options| options.settings.archive = archive).await;
    fixture.send("PUT /v1/apps/sender?send_to=absent", LARGE_SENDER).await.parse_json();
    wait_for_backup(&fixture).await;
    fixture.restore_paused_cluster(None, None);
    // The outbox is full after 128 of them.
    for number in 0..200 {
        append_input(&fixture, "sender", "k", &number.to_string()).await;
    }
    let reply = fixture.run_command("resume --all --timeout 60s", "").await;
    assert!(reply.status == 0 && reply.stderr.contains("undeliverable messages"), "{reply:?}");
    let status = fixture.get("/v1/status").await.parse_json();
    assert_eq!(status["has_restore_pause"], false);
    assert!(status["totals"]["waiting_input_count"].as_u64() > Some(0), "{status}");
}
