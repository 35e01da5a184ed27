//! Starts the store's jobs and applies their results on the lane.
//!
//! At most one job of each [`Task`] runs at a time. A job only writes new files, so a failed or
//! outdated one is discarded and its files are deleted. A failed job is retried after a delay,
//! unless an fsync failed.

use std::sync::{Arc, mpsc};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailfold_protocol::{
    MonotonicTime,
    bulk::{BulkLimiter, BulkTicket},
    machine::{Executor, JobClass},
    time::select_earliest,
};

use super::GroupStore;
use crate::{StorageError, file::Staging};

/// The retry delay doubles with each consecutive failure, up to this many times.
const MAX_BACKOFF_DOUBLINGS: u32 = 4;
/// Fewer consecutive failures to copy a file from the source of a restore count as transient.
const MIN_SOURCE_FAILURE_COUNT: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Task {
    Flush,
    WriteManifest,
    RemoveFiles,
    MergeSegments,
    MaintainKeys,
    MergeWorkloads,
    Trim,
    Archive,
    ArchiveHeld,
    ReleaseHeld,
    DeleteObjects,
    FetchFiles,
    Scrub,
}

const TASK_COUNT: usize = Task::Scrub as usize + 1;

/// Applies a job's result to the store.
pub(super) type Completion = Box<dyn FnOnce(&mut GroupStore) + Send>;
type JobResult = (Task, Result<Completion, StorageError>);

#[derive(Default)]
struct TaskState {
    is_running: bool,
    not_before: Option<MonotonicTime>,
    failure_count: u32,
    bulk_ticket: BulkTicket,
}

pub(super) struct Scheduler {
    executor: Arc<dyn Executor>,
    pub random: SmallRng,
    /// In `0..1`. Differs between shards and between replicas.
    pub merge_delay_fraction: f64,
    sender: mpsc::Sender<JobResult>,
    receiver: mpsc::Receiver<JobResult>,
    tasks: [TaskState; TASK_COUNT],
    /// Set while [`Task::FetchFiles`] repeatedly finds the source unavailable.
    pub source_error: Option<String>,
    is_scheduling_requested: bool,
    deadline: Option<MonotonicTime>,
    /// The time of the current `poll`.
    now: MonotonicTime,
}

impl Scheduler {
    pub fn new(executor: Arc<dyn Executor>, seed: u64) -> Self {
        let (sender, receiver) = mpsc::channel();
        let mut random = SmallRng::seed_from_u64(seed);
        Self {
            executor,
            merge_delay_fraction: random.random(),
            random,
            sender,
            receiver,
            tasks: Default::default(),
            source_error: None,
            is_scheduling_requested: true,
            deadline: None,
            now: MonotonicTime::default(),
        }
    }

    pub fn request_scheduling(&mut self) {
        self.is_scheduling_requested = true;
    }

    pub fn wake_lane(&self) {
        self.executor.get_waker().wake();
    }

    pub fn is_ready(&self, task: Task) -> bool {
        let state = &self.tasks[task as usize];
        !state.is_running && state.not_before.is_none()
    }

    /// Delays the next job of `task` by 50% to 150% of `delay`.
    pub fn delay_task(&mut self, task: Task, delay: std::time::Duration) {
        let delay = delay.mul_f64(self.random.random_range(0.5..1.5));
        self.tasks[task as usize].not_before = Some(self.now + delay);
    }

    /// Delays `task` and returns false, unless `limiter` grants `size_bytes` for its next job.
    pub fn acquire_bulk_bytes(
        &mut self,
        task: Task,
        limiter: &BulkLimiter,
        size_bytes: u64,
    ) -> bool {
        let state = &mut self.tasks[task as usize];
        state.not_before = state.bulk_ticket.poll_grant(limiter, self.now, size_bytes).err();
        state.not_before.is_none()
    }

    pub fn spawn_job(
        &mut self,
        task: Task,
        class: JobClass,
        job: impl FnOnce() -> Result<Completion, StorageError> + Send + 'static,
    ) {
        self.tasks[task as usize].is_running = true;
        let sender = self.sender.clone();
        // The receiver is gone only if the store was dropped.
        self.executor.spawn(class, Box::new(move || drop(sender.send((task, job())))));
    }
}

impl GroupStore {
    /// Applies the results of jobs and starts new ones. Returns the next deadline. An error is
    /// fatal for the node.
    pub fn poll(&mut self, now: MonotonicTime) -> Result<Option<MonotonicTime>, StorageError> {
        self.scheduler.now = now;
        while let Ok((task, result)) = self.scheduler.receiver.try_recv() {
            self.complete_job(task, result)?;
        }
        if self.directory.take_change_flag() {
            self.update_corruption();
            self.scheduler.request_scheduling();
        }
        let is_due = self.scheduler.deadline.is_some_and(|deadline| deadline <= now);
        if std::mem::take(&mut self.scheduler.is_scheduling_requested) || is_due {
            for state in &mut self.scheduler.tasks {
                state.not_before.take_if(|time| *time <= now);
            }
            self.start_jobs();
            let times = self.scheduler.tasks.iter().map(|state| state.not_before);
            self.scheduler.deadline = times.fold(None, select_earliest);
        }
        Ok(self.scheduler.deadline)
    }

    pub fn get_executor(&self) -> &dyn Executor {
        &*self.scheduler.executor
    }

    /// Frees a value that takes too long to free on the lane.
    pub fn drop_in_background(&self, value: impl Send + 'static) {
        self.scheduler.executor.spawn(JobClass::Maintenance, Box::new(move || drop(value)));
    }

    fn complete_job(
        &mut self,
        task: Task,
        result: Result<Completion, StorageError>,
    ) -> Result<(), StorageError> {
        let failure_count = std::mem::take(&mut self.scheduler.tasks[task as usize]).failure_count;
        self.scheduler.request_scheduling();
        if task == Task::FetchFiles {
            self.scheduler.source_error = (result.as_ref().err())
                .filter(|error| matches!(error, StorageError::ArchiveUnavailable { .. }))
                .filter(|_| failure_count >= MIN_SOURCE_FAILURE_COUNT - 1)
                .map(StorageError::to_string);
        }
        match result {
            Ok(completion) => completion(self),
            Err(error) if error.is_fatal() => return Err(error),
            Err(error) => {
                tracing::warn!(group = %self.directory.group, ?task, %error, "a storage job failed and will be retried");
                let factor = 1 << failure_count.min(MAX_BACKOFF_DOUBLINGS);
                self.scheduler.delay_task(task, self.directory.storage.config.retry_delay * factor);
                self.scheduler.tasks[task as usize].failure_count = failure_count.saturating_add(1);
            }
        }
        Ok(())
    }

    fn start_jobs(&mut self) {
        type StartJob = fn(&mut GroupStore) -> Option<()>;
        let essential_tasks: [(Task, StartJob); _] = [
            (Task::Flush, Self::start_flush),
            (Task::WriteManifest, Self::start_manifest_write),
            (Task::RemoveFiles, Self::start_file_removal),
            (Task::FetchFiles, Self::start_file_fetch),
            (Task::Scrub, Self::start_scrub),
        ];
        let rewriting_tasks: [(Task, StartJob); _] = [
            (Task::MergeSegments, Self::start_segment_merge),
            (Task::MaintainKeys, Self::start_key_maintenance),
            (Task::MergeWorkloads, Self::start_workload_merge),
            (Task::Trim, Self::start_trim),
            (Task::Archive, Self::start_archival),
            (Task::ArchiveHeld, Self::start_held_archival),
            (Task::ReleaseHeld, Self::start_held_release),
            (Task::DeleteObjects, Self::start_object_deletion),
        ];
        // A repair needs file boundaries at a peer's checkpoint, which a merge would remove.
        let rewriting_tasks = if self.corruption.is_none() { &rewriting_tasks[..] } else { &[] };
        for (task, start_job) in essential_tasks.iter().chain(rewriting_tasks) {
            if self.scheduler.is_ready(*task) {
                start_job(self);
            }
        }
    }

    fn start_flush(&mut self) -> Option<()> {
        let job = self.create_flush_job()?;
        // An intact replica that seals its own checkpoints needs no peer's.
        let is_staging_obsolete = self.corruption.is_none() && self.directory.has_staged_files();
        let staging = is_staging_obsolete.then(|| Staging::try_lock(&self.directory)).flatten();
        self.scheduler.spawn_job(Task::Flush, JobClass::Background, move || {
            staging.map_or(Ok(()), |staging| staging.discard_all_files())?;
            job()
        });
        Some(())
    }

    pub(super) fn create_flush_job(
        &self,
    ) -> Option<impl FnOnce() -> Result<Completion, StorageError> + use<>> {
        let sealed = self.sealed.front()?.clone();
        let (previous, directory) = (self.manifest.clone(), self.directory.clone());
        Some(move || -> Result<Completion, StorageError> {
            let files = sealed.write_files(&directory, &previous)?;
            Ok(Box::new(move |store| {
                if store.sealed.pop_front_if(|front| Arc::ptr_eq(front, &sealed)).is_some() {
                    for &(workload, tails) in &files.changed_tails {
                        store.flushed_tails.set_tails(workload, tails);
                    }
                    store.edit_manifest(|manifest| sealed.extend_manifest(manifest, files));
                }
            }))
        })
    }

    fn start_manifest_write(&mut self) -> Option<()> {
        (!Arc::ptr_eq(&self.manifest, &self.durable_manifest)).then_some(())?;
        let (manifest, directory) = (self.manifest.clone(), self.directory.clone());
        self.scheduler.spawn_job(Task::WriteManifest, JobClass::Background, move || {
            manifest.write(&directory)?;
            Ok(Box::new(move |store| {
                if manifest.checkpoint.is_some() && store.corruption.is_none() {
                    store.removal_queue.extend(store.superseded_paths.drain(..));
                }
                store.durable_manifest = manifest;
            }))
        });
        Some(())
    }
}
