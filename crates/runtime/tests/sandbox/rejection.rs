//! Each kind of guest failure is rejected and rolled back.

use crate::*;

/// Changes memory, its size and a global and emits, then runs `failure` for a non-empty input.
fn build_failing_module(failure: &str) -> String {
    build_module(&format!(
        r#"(global $count (mut i64) (i64.const 0))
        (table 2 funcref) (elem (i32.const 1) $recurse)
        (data (i32.const 100) "tailfold:abort:no funds")
        (func $recurse (call_indirect (i32.const 1)))
        (func (export "apply") (param $length i32) (param i64 i64)
            (global.set $count (i64.add (global.get $count) (i64.const 1)))
            (i64.store (i32.const 0) (global.get $count))
            (i32.store (i32.const 8) (memory.grow (i32.const 1)))
            (i32.store (i32.const 12) (i32.load (i32.mul (i32.load (i32.const 8)) (i32.const 65536))))
            (i32.store (i32.mul (i32.load (i32.const 8)) (i32.const 65536)) (i32.const -1))
            (call $read (i32.const 4090))
            (call $emit (i32.const 0) (i32.const 16))
            (if (local.get $length) (then {failure})))"#
    ))
}

#[test]
fn rolls_back_each_kind_of_failure() {
    let cases = [
        ("unreachable", "trap: unreachable executed"),
        ("(loop br 0)", "gas limit exceeded: limit=10000000"),
        (
            "(loop (i32.store (i32.const 0) (i32.const 9)) br 0)",
            "gas limit exceeded: limit=10000000",
        ),
        (
            "(loop (memory.fill (i32.const 0) (i32.const 7) (i32.const 65536)) br 0)",
            "gas limit exceeded: limit=10000000",
        ),
        ("(loop (call $read (i32.const 0)) br 0)", "gas limit exceeded: limit=10000000"),
        ("(call $recurse)", "stack limit exceeded: limit=16384"),
        (
            "(loop (drop (memory.grow (i32.const 100))) br 0)",
            "memory limit exceeded: limit_bytes=268435456",
        ),
        ("(drop (memory.grow (i32.const -1)))", "memory limit exceeded: limit_bytes=268435456"),
        (
            "(loop (call $emit (i32.const 0) (i32.const 0)) br 0)",
            "output count limit exceeded: limit=1024",
        ),
        (
            "(loop (call $emit (i32.const 0) (i32.const 9999)) br 0)",
            "output size limit exceeded: limit_bytes=1048576",
        ),
        ("(i32.store (i32.const -2) (i32.const 0))", "trap: out-of-bounds memory access"),
        ("(call $read (i32.const -1))", "trap: out-of-bounds memory access"),
        ("(call $emit (i32.const 500000) (i32.const 1))", "trap: out-of-bounds memory access"),
        ("(drop (i32.div_u (i32.const 1) (i32.const 0)))", "trap: integer division by zero"),
        ("(call_indirect (i32.const 0))", "trap: indirect call to a null element"),
        ("(call $emit (i32.const 100) (i32.const 23)) unreachable", "no funds"),
    ];
    for (failure, expected_reason) in cases {
        let mut workload = create_workload(build_failing_module(failure));
        let mut reference = Workload::new(workload.get_program()).unwrap();
        for _ in 0..3 {
            assert_eq!(
                apply_data(&mut workload, b"poison input"),
                Err(expected_reason.into()),
                "{failure}"
            );
            assert_eq!(
                workload.compute_state_digest(),
                reference.compute_state_digest(),
                "{failure}"
            );
            let expected = apply_data(&mut reference, b"").unwrap();
            assert_eq!(apply_data(&mut workload, b""), Ok(expected), "{failure}");
        }
    }
}

#[test]
fn traps_on_memory_that_a_rejected_input_added() {
    let mut workload = create_workload(build_module(
        r#"(func (export "apply") (param $length i32) (param i64 i64)
            (if (local.get $length) (then (drop (memory.grow (i32.const 1))) unreachable))
            (drop (i32.load (i32.const 65536))))"#,
    ));
    assert!(apply_data(&mut workload, b"grow").is_err());
    assert_eq!(apply_data(&mut workload, b""), Err("trap: out-of-bounds memory access".into()));
}

#[test]
fn returns_minus_one_past_the_declared_maximum() {
    let source = build_failing_module("").replace(r#""memory") 1"#, r#""memory") 1 1"#);
    let source = source.replace("(i32.const 65536)", "(i32.const 0)");
    let outputs = apply_data(&mut create_workload(source), b"").unwrap();
    assert_eq!(outputs[0][8..12], (-1i32).to_le_bytes());
}

#[test]
fn rolls_back_deep_recursion_through_functions_with_many_stores() {
    for store_count in [300, 800] {
        let stores: String = (0..store_count)
            .map(|index| {
                format!(
                    "(v128.store offset={} (local.get 0) (v128.const i64x2 -1 {index}))",
                    index * 16
                )
            })
            .collect();
        let mut workload = create_workload(build_module(&format!(
            r#"(func $descend (param i32)
                {stores}
                (if (local.get 0) (then (call $descend (i32.sub (local.get 0) (i32.const 1)))))
                {stores})
            (func (export "apply") (param i32 i64 i64) (call $descend (i32.const 100)) unreachable)"#,
        )));
        let digest = workload.compute_state_digest();
        assert_eq!(apply_data(&mut workload, b""), Err("trap: unreachable executed".into()));
        assert_eq!(workload.compute_state_digest(), digest);
    }
}

#[test]
fn reaches_the_injected_stack_limit_before_the_native_one() {
    let limits = GuestLimits { stack_size: 32 << 10, ..GuestLimits::SMALL };
    for local_count in [0, 10, 1000] {
        let loads: String = (0..local_count)
            .map(|index| format!("(local.set {index} (v128.load (i32.const {index})))"))
            .collect();
        let stores: String = (0..local_count)
            .map(|index| format!("(v128.store (i32.const {index}) (local.get {index}))"))
            .collect();
        let source = build_module(&format!(
            r#"(func $recurse (local {}) {loads} (call $recurse) {stores})
            (func (export "apply") (param i32 i64 i64) (call $recurse))"#,
            "v128 ".repeat(local_count)
        ));
        let mut workload = Workload::new(&load_deployment(source, 1, limits)).unwrap();
        assert_eq!(apply_data(&mut workload, b""), Err("stack limit exceeded: limit=32768".into()));
    }
}

#[test]
fn canonicalizes_nan() {
    let mut workload = create_workload(build_module(
        r#"(func (export "apply") (param i32 i64 i64)
            (call $read (i32.const 0))
            (f32.store (i32.const 0) (f32.add (f32.load (i32.const 0)) (f32.const 1)))
            (call $emit (i32.const 0) (i32.const 4)))"#,
    ));
    let outputs = apply_data(&mut workload, &0xffc1_2345u32.to_le_bytes()).unwrap();
    assert_eq!(outputs[0], 0x7fc0_0000u32.to_le_bytes());
}
