//! Timers, messages and keys in the fold.

use tailfold_protocol::{
    InputOffset,
    codec::encode_value,
    deployment::Deployment,
    effect::{Effect, EncodedCause, InputCause, TimerId},
    version::FormatVersion,
};

use super::*;

const LIMITS: GuestLimits =
    GuestLimits { sandbox_version: FormatVersion::V2, memory_bytes: 1 << 16, ..GuestLimits::SMALL };
const SET_TIMER: &str = "(call $set_timer (i64.const 7) (local.get $offset))";

fn build_source(apply: &str, handle_timer: &str) -> String {
    format!(
        r#"(module
          (import "tailfold" "emit" (func $emit (param i32 i32)))
          (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
          (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
          (import "tailfold" "read_key" (func $read_key (param i32) (result i32)))
          (import "tailfold" "read_sender" (func $read_sender (param i32) (result i32)))
          (memory (export "memory") 1)
          (data (i32.const 0) "ownpeer..\ff")
          (func (export "apply") (param $length i32) (param $offset i64) (param i64) {apply})
          (func (export "handle_timer") (param i64) (param $offset i64) (param i64) {handle_timer}))"#
    )
}

fn start_workload(apply: &str, handle_timer: &str) -> Workload {
    let module =
        RUNTIME.prepare_module(build_source(apply, handle_timer).as_bytes(), &LIMITS).unwrap();
    tailfold_module::verify_deployment(&module.bytes, &LIMITS).unwrap();
    let deployment = Deployment {
        app_name: "own".into(),
        send_to: ["peer".into()].into(),
        ..module.create_deployment(DeploymentId(1), LIMITS)
    };
    let mut workload =
        Workload::new(&RUNTIME.load_program(&deployment, &module.bytes).unwrap()).unwrap();
    workload.set_key("key");
    workload
}

/// Returns the number of outputs and whether the input was rejected.
fn apply_cause(workload: &mut Workload, cause: InputCause<'_>) -> (u32, bool) {
    let (offset, cause) = (workload.get_position().next_input_offset, encode_value(&cause));
    let input =
        InputRecord { offset, timestamp: Timestamp(0), data: b"", cause: EncodedCause(&cause) };
    let outcome = workload.apply_input(&input, 0, &mut Vec::new()).unwrap();
    (outcome.output_count, outcome.is_rejected)
}

fn fire_timer(workload: &mut Workload, deadline_us: i64) -> (u32, bool) {
    apply_cause(
        workload,
        InputCause::Timer {
            timer_id: TimerId(7),
            deadline: Timestamp(deadline_us),
            set_by: InputOffset(0),
        },
    )
}

#[test]
fn a_replaced_timer_is_ignored_and_a_pending_one_runs_once_also_after_a_restore() {
    let mut original = start_workload(SET_TIMER, "(call $emit (i32.const 0) (i32.const 1))");
    apply_data(&mut original, b"").unwrap();
    let first_digest = original.compute_state_digest();
    apply_data(&mut original, b"").unwrap();
    assert_ne!(original.compute_state_digest(), first_digest);
    for mut workload in [restore_copy(&mut original), original] {
        assert_eq!(
            [0, 1, 1].map(|deadline_us| fire_timer(&mut workload, deadline_us)),
            [(0, false), (1, false), (0, false)]
        );
    }
}

#[test]
fn a_timer_that_traps_stays_pending_for_a_redrive() {
    let mut workload = start_workload(
        SET_TIMER,
        "(if (i64.eq (local.get $offset) (i64.const 1)) (then unreachable)) (call $emit (i32.const 0) (i32.const 1))",
    );
    apply_data(&mut workload, b"").unwrap();
    assert_eq!(
        [0; 3].map(|deadline_us| fire_timer(&mut workload, deadline_us)),
        [(1, true), (1, false), (0, false)]
    );
}

#[test]
fn an_invalid_message_rejects_its_input_with_all_its_effects() {
    for (arguments, expected) in [
        ([0, 3, 0, 1, 0, 1], Ok("own")),
        ([3, 4, 0, 1, 0, 1], Ok("peer")),
        ([0, 4, 0, 1, 0, 1], Err("--send-to")),
        ([0, 3, 0, 0, 0, 1], Err("send to a key")),
        ([0, 3, 7, 2, 0, 1], Err("send to a key")),
        ([0, 3, 9, 1, 0, 1], Err("send to a key")),
        ([0, 3, 16, 257, 0, 1], Err("send to a key")),
        ([0, 3, 0, 1, 65_536, 1], Err("out-of-bounds")),
    ] {
        let arguments = arguments.map(|value| format!("(i32.const {value})")).concat();
        let mut workload = start_workload(&format!("{SET_TIMER} (call $send {arguments})"), "");
        let (result, effects) = (apply_data(&mut workload, b""), workload.take_effects());
        let message = decode_sequence::<Effect<'_>>(&effects).flatten().last();
        assert_eq!(message, expected.ok().map(|app| Effect::Send { app, key: "o", data: b"o" }));
        assert_eq!(workload.get_timers().get_count(), usize::from(expected.is_ok()));
        assert!(expected.err().is_none_or(|part| result.unwrap_err().contains(part)));
    }
}

#[test]
fn timers_count_toward_the_output_and_memory_limits() {
    let mut workload = start_workload(&format!("(loop {SET_TIMER} (br 0))"), "");
    assert_eq!(
        apply_data(&mut workload, b""),
        Err("output count limit exceeded: limit=1024".into())
    );
    let mut workload = start_workload("(call $set_timer (local.get $offset) (i64.const 0))", "");
    assert_eq!((0..300).filter(|_| apply_data(&mut workload, b"").is_ok()).count(), 256);
}

#[test]
fn the_chain_hash_covers_causes_and_effects() {
    let compute_hash = |timer_id, key| {
        let mut workload = start_workload(
            "(call $set_timer (i64.extend_i32_u (call $read_key (i32.const 0))) (i64.const 0))",
            "",
        );
        workload.set_key("k".repeat(timer_id));
        apply_cause(
            &mut workload,
            InputCause::Message { app: "own", key, sent_by: InputOffset(0), message_index: 0 },
        );
        workload.get_position().chain_hash
    };
    assert_eq!(compute_hash(1, "a"), compute_hash(1, "a"));
    assert_ne!(compute_hash(1, "a"), compute_hash(2, "a"));
    assert_ne!(compute_hash(1, "a"), compute_hash(1, "b"));
}

#[test]
fn a_rejection_undoes_the_write_of_the_key() {
    let mut workload = start_workload(
        "(call $emit (i32.const 0) (call $read_key (i32.const 0)))
         (call $emit (i32.const 0) (call $read_sender (i32.const 0)))
         (if (local.get $length) (then unreachable))",
        "",
    );
    let digest = workload.compute_state_digest();
    apply_data(&mut workload, b"trap").unwrap_err();
    assert_eq!(workload.compute_state_digest(), digest);
    assert_eq!(apply_data(&mut workload, b""), Ok(vec![b"key".to_vec(), Vec::new()]));
}

#[test]
fn refuses_timers_without_a_handler_or_before_version_2() {
    let describe_error = |source: String, limits| {
        RUNTIME.prepare_module(source.as_bytes(), limits).unwrap_err().to_string()
    };
    assert!(
        describe_error(build_source("", "").replace("handle_timer", "other"), &LIMITS)
            .contains("does not export `handle_timer`")
    );
    assert!(describe_error(build_source("", ""), &GuestLimits::SMALL).contains("format version 2"));
}
