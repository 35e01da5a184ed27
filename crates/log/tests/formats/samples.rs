//! Decodes and encodes the samples of version 2 or later.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tailfold_consensus::{HardState, Mark};
use tailfold_metadata::ReplicatedState;
use tailfold_protocol::{
    Error,
    agent::FeedItem,
    codec,
    deployment::Deployment,
    effect::{Effect, InputCause},
    message::Message,
    records::{AppendRecord, InputRecord, KeyQuery, KeyedOutput, OutputRecord},
    relay::GuestMessage,
    step::{SnapshotRecord, Step, StepOutput},
    version::FormatVersion,
};
use tailfold_shard_state::{Command, LoggedStep, ShardState, Workload};

use crate::{Sample, encode_in, retain_fields};

/// Returns the encoding and the JSON of the value that `bytes` encode.
fn recode_sample<'a, T: Serialize + Deserialize<'a>>(
    version: FormatVersion,
    bytes: &'a [u8],
) -> Result<(Vec<u8>, Value), codec::DecodeError> {
    let value: T = codec::decode_value_in(version, bytes)?;
    assert!(
        codec::encode_stored_in(version, &value).is_ok(),
        "version {version} no longer holds {bytes:02x?}"
    );
    Ok((encode_in(version, &value), serde_json::to_value(&value).unwrap_or_default()))
}

pub fn check_samples(version: FormatVersion, samples: impl Iterator<Item = Sample>) {
    for (name, bytes, expected) in samples {
        let result = match name {
            "Error" => recode_sample::<Error>(version, &bytes),
            "Deployment" => recode_sample::<Deployment>(version, &bytes),
            "Message" => recode_sample::<Message>(version, &bytes),
            "FeedItem" => recode_sample::<FeedItem<'_>>(version, &bytes),
            "Step" => recode_sample::<Step<'_>>(version, &bytes),
            "StepOutput" => recode_sample::<StepOutput<'_>>(version, &bytes),
            "SnapshotRecord" => recode_sample::<SnapshotRecord>(version, &bytes),
            "AppendRecord" => recode_sample::<AppendRecord<'_>>(version, &bytes),
            "KeyQuery" => recode_sample::<KeyQuery<'_>>(version, &bytes),
            "InputRecord" => recode_sample::<InputRecord<'_>>(version, &bytes),
            "OutputRecord" => recode_sample::<OutputRecord<'_>>(version, &bytes),
            "KeyedOutput" => recode_sample::<KeyedOutput<'_>>(version, &bytes),
            "GuestMessage" => recode_sample::<GuestMessage<'_>>(version, &bytes),
            "Effect" => recode_sample::<Effect<'_>>(version, &bytes),
            "InputCause" => recode_sample::<InputCause<'_>>(version, &bytes),
            "Command" => recode_sample::<Command>(version, &bytes),
            "LoggedStep" => recode_sample::<LoggedStep<'_>>(version, &bytes),
            "ShardState" => recode_sample::<ShardState>(version, &bytes),
            "Workload" => recode_sample::<Workload>(version, &bytes),
            "MetadataState" => recode_sample::<ReplicatedState>(version, &bytes),
            "HardState" => recode_sample::<HardState>(version, &bytes),
            "Mark" => recode_sample::<Mark>(version, &bytes),
            _ => panic!("unknown type {name}"),
        };
        let (encoding, mut actual) =
            result.unwrap_or_else(|error| panic!("{name} {expected}: {error}"));
        retain_fields(&mut actual, &expected);
        assert_eq!(actual, expected, "{name}");
        assert_eq!(encoding, bytes, "{name} {expected}");
    }
}
