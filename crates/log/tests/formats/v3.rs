//! Version 3, which also must receive nothing that it lacks.

use tailfold_protocol::{
    Error,
    cluster::ClusterMap,
    codec,
    version::FormatVersion::{V3, V4},
};

use crate::{encode_in, parse_samples, samples::check_samples};

#[test]
fn samples_of_release_0_3_keep_their_values_and_their_bytes() {
    check_samples(V3, parse_samples(include_str!("samples_v3.txt")));
}

#[test]
fn a_peer_learns_of_no_version_that_it_cannot_decode() {
    let map = ClusterMap::new(1, 3, Default::default());
    let received: ClusterMap = codec::decode_value_in(V3, &encode_in(V3, &map)).unwrap();
    assert_eq!(received.active_version, V3);

    let error = V3.require(V4, "the feature").unwrap_err();
    let received = codec::decode_value_in(V3, &encode_in(V3, &error));
    assert_eq!(received, Ok(Error::InvalidRequest(error.to_string())));
}
