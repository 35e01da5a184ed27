//! Snapshots, standbys, deployments, eviction and the isolation of workloads.

use std::time::Duration;

use tailfold_agent::AgentConfig;
use tailfold_dispatch::{DispatchConfig, TakeoverPolicy};
use tailfold_protocol::{
    Digest, NodeId, RequestId, WorkloadIndex,
    agent::{AgentMessage, FeedBatch, FeedItem},
    machine::Event,
    message::Message,
    step::Position,
};

use crate::{
    cluster::{Cluster, to_agent, to_key},
    log_node::SHARD,
    model::InputKind,
};

fn start_with_agents(agent_count: u32, config: AgentConfig) -> Cluster {
    Cluster::start(agent_count, DispatchConfig::default(), config)
}

fn inspect_instance(
    cluster: &mut Cluster,
    agent: NodeId,
    index: WorkloadIndex,
) -> Option<(Position, Digest)> {
    cluster.agents.get_mut(&agent)?.machine.inspect_instance(SHARD, index)
}

#[test]
fn snapshots_a_hot_workload_by_cost_and_a_dormant_one_by_age() {
    let config = DispatchConfig { max_snapshot_age_ms: 4000, ..DispatchConfig::default() };
    let mut cluster = Cluster::start(3, config, AgentConfig::default());
    cluster.append_inputs([("dormant".into(), InputKind::Plain)]);
    cluster.run_load(3000);
    assert!(cluster.describe_workload(&to_key(0)).snapshot_offset.0 > 1500);
    assert_eq!(cluster.describe_workload("dormant").snapshot_offset.0, 0);
    cluster.run_load(3000);
    assert_eq!(cluster.describe_workload("dormant").snapshot_offset.0, 1);
}

#[test]
fn snapshots_a_workload_whose_inputs_span_many_checkpoints() {
    for max_snapshot_age_checkpoints in [0, 4] {
        let config = DispatchConfig { max_snapshot_age_checkpoints, ..DispatchConfig::default() };
        let mut cluster = Cluster::start(3, config, AgentConfig::default());
        cluster.append_inputs([("dormant".into(), InputKind::Plain)]);
        for _ in 0..20 {
            cluster.append_inputs([("sparse".into(), InputKind::Plain)]);
            cluster.run_load(250);
        }
        let has_snapshots =
            ["sparse", "dormant"].map(|key| cluster.describe_workload(key).snapshot_offset.0 > 0);
        assert_eq!(has_snapshots, [max_snapshot_age_checkpoints > 0, false]);
    }
}

#[test]
fn a_large_state_gets_a_standby_that_takes_the_snapshots_and_takes_over() {
    let config = AgentConfig {
        standby_threshold_us: 5000,
        max_snapshot_interval_inputs: 500,
        ..AgentConfig::default()
    };
    let mut cluster = start_with_agents(3, config);
    cluster.append_inputs((0..8).map(|_| (to_key(0), InputKind::FillMemory)));
    cluster.run_load(500);
    let info = cluster.describe_workload(&to_key(0));
    let (owner, standby) = (info.owner.unwrap(), info.standby.unwrap());
    assert_ne!(owner.index % 2, standby.index % 2, "the standby is in another zone");
    assert_eq!(cluster.describe_workload(&to_key(1)).standby, None);

    // The owner cannot encode a large snapshot without jobs, so the next one is the standby's.
    cluster.run_load(10_000);
    cluster.get_agent(owner).are_jobs_paused = true;
    let offset = cluster.describe_workload(&to_key(0)).input_tail;
    cluster.run_load(1000);
    assert!(cluster.describe_workload(&to_key(0)).snapshot_offset > offset);

    cluster.finish_outputs();
    cluster.kill_agent(owner);
    cluster.append_inputs([(to_key(0), InputKind::Plain)]);
    assert!(cluster.finish_outputs() < Duration::from_millis(10));

    // The third agent restores the chunks from the shard.
    cluster.kill_agent(standby);
    cluster.run_load(100);
    cluster.finish_outputs();
}

#[test]
fn a_lagging_standby_snapshots_the_points_that_it_passes() {
    let config = DispatchConfig {
        takeover_policy: TakeoverPolicy::StandbysForAll,
        ..DispatchConfig::default()
    };
    let agent_config = AgentConfig { max_snapshot_interval_inputs: 4, ..AgentConfig::default() };
    let mut cluster = Cluster::start(2, config, agent_config);
    cluster.run_load(100);
    let standby = cluster.describe_workload(&to_key(0)).standby.unwrap();

    cluster.get_agent(standby).is_frozen = true;
    cluster.run_load(50);
    cluster.finish_outputs();
    let info = cluster.describe_workload(&to_key(0));
    assert!(info.snapshot_offset + 40 < info.input_tail, "{info:?}");
    cluster.get_agent(standby).is_frozen = false;
    cluster.run_idle(50);
    let info = cluster.describe_workload(&to_key(0));
    assert!(info.snapshot_offset + 4 > info.input_tail, "{info:?}");
}

#[test]
fn a_standby_that_diverges_restores_its_instance() {
    let config = DispatchConfig {
        takeover_policy: TakeoverPolicy::StandbysForAll,
        ..DispatchConfig::default()
    };
    let mut cluster = Cluster::start(2, config, AgentConfig::default());
    cluster.run_load(100);
    cluster.finish_outputs();
    let info = cluster.describe_workload(&to_key(0));
    let (owner, standby) = (info.owner.unwrap(), info.standby.unwrap());

    cluster.get_agent(standby).is_frozen = true;
    cluster.run_load(10);
    let mut altered_count = 0;
    for event in cluster.wires.inboxes.get_mut(&standby).unwrap() {
        let Event::Message {
            message: Message::Agent { message: AgentMessage::Feed(batch), .. },
            ..
        } = event
        else {
            continue;
        };
        let mut altered = FeedBatch::default();
        for mut item in batch.iter().map(Result::unwrap) {
            if let FeedItem::Input { workload, input } = &mut item
                && *workload == info.index
            {
                (input.data, altered_count) = (&[9; 32], altered_count + 1);
            }
            altered.push(&item);
        }
        *batch = altered;
    }
    assert!(altered_count > 0);
    cluster.get_agent(standby).is_frozen = false;
    cluster.run_load(300);
    cluster.run_idle(100);
    let expected = inspect_instance(&mut cluster, owner, info.index).unwrap();
    assert_eq!(inspect_instance(&mut cluster, standby, info.index), Some(expected));
}

#[test]
fn migrates_across_deployments_while_an_owner_is_frozen() {
    let mut cluster = start_with_agents(
        3,
        AgentConfig { max_snapshot_interval_inputs: 20, ..AgentConfig::default() },
    );
    cluster.run_load(100);
    cluster.get_agent(to_agent(0)).is_frozen = true;
    cluster.run_load(30);
    cluster.deploy_guest(37);
    cluster.deploy_guest(41);
    cluster.run_load(30);
    cluster.deploy_guest(43);
    cluster.run_load(100);
    cluster.get_agent(to_agent(0)).is_frozen = false;
    cluster.run_load(100);
    cluster.kill_agent(to_agent(1));
    cluster.run_load(100);
    cluster.finish_outputs();
    let status = cluster.get_status();
    assert_eq!((status.failed_migration_count, status.divergence_count), (0, 0));
}

#[test]
fn a_dormant_workload_migrates_across_more_deployments_than_the_program_cache_holds() {
    let mut cluster = start_with_agents(1, AgentConfig::default());
    cluster.append_inputs([("dormant".into(), InputKind::Plain)]);
    cluster.finish_outputs();
    (0..80).for_each(|index| cluster.deploy_guest(37 + index));
    cluster.run_idle(3000);

    // Each compilation takes 100 ms, so the 80 span several maintenance intervals.
    cluster.get_agent(to_agent(0)).are_jobs_paused = true;
    cluster.append_inputs([("dormant".into(), InputKind::Plain)]);
    for _ in 0..150 {
        cluster.run_idle(100);
        cluster.get_agent(to_agent(0)).run_next_job();
    }
    assert_eq!(cluster.model.count_pending(), 0);
}

#[test]
fn workloads_that_wait_for_many_modules_yield_the_event_loop() {
    let mut cluster = start_with_agents(1, AgentConfig::default());
    let list_inputs = || (0..200).map(|index| (to_key(index), InputKind::Plain));
    cluster.append_inputs(list_inputs());
    cluster.finish_outputs();
    cluster.get_agent(to_agent(0)).are_jobs_paused = true;
    (0..20).for_each(|index| cluster.deploy_guest(37 + index));
    cluster.append_inputs(list_inputs());
    cluster.run_idle(200);
    // Each retry looks up 4,000 programs, which must take several polls.
    let has_yielded = (0..100).any(|_| {
        cluster.run_idle(1);
        let now = cluster.now.monotonic;
        cluster.get_agent(to_agent(0)).deadline == Some(now)
    });
    assert!(has_yielded);
    cluster.get_agent(to_agent(0)).are_jobs_paused = false;
    cluster.finish_outputs();
}

#[test]
fn an_agent_reads_a_module_while_clients_exhaust_the_limit_of_pending_reads() {
    let mut cluster = start_with_agents(1, AgentConfig::default());
    for index in 0..16_384 {
        cluster.send_waiting_read(RequestId(1000 + index), "idle", Duration::from_secs(60));
    }
    cluster.deploy_guest(37);
    cluster.append_inputs([(to_key(0), InputKind::Plain)]);
    cluster.finish_outputs();
}

#[test]
fn a_leader_survives_waiting_reads_with_the_same_request_id() {
    let mut cluster = start_with_agents(1, AgentConfig::default());
    cluster.run_load(100);
    cluster.finish_outputs();
    for (id, key) in [(1000, to_key(0)), (1000, "idle".into()), (1001, "idle".into())] {
        cluster.send_waiting_read(RequestId(id), &key, Duration::from_secs(60));
    }
    cluster.run_load(100);
    cluster.finish_outputs();
}

#[test]
fn evicts_instances_when_idle_or_over_the_memory_limit_and_restores_them() {
    let default = AgentConfig::default();
    for config in [
        AgentConfig { idle_timeout_ms: 1000, ..default },
        AgentConfig { max_instance_bytes: 0, ..default },
    ] {
        let mut cluster = start_with_agents(1, config);
        cluster.run_load(1000);
        let index = cluster.describe_workload(&to_key(0)).index;
        assert!(inspect_instance(&mut cluster, to_agent(0), index).is_some());
        cluster.run_idle(5000);
        assert_eq!(inspect_instance(&mut cluster, to_agent(0), index), None);
        cluster.run_load(100);
        assert!(cluster.finish_outputs() < Duration::from_millis(20));
    }
}

#[test]
fn a_poisoned_workload_leaves_the_event_loop() {
    let mut cluster = start_with_agents(1, AgentConfig::default());
    cluster.get_agent(to_agent(0)).are_jobs_paused = true;
    cluster.append_inputs((0..200).map(|_| ("poisoned".into(), InputKind::ExhaustGas)));
    cluster.run_load(200);
    cluster.run_idle(20);
    assert_eq!(cluster.model.count_pending(), 200);
    assert!(cluster.model.take_max_latency("merchant") < Duration::from_millis(10));
    cluster.get_agent(to_agent(0)).are_jobs_paused = false;
    cluster.finish_outputs();
}

#[test]
fn reads_skipped_and_discarded_inputs_from_the_store() {
    let dispatch_config = DispatchConfig { window_bytes: 8 << 10, ..DispatchConfig::default() };
    let agent_config = AgentConfig { max_buffered_input_bytes: 1 << 10, ..AgentConfig::default() };
    let mut cluster = Cluster::start(2, dispatch_config, agent_config);
    for _ in 0..10 {
        cluster.append_inputs((0..5000).map(|index| (to_key(index % 3), InputKind::Plain)));
        cluster.run_load(20);
    }
    cluster.finish_outputs();
}

#[test]
fn moves_two_hot_workloads_apart_and_keeps_them_apart_under_a_new_leader() {
    let mut cluster = start_with_agents(3, AgentConfig::default());
    cluster.run_load(100);
    cluster.append_inputs((0..400).map(|index| (to_key(index % 40), InputKind::ExhaustGas)));
    cluster.run_load(1000);
    let owners = cluster.list_owners();
    assert_eq!(std::collections::BTreeSet::from_iter(&owners).len(), 3, "the inputs are expensive");
    let neighbour = (1..owners.len()).find(|index| owners[*index] == owners[0]).unwrap();
    for _ in 0..4500 {
        cluster.append_inputs(
            [0, neighbour as u64].map(|index| (to_key(index), InputKind::ExhaustGas)),
        );
        cluster.run_idle(1);
    }
    cluster.finish_outputs();
    assert_eq!(cluster.get_status().move_count, 1);
    cluster.change_leader();
    let owners = cluster.list_owners();
    assert_ne!(owners[0], owners[neighbour]);
}

#[test]
fn a_saturated_agent_delays_appends_unless_one_workload_is_the_cause() {
    for (workload_count, expects_delay) in [(40, true), (2, true), (1, false)] {
        let mut cluster = start_with_agents(1, AgentConfig::default());
        // A trap is estimated at 20 microseconds, so each round brings several rounds of work.
        for _ in 0..200 {
            cluster.append_inputs(
                (0..400).map(|index| (to_key(index % workload_count), InputKind::Trap)),
            );
            cluster.run_idle(1);
        }
        assert_eq!(cluster.count_unacknowledged() > 20, expects_delay);
        let status = cluster.get_status();
        let backlog_count = status.input_count - status.processed_input_count;
        assert_eq!(backlog_count < 20_000, expects_delay, "{backlog_count}");
        assert_eq!(status.hedge_count, 0);
        cluster.finish_outputs();
    }
}

#[test]
fn workloads_pause_on_an_uninstrumented_module_and_continue_on_the_next() {
    let mut cluster = start_with_agents(2, AgentConfig::default());
    cluster.append_inputs([("old".into(), InputKind::Plain)]);
    cluster.finish_outputs();
    cluster.deploy_uninstrumented_module();
    cluster.model.multiplier = 37;
    cluster.append_inputs(["old", "new", "old"].map(|key| (key.into(), InputKind::Plain)));
    cluster.run_idle(5000);
    for (key, offset) in [("old", 1), ("new", 0)] {
        let pause = cluster.describe_workload(key).pause.unwrap();
        assert_eq!((pause.offset.0, pause.cause.get_name()), (offset, "module"));
    }
    let status = cluster.get_status();
    assert_eq!((status.hedge_count, status.lagging_workloads.len()), (0, 0));
    cluster.deploy_guest(37);
    cluster.finish_outputs();
}
