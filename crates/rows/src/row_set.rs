//! Changes with distinct keys, in the order of a table's pieces.

use std::ops::RangeInclusive;

use rayon::slice::ParallelSliceMut;

use crate::{MAX_KEY_BYTES, MAX_VALUE_BYTES, RowError, Schema};

/// The value length of a deletion.
const DELETED: u32 = u32::MAX;

/// Determines the order of a table's entries, so it is a stored format.
#[inline]
pub fn hash_key(key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key)
}

/// An upsert, or without a `value` a deletion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change<'a> {
    pub key_hash: u64,
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
}

struct Entry {
    key_hash: u64,
    /// Of the key in its buffer. The value follows it.
    start: usize,
    buffer_index: u32,
    source_offset: u32,
    key_length: u32,
    value_length: u32,
}

impl Entry {
    fn to_change<'a>(&self, buffers: &'a [Vec<u8>]) -> Change<'a> {
        let bytes = &buffers[self.buffer_index as usize][self.start..];
        let (key, rest) = bytes.split_at(self.key_length as usize);
        let value = (self.value_length != DELETED).then(|| &rest[..self.value_length as usize]);
        Change { key_hash: self.key_hash, key, value }
    }
}

/// The changes from one part of a file.
#[derive(Default)]
pub struct Batch {
    buffer: Vec<u8>,
    entries: Vec<Entry>,
}

impl Batch {
    /// `source_offset` is the position of the row in its text.
    pub fn add_change(
        &mut self,
        key: &[u8],
        value: Option<&[u8]>,
        source_offset: usize,
    ) -> Result<(), String> {
        if key.is_empty() {
            return Err("the key is empty".into());
        }
        let value_bytes = value.unwrap_or_default();
        let sizes =
            [("key", key.len(), MAX_KEY_BYTES), ("row", value_bytes.len(), MAX_VALUE_BYTES)];
        if let Some((name, size, limit)) = sizes.iter().find(|(_, size, limit)| size > limit) {
            return Err(format!("the {name} is too large: size_bytes={size}, limit_bytes={limit}"));
        }
        self.entries.push(Entry {
            key_hash: hash_key(key),
            start: self.buffer.len(),
            buffer_index: 0,
            source_offset: source_offset as u32,
            key_length: key.len() as u32,
            value_length: value.map_or(DELETED, |value| value.len() as u32),
        });
        self.buffer.extend_from_slice(key);
        self.buffer.extend_from_slice(value_bytes);
        Ok(())
    }
}

/// The first row that repeats a key.
pub struct Duplicate {
    pub key: String,
    pub first_offset: usize,
    pub second_offset: usize,
}

/// The rows of a table, or the changes of an update. They ascend by key hash, then by key.
pub struct RowSet {
    schema: Schema,
    buffers: Vec<Vec<u8>>,
    entries: Vec<Entry>,
}

impl std::fmt::Debug for RowSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "RowSet(count={})", self.get_count())
    }
}

impl RowSet {
    pub(crate) fn from_batches(schema: Schema, batches: Vec<Batch>) -> Result<Self, Duplicate> {
        let mut entries = Vec::with_capacity(batches.iter().map(|batch| batch.entries.len()).sum());
        let mut buffers = Vec::new();
        for (buffer_index, batch) in (0..).zip(batches) {
            entries.extend(batch.entries.into_iter().map(|entry| Entry { buffer_index, ..entry }));
            buffers.push(batch.buffer);
        }
        let get_key = |entry: &Entry| entry.to_change(&buffers).key;
        let compare = |left: &Entry, right: &Entry| {
            left.key_hash.cmp(&right.key_hash).then_with(|| {
                (get_key(left), left.source_offset).cmp(&(get_key(right), right.source_offset))
            })
        };
        match buffers.len() {
            0 | 1 => entries.sort_unstable_by(compare),
            _ => entries.par_sort_unstable_by(compare),
        }
        let duplicates = entries.windows(2).filter(|pair| {
            pair[0].key_hash == pair[1].key_hash && get_key(&pair[0]) == get_key(&pair[1])
        });
        match duplicates.min_by_key(|pair| pair[1].source_offset) {
            Some(pair) => Err(Duplicate {
                key: String::from_utf8_lossy(get_key(&pair[0])).into(),
                first_offset: pair[0].source_offset as usize,
                second_offset: pair[1].source_offset as usize,
            }),
            None => Ok(Self { schema, buffers, entries }),
        }
    }

    /// Each change is a key and its value, or `None` for a deletion.
    pub fn from_changes<'a>(
        schema: Schema,
        changes: impl IntoIterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> Result<Self, RowError> {
        let mut batch = Batch::default();
        for (index, (key, value)) in changes.into_iter().enumerate() {
            batch.add_change(key, value, index).map_err(RowError::new)?;
        }
        Self::from_batches(schema, vec![batch]).map_err(|Duplicate { key, .. }| {
            RowError::new(format!("the key {key:?} has more than one change"))
        })
    }

    pub fn get_schema(&self) -> &Schema {
        &self.schema
    }

    pub fn get_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns the total size of the keys and the values.
    pub fn get_size_bytes(&self) -> usize {
        self.buffers.iter().map(Vec::len).sum()
    }

    pub fn list_changes(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.list_range(0..=u64::MAX).map(|change| (change.key, change.value))
    }

    /// Returns the changes whose key hash is in `hashes`.
    pub fn list_range(&self, hashes: RangeInclusive<u64>) -> impl Iterator<Item = Change<'_>> {
        let start = self.entries.partition_point(|entry| entry.key_hash < *hashes.start());
        let end = self.entries.partition_point(|entry| entry.key_hash <= *hashes.end());
        self.entries[start..end].iter().map(|entry| entry.to_change(&self.buffers))
    }

    pub fn find_value(&self, key: &[u8]) -> Option<&[u8]> {
        let key_hash = hash_key(key);
        self.list_range(key_hash..=key_hash).find(|change| change.key == key)?.value
    }
}
