//! Version 1, which is still stored and hashed.

use std::{path::Path, sync::Arc};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tailfold_protocol::{
    GroupId, InputOffset, Timestamp, WorkloadIndex,
    agent::FeedItem,
    cluster::ClusterMap,
    codec::{self, DecodeError},
    deployment::Deployment,
    input_digest::InputDigest,
    message::Message,
    records::{AppendRecord, InputRecord, KeyQuery, KeyedOutput, OutputRecord},
    step::{Step, StepBatch, StepOutput},
    version::FormatVersion::{V1, V2},
};
use tailfold_shard_state::{Command, ShardState};
use tailfold_storage::{GroupStore, ManualExecutor, Storage, StoreConfig, fs::MemoryFileSystem};

use crate::{Sample, encode_in, parse_samples, retain_fields};

pub fn list_samples() -> impl Iterator<Item = Sample> {
    parse_samples(include_str!("samples_v1.txt"))
}

fn find_sample(name: &str) -> Vec<u8> {
    list_samples().find(|sample| sample.0 == name).unwrap().1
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
                (
                    encode_in(V1, &deployment),
                    serde_json::to_value(deployment.compute_digest()).unwrap(),
                )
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
    let new_map = ClusterMap { active_version: V2, ..ClusterMap::new(1, 3, Default::default()) };
    let old_map = ClusterMap { active_version: V1, ..new_map.clone() };
    assert_eq!(codec::encode_stored(&old_map), encode_in(V1, &new_map));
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
    assert_eq!(encode_in(V1, &batch), encode_in(V1, &sample));

    let truncated = encode_in(V1, &[&sample[..], &sample[..5]].concat());
    let batch: StepBatch = codec::decode_value_in(V1, &truncated).unwrap();
    assert_eq!(batch.iter().map(Result::ok).collect::<Vec<_>>(), [Some(old_step), None]);
}
