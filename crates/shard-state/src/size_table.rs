//! Sizes by application, with a running total.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, Serializer};

/// Is encoded as the map of its sizes.
#[derive(Debug, PartialEq, Deserialize)]
#[serde(from = "BTreeMap<K, usize>", bound(deserialize = "K: Ord + Deserialize<'de>"))]
pub(crate) struct SizeTable<K> {
    sizes: BTreeMap<K, usize>,
    total_bytes: usize,
}

impl<K: Ord + Copy> SizeTable<K> {
    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes
    }

    pub fn get_size_bytes(&self, key: K) -> usize {
        self.sizes.get(&key).copied().unwrap_or(0)
    }

    pub fn list_sizes(&self) -> impl Iterator<Item = (K, usize)> {
        self.sizes.iter().map(|(key, size_bytes)| (*key, *size_bytes))
    }

    pub fn add_bytes(&mut self, key: K, size_bytes: usize) {
        *self.sizes.entry(key).or_default() += size_bytes;
        self.total_bytes += size_bytes;
    }

    pub fn subtract_bytes(&mut self, key: K, size_bytes: usize) {
        *self.sizes.entry(key).or_default() -= size_bytes;
        self.total_bytes -= size_bytes;
    }
}

impl<K> Default for SizeTable<K> {
    fn default() -> Self {
        BTreeMap::new().into()
    }
}

impl<K> From<BTreeMap<K, usize>> for SizeTable<K> {
    fn from(sizes: BTreeMap<K, usize>) -> Self {
        // A decoded table can have any values.
        let total_bytes = sizes.values().copied().fold(0, usize::saturating_add);
        Self { sizes, total_bytes }
    }
}

impl<K: Serialize> Serialize for SizeTable<K> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.sizes.serialize(serializer)
    }
}
