//! When a shard's outputs were committed, so that reads can refuse those before the audit horizon.
//!
//! The marks bound an output's commit time from above without reading it, by at most 100 ms or the
//! smaller of 1/16 of its age and 1/512 of the horizon. No output is ever refused early.
//!
//! The leader finds the exact end of the expired outputs between two marks by reading them.

use std::{
    collections::VecDeque,
    ops::{Range, RangeInclusive},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{OutputSequence, Timestamp};

const RESOLUTION_US: i64 = 100_000;
const AGE_DIVISOR: u32 = 16;
const HORIZON_DIVISOR: u32 = 512;
/// Above the count that thinning leaves for any horizon.
const MAX_MARK_COUNT: usize = 2048;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct OutputTimes {
    /// Every output below the sequence was committed at or before the time. Both increase.
    marks: VecDeque<(Timestamp, OutputSequence)>,
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    expired_end: OutputSequence,
}

impl OutputTimes {
    /// Records the output tail after the entry at `time`. Keeps the marks from `trim_time` on, which
    /// is at most `horizon_start`.
    pub fn record_tail(
        &mut self,
        time: Timestamp,
        tail: OutputSequence,
        horizon_start: Timestamp,
        trim_time: Timestamp,
    ) {
        if self.marks.back().map(|(_, sequence)| *sequence).unwrap_or_default() == tail {
            return;
        }
        self.marks.pop_back_if(|(last, _)| last.0 / RESOLUTION_US == time.0 / RESOLUTION_US);
        self.marks.push_back((time, tail));
        if self.marks.len() >= MAX_MARK_COUNT {
            self.thin_marks(time, horizon_start, trim_time);
        }
    }

    /// Returns the first output that may have been committed at or after `horizon_start`.
    pub fn find_first_unexpired(&self, horizon_start: Timestamp) -> OutputSequence {
        let expired_count = self.marks.partition_point(|(time, _)| *time < horizon_start);
        expired_count.checked_sub(1).map(|index| self.marks[index].1).unwrap_or_default()
    }

    pub(crate) fn record_expiry(&mut self, end: OutputSequence) {
        self.expired_end = self.expired_end.max(end);
    }

    /// Returns the end of the outputs that a leader has found expired. It need not be a mark.
    pub fn get_expired_end(&self) -> OutputSequence {
        self.expired_end
    }

    /// Returns the outputs of which only their stored times show whether they precede `horizon_start`.
    pub fn find_uncertain_outputs(
        &self,
        now: Timestamp,
        horizon_start: Timestamp,
    ) -> Range<OutputSequence> {
        let start = self.find_first_unexpired(horizon_start).max(self.expired_end);
        let max_gap = now.duration_since(horizon_start) / AGE_DIVISOR
            + Duration::from_micros(RESOLUTION_US.cast_unsigned());
        let next_mark =
            self.marks.get(self.marks.partition_point(|(time, _)| *time < horizon_start));
        let next_mark = next_mark.filter(|(time, _)| time.duration_since(horizon_start) <= max_gap);
        start..next_mark.map_or(start, |(_, end)| start.max(*end))
    }

    /// Returns a time at or after the commit of `sequence`, unless the current entry committed it.
    pub fn find_commit_bound(&self, sequence: OutputSequence) -> Option<Timestamp> {
        let index = self.marks.partition_point(|(_, tail)| *tail <= sequence);
        self.marks.get(index).map(|(time, _)| *time)
    }

    pub fn count_marks(&self) -> usize {
        self.marks.len()
    }

    /// Returns whether [`Self::find_first_unexpired`] can return one of `sequences`.
    pub fn has_mark_within(&self, sequences: RangeInclusive<OutputSequence>) -> bool {
        let index = self.marks.partition_point(|(_, sequence)| sequence < sequences.start());
        self.marks.get(index).is_some_and(|(_, sequence)| sequences.contains(sequence))
    }

    fn thin_marks(&mut self, now: Timestamp, horizon_start: Timestamp, trim_time: Timestamp) {
        let horizon = now.duration_since(horizon_start);
        let get_max_gap = |time| -> Duration {
            (now.duration_since(time) / AGE_DIVISOR).min(horizon / HORIZON_DIVISOR)
        };
        for (time, tail) in std::mem::take(&mut self.marks) {
            let gap_start = self.marks.iter().nth_back(1).map(|(time, _)| *time);
            if time < trim_time
                || gap_start.is_some_and(|start| time.duration_since(start) <= get_max_gap(time))
            {
                self.marks.pop_back();
            }
            self.marks.push_back((time, tail));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::output_runs::compute_trim_time;

    #[test]
    fn expires_no_output_early_and_none_much_late() {
        // Output N is committed at second N.
        let get_time = |second: u64| Timestamp(second as i64 * 1_000_000);
        let (mut times, horizon_s, end_s) = (OutputTimes::default(), 500_000, 1_000_000u64);
        for second in 0..end_s {
            let horizon_start = get_time(second).saturating_sub(Duration::from_secs(horizon_s));
            let trim_time = compute_trim_time(get_time(second), horizon_start);
            times.record_tail(
                get_time(second),
                OutputSequence(second + 1),
                horizon_start,
                trim_time,
            );
            assert!(times.marks.len() < MAX_MARK_COUNT);
        }
        for age_s in 1..horizon_s + horizon_s / 17 {
            let expected = end_s - age_s;
            let actual = times.find_first_unexpired(get_time(expected)).0;
            let tolerance = (age_s / 16).min(horizon_s / 512);
            assert!((expected - tolerance..=expected).contains(&actual), "age_s={age_s}");
            let bound = times.find_commit_bound(OutputSequence(expected)).unwrap();
            assert!((get_time(expected)..=get_time(expected + tolerance)).contains(&bound));
        }
    }

    #[test]
    fn the_uncertain_outputs_contain_the_horizon() {
        let get_time = |second: u64| Timestamp(second as i64 * 1_000_000);
        let (mut times, end_s) = (OutputTimes::default(), 100_000);
        for second in 0..end_s {
            let tail = OutputSequence(second + 1);
            times.record_tail(get_time(second), tail, get_time(0), get_time(0));
        }
        for second in 0..end_s {
            let outputs = times.find_uncertain_outputs(get_time(end_s), get_time(second));
            assert!((outputs.start.0..=outputs.end.0).contains(&second), "second={second}");
        }
        let long_ago = get_time(0).saturating_sub(Duration::from_secs(end_s));
        assert!(times.find_uncertain_outputs(get_time(end_s), long_ago).is_empty());
    }
}
