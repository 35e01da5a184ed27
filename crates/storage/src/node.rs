//! The resources that the group stores of one node share.

use std::{
    any::Any,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use quick_cache::{OptionsBuilder, Weighter, sync::DefaultLifecycle};
use tailfold_protocol::archive::ArchiveConfig;

use crate::{
    StorageError, StoreConfig,
    archive::{Archive, ObjectStoreArchive},
    fs::FileSystem,
    memtable::MemtablePools,
};

/// Leaves threads of `JobClass::Archive` free for queries.
const MAX_ARCHIVE_JOB_COUNT: u64 = 2;
const CACHE_SHARD_COUNT: usize = 4;

/// Cheap to clone.
#[derive(Clone)]
pub struct Storage {
    pub(crate) config: Arc<StoreConfig>,
    pub(crate) file_system: Arc<dyn FileSystem>,
    pub(crate) archive: Option<Arc<dyn Archive>>,
    pub(crate) cache: Arc<Cache>,
    pub(crate) memtable_pools: Arc<MemtablePools>,
    pub(crate) key_filter_quota: Arc<Quota>,
    pub(crate) archive_job_quota: Arc<Quota>,
}

impl Storage {
    pub fn new(config: StoreConfig, file_system: Arc<dyn FileSystem>) -> Self {
        assert!(config.merge_fan_in >= 2, "merge_fan_in={}", config.merge_fan_in);
        Self {
            file_system,
            archive: None,
            cache: Arc::new(Cache::new(config.cache_size_bytes)),
            memtable_pools: Arc::new(MemtablePools::new(config.seal_size_bytes)),
            key_filter_quota: Quota::new(config.key_filter_size_bytes),
            archive_job_quota: Quota::new(MAX_ARCHIVE_JOB_COUNT),
            config: Arc::new(config),
        }
    }

    pub fn with_archive(self, archive: Arc<dyn Archive>) -> Self {
        Self { archive: Some(archive), ..self }
    }

    /// Like [`Self::new`], with an object store as the archive. Sends no request. `cluster_id`
    /// becomes part of the object names, so that clusters can share a bucket.
    pub fn with_archive_config(
        mut config: StoreConfig,
        file_system: Arc<dyn FileSystem>,
        archive: &ArchiveConfig,
        cluster_id: &str,
    ) -> Result<Self, StorageError> {
        if let Some(seconds) = archive.after_seconds {
            config.archive_after = std::time::Duration::from_secs(seconds);
        }
        let archive = ObjectStoreArchive::new(archive, cluster_id)?;
        Ok(Self::new(config, file_system).with_archive(Arc::new(archive)))
    }
}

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
    fn new(size_bytes: u64) -> Self {
        let options = OptionsBuilder::new()
            .shards(CACHE_SHARD_COUNT)
            .weight_capacity(size_bytes)
            .estimated_items_capacity((size_bytes as usize >> 14).max(256))
            .build()
            .expect("both capacities are set");
        let (hasher, lifecycle) = (Default::default(), DefaultLifecycle::default());
        Self(quick_cache::sync::Cache::with_options(options, SizeWeighter, hasher, lifecycle))
    }

    /// `load` returns the value and its size in bytes.
    pub fn get_or_load<T: Any + Send + Sync>(
        &self,
        key: CacheKey,
        load: impl FnOnce() -> Result<(T, usize), StorageError>,
    ) -> Result<Arc<T>, StorageError> {
        if let Some(value) = self.0.get(&key).and_then(|(value, _)| value.downcast().ok()) {
            return Ok(value);
        }
        let (value, size_bytes) = load()?;
        let value = Arc::new(value);
        self.0.insert(key, (value.clone(), size_bytes));
        Ok(value)
    }
}

/// A non-blocking counting semaphore.
pub(crate) struct Quota {
    available: AtomicU64,
}

impl Quota {
    fn new(capacity: u64) -> Arc<Self> {
        Arc::new(Self { available: AtomicU64::new(capacity) })
    }

    pub fn try_acquire(self: &Arc<Self>, amount: u64) -> Option<Permit> {
        let subtract = |available: u64| available.checked_sub(amount);
        self.available.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract).ok()?;
        Some(Permit { quota: self.clone(), amount })
    }
}

/// Returns its amount to the quota when dropped.
pub(crate) struct Permit {
    quota: Arc<Quota>,
    amount: u64,
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.quota.available.fetch_add(self.amount, Ordering::Relaxed);
    }
}
