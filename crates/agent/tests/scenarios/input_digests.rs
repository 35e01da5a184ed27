//! The shard's check of the inputs that a step consumed.

use tailfold_agent::{AgentConfig, SpeculationDefect};
use tailfold_dispatch::DispatchConfig;
use tailfold_shard_state::MAX_DIGEST_COUNT;

use crate::{
    cluster::{Cluster, to_agent, to_key},
    model::InputKind,
};

fn append_plain_inputs(cluster: &mut Cluster, count: usize) {
    cluster.append_inputs((0..count).map(|_| (to_key(0), InputKind::Plain)));
}

/// Starts an agent that has received an input which a change of leader then lost.
fn start_with_lost_input(defect: Option<SpeculationDefect>) -> Cluster {
    let uses_jobs = defect.is_some_and(|defect| defect != SpeculationDefect::KeepsInstance);
    let mut config = AgentConfig { defect_for_tests: defect, ..AgentConfig::default() };
    if uses_jobs {
        config.heavy_input_us = 0;
    }
    let mut cluster = Cluster::start(1, DispatchConfig::default(), config);
    append_plain_inputs(&mut cluster, 3);
    cluster.finish_outputs();
    cluster.get_agent(to_agent(0)).are_jobs_paused = uses_jobs;
    if defect == Some(SpeculationDefect::KeepsQueuedInputs) {
        // The instance leaves for a job, so that the next input waits in the queue.
        append_plain_inputs(&mut cluster, 1);
    }
    cluster.run_idle(30);
    cluster.lose_input(&to_key(0), InputKind::FillMemory);
    cluster.run_idle(3);
    cluster.get_agent(to_agent(0)).are_jobs_paused = false;
    cluster
}

#[test]
fn outputs_stay_right_when_an_agent_keeps_speculative_state() {
    use SpeculationDefect::*;
    for defect in [None, Some(KeepsInstance), Some(KeepsInstanceInJob), Some(KeepsQueuedInputs)] {
        let mut cluster = start_with_lost_input(defect);
        append_plain_inputs(&mut cluster, 3);
        cluster.finish_outputs();
        let divergence_count = cluster.get_status().divergence_count;
        assert_eq!(divergence_count, u64::from(defect.is_some()), "{defect:?}");
    }
}

/// Saves more inputs than the shard keeps digests for, while the agent's jobs do not run.
fn append_long_backlog(cluster: &mut Cluster) {
    cluster.get_agent(to_agent(0)).are_jobs_paused = true;
    for _ in 0..5 {
        append_plain_inputs(cluster, MAX_DIGEST_COUNT / 4);
        cluster.wait_until(|cluster| cluster.count_unacknowledged() == 0);
    }
    cluster.get_agent(to_agent(0)).are_jobs_paused = false;
}

#[test]
fn a_backlog_without_digests_is_processed_under_load() {
    let mut cluster = Cluster::start(1, DispatchConfig::default(), AgentConfig::default());
    cluster.kill_agent(to_agent(0));
    cluster.start_agent(to_agent(0));
    append_long_backlog(&mut cluster);
    cluster.run_load(300);
    cluster.finish_outputs();
    let status = cluster.get_status();
    assert!(status.refused_step_count > 0, "the first step has no digest");
    assert_eq!(status.divergence_count, 0);
    cluster.run_load(100);
    cluster.finish_outputs();
    assert_eq!(cluster.get_status().refused_step_count, status.refused_step_count);
}

#[test]
fn a_wrong_input_is_detected_in_a_backlog_without_digests() {
    let mut cluster = start_with_lost_input(Some(SpeculationDefect::KeepsInstanceInJob));
    append_long_backlog(&mut cluster);
    cluster.finish_outputs();
    assert_eq!(cluster.get_status().divergence_count, 1);
}
