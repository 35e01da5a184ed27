//! The cache of decoded blocks that the group stores of one node share.

use std::{any::Any, sync::Arc};

use quick_cache::{OptionsBuilder, Weighter, sync::DefaultLifecycle};

use crate::StorageError;

const CACHE_SHARD_COUNT: usize = 4;

/// A file's content hash and an offset in the file.
type CacheKey = (u128, u64);
/// A value and its size in bytes.
type CacheValue = (Arc<dyn Any + Send + Sync>, usize);

#[derive(Clone)]
struct SizeWeighter;

impl Weighter<CacheKey, CacheValue> for SizeWeighter {
    fn weight(&self, _: &CacheKey, (_, size_bytes): &CacheValue) -> u64 {
        const ENTRY_OVERHEAD_BYTES: u64 = 128;
        *size_bytes as u64 + ENTRY_OVERHEAD_BYTES
    }
}

/// Decoded blocks. The hasher and the shard count are fixed, so that evictions are reproducible.
pub(crate) struct Cache(
    quick_cache::sync::Cache<CacheKey, CacheValue, SizeWeighter, foldhash::fast::FixedState>,
);

impl Cache {
    pub fn new(size_bytes: u64) -> Self {
        let options = OptionsBuilder::new()
            .shards(CACHE_SHARD_COUNT)
            .weight_capacity(size_bytes)
            .estimated_items_capacity((size_bytes as usize >> 14).max(256))
            .build()
            .expect("both capacities are set");
        let (hasher, lifecycle) = (Default::default(), DefaultLifecycle::default());
        Self(quick_cache::sync::Cache::with_options(options, SizeWeighter, hasher, lifecycle))
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.0.weight()
    }

    pub fn get<T: Any + Send + Sync>(&self, key: CacheKey) -> Option<Arc<T>> {
        self.0.get(&key).and_then(|(value, _)| value.downcast().ok())
    }

    /// Like [`Self::get_or_load`], but waits for a concurrent load of `key`.
    pub fn load_once<T: Any + Send + Sync>(
        &self,
        key: CacheKey,
        load: impl FnOnce() -> Result<(T, usize), StorageError>,
    ) -> Result<Arc<T>, StorageError> {
        let mut load = Some(load);
        let mut run_load = || load.take().expect("the value is loaded once")();
        let (value, _) = self.0.get_or_insert_with(&key, || {
            run_load().map(|(value, size_bytes)| (Arc::new(value) as Arc<_>, size_bytes))
        })?;
        // A damaged index can give one offset to blocks of two types.
        value.downcast().or_else(|_| self.get_or_load(key, run_load))
    }

    /// `load` returns the value and its size in bytes.
    pub fn get_or_load<T: Any + Send + Sync>(
        &self,
        key: CacheKey,
        load: impl FnOnce() -> Result<(T, usize), StorageError>,
    ) -> Result<Arc<T>, StorageError> {
        if let Some(value) = self.get(key) {
            return Ok(value);
        }
        let (value, size_bytes) = load()?;
        let value = Arc::new(value);
        self.0.insert(key, (value.clone(), size_bytes));
        Ok(value)
    }
}
