//! Keeps a simulated fleet of scorers on time through shifts of the load and faults.
//!
//! `TAILFOLD_FLEET_AGENTS` and `TAILFOLD_FLEET_SEED` select another run, and `--nocapture` shows its figures.

mod fleet;
mod traffic;

use std::ops::Range;

use self::{
    fleet::{AgentState, Fleet, NOISY_HOST_SHARE, Outcome, SHARD_COUNT},
    traffic::{KEY_COUNT, Random},
};

/// The seconds before each event.
const WARMUP_S: usize = 6;
const MAX_LATENCY_MS: u32 = 2000;

fn read_variable(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |text| text.parse().expect("the variable is a number"))
}

fn create_fleet(utilization: f64) -> Fleet {
    let seed = read_variable("TAILFOLD_FLEET_SEED", 1) as u64;
    Fleet::new(read_variable("TAILFOLD_FLEET_AGENTS", 24), utilization, seed)
}

fn start_fleet(utilization: f64) -> Fleet {
    warm_up(create_fleet(utilization))
}

fn start_fleet_with_large_states(utilization: f64) -> Fleet {
    let (mut fleet, mut random) = (create_fleet(utilization), Random(0));
    // A Pareto distribution with a mean of 4.5 MB.
    fleet.state_bytes.fill_with(|| 100e3 / random.draw_value(0.0224..1.0).powi(2));
    warm_up(fleet)
}

/// From 72 agents, each has one home shard.
fn start_noisy_fleet(agent_count: usize, utilization: f64) -> Fleet {
    let seed = read_variable("TAILFOLD_FLEET_SEED", 1) as u64;
    let mut fleet = Fleet::new(agent_count, utilization * NOISY_HOST_SHARE, seed);
    fleet.has_noisy_hosts = true;
    warm_up(fleet)
}

/// Raises the load gradually.
fn warm_up(mut fleet: Fleet) -> Fleet {
    for rate_factor in [0.25, 0.5, 0.75, 1.0, 1.0, 1.0] {
        fleet.traffic.rate_factor = rate_factor;
        fleet.run_for(WARMUP_S as u32 * 1000 / 6);
    }
    fleet
}

/// Checks the inputs that arrived in `seconds` after the warm-up.
#[track_caller]
fn check_outcome(fleet: &mut Fleet, seconds: Range<usize>, min_on_time_share: f64) -> Outcome {
    let end_ms = (WARMUP_S + seconds.end) as u32 * 1000 + 100;
    fleet.run_for(end_ms.saturating_sub(fleet.now_ms));
    let outcome = fleet.summarize_seconds(WARMUP_S + seconds.start..WARMUP_S + seconds.end);
    let Outcome { max_latency_ms, move_count, max_link_count, .. } = outcome;
    let (share, link_count) = (outcome.get_on_time_share(), fleet.count_links());
    let name = std::thread::current().name().unwrap_or_default().to_owned();
    println!(
        "{name}: seconds={seconds:?} on_time_share={share:.5} max_latency_ms={max_latency_ms} \
         move_count={move_count} link_count={link_count} max_link_count={max_link_count}"
    );
    assert!(share >= min_on_time_share && max_latency_ms <= MAX_LATENCY_MS);
    outcome
}

fn run_shifting_load(mut fleet: Fleet) {
    for _ in 0..3 {
        fleet.traffic.shuffle_keys();
        fleet.run_for(10_000);
    }
    check_outcome(&mut fleet, 0..30, 0.999);
}

#[test]
fn follows_shifting_keys_at_70_percent() {
    run_shifting_load(start_fleet(0.7));
}

#[test]
fn follows_shifting_keys_at_80_percent() {
    run_shifting_load(start_fleet(0.8));
}

#[test]
fn follows_shifting_keys_with_states_of_up_to_200_megabytes() {
    run_shifting_load(start_fleet_with_large_states(0.7));
}

#[test]
fn a_steady_load_moves_almost_nothing() {
    let outcome = check_outcome(&mut start_fleet(0.7), 10..20, 1.0);
    assert!(outcome.move_count < KEY_COUNT as u64 / 100);
}

#[test]
fn carries_a_sudden_peak() {
    let mut fleet = create_fleet(0.7);
    fleet.traffic.rate_factor = 0.01;
    fleet.run_for(WARMUP_S as u32 * 1000);
    fleet.traffic.rate_factor = 1.0;
    check_outcome(&mut fleet, 0..1, 0.99);
    check_outcome(&mut fleet, 1..5, 0.999);
}

#[test]
fn relieves_an_agent_that_loses_cpu_time_and_one_whose_core_slows_down() {
    let mut fleet = start_fleet(0.7);
    fleet.agents[0].capacity_cores = 0.4;
    fleet.agents[13].speed *= 0.4;
    check_outcome(&mut fleet, 0..2, 0.99);
    check_outcome(&mut fleet, 2..20, 0.999);
}

#[test]
fn recovers_from_an_overload_although_moves_cost_more_than_expected() {
    let mut fleet = start_fleet(0.7);
    fleet.replay_us = 8_000.0;
    fleet.traffic.rate_factor = 1.6;
    fleet.run_for(2000);
    fleet.traffic.rate_factor = 1.0;
    fleet.run_for(6000);
    check_outcome(&mut fleet, 8..20, 0.999);
}

#[test]
fn carries_a_freeze_and_its_end() {
    let mut fleet = start_fleet(0.7);
    fleet.agents[0].state = AgentState::Frozen { since_ms: fleet.now_ms };
    fleet.run_for(20_000);
    fleet.agents[0].state = AgentState::Running;
    check_outcome(&mut fleet, 0..25, 0.999);
}

#[test]
fn carries_the_loss_and_the_return_of_a_zone_at_55_percent() {
    let mut fleet = start_fleet(0.55);
    for state in [AgentState::Dead, AgentState::Running] {
        fleet.agents.iter_mut().step_by(3).for_each(|agent| agent.state = state);
        fleet.run_for(15_000);
    }
    check_outcome(&mut fleet, 0..30, 0.995);
}

#[test]
fn lends_agents_to_a_shard_with_three_quarters_of_the_work() {
    let mut fleet = create_fleet(0.7);
    let demands = &mut fleet.traffic.demand_cores;
    demands.sort_by(|first, second| second.total_cmp(first));
    let (sorted, total_cores) = (demands.clone(), demands.iter().sum::<f64>());
    let (hot_keys, other_keys): (Vec<_>, Vec<_>) =
        (0..KEY_COUNT).partition(|key| key % SHARD_COUNT == 0);
    let (hot_demands, other_demands) = sorted.split_at(hot_keys.len());
    for (keys, group, share) in [(hot_keys, hot_demands, 0.75), (other_keys, other_demands, 0.25)] {
        let factor = total_cores * share / group.iter().sum::<f64>();
        keys.into_iter()
            .zip(group)
            .for_each(|(key, cores)| demands[key] = (cores * factor).min(0.4));
    }
    fleet.traffic.update_rates();
    check_outcome(&mut fleet, 0..10, 0.999);
}

#[test]
fn a_key_that_needs_two_cores_delays_no_other() {
    let mut fleet = start_fleet(0.65);
    (fleet.traffic.demand_cores[0], fleet.ignored_key) = (2.0, Some(0));
    fleet.traffic.update_rates();
    check_outcome(&mut fleet, 0..20, 0.999);
}

#[test]
fn uses_agents_that_join_and_carries_their_restarts() {
    let mut fleet = start_fleet(0.7);
    fleet.add_agents(fleet.agents.len() / 6);
    fleet.run_for(3000);
    fleet.traffic.rate_factor = 7.0 / 6.0;
    for agent in 0..12 {
        for (state, duration_ms) in
            [(AgentState::Stopping, 500), (AgentState::Dead, 250), (AgentState::Running, 250)]
        {
            fleet.agents[agent].state = state;
            fleet.run_for(duration_ms);
        }
    }
    check_outcome(&mut fleet, 0..16, 0.999);
}

#[test]
fn a_new_leader_paces_the_return_of_workloads_to_restarted_agents() {
    let mut fleet = create_fleet(0.6);
    fleet.state_bytes.fill(2e6);
    let mut fleet = warm_up(fleet);
    for (state, duration_ms) in [(AgentState::Dead, 12_000), (AgentState::Running, 100)] {
        fleet.agents.iter_mut().step_by(8).for_each(|agent| agent.state = state);
        fleet.run_for(duration_ms);
    }
    fleet.change_leaders();
    check_outcome(&mut fleet, 12..22, 0.999);
}

#[test]
fn moves_workloads_from_an_agent_that_is_short_of_memory() {
    let mut fleet = start_fleet(0.55);
    fleet.run_for(10_000);
    let budget_bytes = fleet.agents[0].memory_bytes * 4.0;
    fleet.agents.iter_mut().for_each(|agent| agent.memory_budget_bytes = budget_bytes);
    fleet.agents[0].memory_budget_bytes = budget_bytes / 5.0;
    check_outcome(&mut fleet, 10..25, 0.999);
    let share = fleet.agents[0].memory_bytes / fleet.agents[0].memory_budget_bytes;
    assert!((0.1..0.8).contains(&share), "share={share}");
}

#[test]
fn a_key_that_overloads_a_slow_core_alone_leaves_it() {
    let mut fleet = create_fleet(0.55);
    fleet.traffic.demand_cores[0] = 0.4;
    fleet.traffic.update_rates();
    let mut fleet = warm_up(fleet);
    let owner = fleet.get_owner(0);
    fleet.agents[owner].speed = 0.3;
    check_outcome(&mut fleet, 2..10, 0.999);
}

#[test]
fn noisy_hosts_cause_few_moves() {
    let mut fleet = start_noisy_fleet(96, 0.6);
    let outcome = check_outcome(&mut fleet, 6..16, 0.999);
    assert!(outcome.move_count < 35 * fleet.agents.len() as u64);
}

/// Loses a zone for 6 s, and checks the outputs from 8 s after its return.
fn run_noisy_zone_loss(utilization: f64, min_on_time_share: f64) {
    let mut fleet = start_noisy_fleet(300, utilization);
    for state in [AgentState::Dead, AgentState::Running] {
        fleet.agents.iter_mut().step_by(3).for_each(|agent| agent.state = state);
        fleet.run_for(6000);
    }
    fleet.run_for(6000);
    let recovered = fleet.summarize_seconds(WARMUP_S + 14..WARMUP_S + 17).get_on_time_share();
    let max_link_count = fleet.summarize_seconds(0..WARMUP_S + 18).max_link_count;
    println!(
        "utilization={utilization} on_time_share={recovered:.5} max_link_count={max_link_count}"
    );
    assert!(recovered >= min_on_time_share);
    assert!(max_link_count <= fleet.agents.len() * 3 / 2);
    assert!(fleet.count_links() <= fleet.agents.len() * 4 / 3);
}

#[test]
fn borrows_few_agents_while_a_lost_zone_keeps_noisy_hosts_busy() {
    run_noisy_zone_loss(0.6, 0.999);
}

#[test]
fn borrows_few_agents_while_a_lost_zone_overloads_noisy_hosts() {
    run_noisy_zone_loss(0.75, 0.9);
}

#[test]
fn relieves_no_agent_while_restores_wait() {
    let mut fleet = start_fleet(0.7);
    (fleet.has_waiting_restores, fleet.agents[0].capacity_cores) = (true, 0.4);
    fleet.run_for(2000);
    let share = fleet.summarize_seconds(WARMUP_S..WARMUP_S + 2).get_on_time_share();
    assert!(share < 0.99, "the agent was relieved: on_time_share={share}");
    fleet.has_waiting_restores = false;
    check_outcome(&mut fleet, 6..10, 0.999);
}
