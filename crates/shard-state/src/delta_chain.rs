//! Which of a workload's offsets its stored deltas reach.
//!
//! A shard stores the delta of every step that commits. That can leave a gap, because a step with a
//! delta was refused, or because the snapshot at a delta's start is still being uploaded.

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    InputOffset,
    delta::{Delta, MAX_DELTA_BYTES, StepDelta},
    step::Step,
};
use tailfold_storage::GroupStore;

use crate::Workload;

/// A shorter chain takes no longer to read than a snapshot does.
const MIN_FULL_CHAIN_BYTES: u64 = 16 << 10;
/// What a stored delta has besides its changes.
const DELTA_OVERHEAD_BYTES: u64 = 64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DeltaChain {
    /// The lowest offset from which trusted deltas lead to `head`.
    linked_from: InputOffset,
    /// The end of the latest delta.
    head: InputOffset,
    /// An offset that deltas reach from the latest snapshot, or that snapshot's.
    restorable_offset: InputOffset,
    /// The deltas that end at or before this offset are never read.
    distrusted_through: InputOffset,
    /// The size of the deltas that were stored after the latest snapshot.
    size_bytes: u64,
}

impl DeltaChain {
    pub fn get_head(&self) -> InputOffset {
        self.head
    }

    pub fn get_restorable_offset(&self) -> InputOffset {
        self.restorable_offset
    }

    /// Returns whether a restore cannot use the latest delta, or would read more bytes of deltas than
    /// the `snapshot_bytes` of the latest snapshot.
    pub fn needs_snapshot(&self, snapshot_bytes: u64) -> bool {
        self.restorable_offset < self.head
            || self.size_bytes >= snapshot_bytes.max(MIN_FULL_CHAIN_BYTES)
    }

    /// Returns the offset after which the deltas end that a state at `offset` may apply.
    pub fn skip_distrusted(&self, offset: InputOffset) -> InputOffset {
        offset.max(self.distrusted_through)
    }

    pub(crate) fn record_snapshot(&mut self, offset: InputOffset) {
        self.size_bytes = 0;
        self.link_snapshot(offset);
    }

    /// `snapshot_offset` is that of the latest snapshot.
    fn link_snapshot(&mut self, snapshot_offset: InputOffset) {
        self.restorable_offset = self.restorable_offset.max(snapshot_offset);
        if self.linked_from <= self.restorable_offset {
            self.restorable_offset = self.restorable_offset.max(self.head);
        }
    }

    fn record_delta(&mut self, start: InputOffset, end: InputOffset) {
        assert!(end > self.head, "a delta ends at {end}, and an earlier one at {}", self.head);
        self.linked_from = if start > self.head { start } else { self.linked_from.min(start) };
        self.head = end;
    }

    fn distrust_deltas(&mut self) {
        (self.linked_from, self.distrusted_through) = (self.head, self.head);
        self.restorable_offset = InputOffset(0);
    }
}

impl Workload {
    /// Returns the delta that the shard stores for `step`, which is the latest committed one.
    #[inline]
    pub fn find_delta<'a>(&self, step: &Step<'a>) -> Option<Delta<'a>> {
        let StepDelta::Changes { start, changes } = step.delta else { return None };
        let is_valid = self.position.timer_count == 0
            && start < self.position.next_input_offset
            && changes.len() <= MAX_DELTA_BYTES;
        is_valid.then_some(Delta { start, end: self.position, changes })
    }

    /// Applies `step.delta` after the commit of `step`.
    #[inline]
    pub(crate) fn store_delta(&mut self, step: &Step<'_>, store: &mut GroupStore) {
        if step.delta != StepDelta::Untracked {
            self.update_chain(step, store);
        }
    }

    pub(crate) fn distrust_deltas(&mut self) {
        if let Some(chain) = &mut self.snapshots.delta_chain {
            chain.distrust_deltas();
            chain.link_snapshot(self.snapshots.latest_offset);
        }
    }

    fn update_chain(&mut self, step: &Step<'_>, store: &mut GroupStore) {
        let (delta, snapshots) = (self.find_delta(step), &mut *self.snapshots);
        let chain = snapshots.delta_chain.get_or_insert_default();
        if let Some(delta) = delta {
            chain.record_delta(delta.start, delta.end.next_input_offset);
            chain.size_bytes += delta.changes.len() as u64 + DELTA_OVERHEAD_BYTES;
            store.append_delta(step.workload, snapshots.chunk_tail, &delta);
            snapshots.chunk_tail = snapshots.chunk_tail + 1;
        } else if step.delta == StepDelta::Distrusted {
            chain.distrust_deltas();
        }
        chain.link_snapshot(snapshots.latest_offset);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_delta(chain: &mut DeltaChain, start: u64, end: u64, snapshot_offset: u64) -> u64 {
        chain.record_delta(InputOffset(start), InputOffset(end));
        chain.link_snapshot(InputOffset(snapshot_offset));
        chain.get_restorable_offset().0
    }

    #[test]
    fn a_snapshot_links_the_deltas_that_were_stored_during_its_upload() {
        let mut chain = DeltaChain::default();
        assert_eq!([add_delta(&mut chain, 5, 7, 0), add_delta(&mut chain, 7, 9, 0)], [0, 0]);
        chain.link_snapshot(InputOffset(4));
        assert!(chain.needs_snapshot(0));
        chain.link_snapshot(InputOffset(6));
        assert_eq!((chain.get_restorable_offset().0, chain.needs_snapshot(0)), (9, false));
    }

    #[test]
    fn a_delta_from_an_earlier_start_closes_a_gap() {
        let mut chain = DeltaChain::default();
        let offsets = [(2, 4), (6, 8), (8, 9), (3, 11)];
        assert_eq!(offsets.map(|(start, end)| add_delta(&mut chain, start, end, 2)), [4, 4, 4, 11]);
    }

    #[test]
    fn distrusted_deltas_link_nothing() {
        let mut chain = DeltaChain::default();
        assert_eq!(add_delta(&mut chain, 2, 8, 2), 8);
        chain.distrust_deltas();
        assert_eq!(add_delta(&mut chain, 8, 10, 2), 2);
        assert_eq!(chain.skip_distrusted(InputOffset(2)), InputOffset(8));
        chain.link_snapshot(InputOffset(9));
        assert_eq!(chain.get_restorable_offset(), InputOffset(10));
    }
}
