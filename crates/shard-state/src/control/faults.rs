//! Where one workload's open faults are, and which inputs are copies of closed ones.
//!
//! The output log has each fault's reason. The ledger only narrows the search, so its size is
//! bounded however many inputs fault.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{InputOffset, Timestamp, fault::FaultRange, origin::InputOrigin};

/// Beyond this number, the two ranges that are closest to each other merge.
const MAX_RANGE_COUNT: usize = 64;

/// `count` consecutive inputs from `offset`, which copy as many from `original_offset`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct CopyRun {
    offset: InputOffset,
    original_offset: InputOffset,
    count: u64,
    saved_at: Timestamp,
}

impl CopyRun {
    fn list_origins(&self, skipped_count: u64) -> impl Iterator<Item = (InputOffset, InputOrigin)> {
        (skipped_count..self.count).map(|index| {
            (
                self.offset + index,
                InputOrigin::Redrive { original_offset: self.original_offset + index },
            )
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FaultLedger {
    /// Every fault below this offset and outside `untracked` is redriven or dismissed. Never decreases.
    closed_offset: InputOffset,
    /// The inputs before the first recorded fault whose faults are open. Only format version 1 can
    /// have committed those, and only a scan of the history finds and closes them.
    untracked: Option<Range<InputOffset>>,
    /// Disjoint, ascending, and at or above `closed_offset`.
    open_ranges: Vec<FaultRange>,
    /// Ascending in `offset`.
    copies: Vec<CopyRun>,
}

impl FaultLedger {
    pub(super) const fn new() -> Self {
        Self {
            closed_offset: InputOffset(0),
            untracked: None,
            open_ranges: Vec::new(),
            copies: Vec::new(),
        }
    }

    pub fn get_closed_offset(&self) -> InputOffset {
        self.closed_offset
    }

    pub fn get_untracked_range(&self) -> Range<InputOffset> {
        self.untracked.clone().unwrap_or(self.closed_offset..self.closed_offset)
    }

    pub(super) fn is_open(&self, offset: InputOffset) -> bool {
        offset >= self.closed_offset || self.get_untracked_range().contains(&offset)
    }

    /// Returns whether a rejection at `offset` that the ledger has not counted is open. Only a scan of
    /// the history finds one, so only that or a copy closes it.
    pub(super) fn is_uncounted_open(&self, offset: InputOffset) -> bool {
        offset >= self.get_untracked_range().start && !self.has_copy(offset)
    }

    pub(super) fn has_copy(&self, offset: InputOffset) -> bool {
        self.find_last_copy(offset) != offset
    }

    pub fn list_open(&self) -> &[FaultRange] {
        &self.open_ranges
    }

    /// Returns the origins of the inputs from `from` that have one.
    pub fn list_origins(
        &self,
        from: InputOffset,
    ) -> impl Iterator<Item = (InputOffset, InputOrigin)> {
        let runs = self.list_runs(from).iter();
        runs.flat_map(move |run| run.list_origins(from.0.saturating_sub(run.offset.0)))
    }

    /// Returns the runs that have a copy at or after `from`.
    #[inline]
    fn list_runs(&self, from: InputOffset) -> &[CopyRun] {
        &self.copies[self.copies.partition_point(|run| run.offset + run.count <= from)..]
    }

    pub(super) fn is_copy(&self, offset: InputOffset) -> bool {
        self.list_origins(offset).next().is_some_and(|(copy, _)| copy == offset)
    }

    /// Returns the input that has the outcome of the one at `offset`: the last of its chain of
    /// copies, or itself if it was not redriven.
    #[inline]
    pub fn find_last_copy(&self, offset: InputOffset) -> InputOffset {
        let mut last_copy = offset;
        for run in self.list_runs(offset) {
            // A run can contain the copies of its own earlier copies.
            while (run.original_offset..run.original_offset + run.count).contains(&last_copy) {
                last_copy = run.offset + (last_copy.0 - run.original_offset.0);
            }
        }
        last_copy
    }

    /// Returns the copies of the inputs at `originals`, which ascend.
    pub(super) fn list_copies(&self, originals: &[InputOffset]) -> Vec<(InputOffset, InputOrigin)> {
        let mut copies = Vec::new();
        for run in &self.copies {
            let count_below = |end| originals.partition_point(|original| *original < end);
            let range =
                count_below(run.original_offset)..count_below(run.original_offset + run.count);
            for original in &originals[range] {
                copies.extend(run.list_origins(original.0 - run.original_offset.0).next());
            }
        }
        copies
    }

    pub(super) fn record_fault(&mut self, offset: InputOffset) {
        if self.untracked.is_none() {
            self.untracked = Some(std::mem::replace(&mut self.closed_offset, offset)..offset);
        }
        let ranges = &mut self.open_ranges;
        if let Some(last) = ranges.last_mut().filter(|last| last.end >= offset) {
            (last.end, last.fault_count) = (offset + 1, last.fault_count + 1);
            return;
        }
        ranges.push(FaultRange { start: offset, end: offset + 1, fault_count: 1 });
        if ranges.len() > MAX_RANGE_COUNT {
            let measure_gap = |index: &usize| ranges[*index].start.0 - ranges[index - 1].end.0;
            let index =
                (1..ranges.len()).min_by_key(measure_gap).expect("there are several ranges");
            let removed = ranges.remove(index);
            let merged = &mut ranges[index - 1];
            (merged.end, merged.fault_count) =
                (removed.end, merged.fault_count + removed.fault_count);
        }
    }

    /// Records that the input at `offset` copies the one at `original_offset`, which is not closed.
    /// Returns the number of open faults that this closes.
    pub(super) fn record_copy(
        &mut self,
        offset: InputOffset,
        original_offset: InputOffset,
        saved_at: Timestamp,
    ) -> u64 {
        assert!(
            self.is_open(original_offset) || !self.has_copy(original_offset),
            "input {original_offset} is closed"
        );
        let continues_run = |run: &&mut CopyRun| {
            (run.offset + run.count, run.original_offset + run.count) == (offset, original_offset)
        };
        match self.copies.last_mut().filter(continues_run) {
            Some(run) => (run.count, run.saved_at) = (run.count + 1, saved_at),
            None => self.copies.push(CopyRun { offset, original_offset, count: 1, saved_at }),
        }
        self.record_redrive(original_offset, 1) + self.close_faults(original_offset + 1)
    }

    /// Closes the faults before `original_offset`, and `fault_count` of those at it. Returns the
    /// number of open faults that this closes.
    pub(super) fn record_redrive(&mut self, original_offset: InputOffset, fault_count: u64) -> u64 {
        let mut closed_count = self.close_faults(original_offset);
        let contains_original = |range: &&mut FaultRange| range.start == original_offset;
        if let Some(range) = self.open_ranges.first_mut().filter(contains_original) {
            // A redrive can copy a rejection that is not counted, and a range ends with a fault.
            let later_count = u64::from(original_offset + 1 < range.end);
            let fault_count = fault_count.min(range.fault_count.saturating_sub(later_count));
            range.fault_count -= fault_count;
            closed_count += fault_count;
        }
        closed_count
    }

    pub(super) fn close_untracked_faults(&mut self, end: InputOffset) {
        if let Some(range) = &mut self.untracked {
            range.start = range.start.max(end);
        }
    }

    /// Closes the tracked faults below `end`. Returns the fault count of the ranges that this empties.
    pub(super) fn close_faults(&mut self, end: InputOffset) -> u64 {
        self.closed_offset = self.closed_offset.max(end);
        let is_empty = |range: &&FaultRange| range.end <= end || range.fault_count == 0;
        let empty_count = self.open_ranges.iter().take_while(is_empty).count();
        let closed_count =
            self.open_ranges.drain(..empty_count).map(|range| range.fault_count).sum();
        if let Some(first) = self.open_ranges.first_mut() {
            first.start = first.start.max(end);
        }
        closed_count
    }

    /// Keeps the runs that have a copy at or after `kept_offset`.
    pub(super) fn expire_copies(&mut self, horizon_start: Timestamp, kept_offset: InputOffset) {
        let is_expired =
            |run: &CopyRun| run.saved_at < horizon_start && run.offset + run.count <= kept_offset;
        self.copies.drain(..self.copies.partition_point(is_expired));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_of_uncounted_rejections_leave_the_last_fault_of_a_range_open() {
        let range = FaultRange { start: InputOffset(0), end: InputOffset(9), fault_count: 2 };
        let mut ledger = FaultLedger { open_ranges: vec![range], ..FaultLedger::new() };
        let closed_counts = [0, 3, 4, 8].map(|original| {
            ledger.record_copy(InputOffset(10 + original), InputOffset(original), Timestamp(0))
        });
        assert_eq!((closed_counts, ledger.list_open()), ([1, 0, 0, 1], &[][..]));
    }

    #[test]
    fn follows_a_chain_of_copies() {
        let mut ledger = FaultLedger::new();
        // The copies 5 and 6 extend the run of 3 and 4, whose originals are in that run.
        for (original, copy) in [(1, 3), (2, 4), (3, 5), (4, 6), (6, 9)] {
            ledger.record_fault(InputOffset(original));
            ledger.record_copy(InputOffset(copy), InputOffset(original), Timestamp(0));
        }
        let offsets = || (0..10).map(InputOffset);
        let last_copies: Vec<_> = offsets().map(|offset| ledger.find_last_copy(offset).0).collect();
        assert_eq!(last_copies, [0, 5, 9, 5, 9, 5, 9, 7, 8, 9]);
        assert!(
            offsets().filter(|offset| ledger.is_copy(*offset)).eq([3, 4, 5, 6, 9].map(InputOffset))
        );
    }

    #[test]
    fn covers_every_fault_with_few_ranges_and_links_each_copy() {
        let mut ledger = FaultLedger::new();
        let offsets: Vec<_> =
            (0..1000).map(|index| InputOffset(index * index / 7 + index)).collect();
        offsets.iter().for_each(|offset| ledger.record_fault(*offset));
        assert_eq!(ledger.list_open().len(), MAX_RANGE_COUNT);
        for (index, original_offset) in offsets.iter().copied().enumerate() {
            let open = ledger.list_open();
            assert!((open[0].start..open[0].end).contains(&original_offset));
            assert_eq!(
                open.iter().map(|range| range.fault_count).sum::<u64>(),
                1000 - index as u64
            );
            let offset = InputOffset(1_000_000 + index as u64);
            assert_eq!(ledger.list_copies(&[original_offset]), []);
            assert_eq!(ledger.record_copy(offset, original_offset, Timestamp(0)), 1);
            let expected = Some((offset, InputOrigin::Redrive { original_offset }));
            assert_eq!(ledger.list_copies(&[original_offset]), expected.as_slice());
            assert_eq!(ledger.list_origins(offset).next(), expected);
        }
        assert_eq!(ledger.list_open(), []);
    }
}
