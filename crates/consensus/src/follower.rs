//! A follower's handling of its leader's messages.
//!
//! A leader can contradict a committed entry only after a fault outside the fault model, such as the
//! restore of a disk together with its mark. The follower then holds the intact history. It stops
//! taking part for good, so that an operator can export its records.

use tailfold_protocol::{
    LogIndex, Term,
    replication::{
        FollowerStatus, LogEntry, LogPosition, Membership, RaftBody, ReplicaId, VoteKind,
    },
};

use crate::{RaftNode, Timeouts};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Conflict {
    /// A deposed leader also contradicts the checkpoint of a later one, so the leader of `term` must
    /// first keep its quorum without this replica.
    Suspected {
        index: LogIndex,
        term: Term,
        has_new_message: bool,
        contact_ticks: u32,
    },
    Confirmed {
        index: LogIndex,
    },
}

/// Whether the group's history includes the log with which a sole voter started. An earlier process
/// can have acknowledged entries of a fork, and only a leader's log tells those from an old image.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum StartupLog {
    Unverified { last_position: LogPosition },
    Replicated,
    Unknown,
}

impl RaftNode {
    /// Returns whether this replica started as a sole voter, with no entry that its group lacks.
    pub fn is_startup_log_replicated(&self) -> bool {
        self.startup_log == StartupLog::Replicated
    }

    fn verify_startup_log(&mut self, leader_position: LogPosition) {
        if let StartupLog::Unverified { last_position } = self.startup_log
            && leader_position.term == last_position.term
            && leader_position.index >= last_position.index
        {
            self.startup_log = StartupLog::Replicated;
        }
    }

    /// Sets what heartbeat responses report. The replica discards appends while `status.is_backlogged`,
    /// and accepts a leadership transfer only while `status.can_lead`.
    pub fn set_follower_status(&mut self, status: FollowerStatus) {
        self.follower_status = status;
    }

    pub(crate) fn handle_leader_message(&mut self, from: ReplicaId, term: Term, body: RaftBody) {
        if term < self.voting.term {
            // The later term deposes the sender.
            let index = LogIndex(0);
            return self.send(from, RaftBody::AppendResponse { index, rejection_hint: None });
        } else if term == self.voting.term && self.is_leader() {
            // Only an operator's override can give a term two leaders. The next term has one.
            return self.become_follower(term + 1, None);
        }
        self.become_follower(term, Some(from));
        self.record_leader_contact();
        match &mut self.conflict {
            Some(Conflict::Suspected { term: suspect, has_new_message, .. })
                if *suspect == term =>
            {
                return *has_new_message = true;
            }
            _ => self.conflict = None,
        }
        match body {
            RaftBody::Append { .. } if self.follower_status.is_backlogged => {}
            RaftBody::Append { previous, entries, commit_index } => {
                self.handle_append(from, previous, entries, commit_index);
            }
            RaftBody::Heartbeat { commit_index, barrier_id } => {
                // Only a log that ends in the leader's term is certain to be a prefix of the leader's.
                let last_position = self.log.get_last_position();
                if last_position.term == term {
                    self.commit_through(commit_index.min(last_position.index));
                }
                let status = self.follower_status;
                self.send(from, RaftBody::HeartbeatResponse { barrier_id, status });
            }
            RaftBody::Compacted { position, term_starts } => {
                self.handle_compaction(from, position, &term_starts)
            }
            RaftBody::TimeoutNow if self.follower_status.can_lead && self.can_campaign() => {
                self.request_votes(VoteKind::Transfer);
            }
            _ => {}
        }
    }

    fn handle_append(
        &mut self,
        leader: ReplicaId,
        previous: LogPosition,
        entries: Vec<LogEntry>,
        commit_index: LogIndex,
    ) {
        self.verify_startup_log(previous);
        let tail = self.log.get_tail();
        if self.log.contradicts_commit(previous) {
            if let StartupLog::Unverified { last_position } = self.startup_log
                && previous.index > last_position.index
            {
                // The leader's next `previous` is `last_position` if its log includes that.
                let (index, rejection_hint) = (previous.index, Some(last_position));
                return self.send(leader, RaftBody::AppendResponse { index, rejection_hint });
            }
            return self.suspect_conflict(previous.index.min(self.get_commit_index()));
        } else if previous.index > self.get_commit_index() && !tail.contains(previous) {
            let hint = tail.get_position(tail.find_possible_match(previous));
            let rejection_hint = Some(hint.expect("the committed position can match"));
            return self
                .send(leader, RaftBody::AppendResponse { index: previous.index, rejection_hint });
        }
        let mut held_count = 0;
        for (entry, count) in entries.iter().zip(1..) {
            let position = LogPosition { term: entry.term, index: previous.index + count };
            let has_other_data = |own: &LogEntry| own.term == entry.term && own != entry;
            if self.log.contradicts_commit(position)
                || tail.get_entry(position.index).is_some_and(has_other_data)
            {
                return self.suspect_conflict(position.index);
            } else if position.index > self.get_commit_index() && !tail.contains(position) {
                break;
            }
            held_count = count;
        }
        let index = previous.index + entries.len() as u64;
        let was_member = self.log.get_latest_membership().has_member(self.voting.replica);
        let override_count = self.get_override_count();
        if previous.index + held_count < index {
            let new_entries = entries.into_iter().skip(held_count as usize);
            self.log.append_entries(previous.index + held_count, new_entries);
        }
        self.commit_through(commit_index.min(index));
        if was_member
            && self.get_override_count() > override_count
            && !self.log.get_latest_membership().has_member(self.voting.replica)
        {
            // The abandoned majority still counts this id, and its leader would replace these entries.
            return self.retire_id();
        }
        self.send(leader, RaftBody::AppendResponse { index, rejection_hint: None });
    }

    fn handle_compaction(
        &mut self,
        leader: ReplicaId,
        position: LogPosition,
        term_starts: &[LogPosition],
    ) {
        let committed = self.log.get_committed_position();
        let find_term = |index| Some(term_starts.iter().rfind(|start| start.index <= index)?.term);
        if let StartupLog::Unverified { last_position } = self.startup_log
            && last_position.index <= position.index
        {
            let is_included = find_term(last_position.index) == Some(last_position.term);
            self.startup_log =
                if is_included { StartupLog::Replicated } else { StartupLog::Unknown };
        }
        let last = self.log.get_last_position();
        if last.index < position.index && find_term(last.index) == Some(last.term) {
            // This log is part of the leader's checkpoint, and can be its only intact copy.
            self.commit_through(last.index);
        }
        if committed.index < position.index
            && find_term(committed.index).is_some_and(|term| term != committed.term)
        {
            self.suspect_conflict(committed.index);
        } else if position.index <= self.get_commit_index()
            || self.get_log().contains(position)
            || self.log.contradicts_commit(position)
        {
            self.handle_append(leader, position, Vec::new(), position.index);
        } else if self.get_required_checkpoint_index().is_none_or(|index| position.index < index) {
            // An earlier index is kept: it converges even if the leader's log keeps moving. A new
            // leader can have an earlier checkpoint and need this replica to commit a later one.
            self.required_checkpoint_index = position.index;
        }
    }

    /// Returns the lowest index of a checkpoint from which this replica can follow its leader, if
    /// the leader no longer holds the entries that it lacks.
    pub fn get_required_checkpoint_index(&self) -> Option<LogIndex> {
        let index = self.required_checkpoint_index;
        (index > self.get_commit_index() && !self.is_leader() && self.conflict.is_none())
            .then_some(index)
    }

    /// Continues from a durable checkpoint that is ahead of the applied index.
    pub fn install_checkpoint(&mut self, position: LogPosition, membership: Membership) {
        self.step_down();
        if !self.log.install_checkpoint(position, membership) {
            self.outbox.discard_stored_entries();
        }
        self.handle_committed_membership();
    }

    /// Call after [`Self::install_checkpoint`]. See [`crate::LogTail::restore_term_starts`].
    pub fn restore_term_starts(&mut self, starts: Vec<LogPosition>) {
        self.log.restore_term_starts(starts);
    }

    fn suspect_conflict(&mut self, index: LogIndex) {
        let term = self.voting.term;
        self.conflict =
            Some(Conflict::Suspected { index, term, has_new_message: false, contact_ticks: 0 });
    }

    pub(crate) fn tick_conflict(&mut self, timeouts: &Timeouts) {
        if let Some(Conflict::Suspected { index, has_new_message, contact_ticks, .. }) =
            &mut self.conflict
        {
            *contact_ticks += u32::from(std::mem::take(has_new_message));
            if *contact_ticks > 2 * timeouts.quorum_ticks {
                let index = *index;
                self.confirm_conflict(index);
            }
        }
    }

    fn confirm_conflict(&mut self, index: LogIndex) {
        self.conflict = Some(Conflict::Confirmed { index });
        // The lost history can have committed any of the entries, so the export includes all.
        self.commit_through(self.log.get_last_position().index);
        self.become_follower(self.voting.term, None);
        self.outbox.request_write();
    }

    /// Stops taking part for good, because the caller knows that the group has left this history.
    pub fn freeze_history(&mut self) {
        if self.get_conflict_index().is_none() {
            self.confirm_conflict(self.get_commit_index());
        }
    }

    /// Returns an index at which the group's history differs from this replica's committed one.
    pub fn get_conflict_index(&self) -> Option<LogIndex> {
        match self.conflict? {
            Conflict::Confirmed { index } => Some(index),
            Conflict::Suspected { .. } => None,
        }
    }
}
