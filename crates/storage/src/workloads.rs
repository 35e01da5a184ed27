//! The workload table of a checkpoint, in immutable runs of rows sorted by workload index.
//!
//! A flush writes one run with the workloads that changed. The newest row of a workload is in
//! effect. journal/workload-table.md has the alternatives.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    LogIndex, WorkloadIndex,
    codec::{DecodeError, decode_prefix, encode_into},
};

use crate::{
    StorageError,
    file::{BlockHandle, Directory, FileKind, FileReader, FileWriter, StoredFile},
    fs::WriteMode,
    record::Tails,
};

/// Rows from this index on hold other state of the service than workloads, and have no tails.
pub const FIRST_AUXILIARY_ROW: u32 = 1 << 31;

/// Receives the stored state of each workload and of each auxiliary row, in index order.
pub type WorkloadVisitor<'a> = dyn FnMut(WorkloadIndex, &[u8]) -> Result<(), DecodeError> + 'a;
type RowWriter<'a> = dyn FnMut(Row<'_>) -> Result<(), StorageError> + 'a;

#[derive(Serialize, Deserialize)]
pub(crate) struct Row<'a> {
    pub workload: u32,
    pub tails: Tails,
    /// The service's state of the workload. Empty if that of an older row is in effect.
    #[serde(with = "serde_bytes")]
    pub state: &'a [u8],
}

/// A run's entry in the manifest.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WorkloadRun {
    pub file: Arc<StoredFile>,
    /// The handle of each block. A block is a sequence of [`Row`].
    root: BlockHandle,
    pub row_count: u64,
    /// The highest workload index plus 1.
    pub workload_end: u32,
    pub first_index: LogIndex,
    pub last_index: LogIndex,
    /// Whether it replaces rows that must leave the disk.
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    pub erases_rows: bool,
}

impl WorkloadRun {
    /// `write_rows` passes the rows to its argument in workload order.
    pub fn write_run(
        directory: &Arc<Directory>,
        (first_index, last_index): (LogIndex, LogIndex),
        write_rows: impl FnOnce(&mut RowWriter<'_>) -> Result<(), StorageError>,
    ) -> Result<Self, StorageError> {
        let (mut row_count, mut row_end, mut workload_end) = (0, 0, 0);
        let (file, root) = FileWriter::write_file(directory, FileKind::Workloads, |writer| {
            let (mut handles, mut block) = (Vec::new(), Vec::new());
            write_rows(&mut |row| {
                assert!(row.workload >= row_end, "the rows of a run are sorted by workload");
                (row_count, row_end) = (row_count + 1, row.workload + 1);
                if row.workload < FIRST_AUXILIARY_ROW {
                    workload_end = row_end;
                }
                if block.len() >= directory.storage.config.block_size_bytes {
                    handles.push(writer.write_block(&block)?);
                    block.clear();
                }
                encode_into(&row, &mut block);
                Ok(())
            })?;
            handles.push(writer.write_block(&block)?);
            writer.write_value(&handles)
        })?;
        Ok(Self {
            file,
            root,
            row_count,
            workload_end,
            first_index,
            last_index,
            erases_rows: false,
        })
    }

    /// Merges consecutive runs, oldest first.
    pub fn merge_runs(runs: &[Self]) -> Result<Self, StorageError> {
        let indexes = (runs[0].first_index, runs[runs.len() - 1].last_index);
        Self::write_run(runs[0].file.get_directory(), indexes, |write_row| {
            Self::scan_runs(runs, write_row)
        })
    }

    /// Visits the row in effect of each workload in `runs`, which are oldest first.
    pub fn scan_runs(
        runs: &[Self],
        mut visit: impl FnMut(Row<'_>) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let mut cursors = runs.iter().map(RunCursor::open).collect::<Result<Vec<_>, _>>()?;
        while let Some(workload) = cursors.iter().filter_map(|cursor| cursor.workload).min() {
            let mut row = Row { workload, tails: Tails::default(), state: &[] };
            for cursor in cursors.iter().filter(|cursor| cursor.workload == Some(workload)) {
                row.tails = cursor.tails;
                if !cursor.state.is_empty() {
                    row.state = &cursor.block[cursor.state.clone()];
                }
            }
            visit(row)?;
            let mut visited = cursors.iter_mut().filter(|cursor| cursor.workload == Some(workload));
            visited.try_for_each(RunCursor::advance_row)?;
        }
        Ok(())
    }
}

struct RunCursor<'a> {
    file: &'a StoredFile,
    reader: FileReader<'a>,
    unread_handles: std::vec::IntoIter<BlockHandle>,
    block: Vec<u8>,
    /// Of the current row. `None` at the end of the run.
    workload: Option<u32>,
    tails: Tails,
    /// In `block`. The next row starts at its end.
    state: Range<usize>,
}

impl<'a> RunCursor<'a> {
    fn open(run: &'a WorkloadRun) -> Result<Self, StorageError> {
        let mut reader = FileReader::new(&run.file, WriteMode::Direct);
        let unread_handles = reader.read_value::<Vec<_>>(&run.root)?.into_iter();
        let (block, workload, tails, state) = Default::default();
        let mut cursor =
            Self { file: &run.file, reader, unread_handles, block, workload, tails, state };
        cursor.advance_row().map(|()| cursor)
    }

    #[inline]
    fn advance_row(&mut self) -> Result<(), StorageError> {
        self.workload = None;
        while self.state.end == self.block.len() {
            let Some(handle) = self.unread_handles.next() else { return Ok(()) };
            (self.block, self.state) = (self.reader.read_block(&handle, u64::MAX)?, 0..0);
        }
        let mut remainder = &self.block[self.state.end..];
        let row: Row =
            decode_prefix(&mut remainder).map_err(|error| self.file.report_damage(error))?;
        let end = self.block.len() - remainder.len();
        (self.workload, self.tails) = (Some(row.workload), row.tails);
        self.state = end - row.state.len()..end;
        Ok(())
    }
}
