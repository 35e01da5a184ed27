//! Versions 3 and 4. A peer of version 4 also must receive nothing that it lacks.

use tailfold_protocol::{
    Error, GroupId, RequestId, Role,
    cluster::ClusterMap,
    codec,
    message::{Message, Request, UnsupportedMessage},
    metadata::{Change, MetadataRequest},
    version::FormatVersion::{V3, V4, V5},
};

use crate::{encode_in, parse_samples, samples::check_samples};

#[test]
fn samples_of_release_0_3_keep_their_values_and_their_bytes() {
    check_samples(V3, parse_samples(include_str!("samples_v3.txt")));
}

#[test]
fn samples_of_release_0_4_keep_their_values_and_their_bytes() {
    check_samples(V4, parse_samples(include_str!("samples_v4.txt")));
}

#[test]
fn a_peer_learns_of_no_version_that_it_cannot_decode() {
    let map = ClusterMap::new(1, 3, Default::default());
    let received: ClusterMap = codec::decode_value_in(V4, &encode_in(V4, &map)).unwrap();
    assert_eq!(received.active_version, V4);
    assert_eq!(codec::decode_stored(&codec::encode_stored(&map)), Ok(map));

    let error = V4.require(V5, "the feature").unwrap_err();
    let received = codec::decode_value_in(V4, &encode_in(V4, &error));
    assert_eq!(received, Ok(Error::InvalidRequest(error.to_string())));
}

#[test]
fn a_client_directory_states_no_version_that_release_0_4_cannot_read() {
    let map = ClusterMap::new(1, 3, Default::default());
    let get_version = |role| {
        serde_json::to_value(map.clone_for_directory(role)).unwrap()["active_version"].take()
    };
    assert_eq!([Role::Client, Role::Gateway].map(get_version), [4, 5]);
}

#[test]
fn a_new_request_is_refused_without_being_sent() {
    let change = Change::ActivateVersion { version: V5, map_version: 1 };
    let request = Request::Metadata(MetadataRequest::Change {
        change_id: 1,
        actor: None,
        change: Box::new(change),
        expected: None,
    });
    let (id, mut bytes) = (RequestId(7), Vec::new());
    let result =
        Message::Request { id, group: GroupId::METADATA, request }.encode_for_peer(V4, &mut bytes);
    let error = V4.require(V5, "a value of format version 5").unwrap_err();
    assert_eq!((result, bytes.len()), (Err(UnsupportedMessage::Request { id, error }), 0));
}
