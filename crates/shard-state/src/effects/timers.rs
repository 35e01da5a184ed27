//! The deadlines at which a shard appends an input for a timer, by application.
//!
//! Under the rules of format version 3, only the instance has a workload's timers. Each step that
//! changes them reports the next one, which the shard keeps in [`WorkloadTimers`]. A timer that was
//! set under the rules of version 2 has a row of its own.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, InputOffset, Timestamp, WorkloadIndex, codec::DecodeError, effect::TimerId,
    timer::TimerSummary,
};
use tailfold_storage::GroupStore;

use super::row_table::RowTable;

/// The memory of one timer's row and of its entries in both indexes.
const TIMER_BYTES: usize = 150;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Timer {
    pub app: AppId,
    pub workload: WorkloadIndex,
    pub id: TimerId,
    pub deadline: Timestamp,
    pub set_by: InputOffset,
}

/// What the last step that changed a workload's timers reported.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkloadTimers {
    /// `next` is removed when the shard appends its input.
    pub summary: TimerSummary,
    /// The messages of the timers that have fired since the last processed input.
    pub sent_count: u32,
}

type Deadlines = BTreeSet<(Timestamp, WorkloadIndex, TimerId)>;

#[derive(Debug, Default)]
pub struct TimerTable {
    rows: RowTable<Timer>,
    rows_by_id: BTreeMap<(WorkloadIndex, TimerId), u32>,
    pending_counts: BTreeMap<AppId, u64>,
    /// Has each row and each workload's next timer. No set is empty.
    deadlines_by_app: BTreeMap<AppId, Deadlines>,
    /// The first deadline of each of those sets.
    next_deadlines: BTreeSet<(Timestamp, AppId)>,
    deadline_count: usize,
}

impl TimerTable {
    pub fn find_timer(&self, workload: WorkloadIndex, id: TimerId) -> Option<&Timer> {
        self.rows_by_id.get(&(workload, id)).map(|row| &self.rows[*row])
    }

    pub fn set_timer(&mut self, timer: Timer) {
        self.remove_timer(timer.workload, timer.id);
        let row = self.rows.insert(timer);
        self.index_timer(row, timer);
    }

    pub fn remove_timer(&mut self, workload: WorkloadIndex, id: TimerId) {
        let Some(row) = self.rows_by_id.remove(&(workload, id)) else { return };
        let Timer { app, deadline, .. } = self.rows.remove(row);
        *self.pending_counts.entry(app).or_default() -= 1;
        self.remove_deadline(app, (deadline, workload, id));
    }

    /// Removes the workload's timers that have rows.
    pub(crate) fn remove_workload_timers(&mut self, workload: WorkloadIndex) {
        let ids = (workload, TimerId(0))..=(workload, TimerId(u64::MAX));
        while let Some((&(_, id), _)) = self.rows_by_id.range(ids.clone()).next() {
            self.remove_timer(workload, id);
        }
    }

    /// Indexes a change to the summary of a workload's timers.
    pub(crate) fn replace_summary(
        &mut self,
        (app, workload): (AppId, WorkloadIndex),
        previous: &TimerSummary,
        summary: &TimerSummary,
    ) {
        let count = self.pending_counts.entry(app).or_default();
        *count = *count + u64::from(summary.pending_count) - u64::from(previous.pending_count);
        if let Some(next) = previous.next {
            self.remove_deadline(app, (next.deadline, workload, next.timer_id));
        }
        if let Some(next) = summary.next {
            // The next timer replaces any row with its id.
            self.remove_timer(workload, next.timer_id);
            self.insert_deadline(app, (next.deadline, workload, next.timer_id));
        }
    }

    fn remove_deadline(&mut self, app: AppId, entry: (Timestamp, WorkloadIndex, TimerId)) {
        self.update_deadlines(app, |deadlines| {
            assert!(deadlines.remove(&entry), "the index lacks the timer {entry:?}");
        });
    }

    fn insert_deadline(&mut self, app: AppId, entry: (Timestamp, WorkloadIndex, TimerId)) {
        self.update_deadlines(app, |deadlines| {
            deadlines.insert(entry);
        });
    }

    fn update_deadlines(&mut self, app: AppId, update: impl FnOnce(&mut Deadlines)) {
        let deadlines = self.deadlines_by_app.entry(app).or_default();
        let get_next = |deadlines: &Deadlines| deadlines.first().map(|(time, ..)| (*time, app));
        let (previous, previous_count) = (get_next(deadlines), deadlines.len());
        update(deadlines);
        self.deadline_count = self.deadline_count + deadlines.len() - previous_count;
        let next = get_next(deadlines);
        if next != previous {
            previous.inspect(|entry| assert!(self.next_deadlines.remove(entry)));
            self.next_deadlines.extend(next);
        }
        if next.is_none() {
            self.deadlines_by_app.remove(&app);
        }
    }

    /// Returns the earliest deadline of each application that has timers, earliest first.
    pub fn list_next_deadlines(&self) -> impl Iterator<Item = (AppId, Timestamp)> {
        self.next_deadlines.iter().map(|(deadline, app)| (*app, *deadline))
    }

    /// Returns the timers of `app` that are due at `time`, by deadline, then by workload and id.
    pub fn list_due_timers(
        &self,
        app: AppId,
        time: Timestamp,
    ) -> impl Iterator<Item = (WorkloadIndex, TimerId)> {
        let timers = self.deadlines_by_app.get(&app).into_iter().flatten();
        timers
            .take_while(move |(deadline, ..)| *deadline <= time)
            .map(|&(_, workload, id)| (workload, id))
    }

    pub fn count_timers(&self, app: AppId) -> u64 {
        self.pending_counts.get(&app).copied().unwrap_or(0)
    }

    /// Returns the memory of each application's timers.
    pub fn list_sizes(&self) -> impl Iterator<Item = (AppId, usize)> {
        self.deadlines_by_app.iter().map(|(app, timers)| (*app, timers.len() * TIMER_BYTES))
    }

    /// Returns the sum of [`Self::list_sizes`].
    pub fn get_size_bytes(&self) -> usize {
        self.deadline_count * TIMER_BYTES
    }

    pub(super) fn count_changes(&self) -> usize {
        self.rows.count_changes()
    }

    pub(super) fn store_changes(&mut self, store: &mut GroupStore, first_row: u32) {
        self.rows.store_changes(store, first_row);
    }

    pub(super) fn load_row(&mut self, row: u32, state: &[u8]) -> Result<(), DecodeError> {
        if let Some(&timer) = self.rows.load_row(row, state)? {
            self.index_timer(row, timer);
        }
        Ok(())
    }

    fn index_timer(&mut self, row: u32, Timer { app, workload, id, deadline, .. }: Timer) {
        self.rows_by_id.insert((workload, id), row);
        *self.pending_counts.entry(app).or_default() += 1;
        self.insert_deadline(app, (deadline, workload, id));
    }
}
