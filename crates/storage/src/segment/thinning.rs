//! Selects the snapshots and deltas that a final merge keeps. It keeps every input and output.
//!
//! A log node cannot measure the cost of a replay. It relies on how agents space what they store.

use std::ops::Range;

use hashbrown::HashMap;
use tailfold_protocol::{codec::decode_stored, delta::Delta};

use super::{
    Access, BlockEntry, Segment, SegmentReader, Selection, SnapshotReferences, retention::KeySet,
};
use crate::{
    StorageError,
    record::{DELTA_MARK, Stream, Tails, get_tail},
};

/// Thinning keeps at least one of this many consecutive snapshots. Agents space snapshots by
/// replay cost, so this bounds the replay of a guest whose inputs are expensive.
const MAX_THINNING_RATIO: usize = 8;
/// Agents store a delta at the latest after 35 ms of replay, so this many stand for at most 1 s.
const MAX_DROPPED_DELTAS: u32 = 28;

/// One workload's snapshots in the merged segments.
struct Snapshots {
    /// Oldest first.
    references: Vec<SnapshotReferences>,
    /// For a workload with deltas, the number that end after the previous snapshot and up to each
    /// one. It exceeds [`MAX_DROPPED_DELTAS`] if their cost is unknown.
    delta_counts: Option<Vec<u32>>,
}

/// Keeps each workload's last snapshot in `segments`, and enough of the others that no new gap
/// exceeds `max_gap_inputs`. The tails precede and end `segments`. Without `thins_deltas`, a workload
/// with deltas keeps everything.
pub(super) fn select_for_thinning(
    segments: &[Segment],
    (previous_tails, tails): (&[Tails], &[Tails]),
    max_gap_inputs: u64,
    thins_deltas: bool,
) -> Result<Selection, StorageError> {
    let mut workloads = HashMap::new();
    for (workload, references) in SnapshotReferences::read_all(segments, true)? {
        let get_delta_end =
            |tails| get_tail(tails, workload, Stream::Chunks).order_end.saturating_sub(1);
        let has_deltas = get_delta_end(tails) > get_delta_end(previous_tails);
        if !has_deltas || (thins_deltas && references.len() > 1) {
            let delta_counts = has_deltas.then(|| {
                // A snapshot commits after the deltas around it, which can be in earlier segments.
                let is_covered = |start: &SnapshotReferences| {
                    start.next_input_offset >= get_delta_end(previous_tails)
                };
                let later_counts = references[..references.len() - 1]
                    .iter()
                    .map(|start| if is_covered(start) { 0 } else { u32::MAX });
                std::iter::once(u32::MAX).chain(later_counts).collect()
            });
            workloads.insert(workload, Snapshots { references, delta_counts });
        }
    }
    count_deltas(segments, &mut workloads)?;
    let select_keys = |(&workload, snapshots): (&u32, &Snapshots)| {
        let previous_tail = get_tail(previous_tails, workload, Stream::Snapshots);
        (workload, snapshots.select_keys(previous_tail.key_end.saturating_sub(1), max_gap_inputs))
    };
    Ok(Selection::from_key_sets(workloads.iter().map(select_keys)))
}

/// Fills the `delta_counts` of `workloads`.
fn count_deltas(
    segments: &[Segment],
    workloads: &mut HashMap<u32, Snapshots>,
) -> Result<(), StorageError> {
    let is_counted = |snapshots: &Snapshots| snapshots.delta_counts.is_some();
    for segment in
        segments.iter().take(if workloads.values().any(is_counted) { usize::MAX } else { 0 })
    {
        let mut reader = SegmentReader::new(segment, Access::Bulk);
        for table in reader.read_root()?.list_tables(Stream::Chunks) {
            let mut previous = None;
            // Each delta raises the order, so this skips the blocks inside a large snapshot.
            let may_have_delta = |entry: &BlockEntry| {
                let last = (entry.last.workload, entry.last.order);
                previous.replace(last) != Some(last)
                    && (!entry.has_single_workload()
                        || workloads.get(&last.0).is_some_and(is_counted))
            };
            let entries = reader.read_block_index(table)?;
            let entries: Vec<_> = entries.iter().copied().filter(may_have_delta).collect();
            reader.scan_blocks(entries, |record| {
                if record.sequence == u64::from(DELTA_MARK)
                    && let Some(Snapshots { references, delta_counts: Some(counts) }) =
                        workloads.get_mut(&record.id.workload)
                    && let index =
                        references.partition_point(|next| next.next_input_offset < record.id.order)
                    && let Some(count) = counts.get_mut(index)
                {
                    // A single input can take any time.
                    let is_single =
                        decode_stored::<Delta<'_>>(record.payload)?.start.0 + 1 >= record.id.order;
                    *count = if is_single { u32::MAX } else { count.saturating_add(1) };
                }
                Ok(())
            })?;
        }
    }
    Ok(())
}

impl Snapshots {
    /// `kept_offset` is that of the last snapshot before the merged segments.
    fn select_keys(&self, mut kept_offset: u64, max_gap_inputs: u64) -> [KeySet; 4] {
        let count_deltas =
            |index: usize| self.delta_counts.as_ref().map_or(0, |counts| counts[index]);
        let (mut kept, mut delta_orders) = (Vec::new(), Vec::<Range<u64>>::new());
        let (mut dropped_count, mut delta_count, mut first_order) = (0, 0u32, 0);
        for (index, snapshot) in self.references.iter().enumerate() {
            (dropped_count, delta_count) =
                (dropped_count + 1, delta_count.saturating_add(count_deltas(index)));
            let is_kept = self.references.get(index + 1).is_none_or(|next| {
                dropped_count == MAX_THINNING_RATIO
                    || next.next_input_offset - kept_offset > max_gap_inputs
                    || delta_count.saturating_add(count_deltas(index + 1)) > MAX_DROPPED_DELTAS
            });
            if is_kept {
                let order_end = snapshot.next_input_offset + 1;
                delta_orders
                    .extend((delta_count > MAX_DROPPED_DELTAS).then_some(first_order..order_end));
                kept.push(snapshot);
                (kept_offset, first_order) = (snapshot.next_input_offset, order_end);
                (dropped_count, delta_count) = (0, 0);
            }
        }
        // One range for each gap, so nothing is dropped, and blocks are copied without recompression.
        if delta_orders.len() == self.references.len() {
            return Default::default();
        }
        delta_orders.extend(self.delta_counts.is_some().then_some(first_order..u64::MAX));
        let last = kept[kept.len() - 1];
        let chunk_offsets = kept.iter().flat_map(|snapshot| snapshot.chunk_offsets.iter().copied());
        let offsets = kept.iter().map(|snapshot| snapshot.next_input_offset);
        [
            KeySet::default(),
            KeySet::default(),
            KeySet::new(chunk_offsets, last.chunk_tail).with_orders(delta_orders),
            KeySet::new(offsets, last.next_input_offset),
        ]
    }
}
