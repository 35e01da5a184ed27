//! What the verifications and the scrub of a group have done, which each leader stores for the next.
//!
//! # Invariants
//!
//! - A pass starts after the upload of the batch whose time is its `started_at`, and counts only what
//!   it has read since. So it answers every request up to that time, whichever leaders have run it.
//! - Any earlier version of the object is still true. A deposed leader's write, or the loss of the
//!   object, only makes a leader repeat reads.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Timestamp,
    backup::{DamagedObject, MAX_DAMAGED_OBJECT_COUNT, Verification},
};
use tailfold_storage::StorageError;

use crate::{
    chain::{Chain, Index},
    object::{ObjectRequests, encode_frame},
    verifier::PassPosition,
};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CheckProgress {
    /// Of the writer's membership. An override can set the group's time back to before a pass.
    pub override_count: u32,
    /// The pass that is not complete.
    pub pass: Option<PassPosition>,
    /// The result of the latest complete pass.
    pub verification: Option<Verification>,
    /// The latest objects that complete passes have repaired, after the start time of each pass.
    pub repairs: Vec<(Timestamp, DamagedObject)>,
    /// The objects that are not repaired, by name, after the time of the latest batch at their read.
    pub damaged_objects: BTreeMap<String, (Timestamp, DamagedObject)>,
    /// The scrub has read the batches below this number, and the last intact one has this time.
    pub scrubbed_batch_count: u64,
    pub scrubbed_time: Timestamp,
}

impl CheckProgress {
    /// Keeps only the known damage, so that every object is read again.
    pub fn forget_reads(self) -> Self {
        Self { damaged_objects: self.damaged_objects, ..Self::default() }
    }

    /// An object keeps its first reason, which can be the only evidence that it needs the source.
    pub fn record_damage(&mut self, time: Timestamp, object: DamagedObject) {
        if !object.is_repaired {
            self.damaged_objects.entry(object.name.clone()).or_insert((time, object)).0 = time;
        }
        if self.damaged_objects.len() > MAX_DAMAGED_OBJECT_COUNT {
            self.damaged_objects.pop_first();
        }
    }

    pub fn forget_expired_batches(&mut self, chain: Chain<'_>, index: &Index) {
        let expired_names = chain.get_batch_name(0)..chain.get_batch_name(index.get_first_batch());
        self.damaged_objects.retain(|name, _| !expired_names.contains(name));
    }

    /// The pass has read again every object whose damage was found before its start.
    pub fn record_complete_pass(&mut self, result: Verification) {
        self.damaged_objects.retain(|_, (time, _)| *time >= result.started_at);
        let repaired = result.damaged_objects.iter().filter(|object| object.is_repaired);
        self.repairs.splice(..0, repaired.map(|object| (result.started_at, object.clone())));
        self.repairs.truncate(MAX_DAMAGED_OBJECT_COUNT);
        (self.pass, self.verification) = (None, Some(result));
    }
}

impl Chain<'_> {
    fn get_progress_name(&self) -> String {
        self.get_name(format_args!("progress"))
    }

    /// Returns what applies to a leader with `override_count`. Fails only if the archive is unavailable.
    pub(crate) fn read_progress(&self, override_count: u32) -> Result<CheckProgress, StorageError> {
        match self.archive.fetch_value::<CheckProgress>(&self.get_progress_name()) {
            Ok(progress) if progress.override_count == override_count => Ok(progress),
            Ok(progress) => Ok(progress.forget_reads()),
            Err(error @ StorageError::ArchiveUnavailable { .. }) => Err(error),
            Err(_) => Ok(CheckProgress::default()),
        }
    }

    pub(crate) fn write_progress(&self, progress: &CheckProgress) -> Result<(), StorageError> {
        self.archive.upload_object(&self.get_progress_name(), [Ok(encode_frame(progress))])
    }
}
