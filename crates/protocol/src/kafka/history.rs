//! The evidence that a shard keeps about a stream's last batches, from format version 4.
//!
//! Sequences alone prove too little. kafkajs reuses them for other records after an error, and
//! librdkafka gives new ones to records whose outcome is unknown.

use serde::{Deserialize, Serialize};

use super::sequences::BatchId;

/// The number of unanswered batches of a partition that a producer can have on one connection.
const MAX_IN_FLIGHT_BATCH_COUNT: usize = 5;
/// The number of latest batches that a history keeps, pinned or not.
const RECENT_BATCH_COUNT: usize = 2 * MAX_IN_FLIGHT_BATCH_COUNT;
/// The recent batches, and before them the pinned batches of at least four pipelines.
const MAX_SAVED_BATCH_COUNT: usize = RECENT_BATCH_COUNT + 4 * MAX_IN_FLIGHT_BATCH_COUNT;
/// Leaves room for the batches that a producer sends behind a retry whose response is lost again.
const MAX_PINNED_BATCH_COUNT: usize =
    MAX_SAVED_BATCH_COUNT - RECENT_BATCH_COUNT - MAX_IN_FLIGHT_BATCH_COUNT;

/// What a part adds to the [`BatchHistory`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartEvidence {
    /// The id under which the sending pipeline resumed the stream.
    pub pipeline_id: u64,
    /// The producer's batch, of which the part's can be one segment.
    pub whole_batch: BatchId,
    /// The hashes of the timestamp, the key and the value of the part's first and last record
    /// without an idempotency key. A producer drops only the oldest records of a batch, so a
    /// renumbered batch that overlaps those records holds one of the two.
    pub fingerprints: Option<[u64; 2]>,
}

/// A producer's batch of which the shard has saved records.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SavedBatch {
    pub epoch: i16,
    pub id: BatchId,
    /// Like [`PartEvidence::fingerprints`], over all saved parts.
    pub fingerprints: Option<[u64; 2]>,
    /// Whether a record was not saved, because its idempotency key had another payload.
    pub has_key_conflict: bool,
    /// Whether it can have been unanswered when another pipeline resumed the stream.
    is_pinned: bool,
}

/// The last batches of a stream in one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BatchHistory {
    /// Only the pipeline that resumed last can save a part, so its reports stay complete.
    pub(super) pipeline_id: u64,
    /// The parts of the current epoch below this sequence can have been saved without evidence.
    /// `None` means all of them.
    pub(super) unrecorded_end: Option<u64>,
    /// The epoch and the end, as a wire sequence, of the last refused batch that this shard knows of.
    pub(super) refused_end: Option<(i16, u64)>,
    /// Oldest first.
    pub(super) batches: Vec<SavedBatch>,
}

impl BatchHistory {
    pub fn list_batches(&self) -> &[SavedBatch] {
        &self.batches
    }

    /// Returns whether further batches can displace a pinned one.
    pub(super) fn is_full(&self) -> bool {
        self.batches.iter().filter(|saved| saved.is_pinned).count() > MAX_PINNED_BATCH_COUNT
    }

    pub fn find_batch(&mut self, epoch: i16, id: BatchId) -> Option<&mut SavedBatch> {
        self.batches.iter_mut().rfind(|saved| (saved.epoch, saved.id) == (epoch, id))
    }

    /// The Java client sends any number of batches to a new leader before it retries those that the
    /// previous one has not answered, so the latter are pinned.
    pub(super) fn replace_pipeline(&mut self, pipeline_id: u64) {
        self.pipeline_id = pipeline_id;
        for saved in self.batches.iter_mut().rev().take(MAX_IN_FLIGHT_BATCH_COUNT) {
            saved.is_pinned = true;
        }
    }

    pub(super) fn record_part(&mut self, epoch: i16, evidence: &PartEvidence) {
        let PartEvidence { whole_batch: id, fingerprints, .. } = *evidence;
        // A producer resends in order, so the records that this shard has saved in an earlier epoch
        // would have preceded this part.
        self.batches.retain(|saved| saved.epoch == epoch || fingerprints.is_none());
        if let Some(saved) = self.find_batch(epoch, id) {
            saved.fingerprints = match (saved.fingerprints, fingerprints) {
                (Some([first, _]), Some([_, last])) => Some([first, last]),
                (earlier, later) => earlier.or(later),
            };
            return;
        }
        if let Some(index) = self.batches.len().checked_sub(RECENT_BATCH_COUNT)
            && !self.batches[index].is_pinned
        {
            self.batches.remove(index);
        } else if self.batches.len() == MAX_SAVED_BATCH_COUNT {
            self.batches.remove(0);
        }
        self.batches.reserve_exact(1);
        let (has_key_conflict, is_pinned) = (false, false);
        self.batches.push(SavedBatch { epoch, id, fingerprints, has_key_conflict, is_pinned });
    }
}
