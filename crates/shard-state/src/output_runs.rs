//! Where one workload's outputs lie among a shard's sequences, so that a position with a key prefix
//! stays valid while only the outputs of other workloads expire.
//!
//! A *run* covers the outputs between two idle periods of at least 1/16 of the audit horizon. That
//! bounds the number of runs, and a busy workload has one. Only the stored outputs show whether a
//! position inside a run precedes an expired one, so a trim follows the horizon by that period.

use std::{
    ops::{Range, RangeInclusive},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{OutputSequence, Timestamp};

const HORIZON_DIVISOR: u32 = 16;

/// Returns the time before which outputs can be trimmed. The successor of such an output in its run
/// has expired.
pub(crate) fn compute_trim_time(now: Timestamp, horizon_start: Timestamp) -> Timestamp {
    horizon_start.saturating_sub(now.duration_since(horizon_start) / HORIZON_DIVISOR)
}

/// Holds dense sequences.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OutputRuns {
    /// Ascending, from the last run that had expired when `latest` started.
    earlier: Box<[Range<OutputSequence>]>,
    /// Empty until the first output.
    latest: Range<OutputSequence>,
    last_output_at: Timestamp,
}

impl OutputRuns {
    /// `sequences` is not empty. `find_first_unexpired` returns the shard's first readable output.
    #[inline]
    pub(crate) fn record_outputs(
        &mut self,
        sequences: Range<OutputSequence>,
        time: Timestamp,
        audit_horizon: Duration,
        find_first_unexpired: impl FnOnce() -> OutputSequence,
    ) {
        let idle_time = time.duration_since(std::mem::replace(&mut self.last_output_at, time));
        if self.latest.is_empty() {
            self.latest = sequences;
        } else if idle_time <= audit_horizon / HORIZON_DIVISOR {
            self.latest.end = sequences.end;
        } else {
            let mut runs = std::mem::take(&mut self.earlier).into_vec();
            runs.push(std::mem::replace(&mut self.latest, sequences));
            let first = find_first_unexpired();
            runs.drain(..runs.partition_point(|run| run.end <= first).saturating_sub(1));
            self.earlier = runs.into();
        }
    }

    /// Returns bounds on the sequence after the workload's last output below `first`. They are equal
    /// unless `first` is inside a run.
    pub(crate) fn find_end_before(&self, first: OutputSequence) -> RangeInclusive<OutputSequence> {
        match self.earlier.iter().chain([&self.latest]).rfind(|run| run.start < first) {
            Some(run) if run.end > first => run.start + 1..=first,
            Some(run) => run.end..=run.end,
            None => OutputSequence(0)..=OutputSequence(0),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    const HORIZON_S: u64 = 1600;

    /// A sequence is the second of its commit.
    #[test]
    fn covers_every_expired_output_and_no_long_idle_period() {
        let (mut random, mut runs) = (SmallRng::seed_from_u64(1), OutputRuns::default());
        let (mut sequences, mut next_second) = (Vec::new(), 0);
        for second in 0..200_000u64 {
            let first = OutputSequence(second.saturating_sub(HORIZON_S));
            if second == next_second {
                let (start, time) = (OutputSequence(second), Timestamp(second as i64 * 1_000_000));
                runs.record_outputs(start..start + 1, time, Duration::from_secs(HORIZON_S), || {
                    first
                });
                sequences.push(second);
                next_second += 1 << random.random_range(0..12);
            }
            let expired = &sequences[..sequences.partition_point(|sequence| *sequence < first.0)];
            let expected = OutputSequence(expired.last().map_or(0, |last| last + 1));
            let bounds = runs.find_end_before(first);
            assert!(runs.earlier.len() <= HORIZON_DIVISOR as usize + 1);
            assert!(bounds.contains(&expected), "second={second}");
            assert!(*bounds.end() <= expected + HORIZON_S / u64::from(HORIZON_DIVISOR));
        }
    }
}
