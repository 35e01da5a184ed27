//! Carries the deletion of an application to its workloads, and erases the keys of deleted workloads
//! whose history is trimmed.

use std::time::Duration;

use tailfold_dispatch::Dispatcher;
use tailfold_protocol::{AppId, MonotonicTime, Timestamp, WorkloadIndex};
use tailfold_service::Context;
use tailfold_shard_state::{Command, ShardState};
use tailfold_storage::GroupStore;

use crate::proposals::Proposals;

/// Each deletion restores a workload, so no more are appended while this many inputs wait.
const MAX_BACKLOG_COUNT: u64 = 256;
const WORKLOADS_PER_SLICE: usize = 1024;
/// An erasure rewrites the workload table, so scans are this far apart, or an eighth of a shorter horizon.
const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(crate) struct Deletions {
    /// The version of the last cluster map whose deleted applications are complete in the shard.
    completed_map_version: u64,
    /// The shard time at the last proposal. The next one waits for a later entry.
    proposed_at: Option<Timestamp>,
    /// The next workload of the scan in progress.
    cursor: Option<WorkloadIndex>,
    scanned_at: Option<MonotonicTime>,
}

impl Deletions {
    /// Returns the time of the next call.
    pub fn poll(
        &mut self,
        context: &Context<'_>,
        (state, store): (&ShardState, &GroupStore),
        dispatcher: &Dispatcher,
        proposals: &mut Proposals,
    ) -> Option<MonotonicTime> {
        let is_idle = self.completed_map_version == context.cluster_map.version
            && state.workloads.deleted_indexes.is_empty();
        if is_idle
            || self.proposed_at == Some(state.time)
            || context.consensus.find_full_disk().is_some()
        {
            return None;
        }
        let now = context.now.monotonic;
        let interval = MAX_SCAN_INTERVAL.min(state.retention.audit_horizon / 8);
        if self.scanned_at.is_none_or(|time| time + interval <= now) {
            self.scanned_at = Some(now);
            self.cursor.get_or_insert_default();
        }
        let command = self.continue_application_deletion(context, state, dispatcher);
        if let Some(command) = command.or_else(|| self.scan_slice(state, store)) {
            proposals.push_command(command);
            self.proposed_at = Some(state.time);
            return Some(now);
        }
        self.cursor.map(|_| now).or(self.scanned_at.map(|time| time + interval))
    }

    fn continue_application_deletion(
        &mut self,
        context: &Context<'_>,
        state: &ShardState,
        dispatcher: &Dispatcher,
    ) -> Option<Command> {
        let map = context.cluster_map;
        (self.completed_map_version != map.version).then_some(())?;
        let mut pending = ((0..).map(AppId).zip(map.applications.iter()))
            .filter_map(|(app, application)| Some((app, application.deleted_at?)))
            .filter(|(app, _)| state.has_pending_deletion(*app))
            .peekable();
        if pending.peek().is_none() {
            self.completed_map_version = map.version;
        }
        let (app, deleted_at) = pending.find(|(app, _)| {
            state.find_application_deletion(*app).is_none()
                || dispatcher.get_backlog(*app).input_count < MAX_BACKLOG_COUNT
        })?;
        Some(Command::DeleteApplication { app, deleted_at })
    }

    /// A subscription that lags can read an expired output, with its key, until that is trimmed.
    fn scan_slice(&mut self, state: &ShardState, store: &GroupStore) -> Option<Command> {
        let mut deleted = state.workloads.deleted_indexes.range(self.cursor?..).copied();
        let trimmed_time = store.find_trimmed_time();
        let is_due = |index: &WorkloadIndex| {
            Some(state.workloads[*index].snapshots.latest_at) <= trimmed_time
                && state.can_erase_key(*index)
        };
        let indexes = Vec::from_iter(deleted.by_ref().take(WORKLOADS_PER_SLICE).filter(is_due));
        self.cursor = deleted.next();
        (!indexes.is_empty()).then_some(Command::EraseKeys(indexes))
    }
}
