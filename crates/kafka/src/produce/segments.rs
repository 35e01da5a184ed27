//! Divides an idempotent producer's batch among the shards.

use tailfold_protocol::{
    GroupId,
    cluster::ClusterMap,
    records::{AppendBatch, AppendRecord},
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::validation::InputBatch;
use crate::error::Refusal;

/// A segment ends when one part has this size, so the part stays valid with the largest record.
/// All gateways must divide a batch alike, so the value never changes.
const FULL_PART_BYTES: usize = 512 << 10;

/// The records of a segment that belong to one shard.
#[derive(Clone, Default)]
pub(super) struct SegmentPart {
    pub records: AppendBatch,
    pub record_count: u32,
    /// The hash of each record that has a timestamp and no idempotency key, with that timestamp.
    pub fingerprints: Vec<u64>,
}

/// Consecutive records of a batch, which the shards treat as a batch of their own.
#[derive(Default)]
pub(super) struct Segment {
    /// By shard.
    pub parts: Vec<SegmentPart>,
    pub record_count: u32,
    is_full: bool,
    pub has_idempotency_keys: bool,
}

impl Segment {
    /// Excludes the timestamps, which kafkajs renews when it retries, and the idempotency keys,
    /// which are not saved before format version 3.
    pub fn compute_checksum(&self) -> u32 {
        let hash_part = |hash, SegmentPart { records, .. }: &SegmentPart| {
            if !self.has_idempotency_keys {
                return xxh3_64_with_seed(&records.0, hash);
            }
            let mut copy = AppendBatch(Vec::with_capacity(records.get_size_bytes()));
            for record in records.iter().flatten() {
                copy.push(&AppendRecord { idempotency_key: b"", ..record });
            }
            xxh3_64_with_seed(&copy.0, hash)
        };
        self.parts.iter().fold(0, hash_part) as u32
    }

    pub fn find_records(&self, shard: GroupId) -> Option<&AppendBatch> {
        let SegmentPart { records, record_count, .. } = &self.parts[shard.0 as usize];
        (*record_count > 0).then_some(records)
    }

    /// Returns each shard that has records, with its part.
    pub fn into_parts(self) -> impl Iterator<Item = (GroupId, SegmentPart)> {
        (0..).map(GroupId).zip(self.parts).filter(|(_, part)| part.record_count > 0)
    }
}

/// Covers the idempotency keys too, unlike [`Segment::compute_checksum`].
pub(super) fn compute_batch_checksum(segments: &[Segment]) -> u32 {
    let parts = segments.iter().flat_map(|segment| &segment.parts);
    parts.fold(0, |hash, part| xxh3_64_with_seed(&part.records.0, hash)) as u32
}

/// Returns at least one segment.
pub(super) fn divide_batch(
    map: &ClusterMap,
    batch: &InputBatch<'_>,
) -> Result<Vec<Segment>, Refusal> {
    let expected_part_bytes = (batch.get_size_bytes() / map.shards.len()).min(FULL_PART_BYTES);
    let mut segments = Vec::<Segment>::new();
    batch.visit_timestamped_inputs(|record, timestamp_ms| {
        record.check_limits()?;
        if segments.last().is_none_or(|segment| segment.is_full) {
            let parts = vec![Default::default(); map.shards.len()];
            segments.push(Segment { parts, ..Default::default() });
        }
        let segment = segments.last_mut().expect("a segment was added");
        let SegmentPart { records, record_count, fingerprints } =
            &mut segment.parts[map.locate_shard(record.app, record.key).0 as usize];
        if *record_count == 0 {
            records.0.reserve(expected_part_bytes);
        }
        let start = records.get_size_bytes();
        records.push(record);
        if let Some(timestamp_ms) = timestamp_ms.filter(|_| record.idempotency_key.is_empty()) {
            // XXH3 maps similar short inputs with adjacent seeds to one value.
            let seed = xxh3_64(&timestamp_ms.to_le_bytes());
            fingerprints.push(xxh3_64_with_seed(&records.0[start..], seed));
        }
        *record_count += 1;
        segment.record_count += 1;
        segment.is_full = records.get_size_bytes() >= FULL_PART_BYTES;
        segment.has_idempotency_keys |= !record.idempotency_key.is_empty();
        Ok(())
    })?;
    Ok(segments)
}
