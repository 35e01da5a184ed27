//! Buffers of concatenated item encodings.
//!
//! In memory a batch is always in the latest version. It is transcoded item by item when the
//! value that holds it is encoded or decoded in an older one.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use super::{EncodeError, decode_sequence_in, scope::Scope};
use crate::version::FormatVersion;

/// An incomplete varint. It replaces the malformed remainder of a batch, which therefore fails to
/// decode at the same item in every version.
const MALFORMED_ITEM: u8 = 0x80;

/// Names the item type of a batch that [`define_batch`](crate::define_batch) defines.
pub trait Batch {
    type Item<'a>: Serialize + Deserialize<'a>;
}

#[cold]
fn transcode_items<B: Batch>(
    bytes: &[u8],
    source: FormatVersion,
    target: Scope,
) -> Result<Vec<u8>, EncodeError> {
    let mut buffer = Vec::with_capacity(bytes.len());
    for item in decode_sequence_in::<B::Item<'_>>(source, bytes) {
        match item {
            Ok(item) => target.encode_into(&item, &mut buffer)?,
            Err(_) => buffer.push(MALFORMED_ITEM),
        }
    }
    Ok(buffer)
}

/// Returns the size that the batch of `bytes` has for a peer of `version`. Flow control that both
/// ends count must use it.
#[inline]
pub fn measure_batch<B: Batch>(version: FormatVersion, bytes: &[u8]) -> usize {
    if version == FormatVersion::LATEST {
        return bytes.len();
    }
    let transcoded = transcode_items::<B>(bytes, FormatVersion::LATEST, Scope::new(version));
    transcoded.map_or(bytes.len(), |bytes| bytes.len())
}

#[doc(hidden)]
pub fn serialize_batch<B: Batch, S: Serializer>(
    bytes: &[u8],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let scope = Scope::get_current();
    if scope.version == FormatVersion::LATEST {
        return serializer.serialize_bytes(bytes);
    }
    let bytes = transcode_items::<B>(bytes, FormatVersion::LATEST, scope);
    serializer.serialize_bytes(&bytes.map_err(ser::Error::custom)?)
}

#[doc(hidden)]
pub fn deserialize_batch<'a, B: Batch, D: Deserializer<'a>>(
    deserializer: D,
) -> Result<Vec<u8>, D::Error> {
    let version = Scope::get_current().version;
    if version == FormatVersion::LATEST {
        return serde_bytes::deserialize(deserializer);
    }
    let bytes: &[u8] = serde_bytes::deserialize(deserializer)?;
    transcode_items::<B>(bytes, version, Scope::new(FormatVersion::LATEST))
        .map_err(de::Error::custom)
}

/// Defines a buffer of concatenated `$item` encodings. Items borrow from the buffer, so a batch
/// costs one allocation whatever its item count.
#[macro_export]
macro_rules! define_batch {
    ($name:ident of $item:ident) => {
        #[doc = concat!("Concatenated encodings of [`", stringify!($item), "`].")]
        #[derive(Clone, Debug, Default, PartialEq, Eq)]
        pub struct $name(pub Vec<u8>);

        impl $crate::codec::batch::Batch for $name {
            type Item<'a> = $item<'a>;
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                $crate::codec::batch::serialize_batch::<Self, S>(&self.0, serializer)
            }
        }

        impl<'a> serde::Deserialize<'a> for $name {
            fn deserialize<D: serde::Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
                $crate::codec::batch::deserialize_batch::<Self, D>(deserializer).map(Self)
            }
        }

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
