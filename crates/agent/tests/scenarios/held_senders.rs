//! Senders that wait for a full outbox delay no other workload of their application.

use tailfold_protocol::{DeploymentId, deployment::GuestLimits, version::FormatVersion};

use crate::{
    cluster::{Cluster, NEIGHBOR_APP, to_agent},
    model::InputKind,
};

const SEND_LARGE_MESSAGE: InputKind = InputKind::EmitLargeOutput;
const SET_SENDING_TIMER: InputKind = InputKind::FillMemory;
/// Its messages go to an application that does not exist. Timers are due after 100 ms.
const GUEST: &str = r#"(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 64) "absent")
  (func $send_bytes (param $size i32)
    (call $send (i32.const 64) (i32.const 6) (i32.const 64) (i32.const 1) (i32.const 0) (local.get $size)))
  (func (export "apply") (param i32 i64) (param $timestamp_us i64) (local $kind i64)
    (call $read (i32.const 0))
    (local.set $kind (i64.load8_u (i32.const 0)))
    (if (i64.eq (local.get $kind) (i64.const 4))
      (then (drop (memory.grow (i32.const 14))) (call $send_bytes (i32.const 900000)) (return)))
    (if (i64.ne (local.get $kind) (i64.const 0))
      (then (call $set_timer (local.get $kind) (i64.add (local.get $timestamp_us) (i64.const 100000))))))
  (func (export "handle_timer") (param $timer_id i64) (param i64 i64)
    (if (i64.eq (local.get $timer_id) (i64.const 3)) (then (call $send_bytes (i32.const 1))))))"#;

/// About 70 senders fill the outbox, and the remaining ones of `sender_count` are held.
fn start_with_held_senders(sender_count: u64) -> Cluster {
    let mut cluster = Cluster::start(1, Default::default(), Default::default());
    let limits = GuestLimits { sandbox_version: FormatVersion::V3, ..GuestLimits::default() };
    cluster.propose_module(NEIGHBOR_APP, DeploymentId(1), GUEST, limits);
    cluster.append_inputs((0..sender_count).map(|index| (to_sender(index), SEND_LARGE_MESSAGE)));
    cluster.run_idle(1000);
    assert_eq!(count_processed_inputs(&mut cluster, &to_sender(sender_count - 1)), 0);
    cluster
}

fn to_sender(index: u64) -> String {
    format!("neighbor-{index}")
}

fn count_processed_inputs(cluster: &mut Cluster, key: &str) -> u64 {
    cluster.describe_workload(key).position.next_input_offset.0
}

/// The input of the other application puts a rate limit on the senders' steps.
fn assert_new_workload_runs(cluster: &mut Cluster) {
    cluster.append_inputs([("merchant".into(), InputKind::Plain)]);
    cluster.run_idle(20);
    cluster.append_inputs([("neighbor-new".into(), InputKind::Plain)]);
    cluster.run_idle(100);
    assert_eq!(count_processed_inputs(cluster, "neighbor-new"), 1);
}

#[test]
fn a_new_leader_receives_held_steps_within_the_limit_of_uncommitted_results() {
    let mut cluster = start_with_held_senders(200);
    cluster.log.max_step_bytes_per_round = 0;
    cluster.change_leader();
    assert_new_workload_runs(&mut cluster);
    let step_bytes = cluster.log.max_step_bytes_per_round;
    assert!((900_000..10 << 20).contains(&step_bytes), "step_bytes={step_bytes}");
}

#[test]
fn discarded_steps_use_none_of_their_applications_rate() {
    let mut cluster = start_with_held_senders(200);
    cluster.kill_agent(to_agent(0));
    cluster.start_agent(to_agent(0));
    cluster.change_leader();
    assert_new_workload_runs(&mut cluster);
}

#[test]
fn a_timer_fires_while_senders_that_timers_woke_are_held() {
    let mut cluster = start_with_held_senders(100);
    cluster.append_inputs((100..1200).map(|index| (to_sender(index), SET_SENDING_TIMER)));
    cluster.run_idle(1000);
    cluster.append_inputs([("neighbor-timer".into(), InputKind::SetTimer)]);
    cluster.run_idle(500);
    assert_eq!(count_processed_inputs(&mut cluster, "neighbor-timer"), 2);
}

#[test]
fn an_append_is_saved_while_many_inputs_wait_in_held_senders() {
    let mut cluster = start_with_held_senders(100);
    for index in 80..100 {
        cluster.append_inputs((0..2048).map(|_| (to_sender(index), InputKind::Plain)));
        cluster.run_idle(5);
    }
    assert_new_workload_runs(&mut cluster);
}
