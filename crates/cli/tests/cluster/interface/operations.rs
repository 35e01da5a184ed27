//! Metrics, health checks, and what `status` says while nodes are down.

use tailfold_client::Client;
use tailfold_cluster::Signal;
use tailfold_protocol::{NodeId, Role};
use tokio::time::timeout;

use super::fixture::{Fixture, Reply, WORKLOAD};
use crate::support::{WAIT_TIMEOUT, wait_until};

async fn fetch_from_exporter(fixture: &Fixture, node: NodeId, path: &str) -> Reply {
    let address = fixture.cluster.get_config(node).unwrap().metrics_address.unwrap();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    Reply::fetch(http.get(format!("http://{address}{path}"))).await
}

fn sum_series(exposition: &str, name: &str) -> f64 {
    let samples = exposition.lines().filter(|line| line.split(['{', ' ']).next() == Some(name));
    samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

#[tokio::test]
async fn nodes_export_every_series_that_the_alerts_use() {
    let fixture = Fixture::start().await;
    fixture.append("a").await;
    fixture.append("!").await;
    fixture.wait_until_processed().await;
    let mut exposition = fixture.get("/metrics").await.get_text().to_owned();
    for node in
        [Role::Log, Role::Agent].into_iter().flat_map(|role| fixture.cluster.list_nodes(role))
    {
        wait_until("the node is ready", async || {
            fetch_from_exporter(&fixture, node, "/readyz").await.status == 200
        })
        .await
        .unwrap();
        exposition += fetch_from_exporter(&fixture, node, "/metrics").await.get_text();
    }
    for (name, expected_sum) in [
        ("tailfold_node_info", 6.0),
        ("tailfold_log_node_up", 3.0),
        ("tailfold_shard_up", 4.0),
        ("tailfold_shard_inputs_total", 2.0),
        ("tailfold_shard_rejections_total", 1.0),
    ] {
        assert_eq!(sum_series(&exposition, name), expected_sum, "{name}");
    }
    assert!(!exposition.contains("m1"), "a label contains a workload key");
    let rules = include_str!("../../../../../examples/prometheus/alerts.yml");
    let words =
        rules.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    let names = words.filter(|word| word.starts_with("tailfold_"));
    let missing: Vec<_> =
        names.filter(|name| !exposition.lines().any(|line| line.starts_with(name))).collect();
    assert_eq!(missing, [""; 0]);
}

#[tokio::test]
async fn emptied_log_node_is_ready_only_once_all_of_its_replicas_vote() {
    let mut fixture = Fixture::start().await;
    fixture.append("a").await;
    let node = fixture.cluster.list_nodes(Role::Log)[0];
    let config = fixture.cluster.get_config(node).unwrap().clone();
    let address = config.metrics_address.unwrap();
    fixture.cluster.kill_node(node).unwrap();
    std::fs::remove_dir_all(&config.data_dir).unwrap();
    fixture.cluster.start_node(node, &[]).unwrap();

    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let is_ready = async || {
        let response = http.get(format!("http://{address}/readyz")).send().await;
        response.is_ok_and(|response| response.status() == 200)
    };
    // A premature answer can last for only a few milliseconds.
    timeout(WAIT_TIMEOUT, async { while !is_ready().await {} }).await.unwrap();
    let client = Client::start(fixture.cluster.get_client_config()).unwrap();
    let lanes = client.fetch_log_node_status(node).await.unwrap().lanes;
    let replicas = lanes.iter().flat_map(|lane| &lane.replicas);
    let voting = replicas.filter(|replica| replica.unconfirmed_reason.is_none());
    assert_eq!(voting.count(), client.get_cluster_map().list_groups().count(), "{lanes:?}");
}

#[tokio::test]
async fn stopping_gateway_ends_its_streams_with_an_error_line() {
    let mut fixture = Fixture::start().await;
    let mut stream = fixture.open_stream("/v1/apps/echo/outputs?follow=true").await;
    fixture.cluster.stop_node(fixture.cluster.list_nodes(Role::Gateway)[0]).unwrap();
    assert_eq!(stream.read_record().await.unwrap()["error"]["code"], "unavailable");
    assert_eq!(stream.read_line().await, None);
}

#[tokio::test]
async fn status_explains_a_stall_without_agents() {
    let mut fixture = Fixture::start().await;
    let agents = fixture.cluster.list_nodes(Role::Agent);
    agents.iter().for_each(|agent| fixture.cluster.kill_node(*agent).unwrap());
    fixture.append("a").await;
    let is_stalled =
        async || fixture.get(WORKLOAD).await.parse_json()["stall_ms"].as_u64() >= Some(2000);
    wait_until("the stall is reported", is_stalled).await.unwrap();
    let reply = fixture.run_command("status echo m1 --check", "").await;
    assert!(
        reply.status == 1 && reply.text.starts_with("Problem:") && reply.text.contains("agent"),
        "{reply:?}"
    );
    let status = fixture.run_command("status --json", "").await.parse_json();
    assert!(
        status["is_healthy"] == false && status["lagging_workloads"][0]["key"] == "m1",
        "{status}"
    );

    fixture.cluster.start_node(agents[0], &[]).unwrap();
    let is_up_to_date = async || {
        fixture.run_command("status echo m1 --check", "").await.text.contains("up to date")
    };
    wait_until("one agent has processed the input", is_up_to_date).await.unwrap();
}

#[tokio::test]
async fn the_first_status_request_sees_a_new_wait_in_a_large_shard() {
    let mut fixture = Fixture::start().await;
    let lines: String = (0..20_000).map(|index| format!("{{\"key\":\"k{index}\"}}\n")).collect();
    fixture.run_command("append echo --key-field key", &lines).await.get_text();
    fixture.wait_until_processed().await;
    let agents = fixture.cluster.list_nodes(Role::Agent);
    agents.iter().for_each(|agent| fixture.cluster.kill_node(*agent).unwrap());
    fixture.append("a").await;
    let status = fixture.run_command("status --json", "").await.parse_json();
    assert_eq!(status["totals"]["workload_count"], 20_001);
    let wait = &status["waits"][0];
    assert!(wait["kind"] == "input" && wait["subject"] == "m1", "{status}");
}

#[tokio::test]
async fn status_reports_a_frozen_or_dead_agent_or_gateway_until_it_is_removed() {
    let mut fixture = Fixture::start().await;
    let wait_for_status = async |fixture: &Fixture, expected_status, expected_text: &str| {
        let is_reported = async || {
            let reply = fixture.run_command("status --check", "").await;
            reply.status == expected_status && reply.text.contains(expected_text)
        };
        wait_until(&format!("status prints {expected_text:?}"), is_reported).await.unwrap();
    };
    for (role, expected_text) in [
        (Role::Agent, "Problem: No shard leader has an answer from agent-0."),
        (Role::Gateway, "Problem: gateway-0 does not answer"),
    ] {
        let node = NodeId::new(role, 0);
        wait_for_status(&fixture, 0, "healthy").await;
        fixture.cluster.signal_node(node, Signal::STOP).unwrap();
        wait_for_status(&fixture, 1, expected_text).await;
        fixture.cluster.signal_node(node, Signal::CONT).unwrap();
        wait_for_status(&fixture, 0, "healthy").await;
        fixture.cluster.kill_node(node).unwrap();
        wait_for_status(&fixture, 1, expected_text).await;
        fixture.run_command(&format!("node remove {node}"), "").await.get_text();
        wait_for_status(&fixture, 0, "healthy").await;
    }
}

#[tokio::test]
async fn lost_majority_is_explained_and_appends_state_their_outcome() {
    let fixture = Fixture::start().await;
    fixture.append("a").await;
    let workload = fixture.get(WORKLOAD).await.parse_json();
    let mut followers = fixture.cluster.list_nodes(Role::Log);
    followers.retain(|node| workload["log_leader"] != node.to_string());
    followers.iter().for_each(|node| fixture.cluster.signal_node(*node, Signal::STOP).unwrap());

    let append = || {
        Reply::fetch(
            fixture
                .build_request(&format!("POST {WORKLOAD}/inputs"))
                .header("Idempotency-Key", "k")
                .body("b"),
        )
    };
    let (failure, status) = tokio::join!(append(), fixture.run_command("status echo m1", ""));
    assert_eq!(failure.status, 503, "{failure:?}");
    status.assert_command_failure(&format!(
        "Unreachable: {}, {}. Restart",
        followers[0], followers[1]
    ));
    fixture.get("/readyz").await.assert_error(503, "unavailable", "no shard");
    assert_eq!(fixture.get("/healthz").await.get_text(), "ok\n");

    followers.iter().for_each(|node| fixture.cluster.signal_node(*node, Signal::CONT).unwrap());
    fixture.wait_until_processed().await;
    match serde_json::from_str::<serde_json::Value>(&failure.text).unwrap()["error"]["outcome"]
        .as_str()
    {
        Some("not_saved") => assert_eq!(fixture.get(WORKLOAD).await.parse_json()["input_tail"], 1),
        outcome => assert_eq!(outcome, Some("unknown")),
    }
    assert_eq!(append().await.parse_json()["offset"], 1);
    assert_eq!(fixture.get(WORKLOAD).await.parse_json()["input_tail"], 2);
    assert_eq!(fixture.get("/readyz").await.get_text(), "ok\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn drained_gateway_is_not_ready_but_still_serves() {
    let fixture = Fixture::start().await;
    for (command, expected_status) in [("drain", 503), ("undrain", 200)] {
        fixture.run_command(&format!("node {command} gateway-0"), "").await.get_text();
        wait_until("the readiness follows the command", async || {
            fixture.get("/readyz").await.status == expected_status
        })
        .await
        .unwrap();
        fixture.append(command).await;
    }
    assert_eq!(fixture.get(WORKLOAD).await.parse_json()["input_tail"], 2);
}
