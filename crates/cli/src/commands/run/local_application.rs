//! One application's workloads, timers and messages in memory, on a simulated clock.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use anyhow::ensure;
use tailfold_protocol::{
    Timestamp,
    codec::{decode_sequence, encode_value},
    effect::{Effect, EncodedCause, InputCause},
    records::InputRecord,
    step::Position,
    timer::NextTimer,
};
use tailfold_runtime::{InputOutcome, Program, TableSource, Workload};

/// More messages than this at one time are taken for an endless loop.
const MAX_CAUSED_INPUT_COUNT: usize = 1_000_000;

/// The result of one input or timer.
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
    tables: Arc<dyn TableSource>,
    time: Timestamp,
    /// The deadline of each workload's next timer. An earlier value stays until its time.
    deadlines: BTreeSet<(Timestamp, String)>,
    messages: VecDeque<QueuedMessage>,
    /// Since the last input from the file, or the last advance of `time`.
    caused_input_count: usize,
    outputs: Vec<u8>,
}

impl<O: FoldObserver> LocalApplication<O> {
    pub fn new(
        program: Program,
        tables: Arc<dyn TableSource>,
        time: Timestamp,
        observer: O,
    ) -> Self {
        let (workloads, deadlines, messages, caused_input_count, outputs) = Default::default();
        Self {
            observer,
            workloads,
            program,
            tables,
            time,
            deadlines,
            messages,
            caused_input_count,
            outputs,
        }
    }

    pub fn create_workload(&mut self, key: &str) -> anyhow::Result<()> {
        if !self.workloads.contains_key(key) {
            let mut workload = Workload::new(&self.program)?;
            workload.set_key(key);
            workload.set_table_source(self.tables.clone());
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
            } else if self.deadlines.first().is_some_and(|(deadline, _)| *deadline <= end) {
                let (time, key) = self.deadlines.pop_first().expect("there is a first deadline");
                if time > self.time {
                    (self.time, self.caused_input_count) = (time, 0);
                }
                let next = self.workloads[&key].get_timers().build_summary().next;
                if let Some(NextTimer { timer_id, deadline, set_by }) =
                    next.filter(|next| next.deadline <= self.time)
                {
                    let cause = InputCause::Timer { timer_id, deadline, set_by };
                    self.fold_input(&key, &encode_value(&cause), &[])?;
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
        let (offset, app) =
            (workload.get_position().next_input_offset, &self.program.get_deployment().app_name);
        let input = InputRecord { offset, timestamp: self.time, data, cause: EncodedCause(cause) };
        let mut message_index = 0;
        while let position = workload.get_position()
            && position.next_input_offset == offset
        {
            self.outputs.clear();
            let outcome = workload.run_transaction(&input, 0, &mut self.outputs)?;
            let effects = workload.take_effects();
            for effect in decode_sequence(&effects) {
                let Effect::Send { app: receiver_app, key: receiver_key, data } = effect? else {
                    continue;
                };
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
            ensure!(
                self.caused_input_count <= MAX_CAUSED_INPUT_COUNT,
                "messages caused more than {MAX_CAUSED_INPUT_COUNT} inputs at {}; input {offset} of {key:?} seems to be part of an endless loop",
                self.time
            );
            let (outputs, effects) = (&self.outputs[..], &effects[..]);
            self.observer.handle_input(FoldedInput {
                key,
                workload,
                position,
                outcome,
                outputs,
                effects,
            })?;
        }
        let next = workload.get_timers().build_summary().next;
        self.deadlines.extend(next.map(|next| (next.deadline, key.to_owned())));
        Ok(())
    }
}
