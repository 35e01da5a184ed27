//! Readers of one workload whose shard is rewound before they have delivered their backlog.

use std::process::Stdio;

use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};

use super::{
    fixture::Fixture,
    rewinds::{kill_caught_up_nodes, list_log_nodes, recover_from_stopped_node},
};
use crate::support::BINARY;

#[tokio::test]
async fn read_follow_fails_after_a_rewind_during_its_backlog() {
    let mut fixture = Fixture::start().await;
    let append_processed = async |fixture: &Fixture, data: String| {
        let reply = fixture.send("POST /v1/apps/echo/workloads/m1/inputs?wait=50s", data).await;
        assert_eq!(reply.status, 200, "{reply:?}");
    };
    // The backlog is one page, which exceeds the buffer of a pipe.
    for _ in 0..8 {
        append_processed(&fixture, "x".repeat(20_000)).await;
    }
    let nodes = list_log_nodes(&fixture);
    kill_caught_up_nodes(&mut fixture, &nodes[2..]).await;
    append_processed(&fixture, "removed".into()).await;
    let mut command = Command::new(BINARY);
    command.args(["read", "echo", "m1", "--follow", "--limit", "10", "--cluster"]);
    command.arg(fixture.cluster.get_directory().get_path());
    let mut reader =
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(reader.stdout.take().unwrap()).lines();
    lines.next_line().await.unwrap().unwrap();

    recover_from_stopped_node(&mut fixture).await;
    append_processed(&fixture, "first".into()).await;
    append_processed(&fixture, "second".into()).await;
    let mut last_line = String::new();
    while let Some(line) = lines.next_line().await.unwrap() {
        last_line = line;
    }
    assert_eq!(last_line, "removed");
    assert_eq!(reader.wait().await.unwrap().code(), Some(1));
}
