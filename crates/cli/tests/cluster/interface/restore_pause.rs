//! The pause in which a restored cluster starts.

use serde_json::{Value, json};
use tailfold_protocol::{Role, Timestamp};

use super::{
    backup::wait_for_backup,
    fixture::{Fixture, Reply},
};
use crate::support::{create_directory_archive, wait_until};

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

async fn append_action(fixture: &Fixture, key: &str, action: &str) -> Value {
    let request = fixture.build_request(&format!("POST /v1/apps/payments/workloads/{key}/inputs"));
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
    let time = Timestamp(jiff::Timestamp::now().as_microsecond());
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

    assert_eq!(
        fixture.run_command("resume --all --json", "").await.parse_json(),
        json!({"was_paused": true})
    );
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
