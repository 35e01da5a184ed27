//! Rewrites consecutive segments as one, for merges and for trimming.
//!
//! A block of a single workload and a full output table are copied without recompression.

use super::{
    BlockEntry, Extent, OpenFaults, Segment, SegmentWriter, Selection, Stage,
    clustered_layout::{OUTPUT_TABLE_COUNT, write_keyed_blocks, write_output_blocks},
    table_merger::{TableCursor, TableMerger, open_cursors},
    tails::{SegmentTails, read_all_tails, read_changed_tails},
    thinning::select_for_thinning,
};
use crate::{StorageError, record::Stream};

const KEYED_STREAMS: [Stream; 3] = [Stream::Inputs, Stream::Chunks, Stream::Snapshots];

/// Merges the segments of `history` from `start`. Thins their snapshots and deltas if `stage` is `Final`.
pub(crate) fn merge_segments(
    history: &[Segment],
    start: usize,
    stage: Stage,
) -> Result<Segment, StorageError> {
    let (previous, segments) = history.split_at(start);
    let last = segments.last().expect("a merge has at least one segment");
    let directory = last.file.get_directory();
    let config = &directory.storage.config;
    let is_clustered = stage == Stage::Final
        && matches!(last.stage, Stage::Mergeable { is_clustered_when_final: true, .. });
    let selection = if stage == Stage::Final {
        let tails = (&read_all_tails(previous)?[..], &read_all_tails(history)?[..]);
        select_for_thinning(segments, tails, config.max_thinned_gap_inputs, is_clustered)?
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
        let mut mergers = Vec::new();
        for stream in KEYED_STREAMS {
            let cursors = open_cursors(segments, stream)?;
            mergers.push(TableMerger::new(writer.start_table(stream), cursors, &selection));
        }
        let cursors = open_cursors(segments, Stream::Outputs)?;
        let output_bytes: u64 = cursors.iter().map(|cursor| cursor.table.raw_bytes).sum();
        let min_table_bytes = if is_clustered { output_bytes / OUTPUT_TABLE_COUNT } else { 0 };
        for group in group_tables(cursors, config.output_table_size_bytes.max(min_table_bytes)) {
            let builder = writer.start_table(Stream::Outputs);
            mergers.push(TableMerger::new_unfiltered(builder, group, &selection));
        }
        if is_clustered {
            let (keyed, outputs) = mergers.split_at_mut(KEYED_STREAMS.len());
            // A workload's snapshots then precede its chunks and its inputs, which can be far larger.
            keyed.reverse();
            write_keyed_blocks(writer, keyed)?;
            write_output_blocks(writer, outputs)?;
        }
        mergers.into_iter().try_for_each(|merger| write_table(writer, merger))
    })
}

/// Splits `cursors` into the longest groups that do not exceed `max_bytes`, or have one table.
fn group_tables(cursors: Vec<TableCursor<'_>>, max_bytes: u64) -> Vec<Vec<TableCursor<'_>>> {
    let (mut groups, mut size_bytes) = (Vec::<Vec<_>>::new(), 0);
    for cursor in cursors {
        size_bytes += cursor.table.raw_bytes;
        match groups.last_mut().filter(|_| size_bytes <= max_bytes) {
            Some(group) => group.push(cursor),
            None => {
                size_bytes = cursor.table.raw_bytes;
                groups.push(vec![cursor]);
            }
        }
    }
    groups
}

/// Writes the remaining blocks of a table consecutively, and its index.
pub(super) fn write_table(
    writer: &mut SegmentWriter<'_>,
    mut merger: TableMerger<'_>,
) -> Result<(), StorageError> {
    while merger.peek_block()?.is_some() {
        writer.write_finished_blocks(&mut merger.builder)?;
    }
    writer.finish_table(merger.builder)
}

/// Replaces `segments`, which start the history and end before the horizon, with a base segment.
pub(crate) fn trim_segments(
    segments: &[Segment],
    faults: &OpenFaults,
    input_floors: &std::collections::BTreeMap<u32, u64>,
) -> Result<Segment, StorageError> {
    let mut selections = select_kept_records(segments, faults)?;
    input_floors
        .iter()
        .for_each(|(workload, floor)| selections.0.set_input_floor(*workload, *floor));
    write_base(segments, 0, faults, &selections)
}

/// Returns the selection for the keyed streams, and that for the outputs.
pub(super) fn select_kept_records(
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
        for cursor in open_cursors(std::slice::from_ref(base), stream)? {
            let is_kept = |entry: &&BlockEntry| {
                entry.has_single_workload()
                    && selections
                        .0
                        .get_keys(entry.first.workload, stream)
                        .covers(entry.first.key, entry.last.key)
            };
            let handles = cursor.blocks.entries.iter().filter(is_kept).map(|entry| entry.handle);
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
    selections: &(Selection, Selection),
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
        write_base_tables(writer, history, start, faults, selections)
    })
}

pub(super) fn write_base_tables(
    writer: &mut SegmentWriter<'_>,
    history: &[Segment],
    start: usize,
    faults: &OpenFaults,
    (selection, output_selection): &(Selection, Selection),
) -> Result<(), StorageError> {
    for stream in KEYED_STREAMS {
        let (mut cursors, mut previous_tails) = (Vec::new(), read_all_tails(&history[..start])?);
        for (index, segment) in history.iter().enumerate().skip(start) {
            let tails = read_all_tails(&history[..=index])?;
            for mut cursor in open_cursors(std::slice::from_ref(segment), stream)? {
                let is_needed =
                    |entry: &_| selection.is_block_needed(stream, entry, &previous_tails, &tails);
                cursor.blocks.entries.retain(is_needed);
                cursors.push(cursor);
            }
            previous_tails = tails;
        }
        write_table(writer, TableMerger::new(writer.start_table(stream), cursors, selection))?;
    }
    let mut cursors = Vec::new();
    for segment in history[start..].chunks(1).take_while(|_| !faults.is_empty()) {
        for mut cursor in open_cursors(segment, Stream::Outputs)? {
            cursor.blocks.entries.retain(|entry| faults.intersects_block(entry));
            cursors.extend((!cursor.blocks.entries.is_empty()).then_some(cursor));
        }
    }
    let builder = writer.start_table(Stream::Outputs);
    write_table(writer, TableMerger::new(builder, cursors, output_selection))
}
