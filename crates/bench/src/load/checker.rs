//! Compares one workload's outputs with a native reference fold of its acknowledged inputs.
//!
//! The fold needs each input's timestamp, which only its acknowledgement carries, and an output can
//! overtake that acknowledgement. So expected and received outputs wait in two queues and are
//! compared pairwise.
//!
//! Timers and messages add inputs that no producer sent. In a workload that has them, the queues hold
//! only the producer's inputs and outputs, without their offsets, and an [`EffectChecker`] the rest.
//!
//! # Invariants
//!
//! - At most one of the queues is non-empty, so memory is proportional to the inputs in flight.
//! - A workload reports at most one violation, because one fault shifts every later output.

use std::collections::VecDeque;

use tailfold_protocol::{
    InputOffset,
    records::{InputRecord, KeyedOutput, OutputBody},
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::effects::EffectChecker;
use crate::{
    guests::{ReferenceFold, synthetic::Effect},
    violation::{Promise, Violations},
};

/// When an input was due and when the client accepted it.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendTimes {
    pub scheduled_us: u64,
    pub sent_us: u64,
}

/// An input whose last output was received and is correct.
#[derive(Clone, Copy, Debug)]
pub struct Completion {
    /// The workload's popularity rank.
    pub rank: u32,
    pub scheduled_us: u64,
    pub received_us: u64,
    /// The time for which this input was due and the workload delivered no output.
    pub stall_us: u64,
    /// Like `stall_us`, without the time for which the input waited in the generator.
    pub stall_after_send_us: u64,
}

/// What the checkers of one partition have found.
#[derive(Default)]
pub struct Findings {
    pub completions: Vec<Completion>,
    /// The rank, the effect and its send time or deadline, of each output of a timer or a message.
    pub effect_outputs: Vec<(u32, Effect, u64)>,
    pub violations: Violations,
    pub checked_output_count: u64,
    /// Inputs, timers and messages that completed, or whose workload has a violation.
    pub resolved_input_count: u64,
}

impl Findings {
    fn add_matched_effect(&mut self) {
        self.checked_output_count += 1;
        self.resolved_input_count += 1;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct OutputSummary {
    input_offset: InputOffset,
    body_hash: u64,
}

impl OutputSummary {
    fn new(input_offset: InputOffset, body: OutputBody<'_>) -> Self {
        // The text of a rejection's reason is not part of the guest's behavior.
        let body_hash = match body {
            OutputBody::Data(data) => xxh3_64(data),
            OutputBody::Rejected { .. } => 0,
        };
        Self { input_offset, body_hash }
    }
}

struct ExpectedOutput {
    summary: OutputSummary,
    times: SendTimes,
    is_last_of_input: bool,
}

/// A hash over the first `length` records of a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogHash {
    pub length: u64,
    hash: u64,
}

impl LogHash {
    pub fn add_input(&mut self, input: &InputRecord<'_>) {
        self.add_record([input.offset.0, input.timestamp.0 as u64, xxh3_64(input.data)]);
    }

    pub fn add_output(&mut self, output: &KeyedOutput<'_>) {
        let summary = OutputSummary::new(output.input_offset, output.body);
        self.add_record([output.offset.0, output.input_offset.0, summary.body_hash]);
    }

    fn add_record(&mut self, fields: [u64; 3]) {
        self.hash = xxh3_64_with_seed(fields.map(u64::to_le_bytes).as_flattened(), self.hash);
        self.length += 1;
    }
}

pub struct WorkloadChecker {
    key: String,
    pub acknowledged_inputs: LogHash,
    pub received_outputs: LogHash,
    rank: u32,
    fold: Box<dyn ReferenceFold>,
    expected: VecDeque<ExpectedOutput>,
    /// With the time of receipt.
    received: VecDeque<(OutputSummary, u64)>,
    effects: Option<Box<EffectChecker>>,
    last_delivery_us: u64,
    has_violation: bool,
}

impl WorkloadChecker {
    pub fn new(key: String, rank: u32, fold: Box<dyn ReferenceFold>) -> Self {
        Self {
            key,
            acknowledged_inputs: LogHash::default(),
            received_outputs: LogHash::default(),
            rank,
            fold,
            expected: VecDeque::new(),
            received: VecDeque::new(),
            effects: None,
            last_delivery_us: 0,
            has_violation: false,
        }
    }

    /// Makes the checker accept the outputs of timers and messages.
    pub fn enable_effects(&mut self) {
        self.effects = Some(Box::default());
    }

    /// Records that an acknowledged input causes an output of this workload.
    pub fn record_effect_cause(&mut self, effect: Effect, findings: &mut Findings) {
        let effects = self.effects.as_mut().expect("the workload has effect inputs");
        if self.has_violation {
            findings.resolved_input_count += 1;
        } else if effects.record_cause(effect) {
            findings.add_matched_effect();
        }
    }

    fn mask_offset(&self, input_offset: InputOffset) -> InputOffset {
        if self.effects.is_some() { InputOffset(0) } else { input_offset }
    }

    /// Folds an acknowledged input. Inputs must be passed in the order in which they were sent.
    pub fn record_input(
        &mut self,
        input: &InputRecord<'_>,
        times: SendTimes,
        findings: &mut Findings,
    ) {
        let expected_offset = InputOffset(self.acknowledged_inputs.length);
        if input.offset != expected_offset {
            let promise = if input.offset < expected_offset {
                Promise::DurableInputs
            } else {
                Promise::SavedOnce
            };
            let description = format!(
                "an append was acknowledged at offset={}, expected_offset={expected_offset}",
                input.offset
            );
            self.report_violation(promise, description, findings);
        }
        if self.has_violation {
            findings.resolved_input_count += 1;
            return;
        }
        self.acknowledged_inputs.add_input(input);
        let previous_length = self.expected.len();
        let input_offset = self.mask_offset(input.offset);
        self.fold.apply(input, &mut |body| {
            let summary = OutputSummary::new(input_offset, body);
            self.expected.push_back(ExpectedOutput { summary, times, is_last_of_input: false });
        });
        match self.expected.range_mut(previous_length..).next_back() {
            Some(output) => output.is_last_of_input = true,
            None => findings.resolved_input_count += 1,
        }
        while !self.expected.is_empty()
            && let Some((summary, received_us)) = self.received.pop_front()
        {
            self.compare_output(summary, received_us, findings);
        }
    }

    pub fn record_output(
        &mut self,
        output: &KeyedOutput<'_>,
        received_us: u64,
        findings: &mut Findings,
    ) {
        if output.offset.0 != self.received_outputs.length {
            let description = format!(
                "the subscriber received offset={}, expected_offset={}",
                output.offset, self.received_outputs.length
            );
            self.report_violation(Promise::ExactOutputs, description, findings);
        }
        if self.has_violation {
            return;
        }
        self.received_outputs.add_output(output);
        if let Some(effects) = &mut self.effects
            && let Some((effect, due_us)) = Effect::decode_output(output.body)
        {
            findings.effect_outputs.push((self.rank, effect, due_us));
            return match effects.record_output(effect) {
                Ok(true) => findings.add_matched_effect(),
                Ok(false) => {}
                Err(description) => {
                    self.report_violation(Promise::ExactOutputs, description, findings)
                }
            };
        }
        let summary = OutputSummary::new(self.mask_offset(output.input_offset), output.body);
        if self.expected.is_empty() {
            self.received.push_back((summary, received_us));
        } else {
            self.compare_output(summary, received_us, findings);
        }
    }

    /// Reports outputs that are missing or in excess at the end of a run.
    pub fn check_end(&mut self, findings: &mut Findings) {
        let description = if let Some(ExpectedOutput { summary, .. }) = self.expected.front() {
            let (count, input_offset) = (self.expected.len(), summary.input_offset);
            format!("{count} outputs were never received, from input_offset={input_offset}")
        } else if let Some((summary, _)) = self.received.front() {
            let (count, input_offset) = (self.received.len(), summary.input_offset);
            format!("{count} outputs match no acknowledged input, from input_offset={input_offset}")
        } else if let Some(mismatch) =
            self.effects.as_ref().and_then(|effects| effects.find_mismatch())
        {
            mismatch
        } else {
            return;
        };
        self.report_violation(Promise::ExactOutputs, description, findings);
    }

    /// Returns the scheduled time from which the workload has been stalled, if an input waits.
    pub fn get_stall_start_us(&self) -> Option<u64> {
        Some(self.expected.front()?.times.scheduled_us.max(self.last_delivery_us))
    }

    /// Returns the offset and the value of the reference state.
    pub fn sample_state(&self) -> (InputOffset, serde_json::Value) {
        (InputOffset(self.acknowledged_inputs.length), self.fold.query_state())
    }

    pub fn has_outputs_before(&self, offset: InputOffset) -> bool {
        self.expected.front().is_none_or(|output| output.summary.input_offset >= offset)
    }

    /// Records the workload's first violation and stops checking it.
    pub fn report_violation(
        &mut self,
        promise: Promise,
        description: String,
        findings: &mut Findings,
    ) {
        if !std::mem::replace(&mut self.has_violation, true) {
            findings.violations.add(promise, &self.key, description);
        }
        let abandoned_inputs = self.expected.drain(..).filter(|output| output.is_last_of_input);
        findings.resolved_input_count += abandoned_inputs.count() as u64;
        findings.resolved_input_count +=
            self.effects.as_mut().map_or(0, |effects| effects.clear_effects());
        self.received.clear();
    }

    fn compare_output(&mut self, actual: OutputSummary, received_us: u64, findings: &mut Findings) {
        let ExpectedOutput { summary, times, is_last_of_input } = self.expected[0];
        if actual != summary {
            let description = format!(
                "an output differs from the reference: expected {summary:?}, actual {actual:?}"
            );
            return self.report_violation(Promise::ExactOutputs, description, findings);
        }
        self.expected.pop_front();
        findings.checked_output_count += 1;
        if is_last_of_input {
            let measure_stall =
                |start_us: u64| received_us.saturating_sub(start_us.max(self.last_delivery_us));
            findings.resolved_input_count += 1;
            findings.completions.push(Completion {
                rank: self.rank,
                scheduled_us: times.scheduled_us,
                received_us,
                stall_us: measure_stall(times.scheduled_us),
                stall_after_send_us: measure_stall(times.sent_us),
            });
            self.last_delivery_us = received_us;
        }
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::{OutputOffset, OutputSequence, Timestamp};

    use super::*;
    use crate::guests::digest::{self, DigestFold, Operation};

    const INPUT_COUNT: u64 = 6;

    /// The input offset and the data of each output.
    type Outputs = Vec<(InputOffset, Vec<u8>)>;

    fn visit_inputs(mut visit: impl FnMut(&InputRecord<'_>)) {
        for offset in 0..INPUT_COUNT {
            let data = &digest::encode_input(Operation::Mix, 2, offset);
            visit(&InputRecord {
                offset: InputOffset(offset),
                timestamp: Timestamp(7),
                data,
                cause: Default::default(),
            });
        }
    }

    /// Checks a subscription with dense offsets whose correct outputs `corrupt` has changed.
    fn check_outputs(outputs_arrive_first: bool, corrupt: impl Fn(&mut Outputs)) -> Findings {
        let (mut fold, mut outputs) = (DigestFold::default(), Outputs::new());
        visit_inputs(|input| {
            fold.apply(input, &mut |body| match body {
                OutputBody::Data(data) => outputs.push((input.offset, data.to_vec())),
                OutputBody::Rejected { .. } => unreachable!(),
            });
        });
        corrupt(&mut outputs);

        let mut checker = WorkloadChecker::new("key".into(), 0, Box::new(DigestFold::default()));
        let mut findings = Findings::default();
        for is_output_phase in [outputs_arrive_first, !outputs_arrive_first] {
            if !is_output_phase {
                let times = SendTimes { scheduled_us: 100, sent_us: 400 };
                visit_inputs(|input| checker.record_input(input, times, &mut findings));
                continue;
            }
            for (offset, (input_offset, data)) in (0..).zip(&outputs) {
                let output = KeyedOutput {
                    is_imported: false,
                    timer_id: None,
                    sequence: OutputSequence(offset),
                    commit_time_ms: None,
                    key: "key",
                    offset: OutputOffset(offset),
                    input_offset: *input_offset,
                    body: OutputBody::Data(data),
                };
                checker.record_output(&output, 1000 + 10 * input_offset.0, &mut findings);
            }
        }
        checker.check_end(&mut findings);
        assert_eq!(findings.resolved_input_count, INPUT_COUNT);
        findings
    }

    fn assert_detected(corrupt: impl Fn(&mut Outputs)) {
        for outputs_arrive_first in [false, true] {
            let violations = check_outputs(outputs_arrive_first, &corrupt).violations;
            assert_eq!(violations.count, 1, "{violations}");
            assert_eq!(violations.examples[0].promise, Promise::ExactOutputs);
        }
    }

    #[test]
    fn accepts_correct_outputs_and_measures_stalls() {
        for outputs_arrive_first in [false, true] {
            let findings = check_outputs(outputs_arrive_first, |_| {});
            assert_eq!(findings.violations.count, 0);
            assert_eq!(findings.checked_output_count, 2 * INPUT_COUNT);
            let stalls: Vec<_> = findings.completions.iter().map(|input| input.stall_us).collect();
            assert_eq!(stalls, [900, 10, 10, 10, 10, 10]);
            assert_eq!(findings.completions[0].stall_after_send_us, 600);
        }
    }

    #[test]
    fn detects_lost_output() {
        assert_detected(|outputs| drop(outputs.remove(3)));
        assert_detected(|outputs| drop(outputs.pop()));
    }

    #[test]
    fn detects_repeated_output() {
        assert_detected(|outputs| outputs.insert(3, outputs[3].clone()));
        assert_detected(|outputs| outputs.extend_from_within(outputs.len() - 1..));
    }

    #[test]
    fn detects_reordered_outputs() {
        assert_detected(|outputs| outputs.swap(2, 3));
        assert_detected(|outputs| outputs.swap(3, 4));
    }

    #[test]
    fn detects_altered_output() {
        assert_detected(|outputs| outputs[5].1[7] ^= 1);
        assert_detected(|outputs| outputs[5].0 = InputOffset(3));
    }

    #[test]
    fn detects_gap_in_acknowledged_offsets() {
        let mut checker = WorkloadChecker::new("key".into(), 0, Box::new(DigestFold::default()));
        let mut findings = Findings::default();
        visit_inputs(|input| {
            if input.offset != InputOffset(2) {
                checker.record_input(input, SendTimes::default(), &mut findings);
            }
        });
        assert_eq!(findings.violations.examples[0].promise, Promise::SavedOnce);
    }
}
