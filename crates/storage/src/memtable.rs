//! The records, keys and blobs that were appended since a seal.
//!
//! Each stream is stored in arrival order, so an append writes sequential memory and one slot of
//! its workload. The records of a workload form a backward skip list. The flush job sorts.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use tailfold_protocol::{
    Digest,
    prefetch::{prefetch_range, prefetch_value},
};

use crate::{
    KeyRecord,
    pool::{BufferPool, PagedVec},
    record::{Bound, Record, RecordId, Stream, Tail, Tails, Visitor},
    slots::Slots,
    workloads::Row,
};

/// Pages never move, so an append copies only its own record. The size leaves room for the
/// allocator's header, with which 256 KiB would occupy 320 KiB.
const PAGE_SIZE_BYTES: usize = 252 << 10;
/// A sorted scan prefetches the payload this many records ahead, and the entry twice as far ahead.
const PREFETCH_DISTANCE: usize = 16;
/// The prefetched part of a payload, and of a page's free space.
const PREFETCH_BYTES: usize = 256;
/// The digit size of the sort by workload.
const RADIX_BITS: usize = 11;
/// An entry skips to the last one whose key is a multiple of the first interval, and such an entry
/// to the last one whose key is a multiple of the second.
const SKIP_INTERVALS: [u64; 2] = [32, 2048];
/// What an entry or a key counts toward the seal threshold, in addition to its payload.
const ENTRY_SIZE_BYTES: usize = 40;

#[derive(Clone, Copy, Default)]
struct Entry {
    key: u64,
    order: u64,
    workload: u32,
    /// The workload's previous entry.
    previous: u32,
    page_index: u16,
    /// The size of the cause with which an input's payload starts.
    cause_bytes: u16,
    payload_start: u32,
    payload_end: u32,
    /// An earlier entry of the workload, by which a search skips those in between.
    skip_target: u32,
}

/// The buffers that the memtables of one node reuse.
pub(crate) struct MemtablePools {
    pages: BufferPool<u8>,
    entry_pages: BufferPool<Entry>,
}

impl MemtablePools {
    /// Keeps the buffers of a few memtables of `seal_size_bytes`.
    pub fn new(seal_size_bytes: usize) -> Self {
        let max_size_bytes = 4 * seal_size_bytes;
        Self {
            pages: BufferPool::new(PAGE_SIZE_BYTES.min(seal_size_bytes), max_size_bytes),
            entry_pages: PagedVec::create_pool(seal_size_bytes),
        }
    }
}

#[derive(Default)]
pub(crate) struct StreamBuffer {
    entries: PagedVec<Entry>,
    pages: Vec<Vec<u8>>,
    /// The sequence of entry 0, for outputs.
    first_sequence: Option<u64>,
}

impl StreamBuffer {
    /// Returns the record at `index` in arrival order.
    #[inline]
    pub fn get_record(&self, index: usize) -> Record<'_> {
        self.resolve_entry(&(
            index as u32,
            *self.entries.get(index).expect("index is below the record count"),
        ))
    }

    /// Divides the records, in arrival order, into ranges with `size_bytes` of payloads.
    pub fn split_records(&self, size_bytes: usize) -> impl Iterator<Item = Range<usize>> {
        let mut total_bytes = 0;
        let sum_page = |page: &Vec<u8>| {
            total_bytes += page.len();
            total_bytes - page.len()
        };
        let page_starts: Vec<_> = self.pages.iter().map(sum_page).collect();
        let get_position = move |entry: &Entry| {
            page_starts[entry.page_index as usize] + entry.payload_start as usize
        };
        let mut end = 0;
        std::iter::from_fn(move || {
            let start = end;
            let limit = get_position(self.entries.get(end)?).saturating_add(size_bytes);
            end = self.entries.partition_point(|entry| get_position(entry) < limit).max(start + 1);
            Some(start..end)
        })
    }

    /// `index` is that of the workload's last entry.
    fn scan_workload(&self, index: u32, bound: Bound, visit: &mut Visitor<'_>) -> bool {
        let is_unvisited = |index: &u32, last_visited: Option<u32>| {
            Some(*index) > last_visited
                && self.entries.get(*index as usize).is_some_and(
                    |&Entry { workload, key, order, .. }| {
                        bound.includes(&RecordId { workload, key, order })
                    },
                )
        };
        let mut last_visited = None;
        // Unvisited entries, the earliest last. Those between them are found when they are reached.
        let mut stack = Vec::from_iter(Some(index).filter(|index| is_unvisited(index, None)));
        while let Some(&index) = stack.last() {
            let entry = self.entries.get(index as usize).expect("an unvisited entry exists");
            let earlier = [entry.skip_target, entry.previous];
            match earlier.into_iter().find(|index| is_unvisited(index, last_visited)) {
                Some(earlier_index) => stack.push(earlier_index),
                None if visit(&self.get_record(index as usize)) => last_visited = stack.pop(),
                None => return false,
            }
        }
        true
    }

    /// Returns the records at `range` in arrival order, sorted by workload and key.
    pub fn sort_records(&self, range: Range<usize>) -> impl Iterator<Item = Record<'_>> {
        let mut sort_keys = Vec::with_capacity(range.len());
        self.entries.iter_range(range.clone()).for_each(|entry| {
            sort_keys.push((entry.workload, (range.start + sort_keys.len()) as u32));
        });
        let sorted = sort_by_workload(sort_keys);
        (0..sorted.len()).map(move |position| {
            let find_entry = |distance| {
                let (_, index) = *sorted.get(position + distance)?;
                Some((index, self.entries.get(index as usize)?))
            };
            if let Some((_, entry)) = find_entry(2 * PREFETCH_DISTANCE) {
                prefetch_value(entry);
            }
            if let Some((index, entry)) = find_entry(PREFETCH_DISTANCE) {
                let payload = self.resolve_entry(&(index, *entry)).payload;
                prefetch_value(&payload[..payload.len().min(PREFETCH_BYTES)]);
            }
            self.get_record(sorted[position].1 as usize)
        })
    }

    #[inline]
    fn resolve_entry(&self, (index, entry): &(u32, Entry)) -> Record<'_> {
        let page = &self.pages[entry.page_index as usize];
        Record {
            id: RecordId { workload: entry.workload, key: entry.key, order: entry.order },
            sequence: self
                .first_sequence
                .map_or(entry.cause_bytes.into(), |first| first + u64::from(*index)),
            payload: &page[entry.payload_start as usize..entry.payload_end as usize],
        }
    }
}

/// Sorts pairs of a workload and an entry index. The sort is stable.
fn sort_by_workload(mut pairs: Vec<(u32, u32)>) -> Vec<(u32, u32)> {
    let used_bits = pairs.iter().fold(0, |bits, (workload, _)| bits | workload);
    let mut sorted = vec![(0, 0); pairs.len()];
    for shift in (0..u32::BITS - used_bits.leading_zeros()).step_by(RADIX_BITS) {
        let get_digit =
            |(workload, _): &(u32, u32)| (workload >> shift) as usize % (1 << RADIX_BITS);
        let mut starts = [0u32; 1 << RADIX_BITS];
        pairs.iter().for_each(|pair| starts[get_digit(pair)] += 1);
        starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for pair in &pairs {
            let start = &mut starts[get_digit(pair)];
            sorted[*start as usize] = *pair;
            *start += 1;
        }
        std::mem::swap(&mut pairs, &mut sorted);
    }
    pairs
}

pub(crate) struct Memtable {
    streams: [StreamBuffer; 4],
    slots: Slots,
    workload_states: Vec<u8>,
    /// The index of each auxiliary row, and its range in `workload_states`.
    auxiliary_rows: Vec<(u32, Range<usize>)>,
    pub keys: hashbrown::HashMap<u128, KeyRecord>,
    pub blobs: BTreeMap<Digest, Bytes>,
    size_bytes: usize,
    pools: Arc<MemtablePools>,
}

impl Memtable {
    /// Returns an empty memtable whose outputs continue at the sequence `output_tail`.
    pub fn new(pools: &Arc<MemtablePools>, output_tail: u64) -> Self {
        let streams = Stream::ALL.map(|stream| StreamBuffer {
            first_sequence: (stream == Stream::Outputs).then_some(output_tail),
            ..StreamBuffer::default()
        });
        let (slots, workload_states, keys, blobs, size_bytes) = Default::default();
        Self {
            auxiliary_rows: Vec::new(),
            streams,
            slots,
            workload_states,
            keys,
            blobs,
            size_bytes,
            pools: pools.clone(),
        }
    }

    /// Returns the next memtable, with room for as many keys and workloads, which avoids rehashing on the lane.
    pub fn create_successor(&self) -> Self {
        let mut successor = Self::new(&self.pools, self.get_output_range().end);
        successor.keys.reserve(self.keys.len());
        successor.slots = Slots::with_capacity(self.slots.len());
        successor
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes + self.keys.len() * ENTRY_SIZE_BYTES
    }

    pub fn get_stream(&self, stream: Stream) -> &StreamBuffer {
        &self.streams[stream as usize]
    }

    pub fn count_changed_workloads(&self) -> usize {
        self.slots.len()
    }

    /// Returns the workload's tails if it changed in this memtable.
    #[inline]
    pub fn find_tails(&self, workload: u32) -> Option<Tails> {
        self.slots.find_slot(workload).map(|slot| slot.get_tails())
    }

    #[inline]
    pub fn prefetch_workload(&self, workload: u32) {
        self.slots.prefetch_workload(workload);
    }

    /// Visits one workload's records from `bound`. Returns false if `visit` ended the scan.
    pub fn scan_workload(
        &self,
        workload: u32,
        stream: Stream,
        bound: Bound,
        visit: &mut Visitor<'_>,
    ) -> bool {
        self.slots.find_slot(workload).is_none_or(|slot| {
            self.get_stream(stream).scan_workload(slot.0[stream as usize].last_entry, bound, visit)
        })
    }

    pub fn has_records(&self) -> bool {
        self.streams.iter().any(|buffer| !buffer.entries.is_empty())
    }

    pub fn get_output_range(&self) -> Range<u64> {
        let outputs = self.get_stream(Stream::Outputs);
        let first_sequence = outputs.first_sequence.unwrap_or_default();
        first_sequence..first_sequence + outputs.entries.len() as u64
    }

    /// Returns the workloads that changed, sorted by index.
    pub fn list_rows(&self) -> Vec<Row<'_>> {
        let rows = self.slots.iter().map(|(workload, slot, state_range)| Row {
            workload,
            tails: slot.get_tails(),
            state: &self.workload_states[state_range],
        });
        rows.collect()
    }

    /// Stores the state that `write_state` appends to a buffer.
    pub fn put_workload(
        &mut self,
        workload: u32,
        get_previous_tails: impl FnOnce() -> Tails,
        write_state: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = self.workload_states.len();
        write_state(&mut self.workload_states);
        self.slots.set_state_range(workload, get_previous_tails, start..self.workload_states.len());
    }

    pub fn put_auxiliary_row(&mut self, index: u32, write_state: impl FnOnce(&mut Vec<u8>)) {
        let start = self.workload_states.len();
        write_state(&mut self.workload_states);
        self.auxiliary_rows.push((index, start..self.workload_states.len()));
    }

    pub fn list_auxiliary_rows(&self) -> impl ExactSizeIterator<Item = Row<'_>> {
        self.auxiliary_rows.iter().map(|(index, range)| Row {
            workload: *index,
            tails: Tails::default(),
            state: &self.workload_states[range.clone()],
        })
    }

    pub fn insert_blob(&mut self, digest: Digest, content: Bytes) {
        self.size_bytes += content.len();
        self.blobs.insert(digest, content);
    }

    /// Appends a record whose payload `write_payload` appends to a page. The page has room for
    /// `capacity_bytes`. `get_previous_tails` returns the workload's tails before this memtable.
    #[inline]
    pub fn append_record(
        &mut self,
        stream: Stream,
        id: RecordId,
        (capacity_bytes, cause_bytes): (usize, u16),
        get_previous_tails: impl FnOnce() -> Tails,
        write_payload: impl FnOnce(&mut Vec<u8>),
    ) {
        let StreamBuffer { entries, pages, .. } = &mut self.streams[stream as usize];
        let slot =
            &mut self.slots.find_or_add_slot(id.workload, get_previous_tails).0[stream as usize];
        let previous = slot.tail;
        let tail = Tail { key_end: id.key + 1, order_end: id.order + 1 };
        assert!(
            tail.key_end > previous.key_end && tail.order_end >= previous.order_end,
            "record out of order: stream={stream:?}, id={id:?}, tail={previous:?}"
        );
        if pages.last().is_none_or(|page| page.capacity() - page.len() < capacity_bytes) {
            pages.push(self.pools.pages.take_buffer(capacity_bytes));
        }
        let page_index = pages.len() - 1;
        let page = &mut pages[page_index];
        let payload_start = page.len();
        write_payload(page);
        // A lane writes to too many pages in turn for the hardware to prefetch them.
        let free_start = page.as_ptr_range().end.addr() + PREFETCH_BYTES;
        prefetch_range(free_start..free_start + PREFETCH_BYTES);
        let index = entries.len() as u32;
        let skip_targets = &mut slot.skip_targets;
        let entry = Entry {
            key: id.key,
            order: id.order,
            workload: id.workload,
            previous: slot.last_entry,
            page_index: page_index.try_into().expect("a memtable has fewer than 65,536 pages"),
            cause_bytes,
            payload_start: payload_start as u32,
            payload_end: page.len() as u32,
            skip_target: skip_targets[usize::from(id.key.is_multiple_of(SKIP_INTERVALS[0]))],
        };
        for (target, interval) in skip_targets.iter_mut().zip(SKIP_INTERVALS) {
            if id.key.is_multiple_of(interval) {
                *target = index;
            }
        }
        entries.push(entry, &self.pools.entry_pages);
        (slot.tail, slot.last_entry) = (tail, index);
        self.size_bytes += page.len() - payload_start + ENTRY_SIZE_BYTES;
    }
}

impl Drop for Memtable {
    fn drop(&mut self) {
        for StreamBuffer { entries, pages, .. } in std::mem::take(&mut self.streams) {
            entries.return_pages(&self.pools.entry_pages);
            pages.into_iter().for_each(|page| self.pools.pages.return_buffer(page));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sorts_by_workload_and_keeps_the_arrival_order() {
        for mask in [0, 0x7ff, 0x1801, u32::MAX] {
            let mut pairs: Vec<_> =
                (0..5000u32).map(|index| (index.wrapping_mul(0x9e37_79b9) & mask, index)).collect();
            let sorted = sort_by_workload(pairs.clone());
            pairs.sort_unstable();
            assert_eq!(sorted, pairs);
        }
    }

    #[test]
    fn scans_a_workload_from_any_key() {
        const KEYS: Range<u64> = 2000..7000;
        let mut memtable = Memtable::new(&Arc::new(MemtablePools::new(1 << 20)), 0);
        for (key, workload) in KEYS.flat_map(|key| [(key, 0), (key, 1)]) {
            let id = RecordId { workload, key, order: key / 3 };
            memtable.append_record(Stream::Inputs, id, (0, 0), Tails::default, |_| ());
        }
        for start in [0, 2000, 2047, 2048, 2049, 4128, 6999, 7000] {
            for (bound, first_key) in
                [(Bound::Key(start), start), (Bound::Order(start / 3), start / 3 * 3)]
            {
                let mut ids = Vec::new();
                memtable.scan_workload(1, Stream::Inputs, bound, &mut |record| {
                    ids.push((record.id.workload, record.id.key));
                    true
                });
                assert!(
                    ids.into_iter().eq((first_key.max(KEYS.start)..KEYS.end).map(|key| (1, key)))
                );
            }
        }
    }
}
