//! The frames in flight: where the next one goes, and when each may be acknowledged.
//!
//! The header of [`super`] has the rules that make concurrent writes safe.

use std::{collections::VecDeque, sync::atomic::Ordering};

use super::{
    Record, Shared, WalError,
    file::WalFile,
    frame::{FrameEncoder, FrameLabel},
    index::RetainedFile,
};
use crate::fs::BLOCK_SIZE_BYTES;

/// Kept free after each frame, so that a full disk still admits the empty frame that retires files.
const RESERVED_BYTES: u64 = BLOCK_SIZE_BYTES as u64;

pub(super) struct Batch {
    pub records: Vec<Record>,
    pub size_bytes: usize,
    pub writer_index: usize,
}

/// An encoded frame, and the allocated space that only it may write.
pub(super) struct FrameWrite {
    pub file: WalFile,
    pub offset: u64,
    pub label: FrameLabel,
    pub encoder: FrameEncoder,
}

enum WriteState {
    Running,
    /// A copy-on-write file system can refuse even allocated space. The frame may be valid already,
    /// so it is repeated with the same bytes at the same offset.
    LacksSpace(FrameWrite),
    Durable,
}

struct PendingFrame {
    state: WriteState,
    batches: Vec<Batch>,
    first_retained_sequence: u64,
    /// The file that the frame starts.
    new_file: Option<WalFile>,
    end: u64,
}

pub(super) enum Placement {
    Placed(FrameWrite),
    /// The frame needs another or a larger file, or unwritten space, and must wait for those in flight.
    Blocked,
    DiskFull,
}

pub(super) struct Pipeline {
    /// Every frame before this one is durable and acknowledged.
    first_pending_sequence: u64,
    pending_frames: VecDeque<PendingFrame>,
    pub idle_encoders: Vec<FrameEncoder>,
    /// Whether the last acknowledged frame needs a successor. That proves a payload to be complete.
    /// And recovery would look for an expired file if the frame that retired it were damaged.
    pub is_tail_unsealed: bool,
    frame_counter: metrics::Counter,
    byte_counter: metrics::Counter,
}

impl Pipeline {
    pub fn new(next_sequence: u64) -> Self {
        Self {
            first_pending_sequence: next_sequence,
            pending_frames: VecDeque::new(),
            idle_encoders: Vec::new(),
            is_tail_unsealed: false,
            frame_counter: metrics::counter!("tailfold_wal_frames_total"),
            byte_counter: metrics::counter!("tailfold_wal_written_bytes_total"),
        }
    }

    pub fn accepts_frame(&self, max_count: usize) -> bool {
        let starts_file = self.pending_frames.front().is_some_and(|frame| frame.new_file.is_some());
        self.pending_frames.len() < max_count && !starts_file
    }

    /// Returns the oldest write that failed for lack of space.
    pub fn take_failed_write(&mut self) -> Option<FrameWrite> {
        self.pending_frames.iter_mut().find_map(|frame| {
            match std::mem::replace(&mut frame.state, WriteState::Running) {
                WriteState::LacksSpace(write) => return Some(write),
                state => frame.state = state,
            }
            None
        })
    }

    pub fn is_empty(&self) -> bool {
        self.pending_frames.is_empty()
    }

    /// Encodes the next frame and assigns its space. Takes `batches` if that succeeds. Blocks if a
    /// file must grow.
    pub fn place_frame(
        &mut self,
        shared: &Shared,
        batches: &mut Vec<Batch>,
        version: u32,
    ) -> Result<Placement, WalError> {
        let index = shared.index.lock();
        let sequence = self.first_pending_sequence + self.pending_frames.len() as u64;
        let first_retained_sequence = index.find_first_needed_sequence().unwrap_or(sequence);
        let can_retire_files = index.can_retire_files();
        let is_obsolete = index.is_current_file_obsolete();
        let current = index.files.values().next_back().map(|current| {
            let last_end = self.pending_frames.back().map(|frame| frame.end);
            (current.file.clone(), last_end.unwrap_or(current.written_bytes))
        });
        drop(index);
        // During a slow write, each submission would otherwise encode all queued batches in vain.
        if !self.is_empty() && current.as_ref().is_none_or(|(file, end)| *end >= file.written_end) {
            return Ok(Placement::Blocked);
        }
        let mut encoder = self.idle_encoders.pop().unwrap_or_default();
        encoder.encode_records(list_records(batches));
        let reserved_bytes =
            if can_retire_files && batches.is_empty() { 0 } else { RESERVED_BYTES };
        let size_bytes = encoder.get_padded_size_bytes() + reserved_bytes;
        let fits = current.as_ref().is_some_and(|(file, end)| end + size_bytes <= file.size_bytes);
        // Concurrent synchronous writes that change metadata stall for tens of milliseconds on ext4.
        let is_overwrite =
            current.as_ref().is_some_and(|(file, end)| end + size_bytes <= file.written_end);

        let space = if fits && !is_obsolete && (is_overwrite || self.is_empty()) {
            current
        } else if self.is_empty() {
            find_space(shared, current, size_bytes, &mut encoder, batches)?
        } else {
            self.idle_encoders.push(encoder);
            return Ok(Placement::Blocked);
        };
        let Some((file, offset)) = space else {
            self.idle_encoders.push(encoder);
            return Ok(Placement::DiskFull);
        };
        self.pending_frames.push_back(PendingFrame {
            state: WriteState::Running,
            batches: std::mem::take(batches),
            first_retained_sequence,
            new_file: (offset == 0).then(|| file.clone()),
            end: offset + encoder.get_padded_size_bytes(),
        });
        let label = FrameLabel {
            version,
            salt: shared.salt,
            sequence,
            first_pending_sequence: self.first_pending_sequence,
            first_retained_sequence,
        };
        Ok(Placement::Placed(FrameWrite { file, offset, label, encoder }))
    }

    fn get_state(&mut self, sequence: u64) -> &mut WriteState {
        &mut self.pending_frames[(sequence - self.first_pending_sequence) as usize].state
    }

    pub fn record_full_disk(&mut self, write: FrameWrite) {
        let state = self.get_state(write.label.sequence);
        *state = WriteState::LacksSpace(write);
    }

    /// Returns the batches that are now durable together with all earlier ones.
    pub fn record_durable_write(&mut self, shared: &Shared, write: FrameWrite) -> Vec<Batch> {
        *self.get_state(write.label.sequence) = WriteState::Durable;
        self.frame_counter.increment(1);
        self.byte_counter.increment(write.encoder.get_padded_size_bytes());
        self.idle_encoders.push(write.encoder);
        let mut batches = Vec::new();
        while let Some(mut frame) =
            self.pending_frames.pop_front_if(|frame| matches!(frame.state, WriteState::Durable))
        {
            let mut index = shared.index.lock();
            if let Some(file) = frame.new_file {
                let retained = RetainedFile { file, written_bytes: 0 };
                index.files.insert(self.first_pending_sequence, retained);
            }
            let current = index.files.values_mut().next_back().expect("a frame lies in a file");
            current.written_bytes = frame.end;
            list_records(&frame.batches).for_each(|record| index.apply_record(record));
            let has_expired_file = index.expired_sequence.is_some();
            let has_retired_file = index.retire_files(frame.first_retained_sequence);
            if has_retired_file {
                shared.has_pool_work.store(true, Ordering::Relaxed);
            }
            self.is_tail_unsealed =
                !frame.batches.is_empty() || (has_retired_file && has_expired_file);
            self.first_pending_sequence += 1;
            batches.append(&mut frame.batches);
        }
        batches
    }
}

fn list_records(batches: &[Batch]) -> impl Iterator<Item = &Record> {
    batches.iter().flat_map(|batch| &batch.records)
}

/// Returns the file and the offset for a frame that needs `size_bytes` and is not to follow in the
/// `current` file as it is. Leaves the frame's records for that position in `encoder`.
fn find_space(
    shared: &Shared,
    current: Option<(WalFile, u64)>,
    size_bytes: u64,
    encoder: &mut FrameEncoder,
    batches: &[Batch],
) -> Result<Option<(WalFile, u64)>, WalError> {
    let hard_states: Vec<_> = shared.index.lock().list_hard_states().collect();
    let start_file = |spare: Option<WalFile>, encoder: &mut FrameEncoder| {
        let Some(mut file) = spare else { return Ok(None) };
        shared.has_pool_work.store(true, Ordering::Relaxed);
        encoder.encode_records(hard_states.iter().chain(list_records(batches)));
        if file.grow_to(encoder.get_padded_size_bytes() + RESERVED_BYTES)? {
            return Ok::<_, WalError>(Some((file, 0)));
        }
        shared.index.lock().spares.add_file(file, 0);
        encoder.encode_records(list_records(batches));
        Ok(None)
    };
    let spare = shared.index.lock().spares.take_largest_ordinary_file();
    if let Some(space) = start_file(spare, encoder)? {
        return Ok(Some(space));
    }
    // Without a spare the current file grows, which is slower but needs no waiting.
    let has_current_file = current.is_some();
    if let Some((mut file, end)) = current
        && file.grow_to(end + size_bytes)?
    {
        let mut index = shared.index.lock();
        index.files.values_mut().next_back().expect("it is the current file").file = file.clone();
        return Ok(Some((file, end)));
    }
    let mut index = shared.index.lock();
    // An empty frame frees files first.
    let can_retire_files = index.can_retire_files() && !batches.is_empty();
    let spare = if can_retire_files { None } else { index.spares.take_reserve_file() };
    if spare.is_some() && has_current_file {
        shared.is_reserve_short.store(true, Ordering::Relaxed);
    }
    drop(index);
    start_file(spare, encoder)
}
