//! Deletes workloads and applications, and erases their keys. journal/deletion.md has the design.
//!
//! Each input of a deleted workload has a mark, at which the fold discards the state. The next snapshot
//! is therefore empty, and ordinary trims remove the history. Only the key needs an erasure of its own.
//!
//! # Invariants
//!
//! - Every input from `Deletion::offset` on has the mark, and no boundary is at one of them.
//! - An erased workload has no unprocessed input, and none after its snapshot. A new input restores its key.

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, InputOffset, Timestamp, WorkloadIndex,
    codec::encode_value,
    deletion::Deletion,
    deployment::MigrationVerdict,
    effect::{EncodedCause, InputCause},
    legal_hold::KeyHash,
};
use tailfold_storage::GroupStore;

use crate::{apply::ApplyObserver, state::ShardState, workload::Workload};

/// One command appends this many deletions, and examines this many workloads for them.
const DELETION_BATCH_COUNT: usize = 256;
const MAX_EXAMINED_COUNT: usize = 4096;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ApplicationDeletion {
    pub deleted_at: Timestamp,
    /// The workloads from this index on can lack the input that frees their state.
    cursor: Option<WorkloadIndex>,
}

impl Workload {
    /// `ShardState::find_deletion` also knows what has not reached the workload yet.
    #[inline]
    pub fn get_deletion(&self) -> Option<Deletion> {
        self.control.as_ref()?.deletion
    }

    /// Returns whether the guest receives no input from `offset` on.
    #[inline]
    pub(crate) fn is_deleted_at(&self, offset: InputOffset) -> bool {
        self.get_deletion().is_some_and(|deletion| deletion.offset <= offset)
    }

    /// Returns whether `key` is only the text of the key's hash.
    pub fn is_erased(&self) -> bool {
        self.control.as_ref().is_some_and(|control| control.is_erased)
    }

    pub fn compute_key_hash(&self) -> KeyHash {
        match self.is_erased() {
            true => self.key.parse().expect("an erased workload has the text of its hash"),
            false => KeyHash::from_key(self.app, &self.key),
        }
    }

    /// Returns whether its latest snapshot follows its deletion and all of its inputs.
    pub(crate) fn has_final_snapshot(&self) -> bool {
        self.get_deletion().is_some() && self.snapshots.latest_offset == self.input_tail
    }

    /// Removes the texts that a guest or a producer has chosen, apart from the key.
    fn erase_texts(&mut self) {
        self.key_bounds.iter_mut().for_each(|bounds| bounds.erase_keys());
        self.control.iter_mut().for_each(|control| control.skips = Vec::new());
        for verdict in self.boundaries.iter_mut().filter_map(|boundary| boundary.verdict.as_mut()) {
            if let MigrationVerdict::Failed { reason } = verdict {
                *reason = String::new();
            }
        }
    }
}

impl ShardState {
    #[inline]
    pub fn find_application_deletion(&self, app: AppId) -> Option<Timestamp> {
        Some(self.find_control(app)?.deletion?.deleted_at)
    }

    /// Returns whether `app` needs a `Command::DeleteApplication`, given that the cluster map has its deletion.
    pub fn has_pending_deletion(&self, app: AppId) -> bool {
        let deletion = self.find_control(app).and_then(|control| control.deletion);
        deletion.is_none_or(|deletion| deletion.cursor.is_some())
    }

    /// Returns the deletion of the workload, or that of its application.
    #[inline]
    pub fn find_deletion(&self, workload: &Workload) -> Option<Deletion> {
        workload.get_deletion().or_else(|| {
            let deleted_at = self.find_application_deletion(workload.app)?;
            Some(Deletion { offset: workload.input_tail, deleted_at })
        })
    }

    /// Precedes each new input. Lets the deletion of its application reach the workload.
    #[inline]
    pub(crate) fn adopt_deletion(&mut self, index: WorkloadIndex) -> bool {
        let Some(deletion) = self.find_deletion(&self.workloads[index]) else { return false };
        self.set_deletion(index, deletion);
        true
    }

    #[cold]
    fn set_deletion(&mut self, index: WorkloadIndex, deletion: Deletion) {
        let workload = self.workloads.get_mut(index).expect("the caller found the workload");
        if workload.control.get_or_insert_default().deletion.replace(deletion).is_none() {
            self.workloads.deleted_indexes.insert(index);
            self.workloads.effect_rows.timers.remove_workload_timers(index);
            self.index_incidents(index);
        }
    }

    fn save_deletion(
        &mut self,
        index: WorkloadIndex,
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) {
        let cause = encode_value(&InputCause::Deletion);
        self.save_input(index, (EncodedCause(&cause), &[]), store, observer);
    }

    /// Has no effect on a workload that is absent, deleted or paused, or that has open faults or an open import.
    pub(crate) fn delete_workload(
        &mut self,
        (app, key): (AppId, &str),
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) {
        if let Some(index) = self.find_workload(app, key)
            && let workload = &self.workloads[index]
            && self.find_deletion(workload).is_none()
            && self.find_pause(index).is_none()
            && !self.is_import_open(app)
            && workload.get_faults().list_open().is_empty()
        {
            self.set_deletion(
                index,
                Deletion { offset: workload.input_tail, deleted_at: self.time },
            );
            self.save_deletion(index, store, observer);
        }
    }

    /// Deletes `app`, and appends the deletion to its next few workloads.
    pub(crate) fn delete_application(
        &mut self,
        app: AppId,
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) {
        if self.is_import_open(app) {
            self.finish_import(app, self.time);
        }
        let first = ApplicationDeletion { deleted_at: self.time, cursor: Some(WorkloadIndex(0)) };
        let deletion = *self.get_control_mut(app).deletion.get_or_insert(first);
        let Some(mut index) = deletion.cursor else { return };
        let (end, mut saved_count) =
            (self.workloads.len().min(index.0 as usize + MAX_EXAMINED_COUNT), 0);
        while (index.0 as usize) < end && saved_count < DELETION_BATCH_COUNT {
            let workload = &self.workloads[index];
            if workload.app == app && workload.get_deletion().is_none() && !workload.is_table_log()
            {
                self.save_deletion(index, store, observer);
                saved_count += 1;
            }
            index = index + 1;
        }
        let cursor = ((index.0 as usize) < self.workloads.len()).then_some(index);
        self.get_control_mut(app).deletion = Some(ApplicationDeletion { cursor, ..deletion });
    }

    /// Returns whether the workload is deleted, and no replay or redrive can need its key any more.
    pub fn can_erase_key(&self, index: WorkloadIndex) -> bool {
        self.workloads.get(index).is_some_and(|workload| {
            workload.has_final_snapshot()
                && !workload.is_erased()
                && workload.snapshots.latest_at < self.get_trim_horizon()
                && workload.get_faults().list_open().is_empty()
                && self.find_hold_start(workload.app, &workload.key).is_none()
        })
    }

    pub(crate) fn erase_keys(&mut self, indexes: &[WorkloadIndex], store: &mut GroupStore) {
        for &index in indexes {
            if self.can_erase_key(index) {
                let workload = &self.workloads[index];
                let (app, key, hash) =
                    (workload.app, workload.key.clone(), workload.compute_key_hash());
                self.get_control_mut(app).excepted_keys.remove(key.as_str());
                self.workloads.replace_key(index, &hash.to_string(), |workload| {
                    workload.erase_texts();
                    workload.control.get_or_insert_default().is_erased = true;
                });
                store.erase_replaced_rows();
            }
        }
    }

    /// Gives an erased workload its `key` again, which the outputs of its next input carry.
    pub(crate) fn restore_key(&mut self, index: WorkloadIndex, key: &str) {
        if self.workloads[index].is_erased() {
            self.workloads.replace_key(index, key, |workload| {
                workload.control.get_or_insert_default().is_erased = false;
            });
        }
    }
}
