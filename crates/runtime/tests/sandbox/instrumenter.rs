//! Compares random instrumented programs with the same programs on plain Wasmtime.

mod floats;
mod traps;

use proptest::prelude::*;
use wasmtime::{Caller, Config, Engine, Linker, Module, Store};

use crate::*;

const STORES: [&str; 14] = [
    "i32.store ADDRESS (i32.wrap_i64 VALUE)",
    "i32.store8 ADDRESS (i32.wrap_i64 VALUE)",
    "i32.store16 ADDRESS (i32.wrap_i64 VALUE)",
    "i64.store ADDRESS VALUE",
    "i64.store8 ADDRESS VALUE",
    "i64.store16 ADDRESS VALUE",
    "i64.store32 offset=4093 ADDRESS VALUE",
    "f32.store ADDRESS (f32.convert_i64_s VALUE)",
    "f64.store offset=3 ADDRESS (f64.convert_i64_s VALUE)",
    "v128.store ADDRESS (i64x2.splat VALUE)",
    "v128.store8_lane 1 ADDRESS (i64x2.splat VALUE)",
    "v128.store16_lane 1 ADDRESS (i64x2.splat VALUE)",
    "v128.store32_lane 1 ADDRESS (i64x2.splat VALUE)",
    "v128.store64_lane 1 ADDRESS (i64x2.splat VALUE)",
];

/// Addresses and values come from `$next`, a generator whose state is a global.
const ADDRESS: &str = "(i32.wrap_i64 (i64.rem_u (call $next) (i64.const 20000)))";

fn generate_statements() -> impl Strategy<Value = String> {
    let leaf = prop_oneof![
        8 => prop::sample::select(&STORES[..]).prop_map(|store| format!("({store})")),
        1 => (0..45_000).prop_map(|length| format!("(memory.fill ADDRESS (i32.wrap_i64 VALUE) (i32.const {length}))")),
        1 => (0..600).prop_map(|length| format!("(memory.copy ADDRESS ADDRESS (i32.const {length}))")),
        1 => Just("(memory.init $text ADDRESS (i32.const 1) (i32.const 9))".into()),
        1 => Just("(call $read ADDRESS)".into()),
        1 => Just("(global.set $float (f64.add (global.get $float) (f64.const 0.5)))".into()),
        1 => Just("(if (i32.lt_u (memory.size) (i32.const 7)) (then (drop (memory.grow (i32.const 2)))))".into()),
        1 => Just("(i64.store (i32.sub (i32.shl (memory.size) (i32.const 16)) (i32.const 8)) VALUE)".into()),
        1 => Just("(if (i32.lt_u ADDRESS (i32.const 500)) (then return))".into()),
    ];
    leaf.prop_recursive(3, 24, 5, |inner| {
        let block = prop::collection::vec(inner, 1..5).prop_map(|statements| statements.concat());
        (block.clone(), block, 0..3).prop_map(|(first, second, kind)| match kind {
            0 => {
                format!("(if (i32.lt_u ADDRESS (i32.const 10000)) (then {first}) (else {second}))")
            }
            1 => format!(
                "(block (block (br_table 0 1 (i32.and ADDRESS (i32.const 1)))) {first}) {second}"
            ),
            _ => format!("(loop {first} (br_if 0 (i32.gt_u ADDRESS (i32.const 5000)))) {second}"),
        })
    })
}

/// An empty input emits the whole state. An input of odd length traps after its writes.
fn build_random_module(callee: &str, caller: &str, iteration_count: u32) -> String {
    build_module(&format!(
        r#"(global $random (mut i64) (i64.const 1)) (global $float (mut f64) (f64.const 0))
        (data $text "passive segment") (data (i32.const 4000) "active segment")
        (table 1 funcref) (elem (i32.const 0) $callee)
        (func $next (result i64)
            (global.set $random (i64.add (i64.mul (global.get $random) (i64.const 6364136223846793005)) (i64.const 1)))
            (i64.rotl (global.get $random) (i64.const 32)))
        (func $callee {callee}) (start $callee)
        (func $caller {caller} (call_indirect (i32.const 0)))
        (func (export "apply") (param $length i32) (param i64 i64) (local $index i32)
            (if (i32.eqz (local.get $length)) (then
                (i64.store (i32.const 0) (i64.add (global.get $random) (i64.reinterpret_f64 (global.get $float))))
                (call $emit (i32.const 0) (i32.shl (memory.size) (i32.const 16)))
                return))
            (loop (call $caller)
                (br_if 0 (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const {iteration_count}))))
            (if (i32.and (local.get $length) (i32.const 1)) (then unreachable)))"#
    ))
    .replace("ADDRESS", ADDRESS)
    .replace("VALUE", "(call $next)")
}

/// Runs `inputs` without instrumentation, on an engine that canonicalizes every NaN of arithmetic, and
/// returns the last output.
fn run_reference(source: &str, inputs: &[Vec<u8>]) -> Vec<u8> {
    type State = (Vec<u8>, Vec<u8>);
    let get_memory = |caller: &mut Caller<'_, State>| {
        caller.get_export("memory").unwrap().into_memory().unwrap()
    };
    let engine = Engine::new(Config::new().cranelift_nan_canonicalization(true)).unwrap();
    let mut linker = Linker::new(&engine);
    let read = move |mut caller: Caller<'_, State>, pointer: u32| {
        let (memory, (input, _)) = get_memory(&mut caller).data_and_store_mut(&mut caller);
        memory[pointer as usize..][..input.len()].copy_from_slice(input);
    };
    let emit = move |mut caller: Caller<'_, State>, pointer: u32, length: u32| {
        let (memory, (_, output)) = get_memory(&mut caller).data_and_store_mut(&mut caller);
        *output = memory[pointer as usize..][..length as usize].to_vec();
    };
    linker
        .func_wrap("tailfold", "read", read)
        .unwrap()
        .func_wrap("tailfold", "emit", emit)
        .unwrap();
    let mut store = Store::new(&engine, State::default());
    let module = Module::from_binary(&engine, &wat::parse_str(source).unwrap()).unwrap();
    let instance = linker.instantiate(&mut store, &module).unwrap();
    let apply = instance.get_typed_func::<(u32, i64, i64), ()>(&mut store, "apply").unwrap();
    for input in inputs {
        store.data_mut().0 = input.clone();
        apply.call(&mut store, (input.len() as u32, 0, 0)).unwrap();
    }
    store.into_data().1
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn matches_an_uninstrumented_run_of_the_accepted_inputs(
        callee in generate_statements(),
        caller in generate_statements(),
        iteration_count in prop_oneof![Just(1u32), Just(1500)],
        inputs in prop::collection::vec(prop::collection::vec(any::<u8>(), 1..300), 1..8),
    ) {
        let source = build_random_module(&callee, &caller, iteration_count);
        let mut workload = create_workload(&source);
        let mut accepted_inputs = Vec::new();
        for input in inputs {
            let digest = workload.compute_state_digest();
            let mut copy = restore_copy(&mut workload);
            workload.begin_snapshot();
            let result = apply_data(&mut workload, &input);
            let captured = workload.continue_snapshot(usize::MAX).unwrap();
            prop_assert_eq!(captured.compute_state_digest(), digest);
            prop_assert_eq!(&apply_data(&mut copy, &input), &result);
            prop_assert_eq!(copy.get_position(), workload.get_position());
            prop_assert_eq!(copy.compute_state_digest(), workload.compute_state_digest());
            match result {
                Ok(_) => accepted_inputs.push(input),
                Err(_) => prop_assert_eq!(workload.compute_state_digest(), digest),
            }
        }
        accepted_inputs.push(Vec::new());
        let memory = apply_data(&mut workload, b"").unwrap().remove(0);
        prop_assert!(memory == run_reference(&source, &accepted_inputs));
    }
}
