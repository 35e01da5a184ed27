//! The encoding of hard states, memberships and the node's small files.
//!
//! ```text
//! versioned:    version u8, postcard value
//! checksummed:  length u64, XXH3 u64, versioned value of that length, ignored bytes
//! ```

use std::{io, path::Path};

use serde::{Serialize, de::DeserializeOwned};
use tailfold_protocol::{
    codec::{decode_value_in, encode_oldest_into},
    version::FormatVersion,
};
use tailfold_storage::fs::{FileSystem, WriteMode};
use xxhash_rust::xxh3::xxh3_64;

use super::NodeError;

/// Encodes `value` in the oldest version that loses none of it.
pub fn encode_versioned<T: Serialize>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    append_versioned(FormatVersion::V1, value, &mut bytes);
    bytes
}

fn append_versioned<T: Serialize>(min_version: FormatVersion, value: &T, bytes: &mut Vec<u8>) {
    let start = bytes.len();
    bytes.push(0);
    bytes[start] = encode_oldest_into(min_version, value, bytes).into();
}

/// `describe` names the value in an error.
pub fn decode_versioned<T: DeserializeOwned>(
    bytes: &[u8],
    describe: impl FnOnce() -> String,
) -> Result<T, NodeError> {
    let (&number, value) = bytes.split_first().unwrap_or((&0, bytes));
    FormatVersion::try_from(number)
        .and_then(|version| decode_value_in(version, value))
        .map_err(|source| NodeError::Undecodable { name: describe(), source })
}

pub fn encode_checksummed<T: Serialize>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_checksummed_into(FormatVersion::V1, value, &mut bytes);
    bytes
}

/// Replaces the content of `bytes`. Each version from `min_version` on that lacks a part of `value`
/// costs an attempt.
pub fn encode_checksummed_into<T: Serialize>(
    min_version: FormatVersion,
    value: &T,
    bytes: &mut Vec<u8>,
) {
    const HEADER_BYTES: usize = 2 * size_of::<u64>();
    bytes.resize(HEADER_BYTES, 0);
    append_versioned(min_version, value, bytes);
    let (header, payload) = bytes.split_at_mut(HEADER_BYTES);
    header.copy_from_slice(
        [payload.len() as u64, xxh3_64(payload)].map(u64::to_le_bytes).as_flattened(),
    );
}

fn verify_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (length, bytes) = bytes.split_first_chunk()?;
    let (checksum, bytes) = bytes.split_first_chunk()?;
    let payload = bytes.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
    (xxh3_64(payload) == u64::from_le_bytes(*checksum)).then_some(payload)
}

/// Returns `None` for a file that is missing or damaged.
pub fn read_checksummed<T: DeserializeOwned>(
    file_system: &dyn FileSystem,
    path: &Path,
) -> Result<Option<T>, NodeError> {
    let read_file = || {
        let file = file_system.open_file(path, WriteMode::Buffered)?;
        let mut bytes = vec![0; file.get_size_bytes()? as usize];
        file.read_exact_at(&mut bytes, 0).map(|()| bytes)
    };
    let bytes = match read_file() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(NodeError::map_io("read", path))?,
    };
    let Some(payload) = verify_checksum(&bytes) else {
        tracing::warn!(path = %path.display(), "ignoring a damaged file");
        return Ok(None);
    };
    decode_versioned(payload, || path.display().to_string()).map(Some)
}
