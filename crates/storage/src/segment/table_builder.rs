//! Packs the records of one table into blocks. The writer decides where those go in the file.

use std::collections::VecDeque;

use bytes::Bytes;

use super::BlockEntry;
use crate::{
    StoreConfig,
    file::encode_block,
    record::{Record, RecordCodec, RecordId, Stream},
};

/// Receives records in order of workload and key.
pub(super) struct TableBuilder {
    pub stream: Stream,
    /// The blocks that are not yet written, with their stored bytes.
    pub finished: VecDeque<(BlockEntry, Bytes)>,
    pub written: Vec<BlockEntry>,
    block_size_bytes: usize,
    compression_level: i32,
    block: Vec<u8>,
    block_first: RecordId,
    block_record_count: u32,
    codec: RecordCodec,
}

impl TableBuilder {
    pub fn new(stream: Stream, config: &StoreConfig) -> Self {
        Self {
            stream,
            finished: VecDeque::new(),
            written: Vec::new(),
            block_size_bytes: config.block_size_bytes,
            compression_level: config.compression_level,
            block: Vec::new(),
            block_first: RecordId::default(),
            block_record_count: 0,
            codec: RecordCodec::default(),
        }
    }

    pub fn get_block_size_bytes(&self) -> usize {
        self.block_size_bytes
    }

    pub fn has_open_block(&self) -> bool {
        self.block_record_count > 0
    }

    #[inline]
    pub fn append_record(&mut self, record: &Record<'_>) {
        if !self.has_open_block() {
            self.block_first = record.id;
        }
        self.block_record_count += 1;
        self.codec.encode_record(record, &mut self.block);
        if self.block.len() >= self.block_size_bytes {
            self.finish_block();
        }
    }

    /// Appends a block of another segment without decompressing it.
    pub fn copy_block(&mut self, entry: BlockEntry, stored: Bytes) {
        self.finish_block();
        self.finished.push_back((entry, stored));
    }

    pub fn finish_block(&mut self) {
        if self.has_open_block() {
            let (handle, stored) = encode_block(&self.block, Some(self.compression_level));
            let entry = BlockEntry {
                first: self.block_first,
                last: std::mem::take(&mut self.codec).previous,
                record_count: std::mem::take(&mut self.block_record_count),
                handle,
            };
            self.finished.push_back((entry, stored.into()));
            self.block.clear();
        }
    }
}
