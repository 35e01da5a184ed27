//! Finds the blocks of one workload's scan in a segment's indexes, without reading a record.

use std::{ops::Range, sync::Arc};

use super::{BlockEntry, SegmentReader};
use crate::{
    MAX_READ_BYTES, StorageError,
    record::{Bound, RecordId, Stream},
};

/// A read of one workload's records.
#[derive(Clone, Copy)]
pub(crate) struct Scan {
    pub workload: u32,
    pub stream: Stream,
    pub bound: Bound,
    /// About how many records the reader needs. It affects only what is read ahead.
    pub expected_count: u32,
}

/// The blocks that can hold records of a scan, in the order of those records.
pub(super) struct WorkloadBlocks {
    scan: Scan,
    /// A block index and a range of it, for each table.
    tables: Vec<(Arc<Vec<BlockEntry>>, Range<usize>)>,
}

impl WorkloadBlocks {
    pub fn find(reader: &mut SegmentReader<'_>, scan: Scan) -> Result<Self, StorageError> {
        let Scan { workload, stream, bound, .. } = scan;
        let is_skipped = |id: &RecordId| id.workload == workload && !bound.includes(id);
        let mut tables = Vec::new();
        for table in reader.read_root()?.list_tables(stream) {
            let entries = reader.read_block_index(table)?;
            let first = entries.partition_point(|entry| entry.last.workload < workload);
            let end = entries.partition_point(|entry| entry.first.workload <= workload).max(first);
            // The records of earlier tables precede each record of this one.
            if entries[first..end].first().is_some_and(|entry| entry.list_ids().any(is_skipped)) {
                tables.clear();
            }
            let skipped_count =
                entries[first..end].partition_point(|entry| is_skipped(&entry.last));
            tables.push((entries, first + skipped_count..end));
        }
        Ok(Self { scan, tables })
    }

    pub fn list_entries(&self) -> impl Iterator<Item = &BlockEntry> + Clone {
        self.tables.iter().flat_map(|(entries, range)| &entries[range.clone()])
    }

    /// Returns the leading blocks that suffice for the expected records or for a full batch, and
    /// whether later ones can be needed too.
    pub fn list_expected_entries(&self) -> (Vec<&BlockEntry>, bool) {
        let Scan { workload, bound, expected_count, .. } = self.scan;
        let mut start_key = if let Bound::Key(key) = bound { Some(key) } else { None };
        let (mut entries, mut own_bytes) = (Vec::new(), 0);
        for entry in self.list_entries() {
            entries.push(entry);
            own_bytes +=
                if entry.has_single_workload() { entry.handle.raw_bytes as usize } else { 0 };
            let mut ids =
                entry.list_ids().filter(|id| id.workload == workload && bound.includes(id));
            let is_last_expected = |id: &RecordId| {
                id.key.saturating_sub(*start_key.get_or_insert(id.key))
                    >= u64::from(expected_count.saturating_sub(1))
            };
            if ids.any(is_last_expected) || own_bytes >= MAX_READ_BYTES {
                return (entries, false);
            }
        }
        (entries, true)
    }
}
