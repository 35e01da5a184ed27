//! Plans a query's requests to the archive from the stubs, and holds their results.
//!
//! A scan stops at the first block that only the archive holds. One *round* then requests together
//! the blocks that the rest of the scan is expected to need, also from later segments.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use super::{
    Access, ReadGuard, Scan, Segment, SegmentReader,
    block_runs::{get_run_range, split_runs},
    range_cache::{ObjectRange, request_runs},
    workload_blocks::WorkloadBlocks,
};
use crate::{
    StorageError,
    file::BlockHandle,
    record::{Bound, Stream},
};

/// A round ends with the run that reaches either limit.
const MAX_ROUND_REQUESTS: usize = 512;
const MAX_ROUND_BYTES: u64 = 8 << 20;
/// A batch that has a record ends instead of starting a further round.
const MAX_ROUNDS_PER_BATCH: u32 = 2;

/// The state of one query that may use the archive.
#[derive(Default)]
pub(crate) struct QueryRanges {
    /// The query is cancelled once this has no strong reference.
    guard: Option<Weak<ReadGuard>>,
    /// By the segment's hash and the block's offset.
    blocks: RefCell<BTreeMap<(u128, u64), Arc<ObjectRange>>>,
    round_count: Cell<u32>,
    has_record: Cell<bool>,
    is_partial: Cell<bool>,
}

impl QueryRanges {
    pub fn new(guard: Option<Weak<ReadGuard>>) -> Self {
        Self { guard, ..Self::default() }
    }

    pub fn is_cancelled(&self) -> bool {
        self.guard.as_ref().is_some_and(|guard| guard.strong_count() == 0)
    }

    /// Reports that the result is a batch with a record, which may end at any later one.
    pub fn allow_partial_result(&self) {
        self.has_record.set(true);
    }

    /// Returns whether the batch ended because it needed another round.
    pub fn is_partial(&self) -> bool {
        self.is_partial.get()
    }

    /// Returns `None` if the batch must end instead.
    pub fn start_round<'a>(&'a self) -> Option<Round<'a>> {
        self.is_partial
            .set(self.has_record.get() && self.round_count.get() >= MAX_ROUNDS_PER_BATCH);
        self.round_count.set(self.round_count.get() + 1);
        (!self.is_partial()).then(|| Round { query: self, runs: Vec::new(), size_bytes: 0 })
    }

    /// Returns the range with a block that a round has requested.
    pub(super) fn find_range(
        &self,
        segment: &Segment,
        handle: &BlockHandle,
    ) -> Option<Arc<ObjectRange>> {
        self.blocks.borrow().get(&(segment.get_hash(), handle.offset)).cloned()
    }
}

/// The runs that a query requests together.
pub(crate) struct Round<'a> {
    query: &'a QueryRanges,
    runs: Vec<(&'a Segment, Vec<BlockHandle>)>,
    size_bytes: u64,
}

impl<'a> Round<'a> {
    fn is_full(&self) -> bool {
        self.runs.len() >= MAX_ROUND_REQUESTS || self.size_bytes >= MAX_ROUND_BYTES
    }

    /// Adds the runs with the blocks that `scan` is expected to need from `segment`. Returns whether
    /// the round has room for a later segment, and the scan can reach one.
    ///
    /// A run includes the workload's adjacent blocks, also of other streams. The queries of one replay
    /// then select the same runs, and share their requests.
    pub fn add_scan(&mut self, segment: &'a Segment, scan: Scan) -> Result<bool, StorageError> {
        let mut reader = SegmentReader::new(segment, Access::Query(self.query));
        let blocks = WorkloadBlocks::find(&mut reader, scan)?;
        let (expected, can_continue) = blocks.list_expected_entries();
        let (hash, requested) = (segment.get_hash(), self.query.blocks.borrow());
        let mut needed = reader.list_archived_blocks(expected)?;
        needed.retain(|handle| !requested.contains_key(&(hash, handle.offset)));
        let mut neighbors = Vec::new();
        for stream in Stream::ALL {
            if !needed.is_empty() && (stream == Stream::Outputs) == (scan.stream == Stream::Outputs)
            {
                let scan = Scan { stream, bound: Bound::Key(0), ..scan };
                let blocks = WorkloadBlocks::find(&mut reader, scan)?;
                neighbors.extend(reader.list_archived_blocks(blocks.list_entries())?);
            }
        }
        neighbors.sort_unstable_by_key(|handle| handle.offset);
        let mut runs: Vec<_> = split_runs(&neighbors).map(Some).collect();
        let starts: Vec<_> = runs.iter().flatten().map(|run| run[0].offset).collect();
        for handle in needed {
            let index = starts.partition_point(|start| *start <= handle.offset).saturating_sub(1);
            if !self.is_full()
                && let Some(run) = runs.get_mut(index).and_then(Option::take)
            {
                let range = get_run_range(run);
                self.size_bytes += range.end - range.start;
                self.runs.push((segment, run.to_vec()));
            }
        }
        Ok(can_continue && !self.is_full())
    }

    /// Requests the runs. A failed request fails only a read of its blocks.
    pub fn send_requests(self) -> Result<(), StorageError> {
        let Self { query, runs, .. } = self;
        let request_run = |(segment, run): &(&Segment, Vec<BlockHandle>)| {
            segment.file.get_directory().storage.ranges.request_shared_run(segment, run)
        };
        let started = request_runs(&runs, request_run, || query.is_cancelled())?;
        let mut blocks = query.blocks.borrow_mut();
        let previous_count = blocks.len();
        for ((segment, run), ranges) in runs.iter().zip(started) {
            blocks.extend(run.iter().map(|handle| (segment.get_hash(), handle.offset)).zip(ranges));
        }
        assert!(blocks.len() > previous_count, "a round requests the block that started it");
        Ok(())
    }
}
