//! The records, keys and blobs that were appended since a seal.
//!
//! Each stream is stored in arrival order, so an append writes sequential memory and one slot of
//! its workload. The records of a workload form a backward linked list. The flush job sorts.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use tailfold_protocol::Digest;

use crate::{
    KeyRecord,
    pool::{BufferPool, PagedVec},
    record::{Bound, Record, RecordId, Stream, Tail, Tails, Visitor},
};

/// Pages never move, so an append copies only its own record. The size leaves room for the
/// allocator's header, with which 256 KiB would occupy 320 KiB.
const PAGE_SIZE_BYTES: usize = 252 << 10;
const PRELOAD_COUNT: usize = 64;
const PRELOAD_BYTES: usize = 128;
const NO_ENTRY: u32 = u32::MAX;
/// What an entry or a key counts toward the seal threshold, in addition to its payload.
const ENTRY_SIZE_BYTES: usize = 40;

#[derive(Clone, Copy, Default)]
struct Entry {
    key: u64,
    order: u64,
    workload: u32,
    /// The workload's previous entry.
    previous: u32,
    page_index: u32,
    payload_start: u32,
    payload_end: u32,
    /// The entry's own index, which survives sorting.
    index: u32,
}

#[derive(Clone, Copy)]
struct Slot {
    tail: Tail,
    last_entry: u32,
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
    /// By workload index.
    slots: Vec<Slot>,
    /// The sequence of entry 0, for outputs.
    first_sequence: Option<u64>,
}

impl StreamBuffer {
    pub fn get_tail(&self, workload: u32) -> Tail {
        self.slots.get(workload as usize).map_or_else(Tail::default, |slot| slot.tail)
    }

    /// Returns the record at `index` in arrival order.
    #[inline]
    pub fn get_record(&self, index: usize) -> Record<'_> {
        self.resolve_entry(self.entries.get(index).expect("index is below the record count"))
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

    /// Visits one workload's records from `bound`. Returns false if `visit` ended the scan.
    pub fn scan_workload(&self, workload: u32, bound: Bound, visit: &mut Visitor<'_>) -> bool {
        let mut index = self.slots.get(workload as usize).map_or(NO_ENTRY, |slot| slot.last_entry);
        let mut indexes = Vec::new();
        while let Some(entry) = self.entries.get(index as usize)
            && bound.includes(&RecordId { workload, key: entry.key, order: entry.order })
        {
            indexes.push(index);
            index = entry.previous;
        }
        indexes.iter().rev().all(|&index| visit(&self.get_record(index as usize)))
    }

    /// Returns the records at `range` in arrival order, sorted by workload and key.
    pub fn sort_records(&self, range: Range<usize>) -> impl Iterator<Item = Record<'_>> {
        let entries = self.entries.iter_range(range.clone());
        let mut positions = vec![0u32; self.slots.len()];
        entries.clone().for_each(|entry| positions[entry.workload as usize] += 1);
        let mut total_count = 0;
        for position in &mut positions {
            (*position, total_count) = (total_count, total_count + *position);
        }
        let mut sorted = vec![Entry::default(); range.len()];
        entries.for_each(|entry| {
            let position = &mut positions[entry.workload as usize];
            sorted[*position as usize] = *entry;
            *position += 1;
        });
        (0..sorted.len()).map(move |index| {
            if index.is_multiple_of(PRELOAD_COUNT) {
                self.preload_payloads(&sorted[index..sorted.len().min(index + PRELOAD_COUNT)]);
            }
            self.resolve_entry(&sorted[index])
        })
    }

    /// Loads the first cache lines of each payload in one short loop, so that the misses overlap.
    fn preload_payloads(&self, entries: &[Entry]) {
        let mut combined = 0;
        for entry in entries {
            let payload = self.resolve_entry(entry).payload;
            if let Some(last) = payload.len().min(PRELOAD_BYTES).checked_sub(1) {
                combined ^= payload[0] ^ payload[last / 2] ^ payload[last];
            }
        }
        std::hint::black_box(combined);
    }

    #[inline]
    fn resolve_entry(&self, entry: &Entry) -> Record<'_> {
        let page = &self.pages[entry.page_index as usize];
        Record {
            id: RecordId { workload: entry.workload, key: entry.key, order: entry.order },
            sequence: self.first_sequence.map_or(0, |first| first + u64::from(entry.index)),
            payload: &page[entry.payload_start as usize..entry.payload_end as usize],
        }
    }
}

pub(crate) struct Memtable {
    streams: [StreamBuffer; 4],
    pub keys: hashbrown::HashMap<u128, KeyRecord>,
    pub blobs: BTreeMap<Digest, Bytes>,
    size_bytes: usize,
    pools: Arc<MemtablePools>,
}

impl Memtable {
    /// Returns an empty memtable whose streams continue after `tails` and `output_tail`.
    pub fn new(pools: &Arc<MemtablePools>, tails: &[Tails], output_tail: u64) -> Self {
        let streams = Stream::ALL.map(|stream| {
            let create_slot =
                |tails: &Tails| Slot { tail: tails[stream as usize], last_entry: NO_ENTRY };
            StreamBuffer {
                slots: tails.iter().map(create_slot).collect(),
                first_sequence: (stream == Stream::Outputs).then_some(output_tail),
                ..StreamBuffer::default()
            }
        });
        Self {
            streams,
            keys: Default::default(),
            blobs: BTreeMap::new(),
            size_bytes: 0,
            pools: pools.clone(),
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes + self.keys.len() * ENTRY_SIZE_BYTES
    }

    pub fn get_stream(&self, stream: Stream) -> &StreamBuffer {
        &self.streams[stream as usize]
    }

    /// Returns whether this memtable or an earlier one has an input.
    pub fn has_workloads(&self) -> bool {
        !self.get_stream(Stream::Inputs).slots.is_empty()
    }

    pub fn has_records(&self) -> bool {
        self.streams.iter().any(|buffer| !buffer.entries.is_empty())
    }

    pub fn get_output_range(&self) -> Range<u64> {
        let outputs = self.get_stream(Stream::Outputs);
        let first_sequence = outputs.first_sequence.unwrap_or_default();
        first_sequence..first_sequence + outputs.entries.len() as u64
    }

    /// Returns every workload's tails, by workload index.
    pub fn collect_tails(&self) -> Vec<Tails> {
        let workload_count = self.streams.iter().map(|buffer| buffer.slots.len()).max();
        (0..workload_count.unwrap_or_default() as u32)
            .map(|workload| self.streams.each_ref().map(|buffer| buffer.get_tail(workload)))
            .collect()
    }

    pub fn insert_blob(&mut self, digest: Digest, content: Bytes) {
        self.size_bytes += content.len();
        self.blobs.insert(digest, content);
    }

    /// Appends a record whose payload `write_payload` appends to a page. The page has room for
    /// `capacity_bytes`.
    #[inline]
    pub fn append_record(
        &mut self,
        stream: Stream,
        id: RecordId,
        capacity_bytes: usize,
        write_payload: impl FnOnce(&mut Vec<u8>),
    ) {
        let StreamBuffer { entries, pages, slots, .. } = &mut self.streams[stream as usize];
        if slots.len() <= id.workload as usize {
            let empty_slot = Slot { tail: Tail::default(), last_entry: NO_ENTRY };
            slots.resize(id.workload as usize + 1, empty_slot);
        }
        let slot = &mut slots[id.workload as usize];
        let tail = Tail { key_end: id.key + 1, order_end: id.order + 1 };
        assert!(
            tail.key_end > slot.tail.key_end && tail.order_end >= slot.tail.order_end,
            "record out of order: stream={stream:?}, id={id:?}, tail={:?}",
            slot.tail
        );
        if pages.last().is_none_or(|page| page.capacity() - page.len() < capacity_bytes) {
            pages.push(self.pools.pages.take_buffer(capacity_bytes));
        }
        let page_index = pages.len() - 1;
        let page = &mut pages[page_index];
        let payload_start = page.len();
        write_payload(page);
        let index = entries.len() as u32;
        let entry = Entry {
            key: id.key,
            order: id.order,
            workload: id.workload,
            previous: slot.last_entry,
            page_index: page_index as u32,
            payload_start: payload_start as u32,
            payload_end: page.len() as u32,
            index,
        };
        entries.push(entry, &self.pools.entry_pages);
        *slot = Slot { tail, last_entry: index };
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
