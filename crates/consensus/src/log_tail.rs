//! The suffix of a Raft log that is held in memory.
//!
//! It holds every entry after the durable checkpoint and a bounded number before it. A follower
//! that needs older entries fetches a checkpoint, so a leader never reads its WAL while it runs.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use tailfold_protocol::{
    LogIndex, Term,
    replication::{EntryKind, LogEntry, LogPosition},
};

/// The memory that an entry occupies apart from its data.
const ENTRY_OVERHEAD_BYTES: u64 = 96;
const MAX_TERM_START_COUNT: usize = 256;
const PAGE_SIZE_BYTES: usize = 64 << 10;
const MAX_PACKED_ENTRY_BYTES: usize = 10 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LogTail {
    /// The position before the first entry.
    base: LogPosition,
    /// Each entry with the total size of the log through it, from an arbitrary origin.
    entries: VecDeque<(LogEntry, u64)>,
    base_offset: u64,
    /// The first known position of each recent term up to `base`.
    term_starts: Vec<LogPosition>,
    /// The unused remainder of the page that holds the latest small entries.
    page: BytesMut,
}

impl LogTail {
    pub fn new(base: LogPosition) -> Self {
        Self { base, term_starts: vec![base], ..Self::default() }
    }

    pub fn get_base(&self) -> LogPosition {
        self.base
    }

    pub fn get_term_starts(&self) -> &[LogPosition] {
        &self.term_starts
    }

    /// Returns the first known position of each recent term up to `index`, which the log contains.
    pub fn list_term_starts(&self, index: LogIndex) -> Vec<LogPosition> {
        let (mut starts, mut term) = (self.term_starts.clone(), self.base.term);
        while let entry_count = self.entries.partition_point(|(entry, _)| entry.term <= term)
            && let Some(start) = self.get_position(self.base.index + entry_count as u64 + 1)
            && start.index <= index
        {
            starts.push(start);
            term = start.term;
        }
        starts.split_off(starts.len().saturating_sub(MAX_TERM_START_COUNT))
    }

    /// Adopts the result of [`Self::list_term_starts`] for the base, if it reaches further back.
    pub fn restore_term_starts(&mut self, starts: Vec<LogPosition>) {
        if starts.first().is_some_and(|first| first.index < self.term_starts[0].index) {
            let last = starts[starts.len() - 1];
            assert!(
                last.term == self.base.term && last.index <= self.base.index,
                "{last:?} does not start the term of {:?}",
                self.base
            );
            self.term_starts = starts;
        }
    }

    pub fn get_last_position(&self) -> LogPosition {
        let term = self.entries.back().map_or(self.base.term, |(entry, _)| entry.term);
        LogPosition { term, index: self.base.index + self.entries.len() as u64 }
    }

    pub fn get_entry(&self, index: LogIndex) -> Option<&LogEntry> {
        let position = index.0.checked_sub(self.base.index.0 + 1)?;
        self.entries.get(position as usize).map(|(entry, _)| entry)
    }

    pub fn get_term(&self, index: LogIndex) -> Option<Term> {
        if index == self.base.index {
            return Some(self.base.term);
        }
        self.get_entry(index).map(|entry| entry.term)
    }

    pub fn get_position(&self, index: LogIndex) -> Option<LogPosition> {
        Some(LogPosition { term: self.get_term(index)?, index })
    }

    pub fn contains(&self, position: LogPosition) -> bool {
        self.get_term(position.index) == Some(position.term)
    }

    /// Returns the number of held entries up to `index`.
    fn count_entries_through(&self, index: LogIndex) -> usize {
        (index.0.saturating_sub(self.base.index.0) as usize).min(self.entries.len())
    }

    pub fn list_entries_after(&self, index: LogIndex) -> impl Iterator<Item = &LogEntry> {
        self.entries.range(self.count_entries_through(index)..).map(|(entry, _)| entry)
    }

    /// Returns the entries after `index` that fit in `max_bytes`: at least one, if there is any.
    pub fn read_entries_after(&self, index: LogIndex, max_bytes: u64) -> Vec<LogEntry> {
        let start = self.count_entries_through(index);
        let max_offset = self.get_end_offset(start) + max_bytes;
        let entries = self.entries.range(start..).enumerate();
        let fitting =
            entries.take_while(|(count, (_, offset))| *count == 0 || *offset <= max_offset);
        fitting.map(|(_, (entry, _))| entry.clone()).collect()
    }

    /// Returns the last index up to `position.index` at which this log can match a log that contains
    /// `position`. Terms never decrease, so an entry of a later term cannot.
    pub fn find_possible_match(&self, position: LogPosition) -> LogIndex {
        if self.base.term > position.term {
            return position.index.min(LogIndex(self.base.index.0.saturating_sub(1)));
        }
        let entry_count = self.entries.partition_point(|(entry, _)| entry.term <= position.term);
        position.index.min(self.base.index + entry_count as u64)
    }

    fn get_end_offset(&self, entry_count: usize) -> u64 {
        entry_count.checked_sub(1).map_or(self.base_offset, |last| self.entries[last].1)
    }

    /// Returns the size of the held entries after `index`.
    pub fn count_bytes_after(&self, index: LogIndex) -> u64 {
        self.get_end_offset(self.entries.len())
            - self.get_end_offset(self.count_entries_through(index))
    }

    /// Replaces the entries from `first_index` on, which must not leave a gap.
    pub fn replace_suffix(
        &mut self,
        first_index: LogIndex,
        entries: impl Iterator<Item = LogEntry>,
    ) {
        let valid_range = self.base.index + 1..=self.get_last_position().index + 1;
        assert!(valid_range.contains(&first_index), "{first_index} is outside {valid_range:?}");
        self.entries.truncate((first_index.0 - self.base.index.0 - 1) as usize);
        let mut offset = self.get_end_offset(self.entries.len());
        for mut entry in entries {
            if entry.kind == EntryKind::Command {
                entry.data = self.pack_data(entry.data);
            }
            offset += entry.data.len() as u64 + ENTRY_OVERHEAD_BYTES;
            self.entries.push_back((entry, offset));
        }
    }

    /// Copies small `data` into a page. As separate allocations, the entries of all groups would
    /// share the allocator's pages and leave them half empty; see `journal/log-node-memory.md`.
    fn pack_data(&mut self, data: Bytes) -> Bytes {
        if data.len() > MAX_PACKED_ENTRY_BYTES {
            return data;
        }
        if self.page.capacity() < data.len() {
            self.page = BytesMut::with_capacity(PAGE_SIZE_BYTES);
        }
        self.page.extend_from_slice(&data);
        self.page.split().freeze()
    }

    /// Drops the oldest entry while the size of the entries from it through `through_index` exceeds
    /// `get_limit_bytes` of its index.
    pub fn compact(&mut self, through_index: LogIndex, get_limit_bytes: impl Fn(LogIndex) -> u64) {
        let end_offset = self.get_end_offset(self.count_entries_through(through_index));
        while end_offset - self.base_offset > get_limit_bytes(self.base.index + 1) {
            self.drop_first_entry();
        }
    }

    fn drop_first_entry(&mut self) {
        let (entry, end_offset) = self.entries.pop_front().expect("the log holds an entry");
        self.base = LogPosition { term: entry.term, index: self.base.index + 1 };
        self.base_offset = end_offset;
        if self.term_starts.last().is_none_or(|start| start.term != entry.term) {
            if self.term_starts.len() == MAX_TERM_START_COUNT {
                self.term_starts.remove(0);
            }
            self.term_starts.push(self.base);
        }
    }

    /// Makes `position` the base. Keeps the entries after it, and returns true, if the log
    /// contains it. Otherwise drops every entry.
    pub fn move_base(&mut self, position: LogPosition) -> bool {
        if !self.contains(position) {
            *self = Self::new(position);
            return false;
        }
        while self.base != position {
            self.drop_first_entry();
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_position(term: u64, index: u64) -> LogPosition {
        LogPosition { term: Term(term), index: LogIndex(index) }
    }

    /// Returns a log with base (1, 1) and one entry of 100 bytes for each term.
    fn create_log(terms: &[u64]) -> LogTail {
        let mut log = LogTail::new(create_position(1, 1));
        let create_entry = |term: &u64| LogEntry {
            term: Term(*term),
            kind: EntryKind::Command,
            data: vec![0; 100 - ENTRY_OVERHEAD_BYTES as usize].into(),
        };
        log.replace_suffix(LogIndex(2), terms.iter().map(create_entry));
        log
    }

    #[test]
    fn compaction_keeps_unapplied_entries_and_the_limit() {
        let mut log = create_log(&[2; 10]);
        log.compact(LogIndex(8), |_| 250);
        assert_eq!(log.get_base(), create_position(2, 6));
        log.compact(LogIndex(8), |_| 0);
        assert_eq!(log.get_base(), create_position(2, 8));
        assert_eq!(log.count_bytes_after(LogIndex(0)), 300);
    }

    #[test]
    fn returns_the_data_of_packed_and_unpacked_entries() {
        let sizes = [0, 1, MAX_PACKED_ENTRY_BYTES, MAX_PACKED_ENTRY_BYTES + 1, 3000];
        let create_entry = |(byte, size_bytes): (u8, usize)| LogEntry {
            term: Term(2),
            kind: EntryKind::Command,
            data: vec![byte; size_bytes].into(),
        };
        let entries: Vec<_> = (0..100).zip(sizes.into_iter().cycle()).map(create_entry).collect();
        let mut log = create_log(&[2; 3]);
        log.replace_suffix(LogIndex(2), entries.iter().cloned());
        assert!(log.list_entries_after(LogIndex(1)).eq(&entries));
    }

    #[test]
    fn a_log_that_starts_at_a_checkpoint_knows_the_earlier_terms() {
        let mut log = create_log(&[1, 2, 2, 4, 4, 5]);
        log.compact(LogIndex(3), |_| 0);
        let expected = [create_position(1, 1), create_position(2, 3), create_position(4, 5)];
        assert_eq!(log.list_term_starts(LogIndex(4)), expected[..2]);
        let mut restarted = LogTail::new(create_position(4, 6));
        restarted.restore_term_starts(log.list_term_starts(LogIndex(6)));
        restarted.restore_term_starts(Vec::new());
        assert_eq!(restarted.get_term_starts(), expected);
    }

    #[test]
    fn moving_the_base_keeps_only_a_matching_suffix() {
        let mut log = create_log(&[2, 2, 3, 3]);
        assert!(log.move_base(create_position(2, 3)));
        assert_eq!(log.get_last_position(), create_position(3, 5));
        assert!(!log.move_base(create_position(4, 4)));
        assert_eq!(log.get_last_position(), create_position(4, 4));
    }
}
