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
//! - A part with evidence is a duplicate only if the shard's [`BatchHistory`] has its batch.
//! - The first two invariants exclude the records below `start`, whose state has expired or whose
//!   batch was refused. No batch below `start` is saved or acknowledged.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::history::{BatchHistory, PartEvidence};
use crate::{
    Error, GroupId, Timestamp,
    version::{since_v3, since_v4},
};

/// A shard keeps a stream for at least this long after its last part.
pub const MIN_STREAM_LIFETIME: Duration = Duration::from_secs(30 * 60);
/// The tolerated difference between two shards' times, or a shard's time and a client's clock.
const TIME_MARGIN: Duration = Duration::from_secs(15 * 60);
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
    /// The sequence at which the stream continued after an expiry or a refused batch, or 0.
    #[serde(default, with = "since_v3")]
    pub start: u64,
    /// The latest `expired_through` of the reports from which the pipeline started.
    #[serde(default, with = "since_v3")]
    pub expired_through: Option<Timestamp>,
    #[serde(default, with = "since_v4")]
    pub evidence: Option<PartEvidence>,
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
    #[serde(default, with = "since_v3")]
    start: u64,
    /// Whether the shard saves no more parts of `epoch`.
    #[serde(default, with = "since_v3")]
    is_sealed: bool,
    #[serde(default, with = "since_v4")]
    pub history: BatchHistory,
}

impl StreamState {
    pub fn get_saved_end(&self) -> u64 {
        self.parts.last().map_or(self.complete_end, |(batch, _)| batch.end)
    }

    fn get_unrecorded_end(&self) -> u64 {
        self.history.unrecorded_end.unwrap_or_else(|| self.get_saved_end())
    }

    pub fn raise_epoch(&mut self, epoch: i16) {
        if epoch > self.epoch {
            let batches = std::mem::take(&mut self.history.batches);
            let history = BatchHistory {
                batches,
                refused_end: self.history.refused_end,
                ..Default::default()
            };
            *self = Self { epoch, history, ..Self::default() };
        }
    }

    /// Fences the other pipelines, unless `epoch` has ended.
    pub fn register_pipeline(&mut self, epoch: i16, pipeline_id: u64) {
        self.raise_epoch(epoch);
        if epoch == self.epoch {
            self.history.replace_pipeline(pipeline_id);
        }
    }

    pub fn seal_epoch(&mut self, epoch: i16) {
        self.raise_epoch(epoch);
        self.is_sealed |= epoch == self.epoch;
    }

    pub fn record_refusal(&mut self, epoch: i16, end: u64) {
        self.history.refused_end = Some((epoch, end));
    }

    /// Returns whether the batch before `batch` has received a definitive error for its content.
    pub fn has_refusal_before(&self, batch: &FirstBatch) -> bool {
        self.history.refused_end == Some((batch.epoch, batch.id.first))
    }

    /// Records the part if the verdict is `Save`.
    pub fn accept_part(&mut self, header: &PartHeader) -> Result<PartVerdict, Error> {
        let PartHeader { epoch, batch, record_count, predecessor_end, complete_end, start, .. } =
            *header;
        self.raise_epoch(epoch);
        let (saved_end, evidence) = (self.get_saved_end().max(complete_end), header.evidence);
        if epoch < self.epoch || self.is_sealed || batch.first < self.start {
            Err(Error::ProducerExpired)
        } else if self.parts.iter().any(|(saved, _)| saved.conflicts_with(&batch))
            || (batch.first < saved_end && saved_end < batch.end)
        {
            Err(Error::SequenceReused { sequence: batch.first })
        } else if batch.end <= saved_end {
            match evidence.map(|evidence| self.history.find_batch(epoch, evidence.whole_batch)) {
                Some(None) => Err(Error::SequenceReused { sequence: batch.first }),
                _ => Ok(PartVerdict::Duplicate),
            }
        } else if evidence.is_some_and(|evidence| evidence.pipeline_id != self.history.pipeline_id)
        {
            Err(Error::ProducerExpired)
        } else if predecessor_end > saved_end {
            Err(Error::SequenceGap { expected: saved_end, actual: batch.first })
        } else {
            self.history.unrecorded_end = evidence.map(|_| self.get_unrecorded_end());
            if let Some(evidence) = &evidence {
                self.history.record_part(epoch, evidence);
            }
            self.complete_end = self.complete_end.max(complete_end);
            self.start = self.start.max(start);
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
    /// The time of the stream's last part in any epoch, except for duplicates with evidence. The default
    /// if the shard knows of none.
    pub last_active_at: Timestamp,
    /// The latest activity of any stream of the application that the shard has removed.
    pub expired_through: Option<Timestamp>,
    /// The same for the streams that a full table has removed before the end of their lifetime.
    #[serde(default, with = "since_v3")]
    pub evicted_through: Option<Timestamp>,
    /// Whether the application can have no more workloads in the shard.
    #[serde(default, with = "since_v3")]
    pub is_at_quota: bool,
}

/// The batch at which a gateway resumes a stream.
#[derive(Clone, Copy, Debug)]
pub struct FirstBatch {
    pub epoch: i16,
    /// Has the sequences of the wire.
    pub id: BatchId,
    /// Whether the producer is known to await no result for an earlier batch.
    pub is_oldest_pending: bool,
    /// Whether the preceding batch has received a definitive error for its content.
    pub follows_refusal: bool,
    /// The greatest timestamp of its records.
    pub created_at: Timestamp,
    /// The time at which the producer received its id.
    pub allocated_at: Timestamp,
}

/// Why a pipeline cannot start at a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResumeError {
    #[error("the producer has a later epoch: current_epoch={current_epoch}")]
    StaleEpoch { current_epoch: i16 },
    #[error("the batch's sequences were already used for other records")]
    SequenceReused,
    #[error(
        "the cluster has removed the state of this idle producer, and cannot tell whether it has \
         already saved the batch; send it with a new producer and idempotency keys"
    )]
    StateRemoved,
    /// No record of the batch or of a later one is saved. Only a sealed epoch keeps that true.
    #[error("earlier records of the producer are not saved: missing_count={missing_count}")]
    Gap { missing_count: u64 },
    /// The producer must not renumber the batch, so it must not receive a definitive error.
    #[error("the batch may be partly saved, and {missing_count} earlier records are not yet saved")]
    PartlySaved { missing_count: u64 },
    /// The batch could displace one that the producer has yet to retry from a shard's history. A
    /// producer retries its oldest pending batch first, so this ends with the retry.
    #[error("earlier batches may lack an acknowledgement on another connection")]
    HistoryFull,
}

/// Numbers the consecutive batches that one connection sends.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Pipeline {
    epoch: i16,
    next_sequence: u64,
    complete_end: u64,
    start: u64,
    expired_through: Option<Timestamp>,
    /// The end of the last batch of which an earlier pipeline saved a part.
    resumed_saved_end: u64,
    /// The batches of `epoch` in the shards' histories when the pipeline started.
    resumed_batches: Vec<BatchId>,
    /// The histories can lack a batch that was saved below this sequence.
    unrecorded_end: u64,
    part_ends: BTreeMap<GroupId, u64>,
}

impl Pipeline {
    /// Starts before `first_batch`. `reports` has one item for each shard.
    pub fn resume(first_batch: &FirstBatch, reports: &[StreamReport]) -> Result<Self, ResumeError> {
        let FirstBatch { epoch, id: batch, is_oldest_pending, created_at, allocated_at, .. } =
            *first_batch;
        let states =
            reports.iter().map(|report| &report.state).filter(|state| state.epoch >= epoch);
        if let Some(state) = states.clone().find(|state| state.epoch > epoch) {
            return Err(ResumeError::StaleEpoch { current_epoch: state.epoch });
        }
        let find_maximum = |get: fn(&StreamState) -> u64| states.clone().map(get).fold(0, u64::max);
        let saved_end = find_maximum(StreamState::get_saved_end);
        let complete_end = find_maximum(|state| state.complete_end);
        let mut start = find_maximum(|state| state.start);
        let unrecorded_end = find_maximum(StreamState::get_unrecorded_end);
        let saved_batches = states.clone().flat_map(|state| state.history.list_batches());
        let resumed_batches =
            saved_batches.filter(|saved| saved.epoch == epoch).map(|saved| saved.id).collect();
        let is_sealed = states.clone().any(|state| state.is_sealed);
        let first = unwrap_sequence(batch.first, saved_end);
        let batch = BatchId { first, end: first + (batch.end - batch.first), ..batch };
        let is_history_full = states.clone().any(|state| state.history.is_full());
        let parts = states.flat_map(|state| &state.parts);
        if parts.clone().any(|(saved, _)| saved.conflicts_with(&batch)) {
            return Err(ResumeError::SequenceReused);
        }
        let evicted_through = find_removal(allocated_at, reports, |report| report.evicted_through);
        if first < start || evicted_through >= Some(created_at.saturating_sub(TIME_MARGIN)) {
            return Err(ResumeError::StateRemoved);
        }
        let earlier = parts.filter(|(saved, _)| saved.first >= complete_end && saved.end <= first);
        let saved_count: u64 = earlier.map(|(_, record_count)| u64::from(*record_count)).sum();
        let missing_count = first.saturating_sub(complete_end + saved_count);
        let may_have_expired =
            find_removal(allocated_at, reports, |report| report.expired_through).is_some();
        let may_skip = is_oldest_pending && (may_have_expired || first_batch.follows_refusal);
        if missing_count > 0 || is_sealed {
            if saved_end > first {
                return Err(ResumeError::PartlySaved { missing_count });
            } else if is_sealed || !may_skip {
                return Err(ResumeError::Gap { missing_count });
            }
            // The producer has the results of all earlier batches, so no acknowledgement covers them.
            start = first;
        } else if is_history_full && !is_oldest_pending && first >= saved_end {
            return Err(ResumeError::HistoryFull);
        }
        Ok(Self {
            epoch,
            next_sequence: first,
            complete_end: complete_end.max(first),
            start,
            expired_through: reports.iter().filter_map(|report| report.expired_through).max(),
            resumed_saved_end: saved_end,
            resumed_batches,
            unrecorded_end: unrecorded_end.max(if may_have_expired { complete_end } else { 0 }),
            part_ends: BTreeMap::new(),
        })
    }

    /// Returns whether [`Self::resume`] needs no more than `reports`, in which the default stands for
    /// a shard without a part that conflicts with the producer's batches. The pipeline must send no
    /// part to such a shard. A part of an earlier batch there shows as a gap.
    ///
    /// A later epoch and a gap must be known to every shard, and so must any record of an expiry.
    pub fn can_resume_without_shards(first_batch: &FirstBatch, reports: &[StreamReport]) -> bool {
        let result = Self::resume(&FirstBatch { follows_refusal: false, ..*first_batch }, reports);
        first_batch.epoch == 0
            && find_removal(first_batch.allocated_at, reports, |report| report.expired_through)
                .is_none()
            && matches!(result, Ok(_) | Err(ResumeError::HistoryFull))
    }

    /// Returns whether an earlier pipeline has saved a part of the next batch or of a later one.
    pub fn is_next_batch_started(&self) -> bool {
        self.next_sequence < self.resumed_saved_end
    }

    /// Compares the producer's next whole batch with those that the shards have saved. Returns its
    /// id, or `None` if the shards can have saved it without evidence.
    pub fn identify_batch(
        &self,
        record_count: u32,
        checksum: u32,
    ) -> Result<Option<BatchId>, ResumeError> {
        let first = self.next_sequence;
        let batch = BatchId { first, end: first + u64::from(record_count), checksum };
        if self.resumed_batches.iter().any(|saved| saved.conflicts_with(&batch)) {
            Err(ResumeError::SequenceReused)
        } else if first < self.unrecorded_end {
            Ok(None)
        } else if first < self.complete_end && !self.resumed_batches.contains(&batch) {
            Err(ResumeError::SequenceReused)
        } else {
            Ok(Some(batch))
        }
    }

    /// Assigns the next `record_count` sequences.
    pub fn begin_batch(&mut self, record_count: u32, checksum: u32) -> BatchId {
        let first = self.next_sequence;
        self.next_sequence += u64::from(record_count);
        BatchId { first, end: self.next_sequence, checksum }
    }

    pub fn add_part(&mut self, batch: BatchId, shard: GroupId, record_count: u32) -> PartHeader {
        let predecessor_end = self.part_ends.insert(shard, batch.end).unwrap_or(0);
        let Self { epoch, complete_end, start, expired_through, .. } = *self;
        PartHeader {
            epoch,
            batch,
            record_count,
            predecessor_end,
            complete_end,
            start,
            expired_through,
            evidence: None,
        }
    }

    /// Records that every part of every batch before `end` is saved.
    pub fn record_completion(&mut self, end: u64) {
        assert!(end <= self.next_sequence, "end={end} was not assigned");
        self.complete_end = self.complete_end.max(end);
    }
}

/// Returns the sequence nearest to `reference` that the wire encodes as `wire_sequence`.
pub fn unwrap_sequence(wire_sequence: u64, reference: u64) -> u64 {
    let distance = (reference + WIRE_SEQUENCE_MODULUS / 2).saturating_sub(wire_sequence);
    wire_sequence + distance / WIRE_SEQUENCE_MODULUS * WIRE_SEQUENCE_MODULUS
}

/// Returns the latest of the shards' `get_removal` times, if it shows that a shard can have removed
/// its part of the stream's last batches.
fn find_removal(
    allocated_at: Timestamp,
    reports: &[StreamReport],
    get_removal: impl Fn(&StreamReport) -> Option<Timestamp>,
) -> Option<Timestamp> {
    let (mut active_at, mut removed_through) = (allocated_at, None);
    for report in reports {
        if report.last_active_at == Timestamp::default() {
            removed_through = removed_through.max(get_removal(report));
        } else {
            active_at = active_at.max(report.last_active_at);
        }
    }
    removed_through.filter(|time| *time >= active_at.saturating_sub(TIME_MARGIN))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_US: i64 = 3_600_000_000;

    fn build_report(first: u64, end: u64, record_count: u32) -> StreamReport {
        let parts = vec![(BatchId { first, end, checksum: 0 }, record_count)];
        let state = StreamState { complete_end: first, parts, ..Default::default() };
        StreamReport { state, last_active_at: Timestamp(10 * HOUR_US), ..Default::default() }
    }

    fn build_batch(first: u64) -> FirstBatch {
        FirstBatch {
            epoch: 0,
            id: BatchId { first, end: first + 4, checksum: 0 },
            is_oldest_pending: true,
            follows_refusal: false,
            created_at: Timestamp(11 * HOUR_US),
            allocated_at: Timestamp(0),
        }
    }

    fn resume_at(batch: FirstBatch, reports: &[StreamReport]) -> Result<u64, ResumeError> {
        Pipeline::resume(&batch, reports).map(|pipeline| pipeline.next_sequence)
    }

    #[test]
    fn resumes_on_both_sides_of_a_wrapped_sequence() {
        let wrap = 3 * WIRE_SEQUENCE_MODULUS;
        let reports = [build_report(wrap - 1, wrap + 3, 4), build_report(0, 4, 1)];
        assert_eq!(resume_at(build_batch(3), &reports), Ok(wrap + 3));
        assert_eq!(resume_at(build_batch(WIRE_SEQUENCE_MODULUS - 1), &reports), Ok(wrap - 1));
        assert_eq!(resume_at(build_batch(5), &reports), Err(ResumeError::Gap { missing_count: 2 }));
    }

    #[test]
    fn refuses_other_records_under_a_saved_sequence() {
        let mut batch = build_batch(8);
        batch.id.checksum = 1;
        assert_eq!(resume_at(batch, &[build_report(8, 12, 1)]), Err(ResumeError::SequenceReused));
    }

    #[test]
    fn continues_an_expired_stream_only_at_the_oldest_pending_batch() {
        let gap = Err(ResumeError::Gap { missing_count: 3 });
        for (hour, is_oldest_pending, expected) in
            [(9, true, gap), (10, false, gap), (10, true, Ok(12))]
        {
            let expired_through = Some(Timestamp(hour * HOUR_US));
            let unknown = StreamReport { expired_through, ..Default::default() };
            let batch = FirstBatch { is_oldest_pending, ..build_batch(12) };
            assert_eq!(resume_at(batch, &[build_report(8, 12, 1), unknown]), expected);
        }
    }

    #[test]
    fn never_reports_a_duplicate_below_the_start_of_a_continued_stream() {
        let mut reports =
            [StreamReport { expired_through: Some(Timestamp(0)), ..Default::default() }];
        let [earlier, later] = [8, 12].map(|first| {
            let mut pipeline = Pipeline::resume(&build_batch(first), &reports).unwrap();
            let batch = pipeline.begin_batch(4, 0);
            pipeline.add_part(batch, GroupId(0), 4)
        });
        assert_eq!(reports[0].state.accept_part(&later), Ok(PartVerdict::Save));
        assert_eq!(reports[0].state.accept_part(&earlier), Err(Error::ProducerExpired));
        assert_eq!(resume_at(build_batch(8), &reports), Err(ResumeError::StateRemoved));
    }

    #[test]
    fn an_evicted_stream_takes_only_batches_that_were_created_after_its_eviction() {
        for (hour, expected) in [(10, Ok(0)), (11, Err(ResumeError::StateRemoved))] {
            let time = Some(Timestamp(hour * HOUR_US));
            let report =
                StreamReport { expired_through: time, evicted_through: time, ..Default::default() };
            assert_eq!(resume_at(build_batch(0), &[report]), expected);
        }
    }
}
