//! The resources that the group stores of one node share.

use std::{path::Path, sync::Arc, task::Waker};

use tailfold_protocol::{archive::ArchiveConfig, bulk::BulkBudget};

use crate::{
    BLOB_DIRECTORY, BlobStore, StorageError, StoreConfig,
    archive::{Archive, ArchiveIdentity, ArchiveOpener, BackupContents, Sources},
    cache::Cache,
    fs::FileSystem,
    memtable::MemtablePools,
    quota::Quota,
    segment::RangeCache,
};

/// Leaves threads of `JobClass::Archive` free for queries.
const MAX_ARCHIVE_JOB_COUNT: u64 = 2;
/// With an archive, this part of `cache_size_bytes` holds its recently read ranges.
const RANGE_CACHE_DIVISOR: u64 = 4;
/// For the output tables that subscriptions hold. Those beyond it rely on the cache.
const MAX_HELD_TABLE_BYTES: u64 = 128 << 20;

/// Cheap to clone.
#[derive(Clone)]
pub struct Storage {
    pub(crate) config: Arc<StoreConfig>,
    pub(crate) file_system: Arc<dyn FileSystem>,
    pub(crate) archive: Option<Arc<dyn Archive>>,
    /// A second client of `archive`. After a failed read, a client fails concurrent ones at once.
    pub(crate) probe_archive: Option<Arc<dyn Archive>>,
    /// `None` for an archive that was passed in, which no URL can misdirect.
    pub(crate) archive_identity: Option<Arc<ArchiveIdentity>>,
    pub(crate) sources: Option<Arc<Sources>>,
    pub(crate) backup: Option<Arc<dyn BackupContents>>,
    pub(crate) space_reserve: Option<Arc<crate::space_reserve::SpaceReserve>>,
    pub(crate) blobs: Arc<BlobStore>,
    pub(crate) cache: Arc<Cache>,
    pub(crate) ranges: Arc<RangeCache>,
    pub(crate) memtable_pools: Arc<MemtablePools>,
    pub(crate) held_table_quota: Arc<Quota>,
    pub(crate) key_filter_quota: Arc<Quota>,
    pub(crate) archive_job_quota: Arc<Quota>,
    pub(crate) bulk_budget: Arc<BulkBudget>,
    pub(crate) job_clock: Option<Arc<dyn crate::JobClock>>,
}

impl Storage {
    pub fn new(config: StoreConfig, file_system: Arc<dyn FileSystem>) -> Self {
        assert!(config.merge_fan_in >= 2, "merge_fan_in={}", config.merge_fan_in);
        Self {
            blobs: BlobStore::new(file_system.clone(), BLOB_DIRECTORY.as_ref(), Vec::new()).into(),
            file_system,
            archive: None,
            probe_archive: None,
            archive_identity: None,
            sources: None,
            backup: None,
            space_reserve: None,
            cache: Arc::new(Cache::new(config.cache_size_bytes)),
            ranges: Arc::new(RangeCache::new(config.cache_size_bytes / RANGE_CACHE_DIVISOR)),
            memtable_pools: Arc::new(MemtablePools::new(config.seal_size_bytes)),
            held_table_quota: Quota::new(MAX_HELD_TABLE_BYTES),
            key_filter_quota: Quota::new(config.key_filter_size_bytes),
            archive_job_quota: Quota::new(MAX_ARCHIVE_JOB_COUNT),
            bulk_budget: Arc::default(),
            job_clock: None,
            config: Arc::new(config),
        }
    }

    /// Returns the size of the cached blocks and of the key filters in memory.
    pub fn get_cached_bytes(&self) -> u64 {
        self.cache.get_size_bytes()
            + self.ranges.get_size_bytes()
            + (MAX_HELD_TABLE_BYTES - self.held_table_quota.get_available())
            + self.config.key_filter_size_bytes
            - self.key_filter_quota.get_available()
    }

    /// Returns the node's budget for I/O that no live commit waits for.
    pub fn get_bulk_budget(&self) -> &Arc<BulkBudget> {
        &self.bulk_budget
    }

    /// Uses the blobs of `data_directory`. `wakers` learn when one is needed and when it arrives. Blocks.
    pub fn open_blobs(
        self,
        data_directory: &Path,
        wakers: Vec<Waker>,
    ) -> Result<Self, StorageError> {
        let path = data_directory.join(BLOB_DIRECTORY);
        let blobs = BlobStore::new(self.file_system.clone(), &path, wakers);
        blobs.load_names()?;
        Ok(Self { blobs: blobs.into(), ..self })
    }

    pub fn get_blobs(&self) -> &Arc<BlobStore> {
        &self.blobs
    }

    pub fn has_archive(&self) -> bool {
        self.archive.is_some()
    }

    pub fn with_archive(self, archive: Arc<dyn Archive>) -> Self {
        let size_bytes = self.config.cache_size_bytes;
        let cache = Arc::new(Cache::new(size_bytes - size_bytes / RANGE_CACHE_DIVISOR));
        Self { archive: Some(archive), cache, ..self }
    }

    /// Returns the number of requests that the archive has answered for queries.
    pub fn count_archive_reads(&self) -> u64 {
        self.ranges.get_completed_count()
    }

    /// Like [`Self::with_archive`], with the archive at the URL of `archive`. Sends no request.
    /// `cluster_id` becomes part of the object names, so that clusters can share a bucket.
    /// `data_directory` records that the node has seen the archive.
    pub fn open_archive(
        mut self,
        opener: &dyn ArchiveOpener,
        archive: &ArchiveConfig,
        cluster_id: &str,
        data_directory: &Path,
    ) -> Result<Self, StorageError> {
        let config = Arc::make_mut(&mut self.config);
        if let Some(seconds) = archive.after_seconds {
            config.archive_after = std::time::Duration::from_secs(seconds);
        }
        if let Some(seconds) = archive.restore_window_seconds {
            config.restore_window = std::time::Duration::from_secs(seconds);
        }
        let identity = ArchiveIdentity::new(
            &archive.url,
            cluster_id,
            &*self.file_system,
            data_directory.into(),
        );
        self.archive_identity = Some(Arc::new(identity));
        self.probe_archive = Some(opener.open_archive(archive, cluster_id)?);
        Ok(self.with_archive(opener.open_archive(archive, cluster_id)?))
    }

    /// Returns a storage whose requests do not fail because a read of some other object has.
    pub fn clone_for_probe(&self) -> Self {
        Self { archive: self.probe_archive.clone(), ..self.clone() }
    }

    /// Makes the stores keep the objects that `backup` needs.
    pub fn with_backup(self, backup: Arc<dyn BackupContents>) -> Self {
        Self { backup: Some(backup), ..self }
    }

    pub fn get_archive(&self) -> Option<&dyn Archive> {
        self.archive.as_deref()
    }

    pub fn get_config(&self) -> &StoreConfig {
        &self.config
    }
}
