//! Reads a list of blocks in order, a batch at a time.

use std::collections::VecDeque;

use bytes::Bytes;

use super::{BlockEntry, SegmentReader, block_runs::MAX_GAP_BYTES};
use crate::StorageError;

/// The blocks need not be adjacent. Several streams can share one reader, and thus one open file.
pub(super) struct BlockStream {
    /// The unread blocks.
    pub entries: VecDeque<BlockEntry>,
    /// The stored bytes of the first of `entries`.
    buffered: VecDeque<Bytes>,
    batch_bytes: u64,
}

impl BlockStream {
    /// A batch ends with the block that reaches `batch_bytes`.
    pub fn new(entries: impl IntoIterator<Item = BlockEntry>, batch_bytes: u64) -> Self {
        Self { entries: entries.into_iter().collect(), buffered: VecDeque::new(), batch_bytes }
    }

    /// Returns the next block's entry and its verified stored bytes.
    pub fn read_block(
        &mut self,
        reader: &mut SegmentReader<'_>,
    ) -> Result<Option<(BlockEntry, Bytes)>, StorageError> {
        if self.buffered.is_empty() {
            let (mut size_bytes, mut end) = (0, 0);
            let handles = self.entries.iter().map(|entry| entry.handle).take_while(|handle| {
                let has_room = size_bytes < self.batch_bytes;
                // A small gap is read too, and stays in memory with its run.
                let gap_bytes =
                    handle.offset.checked_sub(std::mem::replace(&mut end, handle.get_end()));
                size_bytes += gap_bytes.filter(|bytes| *bytes <= MAX_GAP_BYTES).unwrap_or(0);
                size_bytes += u64::from(handle.stored_bytes);
                has_room
            });
            self.buffered = reader.read_stored_blocks(&Vec::from_iter(handles))?.into();
        }
        Ok(self.entries.pop_front().zip(self.buffered.pop_front()))
    }
}
