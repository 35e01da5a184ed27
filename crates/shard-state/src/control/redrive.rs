//! Appends faulted inputs again, each at most once.

use tailfold_protocol::{
    Error, InputOffset, WorkloadIndex,
    author::Author,
    codec::encode_value,
    effect::{EncodedCause, InputCause, InputMarks},
    origin::{InputOrigin, Redrive},
    records::InputRecord,
    version::FormatVersion,
};
use tailfold_storage::GroupStore;

use crate::{apply::ApplyObserver, state::ShardState};

/// Returns `None` unless `input` stands for the timers that faulted before the input at its offset.
fn count_redriven_timers(input: &InputRecord<'_>) -> Option<u64> {
    match input.cause.decode().ok()?? {
        InputCause::RedriveTimers { faulted_at, fault_count } if faulted_at == input.offset => {
            Some(fault_count)
        }
        _ => None,
    }
}

fn is_timer_restoration(input: &InputRecord<'_>) -> bool {
    matches!(input.cause.decode(), Ok(Some(InputCause::RestoreTimer { .. })))
}

impl ShardState {
    /// Returns the copies of the request's inputs, also those that an earlier request appended.
    pub(crate) fn apply_redrive(
        &mut self,
        redrive: &Redrive,
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> Result<Vec<(InputOffset, InputOrigin)>, Error> {
        let Redrive {
            app,
            key,
            inputs,
            end,
            scans_history,
            dismissed_counts,
            call,
            undismissed_end,
            author,
        } = redrive;
        let (author, mut buffer) = (author.as_ref().map(Author::as_mark), Vec::new());
        let redrive_marks = InputMarks { redriven_by: author, ..InputMarks::default() };
        let index = self.find_workload(*app, key);
        let index = index.ok_or_else(|| Error::NotFound(format!("workload {key:?}")))?;
        let processed = self.workloads[index].position.next_input_offset;
        let inputs = inputs.iter().collect::<Result<Vec<_>, _>>()?;
        if !inputs.is_empty() && inputs.iter().all(is_timer_restoration) {
            return self
                .restore_timers(index, (&inputs, &redrive_marks), store, observer)
                .map(|()| Vec::new());
        }
        let is_ascending = (inputs.iter())
            .map(|input| (input.offset, count_redriven_timers(input).is_none()))
            .chain([(*end, false)])
            .is_sorted_by(|left, right| left < right);
        let dismissed_offsets = dismissed_counts.iter().map(|(offset, _)| offset).chain([end]);
        if *end > processed
            || !is_ascending
            || !dismissed_offsets.is_sorted_by(|left, right| left < right)
        {
            return Err(Error::InvalidRequest(format!(
                "a redrive needs ascending offsets below end={end}, which must be at most the \
                 {processed} processed inputs"
            )));
        }
        let (time, horizon_start) = (self.time, self.get_history_start(*app, key));
        let is_v4 = self.active_version >= FormatVersion::V4;
        let faults = self.workloads[index].get_faults();
        let is_open = |input: &&InputRecord<'_>| {
            if *scans_history {
                let is_removed_timer = count_redriven_timers(input) == Some(0);
                faults.is_open(input.offset)
                    || (is_v4 && is_removed_timer && faults.is_uncounted_open(input.offset))
                    || (is_v4 && self.is_open_v2_message(index, input, *undismissed_end))
            } else {
                input.offset >= faults.get_closed_offset()
            }
        };
        let open_inputs: Vec<_> = inputs.iter().filter(is_open).collect();
        let closed_before = (faults.get_closed_offset(), faults.get_untracked_range());
        let selected_count = (open_inputs.iter())
            .map(|input| count_redriven_timers(input).unwrap_or(1))
            .chain(
                dismissed_counts
                    .iter()
                    .filter(|(offset, _)| *offset >= closed_before.0)
                    .map(|(_, count)| *count),
            )
            .fold(0, u64::saturating_add);
        let mut closed_count = 0;
        for input in &open_inputs {
            let marks = InputMarks { author: input.cause.get_marks().author, ..redrive_marks };
            let offset = self.save_copy(
                (index, input),
                (input.cause.with_marks(&marks, &mut buffer), input.data),
                store,
                observer,
            );
            let control = self.get_workload_and_releases(index).0.control.get_or_insert_default();
            closed_count += match count_redriven_timers(input) {
                Some(fault_count) => control.faults.record_redrive(input.offset, fault_count),
                None => control.faults.record_copy(offset, input.offset, time),
            };
        }
        let faults =
            &mut self.get_workload_and_releases(index).0.control.get_or_insert_default().faults;
        for &(offset, fault_count) in dismissed_counts {
            closed_count += faults.record_redrive(offset, fault_count);
            closed_count += faults.close_faults(offset + 1);
        }
        closed_count += faults.close_faults(*end);
        if *scans_history {
            faults.close_untracked_faults(*end);
        }
        let is_repeated =
            closed_before == (faults.get_closed_offset(), faults.get_untracked_range());
        // Only its run shows that the rejection of a copy is a fault.
        let first_open = faults.list_open().first().map_or(processed, |range| range.start);
        faults.expire_copies(horizon_start, if is_v4 { first_open } else { InputOffset(u64::MAX) });
        let originals = inputs.iter().filter(|input| count_redriven_timers(input).is_none());
        let copies = faults.list_copies(&Vec::from_iter(originals.map(|input| input.offset)));
        let timers = self.workloads[index].timers.as_ref();
        if inputs.is_empty()
            && closed_count > 0
            && timers.is_some_and(|timers| timers.summary.has_faulted_timer)
        {
            let cause = encode_value(&InputCause::DismissTimers { end: *end });
            let marks = InputMarks { author, ..InputMarks::default() };
            self.save_input(
                index,
                (EncodedCause(&cause).with_marks(&marks, &mut buffer), &[]),
                store,
                observer,
            );
        }
        let status = &mut self.get_control_mut(*app).status;
        status.open_fault_count -= closed_count;
        status.redriven_input_count += open_inputs.len() as u64;
        if let Some(call) = call {
            let uncounted_count = if is_repeated { 0 } else { call.uncounted_fault_count };
            // The client selects every fault that it can still read.
            let expired_count = closed_count.saturating_sub(selected_count);
            let input_count = selected_count.saturating_add(uncounted_count);
            self.add_redrive_counts(call.id, index, input_count, expired_count);
        }
        self.index_incidents(index);
        Ok(copies)
    }

    /// Appends each of `inputs` whose fault is open, and closes no fault. A repetition is harmless,
    /// because only the redrive that closes the fault fires the timer.
    fn restore_timers(
        &mut self,
        index: WorkloadIndex,
        (inputs, marks): (&[InputRecord<'_>], &InputMarks<'_>),
        store: &mut GroupStore,
        observer: &mut impl ApplyObserver,
    ) -> Result<(), Error> {
        self.active_version.require(FormatVersion::V4, "redriving a timer of release 0.2")?;
        for input in inputs {
            if self.workloads[index].get_faults().is_uncounted_open(input.offset) {
                self.save_input(
                    index,
                    (input.cause.with_marks(marks, &mut Vec::new()), &[]),
                    store,
                    observer,
                );
            }
        }
        Ok(())
    }

    /// Returns whether `input`, which was rejected, is an open message that the ledger has not counted.
    fn is_open_v2_message(
        &self,
        index: WorkloadIndex,
        input: &InputRecord<'_>,
        undismissed_end: InputOffset,
    ) -> bool {
        let workload = &self.workloads[index];
        let passed = workload.boundaries.iter().rfind(|last| last.input_offset <= input.offset);
        let passed = passed.map_or(workload.initial_deployment, |last| last.deployment);
        let running = workload.find_running_deployment(passed);
        !self.get_releases(workload.app).get_deployment(running).has_v3_rules()
            && matches!(input.cause.decode(), Ok(Some(InputCause::Message { .. })))
            && match input.offset < undismissed_end {
                true => !workload.get_faults().has_copy(input.offset),
                false => workload.get_faults().is_uncounted_open(input.offset),
            }
    }
}
