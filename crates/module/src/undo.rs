//! The layout of the undo arena, which is part of the instrumented module's format.
//!
//! An entry is the old bytes, padded to a multiple of 8, then a trailer with their address and
//! length.

pub const SLOT_BYTES: usize = 64 << 10;
/// A power of two, so that instrumented code tests one bit of the cursor.
pub const FLUSH_THRESHOLD_BYTES: usize = SLOT_BYTES / 2;
/// The most threads of one process that can run guests.
pub const SLOT_COUNT: usize = 2048;
pub const ARENA_BYTES: usize = SLOT_COUNT * SLOT_BYTES;
pub const TRAILER_BYTES: usize = 8;
pub const MAX_STORE_ENTRY_BYTES: usize = compute_entry_bytes(16);

pub const fn compute_entry_bytes(length: usize) -> usize {
    length.next_multiple_of(8) + TRAILER_BYTES
}

pub const fn encode_trailer(address: usize, length: usize) -> u64 {
    address as u64 | (length as u64) << 32
}
