//! Deletes the batches, checkpoints and files from before the restore window.
//!
//! The index declares them expired before the first deletion, so no reader takes one for damage.

use std::collections::BTreeSet;

use tailfold_protocol::{GroupId, Timestamp, backup::Period};
use tailfold_storage::StorageError;

use crate::{
    batch::{BatchHeader, CheckpointRef},
    chain::{Chain, Index, LOOKAHEAD_COUNT},
    checkpoint::{FileObject, StoredCheckpoint, is_owned_by_backup, list_names},
    object::skip_damage,
};

/// A search from an outdated index cannot pass over this many batches.
const MIN_RETAINED_BATCH_COUNT: u64 = LOOKAHEAD_COUNT;
/// Bounds the time for which deletions delay the next checkpoint.
const MAX_DELETIONS_PER_JOB: usize = 256;

impl Index {
    pub(crate) fn has_expired_objects(&self) -> bool {
        self.deleted_batch_count < self.get_first_batch()
            || self.deleted_checkpoint_count < self.get_first_checkpoint()
    }
}

impl Chain<'_> {
    /// Returns the checkpoint from which a restore reaches `window_start`, if it is not the oldest
    /// one yet. A time that all groups have reached stays restorable, however old it is.
    pub(crate) fn select_oldest_checkpoint(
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
        let mut periods = Vec::new();
        for group in (0..shard_count).map(GroupId).chain([GroupId::METADATA]) {
            periods.push(
                Chain { group, ..*self }.read_index()?.and_then(|other| other.restorable_period),
            );
        }
        // Without an intersection, the last common time precedes some group's latest run.
        Period::intersect_all(periods)
            .map_or(Ok(None), |common| find_checkpoint(window_start.min(common.end)))
    }

    /// Deletes the batch `number` if it has expired, as after a late upload of a deposed leader, which no
    /// other leader would delete. Returns whether it has.
    pub(crate) fn delete_late_batch(&self, number: u64) -> Result<bool, StorageError> {
        let is_expired = number < self.read_index()?.unwrap_or_default().get_first_batch();
        if is_expired {
            self.archive.remove_object(&self.get_batch_name(number))?;
        }
        Ok(is_expired)
    }

    /// Like [`Self::delete_late_batch`], for the checkpoint `number` and its `objects`. Fails if it has
    /// expired.
    pub(crate) fn delete_late_checkpoint(
        &self,
        number: u64,
        objects: &[FileObject],
    ) -> Result<(), StorageError> {
        let index = skip_damage(self.read_index())?.flatten().unwrap_or_default();
        if number >= index.get_first_checkpoint() {
            return Ok(());
        }
        if let Some(oldest) = self.read_oldest_checkpoint()? {
            let retained_names = list_names(&oldest.objects);
            let mut unused = list_names(objects);
            unused.retain(|name| is_owned_by_backup(name) && !retained_names.contains(name));
            unused.into_iter().try_for_each(|name| self.archive.remove_object(name))?;
        }
        let name = self.get_checkpoint_name(number);
        self.archive.remove_object(&name)?;
        Err(StorageError::new_unavailable(&name, "it has expired during its upload"))
    }

    /// Returns the oldest intact checkpoint among the first that the stored index retains.
    fn read_oldest_checkpoint(&self) -> Result<Option<StoredCheckpoint>, StorageError> {
        let mut number = self.read_index()?.unwrap_or_default().get_first_checkpoint();
        loop {
            let checkpoint = self.find_intact_checkpoint(number)?;
            // After a checkpoint has expired, a late upload can put other content under its number.
            let index = self.read_index()?.unwrap_or_default();
            if std::mem::replace(&mut number, index.get_first_checkpoint()) == number {
                return Ok(checkpoint);
            }
        }
    }

    fn find_intact_checkpoint(&self, start: u64) -> Result<Option<StoredCheckpoint>, StorageError> {
        let read_checkpoint = |number| skip_damage(self.read_checkpoint(number)).transpose();
        (start..start + LOOKAHEAD_COUNT).find_map(read_checkpoint).transpose()
    }

    /// Deletes some of the expired objects, and records the progress in `index`. `deleted_names` has
    /// the deleted files of a checkpoint that remains, so that a retry does not repeat those requests.
    pub(crate) fn delete_expired_objects(
        &self,
        index: &mut Index,
        deleted_names: &mut BTreeSet<String>,
    ) -> Result<(), StorageError> {
        let oldest = self.read_oldest_checkpoint()?;
        let retained_names = oldest.as_ref().map(|oldest| list_names(&oldest.objects));
        let mut deletion_count = 0;
        while index.has_expired_objects() && deletion_count < MAX_DELETIONS_PER_JOB {
            if index.deleted_batch_count < index.get_first_batch() {
                self.archive.remove_object(&self.get_batch_name(index.deleted_batch_count))?;
                index.deleted_batch_count += 1;
            } else {
                let number = index.deleted_checkpoint_count;
                if let Some(retained_names) = &retained_names {
                    deletion_count += self.delete_files(number, retained_names, deleted_names)?;
                }
                self.archive.remove_object(&self.get_checkpoint_name(number))?;
                index.deleted_checkpoint_count += 1;
                deleted_names.clear();
            }
            deletion_count += 1;
        }
        Ok(())
    }

    /// Deletes the files that the expired checkpoint `number` is the last to name, and returns their
    /// number. Its successor can be a late upload, so only `retained_names` shows that one is unused.
    fn delete_files(
        &self,
        number: u64,
        retained_names: &BTreeSet<&str>,
        deleted_names: &mut BTreeSet<String>,
    ) -> Result<usize, StorageError> {
        let successor = self.find_intact_checkpoint(number + 1)?.unwrap_or_default();
        let later_names = list_names(&successor.objects);
        let mut unused = self.list_objects(number)?;
        unused.retain(|FileObject { name, .. }| {
            is_owned_by_backup(name)
                && !later_names.contains(name.as_str())
                && !retained_names.contains(name.as_str())
        });
        unused.retain(|object| !deleted_names.contains(&object.name));
        for FileObject { name, .. } in &unused {
            self.archive.remove_object(name)?;
            deleted_names.insert(name.clone());
        }
        Ok(unused.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        batch::encode_batch,
        object::{ObjectRequests, encode_frame},
    };
    use bytes::Bytes;
    use tailfold_storage::MemoryArchive;

    /// Batch N ends at time 10 N. The runs cover the times 5 to 100 and 195 to 400.
    fn build_header(number: u64) -> BatchHeader {
        let restorable_number = if (11..20).contains(&number) { 10 } else { number };
        let [time, end] = [number, restorable_number].map(|number| Timestamp(10 * number as i64));
        let start = Timestamp(if number < 20 { 5 } else { 195 });
        BatchHeader {
            number,
            run_start: if number > 10 { 11 } else { 0 },
            position: Default::default(),
            time,
            checkpoint: Some(CheckpointRef {
                number: restorable_number,
                time: Timestamp(end.0 - 5),
                first_batch: restorable_number,
            }),
            restorable_period: Some(Period { start, end }),
            ..BatchHeader::default()
        }
    }

    fn write_batches(chain: Chain<'_>, last_number: u64) {
        for number in 0..=last_number {
            let object = encode_batch(&build_header(number), &[]);
            chain.archive.insert_object(&chain.get_batch_name(number), object).unwrap();
        }
    }

    #[test]
    fn lists_the_unexpired_periods_on_both_sides_of_an_outage() {
        let archive = MemoryArchive::default();
        let chain = Chain { archive: &archive, group: GroupId(0) };
        write_batches(chain, 40);
        for (oldest_number, last_number, expected) in [
            (0, 40, &[(5, 100), (195, 400)][..]),
            (0, 15, &[(5, 100)]),
            (4, 40, &[(35, 100), (195, 400)]),
            (25, 40, &[(245, 400)]),
        ] {
            let oldest_checkpoint = build_header(oldest_number).checkpoint;
            let index = Index { oldest_checkpoint, ..Index::default() };
            let periods = chain.list_periods(&index, build_header(last_number)).unwrap();
            let actual: Vec<_> =
                periods.iter().map(|period| (period.start.0, period.end.0)).collect();
            assert_eq!(actual, expected);
        }
    }

    #[test]
    fn failed_requests_do_not_stall_the_deletion_of_a_checkpoint_with_many_files() {
        let archive = MemoryArchive::default();
        let chain = Chain { archive: &archive, group: GroupId(0) };
        let create_file = |number| {
            let name = chain.get_name(format_args!("files/{number}"));
            archive.objects.lock().insert(name.clone(), Bytes::new());
            FileObject { name, size_bytes: 0, hash: 0, is_inherited: false }
        };
        for (number, objects) in [(0, (0..8).map(create_file).collect()), (1, Vec::new())] {
            let content = encode_frame(&StoredCheckpoint { manifest: Bytes::new(), objects });
            chain.archive.insert_object(&chain.get_checkpoint_name(number), content).unwrap();
        }
        let oldest = CheckpointRef { number: 1, time: Timestamp(5), first_batch: 0 };
        let mut index = Index { oldest_checkpoint: Some(oldest), ..Index::default() };
        chain.write_index(&index).unwrap();
        let mut deleted_names = BTreeSet::new();
        let results = [3; 3].map(|deletion_count| {
            *archive.remaining_deletion_count.lock() = Some(deletion_count);
            chain.delete_expired_objects(&mut index, &mut deleted_names).is_ok()
        });
        assert_eq!(results, [false, false, true]);
        assert!(!index.has_expired_objects());
        assert!(archive.objects.lock().keys().all(|name| !name.contains("files/")));
    }

    #[test]
    fn deletes_a_late_batch_only_if_it_has_expired() {
        let archive = MemoryArchive::default();
        let chain = Chain { archive: &archive, group: GroupId(0) };
        write_batches(chain, 9);
        chain
            .write_index(&Index {
                oldest_checkpoint: build_header(4).checkpoint,
                ..Index::default()
            })
            .unwrap();
        for number in 0..=9 {
            assert_eq!(chain.delete_late_batch(number).unwrap(), number < 4);
            assert_eq!(
                chain.archive.has_object(&chain.get_batch_name(number)).unwrap(),
                number >= 4
            );
        }
    }

    #[test]
    fn late_checkpoints_are_deleted_without_a_file_that_is_retained() {
        let archive = MemoryArchive::default();
        let chain = Chain { archive: &archive, group: GroupId(0) };
        let write_checkpoint = |number, file_names: &[&str]| {
            let create_file = |name| {
                let name = chain.get_name(format_args!("files/{name}"));
                archive.objects.lock().insert(name.clone(), Bytes::new());
                FileObject { name, size_bytes: 0, hash: 0, is_inherited: false }
            };
            let stored = StoredCheckpoint {
                manifest: Bytes::new(),
                objects: file_names.iter().map(create_file).collect(),
            };
            chain
                .archive
                .insert_object(&chain.get_checkpoint_name(number), encode_frame(&stored))
                .unwrap();
            stored.objects
        };
        let list_objects = || archive.objects.lock().keys().cloned().collect::<Vec<_>>();
        let oldest = CheckpointRef { number: 5, time: Timestamp(500), first_batch: 0 };
        let mut index = Index {
            oldest_checkpoint: Some(oldest),
            deleted_checkpoint_count: 3,
            ..Index::default()
        };
        chain.write_index(&index).unwrap();
        chain.delete_late_checkpoint(5, &write_checkpoint(5, &["retained"])).unwrap();
        let expected = list_objects();
        write_checkpoint(3, &["retained", "late-3"]);
        write_checkpoint(4, &["late-4"]);
        chain.delete_expired_objects(&mut index, &mut BTreeSet::new()).unwrap();
        assert_eq!(list_objects(), expected);
        chain.delete_late_checkpoint(2, &write_checkpoint(2, &["retained", "late-2"])).unwrap_err();
        assert_eq!(list_objects(), expected);
    }

    #[test]
    fn keeps_the_last_time_that_every_group_covers() {
        let (archive, last) = (MemoryArchive::default(), build_header(40));
        let chain = Chain { archive: &archive, group: GroupId(0) };
        write_batches(chain, last.number);
        let index = Index {
            recent_batch: last.number,
            restorable_period: last.restorable_period,
            ..Index::default()
        };
        chain.write_index(&index).unwrap();
        for (other_end, expected_time) in [(400, Some(285)), (250, Some(235)), (150, None)] {
            let restorable_period =
                Some(Period { start: Timestamp(120), end: Timestamp(other_end) });
            let other = Chain { group: GroupId::METADATA, ..chain };
            other.write_index(&Index { restorable_period, ..index }).unwrap();
            let oldest = chain.select_oldest_checkpoint(&index, last, 1, Timestamp(300)).unwrap();
            assert_eq!(oldest.map(|checkpoint| checkpoint.time.0), expected_time);
        }
    }
}
