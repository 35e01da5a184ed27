//! The applied entries that a replica holds for the backup.

use std::collections::VecDeque;

use tailfold_protocol::{MonotonicTime, Timestamp};

use crate::batch::{BatchHeader, StampedEntry};

/// Consecutive entries, up to the last applied one.
#[derive(Default)]
pub(crate) struct EntryBuffer {
    entries: VecDeque<StampedEntry>,
    /// Of each entry.
    apply_times: VecDeque<MonotonicTime>,
    size_bytes: u64,
}

impl EntryBuffer {
    pub fn push_entry(&mut self, now: MonotonicTime, entry: StampedEntry) {
        // A peer's checkpoint has replaced the entries in between.
        if self.get_last_entry().is_some_and(|last| last.index + 1 != entry.index) {
            *self = Self::default();
        }
        self.size_bytes += entry.get_size_bytes();
        self.entries.push_back(entry);
        self.apply_times.push_back(now);
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Returns when this replica applied the first buffered entry that is not before `time`.
    pub fn find_apply_time(&self, time: Timestamp) -> Option<MonotonicTime> {
        self.apply_times.get(self.entries.partition_point(|entry| entry.time < time)).copied()
    }

    pub fn get_last_entry(&self) -> Option<&StampedEntry> {
        self.entries.back()
    }

    pub fn get_time(&self) -> Timestamp {
        self.get_last_entry().map(|last| last.time).unwrap_or_default()
    }

    /// Drops the first entry while `should_drop` accepts it and the buffer's size. Keeps the last.
    pub fn drop_entries(&mut self, should_drop: impl Fn(&StampedEntry, u64) -> bool) {
        while self.entries.len() > 1
            && let Some(entry) =
                self.entries.pop_front_if(|first| should_drop(first, self.size_bytes))
        {
            self.size_bytes -= entry.get_size_bytes();
            self.apply_times.pop_front();
        }
    }

    /// Returns about `max_bytes` of the entries after `batch`, or `None` if its last one is absent.
    pub fn copy_entries_after(
        &self,
        batch: &BatchHeader,
        max_bytes: u64,
    ) -> Option<Vec<StampedEntry>> {
        let offset = batch.position.index.0.checked_sub(self.entries.front()?.index.0)? as usize;
        batch.ends_with(self.entries.get(offset)?).then_some(())?;
        let mut size_bytes = 0;
        let entries = self.entries.range(offset + 1..).take_while(|entry| {
            let has_space = size_bytes < max_bytes;
            size_bytes += entry.get_size_bytes();
            has_space
        });
        Some(entries.cloned().collect())
    }
}
