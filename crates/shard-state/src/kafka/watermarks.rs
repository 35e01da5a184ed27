//! The end of each application's outputs. A consumer that waits for the shard's own tail would
//! wait forever if another application wrote the last output.

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, Error, GroupId, OutputSequence, Timestamp,
    kafka::{OutputLocation, OutputTarget},
    shard::SubscriptionStart,
};

use crate::history::{History, OutputRange};

/// Holds dense sequences.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Watermarks {
    /// By application id.
    tails: Vec<OutputSequence>,
    /// Earlier outputs were committed in format version 1, and can belong to any application.
    first_recorded: Option<OutputSequence>,
}

impl Watermarks {
    #[inline]
    pub fn record_output(&mut self, app: AppId, sequence: OutputSequence) {
        let index = app.0 as usize;
        if index >= self.tails.len() {
            self.tails.resize(index + 1, *self.first_recorded.get_or_insert(sequence));
        }
        self.tails[index] = sequence + 1;
    }

    /// Returns a sequence from which `app` has no output.
    pub fn get_tail(&self, app: AppId, outputs: OutputRange) -> OutputSequence {
        self.tails.get(app.0 as usize).copied().or(self.first_recorded).unwrap_or(outputs.tail)
    }

    /// `find_first_since` returns a sequence before every output committed at or after a time.
    pub fn locate_outputs(
        &self,
        (shard, history, outputs): (GroupId, &History, OutputRange),
        app: AppId,
        target: OutputTarget,
        find_first_since: impl Fn(Timestamp) -> OutputSequence,
    ) -> OutputLocation {
        let tail = self.get_tail(app, outputs);
        // An epoch that starts at `tail` must not move the end of the earlier outputs.
        let end = (tail.0.checked_sub(1))
            .map_or(tail, |last| history.get_public_sequence(OutputSequence(last)) + 1);
        let first = history.get_public_sequence(outputs.first);
        let shard_tail = history.get_public_sequence(outputs.tail);
        let high_watermark = end.max(first);
        let target = match target {
            OutputTarget::Earliest => Some(first),
            OutputTarget::Latest => Some(high_watermark),
            OutputTarget::Time(time) => Some(find_first_since(time).max(outputs.first))
                .filter(|sequence| *sequence < tail)
                .map(|sequence| history.get_public_sequence(sequence)),
            OutputTarget::Sequence(sequence) if sequence >= end => {
                (sequence <= shard_tail).then_some(shard_tail)
            }
            OutputTarget::Sequence(sequence) => {
                match history.resolve_start(shard, SubscriptionStart::At(sequence), outputs) {
                    Ok(_) => Some(sequence),
                    // The sequences that a rewind lost are a gap before the next epoch.
                    Err(Error::PositionLost { resume, .. }) => {
                        Some(resume.sequence).filter(|resume| *resume > sequence)
                    }
                    Err(_) => None,
                }
            }
        };
        OutputLocation { first, high_watermark, target }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resolves_offsets_across_trimming_other_applications_and_a_rewind() {
        let (mut watermarks, mut history) = (Watermarks::default(), History::default());
        for (sequence, app) in (0..).zip([0, 1, 1, 2, 1, 1]) {
            watermarks.record_output(AppId(app), OutputSequence(sequence));
        }
        history.begin_epoch(Timestamp(1000), 1, OutputSequence(4));
        let outputs = OutputRange { first: OutputSequence(2), tail: OutputSequence(6) };
        let locate_offset = |app, offset| {
            let target = OutputTarget::Sequence(OutputSequence(offset));
            let shard = (GroupId(0), &history, outputs);
            let location = watermarks.locate_outputs(shard, AppId(app), target, |_| outputs.first);
            (location.high_watermark.0, location.target.map(|sequence| sequence.0))
        };
        assert_eq!(locate_offset(0, 0), (2, None));
        assert_eq!(locate_offset(0, 1), (2, Some(1006)));
        assert_eq!(locate_offset(2, 3), (4, Some(3)));
        assert_eq!(locate_offset(1, 9), (1006, Some(1004)));
        assert_eq!(locate_offset(1, 1007), (1006, None));
    }
}
