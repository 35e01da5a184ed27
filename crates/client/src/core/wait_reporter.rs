//! Tells the cluster about batches that wait, so that its status shows them.
//!
//! Each report goes to the next shard, because the batch's own may be the one that is unreachable.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{
    AppId, GroupId, MonotonicTime,
    cluster::ClusterMap,
    wait::{BATCH_REPORT_INTERVAL, BatchWait},
};

/// A shorter wait is normal during an election.
pub const MIN_REPORTED_WAIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct WaitReporter {
    /// Each application's longest since the last report.
    waits: BTreeMap<AppId, BatchWait>,
    /// `None` while the client is idle.
    due_at: Option<MonotonicTime>,
    report_count: usize,
}

impl WaitReporter {
    pub(super) fn record_wait(&mut self, wait: BatchWait) {
        let longest = self.waits.get(&wait.app).map_or(MIN_REPORTED_WAIT, |other| other.duration);
        if wait.duration >= longest {
            self.waits.insert(wait.app, wait);
        }
    }

    pub(super) fn is_due(&self, now: MonotonicTime) -> bool {
        self.due_at.is_some_and(|time| time <= now)
    }

    /// Returns the recorded waits and the shard to send them to.
    pub(super) fn take_report(&mut self, map: &ClusterMap) -> (GroupId, Vec<BatchWait>) {
        let waits = std::mem::take(&mut self.waits).into_values();
        (self.due_at, self.report_count) = (None, self.report_count + 1);
        let shard = GroupId((self.report_count % map.shards.len()) as u32);
        (shard, waits.collect())
    }

    /// Returns when the next report is due. `is_busy` is whether any batch can be waiting.
    pub(super) fn schedule_report(
        &mut self,
        now: MonotonicTime,
        is_busy: bool,
    ) -> Option<MonotonicTime> {
        self.due_at = (is_busy || !self.waits.is_empty())
            .then(|| self.due_at.unwrap_or(now + BATCH_REPORT_INTERVAL));
        self.due_at
    }
}
