//! Estimates the CPU time that each bucket of one application asks for.
//!
//! The demand is the leader's own count of arriving inputs times the cost that agents measure for
//! one. Completed work would understate it exactly where an agent is overloaded.

use std::time::Duration;

use tailfold_protocol::{MonotonicTime, agent::FoldUsage};

/// The time constants of the two moving counts of arrivals. The short one follows a hot key within
/// a few samples, and the long one has enough arrivals of a small key.
const WINDOWS: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(4)];
/// The short count overrides the long one where they differ by this many standard deviations.
const SIGNIFICANCE: f32 = 1.5;
/// A new cost replaces the previous one after about this many inputs.
const COST_WINDOW_INPUT_COUNT: f32 = 32.0;
/// An agent spends up to this much on the frames, the thread and the step of one input.
const MAX_INPUT_OVERHEAD_NS: f32 = 50_000.0;
/// Cheap inputs share frames, and cost about this many times their fold besides.
const INPUT_OVERHEAD_FACTOR: f32 = 4.0;

/// A moving average of the CPU time of an input.
#[derive(Clone, Copy, Default)]
pub(super) struct InputCost {
    input_count: f32,
    cpu_ns: f32,
}

impl InputCost {
    pub fn record_usage(&mut self, usage: FoldUsage) {
        let input_count = usage.input_count as f32;
        let retained = COST_WINDOW_INPUT_COUNT / (COST_WINDOW_INPUT_COUNT + input_count);
        self.input_count = self.input_count * retained + input_count;
        self.cpu_ns = self.cpu_ns * retained + usage.cpu_ns as f32;
    }

    /// Returns `None` before `min_input_count` inputs.
    pub fn get_mean_ns(&self, min_input_count: u8) -> Option<f32> {
        (self.input_count >= min_input_count.into()).then(|| self.cpu_ns / self.input_count)
    }
}

#[derive(Clone, Copy, Default)]
struct BucketDemand {
    /// By [`WINDOWS`].
    counts: [f32; 2],
    cost: InputCost,
}

pub(super) struct Demand {
    /// By bucket: the inputs since `updated_at`.
    arrival_counts: Vec<u32>,
    has_arrivals: bool,
    buckets: Vec<BucketDemand>,
    /// By [`WINDOWS`]: the sum of the counts, and the seconds that they cover.
    total_counts: [f32; 2],
    durations_s: [f32; 2],
    updated_at: MonotonicTime,
}

impl Demand {
    pub fn new(now: MonotonicTime, bucket_count: usize) -> Self {
        Self {
            arrival_counts: vec![0; bucket_count],
            has_arrivals: false,
            buckets: vec![BucketDemand::default(); bucket_count],
            total_counts: [0.0; 2],
            durations_s: [0.0; 2],
            updated_at: now,
        }
    }

    #[inline]
    pub fn record_input(&mut self, bucket: usize) {
        self.arrival_counts[bucket] += 1;
        self.has_arrivals = true;
    }

    pub fn record_usage(&mut self, bucket: usize, usage: FoldUsage) {
        self.buckets[bucket].cost.record_usage(usage);
    }

    /// Returns whether the long window has about no input, so that every demand is 0.
    pub fn is_idle(&self) -> bool {
        !self.has_arrivals && self.total_counts[1] < 0.01
    }

    /// Adds the arrivals to the moving counts.
    pub fn update_counts(&mut self, now: MonotonicTime) {
        let duration = now.duration_since(self.updated_at);
        if duration.is_zero() {
            return;
        }
        self.updated_at = now;
        let retained = WINDOWS.map(|window| (-duration.div_duration_f32(window)).exp());
        let add_value = |sums: &mut [f32; 2], value: f32| {
            // The offset keeps a sum from becoming subnormal, which is slow.
            *sums = [0, 1].map(|index| sums[index] * retained[index] + (value + 1e-20));
        };
        add_value(&mut self.durations_s, duration.as_secs_f32());
        if self.is_idle() {
            return;
        }
        let mut total_count = 0;
        for (bucket, count) in self.buckets.iter_mut().zip(&mut self.arrival_counts) {
            total_count += *count;
            add_value(&mut bucket.counts, std::mem::take(count) as f32);
        }
        add_value(&mut self.total_counts, total_count as f32);
        self.has_arrivals = false;
    }

    /// Returns the inputs per second of `bucket`.
    pub fn estimate_rate(&self, bucket: usize) -> f32 {
        let [short_count, long_count] = self.buckets[bucket].counts;
        if long_count < 1e-3 {
            return 0.0;
        }
        // The bucket's long-term share of the application's current rate.
        let expected_count = long_count * self.total_counts[0] / self.total_counts[1];
        // The variance of a moving count of Poisson arrivals is about half of its mean.
        let margin = SIGNIFICANCE * (short_count / 2.0 + 1.0).sqrt();
        let count = match (short_count - expected_count).abs() > margin {
            true => short_count,
            false => expected_count,
        };
        count / self.durations_s[0]
    }

    /// Returns the CPU seconds of one input of `bucket`. `default_input_ns` applies until it has a cost.
    pub fn estimate_input_s(&self, bucket: usize, default_input_ns: f32) -> f32 {
        let input_ns = self.buckets[bucket].cost.get_mean_ns(1).unwrap_or(default_input_ns);
        (input_ns + MAX_INPUT_OVERHEAD_NS.min(input_ns * INPUT_OVERHEAD_FACTOR)) / 1e9
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends `counts[bucket]` inputs in each of `step_count` steps of 50 ms.
    fn run_inputs(demand: &mut Demand, step_count: u32, counts: [u32; 2]) -> [u32; 2] {
        for _ in 0..step_count {
            for (bucket, count) in counts.into_iter().enumerate() {
                (0..count).for_each(|_| demand.record_input(bucket));
            }
            demand.update_counts(demand.updated_at + Duration::from_millis(50));
        }
        let cores = [0, 1]
            .map(|bucket| demand.estimate_rate(bucket) * demand.estimate_input_s(bucket, 450e3));
        cores.map(|cores| (cores * 100.0).round() as u32)
    }

    #[test]
    fn follows_a_new_hot_key_within_a_few_samples_and_uses_its_own_cost() {
        let mut demand = Demand::new(MonotonicTime(0), 2);
        assert_eq!(run_inputs(&mut demand, 200, [40, 1]), [40, 1]);
        assert_eq!(run_inputs(&mut demand, 4, [1, 40]), [6, 35]);
        demand.record_usage(1, FoldUsage { input_count: 10, cpu_ns: 9_500_000 });
        assert_eq!(run_inputs(&mut demand, 400, [1, 40]), [1, 80]);
    }
}
