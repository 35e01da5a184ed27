//! Lookups of idempotency keys, divided into the part in memory and the part that reads files.

use std::{collections::BTreeMap, sync::Arc};

use tailfold_protocol::{LogIndex, Timestamp};

use super::GroupStore;
use crate::{
    KeyRecord, StorageError,
    keys::{KeyRun, search_remote_runs},
    manifest::Manifest,
};

/// A search for the newest record of `hash`. It can skip the records that the caller does not need.
#[derive(Clone, Copy, Debug)]
pub struct KeySearch {
    pub hash: u128,
    /// Records that are stamped earlier are not needed.
    pub not_before: Timestamp,
    /// Records that were inserted at or before this index are not needed.
    pub after_index: LogIndex,
}

impl KeySearch {
    fn needs_run(&self, run: &KeyRun) -> bool {
        run.extent.last_time >= self.not_before && run.extent.last_index > self.after_index
    }
}

/// The files with the keys that were inserted up to one log index. Cheap to clone.
#[derive(Clone)]
pub struct KeyFiles(Arc<Manifest>);

impl KeyFiles {
    pub fn get_last_index(&self) -> LogIndex {
        self.0.get_index()
    }

    /// Returns false if memory alone shows that [`Self::find_keys`] finds nothing.
    pub fn may_contain(&self, search: KeySearch) -> bool {
        let runs = self.select_runs(search);
        KeyRun::preload_buckets(runs, search.hash);
        runs.iter().any(|run| run.may_contain(search.hash))
    }

    /// Returns whether a search can wait for the source of a restore.
    pub fn has_remote_files(&self) -> bool {
        self.0.remote_files.is_some() && self.0.key_runs.iter().any(|run| run.file.is_remote())
    }

    /// Returns the tag and the record of each search that finds one. Blocks on the disk.
    ///
    /// Each run is opened once and read in hash order, so that searches share its filters and pages.
    /// All remote runs are searched at once, as soon as one is needed.
    pub fn find_keys<T>(
        &self,
        mut searches: Vec<(T, KeySearch)>,
    ) -> Result<Vec<(T, KeyRecord)>, StorageError> {
        searches.sort_by_key(|(_, search)| search.hash);
        let (mut found, mut remote_records) = (Vec::new(), BTreeMap::new());
        for (index, run) in self.0.key_runs.iter().enumerate().rev() {
            if run.file.is_remote() && !remote_records.contains_key(&run.file.id) {
                let remote_runs =
                    self.0.key_runs[..=index].iter().filter(|run| run.file.is_remote());
                let list_hashes = |run| {
                    let needed = searches.iter().filter(|(_, search)| search.needs_run(run));
                    (run, needed.map(|(_, search)| search.hash).collect())
                };
                remote_records =
                    search_remote_runs(&remote_runs.map(list_hashes).collect::<Vec<_>>())?;
            }
            let (mut run_search, mut unresolved) = (run.start_search(), Vec::new());
            for (tag, search) in searches.into_iter().filter(|(_, search)| search.needs_run(run)) {
                let record = match remote_records.get(&run.file.id) {
                    Some(records) => records.get(&search.hash).copied(),
                    None => run_search.find_key(search.hash)?,
                };
                match record {
                    Some(record) => found.push((tag, record)),
                    None => unresolved.push((tag, search)),
                }
            }
            searches = unresolved;
        }
        Ok(found)
    }

    fn select_runs(&self, search: KeySearch) -> &[KeyRun] {
        let runs = &self.0.key_runs;
        &runs[runs.len() - runs.iter().rev().take_while(|run| search.needs_run(run)).count()..]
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

    /// Passes the hash and the record of each stored key that is stamped after `time` to `visit`. Blocks.
    pub fn visit_keys(
        &self,
        time: Timestamp,
        mut visit: impl FnMut(u128, KeyRecord),
    ) -> Result<(), StorageError> {
        let visit = &mut |hash, record: KeyRecord| {
            if record.timestamp > time {
                visit(hash, record);
            }
        };
        let unflushed = self.list_memtables().flat_map(|memtable| &memtable.keys);
        unflushed.for_each(|(hash, record)| visit(*hash, *record));
        let mut runs = self.manifest.key_runs.iter().filter(|run| run.extent.last_time > time);
        runs.try_for_each(|run| run.visit_keys(visit))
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
        let files = self.get_key_files();
        let found = match self.find_unflushed_key(hash) {
            None if files.may_contain(search) => {
                files.find_keys(vec![((), search)])?.pop().map(|(_, record)| record)
            }
            found => found,
        };
        Ok(found.filter(|record| record.timestamp >= not_before))
    }
}
