//! The table sets of one application that a process has open, and the reads that complete them.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use parking_lot::RwLock;
use tailfold_protocol::{
    Digest,
    table::{TableQuery, TableRecord, TableSet, TableSetId},
};

use crate::{Table, TableError, TableStore};

/// A replay that lacks one set usually needs the following ones next.
const RECORDS_PER_READ: u32 = 32;

/// A set, whose blocks may be partly loaded.
pub struct OpenSet {
    pub set: TableSet,
    tables: BTreeMap<String, Table>,
    /// Since the last [`TableSets::evict_sets`].
    is_used: AtomicBool,
}

impl OpenSet {
    #[inline]
    pub fn find_table(&self, name: &str) -> Option<&Table> {
        self.tables.get(name)
    }

    /// Returns a block that is not loaded.
    pub fn find_missing_block(&self) -> Option<Digest> {
        self.tables.values().find_map(|table| table.list_missing().first().copied())
    }

    /// Returns about the memory that the tables with a missing block take.
    pub fn estimate_missing_bytes(&self) -> u64 {
        let incomplete = self.tables.iter().filter(|(_, table)| !table.list_missing().is_empty());
        incomplete
            .map(|(name, _)| self.set.tables[name].summary.size_bytes)
            .fold(0, u64::saturating_add)
    }

    /// Returns the read of the block `digest`. That of a blob has an empty range.
    pub fn locate_block(&self, digest: Digest) -> TableQuery {
        match self.set.inline_blocks.get(&digest) {
            Some(&from) => TableQuery::Records { from, limit: 1 },
            None => TableQuery::Blob { set_id: self.set.id, digest, range: (0, 0) },
        }
    }
}

/// Holds each block once, for all sets and all shards.
#[derive(Default)]
pub struct TableSets {
    store: TableStore,
    sets: RwLock<BTreeMap<TableSetId, Arc<OpenSet>>>,
}

impl TableSets {
    pub fn get_store(&self) -> &TableStore {
        &self.store
    }

    /// Exempts the set from the next eviction.
    #[inline]
    pub fn find_set(&self, id: TableSetId) -> Option<Arc<OpenSet>> {
        let set = self.sets.read().get(&id)?.clone();
        if !set.is_used.load(Ordering::Relaxed) {
            set.is_used.store(true, Ordering::Relaxed);
        }
        Some(set)
    }

    pub fn open_set(&self, set: &TableSet) -> Arc<OpenSet> {
        self.find_set(set.id).unwrap_or_else(|| {
            let tables = set.tables.iter();
            let tables =
                tables.map(|(name, version)| (name.clone(), self.store.open(version.digest)));
            let opened =
                OpenSet { set: set.clone(), tables: tables.collect(), is_used: true.into() };
            self.sets.write().entry(set.id).or_insert(opened.into()).clone()
        })
    }

    /// Opens the record's set, and gives its blocks to every open set.
    pub fn add_record(&self, record: &TableRecord) -> Result<Arc<OpenSet>, TableError> {
        let opened = self.open_set(&record.set);
        // Every shard sends the same blocks.
        let contents = opened.find_missing_block().map(|_| &record.contents);
        for content in contents.into_iter().flatten() {
            self.store.insert(Digest::from_content(content), content.clone())?;
        }
        Ok(opened)
    }

    /// Verifies and adds a blob of the set `set_id`. It can take milliseconds.
    pub fn add_blob(
        &self,
        set_id: TableSetId,
        digest: Digest,
        content: Bytes,
    ) -> Result<(), TableError> {
        self.store.insert(digest, content)?;
        // A raw table's chunks are concatenated here, and not in its first reader's thread.
        self.find_set(set_id).map(|set| set.find_missing_block());
        Ok(())
    }

    /// Removes the sets that nothing holds and that were not used since the last call, except the
    /// newest. Dropping the result frees the blocks that no other set has.
    pub fn evict_sets(&self) -> Vec<Arc<OpenSet>> {
        let mut sets = self.sets.write();
        let newest_id = sets.keys().next_back().copied().unwrap_or(0);
        let is_unused = |_: &TableSetId, set: &mut Arc<OpenSet>| {
            !set.is_used.swap(Arc::strong_count(set) > 1, Ordering::Relaxed)
                && Arc::strong_count(set) == 1
        };
        sets.extract_if(..newest_id, is_unused).map(|(_, set)| set).collect()
    }
}

/// Resolves the table names of the inputs of one application in one shard.
pub struct TableView {
    pub sets: Arc<TableSets>,
    /// See [`tailfold_protocol::table::InstalledTables::first_set_ids`]. `None` until they are known.
    first_set_ids: RwLock<Option<BTreeMap<String, TableSetId>>>,
}

impl TableView {
    pub fn new(sets: Arc<TableSets>) -> Self {
        Self { sets, first_set_ids: RwLock::default() }
    }

    pub fn set_first_set_ids(&self, ids: Option<BTreeMap<String, TableSetId>>) {
        *self.first_set_ids.write() = ids;
    }

    pub fn has_first_set_ids(&self) -> bool {
        self.first_set_ids.read().is_some()
    }

    /// Returns the set from which an input with the mark `set_id` reads the table `name`, `None` if it has
    /// no such table, or the read that must precede the answer.
    #[inline]
    pub fn resolve_table(
        &self,
        set_id: Option<TableSetId>,
        name: &str,
    ) -> Result<Option<Arc<OpenSet>>, TableQuery> {
        if let Some(set) = set_id.map(|id| self.require_set(id)).transpose()?
            && set.find_table(name).is_some()
        {
            return Ok(Some(set));
        }
        let first_id =
            self.first_set_ids.read().as_ref().ok_or(TableQuery::Installed)?.get(name).copied();
        first_id.filter(|id| Some(*id) > set_id).map(|id| self.require_set(id)).transpose()
    }

    #[inline]
    fn require_set(&self, id: TableSetId) -> Result<Arc<OpenSet>, TableQuery> {
        self.sets.find_set(id).ok_or(TableQuery::Records { from: id, limit: RECORDS_PER_READ })
    }

    /// Returns a read without which [`Self::resolve_table`] can fail for `set_id` and some name.
    pub fn find_set_query(&self, set_id: Option<TableSetId>) -> Option<TableQuery> {
        let first_ids = self.first_set_ids.read();
        let later_ids =
            first_ids.iter().flat_map(BTreeMap::values).filter(|id| Some(**id) > set_id);
        let query = set_id.iter().chain(later_ids).find_map(|id| self.require_set(*id).err());
        query.or(first_ids.is_none().then_some(TableQuery::Installed))
    }

    /// Returns the next read toward the block `digest` of a table, unless that block is loaded.
    pub fn find_block_query(
        &self,
        set_id: Option<TableSetId>,
        name: &str,
        digest: Digest,
    ) -> Option<TableQuery> {
        match self.resolve_table(set_id, name) {
            Ok(set) => {
                Some(set?.locate_block(digest)).filter(|_| self.sets.store.is_missing(digest))
            }
            Err(query) => Some(query),
        }
    }
}
