//! One application's guests and keys do not delay another's workloads on the same agent.

use std::time::Duration;

use tailfold_agent::AgentConfig;
use tailfold_dispatch::DispatchConfig;
use tailfold_protocol::{machine::JobClass, throttle::ThrottledResource};

use crate::{
    cluster::{Cluster, NEIGHBOR_APP, WORKLOAD_COUNT, to_agent, to_key},
    log_node::SHARD,
    model::InputKind,
};

const NORMAL_LATENCY: Duration = Duration::from_millis(10);

fn start_with_neighbor(agent_count: u32, max_instance_bytes: u64) -> Cluster {
    start_with_config(agent_count, max_instance_bytes, DispatchConfig::default())
}

fn start_with_config(
    agent_count: u32,
    max_instance_bytes: u64,
    dispatch_config: DispatchConfig,
) -> Cluster {
    let config =
        AgentConfig { guest_thread_count: 4, max_instance_bytes, ..AgentConfig::default() };
    let mut cluster = Cluster::start(agent_count, dispatch_config, config);
    cluster.deploy_neighbor();
    cluster.run_load(50);
    cluster.finish_outputs();
    cluster
}

fn append_to_neighbor(cluster: &mut Cluster, key_count: u64, kind: InputKind) {
    cluster.append_inputs((0..key_count).map(|index| (format!("neighbor-{index}"), kind)));
}

fn is_neighbor_throttled(cluster: &mut Cluster, resource: ThrottledResource) -> bool {
    let throttles = cluster.get_status().throttles;
    assert!(throttles.iter().all(|throttle| throttle.app == Some(NEIGHBOR_APP)), "{throttles:?}");
    throttles.iter().any(|throttle| (throttle.resource, throttle.node) == (resource, to_agent(0)))
}

fn count_instances(cluster: &mut Cluster, key: &str) -> usize {
    let index = cluster.describe_workload(key).index;
    cluster
        .agents
        .values_mut()
        .filter_map(|agent| agent.machine.inspect_instance(SHARD, index))
        .count()
}

fn count_waiting_inputs(cluster: &mut Cluster) -> u64 {
    let status = cluster.get_status();
    status.input_count - status.processed_input_count
}

#[test]
fn only_the_application_with_looping_inputs_spreads_and_a_new_leader_keeps_its_owners() {
    let mut cluster = start_with_neighbor(2, 1 << 30);
    let count_neighbor_owners = |cluster: &mut Cluster| {
        let owners =
            (0..60).map(|index| cluster.describe_workload(&format!("neighbor-{index}")).owner);
        owners.collect::<std::collections::BTreeSet<_>>().len()
    };
    cluster.agents.values_mut().for_each(|agent| agent.held_class = Some(JobClass::LongGuest));
    append_to_neighbor(&mut cluster, 60, InputKind::ExhaustGas);
    cluster.run_load(100);
    assert_eq!(count_neighbor_owners(&mut cluster), 1);
    cluster.run_load(5000);
    assert!(cluster.agents.values().all(|agent| agent.held_jobs.len() == 2));
    assert!(cluster.list_owners().iter().all(|owner| *owner == to_agent(0)));
    assert!(cluster.model.take_max_latency("") < NORMAL_LATENCY);

    cluster.agents.values_mut().for_each(|agent| agent.held_class = None);
    cluster.finish_outputs();
    cluster.change_leader();
    cluster.run_idle(100);
    assert_eq!(count_neighbor_owners(&mut cluster), 2);
}

#[test]
fn looping_inputs_delay_no_cheaper_input_and_get_no_second_owner() {
    let mut cluster = start_with_config(
        2,
        1 << 30,
        DispatchConfig { expensive_input_us: 0, ..Default::default() },
    );
    for _ in 0..20 {
        cluster.append_inputs([("neighbor-first".into(), InputKind::Plain)]);
        cluster.run_idle(5);
    }
    cluster.run_load(1000);
    cluster.finish_outputs();
    // The handovers to the second agent have repeated a few steps.
    let refused_step_count = cluster.get_status().refused_step_count;
    cluster.agents.values_mut().for_each(|agent| agent.held_class = Some(JobClass::LongGuest));
    append_to_neighbor(&mut cluster, 60, InputKind::ExhaustGas);
    cluster.run_load(4000);
    assert!(is_neighbor_throttled(&mut cluster, ThrottledResource::Compute));
    assert!(cluster.agents.values().all(|agent| agent.held_jobs.len() == 2));
    assert!((0..60).all(|index| count_instances(&mut cluster, &format!("neighbor-{index}")) <= 1));

    cluster.append_inputs([
        (to_key(1), InputKind::ExhaustGas),
        ("neighbor-new".into(), InputKind::Plain),
    ]);
    cluster.run_idle(10);
    assert_eq!(cluster.model.count_pending(), 60);
    assert!(cluster.model.take_max_latency("") < NORMAL_LATENCY);

    cluster.agents.values_mut().for_each(|agent| agent.held_class = None);
    cluster.finish_outputs();
    let status = cluster.get_status();
    assert_eq!(
        (status.hedge_count, status.move_count, status.refused_step_count),
        (0, 0, refused_step_count)
    );
}

#[test]
fn large_outputs_wait_for_their_commits_and_delay_no_other_application() {
    let mut cluster = start_with_neighbor(1, 1 << 30);
    append_to_neighbor(&mut cluster, 100, InputKind::EmitLargeOutput);
    let mut max_count_per_round = 0;
    for _ in 0..1000 {
        let previous_count = cluster.model.count_outputs("neighbor");
        cluster.run_load(1);
        max_count_per_round =
            max_count_per_round.max(cluster.model.count_outputs("neighbor") - previous_count);
    }
    assert!((1..=4).contains(&max_count_per_round), "{max_count_per_round}");
    assert!(cluster.model.take_max_latency("merchant") < NORMAL_LATENCY);
    cluster.finish_outputs();
}

#[test]
fn new_keys_stay_within_the_memory_limit_and_evict_no_smaller_application() {
    const LIMIT_BYTES: usize = 16 << 20;
    let mut cluster = start_with_neighbor(1, LIMIT_BYTES as u64);
    // The second pass needs the assignments and the states that the first one evicted.
    for _ in 0..2 {
        append_to_neighbor(&mut cluster, 3000, InputKind::Plain);
        cluster.wait_until(|cluster| {
            assert!(cluster.agents[&to_agent(0)].machine.get_used_memory_bytes() <= LIMIT_BYTES);
            cluster.model.count_pending() == 0
        });
    }
    assert!((0..WORKLOAD_COUNT).all(|index| count_instances(&mut cluster, &to_key(index)) == 1));
    assert_eq!(cluster.get_status().refused_step_count, 0);
}

#[test]
fn timers_of_evicted_workloads_delay_no_live_restore_and_leave_no_instance() {
    let config = AgentConfig { idle_timeout_ms: 500, ..AgentConfig::default() };
    let mut cluster = Cluster::start(1, DispatchConfig::default(), config);
    cluster.run_load(50);
    cluster.append_inputs((0..3000).map(|index| (format!("sleeper-{index}"), InputKind::SetTimer)));
    cluster.finish_outputs();
    cluster.run_idle(2000);
    assert_eq!(count_instances(&mut cluster, &to_key(0)), 0);

    // One job in each round lets the timers' restores accumulate.
    cluster.get_agent(to_agent(0)).are_jobs_paused = true;
    cluster.run_idle(1200);
    assert!(count_waiting_inputs(&mut cluster) > 500);
    cluster.append_inputs([(to_key(0), InputKind::Plain)]);
    while cluster.model.count_pending() > 0 {
        cluster.get_agent(to_agent(0)).run_next_job();
        cluster.run_idle(1);
    }
    assert!(count_waiting_inputs(&mut cluster) > 400);

    cluster.get_agent(to_agent(0)).are_jobs_paused = false;
    cluster.run_load(400);
    cluster.finish_outputs();
    assert_eq!(cluster.describe_workload("sleeper-2999").input_tail.0, 2);
    assert!(
        (0..3000)
            .step_by(100)
            .all(|index| count_instances(&mut cluster, &format!("sleeper-{index}")) == 0)
    );
    assert_eq!(count_instances(&mut cluster, &to_key(0)), 1);
}

#[test]
fn an_assignment_does_not_wait_for_all_those_of_a_neighbor() {
    let config = DispatchConfig { window_bytes: 1024, ..DispatchConfig::default() };
    let mut cluster = Cluster::start(1, config, AgentConfig::default());
    cluster.deploy_neighbor();
    cluster.append_inputs([(to_key(0), InputKind::Plain)]);
    cluster.finish_outputs();
    let keys = (0..2000).map(|index| format!("neighbor-{index}")).chain([to_key(1)]);
    cluster.append_inputs(keys.map(|key| (key, InputKind::Plain)));
    cluster.wait_until(|cluster| cluster.model.count_pending() == 0);
    let latency = cluster.model.take_max_latency(&to_key(1));
    assert!(latency < 2 * NORMAL_LATENCY, "latency={latency:?}");
}
