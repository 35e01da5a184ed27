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
