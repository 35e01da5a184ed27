//! The open-loop schedule: which workload receives an input, and when.
//!
//! Each partition is an independent Poisson process whose rate is its share of the popularity. The
//! sum of the partitions is one Poisson process at the total rate, and a blocked partition delays
//! no other. A schedule depends only on its seed, never on the responses of the cluster.

use std::ops::Range;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rand_distr::{Exp1, weighted::WeightedAliasIndex};

/// Bounds the search in a partition whose workloads are all inactive.
const MAX_REDRAW_COUNT: usize = 16;

/// The total input rate over time.
#[derive(Clone, Debug)]
pub struct RateProfile {
    pub inputs_per_s: f64,
    pub interval_us: Range<u64>,
    /// The rate is multiplied by `burst_factor` in this interval, which can be empty.
    pub burst_us: Range<u64>,
    pub burst_factor: f64,
}

impl RateProfile {
    /// Returns the time by which `input_count` inputs are expected, for a positive rate.
    fn find_time_us(&self, input_count: f64) -> f64 {
        let time_us = self.interval_us.start as f64 + input_count * 1e6 / self.inputs_per_s;
        let burst_length_us = (self.burst_us.end - self.burst_us.start) as f64;
        let in_burst_us =
            (time_us - self.burst_us.start as f64).clamp(0.0, burst_length_us * self.burst_factor);
        time_us - in_burst_us + in_burst_us / self.burst_factor
    }

    /// Returns the expected number of inputs from `start_us` to the end of the run.
    pub fn count_remaining_inputs(&self, start_us: u64) -> f64 {
        let measure =
            |range: &Range<u64>| range.end.saturating_sub(range.start.max(start_us)) as f64;
        let extra_us = measure(&self.burst_us) * (self.burst_factor - 1.0);
        (measure(&self.interval_us) + extra_us) * self.inputs_per_s / 1e6
    }
}

/// When a workload receives inputs: from `start_us` after the start of the schedule, for the first
/// `length_us` of every `period_us`. At `start_us`, `phase_us` of the first period have passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Activity {
    pub start_us: u64,
    pub period_us: u64,
    pub length_us: u64,
    pub phase_us: u64,
}

impl Activity {
    pub const ALWAYS: Self = Self { start_us: 0, period_us: 1, length_us: 1, phase_us: 0 };
    pub const NEVER: Self = Self { length_us: 0, ..Self::ALWAYS };

    /// Ignores the time before `start_us`.
    pub fn compute_active_fraction(&self) -> f64 {
        self.length_us as f64 / self.period_us as f64
    }

    fn is_active(&self, elapsed_us: u64) -> bool {
        let time_us = elapsed_us.checked_sub(self.start_us);
        time_us.is_some_and(|time_us| (time_us + self.phase_us) % self.period_us < self.length_us)
    }
}

/// What happens to the inputs of an inactive workload.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum InactivePolicy {
    /// They go to the partition's active workloads, so the rate is constant.
    Redistribute,
    Omit,
}

/// The arrival times and workloads of one partition's inputs.
pub struct Schedule {
    profile: RateProfile,
    /// This partition's fraction of the total rate.
    share: f64,
    weights: Vec<f64>,
    popularity: WeightedAliasIndex<f64>,
    /// Empty if every workload is always active.
    activities: Vec<Activity>,
    inactive_policy: InactivePolicy,
    random: Xoshiro256PlusPlus,
    /// The expected input count of all partitions at `next_time_us`.
    total_input_count: f64,
    next_time_us: Option<u64>,
}

impl Schedule {
    /// `weights` holds each of the partition's workloads' fraction of the total rate.
    pub fn new(profile: RateProfile, weights: Vec<f64>, seed: u64) -> Self {
        let mut schedule = Self {
            profile,
            share: weights.iter().sum(),
            weights: weights.clone(),
            popularity: WeightedAliasIndex::new(weights).expect("weights are positive"),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            activities: Vec::new(),
            inactive_policy: InactivePolicy::Omit,
            total_input_count: 0.0,
            next_time_us: None,
        };
        schedule.draw_next_time();
        schedule
    }

    pub fn with_activities(mut self, activities: Vec<Activity>, policy: InactivePolicy) -> Self {
        self.inactive_policy = policy;
        if activities.iter().any(|activity| *activity != Activity::ALWAYS) {
            self.activities = activities;
        }
        self
    }

    /// Returns `None` after the last input.
    pub fn get_next_time_us(&self) -> Option<u64> {
        self.next_time_us
    }

    /// Returns the scheduled time and the workload's index in the partition, if an input is due.
    #[inline]
    pub fn pop_due_input(&mut self, now_us: u64) -> Option<(u64, usize)> {
        loop {
            let scheduled_us = self.next_time_us.filter(|time_us| *time_us <= now_us)?;
            self.draw_next_time();
            let elapsed_us = scheduled_us - self.profile.interval_us.start;
            for redraw_count in 0.. {
                let index = self.random.sample(&self.popularity);
                let activity = self.activities.get(index);
                if redraw_count == MAX_REDRAW_COUNT
                    || activity.is_none_or(|activity| activity.is_active(elapsed_us))
                {
                    return Some((scheduled_us, index));
                } else if self.inactive_policy == InactivePolicy::Omit {
                    break;
                }
            }
        }
    }

    /// Returns the expected number of inputs that were not yet popped.
    pub fn estimate_remaining_count(&self) -> u64 {
        let omitted_share: f64 = (self.weights.iter().zip(&self.activities))
            .filter(|_| self.inactive_policy == InactivePolicy::Omit)
            .map(|(weight, activity)| weight * (1.0 - activity.compute_active_fraction()))
            .sum();
        self.next_time_us.map_or(0, |time_us| {
            1 + (self.profile.count_remaining_inputs(time_us) * (self.share - omitted_share)) as u64
        })
    }

    fn draw_next_time(&mut self) {
        self.total_input_count += self.random.sample::<f64, _>(Exp1) / self.share;
        self.next_time_us = (self.profile.inputs_per_s > 0.0)
            .then(|| self.profile.find_time_us(self.total_input_count) as u64)
            .filter(|time_us| *time_us < self.profile.interval_us.end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selects_a_workload_only_while_it_is_active() {
        let profile = RateProfile {
            inputs_per_s: 1000.0,
            interval_us: 1_000_000..7_000_000,
            burst_us: 0..0,
            burst_factor: 1.0,
        };
        let activity = Activity {
            start_us: 1_000_000,
            period_us: 3_000_000,
            length_us: 1_000_000,
            phase_us: 0,
        };
        for (policy, expected_count) in
            [(InactivePolicy::Redistribute, 6000), (InactivePolicy::Omit, 5200)]
        {
            let mut schedule = Schedule::new(profile.clone(), vec![0.8, 0.2], 1)
                .with_activities(vec![Activity::ALWAYS, activity], policy);
            assert!(schedule.estimate_remaining_count().abs_diff(expected_count as u64) < 50);
            let inputs: Vec<_> = std::iter::from_fn(|| schedule.pop_due_input(u64::MAX)).collect();
            assert!(inputs.len().abs_diff(expected_count) < 250, "{}", inputs.len());
            let mut seconds: Vec<_> = (inputs.iter().filter(|(_, index)| *index == 1))
                .map(|(time_us, _)| time_us / 1_000_000)
                .collect();
            seconds.dedup();
            assert_eq!(seconds, [2, 5]);
        }
    }

    #[test]
    fn follows_rate_burst_and_weights() {
        let profile = RateProfile {
            inputs_per_s: 100_000.0,
            interval_us: 1_000_000..4_000_000,
            burst_us: 2_000_000..3_000_000,
            burst_factor: 2.0,
        };
        let mut schedule = Schedule::new(profile, vec![0.375, 0.125], 1);
        assert!(schedule.estimate_remaining_count().abs_diff(200_000) < 100);
        assert_eq!(schedule.pop_due_input(999_999), None);
        let (mut counts_by_second, mut counts_by_workload) = ([0u64; 4], [0u64; 2]);
        while let Some((time_us, workload)) = schedule.pop_due_input(u64::MAX) {
            counts_by_second[(time_us / 1_000_000) as usize] += 1;
            counts_by_workload[workload] += 1;
        }
        let actual_counts = counts_by_second.iter().chain(&counts_by_workload);
        for (actual, expected) in actual_counts.zip([0, 50_000, 100_000, 50_000, 150_000, 50_000]) {
            assert!(actual.abs_diff(expected) <= expected / 50, "{actual} is not near {expected}");
        }
    }
}
