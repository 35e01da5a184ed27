//! Requests snapshots of workloads whose replay cost alone would never cause one, so that they
//! do not keep old segments from being trimmed.

use std::time::Duration;

use tailfold_protocol::{MonotonicTime, WorkloadIndex, agent::FeedItem};
use tailfold_shard_state::{ShardState, Workload};

use crate::{link::Urgency, router::Router};

/// Bounds the restores that one tick can cause.
const MAX_REQUESTS_PER_TICK: usize = 32;
const MAX_SCANNED_PER_TICK: usize = 8192;
/// The age at which a snapshot with later deltas is replaced. Its segment is then usually not yet
/// archived, so no stub keeps that snapshot and its deltas for good.
const MAX_CHAIN_AGE: Duration = Duration::from_secs(12 * 3600);

#[derive(Default)]
pub(crate) struct DormancyScanner {
    next_index: usize,
    /// The end of the last scan. The interval is computed from it anew, as the horizon can change.
    scanned_at: MonotonicTime,
}

impl DormancyScanner {
    /// Continues the current scan of all workloads, or starts one if it is due.
    pub fn request_snapshots(
        &mut self,
        now: MonotonicTime,
        state: &ShardState,
        router: &mut Router,
    ) {
        let max_age = Duration::from_millis(router.agent_table.config.max_snapshot_age_ms)
            .min(state.retention.audit_horizon / 4);
        if now < self.scanned_at + max_age / 4 {
            return;
        }
        let cutoff = state.time.saturating_sub(max_age);
        let chain_cutoff =
            state.time.saturating_sub(MAX_CHAIN_AGE.min(state.retention.audit_horizon / 4));
        let (mut request_count, end_index) = (0, self.next_index + MAX_SCANNED_PER_TICK);
        while let Some(workload) = state.workloads.get(WorkloadIndex(self.next_index as u32)) {
            if request_count == MAX_REQUESTS_PER_TICK || self.next_index == end_index {
                return;
            }
            let index = WorkloadIndex(self.next_index as u32);
            self.next_index += 1;
            let snapshots = &workload.snapshots;
            let has_deltas = (snapshots.delta_chain.as_ref())
                .is_some_and(|chain| chain.get_restorable_offset() > snapshots.latest_offset);
            if snapshots.latest_at <= if has_deltas { chain_cutoff } else { cutoff }
                && snapshots.latest_offset < workload.position.next_input_offset
            {
                request_count += 1;
                router.request_snapshot(index, workload);
            }
        }
        (self.next_index, self.scanned_at) = (0, now);
    }
}

impl Router {
    /// Asks the workload's owner for a snapshot, which restores an evicted instance.
    pub(crate) fn request_snapshot(&mut self, index: WorkloadIndex, workload: &Workload) {
        let route = self.routes.get_route(&self.agent_table, index);
        route.reconcile(&mut self.agent_table, index, workload);
        for feed in route.feeds.iter_mut().filter(|feed| feed.role.is_owner) {
            let request = FeedItem::SnapshotRequest(index);
            feed.push_item(&mut self.agent_table, index, &request, Urgency::NextFlush);
        }
    }
}
