//! One account's outputs in an uninterrupted run of its recorded inputs, with each timer on time.
//!
//! It shares no code with the runtime or the guest.

use std::collections::BTreeMap;

use tailfold_protocol::{
    deployment::{Boundary, Deployment},
    effect::InputCause,
    records::{InputRecord, OutputBody, OutputRecord},
};
use tailfold_transfer_guest::{CHECKED_TIMER_COUNT, FAILING_TIMER_ID, REPEATING_TIMER_ID};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ExpectedOutput {
    input_offset: u64,
    /// Present for a timer that fires in the order of times.
    timer_id: Option<u64>,
    /// The kind, the value, the time and the module's version. `None` for a rejection.
    fields: Option<[i64; 4]>,
}

fn decode_fields<const COUNT: usize>(bytes: &[u8]) -> [i64; COUNT] {
    let words = bytes.as_chunks().0;
    std::array::from_fn(|index| words.get(index).copied().map_or(0, i64::from_le_bytes))
}

impl From<OutputRecord<'_>> for ExpectedOutput {
    fn from(output: OutputRecord<'_>) -> Self {
        let fields = match output.body {
            OutputBody::Data(data) => Some(decode_fields(data)),
            OutputBody::Rejected { .. } => None,
        };
        let timer_id = output.timer_id.map(|timer_id| timer_id.0);
        Self { input_offset: output.input_offset.0, timer_id, fields }
    }
}

/// What the reference needs to know about a deployment.
#[derive(Clone, Copy)]
pub struct Release {
    pub version: i64,
    pub created_at_us: i64,
    pub has_ordered_timers: bool,
    /// Whether an input of a restore's pause leaves the timestamps of overdue timers unchanged.
    pub keeps_overdue_times: bool,
}

impl Release {
    pub fn new(deployment: &Deployment, version: usize) -> Self {
        let (created_at_us, has_ordered_timers) =
            (deployment.created_at.0, deployment.has_v3_rules());
        let keeps_overdue_times =
            deployment.limits.sandbox_version >= tailfold_protocol::version::FormatVersion::V4;
        Self { version: version as i64, created_at_us, has_ordered_timers, keeps_overdue_times }
    }
}

pub struct Reference {
    pub outputs: Vec<ExpectedOutput>,
    /// The timers that fired before an input which the shard did not append for a timer.
    pub early_timer_count: u64,
    /// The inputs that a restored cluster's pause put before a due timer.
    pub deferring_input_count: u64,
    pub redriven_timer_count: u64,
    release: Release,
    /// The offset at which the failing timer waits for a redrive.
    faulted_at: Option<u64>,
    /// The deadline of each timer, and whether it fires in the order of times.
    timers: BTreeMap<u64, (i64, bool)>,
    time_us: i64,
    remaining_repetition_count: i64,
    period_us: i64,
    input_offset: u64,
}

impl Reference {
    pub fn new(release: Release) -> Self {
        Self {
            outputs: Vec::new(),
            early_timer_count: 0,
            deferring_input_count: 0,
            redriven_timer_count: 0,
            release,
            faulted_at: None,
            timers: BTreeMap::new(),
            time_us: 0,
            remaining_repetition_count: 0,
            period_us: 0,
            input_offset: 0,
        }
    }

    /// `boundaries` are those at `input`, each with the release that it starts.
    pub fn fold_input<'a>(
        &mut self,
        input: &InputRecord<'_>,
        boundaries: impl Iterator<Item = (&'a Boundary, Release)>,
    ) {
        self.input_offset = input.offset.0;
        let cause = input.cause.decode().expect("the shard saved a valid cause");
        let due_us = input.cause.find_restored_time().unwrap_or(input.timestamp).0;
        let mut fired_count = 0;
        for (boundary, release) in boundaries {
            let start_us = boundary.starts_at.map(|_| release.created_at_us);
            while let Some((time_us, timer_id)) = self.find_due_timer(due_us)
                && (fired_count < boundary.timer_count || Some(time_us) < start_us)
            {
                self.fire_timer(timer_id, time_us, true);
                fired_count += 1;
            }
            if release.has_ordered_timers && !self.release.has_ordered_timers {
                for (deadline_us, is_ordered) in self.timers.values_mut() {
                    *is_ordered = *deadline_us >= start_us.unwrap_or(due_us + 1);
                }
            }
            self.release = release;
        }
        while let Some((time_us, timer_id)) = self.find_due_timer(due_us) {
            self.fire_timer(timer_id, time_us, true);
            fired_count += 1;
        }
        match cause {
            Some(InputCause::Timer { timer_id, deadline, .. }) => {
                if self.timers.get(&timer_id.0) == Some(&(deadline.0, false)) {
                    self.fire_timer(timer_id.0, input.timestamp.0, false);
                }
            }
            Some(InputCause::RedriveTimers { faulted_at, .. }) => {
                if self.faulted_at == Some(faulted_at.0) {
                    self.redriven_timer_count += 1;
                    self.fire_timer(FAILING_TIMER_ID.cast_unsigned(), input.timestamp.0, true);
                }
            }
            Some(InputCause::DismissTimers { end }) => {
                self.faulted_at.take_if(|offset| *offset < end.0);
            }
            Some(InputCause::AdvanceTime { .. }) => unreachable!("the transfers have no import"),
            Some(InputCause::Deletion) => unreachable!("no account is deleted"),
            Some(InputCause::RestoreTimer { .. }) => unreachable!("no handler returns an error"),
            None | Some(InputCause::Message { .. }) => {
                self.early_timer_count += u64::from(fired_count);
                self.deferring_input_count +=
                    u64::from(self.find_due_timer(input.timestamp.0).is_some());
                self.apply_request(input, cause.is_some());
            }
        }
    }

    /// Returns the handler's time and the id of the first timer that is due by `due_us`.
    fn find_due_timer(&self, due_us: i64) -> Option<(i64, u64)> {
        let ordered = self.timers.iter().filter(|(_, (_, is_ordered))| *is_ordered);
        let (deadline_us, timer_id) =
            ordered.map(|(id, (deadline_us, _))| (*deadline_us, *id)).min()?;
        (deadline_us <= due_us).then_some((deadline_us.max(self.time_us), timer_id))
    }

    fn fire_timer(&mut self, timer_id: u64, time_us: i64, is_ordered: bool) {
        let output_timer_id = is_ordered.then_some(timer_id);
        if timer_id == FAILING_TIMER_ID.cast_unsigned() {
            // Under the rules of version 2, a timer that faults stays pending.
            if is_ordered {
                self.timers.remove(&timer_id);
                self.faulted_at = Some(self.input_offset);
            }
            return self.push_output(output_timer_id, None);
        }
        self.timers.remove(&timer_id);
        self.time_us = time_us;
        self.push_output(output_timer_id, Some([2, timer_id.cast_signed()]));
        if timer_id == REPEATING_TIMER_ID.cast_unsigned() {
            self.repeat_timer();
        }
    }

    fn apply_request(&mut self, input: &InputRecord<'_>, is_message: bool) {
        let [header, first, second, third, _, sent_at_us] = decode_fields(input.data);
        if header >> 32 != 0 {
            return self.push_output(None, None);
        }
        self.time_us = input.timestamp.0;
        match header {
            1 if is_message => self.push_output(None, Some([1, self.time_us - sent_at_us])),
            1 => {}
            2 => (first..first + second).for_each(|timer_id| self.set_timer(timer_id, third)),
            3 => {
                assert!((0..CHECKED_TIMER_COUNT).contains(&first), "timer {first} is not checked");
                let was_pending = self.timers.remove(&first.cast_unsigned()).is_some();
                self.push_output(None, Some([0, was_pending.into()]));
            }
            4 => {
                (self.remaining_repetition_count, self.period_us) = (first, second);
                self.repeat_timer();
            }
            kind => panic!("the simulator sends no request of kind {kind}"),
        }
        if let Some(time) =
            input.cause.find_restored_time().filter(|_| self.release.keeps_overdue_times)
        {
            self.time_us = time.0;
        }
    }

    fn repeat_timer(&mut self) {
        if self.remaining_repetition_count > 0 {
            self.remaining_repetition_count -= 1;
            self.set_timer(REPEATING_TIMER_ID, self.time_us + self.period_us);
        }
    }

    fn set_timer(&mut self, timer_id: i64, deadline_us: i64) {
        self.faulted_at.take_if(|_| timer_id == FAILING_TIMER_ID);
        self.timers
            .insert(timer_id.cast_unsigned(), (deadline_us, self.release.has_ordered_timers));
    }

    fn push_output(&mut self, timer_id: Option<u64>, pair: Option<[i64; 2]>) {
        let fields = pair.map(|[kind, value]| [kind, value, self.time_us, self.release.version]);
        self.outputs.push(ExpectedOutput { input_offset: self.input_offset, timer_id, fields });
    }

    /// Returns whether `actual` differs from the outputs in more than offsets and times.
    pub fn has_other_results(&self, actual: &[ExpectedOutput]) -> bool {
        let get_result =
            |output: &ExpectedOutput| output.fields.map(|fields| [fields[0], fields[1]]);
        !self.outputs.iter().map(get_result).eq(actual.iter().map(get_result))
    }
}
