//! Reads ranges of objects concurrently, once for all queries of a node that need them together.
//!
//! # Invariants
//!
//! - A reader holds each range that it waits for or uses, so no eviction affects its progress.
//! - A range that no reader holds when its turn comes is not requested.
//! - A failed range is not shared with later readers. After a failure, no reader waits for another's
//!   request until one has succeeded, because the archive's client then fails all but one at once.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    ops::Range,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use tailfold_transport::ThreadPool;

use super::{
    Access, Segment,
    block_runs::{MAX_RUN_BYTES, get_run_range},
};
use crate::{
    Archive, StorageError,
    archive::SearchOrder,
    file::{BlockHandle, Directory, FileReader},
    fs::WriteMode,
};

/// For all readers of a node. At 30 ms each, this is 8,500 requests per second.
const MAX_CONCURRENT_REQUESTS: usize = 256;
/// Leaves the other half to small queries.
const MAX_REQUESTS_PER_READER: usize = MAX_CONCURRENT_REQUESTS / 2;
const REQUEST_NICE_INCREMENT: i32 = 10;

/// A segment's hash and an offset in it.
type RangeKey = (u128, u64);

/// The result of one request, which can still be in flight.
pub(super) struct ObjectRange {
    key: RangeKey,
    end: u64,
    content: OnceLock<io::Result<Bytes>>,
}

impl ObjectRange {
    /// Waits for the request, and returns whether it succeeded.
    fn wait_for_content(&self) -> bool {
        self.content.wait().is_ok()
    }

    /// Waits for the request, and returns the verified stored bytes of a block in the range.
    pub fn read_block(
        self: &Arc<Self>,
        segment: &Segment,
        access: Access<'_>,
        handle: &BlockHandle,
    ) -> Result<Bytes, StorageError> {
        let storage = &segment.file.get_directory().storage;
        let create_error = |reason: &dyn std::fmt::Display| {
            storage.ranges.remove_range(self.key, &Arc::downgrade(self));
            StorageError::new_unavailable(&segment.get_object_name(), reason)
        };
        let content = match self.content.wait() {
            Ok(content) => content,
            // A peer trimmed the segment long ago, and its base segment replaces this trim.
            Err(error) if error.kind() == io::ErrorKind::NotFound && access.is_bulk() => {
                storage.verify_archive()?;
                return Err(segment.file.report_missing_object(&segment.get_object_name()));
            }
            Err(error) => return Err(create_error(error)),
        };
        let [start, end] = [handle.offset, handle.get_end()].map(|offset| offset - self.key.1);
        if end > content.len() as u64 {
            return Err(create_error(&"the object is truncated"));
        }
        let stored = content.slice(start as usize..end as usize);
        match handle.verify_checksum(&stored) {
            Ok(()) => Ok(stored),
            Err(reason) if segment.is_archived() => Err(create_error(&reason)),
            Err(reason) => Err(segment.file.report_damage(reason)),
        }
    }
}

/// The ranges that are in flight, and the most recent complete ones.
pub(crate) struct RangeCache {
    threads: Arc<ThreadPool>,
    capacity_bytes: u64,
    state: Mutex<CacheState>,
    completed_count: AtomicU64,
}

#[derive(Default)]
struct CacheState {
    ranges: BTreeMap<RangeKey, Weak<ObjectRange>>,
    /// Oldest first.
    retained: VecDeque<Arc<ObjectRange>>,
    retained_bytes: u64,
    has_last_request_failed: bool,
}

impl CacheState {
    /// With `may_wait`, the range can still be in flight.
    fn find_range(
        &self,
        hash: u128,
        handle: &BlockHandle,
        may_wait: bool,
    ) -> Option<Arc<ObjectRange>> {
        let starts = (hash, handle.offset.saturating_sub(MAX_RUN_BYTES))..=(hash, handle.offset);
        let mut ranges = self.ranges.range(starts).rev().filter_map(|(_, range)| range.upgrade());
        let may_wait = may_wait && !self.has_last_request_failed;
        ranges.find(|range| {
            handle.get_end() <= range.end && range.content.get().map_or(may_wait, Result::is_ok)
        })
    }

    fn remove_range(&mut self, key: RangeKey, range: &Weak<ObjectRange>) {
        if self.ranges.get(&key).is_some_and(|indexed| indexed.ptr_eq(range)) {
            self.ranges.remove(&key);
        }
    }
}

impl RangeCache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            threads: ThreadPool::new(
                "object-read",
                MAX_CONCURRENT_REQUESTS,
                REQUEST_NICE_INCREMENT,
            ),
            capacity_bytes,
            state: Mutex::default(),
            completed_count: AtomicU64::default(),
        }
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.state.lock().retained_bytes
    }

    /// Returns the number of shared requests that have succeeded.
    pub fn get_completed_count(&self) -> u64 {
        self.completed_count.load(Ordering::Relaxed)
    }

    pub(super) fn find_complete_range(
        &self,
        segment: &Segment,
        handle: &BlockHandle,
    ) -> Option<Arc<ObjectRange>> {
        self.state.lock().find_range(segment.get_hash(), handle, false)
    }

    /// Returns the range of each block of `run`, and requests those that no known range contains.
    pub(super) fn request_shared_run(
        &self,
        segment: &Segment,
        run: &[BlockHandle],
    ) -> Vec<Arc<ObjectRange>> {
        let mut state = self.state.lock();
        let found: Vec<_> =
            run.iter().map(|handle| state.find_range(segment.get_hash(), handle, true)).collect();
        let is_missing = Option::is_none;
        let Some((first, last)) =
            found.iter().position(is_missing).zip(found.iter().rposition(is_missing))
        else {
            return found.into_iter().flatten().collect();
        };
        let added = create_range(segment, &run[first..=last]);
        state.ranges.insert(added.key, Arc::downgrade(&added));
        drop(state);
        self.submit_request(segment, &added, true);
        found.into_iter().map(|range| range.unwrap_or_else(|| added.clone())).collect()
    }

    /// Requests the blocks of `run` for one pass, which bypasses the cache.
    pub(super) fn request_run(&self, segment: &Segment, run: &[BlockHandle]) -> Arc<ObjectRange> {
        let range = create_range(segment, run);
        self.submit_request(segment, &range, false);
        range
    }

    fn submit_request(&self, segment: &Segment, range: &Arc<ObjectRange>, is_shared: bool) {
        let storage = &segment.file.get_directory().storage;
        let sources = storage.get_sources().into_iter().flat_map(|sources| &sources.archives);
        let mut archives =
            sources.map(|source| source as &dyn Archive).chain(storage.get_archive());
        let has_latency = archives.any(Archive::has_request_latency);
        let (key, weak_range, segment) = (range.key, Arc::downgrade(range), segment.clone());
        let job = move || {
            let cache = &segment.file.get_directory().storage.ranges;
            let Some(range) = weak_range.upgrade() else {
                return cache.remove_range(key, &weak_range);
            };
            let content = read_object_range(&segment, key.1..range.end);
            cache.state.lock().has_last_request_failed = content.is_err();
            match content {
                Ok(_) if is_shared => cache.retain_range(range.clone()),
                _ => cache.remove_range(key, &weak_range),
            }
            range.content.get_or_init(|| content);
        };
        if has_latency { self.threads.submit_job(Box::new(job), None) } else { job() }
    }

    fn retain_range(&self, range: Arc<ObjectRange>) {
        self.completed_count.fetch_add(1, Ordering::Relaxed);
        let mut state = self.state.lock();
        state.retained_bytes += range.end - range.key.1;
        state.retained.push_back(range);
        while state.retained_bytes > self.capacity_bytes
            && let Some(oldest) = state.retained.pop_front()
        {
            state.retained_bytes -= oldest.end - oldest.key.1;
            state.remove_range(oldest.key, &Arc::downgrade(&oldest));
        }
    }

    fn remove_range(&self, key: RangeKey, range: &Weak<ObjectRange>) {
        self.state.lock().remove_range(key, range);
    }
}

/// Starts `request` for each of `runs`, with a bounded number in flight. Stops early after a failed
/// request, and once `is_cancelled`. Returns the ranges of the started runs.
pub(super) fn request_runs<T>(
    runs: impl IntoIterator<Item = T>,
    mut request: impl FnMut(T) -> Vec<Arc<ObjectRange>>,
    is_cancelled: impl Fn() -> bool,
) -> Result<Vec<Vec<Arc<ObjectRange>>>, StorageError> {
    let mut started = Vec::<Vec<Arc<ObjectRange>>>::new();
    for run in runs {
        let oldest =
            started.len().checked_sub(MAX_REQUESTS_PER_READER).map(|index| &started[index]);
        if !oldest.into_iter().flatten().all(|range| range.wait_for_content()) {
            break;
        } else if is_cancelled() {
            return Err(StorageError::Cancelled);
        }
        started.push(request(run));
    }
    Ok(started)
}

fn create_range(segment: &Segment, run: &[BlockHandle]) -> Arc<ObjectRange> {
    let Range { start, end } = get_run_range(run);
    Arc::new(ObjectRange { key: (segment.get_hash(), start), end, content: OnceLock::new() })
}

/// Reads from the archived object, or else from the segment's file, which a restore can leave remote.
fn read_object_range(segment: &Segment, range: Range<u64>) -> io::Result<Bytes> {
    let Directory { storage, group, .. } = &**segment.file.get_directory();
    let name = segment.get_object_name();
    match &storage.archive {
        _ if !segment.is_archived() => (FileReader::new(&segment.file, WriteMode::Buffered))
            .read_range(range, 0)
            .map(Bytes::copy_from_slice)
            .map_err(io::Error::other),
        None => Err(io::Error::other("this node's configuration has no archive")),
        Some(_) if segment.is_inherited() => {
            storage.read_inherited_range(*group, &name, range, SearchOrder::OwnArchiveFirst)
        }
        Some(archive) => archive.read_range(&name, range),
    }
}
