//! Tokens, their scopes and their end.

use kafka_protocol::{ResponseError::*, messages::MetadataRequest, protocol::StrBytes};
use tailfold_bench::kafka_client::{KafkaConnection, build_produce_request};

use super::{
    consumers::{fetch_records, find_offset},
    support::{Peer, assert_input_count, build_batch, create_token},
};
use crate::{
    interface::fixture::{ECHO_MODULE, Fixture},
    support::wait_until,
};

#[tokio::test(flavor = "multi_thread")]
async fn a_connection_needs_a_token_that_is_still_valid() {
    let fixture = Fixture::start().await;
    let request = build_produce_request("echo", build_batch("a").finish_batch(None));
    let mut anonymous =
        KafkaConnection::connect(&fixture.cluster.get_kafka_address()).await.unwrap();
    assert!(anonymous.exchange_request(&request).await.is_err());
    let error = Peer::connect_with_token(&fixture, "wrong").await.err().unwrap();
    assert_eq!(error.downcast_ref(), Some(&SaslAuthenticationFailed));

    for arguments in ["revoked", "expiring --expires-in 5s"] {
        let token = create_token(&fixture, &format!("{arguments} --role producer")).await;
        let mut peer = Peer::connect_with_token(&fixture, &token).await.unwrap();
        if arguments == "revoked" {
            fixture.run_command("token revoke revoked", "").await.get_text();
        }
        let is_refused = async || Peer::connect_with_token(&fixture, &token).await.is_err();
        wait_until("the token is refused", is_refused).await.unwrap();
        assert!(peer.0.exchange_request(&request).await.is_err(), "{arguments}");
    }
    assert_input_count(&fixture, 0).await;
    let is_logged = async || fixture.get("/v1/access-log").await.text.contains("authenticate");
    wait_until("the access log has the refusal", is_logged).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_reaches_only_the_topics_keys_and_groups_of_its_scope() {
    let fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/other", ECHO_MODULE).await.parse_json();
    Peer::connect(&fixture).await.commit_offset((&StrBytes::default(), -1), 5).await.unwrap();
    let (denied, no_group) = (Err(TopicAuthorizationFailed), Err(GroupAuthorizationFailed));
    for (arguments, expected) in [
        ("a --role producer --allow-non-idempotent", (4, Ok(()), denied, no_group)),
        ("b --role consumer --app echo", (2, denied, Ok(()), Ok(Some(5)))),
        ("c --permissions append,outputs --app other", (2, denied, denied, no_group)),
        (
            "d --permissions append,outputs --app echo --key-prefix m1",
            (2, denied, Ok(()), Ok(None)),
        ),
        ("e --permissions query", (4, denied, denied, no_group)),
    ] {
        let peer = &mut Peer::connect_as(&fixture, arguments).await;
        let actual = (
            peer.send_request(MetadataRequest::default().with_topics(None)).await.topics.len(),
            peer.produce_batch("echo", build_batch("a").finish_batch(None)).await,
            fetch_records(peer, "echo.outputs", (0, 0)).await.map(drop),
            peer.fetch_committed_offset().await,
        );
        assert_eq!(actual, expected, "{arguments}");
    }
    assert_input_count(&fixture, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seek_to_a_time_finds_only_outputs_of_the_tokens_prefix() {
    let fixture = Fixture::start_with(|options| options.settings.shard_count = 1).await;
    for key in ["us-1", "eu-1", "us-1"] {
        let target = format!("POST /v1/apps/echo/workloads/{key}/inputs?wait=30s");
        fixture.send(&target, "a").await.parse_json();
    }
    let first_offset = find_offset(&mut Peer::connect(&fixture).await, "echo.outputs", 0, 0).await;
    for (prefix, expected) in [("eu-", first_offset + 1), ("uk-", -1)] {
        let arguments = format!("{prefix}reader --role consumer --app echo --key-prefix {prefix}");
        let peer = &mut Peer::connect_as(&fixture, &arguments).await;
        assert_eq!(find_offset(peer, "echo.outputs", 0, 0).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_input_records_the_token_of_its_connection() {
    let fixture = Fixture::start().await;
    let mut peer = Peer::connect_as(&fixture, "till --role producer --allow-non-idempotent").await;
    let get_sequence = peer.create_producer().await;
    for sequence in [get_sequence(0, 0), None] {
        assert_eq!(
            peer.produce_batch("echo", build_batch("a").finish_batch(sequence)).await,
            Ok(())
        );
    }
    let inputs = fixture.get("/v1/apps/echo/workloads/m0/inputs").await.parse_lines();
    assert_eq!(Vec::from_iter(inputs.iter().map(|input| &input["token"])), ["till", "till"]);
}
