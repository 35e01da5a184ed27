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

use crate::{Sample, encode_in, generator::SampleWriter, parse_samples, retain_fields};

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

/// Defines the functions that depend on the sampled types.
macro_rules! define_sampled_types {
    ($($name:literal => $type:ty,)*) => {
        fn recode_named_sample(
            version: FormatVersion,
            name: &str,
            bytes: &[u8],
        ) -> Result<(Vec<u8>, Value), codec::DecodeError> {
            match name {
                $($name => recode_sample::<$type>(version, bytes),)*
                _ => panic!("unknown type {name}"),
            }
        }

        fn generate_samples() -> String {
            let mut writer = SampleWriter::default();
            $(writer.add_samples::<$type>($name);)*
            writer.text
        }
    };
}

define_sampled_types! {
    "Error" => Error,
    "Deployment" => Deployment,
    "Message" => Message,
    "FeedItem" => FeedItem<'_>,
    "Step" => Step<'_>,
    "StepOutput" => StepOutput<'_>,
    "SnapshotRecord" => SnapshotRecord,
    "AppendRecord" => AppendRecord<'_>,
    "KeyQuery" => KeyQuery<'_>,
    "InputRecord" => InputRecord<'_>,
    "OutputRecord" => OutputRecord<'_>,
    "KeyedOutput" => KeyedOutput<'_>,
    "GuestMessage" => GuestMessage<'_>,
    "Effect" => Effect<'_>,
    "InputCause" => InputCause<'_>,
    "Command" => Command,
    "LoggedStep" => LoggedStep<'_>,
    "ShardState" => ShardState,
    "Workload" => Workload,
    "MetadataState" => ReplicatedState,
    "HardState" => HardState,
    "Mark" => Mark,
}

/// Keeps the samples if `TAILFOLD_NEW_SAMPLES` names a file.
#[test]
fn generated_samples_keep_their_values_and_their_bytes() {
    let text = generate_samples().leak();
    if let Some(path) = std::env::var_os("TAILFOLD_NEW_SAMPLES") {
        std::fs::write(path, &text).unwrap();
    }
    check_samples(FormatVersion::LATEST, parse_samples(text));
}

pub fn check_samples(version: FormatVersion, samples: impl Iterator<Item = Sample>) {
    for (name, bytes, expected) in samples {
        let result = recode_named_sample(version, name, &bytes);
        let (encoding, mut actual) =
            result.unwrap_or_else(|error| panic!("{name} {expected}: {error}"));
        retain_fields(&mut actual, &expected);
        assert_eq!(actual, expected, "{name}");
        assert_eq!(encoding, bytes, "{name} {expected}");
    }
}
