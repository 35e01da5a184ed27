//! A shard's pending timers, by workload and id, and by application and deadline.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, InputOffset, Timestamp, WorkloadIndex, codec::DecodeError, effect::TimerId,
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

#[derive(Debug, Default)]
pub struct TimerTable {
    rows: RowTable<Timer>,
    rows_by_id: BTreeMap<(WorkloadIndex, TimerId), u32>,
    /// No set is empty.
    deadlines_by_app: BTreeMap<AppId, BTreeSet<(Timestamp, WorkloadIndex, TimerId)>>,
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
        let deadlines = self.deadlines_by_app.get_mut(&app).expect("both indexes have the timer");
        deadlines.remove(&(deadline, workload, id));
        if deadlines.is_empty() {
            self.deadlines_by_app.remove(&app);
        }
    }

    /// Returns the earliest deadline of each application that has timers.
    pub fn list_next_deadlines(&self) -> impl Iterator<Item = (AppId, Timestamp)> {
        self.deadlines_by_app.iter().filter_map(|(app, timers)| Some((*app, timers.first()?.0)))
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

    pub fn count_timers(&self, app: AppId) -> usize {
        self.deadlines_by_app.get(&app).map_or(0, BTreeSet::len)
    }

    pub fn get_application_bytes(&self, app: AppId) -> usize {
        self.count_timers(app) * TIMER_BYTES
    }

    pub fn get_size_bytes(&self) -> usize {
        self.rows_by_id.len() * TIMER_BYTES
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
        self.deadlines_by_app.entry(app).or_default().insert((deadline, workload, id));
    }
}
