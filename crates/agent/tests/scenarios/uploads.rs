//! Large snapshots wait for the leader's bulk budget.

use tailfold_agent::AgentConfig;
use tailfold_dispatch::DispatchConfig;
use tailfold_protocol::{
    AppId, DeploymentId, LaneId, NodeId,
    agent::{AgentMessage, UPLOAD_GRANT_BYTES},
    deployment::GuestLimits,
    machine::{Event, Network},
    message::Message,
    step::SnapshotPart,
    version::FormatVersion,
};

use crate::{
    cluster::{Cluster, NEIGHBOR_APP, to_agent, to_key},
    log_node::{LOG, SHARD},
    model::InputKind,
    network::NodeNetwork,
};

/// Returns a cluster in which `workload_count` workloads have a new state of 1 MiB, and the budget
/// is 1 MiB/s.
fn start_with_new_states(version: FormatVersion, workload_count: u64) -> Cluster {
    let config = AgentConfig { max_snapshot_interval_inputs: 2, ..AgentConfig::default() };
    let mut cluster = Cluster::start_in(version, 1, DispatchConfig::default(), config);
    cluster.log.set_bulk_rate(cluster.now.monotonic, 1 << 20);
    let keys = (0..workload_count).flat_map(|index| [to_key(index), to_key(index)]);
    cluster.append_inputs(keys.map(|key| (key, InputKind::FillMemory)));
    cluster.finish_outputs();
    cluster
}

fn count_snapshots(cluster: &mut Cluster, workload_count: u64) -> usize {
    let has_snapshot =
        |index: &u64| cluster.describe_workload(&to_key(*index)).snapshot_offset.0 > 0;
    (0..workload_count).filter(has_snapshot).count()
}

#[test]
fn first_snapshots_proceed_at_the_rate_of_the_budget_from_version_5() {
    for (version, expected) in [(FormatVersion::V4, 10..=10), (FormatVersion::LATEST, 2..=4)] {
        let mut cluster = start_with_new_states(version, 10);
        cluster.run_idle(4000);
        let actual = count_snapshots(&mut cluster, 10);
        assert!(expected.contains(&actual), "{version:?}: snapshot_count={actual}");
        cluster.run_idle(8000);
        assert_eq!(count_snapshots(&mut cluster, 10), 10);
    }
}

#[test]
fn a_new_leader_grants_the_uploads_that_waited_for_its_predecessor() {
    let mut cluster = start_with_new_states(FormatVersion::LATEST, 4);
    cluster.run_idle(500);
    cluster.change_leader();
    cluster.append_inputs((0..4).map(|index| (to_key(index), InputKind::Plain)));
    cluster.run_idle(7000);
    assert_eq!(count_snapshots(&mut cluster, 4), 4);
}

#[test]
fn the_next_input_does_not_invalidate_the_upload_of_an_idle_workload() {
    let mut cluster = start_with_new_states(FormatVersion::LATEST, 3);
    // Two snapshots fill the uploader, so the third is captured while its workload is idle.
    while count_snapshots(&mut cluster, 3) == 0 {}
    cluster.run_idle(300);
    cluster.append_inputs((0..3).map(|index| (to_key(index), InputKind::Plain)));
    cluster.run_idle(2500);
    let offsets =
        [0, 1, 2].map(|index| cluster.describe_workload(&to_key(index)).snapshot_offset.0);
    assert_eq!(offsets, [2; 3]);
}

/// Returns a cluster whose leader grants only urgent uploads, because a flush does not end.
fn start_without_budget() -> Cluster {
    let mut cluster = Cluster::start(1, DispatchConfig::default(), AgentConfig::default());
    cluster.log.seal_without_flush();
    cluster
}

#[test]
fn deltas_start_while_the_first_snapshot_waits() {
    let mut cluster = start_without_budget();
    cluster.append_inputs((0..8).flat_map(|index| vec![(to_key(index), InputKind::FillMemory); 2]));
    for _ in 0..100 {
        cluster.append_inputs((0..8).map(|index| (to_key(index), InputKind::ExhaustGas)));
        cluster.finish_outputs();
    }
    assert_eq!(count_snapshots(&mut cluster, 8), 0);
    (0..8).for_each(|index| assert!(cluster.count_stored_deltas(&to_key(index)) > 10));
    cluster.log.resume_flushes();
    cluster.run_idle(10_000);
    assert_eq!(count_snapshots(&mut cluster, 8), 8);
}

/// Each input changes more than a delta holds, and costs 0.2 s.
const REWRITING_GUEST: &str = r#"(module (memory (export "memory") 32)
  (func (export "apply") (param i32) (param $value i64) (param i64) (local $index i32)
    (loop $next
      (local.set $value
        (i64.add (i64.mul (local.get $value) (i64.const 6364136223846793005)) (i64.const 1)))
      (i64.store (i32.shl (local.get $index) (i32.const 3)) (local.get $value))
      PADDING
      (br_if $next (i32.ne (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const 0x40000))))))"#;

#[test]
fn uploads_need_no_budget_once_a_takeover_would_replay_for_too_long() {
    let mut cluster = start_without_budget();
    let guest = REWRITING_GUEST.replace("PADDING", &"(drop (i32.const 0))".repeat(2000));
    let limits = GuestLimits { gas_per_input: 2_000_000_000, ..GuestLimits::default() };
    cluster.propose_module(NEIGHBOR_APP, DeploymentId(1), &guest, limits);
    let replay_counts = (0..100).map(|_| {
        cluster.append_inputs([("neighbor".into(), InputKind::Plain)]);
        cluster.run_idle(100);
        let info = cluster.describe_workload("neighbor");
        info.position.next_input_offset.0 - info.snapshot_offset.0
    });
    let max_count = replay_counts.max().unwrap();
    assert!((15..=45).contains(&max_count), "max_replay_count={max_count}");
}

/// Sends `messages` from each of 300 further agents, and returns those.
fn send_from_many_agents(cluster: &mut Cluster, messages: &[AgentMessage]) -> Vec<NodeId> {
    let agents = Vec::from_iter((100..400).map(to_agent));
    for &node in &agents {
        cluster.wires.inboxes.entry(node).or_default();
        let mut network = NodeNetwork { node, wires: &mut cluster.wires };
        let connection = network.connect(&cluster.log.map.get_target(LOG, LaneId(0)).unwrap());
        for message in messages.iter().cloned() {
            network.send(connection, &Message::Agent { shard: SHARD, message });
        }
    }
    agents
}

fn take_events(cluster: &mut Cluster, agents: &[NodeId]) -> Vec<Event> {
    let inboxes = cluster.wires.inboxes.iter_mut().filter(|(node, _)| agents.contains(node));
    inboxes.flat_map(|(_, inbox)| std::mem::take(inbox)).collect()
}

#[test]
fn many_agents_share_one_window_also_for_urgent_uploads() {
    for is_urgent in [false, true] {
        let mut cluster = Cluster::start(1, DispatchConfig::default(), AgentConfig::default());
        let request = AgentMessage::UploadRequest {
            app: AppId(0),
            size_bytes: UPLOAD_GRANT_BYTES,
            is_urgent,
        };
        let agents = send_from_many_agents(&mut cluster, &[request]);
        // These agents send nothing, so only the timeout frees the window.
        for _ in 0..3 {
            cluster.run_idle(1000);
            assert_eq!(take_events(&mut cluster, &agents).len(), 2, "is_urgent={is_urgent}");
        }
    }
}

#[test]
fn an_excess_of_chunks_closes_no_connection() {
    let mut cluster = Cluster::start(1, DispatchConfig::default(), AgentConfig::default());
    cluster.run_load(10);
    let workload = cluster.describe_workload(&to_key(0)).index;
    cluster.log.are_commits_paused = true;
    let part = SnapshotPart::Chunk(vec![0; 256 << 10].into());
    let agents =
        send_from_many_agents(&mut cluster, &vec![AgentMessage::Upload { workload, part }; 5]);
    cluster.run_load(10);
    assert!(take_events(&mut cluster, &agents).is_empty());
    cluster.log.are_commits_paused = false;
    cluster.finish_outputs();
    assert_eq!(cluster.get_status().move_count, 0);
}
