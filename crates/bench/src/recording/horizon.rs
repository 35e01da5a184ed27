//! Checks answers, refusals and trimming against the audit horizon.
//!
//! The horizon moves with the shard time. During an operation, that time is at least the timestamp
//! of each input acknowledged before it, and at most that of each input first sent after it. So
//! this check needs no tolerance for clock errors.

use std::{ops::Range, time::Duration};

use tailfold_protocol::Timestamp;

use super::event::{Event, FinalLogs, Observation, StatePoint, StateRefusal};

const MAX_TIME: Timestamp = Timestamp(i64::MAX);

pub(super) struct HorizonCheck<'a> {
    logs: &'a FinalLogs,
    audit_horizon: Duration,
    /// By offset: the input and all earlier ones were saved before this time.
    saved_before_us: Vec<u64>,
    /// By offset: the input and all later ones were saved after this time.
    saved_after_us: Vec<u64>,
    /// An upper bound on the shard time at the end of the history.
    end_time: Timestamp,
}

impl<'a> HorizonCheck<'a> {
    /// `appends_us` has the interval in which each input was saved.
    pub fn new(
        logs: &'a FinalLogs,
        appends_us: &[Range<u64>],
        audit_horizon: Duration,
        end_time: Timestamp,
    ) -> Self {
        let (mut saved_after_us, mut saved_before_us): (Vec<_>, Vec<_>) =
            appends_us.iter().map(|append_us| (append_us.start, append_us.end)).unzip();
        for offset in 1..appends_us.len() {
            saved_after_us[offset] = saved_after_us[offset].max(saved_after_us[offset - 1]);
        }
        for offset in (1..appends_us.len()).rev() {
            saved_before_us[offset - 1] = saved_before_us[offset - 1].min(saved_before_us[offset]);
        }
        Self { logs, audit_horizon, saved_before_us, saved_after_us, end_time }
    }

    fn find_timestamp(&self, offset: usize) -> Option<Timestamp> {
        Some(self.logs.inputs.get(offset)?.timestamp)
    }

    pub fn check_event(&self, event: &Event) -> Result<(), String> {
        let earlier_count =
            self.saved_before_us.partition_point(|time_us| *time_us < event.invoked_us);
        let later_offset =
            self.saved_after_us.partition_point(|time_us| *time_us <= event.returned_us);
        let min_time =
            self.logs.inputs[..earlier_count].last().map_or(Timestamp(0), |input| input.timestamp);
        let max_time = self.find_timestamp(later_offset).unwrap_or(self.end_time);
        let [min_start, max_start] =
            [min_time, max_time].map(|time| time.saturating_sub(self.audit_horizon));

        let subject = match &event.observation {
            Observation::State { point, answer } => {
                let last_live_at = match *point {
                    StatePoint::Latest => MAX_TIME,
                    StatePoint::Offset(offset) => self
                        .find_timestamp(offset as usize)
                        .map_or(MAX_TIME, |time| Timestamp(time.0 - 1)),
                    StatePoint::Time(time) => time,
                };
                let is_correct = match (answer, point) {
                    (Ok(_), _) => last_live_at >= min_start,
                    (Err(StateRefusal::BeforeHorizon), _) => last_live_at < max_start,
                    (Err(StateRefusal::AfterEnd), StatePoint::Latest) => false,
                    (Err(StateRefusal::AfterEnd), StatePoint::Time(time)) => *time > min_time,
                    // The checks of linearizability and of reads cover these.
                    (
                        Err(
                            StateRefusal::AfterEnd
                            | StateRefusal::NoInputs
                            | StateRefusal::Unexpected(_),
                        ),
                        _,
                    ) => true,
                };
                (!is_correct).then(|| format!("{event:?}"))
            }
            Observation::FinalLogs(logs) => {
                let last_output = logs.outputs[..logs.trimmed_output_count].last();
                let last_offset = (logs.trimmed_input_count.checked_sub(1))
                    .max(last_output.map(|output| output.input_offset as usize));
                last_offset
                    .filter(|offset| self.find_timestamp(*offset) > Some(max_start))
                    .map(|offset| format!("input {offset} or its output was trimmed"))
            }
            _ => None,
        };
        subject.map_or(Ok(()), |subject| {
            Err(format!("{subject}, and the horizon started between {min_start} and {max_start}"))
        })
    }
}
