//! Finds the rejections that a trim keeps, so that a redrive can still append their inputs.

use std::collections::BTreeMap;

use tailfold_protocol::{codec::DecodeError, fault::FaultRange, records::OutputBody};

use super::{Access, BlockEntry, Segment, SegmentReader};
use crate::{
    StorageError,
    record::{Record, RecordId, Stream},
    record_sources::decode_output,
};

impl Segment {
    /// The outputs of a base are the rejections that were open at its trim.
    pub fn count_outputs(&self) -> Result<u64, StorageError> {
        let root = SegmentReader::new(self, Access::Bulk).read_root()?;
        Ok(root.list_tables(Stream::Outputs).map(|table| table.record_count).sum())
    }
}

/// The ranges of open faults, by workload index.
#[derive(Default)]
pub(crate) struct OpenFaults(BTreeMap<u32, Vec<FaultRange>>);

impl OpenFaults {
    pub(super) fn add_ranges(&mut self, workload: u32, ranges: Vec<FaultRange>) {
        self.0.extend((!ranges.is_empty()).then_some((workload, ranges)));
    }

    /// Returns false only if the block of outputs has none in a range.
    pub(super) fn intersects_block(&self, BlockEntry { first, last, .. }: &BlockEntry) -> bool {
        let mut workloads = self.0.range(first.workload..=last.workload);
        workloads.any(|(&workload, ranges)| {
            ranges.iter().any(|range| {
                (first.workload, first.order) < (workload, range.end.0)
                    && (workload, range.start.0) <= (last.workload, last.order)
            })
        })
    }

    /// Returns the rejections of `segments` that are in a range, by workload and key.
    pub fn list_rejections(&self, segments: &[Segment]) -> Result<Vec<RecordId>, StorageError> {
        let mut rejections = Vec::new();
        for segment in segments.iter().take_while(|_| !self.is_empty()) {
            let mut reader = SegmentReader::new(segment, Access::Bulk);
            for table in reader.read_root()?.list_tables(Stream::Outputs) {
                let entries = reader.read_block_index(table)?;
                let entries = entries.iter().filter(|entry| self.intersects_block(entry));
                reader.scan_blocks(entries.copied(), |record| {
                    rejections.extend(self.is_open_rejection(record)?.then_some(record.id));
                    Ok(())
                })?;
            }
        }
        rejections.sort_by_key(|id| id.workload);
        Ok(rejections)
    }

    fn is_open_rejection(&self, record: &Record<'_>) -> Result<bool, DecodeError> {
        let Some(ranges) = self.0.get(&record.id.workload) else { return Ok(false) };
        let output = decode_output(record)?;
        Ok(matches!(output.body, OutputBody::Rejected { .. })
            && FaultRange::contains_offset(ranges, output.input_offset))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
