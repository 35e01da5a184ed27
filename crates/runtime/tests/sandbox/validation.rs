//! The modules and limits that a deployment accepts or refuses.

use proptest::prelude::*;
use tailfold_example_modules::COUNTER;

use crate::*;

const APPLY: &str = r#"(func (export "apply") (param i32 i64 i64))"#;

fn get_refusal(source: impl AsRef<[u8]>) -> String {
    RUNTIME.prepare_module(source.as_ref(), &GuestLimits::SMALL).unwrap_err().to_string()
}

#[test]
fn names_the_cause_of_each_refusal() {
    let cases = [
        ("(memory 1)", "multi-memory"),
        ("(func i32.const 0 i32.atomic.load drop)", "threads"),
        (
            "(func (param v128) (result v128) local.get 0 i32x4.relaxed_trunc_f32x4_s)",
            "relaxed SIMD",
        ),
        ("(type (struct))", "garbage collection"),
        ("(func (param externref))", "externref"),
        ("(tag)", "exceptions"),
        ("(func $f return_call $f)", "tail calls"),
        ("(table 1 funcref) (func i32.const 0 ref.null func table.set)", "table.set"),
        (r#"(data "x") (func data.drop 0)"#, "data.drop"),
        ("(global (mut funcref) (ref.null func))", "mutable global"),
        ("(table 100000 funcref)", "too many table elements"),
        (r#"(func (export "query"))"#, "`query` must be (func (param i32))"),
        (r#"(global (export "query") i32 (i32.const 0))"#, "`query` must be"),
        ("(func $s unreachable) (start $s)", "failed to start: trap: unreachable"),
        ("(func $s (loop br 0)) (start $s)", "failed to start: gas limit"),
        (r#"(data (i32.const 65536) "x")"#, "failed to start: trap: out-of-bounds"),
        ("(func i32.const 0)", "invalid module: type mismatch"),
        ("(func", "valid WebAssembly text"),
    ];
    for (items, expected) in cases {
        let refusal = get_refusal(build_module(&format!("{APPLY} {items}")));
        assert!(refusal.contains(expected), "{items}: {refusal}");
    }
}

#[test]
fn checks_imports_exports_and_memory() {
    let cases = [
        (
            r#"(import "wasi_snapshot_preview1" "random_get" (func))"#,
            "`wasi_snapshot_preview1.random_get`",
        ),
        (r#"(import "tailfold" "now" (func))"#, "`tailfold.now`"),
        (r#"(import "tailfold.v1" "flush_undo" (func))"#, "forbidden import"),
        (r#"(import "env" "memory" (memory 1))"#, "`env.memory`"),
        (r#"(import "tailfold" "emit" (func))"#, "`tailfold.emit` must be"),
        ("", "does not export `memory`"),
        (r#"(memory (export "memory") i64 1)"#, "memory64"),
        (r#"(memory (export "memory") 1 1 shared)"#, "threads"),
        (r#"(memory (export "memory") 5000)"#, "memory limit exceeded"),
    ];
    for (items, expected) in cases {
        let refusal = get_refusal(format!("(module {items} {APPLY})"));
        assert!(refusal.contains(expected), "{items}: {refusal}");
    }
    assert!(get_refusal(build_module("")).contains("does not export `apply`"));
    assert!(get_refusal(vec![0; (64 << 20) + 1]).contains("too large"));
    assert!(get_refusal("").contains("valid WebAssembly text"));
}

#[test]
fn refuses_an_invalid_limit() {
    let limits = GuestLimits { gas_per_input: u64::MAX, ..GuestLimits::SMALL };
    let refusal = RUNTIME.prepare_module(COUNTER, &limits).unwrap_err().to_string();
    assert!(refusal.contains("gas_per_input"), "{refusal}");
}

#[test]
fn accepts_text_with_a_bom_and_crlf() {
    let source = format!("\u{feff}{}", build_module(APPLY).replace('\n', "\r\n"));
    assert_eq!(apply_data(&mut create_workload(source), b""), Ok(vec![]));
}

#[test]
fn refuses_a_module_with_another_hash() {
    let prepared = RUNTIME.prepare_module(COUNTER, &GuestLimits::SMALL).unwrap();
    let deployment = prepared.create_deployment(DeploymentId(1), GuestLimits::SMALL);
    assert!(RUNTIME.load_program(&deployment, COUNTER).is_err());
}

proptest! {
    #[test]
    fn refuses_or_runs_a_mutated_module(edits in prop::collection::vec((8..COUNTER.len(), any::<u8>()), 1..3)) {
        let mut source = COUNTER.to_vec();
        for (index, byte) in edits {
            source[index] = byte;
        }
        match RUNTIME.load_source(&source, DeploymentId(1), GuestLimits::SMALL) {
            Ok(program) => {
                let mut workload = Workload::new(&program).unwrap();
                let mut copy = restore_copy(&mut workload);
                prop_assert_eq!(apply_data(&mut workload, b"x"), apply_data(&mut copy, b"x"));
            }
            Err(error) => {
                let message = error.to_string();
                prop_assert!(!message.contains("instrumentation") && !message.contains("this node"), "{message}");
            }
        }
    }
}

/// Otherwise a change of limits would migrate the state, and released clients could not deploy.
#[test]
fn instruments_a_released_module_as_the_release_did() {
    let module = RUNTIME.prepare_module(sdk::RELEASED_LEDGER, &GuestLimits::SMALL).unwrap();
    assert_eq!(format!("{:.16}", module.module_hash), "633035a2eca167ed");
}

#[test]
fn verification_refuses_a_module_without_all_its_instrumentation() {
    let verify_module =
        |module: &[u8]| tailfold_module::verify_deployment(module, &GuestLimits::SMALL);
    for module in [COUNTER, b"", b"(module)"] {
        assert!(verify_module(module).unwrap_err().to_string().contains("not instrumented"));
    }
    let module = RUNTIME.prepare_module(COUNTER, &GuestLimits::SMALL).unwrap().bytes;
    verify_module(&module).unwrap();
    const I64_SUB_GLOBAL_SET: [u8; 2] = [0x7d, 0x24];
    let mut charge_count = 0;
    for index in 0..module.len() {
        // This turns a gas charge into a refund. No other damage may cause a panic.
        let mut damaged = module.to_vec();
        damaged[index] ^= 1;
        let is_charge = module[index..].starts_with(&I64_SUB_GLOBAL_SET);
        assert!(verify_module(&damaged).is_err() || !is_charge, "index={index}");
        charge_count += usize::from(is_charge);
    }
    assert!(charge_count > 10);
}

#[test]
fn refuses_a_function_whose_compilation_would_exhaust_the_memory() {
    let choice = "(if (result i32) (local.get 0) (then i32.const 1) (else i32.const 2)) drop ";
    let store = "(if (local.get 0) (then (i32.store (local.get 0) (local.get 0)))) ";
    let branches = "(if (local.get 0) (then nop)) ".repeat(5000);
    let reads = String::from_iter((0..5000).map(|index| format!("(drop (local.get {index})) ")));
    let locals = "(local i32) ".repeat(5000);
    let build_guest = |body: &str, function_count| {
        build_module(&format!(
            "{APPLY} {}",
            format!("(func (param i32) {body})").repeat(function_count)
        ))
    };
    for body in
        [choice.repeat(10_000), store.repeat(10_000), format!("{locals} (loop {reads} {branches})")]
    {
        let refusal = get_refusal(build_guest(&body, 1));
        assert!(refusal.contains("too complex to compile"), "{refusal}");
    }
    let divided = build_guest(&choice.repeat(500), 20);
    RUNTIME.prepare_module(divided.as_ref(), &GuestLimits::SMALL).unwrap();
}

#[test]
fn counts_branch_arguments_and_indirect_calls_as_compilation_memory() {
    let build_body = |local_count, branches: &str| {
        let for_each_local = |format_access: fn(u32) -> String| {
            String::from_iter((1..=local_count).map(format_access))
        };
        let writes =
            for_each_local(|index| format!("(local.set {index} (i32.load (local.get 0)))"));
        let reads =
            for_each_local(|index| format!("(i32.store (local.get 0) (local.get {index}))"));
        let locals = "(local i32)".repeat(local_count as usize);
        format!("{locals} (block (br_if 0 (local.get 0)) {writes} {branches}) {reads}")
    };
    let build_table =
        |entry_count| format!("(br_table {} (local.get 0))", "0 ".repeat(entry_count));
    let build_guest =
        |body| build_module(&format!("{APPLY} (table 1 funcref) (func (param i32) {body})"));
    for body in [
        build_body(1000, &build_table(16_000)),
        build_body(3000, &"(br_if 0 (local.get 0))".repeat(2000)),
        "(call_indirect (local.get 0))".repeat(20_000),
    ] {
        let refusal = get_refusal(build_guest(body));
        assert!(refusal.contains("too complex to compile"), "{refusal}");
    }
    let interpreter = build_guest(build_body(100, &build_table(256)));
    RUNTIME.prepare_module(interpreter.as_ref(), &GuestLimits::SMALL).unwrap();
}

/// Compiles nothing, because each of the modules would take gigabytes.
fn check_refusal_before_compilation(fields: &str) {
    let source = wat::parse_str(build_module(&format!("{APPLY} {fields}"))).unwrap();
    let Err(refusal) = tailfold_module::instrument_module(&source) else {
        panic!("the estimate accepts the module")
    };
    assert!(refusal.to_string().contains("too complex to compile"), "{refusal}");
}

#[test]
fn counts_the_values_of_calls_as_compilation_memory() {
    let [types, constants, drops] = ["i32 ", "i32.const 0 ", "drop "].map(|text| text.repeat(1000));
    let callee = format!(
        "(type $wide (func (param {types}) (result {types}))) (func $wide (type $wide) unreachable)"
    );
    let indirect_call = "i32.const 0 call_indirect (type $wide) ";
    for (call, call_count, function_count) in
        [("call $wide ", 3000, 1), (indirect_call, 3000, 1), ("call $wide ", 200, 100)]
    {
        let caller = format!("(func {constants} {} {drops})", call.repeat(call_count));
        let callers = caller.repeat(function_count);
        check_refusal_before_compilation(&format!("(table 1 funcref) {callee} {callers}"));
    }
    let branches = "i32.const 0 br_if 0 ".repeat(30_000);
    check_refusal_before_compilation(&format!("(func (result {types}) {constants} {branches})"));
}

#[test]
fn counts_the_checks_for_traps_as_compilation_memory() {
    let [types, loads, drops] =
        ["i32 ", "local.get 0 i32.load ", "drop "].map(|text| text.repeat(1000));
    let choice = format!("local.get 0 if (param {types}) (result {types}) i32.eqz end ");
    for body in [
        "i32.load ".repeat(150_000),
        "local.get 0 i32.div_s ".repeat(100_000),
        "f32.reinterpret_i32 i32.trunc_f32_s ".repeat(50_000),
        format!("{loads} {} {drops}", choice.repeat(100)),
    ] {
        check_refusal_before_compilation(&format!("(func (param i32) local.get 0 {body} drop)"));
    }
}
