//! Checks that version 1's encodings never change, and that it receives nothing that it lacks.
//!
//! Release 0.1.0 wrote `samples.txt`. Each line is a type, an encoding in hexadecimal and the value
//! in JSON, and together they cover every variant and field. Edit it only to follow a renamed
//! field or variant in the JSON.

mod fuzz;

use std::{path::Path, sync::Arc};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tailfold_protocol::{
    Error, GroupId, InputOffset, RequestId, Timestamp, WorkloadIndex,
    agent::{AgentMessage, FeedBatch, FeedItem},
    cluster::ClusterMap,
    codec::{self, DecodeError},
    deployment::Deployment,
    input_digest::InputDigest,
    message::{Message, Request, UnsupportedMessage},
    metadata::{Change, MetadataRequest},
    records::{AppendRecord, InputRecord, KeyQuery, KeyedOutput, OutputRecord},
    step::{Step, StepBatch, StepOutput, StepVerdict},
    version::FormatVersion::{V1, V2},
};
use tailfold_shard_state::{Command, ShardState};
use tailfold_storage::{GroupStore, ManualExecutor, Storage, StoreConfig, fs::MemoryFileSystem};

fn list_samples() -> impl Iterator<Item = (&'static str, Vec<u8>, Value)> {
    include_str!("samples.txt").lines().map(|line| {
        let [name, hex, json] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else {
            panic!("{line}")
        };
        let parse_byte = |index| u8::from_str_radix(&hex[index..index + 2], 16).unwrap();
        (name, (0..hex.len()).step_by(2).map(parse_byte).collect(), json.parse().unwrap())
    })
}

fn find_sample(name: &str) -> Vec<u8> {
    list_samples().find(|sample| sample.0 == name).unwrap().1
}

fn encode_v1(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::encode_into_in(V1, value, &mut bytes).unwrap();
    bytes
}

/// Returns the stored encoding and the JSON of the value that `bytes` encode.
fn recode_sample<'a, T: Serialize + Deserialize<'a>>(bytes: &'a [u8]) -> (Vec<u8>, Value) {
    let value: T = codec::decode_stored(bytes).unwrap();
    (codec::encode_stored(&value), serde_json::to_value(&value).unwrap())
}

fn recode_checkpoint(bytes: &[u8]) -> (Vec<u8>, Value) {
    let storage = Storage::new(StoreConfig::default(), Arc::new(MemoryFileSystem::new()));
    let store =
        GroupStore::open_empty(&storage, Path::new("/shard"), GroupId(0), ManualExecutor::new(), 0);
    let mut state = ShardState::decode_checkpoint(bytes, Default::default()).unwrap();
    let mut json = serde_json::to_value(&state).unwrap();
    let workloads = state.workloads.iter_from(WorkloadIndex(0));
    json["workloads"] =
        workloads.map(|(_, workload)| serde_json::to_value(workload).unwrap()).collect();
    (state.encode_checkpoint(&mut store.unwrap()), json)
}

/// Removes the fields that later versions added.
fn retain_fields(actual: &mut Value, expected: &Value) {
    match actual {
        Value::Object(fields) => fields.retain(|name, field| {
            expected.get(name).inspect(|expected| retain_fields(field, expected)).is_some()
        }),
        Value::Array(items) => {
            items
                .iter_mut()
                .enumerate()
                .for_each(|(index, item)| retain_fields(item, &expected[index]));
        }
        _ => {}
    }
}

#[test]
fn samples_of_the_release_keep_their_values_and_their_bytes() {
    for (name, bytes, expected) in list_samples() {
        let (encoding, mut actual) = match name {
            "Message" => recode_sample::<Message>(&bytes),
            "Command" => recode_sample::<Command>(&bytes),
            "FeedItem" => recode_sample::<FeedItem<'_>>(&bytes),
            "Step" => recode_sample::<Step<'_>>(&bytes),
            "StepOutput" => recode_sample::<StepOutput<'_>>(&bytes),
            "AppendRecord" => recode_sample::<AppendRecord<'_>>(&bytes),
            "KeyQuery" => recode_sample::<KeyQuery<'_>>(&bytes),
            "InputRecord" => recode_sample::<InputRecord<'_>>(&bytes),
            "OutputRecord" => recode_sample::<OutputRecord<'_>>(&bytes),
            "KeyedOutput" => recode_sample::<KeyedOutput<'_>>(&bytes),
            "ShardCheckpoint" => recode_checkpoint(&bytes),
            "DeploymentDigest" => {
                let deployment: Deployment = codec::decode_stored(&bytes).unwrap();
                (encode_v1(&deployment), serde_json::to_value(deployment.compute_digest()).unwrap())
            }
            _ => panic!("unknown type {name}"),
        };
        retain_fields(&mut actual, &expected);
        assert_eq!(actual, expected, "{name}");
        assert_eq!(encoding, bytes, "{name} {expected}");
    }
}

#[test]
fn a_stored_value_states_the_oldest_version_that_holds_it() {
    let new_map = ClusterMap::new(1, 3, Default::default());
    let old_map = ClusterMap { active_version: V1, ..new_map.clone() };
    assert_eq!(codec::encode_stored(&old_map), encode_v1(&new_map));
    assert!(codec::encode_stored_in(V1, &new_map).is_err());
    let mut bytes = codec::encode_stored(&new_map);
    assert_eq!(bytes[..4], [0x80, 0, b'V', 2]);
    assert_eq!(codec::decode_stored(&bytes), Ok(new_map));
    bytes[3] = 9;
    assert_eq!(codec::decode_stored::<ClusterMap>(&bytes), Err(DecodeError::UnsupportedVersion(9)));
}

#[test]
fn a_batch_is_transcoded_up_to_its_first_malformed_item() {
    let sample = find_sample("Step");
    let old_step: Step<'_> = codec::decode_value_in(V1, &sample).unwrap();
    let input = InputRecord {
        offset: InputOffset(0),
        timestamp: Timestamp(0),
        data: b"input",
        cause: Default::default(),
    };
    let mut batch = StepBatch::default();
    batch.push(&Step { input_digest: InputDigest::from_input(&input), ..old_step.clone() });
    assert_eq!(encode_v1(&batch), encode_v1(&sample));

    let truncated = encode_v1(&[&sample[..], &sample[..5]].concat());
    let batch: StepBatch = codec::decode_value_in(V1, &truncated).unwrap();
    assert_eq!(batch.iter().map(Result::ok).collect::<Vec<_>>(), [Some(old_step), None]);
}

#[test]
fn a_new_error_keeps_its_text() {
    let error = V1.require(V2, "the feature").unwrap_err();
    let mut bytes = Vec::new();
    let response = Message::Response { id: RequestId(7), result: Err(error.clone()) };
    response.encode_for_peer(V1, &mut bytes).unwrap();
    let result = Err(Error::InvalidRequest(error.to_string()));
    assert_eq!(bytes, codec::encode_value(&Message::Response { id: RequestId(7), result }));
}

#[test]
fn a_new_request_is_refused_without_being_sent() {
    let change = Change::ActivateVersion { version: V2, map_version: 1 };
    let request = Request::Metadata(MetadataRequest::Change { change_id: 1, actor: None, change });
    let (id, mut bytes) = (RequestId(7), Vec::new());
    let result =
        Message::Request { id, group: GroupId::METADATA, request }.encode_for_peer(V1, &mut bytes);
    let error = V1.require(V2, "Change::ActivateVersion").unwrap_err();
    assert_eq!((result, bytes.len()), (Err(UnsupportedMessage::Request { id, error }), 0));
}

#[test]
fn a_new_variant_inside_a_batch_is_not_sent() {
    let position = codec::decode_value_in::<Step<'_>>(V1, &find_sample("Step")).unwrap().expected;
    let (workload, verdict, end) = (WorkloadIndex(0), StepVerdict::InputMismatch, InputOffset(1));
    let mut feed = FeedBatch::default();
    feed.push(&FeedItem::StepRefused { workload, verdict, end, position });
    let message = Message::Agent { shard: GroupId(0), message: AgentMessage::Feed(feed) };
    let Err(UnsupportedMessage::Other(error)) = message.encode_for_peer(V1, &mut Vec::new()) else {
        panic!("the feed was encoded");
    };
    assert_eq!(error.to_string(), "StepVerdict::InputMismatch");
}
