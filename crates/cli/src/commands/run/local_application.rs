//! One application's workloads, timers and messages in memory, on a simulated clock.

use std::collections::{BTreeMap, VecDeque};

use anyhow::ensure;
use tailfold_protocol::{
    InputOffset, Timestamp,
    codec::{decode_sequence, encode_value},
    effect::{Effect, EncodedCause, InputCause, TimerId},
    records::InputRecord,
    step::Position,
};
use tailfold_runtime::{InputOutcome, Program, Workload};

/// More timers and messages than this at one time are taken for an endless loop.
const MAX_CAUSED_INPUT_COUNT: usize = 1_000_000;

/// The result of one input.
pub struct FoldedInput<'a> {
    pub key: &'a str,
    pub workload: &'a Workload,
    /// The position before the input.
    pub position: Position,
    pub outcome: InputOutcome,
    /// `StepOutput` encodings.
    pub outputs: &'a [u8],
    /// `Effect` encodings.
    pub effects: &'a [u8],
}

pub trait FoldObserver {
    fn handle_input(&mut self, input: FoldedInput<'_>) -> anyhow::Result<()>;
}

struct QueuedMessage {
    key: String,
    cause: Vec<u8>,
    data: Vec<u8>,
}

pub struct LocalApplication<O> {
    pub observer: O,
    pub workloads: BTreeMap<String, Workload>,
    program: Program,
    time: Timestamp,
    /// The input that set each timer. A cancelled or replaced timer stays until its deadline.
    timers: BTreeMap<(Timestamp, String, TimerId), InputOffset>,
    messages: VecDeque<QueuedMessage>,
    /// Since the last input from the file, or the last advance of `time`.
    caused_input_count: usize,
    outputs: Vec<u8>,
}

impl<O: FoldObserver> LocalApplication<O> {
    pub fn new(program: Program, time: Timestamp, observer: O) -> Self {
        let (workloads, timers, messages, caused_input_count, outputs) = Default::default();
        Self { observer, workloads, program, time, timers, messages, caused_input_count, outputs }
    }

    pub fn create_workload(&mut self, key: &str) -> anyhow::Result<()> {
        if !self.workloads.contains_key(key) {
            let mut workload = Workload::new(&self.program)?;
            workload.set_key(key);
            self.workloads.insert(key.to_owned(), workload);
        }
        Ok(())
    }

    /// Folds a producer's input at `time`, after the timers that are due by then.
    pub fn append_input(&mut self, time: Timestamp, key: &str, data: &[u8]) -> anyhow::Result<()> {
        self.advance_time(time)?;
        self.caused_input_count = 0;
        self.fold_input(key, &[], data)?;
        self.advance_time(time)
    }

    /// Delivers every message at once, and fires each timer up to `end` at its deadline.
    pub fn advance_time(&mut self, end: Timestamp) -> anyhow::Result<()> {
        loop {
            if let Some(QueuedMessage { key, cause, data }) = self.messages.pop_front() {
                self.fold_input(&key, &cause, &data)?;
            } else if let Some(timer) =
                self.timers.first_entry().filter(|timer| timer.key().0 <= end)
            {
                let ((deadline, key, timer_id), set_by) = timer.remove_entry();
                if deadline > self.time {
                    (self.time, self.caused_input_count) = (deadline, 0);
                }
                if self.workloads[&key].get_timers().get_deadline(timer_id) == Some(deadline) {
                    self.fold_input(
                        &key,
                        &encode_value(&InputCause::Timer { timer_id, deadline, set_by }),
                        &[],
                    )?;
                }
            } else {
                self.time = end;
                return Ok(());
            }
        }
    }

    fn fold_input(&mut self, key: &str, cause: &[u8], data: &[u8]) -> anyhow::Result<()> {
        self.create_workload(key)?;
        let workload = self.workloads.get_mut(key).expect("the workload was created");
        let (position, app) = (workload.get_position(), &self.program.get_deployment().app_name);
        let offset = position.next_input_offset;
        let input = InputRecord { offset, timestamp: self.time, data, cause: EncodedCause(cause) };
        self.outputs.clear();
        let outcome = workload.apply_input(&input, 0, &mut self.outputs)?;
        let (effects, mut message_index) = (workload.take_effects(), 0);
        for effect in decode_sequence(&effects) {
            match effect? {
                Effect::SetTimer { timer_id, deadline } => {
                    self.timers.insert((deadline, key.to_owned(), timer_id), offset);
                    self.caused_input_count += usize::from(deadline <= self.time);
                }
                Effect::CancelTimer { .. } => {}
                Effect::Send { app: receiver_app, key: receiver_key, data } => {
                    if receiver_app == app {
                        let cause = encode_value(&InputCause::Message {
                            app,
                            key,
                            sent_by: offset,
                            message_index,
                        });
                        self.messages.push_back(QueuedMessage {
                            key: receiver_key.into(),
                            cause,
                            data: data.into(),
                        });
                        self.caused_input_count += 1;
                    }
                    message_index += 1;
                }
            }
        }
        ensure!(
            self.caused_input_count <= MAX_CAUSED_INPUT_COUNT,
            "messages and due timers caused more than {MAX_CAUSED_INPUT_COUNT} inputs at {}; input {offset} of {key:?} seems to be part of an endless loop",
            self.time
        );
        self.observer.handle_input(FoldedInput {
            key,
            workload,
            position,
            outcome,
            outputs: &self.outputs,
            effects: &effects,
        })
    }
}
