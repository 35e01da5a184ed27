//! Compresses a shard's entries once, on the leader, for the network and every replica's WAL.
//!
//! ```text
//! compressed entry:  0x80 0x00 'C'  original_size_bytes: u32, little-endian  LZ4 block
//! ```
//!
//! No uncompressed entry starts with that marker: see `codec::stored`. An entry decompresses without
//! any state. journal/entry-size.md has the measurements.

use std::cell::Cell;

use bytes::Bytes;
use lz4::block::{compress_bound, compress_to_buffer, decompress_to_buffer};
use tailfold_protocol::codec::DecodeError;

const MARKER: [u8; 3] = [0x80, 0x00, b'C'];
/// A smaller entry has about one record, and shares its WAL block with padding.
const MIN_COMPRESSED_BYTES: usize = 256;
/// An entry stays uncompressed unless compression saves its size divided by this.
const MIN_SAVING_DIVISOR: usize = 16;
/// No LZ4 block expands more. Bounds the allocation for a wrong header.
const MAX_EXPANSION_FACTOR: usize = 255;
const MAX_RETAINED_BUFFER_BYTES: usize = 4 << 20;

/// Calls `function` with `size_bytes` of a buffer that a lane's shards share, so that it stays cached.
fn with_buffer<T>(size_bytes: usize, function: impl FnOnce(&mut [u8]) -> T) -> T {
    thread_local!(static BUFFER: Cell<Vec<u8>> = Cell::default());
    let mut buffer = BUFFER.take();
    buffer.resize(buffer.len().max(size_bytes), 0);
    let result = function(&mut buffer[..size_bytes]);
    if buffer.len() <= MAX_RETAINED_BUFFER_BYTES {
        BUFFER.set(buffer);
    }
    result
}

/// Requires format version 2.
pub fn compress_entry(entry: &Bytes) -> Bytes {
    if entry.len() < MIN_COMPRESSED_BYTES {
        return entry.clone();
    }
    with_buffer(compress_bound(entry.len()).expect("an entry fits in a frame"), |buffer| {
        let block_bytes = compress_to_buffer(entry, None, false, buffer);
        let block = &buffer[..block_bytes.expect("the buffer has the size of the bound")];
        if block.len() > entry.len() - entry.len() / MIN_SAVING_DIVISOR {
            return entry.clone();
        }
        [&MARKER[..], &(entry.len() as u32).to_le_bytes(), block].concat().into()
    })
}

/// Returns the original size and the block of a compressed entry.
fn split_header(entry: &[u8]) -> Option<(usize, &[u8])> {
    let (size, block) = entry.strip_prefix(&MARKER)?.split_first_chunk()?;
    Some((u32::from_le_bytes(*size) as usize, block))
}

/// Returns the size of `entry` before its compression.
pub fn measure_entry(entry: &[u8]) -> usize {
    split_header(entry).map_or(entry.len(), |(size_bytes, _)| size_bytes)
}

/// Calls `function` with `entry` as it was before its compression.
pub(crate) fn with_decompressed_entry<T>(
    entry: &[u8],
    function: impl FnOnce(&[u8]) -> T,
) -> Result<T, DecodeError> {
    let Some((size_bytes, block)) = split_header(entry) else { return Ok(function(entry)) };
    with_buffer(size_bytes.min(MAX_EXPANSION_FACTOR * block.len()), |buffer| {
        match decompress_to_buffer(block, Some(buffer.len() as i32), buffer) {
            Ok(actual_bytes) if actual_bytes == size_bytes => Ok(function(buffer)),
            _ => Err(DecodeError::Decompression(size_bytes)),
        }
    })
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn restores_each_entry_and_compresses_only_those_that_shrink() {
        let random: Vec<u8> = SmallRng::seed_from_u64(1).random_iter().take(70_000).collect();
        let cases = [
            (vec![1; MAX_RETAINED_BUFFER_BYTES + 1], true),
            (random[..1000].repeat(2), true),
            (random[..MIN_COMPRESSED_BYTES].to_vec(), false),
            (random, false),
            (vec![1; MIN_COMPRESSED_BYTES], true),
            (vec![1; MIN_COMPRESSED_BYTES - 1], false),
        ];
        for (entry, is_compressed) in cases {
            let logged = compress_entry(&entry.clone().into());
            assert_eq!(logged != entry, is_compressed, "size_bytes={}", entry.len());
            assert_eq!(measure_entry(&logged), entry.len());
            assert_eq!(with_decompressed_entry(&logged, |restored| restored == entry), Ok(true));
        }
    }

    #[test]
    fn refuses_a_truncated_block_and_a_wrong_size() {
        let logged = compress_entry(&vec![1; 1000].into());
        let (_, block) = split_header(&logged).unwrap();
        let truncated = &block[..block.len() - 1];
        for (size, block) in [(1000, truncated), (999, block), (1001, block), (u32::MAX, block)] {
            let entry = [&MARKER[..], &size.to_le_bytes(), block].concat();
            let expected = Err(DecodeError::Decompression(size as usize));
            assert_eq!(with_decompressed_entry(&entry, |_| ()), expected);
        }
    }
}
