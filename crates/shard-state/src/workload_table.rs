//! A shard's workloads by index and by key, and the set of those that changed since a checkpoint.
//!
//! Only a repair takes time in proportion to the table: workloads are in pages that never move, and
//! the index by key is divided into parts that grow separately.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
    ops::Index,
};

use arrayvec::ArrayVec;
use hashbrown::HashTable;
use tailfold_protocol::{
    AppId, WorkloadIndex,
    codec::{DecodeError, decode_prefix},
    legal_hold::KeyHash,
    prefetch::prefetch_value,
    records::AppendRecord,
};

use crate::{
    control::IncidentIndex,
    effects::EffectRows,
    size_table::SizeTable,
    workload::{SnapshotState, Workload},
};

const WORKLOADS_PER_PAGE: usize = 512;
/// The index by key, the store's tails, and their copies during a merge.
const EXTERNAL_BYTES: usize = 176;
const ROW_BYTES: usize = size_of::<Workload>() + size_of::<SnapshotState>() + EXTERNAL_BYTES;
const KEY_INDEX_PART_COUNT: usize = 256;
/// A smaller index has one part, which occupies a third of the cache lines.
const MIN_DIVIDED_INDEX_LEN: usize = 8192;
/// Workloads are looked up in groups of this size, so that their cache misses overlap.
pub(crate) const LOOKUP_GROUP_SIZE: usize = 16;

/// Consecutive records of a batch, each with the index of its workload if that exists and is not erased.
pub(crate) type RecordGroup<'a> =
    ArrayVec<(AppendRecord<'a>, Option<WorkloadIndex>), LOOKUP_GROUP_SIZE>;

#[derive(Debug, Default)]
struct Page {
    workloads: Vec<Workload>,
    changed_bits: [u64; WORKLOADS_PER_PAGE / 64],
}

/// Holds its hash, so that a part of the index grows without reading its workloads.
#[derive(Clone, Copy, Debug)]
struct KeyEntry {
    hash: u32,
    index: WorkloadIndex,
}

/// Indexes are dense from 0, and no workload is ever removed.
#[derive(Debug)]
pub struct WorkloadTable {
    pages: Vec<Page>,
    len: usize,
    key_index: Vec<HashTable<KeyEntry>>,
    /// Random for each process. The index is never iterated, so the seed has no visible effect.
    key_hasher: foldhash::quality::RandomState,
    application_counts: BTreeMap<AppId, u64>,
    /// The same for each installed application, by application id.
    workload_counts: Vec<u64>,
    sizes: SizeTable<AppId>,
    /// The deleted workloads that still have their keys.
    pub deleted_indexes: BTreeSet<WorkloadIndex>,
    /// The erased workloads, which `key_index` lacks.
    tombstones: BTreeMap<KeyHash, WorkloadIndex>,
    pub incidents: IncidentIndex,
    /// The workloads' timers and messages, which a checkpoint stores with them.
    pub effect_rows: EffectRows,
    changed: Vec<WorkloadIndex>,
    /// Why a stored workload did not decode. The table lacks that workload and all later ones.
    pub(crate) load_error: Option<DecodeError>,
}

impl Default for WorkloadTable {
    fn default() -> Self {
        let (pages, len, key_hasher, workload_counts, changed) = Default::default();
        let key_index = vec![HashTable::new()];
        Self {
            deleted_indexes: BTreeSet::new(),
            tombstones: BTreeMap::new(),
            incidents: IncidentIndex::default(),
            effect_rows: EffectRows::default(),
            pages,
            len,
            key_index,
            key_hasher,
            application_counts: BTreeMap::new(),
            workload_counts,
            sizes: SizeTable::default(),
            changed,
            load_error: None,
        }
    }
}

/// `HashTable` uses the lowest and the highest bits of a hash.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

/// Returns the index of the page and the index within it.
fn split_index(index: WorkloadIndex) -> (usize, usize) {
    (index.0 as usize / WORKLOADS_PER_PAGE, index.0 as usize % WORKLOADS_PER_PAGE)
}

impl WorkloadTable {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Returns the memory that each application's workloads take in this table and in the store.
    pub fn list_sizes(&self) -> impl Iterator<Item = (AppId, usize)> {
        self.sizes.list_sizes()
    }

    /// Returns the sum of [`Self::list_sizes`].
    pub fn get_size_bytes(&self) -> usize {
        self.sizes.get_total_bytes()
    }

    pub fn get_largest_application_count(&self) -> u64 {
        self.application_counts.values().copied().max().unwrap_or(0)
    }

    pub fn count_workloads(&self, app: AppId) -> u64 {
        self.application_counts.get(&app).copied().unwrap_or(0)
    }

    /// Returns the number of workloads of each installed application, by application id.
    pub fn get_workload_counts(&self) -> &[u64] {
        &self.workload_counts
    }

    pub(crate) fn include_applications(&mut self, app_count: usize) {
        for id in self.workload_counts.len()..app_count {
            self.workload_counts.push(self.count_workloads(AppId(id as u32)));
        }
    }

    #[inline]
    pub fn get(&self, index: WorkloadIndex) -> Option<&Workload> {
        let (page_index, slot) = split_index(index);
        self.pages.get(page_index)?.workloads.get(slot)
    }

    pub(crate) fn get_workload_and_effect_rows(
        &mut self,
        index: WorkloadIndex,
    ) -> (&Workload, &mut EffectRows) {
        let (page_index, slot) = split_index(index);
        (&self.pages[page_index].workloads[slot], &mut self.effect_rows)
    }

    /// Marks the workload as changed, so that the next checkpoint stores it. The caller must not
    /// change `app` or `key`.
    #[inline]
    pub fn get_mut(&mut self, index: WorkloadIndex) -> Option<&mut Workload> {
        let (page_index, slot) = split_index(index);
        let page = self.pages.get_mut(page_index)?;
        let workload = page.workloads.get_mut(slot)?;
        let (bits, mask) = (&mut page.changed_bits[slot / 64], 1 << (slot % 64));
        if *bits & mask == 0 {
            *bits |= mask;
            self.changed.push(index);
        }
        Some(workload)
    }

    /// Also finds an erased workload.
    #[inline]
    pub fn find_index(&self, app: AppId, key: &str) -> Option<WorkloadIndex> {
        self.find_unerased_index(app, key).or_else(|| {
            self.tombstones.first_key_value()?;
            self.tombstones.get(&KeyHash::from_key(app, key)).copied()
        })
    }

    #[inline]
    fn find_unerased_index(&self, app: AppId, key: &str) -> Option<WorkloadIndex> {
        self.find_by_hash(self.hash_key(app, key), |index| self[index].has_key(app, key))
    }

    /// Visits each record of a batch encoding, with the index of its workload if that exists.
    #[inline]
    pub fn visit_records(
        &self,
        mut records: &[u8],
        mut visit: impl FnMut(&AppendRecord<'_>, Option<WorkloadIndex>),
    ) -> Result<(), DecodeError> {
        let mut group = RecordGroup::new();
        while !records.is_empty() {
            self.look_up_group(&mut records, &mut group, |_| ())?;
            group.iter().for_each(|(record, index)| visit(record, *index));
        }
        Ok(())
    }

    /// Replaces `group` with the records at the start of the batch encoding `records`, which it
    /// advances. `prefetch` can start loading the caller's own data of each workload.
    #[inline]
    pub(crate) fn look_up_group<'a>(
        &self,
        records: &mut &'a [u8],
        group: &mut RecordGroup<'a>,
        prefetch: impl Fn(WorkloadIndex),
    ) -> Result<(), DecodeError> {
        group.clear();
        let mut hashes = [0; LOOKUP_GROUP_SIZE];
        while !records.is_empty() && !group.is_full() {
            let record: AppendRecord<'_> = decode_prefix(records)?;
            hashes[group.len()] = self.hash_key(record.app, record.key);
            group.push((record, None));
        }
        // Each loop is short, so that the processor overlaps the misses of its iterations.
        for ((_, index), hash) in group.iter_mut().zip(hashes) {
            *index = self.find_by_hash(hash, |_| true);
        }
        let indexes = group.iter().filter_map(|(_, index)| *index);
        indexes.clone().for_each(|index| self.prefetch_workload(index));
        indexes.for_each(prefetch);
        for (AppendRecord { app, key, .. }, index) in group {
            if index.is_some_and(|index| !self[index].has_key(*app, key)) {
                *index = self.find_unerased_index(*app, key);
            }
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn prefetch_workload(&self, index: WorkloadIndex) {
        self.get(index).into_iter().for_each(prefetch_value);
    }

    /// Adds a workload whose key is not in the table, and marks it as changed.
    pub fn push(&mut self, workload: Workload) -> WorkloadIndex {
        let index = self.push_stored(workload);
        self.get_mut(index);
        index
    }

    /// Adds a workload that the latest checkpoint holds.
    pub(crate) fn push_stored(&mut self, workload: Workload) -> WorkloadIndex {
        let index = WorkloadIndex(self.len.try_into().expect("the quota bounds the table"));
        if self.len == MIN_DIVIDED_INDEX_LEN {
            let parts = vec![HashTable::new(); KEY_INDEX_PART_COUNT];
            let entries = std::mem::replace(&mut self.key_index, parts).into_iter().flatten();
            entries.for_each(|entry| self.insert_key(entry));
        }
        if !workload.is_table_log() {
            *self.application_counts.entry(workload.app).or_default() += 1;
            if let Some(count) = self.workload_counts.get_mut(workload.app.0 as usize) {
                *count += 1;
            }
            self.sizes.add_bytes(workload.app, ROW_BYTES + workload.key.len());
        }
        self.incidents.insert_workload(index, &workload);
        if let Some(timers) = &workload.timers {
            let table = &mut self.effect_rows.timers;
            table.replace_summary((workload.app, index), &Default::default(), &timers.summary);
        }
        let (page_index, _) = split_index(index);
        if page_index == self.pages.len() {
            let capacity = if page_index == 0 { 0 } else { WORKLOADS_PER_PAGE };
            self.pages.push(Page { workloads: Vec::with_capacity(capacity), ..Page::default() });
        }
        self.pages[page_index].workloads.push(workload);
        self.len += 1;
        self.index_key(index);
        index
    }

    /// Gives a deleted workload another key. `edit` marks it as erased, or undoes that.
    pub(crate) fn replace_key(
        &mut self,
        index: WorkloadIndex,
        key: &str,
        edit: impl FnOnce(&mut Workload),
    ) {
        let previous = &self[index];
        let (app, previous_bytes) = (previous.app, previous.key.len());
        let (hash, key_hash) = (self.hash_key(app, &previous.key), previous.compute_key_hash());
        let part_index = self.select_part(hash);
        let entry =
            self.key_index[part_index].find_entry(widen_hash(hash), |entry| entry.index == index);
        if let Ok(entry) = entry {
            entry.remove();
        }
        self.tombstones.remove(&key_hash);
        self.deleted_indexes.remove(&index);
        self.sizes.add_bytes(app, key.len());
        self.sizes.subtract_bytes(app, previous_bytes);
        let workload = self.get_mut(index).expect("it was found above");
        workload.key = key.into();
        edit(workload);
        self.index_key(index);
    }

    fn index_key(&mut self, index: WorkloadIndex) {
        let workload = &self[index];
        if workload.is_erased() {
            self.tombstones.insert(workload.compute_key_hash(), index);
        } else if !workload.is_table_log() {
            let hash = self.hash_key(workload.app, &workload.key);
            self.deleted_indexes.extend(workload.get_deletion().map(|_| index));
            self.insert_key(KeyEntry { hash, index });
        }
    }

    /// Returns the workloads from `start` in index order. On a lane, take a bounded number.
    pub fn iter_from(
        &self,
        start: WorkloadIndex,
    ) -> impl ExactSizeIterator<Item = (WorkloadIndex, &Workload)> {
        (start.0..self.len as u32).map(WorkloadIndex).map(|index| (index, &self[index]))
    }

    pub(crate) fn mark_all_changed(&mut self) {
        for index in 0..self.len as u32 {
            self.get_mut(WorkloadIndex(index));
        }
    }

    /// Visits each workload that has changed since the last call.
    pub fn drain_changes(&mut self, mut visit: impl FnMut(WorkloadIndex, &Workload)) {
        for index in std::mem::take(&mut self.changed) {
            let (page_index, slot) = split_index(index);
            let page = &mut self.pages[page_index];
            page.changed_bits[slot / 64] = 0;
            visit(index, &page.workloads[slot]);
        }
    }

    #[inline]
    fn hash_key(&self, app: AppId, key: &str) -> u32 {
        self.key_hasher.hash_one((app, key)) as u32
    }

    /// Uses bits that `HashTable` does not use in a part of up to 131,072 buckets.
    #[inline]
    fn select_part(&self, hash: u32) -> usize {
        (hash >> 17) as usize & (self.key_index.len() - 1)
    }

    #[inline]
    fn find_by_hash(
        &self,
        hash: u32,
        has_key: impl Fn(WorkloadIndex) -> bool,
    ) -> Option<WorkloadIndex> {
        let part = &self.key_index[self.select_part(hash)];
        part.find(widen_hash(hash), |entry| entry.hash == hash && has_key(entry.index))
            .map(|entry| entry.index)
    }

    fn insert_key(&mut self, entry: KeyEntry) {
        let get_hash = |entry: &KeyEntry| widen_hash(entry.hash);
        let part_index = self.select_part(entry.hash);
        self.key_index[part_index].insert_unique(get_hash(&entry), entry, get_hash);
    }
}

impl Index<WorkloadIndex> for WorkloadTable {
    type Output = Workload;

    #[inline]
    fn index(&self, index: WorkloadIndex) -> &Workload {
        self.get(index).expect("the workload index is below the table's length")
    }
}

impl FromIterator<Workload> for WorkloadTable {
    fn from_iter<T: IntoIterator<Item = Workload>>(workloads: T) -> Self {
        let mut table = Self::default();
        for workload in workloads {
            table.push(workload);
        }
        table
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::{InputOffset, records::AppendBatch};

    use super::*;
    use crate::tests::create_workload;

    fn drain_indexes(table: &mut WorkloadTable) -> Vec<u32> {
        let mut indexes = Vec::new();
        table.drain_changes(|index, _| indexes.push(index.0));
        indexes
    }

    #[test]
    fn tells_keys_with_equal_hashes_apart_in_a_divided_index() {
        let mut table: WorkloadTable = (0..=MIN_DIVIDED_INDEX_LEN)
            .map(|number| create_workload(AppId(1), &number.to_string()))
            .collect();
        let (app, mut keys_by_hash) = (AppId(0), hashbrown::HashMap::new());
        let find_collision =
            |key: String| Some([keys_by_hash.insert(table.hash_key(app, &key), key.clone())?, key]);
        let keys = (0u32..).map(|number| number.to_string()).find_map(find_collision).unwrap();
        let mut batch = AppendBatch::default();
        for (app, key) in [(AppId(1), "7"), (app, &keys[0]), (app, &keys[1])] {
            batch.push(&AppendRecord { app, key, idempotency_key: b"", data: b"" });
        }
        let mut expected = [Some(WorkloadIndex(7)), None, None];
        for (key_index, key) in keys.iter().enumerate() {
            expected[key_index + 1] = Some(table.push(create_workload(app, key)));
            let mut group = RecordGroup::new();
            table.look_up_group(&mut batch.0.as_slice(), &mut group, |_| ()).unwrap();
            assert!(group.iter().map(|(_, index)| *index).eq(expected), "{group:?}");
        }
    }

    #[test]
    fn finds_each_key_and_reports_each_change_once() {
        let create = |number: u32| create_workload(AppId(number % 2), &(number / 2).to_string());
        let mut table: WorkloadTable = (0..5000).map(create).collect();
        for number in 0..5002 {
            let found = table.find_index(AppId(number % 2), &(number / 2).to_string());
            assert_eq!(found, (number < 5000).then_some(WorkloadIndex(number)));
        }
        assert_eq!([0, 1, 2].map(|app| table.count_workloads(AppId(app))), [2500, 2500, 0]);
        assert!(drain_indexes(&mut table).into_iter().eq(0..5000));
        for _ in 0..2 {
            for index in [4999, 7, 8, 7] {
                table.get_mut(WorkloadIndex(index)).unwrap().input_tail = InputOffset(1);
            }
            assert!(table.get_mut(WorkloadIndex(5000)).is_none());
            assert_eq!(drain_indexes(&mut table), [4999, 7, 8]);
        }
    }
}
