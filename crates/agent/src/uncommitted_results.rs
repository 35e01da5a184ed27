//! The results of a workload's transactions that are not yet known to be committed.
//!
//! They include the position after every transaction, so an agent can check its chain hash against
//! any committed position and resend from it, also when another agent cut its steps differently.
//!
//! # Invariants
//!
//! - The points of `base` and of `entries` ascend by one transaction each.
//! - `outputs` holds the outputs of exactly those transactions, in order.

use std::collections::VecDeque;

use tailfold_flow_control::LARGE_RECORD_BYTES;
use tailfold_protocol::{
    InputOffset, WorkloadIndex,
    codec::{decode_sequence, encode_into},
    delta::{Delta, StepDelta},
    deployment::MigrationVerdict,
    effect::Effect,
    input_digest::InputDigest,
    pause::Revision,
    prefetch::prefetch_range,
    step::{Position, Step, StepBatch, StepEffects, StepOutput},
    timer::{FoldPoint, StepTimers, TimerSummary},
};

/// A step ends with the transaction whose outputs reach this size.
const MAX_STEP_OUTPUT_BYTES: u64 = 256 << 10;

/// The range of the size limit. A workload can fold only that much in each commit's round trip, so
/// small results have the higher limit; see journal/hot-key-windows.md.
const SIZE_LIMITS_BYTES: (usize, usize) = (1 << 20, 4 << 20);
const SMALL_RESULT_BYTES: usize = 512;

/// A trim frees more unused capacity than this at once.
const MAX_UNUSED_OUTPUT_BYTES: usize = 128 << 10;

struct Entry {
    position: Position,
    /// Of the input that the transaction is or precedes.
    input_digest: InputDigest,
    /// The size of all outputs that were recorded, up to and including this transaction's.
    outputs_end: u64,
    is_snapshot_point: bool,
}

/// What one transaction did apart from its outputs.
struct Effects {
    /// The point before the transaction.
    start: FoldPoint,
    /// [`Effect`] encodings.
    encoded: Vec<u8>,
    /// Present if the transaction changed a timer.
    timers: Option<TimerSummary>,
}

impl Effects {
    fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + self.encoded.len()
    }
}

pub struct UncommittedResults {
    base: Position,
    /// The size of the outputs that were trimmed.
    outputs_start: u64,
    entries: Vec<Entry>,
    /// [`StepOutput`] encodings. Their input indexes are 0 until a step is encoded.
    outputs: Vec<u8>,
    /// `None` until a transaction has one, which keeps the rest in fewer cache lines.
    extras: Option<Box<Extras>>,
}

/// The results that most workloads never have.
#[derive(Default)]
struct Extras {
    /// Each verdict, with the point before the transaction that follows its migration.
    migrations: Vec<(FoldPoint, MigrationVerdict)>,
    /// Those of each transaction that has any, and their total size.
    effects: VecDeque<Effects>,
    effect_bytes: usize,
    /// Each delta's start, end and changes, and the total size of those.
    deltas: VecDeque<(InputOffset, Position, Vec<u8>)>,
    delta_bytes: usize,
}

static NO_EXTRAS: Extras = Extras {
    migrations: Vec::new(),
    effects: VecDeque::new(),
    effect_bytes: 0,
    deltas: VecDeque::new(),
    delta_bytes: 0,
};

impl Extras {
    fn trim(&mut self, point: FoldPoint) {
        self.migrations.retain(|(start, _)| *start >= point);
        while let Some(effects) = self.effects.pop_front_if(|next| next.start < point) {
            self.effect_bytes -= effects.get_size_bytes();
        }
        while let Some((.., changes)) =
            self.deltas.pop_front_if(|(_, end, _)| end.get_point() <= point)
        {
            self.delta_bytes -= changes.len();
        }
    }
}

impl UncommittedResults {
    pub fn new(base: Position) -> Self {
        Self { base, outputs_start: 0, entries: Vec::new(), outputs: Vec::new(), extras: None }
    }

    #[inline]
    fn get_extras(&self) -> &Extras {
        self.extras.as_deref().unwrap_or(&NO_EXTRAS)
    }

    #[inline]
    pub fn get_start(&self) -> FoldPoint {
        self.base.get_point()
    }

    #[inline]
    pub fn get_end(&self) -> FoldPoint {
        self.get_cursor(self.entries.len()).0.get_point()
    }

    #[inline]
    pub fn get_size_bytes(&self) -> usize {
        self.outputs.len()
            + self.get_extras().effect_bytes
            + self.get_extras().delta_bytes
            + self.entries.len() * size_of::<Entry>()
    }

    /// Returns whether the outputs and messages after `point` are large on average.
    #[inline]
    pub fn has_large_records(&self, point: FoldPoint) -> bool {
        let extras = self.get_extras();
        self.outputs.len() + extras.effect_bytes >= LARGE_RECORD_BYTES && {
            let first_index = self.count_entries_through(point);
            let output_bytes =
                self.outputs.len() - (self.get_cursor(first_index).1 - self.outputs_start) as usize;
            let effects = extras.effects.iter().rev().take_while(|effects| effects.start >= point);
            output_bytes + effects.map(|effects| effects.encoded.len()).sum::<usize>()
                >= LARGE_RECORD_BYTES * (self.entries.len() - first_index)
        }
    }

    /// Returns whether the workload must stop folding until a commit.
    #[inline]
    pub fn is_full(&self) -> bool {
        let (min_bytes, max_bytes) = SIZE_LIMITS_BYTES;
        self.get_size_bytes()
            >= (self.entries.len() * SMALL_RESULT_BYTES).clamp(min_bytes, max_bytes)
    }

    /// Returns the buffer that receives the next outputs before [`Self::record_transaction`].
    #[inline]
    pub fn get_output_buffer(&mut self) -> &mut Vec<u8> {
        &mut self.outputs
    }

    /// Starts loading the first results. Most workloads have none, or those of one input.
    #[inline]
    pub fn prefetch_buffers(&self) {
        for start in [self.entries.as_ptr().addr(), self.outputs.as_ptr().addr()] {
            prefetch_range(start..start + size_of::<Entry>());
        }
    }

    /// Records the effects of the next transaction, and the timers after it if it changes them.
    #[inline]
    pub fn record_effects(&mut self, encoded: Vec<u8>, timers: Option<TimerSummary>) {
        if !encoded.is_empty() || timers.is_some() {
            let effects = Effects { start: self.get_end(), encoded, timers };
            let extras = self.extras.get_or_insert_default();
            extras.effect_bytes += effects.get_size_bytes();
            extras.effects.push_back(effects);
        }
    }

    /// Records a migration that precedes the next transaction.
    pub fn record_migration(&mut self, verdict: MigrationVerdict) {
        let start = self.get_end();
        self.extras.get_or_insert_default().migrations.push((start, verdict));
    }

    #[inline]
    pub fn record_transaction(&mut self, position: Position, input_digest: InputDigest) {
        let (previous, point) = (self.get_end(), position.get_point());
        assert!(
            point == FoldPoint::from(previous.offset + 1)
                || point == FoldPoint { timer_count: previous.timer_count + 1, ..previous },
            "the transaction after {previous} ends at {point}"
        );
        let outputs_end = self.outputs_start + self.outputs.len() as u64;
        self.entries.push(Entry { position, input_digest, outputs_end, is_snapshot_point: false });
    }

    /// Makes a step end at the current end and declare a snapshot point.
    pub fn mark_snapshot_point(&mut self) {
        if let Some(entry) = self.entries.last_mut() {
            entry.is_snapshot_point = true;
        }
    }

    /// Makes a step end at the current end and carry the delta from `start`.
    pub fn attach_delta(&mut self, start: InputOffset, changes: Vec<u8>) {
        let end = self.entries.last().expect("a delta ends at an unsent result").position;
        let extras = self.extras.get_or_insert_default();
        extras.delta_bytes += changes.len();
        extras.deltas.push_back((start, end, changes));
    }

    /// Returns the attached deltas, oldest first.
    pub fn list_deltas(&self) -> impl DoubleEndedIterator<Item = Delta<'_>> {
        let deltas = self.get_extras().deltas.iter();
        deltas.map(|&(start, end, ref changes)| Delta { start, end, changes })
    }

    /// Returns the last position at or before `point`, or `None` if that is trimmed.
    pub fn find_position(&self, point: FoldPoint) -> Option<Position> {
        (point >= self.get_start()).then(|| *self.get_cursor(self.count_entries_through(point)).0)
    }

    #[inline]
    fn count_entries_through(&self, point: FoldPoint) -> usize {
        self.entries.partition_point(|entry| entry.position.get_point() <= point)
    }

    /// Returns the position and the total size of the outputs after `entry_count` entries.
    #[inline]
    fn get_cursor(&self, entry_count: usize) -> (&Position, u64) {
        match self.entries[..entry_count].last() {
            Some(entry) => (&entry.position, entry.outputs_end),
            None => (&self.base, self.outputs_start),
        }
    }

    /// Discards the results of the transactions before `point`.
    #[inline]
    pub fn trim(&mut self, point: FoldPoint) {
        let entry_count = self.count_entries_through(point);
        if entry_count == 0 {
            return;
        }
        let (&base, outputs_start) = self.get_cursor(entry_count);
        self.entries.drain(..entry_count);
        self.outputs.drain(..(outputs_start - self.outputs_start) as usize);
        self.extras.iter_mut().for_each(|extras| extras.trim(base.get_point()));
        (self.base, self.outputs_start) = (base, outputs_start);
        assert!(
            !self.entries.is_empty() || self.get_size_bytes() == 0,
            "{} bytes belong to no transaction",
            self.get_size_bytes()
        );
        if self.outputs.capacity() > MAX_UNUSED_OUTPUT_BYTES + 4 * self.outputs.len() {
            self.shrink_buffers();
        }
    }

    /// Frees the capacity that a burst left.
    pub fn shrink_buffers(&mut self) {
        self.extras.take_if(|extras| {
            extras.migrations.is_empty() && extras.effects.is_empty() && extras.deltas.is_empty()
        });
        self.extras
            .iter_mut()
            .for_each(|extras| extras.effects.shrink_to(extras.effects.len() * 2));
        self.entries.shrink_to(16.max(self.entries.len() * 2));
        self.outputs.shrink_to(1024.max(self.outputs.len() * 2));
    }

    /// Appends a step that starts at the last position at or before `from`, which must be in
    /// `start..end`, and returns its end. It has `default_delta` unless one is attached at its end.
    #[inline]
    pub fn encode_step(
        &self,
        (workload, revision): (WorkloadIndex, Revision),
        from: FoldPoint,
        default_delta: StepDelta<'_>,
        scratch: &mut Vec<u8>,
        steps: &mut StepBatch,
    ) -> FoldPoint {
        let (start, end) = (self.get_start(), self.get_end());
        assert!((start..end).contains(&from), "a step starts at {from}, outside {start}..{end}");
        let first_index = self.count_entries_through(from);
        let (&expected, step_start) = self.get_cursor(first_index);
        let (from, entries) =
            (expected.get_point(), select_step_entries(&self.entries[first_index..]));
        let (mut last, mut entry_count, mut cursor) = (&entries[0], 0, step_start);
        // The outputs of a single transaction already have their input index.
        let is_single = first_index + 1 == self.entries.len();
        scratch.clear();
        let (mut first_fault, mut input_index, mut summary) = (None, 0, None);
        let extras = self.get_extras();
        let mut effect_index = extras.effects.partition_point(|effects| effects.start < from);
        let delta_index = extras.deltas.partition_point(|(_, end, _)| end.get_point() <= from);
        let next_delta =
            extras.deltas.get(delta_index).filter(|_| default_delta != StepDelta::Distrusted);
        let mut delta = default_delta;
        let (mut step_effects, mut branching_count) = (Vec::new(), 0);
        'entries: for entry in entries {
            let range = cursor - self.outputs_start..entry.outputs_end - self.outputs_start;
            let outputs = &self.outputs[range.start as usize..range.end as usize];
            for output in decode_sequence::<StepOutput<'_>>(if is_single { &[] } else { outputs }) {
                let output = output.expect("the runtime encoded the output");
                // The shard can pause a workload only at the start of a step. If it commits the fault
                // that starts one, it also commits later faults of that kind.
                if let Some((kind, _)) = output.body.find_fault() {
                    first_fault = first_fault.or((entry_count == 0).then_some(kind));
                    if first_fault != Some(kind) {
                        break 'entries;
                    }
                }
                encode_into(&StepOutput { input_index, ..output }, scratch);
            }
            if let Some(effects) = extras.effects.get(effect_index)
                && effects.start < entry.position.get_point()
            {
                step_effects.reserve(effects.encoded.len() + 16);
                let mut send_count = 0;
                for effect in decode_sequence::<Effect<'_>>(&effects.encoded) {
                    let effect = effect.expect("the runtime encoded the effect");
                    send_count += u32::from(matches!(effect, Effect::Send { .. }));
                    encode_into(&(input_index, effect), &mut step_effects);
                }
                branching_count += u32::from(send_count > 1);
                (summary, effect_index) = (effects.timers.or(summary), effect_index + 1);
            }
            input_index += u32::from(entry.position.timer_count == 0);
            (last, entry_count, cursor) = (entry, entry_count + 1, entry.outputs_end);
            let size_bytes = cursor - step_start + step_effects.len() as u64;
            if let Some((start, _, changes)) =
                next_delta.filter(|(_, end, _)| *end == entry.position)
            {
                delta = StepDelta::Changes { start: *start, changes };
                break;
            }
            if entry.is_snapshot_point || size_bytes >= MAX_STEP_OUTPUT_BYTES {
                break;
            }
        }
        let timer_count = last.position.timer_count;
        assert!(timer_count == 0 || summary.is_some(), "a timer fired without a summary");
        let earlier = entries[..entry_count - 1].iter();
        let inputs = earlier.filter(|entry| entry.position.timer_count == 0).chain([last]);
        let migrations = extras.migrations.iter().filter(|(start, _)| *start == from);
        steps.push(&Step {
            workload,
            expected,
            revision,
            migrations: migrations.map(|(_, verdict)| verdict.clone()).collect(),
            input_count: input_index,
            chain_hash: last.position.chain_hash,
            is_snapshot_point: last.is_snapshot_point,
            outputs: match is_single {
                true => &self.outputs[(step_start - self.outputs_start) as usize..],
                false => scratch,
            },
            effects: StepEffects(&step_effects),
            input_digest: inputs.map(|entry| entry.input_digest).sum(),
            delta,
            timers: summary.map(|summary| StepTimers {
                timer_count,
                summary,
                branching_count: Some(branching_count),
            }),
        });
        last.position.get_point()
    }
}

/// Returns the first of `entries` that one step can hold. They have one deployment, and timers
/// follow their last input only in a later step, because a boundary can precede the next input.
#[inline]
fn select_step_entries(entries: &[Entry]) -> &[Entry] {
    let deployment = entries[0].position.deployment;
    let count = entries.partition_point(|entry| entry.position.deployment == deployment);
    let timer_count = entries[count - 1].position.timer_count as usize;
    &entries[..if timer_count < count { count - timer_count } else { count }]
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::{DeploymentId, Digest, OutputOffset, records::OutputBody};

    use super::*;

    fn create_position(offset: u64, deployment: u32) -> Position {
        Position {
            next_input_offset: InputOffset(offset),
            output_tail: OutputOffset(offset),
            chain_hash: Digest([offset as u8; 32]),
            deployment: DeploymentId(deployment),
            timer_count: 0,
        }
    }

    /// Six inputs with one output each, a snapshot point at 2 and a migration at 4.
    fn create_results() -> UncommittedResults {
        let mut results = UncommittedResults::new(create_position(0, 1));
        for offset in 0..6 {
            match offset {
                2 => results.mark_snapshot_point(),
                4 => results.record_migration(MigrationVerdict::Migrated),
                _ => {}
            }
            let output =
                StepOutput { input_index: 0, timer_id: None, body: OutputBody::Data(&[offset]) };
            encode_into(&output, results.get_output_buffer());
            let position = create_position(u64::from(offset) + 1, 1 + u32::from(offset >= 4));
            results.record_transaction(position, InputDigest::default());
        }
        results
    }

    fn encode_steps(results: &UncommittedResults, offset: InputOffset) -> StepBatch {
        let mut from = FoldPoint::from(offset);
        let mut steps = StepBatch::default();
        while from < results.get_end() {
            from = results.encode_step(
                Default::default(),
                from,
                StepDelta::Untracked,
                &mut Vec::new(),
                &mut steps,
            );
        }
        steps
    }

    #[test]
    fn holds_more_bytes_of_small_results_than_of_large_ones() {
        for (output_bytes, expected_mib) in [(64, 4), (16 << 10, 1)] {
            let mut results = UncommittedResults::new(create_position(0, 1));
            while !results.is_full() {
                results.get_output_buffer().extend(vec![0; output_bytes]);
                results.record_transaction(
                    create_position(results.get_end().offset.0 + 1, 1),
                    InputDigest::default(),
                );
            }
            assert_eq!(results.get_size_bytes() >> 20, expected_mib);
        }
    }

    #[test]
    fn ends_steps_at_snapshot_points_and_deployment_boundaries() {
        let steps = encode_steps(&create_results(), InputOffset(0));
        let summaries: Vec<_> = (steps.iter().map(Result::unwrap))
            .map(|step| (step.expected, step.is_snapshot_point, step.migrations.len()))
            .collect();
        let expected = [(0, true, 0), (2, false, 0), (4, false, 1)]
            .map(|(offset, is_point, count)| (create_position(offset, 1), is_point, count));
        assert_eq!(summaries, expected);
    }

    #[test]
    fn timers_that_precede_a_deployment_boundary_have_a_step_of_their_own() {
        let mut results = UncommittedResults::new(create_position(0, 1));
        results.record_transaction(create_position(1, 1), InputDigest::default());
        for timer_count in 1..=2 {
            results.record_effects(Vec::new(), Some(TimerSummary::default()));
            let position = Position { timer_count, ..create_position(1, 1) };
            results.record_transaction(position, InputDigest::default());
        }
        results.record_migration(MigrationVerdict::Migrated);
        results.record_transaction(create_position(2, 2), InputDigest::default());
        let steps = encode_steps(&results, InputOffset(0));
        let ends = steps.iter().map(|step| step.unwrap().get_end());
        let ends = Vec::from_iter(ends.map(|end| (end.offset.0, end.timer_count)));
        assert_eq!(ends, [(1, 0), (1, 2), (2, 0)]);
    }

    #[test]
    fn timers_that_each_send_one_message_do_not_branch() {
        for (send_counts, expected) in [([1, 1, 1], 0), ([2, 1, 3], 2)] {
            let mut results = UncommittedResults::new(create_position(0, 1));
            // Two timers precede one input.
            for (send_count, (offset, timer_count)) in
                send_counts.into_iter().zip([(0, 1), (0, 2), (1, 0)])
            {
                let mut effects = Vec::new();
                let send = Effect::Send { app: "fees", key: "shop", data: b"" };
                (0..send_count).for_each(|_| encode_into(&send, &mut effects));
                results.record_effects(effects, Some(TimerSummary::default()));
                let position = Position { timer_count, ..create_position(offset, 1) };
                results.record_transaction(position, InputDigest::default());
            }
            let steps = encode_steps(&results, InputOffset(0));
            let counts = steps.iter().map(|step| step.unwrap().count_branching_transactions());
            assert_eq!(Vec::from_iter(counts), [expected]);
        }
    }

    #[test]
    fn resends_from_the_middle_of_a_step_after_a_trim() {
        let mut results = create_results();
        results.trim(InputOffset(3).into());
        assert_eq!(results.find_position(InputOffset(2).into()), None);
        let steps = encode_steps(&results, InputOffset(5));
        let step = steps.iter().next().unwrap().unwrap();
        assert_eq!((step.expected, step.input_count), (create_position(5, 2), 1));
        assert_eq!(step.migrations, []);
        let outputs: Vec<_> = step.decode_outputs().map(Result::unwrap).collect();
        assert_eq!(
            outputs,
            [StepOutput { input_index: 0, timer_id: None, body: OutputBody::Data(&[5]) }]
        );
    }
}
