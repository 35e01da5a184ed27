//! A leader's view of one follower, and the flow control of the entries that it sends there.
//!
//! A follower whose log is unknown is *probed* with one append for each heartbeat or rejection.
//! After an acknowledgement, appends are pipelined within a window. A follower that catches up beside
//! live commits receives about twice their rate, so that it does not delay them.

use std::collections::VecDeque;

use tailfold_protocol::{
    LogIndex,
    replication::{FollowerStatus, LogPosition, RaftBody, ReplicaId},
};

use crate::{Timeouts, log::Log};

pub(crate) const MAX_APPEND_BYTES: u64 = 256 << 10;
const MAX_INFLIGHT_APPENDS: usize = 256;
/// A follower that lacks more committed bytes than this is catching up.
const CATCH_UP_LAG_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Progress {
    pub replica: ReplicaId,
    pub matched_index: LogIndex,
    /// The index before the next entry to send. At least `matched_index`.
    sent_index: LogIndex,
    is_probing: bool,
    /// Whether the next append is sent even while probing or without entries.
    is_probe_due: bool,
    /// A follower that resumes answers all the heartbeats of its pause at once. Only the first
    /// response after each heartbeat causes a probe.
    awaits_heartbeat_response: bool,
    /// Whether appends have timed out. They can still be on a slow link, so only a rejection repeats them.
    has_timed_out: bool,
    /// The last index of each unacknowledged append.
    inflight_indexes: VecDeque<LogIndex>,
    /// In this tick, a follower that catches up is sent entries only while it lacks more than this.
    min_lag_bytes: u64,
    pub confirmed_barrier_id: Option<u64>,
    pub status: FollowerStatus,
    pub is_active: bool,
    pub silent_ticks: u32,
    /// The ticks for which the follower has lacked entries and acknowledged none.
    pub stalled_ticks: u32,
}

impl Progress {
    /// The first probe follows `probe_index`.
    pub fn new(replica: ReplicaId, probe_index: LogIndex) -> Self {
        Self {
            replica,
            matched_index: LogIndex(0),
            sent_index: probe_index,
            is_probing: true,
            is_probe_due: true,
            awaits_heartbeat_response: false,
            has_timed_out: false,
            inflight_indexes: VecDeque::new(),
            min_lag_bytes: 0,
            confirmed_barrier_id: None,
            status: FollowerStatus::default(),
            is_active: false,
            silent_ticks: 0,
            stalled_ticks: 0,
        }
    }

    fn probe_after(&mut self, index: LogIndex) {
        (self.is_probing, self.sent_index) = (true, index);
        // Only an id that an operator gave to an old disk loses entries.
        self.matched_index = self.matched_index.min(index);
        self.inflight_indexes.clear();
    }

    /// Presumes that the unacknowledged appends are lost.
    pub fn restart_probing(&mut self) {
        if !self.is_probing {
            self.probe_after(self.matched_index);
        }
    }

    pub fn handle_response(&mut self, log: &Log, response: RaftBody) {
        (self.is_active, self.silent_ticks) = (true, 0);
        let last_index = log.get_last_position().index;
        match response {
            RaftBody::AppendResponse { index, rejection_hint: Some(hint) } => {
                self.handle_rejection(log, index, hint);
            }
            // The later appends are still on a slow link, or the probe that follows them is rejected.
            RaftBody::AppendResponse { index, .. }
                if self.has_timed_out && self.matched_index < index && index < self.sent_index =>
            {
                (self.matched_index, self.stalled_ticks) = (index, 0);
            }
            RaftBody::AppendResponse { index, .. }
                if index <= last_index
                    && (index > self.matched_index
                        || (self.is_probing && index == self.sent_index)) =>
            {
                self.sent_index = if self.is_probing { index } else { self.sent_index.max(index) };
                (self.matched_index, self.is_probing, self.stalled_ticks) = (index, false, 0);
                (self.is_probe_due, self.has_timed_out) = (false, false);
                while self.inflight_indexes.pop_front_if(|last| *last <= index).is_some() {}
            }
            RaftBody::HeartbeatResponse { barrier_id, status } => {
                self.confirmed_barrier_id = self.confirmed_barrier_id.max(barrier_id);
                self.status = status;
                let is_first = std::mem::take(&mut self.awaits_heartbeat_response);
                self.is_probe_due |=
                    is_first && (self.is_probing || self.matched_index < last_index);
            }
            _ => {}
        }
    }

    fn handle_rejection(&mut self, log: &Log, index: LogIndex, hint: LogPosition) {
        let is_current =
            if self.is_probing { index == self.sent_index } else { index >= self.matched_index };
        if is_current && index > LogIndex(0) {
            self.probe_after(log.get_tail().find_possible_match(hint).min(LogIndex(index.0 - 1)));
            self.is_probe_due = true;
        }
    }

    pub fn expect_heartbeat_response(&mut self) {
        self.awaits_heartbeat_response = true;
    }

    /// `tick_bytes` is what the group committed in the last tick. Without commits, the group can be
    /// waiting for this follower.
    pub fn tick(&mut self, log: &Log, tick_bytes: u64, timeouts: &Timeouts) {
        let start_index = if self.has_timed_out { self.matched_index } else { self.sent_index };
        self.min_lag_bytes = match tick_bytes {
            0 => 0,
            _ => log
                .count_committed_bytes_after(start_index)
                .saturating_sub(tick_bytes.max(MAX_APPEND_BYTES)),
        };
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        self.is_active &= self.silent_ticks <= timeouts.activity_ticks;
        if self.matched_index < log.get_last_position().index {
            self.stalled_ticks = self.stalled_ticks.saturating_add(1);
        }
        if self.stalled_ticks > timeouts.retransmission_ticks {
            self.has_timed_out = true;
            self.probe_after(self.sent_index);
        }
    }

    /// Returns the next append that flow control permits, or the notice that replaces it.
    pub fn take_append(&mut self, log: &Log, catch_up_window: usize) -> Option<RaftBody> {
        let tail = log.get_tail();
        let has_entries = self.sent_index < tail.get_last_position().index;
        let is_probe_due = std::mem::take(&mut self.is_probe_due);
        if self.status.is_backlogged || !(is_probe_due || (has_entries && !self.is_probing)) {
            return None;
        }
        let is_behind = log.count_committed_bytes_after(self.matched_index) > CATCH_UP_LAG_BYTES;
        let window = if is_behind { catch_up_window } else { MAX_INFLIGHT_APPENDS };
        let has_room = self.inflight_indexes.len() < window
            && !(is_behind
                && log.count_committed_bytes_after(self.sent_index) < self.min_lag_bytes);
        if !has_room && !is_probe_due {
            return None;
        }
        let Some(previous) = tail.get_position(self.sent_index) else {
            self.probe_after(self.sent_index);
            return Some(RaftBody::Compacted {
                position: tail.get_base(),
                term_starts: tail.get_term_starts().to_vec(),
            });
        };
        let mut entries = match has_room {
            true => tail.read_entries_after(previous.index, MAX_APPEND_BYTES),
            false => Vec::new(),
        };
        // A probe repeats with each heartbeat, so copies of its entries would fill a slow link.
        let is_large =
            || entries.first().is_some_and(|entry| entry.data.len() as u64 > MAX_APPEND_BYTES);
        if self.is_probing && (self.has_timed_out || is_large()) {
            entries.clear();
        }
        if !self.is_probing && !entries.is_empty() {
            self.sent_index = previous.index + entries.len() as u64;
            self.inflight_indexes.push_back(self.sent_index);
        }
        Some(RaftBody::Append { previous, entries, commit_index: log.get_commit_index() })
    }
}
