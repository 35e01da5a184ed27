//! Stops a producer that resends saved records under the sequences of a new epoch.
//!
//! librdkafka does that after a message timeout, and after an error in another topic. Such a record
//! has the timestamp, the key and the value of one in the shard's history. So can a new record, so
//! it is neither dropped nor saved: the producer fails, and the outcome of its records is unknown.

use std::collections::BTreeMap;

use kafka_protocol::ResponseError;
use tailfold_protocol::kafka::{
    history::SavedBatch,
    sequences::{StreamReport, WIRE_SEQUENCE_MODULUS, unwrap_sequence},
};

use super::segments::Segment;
use crate::error::Refusal;

const MAX_EPOCH_COUNT: usize = 64;

/// What one connection has answered to the batches of one stream.
#[derive(Default)]
pub(super) struct EpochResults {
    /// By epoch, the end as a wire sequence and the length of a range in which the producer has the
    /// result of every batch.
    acknowledged_ranges: BTreeMap<i16, (u64, u64)>,
    /// The first epoch in which a batch repeated a record.
    repeating_epoch: Option<i16>,
    /// The epoch and the end, as a wire sequence, of the last batch whose content was refused.
    pub refused_end: Option<(i16, u64)>,
}

impl EpochResults {
    /// `first` is `None` if the producer has the result of every batch before `end`.
    pub fn record_acknowledgement(&mut self, epoch: i16, first: Option<u64>, end: u64) {
        let length = first.map_or(u64::MAX, |first| end.wrapping_sub(first));
        self.acknowledged_ranges.insert(epoch, (end % WIRE_SEQUENCE_MODULUS, length));
        if self.acknowledged_ranges.len() > MAX_EPOCH_COUNT {
            self.acknowledged_ranges.pop_first();
        }
    }

    fn is_acknowledged(&self, SavedBatch { epoch, id, .. }: &SavedBatch) -> bool {
        self.acknowledged_ranges.get(epoch).is_some_and(|(end, length)| {
            let end = unwrap_sequence(*end, id.end);
            end.saturating_sub(*length) <= id.first && id.end <= end
        })
    }
}

/// Compares the first batches of a pipeline with the saved records of earlier epochs.
pub(super) struct RepetitionGuard {
    epoch: i16,
    /// By shard, those of the batches that the producer can still hold.
    fingerprints: Vec<Vec<u64>>,
}

impl RepetitionGuard {
    /// `reports` has one item for each shard.
    pub fn new(epoch: i16, reports: &[StreamReport], results: &EpochResults) -> Self {
        let list_fingerprints = |report: &StreamReport| {
            let batches = report.state.history.list_batches().iter();
            let pending =
                batches.filter(|batch| batch.epoch < epoch && !results.is_acknowledged(batch));
            pending.filter_map(|batch| batch.fingerprints).flatten().collect()
        };
        Self { epoch, fingerprints: reports.iter().map(list_fingerprints).collect() }
    }

    pub fn check_batch(
        &self,
        segments: &[Segment],
        results: &mut EpochResults,
    ) -> Result<(), Refusal> {
        let mut parts =
            segments.iter().flat_map(|segment| segment.parts.iter().zip(&self.fingerprints));
        if !parts.any(|(part, saved)| saved.iter().any(|hash| part.fingerprints.contains(hash))) {
            return Ok(());
        }
        // No code is fatal to every client. librdkafka stops at the first one. The Java client
        // answers that with another epoch, and stops at the second.
        let code = match *results.repeating_epoch.get_or_insert(self.epoch) == self.epoch {
            true => ResponseError::OutOfOrderSequenceNumber,
            false => ResponseError::ProducerFenced,
        };
        let message = "the batch repeats a record that was saved in an earlier epoch of the \
                       producer, so the outcome of its pending records is unknown; create a new \
                       producer, and give records an idempotency-key header to resend them safely";
        Err(Refusal::new(code, message))
    }

    /// A producer resends in order, so no repetition follows a shard's first new record.
    pub fn record_batch(&mut self, segments: &[Segment]) {
        for segment in segments {
            for (part, saved) in segment.parts.iter().zip(&mut self.fingerprints) {
                if !part.fingerprints.is_empty() {
                    saved.clear();
                }
            }
        }
    }
}
