//! Background work: creating and erasing spare files, and scrubbing the retained ones.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use tailfold_protocol::{
    MonotonicTime,
    machine::{Executor, JobClass},
};

use super::{
    Shared, WalConfig, WalError, attach_path,
    file::{WalFile, is_disk_full, write_zeros},
    frame::decode_frames,
    index::Index,
    recovery::get_file_path,
};
use crate::fs::BLOCK_SIZE_BYTES;

/// From this growth of the log in bytes per second, a new file is allocated and not pre-written. Zeros
/// would double the write volume just when the disk is busiest; see `journal/wal.md`.
const MIN_GROWTH_RATE_WITHOUT_ZEROS: f64 = 16e6;
const MIN_GROWTH_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// The number of spare files beside the reserve.
const MIN_SPARE_COUNT: usize = 2;
/// A spare file that is not reused for this long is overwritten with zeros, so that its inputs do
/// not outlive the audit horizon, and a retained file expires. Far above the time in which a busy node
/// reuses its files.
pub(super) const MAX_RETIRED_FRAME_AGE: Duration = Duration::from_secs(3600);
/// The same for the files that a start finds, whose frames have an unknown age.
const MAX_RECOVERED_FRAME_AGE: Duration = Duration::from_secs(300);
/// A frame can wait for two expiries, a checkpoint and an erasure.
const ERASURE_PERIODS_PER_HORIZON: u32 = 8;

#[derive(Default)]
pub(super) struct Schedule {
    next_file_number: u64,
    is_adjusting_pool: bool,
    is_scrubbing: bool,
    next_scrub_at: Option<MonotonicTime>,
    last_scrubbed_sequence: u64,
    /// The start of a period, and the file that expires at its end unless it is retired.
    next_expiry: Option<(MonotonicTime, u64)>,
    /// Whether the period that began with the recovery has ended.
    has_expired_recovered_files: bool,
    pub audit_horizon: Option<Duration>,
    /// The time and the retained bytes of the last sample.
    growth_sample: Option<(MonotonicTime, u64)>,
    is_growing_fast: bool,
}

impl Schedule {
    pub fn new(next_file_number: u64) -> Self {
        Self { next_file_number, ..Self::default() }
    }

    fn allocate_file_number(&mut self) -> u64 {
        self.next_file_number += 1;
        self.next_file_number - 1
    }

    /// Returns for how long a file keeps frames that may have been released.
    fn get_erasure_period(&self) -> Duration {
        let max_period = match self.has_expired_recovered_files {
            true => MAX_RETIRED_FRAME_AGE,
            false => MAX_RECOVERED_FRAME_AGE,
        };
        let horizon = self.audit_horizon.unwrap_or(Duration::MAX);
        max_period.min(horizon / ERASURE_PERIODS_PER_HORIZON)
    }

    /// Returns the file that was the current one an erasure period ago, once for each such period.
    fn take_due_expiry(&mut self, index: &Index, now: MonotonicTime) -> Option<u64> {
        // While a group pins an expired file, another expiry would only add a file.
        let current = index.get_current_sequence().filter(|_| index.expired_sequence.is_none())?;
        let period = self.get_erasure_period();
        self.next_expiry.get_or_insert((now, current));
        let (_, sequence) = self.next_expiry.take_if(|(start, _)| now >= *start + period)?;
        self.has_expired_recovered_files = true;
        Some(sequence)
    }

    fn sample_growth(&mut self, now: MonotonicTime, retained_bytes: u64) {
        let (sampled_at, previous_bytes) = *self.growth_sample.get_or_insert((now, retained_bytes));
        let interval = now.duration_since(sampled_at);
        if interval >= MIN_GROWTH_SAMPLE_INTERVAL {
            self.growth_sample = Some((now, retained_bytes));
            // An interval in which files were released says nothing about the rate.
            if let Some(added_bytes) = retained_bytes.checked_sub(previous_bytes) {
                self.is_growing_fast =
                    added_bytes as f64 >= MIN_GROWTH_RATE_WITHOUT_ZEROS * interval.as_secs_f64();
            }
        }
    }
}

enum PoolChange {
    Create { size_bytes: u64 },
    CreateReserve,
    Delete(WalFile),
}

/// Files grow with the retained data, so that an idle node stays small and a busy one has spares
/// that last while the next file is created.
fn plan_pool_change(config: &WalConfig, index: &mut Index) -> Option<PoolChange> {
    let size_bytes = (index.get_retained_bytes() / 2)
        .min(config.max_file_size_bytes)
        .max(config.min_file_size_bytes)
        .next_multiple_of(BLOCK_SIZE_BYTES as u64);
    let sizes_bytes = || index.spares.list_ordinary_sizes();
    let spare_count = sizes_bytes().count();
    if spare_count < MIN_SPARE_COUNT || sizes_bytes().sum::<u64>() < size_bytes {
        return Some(PoolChange::Create { size_bytes });
    }
    let has_excess = spare_count > MIN_SPARE_COUNT
        && sizes_bytes().skip(1).sum::<u64>() > config.max_retained_bytes.max(size_bytes);
    index.lacks_spares = false;
    if has_excess {
        return index.spares.take_smallest_ordinary_file().map(PoolChange::Delete);
    }
    index.spares.is_reserve_short().then_some(PoolChange::CreateReserve)
}

/// Runs before the first write, so that a node that starts on a full disk reports it at once. Blocks.
pub(super) fn create_reserve(shared: &Shared) -> Result<(), WalError> {
    while shared.index.lock().spares.is_reserve_short()
        && apply_pool_change(shared, PoolChange::CreateReserve)?
    {}
    Ok(())
}

pub(super) fn start_due_jobs(shared: &Arc<Shared>, executor: &dyn Executor, now: MonotonicTime) {
    let mut schedule = shared.schedule.lock();
    shared.has_pool_work.store(false, Ordering::Relaxed);
    let mut index = shared.index.lock();
    schedule.sample_growth(now, index.get_written_bytes());
    if !index.spares.is_reserve_short() {
        shared.is_reserve_short.store(false, Ordering::Relaxed);
    }
    let change = match schedule.is_adjusting_pool {
        true => None,
        false => plan_pool_change(&shared.config, &mut index),
    };
    // The first frame of a WAL must find a spare.
    let erasure = match index.files.is_empty() {
        true => None,
        false => index.spares.begin_erasure(now, schedule.get_erasure_period()),
    };
    // Before the first batch, a frame would hide an ambiguous tail from the next recovery.
    if let Some(sequence) = schedule.take_due_expiry(&index, now)
        && shared.durable_ticket.load(Ordering::Acquire) > 0
        && index.files.contains_key(&sequence)
    {
        index.expired_sequence = Some(sequence);
    }
    drop(index);
    if let Some(change) = change {
        schedule.is_adjusting_pool = true;
        spawn_pool_job(shared, executor, move |shared| {
            let result = apply_pool_change(shared, change);
            shared.schedule.lock().is_adjusting_pool = false;
            result
        });
    }
    if let Some((file, range)) = erasure {
        spawn_pool_job(shared, executor, move |shared| erase_chunk(shared, &file, range));
    }
    let next_scrub_at = now + shared.config.scrub_interval;
    if !schedule.is_scrubbing && now >= *schedule.next_scrub_at.get_or_insert(next_scrub_at) {
        (schedule.is_scrubbing, schedule.next_scrub_at) = (true, Some(next_scrub_at));
        let (shared, last_sequence) = (shared.clone(), schedule.last_scrubbed_sequence);
        let job = move || {
            let sequence = scrub_next_file(&shared, last_sequence);
            let mut schedule = shared.schedule.lock();
            (schedule.is_scrubbing, schedule.last_scrubbed_sequence) = (false, sequence);
        };
        executor.spawn(JobClass::Maintenance, Box::new(job));
    }
}

/// `job` returns false if the disk lacked space. Otherwise the next job need not wait for a deadline.
fn spawn_pool_job(
    shared: &Arc<Shared>,
    executor: &dyn Executor,
    job: impl FnOnce(&Shared) -> Result<bool, WalError> + Send + 'static,
) {
    let shared = shared.clone();
    let run_job = move || match job(&shared) {
        Ok(has_succeeded) => drop(shared.has_pool_work.fetch_or(has_succeeded, Ordering::Relaxed)),
        Err(error) => drop(shared.failure.get_or_init(|| error)),
    };
    executor.spawn(JobClass::Background, Box::new(run_job));
}

fn erase_chunk(shared: &Shared, file: &WalFile, range: Range<u64>) -> Result<bool, WalError> {
    let dirty_end = match write_zeros(&*file.handle, range.clone()) {
        Err(error) if is_disk_full(&error) => range.end,
        result => result.map(|()| range.start).map_err(attach_path(&file.path))?,
    };
    shared.index.lock().spares.end_erasure(&file.path, dirty_end);
    Ok(dirty_end < range.end)
}

/// Returns false if the disk has no space for the change.
fn apply_pool_change(shared: &Shared, change: PoolChange) -> Result<bool, WalError> {
    let (config, file_system) = (&shared.config, &*shared.file_system);
    let mut schedule = shared.schedule.lock();
    let path = get_file_path(&config.directory, schedule.allocate_file_number());
    let needs_zeros = matches!(change, PoolChange::Create { .. }) && !schedule.is_growing_fast;
    drop(schedule);
    let sizes_bytes = match &change {
        PoolChange::CreateReserve => [config.reserve_file_size_bytes; 2],
        PoolChange::Create { size_bytes } => [*size_bytes, config.min_file_size_bytes],
        PoolChange::Delete(file) => {
            let result = file_system.remove_file(&file.path);
            return result.map(|()| true).map_err(attach_path(&file.path));
        }
    };
    let available_bytes = file_system
        .get_available_bytes(&config.directory)
        .map_err(attach_path(&config.directory))?;
    // A new file leaves at least its own size to other writers.
    let size_bytes = sizes_bytes.into_iter().find(|size_bytes| 2 * size_bytes <= available_bytes);
    let create_file = |size_bytes| WalFile::create(file_system, &path, size_bytes, needs_zeros);
    let file = match size_bytes.map(create_file) {
        Some(Err(error)) if is_disk_full(&error) => {
            // A partial file that cannot be removed becomes a spare at the next recovery.
            let _ = file_system.remove_file(&path);
            None
        }
        result => result.transpose().map_err(attach_path(&path))?,
    };
    // Free space for one file takes as much as that file would, unless the disk has no free inode.
    let has_space =
        available_bytes >= config.reserve_file_size_bytes && file.is_some() == size_bytes.is_some();
    let (mut index, is_created) = (shared.index.lock(), file.is_some());
    file.into_iter().for_each(|file| index.spares.add_file(file, 0));
    let is_reserve_short = index.spares.is_reserve_short() && !has_space;
    shared.is_reserve_short.store(is_reserve_short, Ordering::Relaxed);
    if matches!(change, PoolChange::Create { .. }) {
        index.lacks_spares =
            !is_created && index.spares.list_ordinary_sizes().count() < MIN_SPARE_COUNT;
    }
    Ok(is_created)
}

/// Verifies the retained file after `last_sequence`, cyclically, and returns its sequence.
fn scrub_next_file(shared: &Shared, last_sequence: u64) -> u64 {
    let index = shared.index.lock();
    let next = index.files.range(last_sequence + 1..).chain(&index.files).next();
    let Some((sequence, retained)) = next.map(|(sequence, file)| (*sequence, file.clone())) else {
        return 0;
    };
    drop(index);
    let valid_bytes = retained
        .file
        .read_prefix(retained.written_bytes)
        .map(|content| decode_frames(&content).map(|frame| frame.size_bytes as u64).sum::<u64>());
    if valid_bytes.ok() != Some(retained.written_bytes) {
        shared.index.lock().mark_damaged(sequence);
    }
    sequence
}
