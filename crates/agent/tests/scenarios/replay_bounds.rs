//! A takeover repeats little work, whether inputs, migrations or timers caused it.

use std::time::Duration;

use tailfold_agent::AgentConfig;
use tailfold_dispatch::{DispatchConfig, TakeoverPolicy};
use tailfold_protocol::{
    DeploymentId, InputOffset, deployment::GuestLimits, machine::JobClass, shard::WorkloadInfo,
    version::FormatVersion,
};

use crate::{
    cluster::{Cluster, NEIGHBOR_APP, to_agent},
    log_node::SHARD,
    model::InputKind,
};

const KEY: &str = "merchant";
/// The first input sets 2,000 timers for one second later. Each takes about 0.1 ms.
const TIMER_GUEST: &str = r#"(module
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (memory (export "memory") 1)
  (func (export "apply") (param i32) (param $offset i64) (param $timestamp_us i64) (local $id i64)
    (loop $timers
      (call $set_timer (local.get $id) (i64.add (local.get $timestamp_us) (i64.const 1000000)))
      (br_if $timers (i64.ne (local.tee $id (i64.add (local.get $id) (i64.const 1))) (i64.const 2000)))))
  (func (export "handle_timer") (param i64 i64 i64) (local $count i32)
    (loop $work
      (br_if $work (i32.ne (local.tee $count (i32.add (local.get $count) (i32.const 1))) (i32.const 70000))))))"#;
/// Each input costs the gas of 10 ms, and little time.
const SLOW_GUEST: &str = r#"(module (memory (export "memory") 1)
  (func (export "apply") (param i32 i64 i64) (local $count i32)
    (loop $work
      (drop (i32.const 0)) (drop (i32.const 0)) (drop (i32.const 0)) (drop (i32.const 0))
      (drop (i32.const 0)) (drop (i32.const 0)) (drop (i32.const 0)) (drop (i32.const 0))
      (br_if $work (i32.ne (local.tee $count (i32.add (local.get $count) (i32.const 1))) (i32.const 2000000))))))"#;

/// Expensive inputs have snapshots alone in the first, and deltas in the second.
const VERSIONS: [FormatVersion; 2] = [FormatVersion::V4, FormatVersion::LATEST];

/// Returns the offset from which a takeover replays.
fn get_stored_offset(info: &WorkloadInfo) -> InputOffset {
    info.snapshot_offset.max(info.delta_offset)
}

fn start_with_standbys(version: FormatVersion) -> Cluster {
    let takeover_policy = TakeoverPolicy::StandbysForAll;
    Cluster::start_in(
        version,
        2,
        DispatchConfig { takeover_policy, ..Default::default() },
        Default::default(),
    )
}

#[test]
fn an_owner_takes_snapshots_while_jobs_fold_its_backlog() {
    for version in VERSIONS {
        let mut cluster =
            Cluster::start_in(version, 1, DispatchConfig::default(), AgentConfig::default());
        cluster.append_inputs((0..4000).map(|_| (KEY.into(), InputKind::ExhaustGas)));
        cluster.wait_until(|cluster| cluster.model.count_pending() <= 1000);
        let info = cluster.describe_workload(KEY);
        assert!(info.position.next_input_offset < info.input_tail, "{info:?}");
        assert!(get_stored_offset(&info) + 1000 > info.position.next_input_offset, "{info:?}");
    }
}

#[test]
fn a_standby_catches_up_in_jobs_while_its_workload_is_idle() {
    let mut cluster = start_with_standbys(FormatVersion::V4);
    cluster.append_inputs([(KEY.into(), InputKind::Plain)]);
    cluster.run_idle(50);
    let standby = cluster.describe_workload(KEY).standby.unwrap();
    cluster.get_agent(standby).are_jobs_paused = true;
    for _ in 0..40 {
        cluster.append_inputs((0..2).map(|_| (KEY.into(), InputKind::ExhaustGas)));
        cluster.finish_outputs();
    }
    cluster.run_idle(600);
    cluster.get_agent(standby).are_jobs_paused = false;
    cluster.run_idle(400);
    let info = cluster.describe_workload(KEY);
    assert!(info.snapshot_offset + 4 > info.input_tail, "{info:?}");
}

#[test]
fn migrations_make_a_snapshot_due() {
    let mut cluster = Cluster::start(1, DispatchConfig::default(), AgentConfig::default());
    for multiplier in 1..=20 {
        cluster.deploy_guest(multiplier);
        cluster.append_inputs([(KEY.into(), InputKind::Plain)]);
        cluster.finish_outputs();
    }
    assert!(cluster.describe_workload(KEY).snapshot_offset.0 > 0);
}

#[test]
fn a_snapshot_that_waits_for_the_previous_one_needs_no_further_input() {
    let config = AgentConfig { max_snapshot_interval_inputs: 1, ..AgentConfig::default() };
    let mut cluster = Cluster::start(1, DispatchConfig::default(), config);
    cluster.append_inputs([(KEY.into(), InputKind::Plain)]);
    cluster.finish_outputs();
    cluster.get_agent(to_agent(0)).held_class = Some(JobClass::Background);
    for _ in 0..2 {
        cluster.append_inputs([(KEY.into(), InputKind::FillMemory)]);
        cluster.finish_outputs();
        cluster.run_idle(100);
    }
    assert_eq!(cluster.describe_workload(KEY).snapshot_offset.0, 1);
    cluster.get_agent(to_agent(0)).held_class = None;
    cluster.run_idle(300);
    assert_eq!(cluster.describe_workload(KEY).snapshot_offset.0, 3);
}

#[test]
fn a_standby_follows_a_series_of_timers() {
    let mut cluster = start_with_standbys(FormatVersion::LATEST);
    let limits = GuestLimits { sandbox_version: FormatVersion::V3, ..GuestLimits::default() };
    cluster.propose_module(NEIGHBOR_APP, DeploymentId(1), TIMER_GUEST, limits);
    cluster.append_inputs([("neighbor".into(), InputKind::Plain)]);
    cluster.run_idle(900);
    let info = loop {
        let info = cluster.describe_workload("neighbor");
        assert_eq!(info.position.next_input_offset.0, 1, "the series has ended");
        if info.position.timer_count >= 500 {
            break info;
        }
    };
    // The frozen owner leaves the series unfinished.
    cluster.get_agent(info.owner.unwrap()).is_frozen = true;
    cluster.run_idle(10);
    assert_eq!(cluster.describe_workload("neighbor").standby, info.standby);
    let position = loop {
        let standby = &mut cluster.get_agent(info.standby.unwrap()).machine;
        match standby.inspect_instance(SHARD, info.index) {
            Some((position, _)) => break position,
            // A job has the instance.
            None => cluster.run_idle(1),
        }
    };
    assert!(position.get_point() > info.position.next_input_offset.into(), "{position:?}");
}

#[test]
fn snapshots_advance_under_a_steady_load_that_fills_the_uploader() {
    let takeover_policy = TakeoverPolicy::StandbysForAll;
    let config = AgentConfig { max_snapshot_interval_inputs: 10, ..AgentConfig::default() };
    let mut cluster =
        Cluster::start(2, DispatchConfig { takeover_policy, ..Default::default() }, config);
    cluster.append_inputs((0..24).map(|_| (KEY.into(), InputKind::FillMemory)));
    cluster.finish_outputs();
    // A snapshot of 12 MiB is due every 100 ms, and its upload takes twice as long.
    let mut snapshot_offsets = std::collections::BTreeSet::new();
    for index in 0..400 {
        cluster.append_inputs([(KEY.into(), InputKind::Plain)]);
        cluster.run_idle(8);
        let info = cluster.describe_workload(KEY);
        snapshot_offsets.extend((index >= 200).then_some(info.snapshot_offset));
    }
    assert!(snapshot_offsets.len() >= 8, "{snapshot_offsets:?}");
}

/// Restarts the only agent late in a series of timers that costs 6 s, and returns the time until the
/// next commit. Each round runs one job, so 200 ms stand for 2 s of folding.
fn measure_restart_among_timers(prepare_restart: impl FnOnce(&mut Cluster)) -> Duration {
    let mut cluster = Cluster::start(1, DispatchConfig::default(), AgentConfig::default());
    let limits = GuestLimits { sandbox_version: FormatVersion::V3, ..GuestLimits::default() };
    let guest = TIMER_GUEST.replace("70000", "2000000");
    cluster.propose_module(NEIGHBOR_APP, DeploymentId(1), &guest, limits);
    cluster.append_inputs([("neighbor".into(), InputKind::Plain)]);
    cluster.run_idle(900);
    while cluster.describe_workload("neighbor").position.timer_count < 1400 {}
    cluster.kill_agent(to_agent(0));
    cluster.run_idle(10);
    prepare_restart(&mut cluster);
    let position = cluster.describe_workload("neighbor").position;
    cluster.start_agent(to_agent(0));
    cluster.wait_until(|cluster| cluster.agents[&to_agent(0)].machine.is_ready());
    let start = cluster.now.monotonic;
    let mut duration = Duration::ZERO;
    while let info = cluster.describe_workload("neighbor")
        && info.snapshot_offset.0 < 2
    {
        assert!(cluster.now.monotonic < start + Duration::from_secs(15), "{info:?}");
        if info.position == position {
            duration = cluster.now.monotonic.duration_since(start);
        }
    }
    duration
}

#[test]
fn a_restart_repeats_only_the_end_of_a_long_series_of_timers() {
    let duration = measure_restart_among_timers(|cluster| cluster.change_leader());
    assert!(duration.as_millis() < 220, "{duration:?}");
}

/// Each workload has folded less than 2 s of its series, and all of them together about 10 s.
#[test]
fn a_restart_repeats_few_timers_of_many_workloads() {
    let mut cluster = Cluster::start(1, DispatchConfig::default(), AgentConfig::default());
    let limits = GuestLimits { sandbox_version: FormatVersion::V3, ..GuestLimits::default() };
    let guest = TIMER_GUEST.replace("70000", "2000000");
    cluster.propose_module(NEIGHBOR_APP, DeploymentId(1), &guest, limits);
    let keys = Vec::from_iter((0..10).map(|index| format!("neighbor-{index}")));
    cluster.append_inputs(keys.iter().map(|key| (key.clone(), InputKind::Plain)));
    cluster.run_idle(900);
    while cluster.describe_workload(&keys[0]).position.timer_count < 350 {}
    cluster.kill_agent(to_agent(0));
    cluster.run_idle(10);
    let positions = Vec::from_iter(keys.iter().map(|key| cluster.describe_workload(key).position));
    cluster.start_agent(to_agent(0));
    cluster.wait_until(|cluster| cluster.agents[&to_agent(0)].machine.is_ready());
    let start = cluster.now.monotonic;
    for (key, position) in keys.iter().zip(positions) {
        while cluster.describe_workload(key).position == position {
            let duration = cluster.now.monotonic.duration_since(start);
            assert!(duration.as_millis() < 400, "{key} has no commit after {duration:?}");
        }
    }
}

#[test]
fn repeated_restores_without_a_commit_fall_back_to_the_ordinary_snapshot() {
    let duration = measure_restart_among_timers(|cluster| {
        for _ in 0..8 {
            cluster.start_agent(to_agent(0));
            cluster.get_agent(to_agent(0)).are_jobs_paused = true;
            cluster.run_idle(1100);
            cluster.kill_agent(to_agent(0));
        }
    });
    assert!(duration.as_millis() > 300, "{duration:?}");
}

#[test]
fn a_standby_that_falls_behind_delays_neither_snapshots_nor_a_takeover() {
    for version in VERSIONS {
        let mut cluster = start_with_standbys(version);
        let limits = GuestLimits { sandbox_version: FormatVersion::V3, ..GuestLimits::default() };
        cluster.propose_module(NEIGHBOR_APP, DeploymentId(1), SLOW_GUEST, limits);
        let append_input = |cluster: &mut Cluster| {
            cluster.append_inputs([("neighbor".into(), InputKind::Plain)]);
            cluster.run_idle(5);
            cluster.describe_workload("neighbor")
        };
        (0..10).for_each(|_| drop(append_input(&mut cluster)));
        let standby = cluster.describe_workload("neighbor").standby.unwrap();
        cluster.get_agent(standby).are_jobs_paused = true;
        let info = (0..400).map(|_| append_input(&mut cluster)).last().unwrap();
        assert!(get_stored_offset(&info) + 10 > info.input_tail, "{info:?}");

        cluster.kill_agent(info.owner.unwrap());
        cluster.get_agent(standby).are_jobs_paused = false;
        append_input(&mut cluster);
        cluster.run_idle(50);
        let info = cluster.describe_workload("neighbor");
        assert_eq!(info.position.next_input_offset, info.input_tail);
    }
}

/// Starts a series of 4,000 timers that costs 12 s, and returns soon after its first commits.
fn start_long_timer_series() -> (Cluster, WorkloadInfo) {
    let mut cluster = start_with_standbys(FormatVersion::LATEST);
    let limits = GuestLimits { sandbox_version: FormatVersion::V3, ..GuestLimits::default() };
    let guest = (TIMER_GUEST.replace("70000", "600000").replace("const 2000)", "const 4000)"))
        .replace("(loop $work", &format!("(loop $work {}", "(drop (i32.const 0))".repeat(8)));
    cluster.propose_module(NEIGHBOR_APP, DeploymentId(1), &guest, limits);
    cluster.append_inputs([("neighbor".into(), InputKind::Plain)]);
    cluster.run_idle(900);
    let info = wait_for_workload(&mut cluster, |info| info.position.timer_count >= 100);
    (cluster, info)
}

fn wait_for_workload(
    cluster: &mut Cluster,
    condition: impl Fn(&WorkloadInfo) -> bool,
) -> WorkloadInfo {
    let mut infos = (0..15_000).map(|_| cluster.describe_workload("neighbor"));
    infos.find(condition).expect("the workload has not reached the condition")
}

/// Returns the longest time without a commit until `input_count` inputs have committed.
fn measure_max_commit_gap(cluster: &mut Cluster, input_count: u64) -> Duration {
    let mut position = cluster.describe_workload("neighbor").position;
    let (mut committed_at, mut max_gap) = (cluster.now.monotonic, Duration::ZERO);
    while position.next_input_offset.0 < input_count {
        let info = cluster.describe_workload("neighbor");
        max_gap = max_gap.max(cluster.now.monotonic.duration_since(committed_at));
        assert!(max_gap < Duration::from_secs(15), "{info:?}");
        if info.position != position {
            (position, committed_at) = (info.position, cluster.now.monotonic);
        }
    }
    max_gap
}

#[test]
fn an_owner_that_resumes_behind_a_series_of_timers_does_not_interrupt_it() {
    let (mut cluster, info) = start_long_timer_series();
    cluster.get_agent(info.owner.unwrap()).is_frozen = true;
    wait_for_workload(&mut cluster, |info| info.position.timer_count >= 3000);
    cluster.get_agent(info.owner.unwrap()).is_frozen = false;
    let max_gap = measure_max_commit_gap(&mut cluster, 2);
    assert!(max_gap.as_millis() < 50, "{max_gap:?}");
    wait_for_workload(&mut cluster, |current| current.owner == info.owner);
}

/// Freezes the standby until `condition` holds, and then kills the owner.
fn require_fast_takeover_by_stale_standby(condition: impl Fn(&WorkloadInfo) -> bool) {
    let (mut cluster, info) = start_long_timer_series();
    let (owner, standby) = (info.owner.unwrap(), info.standby.unwrap());
    cluster.get_agent(standby).is_frozen = true;
    wait_for_workload(&mut cluster, condition);
    cluster.get_agent(standby).is_frozen = false;
    cluster.run_idle(50);
    cluster.kill_agent(owner);
    cluster.append_inputs([("neighbor".into(), InputKind::Plain)]);
    let max_gap = measure_max_commit_gap(&mut cluster, 3);
    assert!(max_gap.as_millis() < 400, "the standby repeats the series: {max_gap:?}");
}

#[test]
fn a_standby_behind_a_series_of_timers_restores_the_snapshot_among_them() {
    require_fast_takeover_by_stale_standby(|info| info.position.timer_count >= 3500);
}

#[test]
#[should_panic(expected = "the standby repeats the series")]
fn a_standby_behind_a_series_of_timers_skips_it_after_its_end() {
    require_fast_takeover_by_stale_standby(|info| info.position.next_input_offset.0 >= 2);
}
