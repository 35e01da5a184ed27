//! What returns after `force-sole-voter`: the lost majority with its disks, and a gateway with its map.

use std::time::Duration;

use rustix::process::Signal;
use tailfold_client::Client;
use tailfold_protocol::{GroupId, NodeId, Role, records::AppendRecord};
use tailfold_storage::fs::FAULT_FILE_VARIABLE;

use super::{Fixture, kill_caught_up_nodes, list_log_nodes};
use crate::support::wait_until;

const GATEWAY: NodeId = NodeId::new(Role::Gateway, 0);

/// Returns a client whose map records the override of every group.
async fn override_every_group(fixture: &Fixture, survivor: NodeId) -> Client {
    let client = Client::start(fixture.cluster.get_client_config()).unwrap();
    for group in client.get_cluster_map().list_groups() {
        let is_overridden = async || client.force_sole_voter(survivor, group).await.is_ok();
        wait_until("the override is accepted", is_overridden).await.unwrap();
    }
    let is_recorded = async || {
        let map = client.get_cluster_map();
        map.list_groups().all(|group| map.recoveries.contains_key(&group))
    };
    wait_until("the map records the overrides", is_recorded).await.unwrap();
    client
}

/// Overrides log-0 and log-1, and stops the survivor. Returns all three.
async fn stop_after_override(fixture: &mut Fixture) -> [NodeId; 3] {
    let nodes = list_log_nodes(fixture);
    fixture.append("before").await;
    kill_caught_up_nodes(fixture, &nodes[..2]).await;
    let client = override_every_group(fixture, nodes[2].0).await;
    // The gateway has applied a map at least as late once it accepts a token that is created now.
    let token =
        client.create_token(tailfold_protocol::access::Grant::new_admin("later"), None).await;
    fixture.token = token.unwrap().0;
    let is_accepted = async || fixture.get("/v1/apps").await.status == 200;
    wait_until("the gateway has the map", is_accepted).await.unwrap();
    fixture.token = fixture.cluster.get_token().0;
    fixture.cluster.kill_node(nodes[2].0).unwrap();
    nodes.map(|(node, _)| node)
}

#[tokio::test]
async fn a_lost_majority_keeps_and_reports_the_inputs_that_it_saved_after_the_override() {
    let mut fixture = Fixture::start().await;
    let [lost @ .., survivor] = stop_after_override(&mut fixture).await;
    fixture.cluster.kill_node(GATEWAY).unwrap();
    lost.into_iter().for_each(|node| fixture.cluster.start_node(node, &[]).unwrap());
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let app = client.find_application("echo").await.unwrap();
    let record = AppendRecord { app, key: "m1", idempotency_key: b"", data: b"forked" };
    client.append(&record).await.unwrap();
    let forked_shard = client.locate_shard(app, "m1");

    fixture.cluster.start_node(survivor, &[]).unwrap();
    for node in lost {
        let has_only_fork = async || {
            let status = client.fetch_log_node_status(node).await;
            let mut replicas = Vec::from_iter(
                status.iter().flat_map(|status| &status.lanes).flat_map(|lane| &lane.replicas),
            );
            replicas.retain(|replica| replica.override_count == 0 && !replica.voters.is_empty());
            matches!(replicas[..], [replica] if replica.group == forked_shard && replica.conflict_index.is_some())
        };
        wait_until("only the shard with the input is kept", has_only_fork).await.unwrap();
    }
    assert!(fixture.run_command("status --check", "").await.text.contains("has forked"));
    fixture.cluster.stop_node(lost[0]).unwrap();
    let directory = &fixture.cluster.get_config(lost[0]).unwrap().data_dir;
    let export = format!("inspect {} --inputs echo", directory.display());
    let lines = fixture.run_command(&export, "").await.parse_lines();
    assert_eq!(Vec::from_iter(lines.iter().map(|line| &line["text"])), ["before", "forked"]);
}

#[tokio::test]
async fn a_lost_majority_that_learns_of_the_override_serves_only_after_another_one() {
    let mut fixture = Fixture::start().await;
    let [lost @ .., _] = stop_after_override(&mut fixture).await;
    lost.into_iter().for_each(|node| fixture.cluster.start_node(node, &[]).unwrap());
    let client = Client::start(fixture.cluster.get_client_config()).unwrap();
    for node in lost {
        let is_superseded = async || {
            let status = client.fetch_log_node_status(node).await;
            let replicas =
                status.iter().flat_map(|status| &status.lanes).flat_map(|lane| &lane.replicas);
            let leaderless_count = replicas.filter(|replica| replica.leader.is_none()).count();
            let has_map = client.get_cluster_map().override_count > 0;
            has_map && leaderless_count == client.get_cluster_map().list_groups().count()
        };
        wait_until("the lost majority has no leader", is_superseded).await.unwrap();
    }
    let app = client.get_cluster_map().find_application("echo").unwrap();
    let record = AppendRecord { app, key: "m1", idempotency_key: b"", data: b"forked" };
    assert!(client.with_timeout(Duration::from_secs(3)).append(&record).await.is_err());

    fixture.cluster.kill_node(lost[0]).unwrap();
    override_every_group(&fixture, lost[1]).await;
    fixture.append("after").await;
    let is_recovered = async || client.get_cluster_map().override_count == 2;
    wait_until("the metadata group has recovered again", is_recovered).await.unwrap();
    assert!(client.get_cluster_map().recoveries.contains_key(&GroupId::METADATA));
}

/// Revokes a token while log-2 is down, and continues from log-2 while the gateway gets `signal`.
/// Then `returning`, which has received the revocation, runs again.
async fn check_missed_revocation(signal: Signal, returning: Option<NodeId>) {
    let mut fixture = Fixture::start().await;
    let body = r#"{"name": "revoked", "role": "auditor"}"#;
    let token = fixture.send("POST /v1/tokens", body).await.parse_json()["token"].take();
    let nodes = list_log_nodes(&fixture);
    kill_caught_up_nodes(&mut fixture, &nodes[2..]).await;
    fixture.send("DELETE /v1/tokens/revoked", "").await.get_text();
    let admin_token = std::mem::replace(&mut fixture.token, token.as_str().unwrap().into());
    let is_refused = async || fixture.get("/v1/apps").await.status == 401;
    wait_until("the gateway refuses the token", is_refused).await.unwrap();
    fixture.token = admin_token;
    if returning == Some(nodes[0].0) {
        let has_stored_map = async || {
            let bytes = std::fs::read(nodes[0].1.join("cluster-map")).unwrap();
            let contains = |name: &[u8]| bytes.windows(name.len()).any(|window| window == name);
            contains(b"later-token") && !contains(b"revoked")
        };
        let body = r#"{"name": "later-token", "role": "auditor"}"#;
        fixture.send("POST /v1/tokens", body).await.parse_json();
        wait_until("log-0 has stored the revocation", has_stored_map).await.unwrap();
    }
    fixture.cluster.signal_node(GATEWAY, signal).unwrap();
    nodes[..2].iter().for_each(|(node, _)| fixture.cluster.kill_node(*node).unwrap());
    fixture.cluster.start_node(nodes[2].0, &[]).unwrap();
    let client = override_every_group(&fixture, nodes[2].0).await;

    let has_token =
        || client.get_cluster_map().tokens.values().any(|grant| grant.name == "revoked");
    if let Some(node) = returning {
        assert!(has_token());
        match node {
            GATEWAY => fixture.cluster.signal_node(node, Signal::CONT).unwrap(),
            _ => fixture.cluster.start_node(node, &[]).unwrap(),
        }
        wait_until("the token is revoked again", async || !has_token()).await.unwrap();
    }
    assert!(!has_token(), "the revoked token is valid");
}

#[tokio::test]
async fn a_gateway_that_missed_the_recovery_revokes_a_token_again() {
    check_missed_revocation(Signal::STOP, Some(GATEWAY)).await;
}

#[tokio::test]
async fn a_log_node_that_missed_the_recovery_revokes_a_token_again() {
    check_missed_revocation(Signal::KILL, Some(NodeId::new(Role::Log, 0))).await;
}

/// A known issue: no running process and no remaining disk has the revocation.
#[tokio::test]
#[should_panic(expected = "the revoked token is valid")]
async fn a_revocation_outlives_every_node_that_received_it() {
    check_missed_revocation(Signal::KILL, None).await;
}

#[tokio::test]
async fn an_override_directly_after_the_loss_covers_every_group() {
    let mut fixture = Fixture::start().await;
    let nodes = list_log_nodes(&fixture);
    kill_caught_up_nodes(&mut fixture, &[]).await;
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let [lost @ .., survivor] = nodes.map(|(node, _)| node);
    lost.into_iter().for_each(|node| fixture.cluster.signal_node(node, Signal::STOP).unwrap());
    let command = format!("node force-sole-voter {survivor} --accept-data-loss");
    let has_succeeded = async || {
        let reply = fixture.run_command(&command, "").await;
        assert!(!reply.stderr.contains("no matching"), "{reply:?}");
        reply.status == 0
    };
    wait_until("the override succeeds", has_succeeded).await.unwrap();
    let status = client.fetch_log_node_status(survivor).await.unwrap();
    for replica in status.lanes.iter().flat_map(|lane| &lane.replicas) {
        assert_eq!(replica.override_count, 1, "{replica:?}");
    }
}

#[tokio::test]
async fn an_override_on_a_slow_disk_is_durable_when_the_command_returns() {
    let directory = tempfile::tempdir().unwrap();
    let fault_path = directory.path().join("fault.json");
    let environment = vec![(FAULT_FILE_VARIABLE.into(), fault_path.clone().into())];
    let mut fixture = Fixture::start_with(|options| options.environment = environment).await;
    let nodes = list_log_nodes(&fixture);
    let survivor = nodes[2].0;
    kill_caught_up_nodes(&mut fixture, &nodes[..2]).await;
    std::fs::write(&fault_path, r#"{"write_delay_ms": 300}"#).unwrap();
    let command = format!("node force-sole-voter {survivor} --accept-data-loss");
    let has_succeeded = async || fixture.run_command(&command, "").await.status == 0;
    wait_until("the override succeeds", has_succeeded).await.unwrap();
    fixture.cluster.kill_node(survivor).unwrap();
    std::fs::write(&fault_path, "{}").unwrap();
    fixture.cluster.start_node(survivor, &[]).unwrap();
    let client = Client::start(fixture.cluster.get_client_config()).unwrap();
    let is_overridden = async || {
        let Ok(status) = client.fetch_log_node_status(survivor).await else { return false };
        let replicas = status.lanes.iter().flat_map(|lane| &lane.replicas);
        replicas.filter(|replica| replica.override_count > 0).count()
            == client.get_cluster_map().list_groups().count()
    };
    wait_until("every group has kept its override", is_overridden).await.unwrap();
}

#[tokio::test]
async fn a_second_override_deletes_no_input_that_a_lost_majority_saved_after_the_first() {
    let mut fixture = Fixture::start().await;
    let [lost @ .., survivor] = stop_after_override(&mut fixture).await;
    fixture.cluster.kill_node(GATEWAY).unwrap();
    lost.into_iter().for_each(|node| fixture.cluster.start_node(node, &[]).unwrap());
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let app = client.find_application("echo").await.unwrap();
    let record = AppendRecord { app, key: "m1", idempotency_key: b"", data: b"forked" };
    client.append(&record).await.unwrap();
    let shard = client.locate_shard(app, "m1");
    lost.into_iter().for_each(|node| fixture.cluster.kill_node(node).unwrap());

    // The group regrows on an emptied node, and loses its majority again.
    std::fs::remove_dir_all(&fixture.cluster.get_config(lost[1]).unwrap().data_dir).unwrap();
    [survivor, lost[1]].into_iter().for_each(|node| fixture.cluster.start_node(node, &[]).unwrap());
    let client = Client::start(fixture.cluster.get_client_config()).unwrap();
    let find_replica = async |node| {
        let lanes = client.fetch_log_node_status(node).await.ok()?.lanes;
        lanes.into_iter().flat_map(|lane| lane.replicas).find(|replica| replica.group == shard)
    };
    let has_regrown = async || {
        let map = client.get_cluster_map();
        map.list_groups().all(|group| map.get_settled_override_count(group) == 1)
    };
    wait_until("the groups have regrown", has_regrown).await.unwrap();
    fixture.cluster.kill_node(lost[1]).unwrap();
    let first_time = client.get_cluster_map().recoveries[&shard];
    override_every_group(&fixture, survivor).await;
    let is_recorded = async || client.get_cluster_map().recoveries[&shard] > first_time;
    wait_until("the map records the second override", is_recorded).await.unwrap();

    fixture.cluster.start_node(lost[0], &[]).unwrap();
    let have_others_rejoined = async || {
        let Ok(status) = client.fetch_log_node_status(lost[0]).await else { return false };
        let replicas = status.lanes.iter().flat_map(|lane| &lane.replicas);
        replicas.filter(|replica| replica.group != shard && replica.override_count == 2).count()
            == client.get_cluster_map().list_groups().count() - 1
    };
    wait_until("the other replicas have rejoined", have_others_rejoined).await.unwrap();
    let replica = find_replica(lost[0]).await.unwrap();
    assert!(replica.override_count == 0 && replica.conflict_index.is_some(), "{replica:?}");
}
