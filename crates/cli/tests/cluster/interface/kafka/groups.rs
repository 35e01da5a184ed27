//! Generations and committed offsets.

use kafka_protocol::{
    ResponseError::{self, *},
    messages::{
        DescribeGroupsRequest, HeartbeatRequest, JoinGroupRequest, JoinGroupResponse,
        ListGroupsRequest, SyncGroupRequest, join_group_request::JoinGroupRequestProtocol,
        sync_group_request::SyncGroupRequestAssignment,
    },
    protocol::StrBytes,
};
use tailfold_protocol::Role;

use super::support::{Peer, create_token, get_group_id, parse_code};
use crate::{
    interface::fixture::{ECHO_MODULE, Fixture},
    support::wait_until,
};

const LONG_TIMEOUT_MS: i32 = 120_000;

/// The leader assigns each member its own id.
async fn join_group(peer: &mut Peer, member_id: StrBytes, timeout_ms: i32) -> JoinGroupResponse {
    let request = JoinGroupRequest::default()
        .with_group_id(get_group_id())
        .with_member_id(member_id)
        .with_session_timeout_ms(timeout_ms)
        .with_protocol_type("consumer".into())
        .with_protocols(vec![JoinGroupRequestProtocol::default().with_name("range".into())]);
    let joined = peer.send_request(request).await;
    parse_code(joined.error_code).unwrap();
    let assignments = joined.members.iter().map(|member| {
        let id = member.member_id.clone();
        SyncGroupRequestAssignment::default().with_assignment(id.clone().into()).with_member_id(id)
    });
    let request = SyncGroupRequest::default()
        .with_group_id(get_group_id())
        .with_member_id(joined.member_id.clone())
        .with_generation_id(joined.generation_id)
        .with_assignments(assignments.collect());
    assert_eq!(peer.send_request(request).await.assignment, joined.member_id.as_str());
    joined
}

fn get_identity(joined: &JoinGroupResponse) -> (&StrBytes, i32) {
    (&joined.member_id, joined.generation_id)
}

async fn send_heartbeat(
    fixture: &Fixture,
    joined: &JoinGroupResponse,
) -> Result<(), ResponseError> {
    let request = HeartbeatRequest::default()
        .with_generation_id(joined.generation_id)
        .with_member_id(joined.member_id.clone())
        .with_group_id(get_group_id());
    parse_code(Peer::connect(fixture).await.send_request(request).await.error_code)
}

/// Commits `offset` once a rebalance has started, as a consumer does before it rejoins.
async fn commit_and_rejoin(
    fixture: &Fixture,
    joined: &JoinGroupResponse,
    offset: i64,
) -> JoinGroupResponse {
    let is_rebalancing = async || send_heartbeat(fixture, joined).await == Err(RebalanceInProgress);
    wait_until("the group rebalances", is_rebalancing).await.unwrap();
    let peer = &mut Peer::connect(fixture).await;
    assert_eq!(peer.commit_offset(get_identity(joined), offset).await, Ok(()));
    join_group(peer, joined.member_id.clone(), LONG_TIMEOUT_MS).await
}

#[tokio::test(flavor = "multi_thread")]
async fn only_members_of_the_current_generation_commit() {
    let fixture = Fixture::start().await;
    let peer = &mut Peer::connect(&fixture).await;
    let no_member = (&StrBytes::default(), -1);
    assert_eq!(peer.fetch_committed_offset().await, Ok(None));
    assert_eq!(peer.commit_offset(no_member, 1).await, Ok(()));
    let first = join_group(peer, StrBytes::default(), LONG_TIMEOUT_MS).await;
    assert_eq!(peer.commit_offset(no_member, 9).await, Err(UnknownMemberId));

    let (silent, second) = tokio::join!(
        join_group(peer, StrBytes::default(), 4000),
        commit_and_rejoin(&fixture, &first, 2)
    );
    assert_eq!(silent.generation_id, second.generation_id);
    assert_eq!(peer.commit_offset(get_identity(&first), 9).await, Err(IllegalGeneration));

    let third = commit_and_rejoin(&fixture, &second, 3).await;
    assert_eq!(third.members.len(), 1);
    assert_eq!(peer.commit_offset(get_identity(&silent), 9).await, Err(UnknownMemberId));
    assert_eq!(peer.fetch_committed_offset().await, Ok(Some(3)));
}

#[tokio::test(flavor = "multi_thread")]
async fn offsets_and_members_survive_their_coordinator() {
    let mut fixture = Fixture::start().await;
    let peer = &mut Peer::connect(&fixture).await;
    let joined = join_group(peer, StrBytes::default(), LONG_TIMEOUT_MS).await;
    peer.commit_offset(get_identity(&joined), 7).await.unwrap();

    let gateway = fixture.cluster.list_nodes(Role::Gateway)[0];
    fixture.cluster.kill_node(gateway).unwrap();
    fixture.cluster.start_node(gateway, &[]).unwrap();
    fixture.cluster.wait_until_serving().unwrap();
    let peer = &mut Peer::connect(&fixture).await;
    assert_eq!(peer.fetch_committed_offset().await, Ok(Some(7)));
    assert_eq!(send_heartbeat(&fixture, &joined).await, Ok(()));
    let request = DescribeGroupsRequest::default().with_groups(vec![get_group_id()]);
    let group = peer.send_request(request).await.groups.remove(0);
    assert_eq!(group.group_state.as_str(), "Stable");
    assert_eq!(group.members[0].member_assignment, joined.member_id.as_str());

    let (_, rejoined) = tokio::join!(
        join_group(peer, StrBytes::default(), LONG_TIMEOUT_MS),
        commit_and_rejoin(&fixture, &joined, 8)
    );
    assert_eq!(rejoined.generation_id, joined.generation_id + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_without_offsets_is_closed_to_the_tokens_of_other_applications() {
    let mut fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/other", ECHO_MODULE).await.parse_json();
    let own_token = create_token(&fixture, "a --role consumer --app echo").await;
    let other_token = create_token(&fixture, "b --role consumer --app other").await;
    let member = &mut Peer::connect_with_token(&fixture, &own_token).await.unwrap();
    join_group(member, StrBytes::default(), LONG_TIMEOUT_MS).await;
    for is_restarted in [false, true] {
        if is_restarted {
            let gateway = fixture.cluster.list_nodes(Role::Gateway)[0];
            fixture.cluster.kill_node(gateway).unwrap();
            fixture.cluster.start_node(gateway, &[]).unwrap();
            fixture.cluster.wait_until_serving().unwrap();
        }
        for (token, expected) in
            [(&other_token, (0, Err(GroupAuthorizationFailed))), (&own_token, (1, Ok(())))]
        {
            let peer = &mut Peer::connect_with_token(&fixture, token).await.unwrap();
            let group_count = peer.send_request(ListGroupsRequest::default()).await.groups.len();
            let request = DescribeGroupsRequest::default().with_groups(vec![get_group_id()]);
            let result = parse_code(peer.send_request(request).await.groups[0].error_code);
            assert_eq!((group_count, result), expected, "is_restarted={is_restarted}");
        }
    }
}
