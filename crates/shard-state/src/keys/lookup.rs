//! Looks up the idempotency keys of one request: in memory on the lane, and in files in a job.

use std::collections::BTreeMap;

use tailfold_protocol::{AppId, LogIndex, kafka::KafkaCommand};
use tailfold_storage::{GroupStore, KeyFiles, KeyRecord, KeySearch, StorageError};

use super::hash_idempotency_key;
use crate::{command::Command, state::ShardState};

/// The lane consults the filters for this many keys of a request, and leaves the others to the job.
const MAX_FILTERED_KEY_COUNT: usize = 512;
/// The newest record of each key that has one, by the index of its record or query.
pub type FoundKeys = BTreeMap<u32, KeyRecord>;

/// The progress of one request's lookup.
#[derive(Default)]
pub struct KeyLookup {
    pub found: FoundKeys,
    /// `found` covers every key that was inserted up to this index.
    searched_index: LogIndex,
}

/// The part of a lookup that blocks.
pub struct FileSearch {
    files: KeyFiles,
    searches: Vec<(u32, KeySearch)>,
}

impl FileSearch {
    pub fn count_keys(&self) -> usize {
        self.searches.len()
    }

    /// Returns whether it can wait for the source of a restore.
    pub fn has_remote_files(&self) -> bool {
        self.files.has_remote_files()
    }

    /// Reads the files.
    pub fn find_keys(self) -> Result<FoundKeys, StorageError> {
        self.files.find_keys(self.searches).map(FoundKeys::from_iter)
    }
}

impl KeyLookup {
    /// Adds the found records to `command`, whose keys this lookup has covered.
    pub fn complete_command(self, command: Command) -> Command {
        let found_keys = self.found;
        match command {
            command if found_keys.is_empty() => command,
            Command::Append(append) => Command::RetriedAppend { append, found_keys },
            Command::Kafka(KafkaCommand::AppendPart(part)) => {
                Command::RetriedPart { part, found_keys }
            }
            command => unreachable!("{command:?} has no idempotency keys"),
        }
    }

    /// Returns `None` if `found` now covers every applied entry. Otherwise extend `found` with the
    /// result of the search and call this again. `keys` has the application, the workload key and
    /// the idempotency key of each record.
    pub fn search_memory<'a>(
        &mut self,
        state: &ShardState,
        store: &GroupStore,
        keys: impl Iterator<Item = (AppId, &'a str, &'a [u8])>,
    ) -> Option<FileSearch> {
        let (files, mut searches, mut unresolved_count) = (store.get_key_files(), Vec::new(), 0);
        let after_index = std::mem::replace(&mut self.searched_index, files.get_last_index());
        for (index, (app, key, idempotency_key)) in (0..).zip(keys) {
            if !idempotency_key.is_empty()
                && let Some(workload) = state.find_workload(app, key)
                && let Some(not_before) = state.find_earliest_key_use(workload, idempotency_key)
            {
                let hash = hash_idempotency_key(workload, idempotency_key);
                if let Some(record) = store.find_unflushed_key(hash) {
                    self.found.insert(index, record);
                    continue;
                }
                unresolved_count += 1;
                let search = KeySearch { hash, not_before, after_index };
                let has_new_files = after_index < self.searched_index;
                if has_new_files
                    && (unresolved_count > MAX_FILTERED_KEY_COUNT || files.may_contain(search))
                {
                    searches.push((index, search));
                }
            }
        }
        (!searches.is_empty()).then_some(FileSearch { files, searches })
    }
}
