//! Selects the records that trimming and archiving keep.
//!
//! # Invariant
//!
//! A snapshot references only chunks of its workload's previous snapshot and chunks appended after
//! that snapshot. So the chunks of one snapshot and all later chunks serve every later snapshot.
//! The deltas that end after a snapshot can precede its chunks, and are kept by their `order`.

use std::ops::Range;

use hashbrown::HashMap;
use tailfold_protocol::{
    codec::{DecodeError, decode_stored},
    step::SnapshotRecord,
};

use super::{Access, BlockEntry, Segment, SegmentReader};
use crate::{
    StorageError,
    record::{Record, RecordId, Stream, Tail, Tails, get_tail},
};

/// What a snapshot needs from the other streams.
#[derive(Clone)]
pub(crate) struct SnapshotReferences {
    pub(super) next_input_offset: u64,
    /// The chunk tail when the snapshot was committed.
    pub(super) chunk_tail: u64,
    pub(super) chunk_offsets: Vec<u64>,
}

impl SnapshotReferences {
    pub fn decode(record: &Record<'_>) -> Result<Self, DecodeError> {
        let snapshot: SnapshotRecord = decode_stored(record.payload)?;
        let chunk_offsets = snapshot.chunk_offsets.iter().map(|offset| offset.0).collect();
        Ok(Self { next_input_offset: record.id.key, chunk_tail: record.id.order, chunk_offsets })
    }

    /// Returns the snapshots in `segments` by workload index, oldest first.
    pub(super) fn read_all(
        segments: &[Segment],
        should_keep_older: bool,
    ) -> Result<HashMap<u32, Vec<Self>>, StorageError> {
        let mut workloads = HashMap::<u32, Vec<Self>>::new();
        for segment in segments {
            let mut reader = SegmentReader::new(segment, Access::Bulk);
            for table in reader.read_root()?.list_tables(Stream::Snapshots) {
                reader.scan_table(table, |record| {
                    let snapshots = workloads.entry(record.id.workload).or_default();
                    if !should_keep_older {
                        snapshots.clear();
                    }
                    snapshots.push(Self::decode(record)?);
                    Ok(())
                })?;
            }
        }
        Ok(workloads)
    }
}

/// The keys in `listed`, which is sorted, and every key from `start`. The default is every key.
#[derive(Clone, Default)]
pub(super) struct KeySet {
    listed: Vec<u64>,
    start: u64,
    /// The records with an `order` in one of these ascending ranges are kept whatever their key.
    orders: Vec<Range<u64>>,
}

impl KeySet {
    pub fn new(listed: impl IntoIterator<Item = u64>, start: u64) -> Self {
        let mut listed: Vec<_> = listed.into_iter().collect();
        listed.sort_unstable();
        Self { listed, start, orders: Vec::new() }
    }

    pub fn with_orders(self, orders: Vec<Range<u64>>) -> Self {
        Self { orders, ..self }
    }

    #[inline]
    pub fn keeps_record(&self, id: RecordId) -> bool {
        let find_orders =
            || self.orders.get(self.orders.partition_point(|orders| orders.end <= id.order));
        self.intersects(id.key, id.key)
            || find_orders().is_some_and(|orders| orders.contains(&id.order))
    }

    /// Returns false only if no record is kept among those from the key `first` to the record `last`.
    fn keeps_any(&self, first: u64, last: RecordId) -> bool {
        self.intersects(first, last.key)
            || self.orders.first().is_some_and(|orders| last.order >= orders.start)
    }

    /// Returns whether the set contains a key in `first..=last`.
    #[inline]
    fn intersects(&self, first: u64, last: u64) -> bool {
        let find_listed = || self.listed.get(self.listed.partition_point(|&key| key < first));
        last >= self.start || find_listed().is_some_and(|&key| key <= last)
    }

    /// Returns true only if the set contains every key in `first..=last`.
    pub fn covers(&self, first: u64, last: u64) -> bool {
        first >= self.start || (first == last && self.intersects(first, last))
    }
}

/// The kept keys by workload index and stream, and those of other workloads. The default keeps
/// everything.
#[derive(Default)]
pub(crate) struct Selection(HashMap<u32, [KeySet; 4]>, KeySet);

impl Selection {
    /// Keeps each workload's last snapshot in `segments` and what a replay from it needs.
    pub(super) fn select_for_trimming(segments: &[Segment]) -> Result<Self, StorageError> {
        let workloads = SnapshotReferences::read_all(segments, false)?;
        let take_last = |(workload, mut snapshots): (_, Vec<_>)| Some((workload, snapshots.pop()?));
        Ok(Self::select_from_snapshots(workloads.into_iter().filter_map(take_last)))
    }

    /// Drops the inputs below `floor` of a `workload` that has no snapshot.
    pub(super) fn set_input_floor(&mut self, workload: u32, floor: u64) {
        self.0.entry(workload).or_default()[Stream::Inputs as usize] = KeySet::new([], floor);
    }

    /// Also keeps the inputs of `rejections`, which are sorted. Returns the selection of their outputs.
    pub(super) fn add_rejections(&mut self, rejections: &[RecordId]) -> Self {
        let mut outputs = Self(HashMap::new(), KeySet::new([], u64::MAX));
        for ids in rejections.chunk_by(|left, right| left.workload == right.workload) {
            let keys = &mut self.0.entry(ids[0].workload).or_default()[Stream::Inputs as usize];
            *keys = KeySet::new(ids.iter().map(|id| id.order), keys.start);
            outputs.0.entry(ids[0].workload).or_default()[Stream::Outputs as usize] =
                KeySet::new(ids.iter().map(|id| id.key), u64::MAX);
        }
        outputs
    }

    /// Keeps one snapshot of each workload, its chunks, and all later inputs, chunks, deltas and snapshots.
    pub fn select_from_snapshots(
        snapshots: impl IntoIterator<Item = (u32, SnapshotReferences)>,
    ) -> Self {
        let select_keys = |snapshot: SnapshotReferences| {
            let offsets = KeySet::new([], snapshot.next_input_offset);
            let later_orders = snapshot.next_input_offset + 1..u64::MAX;
            let chunks = KeySet::new(snapshot.chunk_offsets, snapshot.chunk_tail)
                .with_orders(vec![later_orders]);
            [offsets.clone(), KeySet::default(), chunks, offsets]
        };
        Self::from_key_sets(
            snapshots.into_iter().map(|(workload, snapshot)| (workload, select_keys(snapshot))),
        )
    }

    /// The sets of each workload are indexed by [`Stream`]. Other workloads keep everything.
    pub(super) fn from_key_sets(sets: impl IntoIterator<Item = (u32, [KeySet; 4])>) -> Self {
        Self(sets.into_iter().collect(), KeySet::default())
    }

    /// Keeps nothing of other workloads than `workloads`.
    pub(super) fn restrict_to(mut self, workloads: &[u32]) -> Self {
        let take_sets = |workload: &u32| {
            let sets = self.0.remove(workload);
            (*workload, sets.unwrap_or_else(|| std::array::from_fn(|_| self.1.clone())))
        };
        Self(workloads.iter().map(take_sets).collect(), KeySet::new([], u64::MAX))
    }

    pub(super) fn get_keys(&self, workload: u32, stream: Stream) -> &KeySet {
        self.0.get(&workload).map_or(&self.1, |sets| &sets[stream as usize])
    }

    /// Returns false only if the block has no kept record. The tails precede and end its segment.
    pub fn is_block_needed(
        &self,
        stream: Stream,
        entry: &BlockEntry,
        previous_tails: &[Tails],
        tails: &[Tails],
    ) -> bool {
        (entry.first.workload..=entry.last.workload).any(|workload| {
            let first = if workload == entry.first.workload {
                entry.first.key
            } else {
                get_tail(previous_tails, workload, stream).key_end
            };
            let Tail { key_end, order_end } = if workload == entry.last.workload {
                Tail { key_end: entry.last.key + 1, order_end: entry.last.order + 1 }
            } else {
                get_tail(tails, workload, stream)
            };
            first < key_end && {
                let last = RecordId { workload, key: key_end - 1, order: order_end - 1 };
                self.get_keys(workload, stream).keeps_any(first, last)
            }
        })
    }
}
