//! The jobs of a leader's backup, and the state that passes from each to the next.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    sync::{
        Arc, Weak,
        mpsc::{Receiver, sync_channel},
    },
    time::Duration,
};

use tailfold_protocol::{
    Digest, Timestamp,
    backup::{DamagedObject, LOST_IN_SOURCE_REASON, Period},
    machine::JobClass,
};
use tailfold_storage::{
    Archive, DurableCheckpoint, GroupStore, Storage, StorageError, map_concurrently,
};

use super::checks::Checker;
use crate::{
    Registration,
    batch::{BatchHeader, CheckpointRef},
    chain::{Chain, Index},
    checkpoint::{CheckpointUpload, FileObject, sum_inherited_bytes},
    inherited::InheritedCopy,
    progress::CheckProgress,
    reader::SharedPacing,
};

/// The reads that a group has in flight. At 30 ms and 90 MB/s for each, they transfer 870 MB/s.
const MAX_CONCURRENCY: usize = 16;
/// A job copies this many objects at once and then ends, so that a due checkpoint can follow.
const COPIES_PER_JOB: usize = 8;
const MAX_EXPIRY_INTERVAL: Duration = Duration::from_secs(10 * 60);
const EXPIRIES_PER_WINDOW: u32 = 8;

/// What every job of the backup takes from the store.
pub(crate) struct JobContext {
    /// As of the job's start.
    pub(super) checkpoint: DurableCheckpoint,
    /// Refuses changes after a mount, so they apply only to the volume that the job has checked.
    pinned_archive: Option<Arc<dyn Archive>>,
}

impl JobContext {
    pub fn spawn_job<T: Send + 'static>(
        store: &GroupStore,
        job: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Receiver<T> {
        let checkpoint = store.get_durable_checkpoint();
        let (sender, receiver) = sync_channel(1);
        // The receiver is gone if the leadership has ended.
        let job = Box::new(move || {
            let pinned_archive = checkpoint.get_storage().pin_archive_volume();
            drop(sender.send(job(&Self { checkpoint, pinned_archive })));
        });
        store.get_executor().spawn(JobClass::Backup, job);
        receiver
    }

    pub fn get_storage(&self) -> &Storage {
        self.checkpoint.get_storage()
    }

    pub fn get_chain(&self) -> Chain<'_> {
        let archive = self.pinned_archive.as_deref().or(self.get_storage().get_archive());
        let archive = archive.expect("a backup has an archive");
        Chain { archive, group: self.checkpoint.get_group() }
    }

    /// Fails unless a directory still has `batch`. A volume that is mounted over it can hold the
    /// backup of another history, to which nothing that this leader has read applies. Blocks.
    fn verify_batch(&self, batch: BatchHeader) -> Result<(), StorageError> {
        let chain = self.get_chain();
        if self.get_storage().has_mounted_archive()
            && chain.read_header(batch.number)? != Some(batch)
        {
            let cause = "the latest batch of this leader is missing, damaged or replaced";
            return Err(StorageError::new_unavailable(&chain.get_batch_name(batch.number), cause));
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Task {
    UpdateIndex,
    UploadCheckpoint,
    DeleteObjects,
    Verify,
    CopyObjects,
    ScrubBatches,
    Scrub,
}

impl Task {
    /// In order of priority.
    pub const ALL: [Self; 7] = [
        Self::UpdateIndex,
        Self::UploadCheckpoint,
        Self::DeleteObjects,
        Self::Verify,
        Self::CopyObjects,
        Self::ScrubBatches,
        Self::Scrub,
    ];
}

pub(super) struct JobArguments {
    /// The last one in the archive.
    pub batch: BatchHeader,
    pub shard_count: u32,
    /// Only the metadata group has one.
    pub registration: Option<Arc<Registration>>,
    /// The stored blobs that this group verifies. The metadata group names those of all.
    pub blob_digests: Arc<[Digest]>,
    pub restore_window: Duration,
    /// Of the leader's membership.
    pub override_count: u32,
    /// For [`CheckpointRef::first_batch`].
    pub first_batch: u64,
    /// A pass that started earlier does not satisfy `Task::Verify`.
    pub verification_time: Timestamp,
}

#[derive(Clone, Default)]
pub(super) struct Report {
    /// The index that this leader wrote last.
    pub index: Option<Index>,
    /// As of the last update of the index, oldest first.
    pub periods: Vec<Period>,
    /// `None` before this leader's first checkpoint.
    pub inherited_bytes: Option<u64>,
    pub progress: CheckProgress,
    /// These two are reported once.
    pub uploaded_checkpoint: Option<CheckpointRef>,
    pub needs_checkpoint: bool,
}

#[derive(Default)]
pub(super) struct Worker {
    report: Report,
    guard: Weak<()>,
    /// The objects of the last checkpoint that remain to be copied, and those that were copied.
    inherited_objects: Vec<FileObject>,
    copied_names: BTreeSet<String>,
    /// The deleted files of the expired checkpoint whose deletion is in progress.
    deleted_names: BTreeSet<String>,
    /// The time of the last search for expired checkpoints.
    expiry_time: Timestamp,
    checker: Checker,
    /// Each halves the requests in flight, which time out if too many share a slow link.
    failure_count: u32,
}

impl Worker {
    pub fn new(guard: Weak<()>, progress: CheckProgress) -> Self {
        Self { guard, checker: Checker::new(progress), ..Self::default() }
    }

    /// Copies all that `Task::UpdateIndex` uses. Uploads, copies and checks change none of it.
    pub fn copy_index_state(&mut self, source: &Self) {
        (self.report.index, self.expiry_time) = (source.report.index, source.expiry_time);
        self.report.periods.clone_from(&source.report.periods);
    }

    pub fn take_report(&mut self) -> Report {
        let report = Report {
            progress: self.checker.get_progress(),
            needs_checkpoint: self.report.needs_checkpoint | self.checker.take_checkpoint_request(),
            ..self.report.clone()
        };
        (self.report.uploaded_checkpoint, self.report.needs_checkpoint) = (None, false);
        report
    }

    /// Returns the delay before `task` may run again. Blocks.
    pub fn run_task(
        &mut self,
        task: Task,
        context: &JobContext,
        arguments: &JobArguments,
    ) -> Result<Duration, StorageError> {
        if task != Task::Scrub {
            context.get_storage().verify_archive()?;
        }
        context.verify_batch(arguments.batch)?;
        let concurrency = MAX_CONCURRENCY >> self.failure_count;
        match task {
            Task::UpdateIndex => self.update_index(context, arguments)?,
            Task::UploadCheckpoint => self.upload_checkpoint(context, arguments)?,
            Task::DeleteObjects => {
                // The progress survives a failed request, or a long backlog could never complete.
                let index = self.report.index.as_mut().expect("it names the expired objects");
                context.get_chain().delete_expired_objects(index, &mut self.deleted_names)?;
                let index = *index;
                self.write_index(context, arguments.batch, index)?;
            }
            Task::CopyObjects => {
                let result = self.copy_objects(context, arguments, concurrency);
                self.count_failure(result)?;
            }
            Task::Verify | Task::ScrubBatches | Task::Scrub => {
                let index = self.report.index.expect("a check starts after the index is written");
                let result = self.checker.run_task(task, context, (arguments, &index), concurrency);
                return self.count_failure(result);
            }
        }
        Ok(Duration::ZERO)
    }

    fn count_failure<T>(&mut self, result: Result<T, StorageError>) -> Result<T, StorageError> {
        self.failure_count = match result {
            Ok(_) => self.failure_count.saturating_sub(1),
            Err(_) => MAX_CONCURRENCY.ilog2().min(self.failure_count + 1),
        };
        result
    }

    fn upload_checkpoint(
        &mut self,
        context: &JobContext,
        arguments: &JobArguments,
    ) -> Result<(), StorageError> {
        let (checkpoint, chain) = (&context.checkpoint, context.get_chain());
        checkpoint.verify_archive()?;
        if let Some(registration) = &arguments.registration {
            registration.write_objects(chain.archive, arguments.shard_count)?;
        }
        let upload = CheckpointUpload {
            chain,
            checkpoint,
            published: arguments.batch.checkpoint,
            has_checked_files: self.report.inherited_bytes.is_some(),
            copied_names: &self.copied_names,
            guard: &self.guard,
        };
        let (number, mut objects) = upload.upload_checkpoint()?;
        context.get_storage().verify_archive()?;
        objects.retain(|object| object.is_inherited);
        self.report.inherited_bytes = Some(sum_inherited_bytes(&objects));
        (self.inherited_objects, self.copied_names) = (objects, BTreeSet::new());
        let (time, first_batch) = (checkpoint.get_time(), arguments.first_batch);
        self.report.uploaded_checkpoint = Some(CheckpointRef { number, time, first_batch });
        Ok(())
    }

    fn update_index(
        &mut self,
        context: &JobContext,
        &JobArguments { batch, shard_count, restore_window, .. }: &JobArguments,
    ) -> Result<(), StorageError> {
        let chain = context.get_chain();
        let (stored, restorable_period) = (self.report.index, batch.restorable_period);
        let mut index =
            Index { recent_batch: batch.number, restorable_period, ..stored.unwrap_or_default() };
        let interval = MAX_EXPIRY_INTERVAL.min(restore_window / EXPIRIES_PER_WINDOW);
        // A leader learns the stored expiry from its first write.
        if stored.is_some() && batch.time.duration_since(self.expiry_time) >= interval {
            self.expiry_time = batch.time;
            let window_start = batch.time.saturating_sub(restore_window);
            let oldest =
                chain.select_oldest_checkpoint(&index, batch, shard_count, window_start)?;
            index.oldest_checkpoint = oldest.or(index.oldest_checkpoint);
        }
        self.write_index(context, batch, index)?;
        let get_end = |periods: &[Period]| Some(periods.last()?.end);
        if get_end(&self.report.periods) < restorable_period.map(|period| period.start) {
            self.report.periods = chain.list_periods(&self.report.index.unwrap_or(index), batch)?;
        }
        Ok(())
    }

    fn write_index(
        &mut self,
        context: &JobContext,
        batch: BatchHeader,
        index: Index,
    ) -> Result<(), StorageError> {
        context
            .get_chain()
            .write_index_if(&index, || context.verify_batch(batch))
            .map(|index| self.report.index = Some(index))
    }

    /// Copies inherited objects to this cluster's archive, the newest first.
    fn copy_objects(
        &mut self,
        context: &JobContext,
        arguments: &JobArguments,
        concurrency: usize,
    ) -> Result<(), StorageError> {
        let (chain, pacing) = (context.get_chain(), &SharedPacing::new(context.get_storage()));
        let start = self.inherited_objects.len().saturating_sub(COPIES_PER_JOB.min(concurrency));
        let objects: Vec<_> = self.inherited_objects[start..].iter().rev().collect();
        let concurrency = concurrency / objects.len().max(1);
        let copy = InheritedCopy { chain, checkpoint: &context.checkpoint, pacing, concurrency };
        let thread_count = chain.archive.limit_concurrency(objects.len());
        let Ok(results) = map_concurrently(thread_count, &objects, |object| {
            Ok::<_, Infallible>((object.name.clone(), copy.copy_object(object)))
        });
        let (mut finished_names, mut job_result) = (BTreeSet::new(), Ok(()));
        for (name, result) in results {
            match result {
                Ok(true) => {}
                // It stays missing. Its report must outlast this leader once no checkpoint awaits it.
                Ok(false) => {
                    let reason = LOST_IN_SOURCE_REASON.into();
                    let object = DamagedObject { name: name.clone(), reason, is_repaired: false };
                    self.checker.store_damage(context, arguments, object)?;
                }
                Err(error) => {
                    job_result = Err(error);
                    continue;
                }
            }
            finished_names.insert(name);
        }
        self.inherited_objects.retain(|object| !finished_names.contains(&object.name));
        self.copied_names.append(&mut finished_names);
        self.report.inherited_bytes = Some(sum_inherited_bytes(&self.inherited_objects));
        // The next checkpoint is the first that does not depend on the source.
        self.report.needs_checkpoint = self.inherited_objects.is_empty();
        job_result
    }
}
