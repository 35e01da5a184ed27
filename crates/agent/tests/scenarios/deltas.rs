//! Takeovers, standbys and lost messages of workloads that store deltas.

use std::cell::Cell;

use tailfold_agent::{AgentConfig, StateOrigin};
use tailfold_dispatch::{DispatchConfig, TakeoverPolicy};
use tailfold_protocol::{NodeId, delta::StepDelta, shard::WorkloadInfo, step::StepBatch};

use crate::{
    cluster::{Cluster, to_agent},
    model::InputKind,
};

const KEY: &str = "scorer";

thread_local! {
    static FOLD_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Returns a cluster whose only workload has a snapshot, and a delta for each later input.
fn start_cluster(agent_count: u32, takeover_policy: TakeoverPolicy) -> (Cluster, WorkloadInfo) {
    let agent_config = AgentConfig {
        delta_interval_for_tests: Some(1),
        state_observer_for_tests: Some(|_, origin| {
            FOLD_COUNT.set(FOLD_COUNT.get() + u64::from(origin == StateOrigin::Fold))
        }),
        ..AgentConfig::default()
    };
    let config = DispatchConfig {
        takeover_policy,
        max_snapshot_age_checkpoints: 0,
        ..DispatchConfig::default()
    };
    let mut cluster = Cluster::start(agent_count, config, agent_config);
    cluster.append_inputs([(KEY.into(), InputKind::FillMemory)]);
    while cluster.model.count_pending() > 0 || cluster.describe_workload(KEY).snapshot_offset.0 == 0
    {
        count_folds(&mut cluster, 1);
    }
    count_folds(&mut cluster, 10);
    let info = cluster.describe_workload(KEY);
    assert_eq!(info.delta_offset, info.input_tail);
    (cluster, info)
}

fn append_inputs(cluster: &mut Cluster, input_count: u64) {
    for _ in 0..input_count {
        cluster.append_inputs([(KEY.into(), InputKind::Plain)]);
        cluster.run_idle(1);
    }
}

/// Returns the folds of all agents for `input_count` further inputs.
fn count_folds(cluster: &mut Cluster, input_count: u64) -> u64 {
    FOLD_COUNT.set(0);
    append_inputs(cluster, input_count);
    cluster.finish_outputs();
    cluster.run_idle(50);
    FOLD_COUNT.get()
}

fn restart_agents(cluster: &mut Cluster) {
    let agents: Vec<NodeId> = cluster.agents.keys().copied().collect();
    agents.iter().for_each(|agent| cluster.kill_agent(*agent));
    cluster.start_agent(to_agent(0));
}

/// Requires that deltas alone lead from the snapshot of `earlier` to the committed position.
fn assert_chain_is_complete(cluster: &mut Cluster, earlier: &WorkloadInfo) {
    restart_agents(cluster);
    assert_eq!(count_folds(cluster, 1), 1);
    assert_eq!(cluster.describe_workload(KEY).snapshot_offset, earlier.snapshot_offset);
    assert_eq!(cluster.get_status().divergence_count, 0);
}

#[test]
fn a_takeover_replays_nothing_and_continues_the_chain() {
    let (mut cluster, info) = start_cluster(1, TakeoverPolicy::HedgingOnly);
    assert_chain_is_complete(&mut cluster, &info);
    count_folds(&mut cluster, 10);
    assert_chain_is_complete(&mut cluster, &info);
}

#[test]
fn a_standby_folds_nothing_until_it_becomes_the_owner() {
    let (mut cluster, info) = start_cluster(2, TakeoverPolicy::StandbysForAll);
    assert_eq!(count_folds(&mut cluster, 30), 30);
    cluster.kill_agent(info.owner.unwrap());
    assert_eq!(count_folds(&mut cluster, 10), 10);
    assert_chain_is_complete(&mut cluster, &info);
}

#[test]
fn two_owners_keep_one_chain() {
    let (mut cluster, info) = start_cluster(2, TakeoverPolicy::TwoOwnersForTests);
    for agent in [0, 1, 0].map(to_agent) {
        cluster.get_agent(agent).is_frozen = true;
        append_inputs(&mut cluster, 5);
        cluster.get_agent(agent).is_frozen = false;
        count_folds(&mut cluster, 5);
    }
    assert!(cluster.get_status().refused_step_count > 0);
    assert_chain_is_complete(&mut cluster, &info);
}

/// Appends one input, and lets `edit_steps` change its step on the way to the leader.
fn intercept_step(cluster: &mut Cluster, edit_steps: fn(&mut StepBatch)) {
    cluster.wires.edit_next_steps = Some(edit_steps);
    count_folds(cluster, 1);
    assert!(cluster.wires.edit_next_steps.is_none());
}

fn replace_delta(steps: &StepBatch, delta: StepDelta<'_>) -> StepBatch {
    let (mut step, mut batch) = (steps.iter().next().unwrap().unwrap(), StepBatch::default());
    assert!(matches!(std::mem::replace(&mut step.delta, delta), StepDelta::Changes { .. }));
    batch.push(&step);
    batch
}

#[test]
fn the_next_delta_covers_one_whose_step_was_refused() {
    let (mut cluster, info) = start_cluster(2, TakeoverPolicy::TwoOwnersForTests);
    // The first agent's step commits without a delta, and the second one's is refused.
    intercept_step(&mut cluster, |steps| *steps = replace_delta(steps, StepDelta::Pending));
    cluster.kill_agent(to_agent(0));
    count_folds(&mut cluster, 1);
    assert_chain_is_complete(&mut cluster, &info);
}

#[test]
fn a_gap_in_the_deltas_causes_a_snapshot() {
    let (mut cluster, info) = start_cluster(1, TakeoverPolicy::HedgingOnly);
    cluster.run_idle(1000);
    intercept_step(&mut cluster, |steps| *steps = replace_delta(steps, StepDelta::Pending));
    count_folds(&mut cluster, 100);
    let later = cluster.describe_workload(KEY);
    assert!(later.snapshot_offset > info.input_tail);
    assert_chain_is_complete(&mut cluster, &later);
}

#[test]
fn a_restore_folds_only_the_gap_in_the_deltas() {
    let (mut cluster, info) = start_cluster(1, TakeoverPolicy::HedgingOnly);
    intercept_step(&mut cluster, |steps| *steps = replace_delta(steps, StepDelta::Pending));
    count_folds(&mut cluster, 20);
    assert_eq!(cluster.describe_workload(KEY).snapshot_offset, info.snapshot_offset);
    restart_agents(&mut cluster);
    assert_eq!(count_folds(&mut cluster, 1), 2);
    assert_eq!(cluster.get_status().divergence_count, 0);
}

#[test]
fn no_delta_holds_a_discarded_early_input() {
    let (mut cluster, info) = start_cluster(1, TakeoverPolicy::HedgingOnly);
    FOLD_COUNT.set(0);
    cluster.lose_input(KEY, InputKind::Plain);
    assert_eq!(FOLD_COUNT.get(), 1);
    assert_eq!(count_folds(&mut cluster, 5), 5);
    assert_chain_is_complete(&mut cluster, &info);
}

#[test]
fn a_wrong_delta_is_replaced_by_a_replay_and_never_read_again() {
    let (mut cluster, info) = start_cluster(1, TakeoverPolicy::HedgingOnly);
    // The owner's checksum is known only after one pass over its memory.
    assert_chain_is_complete(&mut cluster, &info);
    intercept_step(&mut cluster, |steps| {
        let StepDelta::Changes { start, changes } = steps.iter().next().unwrap().unwrap().delta
        else {
            panic!()
        };
        let mut changes = changes.to_vec();
        *changes.last_mut().unwrap() ^= 1;
        *steps = replace_delta(steps, StepDelta::Changes { start, changes: &changes });
    });
    let replay_count = cluster.describe_workload(KEY).input_tail.0 - info.snapshot_offset.0;
    assert!(cluster.count_stored_deltas(KEY) > 0);
    restart_agents(&mut cluster);
    assert_eq!(count_folds(&mut cluster, 1), replay_count + 1);
    assert_eq!(cluster.count_stored_deltas(KEY), 0);
}
