//! The order of timers and inputs under the rules of format version 3.

use tailfold_protocol::{
    InputOffset,
    codec::encode_value,
    deployment::Boundary,
    effect::{EncodedCause, InputCause, TimerId},
    pause::Skip,
    version::FormatVersion::{self, V2, V3},
};

use super::*;

/// An input is pairs of a timer id and a deadline, and a deadline of 0 cancels. A handler emits its
/// time. That of timer 7 repeats after 10 microseconds, 8 is at once due again, and 9 traps.
const SOURCE: &str = r#"(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (import "tailfold" "cancel_timer" (func $cancel_timer (param i64)))
  (memory (export "memory") 1)
  (func (export "apply") (param $end i32) (param i64 i64) (local $pair i32)
    (call $read (i32.const 0))
    (loop $pairs (if (i32.lt_u (local.get $pair) (local.get $end)) (then
      (if (i64.eqz (i64.load offset=8 (local.get $pair)))
        (then (call $cancel_timer (i64.load (local.get $pair))))
        (else (call $set_timer (i64.load (local.get $pair)) (i64.load offset=8 (local.get $pair)))))
      (local.set $pair (i32.add (local.get $pair) (i32.const 16)))
      (br $pairs)))))
  (func (export "handle_timer") (param $id i64) (param i64) (param $time i64)
    (if (i64.eq (local.get $id) (i64.const 9)) (then unreachable))
    (if (i64.eq (local.get $id) (i64.const 8)) (then (call $set_timer (i64.const 8) (i64.const 1))))
    (if (i64.eq (local.get $id) (i64.const 7))
      (then (call $set_timer (i64.const 7) (i64.add (local.get $time) (i64.const 10)))))
    (i64.store (i32.const 0) (local.get $time))
    (call $emit (i32.const 0) (i32.const 8))))"#;

/// The timer's id if it preceded the input, and its handler's time unless it was rejected.
type Firing = (Option<u64>, Option<i64>);

fn load_program(id: u32, sandbox_version: FormatVersion) -> Program {
    load_deployment(SOURCE, id, GuestLimits { sandbox_version, ..GuestLimits::SMALL })
}

fn start_workload(version: FormatVersion, timers: &[(u64, u64)]) -> Workload {
    let mut workload = Workload::new(&load_program(1, version)).unwrap();
    assert_eq!(set_timers(&mut workload, 100, timers), []);
    workload
}

fn build_input<'a>(workload: &Workload, time_us: i64, cause: &'a [u8]) -> InputRecord<'a> {
    let offset = workload.get_position().next_input_offset;
    InputRecord { offset, timestamp: Timestamp(time_us), data: &[], cause: EncodedCause(cause) }
}

/// Also requires the same results from an instance that a snapshot restored.
fn fold_input(workload: &mut Workload, input: &InputRecord<'_>) -> Vec<Firing> {
    let (mut restored, mut encoded) = (restore_copy(workload), Vec::new());
    workload.apply_input(input, 0, &mut encoded).unwrap();
    restored.apply_input(input, 0, &mut Vec::new()).unwrap();
    assert_eq!(restored.get_position(), workload.get_position());
    assert_eq!(restored.compute_state_digest(), workload.compute_state_digest());
    list_firings(&encoded)
}

fn list_firings(encoded: &[u8]) -> Vec<Firing> {
    let convert_output = |StepOutput { timer_id, body, .. }| {
        let time_us = match body {
            OutputBody::Data(data) => Some(i64::from_le_bytes(data.try_into().unwrap())),
            OutputBody::Rejected { .. } => None,
        };
        (timer_id.map(|TimerId(id)| id), time_us)
    };
    decode_sequence(encoded).map(Result::unwrap).map(convert_output).collect()
}

fn set_timers(workload: &mut Workload, time_us: i64, timers: &[(u64, u64)]) -> Vec<Firing> {
    let fields = timers.iter().flat_map(|(id, deadline_us)| [id, deadline_us]);
    let data: Vec<_> = fields.flat_map(|field| field.to_le_bytes()).collect();
    fold_input(workload, &InputRecord { data: &data, ..build_input(workload, time_us, &[]) })
}

fn apply_cause(workload: &mut Workload, time_us: i64, cause: InputCause<'_>) -> Vec<Firing> {
    fold_input(workload, &build_input(workload, time_us, &encode_value(&cause)))
}

fn build_timer_cause(id: u64, deadline_us: i64) -> InputCause<'static> {
    let (timer_id, deadline) = (TimerId(id), Timestamp(deadline_us));
    InputCause::Timer { timer_id, deadline, set_by: InputOffset(0) }
}

fn build_redrive_cause(offset: u64) -> InputCause<'static> {
    InputCause::RedriveTimers { faulted_at: InputOffset(offset), fault_count: 1 }
}

fn build_firings<const COUNT: usize>(firings: [(u64, i64); COUNT]) -> [Firing; COUNT] {
    firings.map(|(id, time_us)| (Some(id), Some(time_us)))
}

#[test]
fn fires_by_deadline_and_unsigned_id_whichever_inputs_advance_the_time() {
    let timers = [(u64::MAX, 120), (7, 115), (2, 120), (3, 50), (4, 131), (5, 130)];
    let expected =
        build_firings([(3, 100), (7, 115), (2, 120), (u64::MAX, 120), (7, 125), (5, 130)]);
    for times_us in [&[][..], &[101, 116, 129], &[130]] {
        let (mut workload, mut firings) = (start_workload(V3, &timers), Vec::new());
        for time_us in times_us {
            firings.extend(apply_cause(&mut workload, *time_us, build_timer_cause(3, 50)));
        }
        firings.extend(set_timers(&mut workload, 130, &[(5, 0), (4, 0), (7, 0)]));
        assert_eq!((firings, workload.get_timers().get_count()), (expected.into(), 0));
    }
}

#[test]
fn an_endless_chain_of_due_timers_is_one_fault_and_the_input_follows() {
    let mut workload = start_workload(V3, &[(8, 110)]);
    let firings = set_timers(&mut workload, 200, &[(1, 300)]);
    let (last, earlier) = firings.split_last().unwrap();
    assert_eq!((*last, earlier), ((Some(8), None), &[(Some(8), Some(110)); 65_535][..]));
    assert_eq!(set_timers(&mut workload, 300, &[]), build_firings([(1, 300)]));
}

#[test]
fn a_faulted_timer_fires_again_only_for_a_redrive_unless_it_is_cancelled_or_dismissed() {
    let mut workload = start_workload(V3, &[(9, 110)]);
    assert_eq!(apply_cause(&mut workload, 120, build_timer_cause(9, 110)), [(Some(9), None)]);
    assert_eq!(apply_cause(&mut workload, 130, build_timer_cause(9, 110)), []);
    assert_eq!(workload.get_timers().get_count(), 0);
    assert_eq!(apply_cause(&mut workload, 140, build_redrive_cause(1)), [(Some(9), None)]);
    assert_eq!(apply_cause(&mut workload, 150, build_redrive_cause(1)), []);

    let [mut cancelled, mut dismissed] = [(); 2].map(|()| restore_copy(&mut workload));
    set_timers(&mut cancelled, 160, &[(9, 0)]);
    apply_cause(&mut dismissed, 160, InputCause::DismissTimers { end: InputOffset(4) });
    apply_cause(&mut workload, 160, InputCause::DismissTimers { end: InputOffset(3) });
    for (mut workload, fault_count) in [(cancelled, 0), (dismissed, 0), (workload, 1)] {
        assert_eq!(workload.get_timers().build_summary().has_faulted_timer, fault_count > 0);
        assert_eq!(apply_cause(&mut workload, 170, build_redrive_cause(3)).len(), fault_count);
    }
}

#[test]
fn a_skip_rejects_one_timer_and_its_redrive_has_the_time_of_the_redrive() {
    let mut workload = start_workload(V3, &[(1, 110), (2, 120), (3, 130), (4, 250)]);
    let (reason, mut encoded) = ("skipped by an operator".into(), Vec::new());
    workload.set_skips(&[Skip {
        offset: InputOffset(1),
        reason,
        timer_index: Some(1),
        timer_id: None,
    }]);
    workload.apply_input(&build_input(&workload, 200, &[]), 0, &mut encoded).unwrap();
    assert_eq!(
        list_firings(&encoded),
        [(Some(1), Some(110)), (Some(2), None), (Some(3), Some(130))]
    );
    assert_eq!(
        apply_cause(&mut workload, 300, build_redrive_cause(1)),
        build_firings([(4, 250), (2, 300)])
    );
}

#[test]
fn a_skip_of_the_next_timer_rejects_it_under_the_rules_of_either_version() {
    for (version, timer_id) in [(V2, None), (V3, Some(1))] {
        let (mut workload, mut encoded) = (start_workload(version, &[(1, 110)]), Vec::new());
        let (reason, cause) =
            ("skipped by an operator".into(), encode_value(&build_timer_cause(1, 110)));
        workload.set_skips(&[Skip {
            offset: InputOffset(1),
            reason,
            timer_index: Some(0),
            timer_id: None,
        }]);
        workload.apply_input(&build_input(&workload, 200, &cause), 0, &mut encoded).unwrap();
        assert_eq!(list_firings(&encoded), [(timer_id, None)], "{version:?}");
    }
}

#[test]
fn the_skip_of_a_faulted_timer_rejects_no_other_one_at_its_index() {
    for (version, skipped_id) in [(V2, 1), (V2, 2), (V3, 1), (V3, 2)] {
        let (mut workload, mut encoded) = (start_workload(version, &[(1, 110)]), Vec::new());
        let (reason, cause) =
            ("skipped by an operator".into(), encode_value(&build_timer_cause(1, 110)));
        let (offset, timer_id) = (InputOffset(1), Some(TimerId(skipped_id)));
        workload.set_skips(&[Skip { offset, reason, timer_index: Some(0), timer_id }]);
        workload.apply_input(&build_input(&workload, 200, &cause), 0, &mut encoded).unwrap();
        let has_fired = list_firings(&encoded)[0].1.is_some();
        assert_eq!(has_fired, skipped_id != 1, "{version:?}");
    }
}

#[test]
fn an_input_from_a_restore_s_pause_precedes_only_the_timers_after_the_restored_time() {
    let (mut workload, mut buffer) = (start_workload(V3, &[(1, 150), (2, 151)]), Vec::new());
    let cause = EncodedCause::default().mark_restored(Timestamp(150), &mut buffer);
    let input = build_input(&workload, 900, cause.0);
    assert_eq!(fold_input(&mut workload, &input), build_firings([(1, 150)]));
    assert_eq!(set_timers(&mut workload, 1000, &[]), build_firings([(2, 900)]));
}

#[test]
fn a_repeating_timer_fires_for_every_period_after_an_input_from_a_restore_s_pause() {
    let (mut workload, mut buffer) = (start_workload(FormatVersion::V4, &[(7, 160)]), Vec::new());
    let cause = EncodedCause::default().mark_restored(Timestamp(150), &mut buffer);
    let input = build_input(&workload, 185, cause.0);
    assert_eq!(fold_input(&mut workload, &input), []);
    let expected = build_firings([(7, 160), (7, 170), (7, 180), (7, 190)]);
    assert_eq!(set_timers(&mut workload, 195, &[]), expected);
}

#[test]
fn a_boundary_follows_the_timers_that_were_due_before_its_deployment() {
    for (timer_count, start_us, expected_count) in [(0, Some(120), 1), (0, None, 0), (2, None, 2)] {
        let mut workload = start_workload(V3, &[(1, 119), (2, 120), (3, 121)]);
        let input = build_input(&workload, 200, &[]);
        let boundary = Boundary {
            deployment: DeploymentId(2),
            input_offset: input.offset,
            verdict: None,
            timer_count,
            starts_at: start_us.map(Timestamp),
        };
        while !workload.is_at_boundary(&boundary, &input) {
            workload.run_transaction(&input, 0, &mut Vec::new()).unwrap();
        }
        assert_eq!(workload.get_position().timer_count, expected_count);
    }
}

#[test]
fn a_migration_from_version_2_orders_the_pending_timers_and_does_not_fire_a_faulted_one() {
    let mut workload = start_workload(V2, &[(9, 110), (1, 140), (2, 160), (3, 400)]);
    assert_eq!(apply_cause(&mut workload, 115, build_timer_cause(9, 110)), [(None, None)]);
    assert_eq!(set_timers(&mut workload, 145, &[]), []);
    workload.migrate_to(&load_program(2, V3)).unwrap();
    workload.adopt_timers(Some(Timestamp(150)), &build_input(&workload, 200, &[]));
    assert_eq!(set_timers(&mut workload, 200, &[(2, 0), (4, 300)]), build_firings([(2, 160)]));
    assert_eq!(apply_cause(&mut workload, 210, build_timer_cause(2, 160)), []);
    // It was due under the old rules, so it waits for its own input.
    assert_eq!(apply_cause(&mut workload, 220, build_timer_cause(1, 140)), [(None, Some(220))]);
    let firings = apply_cause(&mut workload, 500, build_timer_cause(3, 400));
    assert_eq!(firings, build_firings([(4, 300), (3, 400)]));
}

#[test]
fn a_restored_timer_fires_only_for_a_redrive_unless_it_is_cancelled_or_exists() {
    let (timer_id, deadline) = (TimerId(1), Timestamp(50));
    let (set_by, faulted_at) = (InputOffset(0), InputOffset(0));
    let restoration = InputCause::RestoreTimer { timer_id, deadline, set_by, faulted_at };
    for (timers, later_timers, expected_count) in
        [(&[][..], &[][..], 1), (&[], &[(1, 0)], 0), (&[(1, 900)], &[], 0)]
    {
        let mut workload = start_workload(V3, timers);
        assert_eq!(apply_cause(&mut workload, 110, restoration), []);
        assert_eq!(set_timers(&mut workload, 120, later_timers), []);
        assert_eq!(apply_cause(&mut workload, 130, build_redrive_cause(0)).len(), expected_count);
    }
}
