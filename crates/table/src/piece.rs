//! A piece: an immutable hash table that is read in place.
//!
//! | Field | Bytes, little-endian |
//! |---|---|
//! | [`BlobKind::Piece`] | 1 |
//! | The number of leading hash bits that select the piece | 1 |
//! | The bucket count, which is the entry count or 1 | 4 |
//! | The offset of each bucket among the records above its 6-bit filter, then their end | 4 each |
//! | The records, by key hash and then by key | Key length (2), value length (4), key, value |
//!
//! The hash bits after the leading ones select the bucket, so a lookup reads one offset and about
//! one record. Each key sets one bit of its bucket's filter, so most absent keys need no record.

use bytes::Bytes;
use tailfold_rows::{Change, hash_key};

use crate::format::{BlobKind, MAX_BLOB_BYTES};

const HEADER_BYTES: usize = 6;
const OFFSET_BYTES: usize = 4;
const FILTER_BITS: u32 = u32::BITS - MAX_BLOB_BYTES.ilog2();
const RECORD_HEADER_BYTES: usize = 6;
/// What an entry takes besides its key and its value.
pub const ENTRY_OVERHEAD_BYTES: usize = OFFSET_BYTES + RECORD_HEADER_BYTES;
/// The value length of a deletion.
const DELETED: u32 = u32::MAX;

/// A key's value in one layer. `None` is a deletion, which hides the older layers.
pub type Value<'a> = Option<&'a [u8]>;

/// Removes the first record of `records`. Returns `None` at their end, or if it is incomplete.
#[inline]
fn pop_record<'a>(records: &mut &'a [u8]) -> Option<(&'a [u8], Value<'a>)> {
    let (key_length, rest) = records.split_first_chunk()?;
    let (value_length, rest) = rest.split_first_chunk()?;
    let (key, mut rest) = rest.split_at_checked(u16::from_le_bytes(*key_length).into())?;
    let value = match u32::from_le_bytes(*value_length) {
        DELETED => None,
        length => Some(rest.split_off(..length as usize)?),
    };
    *records = rest;
    Some((key, value))
}

#[inline]
pub fn find_record<'a>(mut records: &'a [u8], key: &[u8]) -> Option<Value<'a>> {
    let mut records = std::iter::from_fn(|| pop_record(&mut records));
    records.find(|(candidate, _)| *candidate == key).map(|(_, value)| value)
}

#[inline]
fn select_bucket(key_hash: u64, prefix_bits: u8, bucket_count: usize) -> usize {
    ((u128::from(key_hash << prefix_bits) * bucket_count as u128) >> 64) as usize
}

#[inline]
fn select_filter_bit(key_hash: u64) -> u32 {
    1 << ((u32::from(key_hash as u16) * FILTER_BITS) >> 16)
}

pub fn compute_record_bytes(change: &Change<'_>) -> usize {
    RECORD_HEADER_BYTES + change.key.len() + change.value.map_or(0, <[u8]>::len)
}

/// Returns everything that precedes the records of `changes`.
fn encode_directory(changes: &[Change<'_>], prefix_bits: u8) -> Vec<u8> {
    let bucket_count = changes.len().max(1);
    let mut directory = vec![BlobKind::Piece as u8, prefix_bits];
    directory.extend_from_slice(&(bucket_count as u32).to_le_bytes());
    let (mut remaining, mut offset) = (changes.iter().peekable(), 0);
    for bucket in 0..=bucket_count {
        let is_inside = |change: &&Change<'_>| {
            select_bucket(change.key_hash, prefix_bits, bucket_count) == bucket
        };
        let mut word = (offset as u32) << FILTER_BITS;
        while let Some(change) = remaining.next_if(is_inside) {
            offset += compute_record_bytes(change);
            word |= select_filter_bit(change.key_hash);
        }
        directory.extend_from_slice(&word.to_le_bytes());
    }
    directory
}

pub struct Piece {
    blob: Bytes,
    prefix_bits: u8,
    bucket_count: usize,
}

impl Piece {
    /// `changes` ascend, and their hashes share the first `prefix_bits`.
    pub fn new(changes: &[Change<'_>], prefix_bits: u8) -> Self {
        let mut blob = encode_directory(changes, prefix_bits);
        blob.reserve_exact(changes.iter().map(compute_record_bytes).sum());
        for Change { key, value, .. } in changes {
            blob.extend_from_slice(&(key.len() as u16).to_le_bytes());
            blob.extend_from_slice(
                &value.map_or(DELETED, |value| value.len() as u32).to_le_bytes(),
            );
            blob.extend_from_slice(key);
            blob.extend_from_slice(value.unwrap_or_default());
        }
        Self { blob: blob.into(), prefix_bits, bucket_count: changes.len().max(1) }
    }

    /// Accepts only what [`Self::new`] writes, so no later read can fail.
    pub fn decode(blob: Bytes) -> Option<Self> {
        let [_, prefix_bits @ 0..32, count @ ..] = *blob.first_chunk::<HEADER_BYTES>()? else {
            return None;
        };
        let piece = Self { blob, prefix_bits, bucket_count: u32::from_le_bytes(count) as usize };
        let (directory, records) = piece.blob.split_at_checked(piece.get_directory_bytes())?;
        let changes: Vec<_> = piece.list_changes().collect();
        let is_ordered = |left: &Change<'_>, right: &Change<'_>| {
            (left.key_hash, left.key) < (right.key_hash, right.key)
                && (left.key_hash ^ right.key_hash).leading_zeros() >= prefix_bits.into()
        };
        let is_valid = piece.blob.len() <= MAX_BLOB_BYTES
            && changes.is_sorted_by(is_ordered)
            && changes.iter().map(compute_record_bytes).sum::<usize>() == records.len()
            && encode_directory(&changes, prefix_bits) == directory;
        is_valid.then_some(piece)
    }

    pub fn get_blob(&self) -> &Bytes {
        &self.blob
    }

    #[inline]
    fn get_directory_bytes(&self) -> usize {
        HEADER_BYTES + (self.bucket_count + 1) * OFFSET_BYTES
    }

    #[inline]
    pub fn get_records(&self) -> &[u8] {
        &self.blob[self.get_directory_bytes()..]
    }

    pub fn list_changes(&self) -> impl Iterator<Item = Change<'_>> {
        let mut records = self.get_records();
        std::iter::from_fn(move || pop_record(&mut records)).map(|(key, value)| Change {
            key_hash: hash_key(key),
            key,
            value,
        })
    }

    #[inline]
    pub fn find_value(&self, key_hash: u64, key: &[u8]) -> Option<Value<'_>> {
        let bucket = select_bucket(key_hash, self.prefix_bits, self.bucket_count);
        let (words, records) =
            (self.blob[HEADER_BYTES..].as_chunks::<OFFSET_BYTES>().0, self.get_records());
        let [start, end] = [bucket, bucket + 1].map(|index| u32::from_le_bytes(words[index]));
        if start & select_filter_bit(key_hash) == 0 {
            return None;
        }
        find_record(&records[(start >> FILTER_BITS) as usize..(end >> FILTER_BITS) as usize], key)
    }
}
