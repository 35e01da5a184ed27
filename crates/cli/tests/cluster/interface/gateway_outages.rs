//! Tokens, streams and waits at a gateway that does not reach all of the cluster.

use std::time::Duration;

use kafka_protocol::{
    ResponseError,
    messages::{MetadataRequest, TopicName, metadata_request::MetadataRequestTopic},
};
use tailfold_bench::{faults::proxy::ProxyNetwork, kafka_client::build_produce_request};
use tailfold_client::{Client, ClientConfig, SubscribeOptions};
use tailfold_cluster::Signal;
use tailfold_protocol::{Error, NodeId, Role};
use tokio::time::{sleep, timeout};

use super::{
    fixture::{Fixture, WORKLOAD},
    kafka::support::{Peer, assert_input_count, build_batch, create_token, parse_code},
};
use crate::support::{WAIT_TIMEOUT, wait_until};

const GATEWAY: NodeId = NodeId::new(Role::Gateway, 0);

/// Restarts the fixture's gateway with a proxy to each log node.
async fn add_proxies(fixture: &mut Fixture) -> ProxyNetwork {
    let (mut network, cluster) = (ProxyNetwork::default(), &mut fixture.cluster);
    for node in cluster.list_nodes(Role::Log) {
        let address = cluster.get_config(node).unwrap().advertised_address.clone();
        let proxy = network.add_proxy(GATEWAY, node, address).unwrap().to_string();
        cluster
            .update_config(GATEWAY, |config| drop(config.address_overrides.insert(node, proxy)))
            .unwrap();
    }
    cluster.start_node(GATEWAY, &[]).unwrap();
    let is_ready = async || {
        let response = fixture.build_request("GET /readyz").send().await;
        response.is_ok_and(|response| response.status() == 200)
    };
    wait_until("the gateway is ready", is_ready).await.unwrap();
    network
}

fn signal_log_nodes(fixture: &Fixture, signal: Signal) {
    for node in fixture.cluster.list_nodes(Role::Log) {
        fixture.cluster.signal_node(node, signal).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unknown_token_or_topic_is_retryable_without_the_metadata_group() {
    let mut fixture = Fixture::start().await;
    let mut peer = Peer::connect(&fixture).await;
    fixture.cluster.list_nodes(Role::Log)[1..]
        .iter()
        .for_each(|node| fixture.cluster.kill_node(*node).unwrap());
    let topic = MetadataRequestTopic::default().with_name(Some(TopicName("new".into())));
    let response =
        peer.send_request(MetadataRequest::default().with_topics(Some(vec![topic]))).await;
    assert_eq!(parse_code(response.topics[0].error_code), Err(ResponseError::LeaderNotAvailable));
    let error = Peer::connect_with_token(&fixture, "new").await.err().unwrap();
    assert_eq!(error.downcast_ref::<ResponseError>(), None);
    fixture.token = "new".into();
    fixture.get("/v1/apps").await.assert_error(503, "unavailable", "unknown token");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expiry_ends_a_stream_without_the_metadata_group() {
    let mut fixture = Fixture::start().await;
    fixture.token = create_token(&fixture, "reader --role consumer --expires-in 10s").await;
    let mut stream = fixture.open_stream("/v1/apps/echo/outputs?follow=true").await;
    signal_log_nodes(&fixture, Signal::KILL);
    assert_eq!(stream.read_record().await.unwrap()["error"]["code"], "unauthenticated");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_reconnects_saves_no_record_of_a_revoked_token() {
    let mut fixture = Fixture::start().await;
    let network = add_proxies(&mut fixture).await;
    let token = create_token(&fixture, "checkout --role producer --allow-non-idempotent").await;
    let mut peer = Peer::connect_with_token(&fixture, &token).await.unwrap();
    let log_nodes = fixture.cluster.list_nodes(Role::Log);
    network.block_both_directions(&[GATEWAY], &log_nodes);
    fixture.run_command("token revoke checkout", "").await.get_text();
    let admin_token = std::mem::replace(&mut fixture.token, token);
    let request = build_produce_request("echo", build_batch("a").finish_batch(None));
    let target = format!("POST {WORKLOAD}/inputs");
    let heal_network = async {
        sleep(Duration::from_secs(1)).await;
        network.heal_links(&[&log_nodes[..], &[GATEWAY]].concat());
    };
    let (reply, response, ()) =
        tokio::join!(fixture.send(&target, "a"), peer.0.exchange_request(&request), heal_network);
    assert_eq!((reply.status, response.is_err()), (401, true));
    fixture.token = admin_token;
    assert_input_count(&fixture, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_reports_a_gateway_that_reaches_no_log_node() {
    let mut fixture = Fixture::start().await;
    let network = add_proxies(&mut fixture).await;
    network.block_both_directions(&[GATEWAY], &fixture.cluster.list_nodes(Role::Log));
    let is_reported = async || {
        let reply = fixture.run_command("status --check --nodes-only", "").await;
        reply.status == 1 && reply.text.contains("gateway-0 runs, but fails /readyz")
    };
    wait_until("status reports the gateway", is_reported).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_isolated_gateway_ends_its_streams_only_if_another_can_serve() {
    let mut fixture = Fixture::start_with(|options| options.gateway_count = 2).await;
    let network = add_proxies(&mut fixture).await;
    let paths = ["/v1/apps/echo", WORKLOAD].map(|path| format!("{path}/outputs?follow=true"));
    let mut streams = [fixture.open_stream(&paths[0]).await, fixture.open_stream(&paths[1]).await];
    signal_log_nodes(&fixture, Signal::STOP);
    let log_path = fixture.cluster.get_log_path(GATEWAY).unwrap();
    let is_isolated =
        async || std::fs::read_to_string(&log_path).unwrap().contains("to other gateways");
    wait_until("the gateway is isolated", is_isolated).await.unwrap();
    assert!(timeout(Duration::from_secs(3), streams[0].read_record()).await.is_err());

    network.block_both_directions(&[GATEWAY], &fixture.cluster.list_nodes(Role::Log));
    signal_log_nodes(&fixture, Signal::CONT);
    for (stream, path) in streams.iter_mut().zip(&paths) {
        let line = stream.read_record().await.unwrap();
        assert!(line["error"]["message"].as_str().unwrap().contains("another gateway"), "{line}");
        fixture.get(path).await.assert_error(503, "unavailable", "another gateway");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subscription_fails_while_its_shard_is_frozen() {
    let fixture = Fixture::start().await;
    let config =
        ClientConfig { timeout: Duration::from_secs(5), ..fixture.cluster.get_client_config() };
    let client = Client::start(config).unwrap();
    let app = client.find_application("echo").await.unwrap();
    let mut subscription = client.subscribe(app, SubscribeOptions::default()).await.unwrap();
    signal_log_nodes(&fixture, Signal::STOP);
    let wait_for_error = async {
        loop {
            if let Err(error) = subscription.next_batch().await {
                break error;
            }
        }
    };
    assert!(matches!(timeout(WAIT_TIMEOUT, wait_for_error).await, Ok(Error::Unavailable(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bulk_call_returns_its_receipts_when_its_shard_fails() {
    // At one timeout for each 16 records, the response would take over two minutes.
    const RECORD_COUNT: usize = 4000;
    let fixture = Fixture::start().await;
    fixture.send("POST /v1/apps/echo/pause", "").await.get_text();
    let request = fixture.build_request("POST /v1/apps/echo/inputs?wait=3s");
    let body = "{\"key\":\"m1\",\"text\":\"a\"}\n".repeat(RECORD_COUNT);
    let response = request.body(body).send().await.unwrap();
    signal_log_nodes(&fixture, Signal::KILL);
    let text = response.text().await.unwrap();
    assert_eq!(text.lines().filter(|line| line.contains("\"offset\"")).count(), RECORD_COUNT);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_outlasts_short_outages_that_both_gateways_share() {
    let fixture = Fixture::start_with(|options| options.gateway_count = 2).await;
    let mut stream = fixture.open_stream("/v1/apps/echo/outputs?follow=true").await;
    // The durations end an outage at different points of a gateway's probe of the other.
    for duration_ms in [5000, 5700, 6400] {
        signal_log_nodes(&fixture, Signal::STOP);
        tokio::time::sleep(Duration::from_millis(duration_ms)).await;
        signal_log_nodes(&fixture, Signal::CONT);
        fixture.append("payment").await;
        let line = stream.read_record().await.unwrap();
        assert!(line.get("error").is_none(), "{line}");
    }
}
