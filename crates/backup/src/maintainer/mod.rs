//! Schedules a leader's work on the backup apart from its batches. One job runs at a time, so no
//! deletion overlaps a verification or a copy. Only the index is also updated during an upload, a
//! copy or a verification.

mod checks;
#[cfg(test)]
mod tests;
mod worker;

use std::{
    sync::{Arc, mpsc::Receiver},
    time::Duration,
};

use tailfold_protocol::{
    Digest, GroupId, LogIndex, MonotonicTime, Timestamp,
    backup::{BackupStatus, MAX_DAMAGED_OBJECT_COUNT, Verification},
};
use tailfold_storage::{GroupStore, StorageError};

pub(super) use self::worker::JobContext;
use self::worker::{JobArguments, Report, Task, Worker};
use super::{
    BackupTick,
    batch::{BatchHeader, CheckpointRef},
    entry_buffer::EntryBuffer,
    progress::CheckProgress,
};

/// A restore reads the batches of at most this period.
const MAX_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5 * 60);
const CHECKPOINTS_PER_WINDOW: u32 = 4;

/// The batch after which a checkpoint is due.
#[derive(Clone, Copy)]
struct CheckpointMark {
    batch_number: u64,
    min_index: LogIndex,
}

pub(super) struct Maintenance {
    /// `None` while `job` owns it.
    worker: Option<Worker>,
    job: Option<(Task, Receiver<JobResult>)>,
    /// Updates the index while `job` uploads, copies or verifies files. `None` while `index_job` owns it.
    index_worker: Option<Worker>,
    index_job: Option<Receiver<JobResult>>,
    /// The worker's report after its last job.
    report: Report,
    /// Cancels the worker's upload at the end of the leadership.
    _guard: Arc<()>,
    mark: Option<CheckpointMark>,
    is_checkpoint_requested: bool,
    /// A checkpoint that no batch names yet.
    unpublished_checkpoint: Option<CheckpointRef>,
    /// That of `report`, except that it becomes 0 only once a batch names a checkpoint without
    /// inherited objects.
    published_inherited_bytes: Option<u64>,
    /// The size of the entries that this leader has uploaded since the last mark.
    entry_bytes: u64,
    /// The earliest time that was requested and is not indexed. The callers repeat their requests.
    index_time: Option<Timestamp>,
    /// The earliest requested time at or after which no complete verification has started.
    verification_time: Option<Timestamp>,
    /// The end of the last pass of the scrub, or the election.
    scrubbed_at: MonotonicTime,
    /// By [`Task`].
    tasks: [TaskState; Task::ALL.len()],
}

/// The worker, and the delay before its task is repeated.
type JobResult = (Worker, Result<Duration, StorageError>);

#[derive(Default)]
struct TaskState {
    not_before: MonotonicTime,
    error: Option<String>,
}

impl Maintenance {
    /// `progress` is that of the earlier leaders.
    pub fn new(now: MonotonicTime, progress: CheckProgress) -> Self {
        let guard = Arc::new(());
        Self {
            worker: Some(Worker::new(Arc::downgrade(&guard), progress.clone())),
            job: None,
            index_worker: None,
            index_job: None,
            report: Report { progress, ..Report::default() },
            _guard: guard,
            mark: None,
            is_checkpoint_requested: true,
            unpublished_checkpoint: None,
            published_inherited_bytes: None,
            entry_bytes: 0,
            index_time: None,
            verification_time: None,
            scrubbed_at: now,
            tasks: Default::default(),
        }
    }

    pub fn get_progress(&self) -> &CheckProgress {
        &self.report.progress
    }

    pub fn record_entries(&mut self, size_bytes: u64) {
        self.entry_bytes += size_bytes;
    }

    pub fn request_index(&mut self, time: Timestamp) {
        let indexed_time = self.get_indexed_time();
        let times = self.index_time.into_iter().chain([time]);
        self.index_time = times.filter(|time| Some(*time) > indexed_time).min();
    }

    /// Returns the end of the restorable period in the index that this leader wrote last.
    pub fn get_indexed_time(&self) -> Option<Timestamp> {
        Some(self.report.index?.restorable_period?.end)
    }

    fn get_verified_time(&self) -> Option<Timestamp> {
        Some(self.report.progress.verification.as_ref()?.started_at)
    }

    pub fn request_verification(&mut self, time: Timestamp) {
        let verified_time = self.get_verified_time();
        let times = self.verification_time.into_iter().chain([time]);
        self.verification_time = times.filter(|time| Some(*time) > verified_time).min();
    }

    /// Adds to `result` what the earlier passes since `time` have repaired, which its own pass has
    /// therefore found intact.
    pub fn add_earlier_repairs(&self, result: &mut Verification, time: Timestamp) {
        let repairs = self.report.progress.repairs.iter();
        let earlier = repairs.filter(|(start, _)| (time..result.started_at).contains(start));
        result.damaged_objects.extend(earlier.map(|(_, object)| object.clone()));
        result.damaged_objects.truncate(MAX_DAMAGED_OBJECT_COUNT);
    }

    pub fn get_uploaded_checkpoint(&self) -> Option<CheckpointRef> {
        self.unpublished_checkpoint
    }

    pub fn has_unpublished_checkpoint(&self) -> bool {
        self.unpublished_checkpoint.is_some()
    }

    pub fn complete_status(&self, status: &mut BackupStatus) {
        let Report { index, periods, progress, .. } = &self.report;
        if let Some((period, index)) = status.restorable_period.as_mut().zip(*index) {
            period.start = period.start.max(index.get_start_time());
            let earlier_periods = periods.iter().filter_map(|earlier| index.clip_period(*earlier));
            status.earlier_periods =
                earlier_periods.filter(|earlier| earlier.end < period.start).collect();
        }
        let find_error = || self.tasks.iter().find_map(|task| task.error.clone());
        status.error = status.error.take().or_else(find_error);
        status.inherited_bytes = self.published_inherited_bytes.unwrap_or(status.inherited_bytes);
        status.damaged_objects =
            progress.damaged_objects.values().map(|(_, object)| object.clone()).collect();
        status.verification.clone_from(&progress.verification);
    }

    /// `batch` is the last one in the archive. Returns the index of a checkpoint that is awaited.
    /// `stored_blobs` is `None` until this leader has seen to it that the archive has them.
    pub fn tick(
        &mut self,
        tick: &BackupTick<'_>,
        store: &GroupStore,
        batch: BatchHeader,
        (buffer, stored_blobs): (&EntryBuffer, Option<&Arc<[Digest]>>),
    ) -> Option<LogIndex> {
        let config = store.get_storage().get_config();
        let restore_window = config.restore_window.max(tick.restore_window).min(tick.audit_horizon);
        self.collect_index_job(tick.now.monotonic, store);
        if self.index_job.is_none() {
            self.collect_job(tick.now.monotonic, store);
        }
        let published_number = batch.checkpoint.map(|checkpoint| checkpoint.number);
        self.unpublished_checkpoint.take_if(|uploaded| Some(uploaded.number) <= published_number);
        let is_published = !self.is_checkpoint_requested
            && self.mark.is_none()
            && self.unpublished_checkpoint.is_none();
        let inherited_bytes = self.report.inherited_bytes.filter(|size| *size > 0 || is_published);
        self.published_inherited_bytes = inherited_bytes.or(self.published_inherited_bytes);
        let interval = MAX_CHECKPOINT_INTERVAL
            .min(restore_window / CHECKPOINTS_PER_WINDOW)
            .max(config.backup_interval);
        let is_due = self.is_checkpoint_requested
            || self.entry_bytes >= config.backup_checkpoint_bytes
            || (batch.get_base_checkpoint())
                .is_none_or(|checkpoint| batch.time.duration_since(checkpoint.time) >= interval);
        // The batch must be of this leader's history, which a rewind can have replaced.
        if is_due
            && self.mark.is_none()
            && self.unpublished_checkpoint.is_none()
            && buffer.copy_entries_after(&batch, 0).is_some()
        {
            let min_index = batch.position.index;
            self.mark = Some(CheckpointMark { batch_number: batch.number, min_index });
            (self.is_checkpoint_requested, self.entry_bytes) = (false, 0);
        }
        let awaited_index =
            self.mark.map(|mark| mark.min_index).filter(|index| store.get_durable_index() < *index);
        if self.job.is_none() || self.index_worker.is_some() {
            // The metadata group names the blobs of all.
            let is_metadata = store.get_group() == GroupId::METADATA;
            let blob_digests =
                if is_metadata { stored_blobs.cloned() } else { Some(Arc::default()) };
            let is_ready = |task: &Task| {
                (self.job.is_none() || *task == Task::UpdateIndex)
                    && tick.now.monotonic >= self.tasks[*task as usize].not_before
                    && match task {
                        Task::UploadCheckpoint => self.mark.is_some() && awaited_index.is_none(),
                        Task::Verify | Task::Scrub if blob_digests.is_none() => false,
                        task => self.has_work(
                            *task,
                            (batch, restore_window),
                            self.scrubbed_at + config.scrub_interval <= tick.now.monotonic,
                            store.get_storage().get_sources().is_some(),
                        ),
                    }
            };
            if let Some(task) = Task::ALL.into_iter().find(is_ready) {
                let arguments = JobArguments {
                    batch,
                    shard_count: tick.shard_count,
                    registration: tick.registration.filter(|_| is_metadata).cloned(),
                    blob_digests: blob_digests.unwrap_or_default(),
                    override_count: tick.override_count,
                    restore_window,
                    first_batch: self.mark.map_or(0, |mark| mark.batch_number),
                    verification_time: self.verification_time.unwrap_or_default(),
                };
                self.start_job(store, task, arguments);
            }
        }
        awaited_index
    }

    fn start_job(&mut self, store: &GroupStore, task: Task, arguments: JobArguments) {
        let mut worker = self.worker.take().or(self.index_worker.take()).expect("a worker is idle");
        if matches!(
            task,
            Task::UploadCheckpoint | Task::CopyObjects | Task::Verify | Task::ScrubBatches
        ) {
            self.index_worker.insert(Worker::default()).copy_index_state(&worker);
        }
        let receiver = JobContext::spawn_job(store, move |context| {
            let result = worker.run_task(task, context, &arguments);
            (worker, result)
        });
        match self.job {
            None => self.job = Some((task, receiver)),
            Some(_) => self.index_job = Some(receiver),
        }
    }

    fn has_work(
        &self,
        task: Task,
        (batch, restore_window): (BatchHeader, Duration),
        is_scrub_due: bool,
        is_restored: bool,
    ) -> bool {
        let (report, Some(checkpoint)) = (&self.report, batch.checkpoint) else { return false };
        let Some(index) = report.index else { return task == Task::UpdateIndex };
        match task {
            Task::UploadCheckpoint => false,
            Task::UpdateIndex => {
                let is_requested = self.get_indexed_time() < self.index_time
                    && self.index_time <= batch.restorable_period.map(|period| period.end);
                (is_requested || self.get_indexed_time() <= Some(checkpoint.time))
                    && index.recent_batch < batch.number
            }
            Task::DeleteObjects => index.has_expired_objects(),
            Task::CopyObjects => report.inherited_bytes > Some(0),
            Task::Verify | Task::Scrub
                if report.inherited_bytes.map_or(is_restored, |size_bytes| size_bytes > 0) =>
            {
                false
            }
            Task::Verify => {
                self.verification_time > self.get_verified_time()
                    && self.verification_time <= batch.restorable_period.map(|period| period.end)
            }
            // The other half of the window is the reserve for outages and for the tasks before this one.
            Task::ScrubBatches => {
                report.progress.scrubbed_batch_count <= batch.number
                    && batch.time.duration_since(report.progress.scrubbed_time)
                        >= restore_window / 2
            }
            Task::Scrub => report.progress.pass.is_some() || is_scrub_due,
        }
    }

    fn collect_index_job(&mut self, now: MonotonicTime, store: &GroupStore) {
        let Some(Ok((mut worker, result))) = self.index_job.as_ref().map(Receiver::try_recv) else {
            return;
        };
        let Report { index, periods, .. } = worker.take_report();
        (self.report.index, self.report.periods) = (index, periods);
        (self.index_worker, self.index_job) = (Some(worker), None);
        self.record_result(now, store, Task::UpdateIndex, result);
    }

    fn collect_job(&mut self, now: MonotonicTime, store: &GroupStore) {
        let Some((task, receiver)) = &self.job else { return };
        let (task, Ok((mut worker, result))) = (*task, receiver.try_recv()) else { return };
        if let Some(index_worker) = self.index_worker.take() {
            worker.copy_index_state(&index_worker);
        }
        self.report = worker.take_report();
        (self.worker, self.job) = (Some(worker), None);
        self.is_checkpoint_requested |= self.report.needs_checkpoint;
        if let Some(checkpoint) = self.report.uploaded_checkpoint {
            (self.mark, self.unpublished_checkpoint) = (None, Some(checkpoint));
        }
        if matches!(task, Task::Verify | Task::Scrub) && result.is_ok() {
            self.scrubbed_at = now;
            for task in [Task::Verify, Task::Scrub] {
                self.tasks[task as usize].error = None;
            }
        }
        self.record_result(now, store, task, result);
    }

    fn record_result(
        &mut self,
        now: MonotonicTime,
        store: &GroupStore,
        task: Task,
        result: Result<Duration, StorageError>,
    ) {
        let state = &mut self.tasks[task as usize];
        if let (Err(error), None) = (&result, &state.error) {
            tracing::warn!(group = %store.get_group(), ?task, %error, "a backup job failed and will be retried");
        }
        state.error = result.as_ref().err().map(StorageError::to_string);
        state.not_before = now + result.unwrap_or(store.get_storage().get_config().retry_delay);
    }
}
