//! Rejections that no producer receives: those of messages and of redriven inputs.

use futures_util::TryStreamExt;
use serde_json::{Value, json};
use tailfold_client::{Client, FaultSelection};
use tailfold_cluster::{LocalCluster, LocalOptions};
use tailfold_protocol::{
    InputOffset, Role, fault::FaultKind, origin::Redrive, shard::ShardRequest,
    version::FormatVersion,
};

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

struct Version2Cluster {
    cluster: LocalCluster,
    client: Client,
    directory: tempfile::TempDir,
    _permit: tokio::sync::SemaphorePermit<'static>,
}

impl Version2Cluster {
    async fn start() -> anyhow::Result<Self> {
        let (_permit, directory) = (acquire_cluster_permit().await, tempfile::tempdir()?);
        let mut options = LocalOptions::new(BINARY);
        (options.settings.shard_count, options.settings.format_version) = (2, FormatVersion::V2);
        let mut cluster = LocalCluster::open(&directory.path().join("cluster"), options)?;
        // The activation of a later version waits for the gateway.
        for node in [Role::Log, Role::Agent].map(|role| cluster.list_nodes(role)).concat() {
            cluster.start_node(node, &[])?;
        }
        cluster.wait_until_ready()?;
        let client = Client::connect(cluster.get_client_config()).await?;
        Ok(Self { cluster, client, directory, _permit })
    }

    async fn run_command(&self, command: &str) -> anyhow::Result<Value> {
        run_json_command(&format!(
            "{command} --cluster {}/cluster",
            self.directory.path().display()
        ))
        .await
    }

    async fn deploy_module(&self, app: &str, module: &str, options: &str) -> anyhow::Result<Value> {
        let path = self.directory.path().join("module.wat");
        std::fs::write(&path, module)?;
        self.run_command(&format!("deploy {app} {}{options}", path.display())).await
    }

    async fn wait_for_offset(&self, app: &str, offset: u64) -> anyhow::Result<()> {
        let app = self.client.find_application(app).await?;
        let is_processed = async || {
            let info = self.client.describe_workload(app, "a").await;
            info.is_ok_and(|info| {
                info.is_some_and(|info| info.position.next_input_offset.0 == offset)
            })
        };
        wait_until("the inputs are processed", is_processed).await
    }

    async fn activate_latest_version(&mut self) -> anyhow::Result<()> {
        self.cluster.start_nodes()?;
        let is_active = async || {
            let map = self.client.fetch_cluster_map().await;
            map.is_ok_and(|map| map.active_version == FormatVersion::LATEST)
        };
        wait_until("the latest format version is active", is_active).await
    }

    /// Returns the offset and the kind of each fault in the history, and whether it is open.
    async fn scan_history(&self, app: &str) -> anyhow::Result<Vec<(u64, FaultKind, bool)>> {
        let app = self.client.find_application(app).await?;
        let faults: Vec<_> = self.client.list_faults(app, &HISTORY).await?.try_concat().await?;
        Ok(faults.iter().map(|fault| (fault.input_offset.0, fault.kind, fault.is_open)).collect())
    }
}

const HISTORY: FaultSelection = FaultSelection { key: None, scans_history: true };

/// Inputs 1 and 2 are rejected messages, which a plain redrive of input 0 has passed.
async fn reject_messages_in_version_2() -> anyhow::Result<Version2Cluster> {
    let cluster = Version2Cluster::start().await?;
    cluster.deploy_module("sink", &build_receiver(1, 3), "").await?;
    cluster.deploy_module("source", FORWARDER, " --send-to sink").await?;
    cluster.run_command("append sink a --data trap").await?;
    cluster.run_command("append source a --data closed").await?;
    cluster.wait_for_offset("sink", 3).await?;
    assert_eq!(cluster.run_command("redrive sink").await?["input_count"], 1);
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plain_redrive_closes_no_message_of_format_version_2() -> anyhow::Result<()> {
    let mut cluster = reject_messages_in_version_2().await?;
    assert_eq!(cluster.redrive_history("sink").await?, json!([0, 2]));
    cluster.activate_latest_version().await?;
    for (is_open, expected_count) in [(true, 2), (false, 0)] {
        let messages = [1, 2].map(|offset| (offset, FaultKind::Message, is_open));
        assert_eq!(cluster.scan_history("sink").await?[1..], messages);
        let summary = cluster.client.redrive_faults("sink", &HISTORY, None).await?;
        assert_eq!(summary.input_count, expected_count);
        cluster.wait_for_offset("sink", 6).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn redrive_reports_the_faults_that_expired_before_version_4() -> anyhow::Result<()> {
    let cluster = Version2Cluster::start().await?;
    cluster.deploy_module("sink", &build_receiver(1, 1), "").await?;
    cluster.run_command("append sink a --data trap").await?;
    cluster.wait_for_offset("sink", 1).await?;
    cluster.run_command("retention --audit-horizon 1s --confirm-deletion").await?;
    let is_expired = async || {
        cluster
            .scan_history("sink")
            .await
            .is_ok_and(|faults| faults == [(0, FaultKind::Expired, true)])
    };
    wait_until("the fault expires", is_expired).await?;
    let summary = cluster.client.redrive_faults("sink", &Default::default(), None).await?;
    assert_eq!((summary.input_count, summary.expired_count), (0, 1));
    Ok(())
}

/// An input of 3 bytes sets timer 7, one of 4 bytes traps, and any other cancels the timer.
fn build_timer_module(handler: &str) -> String {
    format!(
        r#"(module
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (import "tailfold" "cancel_timer" (func $cancel_timer (param i64)))
  (memory (export "memory") 1) (data (i32.const 0) "tailfold:abort:overdue")
  (func (export "export_state")) (func (export "import_state") (param i32))
  (func (export "apply") (param $length i32) (param i64) (param $time i64)
    (if (i32.eq (local.get $length) (i32.const 4)) (then unreachable))
    (if (i32.eq (local.get $length) (i32.const 3))
      (then (call $set_timer (i64.const 7) (local.get $time)))
      (else (call $cancel_timer (i64.const 7)))))
  (func (export "handle_timer") (param i64 i64 i64) {handler}))"#
    )
}

const FAILING_HANDLER: &str = "(call $emit (i32.const 0) (i32.const 22)) unreachable";
/// Emits `due`.
const FIXED_HANDLER: &str = "(call $emit (i32.const 19) (i32.const 3))";

async fn fail_timer_in_version_2() -> anyhow::Result<Version2Cluster> {
    let cluster = Version2Cluster::start().await?;
    cluster.deploy_module("clock", &build_timer_module(FAILING_HANDLER), "").await?;
    cluster.run_command("append clock a --data set").await?;
    cluster.wait_for_offset("clock", 2).await?;
    Ok(cluster)
}

impl Version2Cluster {
    /// Returns `input_count` and `waiting_count`.
    async fn redrive_history(&self, app: &str) -> anyhow::Result<Value> {
        let summary = self.run_command(&format!("redrive {app} --all")).await?;
        Ok(json!([summary["input_count"], summary["waiting_count"]]))
    }

    /// Returns the number of outputs of the fixed handler, once all inputs are processed.
    async fn count_firings(&self) -> anyhow::Result<usize> {
        let app = self.client.find_application("clock").await?;
        let tail = self.client.describe_workload(app, "a").await?.unwrap().input_tail;
        self.wait_for_offset("clock", tail.0).await?;
        let explanation = self.run_command("explain clock a").await?;
        self.run_command("verify clock").await?;
        Ok(explanation.to_string().matches(r#""due""#).count())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn redrives_the_error_of_a_timer_of_format_version_2() -> anyhow::Result<()> {
    let mut cluster = fail_timer_in_version_2().await?;
    // A plain redrive passes the timer's offset.
    cluster.run_command("append clock a --data trap").await?;
    cluster.wait_for_offset("clock", 3).await?;
    cluster.run_command("rejections clock --dismiss").await?;
    assert_eq!(cluster.redrive_history("clock").await?, json!([0, 1]));
    cluster.activate_latest_version().await?;
    // Another error under the old deployment would be no fault.
    assert_eq!(cluster.redrive_history("clock").await?, json!([0, 1]));
    let mut command = tokio::process::Command::new(BINARY);
    command.args(["redrive", "clock", "--all", "--cluster"]);
    let output = command.arg(cluster.directory.path().join("cluster")).output().await?;
    let note = String::from_utf8(output.stderr)?;
    assert!(note.contains("a new deployment") && !note.contains("end the workloads'"), "{note}");
    cluster.deploy_module("clock", &build_timer_module(FIXED_HANDLER), "").await?;
    assert_eq!(cluster.client.redrive_faults("clock", &HISTORY, None).await?.waiting_count, 1);
    for (is_open, expected_count) in [(true, 1), (false, 0)] {
        assert_eq!(cluster.scan_history("clock").await?[0], (1, FaultKind::Timer, is_open));
        assert_eq!(cluster.redrive_history("clock").await?, json!([expected_count, 0]));
        assert_eq!(cluster.count_firings().await?, 1);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn redrives_no_timer_of_format_version_2_that_was_cancelled_later() -> anyhow::Result<()> {
    let mut cluster = fail_timer_in_version_2().await?;
    cluster.run_command("append clock a --data cancel").await?;
    cluster.wait_for_offset("clock", 3).await?;
    cluster.activate_latest_version().await?;
    cluster.deploy_module("clock", &build_timer_module(FIXED_HANDLER), "").await?;
    assert_eq!(cluster.redrive_history("clock").await?, json!([0, 0]));
    assert_eq!(cluster.scan_history("clock").await?, [(1, FaultKind::Timer, false)]);
    assert_eq!(cluster.count_firings().await?, 0);
    Ok(())
}

impl Version2Cluster {
    /// Sends the last request of `redrive --all` of release 0.2 or 0.3, which passes the faults below `end`.
    async fn pass_faults(&self, app: &str, end: u64) -> anyhow::Result<()> {
        let (app, key) = (self.client.find_application(app).await?, "a".to_owned());
        let (inputs, dismissed_counts, call, undismissed_end) = Default::default();
        let (shard, end) = (self.client.locate_shard(app, &key), InputOffset(end));
        let scan = Redrive {
            app,
            key,
            inputs,
            end,
            scans_history: true,
            dismissed_counts,
            call,
            undismissed_end,
        };
        self.client.request_shard(shard, ShardRequest::Redrive(scan)).await?;
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn redrives_the_messages_that_a_scan_of_an_earlier_release_has_passed() -> anyhow::Result<()>
{
    let mut cluster = reject_messages_in_version_2().await?;
    cluster.pass_faults("sink", 3).await?;
    cluster.run_command("rejections source --dismiss").await?;
    cluster.activate_latest_version().await?;
    let (first, second) =
        tokio::join!(cluster.redrive_history("sink"), cluster.redrive_history("sink"));
    assert!([first?, second?].contains(&json!([2, 0])), "the messages count as dismissed");
    assert_eq!(cluster.redrive_history("sink").await?, json!([0, 0]));
    cluster.wait_for_offset("sink", 6).await
}

#[tokio::test(flavor = "multi_thread")]
async fn redrives_no_passed_message_that_a_dismissal_can_have_covered() -> anyhow::Result<()> {
    for selection in ["sink", "sink a"] {
        let mut cluster = reject_messages_in_version_2().await?;
        cluster.run_command(&format!("rejections {selection} --all --dismiss")).await?;
        cluster.activate_latest_version().await?;
        assert_eq!(cluster.redrive_history("sink").await?, json!([0, 0]));
        cluster.wait_for_offset("sink", 4).await?;
    }
    Ok(())
}

/// A known issue: a redriven timer leaves no copy, so the shard cannot tell it from a passed one.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the timer counts as dismissed")]
async fn redrives_the_timer_that_a_scan_of_an_earlier_release_has_passed() {
    let redrive_timer = async {
        let mut cluster = fail_timer_in_version_2().await?;
        cluster.pass_faults("clock", 2).await?;
        cluster.activate_latest_version().await?;
        cluster.deploy_module("clock", &build_timer_module(FIXED_HANDLER), "").await?;
        cluster.redrive_history("clock").await
    };
    assert!(redrive_timer.await.unwrap() == json!([1, 0]), "the timer counts as dismissed");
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
