//! What clients observe after the cluster has lost committed history.

mod lost_majorities;
mod messages;

use std::{fs, path::PathBuf, time::Duration};

use serde_json::{Value, json};
use tailfold_client::{Client, Receipt, SubscribeOptions};
use tailfold_protocol::{
    Error, GroupId, InputOffset, NodeId, OutputOffset, Role, records::InputRecord,
};
use tokio::process::Command;

use super::{
    fixture::{ECHO_MODULE, Fixture},
    kafka::{consumers::fetch_records, support::Peer},
};
use crate::support::{find_mark_directory, wait_until};

pub const OUTPUTS: &str = "/v1/apps/echo/outputs?encoding=text";

pub fn list_log_nodes(fixture: &Fixture) -> [(NodeId, PathBuf); 3] {
    [0, 1, 2]
        .map(|index| NodeId::new(Role::Log, index))
        .map(|node| (node, fixture.cluster.get_config(node).unwrap().data_dir.clone()))
}

/// Appends each character of `payloads` and waits for the outputs.
async fn append_payloads(fixture: &Fixture, payloads: &str) {
    for payload in payloads.chars() {
        fixture.append(payload.to_string()).await;
    }
    let is_processed = async || fixture.run_command("state echo m1", "").await.status == 0;
    wait_until("the inputs are processed", is_processed).await.unwrap();
}

/// Returns the concatenated outputs after `cursor`, and the cursor after them.
pub async fn read_outputs(fixture: &Fixture, cursor: &str) -> (String, String) {
    let lines = fixture.get(&format!("{OUTPUTS}&cursor={cursor}")).await.parse_lines();
    let text = lines.iter().filter_map(|line| line["text"].as_str()).collect();
    (text, lines.last().unwrap()["cursor"].as_str().unwrap().into())
}

async fn resume_after_error(fixture: &Fixture, error: &Value) -> String {
    assert_eq!(error["code"], "history_lost", "{error}");
    read_outputs(fixture, error["resume_cursor"].as_str().unwrap()).await.0
}

/// The log was `ab` at `lost_cursor`, and is `acd` now.
async fn check_cursors(fixture: &Fixture, intact_cursor: &str, lost_cursor: &str) {
    assert_eq!(read_outputs(fixture, "").await.0, "acd");
    assert_eq!(read_outputs(fixture, intact_cursor).await.0, "cd");
    let reply = fixture.get(&format!("{OUTPUTS}&cursor={lost_cursor}")).await;
    let error = reply.assert_error(409, "history_lost", "1 of the shards");
    assert_eq!(resume_after_error(fixture, &error).await, "cd");
    let reply = fixture.run_command(&format!("subscribe echo --cursor {lost_cursor}"), "").await;
    reply.assert_command_failure(error["resume_cursor"].as_str().unwrap());
}

/// A Kafka consumer that has read `ab` is at offset 2, and must not skip `c`.
async fn check_kafka_offset(fixture: &Fixture) {
    let workload = fixture.get("/v1/apps/echo/workloads/m1").await.parse_json();
    let position = (workload["shard"].as_i64().unwrap() as i32, 2);
    let mut peer = Peer::connect(fixture).await;
    let mut records = Vec::new();
    let has_records = async || {
        records = fetch_records(&mut peer, "echo.outputs", position).await.unwrap();
        !records.is_empty()
    };
    wait_until("a fetch returns records", has_records).await.unwrap();
    assert_eq!(records[0].value, Some("c".into()));
}

async fn create_token(fixture: &Fixture, name: &str) -> String {
    let body = json!({"name": name, "role": "auditor"}).to_string();
    fixture.send("POST /v1/tokens", body).await.parse_json()["token"].as_str().unwrap().into()
}

/// Waits until both the gateway and the log nodes accept `token`, or both refuse it.
async fn wait_for_validity(fixture: &mut Fixture, token: &str, is_valid: bool) {
    let admin_token = std::mem::replace(&mut fixture.token, token.into());
    let is_expected = async || {
        let http_status = fixture.get("/v1/apps").await.status;
        let exit_code = fixture.run_command("retention", "").await.status;
        (http_status, exit_code) == if is_valid { (200, 0) } else { (401, 1) }
    };
    wait_until(&format!("the token has is_valid={is_valid}"), is_expected).await.unwrap();
    fixture.token = admin_token;
}

async fn check_revocation(fixture: &mut Fixture) {
    let token = create_token(fixture, "later").await;
    wait_for_validity(fixture, &token, true).await;
    fixture.send("DELETE /v1/tokens/later", "").await.get_text();
    wait_for_validity(fixture, &token, false).await;
}

/// Destroys log-0 and log-1, and continues from log-2, which the caller has stopped.
pub async fn recover_from_stopped_node(fixture: &mut Fixture) {
    let [lost @ .., (survivor, _)] = list_log_nodes(fixture);
    for (node, directory) in &lost {
        fixture.cluster.kill_node(*node).unwrap();
        fs::remove_dir_all(directory).unwrap();
    }
    fixture.cluster.start_node(survivor, &[]).unwrap();
    let command = format!("node force-sole-voter {survivor} --accept-data-loss");
    let is_overridden = async || fixture.run_command(&command, "").await.status == 0;
    wait_until("the override is accepted", is_overridden).await.unwrap();
    fixture.cluster.start_nodes().unwrap();
}

async fn wait_for_admin_record(fixture: &Fixture, text: &str) {
    let is_recorded = async || fixture.get("/v1/admin-log").await.text.contains(text);
    wait_until(&format!("the administration log has {text:?}"), is_recorded).await.unwrap();
}

/// Waits until every replica has applied what is committed, and kills `nodes`.
pub async fn kill_caught_up_nodes(fixture: &mut Fixture, nodes: &[(NodeId, PathBuf)]) {
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let list_indexes = async |index| {
        let status = client.fetch_log_node_status(NodeId::new(Role::Log, index)).await.unwrap();
        let replicas = status.lanes.into_iter().flat_map(|lane| lane.replicas);
        replicas.map(|replica| replica.applied_index).collect::<Vec<_>>()
    };
    let are_equal = async || {
        let expected = list_indexes(0).await;
        list_indexes(1).await == expected && list_indexes(2).await == expected
    };
    wait_until("the replicas are caught up", are_equal).await.unwrap();
    nodes.iter().for_each(|(node, _)| fixture.cluster.kill_node(*node).unwrap());
}

#[tokio::test]
async fn lossy_override_refuses_every_way_to_resume_and_reuses_no_sequence() {
    let mut fixture = Fixture::start().await;
    append_payloads(&fixture, "a").await;
    let (_, intact_cursor) = read_outputs(&fixture, "").await;
    let nodes = list_log_nodes(&fixture);
    kill_caught_up_nodes(&mut fixture, &nodes[2..]).await;
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let app = client.find_application("echo").await.unwrap();
    append_payloads(&fixture, "b").await;
    let (_, lost_cursor) = read_outputs(&fixture, "").await;
    let inputs = client.read_inputs(app, "m1", InputOffset(0), 2).await.unwrap();

    let mut stream = fixture.open_stream(&format!("{OUTPUTS}&follow=true&start=latest")).await;
    let mut follower = client.follow_outputs(app, "m1", OutputOffset(0));
    assert_eq!(follower.next_batch().await.unwrap().iter().count(), 2);

    recover_from_stopped_node(&mut fixture).await;
    // The gateway's producer session is ahead of the survivor's.
    append_payloads(&fixture, "cd").await;
    check_cursors(&fixture, &intact_cursor, &lost_cursor).await;
    check_kafka_offset(&fixture).await;
    let last_line = stream.read_record().await.unwrap();
    assert_eq!(resume_after_error(&fixture, &last_line["error"]).await, "cd");
    assert_eq!(follower.next_batch().await, Err(Error::OutputLost { offset: OutputOffset(1) }));
    for (input, is_lost) in inputs.iter().zip([false, true]) {
        let InputRecord { offset, timestamp, .. } = input.unwrap();
        let receipt = Receipt { offset, timestamp, is_duplicate: false };
        let result = client.wait_for_outputs(app, "m1", receipt, Duration::from_secs(1)).await;
        assert_eq!(result.err(), is_lost.then_some(Error::InputLost { offset, timestamp }));
    }

    let mut subscription = client.subscribe(app, SubscribeOptions::default()).await.unwrap();
    let mut sequences = Vec::new();
    while sequences.len() < 3 {
        let batch = tokio::time::timeout(Duration::from_secs(60), subscription.next_batch()).await;
        sequences.extend(
            batch.unwrap().unwrap().outputs.iter().map(|output| output.unwrap().sequence.0),
        );
    }
    assert!(sequences[0] == 0 && (2..1 << 53).contains(&sequences[1]), "{sequences:?}");

    wait_for_admin_record(
        &fixture,
        &format!("recovered shard {} ", client.locate_shard(app, "m1")),
    )
    .await;
    wait_for_admin_record(&fixture, "recovered the metadata group").await;
    fixture.wait_until_processed().await;
    fixture.run_command("verify echo", "").await.get_text();
}

#[tokio::test]
async fn restored_copy_of_all_disks_refuses_a_later_cursor() {
    let mut fixture = Fixture::start().await;
    append_payloads(&fixture, "a").await;
    let (_, intact_cursor) = read_outputs(&fixture, "").await;
    let nodes = list_log_nodes(&fixture);
    kill_caught_up_nodes(&mut fixture, &nodes).await;
    for (_, path) in &nodes {
        let copy = Command::new("cp").arg("-a").args([path, &path.with_extension("copy")]).status();
        assert!(copy.await.unwrap().success());
    }
    fixture.cluster.start_nodes().unwrap();
    append_payloads(&fixture, "b").await;
    let (_, lost_cursor) = read_outputs(&fixture, "").await;
    for name in ["first", "second", "third"] {
        create_token(&fixture, name).await;
    }

    for (node, path) in &nodes {
        fixture.cluster.kill_node(*node).unwrap();
        fs::remove_dir_all(path).unwrap();
        fs::rename(path.with_extension("copy"), path).unwrap();
        crate::support::delete_marks(fixture.cluster.get_config(*node).unwrap()).unwrap();
    }
    fixture.cluster.start_nodes().unwrap();
    append_payloads(&fixture, "cd").await;
    check_cursors(&fixture, &intact_cursor, &lost_cursor).await;
    check_kafka_offset(&fixture).await;
    check_revocation(&mut fixture).await;
}

#[tokio::test]
async fn lagging_metadata_survivor_keeps_missed_changes_and_applies_later_ones() {
    let mut fixture = Fixture::start().await;
    let revoked_token = create_token(&fixture, "revoked").await;
    let nodes = list_log_nodes(&fixture);
    kill_caught_up_nodes(&mut fixture, &nodes[2..]).await;
    let missed_token = create_token(&fixture, "missed").await;
    fixture.send("PUT /v1/apps/missed", ECHO_MODULE).await.parse_json();
    fixture.send("DELETE /v1/tokens/revoked", "").await.get_text();

    recover_from_stopped_node(&mut fixture).await;
    check_revocation(&mut fixture).await;
    wait_for_validity(&mut fixture, &revoked_token, false).await;
    wait_for_validity(&mut fixture, &missed_token, true).await;
    // No survivor has the module.
    assert_eq!(
        fixture.send("PUT /v1/apps/missed", ECHO_MODULE).await.parse_json()["deployment"],
        1
    );
    fixture.send("POST /v1/apps/missed/workloads/m1/inputs", "a").await.parse_json();
    fixture.wait_until_processed().await;
}

#[tokio::test]
async fn shards_return_the_deployments_that_the_metadata_group_lost() {
    let mut fixture = Fixture::start().await;
    let nodes = list_log_nodes(&fixture);
    kill_caught_up_nodes(&mut fixture, &nodes[2..]).await;
    let deploy = async |fixture: &Fixture, app: &str, field: &str| {
        let module = ECHO_MODULE.replace(r#"\"count"#, &format!(r#"\"{field}"#));
        let target = format!("PUT /v1/apps/{app}");
        fixture.send(&target, module).await.parse_json()["deployment"].take()
    };
    assert_eq!(deploy(&fixture, "echo", "other").await, 2);
    assert_eq!(deploy(&fixture, "missed", "count").await, 1);
    fixture.send("POST /v1/apps/missed/workloads/m1/inputs", "a").await.parse_json();

    // Only the metadata group continues from the lagging node. The shards regain a majority.
    let [lost, current, lagging] = nodes.map(|(node, _)| node);
    [lost, current].into_iter().for_each(|node| fixture.cluster.kill_node(node).unwrap());
    fixture.cluster.start_node(lagging, &[]).unwrap();
    let client = Client::start(fixture.cluster.get_client_config()).unwrap();
    let is_overridden = async || client.force_sole_voter(lagging, GroupId::METADATA).await.is_ok();
    wait_until("the override is accepted", is_overridden).await.unwrap();
    wait_for_admin_record(&fixture, "a node's newer copy of the map").await;
    fixture.cluster.start_node(current, &[]).unwrap();
    wait_for_admin_record(&fixture, "restored deployment 1 of missed").await;

    assert_eq!(deploy(&fixture, "echo", "third").await, 3);
    assert_eq!(deploy(&fixture, "later", "count").await, 1);
    for (app, expected) in [
        ("echo", json!({"third": 1})),
        ("missed", json!({"count": 2})),
        ("later", json!({"count": 1})),
    ] {
        fixture.send(&format!("POST /v1/apps/{app}/workloads/m1/inputs"), "a").await.parse_json();
        let reply = fixture.get(&format!("/v1/apps/{app}/workloads/m1/state")).await;
        assert_eq!(reply.parse_json()["state"], expected);
    }
}

#[tokio::test]
async fn intact_replica_reports_and_exports_what_a_restored_mark_lost() {
    let mut fixture = Fixture::start().await;
    append_payloads(&fixture, "a").await;
    let (_, intact_cursor) = read_outputs(&fixture, "").await;
    let nodes = list_log_nodes(&fixture);
    let [(intact, intact_directory), (restored, restored_directory), (lagging, _)] = nodes.clone();
    kill_caught_up_nodes(&mut fixture, &nodes[1..]).await;
    let marks = find_mark_directory(fixture.cluster.get_config(restored).unwrap()).unwrap();
    let snapshot = [restored_directory, marks].map(|path| (path.with_extension("copy"), path));
    for (copy, path) in &snapshot {
        assert!(Command::new("cp").arg("-a").args([path, copy]).status().await.unwrap().success());
    }
    fixture.cluster.start_node(restored, &[]).unwrap();
    append_payloads(&fixture, "b").await;
    let (_, lost_cursor) = read_outputs(&fixture, "").await;

    [intact, restored].into_iter().for_each(|node| fixture.cluster.kill_node(node).unwrap());
    for (copy, path) in &snapshot {
        fs::remove_dir_all(path).unwrap();
        fs::rename(copy, path).unwrap();
    }
    [restored, lagging].into_iter().for_each(|node| fixture.cluster.start_node(node, &[]).unwrap());
    append_payloads(&fixture, "cd").await;
    check_cursors(&fixture, &intact_cursor, &lost_cursor).await;

    fixture.cluster.start_node(intact, &[]).unwrap();
    let is_reported =
        async || fixture.run_command("status --check", "").await.text.contains("has forked");
    wait_until("the status reports the fork", is_reported).await.unwrap();
    let export = format!("inspect {} --inputs echo", intact_directory.display());
    fixture.run_command(&export, "").await.assert_command_failure("in use");
    fixture.cluster.stop_node(intact).unwrap();
    let lines = fixture.run_command(&export, "").await.parse_lines();
    let inputs: Vec<_> =
        lines.iter().map(|line| json!([line["key"], line["offset"], line["text"]])).collect();
    assert_eq!(inputs, [json!(["m1", 0, "a"]), json!(["m1", 1, "b"])]);

    fs::remove_dir_all(intact_directory).unwrap();
    fixture.cluster.start_node(intact, &[]).unwrap();
    let is_healthy = async || fixture.run_command("status --check", "").await.status == 0;
    wait_until("the emptied node has rejoined", is_healthy).await.unwrap();
}

#[tokio::test]
async fn confirmed_old_disks_start_an_epoch_before_their_first_output() {
    let mut fixture = Fixture::start().await;
    append_payloads(&fixture, "a").await;
    let nodes = list_log_nodes(&fixture);
    kill_caught_up_nodes(&mut fixture, &nodes).await;
    for (_, path) in &nodes[..2] {
        let copy = Command::new("cp").arg("-a").args([path, &path.with_extension("copy")]).status();
        assert!(copy.await.unwrap().success());
    }
    fixture.cluster.start_nodes().unwrap();
    append_payloads(&fixture, "b").await;

    nodes.iter().for_each(|(node, _)| fixture.cluster.kill_node(*node).unwrap());
    let client = Client::start(fixture.cluster.get_client_config()).unwrap();
    for (node, path) in &nodes[..2] {
        fs::remove_dir_all(path).unwrap();
        fs::rename(path.with_extension("copy"), path).unwrap();
        crate::support::delete_marks(fixture.cluster.get_config(*node).unwrap()).unwrap();
        fixture.cluster.start_node(*node, &[]).unwrap();
        // Unlike the command line, the client sends no request for an epoch.
        for group in client.get_cluster_map().list_groups() {
            let is_confirmed = async || client.force_confirm(*node, group).await.is_ok();
            wait_until("the replica is confirmed", is_confirmed).await.unwrap();
        }
    }
    append_payloads(&fixture, "cd").await;
    check_kafka_offset(&fixture).await;
}
