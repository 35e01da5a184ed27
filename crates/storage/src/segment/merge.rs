//! Rewrites consecutive segments as one, for merges and for trimming.
//!
//! A block of a single workload and a full output table are copied without recompression.

use super::{
    Access, BlockEntry, Extent, OpenFaults, Segment, SegmentReader, SegmentWriter, Selection,
    Stage, Table,
    tails::{SegmentTails, read_all_tails, read_changed_tails},
};
use crate::{
    StorageError,
    record::{RecordCodec, Stream},
};

const KEYED_STREAMS: [Stream; 3] = [Stream::Inputs, Stream::Chunks, Stream::Snapshots];

/// Merges the segments of `history` from `start`. Thins their snapshots if `stage` is `Final`.
pub(crate) fn merge_segments(
    history: &[Segment],
    start: usize,
    stage: Stage,
) -> Result<Segment, StorageError> {
    let (previous, segments) = history.split_at(start);
    let last = segments.last().expect("a merge has at least one segment");
    let directory = last.file.get_directory();
    let config = &directory.storage.config;
    let selection = if stage == Stage::Final {
        let tails = (&read_all_tails(previous)?[..], &read_all_tails(history)?[..]);
        Selection::select_for_thinning(segments, tails, config.max_thinned_gap_inputs)?
    } else {
        Selection::default()
    };
    let Extent { first_index, first_sequence, .. } = segments[0].extent;
    let extent = Extent { first_index, first_sequence, ..last.extent };
    let (all_tails, changed_tails);
    let tails = if stage != Stage::Final
        && segments.iter().all(|segment| segment.changed_tails.is_some())
    {
        changed_tails = read_changed_tails(segments)?;
        SegmentTails::Changed(&changed_tails)
    } else {
        all_tails = read_all_tails(history)?;
        SegmentTails::All(&all_tails)
    };
    SegmentWriter::write_segment(directory, extent, stage, tails, |writer| {
        for stream in KEYED_STREAMS {
            let tables = list_tables(segments, stream)?;
            merge_tables(writer, stream, open_cursors(&tables)?, &selection)?;
        }
        let output_tables = list_tables(segments, Stream::Outputs)?;
        let mut tables = output_tables.as_slice();
        while let Some((_, first_table)) = tables.first() {
            let mut size_bytes = first_table.raw_bytes;
            let fitting_tables = tables[1..].iter().take_while(|(_, table)| {
                size_bytes += table.raw_bytes;
                size_bytes <= config.output_table_size_bytes
            });
            let (group, remainder) = tables.split_at(1 + fitting_tables.count());
            match group {
                [(segment, table)] => copy_table(writer, segment, table)?,
                _ => merge_tables(writer, Stream::Outputs, open_cursors(group)?, &selection)?,
            }
            tables = remainder;
        }
        Ok(())
    })
}

/// Replaces `segments`, which start the history and end before the horizon, with a base segment.
pub(crate) fn trim_segments(
    segments: &[Segment],
    faults: &OpenFaults,
) -> Result<Segment, StorageError> {
    write_base(segments, 0, faults, &select_kept_records(segments, faults)?)
}

/// Returns the selection for the keyed streams, and that for the outputs.
fn select_kept_records(
    segments: &[Segment],
    faults: &OpenFaults,
) -> Result<(Selection, Selection), StorageError> {
    let mut selection = Selection::select_for_trimming(segments)?;
    let output_selection = selection.add_rejections(&faults.list_rejections(segments)?);
    Ok((selection, output_selection))
}

/// Rewrites `bases[index]` without its trimmed records. Returns `None` if most of it would remain.
pub(crate) fn compact_base(
    bases: &[Segment],
    index: usize,
    faults: &OpenFaults,
) -> Result<Option<Segment>, StorageError> {
    let (selections, base) = (select_kept_records(bases, faults)?, &bases[index]);
    let mut min_kept_bytes = 0;
    for stream in KEYED_STREAMS {
        for cursor in open_cursors(&list_tables(std::slice::from_ref(base), stream)?)? {
            let is_kept = |entry: &&BlockEntry| {
                entry.has_single_workload()
                    && selections
                        .0
                        .get_keys(entry.first.workload, stream)
                        .covers(entry.first.key, entry.last.key)
            };
            let handles = cursor.entries.iter().filter(is_kept).map(|entry| entry.handle);
            min_kept_bytes += handles.map(|handle| handle.get_end() - handle.offset).sum::<u64>();
        }
    }
    let is_useful = 2 * min_kept_bytes < base.file.size_bytes;
    is_useful.then(|| write_base(&bases[..=index], index, faults, &selections)).transpose()
}

/// Writes the selected records of the segments of `history` from `start`.
fn write_base(
    history: &[Segment],
    start: usize,
    faults: &OpenFaults,
    (selection, output_selection): &(Selection, Selection),
) -> Result<Segment, StorageError> {
    let last = history.last().expect("a trim has at least one segment");
    let first_index = history[start].extent.first_index;
    let extent = Extent { first_index, first_sequence: last.extent.sequence_end, ..last.extent };
    let (all_tails, changed_tails);
    let tails =
        if start > 0 && history[start..].iter().all(|segment| segment.changed_tails.is_some()) {
            changed_tails = read_changed_tails(&history[start..])?;
            SegmentTails::Changed(&changed_tails)
        } else {
            all_tails = read_all_tails(history)?;
            SegmentTails::All(&all_tails)
        };
    SegmentWriter::write_segment(last.file.get_directory(), extent, Stage::Base, tails, |writer| {
        for stream in KEYED_STREAMS {
            let (mut cursors, mut previous_tails) =
                (Vec::new(), read_all_tails(&history[..start])?);
            for (index, segment) in history.iter().enumerate().skip(start) {
                let tails = read_all_tails(&history[..=index])?;
                for mut cursor in
                    open_cursors(&list_tables(std::slice::from_ref(segment), stream)?)?
                {
                    let is_needed = |entry: &_| {
                        selection.is_block_needed(stream, entry, &previous_tails, &tails)
                    };
                    cursor.entries.retain(is_needed);
                    cursors.push(cursor);
                }
                previous_tails = tails;
            }
            merge_tables(writer, stream, cursors, selection)?;
        }
        let mut cursors = Vec::new();
        for segment in history[start..].chunks(1).take_while(|_| !faults.is_empty()) {
            for mut cursor in open_cursors(&list_tables(segment, Stream::Outputs)?)? {
                cursor.entries.retain(|entry| faults.intersects_block(entry));
                cursors.extend((!cursor.entries.is_empty()).then_some(cursor));
            }
        }
        merge_tables(writer, Stream::Outputs, cursors, output_selection)
    })
}

fn list_tables(
    segments: &[Segment],
    stream: Stream,
) -> Result<Vec<(&Segment, Table)>, StorageError> {
    let mut tables = Vec::new();
    for segment in segments {
        let root = SegmentReader::new(segment, Access::Bulk).read_root()?;
        tables.extend(root.list_tables(stream).map(|table| (segment, *table)));
    }
    Ok(tables)
}

fn copy_table(
    writer: &mut SegmentWriter<'_>,
    segment: &Segment,
    table: &Table,
) -> Result<(), StorageError> {
    let mut reader = SegmentReader::new(segment, Access::Bulk);
    for entry in reader.read_block_index(table)?.iter() {
        writer.copy_block(
            entry,
            reader.read_stored_block(&entry.handle, table.block_index.offset)?,
        )?;
    }
    writer.finish_table(table.stream)
}

/// `cursors` are in log order, so concatenating them for each workload sorts its records.
fn merge_tables(
    writer: &mut SegmentWriter<'_>,
    stream: Stream,
    mut cursors: Vec<TableCursor<'_>>,
    selection: &Selection,
) -> Result<(), StorageError> {
    while let Some(workload) = cursors.iter().filter_map(TableCursor::peek_workload).min() {
        for cursor in &mut cursors {
            cursor.copy_workload(writer, workload, stream, selection)?;
        }
    }
    writer.finish_table(stream)
}

fn open_cursors<'a>(tables: &[(&'a Segment, Table)]) -> Result<Vec<TableCursor<'a>>, StorageError> {
    let open_cursor = |&(segment, table): &(&'a Segment, Table)| {
        let mut reader = SegmentReader::new(segment, Access::Bulk);
        Ok(TableCursor {
            entries: reader.read_block_index(&table)?.iter().rev().copied().collect(),
            reader,
            readahead_end: table.block_index.offset,
            block: Vec::new(),
            block_position: 0,
            codec: RecordCodec::default(),
            block_workload: None,
        })
    };
    tables.iter().map(open_cursor).collect()
}

struct TableCursor<'a> {
    reader: SegmentReader<'a>,
    readahead_end: u64,
    /// The unread blocks, last first.
    entries: Vec<BlockEntry>,
    block: Vec<u8>,
    block_position: usize,
    codec: RecordCodec,
    /// The workload of the record at `block_position`, if one remains.
    block_workload: Option<u32>,
}

impl TableCursor<'_> {
    fn peek_workload(&self) -> Option<u32> {
        self.block_workload.or_else(|| Some(self.entries.last()?.first.workload))
    }

    fn copy_workload(
        &mut self,
        writer: &mut SegmentWriter<'_>,
        workload: u32,
        stream: Stream,
        selection: &Selection,
    ) -> Result<(), StorageError> {
        let keys = selection.get_keys(workload, stream);
        let min_copied_bytes =
            self.reader.segment.file.get_directory().storage.config.block_size_bytes;
        while self.peek_workload() == Some(workload) {
            if self.block_workload.take().is_none() {
                let entry = self.entries.pop().expect("peek_workload found a block");
                if entry.has_single_workload()
                    && entry.handle.raw_bytes as usize >= min_copied_bytes
                    && keys.covers(entry.first.key, entry.last.key)
                {
                    writer.copy_block(
                        &entry,
                        self.reader.read_stored_block(&entry.handle, self.readahead_end)?,
                    )?;
                    continue;
                }
                self.block = self.reader.read_block(&entry.handle, self.readahead_end)?;
                (self.block_position, self.codec) = (0, RecordCodec::default());
            }
            let mut remainder = &self.block[self.block_position..];
            while !remainder.is_empty() {
                let mut codec = self.codec;
                let record =
                    codec.decode_record(&mut remainder).map_err(self.reader.wrap_decode())?;
                if record.id.workload != workload {
                    self.block_workload = Some(record.id.workload);
                    break;
                }
                (self.block_position, self.codec) = (self.block.len() - remainder.len(), codec);
                if keys.keeps_any(record.id.key, record.id) {
                    writer.append_record(&record)?;
                }
            }
        }
        Ok(())
    }
}
