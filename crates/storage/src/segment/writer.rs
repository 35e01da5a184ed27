//! Writes segments. The bytes depend only on the records and the configuration.

use std::sync::Arc;

use super::{BlockEntry, Extent, Root, Segment, SegmentTails, Stage, Table};
use crate::{
    StorageError,
    file::{Directory, FileKind, FileWriter},
    memtable::Memtable,
    record::{Record, RecordCodec, RecordId, Stream},
};

/// Receives each table's records in order of workload and key.
pub(crate) struct SegmentWriter<'a> {
    file: &'a mut FileWriter,
    block_size_bytes: usize,
    root: Root,
    /// The finished blocks of the current table.
    entries: Vec<BlockEntry>,
    block: Vec<u8>,
    block_first: RecordId,
    block_record_count: u32,
    codec: RecordCodec,
}

impl SegmentWriter<'_> {
    /// Writes and syncs a segment with the tables that `write_tables` writes.
    pub fn write_segment(
        directory: &Arc<Directory>,
        extent: Extent,
        stage: Stage,
        tails: SegmentTails<'_>,
        write_tables: impl FnOnce(&mut SegmentWriter<'_>) -> Result<(), StorageError>,
    ) -> Result<Segment, StorageError> {
        let (file, (root, raw_bytes, changed_tails)) =
            FileWriter::write_file(directory, FileKind::Segment, |file| {
                let mut writer = SegmentWriter {
                    file,
                    block_size_bytes: directory.storage.config.block_size_bytes,
                    root: Root::default(),
                    entries: Vec::new(),
                    block: Vec::new(),
                    block_first: RecordId::default(),
                    block_record_count: 0,
                    codec: RecordCodec::default(),
                };
                write_tables(&mut writer)?;
                let mut root = writer.root;
                let changed_tails = tails.write_pages(file, &mut root)?;
                let raw_bytes = root.tables.iter().map(|table| table.raw_bytes).sum();
                Ok((file.write_value(&root)?, raw_bytes, changed_tails))
            })?;
        Ok(Segment { file, root, raw_bytes, extent, stage, changed_tails })
    }

    #[inline]
    pub fn append_record(&mut self, record: &Record<'_>) -> Result<(), StorageError> {
        if self.block_record_count == 0 {
            self.block_first = record.id;
        }
        self.block_record_count += 1;
        self.codec.encode_record(record, &mut self.block);
        if self.block.len() >= self.block_size_bytes { self.finish_block() } else { Ok(()) }
    }

    /// Appends a block of another segment without decompressing it.
    pub fn copy_block(&mut self, entry: &BlockEntry, stored: &[u8]) -> Result<(), StorageError> {
        self.finish_block()?;
        let handle = self.file.copy_block(&entry.handle, stored)?;
        self.entries.push(BlockEntry { handle, ..*entry });
        Ok(())
    }

    /// Ends the current table. An empty table is omitted.
    pub fn finish_table(&mut self, stream: Stream) -> Result<(), StorageError> {
        self.finish_block()?;
        let entries = std::mem::take(&mut self.entries);
        for [previous, next] in entries.array_windows() {
            let get_position = |id: RecordId| (id.workload, id.key);
            assert!(
                get_position(previous.last) < get_position(next.first),
                "blocks out of order: stream={stream:?}, previous={:?}, next={:?}",
                previous.last,
                next.first
            );
        }
        if !entries.is_empty() {
            self.root.tables.push(Table {
                stream,
                record_count: entries.iter().map(|entry| u64::from(entry.record_count)).sum(),
                raw_bytes: entries.iter().map(|entry| u64::from(entry.handle.raw_bytes)).sum(),
                block_index: self.file.write_value(&entries)?,
            });
        }
        Ok(())
    }

    fn finish_block(&mut self) -> Result<(), StorageError> {
        if self.block_record_count > 0 {
            self.entries.push(BlockEntry {
                first: self.block_first,
                last: std::mem::take(&mut self.codec).previous,
                record_count: std::mem::take(&mut self.block_record_count),
                handle: self.file.write_block(&self.block)?,
            });
            self.block.clear();
        }
        Ok(())
    }
}

/// Writes the tables of a sealed memtable.
pub(crate) fn write_memtable(
    writer: &mut SegmentWriter<'_>,
    memtable: &Memtable,
    output_table_size_bytes: u64,
) -> Result<(), StorageError> {
    for stream in Stream::ALL {
        let buffer = memtable.get_stream(stream);
        let size_bytes =
            if stream == Stream::Outputs { output_table_size_bytes as usize } else { usize::MAX };
        for range in buffer.split_records(size_bytes) {
            buffer.sort_records(range).try_for_each(|record| writer.append_record(&record))?;
            writer.finish_table(stream)?;
        }
    }
    Ok(())
}
