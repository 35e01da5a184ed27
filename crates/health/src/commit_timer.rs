//! Measures how long a leader's entries take from their proposal until they are applied.

use std::{collections::VecDeque, time::Duration};

use tailfold_protocol::{LogIndex, MonotonicTime};

struct PendingEntry {
    index: LogIndex,
    proposed_at: MonotonicTime,
    /// The end of the lane's wait for agents, which is no sign of congested disks or peers.
    replicated_at: MonotonicTime,
}

/// The only measurement of commit latency. It covers one leadership.
#[derive(Default)]
pub struct CommitTimer {
    pending: VecDeque<PendingEntry>,
    latency: Duration,
}

impl CommitTimer {
    pub fn record_proposal(&mut self, now: MonotonicTime, index: LogIndex) {
        self.pending.push_back(PendingEntry { index, proposed_at: now, replicated_at: now });
    }

    /// Records that the entries since `start` have waited for agents until `now`.
    pub fn record_wait(&mut self, start: MonotonicTime, now: MonotonicTime) {
        let waiting = self.pending.iter_mut().rev().take_while(|entry| entry.proposed_at >= start);
        waiting.for_each(|entry| entry.replicated_at = now);
    }

    /// Returns the time since the proposal of the entry at `index`, if this leader timed it.
    pub fn record_apply(&mut self, now: MonotonicTime, index: LogIndex) -> Option<Duration> {
        let entry = self.pending.pop_front_if(|entry| entry.index == index)?;
        self.latency = now.duration_since(entry.replicated_at);
        Some(now.duration_since(entry.proposed_at))
    }

    /// Returns the latency of the last applied entry, without its wait for agents.
    pub fn get_latency(&self) -> Duration {
        self.latency
    }

    /// Returns [`Self::get_latency`], or the age of the oldest pending entry if that is longer.
    pub fn get_delay(&self, now: MonotonicTime) -> Duration {
        let age = self.pending.front().map(|entry| now.duration_since(entry.replicated_at));
        self.latency.max(age.unwrap_or_default())
    }
}
