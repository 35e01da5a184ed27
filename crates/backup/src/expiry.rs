//! Deletes the batches, checkpoints and files from before the restore window.
//!
//! The index declares them expired before the first deletion, so no reader takes one for damage.

use tailfold_protocol::{GroupId, Timestamp, backup::Period};
use tailfold_storage::StorageError;

use crate::{
    batch::{BatchHeader, CheckpointRef},
    chain::{Chain, Index, LOOKAHEAD_COUNT},
    checkpoint::{is_owned_by_backup, list_names},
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

    /// Deletes some of the expired objects, and records the progress in `index`.
    pub(crate) fn delete_expired_objects(&self, index: &mut Index) -> Result<(), StorageError> {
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
                is_owned_by_backup(&object.name) && !kept_names.contains(object.name.as_str())
            });
        }
        unused.iter().try_for_each(|object| self.archive.remove_object(&object.name))?;
        self.archive.remove_object(&self.get_checkpoint_name(number))?;
        Ok(unused.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{batch::encode_batch, object::ObjectRequests};
    use tailfold_storage::MemoryArchive;

    /// Batch N ends at time 10 N. The runs cover the times 5 to 100 and 195 to 400.
    fn build_header(number: u64) -> BatchHeader {
        let restorable_number = if (11..20).contains(&number) { 10 } else { number };
        let [time, end] = [number, restorable_number].map(|number| Timestamp(10 * number as i64));
        let start = Timestamp(if number < 20 { 5 } else { 195 });
        BatchHeader {
            number,
            override_count: 0,
            run_start: if number > 10 { 11 } else { 0 },
            position: Default::default(),
            time,
            checkpoint: Some(CheckpointRef {
                number: restorable_number,
                time: Timestamp(end.0 - 5),
                first_batch: restorable_number,
            }),
            restorable_period: Some(Period { start, end }),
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
