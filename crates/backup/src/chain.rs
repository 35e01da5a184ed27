//! Names and finds the objects of one group's backup, without listing them.

use serde::{Deserialize, Serialize};
use tailfold_protocol::{GroupId, Timestamp, backup::Period};
use tailfold_storage::{Archive, StorageError};

use crate::{
    batch::{BatchHeader, CheckpointRef},
    object::{ObjectRequests, skip_damage, take_frame},
};

/// A search tries this many consecutive objects, and then doubles its distance with each request.
pub(crate) const LOOKAHEAD_COUNT: u64 = 4;
/// After this many doublings, a search for a later object has passed the batches of one index.
const LOOKAHEAD_DOUBLING_COUNT: u32 = 5;
/// `recent_batch` can be deleted after its index was read. The search for a retained batch then makes
/// this many requests.
const MAX_PROBE_COUNT: u64 = 64;
/// Each period costs a request, and space in every status.
const MAX_PERIOD_COUNT: usize = 64;
const MAX_HEADER_BYTES: u64 = 256;

/// No write moves it back, not even that of a deposed leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Index {
    /// A batch that existed when the index was written.
    pub recent_batch: u64,
    /// That batch's.
    pub restorable_period: Option<Period>,
    /// Earlier checkpoints and their batches have expired. `None` until one has.
    pub oldest_checkpoint: Option<CheckpointRef>,
    /// Batches with a lower number are deleted.
    pub deleted_batch_count: u64,
    /// Checkpoints with a lower number are deleted, with the files that no later one names.
    pub deleted_checkpoint_count: u64,
}

impl Index {
    /// Keeps the later value of each field.
    fn merge_progress(&mut self, other: Self) {
        if other.get_first_checkpoint() > self.get_first_checkpoint() {
            self.oldest_checkpoint = other.oldest_checkpoint;
        }
        if other.recent_batch > self.recent_batch {
            (self.recent_batch, self.restorable_period) =
                (other.recent_batch, other.restorable_period);
        }
        self.deleted_batch_count = self.deleted_batch_count.max(other.deleted_batch_count);
        self.deleted_checkpoint_count =
            self.deleted_checkpoint_count.max(other.deleted_checkpoint_count);
    }

    pub fn get_first_batch(&self) -> u64 {
        self.oldest_checkpoint.map_or(0, |checkpoint| checkpoint.first_batch)
    }

    pub fn get_first_checkpoint(&self) -> u64 {
        self.oldest_checkpoint.map_or(0, |checkpoint| checkpoint.number)
    }

    /// No earlier time can be restored.
    pub fn get_start_time(&self) -> Timestamp {
        self.oldest_checkpoint.map(|checkpoint| checkpoint.time).unwrap_or_default()
    }

    /// Returns the part of `period` that has not expired.
    pub fn clip_period(&self, Period { start, end }: Period) -> Option<Period> {
        let start = start.max(self.get_start_time());
        (start <= end).then_some(Period { start, end })
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ChainEnd {
    pub batch_count: u64,
    /// The latest batch whose header is intact.
    pub header: Option<BatchHeader>,
}

/// The beginning of a leader's history in this cluster.
#[derive(Clone, Copy)]
pub(crate) struct HistoryStart {
    /// `None` if it began before format version 4.
    pub id: Option<Timestamp>,
    /// Of the first entry, or the default if that is unknown.
    pub time: Timestamp,
    /// The leader's current count.
    pub override_count: u32,
}

impl HistoryStart {
    /// An override can continue from a replica that has no entry.
    fn excludes_batch(self, batch: &BatchHeader) -> bool {
        // A run without a checkpoint repeats the period of an earlier one.
        let own_period = batch.get_base_checkpoint().and(batch.restorable_period);
        let is_other_history = match batch.history_ids.zip(self.id) {
            Some((ids, id)) => !ids.contains(&id),
            None => own_period.map_or(batch.time, |period| period.start) < self.time,
        };
        is_other_history && batch.override_count >= self.override_count
    }
}

/// One group's objects in one cluster's archive. Every method that returns a `Result` blocks.
#[derive(Clone, Copy)]
pub(crate) struct Chain<'a> {
    pub archive: &'a dyn Archive,
    pub group: GroupId,
}

impl Chain<'_> {
    pub(crate) fn get_name(&self, suffix: std::fmt::Arguments<'_>) -> String {
        match self.group {
            GroupId::METADATA => format!("backup/metadata/{suffix}"),
            shard => format!("backup/shard-{shard}/{suffix}"),
        }
    }

    pub(crate) fn get_batch_name(&self, number: u64) -> String {
        self.get_name(format_args!("batches/{number:012}"))
    }

    pub(crate) fn get_checkpoint_name(&self, number: u64) -> String {
        self.get_name(format_args!("checkpoints/{number:012}"))
    }

    /// There are two copies, because no batch can be found without the index.
    pub(crate) fn list_index_names(&self) -> [String; 2] {
        [0, 1].map(|copy| self.get_name(format_args!("index-{copy}")))
    }

    /// Returns `None` before the first checkpoint.
    pub fn read_index(&self) -> Result<Option<Index>, StorageError> {
        let mut result = Ok(None);
        for name in self.list_index_names() {
            if let Some(index) = skip_damage(self.archive.fetch_value(&name))? {
                return Ok(Some(index));
            } else if self.archive.has_object(&name)? {
                result = Err(StorageError::new_damaged(&name, "no copy of the index is intact"));
            }
        }
        result
    }

    /// Advances each copy to `index`, and returns the index as written.
    pub(crate) fn write_index(&self, index: &Index) -> Result<Index, StorageError> {
        self.write_index_if(index, || Ok(()))
    }

    /// Like [`Self::write_index`], unless `check` fails between the read and the write of a copy.
    pub(crate) fn write_index_if(
        &self,
        index: &Index,
        check: impl Fn() -> Result<(), StorageError>,
    ) -> Result<Index, StorageError> {
        let mut index = *index;
        for name in self.list_index_names() {
            self.archive.update_value(&name, |stored| {
                let stored = match stored {
                    None => skip_damage(self.read_index())?.flatten(),
                    intact => intact,
                };
                index.merge_progress(stored.unwrap_or_default());
                check().map(|()| index)
            })?;
        }
        Ok(index)
    }

    /// Returns `None` if the batch is missing or its header is damaged.
    pub(crate) fn read_header(&self, number: u64) -> Result<Option<BatchHeader>, StorageError> {
        let name = self.get_batch_name(number);
        let result = self.archive.fetch_range(&name, 0..MAX_HEADER_BYTES);
        skip_damage(result.and_then(|mut object| take_frame(&name, &mut object)))
    }

    /// Returns the header of the first intact batch of `numbers`, which are a range in either
    /// direction. It can miss intact batches that lie between lost ones.
    pub(crate) fn find_header(
        &self,
        numbers: impl Iterator<Item = u64> + Clone,
    ) -> Result<Option<BatchHeader>, StorageError> {
        let get_number = |index: u64| numbers.clone().nth(index as usize).expect("it is in range");
        // The candidates are the indexes in `numbers` between the last lost batch and `found`.
        let (mut candidates, mut found) = (0..numbers.size_hint().0 as u64, None);
        while !candidates.is_empty() {
            let index = match found {
                Some(_) => candidates.start.midpoint(candidates.end),
                None if candidates.start <= LOOKAHEAD_COUNT => candidates.start,
                None => (2 * candidates.start).min(candidates.end - 1),
            };
            match self.read_header(get_number(index))? {
                Some(header) => (candidates.end, found) = (index, Some(header)),
                None => candidates.start = index + 1,
            }
        }
        Ok(found)
    }

    pub(crate) fn find_end(&self, index: Option<Index>) -> Result<ChainEnd, StorageError> {
        let has_batch = |number| self.archive.has_object(&self.get_batch_name(number));
        let mut min_count = 0;
        if let Some(Index { recent_batch, .. }) = index {
            let numbers = (0..MAX_PROBE_COUNT).map(|count| recent_batch + count * LOOKAHEAD_COUNT);
            min_count = find_existing(numbers, has_batch)?.unwrap_or(recent_batch) + 1;
        }
        let batch_count = count_objects(min_count, has_batch)?;
        let first_batch = index.unwrap_or_default().get_first_batch();
        Ok(ChainEnd { batch_count, header: self.find_header((first_batch..batch_count).rev())? })
    }

    /// Like [`Self::find_end`], for a leader that knows of `known_count` batches. If the archive has
    /// lost the last of them, the index records its number, so that none is reused and every search
    /// passes the gap. Fails if the backup is of another history than the one from `start`.
    pub(crate) fn find_end_from(
        &self,
        known_count: u64,
        start: HistoryStart,
    ) -> Result<ChainEnd, StorageError> {
        let index = self.read_index()?;
        let end = self.find_end(index)?;
        if let Some(last) = end.header.filter(|last| start.excludes_batch(last)) {
            let reason = format!(
                "it holds the backup of an earlier history, which this one would replace: the log \
                 nodes started again from the directories of `init` at {}; stop them, and restore \
                 that backup with `tailfold init --restore-from`",
                start.time
            );
            return Err(StorageError::new_unavailable(&self.get_batch_name(last.number), reason));
        }
        if end.batch_count >= known_count {
            return Ok(end);
        }
        let index = Index { recent_batch: known_count - 1, ..index.unwrap_or_default() };
        self.find_end(Some(self.write_index(&index)?))
    }

    /// Deletes this leader's batch `number` if it follows the backup of another history than the one from
    /// `start`, as after a mount during its upload. Returns whether it has.
    pub(crate) fn delete_misplaced_batch(
        &self,
        number: u64,
        start: HistoryStart,
    ) -> Result<bool, StorageError> {
        let first_batch = self.read_index()?.unwrap_or_default().get_first_batch();
        let previous = self.find_header((first_batch..number).rev())?;
        let is_misplaced = previous.is_some_and(|batch| start.excludes_batch(&batch));
        if is_misplaced {
            self.archive.remove_object(&self.get_batch_name(number))?;
        }
        Ok(is_misplaced)
    }

    /// Returns the latest periods that are restorable up to the batch `last`, oldest first.
    pub(crate) fn list_periods(
        &self,
        index: &Index,
        last: BatchHeader,
    ) -> Result<Vec<Period>, StorageError> {
        let (mut periods, mut next) = (Vec::<Period>::new(), Some(last));
        while periods.len() < MAX_PERIOD_COUNT
            && let Some(header) = next
            && let Some(period) = header.restorable_period
        {
            // A run without a checkpoint repeats the period of an earlier one.
            if periods.last().is_none_or(|later| period.end < later.start) {
                periods.push(period);
            }
            next = self.find_header((index.get_first_batch()..header.run_start).rev())?;
        }
        Ok(periods.into_iter().rev().filter_map(|period| index.clip_period(period)).collect())
    }

    /// Returns the first retained batch that ends at or after `time`, or else `last`.
    pub(crate) fn find_batch_at(
        &self,
        index: &Index,
        last: BatchHeader,
        time: Timestamp,
    ) -> Result<BatchHeader, StorageError> {
        self.find_first_batch(index.get_first_batch(), last, |header| header.time >= time)
    }

    /// Returns the first batch from the number `start` that `is_reached` accepts, or else `last`.
    /// `is_reached` must accept every later one too.
    pub(crate) fn find_first_batch(
        &self,
        start: u64,
        last: BatchHeader,
        is_reached: impl Fn(&BatchHeader) -> bool,
    ) -> Result<BatchHeader, StorageError> {
        let (mut candidates, mut found) = (start..last.number, last);
        while !candidates.is_empty() && is_reached(&last) {
            let middle = candidates.start.midpoint(candidates.end);
            match self.find_header(middle..candidates.end)? {
                Some(header) if is_reached(&header) => (candidates.end, found) = (middle, header),
                Some(header) => candidates.start = header.number + 1,
                None => candidates.end = middle,
            }
        }
        Ok(found)
    }
}

/// Returns 1 plus the highest number of an object, given that the result is at least `min_count`.
pub(crate) fn count_objects(
    min_count: u64,
    has_object: impl Fn(u64) -> Result<bool, StorageError>,
) -> Result<u64, StorageError> {
    let mut count = min_count;
    let long_distances = (0..=LOOKAHEAD_DOUBLING_COUNT).map(|shift| LOOKAHEAD_COUNT << shift);
    let distances = (0..LOOKAHEAD_COUNT).chain(long_distances);
    while let Some(mut last) =
        find_existing(distances.clone().map(|distance| count + distance), &has_object)?
    {
        let mut step = 1;
        while has_object(last + step)? {
            (last, step) = (last + step, 2 * step);
        }
        count = last + 1;
    }
    Ok(count)
}

fn find_existing(
    numbers: impl Iterator<Item = u64>,
    has_object: impl Fn(u64) -> Result<bool, StorageError>,
) -> Result<Option<u64>, StorageError> {
    for number in numbers {
        if has_object(number)? {
            return Ok(Some(number));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outdated_index_moves_neither_the_expiry_nor_the_recent_batch_back() {
        let archive = tailfold_storage::MemoryArchive::default();
        let chain = Chain { archive: &archive, group: GroupId(0) };
        for (number, expected_number) in [(5, 5), (4, 5), (6, 6)] {
            let oldest_checkpoint =
                Some(CheckpointRef { number, time: Timestamp(0), first_batch: number });
            chain
                .write_index(&Index { oldest_checkpoint, recent_batch: number, ..Index::default() })
                .unwrap();
            let stored = chain.read_index().unwrap().unwrap();
            assert_eq!([stored.get_first_checkpoint(), stored.recent_batch], [expected_number; 2]);
        }
    }

    #[test]
    fn an_outdated_index_replaces_a_lost_copy_with_the_other_copy() {
        let archive = tailfold_storage::MemoryArchive::default();
        let chain = Chain { archive: &archive, group: GroupId(0) };
        let expected = Index { recent_batch: 5, deleted_batch_count: 2, ..Index::default() };
        chain.write_index(&expected).unwrap();
        for name in chain.list_index_names() {
            chain.archive.remove_object(&name).unwrap();
            assert_eq!(chain.write_index(&Index::default()).unwrap(), expected);
            assert_eq!(chain.archive.fetch_value::<Index>(&name).unwrap(), expected);
        }
    }

    #[test]
    #[should_panic(expected = "no copy of the index is intact")]
    fn a_new_leader_continues_a_backup_with_two_damaged_copies_of_the_index() {
        let archive = tailfold_storage::MemoryArchive::default();
        let chain = Chain { archive: &archive, group: GroupId(0) };
        let batch = crate::batch::encode_batch(&BatchHeader::default(), &[]);
        chain.archive.insert_object(&chain.get_batch_name(0), batch).unwrap();
        for name in chain.list_index_names() {
            chain.archive.insert_object(&name, bytes::Bytes::from_static(b"damaged")).unwrap();
        }
        let start = HistoryStart { id: None, time: Timestamp(0), override_count: 0 };
        let end = chain.find_end_from(0, start).unwrap_or_else(|error| panic!("{error}"));
        assert_eq!(end.batch_count, 1);
    }

    #[test]
    fn counts_objects_beyond_a_gap_that_is_shorter_than_their_number() {
        for lost_count in 1..=128 {
            let count = 2 * lost_count;
            let has_object = |number| Ok((lost_count..count).contains(&number));
            assert_eq!(count_objects(0, has_object).unwrap(), count);
        }
    }

    #[test]
    fn counts_objects_across_lost_ones() {
        for count in 0..70 {
            for first_lost in 0..count.max(LOOKAHEAD_COUNT) - LOOKAHEAD_COUNT {
                let lost = first_lost..first_lost + LOOKAHEAD_COUNT - 1;
                let has_object = |number| Ok(number < count && !lost.contains(&number));
                assert_eq!(count_objects(0, has_object).unwrap(), count, "lost={lost:?}");
            }
            assert_eq!(count_objects(count / 2, |number| Ok(number < count)).unwrap(), count);
        }
    }
}
