//! Version 2, which also must receive nothing that it lacks.

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Error, GroupId, RequestId, Role,
    cluster::ClusterMap,
    codec,
    message::{Message, Request, UnsupportedMessage},
    metadata::{Change, MetadataRequest},
    step::Step,
    version::{
        FormatVersion::{V2, V3, V5},
        since_v3,
    },
};

use crate::{Sample, encode_in, parse_samples, samples::check_samples};

fn list_samples() -> impl Iterator<Item = Sample> {
    parse_samples(include_str!("samples_v2.txt"))
}

#[test]
fn samples_of_release_0_2_keep_their_values_and_their_bytes() {
    check_samples(V2, list_samples());
}

/// A step holds these encodings as opaque bytes, which no connection or entry transcodes.
#[test]
fn the_outputs_and_effects_of_a_version_2_step_decode() {
    let concatenate_samples = |type_name, prefix: &[u8]| -> Vec<u8> {
        let samples = list_samples().filter(|sample| sample.0 == type_name);
        samples.flat_map(|sample| [prefix, &sample.1].concat()).collect()
    };
    let (outputs, effects) =
        (concatenate_samples("StepOutput", &[]), concatenate_samples("Effect", &[0]));
    let sample = list_samples().find(|sample| sample.0 == "Step").unwrap().1;
    let mut step: Step<'_> = codec::decode_value_in(V2, &sample).unwrap();
    (step.outputs, step.effects.0) = (&outputs, &effects);
    let actual = Vec::from_iter(step.decode_outputs());
    assert_eq!(actual, Vec::from_iter(codec::decode_sequence_in(V2, &outputs)));
    let actual = Vec::from_iter(step.effects.decode());
    assert_eq!(actual, Vec::from_iter(codec::decode_sequence_in(V2, &effects)));
}

#[test]
fn version_2_omits_a_new_field_and_refuses_a_new_variant() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Extended {
        #[serde(default, with = "since_v3")]
        added: u8,
        last: u8,
    }
    assert_eq!(encode_in(V2, &Extended { added: 5, last: 7 }), [7]);
    assert_eq!(codec::decode_value_in(V2, &[7]), Ok(Extended { added: 0, last: 7 }));
    assert_eq!(codec::encode_stored(&Extended { added: 5, last: 7 }), [0x80, 0, b'V', 3, 5, 7]);

    #[derive(Serialize)]
    enum LogKind {
        Inputs,
        Outputs,
        Added,
    }
    assert_eq!(encode_in(V2, &(LogKind::Inputs, LogKind::Outputs)), [0, 1]);
    let error = codec::encode_into_in(V2, &LogKind::Added, &mut Vec::new()).unwrap_err();
    assert_eq!(error.to_string(), "LogKind::Added");
}

#[test]
fn a_peer_learns_of_no_version_that_it_cannot_decode() {
    let map = ClusterMap::new(1, 3, Default::default());
    let received: ClusterMap = codec::decode_value_in(V2, &encode_in(V2, &map)).unwrap();
    assert_eq!(received.active_version, V2);
    assert_eq!(codec::decode_stored(&codec::encode_stored(&map)), Ok(map));

    let error = V2.require(V3, "the feature").unwrap_err();
    let received = codec::decode_value_in(V2, &encode_in(V2, &error));
    assert_eq!(received, Ok(Error::InvalidRequest(error.to_string())));
}

#[test]
fn a_client_directory_states_no_version_that_release_0_2_cannot_read() {
    let map = ClusterMap::new(1, 3, Default::default());
    let get_version = |role| {
        serde_json::to_value(map.clone_for_directory(role)).unwrap()["active_version"].take()
    };
    assert_eq!([Role::Client, Role::Gateway].map(get_version), [2, 5]);
}

#[test]
fn a_new_request_is_refused_without_being_sent() {
    let change = Change::ActivateVersion { version: V3, map_version: 1 };
    let request = Request::Metadata(MetadataRequest::Change {
        change_id: 1,
        actor: None,
        change: Box::new(change),
        expected: None,
    });
    let (id, mut bytes) = (RequestId(7), Vec::new());
    let result =
        Message::Request { id, group: GroupId::METADATA, request }.encode_for_peer(V2, &mut bytes);
    let error = V2.require(V5, "a value of format version 3").unwrap_err();
    assert_eq!((result, bytes.len()), (Err(UnsupportedMessage::Request { id, error }), 0));
}
