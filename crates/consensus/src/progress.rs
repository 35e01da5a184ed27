//! A leader's view of one follower, and the flow control of the entries that it sends there.
//!
//! A follower whose log is unknown is *probed* with one append for each heartbeat or rejection.
//! After an acknowledgement, appends are pipelined within a window.
//!
//! Entries that have committed before they are sent are bulk traffic, unless the quorum needs the
//! follower. They take *credit*, which comes from the node's bulk budget.

use std::collections::VecDeque;

use tailfold_protocol::{
    LogIndex,
    bulk::BULK_CHUNK_BYTES,
    replication::{FollowerStatus, LogPosition, RaftBody, ReplicaId},
};

use crate::{Timeouts, log::Log};

const MAX_APPEND_BYTES: u64 = 256 << 10;
const MAX_INFLIGHT_APPENDS: usize = 256;
/// A follower that lacks more committed bytes than this has the window of a catch-up.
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
    /// Negative after an append that was larger than the credit.
    credit_bytes: i64,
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
            credit_bytes: 0,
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

    /// Returns whether more committed entries than one chunk have yet to be sent.
    fn is_lagging(&self, log: &Log) -> bool {
        self.sent_index < log.get_commit_index()
            && log.count_committed_bytes_after(self.sent_index) > BULK_CHUNK_BYTES
    }

    /// Returns whether the follower receives entries as they are proposed.
    pub fn is_live(&self, log: &Log, max_silent_ticks: u32) -> bool {
        self.silent_ticks <= max_silent_ticks && !self.status.is_backlogged && !self.is_lagging(log)
    }

    pub fn is_catching_up(&self, log: &Log) -> bool {
        self.is_active && !self.status.is_backlogged && !self.is_probing && self.is_lagging(log)
    }

    /// Returns whether only a lack of credit delays the next append.
    pub fn needs_credit(&self, log: &Log, catch_up_window_bytes: u64) -> bool {
        self.is_catching_up(log)
            && self.credit_bytes <= 0
            && self.has_room(log, catch_up_window_bytes)
    }

    pub fn add_credit(&mut self, size_bytes: u64) {
        self.credit_bytes += size_bytes as i64;
    }

    fn has_room(&self, log: &Log, catch_up_window_bytes: u64) -> bool {
        if log.count_committed_bytes_after(self.matched_index) <= CATCH_UP_LAG_BYTES {
            return self.inflight_indexes.len() < MAX_INFLIGHT_APPENDS;
        }
        let [unacknowledged_bytes, unsent_bytes] = [self.matched_index, self.sent_index]
            .map(|index| log.get_tail().count_bytes_after(index));
        self.is_probing || unacknowledged_bytes - unsent_bytes < catch_up_window_bytes
    }

    pub fn tick(&mut self, log: &Log, timeouts: &Timeouts) {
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
    /// Without `has_live_quorum`, the commits wait for a lagging follower, which then needs no credit.
    pub fn take_append(
        &mut self,
        log: &Log,
        catch_up_window_bytes: u64,
        has_live_quorum: bool,
    ) -> Option<RaftBody> {
        let tail = log.get_tail();
        let has_entries = self.sent_index < tail.get_last_position().index;
        let is_probe_due = std::mem::take(&mut self.is_probe_due);
        if self.status.is_backlogged || !(is_probe_due || (has_entries && !self.is_probing)) {
            return None;
        }
        let is_lagging = self.is_lagging(log);
        let is_bulk = is_lagging && has_live_quorum;
        let has_room = self.has_room(log, catch_up_window_bytes)
            && !(is_bulk && (self.is_probing || self.credit_bytes <= 0));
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
        let max_bytes =
            if is_lagging || self.is_probing { BULK_CHUNK_BYTES } else { MAX_APPEND_BYTES };
        let mut entries = match has_room {
            true => tail.read_entries_after(previous.index, max_bytes),
            false => Vec::new(),
        };
        // A probe repeats with each heartbeat, so copies of its entries would fill a slow link.
        let is_large = || entries.first().is_some_and(|entry| entry.data.len() as u64 > max_bytes);
        if self.is_probing && (self.has_timed_out || is_large()) {
            entries.clear();
        }
        if !self.is_probing && !entries.is_empty() {
            self.sent_index = previous.index + entries.len() as u64;
            self.inflight_indexes.push_back(self.sent_index);
            if is_bulk {
                let size_bytes = tail.count_bytes_after(previous.index)
                    - tail.count_bytes_after(self.sent_index);
                self.credit_bytes -= size_bytes as i64;
            }
        }
        Some(RaftBody::Append { previous, entries, commit_index: log.get_commit_index() })
    }
}
