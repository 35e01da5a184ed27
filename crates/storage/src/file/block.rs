//! The compression and checksum of one block.
//!
//! A block's checksum is in the handle that points to it, and each chain of handles starts in the
//! manifest. A lost or misdirected write is therefore detected like a flipped bit.

use std::cell::RefCell;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zstd::zstd_safe::{CCtx, DCtx};

/// Bounds the allocation for a block whose handle is wrong.
pub(super) const MAX_BLOCK_SIZE_BYTES: u32 = 256 << 20;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// The block is a Zstandard frame if `stored_bytes < raw_bytes`, and uncompressed otherwise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BlockHandle {
    pub offset: u64,
    pub stored_bytes: u32,
    pub raw_bytes: u32,
    /// XXH3-64 of the stored bytes.
    pub checksum: u64,
}

impl BlockHandle {
    /// Returns the handle of `stored` at offset 0.
    pub(super) fn describe(stored: &[u8], raw_bytes: usize) -> Self {
        let (stored_bytes, raw_bytes) = (stored.len() as u32, raw_bytes as u32);
        Self { offset: 0, stored_bytes, raw_bytes, checksum: xxh3_64(stored) }
    }

    pub fn get_end(&self) -> u64 {
        self.offset.saturating_add(self.stored_bytes.into())
    }

    pub fn verify_checksum(&self, stored: &[u8]) -> Result<(), String> {
        let (offset, expected, actual) = (self.offset, self.checksum, xxh3_64(stored));
        if actual == expected {
            return Ok(());
        }
        Err(format!(
            "block checksum mismatch: offset={offset}, expected={expected:016x}, actual={actual:016x}"
        ))
    }
}

/// Returns the shorter of `raw` and its compression, which is written to `scratch`.
pub(super) fn compress_block<'a>(raw: &'a [u8], level: i32, scratch: &'a mut Vec<u8>) -> &'a [u8] {
    scratch.clear();
    scratch.reserve(zstd::zstd_safe::compress_bound(raw.len()));
    let result = COMPRESSOR.with_borrow_mut(|context| context.compress(scratch, raw, level));
    if result.is_ok_and(|size_bytes| size_bytes < raw.len()) { scratch } else { raw }
}

/// Returns the handle and the stored bytes of a block in memory. `level` selects its compression.
pub(crate) fn encode_block(raw: &[u8], level: Option<i32>) -> (BlockHandle, Vec<u8>) {
    let mut scratch = Vec::new();
    let stored = level.map_or(raw, |level| compress_block(raw, level, &mut scratch)).to_vec();
    (BlockHandle::describe(&stored, raw.len()), stored)
}

/// Verifies and decompresses the stored bytes of a block.
pub(crate) fn decode_block(handle: &BlockHandle, stored: &[u8]) -> Result<Vec<u8>, String> {
    handle.verify_checksum(stored)?;
    if handle.stored_bytes >= handle.raw_bytes {
        return Ok(stored.to_vec());
    }
    let mut raw = Vec::with_capacity(handle.raw_bytes.min(MAX_BLOCK_SIZE_BYTES) as usize);
    match DECOMPRESSOR.with_borrow_mut(|context| context.decompress(&mut raw, stored)) {
        Ok(size_bytes) if size_bytes == handle.raw_bytes as usize => Ok(raw),
        _ => Err(format!("block decompression failed: offset={}", handle.offset)),
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::Index};

    use super::*;
    use crate::record::{Record, RecordCodec, RecordId};

    fn decode_records(mut block: &[u8]) -> Option<Vec<Record<'_>>> {
        let mut codec = RecordCodec::default();
        std::iter::from_fn(|| (!block.is_empty()).then(|| codec.decode_record(&mut block).ok()))
            .collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 2000, failure_persistence: None, ..Default::default() })]

        #[test]
        fn returns_the_written_records_and_detects_any_mutation(
            fields in vec((any::<(u32, u64, u64, u64)>(), vec(0..2u8, 0..200)), 1..20),
            mutated_index: Index,
            mask in 1..=u8::MAX,
        ) {
            let records: Vec<_> = (fields.iter())
                .map(|&((workload, key, order, sequence), ref payload)| {
                    Record { id: RecordId { workload, key, order }, sequence, payload }
                })
                .collect();
            let (mut codec, mut raw) = (RecordCodec::default(), Vec::new());
            records.iter().for_each(|record| codec.encode_record(record, &mut raw));
            let mut stored = compress_block(&raw, 1, &mut Vec::new()).to_vec();
            let mut handle = BlockHandle {
                offset: 0,
                stored_bytes: stored.len() as u32,
                raw_bytes: raw.len() as u32,
                checksum: xxh3_64(&stored),
            };
            let block = decode_block(&handle, &stored).unwrap();
            prop_assert_eq!(decode_records(&block), Some(records));

            *mutated_index.get_mut(&mut stored) ^= mask;
            prop_assert!(decode_block(&handle, &stored).is_err());

            // With a matching checksum, the decoders see the mutation and must not panic.
            handle.checksum = xxh3_64(&stored);
            if let Ok(block) = decode_block(&handle, &stored) {
                prop_assert_eq!(block.len(), raw.len());
                decode_records(&block);
            }
        }
    }
}
