//! The outputs that one uninterrupted run of `guest.wat` produces.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailfold_protocol::{
    MonotonicTime,
    records::{KeyedOutput, OutputBody},
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum InputKind {
    Plain,
    Trap,
    ExhaustGas,
    FillMemory,
    EmitLargeOutput,
    /// The model does not cover the inputs that follow its timer.
    SetTimer,
}

#[derive(Default)]
struct ExpectedWorkload {
    hash: u64,
    input_count: u64,
    output_count: u64,
    /// `None` for a rejection, with the time of the input.
    pending: VecDeque<(Option<u64>, MonotonicTime)>,
    max_latency: Duration,
}

#[derive(Default)]
pub struct Model {
    pub multiplier: u64,
    workloads: BTreeMap<String, ExpectedWorkload>,
}

impl Model {
    pub fn record_input(&mut self, now: MonotonicTime, key: &str, kind: InputKind) {
        let workload = self.workloads.entry(key.to_owned()).or_default();
        let hash = workload
            .hash
            .wrapping_mul(self.multiplier)
            .wrapping_add(kind as u64 + workload.input_count);
        let output = (!matches!(kind, InputKind::Trap | InputKind::ExhaustGas)).then_some(hash);
        workload.hash = output.unwrap_or(workload.hash);
        workload.input_count += 1;
        workload.pending.push_back((output, now));
    }

    pub fn check_output(&mut self, now: MonotonicTime, output: &KeyedOutput<'_>) {
        let workload = self.workloads.get_mut(output.key).expect("the workload has inputs");
        let (expected, sent_at) = workload.pending.pop_front().expect("an input has one output");
        let actual = match output.body {
            OutputBody::Data(data) => Some(u64::from_le_bytes(data[..8].try_into().unwrap())),
            OutputBody::Rejected { .. } => None,
        };
        assert_eq!((output.offset.0, actual), (workload.output_count, expected), "{}", output.key);
        workload.output_count += 1;
        workload.max_latency = workload.max_latency.max(now.duration_since(sent_at));
    }

    pub fn count_outputs(&self, key_prefix: &str) -> u64 {
        let workloads = self.workloads.iter().filter(|(key, _)| key.starts_with(key_prefix));
        workloads.map(|(_, workload)| workload.output_count).sum()
    }

    pub fn count_pending(&self) -> usize {
        self.workloads.values().map(|workload| workload.pending.len()).sum()
    }

    /// Returns the highest latency since the last call, of the workloads with `key_prefix`.
    pub fn take_max_latency(&mut self, key_prefix: &str) -> Duration {
        let workloads = self.workloads.iter_mut().filter(|(key, _)| key.starts_with(key_prefix));
        workloads.map(|(_, workload)| std::mem::take(&mut workload.max_latency)).max().unwrap()
    }
}
