//! A rejection stores the kind of its trap. Releases up to 0.4 compiled without signals, and each
//! operator must still trap as it did there.

use wasmtime::{Config, Engine, Instance, Module, Store, Trap};

use crate::{apply_data, create_workload};

/// Returns a statement for each operator that can trap. `$first` and `$second` are its operands.
fn list_statements() -> Vec<String> {
    let (first, second) = ("(local.get $first)", "(local.get $second)");
    let [narrow_first, narrow_second] =
        [first, second].map(|value| format!("(i32.wrap_i64 {value})"));
    let mut statements = vec![
        format!("(call_indirect {narrow_first})"),
        format!("(drop (table.get {narrow_first}))"),
        format!("(drop (i64.load offset=1 {narrow_first}))"),
        format!("(drop (v128.load offset=4294967295 {narrow_first}))"),
        format!("(i32.store8 {narrow_first} (i32.const 0))"),
        format!("(memory.fill {narrow_first} (i32.const 0) (i32.const 2))"),
        format!("(memory.copy {narrow_first} {narrow_second} (i32.const 2))"),
        format!("(memory.init $text {narrow_first} {narrow_second} (i32.const 1))"),
    ];
    for operator in ["div_s", "div_u", "rem_s", "rem_u"] {
        statements.push(format!("(drop (i32.{operator} {narrow_first} {narrow_second}))"));
        statements.push(format!("(drop (i64.{operator} {first} {second}))"));
        statements.push(format!("(drop (i32.{operator} {narrow_first} (i32.const -1)))"));
    }
    for (result, sign) in [("i32", "s"), ("i32", "u"), ("i64", "s"), ("i64", "u")] {
        let float = format!("(f64.reinterpret_i64 {first})");
        statements.push(format!("(drop ({result}.trunc_f64_{sign} {float}))"));
        statements.push(format!("(drop ({result}.trunc_f32_{sign} (f32.demote_f64 {float})))"));
    }
    statements
}

fn list_operands() -> Vec<i64> {
    let integers = [0, 1, 2, 3, -1, 65_528, 65_535, 65_536, i32::MIN.into(), i64::MIN];
    let floats = [f64::NAN, -f64::NAN, f64::INFINITY, -f64::INFINITY, -0.5, -1.0];
    let powers = [31, 32, 63, 64].map(|power| 2f64.powi(power));
    let limits = powers.into_iter().flat_map(|limit| [limit, limit - 1.0, -limit, -limit - 1.0]);
    let bits = floats.into_iter().chain(limits).map(|float| float.to_bits() as i64);
    integers.into_iter().chain(bits).collect()
}

fn describe_trap(trap: Trap) -> &'static str {
    match trap {
        Trap::MemoryOutOfBounds => "trap: out-of-bounds memory access",
        Trap::TableOutOfBounds => "trap: out-of-bounds table access",
        Trap::IndirectCallToNull => "trap: indirect call to a null element",
        Trap::BadSignature => "trap: indirect call type mismatch",
        Trap::IntegerOverflow => "trap: integer overflow",
        Trap::IntegerDivisionByZero => "trap: integer division by zero",
        Trap::BadConversionToInteger => "trap: invalid conversion to an integer",
        _ => panic!("unexpected trap: {trap}"),
    }
}

#[test]
fn each_operator_traps_as_on_an_engine_without_signals() {
    let engine = Engine::new(Config::new().signals_based_traps(false)).unwrap();
    for statement in list_statements() {
        let items = format!(
            r#"(memory (export "memory") 1) (data $text "ab")
            (table 3 funcref) (elem (i32.const 0) $empty $run) (func $empty)
            (func $run (export "run") (param $first i64) (param $second i64) {statement})"#
        );
        let mut workload = create_workload(format!(
            r#"(module (import "tailfold" "read" (func $read (param i32))) {items}
            (func (export "apply") (param i32 i64 i64) (call $read (i32.const 100))
                (call $run (i64.load (i32.const 100)) (i64.load (i32.const 108)))))"#
        ));
        let binary = wat::parse_str(format!("(module {items})")).unwrap();
        let (module, mut store) =
            (Module::from_binary(&engine, &binary).unwrap(), Store::new(&engine, ()));
        let instance = Instance::new(&mut store, &module, &[]).unwrap();
        let run = instance.get_typed_func::<(i64, i64), ()>(&mut store, "run").unwrap();
        for (first, second) in
            list_operands().into_iter().flat_map(|first| [0, -1, 1].map(|second| (first, second)))
        {
            let trap = run.call(&mut store, (first, second)).err();
            let expected = trap.map(|error| describe_trap(error.downcast().unwrap()));
            let actual =
                apply_data(&mut workload, &[first, second].map(i64::to_le_bytes).concat()).err();
            assert_eq!(actual.as_deref(), expected, "{statement}: first={first}, second={second}");
        }
    }
}
