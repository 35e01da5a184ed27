//! Measures the time from an input's timestamp to the commit of its step.
//!
//! Each workload has at most one sampled input. Its latency is weighted by the inputs processed
//! since the workload's previous sample, so the histogram counts every input. One step of the
//! shard at a time is timed from its arrival to its commit.

use std::time::Duration;

use tailfold_dispatch::WorkloadMap;
use tailfold_protocol::{
    InputOffset, MonotonicTime, Timestamp, WorkloadIndex,
    records::InputRecord,
    shard::{LATENCY_BUCKET_COUNT, select_latency_bucket},
    step::{Step, StepBatch, StepVerdict},
    wait::MAX_WAIT,
};

/// In a recent mean, the earlier value weighs as much as this many inputs or steps.
const HISTORY_WEIGHT: u64 = 16;

/// Adds `weight` samples of `time`. A `mean_us` of 0 has no history.
#[inline]
fn update_mean(mean_us: &mut u32, time: Duration, weight: u32) {
    let history_weight = if *mean_us == 0 { 0 } else { HISTORY_WEIGHT };
    // The limits keep the products within 64 bits, and the divisor positive.
    let (time_us, weight) =
        (time.as_micros().min(u32::MAX.into()) as u64, u64::from(weight.clamp(1, 1 << 20)));
    *mean_us = ((u64::from(*mean_us) * history_weight + time_us * weight)
        / (history_weight + weight)) as u32;
}

#[derive(Clone, Copy, Default)]
struct Sample {
    input: Option<(InputOffset, Timestamp)>,
    weight: u32,
    recent_latency_us: u32,
}

pub struct LatencyRecorder {
    samples: WorkloadMap<Sample>,
    pub bucket_counts: Vec<u64>,
    /// The workload, the first input and the arrival time.
    timed_step: Option<(WorkloadIndex, InputOffset, MonotonicTime)>,
    recent_commit_us: u32,
}

impl Default for LatencyRecorder {
    fn default() -> Self {
        Self {
            samples: WorkloadMap::default(),
            bucket_counts: vec![0; LATENCY_BUCKET_COUNT],
            timed_step: None,
            recent_commit_us: 0,
        }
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
        sample.weight = sample.weight.saturating_add(step.input_count);
        let end = step.expected.next_input_offset + u64::from(step.input_count);
        if let Some((_, timestamp)) = sample.input.take_if(|(offset, _)| *offset < end) {
            let (latency, weight) =
                (now.duration_since(timestamp), std::mem::take(&mut sample.weight));
            self.bucket_counts[select_latency_bucket(latency)] += u64::from(weight);
            update_mean(&mut sample.recent_latency_us, latency, weight);
        }
    }

    pub fn record_received_steps(&mut self, now: MonotonicTime, steps: &StepBatch) {
        // A step that is never proposed has no verdict.
        if self
            .timed_step
            .is_none_or(|(_, _, arrived_at)| now.duration_since(arrived_at) > MAX_WAIT)
        {
            let step = steps.iter().next().and_then(Result::ok);
            self.timed_step =
                step.map(|step| (step.workload, step.expected.next_input_offset, now));
        }
    }

    #[inline]
    pub fn record_verdict(&mut self, now: MonotonicTime, step: &Step<'_>, verdict: StepVerdict) {
        let timed_step = self.timed_step.take_if(|(workload, offset, _)| {
            *workload == step.workload && *offset <= step.expected.next_input_offset
        });
        if let Some((_, _, arrived_at)) = timed_step
            && verdict == StepVerdict::Committed
        {
            update_mean(&mut self.recent_commit_us, now.duration_since(arrived_at), 1);
        }
    }

    pub fn get_recent_latency(&self, workload: WorkloadIndex) -> Duration {
        let sample = self.samples.get(workload).copied().unwrap_or_default();
        Duration::from_micros(sample.recent_latency_us.into())
    }

    pub fn get_recent_commit_time(&self) -> Duration {
        Duration::from_micros(self.recent_commit_us.into())
    }

    /// The duration of a pause is not latency.
    pub fn discard_sample(&mut self, workload: WorkloadIndex) {
        self.samples.get_or_default(workload).input = None;
    }
}
