//! Writes segments. The bytes depend only on the records and the configuration.

use std::sync::Arc;

use super::{
    BlockEntry, Extent, Root, Segment, SegmentTails, Stage, Table, table_builder::TableBuilder,
};
use crate::{
    StorageError, StoreConfig,
    file::{Directory, FileKind, FileWriter},
    memtable::Memtable,
    record::{RecordId, Stream},
};

/// Places the blocks of a segment's tables in its file.
pub(crate) struct SegmentWriter<'a> {
    file: &'a mut FileWriter,
    config: &'a StoreConfig,
    root: Root,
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
                let config = &directory.storage.config;
                let mut writer = SegmentWriter { file, config, root: Root::default() };
                write_tables(&mut writer)?;
                let mut root = writer.root;
                let changed_tails = tails.write_pages(file, &mut root)?;
                let raw_bytes = root.tables.iter().map(|table| table.raw_bytes).sum();
                Ok((file.write_value(&root)?, raw_bytes, changed_tails))
            })?;
        Ok(Segment { file, root, raw_bytes, extent, stage, changed_tails, held: None })
    }

    pub(super) fn start_table(&self, stream: Stream) -> TableBuilder {
        TableBuilder::new(stream, self.config)
    }

    pub(super) fn get_size_bytes(&self) -> u64 {
        self.file.get_size_bytes()
    }

    /// Writes the first finished block of `table`, if it has one.
    pub(super) fn write_next_block(
        &mut self,
        table: &mut TableBuilder,
    ) -> Result<(), StorageError> {
        if let Some((entry, stored)) = table.finished.pop_front() {
            let handle = self.file.copy_block(&entry.handle, &stored)?;
            table.written.push(BlockEntry { handle, ..entry });
        }
        Ok(())
    }

    #[inline]
    pub(super) fn write_finished_blocks(
        &mut self,
        table: &mut TableBuilder,
    ) -> Result<(), StorageError> {
        while !table.finished.is_empty() {
            self.write_next_block(table)?;
        }
        Ok(())
    }

    /// Writes the remaining blocks of `table` and its index. An empty table is omitted.
    pub(super) fn finish_table(&mut self, mut table: TableBuilder) -> Result<(), StorageError> {
        table.finish_block();
        self.write_finished_blocks(&mut table)?;
        let (stream, entries) = (table.stream, table.written);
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
            let mut table = writer.start_table(stream);
            buffer.sort_records(range).try_for_each(|record| {
                table.append_record(&record);
                writer.write_finished_blocks(&mut table)
            })?;
            writer.finish_table(table)?;
        }
    }
    Ok(())
}
