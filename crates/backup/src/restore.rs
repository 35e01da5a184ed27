//! Chooses the time of a restore, and reads what one group needs to reach it.

use std::path::Path;

use tailfold_protocol::{
    GroupId, LogIndex, Timestamp,
    backup::{MAX_AWAITED_TIME_LEAD, Period},
};
use tailfold_storage::{
    Archive, Checkpoint, GroupStore, Storage, StorageError, WorkloadVisitor, map_concurrently,
};

use crate::{
    StampedEntry,
    batch::{BatchHeader, CheckpointRef, decode_entries},
    chain::{Chain, ChainEnd, Index},
    checkpoint::StoredCheckpoint,
    object::{WHOLE_OBJECT, skip_damage},
};

const PLANNING_THREAD_COUNT: usize = 32;
/// For the existence of one group's objects, which a new leader checks.
pub(crate) const PROBING_THREAD_COUNT: usize = 8;
/// A plan checks that this many of a group's newest files exist. All would take too long.
const MAX_PROBED_FILE_COUNT: usize = 64;

/// Why a backup cannot be restored as requested.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(
        "{location} holds no readable backup; pass the --archive-url of the old cluster, and \
         check the credentials"
    )]
    NoBackup { location: String },
    #[error(
        "{url} holds the backups of several clusters; choose one with --restore-cluster ID:{candidates}"
    )]
    AmbiguousSource { url: String, candidates: String },
    #[error(
        "cannot read the backup of cluster {cluster_id} (--restore-cluster chooses another{}): {cause}",
        if other_ids.is_empty() { String::new() } else { format!(": {}", other_ids.join(", ")) }
    )]
    UnreadableCluster { cluster_id: String, other_ids: Vec<String>, cause: StorageError },
    #[error("the first backup of {} was never completed", group.describe_group())]
    Incomplete { group: GroupId },
    #[error(
        "the backup does not cover {requested}; the nearest earlier time that it covers is {nearest}"
    )]
    NotCovered { requested: Timestamp, nearest: Timestamp },
    #[error("the backup does not reach back to {requested}; it covers every time from {} to {}", period.start, period.end)]
    TooEarly { requested: Timestamp, period: Period },
    #[error("the backups of the groups cover no common time at or before {requested}")]
    NoCommonTime { requested: Timestamp },
    #[error(
        "{cause}; a restore to {time} needs it, so put it back or try --restore-time {earlier_time}"
    )]
    Damaged { time: Timestamp, earlier_time: Timestamp, cause: StorageError },
    #[error(
        "wrong clocks had set the time of {} to {future_time}, ahead of other groups; a restore \
         reaches {time} and omits every input with a later timestamp, even one that was acknowledged \
         long before the backup ended; pass --restore-time {time} to accept that, and resend those inputs",
        group.describe_group()
    )]
    FutureGroup { group: GroupId, future_time: Timestamp, time: Timestamp },
}

/// A time that the backups of all groups cover.
#[derive(Clone, Copy, Debug)]
pub struct RestorePlan {
    pub time: Timestamp,
    /// The latest time in any group's backup.
    pub source_time: Timestamp,
    /// Whether the source had objects left to copy from its own source.
    pub needs_ancestors: bool,
}

/// The extent of one group's backup.
struct Coverage<'a> {
    chain: Chain<'a>,
    index: Index,
    last: BatchHeader,
    /// Those after `last` are missing or damaged.
    batch_count: u64,
    /// The latest one.
    period: Period,
}

impl Chain<'_> {
    fn describe_lost_batch(&self, number: u64) -> StorageError {
        StorageError::new_damaged(&self.get_batch_name(number), "it is missing or unreadable")
    }

    /// Returns whether a restore to the end of `last` would be refused, although its header names a
    /// checkpoint of its run. Later batches of that run would then be of no use either.
    pub(crate) fn is_run_broken(self, last: BatchHeader) -> Result<bool, StorageError> {
        let Some(checkpoint) = last.get_base_checkpoint() else { return Ok(false) };
        let restore =
            GroupRestore { chain: self, checkpoint, last_batch: last.number, time: last.time };
        Ok(checkpoint.number < self.read_index()?.unwrap_or_default().get_first_checkpoint()
            || skip_damage(restore.probe_objects(PROBING_THREAD_COUNT))?.is_none())
    }
}

impl<'a> Coverage<'a> {
    fn read_coverage(chain: Chain<'a>) -> Result<Self, RestoreError> {
        let index = chain.read_index()?;
        let ChainEnd { batch_count, header: last } = chain.find_end(index)?;
        let Some((last, mut period)) = last.zip(last.and_then(|batch| batch.restorable_period))
        else {
            // The index is written after the first batch that can be restored.
            return Err(match index.filter(|index| index.restorable_period.is_some()) {
                Some(Index { recent_batch, .. }) => chain.describe_lost_batch(recent_batch).into(),
                None => RestoreError::Incomplete { group: chain.group },
            });
        };
        let index = index.unwrap_or_default();
        period.start = period.start.max(index.get_start_time());
        Ok(Self { chain, index, last, batch_count, period })
    }

    fn read_all_coverages(
        archive: &'a dyn Archive,
        shard_count: u32,
    ) -> Result<Vec<Self>, RestoreError> {
        let groups: Vec<_> = (0..shard_count).map(GroupId).chain([GroupId::METADATA]).collect();
        map_in_parallel(archive, PLANNING_THREAD_COUNT, &groups, |&group| {
            Self::read_coverage(Chain { archive, group })
        })
    }

    fn list_periods(&self) -> Result<Vec<Period>, StorageError> {
        self.chain.list_periods(&self.index, self.last)
    }

    /// Returns the restore to `time` or else to the nearest earlier time that is covered.
    fn find_restore(&self, mut time: Timestamp) -> Result<Option<GroupRestore<'a>>, StorageError> {
        let Self { chain, index, last, .. } = *self;
        loop {
            let batch = chain.find_batch_at(&index, last, time)?;
            time = time.min(batch.time);
            let previous = chain.find_header((index.get_first_batch()..batch.number).rev())?;
            let is_usable = |checkpoint: &CheckpointRef| {
                checkpoint.time <= time
                    && checkpoint.first_batch >= batch.run_start
                    && checkpoint.number >= index.get_first_checkpoint()
            };
            let checkpoints = [batch.checkpoint, previous.and_then(|batch| batch.checkpoint)];
            let checkpoint = match checkpoints.into_iter().flatten().find(is_usable) {
                None => self.find_next_checkpoint(batch)?.filter(is_usable),
                found => found,
            };
            if let Some(checkpoint) = checkpoint {
                return Ok(Some(GroupRestore {
                    chain,
                    checkpoint,
                    last_batch: batch.number,
                    time,
                }));
            }
            // No period covers a run whose first checkpoint is named only by a later run.
            let previous_run =
                chain.find_header((index.get_first_batch()..batch.run_start).rev())?;
            let period = previous.and_then(|batch| batch.restorable_period);
            let ends = [period.map(|period| period.end), previous_run.map(|batch| batch.time)];
            match ends.into_iter().flatten().filter(|end| *end < time).max() {
                Some(end) => time = end,
                None => return Ok(None),
            }
        }
    }

    /// Returns the first retained checkpoint of the run of `batch`, or one of a later run. A batch
    /// names a checkpoint only after its upload, which can be long after its time.
    fn find_next_checkpoint(
        &self,
        batch: BatchHeader,
    ) -> Result<Option<CheckpointRef>, StorageError> {
        let is_reached = |header: &BatchHeader| {
            header.checkpoint.is_some_and(|checkpoint| {
                checkpoint.first_batch >= batch.run_start
                    && checkpoint.number >= self.index.get_first_checkpoint()
            })
        };
        Ok(self.chain.find_first_batch(batch.number, self.last, is_reached)?.checkpoint)
    }
}

/// Returns the periods that all groups cover, oldest first.
fn list_common_periods(coverages: &[Coverage<'_>]) -> Result<Vec<Period>, StorageError> {
    let archive = coverages[0].chain.archive;
    map_in_parallel(archive, PLANNING_THREAD_COUNT, coverages, Coverage::list_periods)
        .map(Period::intersect_lists)
}

/// Returns each group's restore to the latest time up to `requested` that all groups cover.
fn find_common_restores<'a>(
    coverages: &[Coverage<'a>],
    requested: Timestamp,
) -> Result<Option<Vec<GroupRestore<'a>>>, StorageError> {
    let archive = coverages[0].chain.archive;
    let ends = coverages.iter().map(|coverage| coverage.period.end);
    let mut time = ends.fold(requested, Timestamp::min);
    loop {
        let restores = map_in_parallel(archive, PLANNING_THREAD_COUNT, coverages, |coverage| {
            coverage.find_restore(time)
        })?;
        let Some(restores) = restores.into_iter().collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        match restores.iter().map(|restore| restore.time).min() {
            Some(earliest) if earliest < time => time = earliest,
            _ => return Ok(Some(restores)),
        }
    }
}

/// Returns whether the cluster of `archive` never had a time to which it could be restored. Damage is
/// no evidence of that. Blocks.
pub(crate) fn lacks_first_backup(
    archive: &dyn Archive,
    shard_count: u32,
) -> Result<bool, StorageError> {
    match Coverage::read_all_coverages(archive, shard_count) {
        Ok(coverages) => {
            let has_expiry = coverages.iter().any(|group| group.index.oldest_checkpoint.is_some());
            // A time can be restorable although no period contains it.
            Ok(!has_expiry
                && list_common_periods(&coverages)?.is_empty()
                && find_common_restores(&coverages, Timestamp(i64::MAX))?.is_none())
        }
        Err(RestoreError::Storage(cause @ StorageError::ArchiveUnavailable { .. })) => Err(cause),
        Err(error) => Ok(matches!(error, RestoreError::Incomplete { .. })),
    }
}

impl RestorePlan {
    /// Plans the restore to `requested_time`, or to the latest time that is covered. Blocks.
    pub fn plan_restore(
        archive: &dyn Archive,
        shard_count: u32,
        requested_time: Option<Timestamp>,
    ) -> Result<Self, RestoreError> {
        let mut coverages = Coverage::read_all_coverages(archive, shard_count)?;
        // Only the other groups' batches show that the last ones of a group are refused.
        let common_ends = coverages.iter().filter_map(|coverage| coverage.last.common_end);
        let common_end = common_ends.max().filter(|_| archive.has_reported_refusal_as_missing());
        // A source that still runs can have uploaded between the reads of two groups.
        if coverages.iter().any(|coverage| Some(coverage.period.end) < common_end) {
            coverages = Coverage::read_all_coverages(archive, shard_count)?;
        }
        let latest = coverages.iter().max_by_key(|coverage| coverage.last.time);
        let latest = latest.expect("there is a metadata group");
        let source_time = latest.last.time;
        let requested = requested_time.unwrap_or(source_time);
        let Some(restores) = find_common_restores(&coverages, requested)? else {
            return Err(match list_common_periods(&coverages)?.first() {
                Some(&period) => RestoreError::TooEarly { requested, period },
                None => RestoreError::NoCommonTime { requested },
            });
        };
        let time = restores[0].time;
        if requested_time.is_some() && requested != time {
            return Err(RestoreError::NotCovered { requested, nearest: time });
        }
        // The lost batches can hold what `backup wait` has confirmed.
        let is_truncated = |coverage: &&Coverage<'_>| {
            (coverage.last.number + 1 < coverage.batch_count && coverage.period.end <= time)
                || Some(coverage.period.end) < common_end
        };
        if requested_time.is_none()
            && let Some(Coverage { chain, last, .. }) = coverages.iter().find(is_truncated)
        {
            let cause = chain.describe_lost_batch(last.number + 1);
            return Err(RestoreError::Damaged { time: source_time, earlier_time: time, cause });
        }
        // A group that has only stopped uploading is behind the latest one too.
        let precedes_future_group = |Coverage { last, .. }: &Coverage<'_>| {
            last.future_group_time.is_some()
                && source_time.duration_since(last.time) > MAX_AWAITED_TIME_LEAD
        };
        if requested_time.is_none() && coverages.iter().any(precedes_future_group) {
            let group = latest.chain.group;
            return Err(RestoreError::FutureGroup { group, future_time: source_time, time });
        }
        let needs_ancestors =
            map_in_parallel(archive, PLANNING_THREAD_COUNT, &restores, |restore| {
                restore.probe_objects(1).map_err(|cause| restore.explain_error(cause))
            })?;
        Ok(Self { time, source_time, needs_ancestors: needs_ancestors.contains(&true) })
    }
}

/// Makes up to `thread_count` requests to `archive` at once.
pub(crate) fn map_in_parallel<T: Sync, U: Send, E: Send>(
    archive: &dyn Archive,
    thread_count: usize,
    items: &[T],
    map: impl Fn(&T) -> Result<U, E> + Sync,
) -> Result<Vec<U>, E> {
    map_concurrently(archive.limit_concurrency(thread_count), items, map)
}

/// Calls `restore` for each group, with a storage whose reads outlast a short outage of the source.
/// Does nothing if `storage` has no source. Blocks.
pub fn restore_groups<E: Send>(
    storage: &Storage,
    groups: &[GroupId],
    thread_count: usize,
    restore: impl Fn(&Storage, GroupId) -> Result<(), E> + Sync,
) -> Result<(), E> {
    let Some(sources) = storage.get_sources() else { return Ok(()) };
    let storage = storage.clone().with_sources(sources.clone().with_retries());
    map_in_parallel(&sources.archives[0], thread_count, groups, |group| restore(&storage, *group))
        .map(drop)
}

/// The checkpoint and the batches that restore one group. Every method blocks.
pub struct GroupRestore<'a> {
    chain: Chain<'a>,
    checkpoint: CheckpointRef,
    last_batch: u64,
    time: Timestamp,
}

impl<'a> GroupRestore<'a> {
    /// Finds the objects for the time and the source of [`Storage::with_sources`].
    pub fn find_objects(storage: &'a Storage, group: GroupId) -> Result<Self, RestoreError> {
        let sources = storage.get_sources().expect("the storage has a source");
        let requested = sources.time;
        let coverage = Coverage::read_coverage(Chain { archive: &sources.archives[0], group })?;
        match coverage.find_restore(requested)? {
            Some(restore) if restore.time == requested => Ok(restore),
            Some(restore) => Err(RestoreError::NotCovered { requested, nearest: restore.time }),
            None => Err(RestoreError::TooEarly { requested, period: coverage.period }),
        }
    }

    /// Adds to the error of a missing or damaged object what the operator can do.
    pub fn explain_error(&self, cause: StorageError) -> RestoreError {
        let StorageError::DamagedObject { object, .. } = &cause else { return cause.into() };
        let intact_count = self.list_batch_names().position(|name| name == *object).unwrap_or(0);
        match self.chain.find_header((0..self.checkpoint.first_batch + intact_count as u64).rev()) {
            Ok(Some(batch)) => {
                RestoreError::Damaged { time: self.time, earlier_time: batch.time, cause }
            }
            _ => cause.into(),
        }
    }

    /// Returns whether the checkpoint has inherited objects.
    fn probe_objects(&self, thread_count: usize) -> Result<bool, StorageError> {
        let objects = self.chain.read_checkpoint(self.checkpoint.number)?.objects;
        let files = objects.iter().rev().filter(|object| !object.is_inherited);
        let file_names = files.take(MAX_PROBED_FILE_COUNT).map(|object| object.name.clone());
        let (archive, names): (_, Vec<_>) =
            (self.chain.archive, self.list_batch_names().chain(file_names).collect());
        map_in_parallel(archive, thread_count, &names, |name| archive.fetch_range(name, 0..1))?;
        Ok(objects.iter().any(|object| object.is_inherited))
    }

    fn list_batch_names(&self) -> impl Iterator<Item = String> {
        (self.checkpoint.first_batch..=self.last_batch)
            .map(|number| self.chain.get_batch_name(number))
    }

    /// Replaces the content of `path` with the checkpoint. See [`GroupStore::open_backup`].
    pub fn open_store(
        &self,
        storage: &Storage,
        path: &Path,
        visit_workload: &mut WorkloadVisitor<'_>,
    ) -> Result<(GroupStore, Checkpoint), StorageError> {
        let StoredCheckpoint { manifest, objects } =
            self.chain.read_checkpoint(self.checkpoint.number)?;
        let names = objects.into_iter().map(|object| (object.hash, object.name)).collect();
        GroupStore::open_backup(storage, path, self.chain.group, (&manifest, names), visit_workload)
    }

    /// Passes the entries after `checkpoint_index`, up to the restore's time, to `visit`.
    pub fn visit_entries(
        &self,
        checkpoint_index: LogIndex,
        mut visit: impl FnMut(StampedEntry) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let mut next_index = checkpoint_index + 1;
        for name in self.list_batch_names() {
            let entries =
                decode_entries(&name, self.chain.archive.fetch_range(&name, WHOLE_OBJECT)?)?;
            let is_needed =
                |entry: &StampedEntry| entry.index > checkpoint_index && entry.time <= self.time;
            for entry in entries.into_iter().filter(is_needed) {
                if entry.index != next_index {
                    let reason = format!("it has entry {} in place of {next_index}", entry.index);
                    return Err(StorageError::new_damaged(&name, reason));
                }
                next_index = next_index + 1;
                visit(entry)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{batch::encode_batch, object::ObjectRequests};
    use tailfold_protocol::replication::{EntryKind, LogEntry};
    use tailfold_storage::MemoryArchive;

    #[test]
    fn finds_a_run_whose_checkpoint_only_the_next_run_names() {
        let archive = MemoryArchive::default();
        let chain = Chain { archive: &archive, group: GroupId(0) };
        // Batch N ends at time 10 N + 10. Checkpoint N is in the first batch of run N.
        for (number, checkpoint_number) in (0..).zip([0, 0, 0, 0, 1]) {
            let header = BatchHeader {
                number,
                run_start: number / 2 * 2,
                position: Default::default(),
                time: Timestamp(10 * number as i64 + 10),
                checkpoint: Some(CheckpointRef {
                    number: checkpoint_number,
                    time: Timestamp(20 * checkpoint_number as i64 + 10),
                    first_batch: 2 * checkpoint_number,
                }),
                restorable_period: Some(Period { start: Timestamp(10), end: Timestamp(20) }),
                ..BatchHeader::default()
            };
            chain
                .archive
                .insert_object(&chain.get_batch_name(number), encode_batch(&header, &[]))
                .unwrap();
        }
        let restore = Coverage::read_coverage(chain).unwrap().find_restore(Timestamp(45)).unwrap();
        assert_eq!(
            restore.map(|restore| (restore.time.0, restore.checkpoint.number)),
            Some((40, 1))
        );
    }

    #[test]
    fn a_refusal_of_batches_that_another_group_has_seen_fails_the_plan() {
        let archive = MemoryArchive::default();
        let [shard, metadata] =
            [GroupId(0), GroupId::METADATA].map(|group| Chain { archive: &archive, group });
        for chain in [shard, metadata] {
            let checkpoint = crate::object::encode_frame(&StoredCheckpoint::default());
            chain.archive.insert_object(&chain.get_checkpoint_name(0), checkpoint).unwrap();
            // Batch N ends at time 10 N + 10.
            for number in 0..4 {
                let time = Timestamp(10 * number as i64 + 10);
                let header = BatchHeader {
                    number,
                    time,
                    checkpoint: Some(CheckpointRef {
                        number: 0,
                        time: Timestamp(5),
                        first_batch: 0,
                    }),
                    restorable_period: Some(Period { start: Timestamp(5), end: time }),
                    common_end: Some(Timestamp(time.0 - 10)),
                    ..BatchHeader::default()
                };
                let object = encode_batch(&header, &[]);
                chain.archive.insert_object(&chain.get_batch_name(number), object).unwrap();
            }
        }
        let plan_restore =
            |time| RestorePlan::plan_restore(&archive, 1, time).map(|plan| plan.time);
        *archive.refused_names.lock() = Some(Default::default());
        assert_eq!(plan_restore(None).unwrap(), Timestamp(40));
        *archive.refused_names.lock() =
            Some([2, 3].map(|number| shard.get_batch_name(number)).into());
        let error = plan_restore(None).unwrap_err().to_string();
        assert!(error.contains(&shard.get_batch_name(2)), "{error}");
        assert_eq!(plan_restore(Some(Timestamp(20))).unwrap(), Timestamp(20));
    }

    /// Returns a backup whose metadata group ends at 10, and whose shard ends an hour later.
    fn create_uneven_backup(precedes_future_group: bool) -> MemoryArchive {
        let archive = MemoryArchive::default();
        for (group, time) in [(GroupId::METADATA, Timestamp(10)), (GroupId(0), FUTURE_TIME)] {
            let chain = Chain { archive: &archive, group };
            let checkpoint = crate::object::encode_frame(&StoredCheckpoint::default());
            chain.archive.insert_object(&chain.get_checkpoint_name(0), checkpoint).unwrap();
            let header = BatchHeader {
                time,
                checkpoint: Some(CheckpointRef { number: 0, time: Timestamp(5), first_batch: 0 }),
                restorable_period: Some(Period { start: Timestamp(5), end: time }),
                future_group_time: (precedes_future_group && time < FUTURE_TIME)
                    .then_some(FUTURE_TIME),
                ..BatchHeader::default()
            };
            let object = encode_batch(&header, &[]);
            chain.archive.insert_object(&chain.get_batch_name(0), object).unwrap();
        }
        archive
    }

    const FUTURE_TIME: Timestamp = Timestamp(3_600_000_000);

    #[test]
    fn only_an_explicit_time_omits_the_inputs_of_a_future_shard() {
        let plan_restore = |precedes_future_group, time| {
            let archive = create_uneven_backup(precedes_future_group);
            RestorePlan::plan_restore(&archive, 1, time).map(|plan| plan.time)
        };
        let error = plan_restore(true, None).unwrap_err().to_string();
        assert!(error.contains(&format!("--restore-time {}", Timestamp(10))), "{error}");
        assert_eq!(plan_restore(true, Some(Timestamp(10))).unwrap(), Timestamp(10));
        assert_eq!(plan_restore(false, None).unwrap(), Timestamp(10));
    }

    #[test]
    fn a_batch_keeps_a_future_time_that_a_restart_has_removed_from_memory() {
        let mut previous = None;
        for (cluster_time, time, expected_time) in [
            (FUTURE_TIME, Timestamp(10), Some(FUTURE_TIME)),
            (Timestamp(20), Timestamp(20), Some(FUTURE_TIME)),
            (FUTURE_TIME, FUTURE_TIME, None),
        ] {
            let entry = LogEntry {
                term: Default::default(),
                kind: EntryKind::Command,
                data: Default::default(),
            };
            let last = StampedEntry { index: LogIndex::default(), time, entry };
            let mut header = BatchHeader::new(0, previous, true, &last, None);
            header.record_cluster_time(cluster_time, time);
            assert_eq!(header.future_group_time, expected_time, "time={time}");
            previous = Some(header);
        }
    }

    #[test]
    #[should_panic(expected = "the restore omits the inputs of the future shard")]
    fn a_restore_keeps_the_inputs_of_a_future_shard() {
        let plan = RestorePlan::plan_restore(&create_uneven_backup(true), 1, Some(FUTURE_TIME));
        let is_omitted = matches!(plan, Err(RestoreError::NotCovered { .. }));
        assert!(!is_omitted, "the restore omits the inputs of the future shard");
    }

    #[test]
    fn a_restorable_time_outside_every_common_period_is_a_first_backup() {
        let archive = MemoryArchive::default();
        // `checkpoint` is a number, a time and a first batch.
        let insert_batch =
            |group, (number, run_start, time), checkpoint: Option<(u64, i64, u64)>| {
                let checkpoint = checkpoint.map(|(number, time, first_batch)| CheckpointRef {
                    number,
                    time: Timestamp(time),
                    first_batch,
                });
                let (time, position) = (Timestamp(time), Default::default());
                let restorable_period = (checkpoint
                    .filter(|checkpoint| checkpoint.first_batch >= run_start))
                .map(|checkpoint| Period { start: checkpoint.time, end: time });
                let header = BatchHeader {
                    number,
                    run_start,
                    position,
                    time,
                    checkpoint,
                    restorable_period,
                    ..BatchHeader::default()
                };
                let chain = Chain { archive: &archive, group };
                chain
                    .archive
                    .insert_object(&chain.get_batch_name(number), encode_batch(&header, &[]))
                    .unwrap();
            };
        insert_batch(GroupId::METADATA, (0, 0, 40), Some((0, 35, 0)));
        insert_batch(GroupId(0), (0, 0, 40), None);
        assert!(lacks_first_backup(&archive, 1).unwrap());
        insert_batch(GroupId(0), (1, 1, 50), Some((0, 30, 0)));
        insert_batch(GroupId(0), (2, 1, 60), Some((1, 50, 1)));
        let coverages = Coverage::read_all_coverages(&archive, 1).unwrap();
        assert_eq!(list_common_periods(&coverages).unwrap(), []);
        assert!(!lacks_first_backup(&archive, 1).unwrap());
    }
}
