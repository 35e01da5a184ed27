//! Keeps a workload's imported inputs apart from its live ones.
//!
//! A timer's outputs have the offset of the input that it precedes. So where the two kinds of inputs meet and
//! a timer may be due, the shard saves an input of the earlier kind with [`InputCause::AdvanceTime`].

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    InputOffset, Timestamp, WorkloadIndex,
    codec::encode_value,
    effect::{EncodedCause, InputCause, InputMarks},
    records::InputRecord,
};
use tailfold_storage::GroupStore;

use super::files::LatestRecord;
use crate::{apply::ApplyObserver, state::ShardState, workload::Workload};

/// A workload's inputs form ranges that are alternately imported and live. The first is imported, and a
/// later imported one holds the copies of a redrive.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct WorkloadImport {
    pub(super) latest_record: LatestRecord,
    /// The end of each range but the last.
    range_ends: Vec<InputOffset>,
    /// The shard time of the latest redrive of an imported fault.
    redriven_at: Option<Timestamp>,
}

impl Workload {
    #[inline]
    pub(crate) fn is_imported_input(&self, offset: InputOffset) -> bool {
        let is_imported = |import: &WorkloadImport| {
            import.range_ends.partition_point(|end| *end <= offset).is_multiple_of(2)
        };
        self.import.as_deref().is_some_and(is_imported)
    }

    /// Returns whether a live input must first end a range of imported ones.
    #[inline]
    pub(crate) fn is_in_imported_range(&self) -> bool {
        self.is_imported_input(self.input_tail)
    }

    /// Returns the earliest deadline of a pending timer for which the shard has not appended an input yet.
    pub fn find_next_deadline(&self) -> Option<Timestamp> {
        Some(self.timers.as_ref()?.summary.next?.deadline)
    }

    /// A waiting input can set a timer that the shard does not know yet.
    fn may_have_due_timer(&self, time: Timestamp) -> bool {
        self.has_waiting_inputs() || self.find_next_deadline().is_some_and(|next| next <= time)
    }
}

impl ShardState {
    /// Returns `cause` with the mark of an import. Replaces the content of `buffer`.
    pub(super) fn mark_imported<'a>(
        &self,
        cause: EncodedCause<'_>,
        buffer: &'a mut Vec<u8>,
    ) -> EncodedCause<'a> {
        cause.with_marks(&InputMarks { imported_at: Some(self.time), ..cause.get_marks() }, buffer)
    }

    /// Saves an input at the time of the workload's latest record, while the import is open.
    #[inline]
    pub(super) fn save_historical_input(
        &mut self,
        index: WorkloadIndex,
        input: (EncodedCause<'_>, &[u8]),
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> InputOffset {
        let version = self.active_version;
        let (workload, releases) = self.get_workload_and_releases(index);
        let boundary_count = workload.boundaries.len();
        workload.add_boundaries(releases, version);
        // Every historical timer is due before a deployment's time, and would never run on that deployment.
        workload.boundaries[boundary_count..]
            .iter_mut()
            .for_each(|boundary| boundary.starts_at = None);
        let import = workload.import.as_ref().expect("the workload has a record");
        let timestamp = import.latest_record.original_time;
        self.store_input(index, timestamp, input, store, observer)
    }

    /// Saves an input that is not from a file, in a workload whose last input is imported.
    #[cold]
    pub(crate) fn save_after_imported_input(
        &mut self,
        index: WorkloadIndex,
        (cause, data): (EncodedCause<'_>, &[u8]),
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> InputOffset {
        let Some(due_by) = self.find_imported_due_time(index) else {
            let mut buffer = Vec::new();
            let cause = self.mark_imported(cause, &mut buffer);
            return self.save_historical_input(index, (cause, data), store, observer);
        };
        self.end_range(
            index,
            self.workloads[index].may_have_due_timer(due_by).then_some(due_by),
            store,
            observer,
        );
        self.store_input(index, self.time, (cause, data), store, observer)
    }

    /// Saves the copy of `original`. That of an imported input is imported, and has [`InputMarks::original_time`].
    pub(crate) fn save_copy(
        &mut self,
        (index, original): (WorkloadIndex, &InputRecord<'_>),
        (cause, data): (EncodedCause<'_>, &[u8]),
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> InputOffset {
        if !self.workloads[index].is_imported_input(original.offset) {
            return self.save_input(index, (cause, data), store, observer);
        }
        let cutover_time = self.find_cutover_time(self.workloads[index].app);
        let latest_time = self.get_workload_import(index).latest_record.original_time;
        let history_end = cutover_time.unwrap_or(latest_time);
        self.begin_imported_redrive(index, history_end, store, observer);
        // The input that fires the last imported timers is stamped after the cutover.
        let original_time = original.cause.get_marks().original_time.unwrap_or(original.timestamp);
        let marks = InputMarks {
            imported_at: Some(self.time),
            original_time: Some(original_time.min(history_end)),
            ..cause.get_marks()
        };
        let mut buffer = Vec::new();
        let input = (cause.with_marks(&marks, &mut buffer), data);
        match cutover_time {
            Some(_) => self.store_input(index, self.time, input, store, observer),
            None => self.save_input(index, input, store, observer),
        }
    }

    /// Fires the due timers before a redrive's first copy sets the workload's clock back, and leaves the last range
    /// imported. `history_end` is the cutover time, or that of the latest record while the import is open.
    fn begin_imported_redrive(
        &mut self,
        index: WorkloadIndex,
        history_end: Timestamp,
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) {
        let time = self.time;
        let previous_time = self.get_workload_import(index).redriven_at.replace(time);
        let workload = &self.workloads[index];
        if previous_time == Some(time) && workload.is_in_imported_range() {
            return;
        }
        if self.is_import_open(workload.app) {
            if workload.may_have_due_timer(history_end) {
                let cause = encode_value(&InputCause::AdvanceTime { due_by: history_end });
                self.save_input(index, (EncodedCause(&cause), &[]), store, observer);
            }
            return;
        }
        // The timers that are due after an earlier imported range, and by now, are live.
        let now = self.restore_pause.map_or(time, |pause| pause.restored_time).max(history_end);
        for due_by in self.find_imported_due_time(index).into_iter().chain([now]) {
            let due_by = self.workloads[index].may_have_due_timer(due_by).then_some(due_by);
            self.end_range(index, due_by, store, observer);
        }
    }

    /// If a timer with `deadline` belongs to the workload's last range, and that is imported, ends the range with an
    /// input that fires the timer. Returns whether it did.
    pub(crate) fn fire_imported_timer(
        &mut self,
        index: WorkloadIndex,
        deadline: Timestamp,
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> bool {
        let due_by = self.find_imported_due_time(index).filter(|due_by| deadline <= *due_by);
        if due_by.is_some() {
            self.end_range(index, due_by, store, observer);
        }
        due_by.is_some()
    }

    /// Returns the latest deadline of the timers that belong to the workload's last range. Returns `None` if that is
    /// live, or if the import is open.
    fn find_imported_due_time(&self, index: WorkloadIndex) -> Option<Timestamp> {
        let workload = &self.workloads[index];
        workload.is_in_imported_range().then(|| self.find_cutover_time(workload.app))?
    }

    /// Ends the workload's last range, after an input that fires the timers up to `due_by` if that is present.
    fn end_range(
        &mut self,
        index: WorkloadIndex,
        due_by: Option<Timestamp>,
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) {
        if let Some(due_by) = due_by {
            let (encoded, mut buffer) =
                (encode_value(&InputCause::AdvanceTime { due_by }), Vec::new());
            let cause = match self.workloads[index].is_in_imported_range() {
                true => self.mark_imported(EncodedCause(&encoded), &mut buffer),
                false => EncodedCause(&encoded),
            };
            self.store_input(index, self.time, (cause, &[]), store, observer);
        }
        let end = self.workloads[index].input_tail;
        let WorkloadImport { latest_record, range_ends, .. } = self.get_workload_import(index);
        // The import is finished, so no record is compared with `payload_hashes` again.
        *latest_record = LatestRecord::default();
        // An empty range joins its neighbors.
        if range_ends.pop_if(|last| *last == end).is_none() {
            range_ends.push(end);
        }
    }

    fn get_workload_import(&mut self, index: WorkloadIndex) -> &mut WorkloadImport {
        let workload = self.workloads.get_mut(index).expect("the caller found the workload");
        workload.import.as_mut().expect("the workload has an imported input")
    }
}
