//! The jobs of a leader's backup, and the state that passes from each to the next.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, Weak,
        mpsc::{Receiver, sync_channel},
    },
    time::Duration,
};

use tailfold_protocol::{
    Digest, Timestamp,
    backup::{DamagedObject, MAX_DAMAGED_OBJECT_COUNT, Period, Verification},
    machine::JobClass,
};
use tailfold_storage::{Archive, DurableCheckpoint, GroupStore, Storage, StorageError};

use crate::{
    Registration,
    batch::{BatchHeader, CheckpointRef},
    chain::{Chain, Index},
    checkpoint::{CheckpointUpload, FileObject, sum_inherited_bytes},
    verifier::{VerificationContext, Verifier},
};

/// A job that copies or verifies ends after this much, so that a due checkpoint can follow.
const BYTES_PER_JOB: u64 = 64 << 20;
const MAX_EXPIRY_INTERVAL: Duration = Duration::from_secs(10 * 60);
const EXPIRIES_PER_WINDOW: u32 = 8;

/// What every job of the backup takes from the store.
pub(crate) struct JobContext {
    /// As of the job's start.
    checkpoint: DurableCheckpoint,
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
    Scrub,
}

impl Task {
    /// In order of priority.
    pub const ALL: [Self; 6] = [
        Self::UpdateIndex,
        Self::UploadCheckpoint,
        Self::DeleteObjects,
        Self::Verify,
        Self::CopyObjects,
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
    /// The objects that are not repaired, by name.
    pub damaged_objects: BTreeMap<String, DamagedObject>,
    pub verification: Option<Verification>,
    /// The latest objects that complete passes have repaired, after the start time of each pass.
    pub repairs: Vec<(Timestamp, DamagedObject)>,
    pub is_verifying: bool,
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
    verifier: Option<Verifier>,
    /// The start of the latest pass that satisfies a request, which a later request must not restart.
    requested_pass_time: Option<Timestamp>,
}

impl Worker {
    pub fn new(guard: Weak<()>) -> Self {
        Self { guard, ..Self::default() }
    }

    /// Copies all that `Task::UpdateIndex` uses. Uploads and copies of files change none of it.
    pub fn copy_index_state(&mut self, source: &Self) {
        (self.report.index, self.expiry_time) = (source.report.index, source.expiry_time);
        self.report.periods.clone_from(&source.report.periods);
    }

    pub fn take_report(&mut self) -> Report {
        let report = self.report.clone();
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
        if task == Task::Scrub {
            let read_bytes = self.verify_objects(context, arguments, 1)?;
            let rate = context.get_storage().get_config().scrub_bytes_per_second.max(1);
            return Ok(Duration::from_secs_f64(read_bytes as f64 / rate as f64));
        }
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
            Task::CopyObjects => self.copy_objects(context)?,
            Task::Verify | Task::Scrub => {
                self.verifier.take_if(|pass| {
                    let time = pass.result.started_at;
                    time < arguments.verification_time && Some(time) != self.requested_pass_time
                });
                let pass = self
                    .verifier
                    .get_or_insert_with(|| Verifier::new(arguments.batch, &arguments.blob_digests));
                self.requested_pass_time = Some(pass.result.started_at);
                self.verify_objects(context, arguments, BYTES_PER_JOB)?;
            }
        }
        Ok(Duration::ZERO)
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
    fn copy_objects(&mut self, context: &JobContext) -> Result<(), StorageError> {
        let (archive, mut copied_bytes) = (context.get_chain().archive, 0);
        while copied_bytes < BYTES_PER_JOB
            && let Some(object) = self.inherited_objects.last()
        {
            // An earlier leader can have copied it. One that the source has lost stays missing, which
            // every verification reports.
            if !archive.has_object(&object.name)?
                && !object.upload_copy(archive, &context.checkpoint)?
                && context.get_storage().get_sources().is_none()
            {
                let cause = "only the source of the restore has it, and the leader's node.toml lacks \
                             the table [restore]; copy that from another log node, and restart the leader";
                return Err(StorageError::new_unavailable(&object.name, cause));
            }
            copied_bytes += object.size_bytes;
            self.copied_names.extend(self.inherited_objects.pop().map(|object| object.name));
        }
        self.report.inherited_bytes = Some(sum_inherited_bytes(&self.inherited_objects));
        // The next checkpoint is the first that does not depend on the source.
        self.report.needs_checkpoint = self.inherited_objects.is_empty();
        Ok(())
    }

    /// Starts or continues a pass, and returns the bytes read.
    fn verify_objects(
        &mut self,
        context: &JobContext,
        arguments: &JobArguments,
        min_bytes: u64,
    ) -> Result<u64, StorageError> {
        let report = &mut self.report;
        let index = &report.index.expect("a pass starts after the index is written");
        let verifier = self
            .verifier
            .get_or_insert_with(|| Verifier::new(arguments.batch, &arguments.blob_digests));
        let context = VerificationContext {
            chain: context.get_chain(),
            index,
            checkpoint: &context.checkpoint,
            registration: arguments.registration.as_deref(),
            shard_count: arguments.shard_count,
        };
        let read_bytes = verifier.verify_objects(&context, min_bytes)?;
        report.needs_checkpoint = std::mem::take(&mut verifier.needs_checkpoint);
        report.is_verifying = !verifier.is_complete(index);
        if !report.is_verifying {
            report.damaged_objects.clear();
        }
        let unrepaired =
            verifier.result.damaged_objects.iter().filter(|object| !object.is_repaired);
        report
            .damaged_objects
            .extend(unrepaired.map(|object| (object.name.clone(), object.clone())));
        if !report.is_verifying {
            let Verification { started_at, damaged_objects, .. } = &verifier.result;
            let repaired = damaged_objects.iter().filter(|object| object.is_repaired);
            report.repairs.splice(..0, repaired.map(|object| (*started_at, object.clone())));
            report.repairs.truncate(MAX_DAMAGED_OBJECT_COUNT);
            report.verification = self.verifier.take().map(|verifier| verifier.result);
        }
        Ok(read_bytes)
    }
}
