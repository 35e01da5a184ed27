//! Searches the runs that only the source of a restore holds, in three rounds of concurrent requests:
//! for the roots, for the filters that are not in memory, and for the pages that the filters admit.

use std::{collections::BTreeMap, ops::Range};

use super::{
    BUCKETS_PER_PARTITION, Filter, KeyRecord, KeyRun, PARTITIONS_PER_GROUP, Partition,
    compute_bucket,
};
use crate::{Storage, StorageError, file::BlockHandle, map_concurrently};

/// Leaves a part of the node's quota to other searches.
const MAX_REQUEST_COUNT: usize = 256;
/// A search asks for its share of the quota again after this many requests of each thread.
const REQUESTS_PER_THREAD: usize = 4;

/// By the id of a run's file, and then by hash.
pub(crate) type RemoteRecords = BTreeMap<u64, BTreeMap<u128, KeyRecord>>;

/// Adjacent filters of one run, and the ascending hashes that belong to them.
struct FilterRead<'a> {
    run: &'a KeyRun,
    partitions: &'a [Partition],
    indexes: Range<usize>,
    hashes: &'a [u128],
}

/// A hash, and the only page of a run that can hold it.
type Candidate<'a> = (&'a KeyRun, BlockHandle, u128);

/// `searches` has the ascending hashes to find in each run. The result has an entry for every run. Blocks.
pub(crate) fn search_remote_runs(
    searches: &[(&KeyRun, Vec<u128>)],
) -> Result<RemoteRecords, StorageError> {
    let mut records: RemoteRecords =
        searches.iter().map(|(run, _)| (run.file.id, BTreeMap::new())).collect();
    let searches: Vec<_> = searches.iter().filter(|(_, hashes)| !hashes.is_empty()).collect();
    let Some((first_run, _)) = searches.first() else { return Ok(records) };
    let storage = &first_run.file.get_directory().storage;

    let unopened: Vec<_> = searches.iter().filter(|(run, _)| !run.is_loaded()).collect();
    map_within_quota(storage, &unopened, |(run, _)| run.get_partitions().map(drop))?;

    let (mut candidates, mut unloaded) = (Vec::new(), Vec::new());
    for (run, hashes) in searches {
        for read in FilterRead::list_reads(run, hashes)? {
            match read.is_loaded() {
                true => candidates.extend(read.list_candidates()?),
                false => unloaded.push(read),
            }
        }
    }
    candidates.extend(map_within_quota(storage, &unloaded, FilterRead::list_candidates)?.concat());

    let get_page = |(run, page, _): &Candidate<'_>| (run.file.id, page.offset);
    let pages: Vec<_> =
        candidates.chunk_by(|left, right| get_page(left) == get_page(right)).collect();
    let search_page = |candidates: &&[Candidate<'_>]| {
        let mut reader = candidates[0].0.open_reader();
        let search = |(run, page, hash): &Candidate<'_>| run.search_page(&mut reader, page, *hash);
        candidates.iter().map(search).collect::<Result<Vec<_>, _>>()
    };
    let results = map_within_quota(storage, &pages, search_page)?.concat();
    for ((run, _, hash), record) in candidates.iter().zip(results) {
        records.entry(run.file.id).or_default().extend(record.map(|record| (*hash, record)));
    }
    Ok(records)
}

impl<'a> FilterRead<'a> {
    fn list_reads(run: &'a KeyRun, mut hashes: &'a [u128]) -> Result<Vec<Self>, StorageError> {
        let (partitions, mut reads) = (run.get_partitions()?, Vec::new());
        let get_index = |hash| compute_bucket(hash, partitions.len()) / BUCKETS_PER_PARTITION;
        let is_adjacent = |pair: &[Partition]| pair[0].handle.get_end() == pair[1].handle.offset;
        while let Some(&first_hash) = hashes.first().filter(|_| !partitions.is_empty()) {
            let index = get_index(first_hash);
            let start = index - index % PARTITIONS_PER_GROUP;
            let group = start..partitions.len().min(start + PARTITIONS_PER_GROUP);
            let is_contiguous = partitions[group.clone()].windows(2).all(is_adjacent);
            let indexes = if is_contiguous { group } else { index..index + 1 };
            let count = hashes.partition_point(|hash| get_index(*hash) < indexes.end);
            reads.push(Self { run, partitions, indexes, hashes: &hashes[..count] });
            hashes = &hashes[count..];
        }
        Ok(reads)
    }

    fn is_loaded(&self) -> bool {
        let get_index = |hash| compute_bucket(hash, self.partitions.len()) / BUCKETS_PER_PARTITION;
        self.hashes.iter().all(|hash| self.partitions[get_index(*hash)].filter.get().is_some())
    }

    /// Loads all of the filters with one request, unless those of `hashes` are in memory. Blocks.
    fn list_candidates(&self) -> Result<Vec<Candidate<'a>>, StorageError> {
        let Self { run, partitions, ref indexes, hashes } = *self;
        let mut unretained: BTreeMap<usize, Filter> = BTreeMap::new();
        if !self.is_loaded() {
            metrics::counter!("tailfold_key_filter_reads_total").increment(1);
            let (mut reader, end) =
                (run.open_reader(), partitions[indexes.end - 1].handle.get_end());
            let first = &partitions[indexes.start].handle;
            reader.read_range(first.offset..first.get_end(), end)?;
            for index in indexes.clone().filter(|index| partitions[*index].filter.get().is_none()) {
                let filter = run.load_filter(&mut reader, &partitions[index])?;
                unretained.extend(filter.map(|filter| (index, filter)));
            }
        }
        let find_candidate = |&hash: &u128| {
            let bucket = compute_bucket(hash, partitions.len());
            let index = bucket / BUCKETS_PER_PARTITION;
            let retained = partitions[index].filter.get().map(|(filter, _)| &**filter);
            let filter = retained.or(unretained.get(&index)).expect("the filter was loaded");
            Some((run, filter.find_page(bucket % BUCKETS_PER_PARTITION, hash)?, hash))
        };
        Ok(hashes.iter().filter_map(find_candidate).collect())
    }
}

/// Makes as many requests at once as the node's quota permits, and at least one.
fn map_within_quota<T: Sync, U: Send>(
    storage: &Storage,
    mut items: &[T],
    map: impl Fn(&T) -> Result<U, StorageError> + Sync,
) -> Result<Vec<U>, StorageError> {
    let (quota, mut values) =
        (storage.get_sources().map(|sources| &sources.lookup_request_quota), Vec::new());
    while !items.is_empty() {
        let available_count = quota.map_or(0, |quota| quota.get_available()) as usize;
        let count = items.len().min(available_count.div_ceil(2)).min(MAX_REQUEST_COUNT);
        let permit = quota.and_then(|quota| quota.try_acquire(count as u64, 0));
        let thread_count =
            storage.limit_source_concurrency(if permit.is_some() { count } else { 1 });
        let (head, tail) = items.split_at(items.len().min(thread_count * REQUESTS_PER_THREAD));
        values.extend(map_concurrently(thread_count, head, &map)?);
        items = tail;
    }
    Ok(values)
}

#[cfg(test)]
mod tests {
    use std::{path::Path, sync::Arc};

    use tailfold_protocol::{GroupId, LogIndex, Timestamp, version::FormatVersion};

    use super::*;
    use crate::{
        MemoryArchive, SourceArchive, Sources, StoreConfig,
        file::{Directory, FileVerifier},
        fs::MemoryFileSystem,
        keys::tests::create_key,
    };

    /// The run has 74 partitions, in two groups.
    const KEY_COUNT: u64 = 300_000;

    /// Searches for `numbers` twice, and returns the number of requests of each search.
    fn count_requests(version: FormatVersion, quota_bytes: u64, numbers: &[u64]) -> [usize; 2] {
        let source = Arc::new(MemoryArchive::default());
        let config = StoreConfig { key_filter_size_bytes: quota_bytes, ..StoreConfig::default() };
        let storage = Storage::new(config, Arc::new(MemoryFileSystem::new()))
            .with_sources(Sources::new(Timestamp(0), vec![SourceArchive::new(source.clone())]));
        storage.file_system.create_directory(Path::new("/shard")).unwrap();
        let directory = Directory::new(&storage, Path::new("/shard"), GroupId(0), 1);
        let (keys, indexes) =
            ((0..KEY_COUNT).map(create_key).collect(), (LogIndex(0), LogIndex(0)));
        let mut run = KeyRun::write_keys(&directory, &keys, indexes, version).unwrap();
        let pieces: Vec<_> = FileVerifier::read_pieces(&run.file).map(Result::unwrap).collect();
        source.objects.lock().insert("run".into(), pieces.concat().into());
        run.file.mark_remote("run");
        run.partitions = Arc::default();

        let mut hashes: Vec<_> = numbers.iter().map(|number| create_key(*number).0).collect();
        hashes.sort_unstable();
        let stored_numbers = numbers.iter().copied().filter(|number| *number < KEY_COUNT);
        let expected: BTreeMap<_, _> = stored_numbers.map(create_key).collect();
        [(); 2].map(|()| {
            let records = search_remote_runs(&[(&run, hashes.clone())]).unwrap();
            assert_eq!(records[&run.file.id], expected);
            std::mem::take(&mut *source.read_count.lock())
        })
    }

    #[test]
    fn loads_the_filters_of_a_group_with_one_request_from_version_5() {
        let absent: Vec<_> = (KEY_COUNT..KEY_COUNT + 1000).collect();
        for (version, filter_request_count) in [(FormatVersion::V4, 74), (FormatVersion::V5, 2)] {
            let [first_count, page_count] = count_requests(version, 1 << 30, &absent);
            assert_eq!(first_count - page_count, 1 + filter_request_count);
            assert!(page_count <= 2, "page_count={page_count}");
        }
    }

    #[test]
    fn finds_exactly_the_stored_keys_with_any_filter_quota() {
        let numbers: Vec<_> = (0..2 * KEY_COUNT).step_by(1009).collect();
        for version in [FormatVersion::V4, FormatVersion::V5] {
            for quota_bytes in [0, 200 << 10, 1 << 30] {
                count_requests(version, quota_bytes, &numbers);
            }
        }
    }
}
