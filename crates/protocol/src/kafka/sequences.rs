//! Saves each record of an idempotent Kafka producer once and in order, although a batch spans
//! shards and its retries can pass through different gateways.
//!
//! A producer numbers its records densely within an epoch. A shard receives only its *part* of each
//! batch, so it cannot detect a gap by itself. A gateway therefore starts a [`Pipeline`] only after
//! the [`StreamState`]s of all shards prove that every earlier record is saved. From then on each
//! part names the pipeline's previous part for the same shard. Sequences here are 64 bits wide and
//! do not wrap. journal/kafka-producer-sequences.md has the alternatives.
//!
//! # Invariants
//!
//! - A shard has saved all of its records below [`StreamState::get_saved_end`], and none above.
//! - Every shard has saved all of its records below any `complete_end`.
//! - A batch is acknowledged only after all earlier batches of its epoch are saved, because clients
//!   take an acknowledgement to cover those too.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Error, GroupId, Timestamp};

/// A shard keeps a stream for at least this long after its last part.
pub const MIN_STREAM_LIFETIME: Duration = Duration::from_secs(30 * 60);
/// Sequences on the Kafka wire wrap to 0 at this value.
pub const WIRE_SEQUENCE_MODULUS: u64 = 1 << 31;

/// Identifies a batch by its sequences `first..end` and its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchId {
    pub first: u64,
    pub end: u64,
    pub checksum: u32,
}

impl BatchId {
    fn conflicts_with(&self, other: &Self) -> bool {
        self != other && self.first < other.end && other.first < self.end
    }
}

/// The condition under which a shard saves a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartHeader {
    pub epoch: i16,
    pub batch: BatchId,
    /// The number of the batch's records that are in this part.
    pub record_count: u32,
    /// The `end` of the pipeline's previous batch with a part for this shard, or 0.
    pub predecessor_end: u64,
    pub complete_end: u64,
}

/// What a shard does with a part that it does not refuse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartVerdict {
    Save,
    Duplicate,
}

/// One shard's replicated state of a stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamState {
    epoch: i16,
    complete_end: u64,
    /// The saved parts that end after `complete_end`, in order, each with its record count.
    parts: Vec<(BatchId, u32)>,
}

impl StreamState {
    pub fn get_saved_end(&self) -> u64 {
        self.parts.last().map_or(self.complete_end, |(batch, _)| batch.end)
    }

    pub fn raise_epoch(&mut self, epoch: i16) {
        if epoch > self.epoch {
            *self = Self { epoch, ..Self::default() };
        }
    }

    /// Records the part if the verdict is `Save`.
    pub fn accept_part(&mut self, header: &PartHeader) -> Result<PartVerdict, Error> {
        let PartHeader { epoch, batch, record_count, predecessor_end, complete_end } = *header;
        self.raise_epoch(epoch);
        let saved_end = self.get_saved_end().max(complete_end);
        if epoch < self.epoch {
            Err(Error::ProducerExpired)
        } else if self.parts.iter().any(|(saved, _)| saved.conflicts_with(&batch))
            || (batch.first < saved_end && saved_end < batch.end)
        {
            Err(Error::SequenceReused { sequence: batch.first })
        } else if batch.end <= saved_end {
            Ok(PartVerdict::Duplicate)
        } else if predecessor_end > saved_end {
            Err(Error::SequenceGap { expected: saved_end, actual: batch.first })
        } else {
            self.complete_end = self.complete_end.max(complete_end);
            self.parts.retain(|(saved, _)| saved.end > complete_end);
            self.parts.push((batch, record_count));
            Ok(PartVerdict::Save)
        }
    }
}

/// A shard's answer to a gateway that resumes a stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamReport {
    /// The default if the shard does not know the stream.
    pub state: StreamState,
    pub last_active_at: Timestamp,
    /// The latest activity of any stream of the application that the shard has removed.
    pub expired_through: Option<Timestamp>,
}

/// Why a pipeline cannot start at a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResumeError {
    #[error("the producer has a later epoch: current_epoch={current_epoch}")]
    StaleEpoch { current_epoch: i16 },
    #[error("the batch's sequences were already used for other records")]
    SequenceReused,
    /// No record of the batch is saved.
    #[error("earlier records of the producer are not saved: missing_count={missing_count}")]
    Gap { missing_count: u64 },
    /// The producer must not renumber the batch, so it must not receive a definitive error.
    #[error("the batch may be partly saved, and {missing_count} earlier records are not yet saved")]
    PartlySaved { missing_count: u64 },
}

/// Numbers the consecutive batches that one connection sends.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Pipeline {
    epoch: i16,
    next_sequence: u64,
    complete_end: u64,
    part_ends: BTreeMap<GroupId, u64>,
}

impl Pipeline {
    /// Starts before `batch`, which has the sequences of the wire. `reports` has one item for each
    /// shard, and `allocated_at` is the time at which the producer received its id.
    pub fn resume(
        epoch: i16,
        batch: BatchId,
        allocated_at: Timestamp,
        reports: &[StreamReport],
    ) -> Result<Self, ResumeError> {
        let states =
            reports.iter().map(|report| &report.state).filter(|state| state.epoch >= epoch);
        if let Some(state) = states.clone().find(|state| state.epoch > epoch) {
            return Err(ResumeError::StaleEpoch { current_epoch: state.epoch });
        }
        let saved_end = states.clone().map(StreamState::get_saved_end).max().unwrap_or(0);
        let complete_end = states.clone().map(|state| state.complete_end).max().unwrap_or(0);
        let first = unwrap_sequence(batch.first, saved_end);
        let batch = BatchId { first, end: first + (batch.end - batch.first), ..batch };
        let parts = states.flat_map(|state| &state.parts);
        if parts.clone().any(|(saved, _)| saved.conflicts_with(&batch)) {
            return Err(ResumeError::SequenceReused);
        }
        let earlier = parts.filter(|(saved, _)| saved.first >= complete_end && saved.end <= first);
        let saved_count: u64 = earlier.map(|(_, record_count)| u64::from(*record_count)).sum();
        let missing_count = first.saturating_sub(complete_end + saved_count);
        if missing_count > 0 && saved_end > first {
            return Err(ResumeError::PartlySaved { missing_count });
        } else if missing_count > 0 && !may_have_expired(allocated_at, reports) {
            return Err(ResumeError::Gap { missing_count });
        }
        let complete_end = complete_end.max(first);
        Ok(Self { epoch, next_sequence: first, complete_end, part_ends: BTreeMap::new() })
    }

    pub fn is_next_batch(&self, epoch: i16, wire_sequence: u64) -> bool {
        (epoch, wire_sequence) == (self.epoch, self.next_sequence % WIRE_SEQUENCE_MODULUS)
    }

    /// Assigns the next `record_count` sequences.
    pub fn begin_batch(&mut self, record_count: u32, checksum: u32) -> BatchId {
        let first = self.next_sequence;
        self.next_sequence += u64::from(record_count);
        BatchId { first, end: self.next_sequence, checksum }
    }

    pub fn add_part(&mut self, batch: BatchId, shard: GroupId, record_count: u32) -> PartHeader {
        let predecessor_end = self.part_ends.insert(shard, batch.end).unwrap_or(0);
        let Self { epoch, complete_end, .. } = *self;
        PartHeader { epoch, batch, record_count, predecessor_end, complete_end }
    }

    /// Records that every part of every batch before `end` is saved.
    pub fn record_completion(&mut self, end: u64) {
        assert!(end <= self.next_sequence, "end={end} was not assigned");
        self.complete_end = self.complete_end.max(end);
    }
}

/// Returns the sequence nearest to `reference` that the wire encodes as `wire_sequence`.
fn unwrap_sequence(wire_sequence: u64, reference: u64) -> u64 {
    let distance = (reference + WIRE_SEQUENCE_MODULUS / 2).saturating_sub(wire_sequence);
    wire_sequence + distance / WIRE_SEQUENCE_MODULUS * WIRE_SEQUENCE_MODULUS
}

/// Returns whether a shard can have removed its part of the stream's last batches. Such a stream
/// has been idle for longer than clients retry, and continues at any sequence, as in Kafka.
fn may_have_expired(allocated_at: Timestamp, reports: &[StreamReport]) -> bool {
    let (mut active_at, mut expired_at) = (allocated_at, None);
    for report in reports {
        if report.state.parts.is_empty() {
            expired_at = expired_at.max(report.expired_through);
        } else {
            active_at = active_at.max(report.last_active_at);
        }
    }
    expired_at >= Some(active_at.saturating_sub(MIN_STREAM_LIFETIME / 2))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_US: i64 = 3_600_000_000;

    fn build_report(first: u64, end: u64, record_count: u32) -> StreamReport {
        let parts = vec![(BatchId { first, end, checksum: 0 }, record_count)];
        let state = StreamState { epoch: 0, complete_end: first, parts };
        StreamReport { state, last_active_at: Timestamp(10 * HOUR_US), expired_through: None }
    }

    fn resume_at(first: u64, checksum: u32, reports: &[StreamReport]) -> Result<u64, ResumeError> {
        let batch = BatchId { first, end: first + 4, checksum };
        Pipeline::resume(0, batch, Timestamp(0), reports).map(|pipeline| pipeline.next_sequence)
    }

    #[test]
    fn resumes_on_both_sides_of_a_wrapped_sequence() {
        let wrap = 3 * WIRE_SEQUENCE_MODULUS;
        let reports = [build_report(wrap - 1, wrap + 3, 4), build_report(0, 4, 1)];
        assert_eq!(resume_at(3, 0, &reports), Ok(wrap + 3));
        assert_eq!(resume_at(WIRE_SEQUENCE_MODULUS - 1, 0, &reports), Ok(wrap - 1));
        assert_eq!(resume_at(5, 0, &reports), Err(ResumeError::Gap { missing_count: 2 }));
    }

    #[test]
    fn refuses_other_records_under_a_saved_sequence() {
        assert_eq!(resume_at(8, 1, &[build_report(8, 12, 1)]), Err(ResumeError::SequenceReused));
    }

    #[test]
    fn accepts_a_gap_only_if_a_shard_can_have_removed_the_missing_part() {
        for (hour, expected) in [(9, Err(ResumeError::Gap { missing_count: 3 })), (10, Ok(12))] {
            let expired_through = Some(Timestamp(hour * HOUR_US));
            let unknown = StreamReport { expired_through, ..Default::default() };
            assert_eq!(resume_at(12, 0, &[build_report(8, 12, 1), unknown]), expected);
        }
    }
}
