//! Which history a shard's outputs belong to, and their sequences as clients see them.
//!
//! Each leadership starts a *branch* with a random id. Every rewind is followed by an election, so
//! the outputs after it are in another branch than those that were lost, also if no node noticed.
//! The exception is a restore of every replica with its memory.
//!
//! A known or possible rewind also starts an *epoch*. The store's sequences stay dense, and clients
//! see them increased by the epoch's start time in microseconds. That exceeds every lost sequence,
//! provided that a shard commits less than one output per microsecond on average.
//!
//! # Invariants
//!
//! - Branch ids and epoch start times increase strictly, and first sequences never decrease.
//! - Only the last branch can have no outputs.

use std::{collections::VecDeque, iter::once, ops::Range};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Error, GroupId, InputOffset, OutputSequence, Timestamp,
    history::{BranchId, Epoch, HistoryOrigin, OutputPosition},
    records::{KeyedOutput, KeyedOutputBatch},
    replication::ReplicaId,
    shard::{ShardResponse, SubscriptionStart},
    version::FormatVersion,
};

/// From format version 4, older gaps are kept too until they precede the horizon.
const MAX_TIME_GAP_COUNT: usize = 64;
/// A position that shares none of its epochs with this history resumes at the first output.
const MAX_POSITION_EPOCH_COUNT: usize = 32;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// Empty in format version 1, whose outputs have the default id.
    branches: Vec<Branch>,
    epochs: Vec<Epoch>,
    /// The group's count of overrides when the last epoch started.
    override_count: u32,
    known_rewind_at: Option<Timestamp>,
    /// The group's voters when the last branch started.
    voters: Vec<ReplicaId>,
    /// The times between the last entry of each recent leader and the first of its successor. The
    /// inputs that a rewind lost were stamped in such a gap.
    time_gaps: VecDeque<Range<Timestamp>>,
    #[serde(default, with = "tailfold_protocol::version::since_v4")]
    pub origin: HistoryOrigin,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Branch {
    id: BranchId,
    first_sequence: OutputSequence,
}

/// The dense sequences of a shard's first readable output and of its next one.
#[derive(Clone, Copy)]
pub struct OutputRange {
    pub first: OutputSequence,
    pub tail: OutputSequence,
}

/// Omits what a gateway of the release of `active_version` could not parse in a cursor.
pub fn restrict_position(
    position: OutputPosition,
    active_version: FormatVersion,
) -> OutputPosition {
    if active_version >= FormatVersion::V4 {
        position
    } else {
        OutputPosition { epochs: Vec::new(), ..position }
    }
}

impl Lineage {
    /// Also forgets the branches that end before `outputs.first`.
    pub(crate) fn begin_branch(&mut self, time: Timestamp, nonce: u32, outputs: OutputRange) {
        if self.branches.is_empty() {
            self.branches.push(Branch::default());
        }
        let id = self.get_current_branch().unwrap_or_default().create_successor(time, nonce);
        self.branches.pop_if(|branch| branch.first_sequence == outputs.tail);
        self.branches.push(Branch { id, first_sequence: outputs.tail });
        self.branches.drain(..self.count_branches_before(outputs.first).saturating_sub(1));
    }

    pub(crate) fn begin_epoch(
        &mut self,
        time: Timestamp,
        override_count: u32,
        tail: OutputSequence,
    ) {
        (self.override_count, self.known_rewind_at) = (override_count, Some(time));
        self.push_epoch(time, tail);
    }

    /// Starts an epoch unless a majority of the previous branch's voters have kept their ids. Disks
    /// that no id proves can be restored copies, and a Kafka offset identifies no branch.
    pub(crate) fn record_voters(
        &mut self,
        time: Timestamp,
        voters: Vec<ReplicaId>,
        tail: OutputSequence,
    ) {
        let previous = std::mem::replace(&mut self.voters, voters);
        let kept_count = previous.iter().filter(|voter| self.voters.contains(voter)).count();
        if !previous.is_empty() && 2 * kept_count <= previous.len() {
            self.push_epoch(time, tail);
        }
    }

    fn push_epoch(&mut self, time: Timestamp, tail: OutputSequence) {
        if self.epochs.last().is_none_or(|last| time > last.started_at) {
            self.epochs.push(Epoch { started_at: time, first_sequence: tail });
        }
    }

    /// Records that this history has no entry between `previous_time` and `time`. Keeps every gap
    /// that ends after `horizon_start`, which is `None` before format version 4.
    pub(crate) fn record_time_gap(
        &mut self,
        previous_time: Timestamp,
        time: Timestamp,
        horizon_start: Option<Timestamp>,
    ) {
        while self.time_gaps.len() >= MAX_TIME_GAP_COUNT
            && horizon_start.is_none_or(|start| self.time_gaps[0].end <= start)
        {
            self.time_gaps.pop_front();
        }
        self.time_gaps.push_back(Timestamp(previous_time.0 + 1)..time);
    }

    /// Returns the retained period between two leaders' entries that contains `time`.
    pub fn find_time_gap(&self, time: Timestamp) -> Option<&Range<Timestamp>> {
        let index = self.time_gaps.partition_point(|gap| gap.end <= time);
        self.time_gaps.get(index).filter(|gap| gap.contains(&time))
    }

    /// Refuses the receipt of an input that a rewind has lost, because its offset can be reused.
    pub fn check_receipt(&self, offset: InputOffset, timestamp: Timestamp) -> Result<(), Error> {
        if self.find_time_gap(timestamp).is_some() {
            return Err(Error::InputLost { offset, timestamp });
        }
        Ok(())
    }

    pub fn get_current_branch(&self) -> Option<BranchId> {
        self.branches.last().map(|branch| branch.id)
    }

    pub fn get_override_count(&self) -> u32 {
        self.override_count
    }

    pub fn list_epoch_times(&self) -> Vec<Timestamp> {
        self.epochs.iter().map(|epoch| epoch.started_at).collect()
    }

    /// Returns `None` if the shard knows of no rewind.
    pub fn get_rewind_time(&self) -> Option<Timestamp> {
        self.known_rewind_at
    }

    /// Converts a dense sequence to the one that clients see.
    pub fn get_public_sequence(&self, sequence: OutputSequence) -> OutputSequence {
        let epoch = self.epochs.iter().rfind(|epoch| epoch.first_sequence <= sequence);
        sequence + epoch.map_or(0, |epoch| epoch.started_at.get_unsigned_micros())
    }

    /// Returns the public sequence after the output that precedes the dense sequence `end`. An epoch
    /// that starts at `end` must not move it.
    pub(crate) fn get_public_end(&self, end: OutputSequence) -> OutputSequence {
        (end.0.checked_sub(1))
            .map_or(end, |last| self.get_public_sequence(OutputSequence(last)) + 1)
    }

    /// Returns the first dense sequence whose public one is at least `public`.
    pub(crate) fn get_dense_sequence(&self, public: OutputSequence) -> OutputSequence {
        let (sequence, epoch_end) = self.locate_public_sequence(public);
        epoch_end.map_or(sequence, |end| end.min(sequence))
    }

    /// Returns `public` without the start time of its epoch, and the dense end of that epoch.
    fn locate_public_sequence(
        &self,
        public: OutputSequence,
    ) -> (OutputSequence, Option<OutputSequence>) {
        let epoch_count = (self.epochs).partition_point(|epoch| {
            epoch.first_sequence + epoch.started_at.get_unsigned_micros() <= public
        });
        let epoch = self.epochs[..epoch_count].last().copied().unwrap_or_default();
        let sequence = OutputSequence(public.0 - epoch.started_at.get_unsigned_micros());
        (sequence, self.epochs.get(epoch_count).map(|next| next.first_sequence))
    }

    /// Returns the position of a subscriber that has passed the dense sequences below `sequence`.
    pub fn get_position(&self, sequence: OutputSequence) -> OutputPosition {
        let previous = self.branches[..self.count_branches_before(sequence)].last();
        let id = previous.map(|branch| branch.id).unwrap_or_default();
        let history = (!self.branches.is_empty()).then_some(id);
        let epoch_count = self.epochs.partition_point(|epoch| epoch.first_sequence <= sequence);
        let origin = (1..MAX_POSITION_EPOCH_COUNT).contains(&epoch_count).then(Epoch::default);
        let recent =
            &self.epochs[epoch_count.saturating_sub(MAX_POSITION_EPOCH_COUNT)..epoch_count];
        let epochs = origin.into_iter().chain(recent.iter().copied()).collect();
        OutputPosition { sequence: self.get_public_sequence(sequence), history, epochs }
    }

    /// Returns a subscription's response. The arguments have dense sequences.
    pub fn build_response(
        &self,
        mut outputs: KeyedOutputBatch,
        next_sequence: OutputSequence,
        active_version: FormatVersion,
    ) -> ShardResponse {
        if !self.epochs.is_empty() {
            for output in std::mem::take(&mut outputs).iter() {
                let output = output.expect("the subscription encoded the batch");
                let sequence = self.get_public_sequence(output.sequence);
                outputs.push(&KeyedOutput { sequence, ..output });
            }
        }
        let OutputPosition { sequence: next_sequence, history, epochs } =
            restrict_position(self.get_position(next_sequence), active_version);
        ShardResponse::Subscription { outputs, next_sequence, history, epochs }
    }

    /// Returns the dense sequence at which a subscription to `shard` starts. For a position before
    /// the horizon, `has_expired_output` says whether the subscription has one from a public sequence on.
    pub fn resolve_start(
        &self,
        shard: GroupId,
        start: SubscriptionStart,
        OutputRange { first, tail }: OutputRange,
        has_expired_output: impl FnOnce(OutputSequence) -> bool,
    ) -> Result<OutputSequence, Error> {
        let OutputPosition { sequence: requested, history, epochs } = match start {
            SubscriptionStart::Earliest => return Ok(first),
            SubscriptionStart::Latest => return Ok(tail),
            SubscriptionStart::At(sequence) => sequence.into(),
            SubscriptionStart::Resume(position) => position,
        };
        let (sequence, epoch_end) = self.locate_public_sequence(requested);
        let is_expired = sequence < first;
        let is_branch_discarded = |id: &BranchId| {
            let oldest = self.branches.first().filter(|_| is_expired);
            oldest.is_some_and(|oldest| *id < oldest.id && sequence <= oldest.first_sequence)
        };
        let forks = [
            history
                .filter(|id| !is_branch_discarded(id))
                .and_then(|id| self.find_fork(id, sequence)),
            epoch_end.filter(|end| sequence > *end),
            self.find_epoch_fork(&epochs, requested),
        ];
        // A Kafka offset has no `history`, and passes the sequences that a rewind lost.
        let fork = forks.into_iter().flatten().min().filter(|_| !is_expired || history.is_some());
        if is_expired
            && has_expired_output(
                fork.map_or(requested, |fork| self.get_public_end(fork).min(requested)),
            )
        {
            let first = self.get_public_sequence(first).0;
            return Err(Error::Trimmed { requested: requested.0, first });
        }
        // Nothing says where the history of a position past the tail left this one.
        match fork.or((sequence > tail).then_some(first)) {
            None => Ok(sequence.max(first)),
            Some(fork) => Err(Error::PositionLost {
                shard,
                requested,
                resume: self.get_position(fork.max(first)),
            }),
        }
    }

    /// Returns the sequence from which this history differs from that of a position, if it does.
    /// A branch that was lost whole is located among the others by its start time.
    fn find_fork(&self, id: BranchId, sequence: OutputSequence) -> Option<OutputSequence> {
        let (earlier, later) =
            self.branches.split_at(self.branches.partition_point(|branch| branch.id <= id));
        let end = later.first().map(|branch| branch.first_sequence);
        if earlier.last().map(|branch| branch.id).unwrap_or_default() == id {
            end.filter(|end| sequence > *end)
        } else {
            Some(end.unwrap_or_default().min(sequence))
        }
    }

    /// Returns the sequence from which this history differs from one with `epochs`, if it lacks the
    /// epoch of `requested`. That rewind can have left this history at any earlier sequence, which
    /// the start times of its branches do not show.
    fn find_epoch_fork(
        &self,
        epochs: &[Epoch],
        requested: OutputSequence,
    ) -> Option<OutputSequence> {
        let own_epochs = || once(Epoch::default()).chain(self.epochs.iter().copied());
        let Some(index) = epochs.iter().rposition(|epoch| own_epochs().any(|own| own == *epoch))
        else {
            // The fork precedes the epochs that the position names.
            return epochs.first().map(|_| OutputSequence(0));
        };
        let Epoch { started_at, first_sequence } = *epochs.get(index + 1)?;
        let own_next = own_epochs().skip_while(|own| *own != epochs[index]).nth(1);
        (requested >= first_sequence + started_at.get_unsigned_micros())
            .then(|| own_next.map_or(first_sequence, |own| own.first_sequence.min(first_sequence)))
    }

    fn count_branches_before(&self, sequence: OutputSequence) -> usize {
        self.branches.partition_point(|branch| branch.first_sequence < sequence)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng, rngs::SmallRng};
    use tailfold_protocol::codec::{decode_value, encode_value};

    use super::*;

    fn get_range(outputs: &[i64]) -> OutputRange {
        OutputRange { first: OutputSequence(0), tail: OutputSequence(outputs.len() as u64) }
    }

    /// Runs elections, commits and rewinds at random. An output is its unique commit time. After
    /// each action, resumes from every position that was ever returned.
    fn check_random_history(seed: u64, are_rewinds_known: bool) {
        let mut random = SmallRng::seed_from_u64(seed);
        let (mut lineage, mut outputs) = (Lineage::default(), Vec::new());
        let (mut images, mut positions) = (vec![(encode_value(&lineage), Vec::new())], Vec::new());
        let mut outputs_by_sequence = BTreeMap::new();
        lineage.begin_branch(Timestamp(0), 0, get_range(&outputs));
        for time in (1..60).map(|second| Timestamp(second * 1_000_000)) {
            let action = random.random_range(0..8);
            if action == 0 {
                images.truncate(random.random_range(1..=images.len()));
                let image = images.last().unwrap();
                (lineage, outputs) = (decode_value(&image.0).unwrap(), image.1.clone());
                if are_rewinds_known {
                    lineage.begin_epoch(time, 1, get_range(&outputs).tail);
                }
            }
            if action < 3 {
                lineage.begin_branch(time, random.random(), get_range(&outputs));
            } else {
                let sequence = lineage.get_public_sequence(get_range(&outputs).tail);
                let is_reused = outputs_by_sequence.insert(sequence, time).is_some();
                assert!(!(is_reused && are_rewinds_known), "seed={seed}");
                outputs.push(time.0);
            }
            images.push((encode_value(&lineage), outputs.clone()));
            positions.push((lineage.get_position(get_range(&outputs).tail), outputs.clone()));
            for (position, consumed) in &positions {
                let common_count =
                    consumed.iter().zip(&outputs).take_while(|(a, b)| a == b).count();
                let resolve = |position: OutputPosition| {
                    lineage
                        .resolve_start(GroupId(0), position.into(), get_range(&outputs), |_| true)
                };
                let result = resolve(position.clone());
                let is_intact = common_count == consumed.len();
                // A position at the start of a lost epoch is refused although it is intact.
                assert!(
                    result.is_ok() == is_intact || is_intact && are_rewinds_known,
                    "seed={seed}"
                );
                let resumed = match result {
                    Err(Error::PositionLost { resume, .. }) => resolve(resume),
                    result => result,
                };
                assert_eq!(resumed, Ok(OutputSequence(common_count as u64)), "seed={seed}");
            }
        }
    }

    #[test]
    fn refuses_each_lost_position_and_resumes_at_the_fork() {
        (0..400).for_each(|seed| check_random_history(seed, seed % 2 == 0));
    }

    /// Like [`check_random_history`], but a restore can also return to an abandoned history.
    #[test]
    fn resumes_at_the_fork_after_restores_of_abandoned_histories() {
        for seed in 0..400 {
            let mut random = SmallRng::seed_from_u64(seed);
            let (mut lineage, mut outputs) = (Lineage::default(), Vec::new());
            lineage.begin_branch(Timestamp(0), 0, get_range(&outputs));
            let (mut images, mut positions) =
                (vec![(encode_value(&lineage), Vec::new())], Vec::new());
            for time in (1..40).map(|second| Timestamp(second * 1_000_000)) {
                let action = random.random_range(0..8);
                if action == 0 {
                    let image = &images[random.random_range(0..images.len())];
                    (lineage, outputs) = (decode_value(&image.0).unwrap(), image.1.clone());
                    lineage.begin_epoch(time, 1, get_range(&outputs).tail);
                }
                if action < 3 {
                    lineage.begin_branch(time, random.random(), get_range(&outputs));
                } else {
                    outputs.push(time.0);
                }
                images.push((encode_value(&lineage), outputs.clone()));
                positions.push((lineage.get_position(get_range(&outputs).tail), outputs.clone()));
                for (position, consumed) in &positions {
                    let resolve = |position: OutputPosition| {
                        lineage.resolve_start(
                            GroupId(0),
                            position.into(),
                            get_range(&outputs),
                            |_| true,
                        )
                    };
                    let resumed = match resolve(position.clone()) {
                        Err(Error::PositionLost { resume, .. }) => resolve(resume),
                        result => result,
                    };
                    let common_count =
                        consumed.iter().zip(&outputs).take_while(|(a, b)| a == b).count();
                    assert_eq!(resumed, Ok(OutputSequence(common_count as u64)), "seed={seed}");
                }
            }
        }
    }

    /// A known issue: if every replica is restored with its memory, no election starts a branch.
    #[test]
    #[should_panic(expected = "the cursor skips outputs")]
    fn a_cursor_skips_no_output_after_every_replica_is_restored_with_its_memory() {
        let mut lineage = Lineage::default();
        lineage.begin_branch(Timestamp(0), 0, get_range(&[]));
        let (snapshot, snapshot_outputs) = (encode_value(&lineage), [1, 2]);
        let position = lineage.get_position(get_range(&[1, 2, 3, 4]).tail);

        let restored: Lineage = decode_value(&snapshot).unwrap();
        let resume = |outputs: &[i64]| {
            restored
                .resolve_start(GroupId(0), position.clone().into(), get_range(outputs), |_| true)
        };
        assert!(matches!(resume(&snapshot_outputs), Err(Error::PositionLost { .. })));
        let result = resume(&[1, 2, 5, 6, 7]);
        assert!(
            matches!(result, Err(Error::PositionLost { .. })),
            "the cursor skips outputs 5 and 6: {result:?}"
        );
    }

    #[test]
    fn repeats_every_output_if_a_position_names_no_shared_epoch() {
        let (mut abandoned, original) = (Lineage::default(), Lineage::default());
        for time in 1..=MAX_POSITION_EPOCH_COUNT as i64 {
            abandoned.begin_epoch(Timestamp(time * 1000), 1, OutputSequence(5));
        }
        let start = abandoned.get_position(OutputSequence(5)).into();
        let result = original.resolve_start(GroupId(0), start, get_range(&[0; 9]), |_| true);
        assert!(
            matches!(result, Err(Error::PositionLost { resume, .. }) if resume.sequence.0 == 0)
        );
    }

    #[test]
    fn checks_a_position_without_a_history_against_known_rewinds() {
        let mut lineage = Lineage::default();
        lineage.begin_epoch(Timestamp(1000), 1, OutputSequence(5));
        let outputs = OutputRange { first: OutputSequence(2), tail: OutputSequence(9) };
        let resolve = |sequence| {
            let start = SubscriptionStart::At(OutputSequence(sequence));
            lineage.resolve_start(GroupId(0), start, outputs, |_| true).map(|sequence| sequence.0)
        };
        assert_eq!([5, 1005, 1009].map(resolve), [Ok(5), Ok(5), Ok(9)]);
        assert_eq!(resolve(1), Err(Error::Trimmed { requested: 1, first: 2 }));
        for (sequence, expected) in [(6, 1005), (1010, 2)] {
            let result = resolve(sequence);
            assert!(
                matches!(result, Err(Error::PositionLost { resume, .. }) if resume.sequence.0 == expected)
            );
        }
    }

    #[test]
    fn keeps_the_branch_of_a_position_at_the_horizon() {
        let mut lineage = Lineage::default();
        let get_range =
            |first, tail| OutputRange { first: OutputSequence(first), tail: OutputSequence(tail) };
        (0..10).for_each(|tail| lineage.begin_branch(Timestamp(0), 0, get_range(0, tail)));
        let position = lineage.get_position(OutputSequence(9));
        lineage.begin_branch(Timestamp(0), 0, get_range(9, 9));
        assert_eq!(lineage.branches.len(), 2);
        assert!(
            lineage.resolve_start(GroupId(0), position.into(), get_range(9, 9), |_| true).is_ok()
        );
    }

    #[test]
    fn refuses_a_lost_position_of_an_idle_subscription_before_the_horizon() {
        let get_range =
            |first, tail| OutputRange { first: OutputSequence(first), tail: OutputSequence(tail) };
        for is_rewind_known in [true, false] {
            let mut lineage = Lineage::default();
            lineage.begin_branch(Timestamp(0), 0, get_range(0, 0));
            let [intact, lost] =
                [2, 5].map(|sequence| lineage.get_position(OutputSequence(sequence)));
            if is_rewind_known {
                lineage.begin_epoch(Timestamp(1000), 1, OutputSequence(2));
            }
            lineage.begin_branch(Timestamp(1000), 0, get_range(0, 2));
            // The second iteration has discarded the branch of both positions.
            for tail in [13, 14] {
                let resolve = |position: &OutputPosition, expired_end| {
                    let start = position.clone().into();
                    lineage.resolve_start(GroupId(0), start, get_range(12, tail), |from| {
                        from.0 < expired_end
                    })
                };
                assert_eq!(resolve(&intact, 2), Ok(OutputSequence(12)));
                let resume = lineage.get_position(OutputSequence(12));
                let expected =
                    Error::PositionLost { shard: GroupId(0), requested: lost.sequence, resume };
                assert_eq!(resolve(&lost, 2), Err(expected));
                assert!(matches!(resolve(&lost, 3), Err(Error::Trimmed { .. })));
                lineage.begin_branch(Timestamp(2000), 0, get_range(12, tail));
            }
        }
    }

    #[test]
    fn refuses_a_lost_receipt_until_it_precedes_the_horizon() {
        let mut lineage = Lineage::default();
        for time in (0..2000).step_by(10) {
            lineage.record_time_gap(Timestamp(time), Timestamp(time + 5), Some(Timestamp(100)));
        }
        assert_eq!(lineage.time_gaps.len(), 190);
        for time in 100..2000 {
            let result = lineage.check_receipt(InputOffset(0), Timestamp(time));
            assert_eq!(result.is_err(), (1..5).contains(&(time % 10)), "time={time}");
        }
    }
}
