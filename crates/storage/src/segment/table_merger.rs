//! Merges tables of one stream into one, a block at a time.

use std::{cell::RefCell, rc::Rc};

use super::{
    Access, BlockEntry, Segment, SegmentReader, Selection, Table, block_stream::BlockStream,
    table_builder::TableBuilder,
};
use crate::{
    StorageError,
    file::PIECE_SIZE_BYTES,
    record::{RecordCodec, Stream},
};

/// What the cursors of one stream read ahead together, unless each is at a limit.
const READAHEAD_BYTES: u64 = 32 * PIECE_SIZE_BYTES;
const MIN_CURSOR_READAHEAD_BYTES: u64 = 64 << 10;

/// A position in one table of a source segment.
pub(super) struct TableCursor<'a> {
    pub table: Table,
    pub blocks: BlockStream,
    /// The cursors of one segment share its open file.
    reader: Rc<RefCell<SegmentReader<'a>>>,
    block: Vec<u8>,
    block_position: usize,
    codec: RecordCodec,
    /// The workload of the record at `block_position`, if one remains.
    block_workload: Option<u32>,
}

/// Returns a cursor for each table of `stream` in `segments`, in log order.
pub(super) fn open_cursors(
    segments: &[Segment],
    stream: Stream,
) -> Result<Vec<TableCursor<'_>>, StorageError> {
    let mut tables = Vec::new();
    for segment in segments {
        let reader = Rc::new(RefCell::new(SegmentReader::new(segment, Access::Bulk)));
        let root = reader.borrow_mut().read_root()?;
        tables.extend(root.list_tables(stream).map(|table| (reader.clone(), *table)));
    }
    let batch_bytes = (READAHEAD_BYTES / tables.len().max(1) as u64)
        .clamp(MIN_CURSOR_READAHEAD_BYTES, PIECE_SIZE_BYTES);
    let mut cursors = Vec::new();
    for (reader, table) in tables {
        let entries = reader.borrow_mut().read_block_index(&table)?;
        let blocks = BlockStream::new(entries.iter().copied(), batch_bytes);
        let (block, block_position, codec, block_workload) = Default::default();
        cursors.push(TableCursor {
            table,
            blocks,
            reader,
            block,
            block_position,
            codec,
            block_workload,
        });
    }
    Ok(cursors)
}

impl TableCursor<'_> {
    fn peek_workload(&self) -> Option<u32> {
        self.block_workload.or_else(|| Some(self.blocks.entries.front()?.first.workload))
    }

    /// Copies the records of `workload` from the current or the next block, or with `is_copied_whole`
    /// all of the next block.
    fn copy_records(
        &mut self,
        workload: u32,
        builder: &mut TableBuilder,
        selection: &Selection,
        is_copied_whole: bool,
    ) -> Result<(), StorageError> {
        let (keys, mut reader) =
            (selection.get_keys(workload, builder.stream), self.reader.borrow_mut());
        if self.block_workload.take().is_none() {
            let (entry, stored) =
                self.blocks.read_block(&mut reader)?.expect("the cursor has a block");
            if is_copied_whole
                || (entry.has_single_workload()
                    && entry.handle.raw_bytes as usize >= builder.get_block_size_bytes()
                    && keys.covers(entry.first.key, entry.last.key))
            {
                builder.copy_block(entry, stored);
                return Ok(());
            }
            self.block = reader.decompress_block(&entry.handle, &stored)?;
            (self.block_position, self.codec) = (0, RecordCodec::default());
        }
        let mut remainder = &self.block[self.block_position..];
        while !remainder.is_empty() {
            let mut codec = self.codec;
            let record = codec.decode_record(&mut remainder).map_err(reader.wrap_decode())?;
            if record.id.workload != workload {
                self.block_workload = Some(record.id.workload);
                break;
            }
            (self.block_position, self.codec) = (self.block.len() - remainder.len(), codec);
            if keys.keeps_record(record.id) {
                builder.append_record(&record);
            }
        }
        Ok(())
    }
}

/// The cursors are in log order, so concatenating them for each workload sorts its records.
pub(super) struct TableMerger<'a> {
    pub builder: TableBuilder,
    cursors: Vec<TableCursor<'a>>,
    selection: &'a Selection,
    /// Whether the only cursor's blocks are copied as they are.
    is_copy: bool,
    /// The next workload, and the first cursor that has it.
    next: Option<(u32, usize)>,
}

impl<'a> TableMerger<'a> {
    pub fn new(
        builder: TableBuilder,
        cursors: Vec<TableCursor<'a>>,
        selection: &'a Selection,
    ) -> Self {
        let mut merger = Self { builder, cursors, selection, is_copy: false, next: None };
        merger.next = merger.find_least_workload();
        merger
    }

    /// Like [`Self::new`], for a `selection` that keeps every record.
    pub fn new_unfiltered(
        builder: TableBuilder,
        cursors: Vec<TableCursor<'a>>,
        selection: &'a Selection,
    ) -> Self {
        Self { is_copy: cursors.len() == 1, ..Self::new(builder, cursors, selection) }
    }

    fn find_least_workload(&self) -> Option<(u32, usize)> {
        let cursors = self.cursors.iter().enumerate();
        cursors.filter_map(|(index, cursor)| Some((cursor.peek_workload()?, index))).min()
    }

    pub fn peek_workload(&self) -> Option<u32> {
        self.next.map(|(workload, _)| workload)
    }

    /// Passes at most one block's records of the next workload to `builder`.
    pub fn copy_records(&mut self) -> Result<(), StorageError> {
        let Some((workload, index)) = self.next else { return Ok(()) };
        self.cursors[index].copy_records(
            workload,
            &mut self.builder,
            self.selection,
            self.is_copy,
        )?;
        let has_workload = |index: &usize| self.cursors[*index].peek_workload() == Some(workload);
        let index = (index..self.cursors.len()).find(has_workload);
        self.next = index.map(|index| (workload, index)).or_else(|| self.find_least_workload());
        Ok(())
    }

    /// Merges until `builder` has a finished block, and returns the first one unless the table has ended.
    pub fn peek_block(&mut self) -> Result<Option<BlockEntry>, StorageError> {
        while self.builder.finished.is_empty() && self.next.is_some() {
            self.copy_records()?;
        }
        if self.next.is_none() {
            self.builder.finish_block();
        }
        Ok(self.builder.finished.front().map(|(entry, _)| *entry))
    }
}
