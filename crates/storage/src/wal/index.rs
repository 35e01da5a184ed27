//! The in-memory description of the durable frames: the files, and where each group's entries lie.

use std::{
    collections::{BTreeMap, VecDeque},
    path::PathBuf,
    sync::Arc,
};

use bytes::Bytes;
use tailfold_protocol::{GroupId, LogIndex, MonotonicTime};

use super::{Record, WalError, attach_path};
use crate::fs::{AlignedBuffer, File};

/// The size of one background read or write. Small enough that a commit never queues behind much
/// of it in the device.
pub(super) const BULK_CHUNK_BYTES: u64 = 256 << 10;

#[derive(Clone)]
pub(super) struct WalFile {
    pub path: PathBuf,
    pub handle: Arc<dyn File>,
    /// A multiple of the block size.
    pub size_bytes: u64,
    /// The end of the written space, while the remainder is only allocated and frames zero it ahead
    /// of themselves.
    pub zeroed_end: Option<u64>,
    /// Whether this spare file holds retired frames.
    pub has_retired_frames: bool,
    /// When maintenance replaces this spare file. Set by its first check after the retirement.
    pub replace_at: Option<MonotonicTime>,
}

impl WalFile {
    pub fn read_prefix(&self, size_bytes: u64) -> Result<AlignedBuffer, WalError> {
        let mut buffer = AlignedBuffer::new_zeroed(size_bytes as usize);
        for (index, chunk) in (0..).zip(buffer.chunks_mut(BULK_CHUNK_BYTES as usize)) {
            let result = self.handle.read_exact_at(chunk, index * BULK_CHUNK_BYTES);
            result.map_err(attach_path(&self.path))?;
        }
        Ok(buffer)
    }
}

#[derive(Clone)]
pub(super) struct RetainedFile {
    pub file: WalFile,
    /// The end of the last durable frame.
    pub written_bytes: u64,
}

/// The live entries of one `Record::Entries`.
struct Run {
    first_index: LogIndex,
    last_index: LogIndex,
    /// The sequence of the file's first frame.
    file_sequence: u64,
    size_bytes: u64,
}

#[derive(Default)]
struct GroupIndex {
    hard_state: Option<Bytes>,
    /// Contiguous in index, and in log order.
    runs: VecDeque<Run>,
    released_index: LogIndex,
}

#[derive(Default)]
pub(super) struct Index {
    groups: BTreeMap<GroupId, GroupIndex>,
    /// By the sequence of the first frame. The last file is being written.
    pub files: BTreeMap<u64, RetainedFile>,
    /// Pre-written and retired files, in increasing size.
    pub spares: Vec<WalFile>,
    /// Used only for a frame that does not fit on the disk otherwise.
    pub overflow_file: Option<WalFile>,
    pub has_used_overflow_file: bool,
    /// The newest retained file that is known to be damaged.
    pub damaged_sequence: Option<u64>,
    /// The newest retained file that must be retired for its age.
    pub expired_sequence: Option<u64>,
    /// Whether a full disk prevented the replacement of a consumed spare file.
    pub is_reserve_short: bool,
}

impl Index {
    /// Applies a durable record of the last file.
    pub fn apply_record(&mut self, record: &Record) {
        match record {
            Record::Entries { group, entries } => {
                let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return };
                let file_sequence = self.get_current_sequence().expect("a frame lies in a file");
                let group = self.groups.entry(*group).or_default();
                while group.runs.pop_back_if(|run| run.first_index >= first.index).is_some() {}
                match group.runs.back_mut() {
                    Some(run) if run.last_index + 1 >= first.index => {
                        run.last_index = LogIndex(first.index.0 - 1)
                    }
                    _ => group.runs.clear(),
                }
                group.runs.push_back(Run {
                    first_index: first.index,
                    last_index: last.index,
                    file_sequence,
                    size_bytes: record.estimate_size_bytes() as u64,
                });
                group.drop_released_runs();
            }
            Record::HardState { group, state } => {
                self.groups.entry(*group).or_default().hard_state = Some(state.clone());
            }
            Record::DiscardEntries { group } => {
                let group = self.groups.entry(*group).or_default();
                *group =
                    GroupIndex { hard_state: group.hard_state.take(), ..GroupIndex::default() };
            }
            Record::RemoveGroup { group } => drop(self.groups.remove(group)),
        }
    }

    pub fn release_entries(&mut self, group: GroupId, through_index: LogIndex) {
        let group = self.groups.entry(group).or_default();
        group.released_index = group.released_index.max(through_index);
        group.drop_released_runs();
    }

    pub fn list_hard_states(&self) -> impl Iterator<Item = Record> {
        self.groups.iter().filter_map(|(group, index)| {
            Some(Record::HardState { group: *group, state: index.hard_state.clone()? })
        })
    }

    pub fn get_current_sequence(&self) -> Option<u64> {
        self.files.keys().next_back().copied()
    }

    /// Returns the oldest file that holds a live entry or the latest hard states.
    pub fn find_first_needed_sequence(&self) -> Option<u64> {
        let first_runs = self.groups.values().filter_map(|group| group.runs.front());
        first_runs.map(|run| run.file_sequence).chain(self.get_current_sequence()).min()
    }

    pub fn can_retire_files(&self) -> bool {
        self.find_first_needed_sequence() > self.files.keys().next().copied()
    }

    /// Turns the files before `first_retained_sequence` into spares.
    pub fn retire_files(&mut self, first_retained_sequence: u64) {
        while let Some(entry) =
            self.files.first_entry().filter(|entry| *entry.key() < first_retained_sequence)
        {
            // An expired file is replaced at once, or an idle WAL would reuse it without erasing it.
            let replace_at =
                (Some(*entry.key()) <= self.expired_sequence).then_some(MonotonicTime(0));
            let file = entry.remove().file;
            self.add_spare(WalFile { has_retired_frames: true, replace_at, ..file });
        }
        self.expired_sequence.take_if(|sequence| *sequence < first_retained_sequence);
        self.damaged_sequence.take_if(|sequence| *sequence < first_retained_sequence);
    }

    pub fn add_spare(&mut self, file: WalFile) {
        let position = self.spares.partition_point(|spare| spare.size_bytes < file.size_bytes);
        self.spares.insert(position, file);
    }

    /// Makes an unused spare of at least `size_bytes` the overflow file, unless no other file exists.
    pub fn select_overflow_file(&mut self, size_bytes: u64) {
        if size_bytes > 0 && self.files.len() + self.spares.len() > 1 {
            let is_suitable =
                |spare: &mut WalFile| spare.size_bytes >= size_bytes && !spare.has_retired_frames;
            self.overflow_file = self.spares.extract_if(.., is_suitable).next();
        }
    }

    /// Schedules the file for retirement, unless it is already retired.
    pub fn mark_damaged(&mut self, file_sequence: u64) {
        let Some(retained) = self.files.get(&file_sequence) else { return };
        if self.damaged_sequence < Some(file_sequence) {
            let path = retained.file.path.display();
            tracing::error!(%path, "a WAL file is damaged; checkpoints will replace its entries");
            metrics::counter!("tailfold_wal_damaged_files_total").increment(1);
            self.damaged_sequence = Some(file_sequence);
        }
    }

    /// Returns the newest file that must be retired whatever the WAL's size.
    fn get_obsolete_sequence(&self) -> Option<u64> {
        self.damaged_sequence.max(self.expired_sequence)
    }

    pub fn is_current_file_obsolete(&self) -> bool {
        self.get_obsolete_sequence().is_some_and(|last| Some(last) == self.get_current_sequence())
    }

    pub fn get_retained_bytes(&self) -> u64 {
        self.files.values().map(|retained| retained.file.size_bytes).sum()
    }

    /// Returns the size of the frames in the retained files.
    pub fn get_written_bytes(&self) -> u64 {
        self.files.values().map(|retained| retained.written_bytes).sum()
    }

    /// Returns the mean frame size in the last full file, or 0 if none is retained.
    pub fn get_mean_frame_bytes(&self) -> u64 {
        let mut files = self.files.iter().rev();
        let pair = files.next().zip(files.next());
        pair.map_or(0, |((end, _), (start, file))| file.written_bytes / (end - start))
    }

    pub fn get_spare_bytes(&self) -> u64 {
        self.spares.iter().map(|spare| spare.size_bytes).sum()
    }

    pub fn list_groups_to_checkpoint(&self, max_retained_bytes: u64) -> Vec<(GroupId, LogIndex)> {
        let Some(oldest_sequence) = self.find_first_needed_sequence() else { return Vec::new() };
        let needed_bytes: u64 =
            self.files.range(oldest_sequence..).map(|(_, file)| file.written_bytes).sum();
        // At a low rate the frames are mostly padding, and checkpoints are small and cheap.
        let is_mostly_padding = || self.estimate_live_bytes() < needed_bytes / 8;
        let is_too_large = needed_bytes > max_retained_bytes
            || (needed_bytes > max_retained_bytes / 8 && is_mostly_padding());
        let is_evictable = Some(oldest_sequence) != self.get_current_sequence();
        let evicted_sequence = (is_too_large && is_evictable).then_some(oldest_sequence);
        let Some(evicted_sequence) = evicted_sequence.max(self.get_obsolete_sequence()) else {
            return Vec::new();
        };
        let find_last_pinned_index = |runs: &VecDeque<Run>| {
            let pinned_count = runs.partition_point(|run| run.file_sequence <= evicted_sequence);
            Some(runs[pinned_count.checked_sub(1)?].last_index)
        };
        let groups = self.groups.iter();
        groups
            .filter_map(|(group, index)| Some((*group, find_last_pinned_index(&index.runs)?)))
            .collect()
    }

    /// Extrapolates from at most 16 evenly spaced runs of each group.
    fn estimate_live_bytes(&self) -> u64 {
        let estimate_group_bytes = |GroupIndex { runs, .. }: &GroupIndex| {
            let stride = runs.len() / 16 + 1;
            runs.iter().step_by(stride).map(|run| run.size_bytes * stride as u64).sum::<u64>()
        };
        self.groups.values().map(estimate_group_bytes).sum()
    }
}

impl GroupIndex {
    fn drop_released_runs(&mut self) {
        while self.runs.pop_front_if(|run| run.last_index <= self.released_index).is_some() {}
    }
}
