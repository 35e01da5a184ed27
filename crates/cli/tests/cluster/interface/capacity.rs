//! Appends while disks are full or other uploads are stalled.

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
