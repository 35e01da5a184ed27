//! Mutates the messages of wire frames, the commands of entries, and checkpoints, in every version.

use std::collections::BTreeSet;

use serde::{Serialize, de::DeserializeOwned};
use tailfold_fuzz::fuzz_parser;
use tailfold_protocol::{codec, message::Message, version::FormatVersion};
use tailfold_shard_state::{Command, ShardState};

use crate::v1::list_samples;

fn list_encodings(type_name: &str) -> Vec<Vec<u8>> {
    list_samples().filter(|sample| sample.0 == type_name).map(|sample| sample.1).collect()
}

fn encode_latest(value: &impl Serialize) -> Vec<u8> {
    codec::encode_stored_in(FormatVersion::LATEST, value).unwrap()
}

/// Adds the samples in the latest version, and the variants that version 1 lacks. Those are found by
/// continuing each short prefix of a sample with every variant index and then constant bytes.
fn extend_corpus<T: Serialize + DeserializeOwned>(samples: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    let (mut corpus, mut prefixes) = (BTreeSet::new(), BTreeSet::new());
    for sample in samples {
        let value: T = codec::decode_stored(&sample).unwrap();
        let bytes = codec::encode_value(&value);
        prefixes.extend((0..bytes.len().min(32)).map(|length| bytes[..length].to_vec()));
        corpus.extend([sample, encode_latest(&value)]);
    }
    let mut shapes = BTreeSet::new();
    for prefix in prefixes {
        for (variant_index, filler) in (0..64).flat_map(|index| [(index, 0), (index, 1)]) {
            let bytes = [&prefix[..], &[variant_index], &[filler; 1024]].concat();
            let Ok(value) = codec::decode_prefix::<T>(&mut &bytes[..]) else { continue };
            let mut shape = serde_json::to_string(&value).unwrap_or_default();
            shape.retain(|character| matches!(character, 'g'..='z'));
            corpus.extend(shapes.insert(shape).then(|| encode_latest(&value)));
        }
    }
    corpus.into_iter().collect()
}

/// Checks that an accepted value is unchanged by a round trip in the oldest version that holds it.
fn fuzz_values<T: Serialize + DeserializeOwned>(type_name: &str) {
    fuzz_parser(&extend_corpus::<T>(list_encodings(type_name)), |bytes| {
        let Ok(value) = codec::decode_stored::<T>(bytes) else { return false };
        let encoding = codec::encode_stored(&value);
        assert_eq!(codec::encode_stored(&codec::decode_stored::<T>(&encoding).unwrap()), encoding);
        true
    });
}

#[test]
fn fuzz_messages() {
    fuzz_values::<Message>("Message");
}

#[test]
fn fuzz_commands() {
    fuzz_values::<Command>("Command");
}

#[test]
fn fuzz_checkpoints() {
    let decode_checkpoint = |bytes: &[u8]| ShardState::decode_checkpoint(bytes, Default::default());
    let samples = list_encodings("ShardCheckpoint").into_iter();
    let corpus: Vec<_> = samples
        .flat_map(|bytes| [encode_latest(&decode_checkpoint(&bytes).unwrap()), bytes])
        .collect();
    fuzz_parser(&corpus, |bytes| decode_checkpoint(bytes).is_ok());
}
