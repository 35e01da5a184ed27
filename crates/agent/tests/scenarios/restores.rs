//! The order and the pace of restores whose snapshots have many chunks.

use std::{cell::Cell, time::Duration};

use tailfold_agent::{AgentConfig, StateOrigin};
use tailfold_dispatch::{DispatchConfig, TakeoverPolicy};
use tailfold_protocol::machine::JobClass;

use crate::{
    cluster::{Cluster, to_agent, to_key},
    model::InputKind,
};

thread_local! {
    static RESTORE_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Returns a cluster with the state of "large", which has 20 MiB, and that of "small", which has 512 KiB.
/// Their snapshots are stored, and no agent has an instance.
fn start_cluster(takeover_policy: TakeoverPolicy) -> Cluster {
    let config = DispatchConfig { takeover_policy, ..DispatchConfig::default() };
    let agent_config = AgentConfig { max_snapshot_interval_inputs: 1, ..AgentConfig::default() };
    let mut cluster = Cluster::start(2, config, agent_config);
    cluster.kill_agent(to_agent(1));
    let keys = std::iter::repeat_n("large", 40).chain(["small"]);
    cluster.append_inputs(keys.map(|key| (key.into(), InputKind::FillMemory)));
    cluster.finish_outputs();
    for key in ["large", "small"] {
        let has_snapshot = |_: &u32| {
            cluster.run_idle(100);
            let info = cluster.describe_workload(key);
            info.snapshot_offset == info.input_tail
        };
        assert!((0..600).find(has_snapshot).is_some(), "{key} has no snapshot");
    }
    cluster.kill_agent(to_agent(0));
    cluster.start_agent(to_agent(0));
    cluster.append_inputs([("new".into(), InputKind::Plain)]);
    cluster.finish_outputs();
    cluster
}

fn append_input(cluster: &mut Cluster, key: &str) {
    cluster.append_inputs([(key.into(), InputKind::Plain)]);
}

#[test]
fn a_small_restore_overtakes_a_large_one() {
    let mut cluster = start_cluster(TakeoverPolicy::HedgingOnly);
    append_input(&mut cluster, "large");
    cluster.run_idle(5);
    append_input(&mut cluster, "small");
    cluster.wait_until(|cluster| cluster.model.count_pending() == 0);
    let [small, large] = ["small", "large"].map(|key| cluster.model.take_max_latency(key));
    assert!(small * 2 < large && large < Duration::from_millis(100), "{small:?}, {large:?}");
}

#[test]
fn a_download_waits_for_its_decoder() {
    let mut cluster = start_cluster(TakeoverPolicy::HedgingOnly);
    cluster.get_agent(to_agent(0)).held_class = Some(JobClass::LongGuest);
    append_input(&mut cluster, "large");
    let count_round_bytes = |_| {
        cluster.run_idle(1);
        cluster.wires.count_undelivered_bytes(to_agent(0))
    };
    let received_bytes: usize = (0..200).map(count_round_bytes).sum();
    assert!((1 << 20..8 << 20).contains(&received_bytes), "{received_bytes}");
    cluster.get_agent(to_agent(0)).held_class = None;
    cluster.finish_outputs();
}

#[test]
fn a_leader_bounds_the_chunks_that_an_agent_has_not_acknowledged() {
    let mut cluster = start_cluster(TakeoverPolicy::LeaseOnly);
    append_input(&mut cluster, "large");
    cluster.wait_until(|cluster| cluster.wires.count_undelivered_bytes(to_agent(0)) > 200_000);
    cluster.get_agent(to_agent(0)).is_frozen = true;
    cluster.run_idle(50);
    let size_bytes = cluster.wires.count_undelivered_bytes(to_agent(0));
    assert!((2 << 20..5 << 19).contains(&size_bytes), "{size_bytes}");
    cluster.get_agent(to_agent(0)).is_frozen = false;
    cluster.finish_outputs();
}

#[test]
fn a_standby_is_restored_within_the_bulk_budget_until_it_becomes_the_owner() {
    let mut cluster = start_cluster(TakeoverPolicy::StandbysForAll);
    append_input(&mut cluster, "large");
    cluster.finish_outputs();
    cluster.log.set_bulk_rate(cluster.now.monotonic, 1 << 20);
    cluster.start_agent(to_agent(1));
    cluster.run_idle(1500);
    append_input(&mut cluster, "large");
    cluster.finish_outputs();
    let count_round_bytes = |_| {
        cluster.run_idle(1);
        cluster.wires.count_undelivered_bytes(to_agent(1))
    };
    let received_bytes: usize = (0..2000).map(count_round_bytes).sum();
    assert!((1 << 20..3 << 20).contains(&received_bytes), "{received_bytes}");
    cluster.kill_agent(to_agent(0));
    append_input(&mut cluster, "large");
    let latency = cluster.finish_outputs();
    assert!(latency < Duration::from_millis(100), "{latency:?}");
}

/// Returns a cluster of two agents that share `workload_count` workloads with deltas, of 1.5 MiB each.
fn start_cluster_with_deltas(
    agent_config: AgentConfig,
    workload_count: u64,
) -> (Cluster, Vec<String>) {
    let agent_config = AgentConfig { delta_interval_for_tests: Some(1), ..agent_config };
    let mut cluster = Cluster::start(
        2,
        DispatchConfig { expensive_input_us: 0, ..DispatchConfig::default() },
        agent_config,
    );
    let keys = Vec::from_iter((0..workload_count).map(to_key));
    for kind in [InputKind::FillMemory; 3] {
        cluster.append_inputs(keys.iter().map(|key| (key.clone(), kind)));
        cluster.finish_outputs();
    }
    run_inputs(&mut cluster, &keys, 60);
    (cluster, keys)
}

/// Appends an input for each of `keys` every 50 ms.
fn run_inputs(cluster: &mut Cluster, keys: &[String], round_count: usize) {
    for _ in 0..round_count {
        cluster.append_inputs(keys.iter().map(|key| (key.clone(), InputKind::Plain)));
        cluster.run_idle(50);
    }
    cluster.finish_outputs();
}

fn count_standbys(cluster: &mut Cluster, keys: &[String]) -> usize {
    keys.iter().filter(|key| cluster.describe_workload(key).standby.is_some()).count()
}

#[test]
fn standbys_without_memory_are_not_restored_again_for_each_input() {
    let agent_config = AgentConfig {
        max_instance_bytes: 48 << 20,
        standby_threshold_us: 0,
        state_observer_for_tests: Some(|_, origin| {
            RESTORE_COUNT.set(RESTORE_COUNT.get() + u64::from(origin == StateOrigin::Snapshot))
        }),
        ..AgentConfig::default()
    };
    // Each agent has memory for its own 20 states, but not for the other's.
    let (mut cluster, keys) = start_cluster_with_deltas(agent_config, 40);
    assert_eq!(count_standbys(&mut cluster, &keys), 40);
    RESTORE_COUNT.set(0);
    run_inputs(&mut cluster, &keys, 20);
    assert_eq!(RESTORE_COUNT.get(), 0);
    cluster.kill_agent(to_agent(0));
    run_inputs(&mut cluster, &keys, 2);
}
