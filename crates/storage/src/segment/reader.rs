//! Reads a segment from its file, or from its stub and the archive.

use std::{mem::size_of_val, ops::Range, sync::Arc};

use serde::de::DeserializeOwned;
use tailfold_protocol::codec::{DecodeError, decode_value};

use super::{BlockEntry, Root, Segment, Stage, StubMap, Table, indexed_block::IndexedBlock};
use crate::{
    Storage, StorageError,
    archive::read_archived_block,
    file::{BlockHandle, FileReader, ReadWindow, decode_block},
    fs::WriteMode,
    record::{Bound, Record, RecordCodec, RecordId, Stream, Visitor},
};

/// Distinguishes cache keys of a sorted output table from those of its block index.
const SORTED_TABLE_KEY_FLAG: u64 = 1 << 63;
/// Bounds the allocation for a table whose `raw_bytes` is wrong.
const MAX_RESERVED_TABLE_BYTES: u64 = 64 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    /// Fails with `ArchiveUnavailable` on a block that only the archive holds.
    LocalQuery,
    Query,
    /// One pass, which bypasses the page cache and the block cache.
    Bulk,
}

pub(crate) struct SegmentReader<'a> {
    pub segment: &'a Segment,
    storage: &'a Storage,
    access: Access,
    file: FileReader<'a>,
    archive_window: ReadWindow,
}

/// An output table in sequence order.
struct SortedTable {
    payloads: Vec<u8>,
    records: Vec<(RecordId, Range<u32>)>,
}

impl<'a> SegmentReader<'a> {
    pub fn new(segment: &'a Segment, access: Access) -> Self {
        let mode = if access == Access::Bulk { WriteMode::Direct } else { WriteMode::Buffered };
        Self {
            segment,
            storage: &segment.file.get_directory().storage,
            access,
            file: FileReader::new(&segment.file, mode),
            archive_window: ReadWindow::default(),
        }
    }

    pub fn read_root(&mut self) -> Result<Arc<Root>, StorageError> {
        let measure = |root: &Root| size_of_val(&*root.tables) + size_of_val(&*root.tail_pages);
        self.read_value(&self.segment.root, measure)
    }

    pub fn read_block_index(
        &mut self,
        table: &Table,
    ) -> Result<Arc<Vec<BlockEntry>>, StorageError> {
        self.read_list(&table.block_index)
    }

    pub(super) fn read_list<T: DeserializeOwned + Send + Sync + 'static>(
        &mut self,
        handle: &BlockHandle,
    ) -> Result<Arc<Vec<T>>, StorageError> {
        self.read_value(handle, |items: &Vec<T>| size_of_val(&**items))
    }

    /// Visits one workload's records from `bound`. Returns false if `visit` ended the scan.
    /// Reads ahead by about `expected_count` records.
    pub fn scan_workload(
        &mut self,
        workload: u32,
        stream: Stream,
        bound: Bound,
        expected_count: u32,
        visit: &mut Visitor<'_>,
    ) -> Result<bool, StorageError> {
        let is_before_start = |id: &RecordId| {
            id.workload < workload || (id.workload == workload && !bound.includes(id))
        };
        for table in self.read_root()?.list_tables(stream) {
            let entries = self.read_block_index(table)?;
            let entries = &entries[entries.partition_point(|entry| is_before_start(&entry.last))..];
            let entries =
                &entries[..entries.partition_point(|entry| entry.first.workload <= workload)];
            let readahead_end = compute_readahead_end(entries, expected_count);
            for entry in entries {
                let block = self.read_data_block(entry, readahead_end)?;
                let (mut remainder, mut codec) = block.seek_workload(workload);
                while !remainder.is_empty() && codec.previous.workload <= workload {
                    let record = codec.decode_record(&mut remainder).map_err(self.wrap_decode())?;
                    if record.id.workload == workload
                        && bound.includes(&record.id)
                        && !visit(&record)
                    {
                        return Ok(false);
                    }
                }
            }
        }
        Ok(true)
    }

    /// Visits every record of a table in stored order.
    pub fn scan_table(
        &mut self,
        table: &Table,
        mut visit: impl FnMut(&Record<'_>) -> Result<(), DecodeError>,
    ) -> Result<(), StorageError> {
        for entry in self.read_block_index(table)?.iter() {
            let block = self.read_block(&entry.handle, table.block_index.offset)?;
            let (mut remainder, mut codec) = (block.as_slice(), RecordCodec::default());
            while !remainder.is_empty() {
                let result = codec.decode_record(&mut remainder).and_then(|record| visit(&record));
                result.map_err(self.wrap_decode())?;
            }
        }
        Ok(())
    }

    /// Visits the outputs from `sequence` to the end of its table, in sequence order.
    pub fn scan_sequences(
        &mut self,
        sequence: u64,
        visit: &mut Visitor<'_>,
    ) -> Result<(), StorageError> {
        let mut first_sequence = self.segment.extent.first_sequence;
        for table in self.read_root()?.list_tables(Stream::Outputs) {
            let Some(sequence_end) = first_sequence.checked_add(table.record_count) else { break };
            if sequence < sequence_end {
                let key =
                    (self.segment.get_hash(), table.block_index.offset | SORTED_TABLE_KEY_FLAG);
                let sorted = self
                    .storage
                    .cache
                    .get_or_load(key, || self.sort_table(table, first_sequence))?;
                let records = &sorted.records[(sequence - first_sequence) as usize..];
                records.iter().zip(sequence..).all(|((id, range), sequence)| {
                    let payload = &sorted.payloads[range.start as usize..range.end as usize];
                    visit(&Record { id: *id, sequence, payload })
                });
                return Ok(());
            }
            first_sequence = sequence_end;
        }
        Err(self.segment.file.report_damage(format!("output sequence {sequence} is missing")))
    }

    /// Returns a block's verified stored bytes.
    pub fn read_stored_block(
        &mut self,
        handle: &BlockHandle,
        readahead_end: u64,
    ) -> Result<&[u8], StorageError> {
        let file = &self.segment.file;
        let stored = self.fetch_block(handle, readahead_end)?;
        handle.verify_checksum(stored).map_err(|reason| file.report_damage(reason))?;
        Ok(stored)
    }

    pub fn read_block(
        &mut self,
        handle: &BlockHandle,
        readahead_end: u64,
    ) -> Result<Vec<u8>, StorageError> {
        let file = &self.segment.file;
        let stored = self.fetch_block(handle, readahead_end)?;
        decode_block(handle, stored).map_err(|reason| file.report_damage(reason))
    }

    /// Returns a converter for `map_err`.
    pub fn wrap_decode(&self) -> impl FnOnce(DecodeError) -> StorageError + use<'a> {
        let segment = self.segment;
        move |error| segment.file.report_damage(error)
    }

    fn sort_table(
        &mut self,
        table: &Table,
        first_sequence: u64,
    ) -> Result<(SortedTable, usize), StorageError> {
        let capacity_bytes = table.raw_bytes.min(MAX_RESERVED_TABLE_BYTES);
        let (mut payloads, mut stored) = (Vec::with_capacity(capacity_bytes as usize), Vec::new());
        self.scan_table(table, |record| {
            let start = payloads.len() as u32;
            payloads.extend_from_slice(record.payload);
            stored.push((record.sequence, (record.id, start..payloads.len() as u32)));
            Ok(())
        })?;
        let (expected, actual) = (table.record_count, stored.len());
        if expected != actual as u64 {
            let reason = format!("output table: expected_count={expected}, actual_count={actual}");
            return Err(self.segment.file.report_damage(reason));
        }
        let (mut records, mut is_placed) = (vec![Default::default(); actual], vec![false; actual]);
        for (sequence, record) in stored {
            let index = sequence.wrapping_sub(first_sequence) as usize;
            if is_placed.get(index) != Some(&false) {
                let reason = format!("output sequence {sequence} is repeated or outside its table");
                return Err(self.segment.file.report_damage(reason));
            }
            (records[index], is_placed[index]) = (record, true);
        }
        let size_bytes = payloads.capacity() + size_of_val(&*records);
        Ok((SortedTable { payloads, records }, size_bytes))
    }

    /// Indexes and caches a block of several workloads, because a takeover or a wake-up reads it
    /// for each of them.
    fn read_data_block(
        &mut self,
        entry: &BlockEntry,
        readahead_end: u64,
    ) -> Result<Arc<IndexedBlock>, StorageError> {
        let (cache, segment) = (&self.storage.cache, self.segment);
        let mut read_block =
            || self.read_block(&entry.handle, readahead_end).map(IndexedBlock::new);
        if entry.has_single_workload() {
            return read_block().map(Arc::new);
        }
        let load = || {
            let block = read_block()?.build_index();
            let block = block.map_err(|error| segment.file.report_damage(error))?;
            let size_bytes = block.get_size_bytes();
            Ok((block, size_bytes))
        };
        let key = (segment.get_hash(), entry.handle.offset);
        // A local query must not wait for another one's request to the archive.
        if segment.is_archived() {
            cache.get_or_load(key, load)
        } else {
            cache.load_once(key, load)
        }
    }

    /// `measure` returns the size of the decoded value in bytes.
    fn read_value<T: DeserializeOwned + Send + Sync + 'static>(
        &mut self,
        handle: &BlockHandle,
        measure: impl FnOnce(&T) -> usize,
    ) -> Result<Arc<T>, StorageError> {
        let storage = self.storage;
        let access = self.access;
        let key = (self.segment.get_hash(), handle.offset);
        // The tail pages are consecutive and precede the root.
        let readahead_end = if access == Access::Bulk { self.segment.root.offset } else { 0 };
        let load = || {
            let value = decode_value(&self.read_block(handle, readahead_end)?)
                .map_err(self.wrap_decode())?;
            let size_bytes = measure(&value);
            Ok((value, size_bytes))
        };
        match access {
            Access::Bulk => load().map(|(value, _)| Arc::new(value)),
            _ => storage.cache.get_or_load(key, load),
        }
    }

    /// Returns a block's stored bytes, unverified.
    fn fetch_block(
        &mut self,
        handle: &BlockHandle,
        readahead_end: u64,
    ) -> Result<&[u8], StorageError> {
        let range = handle.offset..handle.get_end();
        let Stage::Archived(object) = self.segment.stage else {
            return self.file.read_range(range, readahead_end);
        };
        let map = self.storage.cache.get_or_load(
            (self.segment.file.hash, object.stub_map.offset),
            || {
                let map: StubMap = self.file.read_value(&object.stub_map)?;
                let size_bytes = size_of_val(&*map);
                Ok((map, size_bytes))
            },
        )?;
        if let Ok(index) = map.binary_search_by_key(&handle.offset, |(offset, _)| *offset) {
            let stub_offset = map[index].1;
            return self
                .file
                .read_range(stub_offset..stub_offset + u64::from(handle.stored_bytes), 0);
        }
        read_archived_block(
            self.segment,
            self.access,
            &mut self.archive_window,
            handle,
            readahead_end,
        )
    }
}

/// Returns the end of the blocks that hold `record_count` records from the last of `entries[0]`.
fn compute_readahead_end(entries: &[BlockEntry], record_count: u32) -> u64 {
    let mut remaining_count = record_count.saturating_sub(1);
    let mut end = 0;
    for entry in entries.iter().skip(1) {
        if remaining_count == 0 {
            break;
        }
        remaining_count = remaining_count.saturating_sub(entry.record_count);
        end = entry.handle.get_end();
    }
    end
}
