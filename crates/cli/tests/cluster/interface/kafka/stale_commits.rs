//! Changes of offsets that reach a gateway after their client has retried them elsewhere.

use kafka_protocol::{
    ResponseError::CoordinatorNotAvailable,
    messages::{DeleteGroupsRequest, FindCoordinatorRequest, OffsetFetchRequest},
    protocol::{Request, StrBytes},
};
use tailfold_bench::kafka_client::KafkaConnection;
use tailfold_protocol::{NodeId, Role};

use super::support::{Peer, build_commit_request, get_group_id, parse_code};
use crate::{interface::fixture::Fixture, support::wait_until};

fn build_deletion() -> DeleteGroupsRequest {
    DeleteGroupsRequest::default().with_groups_names(vec![get_group_id()])
}

async fn connect_to_gateway(fixture: &Fixture, index: u32) -> Peer {
    let config = fixture.cluster.get_config(NodeId::new(Role::Gateway, index)).unwrap();
    let connection = KafkaConnection::connect(&config.listen_address.to_string()).await.unwrap();
    Peer(connection.authenticate(&fixture.token).await.unwrap())
}

/// Returns a new connection to the gateway, which has become the coordinator.
async fn move_group(fixture: &Fixture, index: u32) -> Peer {
    let mut peer = connect_to_gateway(fixture, index).await;
    let request = FindCoordinatorRequest::default().with_key(get_group_id().0);
    let is_coordinator = async || {
        let response = peer.send_request(request.clone()).await;
        (response.error_code, response.node_id.0) == (0, index as i32)
    };
    wait_until("the other gateway's lease has ended", is_coordinator).await.unwrap();
    peer
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delayed_change_does_not_overwrite_a_commit_at_another_gateway() {
    let fixture = Fixture::start_with(|options| options.gateway_count = 2).await;
    let no_member = (&StrBytes::default(), -1);
    let mut consumer = move_group(&fixture, 0).await;
    assert_eq!(consumer.commit_offset(no_member, 10).await, Ok(()));
    let mut administrator = connect_to_gateway(&fixture, 0).await;
    assert_eq!(move_group(&fixture, 1).await.commit_offset(no_member, 20).await, Ok(()));
    let mut peer = move_group(&fixture, 0).await;

    assert_eq!(consumer.commit_offset(no_member, 100).await, Err(CoordinatorNotAvailable));
    assert!(consumer.0.exchange_request(&OffsetFetchRequest::default()).await.is_err());
    let error_code = administrator.send_request(build_deletion()).await.results[0].error_code;
    assert_eq!(parse_code(error_code), Err(CoordinatorNotAvailable));
    assert_eq!(peer.fetch_committed_offset().await, Ok(Some(20)));
    assert_eq!(peer.commit_offset(no_member, 30).await, Ok(()));
}

/// Sends `request` and closes the connection for writing, as a client that abandons the request
/// does. Returns once the gateway has handled it.
async fn abandon_request<R: Request>(mut peer: Peer, request: R) -> R::Response {
    peer.0.send_last_request(&request).await.unwrap();
    peer.0.receive_response::<R>().await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delayed_commit_does_not_overwrite_one_of_a_later_connection() {
    let fixture = Fixture::start().await;
    let no_member = (&StrBytes::default(), -1);
    // The commit of 100 is retried, is retried before a restart, and is not retried.
    for connections in [&[&[100, 20][..]][..], &[&[100, 30], &[20]], &[&[20]]] {
        let mut earlier = Peer::connect(&fixture).await;
        assert_eq!(earlier.commit_offset(no_member, 10).await, Ok(()));
        for offsets in connections {
            let mut later = Peer::connect(&fixture).await;
            for offset in *offsets {
                assert_eq!(later.commit_offset(no_member, *offset).await, Ok(()));
            }
        }
        let response = abandon_request(earlier, build_commit_request(no_member, 100)).await;
        let offset = Peer::connect(&fixture).await.fetch_committed_offset().await;
        assert_eq!(offset, Ok(Some(20)), "connections={connections:?}");
        let error_code = response.topics[0].partitions[0].error_code;
        assert_eq!(parse_code(error_code), Err(CoordinatorNotAvailable));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delayed_change_does_not_undo_one_of_an_earlier_connection() {
    let fixture = Fixture::start().await;
    let no_member = (&StrBytes::default(), -1);
    let mut administrator = Peer::connect(&fixture).await;
    assert_eq!(administrator.commit_offset(no_member, 10).await, Ok(()));
    let (consumer, tool) = (Peer::connect(&fixture).await, Peer::connect(&fixture).await);
    assert_eq!(administrator.commit_offset(no_member, 0).await, Ok(()));
    abandon_request(consumer, build_commit_request(no_member, 100)).await;
    abandon_request(tool, build_deletion()).await;
    assert_eq!(administrator.fetch_committed_offset().await, Ok(Some(0)));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_admin_client_resets_the_offset_that_a_later_connection_has_committed() {
    let fixture = Fixture::start().await;
    let no_member = (&StrBytes::default(), -1);
    let mut administrator = Peer::connect(&fixture).await;
    assert_eq!(administrator.commit_offset(no_member, 0).await, Ok(()));
    for reset_offset in [0, 5] {
        let mut consumer = Peer::connect(&fixture).await;
        for offset in [5, 6] {
            assert_eq!(consumer.commit_offset(no_member, offset).await, Ok(()));
        }
        assert_eq!(administrator.commit_offset(no_member, reset_offset).await, Ok(()));
        assert_eq!(consumer.fetch_committed_offset().await, Ok(Some(reset_offset)));
    }
    for peer in [&mut Peer::connect(&fixture).await, &mut administrator] {
        assert_eq!(peer.commit_offset(no_member, 7).await, Ok(()));
        assert_eq!(peer.send_request(build_deletion()).await.results[0].error_code, 0);
        assert_eq!(peer.fetch_committed_offset().await, Ok(None));
    }
}

/// A proxy keeps its connection open although the client has closed its own. The gateway then
/// receives the same segments as for an admin client's reset, which must succeed.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the delayed commit took effect")]
async fn a_delayed_commit_whose_close_is_withheld_does_not_overwrite_a_later_one() {
    let fixture = Fixture::start().await;
    let no_member = (&StrBytes::default(), -1);
    let (mut earlier, mut later) = (Peer::connect(&fixture).await, Peer::connect(&fixture).await);
    assert_eq!(later.commit_offset(no_member, 20).await, Ok(()));
    let _ = earlier.commit_offset(no_member, 100).await;
    let offset = later.fetch_committed_offset().await.unwrap();
    assert_eq!(offset, Some(20), "the delayed commit took effect");
}

/// A gateway that was frozen receives the same request from a client that has moved on.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the reset is refused")]
async fn an_admin_client_resets_an_offset_after_a_takeover() {
    let fixture = Fixture::start_with(|options| options.gateway_count = 2).await;
    let no_member = (&StrBytes::default(), -1);
    let mut administrator = connect_to_gateway(&fixture, 0).await;
    for index in [1, 0] {
        assert_eq!(move_group(&fixture, index).await.commit_offset(no_member, 20).await, Ok(()));
    }
    assert_eq!(administrator.commit_offset(no_member, 0).await, Ok(()), "the reset is refused");
}
