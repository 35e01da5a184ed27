//! The chain hash, which identifies a workload's whole history.
//!
//! Each input, each timer that precedes one, and each migration is one link: the hash of the previous hash, a tag and the
//! fields below, with little-endian integers. The hash is SHA-256 up to 8,192 bytes and BLAKE3
//! above. This is a stored format.
//!
//! | Tag | Fields |
//! |---|---|
//! | 0, accepted input | offset (8), timestamp (8), length (4), data, then length (4) and data of each output |
//! | 1, rejected input | offset (8), timestamp (8), length (4), data, reason |
//! | 2, migration | deployment digest (32) |
//! | 3, failed migration | deployment digest (32), reason |
//! | 4, after an input with a cause or effects | length (4), cause, effects; always SHA-256 |
//! | 5, after a timer | length (4), timer id (8), deadline (8), effects; always SHA-256 |
//! | 64 or 65, an input with an author and no effects | those of tag 0 or 1, then cause, length of the cause (4). No link 4 follows |
//!
//! A timer starts with the link of an input that has its handler's time and no data.
//!
//! The transcript of a guest call is its link's preimage, so hashing it needs no copy.

use sha2::{Digest as _, Sha256};
use tailfold_protocol::{
    Digest,
    deployment::{Deployment, MigrationVerdict},
    records::InputRecord,
};

use crate::DueTimer;

const TAG_INDEX: usize = 32;
const INLINE_CAUSE_FLAG: u8 = 64;
/// SHA-256 instructions are faster for a short link, and BLAKE3's parallelism for a long one.
const MAX_SHA256_BYTES: usize = 8192;

enum Tag {
    AcceptedInput,
    RejectedInput,
    Migration,
    FailedMigration,
    Effects,
    Timer,
}

/// Returns the bytes that precede an accepted input's data.
#[inline]
pub fn encode_input_header(previous: &Digest, input: &InputRecord<'_>) -> [u8; 53] {
    let mut header = [0; 53];
    header[..TAG_INDEX].copy_from_slice(&previous.0);
    header[TAG_INDEX] = Tag::AcceptedInput as u8;
    header[33..41].copy_from_slice(&input.offset.0.to_le_bytes());
    header[41..49].copy_from_slice(&input.timestamp.0.to_le_bytes());
    header[49..].copy_from_slice(&(input.data.len() as u32).to_le_bytes());
    header
}

/// Replaces the outputs of `transcript`, which start at `data_end`, with a rejection.
pub fn record_rejection(transcript: &mut Vec<u8>, data_end: usize, reason: &str) {
    transcript[TAG_INDEX] = Tag::RejectedInput as u8;
    transcript.truncate(data_end);
    transcript.extend_from_slice(reason.as_bytes());
}

/// Adds `cause` to an input's own link, which saves the second hash.
#[inline]
pub fn record_cause(transcript: &mut Vec<u8>, cause: &[u8]) {
    transcript[TAG_INDEX] |= INLINE_CAUSE_FLAG;
    transcript.reserve_exact(cause.len() + size_of::<u32>());
    transcript.extend_from_slice(cause);
    transcript.extend_from_slice(&(cause.len() as u32).to_le_bytes());
}

#[inline]
pub fn hash_link(preimage: &[u8]) -> Digest {
    if preimage.len() <= MAX_SHA256_BYTES {
        Digest(Sha256::digest(preimage).into())
    } else {
        Digest::from_content(preimage)
    }
}

pub fn hash_effects(previous: &Digest, cause: &[u8], effects: &[u8]) -> Digest {
    hash_tagged_effects(previous, Tag::Effects, cause, effects)
}

pub fn hash_timer(previous: &Digest, timer: &DueTimer, effects: &[u8]) -> Digest {
    let cause = [timer.timer_id.0.to_le_bytes(), timer.deadline.0.to_le_bytes()];
    hash_tagged_effects(previous, Tag::Timer, cause.as_flattened(), effects)
}

fn hash_tagged_effects(previous: &Digest, tag: Tag, cause: &[u8], effects: &[u8]) -> Digest {
    let parts =
        [&previous.0[..], &[tag as u8], &(cause.len() as u32).to_le_bytes(), cause, effects];
    Digest(parts.iter().fold(Sha256::new(), Sha256::chain_update).finalize().into())
}

pub fn hash_migration(
    previous: &Digest,
    target: &Deployment,
    verdict: &MigrationVerdict,
) -> Digest {
    let (tag, reason) = match verdict {
        MigrationVerdict::Migrated | MigrationVerdict::ChangedState { .. } => (Tag::Migration, ""),
        MigrationVerdict::Failed { reason } => (Tag::FailedMigration, reason.as_str()),
    };
    hash_link(
        &[&previous.0[..], &[tag as u8], &target.compute_digest().0, reason.as_bytes()].concat(),
    )
}
