//! Group commit: the jobs that turn the queued batches into durable frames.
//!
//! Each job writes one frame at a time. A job ends only if no batch is queued, if the disk is full,
//! or if the next frame waits for one that another job writes, which then continues.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering},
    task::Waker,
};

use tailfold_protocol::machine::{Executor, JobClass};

use super::{
    Shared, WalError, attach_path,
    file::is_disk_full,
    frame::{SERIAL_FORMAT_VERSION, WAL_FORMAT_VERSION},
    pipeline::{Batch, FrameWrite, Pipeline, Placement},
};

/// A frame takes no further batch once it has this size.
const TARGET_FRAME_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct Queue {
    /// In ticket order, without the batches of the frames in flight.
    pub batches: VecDeque<Batch>,
    pub last_ticket: u64,
    /// By writer index.
    pub wakers: Vec<Waker>,
    /// The limit on the frames in flight, once they may have the latest format.
    pub max_pending_count: Option<usize>,
    /// The commit jobs that are queued or running.
    pub job_count: usize,
    /// Whether a job has not yet looked for batches, so that new ones need no other job.
    has_starting_job: bool,
    /// Whether the next job writes a frame even without a batch.
    pub needs_frame: bool,
    pub is_waiting_for_space: bool,
    /// A copy of [`Pipeline::is_tail_unsealed`], whose lock a lane must not take.
    pub is_tail_unsealed: bool,
}

impl Queue {
    fn get_max_job_count(&self) -> usize {
        self.max_pending_count.unwrap_or(1)
    }

    /// Returns whether the caller must call [`spawn_commit_job`].
    pub fn claim_job(&mut self) -> bool {
        let should_start = !self.has_starting_job && self.job_count < self.get_max_job_count();
        self.has_starting_job |= should_start;
        self.job_count += usize::from(should_start);
        should_start
    }

    fn take_batches(&mut self) -> Vec<Batch> {
        // On a full disk one batch may fit where several do not.
        let target_bytes = if self.is_waiting_for_space { 0 } else { TARGET_FRAME_BYTES };
        let (mut batches, mut size_bytes) = (Vec::new(), 0);
        while let Some(batch) =
            self.batches.pop_front_if(|_| batches.is_empty() || size_bytes < target_bytes)
        {
            size_bytes += batch.size_bytes;
            batches.push(batch);
        }
        batches
    }
}

pub(super) fn spawn_commit_job(shared: &Arc<Shared>, executor: &Arc<dyn Executor>) {
    spawn_job_with_write(shared, executor, None);
}

fn spawn_job_with_write(
    shared: &Arc<Shared>,
    executor: &Arc<dyn Executor>,
    write: Option<FrameWrite>,
) {
    let (shared, job_executor) = (shared.clone(), executor.clone());
    let job = move || {
        if let Err(error) = run_commit_job(&shared, &job_executor, write) {
            shared.failure.get_or_init(|| error);
            shared.queue.lock().wakers.iter().for_each(Waker::wake_by_ref);
        }
    };
    executor.spawn(JobClass::Commit, Box::new(job));
}

/// A job that has yielded continues with its `write`.
fn run_commit_job(
    shared: &Arc<Shared>,
    executor: &Arc<dyn Executor>,
    write: Option<FrameWrite>,
) -> Result<(), WalError> {
    if write.is_none() {
        shared.queue.lock().has_starting_job = false;
    }
    if let Some(write) = write
        && !write_frame(shared, write)?
    {
        return Ok(());
    }
    while let Some(write) = begin_write(shared)? {
        if executor.should_yield() {
            spawn_job_with_write(shared, executor, Some(write));
            break;
        }
        if !write_frame(shared, write)? {
            break;
        }
    }
    Ok(())
}

/// Returns the next write, or ends the calling job.
fn begin_write(shared: &Shared) -> Result<Option<FrameWrite>, WalError> {
    let mut pipeline = shared.pipeline.lock();
    if let Some(error) = shared.failure.get() {
        return Err(error.clone());
    }
    if let Some(write) = pipeline.take_failed_write() {
        return Ok(Some(write));
    }
    let mut queue = shared.queue.lock();
    let has_work = std::mem::take(&mut queue.needs_frame) || !queue.batches.is_empty();
    if !has_work || !pipeline.accepts_frame(queue.get_max_job_count()) {
        queue.is_waiting_for_space &= has_work || !pipeline.is_empty();
        queue.job_count -= 1;
        return Ok(None);
    }
    let version =
        if queue.max_pending_count.is_some() { WAL_FORMAT_VERSION } else { SERIAL_FORMAT_VERSION };
    let mut batches = queue.take_batches();
    drop(queue);
    let mut placement = pipeline.place_frame(shared, &mut batches, version)?;
    if matches!(placement, Placement::DiskFull) && shared.index.lock().can_retire_files() {
        placement = pipeline.place_frame(shared, &mut Vec::new(), version)?;
    }
    let mut queue = shared.queue.lock();
    batches.into_iter().rev().for_each(|batch| queue.batches.push_front(batch));
    if let Placement::Placed(write) = placement {
        return Ok(Some(write));
    }
    queue.is_waiting_for_space |= matches!(placement, Placement::DiskFull);
    queue.job_count -= 1;
    Ok(None)
}

/// Returns false, and ends the calling job, if the disk is full.
fn write_frame(shared: &Shared, mut write: FrameWrite) -> Result<bool, WalError> {
    let frame = write.encoder.finish_frame(write.label);
    match write.file.handle.write_all_at(frame, write.offset) {
        Err(error) if is_disk_full(&error) => {
            let mut pipeline = shared.pipeline.lock();
            pipeline.record_full_disk(write);
            let mut queue = shared.queue.lock();
            queue.is_waiting_for_space = true;
            queue.job_count -= 1;
            return Ok(false);
        }
        result => result.map_err(attach_path(&write.file.path))?,
    }
    let mut pipeline = shared.pipeline.lock();
    let batches = pipeline.record_durable_write(shared, write);
    let wakers = acknowledge_batches(shared, &pipeline, &batches);
    drop(pipeline);
    wakers.into_iter().for_each(|(_, waker)| waker.wake());
    Ok(true)
}

/// Publishes the tickets of `batches`, and returns the waker of each writer among them. The caller's
/// lock of `pipeline` keeps the tickets in order.
fn acknowledge_batches(
    shared: &Shared,
    pipeline: &Pipeline,
    batches: &[Batch],
) -> Vec<(usize, Waker)> {
    let mut queue = shared.queue.lock();
    queue.is_tail_unsealed = pipeline.is_tail_unsealed;
    shared.durable_ticket.fetch_add(batches.len() as u64, Ordering::Release);
    let mut wakers: Vec<(usize, Waker)> = Vec::new();
    for Batch { writer_index, .. } in batches {
        if wakers.iter().all(|(index, _)| index != writer_index) {
            wakers.push((*writer_index, queue.wakers[*writer_index].clone()));
        }
    }
    wakers
}
