//! The evidence that a shard keeps about a stream's last batches, from format version 4.
//!
//! Sequences alone prove too little. kafkajs reuses them for other records after an error, and
//! librdkafka gives new ones to records whose outcome is unknown.

use serde::{Deserialize, Serialize};

use super::sequences::BatchId;

/// A producer has up to five unanswered batches of a partition on each of two connections.
const MAX_SAVED_BATCH_COUNT: usize = 10;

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
}

/// The last batches of a stream in one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BatchHistory {
    /// Only the pipeline that resumed last can save a part, so its reports stay complete.
    pub(super) pipeline_id: u64,
    /// The parts of the current epoch below this sequence can have been saved without evidence.
    /// `None` means all of them.
    pub(super) unrecorded_end: Option<u64>,
    /// Oldest first.
    pub(super) batches: Vec<SavedBatch>,
}

impl BatchHistory {
    pub fn list_batches(&self) -> &[SavedBatch] {
        &self.batches
    }

    pub fn find_batch(&mut self, epoch: i16, id: BatchId) -> Option<&mut SavedBatch> {
        self.batches.iter_mut().rfind(|saved| (saved.epoch, saved.id) == (epoch, id))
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
        if self.batches.len() == MAX_SAVED_BATCH_COUNT {
            self.batches.remove(0);
        }
        self.batches.reserve_exact(1);
        self.batches.push(SavedBatch { epoch, id, fingerprints, has_key_conflict: false });
    }
}
