//! Idempotency keys in immutable runs sorted by hash.
//!
//! The high bits of a hash select a bucket of about 16 keys. Sixteen buckets form a page, and
//! sixteen pages a partition. A partition's filter holds the low 16 bits of each of its hashes, so
//! an absent key costs a disk read in about one of 4,000 runs searched, and a present key costs
//! one. The filters stay in memory, at 2.4 bytes per key, while the node's quota lasts.
//!
//! From format version 5, the filters of a group of partitions are adjacent and follow the group's
//! pages, so that one request loads them. Earlier, each filter followed its own pages.

mod remote_search;

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    InputOffset, LogIndex, Timestamp,
    codec::{decode_sequence, encode_into, encode_value},
    version::FormatVersion,
};

pub(crate) use self::remote_search::search_remote_runs;
use crate::{
    StorageError,
    file::{BlockHandle, Directory, FileKind, FileReader, FileWriter, StoredFile},
    fs::WriteMode,
    quota::Permit,
};

const KEYS_PER_BUCKET: usize = 16;
const BUCKETS_PER_PAGE: usize = 16;
const PAGES_PER_PARTITION: usize = 16;
const BUCKETS_PER_PARTITION: usize = BUCKETS_PER_PAGE * PAGES_PER_PARTITION;
/// Their filters have about 600 KB, which is within the limit of readahead.
const PARTITIONS_PER_GROUP: usize = 64;
/// Each level leaves the filter quota divided by this number to the levels below it.
const LEVEL_RESERVE_DIVISOR: u64 = 64;

/// The input that an idempotency key was first used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyRecord {
    pub offset: InputOffset,
    pub timestamp: Timestamp,
    #[serde(with = "postcard::fixint::le")]
    pub payload_hash: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct KeyEntry {
    #[serde(with = "postcard::fixint::le")]
    hash: u128,
    record: KeyRecord,
}

#[derive(Serialize, Deserialize)]
struct Filter {
    /// Each is a sequence of [`KeyEntry`].
    pages: [BlockHandle; PAGES_PER_PARTITION],
    /// For each page and bucket, the number of keys up to the bucket's end.
    bucket_ends: [[u32; BUCKETS_PER_PAGE]; PAGES_PER_PARTITION],
    /// Two bytes for each key.
    #[serde(with = "serde_bytes")]
    fingerprints: Vec<u8>,
}

impl Filter {
    #[inline]
    fn list_fingerprints(&self, bucket: usize) -> &[[u8; 2]] {
        let ends = self.bucket_ends.as_flattened();
        let start = bucket.checked_sub(1).map_or(0, |previous| ends[previous]);
        self.fingerprints
            .as_chunks()
            .0
            .get(start as usize..ends[bucket] as usize)
            .unwrap_or_default()
    }

    /// Returns the page that can hold `hash`.
    #[inline]
    fn find_page(&self, bucket: usize, hash: u128) -> Option<BlockHandle> {
        let is_candidate = self.list_fingerprints(bucket).contains(&compute_fingerprint(hash));
        is_candidate.then(|| self.pages[bucket / BUCKETS_PER_PAGE])
    }
}

struct Partition {
    handle: BlockHandle,
    filter: OnceLock<(Box<Filter>, Permit)>,
}

/// The part of the log that a run covers.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct KeyRunExtent {
    pub first_index: LogIndex,
    pub last_index: LogIndex,
    pub first_time: Timestamp,
    pub last_time: Timestamp,
    pub level: u8,
}

/// A run's entry in the manifest.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KeyRun {
    pub file: Arc<StoredFile>,
    /// The handle of each partition's filter.
    root: BlockHandle,
    /// An upper bound, which determines the partition count.
    pub key_count: u64,
    pub extent: KeyRunExtent,
    #[serde(skip)]
    partitions: Arc<OnceLock<Vec<Partition>>>,
}

fn compute_fingerprint(hash: u128) -> [u8; 2] {
    (hash as u16).to_le_bytes()
}

/// Never decreases as `hash` increases.
fn compute_bucket(hash: u128, partition_count: usize) -> usize {
    (((hash >> 64) * (partition_count * BUCKETS_PER_PARTITION) as u128) >> 64) as usize
}

impl KeyRun {
    /// Writes the keys of a memtable, which are in any order.
    pub fn write_keys(
        directory: &Arc<Directory>,
        keys: &hashbrown::HashMap<u128, KeyRecord>,
        (first_index, last_index): (LogIndex, LogIndex),
        version: FormatVersion,
    ) -> Result<Self, StorageError> {
        let mut entries: Vec<_> =
            keys.iter().map(|(&hash, &record)| KeyEntry { hash, record }).collect();
        entries.sort_unstable_by_key(|entry| entry.hash);
        let timestamps = entries.iter().map(|entry| entry.record.timestamp);
        let first_time = timestamps.clone().min().unwrap_or_default();
        let last_time = timestamps.max().unwrap_or_default();
        let extent = KeyRunExtent { first_index, last_index, first_time, last_time, level: 0 };
        let mut entries = entries.into_iter();
        Self::write_run(directory, keys.len() as u64, (extent, version), || Ok(entries.next()))
    }

    /// Merges consecutive runs, oldest first. Keeps the newest record of a hash.
    pub fn merge_runs(runs: &[Self], version: FormatVersion) -> Result<Self, StorageError> {
        let (first, last) = (&runs[0], &runs[runs.len() - 1]);
        let KeyRunExtent { first_index, first_time, level, .. } = first.extent;
        let extent = KeyRunExtent { first_index, first_time, level: level + 1, ..last.extent };
        let key_count = runs.iter().map(|run| run.key_count).sum();
        let mut cursors = runs.iter().map(RunCursor::open).collect::<Result<Vec<_>, _>>()?;
        Self::write_run(first.file.get_directory(), key_count, (extent, version), || {
            let heads = cursors.iter().rev().filter_map(|cursor| cursor.entries.last());
            let Some(&next) = heads.min_by_key(|entry| entry.hash) else { return Ok(None) };
            for cursor in &mut cursors {
                if cursor.entries.pop_if(|entry| entry.hash == next.hash).is_some() {
                    cursor.refill_entries()?;
                }
            }
            Ok(Some(next))
        })
    }

    /// `next_entry` returns at most `key_count` entries in hash order.
    fn write_run(
        directory: &Arc<Directory>,
        key_count: u64,
        (extent, version): (KeyRunExtent, FormatVersion),
        mut next_entry: impl FnMut() -> Result<Option<KeyEntry>, StorageError>,
    ) -> Result<Self, StorageError> {
        let partition_count =
            (key_count as usize).div_ceil(KEYS_PER_BUCKET * BUCKETS_PER_PARTITION);
        let mut partitions = Vec::with_capacity(partition_count);
        let (file, root) = FileWriter::write_file(directory, FileKind::Keys, |writer| {
            let mut pending = next_entry()?;
            let mut page = Vec::new();
            let (mut bucket, mut filters) = (0, Vec::new());
            let group_size = if version >= FormatVersion::V5 { PARTITIONS_PER_GROUP } else { 1 };
            for written_count in 1..=partition_count {
                let mut filter = Filter {
                    pages: Default::default(),
                    bucket_ends: Default::default(),
                    fingerprints: Vec::new(),
                };
                for (handle, bucket_ends) in filter.pages.iter_mut().zip(&mut filter.bucket_ends) {
                    for bucket_end in bucket_ends {
                        while let Some(entry) = pending
                            .filter(|entry| compute_bucket(entry.hash, partition_count) == bucket)
                        {
                            encode_into(&entry, &mut page);
                            filter.fingerprints.extend(compute_fingerprint(entry.hash));
                            pending = next_entry()?;
                        }
                        *bucket_end = filter.fingerprints.len() as u32 / 2;
                        bucket += 1;
                    }
                    *handle = writer.write_uncompressed_block(&page)?;
                    page.clear();
                }
                filters.push(filter);
                if filters.len() == group_size || written_count == partition_count {
                    for filter in filters.drain(..) {
                        let handle = writer.write_uncompressed_block(&encode_value(&filter))?;
                        let partition = Partition { handle, filter: OnceLock::new() };
                        partition.retain_filter(directory, extent.level, filter);
                        partitions.push(partition);
                    }
                }
            }
            assert!(pending.is_none(), "the keys of a run are sorted by hash");
            writer.write_value(
                &partitions.iter().map(|partition| partition.handle).collect::<Vec<_>>(),
            )
        })?;
        Ok(Self { file, root, key_count, extent, partitions: Arc::new(partitions.into()) })
    }

    /// Loads the cache lines that a search needs in each of `runs`. This loop has no branch that
    /// depends on a fingerprint, so the cache misses of the runs overlap.
    pub fn preload_buckets(runs: &[Self], hash: u128) {
        let load_bucket = |run: &Self| {
            let fingerprints = run.find_fingerprints(hash)?;
            Some(fingerprints.first()?[0] ^ fingerprints.last()?[1])
        };
        std::hint::black_box(runs.iter().filter_map(load_bucket).fold(0, u8::wrapping_add));
    }

    /// Returns false if a filter in memory excludes `hash`.
    #[inline]
    pub fn may_contain(&self, hash: u128) -> bool {
        self.find_fingerprints(hash)
            .is_none_or(|bucket| bucket.contains(&compute_fingerprint(hash)))
    }

    /// Returns the bucket of `hash` if its filter is in memory.
    #[inline]
    fn find_fingerprints(&self, hash: u128) -> Option<&[[u8; 2]]> {
        let partitions = self.partitions.get()?;
        let bucket = compute_bucket(hash, partitions.len());
        let (filter, _) = partitions.get(bucket / BUCKETS_PER_PARTITION)?.filter.get()?;
        Some(filter.list_fingerprints(bucket % BUCKETS_PER_PARTITION))
    }

    /// Passes each hash and its record to `visit`. Blocks.
    pub fn visit_keys(&self, visit: &mut impl FnMut(u128, KeyRecord)) -> Result<(), StorageError> {
        let mut cursor = RunCursor::open(self)?;
        while let Some(KeyEntry { hash, record }) = cursor.entries.pop() {
            visit(hash, record);
            cursor.refill_entries()?;
        }
        Ok(())
    }

    pub fn start_search(&self) -> RunSearch<'_> {
        RunSearch { run: self, reader: self.open_reader(), unretained_filter: None }
    }

    /// Returns whether the run was written, searched or loaded since it was opened.
    pub fn is_loaded(&self) -> bool {
        self.partitions.get().is_some()
    }

    /// Loads the filters, so that the lane can exclude keys without a job.
    pub fn load_filters(&self) -> Result<(), StorageError> {
        let mut reader = self.open_reader();
        let mut partitions =
            self.get_partitions()?.iter().filter(|partition| partition.filter.get().is_none());
        partitions.try_for_each(|partition| self.load_filter(&mut reader, partition).map(drop))
    }

    /// Returns the filter if `partition` does not retain it.
    fn load_filter(
        &self,
        reader: &mut FileReader<'_>,
        partition: &Partition,
    ) -> Result<Option<Filter>, StorageError> {
        let filter = reader.read_value(&partition.handle)?;
        Ok(partition.retain_filter(self.file.get_directory(), self.extent.level, filter))
    }

    fn get_partitions(&self) -> Result<&[Partition], StorageError> {
        if let Some(partitions) = self.partitions.get() {
            return Ok(partitions);
        }
        let handles: Vec<BlockHandle> = self.open_reader().read_value(&self.root)?;
        let partitions =
            handles.into_iter().map(|handle| Partition { handle, filter: OnceLock::new() });
        Ok(self.partitions.get_or_init(|| partitions.collect()))
    }

    fn open_reader(&self) -> FileReader<'_> {
        FileReader::new(&self.file, WriteMode::Buffered)
    }

    fn search_page(
        &self,
        reader: &mut FileReader<'_>,
        page: &BlockHandle,
        hash: u128,
    ) -> Result<Option<KeyRecord>, StorageError> {
        // Pages are not compressed.
        let stored = reader.read_range(page.offset..page.get_end(), 0)?;
        page.verify_checksum(stored).map_err(|reason| self.file.report_damage(reason))?;
        let next = decode_sequence::<KeyEntry>(stored)
            .find(|entry| !entry.as_ref().is_ok_and(|entry| entry.hash < hash));
        let next = next.transpose().map_err(|error| self.file.report_damage(error))?;
        Ok(next.filter(|entry| entry.hash == hash).map(|entry| entry.record))
    }

    fn read_page(
        &self,
        reader: &mut FileReader<'_>,
        page: &BlockHandle,
        readahead_end: u64,
    ) -> Result<Vec<KeyEntry>, StorageError> {
        let block = reader.read_block(page, readahead_end)?;
        decode_sequence(&block)
            .collect::<Result<_, _>>()
            .map_err(|error| self.file.report_damage(error))
    }
}

impl Partition {
    /// Keeps `filter` in memory if the quota allows it for a run of `level`, and else returns it.
    ///
    /// A run without its filters costs each lookup one read, whatever its size. Larger runs therefore
    /// leave a part of the quota to smaller ones.
    fn retain_filter(
        &self,
        directory: &Directory,
        level: u8,
        mut filter: Filter,
    ) -> Option<Filter> {
        let storage = &directory.storage;
        let size_bytes = (size_of::<Filter>() + filter.fingerprints.len()) as u64;
        let reserved_bytes =
            storage.config.key_filter_size_bytes / LEVEL_RESERVE_DIVISOR * u64::from(level);
        let Some(permit) = storage.key_filter_quota.try_acquire(size_bytes, reserved_bytes) else {
            return Some(filter);
        };
        filter.fingerprints.shrink_to_fit();
        self.filter.get_or_init(|| (Box::new(filter), permit));
        None
    }
}

/// Searches one run through one open file. Ascending hashes read each filter and page once.
pub(crate) struct RunSearch<'a> {
    run: &'a KeyRun,
    reader: FileReader<'a>,
    /// The last filter for which the quota had no room, after the index of its partition.
    unretained_filter: Option<(usize, Filter)>,
}

impl RunSearch<'_> {
    pub fn find_key(&mut self, hash: u128) -> Result<Option<KeyRecord>, StorageError> {
        let Self { run, reader, unretained_filter } = self;
        let partitions = run.get_partitions()?;
        let bucket = compute_bucket(hash, partitions.len());
        let index = bucket / BUCKETS_PER_PARTITION;
        let Some(partition) = partitions.get(index) else { return Ok(None) };
        if partition.filter.get().is_none()
            && unretained_filter.as_ref().is_none_or(|(other, _)| *other != index)
        {
            metrics::counter!("tailfold_key_filter_reads_total").increment(1);
            *unretained_filter = run.load_filter(reader, partition)?.map(|filter| (index, filter));
        }
        let filter = match partition.filter.get() {
            Some((filter, _)) => filter,
            None => &unretained_filter.as_ref().expect("load_filter returned it").1,
        };
        let Some(page) = filter.find_page(bucket % BUCKETS_PER_PARTITION, hash) else {
            return Ok(None);
        };
        run.search_page(reader, &page, hash)
    }
}

/// Reads a run in hash order.
struct RunCursor<'a> {
    run: &'a KeyRun,
    reader: FileReader<'a>,
    /// Separate, so that a filter does not evict the pages that `reader` has read ahead.
    filter_reader: FileReader<'a>,
    partitions: std::slice::Iter<'a, Partition>,
    /// The unread entries of the current partition, last first. Empty at the end of the run.
    entries: Vec<KeyEntry>,
}

impl<'a> RunCursor<'a> {
    fn open(run: &'a KeyRun) -> Result<Self, StorageError> {
        let [reader, filter_reader] =
            [(); 2].map(|()| FileReader::new(&run.file, WriteMode::Direct));
        let mut cursor = Self {
            run,
            reader,
            filter_reader,
            partitions: run.get_partitions()?.iter(),
            entries: Vec::new(),
        };
        cursor.refill_entries()?;
        Ok(cursor)
    }

    #[inline]
    fn refill_entries(&mut self) -> Result<(), StorageError> {
        while self.entries.is_empty()
            && let Some(partition) = self.partitions.next()
        {
            let pages = match partition.filter.get() {
                Some((filter, _)) => filter.pages,
                None => self.filter_reader.read_value::<Filter>(&partition.handle)?.pages,
            };
            for page in &pages {
                self.entries.extend(self.run.read_page(&mut self.reader, page, u64::MAX)?);
            }
            self.entries.reverse();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use tailfold_protocol::GroupId;

    use super::*;
    use crate::{Storage, StoreConfig, fs::MemoryFileSystem};

    const QUOTA_BYTES: u64 = 256 << 10;
    const KEYS_PER_RUN: u64 = 1000;

    pub(super) fn create_key(number: u64) -> (u128, KeyRecord) {
        let record = KeyRecord {
            offset: InputOffset(number),
            timestamp: Timestamp(1),
            payload_hash: !number,
        };
        (xxhash_rust::xxh3::xxh3_128(&number.to_le_bytes()), record)
    }

    fn sum_filter_bytes(runs: &[KeyRun]) -> u64 {
        let partitions = runs.iter().flat_map(|run| run.get_partitions().unwrap());
        let filters = partitions.filter_map(|partition| partition.filter.get());
        filters
            .map(|(filter, _)| (size_of::<Filter>() + filter.fingerprints.capacity()) as u64)
            .sum()
    }

    #[test]
    fn stays_exact_and_within_the_filter_quota_with_three_times_as_many_keys() {
        const RUN_COUNT: u64 = 341;
        let config = StoreConfig { key_filter_size_bytes: QUOTA_BYTES, ..StoreConfig::default() };
        let storage = Storage::new(config, Arc::new(MemoryFileSystem::new()));
        storage.file_system.create_directory(Path::new("/shard")).unwrap();
        let directory = Directory::new(&storage, Path::new("/shard"), GroupId(0), 1);
        let mut runs = Vec::<KeyRun>::new();
        for end in (1..=RUN_COUNT).map(|run_count| run_count * KEYS_PER_RUN) {
            let keys = (end - KEYS_PER_RUN..end).map(create_key).collect();
            runs.push(
                KeyRun::write_keys(
                    &directory,
                    &keys,
                    (LogIndex(end), LogIndex(end)),
                    FormatVersion::LATEST,
                )
                .unwrap(),
            );
            while let Some(group) = runs.last_chunk::<4>()
                && group[0].extent.level == group[3].extent.level
            {
                let merged = KeyRun::merge_runs(group, FormatVersion::LATEST).unwrap();
                runs.splice(runs.len() - 4.., [merged]);
            }
            for number in (0..2 * end).step_by(end as usize / 100 + 1) {
                let (hash, record) = create_key(number);
                let found = runs.iter().find_map(|run| run.start_search().find_key(hash).unwrap());
                assert_eq!(found, (number < end).then_some(record));
            }
            assert!(sum_filter_bytes(&runs) <= QUOTA_BYTES);
        }
        assert!(sum_filter_bytes(&runs) > QUOTA_BYTES * 9 / 10);

        // The first run alone exceeds the quota, and leaves a part of it to a new run.
        runs.truncate(1);
        runs[0].load_filters().unwrap();
        let keys = (0..5 * KEYS_PER_RUN).map(create_key).collect();
        let run = KeyRun::write_keys(
            &directory,
            &keys,
            (LogIndex(0), LogIndex(0)),
            FormatVersion::LATEST,
        )
        .unwrap();
        let partitions = run.get_partitions().unwrap();
        assert!(partitions.iter().all(|partition| partition.filter.get().is_some()));
    }
}
