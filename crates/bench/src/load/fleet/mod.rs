//! `--profile fleet`: scorers with unequal costs and states, scaled to the agents at hand.

pub mod barrier;
pub mod calibration;
pub mod state_sizes;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rand_distr::StandardNormal;
use tailfold_protocol::GroupId;

use super::{
    options::{LoadOptions, Profile},
    profile::WorkloadSpec,
};
use crate::{
    clock::to_us,
    guests::scorer::{CostShift, draw_cost_factor},
};

/// 40,000 workloads on 300 agents.
const WORKLOADS_PER_AGENT: f64 = 40_000.0 / 300.0;
const DEFAULT_UTILIZATION_PERCENT: f64 = 55.0;
const COST_SHIFT_INTERVAL_S: f64 = 10.0;

/// Returns `options` with the rate and the workload count that they leave to the cluster's size.
/// `capacity_cores` is the CPU time that the agents deliver in a second. With a utilization, the
/// rate is only an estimate from `--work-us`, which the calibration corrects.
pub fn scale_options(
    options: &LoadOptions,
    agent_count: usize,
    capacity_cores: f64,
) -> LoadOptions {
    let mut options = options.clone();
    if options.profile == Profile::Fleet {
        options.workloads.get_or_insert((WORKLOADS_PER_AGENT * agent_count as f64).round() as u32);
        if options.rate.is_none() {
            options.utilization.get_or_insert(DEFAULT_UTILIZATION_PERCENT);
        }
    }
    if let Some(percent) = options.utilization {
        let rate = percent / 100.0 * capacity_cores * 1e6 / f64::from(options.work_us);
        options.rate = Some(rate.ceil() as u64);
    }
    options
}

/// Gives the workloads of the steady profile their own costs, states and times of activity.
pub fn diversify_workloads(options: &LoadOptions, workloads: &mut [WorkloadSpec], seed: u64) {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(!seed);
    let table = options.guest.get_scorer_table().expect("the fleet's guest is a scorer");
    // Busy workloads tend to have the large states.
    let mut size_order: Vec<_> = (workloads.iter().enumerate())
        .map(|(rank, spec)| (spec.weight.ln() + random.sample::<f64, _>(StandardNormal), rank))
        .collect();
    size_order.sort_by(|left, right| left.0.total_cmp(&right.0));
    let sizes = state_sizes::list_state_sizes(options, workloads.len());
    for (size_bytes, (_, rank)) in sizes.into_iter().zip(size_order) {
        let workload = &mut workloads[rank];
        let inputs_per_s = workload.weight * options.get_rate() as f64;
        let scorer = workload.traffic.scorer.as_mut().expect("the fleet's guest is a scorer");
        scorer.word_count = table.count_words(size_bytes);
        scorer.work_us *= draw_cost_factor(random.random());
        scorer.cost_shift = Some(CostShift {
            seed: random.random(),
            interval_inputs: ((inputs_per_s * COST_SHIFT_INTERVAL_S) as u64).max(1),
            max_work_us: options.max_key_cores.unwrap_or(f64::MAX) * 1e6 / inputs_per_s,
        });
    }
    let (first_set, others) = workloads.split_at_mut(options.get_hot_set_size() as usize);
    for (first, second) in first_set.iter_mut().zip(others) {
        let phase_us = random.random_range(..2 * options.hot_set_interval.map_or(1, to_us));
        first.activity.phase_us += phase_us;
        second.activity.phase_us += phase_us;
    }
}

/// Keeps the workloads of `--part`, which are an even sample of all, and numbers their keys anew.
pub fn select_part(options: &LoadOptions, key_prefix: &str, workloads: &mut Vec<WorkloadSpec>) {
    let Some(part) = options.part else { return };
    // The two workloads that alternate have the same number.
    let hot_set_size = options.get_hot_set_size();
    let mut numbers = (0..hot_set_size).chain(0..);
    workloads.retain(|_| numbers.next().is_some_and(|number| number % part.count == part.index));
    for (rank, workload) in workloads.iter_mut().enumerate() {
        workload.key = format!("{key_prefix}{rank}");
    }
}

/// Returns the mean fraction of the total rate that `workloads` receive.
pub fn sum_rate_share(workloads: &[WorkloadSpec]) -> f64 {
    workloads.iter().map(|spec| spec.weight * spec.activity.compute_active_fraction()).sum()
}

/// Adds suffixes to keys, so that `hot_shard` has the fraction `share` of the weights.
pub fn concentrate_keys(
    workloads: &mut [WorkloadSpec],
    (hot_shard, share): (GroupId, f64),
    locate_shard: impl Fn(&str) -> GroupId,
) {
    let (mut hot_weight, mut total_weight) = (0.0, 0.0);
    for workload in workloads {
        total_weight += workload.weight;
        let is_hot = hot_weight < share * total_weight;
        hot_weight += if is_hot { workload.weight } else { 0.0 };
        let mut keys = (0..).map(|suffix| format!("{}.{suffix}", workload.key));
        let key = keys.find(|key| (locate_shard(key) == hot_shard) == is_hot);
        workload.key = key.expect("the suffixes do not end");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::{options::BenchOptions, profile::LoadPlan};

    fn plan_workloads(text: &str) -> (LoadOptions, Vec<WorkloadSpec>) {
        let options = BenchOptions::parse_text(&format!("--profile fleet {text}")).unwrap();
        let options = scale_options(&options.load, 300, 300.0);
        let workloads = LoadPlan::new(&options, "key-", 7).workloads;
        (options, workloads)
    }

    #[test]
    fn three_hundred_agents_get_the_target_load() {
        let (options, workloads) = plan_workloads("");
        assert_eq!((workloads.len(), options.get_rate() / 10), (40_000, 25_000));
        let scorers = || workloads.iter().map(|spec| spec.traffic.scorer.as_ref().unwrap());
        let sizes = || scorers().map(|scorer| 8 * u64::from(scorer.word_count));
        assert_eq!(sizes().sum::<u64>() >> 30, 166);
        assert_eq!(sizes().min().unwrap() / 1000, 100);
        assert!((199..=200).contains(&(sizes().max().unwrap() / 1_000_000)));

        let mut total_cores = 0.0;
        for (workload, scorer) in workloads.iter().zip(scorers()) {
            let compute_cores = |offset| scorer.compute_work_us(offset) * workload.weight / 4.0;
            let cores = [0, 100_000, 200_000].map(compute_cores);
            assert!(cores.iter().all(|cores| *cores < 0.401), "{cores:?}");
            total_cores +=
                cores[0] * sum_rate_share(std::slice::from_ref(workload)) / workload.weight;
        }
        assert!((157.0..173.0).contains(&total_cores), "{total_cores}");
        let last = scorers().next_back().unwrap();
        assert_ne!(last.compute_work_us(0), last.compute_work_us(100_000));
    }

    #[test]
    fn the_states_add_up_to_the_total_size() {
        let (_, workloads) = plan_workloads("--total-state-size 16GB");
        let scorers = || workloads.iter().map(|spec| spec.traffic.scorer.as_ref().unwrap());
        let sizes = || scorers().map(|scorer| 8 * u64::from(scorer.word_count));
        assert!(sizes().sum::<u64>().abs_diff(16_000_000_000) < 1_000_000);
        assert_eq!(sizes().min().unwrap() / 1000, 100);
        assert!((100..=200).contains(&(sizes().max().unwrap() / 1_000_000)));
    }

    #[test]
    fn parts_divide_the_load_evenly() {
        let parts = [0, 1, 2].map(|index| plan_workloads(&format!("--seed 7 --part {index}/3")).1);
        assert_eq!(parts.iter().map(Vec::len).sum::<usize>(), 40_000);
        for workloads in parts {
            assert!((sum_rate_share(&workloads) - 1.0 / 3.0).abs() < 0.005);
            assert_eq!(workloads[5].key, "key-5");
        }
    }

    #[test]
    fn one_shard_gets_its_share() {
        let (_, mut workloads) = plan_workloads("--workloads 1000");
        let locate_shard =
            |key: &str| GroupId(xxhash_rust::xxh3::xxh3_64(key.as_bytes()) as u32 % 24);
        concentrate_keys(&mut workloads, (GroupId(3), 0.75), locate_shard);
        workloads.retain(|workload| locate_shard(&workload.key) == GroupId(3));
        assert!((sum_rate_share(&workloads) - 0.75).abs() < 0.01);
    }
}
