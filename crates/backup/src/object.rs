//! The encoding of the backup's own objects, and requests that name the object in their errors.
//!
//! An object is a sequence of frames:
//!
//! ```text
//! "TFBK" | XXH3-64 of the remainder | length: u32 | format version: u8 | value (postcard)
//! ```

use std::{io, ops::Range};

use bytes::{Buf, Bytes};
use serde::{Serialize, de::DeserializeOwned};
use tailfold_protocol::{
    codec::{decode_value_in, encode_oldest_into},
    version::FormatVersion,
};
use tailfold_storage::{Archive, StorageError};
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: &[u8; 4] = b"TFBK";
const CHECKSUM_RANGE: Range<usize> = 4..12;
const LENGTH_RANGE: Range<usize> = 12..16;
const HEADER_BYTES: usize = LENGTH_RANGE.end + 1;
/// Covers any batch, checkpoint or index.
pub(crate) const WHOLE_OBJECT: Range<u64> = 0..1 << 30;

pub(crate) fn append_frame(value: &impl Serialize, object: &mut Vec<u8>) {
    let start = object.len();
    object.extend_from_slice(MAGIC);
    object.resize(start + HEADER_BYTES, 0);
    object[start + LENGTH_RANGE.end] = encode_oldest_into(FormatVersion::V2, value, object).into();
    let frame = &mut object[start..];
    let length = u32::try_from(frame.len() - HEADER_BYTES).expect("a frame is below 4 GiB");
    frame[LENGTH_RANGE].copy_from_slice(&length.to_le_bytes());
    let checksum = xxh3_64(&frame[CHECKSUM_RANGE.end..]);
    frame[CHECKSUM_RANGE].copy_from_slice(&checksum.to_le_bytes());
}

pub(crate) fn encode_frame(value: &impl Serialize) -> Bytes {
    let mut object = Vec::new();
    append_frame(value, &mut object);
    object.into()
}

/// Decodes and removes the first frame of `bytes`, which are from the object `name`.
pub(crate) fn take_frame<T: DeserializeOwned>(
    name: &str,
    bytes: &mut Bytes,
) -> Result<T, StorageError> {
    let find_frame = || {
        let length = u32::from_le_bytes(bytes.get(LENGTH_RANGE)?.try_into().ok()?);
        let frame = bytes.get(..HEADER_BYTES + length as usize)?;
        let checksum = xxh3_64(&frame[CHECKSUM_RANGE.end..]).to_le_bytes();
        (frame.starts_with(MAGIC) && frame[CHECKSUM_RANGE] == checksum).then_some(frame)
    };
    let frame =
        find_frame().ok_or_else(|| StorageError::new_damaged(name, "its checksum differs"))?;
    let number = frame[LENGTH_RANGE.end];
    let version = number.try_into().map_err(|_| StorageError::UnsupportedVersion {
        path: name.into(),
        expected: u8::from(FormatVersion::LATEST).into(),
        actual: number.into(),
    })?;
    let value = decode_value_in(version, &frame[HEADER_BYTES..]).map_err(StorageError::Malformed);
    bytes.advance(frame.len());
    value
}

/// Like [`take_frame`], for the frame that ends the object.
pub(crate) fn take_last_frame<T: DeserializeOwned>(
    name: &str,
    mut bytes: Bytes,
) -> Result<T, StorageError> {
    let value = take_frame(name, &mut bytes)?;
    bytes
        .is_empty()
        .then_some(value)
        .ok_or_else(|| StorageError::new_damaged(name, "it is too long"))
}

/// Returns a wrapped `StorageError` unchanged.
fn convert_write_error(name: &str, error: io::Error) -> StorageError {
    error.downcast().unwrap_or_else(|error| StorageError::new_unavailable(name, error))
}

/// Returns `None` for a missing or damaged object.
pub(crate) fn skip_damage<T>(result: Result<T, StorageError>) -> Result<Option<T>, StorageError> {
    match result {
        Err(StorageError::DamagedObject { .. }) => Ok(None),
        result => result.map(Some),
    }
}

/// Requests for the backup's objects. Every method blocks.
pub(crate) trait ObjectRequests {
    /// Returns the value of an object that has one frame.
    fn fetch_value<T: DeserializeOwned>(&self, name: &str) -> Result<T, StorageError>;

    /// Returns false, and changes nothing, if the object exists.
    fn insert_object(&self, name: &str, content: Bytes) -> Result<bool, StorageError>;

    /// Replaces the value of an object that has one frame, or fails if another writer does so
    /// meanwhile. `update` receives `None` for a missing or damaged object.
    fn update_value<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        update: impl FnMut(Option<T>) -> Result<T, StorageError>,
    ) -> Result<(), StorageError>;

    /// Creates or replaces an object. An error of `pieces` is returned unchanged.
    fn upload_object(
        &self,
        name: &str,
        pieces: impl IntoIterator<Item = Result<Bytes, StorageError>>,
    ) -> Result<(), StorageError>;
}

impl ObjectRequests for dyn Archive + '_ {
    fn fetch_value<T: DeserializeOwned>(&self, name: &str) -> Result<T, StorageError> {
        take_last_frame(name, self.fetch_range(name, WHOLE_OBJECT)?)
    }

    fn insert_object(&self, name: &str, content: Bytes) -> Result<bool, StorageError> {
        let size_bytes = content.len();
        match self.create_object(name, content) {
            Ok(()) => record_upload(size_bytes as u64),
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => return Ok(false),
            Err(error) => return Err(StorageError::new_unavailable(name, error)),
        }
        Ok(true)
    }

    fn update_value<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        mut update: impl FnMut(Option<T>) -> Result<T, StorageError>,
    ) -> Result<(), StorageError> {
        let mut size_bytes = 0;
        let result = self.update_object(name, &mut |content| {
            let stored = skip_damage(take_last_frame(name, content.unwrap_or_default()));
            let frame = encode_frame(&stored.and_then(&mut update).map_err(io::Error::other)?);
            size_bytes = frame.len() as u64;
            Ok(frame)
        });
        result.map(|()| record_upload(size_bytes)).map_err(|error| convert_write_error(name, error))
    }

    fn upload_object(
        &self,
        name: &str,
        pieces: impl IntoIterator<Item = Result<Bytes, StorageError>>,
    ) -> Result<(), StorageError> {
        let mut size_bytes = 0;
        let mut pieces = pieces.into_iter().map(|piece| {
            piece.inspect(|piece| size_bytes += piece.len() as u64).map_err(io::Error::other)
        });
        self.put_object(name, &mut pieces).map_err(|error| convert_write_error(name, error))?;
        record_upload(size_bytes);
        Ok(())
    }
}

fn record_upload(size_bytes: u64) {
    metrics::counter!("tailfold_backup_uploaded_bytes_total").increment(size_bytes);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_every_flipped_byte_and_every_other_length() {
        let object = encode_frame(&"a value".to_owned());
        let decode = |bytes: Vec<u8>| skip_damage(take_last_frame::<String>("name", bytes.into()));
        assert_eq!(decode(object.to_vec()).unwrap().as_deref(), Some("a value"));
        assert_eq!(decode([&object[..], &[0]].concat()).unwrap(), None);
        for index in 0..object.len() {
            let mut flipped = object.to_vec();
            flipped[index] ^= 1;
            assert_eq!(decode(flipped).unwrap(), None, "index={index}");
            assert_eq!(decode(object[..index].to_vec()).unwrap(), None, "length={index}");
        }
    }
}
