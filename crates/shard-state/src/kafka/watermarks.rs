//! Where each application's outputs lie among a shard's sequences.
//!
//! A consumer that waits for the shard's own tail would wait forever if another application wrote
//! the last output. A consumer of an idle application keeps its position while the horizon passes it,
//! and has lost nothing as long as only the outputs of others were trimmed.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, Error, GroupId, OutputSequence, Timestamp,
    kafka::{OutputLocation, OutputTarget},
    shard::SubscriptionStart,
};

use crate::{
    lineage::{Lineage, OutputRange},
    output_times::OutputTimes,
};

/// Holds dense sequences.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Watermarks {
    /// By application id.
    tails: Vec<OutputSequence>,
    /// Earlier outputs were committed in format version 1, and can belong to any application.
    first_recorded: Option<OutputSequence>,
    /// By application id, ascending ranges without any of its outputs. The horizon advances from
    /// one mark of [`OutputTimes`] to the next, so only the gaps around a mark must be kept.
    #[serde(default, with = "tailfold_protocol::version::since_v3")]
    gaps: Vec<Vec<Range<OutputSequence>>>,
    /// Earlier outputs were committed before format version 4, and are in no workload's runs.
    #[serde(default, with = "tailfold_protocol::version::since_v4")]
    first_in_runs: Option<OutputSequence>,
}

impl Watermarks {
    pub(crate) fn get_first_recorded(&self) -> Option<OutputSequence> {
        self.first_recorded
    }

    pub(crate) fn get_first_in_runs(&self) -> Option<OutputSequence> {
        self.first_in_runs
    }

    /// Records that every output from `sequence` on is in its workload's runs.
    #[inline]
    pub(crate) fn begin_runs(&mut self, sequence: OutputSequence) {
        self.first_in_runs.get_or_insert(sequence);
    }

    /// An imported output lies in a gap of its application, so that consumers skip it without a read.
    pub(crate) fn record_imported_output(&mut self, sequence: OutputSequence) {
        self.first_recorded.get_or_insert(sequence);
    }

    /// `times` is `None` before format version 3, which has no gaps.
    #[inline]
    pub fn record_output(
        &mut self,
        app: AppId,
        sequence: OutputSequence,
        times: Option<&OutputTimes>,
    ) {
        let index = app.0 as usize;
        if index >= self.tails.len() {
            self.tails.resize(index + 1, *self.first_recorded.get_or_insert(sequence));
        }
        let gap = std::mem::replace(&mut self.tails[index], sequence + 1)..sequence;
        if let Some(times) = times.filter(|_| !gap.is_empty()) {
            self.gaps.resize_with(self.tails.len(), Vec::new);
            let gaps = &mut self.gaps[index];
            if gaps.len() > 2 * times.count_marks() {
                gaps.retain(|gap| times.has_mark_within(gap.start..=gap.end));
            }
            gaps.push(gap);
        }
    }

    /// Returns a sequence from which `app` has no output.
    fn get_tail(&self, app: AppId, outputs: OutputRange) -> OutputSequence {
        self.tails.get(app.0 as usize).copied().or(self.first_recorded).unwrap_or(outputs.tail)
    }

    /// Returns a range without outputs of `app`, which can be empty, such that
    /// `start <= sequence <= end`.
    fn find_gap(
        &self,
        app: AppId,
        sequence: OutputSequence,
        outputs: OutputRange,
    ) -> Range<OutputSequence> {
        let gaps = self.gaps.get(app.0 as usize).map_or(&[][..], Vec::as_slice);
        let next_gap = gaps.get(gaps.partition_point(|gap| gap.end < sequence)).cloned();
        let gap = next_gap.unwrap_or(self.get_tail(app, outputs)..outputs.tail);
        if gap.start <= sequence { gap } else { sequence..sequence }
    }

    /// Returns the dense sequence from which a subscription to `app` reads. A position before the
    /// horizon is refused only if an output of `app` at or after it was trimmed, and
    /// `has_expired_output` confirms that for the subscription's workloads.
    pub fn resolve_start(
        &self,
        (shard, lineage, outputs): (GroupId, &Lineage, OutputRange),
        app: AppId,
        start: SubscriptionStart,
        has_expired_output: impl FnOnce(OutputSequence) -> bool,
    ) -> Result<OutputSequence, Error> {
        let trimmed_end = lineage.get_public_end(self.find_gap(app, outputs.first, outputs).start);
        let sequence = lineage.resolve_start(shard, start, outputs, |from| {
            from < trimmed_end && has_expired_output(from)
        })?;
        // Other applications' outputs can be in an unreachable archive.
        Ok(self.find_gap(app, sequence, outputs).end)
    }

    /// `find_first_since` returns a sequence before every output committed at or after a time.
    pub fn locate_outputs(
        &self,
        shard @ (_, lineage, outputs): (GroupId, &Lineage, OutputRange),
        app: AppId,
        target: OutputTarget,
        find_first_since: impl Fn(Timestamp) -> OutputSequence,
    ) -> OutputLocation {
        let tail = self.get_tail(app, outputs);
        let end = lineage.get_public_end(tail);
        // Other applications' expiry must not raise the high watermark, which would look like a lag.
        let first = lineage.get_public_sequence(outputs.first).min(end);
        let shard_tail = lineage.get_public_sequence(outputs.tail);
        let target = match target {
            OutputTarget::Earliest => Some(first),
            OutputTarget::Latest => Some(end),
            OutputTarget::Time(time) => Some(find_first_since(time).max(outputs.first))
                .filter(|sequence| *sequence < tail)
                .map(|sequence| lineage.get_public_sequence(sequence)),
            OutputTarget::Sequence(sequence) if sequence >= end => {
                (sequence <= shard_tail).then_some(shard_tail)
            }
            OutputTarget::Sequence(sequence) => {
                match self.resolve_start(shard, app, SubscriptionStart::At(sequence), |_| true) {
                    Ok(start) => Some(lineage.get_public_sequence(start)),
                    // The sequences that a rewind lost are a gap before the next epoch.
                    Err(Error::PositionLost { resume, .. }) => {
                        Some(resume.sequence).filter(|resume| *resume > sequence)
                    }
                    Err(_) => None,
                }
            }
        };
        OutputLocation { first, high_watermark: end, target }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn refuses_a_position_exactly_if_an_output_of_its_application_was_trimmed() {
        let (mut watermarks, mut times) = (Watermarks::default(), OutputTimes::default());
        let (mut random, lineage, mut apps) =
            (SmallRng::seed_from_u64(1), Lineage::default(), vec![]);
        for second in 0..20_000 {
            let time = Timestamp(second * 1_000_000);
            let horizon_start = time.saturating_sub(Duration::from_secs(5_000));
            for _ in 0..random.random_range(0..6) {
                // Each application has an eighth of the outputs of the previous one.
                let app = AppId(random.random::<u16>().leading_zeros() / 3);
                watermarks.record_output(app, OutputSequence(apps.len() as u64), Some(&times));
                apps.push(app);
            }
            let tail = OutputSequence(apps.len() as u64);
            times.record_tail(time, tail, horizon_start, horizon_start);
            let first = times.find_first_unexpired(horizon_start);
            let shard = (GroupId(0), &lineage, OutputRange { first, tail });
            let app = AppId(random.random_range(0..6));
            let position =
                (first.0 + 20).saturating_sub(1 << random.random_range(0..12)).min(tail.0);
            let next = (position..tail.0).find(|sequence| apps[*sequence as usize] == app);
            let start = SubscriptionStart::At(OutputSequence(position));
            match (watermarks.resolve_start(shard, app, start, |_| true), next.unwrap_or(tail.0)) {
                (Ok(start), next) => {
                    assert!((first.0..=next).contains(&start.0), "second={second}")
                }
                (Err(error), next) => assert!(next < first.0, "second={second}: {error}"),
            }
        }
        assert!(watermarks.gaps.iter().all(|gaps| gaps.len() <= 4096));
    }

    #[test]
    fn the_expiry_of_other_applications_adds_no_lag() {
        let (mut watermarks, lineage) = (Watermarks::default(), Lineage::default());
        for (sequence, app) in (0..).zip([0, 0, 1, 1, 1]) {
            watermarks.record_output(AppId(app), OutputSequence(sequence), None);
        }
        for first in (0..=5).map(OutputSequence) {
            let shard = (GroupId(0), &lineage, OutputRange { first, tail: OutputSequence(5) });
            let locate_target =
                |target| watermarks.locate_outputs(shard, AppId(0), target, |_| first);
            assert_eq!(locate_target(OutputTarget::Latest).target, Some(OutputSequence(2)));
            let earliest = locate_target(OutputTarget::Earliest).target.unwrap();
            assert_eq!(earliest, first.min(OutputSequence(2)));
            assert!(locate_target(OutputTarget::Sequence(earliest)).target.is_some());
        }
    }

    #[test]
    fn resolves_offsets_across_trimming_other_applications_and_a_rewind() {
        let (mut watermarks, mut lineage) = (Watermarks::default(), Lineage::default());
        for (sequence, app) in (0..).zip([0, 1, 1, 2, 1, 1]) {
            watermarks.record_output(AppId(app), OutputSequence(sequence), None);
        }
        lineage.begin_epoch(Timestamp(1000), 1, OutputSequence(4));
        let outputs = OutputRange { first: OutputSequence(2), tail: OutputSequence(6) };
        let locate_offset = |app, offset| {
            let target = OutputTarget::Sequence(OutputSequence(offset));
            let shard = (GroupId(0), &lineage, outputs);
            let location = watermarks.locate_outputs(shard, AppId(app), target, |_| outputs.first);
            (location.high_watermark.0, location.target.map(|sequence| sequence.0))
        };
        assert_eq!(locate_offset(0, 0), (1, None));
        assert_eq!(locate_offset(0, 1), (1, Some(1006)));
        assert_eq!(locate_offset(2, 3), (4, Some(3)));
        assert_eq!(locate_offset(1, 9), (1006, Some(1004)));
        assert_eq!(locate_offset(1, 1007), (1006, None));
    }
}
