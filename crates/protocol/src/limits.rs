//! Size limits that every node and client enforces.

/// The largest input record or output record.
pub const MAX_RECORD_BYTES: usize = 1 << 20;
/// The longest workload key.
pub const MAX_KEY_BYTES: usize = 256;
/// The longest idempotency key.
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 256;
/// The longest application name or token name.
pub const MAX_NAME_BYTES: usize = 64;
/// The largest module, before and after instrumentation.
pub const MAX_MODULE_BYTES: usize = 64 << 20;
/// The largest module that one request or entry holds, which is the limit before format version 5.
pub const MAX_INLINE_MODULE_BYTES: usize = 8 << 20;
/// The largest encoded batch in one append request.
pub const MAX_APPEND_BATCH_BYTES: usize = 2 << 20;
/// The largest encoded batch in one lookup of idempotency keys.
pub const MAX_KEY_QUERY_BATCH_BYTES: usize = 16 << 10;
/// The most append requests that one producer may have unacknowledged in one shard.
pub const MAX_UNACKNOWLEDGED_BATCHES: usize = 256;
/// The largest snapshot chunk.
pub const MAX_CHUNK_BYTES: usize = 256 << 10;
/// The largest frame on the wire.
pub const MAX_FRAME_BYTES: usize = 32 << 20;
/// The longest time for which a call waits for its input's outputs.
pub const MAX_CALL_WAIT: std::time::Duration = std::time::Duration::from_secs(300);
