//! Lookups of idempotency keys, divided into the part in memory and the part that reads files.

use std::sync::Arc;

use tailfold_protocol::{LogIndex, Timestamp};

use super::GroupStore;
use crate::{KeyRecord, StorageError, keys::KeyRun, manifest::Manifest};

/// A search for the newest record of `hash`. It can skip the records that the caller does not need.
#[derive(Clone, Copy, Debug)]
pub struct KeySearch {
    pub hash: u128,
    /// Records that are stamped earlier are not needed.
    pub not_before: Timestamp,
    /// Records that were inserted at or before this index are not needed.
    pub after_index: LogIndex,
}

/// The files with the keys that were inserted up to one log index. Cheap to clone.
#[derive(Clone)]
pub struct KeyFiles(Arc<Manifest>);

impl KeyFiles {
    pub fn get_last_index(&self) -> LogIndex {
        self.0.get_index()
    }

    /// Returns false if memory alone shows that [`Self::find_key`] finds nothing.
    pub fn may_contain(&self, search: KeySearch) -> bool {
        let runs = self.select_runs(search);
        KeyRun::preload_buckets(runs, search.hash);
        runs.iter().any(|run| run.may_contain(search.hash))
    }

    /// Blocks on the disk.
    pub fn find_key(&self, search: KeySearch) -> Result<Option<KeyRecord>, StorageError> {
        let runs = self.select_runs(search);
        KeyRun::preload_buckets(runs, search.hash);
        runs.iter().rev().find_map(|run| run.find_key(search.hash).transpose()).transpose()
    }

    fn select_runs(&self, search: KeySearch) -> &[KeyRun] {
        let is_needed = |run: &&KeyRun| {
            run.extent.last_time >= search.not_before && run.extent.last_index > search.after_index
        };
        let runs = &self.0.key_runs;
        &runs[runs.len() - runs.iter().rev().take_while(is_needed).count()..]
    }
}

impl GroupStore {
    /// The bits of `hash` must be uniformly distributed.
    pub fn insert_key(&mut self, hash: u128, record: KeyRecord) {
        self.active.keys.insert(hash, record);
    }

    /// Returns the record of `hash` if it was inserted since the last seal.
    #[inline]
    pub fn find_unsealed_key(&self, hash: u128) -> Option<KeyRecord> {
        self.active.keys.get(&hash).copied()
    }

    /// Returns the newest record of `hash` that is not yet in [`Self::get_key_files`].
    #[inline]
    pub fn find_unflushed_key(&self, hash: u128) -> Option<KeyRecord> {
        self.list_memtables().rev().find_map(|memtable| memtable.keys.get(&hash).copied())
    }

    pub fn get_key_files(&self) -> KeyFiles {
        KeyFiles(self.manifest.clone())
    }

    /// Returns the newest record of `hash` unless it is stamped before `not_before` or the key
    /// expiry. Blocks on the disk.
    pub fn find_key(
        &self,
        hash: u128,
        not_before: Timestamp,
    ) -> Result<Option<KeyRecord>, StorageError> {
        let not_before = not_before.max(self.times.key_expiry);
        let search = KeySearch { hash, not_before, after_index: LogIndex(0) };
        let found = match self.find_unflushed_key(hash) {
            None => self.get_key_files().find_key(search)?,
            found => found,
        };
        Ok(found.filter(|record| record.timestamp >= not_before))
    }
}
