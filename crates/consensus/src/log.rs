//! A replica's entries, how far they are written, committed and applied, and their memberships.
//!
//! The *active* memberships are the last committed one and every later one in the log. A quorum is
//! a majority of each, so a change can replace a voter in one step, and a replica that learns late
//! of a commit only requires more than it has to.
//!
//! # Invariants
//!
//! - `tail.base <= applied_index <= commit_index <= tail.last`.
//! - No entry up to `commit_index` is ever replaced.
//! - Only committed entries are applied. A leader applies commands that a quorum has synced without it,
//!   up to `MAX_UNSYNCED_APPLIED_BYTES`. Any other entry must also be durable on this replica.

use tailfold_protocol::{
    LogIndex,
    codec::decode_stored,
    replication::{EntryKind, LogEntry, LogPosition, Membership, ReplicaId},
};

use crate::LogTail;

/// Bounds the entries that wait in memory for a leader's disk.
const MAX_UNSYNCED_APPLIED_BYTES: u64 = 8 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Log {
    tail: LogTail,
    commit_index: LogIndex,
    applied_index: LogIndex,
    /// The last entry that a write holds, durable or not.
    written_index: LogIndex,
    durable_index: LogIndex,
    applied_membership: Membership,
    /// The memberships in the entries after `applied_index`.
    unapplied_memberships: Vec<(LogIndex, Membership)>,
}

impl Log {
    /// `tail` is durable, and `membership` is the one at its base.
    pub fn new(tail: LogTail, membership: Membership, commit_index: LogIndex) -> Self {
        let (base_index, last_index) = (tail.get_base().index, tail.get_last_position().index);
        let mut log = Self {
            tail,
            commit_index: commit_index.clamp(base_index, last_index),
            applied_index: base_index,
            written_index: last_index,
            durable_index: last_index,
            applied_membership: membership,
            unapplied_memberships: Vec::new(),
        };
        log.index_memberships_after(base_index);
        log
    }

    /// Skips an undecodable entry, which stops the group when the caller applies it.
    fn index_memberships_after(&mut self, index: LogIndex) {
        self.unapplied_memberships.retain(|(entry_index, _)| *entry_index <= index);
        for (entry, count) in self.tail.list_entries_after(index).zip(1..) {
            if entry.kind == EntryKind::Membership
                && let Ok(membership) = decode_stored::<Membership>(&entry.data)
                // A checkpoint of version 1 can hold a membership that is ahead of its index.
                && membership.version > self.applied_membership.version
            {
                self.unapplied_memberships.push((index + count, membership));
            }
        }
    }

    pub fn restore_term_starts(&mut self, starts: Vec<LogPosition>) {
        self.tail.restore_term_starts(starts);
    }

    pub fn get_tail(&self) -> &LogTail {
        &self.tail
    }

    pub fn get_last_position(&self) -> LogPosition {
        self.tail.get_last_position()
    }

    pub fn get_commit_index(&self) -> LogIndex {
        self.commit_index
    }

    pub fn get_committed_position(&self) -> LogPosition {
        self.tail.get_position(self.commit_index).expect("commit_index is in the tail")
    }

    pub fn get_applied_index(&self) -> LogIndex {
        self.applied_index
    }

    pub fn get_durable_index(&self) -> LogIndex {
        self.durable_index
    }

    pub fn count_committed_bytes_after(&self, index: LogIndex) -> u64 {
        let uncommitted_bytes = self.tail.count_bytes_after(self.commit_index);
        self.tail.count_bytes_after(index).saturating_sub(uncommitted_bytes)
    }

    pub fn get_applied_membership(&self) -> &Membership {
        &self.applied_membership
    }

    pub fn get_committed_membership(&self) -> &Membership {
        let mut memberships = self.unapplied_memberships.iter();
        let committed = memberships.rfind(|(index, _)| *index <= self.commit_index);
        committed.map_or(&self.applied_membership, |(_, membership)| membership)
    }

    pub fn get_latest_membership(&self) -> &Membership {
        self.unapplied_memberships.last().map_or(&self.applied_membership, |(_, latest)| latest)
    }

    pub fn has_pending_membership(&self) -> bool {
        self.unapplied_memberships.last().is_some_and(|(index, _)| *index > self.commit_index)
    }

    /// Returns the active memberships, the latest first.
    pub fn list_active_memberships(&self) -> impl Iterator<Item = &Membership> + Clone {
        let memberships = self.unapplied_memberships.iter().rev();
        let pending = memberships.take_while(|(index, _)| *index > self.commit_index);
        pending.map(|(_, membership)| membership).chain([self.get_committed_membership()])
    }

    pub fn is_active_voter(&self, replica: ReplicaId) -> bool {
        self.list_active_memberships().any(|membership| membership.voters.contains(&replica))
    }

    /// Returns the latest id of each node that has a voter in an active membership.
    pub fn list_electorate(&self) -> Vec<ReplicaId> {
        let memberships = self.list_active_memberships();
        let mut voters: Vec<_> = memberships.flat_map(|active| &active.voters).copied().collect();
        voters.sort_by_key(|voter| voter.node_index);
        voters.dedup_by_key(|voter| voter.node_index);
        voters
    }

    /// Returns the highest value that a quorum has reached.
    pub fn find_quorum_value<T: Ord + Default>(&self, get_value: impl Fn(ReplicaId) -> T) -> T {
        let memberships = self.list_active_memberships();
        memberships.map(|active| find_majority_value(active, &get_value)).min().unwrap_or_default()
    }

    /// Returns whether no log contains both `position` and this log's committed entries.
    pub fn contradicts_commit(&self, position: LogPosition) -> bool {
        match self.tail.get_term(position.index) {
            _ if position.index > self.commit_index => {
                position.term < self.get_committed_position().term
            }
            Some(term) => term != position.term,
            None => position.term > self.tail.get_base().term,
        }
    }

    /// Replaces the entries after `index`.
    pub fn append_entries(&mut self, index: LogIndex, entries: impl Iterator<Item = LogEntry>) {
        let commit_index = self.commit_index;
        assert!(index >= commit_index, "truncation at {index} with commit_index={commit_index}");
        self.tail.replace_suffix(index + 1, entries);
        self.written_index = self.written_index.min(index);
        self.durable_index = self.durable_index.min(index);
        self.index_memberships_after(index);
    }

    /// Returns whether a membership committed.
    pub fn commit_through(&mut self, index: LogIndex) -> bool {
        let last_index = self.get_last_position().index;
        assert!(index <= last_index, "commit of {index} with last_index={last_index}");
        let previous_version = self.get_committed_membership().version;
        self.commit_index = self.commit_index.max(index);
        self.get_committed_membership().version != previous_version
    }

    pub fn get_next_committed_entry(&self, is_leader: bool) -> Option<(LogIndex, &LogEntry)> {
        let index = Some(self.applied_index + 1).filter(|index| *index <= self.commit_index)?;
        let entry = self.tail.get_entry(index).expect("unapplied entries stay");
        let count_unsynced_bytes =
            || self.tail.count_bytes_after(self.durable_index) - self.tail.count_bytes_after(index);
        let is_ready = index <= self.durable_index
            || (is_leader
                && entry.kind == EntryKind::Command
                && count_unsynced_bytes() <= MAX_UNSYNCED_APPLIED_BYTES);
        is_ready.then_some((index, entry))
    }

    /// Returns the last committed position that this replica's own storage holds.
    pub fn get_durable_committed_position(&self) -> LogPosition {
        let index = self.commit_index.min(self.durable_index);
        self.tail.get_position(index).expect("no entry is compacted before it is durable")
    }

    pub fn advance_applied_index(&mut self, index: LogIndex) {
        let valid_range = self.applied_index..=self.commit_index;
        assert!(valid_range.contains(&index), "applied {index} outside {valid_range:?}");
        self.applied_index = index;
        while self.unapplied_memberships.first().is_some_and(|(first, _)| *first <= index) {
            self.applied_membership = self.unapplied_memberships.remove(0).1;
        }
    }

    /// Returns the entries that no write holds, and the index of the first one.
    pub fn take_unwritten_entries(&mut self) -> (LogIndex, Vec<LogEntry>) {
        let last_index = self.get_last_position().index;
        let written_index = std::mem::replace(&mut self.written_index, last_index);
        (written_index + 1, self.tail.list_entries_after(written_index).cloned().collect())
    }

    /// Ignores a `position` that was replaced after its write.
    pub fn record_durable_position(&mut self, position: LogPosition) {
        if self.tail.contains(position) {
            self.durable_index = self.durable_index.max(position.index);
        }
    }

    pub fn rewrite_entries_after(&mut self, index: LogIndex) {
        self.written_index = self.written_index.min(index.max(self.tail.get_base().index));
    }

    /// See [`LogTail::compact`]. Keeps every entry that is unapplied, unwritten or unsynced.
    pub fn compact(&mut self, through_index: LogIndex, get_limit_bytes: impl Fn(LogIndex) -> u64) {
        let through_index =
            through_index.min(self.applied_index).min(self.written_index).min(self.durable_index);
        self.tail.compact(through_index, get_limit_bytes);
    }

    /// Returns whether the entries after `position` were kept, which requires the log to contain it.
    pub fn install_checkpoint(&mut self, position: LogPosition, membership: Membership) -> bool {
        let (index, applied_index) = (position.index, self.applied_index);
        assert!(index > applied_index, "checkpoint at {index} with applied_index={applied_index}");
        let is_suffix_kept = self.tail.move_base(position);
        let last_index = self.get_last_position().index;
        for cursor in [&mut self.commit_index, &mut self.written_index, &mut self.durable_index] {
            *cursor = (*cursor).clamp(index, last_index);
        }
        (self.applied_index, self.applied_membership) = (index, membership);
        self.unapplied_memberships.clear();
        self.index_memberships_after(index);
        is_suffix_kept
    }
}

/// Returns the highest value that a majority of `membership.voters` has reached.
pub(crate) fn find_majority_value<T: Ord + Default>(
    membership: &Membership,
    get_value: impl Fn(ReplicaId) -> T,
) -> T {
    let list_values = || membership.voters.iter().map(|voter| get_value(*voter));
    let is_reached = |value: &T| {
        list_values().filter(|other| other >= value).count() >= membership.get_majority_count()
    };
    list_values().filter(is_reached).max().unwrap_or_default()
}
