//! Requests while disks are full, or while other requests hold the gateway's resources.

use serde_json::json;
use tailfold_protocol::Role;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::fixture::{Fixture, WORKLOAD};
use crate::support::wait_until;

#[tokio::test]
async fn full_disks_return_507_until_space_returns() {
    let mut fixture = Fixture::start().await;
    let fault_file = fixture.write_file("disk-fault.json", "{}");
    for node in fixture.cluster.list_nodes(Role::Log) {
        let environment = [("TAILFOLD_DISK_FAULT_FILE", fault_file.to_str().unwrap())];
        fixture.cluster.start_node(node, &environment).unwrap();
    }
    fixture.append("saved").await;
    fixture.write_file("disk-fault.json", json!({"available_bytes": 200 << 20}).to_string());
    let append = async || fixture.send(&format!("POST {WORKLOAD}/inputs"), "a").await;
    let mut saved_count = 1;
    let is_refused = async || {
        let reply = append().await;
        if reply.status == 200 {
            saved_count += 1;
        } else {
            assert_eq!(reply.assert_error(507, "disk_full", "log-")["outcome"], "not_saved");
        }
        reply.status != 200
    };
    wait_until("an append is refused", is_refused).await.unwrap();
    assert_eq!(fixture.get(&format!("{WORKLOAD}/inputs")).await.parse_lines().len(), saved_count);
    assert!(fixture.run_command("status", "").await.get_text().contains("\"Full disk\""));

    std::fs::remove_file(fault_file).unwrap();
    wait_until("an append is saved", async || append().await.status == 200).await.unwrap();
    assert_eq!(fixture.get(WORKLOAD).await.parse_json()["input_tail"], saved_count + 1);
}

#[tokio::test]
async fn uploads_that_send_nothing_delay_no_append() {
    let fixture = Fixture::start().await;
    let head = format!(
        "POST /v1/apps/echo/inputs HTTP/1.1\r\nAuthorization: Bearer {}\r\n\
         Content-Length: {}\r\nExpect: 100-continue\r\n\r\n",
        fixture.token,
        16 << 20
    );
    let mut uploads = Vec::new();
    for _ in 0..160 {
        let url = fixture.cluster.get_url();
        let mut socket = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
        socket.write_all(head.as_bytes()).await.unwrap();
        // The gateway requests the body when it starts to read it.
        let mut status_line = [0; 12];
        socket.read_exact(&mut status_line).await.unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 100");
        uploads.push(socket);
    }
    assert_eq!(fixture.append(vec![0; 1 << 20]).await["offset"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn status_names_the_token_of_looping_queries_and_disconnecting_cancels_them() {
    // The memory raises the query's gas limit so far that the loop takes minutes.
    let module = r#"(module (memory (export "memory") 4000) (func (export "apply") (param i32 i64 i64))
        (func (export "query") (param i32) (loop $forever (br_if $forever (local.get 0))) unreachable))"#;
    let fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/looping", module).await.parse_json();
    fixture.send("POST /v1/apps/looping/workloads/m1/inputs", "a").await.parse_json();
    fixture.append("a").await;
    let path = "/v1/apps/looping/workloads/m1/state";
    let mut queries = tokio::task::JoinSet::new();
    loop {
        queries.spawn(fixture.build_request(&format!("GET {path}?argument=loop")).send());
        let status = fixture.run_command("status", "").await;
        if status.text.contains("Token admin of application looping is throttled on gateway-0") {
            break;
        }
        assert!(queries.len() < 100, "{}", status.text);
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
    assert_eq!(fixture.get(&format!("{WORKLOAD}/state")).await.parse_json()["offset"], 1);
    queries.shutdown().await;
    fixture.get(path).await.assert_error(422, "query_failed", "unreachable");
}

#[tokio::test]
async fn token_with_too_many_open_requests_gets_429_until_they_end() {
    let mut fixture = Fixture::start().await;
    let cluster = &mut fixture.cluster;
    let gateway = cluster.list_nodes(Role::Gateway)[0];
    cluster.kill_node(gateway).unwrap();
    cluster
        .update_config(gateway, |config| config.set_tuning("memory", "budget_bytes", 128 << 20))
        .unwrap();
    cluster.start_nodes().unwrap();
    cluster.wait_until_ready().unwrap();
    let is_connected = async || fixture.build_request("GET /healthz").send().await.is_ok();
    wait_until("the client reaches the new process", is_connected).await.unwrap();
    let mut streams = Vec::new();
    loop {
        let request = fixture.build_request(&format!("GET {WORKLOAD}/outputs?follow=true"));
        let response = request.send().await.unwrap();
        if response.status() != 200 {
            break;
        }
        streams.push(response);
        assert!(streams.len() <= 512, "the token exceeds half of the gateway's 1,024 requests");
    }
    let path = format!("POST {WORKLOAD}/inputs");
    let reply = fixture.send(&path, "a").await;
    assert_eq!(reply.assert_error(429, "overloaded", "requests")["outcome"], "not_saved");
    drop(streams);
    let is_accepted = async || fixture.send(&path, "a").await.status == 200;
    wait_until("the gateway accepts an append", is_accepted).await.unwrap();
    assert_eq!(fixture.get(WORKLOAD).await.parse_json()["input_tail"], 1);
}
