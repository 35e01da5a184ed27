//! The results of a workload's inputs that are not yet known to be committed.
//!
//! They include the position after every input, so an agent can check its chain hash against
//! any committed position and resend from it, also when another agent cut its steps differently.
//!
//! # Invariants
//!
//! - `entries[i]` describes the input at offset `base.next_input_offset + i`.
//! - `outputs` holds the outputs of exactly those inputs, in order.

use std::collections::VecDeque;

use tailfold_protocol::{
    InputOffset, WorkloadIndex,
    codec::{decode_sequence, encode_into},
    deployment::MigrationVerdict,
    effect::Effect,
    input_digest::InputDigest,
    pause::Revision,
    prefetch::prefetch_range,
    step::{Position, Step, StepBatch, StepEffects, StepOutput},
};

/// A step ends with the input whose outputs reach this size.
const MAX_STEP_OUTPUT_BYTES: u64 = 256 << 10;

/// The range of the size limit. A workload can fold only that much in each commit's round
/// trip, so small results have the higher limit; see journal/hot-key-windows.md.
const SIZE_LIMITS_BYTES: (usize, usize) = (1 << 20, 4 << 20);
const SMALL_RESULT_BYTES: usize = 512;

/// A trim frees more unused capacity than this at once.
const MAX_UNUSED_OUTPUT_BYTES: usize = 128 << 10;

struct Entry {
    position: Position,
    input_digest: InputDigest,
    /// The size of all outputs that were recorded, up to and including this input's.
    outputs_end: u64,
    is_snapshot_point: bool,
}

pub struct UncommittedResults {
    base: Position,
    /// The size of the outputs that were trimmed.
    outputs_start: u64,
    entries: Vec<Entry>,
    /// [`StepOutput`] encodings. Their input indexes are assigned when a step is encoded.
    outputs: Vec<u8>,
    /// Each verdict, with the offset of the input that follows its migration.
    migrations: Vec<(InputOffset, MigrationVerdict)>,
    /// The [`Effect`] encodings of each input that has any, and their total size.
    effects: VecDeque<(InputOffset, Vec<u8>)>,
    effect_bytes: usize,
}

impl UncommittedResults {
    pub fn new(base: Position) -> Self {
        let (entries, outputs, migrations, effects) = Default::default();
        Self { base, outputs_start: 0, entries, outputs, migrations, effects, effect_bytes: 0 }
    }

    #[inline]
    pub fn get_start(&self) -> InputOffset {
        self.base.next_input_offset
    }

    #[inline]
    pub fn get_end(&self) -> InputOffset {
        self.get_start() + self.entries.len() as u64
    }

    #[inline]
    pub fn get_size_bytes(&self) -> usize {
        self.outputs.len() + self.effect_bytes + self.entries.len() * size_of::<Entry>()
    }

    /// Returns whether the workload must stop folding until a commit.
    #[inline]
    pub fn is_full(&self) -> bool {
        let (min_bytes, max_bytes) = SIZE_LIMITS_BYTES;
        self.get_size_bytes()
            >= (self.entries.len() * SMALL_RESULT_BYTES).clamp(min_bytes, max_bytes)
    }

    /// Returns the buffer that receives the next input's outputs before [`Self::record_input`].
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

    /// Records the effects of the next input.
    #[inline]
    pub fn record_effects(&mut self, effects: Vec<u8>) {
        if !effects.is_empty() {
            self.effect_bytes += effects.len();
            self.effects.push_back((self.get_end(), effects));
        }
    }

    /// Records a migration that precedes the next input.
    pub fn record_migration(&mut self, verdict: MigrationVerdict) {
        self.migrations.push((self.get_end(), verdict));
    }

    #[inline]
    pub fn record_input(&mut self, position: Position, input_digest: InputDigest) {
        let outputs_end = self.outputs_start + self.outputs.len() as u64;
        self.entries.push(Entry { position, input_digest, outputs_end, is_snapshot_point: false });
    }

    /// Makes a step end at the current end and declare a snapshot point.
    pub fn mark_snapshot_point(&mut self) {
        if let Some(entry) = self.entries.last_mut() {
            entry.is_snapshot_point = true;
        }
    }

    /// Returns `None` if `offset` is outside `start..=end`.
    pub fn find_position(&self, offset: InputOffset) -> Option<Position> {
        self.find_cursor(offset).map(|(position, _)| position)
    }

    #[inline]
    fn find_cursor(&self, offset: InputOffset) -> Option<(Position, u64)> {
        match offset.0.checked_sub(self.get_start().0)?.checked_sub(1) {
            None => Some((self.base, self.outputs_start)),
            Some(index) => {
                self.entries.get(index as usize).map(|entry| (entry.position, entry.outputs_end))
            }
        }
    }

    /// Discards the results of the inputs below `offset`.
    #[inline]
    pub fn trim(&mut self, offset: InputOffset) {
        let offset = offset.min(self.get_end());
        if offset > self.get_start()
            && let Some((base, outputs_start)) = self.find_cursor(offset)
        {
            self.entries.drain(..(offset.0 - self.get_start().0) as usize);
            self.outputs.drain(..(outputs_start - self.outputs_start) as usize);
            self.migrations.retain(|(input_offset, _)| *input_offset >= offset);
            while let Some((_, effects)) = self.effects.pop_front_if(|(input, _)| *input < offset) {
                self.effect_bytes -= effects.len();
            }
            (self.base, self.outputs_start) = (base, outputs_start);
            if self.outputs.capacity() > MAX_UNUSED_OUTPUT_BYTES + 4 * self.outputs.len() {
                self.shrink_buffers();
            }
        }
    }

    /// Frees the capacity that a burst left.
    pub fn shrink_buffers(&mut self) {
        self.effects.shrink_to(self.effects.len() * 2);
        self.entries.shrink_to(16.max(self.entries.len() * 2));
        self.outputs.shrink_to(1024.max(self.outputs.len() * 2));
    }

    /// Appends a step that starts at `from`, which must be in `start..end`, and returns its end.
    #[inline]
    pub fn encode_step(
        &self,
        (workload, revision): (WorkloadIndex, Revision),
        from: InputOffset,
        scratch: &mut Vec<u8>,
        steps: &mut StepBatch,
    ) -> InputOffset {
        let (expected, step_start) = self.find_cursor(from).expect("the results contains `from`");
        let entries = &self.entries[(from.0 - self.get_start().0) as usize..];
        let (mut last, mut input_count, mut cursor) = (&entries[0], 0, step_start);
        scratch.clear();
        let mut first_fault = None;
        let mut effect_index = self.effects.partition_point(|(offset, _)| *offset < from);
        let mut step_effects = Vec::new();
        'entries: for entry in entries {
            if entry.position.deployment != last.position.deployment {
                break;
            }
            let range = cursor - self.outputs_start..entry.outputs_end - self.outputs_start;
            let outputs = &self.outputs[range.start as usize..range.end as usize];
            for output in decode_sequence::<StepOutput<'_>>(outputs) {
                let body = output.expect("the runtime encoded the output").body;
                // The shard can pause a workload only at the start of a step. If it commits the fault
                // that starts one, it also commits later faults of that kind.
                if let Some((kind, _)) = body.find_fault() {
                    first_fault = first_fault.or((input_count == 0).then_some(kind));
                    if first_fault != Some(kind) {
                        break 'entries;
                    }
                }
                encode_into(&StepOutput { input_index: input_count, body }, scratch);
            }
            if let Some((offset, effects)) = self.effects.get(effect_index)
                && *offset < entry.position.next_input_offset
            {
                step_effects.reserve(effects.len() + 16);
                for effect in decode_sequence::<Effect<'_>>(effects) {
                    encode_into(
                        &(input_count, effect.expect("the runtime encoded it")),
                        &mut step_effects,
                    );
                }
                effect_index += 1;
            }
            (last, input_count, cursor) = (entry, input_count + 1, entry.outputs_end);
            let size_bytes = cursor - step_start + step_effects.len() as u64;
            if entry.is_snapshot_point || size_bytes >= MAX_STEP_OUTPUT_BYTES {
                break;
            }
        }
        let migrations = self.migrations.iter().filter(|(offset, _)| *offset == from);
        steps.push(&Step {
            workload,
            expected,
            revision,
            migrations: migrations.map(|(_, verdict)| verdict.clone()).collect(),
            input_count,
            chain_hash: last.position.chain_hash,
            is_snapshot_point: last.is_snapshot_point,
            outputs: scratch,
            effects: StepEffects(&step_effects),
            input_digest: entries[..input_count as usize]
                .iter()
                .map(|entry| entry.input_digest)
                .sum(),
        });
        last.position.next_input_offset
    }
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
            let output = StepOutput { input_index: 0, body: OutputBody::Data(&[offset]) };
            encode_into(&output, results.get_output_buffer());
            let position = create_position(u64::from(offset) + 1, 1 + u32::from(offset >= 4));
            results.record_input(position, InputDigest::default());
        }
        results
    }

    fn encode_steps(results: &UncommittedResults, mut from: InputOffset) -> StepBatch {
        let mut steps = StepBatch::default();
        while from < results.get_end() {
            from = results.encode_step(Default::default(), from, &mut Vec::new(), &mut steps);
        }
        steps
    }

    #[test]
    fn holds_more_bytes_of_small_results_than_of_large_ones() {
        for (output_bytes, expected_mib) in [(64, 4), (16 << 10, 1)] {
            let mut results = UncommittedResults::new(create_position(0, 1));
            while !results.is_full() {
                results.get_output_buffer().extend(vec![0; output_bytes]);
                results.record_input(
                    create_position(results.get_end().0 + 1, 1),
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
    fn resends_from_the_middle_of_a_step_after_a_trim() {
        let mut results = create_results();
        results.trim(InputOffset(3));
        assert_eq!(results.find_position(InputOffset(2)), None);
        let steps = encode_steps(&results, InputOffset(5));
        let step = steps.iter().next().unwrap().unwrap();
        assert_eq!((step.expected, step.input_count), (create_position(5, 2), 1));
        assert_eq!(step.migrations, []);
        let outputs: Vec<_> = step.decode_outputs().map(Result::unwrap).collect();
        assert_eq!(outputs, [StepOutput { input_index: 0, body: OutputBody::Data(&[5]) }]);
    }
}
