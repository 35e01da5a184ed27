//! Finds the table sets that no replay needs any longer, and releases them.
//!
//! A replay starts at a snapshot, which can be older than the audit horizon. So the leader periodically
//! records a *bound*: the oldest set that the workloads' latest snapshots need. Once the store has trimmed
//! the history before that record, no replay starts earlier, and the bound becomes the shard's floor.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tailfold_protocol::{AppId, MonotonicTime, WorkloadIndex, table::TableSetId};
use tailfold_service::Context;
use tailfold_shard_state::{Command, ShardState, ShardTables};
use tailfold_storage::GroupStore;

use crate::proposals::Proposals;

const BOUNDS_PER_HORIZON: u32 = 16;
/// The longest interval at which the leader checks whether a bound or a release is due.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const WORKLOADS_PER_SLICE: usize = 4096;
const SLICE_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct TableRetention {
    next_check_at: MonotonicTime,
    /// The next workload of the pass in progress, and the bounds of the earlier ones.
    pass: Option<(WorkloadIndex, BTreeMap<AppId, TableSetId>)>,
    /// When this leader last started a pass.
    pass_started_at: Option<MonotonicTime>,
}

fn get_latest_bound(tables: &ShardTables) -> TableSetId {
    tables.bounds.back().map_or(tables.floor, |(_, oldest_id)| *oldest_id)
}

impl TableRetention {
    /// Returns the time of the next slice of a pass. The ticks of the lane suffice for the rest.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        (state, store): (&ShardState, &GroupStore),
        proposals: &mut Proposals,
        can_release_blobs: bool,
    ) -> Option<MonotonicTime> {
        let now = context.now.monotonic;
        let interval = state.retention.audit_horizon / BOUNDS_PER_HORIZON;
        if now >= self.next_check_at && self.pass.is_some() {
            self.scan_slice(state, proposals);
            self.next_check_at = now + SLICE_INTERVAL;
        } else if now >= self.next_check_at {
            self.start_due_pass(now, state, interval);
            release_sets(state, store, proposals);
            if can_release_blobs {
                let modules =
                    state.deployments.iter().flatten().map(|deployment| deployment.module_hash);
                let modules = BTreeSet::from_iter(modules);
                context.consensus.retain_blobs(&|digest| {
                    state.tables.values().any(|tables| tables.blobs.has_blob(digest))
                        || modules.contains(digest)
                });
            }
            if self.pass.is_none() {
                self.next_check_at = now + interval.min(MAX_CHECK_INTERVAL);
            }
        }
        self.pass.as_ref().map(|_| self.next_check_at)
    }

    fn start_due_pass(&mut self, now: MonotonicTime, state: &ShardState, interval: Duration) {
        let is_due = |tables: &ShardTables| {
            tables.get_oldest_id() > get_latest_bound(tables)
                && tables
                    .bounds
                    .back()
                    .is_none_or(|(time, _)| state.time.duration_since(*time) >= interval)
        };
        let due = state.tables.iter().filter(|(_, tables)| is_due(tables));
        // The inputs that arrive during the pass have these sets or later ones.
        let bounds = BTreeMap::from_iter(due.map(|(app, tables)| (*app, tables.get_oldest_id())));
        if !bounds.is_empty() && self.pass_started_at.is_none_or(|time| now >= time + interval) {
            (self.pass, self.pass_started_at) = (Some((WorkloadIndex(0), bounds)), Some(now));
        }
    }

    fn scan_slice(&mut self, state: &ShardState, proposals: &mut Proposals) {
        let Some((mut next_index, mut bounds)) = self.pass.take() else { return };
        for (index, workload) in state.workloads.iter_from(next_index).take(WORKLOADS_PER_SLICE) {
            next_index = index + 1;
            if let Some(bound) = bounds.get_mut(&workload.app) {
                *bound = workload.find_oldest_table_set().map_or(*bound, |id| id.min(*bound));
            }
        }
        if (next_index.0 as usize) < state.workloads.len() {
            return self.pass = Some((next_index, bounds));
        }
        for (app, oldest_id) in bounds {
            if state.tables.get(&app).is_some_and(|tables| oldest_id > get_latest_bound(tables)) {
                proposals.push_command(Command::BoundTables { app, oldest_id });
            }
        }
    }
}

fn release_sets(state: &ShardState, store: &GroupStore, proposals: &mut Proposals) {
    for (&app, tables) in state.tables.iter().filter(|(app, _)| !state.has_hold(**app)) {
        let is_expired = |time| time < state.horizon_start && store.is_trimmed_through(time);
        if let Some(&(_, floor)) = tables.bounds.iter().rfind(|(time, _)| is_expired(*time)) {
            proposals.push_command(Command::ReleaseTables { app, floor });
        }
    }
}
