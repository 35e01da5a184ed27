//! The in-memory description of the durable frames: the files, and where each group's entries lie.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tailfold_protocol::{GroupId, LogIndex};

use super::{Record, file::WalFile, spares::SparePool};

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
    pub spares: SparePool,
    /// The newest retained file that is known to be damaged.
    pub damaged_sequence: Option<u64>,
    /// The newest retained file that must be retired for its age.
    pub expired_sequence: Option<u64>,
    /// Whether a full disk prevented the replacement of a consumed spare file.
    pub lacks_spares: bool,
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

    /// Turns the files before `first_retained_sequence` into spares. Returns whether it found any.
    pub fn retire_files(&mut self, first_retained_sequence: u64) -> bool {
        let file_count = self.files.len();
        while let Some(entry) =
            self.files.first_entry().filter(|entry| *entry.key() < first_retained_sequence)
        {
            let is_expired = Some(*entry.key()) <= self.expired_sequence;
            let RetainedFile { mut file, written_bytes } = entry.remove();
            file.dirty_end = file.dirty_end.max(written_bytes);
            file.written_end = file.written_end.max(written_bytes);
            self.spares.add_file(file, if is_expired { 0 } else { written_bytes });
        }
        self.expired_sequence.take_if(|sequence| *sequence < first_retained_sequence);
        self.damaged_sequence.take_if(|sequence| *sequence < first_retained_sequence);
        self.files.len() < file_count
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

    /// Returns the groups with entries before the current file, if a copy of all their entries takes
    /// at most half of one file's free space, and half of the space that it frees.
    pub fn list_groups_to_rewrite(&self) -> Vec<GroupId> {
        let Some((current_sequence, current)) = self.files.last_key_value() else {
            return Vec::new();
        };
        let pinning_groups = self.groups.iter().filter(|(_, group)| {
            group.runs.front().is_some_and(|run| run.file_sequence < *current_sequence)
        });
        let runs = pinning_groups.clone().flat_map(|(_, group)| &group.runs);
        let live_bytes: u64 = runs.map(|run| run.size_bytes).sum();
        let freed_bytes = self.get_retained_bytes() - current.file.size_bytes;
        let spare_bytes = self.spares.list_files().next_back().map_or(0, |file| file.size_bytes);
        let free_bytes = spare_bytes.max(current.file.size_bytes - current.written_bytes);
        let is_useful = 2 * live_bytes <= freed_bytes.min(free_bytes);
        pinning_groups.filter(|_| is_useful).map(|(group, _)| *group).collect()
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
