//! The binary encoding (postcard) of messages, commands and stored records.
//!
//! Enum variants are encoded by index and struct fields by order, so reordering either changes
//! the wire protocol and the stored formats.

use serde::{Deserialize, Serialize};

/// Why bytes are not the encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("malformed encoding: {0} trailing bytes")]
    TrailingBytes(usize),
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
        self.0.extend_from_slice(bytes);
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

/// Defines a buffer of concatenated `$item` encodings. Items borrow from the buffer, so a batch
/// costs one allocation whatever its item count.
#[macro_export]
macro_rules! define_batch {
    ($name:ident of $item:ident) => {
        #[doc = concat!("Concatenated encodings of [`", stringify!($item), "`].")]
        #[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
        pub struct $name(#[serde(with = "serde_bytes")] pub Vec<u8>);

        impl $name {
            #[inline]
            pub fn push(&mut self, item: &$item<'_>) {
                $crate::codec::encode_into(item, &mut self.0);
            }

            #[inline]
            pub fn iter(
                &self,
            ) -> impl Iterator<Item = Result<$item<'_>, $crate::codec::DecodeError>> {
                $crate::codec::decode_sequence(&self.0)
            }

            pub fn get_size_bytes(&self) -> usize {
                self.0.len()
            }

            pub fn is_empty(&self) -> bool {
                self.0.is_empty()
            }
        }
    };
}
