//! Faults from a cluster in format version 2, whose shards did not count messages or timers as faults.
//!
//! Release 0.4.0 wrote `version_2_faults.tar.zst` while that version was active, and was then killed.
//! Each application has one workload, `a`.
//!
//! | Application | History |
//! |---|---|
//! | `scan` | The module rejected a producer's input 0, and the messages 1 and 2 |
//! | `open` | The same, but input 0 trapped. A plain redrive copied it, and passed the messages |
//! | `pass` | Like `open`. `redrive --all`, as release 0.2 or 0.3 sent it, passed the messages too |
//! | `drop`, `dkey` | Like `open`. The faults of the application, or of its workload, were dismissed |
//! | `expired` | Input 0 trapped, and passed the audit horizon. No trim has removed it |
//! | `failed-timer` | The handler of timer 7 failed at input 1. Input 2 trapped, and was dismissed |
//! | `cancelled-timer` | That handler failed, and input 2 cancelled the timer |
//! | `passed-timer` | That handler failed, and `redrive --all` of release 0.2 or 0.3 passed the timer |

use anyhow::Result;
use futures_util::TryStreamExt;
use serde_json::{Value, json};
use tailfold_client::{Client, FaultSelection};
use tailfold_cluster::{LocalCluster, PortAllocator};
use tailfold_protocol::fault::FaultKind;

use super::{start_unpacked_cluster, unpack_cluster};
use crate::support::{BINARY, acquire_cluster_permit, run_json_command, wait_until};

const CLUSTER_FILE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/stored_formats/version_2_faults.tar.zst");
const HISTORY: FaultSelection = FaultSelection { key: None, scans_history: true };
/// Succeeds the timer applications' module. Its handler emits `due`.
const FIXED_TIMER_MODULE: &str = r#"(module
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (memory (export "memory") 1) (data (i32.const 0) "due")
  (func (export "export_state")) (func (export "import_state") (param i32))
  (func (export "apply") (param i32 i64 i64))
  (func (export "handle_timer") (param i64 i64 i64) (call $emit (i32.const 0) (i32.const 3))))"#;

struct UpgradedCluster {
    client: Client,
    _cluster: LocalCluster,
    _ports: PortAllocator,
    directory: tempfile::TempDir,
}

impl UpgradedCluster {
    async fn start() -> Result<Self> {
        let (directory, mut ports) = (tempfile::tempdir()?, PortAllocator::new(None));
        unpack_cluster(CLUSTER_FILE.as_ref(), directory.path())?;
        let cluster = start_unpacked_cluster(directory.path(), Vec::new(), &mut ports).await?;
        let client = Client::connect(cluster.get_client_config()).await?;
        Ok(Self { client, _cluster: cluster, _ports: ports, directory })
    }

    async fn run_command(&self, command: &str) -> Result<Value> {
        run_json_command(&format!("{command} --cluster {}", self.directory.path().display())).await
    }

    async fn deploy_fixed_timer_module(&self, app: &str) -> Result<Value> {
        let path = self.directory.path().join("module.wat");
        std::fs::write(&path, FIXED_TIMER_MODULE)?;
        self.run_command(&format!("deploy {app} {}", path.display())).await
    }

    /// Returns the number of inputs, once all are processed.
    async fn wait_until_processed(&self, app: &str) -> Result<u64> {
        let app = self.client.find_application(app).await?;
        let tail = self.client.describe_workload(app, "a").await?.unwrap().input_tail;
        let is_processed = async || {
            let info = self.client.describe_workload(app, "a").await;
            info.is_ok_and(|info| info.is_some_and(|info| info.position.next_input_offset == tail))
        };
        wait_until("the inputs are processed", is_processed).await?;
        Ok(tail.0)
    }

    /// Returns the offset and the kind of each fault in the history, and whether it is open.
    async fn scan_history(&self, app: &str) -> Result<Vec<(u64, FaultKind, bool)>> {
        let app = self.client.find_application(app).await?;
        let faults: Vec<_> = self.client.list_faults(app, &HISTORY).await?.try_concat().await?;
        Ok(faults.iter().map(|fault| (fault.input_offset.0, fault.kind, fault.is_open)).collect())
    }

    /// Returns `input_count` and `waiting_count`.
    async fn redrive_history(&self, app: &str) -> Result<Value> {
        let summary = self.run_command(&format!("redrive {app} --all")).await?;
        Ok(json!([summary["input_count"], summary["waiting_count"]]))
    }

    /// Returns the number of outputs of the fixed handler.
    async fn count_firings(&self, app: &str) -> Result<usize> {
        self.wait_until_processed(app).await?;
        let explanation = self.run_command(&format!("explain {app} a")).await?;
        self.run_command(&format!("verify {app}")).await?;
        Ok(explanation.to_string().matches(r#""due""#).count())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn redrives_each_rejected_message_once_unless_a_dismissal_can_have_covered_it() -> Result<()>
{
    let _permit = acquire_cluster_permit().await;
    let cluster = UpgradedCluster::start().await?;
    for (app, other_fault_count, expected_input_count) in [("scan", 0, 5), ("open", 1, 6)] {
        for (is_open, expected_count) in [(true, 2), (false, 0)] {
            let messages = [1, 2].map(|offset| (offset, FaultKind::Message, is_open));
            assert_eq!(cluster.scan_history(app).await?[other_fault_count..], messages);
            let summary = cluster.client.redrive_faults(app, &HISTORY, None).await?;
            assert_eq!((summary.input_count, summary.expired_count), (expected_count, 0));
            assert_eq!(cluster.wait_until_processed(app).await?, expected_input_count);
        }
    }

    let (first, second) =
        tokio::join!(cluster.redrive_history("pass"), cluster.redrive_history("pass"));
    assert!([first?, second?].contains(&json!([2, 0])), "the messages count as dismissed");
    for (app, expected_input_count) in [("pass", 6), ("drop", 4), ("dkey", 4)] {
        assert_eq!(cluster.redrive_history(app).await?, json!([0, 0]));
        assert_eq!(cluster.wait_until_processed(app).await?, expected_input_count);
    }

    assert_eq!(cluster.scan_history("expired").await?, [(0, FaultKind::Trap, true)]);
    let summary = cluster.client.redrive_faults("expired", &Default::default(), None).await?;
    assert_eq!((summary.input_count, summary.expired_count), (1, 0));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn redrives_a_failed_timer_once_unless_it_was_cancelled_later() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (cluster, app) = (UpgradedCluster::start().await?, "failed-timer");
    // Another error under the old deployment would be no fault.
    assert_eq!(cluster.redrive_history(app).await?, json!([0, 1]));
    let mut command = tokio::process::Command::new(BINARY);
    command.args(["redrive", app, "--all", "--cluster"]).arg(cluster.directory.path());
    let note = String::from_utf8(command.output().await?.stderr)?;
    assert!(note.contains("a new deployment") && !note.contains("end the workloads'"), "{note}");
    cluster.deploy_fixed_timer_module(app).await?;
    assert_eq!(cluster.client.redrive_faults(app, &HISTORY, None).await?.waiting_count, 1);
    for (is_open, expected_count) in [(true, 1), (false, 0)] {
        assert_eq!(cluster.scan_history(app).await?[0], (1, FaultKind::Timer, is_open));
        assert_eq!(cluster.redrive_history(app).await?, json!([expected_count, 0]));
        assert_eq!(cluster.count_firings(app).await?, 1);
    }

    let app = "cancelled-timer";
    cluster.deploy_fixed_timer_module(app).await?;
    assert_eq!(cluster.redrive_history(app).await?, json!([0, 0]));
    assert_eq!(cluster.scan_history(app).await?, [(1, FaultKind::Timer, false)]);
    assert_eq!(cluster.count_firings(app).await?, 0);
    Ok(())
}

/// A known issue: a redriven timer leaves no copy, so the shard cannot tell it from a passed one.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the timer counts as dismissed")]
async fn redrives_the_timer_that_a_scan_of_an_earlier_release_has_passed() {
    let _permit = acquire_cluster_permit().await;
    let cluster = UpgradedCluster::start().await.unwrap();
    cluster.deploy_fixed_timer_module("passed-timer").await.unwrap();
    let counts = cluster.redrive_history("passed-timer").await.unwrap();
    assert!(counts == json!([1, 0]), "the timer counts as dismissed");
}
