//! One pass over every object of a group's backup, including its archived segments.
//!
//! It reads the batches newest first, and the objects of each checkpoint that they name. With
//! the newest checkpoint, it reads the segments that the leader has archived since. A damaged
//! object is uploaded again if the leader or the source of a restore still has it. A pass runs only
//! once the inherited objects are copied, so it requires them in this cluster's own archive too.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Digest,
    backup::{DamagedObject, MAX_DAMAGED_OBJECT_COUNT, Verification},
};
use tailfold_storage::{DurableCheckpoint, SegmentObject, StorageError};

use crate::{
    batch::BatchHeader,
    blobs::upload_blob,
    catalog::Registration,
    chain::{Chain, Index},
    checkpoint::{FileObject, is_owned_by_backup},
    object::{ObjectRequests, skip_damage},
    reader::{ObjectReader, PartialHash},
};

/// What one step of a pass reads and repairs with.
pub(crate) struct VerificationContext<'a> {
    pub chain: Chain<'a>,
    pub index: &'a Index,
    pub checkpoint: &'a DurableCheckpoint,
    /// Only the metadata group has one.
    pub registration: Option<&'a Registration>,
    pub shard_count: u32,
    /// The stored blobs that this group verifies, in ascending order.
    pub blob_digests: &'a [Digest],
}

/// All that another leader needs to continue a pass.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PassPosition {
    pub result: Verification,
    last: BatchHeader,
    has_checked_indexes: bool,
    has_checked_blobs: bool,
    /// The blobs above this one remain.
    checked_blob: Option<Digest>,
    /// The batches below this number remain.
    batch_end: u64,
    /// The checkpoints that the read batches name and that are not complete, newest first.
    checkpoint_numbers: VecDeque<u64>,
    /// The lowest checkpoint that any of those batches names.
    lowest_checkpoint: Option<u64>,
    /// The last checkpoint whose objects are all checked.
    checked_checkpoint: Option<u64>,
    /// The objects of the first of `checkpoint_numbers` remain if their rank is below that of this one.
    checked_name: Option<String>,
}

/// A pass reads a checkpoint's objects in descending rank: the files, which a restore needs first, and
/// then the archived segments, newest first.
fn get_rank(name: &str) -> (bool, &str) {
    (is_owned_by_backup(name), name)
}

/// A checkpoint that this leader has read.
struct OpenCheckpoint {
    number: u64,
    names: BTreeSet<String>,
    /// Those of `names` that remain, and segments that were archived later, in ascending rank.
    objects: Vec<FileObject>,
}

#[derive(Default)]
pub(crate) struct Verifier {
    pub position: PassPosition,
    /// Whether a restore to the latest time needs a batch or a checkpoint that is damaged.
    pub needs_checkpoint: bool,
    current: Option<OpenCheckpoint>,
    /// The names of the objects of `position.checked_checkpoint`, if this leader has read it.
    checked_names: Option<BTreeSet<String>>,
    partial_hash: PartialHash,
}

impl VerificationContext<'_> {
    /// Returns the objects of the leader's archived segments that no replica can have trimmed, except
    /// `excluded_names`.
    fn list_archived_segments(&self, excluded_names: &BTreeSet<String>) -> Vec<FileObject> {
        let is_listed = |segment: &SegmentObject| {
            segment.is_archived && !segment.is_expired && !excluded_names.contains(&segment.name)
        };
        let create_object = |SegmentObject { name, size_bytes, hash, is_inherited, .. }| {
            FileObject { name, size_bytes, hash, is_inherited }
        };
        self.checkpoint.list_segment_objects().filter(is_listed).map(create_object).collect()
    }

    /// Returns the value of an intact object, or else the report of its damage. `repair` returns
    /// whether it has succeeded.
    pub fn confirm_damage<T>(
        &self,
        result: Result<T, StorageError>,
        repair: impl FnOnce() -> Result<bool, StorageError>,
    ) -> Result<Result<T, DamagedObject>, StorageError> {
        let Err(StorageError::DamagedObject { object: name, reason }) = result else {
            return result.map(Ok);
        };
        // Every object is missing from an archive that is not mounted.
        self.checkpoint.get_storage().verify_archive()?;
        // Another leader can have deleted the object. A retry uses the index's next update.
        let stored = skip_damage(self.chain.read_index())?.flatten().unwrap_or_default();
        if stored.get_first_checkpoint() > self.index.get_first_checkpoint() {
            let cause = std::io::Error::other("another leader has advanced the expiry");
            return Err(StorageError::new_unavailable(&name, cause));
        }
        let is_repaired = repair()?;
        tracing::error!(name, reason, is_repaired, "an object of the backup is damaged");
        metrics::counter!("tailfold_corrupt_files_total").increment(is_repaired.into());
        Ok(Err(DamagedObject { name, reason, is_repaired }))
    }
}

impl PassPosition {
    pub fn new(last: BatchHeader) -> Self {
        let result = Verification { started_at: last.time, ..Verification::default() };
        let mut position = Self { result, last, batch_end: last.number + 1, ..Self::default() };
        position.add_checkpoint_of(last);
        position
    }

    pub fn is_complete(&self, index: &Index) -> bool {
        self.has_checked_blobs
            && self.checkpoint_numbers.is_empty()
            && self.batch_end <= index.get_first_batch()
    }

    fn add_checkpoint_of(&mut self, batch: BatchHeader) {
        if let Some(checkpoint) = batch.checkpoint
            && self.lowest_checkpoint.is_none_or(|lowest| checkpoint.number < lowest)
        {
            self.checkpoint_numbers.push_back(checkpoint.number);
            self.lowest_checkpoint = Some(checkpoint.number);
        }
    }

    /// Counts one object. If it is damaged, calls `repair`, which returns whether it succeeded.
    fn record_result<T>(
        &mut self,
        context: &VerificationContext<'_>,
        result: Result<T, StorageError>,
        repair: impl FnOnce() -> Result<bool, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        let result = context.confirm_damage(result, repair)?;
        self.result.object_count += 1;
        let record_damage = |object| {
            let damaged_objects = &mut self.result.damaged_objects;
            damaged_objects.push(object);
            damaged_objects.sort_by_key(|object| object.is_repaired);
            damaged_objects.truncate(MAX_DAMAGED_OBJECT_COUNT);
        };
        Ok(result.map_err(record_damage).ok())
    }
}

impl Verifier {
    pub fn new(position: PassPosition) -> Self {
        Self { position, ..Self::default() }
    }

    /// Returns a lower bound on the size of the whole pass.
    pub fn estimate_total_bytes(&self) -> u64 {
        let objects = self.current.iter().flat_map(|checkpoint| &checkpoint.objects);
        self.position.result.size_bytes + objects.map(|object| object.size_bytes).sum::<u64>()
    }

    /// Continues until the pass is complete or `reader` has reached its limit. After an error, the
    /// next call repeats the failed request. Blocks.
    pub fn verify_objects(
        &mut self,
        context: &VerificationContext<'_>,
        reader: &mut ObjectReader<'_>,
    ) -> Result<(), StorageError> {
        if !self.position.has_checked_indexes {
            self.verify_indexes(context)?;
            self.position.has_checked_indexes = true;
        }
        while !reader.is_exhausted() && !self.position.is_complete(context.index) {
            self.skip_expired_checkpoints(context.index);
            match self.position.checkpoint_numbers.front() {
                _ if !self.position.has_checked_blobs => self.verify_blob(context, reader)?,
                Some(&number) if self.current.as_ref().is_none_or(|open| open.number != number) => {
                    reader.total.add_request(0);
                    self.open_checkpoint(context, number)?;
                }
                Some(_) => self.verify_files(context, reader)?,
                None => self.verify_batches(context, reader)?,
            }
        }
        Ok(())
    }

    fn verify_indexes(&mut self, context: &VerificationContext<'_>) -> Result<(), StorageError> {
        let (chain, position) = (context.chain, &mut self.position);
        let read_copy = |name: String| chain.archive.fetch_value::<Index>(&name);
        for result in chain.list_index_names().map(read_copy) {
            position.record_result(context, result, || {
                chain.write_index(context.index).map(|_| true)
            })?;
        }
        if let Some(registration) = context.registration {
            for result in registration.check_objects(chain.archive) {
                let repair = || {
                    registration.write_objects(chain.archive, context.shard_count).map(|()| true)
                };
                position.record_result(context, result, repair)?;
            }
        }
        Ok(())
    }

    /// A slow pass outlasts the restore window. The checkpoints that name an object are consecutive,
    /// so only the pass's first one can leave unchecked objects to the oldest that is retained.
    fn skip_expired_checkpoints(&mut self, index: &Index) {
        let (position, first_number) = (&mut self.position, index.get_first_checkpoint());
        if position.checkpoint_numbers.front().is_some_and(|number| *number < first_number) {
            let successor = position.checked_checkpoint.is_none().then_some(first_number);
            position.checkpoint_numbers = successor.into_iter().collect();
            position.checked_name.take_if(|_| successor.is_none());
        }
    }

    fn verify_blob(
        &mut self,
        context: &VerificationContext<'_>,
        reader: &mut ObjectReader<'_>,
    ) -> Result<(), StorageError> {
        let (archive, position) = (context.chain.archive, &mut self.position);
        let mut digests = context.blob_digests.iter().copied();
        let Some(digest) = digests.find(|digest| Some(*digest) > position.checked_blob) else {
            position.has_checked_blobs = true;
            return Ok(());
        };
        let repair = || upload_blob(archive, context.checkpoint.get_storage(), digest);
        let content = position.record_result(context, archive.fetch_blob(digest), repair)?;
        let size_bytes = content.map_or(0, |content| content.len() as u64);
        reader.total.add_request(size_bytes);
        position.result.size_bytes += size_bytes;
        position.checked_blob = Some(digest);
        Ok(())
    }

    fn verify_batches(
        &mut self,
        context: &VerificationContext<'_>,
        reader: &mut ObjectReader<'_>,
    ) -> Result<(), StorageError> {
        let Self { position, needs_checkpoint, .. } = self;
        let numbers = (context.index.get_first_batch()..position.batch_end).rev();
        reader.check_batches(numbers, |number, size_bytes, result| {
            match position.record_result(context, result, || Ok(false))? {
                Some(header) => position.add_checkpoint_of(header),
                None => {
                    let latest = position.last.checkpoint;
                    *needs_checkpoint |= latest.is_some_and(|latest| number >= latest.first_batch);
                }
            }
            position.result.size_bytes += size_bytes;
            position.batch_end = number;
            Ok(())
        })
    }

    fn open_checkpoint(
        &mut self,
        context: &VerificationContext<'_>,
        number: u64,
    ) -> Result<(), StorageError> {
        let (chain, position) = (context.chain, &mut self.position);
        if let (None, Some(checked_number)) = (&self.checked_names, position.checked_checkpoint) {
            let objects = chain.list_objects(checked_number)?;
            self.checked_names = Some(objects.into_iter().map(|object| object.name).collect());
        }
        // An intact checkpoint is counted with its last object, because each leader reads it.
        let mut objects = match chain.read_checkpoint(number) {
            Ok(stored) => stored.objects,
            result => {
                position.record_result(context, result, || Ok(false))?;
                self.needs_checkpoint |=
                    position.last.checkpoint.is_some_and(|last| last.number == number);
                position.checkpoint_numbers.pop_front();
                position.checked_name = None;
                return Ok(());
            }
        };
        let names = objects.iter().map(|object| object.name.clone()).collect();
        if position.checked_checkpoint.is_none() {
            objects.extend(context.list_archived_segments(&names));
        }
        let checked_rank = position.checked_name.as_deref().map(get_rank);
        objects.retain(|FileObject { name, .. }| {
            checked_rank.is_none_or(|rank| get_rank(name) < rank)
                && !self.checked_names.as_ref().is_some_and(|names| names.contains(name))
        });
        objects.sort_by(|left, right| get_rank(&left.name).cmp(&get_rank(&right.name)));
        objects.dedup_by(|left, right| left.name == right.name);
        self.current = Some(OpenCheckpoint { number, names, objects });
        Ok(())
    }

    fn verify_files(
        &mut self,
        context: &VerificationContext<'_>,
        reader: &mut ObjectReader<'_>,
    ) -> Result<(), StorageError> {
        let Self { position, current, partial_hash, .. } = self;
        let OpenCheckpoint { names, objects, .. } =
            current.as_mut().expect("the checkpoint is open");
        // The checkpoint does not prevent the deletion of a later segment that has expired meanwhile.
        let later_segments = context.list_archived_segments(names);
        objects.retain(|FileObject { name, .. }| {
            names.contains(name) || later_segments.iter().any(|segment| segment.name == *name)
        });
        let mut remaining_count = objects.len();
        let result = reader.check_objects(objects.iter().rev(), partial_hash, |object, result| {
            let repair = || object.upload_copy(context.chain.archive, context.checkpoint, 1, None);
            position.record_result(context, result, repair)?;
            position.result.size_bytes += object.size_bytes;
            position.checked_name = Some(object.name.clone());
            remaining_count -= 1;
            Ok(())
        });
        objects.truncate(remaining_count);
        if let Some(checkpoint) = current.take_if(|checkpoint| checkpoint.objects.is_empty()) {
            position.result.object_count += 1;
            position.checked_checkpoint = position.checkpoint_numbers.pop_front();
            (position.checked_name, self.checked_names) = (None, Some(checkpoint.names));
        }
        result
    }
}

#[cfg(test)]
mod tests;
