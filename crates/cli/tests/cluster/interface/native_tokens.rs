//! The lifetime and the scope of a token that a Rust client presents to the log nodes.

use std::time::Duration;

use tailfold_client::{Client, ClientConfig, SubscribeOptions};
use tailfold_protocol::{Error, GroupId, OutputOffset, access::Token, records::AppendRecord};

use super::{
    fixture::{ECHO_MODULE, Fixture},
    kafka::support::create_token,
};
use crate::support::WAIT_TIMEOUT;

fn start_client(fixture: &Fixture, token: &str) -> Client {
    let token = Some(Token(token.into()));
    Client::start(ClientConfig { token, ..fixture.cluster.get_client_config() }).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn deployments_name_only_what_is_in_the_tokens_scope() {
    let mut fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/echo?send_to=fraud&canary_key=us-1", ECHO_MODULE).await.parse_json();
    for (arguments, expected) in [
        ("a --role producer --app echo --key-prefix eu-", [false, false]),
        ("b --role producer --app echo --key-prefix us-", [false, true]),
        ("c --role auditor --app echo --key-prefix eu-", [true, false]),
        ("d --role producer", [true, true]),
    ] {
        let token = create_token(&fixture, arguments).await;
        let client = start_client(&fixture, &token);
        let app = client.find_application("echo").await.unwrap();
        let native_text = format!("{:?}", client.list_deployments(GroupId(0), app).await.unwrap());
        let admin_token = std::mem::replace(&mut fixture.token, token);
        let reply = fixture.get("/v1/apps/echo/deployments").await;
        for text in [&native_text, reply.get_text()] {
            assert_eq!(["fraud", "us-1"].map(|name| text.contains(name)), expected, "{arguments}");
        }
        fixture.token = admin_token;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expiry_ends_subscriptions_and_waiting_reads_without_the_metadata_group() {
    let mut fixture = Fixture::start_with(|options| {
        (options.log_node_count, options.settings.shard_count) = (6, 6);
    })
    .await;
    let admin = start_client(&fixture, &fixture.token);
    let (app, map) = (admin.find_application("echo").await.unwrap(), admin.get_cluster_map());
    let failed_nodes = &map.metadata_group.replicas[..2];
    let has_majority = |key: &String| {
        let replicas = &map.get_placement(admin.locate_shard(app, key)).unwrap().replicas;
        !failed_nodes.iter().all(|node| replicas.contains(node))
    };
    let key = (0..100).map(|index| format!("m{index}")).find(has_majority).unwrap();
    let token = create_token(&fixture, "reader --role consumer --expires-in 10s").await;
    let expiry = tokio::time::sleep(Duration::from_secs(11));
    let client = start_client(&fixture, &token);
    let shards = Some(vec![admin.locate_shard(app, &key)]);
    let options = SubscribeOptions { shards, ..Default::default() };
    let mut subscription = client.subscribe(app, options).await.unwrap();
    failed_nodes.iter().for_each(|node| fixture.cluster.kill_node(*node).unwrap());
    let append_after_expiry = async {
        expiry.await;
        admin
            .append(&AppendRecord { app, key: &key, idempotency_key: &[], data: b"a" })
            .await
            .unwrap();
    };
    let read = client.read_outputs(app, &key, OutputOffset(0), 1, WAIT_TIMEOUT);
    assert_eq!(tokio::join!(read, append_after_expiry).0.err(), Some(Error::Unauthenticated));
    let error = loop {
        match subscription.next_batch().await {
            Ok(batch) => assert!(batch.outputs.is_empty()),
            Err(error) => break error,
        }
    };
    assert_eq!(error, Error::Unauthenticated);
}
