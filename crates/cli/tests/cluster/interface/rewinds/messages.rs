//! Messages between shards of which an override rewinds only some.

use serde_json::json;
use tailfold_client::Client;
use tailfold_protocol::{
    GroupId,
    records::AppendRecord,
    shard::{ShardRequest, ShardResponse},
};

use super::{Fixture, kill_caught_up_nodes, list_log_nodes};
use crate::{
    interface::{effects::FORWARDER, fixture::ECHO_MODULE},
    support::wait_until,
};

const REWOUND_SHARD: GroupId = GroupId(0);

#[tokio::test]
async fn messages_to_and_from_a_rewound_shard_are_saved_once() {
    let mut fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/sink", ECHO_MODULE).await.parse_json();
    fixture.send("PUT /v1/apps/source?send_to=sink", FORWARDER).await.parse_json();
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let source = client.find_application("source").await.unwrap();
    let sink = client.find_application("sink").await.unwrap();
    let keys = [[true, false], [false, true]].map(|expected| {
        let is_selected = |key: &String| {
            [source, sink].map(|app| client.locate_shard(app, key) == REWOUND_SHARD) == expected
        };
        (0..10_000).map(|index| format!("m{index}")).find(is_selected).unwrap()
    });
    let send_messages = async |data: &[u8]| {
        for key in &keys {
            let record = AppendRecord { app: source, key, idempotency_key: data, data };
            client.append(&record).await.unwrap();
        }
    };
    let wait_for_messages = async |fixture: &Fixture, expected: &[&str]| {
        for key in &keys {
            let (path, mut texts) =
                (format!("/v1/apps/sink/workloads/{key}/inputs?encoding=text"), Vec::new());
            let has_last = async || {
                let reply = fixture.get(&path).await;
                let lines = if reply.status == 200 { reply.parse_lines() } else { Vec::new() };
                texts = lines.iter().filter_map(|line| line.get("text").cloned()).collect();
                texts.ends_with(&[json!(expected.last()), json!(expected.last())])
            };
            wait_until("the last messages are saved", has_last).await.unwrap();
            assert_eq!(texts, expected, "key={key}");
        }
    };
    send_messages(b"a").await;
    wait_for_messages(&fixture, &["a", "a"]).await;
    let nodes = list_log_nodes(&fixture);
    kill_caught_up_nodes(&mut fixture, &nodes[2..]).await;
    send_messages(b"b").await;
    wait_for_messages(&fixture, &["a", "a", "b", "b"]).await;
    let has_receipts = async || {
        let request = ShardRequest::DescribeApplication { app: source };
        matches!(client.request_shard(client.locate_shard(source, &keys[1]), request).await,
            Ok(ShardResponse::Application(status))
                if status.effects.pending_message_count == 0)
    };
    wait_until("the outbox is empty", has_receipts).await.unwrap();

    let [lost, current, lagging] = nodes.map(|(node, _)| node);
    [lost, current].into_iter().for_each(|node| fixture.cluster.kill_node(node).unwrap());
    fixture.cluster.start_node(lagging, &[]).unwrap();
    let is_overridden = async || client.force_sole_voter(lagging, REWOUND_SHARD).await.is_ok();
    wait_until("the override is accepted", is_overridden).await.unwrap();
    fixture.cluster.start_node(current, &[]).unwrap();

    // No new message reveals the rewind to the intact sender.
    wait_for_messages(&fixture, &["a", "a", "b", "b"]).await;
    send_messages(b"b").await;
    send_messages(b"c").await;
    wait_for_messages(&fixture, &["a", "a", "b", "b", "c", "c"]).await;
    assert_eq!(client.describe_application(sink).await.unwrap().effects.loss, None);
}

#[tokio::test]
async fn the_status_reports_messages_that_a_rewound_shard_cannot_get_again() {
    let mut fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/sink", ECHO_MODULE).await.parse_json();
    fixture.send("PUT /v1/apps/source?send_to=sink", FORWARDER).await.parse_json();
    fixture.run_checked("retention --audit-horizon 1s --confirm-deletion").await;
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let source = client.find_application("source").await.unwrap();
    let sink = client.find_application("sink").await.unwrap();
    let is_selected = |key: &String| {
        [source, sink].map(|app| client.locate_shard(app, key) == REWOUND_SHARD) == [false, true]
    };
    let key = &(0..10_000).map(|index| format!("m{index}")).find(is_selected).unwrap();
    let nodes = list_log_nodes(&fixture);
    kill_caught_up_nodes(&mut fixture, &nodes[2..]).await;
    fixture.send(&format!("POST /v1/apps/source/workloads/{key}/inputs"), "a").await.parse_json();
    let has_receipts = async || {
        matches!(client.describe_workload(sink, key).await, Ok(Some(info)) if info.input_tail.0 == 2)
            && (client.describe_application(source).await)
                .is_ok_and(|status| status.effects.pending_message_count == 0)
    };
    wait_until("the outbox is empty", has_receipts).await.unwrap();
    // The sender discards the messages with its first entry after the horizon has passed them.
    tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
    client.pause_workloads("source", None, None).await.unwrap();

    let [lost, current, lagging] = nodes.map(|(node, _)| node);
    [lost, current].into_iter().for_each(|node| fixture.cluster.kill_node(node).unwrap());
    fixture.cluster.start_node(lagging, &[]).unwrap();
    let is_overridden = async || client.force_sole_voter(lagging, REWOUND_SHARD).await.is_ok();
    wait_until("the override is accepted", is_overridden).await.unwrap();
    fixture.cluster.start_node(current, &[]).unwrap();

    let has_problem =
        async || fixture.get("/v1/status").await.get_text().contains("lost messages to sink");
    wait_until("the status reports the loss", has_problem).await.unwrap();
    fixture.run_checked("resume sink").await;
    assert_eq!(client.describe_application(sink).await.unwrap().effects.loss, None);
}
