//! Legal holds.

use serde_json::{Value, json};

use super::{
    access::create_token,
    backup::wait_for_backup,
    expiry::{ExpiringCluster, configure_archive, generate_marker},
    fixture::{ECHO_MODULE, Fixture},
    horizon::set_horizon,
};
use crate::support::wait_until;

/// Returns the result of each audit command for the workload, whose first input has `receipt`.
async fn audit_workload(fixture: &Fixture, workload: &str, receipt: &Value) -> Vec<String> {
    let (time, mut texts) = (receipt["timestamp"].as_str().unwrap(), Vec::new());
    for command in [
        format!("read {workload}"),
        format!("read {workload} --inputs --from 0"),
        format!("state {workload} --json --offset 0"),
        format!("state {workload} --json --time {time}"),
        format!("explain {workload} --json --from 0"),
    ] {
        texts.push(fixture.run_command(&command, "").await.get_text().to_owned());
    }
    for command in [
        format!("export {workload} held.export --force --json"),
        "verify --file held.export --json".to_owned(),
        format!("verify {workload} --json"),
    ] {
        let mut report = fixture.run_command(&command, "").await.parse_json();
        // An idle workload gets a snapshot later.
        report["snapshot_count"].take();
        texts.push(report.to_string());
    }
    texts
}

pub async fn append_input(fixture: &Fixture, workload: &str, data: &str) -> Value {
    let (app, key) = workload.split_once(' ').unwrap();
    let target = format!("POST /v1/apps/{app}/workloads/{key}/inputs?wait=30s");
    fixture.send(&target, data.to_owned()).await.parse_json()
}

#[tokio::test]
async fn a_hold_keeps_only_its_history_through_trims_the_archive_and_a_restore() {
    let mut cluster = ExpiringCluster::start().await;
    let fixture = &cluster.fixture;
    fixture.send("PUT /v1/apps/bank", ECHO_MODULE).await.parse_json();
    let (held_data, neighbor_data) = (generate_marker(), generate_marker());
    let workloads = ["echo m1", "bank b1"];
    let mut receipts = Vec::new();
    for workload in workloads {
        receipts.push(append_input(fixture, workload, &held_data).await);
    }
    for key in 2..10 {
        for data in [&neighbor_data, &" ".repeat(32)] {
            append_input(fixture, &format!("echo m{key}"), data).await;
        }
    }
    fixture.run_command("legal-hold add echo m1 --reason case-1", "").await.get_text();
    fixture.send("POST /v1/apps/bank/legal-holds?reason=case+2", "").await.get_text();
    let audit_all = async |fixture: &Fixture| {
        let mut results = Vec::new();
        for (workload, receipt) in workloads.iter().zip(&receipts) {
            results.push(audit_workload(fixture, workload, receipt).await);
        }
        results
    };
    for workload in workloads {
        append_input(fixture, workload, &" ".repeat(32)).await;
    }
    let expected = audit_all(fixture).await;
    assert!(!cluster.search_files(&neighbor_data).is_empty());

    set_horizon(fixture, "2s").await;
    cluster.wait_until_erased(&neighbor_data).await;
    assert_eq!(audit_all(fixture).await, expected);
    let is_archived = async || {
        cluster
            .search_files(&held_data)
            .iter()
            .any(|path| path.to_string_lossy().contains("/held-"))
    };
    wait_until("a held segment is archived", is_archived).await.unwrap();
    fixture.get("/v1/apps/echo/workloads/m2/state?offset=0").await.assert_error(
        410,
        "before_horizon",
        "",
    );
    let states = format!("states bank --time {}", receipts[1]["timestamp"].as_str().unwrap());
    assert_eq!(fixture.run_command(&states, "").await.parse_lines()[0]["state"]["count"], 1);

    // The backup lacks the hold on this workload, which the operator adds again after the restore.
    set_horizon(fixture, "1h").await;
    let receipt = append_input(fixture, "echo lost", "input").await;
    wait_for_backup(fixture).await;
    let archive = tempfile::tempdir().unwrap();
    drop(cluster.fixture.restore_cluster(None, Some(configure_archive(&archive))).await);
    let _source = std::mem::replace(&mut cluster.archive, archive);
    cluster.shorten_delays();
    let fixture = &cluster.fixture;
    assert_eq!(audit_all(fixture).await, expected);
    let lost_history = audit_workload(fixture, "echo lost", &receipt).await;
    set_horizon(fixture, "2s").await;
    let is_refused =
        async || fixture.get("/v1/apps/echo/workloads/lost/inputs?from=0").await.status == 410;
    wait_until("the input expires", is_refused).await.unwrap();
    assert!(fixture.run_command("status", "").await.text.contains("legal-hold confirm"));
    fixture.run_command("legal-hold add echo lost --reason case-3", "").await.get_text();
    let list = fixture.run_command("legal-hold confirm --json", "").await.parse_json();
    assert_eq!(
        (list["holds"].as_array().unwrap().len(), &list["needs_confirmation"]),
        (3, &json!(false))
    );

    fixture.run_command("legal-hold remove echo m1 --reason settled", "").await.get_text();
    fixture.get("/v1/apps/echo/workloads/m1/inputs?from=0").await.assert_error(
        410,
        "before_horizon",
        "",
    );
    assert_eq!(audit_workload(fixture, workloads[1], &receipts[1]).await, expected[1]);
    fixture.send("DELETE /v1/apps/bank/legal-holds?reason=case+2", "").await.get_text();
    cluster.wait_until_erased(&held_data).await;
    assert_eq!(audit_workload(fixture, "echo lost", &receipt).await, lost_history);
    fixture.run_command("backup verify", "").await.get_text();
}

#[tokio::test]
async fn only_administrators_change_holds_and_only_auditors_see_them() {
    let mut fixture = Fixture::start().await;
    fixture.append("a").await;
    for arguments in ["m1 --reason case-1", "m1 --reason case-2", "eu-1 --reason case-3"] {
        fixture.run_command(&format!("legal-hold add echo {arguments}"), "").await.get_text();
    }
    let reply = fixture.run_command("legal-hold remove echo m1 --reason settled", "").await;
    reply.assert_command_failure("several legal holds");
    let reply = fixture.run_command("legal-hold remove echo m1 --reason case-1 --json", "").await;
    assert_eq!(reply.parse_json()["is_held"], true);
    let reply = fixture.send("DELETE /v1/apps/echo/legal-holds?reason=case-2", "").await;
    reply.assert_error(404, "not_found", "the whole application");
    let reply = fixture.send("POST /v1/apps/echo/legal-holds?reason=+", "").await;
    reply.assert_error(400, "invalid_request", "the reason is empty");
    assert!(fixture.run_command("status echo m1", "").await.text.contains("Legal hold"));
    let log = fixture.run_command("admin-log", "").await.text;
    assert!(
        log.contains("removed the legal hold on workload \"m1\" of") && log.contains("case-3"),
        "{log}"
    );

    let auditor = json!({"name": "eu", "role": "auditor", "app": "echo", "key_prefix": "eu-"});
    let auditor = create_token(&fixture, auditor).await;
    let producer = create_token(&fixture, json!({"name": "till", "role": "producer"})).await;
    fixture.token = auditor;
    for reply in [
        fixture.run_command("legal-hold list --json", "").await,
        fixture.get("/v1/legal-holds").await,
    ] {
        let holds = reply.parse_json()["holds"].take();
        assert!(
            holds.as_array().unwrap().iter().map(|hold| &hold["reason"]).eq(["case-3"]),
            "{holds}"
        );
    }
    let reply = fixture.run_command("legal-hold remove echo eu-1 --reason case-3", "").await;
    reply.assert_command_failure("does not permit");
    fixture.token = producer;
    fixture.run_command("legal-hold list", "").await.assert_command_failure("does not permit");
}
