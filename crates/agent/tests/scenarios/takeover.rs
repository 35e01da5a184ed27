//! Failures and planned moves of agents and leaders.

use std::{cell::Cell, time::Duration};

use tailfold_agent::AgentConfig;
use tailfold_dispatch::{DispatchConfig, TakeoverPolicy};
use tailfold_protocol::{DeploymentId, NodeId, deployment::GuestLimits, machine::JobClass};

use crate::{
    cluster::{Cluster, NEIGHBOR_APP, to_agent, to_key},
    model::InputKind,
};

/// A few message and commit rounds.
const NO_STALL: Duration = Duration::from_millis(15);

/// Returns a cluster that has run under load, and the owner of its hottest workload.
fn start_loaded(agent_count: u32, takeover_policy: TakeoverPolicy) -> (Cluster, NodeId) {
    let config = DispatchConfig { takeover_policy, ..DispatchConfig::default() };
    let mut cluster = Cluster::start(agent_count, config, AgentConfig::default());
    cluster.run_load(1000);
    assert!(cluster.finish_outputs() < NO_STALL);
    let owner = cluster.describe_workload(&to_key(0)).owner.unwrap();
    (cluster, owner)
}

/// Alternately freezes and resumes `agent` under load.
fn freeze_periodically(
    cluster: &mut Cluster,
    agent: NodeId,
    cycle_count: u32,
    (frozen_round_count, running_round_count): (u64, u64),
) {
    for _ in 0..cycle_count {
        for (is_frozen, round_count) in [(true, frozen_round_count), (false, running_round_count)] {
            cluster.get_agent(agent).is_frozen = is_frozen;
            cluster.run_load(round_count);
        }
    }
}

#[test]
fn runs_without_refusals_hedges_or_moves_when_nothing_fails() {
    let (mut cluster, owner) = start_loaded(6, TakeoverPolicy::default());
    cluster.run_idle(5000);
    let status = cluster.get_status();
    assert_eq!((status.refused_step_count, status.hedge_count, status.move_count), (0, 0, 0));
    assert_eq!(status.agents, [0, 1, 2].map(to_agent));
    assert!(cluster.list_owners().iter().all(|other| *other == owner));
}

#[test]
fn hedges_a_frozen_owner_and_returns_its_workloads_without_a_second_stall() {
    for freeze_round_count in [150, 5000] {
        let (mut cluster, owner) = start_loaded(6, TakeoverPolicy::default());
        let owners = cluster.list_owners();
        cluster.get_agent(owner).is_frozen = true;
        cluster.run_load(freeze_round_count);
        let stall = cluster.finish_outputs();
        assert!((100..125).contains(&stall.as_millis()), "{stall:?}");

        cluster.get_agent(owner).is_frozen = false;
        cluster.run_load(3000);
        assert!(cluster.finish_outputs() < NO_STALL);
        assert_eq!(cluster.list_owners(), owners);
        let status = cluster.get_status();
        assert_eq!((status.agents.len(), status.divergence_count), (3, 0));
    }
}

#[test]
fn waits_for_the_lease_when_hedging_is_off() {
    let (mut cluster, owner) = start_loaded(3, TakeoverPolicy::LeaseOnly);
    cluster.get_agent(owner).is_frozen = true;
    cluster.run_load(2500);
    assert!((1900..2100).contains(&cluster.finish_outputs().as_millis()));
}

#[test]
fn takes_over_from_a_killed_owner_without_a_timeout() {
    let (mut cluster, owner) = start_loaded(3, TakeoverPolicy::default());
    cluster.run_load(10);
    cluster.kill_agent(owner);
    cluster.run_load(200);
    assert!(cluster.finish_outputs() < Duration::from_millis(25));
    let successor = cluster.describe_workload(&to_key(0)).owner.unwrap();
    assert_ne!(successor.index % 2, owner.index % 2, "the successor is in another zone");
}

#[test]
fn two_owners_that_ignore_leases_produce_one_output_log() {
    let (mut cluster, _) = start_loaded(2, TakeoverPolicy::TwoOwnersForTests);
    // Alternating pauses make the owners cut their steps at different offsets.
    for round in 0..300 {
        let agent = to_agent(round % 2);
        cluster.get_agent(agent).is_frozen = true;
        cluster.run_load(u64::from(round % 7));
        cluster.get_agent(agent).is_frozen = false;
        cluster.run_load(u64::from(round % 3));
    }
    assert!(cluster.finish_outputs() < Duration::from_millis(25));
    let status = cluster.get_status();
    assert!(status.refused_step_count > 1000, "{}", status.refused_step_count);
    assert_eq!(status.divergence_count, 0);
}

#[test]
fn a_new_leader_moves_no_workload_and_receives_the_lost_steps() {
    let (mut cluster, owner) = start_loaded(6, TakeoverPolicy::default());
    cluster.get_agent(owner).is_frozen = true;
    cluster.run_load(3000);
    cluster.finish_outputs();
    let owners = cluster.list_owners();
    for _ in 0..5 {
        cluster.run_load(300);
        cluster.change_leader();
    }
    assert!(cluster.finish_outputs() < Duration::from_millis(25));
    assert_eq!(cluster.list_owners(), owners);
}

#[test]
fn a_stopping_agent_hands_over_without_a_stall_and_gets_work_after_its_restart() {
    let (mut cluster, owner) = start_loaded(3, TakeoverPolicy::default());
    cluster.stop_agent(owner);
    cluster.run_load(100);
    assert!(tailfold_protocol::machine::StateMachine::is_stopped(
        &cluster.get_agent(owner).machine
    ));
    cluster.kill_agent(owner);
    cluster.run_load(100);
    cluster.start_agent(owner);
    cluster.run_load(1200);
    assert!(cluster.finish_outputs() < NO_STALL);
    assert_eq!(cluster.describe_workload(&to_key(0)).owner, Some(owner));
}

#[test]
fn a_draining_agent_loses_its_workloads_without_a_stall() {
    let (mut cluster, owner) = start_loaded(6, TakeoverPolicy::default());
    cluster.set_draining(owner, true);
    cluster.run_load(1000);
    assert!(cluster.finish_outputs() < NO_STALL);
    assert!(!cluster.list_owners().contains(&owner));
    assert!(!cluster.get_status().agents.contains(&owner));
}

#[test]
fn an_idle_shard_renews_the_lease_of_its_only_agent_while_that_drains() {
    let (mut cluster, agent) = start_loaded(1, TakeoverPolicy::default());
    cluster.finish_outputs();
    cluster.set_draining(agent, true);
    cluster.kill_agent(agent);
    cluster.run_idle(100);
    assert_eq!(cluster.get_status().agents, []);
    cluster.start_agent(agent);
    cluster.run_idle(2000);
    assert_eq!(cluster.get_status().agents, [agent]);
}

#[test]
fn the_last_agent_serves_a_shard_that_is_not_its_own() {
    for is_frozen in [false, true] {
        let (mut cluster, _) = start_loaded(100, TakeoverPolicy::default());
        for agent in (0..99).map(to_agent) {
            match is_frozen {
                true => cluster.get_agent(agent).is_frozen = true,
                false => cluster.kill_agent(agent),
            }
        }
        cluster.run_load(100);
        let stall = cluster.finish_outputs();
        assert!(stall < Duration::from_secs(3), "{stall:?}");
        assert_eq!(cluster.describe_workload(&to_key(0)).owner, Some(to_agent(99)));
    }
}

#[test]
fn a_flapping_agent_loses_its_workloads() {
    let (mut cluster, owner) = start_loaded(3, TakeoverPolicy::default());
    freeze_periodically(&mut cluster, owner, 30, (200, 200));
    cluster.finish_outputs();
    let hedge_count = cluster.get_status().hedge_count;
    assert!((3..=8).contains(&hedge_count), "{hedge_count}");
}

#[test]
fn accepts_appends_while_no_agent_is_alive() {
    let (mut cluster, _) = start_loaded(1, TakeoverPolicy::default());
    cluster.kill_agent(to_agent(0));
    for _ in 0..20 {
        cluster.append_inputs((0..4000).map(|index| (to_key(index % 40), InputKind::Plain)));
    }
    cluster.wait_until(|cluster| cluster.count_unacknowledged() == 0);
    assert_eq!(cluster.model.count_pending(), 80_000);

    // The agent's backlog now delays further appends.
    cluster.start_agent(to_agent(0));
    cluster.get_agent(to_agent(0)).are_jobs_paused = true;
    cluster.run_idle(500);
    cluster.append_inputs([(to_key(0), InputKind::Plain)]);
    cluster.run_idle(100);
    assert_eq!(cluster.count_unacknowledged(), 1);
    cluster.get_agent(to_agent(0)).are_jobs_paused = false;
    cluster.finish_outputs();
}

#[test]
fn a_slow_agent_loses_its_workloads_without_a_hedge() {
    let (mut cluster, owner) = start_loaded(3, TakeoverPolicy::default());
    freeze_periodically(&mut cluster, owner, 60, (45, 5));
    assert!(cluster.finish_outputs() < Duration::from_millis(60));
    assert!(!cluster.list_owners().contains(&owner));
    let status = cluster.get_status();
    assert_eq!((status.hedge_count, status.move_count), (0, 1));
}

/// Freezes `agent` under load, and returns the longest stall in milliseconds.
fn measure_freeze(cluster: &mut Cluster, agent: NodeId, round_count: u64) -> u128 {
    cluster.get_agent(agent).is_frozen = true;
    cluster.run_load(round_count);
    cluster.get_agent(agent).is_frozen = false;
    cluster.finish_outputs().as_millis()
}

#[test]
fn hedges_early_on_a_quiet_link_and_tolerates_pauses_after_one_error() {
    let (mut cluster, owner) = start_loaded(3, TakeoverPolicy::default());
    cluster.run_load(3500);
    let stall_ms = measure_freeze(&mut cluster, owner, 70);
    assert!((20..45).contains(&stall_ms), "stall_ms={stall_ms}");
    for _ in 0..3 {
        cluster.run_load(3500);
        measure_freeze(&mut cluster, owner, 70);
    }
    let status = cluster.get_status();
    assert_eq!((status.hedge_count, status.move_count), (1, 0));
    assert_eq!(cluster.describe_workload(&to_key(0)).owner, Some(owner));
}

#[test]
fn a_new_leader_compares_a_frozen_owner_with_the_agents_that_answer() {
    let (mut cluster, owner) = start_loaded(3, TakeoverPolicy::default());
    cluster.get_agent(owner).is_frozen = true;
    cluster.change_leader();
    let stall_ms = measure_freeze(&mut cluster, owner, 300);
    assert!(stall_ms < 50, "stall_ms={stall_ms}");
}

#[test]
fn a_slow_agent_is_named_and_gets_no_workloads_until_it_recovers() {
    let (mut cluster, owner) = start_loaded(3, TakeoverPolicy::default());
    freeze_periodically(&mut cluster, owner, 250, (43, 4));
    let status = cluster.get_status();
    assert_eq!((status.degradations[0].node, status.move_count), (owner, 1));
    cluster.run_load(3000);
    assert_eq!(cluster.get_status().degradations, []);
    assert!(cluster.list_owners().contains(&owner));
}

/// Freezes `agent` for 40 ms around one tick of the dispatcher in each second, which delays a probe.
fn delay_one_probe_per_second(cluster: &mut Cluster, agent: NodeId, duration_s: u32) {
    cluster.run_load(495 - cluster.now.monotonic.0 / 1000 % 250);
    freeze_periodically(cluster, agent, duration_s, (40, 960));
}

#[test]
fn occasional_slow_answers_do_not_extend_a_probation() {
    let (mut cluster, owner) = start_loaded(3, TakeoverPolicy::default());
    freeze_periodically(&mut cluster, owner, 100, (43, 4));
    assert_eq!(cluster.get_status().degradations[0].node, owner);
    delay_one_probe_per_second(&mut cluster, owner, 5);
    assert_eq!(cluster.get_status().degradations, []);
    assert!(cluster.list_owners().contains(&owner));
}

#[test]
fn an_agent_on_probation_for_failures_is_named_only_while_it_is_slow() {
    let (mut cluster, owner) = start_loaded(3, TakeoverPolicy::default());
    // Seven failures cause the longest probation.
    freeze_periodically(&mut cluster, owner, 7, (900, 1500));
    cluster.run_load(2000);
    delay_one_probe_per_second(&mut cluster, owner, 1);
    assert_eq!(cluster.get_status().degradations, []);
    freeze_periodically(&mut cluster, owner, 100, (43, 4));
    assert_eq!(cluster.get_status().degradations[0].node, owner);
    cluster.run_load(2000);
    assert_eq!(cluster.get_status().degradations, []);
    assert!(!cluster.list_owners().contains(&owner), "the probation has ended");
}

#[test]
fn an_agent_that_its_own_guests_delay_is_not_named() {
    fn read_cpu_time<const ITERATION_MS: u32>() -> Duration {
        thread_local!(static READ_COUNT: Cell<u32> = const { Cell::new(0) });
        Duration::from_millis((READ_COUNT.replace(READ_COUNT.get() + 1) * ITERATION_MS).into())
    }
    let clocks: [fn() -> Duration; 2] = [read_cpu_time::<43>, read_cpu_time::<1>];
    for (read_cpu_time, expected_count) in clocks.into_iter().zip([0, 1]) {
        let (mut cluster, owner) = start_loaded(3, TakeoverPolicy::default());
        cluster.get_agent(owner).machine.set_cpu_clock(read_cpu_time);
        freeze_periodically(&mut cluster, owner, 100, (43, 4));
        assert_eq!(cluster.get_status().degradations.len(), expected_count);
    }
}

#[test]
fn a_large_state_gets_snapshots_when_its_inputs_take_longer_than_their_gas() {
    /// The intervals between reads are 1, 2 and 3 times `STEP_US`, in turn.
    fn read_cpu_time<const STEP_US: u64>() -> Duration {
        thread_local!(static READ_COUNT: Cell<u64> = const { Cell::new(0) });
        let count = READ_COUNT.replace(READ_COUNT.get() + 1);
        Duration::from_micros((count / 3 * 6 + [0, 1, 3][count as usize % 3]) * STEP_US)
    }
    const GUEST: &str =
        r#"(module (memory (export "memory") 256) (func (export "apply") (param i32 i64 i64)))"#;
    let clocks: [fn() -> Duration; 2] = [read_cpu_time::<2000>, read_cpu_time::<0>];
    for (read_cpu_time, expects_snapshot) in clocks.into_iter().zip([true, false]) {
        let mut cluster = Cluster::start(1, DispatchConfig::default(), AgentConfig::default());
        cluster.get_agent(to_agent(0)).machine.set_cpu_clock(read_cpu_time);
        cluster.propose_module(NEIGHBOR_APP, DeploymentId(1), GUEST, GuestLimits::default());
        for _ in 0..1000 {
            cluster.append_inputs([("neighbor".into(), InputKind::Plain)]);
            cluster.run_idle(1);
        }
        cluster.run_idle(100);
        let info = cluster.describe_workload("neighbor");
        assert_eq!(info.position.next_input_offset.0, 1000);
        assert_eq!(info.snapshot_offset.0 > 500, expects_snapshot, "{info:?}");
    }
}

#[test]
fn a_successor_that_pauses_during_its_restores_is_not_suspected() {
    let (mut cluster, owner) = start_loaded(3, TakeoverPolicy::default());
    cluster.run_load(3500);
    cluster.kill_agent(owner);
    cluster.run_load(20);
    let successor = cluster.describe_workload(&to_key(0)).owner.unwrap();
    measure_freeze(&mut cluster, successor, 70);
    assert_eq!(cluster.get_status().hedge_count, 0);
}

#[test]
fn a_new_leader_moves_a_workload_that_it_has_not_assigned_with_a_handover() {
    let config = DispatchConfig { expensive_input_us: 0, ..DispatchConfig::default() };
    let mut cluster = Cluster::start(3, config, AgentConfig::default());
    cluster.run_load(1000);
    cluster.finish_outputs();
    let owners = cluster.list_owners();
    cluster.kill_agent(owners[0]);
    cluster.run_load(1000);
    cluster.finish_outputs();

    cluster.change_leader();
    cluster.start_agent(owners[0]);
    cluster.get_agent(owners[0]).held_class = Some(JobClass::Restore);
    cluster.run_idle(3000);
    cluster.run_load(200);
    assert!(cluster.finish_outputs() < NO_STALL);
    cluster.get_agent(owners[0]).held_class = None;
    cluster.run_load(200);
    assert!(cluster.finish_outputs() < NO_STALL);
    assert_eq!(cluster.list_owners(), owners);
}

#[test]
fn an_agent_that_is_loading_its_modules_owns_nothing_beside_a_ready_one() {
    let (mut cluster, owner) = start_loaded(3, TakeoverPolicy::default());
    cluster.kill_agent(owner);
    cluster.start_agent(owner);
    cluster.get_agent(owner).are_jobs_paused = true;
    cluster.run_idle(1000);
    cluster.run_load(500);
    assert!(cluster.finish_outputs() < Duration::from_millis(25));
    cluster.get_agent(owner).are_jobs_paused = false;
    cluster.run_load(500);
    assert!(cluster.finish_outputs() < NO_STALL);
    assert!(cluster.list_owners().iter().all(|other| *other == owner));
}

#[test]
fn no_agent_is_slow_while_most_answer_as_slowly() {
    let (mut cluster, owner) = start_loaded(3, TakeoverPolicy::default());
    let delayed = [owner, to_agent((owner.index + 1) % 3)];
    for _ in 0..100 {
        for (is_frozen, round_count) in [(true, 43), (false, 4)] {
            delayed.iter().for_each(|agent| cluster.get_agent(*agent).is_frozen = is_frozen);
            cluster.run_load(round_count);
        }
    }
    let status = cluster.get_status();
    assert_eq!((status.degradations, status.move_count), (vec![], 0));
}

#[test]
fn a_short_pause_of_a_standby_starts_no_other() {
    let config = DispatchConfig {
        takeover_policy: TakeoverPolicy::StandbysForAll,
        min_agents_per_shard: 4,
        ..DispatchConfig::default()
    };
    let mut cluster = Cluster::start(4, config, AgentConfig::default());
    cluster.run_load(4000);
    let standby = cluster.describe_workload(&to_key(0)).standby.unwrap();
    let hedge_count = cluster.get_status().hedge_count;
    cluster.get_agent(standby).is_frozen = true;
    cluster.run_load(400);
    assert_eq!(cluster.get_status().hedge_count, hedge_count + 1);
    assert_eq!(cluster.describe_workload(&to_key(0)).standby, None);
    cluster.run_load(2500);
    let successor = cluster.describe_workload(&to_key(0)).standby;
    assert!(successor.is_some_and(|successor| successor != standby), "{successor:?}");
}
