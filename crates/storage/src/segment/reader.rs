//! Reads a segment from its file, or from its stub and the archive.

use std::{
    mem::size_of_val,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use tailfold_protocol::codec::{DecodeError, decode_value};

use super::{
    BlockEntry, QueryRanges, ReadGuard, Root, Scan, Segment, Stage, StubMap, Table,
    block_runs::{count_run_blocks, get_run_range, split_runs},
    block_stream::BlockStream,
    indexed_block::IndexedBlock,
    range_cache::request_runs,
    read_guard::HeldTable,
    sorted_table::SortedTable,
    workload_blocks::WorkloadBlocks,
};
use crate::{
    Storage, StorageError,
    file::{BlockHandle, FileReader, PIECE_SIZE_BYTES, decode_block},
    fs::WriteMode,
    record::{Record, RecordCodec, Stream, Visitor},
};

/// Distinguishes cache keys of a sorted output table from those of its block index.
const SORTED_TABLE_KEY_FLAG: u64 = 1 << 63;
/// The stored bytes of a table that are requested together.
const TABLE_BATCH_BYTES: u64 = 8 * PIECE_SIZE_BYTES;

#[derive(Clone, Copy)]
pub(crate) enum Access<'a> {
    /// Fails with `ArchiveUnavailable` instead of waiting for the archive.
    LocalQuery,
    Query(&'a QueryRanges),
    /// One pass, which bypasses the page cache and the node's caches.
    Bulk,
}

impl Access<'_> {
    pub fn is_bulk(self) -> bool {
        matches!(self, Self::Bulk)
    }
}

/// Why the scan of a segment ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ScanEnd {
    /// The visitor returned false.
    Stopped,
    Exhausted,
    /// The next block is archived, and no round of [`Access::Query`] has requested it.
    MissingBlock,
}

pub(crate) struct SegmentReader<'a> {
    pub segment: &'a Segment,
    storage: &'a Storage,
    access: Access<'a>,
    file: FileReader<'a>,
    stub_map: Option<Arc<StubMap>>,
}

impl<'a> SegmentReader<'a> {
    pub fn new(segment: &'a Segment, access: Access<'a>) -> Self {
        let mode = if access.is_bulk() { WriteMode::Direct } else { WriteMode::Buffered };
        Self {
            segment,
            storage: &segment.file.get_directory().storage,
            access,
            file: FileReader::new(&segment.file, mode),
            stub_map: None,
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

    /// Visits the records of `scan` in order.
    pub fn scan_workload(
        &mut self,
        scan: Scan,
        visit: &mut Visitor<'_>,
    ) -> Result<ScanEnd, StorageError> {
        let Scan { workload, bound, .. } = scan;
        let blocks = WorkloadBlocks::find(self, scan)?;
        let (expected, mut run_end_index) = (blocks.list_expected_entries().0, 0);
        let mut readahead_end = 0;
        for (index, entry) in blocks.list_entries().enumerate() {
            if index == run_end_index && index < expected.len() {
                run_end_index +=
                    count_run_blocks(expected[index..].iter().map(|next| &next.handle));
                readahead_end = expected[run_end_index - 1].handle.get_end();
            }
            let Some(block) = self.read_data_block(entry, readahead_end)? else {
                return Ok(ScanEnd::MissingBlock);
            };
            let (mut remainder, mut codec) = block.seek_workload(workload);
            while !remainder.is_empty() && codec.previous.workload <= workload {
                let record = codec.decode_record(&mut remainder).map_err(self.wrap_decode())?;
                if record.id.workload == workload && bound.includes(&record.id) && !visit(&record) {
                    return Ok(ScanEnd::Stopped);
                }
            }
        }
        Ok(ScanEnd::Exhausted)
    }

    /// Visits every record of a table in stored order.
    pub fn scan_table(
        &mut self,
        table: &Table,
        visit: impl FnMut(&Record<'_>) -> Result<(), DecodeError>,
    ) -> Result<(), StorageError> {
        let entries = self.read_block_index(table)?;
        self.scan_blocks(entries.iter().copied(), visit)
    }

    /// Visits every record of the blocks of `entries`.
    pub(super) fn scan_blocks(
        &mut self,
        entries: impl IntoIterator<Item = BlockEntry>,
        mut visit: impl FnMut(&Record<'_>) -> Result<(), DecodeError>,
    ) -> Result<(), StorageError> {
        let mut blocks = BlockStream::new(entries, TABLE_BATCH_BYTES);
        while let Some((entry, stored)) = blocks.read_block(self)? {
            let block = self.decompress_block(&entry.handle, &stored)?;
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
        guard: &Weak<ReadGuard>,
        visit: &mut Visitor<'_>,
    ) -> Result<(), StorageError> {
        let mut first_sequence = self.segment.extent.first_sequence;
        for table in self.read_root()?.list_tables(Stream::Outputs) {
            let Some(sequence_end) = first_sequence.checked_add(table.record_count) else { break };
            if sequence < sequence_end {
                let key =
                    (self.segment.get_hash(), table.block_index.offset | SORTED_TABLE_KEY_FLAG);
                let (storage, held) =
                    (self.storage, guard.upgrade().and_then(|guard| guard.take_table(key)));
                let sorted = match &held {
                    Some(held) => held.table.clone(),
                    None => storage
                        .cache
                        .get_or_load(key, || SortedTable::read(self, table, first_sequence))?,
                };
                // A small local table is cheap to sort again.
                if sorted.scan_records(sequence, visit) == ScanEnd::Stopped
                    && (self.segment.is_archived() || sorted.is_compressed)
                    && let Some(guard) = guard.upgrade()
                {
                    guard.hold_table(held.or_else(|| {
                        let _permit = storage.held_table_quota.try_acquire(sorted.size_bytes, 0)?;
                        Some(HeldTable { key, table: sorted, _permit })
                    }));
                }
                return Ok(());
            }
            first_sequence = sequence_end;
        }
        Err(self.segment.file.report_damage(format!("output sequence {sequence} is missing")))
    }

    /// Returns the verified stored bytes of each of `handles`, which should be in file order. The runs
    /// that an object holds are requested concurrently.
    pub fn read_stored_blocks(
        &mut self,
        handles: &[BlockHandle],
    ) -> Result<Vec<Bytes>, StorageError> {
        let (segment, access) = (self.segment, self.access);
        let mut blocks = Vec::with_capacity(handles.len());
        if !segment.is_archived() && !segment.file.is_remote() {
            for run in split_runs(handles) {
                for handle in run {
                    blocks.push(self.read_local_block(
                        handle,
                        handle.offset,
                        get_run_range(run).end,
                    )?);
                }
            }
            return Ok(blocks);
        }
        let mut remote = Vec::new();
        for handle in handles {
            blocks.push(match self.find_local_offset(handle)?.filter(|_| segment.is_archived()) {
                Some(offset) => self.read_local_block(handle, offset, 0)?,
                None => {
                    remote.push((blocks.len(), *handle));
                    Bytes::new()
                }
            });
        }
        if !remote.is_empty() && segment.is_archived() && matches!(access, Access::LocalQuery) {
            return Err(self.create_local_query_error());
        }
        let (indexes, handles): (Vec<_>, Vec<_>) = remote.into_iter().unzip();
        let request_run =
            |run: &[_]| vec![self.storage.ranges.request_run(segment, run); run.len()];
        let is_cancelled = || matches!(access, Access::Query(query) if query.is_cancelled());
        let ranges = request_runs(split_runs(&handles), request_run, is_cancelled)?;
        // If some runs were not started, an earlier one has failed.
        for ((index, handle), range) in
            indexes.into_iter().zip(&handles).zip(ranges.iter().flatten())
        {
            blocks[index] = range.read_block(segment, access, handle)?;
        }
        Ok(blocks)
    }

    pub(super) fn decompress_block(
        &self,
        handle: &BlockHandle,
        stored: &[u8],
    ) -> Result<Vec<u8>, StorageError> {
        decode_block(handle, stored).map_err(|reason| self.segment.file.report_damage(reason))
    }

    /// Returns a converter for `map_err`.
    pub fn wrap_decode(&self) -> impl FnOnce(DecodeError) -> StorageError + use<'a> {
        let segment = self.segment;
        move |error| segment.file.report_damage(error)
    }

    /// Returns the blocks among `entries` that only the archive holds.
    pub(super) fn list_archived_blocks<'b>(
        &mut self,
        entries: impl IntoIterator<Item = &'b BlockEntry>,
    ) -> Result<Vec<BlockHandle>, StorageError> {
        let mut handles = Vec::new();
        for BlockEntry { handle, .. } in entries {
            handles.extend(self.find_local_offset(handle)?.is_none().then_some(handle));
        }
        Ok(handles)
    }

    /// Indexes and caches a block of several workloads, because a takeover or a wake-up reads it
    /// for each of them. Returns `None` for [`ScanEnd::MissingBlock`].
    fn read_data_block(
        &mut self,
        entry: &BlockEntry,
        readahead_end: u64,
    ) -> Result<Option<Arc<IndexedBlock>>, StorageError> {
        let (cache, segment, handle) = (&self.storage.cache, self.segment, &entry.handle);
        let key = (segment.get_hash(), handle.offset);
        let mut archived = None;
        if self.find_local_offset(handle)?.is_none() && !self.access.is_bulk() {
            if let Some(block) = cache.get(key) {
                return Ok(Some(block));
            }
            let range = match self.access {
                Access::Query(query) => query.find_range(segment, handle),
                _ => None,
            };
            let range = range.or_else(|| self.storage.ranges.find_complete_range(segment, handle));
            archived = match (range, self.access) {
                (Some(range), _) => Some(range.read_block(segment, self.access, handle)?),
                (None, Access::Query(_)) => return Ok(None),
                (None, _) => return Err(self.create_local_query_error()),
            };
        }
        let read_block = || match archived {
            Some(stored) => self.decompress_block(handle, &stored).map(IndexedBlock::new),
            None => self.read_block(handle, readahead_end).map(IndexedBlock::new),
        };
        if entry.has_single_workload() {
            return read_block().map(|block| Some(Arc::new(block)));
        }
        let load = || {
            let block = read_block()?.build_index();
            let block = block.map_err(|error| segment.file.report_damage(error))?;
            let size_bytes = block.get_size_bytes();
            Ok((block, size_bytes))
        };
        cache.load_once(key, load).map(Some)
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
        let readahead_end = if access.is_bulk() { self.segment.root.offset } else { 0 };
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

    fn read_block(
        &mut self,
        handle: &BlockHandle,
        readahead_end: u64,
    ) -> Result<Vec<u8>, StorageError> {
        match self.find_local_offset(handle)? {
            Some(offset) if self.segment.is_archived() => {
                let handle = BlockHandle { offset, ..*handle };
                self.file.read_block(&handle, 0)
            }
            Some(_) => self.file.read_block(handle, readahead_end),
            None => {
                let stored = self.read_stored_blocks(&[*handle])?;
                self.decompress_block(handle, &stored[0])
            }
        }
    }

    /// Returns the verified stored bytes of the block that the segment's file has at `offset`.
    fn read_local_block(
        &mut self,
        handle: &BlockHandle,
        offset: u64,
        readahead_end: u64,
    ) -> Result<Bytes, StorageError> {
        let range = offset..BlockHandle { offset, ..*handle }.get_end();
        let stored = self.file.read_range(range, readahead_end)?;
        handle.verify_checksum(stored).map_err(|reason| self.segment.file.report_damage(reason))?;
        Ok(Bytes::copy_from_slice(stored))
    }

    /// Returns a block's offset in the segment's file, unless only the archive holds it.
    fn find_local_offset(&mut self, handle: &BlockHandle) -> Result<Option<u64>, StorageError> {
        let Stage::Archived(object) = self.segment.stage else { return Ok(Some(handle.offset)) };
        let load = || {
            let map: StubMap = self.file.read_value(&object.stub_map)?;
            let size_bytes = size_of_val(&*map);
            Ok((map, size_bytes))
        };
        let key = (self.segment.file.hash, object.stub_map.offset);
        let map = match &mut self.stub_map {
            Some(map) => map,
            empty => empty.insert(self.storage.cache.get_or_load(key, load)?),
        };
        let index = map.binary_search_by_key(&handle.offset, |(offset, _)| *offset).ok();
        Ok(index.map(|index| map[index].1))
    }

    fn create_local_query_error(&self) -> StorageError {
        let object = self.segment.get_object_name();
        StorageError::ArchiveUnavailable { object, reason: "not requested".to_owned() }
    }
}
