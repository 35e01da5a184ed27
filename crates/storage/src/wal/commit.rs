//! Group commit: the job that turns the queued batches into durable frames.

use std::{collections::VecDeque, io::ErrorKind, sync::atomic::Ordering, task::Waker};

use super::{
    Record, Shared, WalError, attach_path,
    frame::FrameEncoder,
    index::{RetainedFile, WalFile},
};
use crate::fs::{AlignedBuffer, BLOCK_SIZE_BYTES};

/// A frame takes no further batch once it has this size.
const TARGET_FRAME_BYTES: usize = 4 << 20;

/// Kept free after each frame, so that a full disk still admits the empty frame that retires files.
const RESERVED_BYTES: u64 = BLOCK_SIZE_BYTES as u64;

/// A frame that enters unwritten space is written with this many zeros after it. The next frames
/// overwrite them, which changes no file system metadata and takes half as long.
const ZEROED_AHEAD_BYTES: u64 = 256 << 10;

pub(super) struct Batch {
    pub records: Vec<Record>,
    pub size_bytes: usize,
    pub writer_index: usize,
}

#[derive(Default)]
pub(super) struct Queue {
    /// In ticket order, without the batches of the frame in flight.
    pub batches: VecDeque<Batch>,
    pub last_ticket: u64,
    /// By writer index.
    pub wakers: Vec<Waker>,
    /// Whether a commit job is queued or running.
    pub is_committing: bool,
    pub is_waiting_for_space: bool,
    /// Whether the last frame has a payload, which a successor frame would prove to be complete.
    pub is_tail_unsealed: bool,
}

pub(super) struct Committer {
    next_sequence: u64,
    /// The file that the next frame starts. It stays selected until that frame is durable.
    next_file: Option<WalFile>,
    /// Whether a write of the next frame has failed within its file, as on a full copy-on-write file
    /// system. That frame can be valid, so the next attempt must overwrite it: recovery refuses two
    /// frames with one sequence. Its batches stay queued, so recovering it after a crash is harmless.
    has_failed_frame: bool,
    /// Whether the last frame has retired an expired file. It needs a successor, because recovery
    /// would look for that file if the frame were damaged.
    has_retired_expired_file: bool,
    encoder: FrameEncoder,
    frame_counter: metrics::Counter,
    byte_counter: metrics::Counter,
}

enum FrameOutcome {
    Durable,
    DiskFull,
}

impl Committer {
    pub fn new(next_sequence: u64) -> Self {
        Self {
            next_sequence,
            next_file: None,
            has_failed_frame: false,
            has_retired_expired_file: false,
            encoder: FrameEncoder::default(),
            frame_counter: metrics::counter!("tailfold_wal_frames_total"),
            byte_counter: metrics::counter!("tailfold_wal_written_bytes_total"),
        }
    }

    /// Encodes a frame of `batches` and returns its file and offset.
    fn encode_frame(&mut self, shared: &Shared, batches: &[Batch]) -> (WalFile, u64) {
        let records = || batches.iter().flat_map(|batch| &batch.records);
        if self.next_file.is_none() {
            self.encoder.begin_frame();
            records().for_each(|record| self.encoder.push_record(record));
            let mut index = shared.index.lock();
            let current = index.files.values().next_back().cloned();
            let required_bytes = self.encoder.get_padded_size_bytes() + RESERVED_BYTES;
            let should_roll = index.is_current_file_obsolete()
                || current.as_ref().is_none_or(|current| {
                    current.written_bytes + required_bytes > current.file.size_bytes
                });
            self.next_file = index.spares.pop_if(|_| should_roll && !self.has_failed_frame);
            if self.next_file.is_none() {
                // Without a spare the current file grows, which is slower but needs no waiting.
                let current = current.expect("recovery leaves a retained file or a spare file");
                return (current.file, current.written_bytes);
            }
            shared.needs_spare.store(true, Ordering::Relaxed);
        }
        let hard_states: Vec<_> = shared.index.lock().list_hard_states().collect();
        self.encoder.begin_frame();
        hard_states.iter().for_each(|record| self.encoder.push_record(record));
        records().for_each(|record| self.encoder.push_record(record));
        (self.next_file.clone().expect("the next file was selected"), 0)
    }

    fn write_frame(
        &mut self,
        shared: &Shared,
        batches: &[Batch],
    ) -> Result<FrameOutcome, WalError> {
        let (mut file, offset) = self.encode_frame(shared, batches);
        let (first_needed_sequence, is_retiring) = {
            let index = shared.index.lock();
            (index.find_first_needed_sequence(), index.can_retire_files())
        };
        let first_retained_sequence = first_needed_sequence.unwrap_or(self.next_sequence);
        self.encoder.finish_frame(shared.salt, self.next_sequence, first_retained_sequence);
        let end = offset + self.encoder.buffer.len() as u64;
        let has_zeros = file.zeroed_end.is_some_and(|zeroed_end| end > zeroed_end)
            && end < file.size_bytes - RESERVED_BYTES
            && !self.has_failed_frame;
        if has_zeros {
            let zeroed_end = (end + ZEROED_AHEAD_BYTES).min(file.size_bytes);
            self.encoder.buffer.resize((zeroed_end - offset) as usize);
            file.zeroed_end = Some(zeroed_end);
        }

        // The reserved block is written first, so a frame that fails to extend its file is never valid.
        let may_use_reserve = is_retiring && batches.is_empty();
        let mut result = Ok(());
        let extends_file =
            end + RESERVED_BYTES > file.size_bytes && !(may_use_reserve && end <= file.size_bytes);
        if extends_file {
            result =
                file.handle.write_all_at(&AlignedBuffer::new_zeroed(RESERVED_BYTES as usize), end);
            file.size_bytes = end + RESERVED_BYTES;
        }
        match result.and_then(|()| file.handle.write_all_at(&self.encoder.buffer, offset)) {
            Err(error)
                if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =>
            {
                self.has_failed_frame |= !extends_file;
                return Ok(FrameOutcome::DiskFull);
            }
            result => result.map_err(attach_path(&file.path))?,
        }
        self.has_failed_frame = false;
        self.frame_counter.increment(1);
        self.byte_counter.increment(end - offset);

        let mut index = shared.index.lock();
        let new_sequence = self.next_file.take().map(|_| self.next_sequence);
        let file_sequence =
            new_sequence.or(index.get_current_sequence()).expect("the frame lies in a file");
        index.files.insert(file_sequence, RetainedFile { file, written_bytes: end });
        for record in batches.iter().flat_map(|batch| &batch.records) {
            index.apply_record(record);
        }
        self.has_retired_expired_file = is_retiring && index.expired_sequence.is_some();
        index.retire_files(first_retained_sequence);
        self.next_sequence += 1;
        Ok(FrameOutcome::Durable)
    }

    /// Writes the next frame. On a full disk, first retires files with an empty frame, and then uses
    /// the overflow file.
    fn commit_batches(
        &mut self,
        shared: &Shared,
        batches: &[Batch],
    ) -> Result<FrameOutcome, WalError> {
        let mut outcome = self.write_frame(shared, batches)?;
        if matches!(outcome, FrameOutcome::DiskFull) && shared.index.lock().can_retire_files() {
            self.write_frame(shared, &[])?;
            outcome = self.write_frame(shared, batches)?;
        }
        if matches!(outcome, FrameOutcome::DiskFull) && self.select_overflow_file(shared) {
            outcome = self.write_frame(shared, batches)?;
        }
        Ok(outcome)
    }

    /// Makes the next frame start the overflow file, if one exists and the failed frame cannot be valid.
    fn select_overflow_file(&mut self, shared: &Shared) -> bool {
        let mut index = shared.index.lock();
        let Some(file) = index.overflow_file.take_if(|_| !self.has_failed_frame) else {
            return false;
        };
        index.has_used_overflow_file = true;
        shared.is_overflow_missing.store(true, Ordering::Relaxed);
        if let Some(undersized) = self.next_file.replace(file) {
            index.add_spare(WalFile { has_retired_frames: true, ..undersized });
        }
        true
    }
}

impl Queue {
    fn take_batches(&mut self, batches: &mut Vec<Batch>) {
        // On a full disk one batch may fit where several do not.
        let target_bytes = if self.is_waiting_for_space { 0 } else { TARGET_FRAME_BYTES };
        let mut size_bytes = 0;
        while let Some(batch) =
            self.batches.pop_front_if(|_| batches.is_empty() || size_bytes < target_bytes)
        {
            size_bytes += batch.size_bytes;
            batches.push(batch);
        }
    }
}

/// Writes frames until the queue is empty, and at least one. The caller has set `is_committing`.
pub(super) fn run_commit_job(shared: &Shared) {
    let mut committer = shared.committer.lock();
    let mut batches = Vec::new();
    let mut wakers: Vec<(usize, Waker)> = Vec::new();
    shared.queue.lock().take_batches(&mut batches);
    loop {
        let outcome = committer.commit_batches(shared, &batches);
        let mut queue = shared.queue.lock();
        match outcome {
            Err(error) => {
                // `is_committing` stays set, so nothing is written after a failure.
                shared.failure.get_or_init(|| error);
                return queue.wakers.iter().for_each(Waker::wake_by_ref);
            }
            Ok(FrameOutcome::DiskFull) => {
                queue.is_waiting_for_space = true;
                queue.is_committing = false;
                return batches.into_iter().rev().for_each(|batch| queue.batches.push_front(batch));
            }
            Ok(FrameOutcome::Durable) => {}
        }
        queue.is_tail_unsealed = !batches.is_empty() || committer.has_retired_expired_file;
        queue.is_waiting_for_space &= !queue.batches.is_empty();
        queue.is_committing = !queue.batches.is_empty();
        shared.durable_ticket.fetch_add(batches.len() as u64, Ordering::Release);
        for Batch { writer_index, .. } in &batches {
            if wakers.iter().all(|(index, _)| index != writer_index) {
                wakers.push((*writer_index, queue.wakers[*writer_index].clone()));
            }
        }
        let should_continue = queue.is_committing;
        drop(queue);
        wakers.drain(..).for_each(|(_, waker)| waker.wake());
        batches.clear();
        if !should_continue {
            return;
        }
        shared.queue.lock().take_batches(&mut batches);
    }
}
