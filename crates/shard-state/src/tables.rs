//! An application's shared tables in one shard: the set that new inputs read, and the history of the sets.
//!
//! The history is the *table log*: the input log of a row of the workload table that has the empty key, no
//! input of its own and no owner. A record's offset is its set's id. So the store replicates, archives and
//! backs up the history, and no checkpoint grows with it.
//!
//! # Invariant
//!
//! Every input that a retained snapshot precedes has a set whose oldest id is at least `floor`.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, InputOffset, Timestamp, WorkloadIndex,
    codec::encode_stored,
    records::InputRecord,
    table::{InstalledTables, TableBlobs, TableSetId, TableUpdate},
};
use tailfold_storage::GroupStore;

use crate::{state::ShardState, workload::Workload};

/// Further bounds replace the newest one, as during a legal hold.
const MAX_BOUND_COUNT: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub struct ShardTables {
    pub installed: InstalledTables,
    /// [`tailfold_protocol::table::TableSet::find_oldest_id`] of the installed set.
    oldest_id: TableSetId,
    /// The row of the table log.
    pub log_index: WorkloadIndex,
    pub blobs: TableBlobs,
    /// The sets before this id are released.
    pub floor: TableSetId,
    /// Oldest first. The snapshots that were the latest at each time need no set before the id.
    pub bounds: VecDeque<(Timestamp, TableSetId)>,
}

impl ShardTables {
    pub fn get_oldest_id(&self) -> TableSetId {
        self.oldest_id
    }
}

/// Bounds the sets that a replay from a workload's latest snapshot reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReplayBound {
    oldest_id: TableSetId,
    /// The bound for the inputs from this offset on, which applies once a snapshot reaches it.
    next: (InputOffset, TableSetId),
}

impl Workload {
    /// Returns whether this row is an application's table log, and no workload.
    pub fn is_table_log(&self) -> bool {
        self.key.is_empty()
    }

    /// Returns the id from which a replay from the latest snapshot needs sets, if that has any input.
    pub fn find_oldest_table_set(&self) -> Option<TableSetId> {
        let bound = self.snapshots.table_bound.as_ref().map_or(0, |bound| bound.oldest_id);
        (self.snapshots.latest_offset < self.input_tail).then_some(bound)
    }

    /// Precedes each new input.
    #[inline]
    pub(crate) fn bound_next_input(&mut self, tables: &ShardTables) {
        if self.snapshots.latest_offset == self.input_tail {
            **self.snapshots.table_bound.get_or_insert_default() = ReplayBound {
                oldest_id: tables.oldest_id,
                next: (self.input_tail, tables.oldest_id),
            };
        }
    }

    /// Follows each accepted snapshot.
    pub(crate) fn advance_table_bound(&mut self, tables: &ShardTables) {
        let bound = self.snapshots.table_bound.get_or_insert_default();
        if self.snapshots.latest_offset >= bound.next.0 {
            **bound =
                ReplayBound { oldest_id: bound.next.1, next: (self.input_tail, tables.oldest_id) };
        }
    }
}

impl ShardState {
    /// Returns the id of the set that a new input of `app` reads.
    #[inline]
    pub fn find_table_set_id(&self, app: AppId) -> Option<TableSetId> {
        Some(self.tables.get(&app)?.installed.set.id)
    }

    pub(crate) fn install_tables(
        &mut self,
        app: AppId,
        update: TableUpdate,
        store: &mut GroupStore,
    ) {
        let TableUpdate { record, blobs } = update;
        let Some(deployment) = self.deployments.get(app.0 as usize).and_then(|all| all.first())
        else {
            return;
        };
        if record.previous_id != self.find_table_set_id(app).unwrap_or(0) {
            return;
        }
        let tables = self.tables.entry(app).or_insert_with(|| {
            let log_index = self.workloads.push(Workload::new(app, "", deployment, self.time));
            let (installed, oldest_id, blobs, floor, bounds) = Default::default();
            ShardTables { installed, oldest_id, log_index, blobs, floor, bounds }
        });
        let (offset, data) = (InputOffset(record.set.id), &encode_stored(&record));
        let input = InputRecord { offset, timestamp: self.time, data, cause: Default::default() };
        store.append_input(tables.log_index, &input);
        // A checkpoint stores the row of each workload that has new records.
        self.workloads.get_mut(tables.log_index);
        for name in record.set.tables.keys() {
            tables.installed.first_set_ids.entry(name.clone()).or_insert(record.set.id);
        }
        blobs.iter().for_each(|(id, digests)| tables.blobs.replace_current(*id, digests));
        (tables.oldest_id, tables.installed.set) = (record.set.find_oldest_id(), record.set);
    }

    pub(crate) fn bound_tables(&mut self, app: AppId, oldest_id: TableSetId) {
        let Some(ShardTables { bounds, .. }) = self.tables.get_mut(&app) else { return };
        bounds.truncate(MAX_BOUND_COUNT - 1);
        bounds.push_back((self.time, oldest_id));
    }

    pub(crate) fn release_tables(&mut self, app: AppId, floor: TableSetId, store: &mut GroupStore) {
        let Some(tables) = self.tables.get_mut(&app) else { return };
        tables.floor = tables.floor.max(floor);
        tables.bounds.retain(|(_, oldest_id)| *oldest_id > floor);
        tables.blobs.release_before(floor);
        self.share_table_floors(store);
    }

    /// Lets the trims of `store` drop the released records. Call after opening it.
    pub fn share_table_floors(&self, store: &mut GroupStore) {
        for tables in self.tables.values() {
            store.set_input_floor(tables.log_index, InputOffset(tables.floor));
        }
    }
}
