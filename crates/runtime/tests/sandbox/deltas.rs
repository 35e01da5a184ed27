//! Deltas against an uninterrupted fold, for every way in which a guest changes its state.

use proptest::prelude::*;
use tailfold_protocol::{InputOffset, delta::Delta, step::Position, version::FormatVersion};
use tailfold_runtime::RuntimeError;

use super::*;

/// An input is an operation, an address, a length and a value, and then padding. The host writes it
/// at address 0 and, for operation 7, at the address too.
const SOURCE: &str = r#"(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (import "tailfold" "cancel_timer" (func $cancel_timer (param i64)))
  (memory (export "memory") 2)
  (global $sum (mut i64) (i64.const 0))
  (data (i32.const 70000) "initial content")
  (func (export "apply") (param i32 i64) (param $time i64)
    (local $operation i32) (local $address i32) (local $length i32) (local $value i64)
    (call $read (i32.const 0))
    (local.set $operation (i32.load (i32.const 0)))
    (local.set $address (i32.rem_u (i32.load (i32.const 4)) (i32.shl (memory.size) (i32.const 16))))
    (local.set $length (i32.load (i32.const 8)))
    (local.set $value (i64.load32_u (i32.const 12)))
    (global.set $sum (i64.rem_u (i64.add (global.get $sum) (local.get $value)) (i64.const 3)))
    (block $end (block $trap (block $cancel (block $set (block $host (block $grow (block $many
      (block $copy (block $fill (block $vector (block $word (block $byte
        (br_table $byte $word $vector $fill $copy $many $grow $host $set $cancel $trap (local.get $operation)))
      (i64.store8 (local.get $address) (local.get $value)) (br $end))
      (i64.store (local.get $address) (local.get $value)) (br $end))
      (v128.store (local.get $address) (i64x2.splat (local.get $value))) (br $end))
      (memory.fill (local.get $address) (i32.wrap_i64 (local.get $value)) (local.get $length)) (br $end))
      (memory.copy (local.get $address) (i32.const 3) (local.get $length)) (br $end))
      (loop $stores
        (i64.store32 (i32.add (local.get $address) (local.get $length)) (local.get $value))
        (br_if $stores (i32.gt_s (local.tee $length (i32.sub (local.get $length) (i32.const 5))) (i32.const 0))))
      (br $end))
      (i64.store offset=9 (i32.shl (memory.grow (i32.const 1)) (i32.const 16)) (local.get $value)) (br $end))
      (call $read (local.get $address)) (br $end))
      (call $set_timer (local.get $value) (i64.add (local.get $time) (i64.extend_i32_u (local.get $length))))
      (br $end))
      (call $cancel_timer (local.get $value)) (br $end))
      (i64.store (local.get $address) (i64.const -1)) unreachable))
  (func (export "handle_timer") (param $id i64) (param i64) (param $time i64)
    (i64.store offset=5000 (i32.wrap_i64 (local.get $id)) (local.get $time))
    (if (i64.eq (local.get $id) (i64.const 3)) (then unreachable)))
  (func (export "query") (param i32) (i64.store (i32.const 6000) (i64.const -1)) (drop (memory.grow (i32.const 1)))))"#;

const LIMITS: GuestLimits =
    GuestLimits { sandbox_version: FormatVersion::V4, ..GuestLimits::SMALL };

static PROGRAM: LazyLock<Program> = LazyLock::new(|| load_deployment(SOURCE, 1, LIMITS));

type Operation = [u32; 4];
type StoredDelta = (InputOffset, Position, Vec<u8>);

fn generate_operation() -> impl Strategy<Value = Operation> {
    let address =
        prop_oneof![0..300_000u32, (1..4u32).prop_map(|page| page * 4096 - 3), Just(70_000)];
    let length = prop_oneof![4 => 0..40u32, 2 => 0..5000u32, 1 => 30_000..50_000u32];
    (0..11u32, address, length, 0..5u32).prop_map(Into::into)
}

fn apply_operation(workload: &mut Workload, operation: Operation) {
    let offset = workload.get_position().next_input_offset;
    let data = operation.map(u32::to_le_bytes).concat();
    let timestamp = Timestamp(offset.0 as i64 * 1000);
    let input = InputRecord { offset, timestamp, data: &data, cause: Default::default() };
    workload.apply_input(&input, 0, &mut Vec::new()).unwrap();
}

fn take_delta(workload: &mut Workload) -> StoredDelta {
    let (start, changes) = workload.take_delta().unwrap();
    (start, workload.get_position(), changes)
}

fn borrow_delta((start, end, changes): &StoredDelta) -> Delta<'_> {
    Delta { start: *start, end: *end, changes }
}

fn restore_tracked_copy(workload: &mut Workload) -> Workload {
    let snapshot = workload.capture_snapshot().encode();
    Workload::restore_tracked(&PROGRAM, &snapshot.manifest, &snapshot.chunks).unwrap()
}

fn describe_state(workload: &mut Workload) -> (Position, tailfold_protocol::Digest) {
    (workload.get_position(), workload.compute_state_digest())
}

proptest! {
    /// A lost delta is repeated in the next one. The follower folds a part of each delta's range.
    #[test]
    fn a_delta_leads_from_every_state_in_its_range_to_the_folded_one(
        steps in prop::collection::vec(
            (prop::collection::vec(generate_operation(), 1..6), 0..5usize, prop::bool::weighted(0.2)),
            1..12,
        ),
    ) {
        let mut owner = Workload::new(&PROGRAM).unwrap();
        let (mut reference, mut follower) = (Workload::new(&PROGRAM).unwrap(), restore_tracked_copy(&mut owner));
        owner.start_tracking();
        let mut unapplied = Vec::new();
        for (operations, folded_count, is_lost) in steps {
            for operation in &operations {
                apply_operation(&mut owner, *operation);
                apply_operation(&mut reference, *operation);
                owner.run_query(&[]).unwrap();
            }
            owner.verify_tracking(40_000).unwrap();
            unapplied.extend(operations);
            let delta = take_delta(&mut owner);
            if is_lost {
                owner.repeat_delta(&borrow_delta(&delta));
                continue;
            }
            let folded = &unapplied[..folded_count.min(unapplied.len() - 1)];
            folded.iter().for_each(|operation| apply_operation(&mut follower, *operation));
            unapplied.clear();
            follower.apply_delta(&borrow_delta(&delta)).unwrap();
            prop_assert_eq!(describe_state(&mut follower), describe_state(&mut reference));
            follower.verify_tracking(usize::MAX).unwrap();
        }
        owner.verify_tracking(usize::MAX).unwrap();
    }

    #[test]
    fn refuses_an_altered_delta_without_a_panic(index in 0..60usize, byte in any::<u8>()) {
        let mut owner = restore_tracked_copy(&mut Workload::new(&PROGRAM).unwrap());
        let mut follower = restore_tracked_copy(&mut owner);
        apply_operation(&mut owner, [3, 9000, 40, 2]);
        let mut delta = take_delta(&mut owner);
        delta.2[index] = byte;
        if follower.apply_delta(&borrow_delta(&delta)).is_ok() {
            follower.verify_tracking(usize::MAX).unwrap();
        }
    }
}

#[test]
fn one_changed_word_of_a_large_state_makes_a_small_delta() {
    let mut owner = Workload::new(&PROGRAM).unwrap();
    (0..40).for_each(|_| apply_operation(&mut owner, [6, 0, 0, 0]));
    apply_operation(&mut owner, [3, 100, 2_000_000, 1]);
    owner.start_tracking();
    apply_operation(&mut owner, [1, 1_000_000, 0, 3]);
    let size_bytes = take_delta(&mut owner).2.len();
    assert!(size_bytes < 64, "size_bytes={size_bytes}");

    apply_operation(&mut owner, [3, 100, 2_000_000, 2]);
    assert!(!owner.is_tracking());
}

#[test]
fn refuses_a_delta_outside_its_range_or_on_another_memory() {
    let mut owner = restore_tracked_copy(&mut Workload::new(&PROGRAM).unwrap());
    let mut other = restore_tracked_copy(&mut owner);
    let deltas = [9000, 20_000].map(|address| {
        apply_operation(&mut owner, [1, address, 0, 3]);
        take_delta(&mut owner)
    });
    let second = borrow_delta(&deltas[1]);
    assert!(matches!(other.apply_delta(&second), Err(RuntimeError::InvalidDelta(_))));
    apply_operation(&mut other, [1, 30_000, 0, 3]);
    let error = other.apply_delta(&second).unwrap_err();
    assert!(error.to_string().contains("expected_checksum"), "{error}");
}

#[test]
fn a_deployment_boundary_ends_tracking_and_no_earlier_delta_is_repeated_after_it() {
    let mut owner = restore_tracked_copy(&mut Workload::new(&PROGRAM).unwrap());
    apply_operation(&mut owner, [1, 9000, 0, 3]);
    let earlier = take_delta(&mut owner);
    owner.migrate_to(&load_deployment(SOURCE, 2, LIMITS)).unwrap();
    assert!(!owner.is_tracking());
    apply_operation(&mut owner, [1, 9000, 0, 4]);
    owner.start_tracking();
    owner.repeat_delta(&borrow_delta(&earlier));
    apply_operation(&mut owner, [1, 9000, 0, 1]);
    assert_eq!(take_delta(&mut owner).0, InputOffset(2));
}

#[test]
fn a_reader_inherits_the_unscanned_inputs_and_passes_them_on_until_they_are_confirmed() {
    let mut owner = restore_tracked_copy(&mut Workload::new(&PROGRAM).unwrap());
    let [mut successor, mut standby] = [(); 2].map(|()| restore_tracked_copy(&mut owner));
    let write_delta = |writer: &mut Workload, scanned_bytes| {
        apply_operation(writer, [1, 9000, 0, 3]);
        writer.verify_tracking(scanned_bytes).unwrap();
        take_delta(writer)
    };
    let read_delta = |reader: &mut Workload, delta: &StoredDelta| {
        reader.apply_delta(&borrow_delta(delta)).unwrap();
        let tail = reader.get_unverified_tail()?;
        assert_eq!(tail.checksum, reader.compute_memory_checksum());
        tail.ranges.find_range(InputOffset(0)).map(|range| range.start.0..range.end.0)
    };
    // The memory has 32 pages, so the third delta ends the pass that the second has begun.
    for (scanned_bytes, expected) in
        [(usize::MAX, None), (24_000, Some(1..2)), (24_000, Some(2..3))]
    {
        let delta = write_delta(&mut owner, scanned_bytes);
        assert_eq!(read_delta(&mut successor, &delta), expected);
        read_delta(&mut standby, &delta);
    }
    assert_eq!(read_delta(&mut standby, &write_delta(&mut successor, usize::MAX)), Some(2..3));
    successor.confirm_deltas(InputOffset(3));
    assert_eq!(read_delta(&mut standby, &write_delta(&mut successor, usize::MAX)), None);
}

#[test]
fn a_reader_that_has_folded_a_gap_compares_the_next_delta_with_its_memory() {
    let mut owner = restore_tracked_copy(&mut Workload::new(&PROGRAM).unwrap());
    let mut reader = Workload::new(&PROGRAM).unwrap();
    apply_operation(&mut owner, [1, 9000, 0, 3]);
    apply_operation(&mut reader, [1, 30_000, 0, 3]);
    take_delta(&mut owner);
    apply_operation(&mut owner, [1, 20_000, 0, 3]);
    let error = reader.apply_delta(&borrow_delta(&take_delta(&mut owner))).unwrap_err();
    assert!(error.to_string().contains("expected_checksum"), "{error}");
}
