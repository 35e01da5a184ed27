//! Mutates the values inside the backup's checksummed frames.

use bytes::Bytes;
use serde::{
    Serialize, Serializer,
    de::DeserializeOwned,
    ser::{Error, SerializeTuple},
};
use tailfold_fuzz::fuzz_parser;
use tailfold_protocol::{
    codec::{decode_prefix, encode_value},
    version::FormatVersion,
};

use crate::{
    StampedEntry,
    batch::{BatchHeader, decode_entries},
    chain::Index,
    checkpoint::StoredCheckpoint,
    object::{encode_frame, take_last_frame},
};

/// Is encoded as its bytes, without a length. They are in the latest version, as the samples are.
struct RawValue<'a>(&'a [u8]);

impl Serialize for RawValue<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // This fails in an older version, which the frame would otherwise state.
        serde_json::to_value(FormatVersion::LATEST).map_err(S::Error::custom)?;
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

/// Returns the encoding of a value in which each number and length is 1, and each option is set.
fn encode_sample<T: Serialize + DeserializeOwned>() -> Vec<u8> {
    encode_value(&decode_prefix::<T>(&mut &[1; 4096][..]).unwrap())
}

fn fuzz_frame<T: Serialize + DeserializeOwned>() {
    fuzz_parser(&[encode_sample::<T>()], |bytes| {
        take_last_frame::<T>("name", encode_frame(&RawValue(bytes))).is_ok()
    });
}

#[test]
fn fuzz_headers_indexes_and_checkpoints() {
    fuzz_frame::<BatchHeader>();
    fuzz_frame::<Index>();
    fuzz_frame::<StoredCheckpoint>();
}

#[test]
fn fuzz_batches() {
    let header = encode_frame(&RawValue(&encode_sample::<BatchHeader>()));
    let decode_batch = |compressed: &[u8]| {
        let frames = [header.clone(), encode_frame(&Bytes::copy_from_slice(compressed))];
        decode_entries("name", frames.concat().into()).is_ok()
    };
    let compress_entries = |entries: &[u8]| zstd::bulk::compress(entries, 1).unwrap();
    let entries = [vec![20], encode_sample::<StampedEntry>().repeat(20)].concat();
    fuzz_parser(&[compress_entries(&entries)], decode_batch);
    fuzz_parser(&[entries], |entries| decode_batch(&compress_entries(entries)));
}
