//! An output table in sequence order, which a subscription reads a part at a time.

use super::{ScanEnd, SegmentReader, Table};
use crate::{
    StorageError,
    file::{BlockHandle, decode_block, encode_block},
    record::{Record, RecordCodec, RecordId, Visitor},
};

/// Bounds the allocation for a table whose `raw_bytes` is wrong.
const MAX_RESERVED_TABLE_BYTES: u64 = 64 << 20;
/// A scan decodes at most this many bytes before its first record.
const PAGE_BYTES: usize = 16 << 10;

pub(super) struct SortedTable {
    pages: Vec<Page>,
    pub is_compressed: bool,
    pub size_bytes: u64,
}

/// The encodings of consecutive outputs.
struct Page {
    sequence_end: u64,
    handle: BlockHandle,
    stored: Vec<u8>,
}

impl SortedTable {
    /// Returns the table and its size in bytes. One that a final merge has enlarged is compressed,
    /// so that it takes about as much memory as others.
    pub fn read(
        reader: &mut SegmentReader<'_>,
        table: &Table,
        first_sequence: u64,
    ) -> Result<(Self, usize), StorageError> {
        let file = &reader.segment.file;
        let capacity_bytes = table.raw_bytes.min(MAX_RESERVED_TABLE_BYTES);
        let (mut payloads, mut stored) = (Vec::with_capacity(capacity_bytes as usize), Vec::new());
        reader.scan_table(table, |record| {
            let start = payloads.len() as u32;
            payloads.extend_from_slice(record.payload);
            stored.push((record.sequence, (record.id, start..payloads.len() as u32)));
            Ok(())
        })?;
        let (expected, actual) = (table.record_count, stored.len());
        if expected != actual as u64 {
            let reason = format!("output table: expected_count={expected}, actual_count={actual}");
            return Err(file.report_damage(reason));
        }
        let mut records: Vec<Option<(RecordId, _)>> = vec![None; actual];
        for (sequence, record) in stored {
            let slot = records.get_mut(sequence.wrapping_sub(first_sequence) as usize);
            if slot.is_none_or(|slot| slot.replace(record).is_some()) {
                let reason = format!("output sequence {sequence} is repeated or outside its table");
                return Err(file.report_damage(reason));
            }
        }

        let config = &file.get_directory().storage.config;
        let is_compressed = table.raw_bytes > config.output_table_size_bytes * 3 / 2;
        let level = is_compressed.then_some(config.compression_level);
        let (mut pages, mut raw, mut codec) = (Vec::new(), Vec::new(), RecordCodec::default());
        for (index, (id, range)) in records.into_iter().flatten().enumerate() {
            let payload = &payloads[range.start as usize..range.end as usize];
            let sequence = first_sequence + index as u64;
            codec.encode_record(&Record { id, sequence, payload }, &mut raw);
            if raw.len() >= PAGE_BYTES || index + 1 == actual {
                let (handle, stored) = encode_block(&raw, level);
                pages.push(Page { sequence_end: sequence + 1, handle, stored });
                raw.clear();
                codec = RecordCodec::default();
            }
        }
        let size_bytes: usize =
            pages.iter().map(|page| size_of::<Page>() + page.stored.len()).sum();
        Ok((Self { pages, is_compressed, size_bytes: size_bytes as u64 }, size_bytes))
    }

    /// Visits the outputs from `sequence` on.
    pub fn scan_records(&self, sequence: u64, visit: &mut Visitor<'_>) -> ScanEnd {
        for page in &self.pages[self.pages.partition_point(|page| page.sequence_end <= sequence)..]
        {
            let raw =
                decode_block(&page.handle, &page.stored).expect("this process encoded the page");
            let (mut remainder, mut codec) = (raw.as_slice(), RecordCodec::default());
            while !remainder.is_empty() {
                let record =
                    codec.decode_record(&mut remainder).expect("the page has whole records");
                if record.sequence >= sequence && !visit(&record) {
                    return ScanEnd::Stopped;
                }
            }
        }
        ScanEnd::Exhausted
    }
}
