//! The compression and checksum of one block.
//!
//! A block's checksum is in the handle that points to it, and each chain of handles starts in the
//! manifest. A lost or misdirected write is therefore detected like a flipped bit.

use std::cell::RefCell;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zstd::zstd_safe::{CCtx, DCtx};

/// Bounds the allocation for a block whose handle is wrong.
const MAX_BLOCK_SIZE_BYTES: u32 = 256 << 20;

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
