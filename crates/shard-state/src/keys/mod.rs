//! Deduplication by idempotency key, without a disk read on the lane.
//!
//! Before the leader proposes an append, it looks up each key in what it has applied, and puts the
//! records that it finds into the command. Applying the command then needs only those records and
//! the keys of its own entry. journal/key-lookups.md has the alternatives.
//!
//! # Invariant
//!
//! The leader proposes a key only while no earlier entry with that key is unapplied, so its lookup
//! covers every entry before the one that it builds.

mod bounds;
mod lookup;

pub use bounds::KeyBounds;
pub use lookup::{FileSearch, FoundKeys, KeyLookup};

use tailfold_protocol::{
    AppId, Timestamp, WorkloadIndex,
    records::{AppendOutcome, AppendRecord, hash_payload},
};
use tailfold_storage::KeyRecord;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Scopes `key` to its workload. The hash is cryptographic, so that no producer can construct a
/// collision with another workload's key.
pub(super) fn hash_idempotency_key(workload: WorkloadIndex, key: &[u8]) -> u128 {
    let mut scope = [0; blake3::KEY_LEN];
    scope[..4].copy_from_slice(&workload.0.to_le_bytes());
    let hash = blake3::keyed_hash(&scope, key);
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Returns the outcome of a record with `data` if its idempotency key has an unexpired `original`.
#[inline]
pub(crate) fn find_retry_outcome(
    original: Option<KeyRecord>,
    key_expiry: Timestamp,
    data: &[u8],
) -> Option<AppendOutcome> {
    let KeyRecord { offset, timestamp, payload_hash } = original?;
    (timestamp >= key_expiry).then(|| match payload_hash == hash_payload(data) {
        true => AppendOutcome::Duplicate { offset, timestamp },
        false => AppendOutcome::KeyConflict { offset },
    })
}

/// Identifies a workload that can lack an index. A collision must cost only time.
#[inline]
pub fn fingerprint_workload(app: AppId, key: &str) -> u64 {
    xxh3_64_with_seed(key.as_bytes(), app.0.into())
}

/// Like [`fingerprint_workload`], for the record's idempotency key if it has one.
#[inline]
pub fn fingerprint_key(record: &AppendRecord<'_>) -> Option<u64> {
    let AppendRecord { app, key, idempotency_key, .. } = *record;
    (!idempotency_key.is_empty())
        .then(|| xxh3_64_with_seed(idempotency_key, fingerprint_workload(app, key)))
}
