//! Background work: keeping a reserve of pre-written files, and scrubbing the retained ones.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use tailfold_protocol::{
    MonotonicTime,
    machine::{Executor, JobClass},
};

use super::{
    Shared, WalConfig, WalError, attach_path,
    frame::decode_frames,
    index::{BULK_CHUNK_BYTES, Index, WalFile},
    recovery::get_file_path,
};
use crate::fs::{AlignedBuffer, BLOCK_SIZE_BYTES, FileSystem, WriteMode};

/// From this mean frame size a new file is allocated and not zeroed. Zeros would double the write
/// volume just when the disk is busiest, and save little on such frames; see `journal/wal.md`.
const MIN_FRAME_BYTES_WITHOUT_ZEROS: u64 = 128 << 10;
/// The same for the log's growth in bytes per second, because a disk with a low latency can have
/// small frames and little bandwidth; see `journal/degraded-nodes.md`.
const MIN_GROWTH_RATE_WITHOUT_ZEROS: f64 = 16e6;
const MIN_GROWTH_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// The number of spare files that make up the reserve.
const RESERVE_FILE_COUNT: usize = 2;
/// A spare file that is not reused for this long is replaced by an empty one, so that its inputs do
/// not outlive the audit horizon, and a retained file expires. Far above the time in which a busy node
/// reuses its files.
pub(super) const MAX_RETIRED_FRAME_AGE: Duration = Duration::from_secs(3600);
/// The same for the files that a start finds, whose frames have an unknown age.
const MAX_RECOVERED_FRAME_AGE: Duration = Duration::from_secs(300);
/// A frame can wait for two expiries, a checkpoint and a replacement.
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
    Create {
        size_bytes: u64,
    },
    CreateOverflow,
    /// Creates a spare of `size_bytes`, and only then deletes the one at `path`.
    Replace {
        path: PathBuf,
        size_bytes: u64,
    },
    Delete(WalFile),
}

/// Files grow with the retained data, so that an idle node stays small and a busy one has a
/// reserve that lasts while the next file is written.
fn plan_pool_change(
    config: &WalConfig,
    index: &mut Index,
    now: MonotonicTime,
    erasure_period: Duration,
) -> Option<PoolChange> {
    let size_bytes = (index.get_retained_bytes() / 2)
        .min(config.max_file_size_bytes)
        .max(config.min_file_size_bytes)
        .next_multiple_of(BLOCK_SIZE_BYTES as u64);
    let spare_bytes = index.get_spare_bytes();
    if index.spares.len() < RESERVE_FILE_COUNT || spare_bytes < size_bytes {
        return Some(PoolChange::Create { size_bytes });
    }
    index.is_reserve_short = false;
    let has_excess = index.spares.len() > RESERVE_FILE_COUNT
        && spare_bytes - index.spares[0].size_bytes > config.max_retained_bytes.max(size_bytes);
    if has_excess {
        return Some(PoolChange::Delete(index.spares.remove(0)));
    }
    let mut used_spares = index.spares.iter_mut().filter(|spare| spare.has_retired_frames);
    let replacement = used_spares.find_map(|spare| {
        let latest = now + erasure_period;
        spare.replace_at = Some(spare.replace_at.map_or(latest, |time| time.min(latest)));
        // A replacement that lacks space is attempted again after the same time.
        spare.replace_at.take_if(|replace_at| now >= *replace_at)?;
        Some(PoolChange::Replace { path: spare.path.clone(), size_bytes: spare.size_bytes })
    });
    replacement.or_else(|| plan_overflow_file(config, index))
}

fn plan_overflow_file(config: &WalConfig, index: &Index) -> Option<PoolChange> {
    (index.overflow_file.is_none() && config.overflow_file_size_bytes > 0)
        .then_some(PoolChange::CreateOverflow)
}

/// Runs before the first write, so that a node that starts on a full disk reports it at once. Blocks.
pub(super) fn create_missing_overflow_file(shared: &Shared) -> Result<(), WalError> {
    let Some(change) = plan_overflow_file(&shared.config, &shared.index.lock()) else {
        return Ok(());
    };
    shared.is_overflow_missing.store(true, Ordering::Relaxed);
    let file_number = shared.schedule.lock().allocate_file_number();
    apply_pool_change(shared, change, file_number)?;
    // Without space for any file, the previous process has probably used it.
    shared.index.lock().has_used_overflow_file = shared.is_overflow_missing.load(Ordering::Relaxed);
    Ok(())
}

/// A new file leaves at least its own size to other writers.
fn has_space_for_file(size_bytes: u64, available_bytes: u64) -> bool {
    2 * size_bytes <= available_bytes
}

pub(super) fn start_due_jobs(shared: &Arc<Shared>, executor: &dyn Executor, now: MonotonicTime) {
    let mut schedule = shared.schedule.lock();
    schedule.sample_growth(now, shared.index.lock().get_written_bytes());
    if !schedule.is_adjusting_pool {
        shared.needs_spare.store(false, Ordering::Relaxed);
        let period = schedule.get_erasure_period();
        let change = plan_pool_change(&shared.config, &mut shared.index.lock(), now, period);
        if let Some(change) = change {
            schedule.is_adjusting_pool = true;
            let (shared, file_number) = (shared.clone(), schedule.allocate_file_number());
            let job = move || {
                if let Err(error) = apply_pool_change(&shared, change, file_number) {
                    shared.failure.get_or_init(|| error);
                }
                shared.schedule.lock().is_adjusting_pool = false;
            };
            executor.spawn(JobClass::Background, Box::new(job));
        }
    }
    let expired_sequence = schedule.take_due_expiry(&shared.index.lock(), now);
    if let Some(sequence) = expired_sequence {
        let shared = shared.clone();
        executor.spawn(JobClass::Maintenance, Box::new(move || expire_file(&shared, sequence)));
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

fn apply_pool_change(
    shared: &Shared,
    change: PoolChange,
    file_number: u64,
) -> Result<(), WalError> {
    let (config, file_system) = (&shared.config, &*shared.file_system);
    let is_overflow = matches!(change, PoolChange::CreateOverflow);
    let (sizes_bytes, replaced_path) = match change {
        PoolChange::CreateOverflow => ([config.overflow_file_size_bytes; 2], None),
        PoolChange::Create { size_bytes } => ([size_bytes, config.min_file_size_bytes], None),
        PoolChange::Replace { path, size_bytes } => ([size_bytes; 2], Some(path)),
        PoolChange::Delete(file) => {
            return file_system.remove_file(&file.path).map_err(attach_path(&file.path));
        }
    };
    let available_bytes = file_system
        .get_available_bytes(&config.directory)
        .map_err(attach_path(&config.directory))?;
    let path = get_file_path(&config.directory, file_number);
    let size_bytes =
        sizes_bytes.into_iter().find(|size| has_space_for_file(*size, available_bytes));
    let is_growing_fast = shared.schedule.lock().is_growing_fast;
    let needs_zeros = !is_growing_fast
        && shared.index.lock().get_mean_frame_bytes() < MIN_FRAME_BYTES_WITHOUT_ZEROS;
    let file = match size_bytes
        .map(|size_bytes| create_spare_file(file_system, &path, size_bytes, needs_zeros))
    {
        Some(Err(error))
            if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =>
        {
            // A partial file that cannot be removed becomes a spare at the next recovery.
            let _ = file_system.remove_file(&path);
            None
        }
        result => result.transpose().map_err(attach_path(&path))?,
    };
    let mut index = shared.index.lock();
    // Spares are created first, and need less space than the overflow file.
    let can_grow = match size_bytes {
        Some(_) => file.is_some(),
        None => has_space_for_file(config.min_file_size_bytes, available_bytes),
    };
    // After a use, the next burst would take the reserve, so only another overflow file suffices.
    if (is_overflow && file.is_some()) || (can_grow && !index.has_used_overflow_file) {
        shared.is_overflow_missing.store(false, Ordering::Relaxed);
    }
    if is_overflow {
        index.overflow_file = file;
        return Ok(());
    }
    index.is_reserve_short = file.is_none() && index.spares.len() < RESERVE_FILE_COUNT;
    let Some(file) = file else { return Ok(()) };
    index.add_spare(file);
    shared.needs_spare.store(true, Ordering::Relaxed);
    // The committer can have taken the replaced file meanwhile, and then keeps it.
    let replaced =
        index.spares.extract_if(.., |spare| Some(&spare.path) == replaced_path.as_ref()).next();
    drop(index);
    replaced.map_or(Ok(()), |file| apply_pool_change(shared, PoolChange::Delete(file), file_number))
}

/// Creates a durable file. With `needs_zeros`, its frames zero the space ahead of them.
pub(super) fn create_spare_file(
    file_system: &dyn FileSystem,
    path: &Path,
    size_bytes: u64,
    needs_zeros: bool,
) -> io::Result<WalFile> {
    let size_bytes = size_bytes.next_multiple_of(BLOCK_SIZE_BYTES as u64);
    let file = file_system.create_file(path, WriteMode::Direct)?;
    let is_allocated = file.allocate_space(size_bytes).is_ok();
    if !is_allocated {
        let zeros = AlignedBuffer::new_zeroed(size_bytes.min(BULK_CHUNK_BYTES) as usize);
        for offset in (0..size_bytes).step_by(BULK_CHUNK_BYTES as usize) {
            file.write_all_at(
                &zeros[..(size_bytes - offset).min(BULK_CHUNK_BYTES) as usize],
                offset,
            )?;
        }
    }
    file.sync()?;
    file_system.sync_directory(path.parent().expect("a WAL file lies in the WAL directory"))?;
    let handle = file_system.open_file(path, WriteMode::DirectSynchronous)?;
    Ok(WalFile {
        path: path.into(),
        handle,
        size_bytes,
        zeroed_end: (needs_zeros && is_allocated).then_some(0),
        has_retired_frames: false,
        replace_at: None,
    })
}

/// Schedules the file for retirement, if the disk can replace the spare that this takes. Blocks.
fn expire_file(shared: &Shared, sequence: u64) {
    let config = &shared.config;
    let size_bytes = config.max_file_size_bytes.max(config.min_file_size_bytes);
    let has_space = (shared.file_system.get_available_bytes(&config.directory))
        .is_ok_and(|available_bytes| has_space_for_file(size_bytes, available_bytes));
    // Before the first batch, a frame would hide an ambiguous tail from the next recovery.
    let has_written_batch = shared.durable_ticket.load(Ordering::Acquire) > 0;
    let mut index = shared.index.lock();
    if has_space && has_written_batch && index.files.contains_key(&sequence) {
        index.expired_sequence = index.expired_sequence.max(Some(sequence));
    }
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
