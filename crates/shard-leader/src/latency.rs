//! Measures the time from an input's timestamp to the commit of its step.
//!
//! Each workload has at most one sampled input. Its latency is weighted by the inputs processed
//! since the workload's previous sample, so the histogram counts every input.

use tailfold_dispatch::WorkloadMap;
use tailfold_protocol::{
    InputOffset, Timestamp, WorkloadIndex,
    records::InputRecord,
    shard::{LATENCY_BUCKET_COUNT, select_latency_bucket},
    step::Step,
};

#[derive(Clone, Copy, Default)]
struct Sample {
    input: Option<(InputOffset, Timestamp)>,
    weight: u64,
}

pub struct LatencyRecorder {
    samples: WorkloadMap<Sample>,
    pub bucket_counts: Vec<u64>,
}

impl Default for LatencyRecorder {
    fn default() -> Self {
        Self { samples: WorkloadMap::default(), bucket_counts: vec![0; LATENCY_BUCKET_COUNT] }
    }
}

impl LatencyRecorder {
    pub fn get_size_bytes(&self) -> usize {
        self.samples.get_size_bytes()
    }

    #[inline]
    pub fn prefetch_workload(&self, workload: WorkloadIndex) {
        self.samples.prefetch_workload(workload);
    }

    #[inline]
    pub fn record_input(&mut self, workload: WorkloadIndex, input: &InputRecord<'_>) {
        self.samples.get_or_default(workload).input.get_or_insert((input.offset, input.timestamp));
    }

    #[inline]
    pub fn record_committed_step(&mut self, step: &Step<'_>, now: Timestamp) {
        let sample = self.samples.get_or_default(step.workload);
        sample.weight += u64::from(step.input_count);
        let end = step.expected.next_input_offset + u64::from(step.input_count);
        if let Some((_, timestamp)) = sample.input.take_if(|(offset, _)| *offset < end) {
            let bucket = select_latency_bucket(now.duration_since(timestamp));
            self.bucket_counts[bucket] += std::mem::take(&mut sample.weight);
        }
    }

    /// The duration of a pause is not latency.
    pub fn discard_sample(&mut self, workload: WorkloadIndex) {
        self.samples.get_or_default(workload).input = None;
    }
}
