//! Encodings that state their version: entries, checkpoints, snapshot records and export frames.
//!
//! ```text
//! version 1:  value
//! later:      0x80 0x00 'V'  version: u8  value
//! ```
//!
//! A stored type must start with a varint or an `Option`. The marker starts with an overlong
//! varint, which postcard never writes, so no version 1 value starts with it.

use serde::{Deserialize, Serialize};

use super::{DecodeError, EncodeError, decode_value_in, scope::Scope};
use crate::version::FormatVersion;

const VERSION_MARKER: [u8; 3] = [0x80, 0x00, b'V'];

/// Starts a stored encoding in `version`.
pub fn write_version_marker(version: FormatVersion, buffer: &mut Vec<u8>) {
    if version > FormatVersion::V1 {
        buffer.extend_from_slice(&VERSION_MARKER);
        buffer.push(version.into());
    }
}

/// Returns the version of a stored encoding, and advances `bytes` to its value.
pub fn read_version_marker(bytes: &mut &[u8]) -> Result<FormatVersion, DecodeError> {
    let Some([number, value @ ..]) = bytes.strip_prefix(&VERSION_MARKER) else {
        return Ok(FormatVersion::V1);
    };
    *bytes = value;
    FormatVersion::try_from(*number)
}

/// Returns the stored encoding of `value` in `version`. Fails if that would lose any of it.
pub fn encode_stored_in<T: Serialize + ?Sized>(
    version: FormatVersion,
    value: &T,
) -> Result<Vec<u8>, EncodeError> {
    let mut buffer = Vec::new();
    write_version_marker(version, &mut buffer);
    Scope { version, is_lossless: true }.encode_into(value, &mut buffer).map(|()| buffer)
}

/// Appends `value` to `buffer` without a marker, in the oldest version from `minimum` on that loses
/// none of it. Returns that version.
pub fn encode_oldest_into<T: Serialize + ?Sized>(
    minimum: FormatVersion,
    value: &T,
    buffer: &mut Vec<u8>,
) -> FormatVersion {
    (FormatVersion::SUPPORTED.into_iter().filter(|version| *version >= minimum))
        .find(|&version| Scope { version, is_lossless: true }.encode_into(value, buffer).is_ok())
        .expect("the latest version encodes every value")
}

/// Returns the stored encoding of `value` in the oldest version that loses none of it.
///
/// A value keeps this encoding in every later release, so it is suitable for hashing. An older
/// release reads it unless it uses a feature which that release lacks.
pub fn encode_stored<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    (FormatVersion::SUPPORTED.into_iter())
        .find_map(|version| encode_stored_in(version, value).ok())
        .expect("the latest version encodes every value")
}

/// Decodes a stored encoding of any supported version.
pub fn decode_stored<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<T, DecodeError> {
    let version = read_version_marker(&mut bytes)?;
    decode_value_in(version, bytes)
}
