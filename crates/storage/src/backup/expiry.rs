//! Deletes the batches, checkpoints and files from before the restore window.
//!
//! The index declares them expired before the first deletion, so no reader takes one for damage.

use tailfold_protocol::{GroupId, Timestamp};

use super::{
    batch::{BatchHeader, CheckpointRef},
    chain::{Chain, Index, LOOKAHEAD_COUNT},
    checkpoint::list_names,
    object::skip_damage,
};
use crate::StorageError;

/// A search from an outdated index cannot pass over this many batches.
const MIN_RETAINED_BATCH_COUNT: u64 = LOOKAHEAD_COUNT;
/// Bounds the time for which deletions delay the next checkpoint.
const MAX_DELETIONS_PER_JOB: usize = 256;

impl Index {
    pub(super) fn has_expired_objects(&self) -> bool {
        self.deleted_batch_count < self.get_first_batch()
            || self.deleted_checkpoint_count < self.get_first_checkpoint()
    }
}

impl Chain<'_> {
    /// Returns the checkpoint from which a restore reaches `window_start`, if it is not the oldest
    /// one yet. A time that all groups have reached stays restorable, however old it is.
    pub(super) fn select_oldest_checkpoint(
        &self,
        index: &Index,
        last: BatchHeader,
        shard_count: u32,
        window_start: Timestamp,
    ) -> Result<Option<CheckpointRef>, StorageError> {
        let find_checkpoint = |time| {
            let end = self.find_batch_at(index, last, time)?.number;
            let end = end.min(index.recent_batch.saturating_sub(MIN_RETAINED_BATCH_COUNT));
            let header = self.find_header((index.get_first_batch()..end).rev())?;
            let checkpoint = header.and_then(|header| header.checkpoint);
            Ok(checkpoint.filter(|checkpoint| checkpoint.number > index.get_first_checkpoint()))
        };
        if find_checkpoint(window_start)?.is_none() {
            return Ok(None);
        }
        let mut time = window_start;
        for group in (0..shard_count).map(GroupId).chain([GroupId::METADATA]) {
            let other = Chain { group, ..*self }.read_index()?;
            time = time.min(other.unwrap_or_default().restorable_time);
        }
        find_checkpoint(time)
    }

    /// Deletes some of the expired objects, and records the progress in `index`.
    pub(super) fn delete_expired_objects(&self, index: &mut Index) -> Result<(), StorageError> {
        let mut deletion_count = 0;
        while index.has_expired_objects() && deletion_count < MAX_DELETIONS_PER_JOB {
            if index.deleted_batch_count < index.get_first_batch() {
                self.archive.remove_object(&self.get_batch_name(index.deleted_batch_count))?;
                index.deleted_batch_count += 1;
            } else {
                deletion_count += self.delete_checkpoint(index.deleted_checkpoint_count)?;
                index.deleted_checkpoint_count += 1;
            }
            deletion_count += 1;
        }
        Ok(())
    }

    /// Returns the number of deleted files. They stay if no intact successor shows which are unused.
    fn delete_checkpoint(&self, number: u64) -> Result<usize, StorageError> {
        let read_checkpoint = |number| skip_damage(self.read_checkpoint(number)).transpose();
        let successor = (number + 1..=number + LOOKAHEAD_COUNT).find_map(read_checkpoint);
        let mut unused = Vec::new();
        if let Some(successor) = successor.transpose()? {
            let kept_names = list_names(&successor.objects);
            unused = self.list_objects(number)?;
            unused.retain(|object| {
                object.is_owned_by_backup() && !kept_names.contains(object.name.as_str())
            });
        }
        unused.iter().try_for_each(|object| self.archive.remove_object(&object.name))?;
        self.archive.remove_object(&self.get_checkpoint_name(number))?;
        Ok(unused.len())
    }
}
