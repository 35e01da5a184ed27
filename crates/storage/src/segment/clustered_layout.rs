//! The order of the blocks in a final segment, from format version 5.
//!
//! ```text
//! | snapshots, chunks and inputs of workload 0, 1, ... | outputs of workload 0, 1, ... | indexes |
//! ```
//!
//! The tables are those of any segment, but their blocks are interleaved by workload, so each of the
//! two regions has a workload's records in one range. The outputs form a matrix that is stored by rows:
//! a workload reads its row with one request, and a subscription reads a table, which is a column, with
//! one request for each block. See journal/archive-reads.md.

use std::{cmp::Reverse, collections::BinaryHeap};

use super::{SegmentWriter, block_runs::MAX_GAP_BYTES, table_merger::TableMerger};
use crate::StorageError;

/// The output tables grow so that a segment has about this many. A quiet workload reads one block of
/// each, and a subscription sorts one at a time.
pub(super) const OUTPUT_TABLE_COUNT: u64 = 64;

/// Writes the blocks of tables whose records belong together. A block ends early if other tables have
/// moved the file's end too far from its first record's neighbors.
pub(super) fn write_keyed_blocks(
    writer: &mut SegmentWriter<'_>,
    mergers: &mut [TableMerger<'_>],
) -> Result<(), StorageError> {
    // The file's size when each table's open block received its first record.
    let mut block_starts = vec![0; mergers.len()];
    while let Some((_, index)) = (mergers.iter().enumerate())
        .filter_map(|(index, merger)| Some((merger.peek_workload()?, index)))
        .min()
    {
        let was_open = mergers[index].builder.has_open_block();
        mergers[index].copy_records()?;
        let builder = &mut mergers[index].builder;
        let has_new_block = !was_open || !builder.finished.is_empty();
        writer.write_finished_blocks(builder)?;
        if has_new_block {
            block_starts[index] = writer.get_size_bytes();
        }
        for (TableMerger { builder, .. }, start) in mergers.iter_mut().zip(&block_starts) {
            if writer.get_size_bytes() - start > MAX_GAP_BYTES / 2 {
                builder.finish_block();
                writer.write_finished_blocks(builder)?;
            }
        }
    }
    for TableMerger { builder, .. } in mergers {
        builder.finish_block();
        writer.write_finished_blocks(builder)?;
    }
    Ok(())
}

/// Writes the blocks of the output tables in the order of their workloads. The blocks that a busy
/// workload has to itself precede those that it shares with later workloads.
pub(super) fn write_output_blocks(
    writer: &mut SegmentWriter<'_>,
    mergers: &mut [TableMerger<'_>],
) -> Result<(), StorageError> {
    let get_priority = |merger: &mut TableMerger<'_>, index: usize| {
        let entry = merger.peek_block()?;
        Ok::<_, StorageError>(
            entry.map(|entry| Reverse((entry.first.workload, entry.last.workload, index))),
        )
    };
    let mut queue = BinaryHeap::new();
    for (index, merger) in mergers.iter_mut().enumerate() {
        queue.extend(get_priority(merger, index)?);
    }
    while let Some(Reverse((.., index))) = queue.pop() {
        writer.write_next_block(&mut mergers[index].builder)?;
        queue.extend(get_priority(&mut mergers[index], index)?);
    }
    Ok(())
}
