//! Every form of initializer runs exactly once.

use crate::*;

#[test]
fn counts_from_the_value_that_a_constructor_set() {
    let build_counter = |initializers: &str| {
        build_module(&format!(
            r#"(func $add (param i32)
                (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (local.get 0))))
            (func (export "apply") (param i32 i64 i64)
                (call $add (i32.const 1)) (call $emit (i32.const 0) (i32.const 1)))
            (func $add_two (call $add (i32.const 2)))
            (func $add_three (call $add (i32.const 3)))
            (func $add_five (call $add_two) (call $add_three))
            {initializers}"#
        ))
        .into_bytes()
    };
    let modules = [
        include_bytes!("../fixtures/constructor-command.wasm").to_vec(),
        include_bytes!("../fixtures/constructor-stripped.wasm").to_vec(),
        include_bytes!("../fixtures/constructor-reactor.wasm").to_vec(),
        include_bytes!("../fixtures/constructor-exported.wasm").to_vec(),
        build_counter("(start $add_five)"),
        build_counter(r#"(export "_start" (func $add_five))"#),
        build_counter(r#"(start $add_five) (export "_initialize" (func $add_five))"#),
        build_counter(r#"(start $add_two) (export "_initialize" (func $add_three))"#),
        build_counter(
            r#"(export "__wasm_call_ctors" (func $add_two)) (export "_initialize" (func $add_five))"#,
        ),
    ];
    for (index, module) in modules.into_iter().enumerate() {
        let mut workload = create_workload(module);
        for expected in [6, 7, 8] {
            assert_eq!(apply_data(&mut workload, b"").unwrap(), [[expected]], "module {index}");
            workload = restore_copy(&mut workload);
        }
    }
}

#[test]
fn keeps_a_function_that_only_resembles_a_command_wrapper() {
    let mut workload = create_workload(build_module(
        r#"(func $increment (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.const 1))))
        (func $emit_count (param i32 i64 i64) (call $emit (i32.const 0) (i32.const 1)))
        (func (export "apply") (param i32 i64 i64)
            (call $increment) (call $emit_count (local.get 0) (local.get 1) (local.get 2)))"#,
    ));
    for expected in [1, 2] {
        assert_eq!(apply_data(&mut workload, b"").unwrap(), [[expected]]);
    }
}

#[test]
fn keeps_every_call_of_a_stripped_guest_without_constructors() {
    let mut workload = create_workload(include_bytes!("../fixtures/constructor-absent.wasm"));
    for expected in [1, 2] {
        assert_eq!(apply_data(&mut workload, b"").unwrap(), [[expected]]);
    }
}

#[test]
fn refuses_a_module_that_does_not_show_whether_it_has_command_wrappers() {
    // Like a stripped module after `wasm-opt`, it has neither names nor padded calls.
    let source = r#"(module
        (import "tailfold" "emit" (func (param i32 i32)))
        (memory (export "memory") 1)
        (func (i32.store (i32.const 0) (i32.const 1)))
        (func (param i32 i64 i64) (call 0 (i32.const 0) (i32.const 1)))
        (func (export "apply") (param i32 i64 i64)
            (call 1) (call 2 (local.get 0) (local.get 1) (local.get 2))))"#;
    let Err(error) = RUNTIME.prepare_module(source.as_bytes(), &GuestLimits::SMALL) else {
        panic!("the module was accepted");
    };
    assert!(error.to_string().contains("--export=__wasm_call_ctors"), "{error}");
}
