//! Workloads share a Wasmtime instance and a scratch memory, and each must behave as if it had its own.

use std::sync::LazyLock;

use proptest::prelude::*;
use tailfold_example_modules::LEDGER;
use tailfold_ledger::generate_record;
use tailfold_protocol::deployment::GuestLimits;
use tailfold_runtime::{Program, Workload};

use crate::{apply_data, build_module, create_workload, load_deployment, restore_copy};

const WASM_PAGE_BYTES: usize = 65_536;
const WORKLOAD_COUNT: usize = 3;

/// An input is an encoded [`Write`]. A query emits the number of accepted inputs, and the memory.
static PROGRAM: LazyLock<Program> = LazyLock::new(|| {
    let items = r#"(data (i32.const 100) "\01\01") (data (i32.const 30000) "\01")
        (global $count (mut i32) (i32.const 0))
        (func $start (i32.store8 (i32.const 200) (i32.const 1))) (start $start)
        (func (export "apply") (param i32 i64 i64) (local $address i32) (local $end i32)
            (call $read (i32.const 0))
            (global.set $count (i32.add (global.get $count) (i32.const 1)))
            (drop (memory.grow (i32.load (i32.const 0))))
            (local.set $address (i32.load (i32.const 4)))
            (local.set $end (i32.add (local.get $address) (i32.load (i32.const 8))))
            (if (i32.load (i32.const 16))
                (then (memory.fill (local.get $address) (i32.load (i32.const 12)) (i32.load (i32.const 8))))
                (else (loop
                    (i32.store8 (local.get $address) (i32.load (i32.const 12)))
                    (local.set $address (i32.add (local.get $address) (i32.const 1)))
                    (br_if 0 (i32.lt_u (local.get $address) (local.get $end))))))
            (if (i32.load (i32.const 20)) (then unreachable)))
        (func (export "query") (param i32)
            (i32.store (i32.const 0) (global.get $count))
            (call $emit (i32.const 0) (i32.shl (memory.size) (i32.const 16))))"#;
    load_deployment(build_module(items), 1, GuestLimits::default())
});

#[derive(Clone, Debug)]
struct Write {
    added_page_count: usize,
    /// Counts from the end of the memory if `is_at_end`.
    distance_bytes: usize,
    is_at_end: bool,
    length: usize,
    value: u8,
    is_bulk: bool,
    is_rejected: bool,
}

prop_compose! {
    /// The long writes overflow the undo slot, and the largest growth exceeds a sparse memory.
    fn generate_write()(
        added_page_count in prop_oneof![40 => Just(0), 6 => 1..3usize, 2 => Just(32), 1 => Just(260)],
        distance_bytes in prop_oneof![0..300usize, 0..30_000usize],
        length in prop_oneof![12 => 1..200usize, 3 => 2000..5000usize, 1 => Just(35_000)],
        value in 0..2u8,
        (is_at_end, is_bulk) in any::<(bool, bool)>(),
        is_rejected in prop::bool::weighted(0.2),
    ) -> Write {
        Write { added_page_count, distance_bytes, is_at_end, length, value, is_bulk, is_rejected }
    }
}

/// Applies `write` to `expected`, which is the answer of a query, and returns its input.
fn update_model(expected: &mut Vec<u8>, write: &Write) -> Vec<u8> {
    let Write { added_page_count, distance_bytes, length, value, is_bulk, is_rejected, .. } =
        *write;
    let size_bytes = expected.len() + added_page_count * WASM_PAGE_BYTES;
    let address =
        if write.is_at_end { size_bytes - distance_bytes - length } else { 24 + distance_bytes };
    let words =
        [added_page_count, address, length, value.into(), is_bulk.into(), is_rejected.into()];
    let input = words.map(|word| (word as u32).to_le_bytes()).concat();
    if !is_rejected {
        expected.resize(size_bytes, 0);
        expected[0] += 1;
        expected[4..24].copy_from_slice(&input[4..]);
        expected[address..][..length].fill(value);
    }
    input
}

proptest! {
    #[test]
    fn interleaved_workloads_equal_their_models_across_threads_and_restores(
        steps in prop::collection::vec((0..WORKLOAD_COUNT, generate_write(), 0..8u8), 1..50),
    ) {
        let mut initial = vec![0; WASM_PAGE_BYTES];
        [100, 101, 200, 30_000].into_iter().for_each(|address| initial[address] = 1);
        let mut states: [_; WORKLOAD_COUNT] =
            std::array::from_fn(|_| (Workload::new(&PROGRAM).unwrap(), initial.clone()));
        for (index, write, action) in steps {
            let (workload, expected) = &mut states[index];
            let input = update_model(expected, &write);
            let mut apply_input = || apply_data(workload, &input).is_err();
            let is_rejected = match action {
                0 | 1 => std::thread::scope(|scope| scope.spawn(apply_input).join().unwrap()),
                _ => apply_input(),
            };
            prop_assert_eq!(is_rejected, write.is_rejected);
            match action {
                2 => *workload = restore_copy(workload),
                3 | 4 => prop_assert!(workload.run_query(&[]).unwrap() == *expected),
                _ => {}
            }
        }
        for (workload, expected) in &mut states {
            prop_assert!(workload.run_query(&[]).unwrap() == *expected);
            let digest = workload.compute_state_digest();
            prop_assert_eq!(restore_copy(workload).compute_state_digest(), digest);
        }
    }
}

#[test]
fn a_ledger_takes_less_than_one_page() {
    let mut workload = create_workload(LEDGER);
    for offset in 0..10_000 {
        apply_data(&mut workload, &generate_record(1, offset)).unwrap();
    }
    let size_bytes = workload.estimate_resident_bytes();
    assert!(size_bytes < 4096, "size_bytes={size_bytes}");
}
