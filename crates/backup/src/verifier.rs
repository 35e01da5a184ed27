//! One pass over every object of a group's backup, including its archived segments.
//!
//! It reads the batches newest first, and the objects of each checkpoint that they name. A damaged
//! object is uploaded again if the leader or the source of a restore still has it. A pass runs only
//! once the inherited objects are copied, so it requires them in this cluster's own archive too.

use std::collections::BTreeSet;

use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};
use tailfold_protocol::{
    Digest,
    backup::{DamagedObject, MAX_DAMAGED_OBJECT_COUNT, Verification},
};
use tailfold_storage::{DurableCheckpoint, OBJECT_PIECE_BYTES, StorageError};
use xxhash_rust::xxh3::Xxh3;

use crate::{
    batch::{BatchHeader, split_batch},
    blobs::upload_blob,
    catalog::Registration,
    chain::{Chain, Index},
    checkpoint::FileObject,
    object::{ObjectRequests, WHOLE_OBJECT, skip_damage},
};

/// A request counts as at least this many bytes. At the default rates, the scrub of an idle group
/// then reads batches as often as the group writes them.
const MIN_REQUEST_BYTES: u64 = 1 << 20;

/// What one step of a pass reads and repairs with.
pub(crate) struct VerificationContext<'a> {
    pub chain: Chain<'a>,
    pub index: &'a Index,
    pub checkpoint: &'a DurableCheckpoint,
    /// Only the metadata group has one.
    pub registration: Option<&'a Registration>,
    pub shard_count: u32,
}

pub(crate) struct Verifier {
    pub result: Verification,
    /// Whether a restore to the latest time needs a batch or a checkpoint that is damaged.
    pub needs_checkpoint: bool,
    last: BatchHeader,
    has_checked_indexes: bool,
    /// The blobs that remain.
    blob_digests: Vec<Digest>,
    /// The batches below this number remain.
    batch_end: u64,
    /// The checkpoint that was read last, the names of its objects, and those that remain.
    checkpoint_number: u64,
    names: BTreeSet<String>,
    objects: Vec<FileObject>,
    /// The progress in the last of `objects`.
    offset: u64,
    hasher: Box<Xxh3>,
}

impl Verifier {
    pub fn new(last: BatchHeader, blob_digests: &[Digest]) -> Self {
        let mut blob_digests = blob_digests.to_vec();
        blob_digests.shuffle(&mut SmallRng::seed_from_u64(last.time.get_unsigned_micros()));
        Self {
            result: Verification { started_at: last.time, ..Verification::default() },
            needs_checkpoint: false,
            last,
            has_checked_indexes: false,
            blob_digests,
            batch_end: last.number + 1,
            checkpoint_number: u64::MAX,
            names: BTreeSet::new(),
            objects: Vec::new(),
            offset: 0,
            hasher: Box::default(),
        }
    }

    pub fn is_complete(&self, index: &Index) -> bool {
        self.blob_digests.is_empty()
            && self.objects.is_empty()
            && self.batch_end <= index.get_first_batch()
    }

    /// Continues until the pass is complete or has read `min_bytes`, and returns the bytes read.
    /// After an error, the next call repeats the failed request. Blocks.
    pub fn verify_objects(
        &mut self,
        context: &VerificationContext<'_>,
        min_bytes: u64,
    ) -> Result<u64, StorageError> {
        if !self.has_checked_indexes {
            self.verify_indexes(context)?;
            self.has_checked_indexes = true;
        }
        if self.checkpoint_number < context.index.get_first_checkpoint() {
            self.skip_expired_objects(context)?;
        }
        let mut read_bytes = 0;
        while read_bytes < min_bytes && !self.is_complete(context.index) {
            let size_bytes = match self.objects.last().cloned() {
                Some(object) => self.verify_piece(context, &object)?,
                None if !self.blob_digests.is_empty() => self.verify_blob(context)?,
                None => self.verify_batch(context)?,
            };
            self.result.size_bytes += size_bytes;
            read_bytes += size_bytes.max(MIN_REQUEST_BYTES);
        }
        Ok(read_bytes)
    }

    fn verify_indexes(&mut self, context: &VerificationContext<'_>) -> Result<(), StorageError> {
        let chain = context.chain;
        let read_copy = |name: String| chain.archive.fetch_value::<Index>(&name);
        for result in chain.list_index_names().map(read_copy) {
            self.record_result(context, result, || chain.write_index(context.index).map(|_| true))?;
        }
        if let Some(registration) = context.registration {
            for result in registration.check_objects(chain.archive) {
                let repair = || {
                    registration.write_objects(chain.archive, context.shard_count).map(|()| true)
                };
                self.record_result(context, result, repair)?;
            }
        }
        Ok(())
    }

    /// A slow pass outlasts the restore window.
    fn skip_expired_objects(
        &mut self,
        context: &VerificationContext<'_>,
    ) -> Result<(), StorageError> {
        let number = context.index.get_first_checkpoint();
        let retained = context.chain.list_objects(number)?;
        (self.checkpoint_number, self.names) =
            (number, retained.into_iter().map(|object| object.name).collect());
        if self.objects.last().is_some_and(|object| !self.names.contains(&object.name)) {
            self.finish_object();
        }
        self.objects.retain(|object| self.names.contains(&object.name));
        Ok(())
    }

    fn verify_blob(&mut self, context: &VerificationContext<'_>) -> Result<u64, StorageError> {
        let (archive, digest) =
            (context.chain.archive, self.blob_digests[self.blob_digests.len() - 1]);
        let repair = || upload_blob(archive, context.checkpoint.get_storage(), digest);
        let content = self.record_result(context, archive.fetch_blob(digest), repair)?;
        self.blob_digests.pop();
        Ok(content.map_or(0, |content| content.len() as u64))
    }

    fn verify_batch(&mut self, context: &VerificationContext<'_>) -> Result<u64, StorageError> {
        let (chain, number) = (context.chain, self.batch_end - 1);
        let (name, mut size_bytes) = (chain.get_batch_name(number), 0);
        let result = chain.archive.fetch_range(&name, WHOLE_OBJECT).and_then(|object| {
            size_bytes = object.len() as u64;
            split_batch(&name, object)
        });
        let checkpoint = result.as_ref().ok().and_then(|(header, _)| header.checkpoint);
        let unread_numbers = context.index.get_first_checkpoint()..self.checkpoint_number;
        if let Some(checkpoint) = checkpoint.filter(|found| unread_numbers.contains(&found.number))
        {
            self.start_checkpoint(context, checkpoint.number)?;
        }
        let is_damaged = self.record_result(context, result, || Ok(false))?.is_none();
        self.needs_checkpoint |=
            is_damaged && self.last.checkpoint.is_some_and(|latest| number >= latest.first_batch);
        self.batch_end = number;
        Ok(size_bytes)
    }

    fn start_checkpoint(
        &mut self,
        context: &VerificationContext<'_>,
        number: u64,
    ) -> Result<(), StorageError> {
        let result = context.chain.read_checkpoint(number);
        if let Some(stored) = self.record_result(context, result, || Ok(false))? {
            let names = stored.objects.iter().map(|object| object.name.clone()).collect();
            let verified_names = std::mem::replace(&mut self.names, names);
            self.objects = stored.objects;
            self.objects.retain(|object| !verified_names.contains(&object.name));
            // Elections restart the pass, and must starve no object.
            self.objects
                .shuffle(&mut SmallRng::seed_from_u64(self.last.time.get_unsigned_micros()));
        } else {
            self.needs_checkpoint |= self.last.checkpoint.is_some_and(|last| last.number == number);
        }
        self.checkpoint_number = number;
        Ok(())
    }

    fn verify_piece(
        &mut self,
        context: &VerificationContext<'_>,
        object: &FileObject,
    ) -> Result<u64, StorageError> {
        let (archive, name) = (context.chain.archive, &object.name);
        let size_bytes = OBJECT_PIECE_BYTES.min(object.size_bytes - self.offset);
        let range = self.offset..self.offset + size_bytes;
        let result = match archive.fetch_range(name, range.clone()) {
            Ok(piece) if piece.len() as u64 == size_bytes => {
                self.hasher.update(&piece);
                if range.end < object.size_bytes {
                    self.offset = range.end;
                    return Ok(size_bytes);
                }
                let is_intact = self.hasher.digest128() == object.hash;
                is_intact
                    .then_some(())
                    .ok_or_else(|| StorageError::new_damaged(name, "its checksum differs"))
            }
            result => result.and(Err(StorageError::new_damaged(name, "it is truncated"))),
        };
        self.restart_object();
        self.record_result(context, result, || object.upload_copy(archive, context.checkpoint))?;
        self.finish_object();
        Ok(size_bytes)
    }

    fn restart_object(&mut self) {
        self.offset = 0;
        self.hasher.reset();
    }

    fn finish_object(&mut self) {
        self.objects.pop();
        self.restart_object();
    }

    /// Counts one object. If it is damaged, calls `repair`, which returns whether it succeeded.
    fn record_result<T>(
        &mut self,
        context: &VerificationContext<'_>,
        result: Result<T, StorageError>,
        repair: impl FnOnce() -> Result<bool, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        let value = match result {
            Ok(value) => Some(value),
            Err(StorageError::DamagedObject { object: name, reason }) => {
                // Every object is missing from an archive that is not mounted.
                context.checkpoint.get_storage().verify_archive()?;
                // Another leader can have deleted the object. A retry uses the index's next update.
                let stored = skip_damage(context.chain.read_index())?.flatten().unwrap_or_default();
                if stored.get_first_checkpoint() > context.index.get_first_checkpoint() {
                    let cause = std::io::Error::other("another leader has advanced the expiry");
                    return Err(StorageError::new_unavailable(&name, cause));
                }
                let is_repaired = repair()?;
                tracing::error!(name, reason, is_repaired, "an object of the backup is damaged");
                metrics::counter!("tailfold_corrupt_files_total").increment(is_repaired.into());
                let damaged_objects = &mut self.result.damaged_objects;
                damaged_objects.push(DamagedObject { name, reason, is_repaired });
                damaged_objects.sort_by_key(|object| object.is_repaired);
                damaged_objects.truncate(MAX_DAMAGED_OBJECT_COUNT);
                None
            }
            Err(error) => return Err(error),
        };
        self.result.object_count += 1;
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tailfold_protocol::{GroupId, Timestamp};
    use tailfold_storage::{
        GroupStore, ManualExecutor, MemoryArchive, Storage, StoreConfig, fs::MemoryFileSystem,
    };

    use super::*;
    use crate::batch::CheckpointRef;

    #[test]
    fn a_deposed_leader_does_not_report_an_expired_object_as_damaged() {
        let storage = Storage::new(StoreConfig::default(), Arc::new(MemoryFileSystem::new()));
        let (path, group, executor) = ("/shard".as_ref(), GroupId(0), ManualExecutor::new());
        let (store, _) =
            GroupStore::open(&storage, path, group, executor, 0, &mut |_, _| Ok(())).unwrap();
        let archive = MemoryArchive::default();
        let chain = Chain { archive: &archive, group };
        let oldest = CheckpointRef { number: 5, time: Timestamp(500), first_batch: 5 };
        let current = Index { oldest_checkpoint: Some(oldest), ..Index::default() };
        chain.write_index(&current).unwrap();
        // The archive has no batch.
        for (index, number, is_damaged) in [(Index::default(), 4, false), (current, 5, true)] {
            let context = VerificationContext {
                chain,
                index: &index,
                checkpoint: &store.get_durable_checkpoint(),
                registration: None,
                shard_count: 1,
            };
            let last = BatchHeader { number, ..BatchHeader::default() };
            let mut verifier = Verifier::new(last, &[]);
            let result = verifier.verify_objects(&context, 1);
            let damaged_count = verifier.result.damaged_objects.len();
            assert_eq!((result.is_ok(), damaged_count), (is_damaged, is_damaged.into()));
        }
    }
}
