//! The binary encoding (postcard) of messages, commands and stored records.
//!
//! Enum variants are encoded by index and struct fields by order, so reordering either changes
//! the wire protocol and the stored formats. [`crate::version`] has the rules for changing a type.
//!
//! | Destination | Functions |
//! |---|---|
//! | Memory, or a format with a version number of its own | [`encode_value`], [`decode_value`] |
//! | A connection | [`encode_into_in`], [`decode_value_in`] |
//! | Storage or a hash | [`encode_stored`], [`encode_stored_in`], [`decode_stored`] |

pub mod batch;
mod older_serializer;
pub(crate) mod scope;
mod stored;
mod variant_counts;

use serde::{Deserialize, Serialize};

use self::scope::Scope;
pub use self::stored::{
    decode_stored, encode_oldest_into, encode_stored, encode_stored_in, read_version_marker,
    write_version_marker,
};
use crate::version::FormatVersion;

/// Names the variant or the field of a value that the requested version lacks.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct EncodeError(String);

impl EncodeError {
    /// Returns the refusal of the request that failed to encode in the version `active`.
    pub fn into_refusal(self, active: FormatVersion) -> crate::Error {
        crate::Error::VersionNotActive { feature: self.0, required: FormatVersion::LATEST, active }
    }
}

impl serde::ser::Error for EncodeError {
    fn custom<T: std::fmt::Display>(message: T) -> Self {
        Self(message.to_string())
    }
}

/// Why bytes are not the encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("malformed encoding: {0} trailing bytes")]
    TrailingBytes(usize),
    #[error("malformed encoding: the block does not decompress to {0} bytes")]
    Decompression(usize),
    #[error("unknown format version {0}; this release reads up to {latest}", latest = FormatVersion::LATEST)]
    UnsupportedVersion(u8),
}

struct BufferWriter<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for BufferWriter<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // Most varints have one byte, which is not worth a call of `memcpy`.
        match bytes {
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends the encoding of `value` to `buffer`.
#[inline]
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, BufferWriter(buffer))
        .expect("encoding into a Vec is infallible for types with known lengths");
}

/// Returns the encoding of `value`.
pub fn encode_value<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::new();
    encode_into(value, &mut buffer);
    buffer
}

/// Decodes one value from the start of `bytes` and advances `bytes` past it.
#[inline]
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, remainder) = postcard::take_from_bytes(bytes)?;
    *bytes = remainder;
    Ok(value)
}

/// Decodes one value that spans all of `bytes`.
#[inline]
pub fn decode_value<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<T, DecodeError> {
    let value = decode_prefix(&mut bytes)?;
    if bytes.is_empty() { Ok(value) } else { Err(DecodeError::TrailingBytes(bytes.len())) }
}

/// Decodes concatenated values. Ends after the first error.
#[inline]
pub fn decode_sequence<'a, T: Deserialize<'a>>(
    mut bytes: &'a [u8],
) -> impl Iterator<Item = Result<T, DecodeError>> {
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| decode_prefix(&mut bytes).inspect_err(|_| bytes = &[]))
    })
}

/// Like [`encode_into`], in `version`. Omits the fields that `version` lacks, and fails on a variant
/// that it lacks. `buffer` is unchanged after an error.
#[inline]
pub fn encode_into_in<T: Serialize + ?Sized>(
    version: FormatVersion,
    value: &T,
    buffer: &mut Vec<u8>,
) -> Result<(), EncodeError> {
    Scope::new(version).encode_into(value, buffer)
}

/// Like [`decode_value`], in `version`.
#[inline]
pub fn decode_value_in<'a, T: Deserialize<'a>>(
    version: FormatVersion,
    bytes: &'a [u8],
) -> Result<T, DecodeError> {
    Scope::new(version).enter(|| decode_value(bytes))
}

/// Like [`decode_prefix`], in `version`.
pub fn decode_prefix_in<'a, T: Deserialize<'a>>(
    version: FormatVersion,
    bytes: &mut &'a [u8],
) -> Result<T, DecodeError> {
    Scope::new(version).enter(|| decode_prefix(bytes))
}

/// Like [`decode_sequence`], in `version`.
#[inline]
pub fn decode_sequence_in<'a, T: Deserialize<'a>>(
    version: FormatVersion,
    bytes: &'a [u8],
) -> impl Iterator<Item = Result<T, DecodeError>> {
    let mut values = decode_sequence(bytes);
    std::iter::from_fn(move || Scope::new(version).enter(|| values.next()))
}
