//! Where the optimizer leaves its code. The runtime's tests compare the results.

use tailfold_module::{format::HostFunction, instrument_module, optimize_module};
use wasmparser::{Operator, Parser, Payload};

/// Returns the loop depth of each canonicalization, and of each check of the undo cursor.
fn find_depths(body: &str) -> (Vec<usize>, Vec<usize>) {
    let source = format!(
        r#"(module (memory (export "memory") 1)
        (func (export "apply") (param $count i32) (param i64 i64) (local $sum f32) {body}))"#
    );
    let instrumented = instrument_module(&wat::parse_str(source).unwrap()).unwrap();
    let optimized = optimize_module(&instrumented).unwrap();
    let (mut canonicalizations, mut checks, mut open_loops) = (Vec::new(), Vec::new(), Vec::new());
    for payload in Parser::new(0).parse_all(&optimized) {
        let Payload::CodeSectionEntry(body) = payload.unwrap() else { continue };
        for operator in body.get_operators_reader().unwrap() {
            let depth = open_loops.iter().filter(|is_loop| **is_loop).count();
            match operator.unwrap() {
                Operator::Loop { .. } => open_loops.push(true),
                Operator::Block { .. } | Operator::If { .. } => open_loops.push(false),
                Operator::End => drop(open_loops.pop()),
                Operator::F32Eq => canonicalizations.push(depth),
                Operator::Call { function_index }
                    if function_index == HostFunction::FlushUndo as u32 =>
                {
                    checks.push(depth);
                }
                _ => {}
            }
        }
    }
    (canonicalizations, checks)
}

const LOAD: &str = "(local.set $sum (f32.load (i32.const 0)))";
const SUM: &str =
    "(loop (local.set $sum (f32.add (local.get $sum) (f32.mul (local.get $sum) (f32.const 2))))
    (br_if 0 (local.get $count)))";
const STORE: &str = "(f32.store (i32.const 0) (local.get $sum))";

#[test]
fn canonicalizes_a_sum_once_after_its_loop() {
    assert_eq!(find_depths(&format!("{LOAD} {SUM} {STORE}")).0, [0]);
    assert_eq!(find_depths(&format!("(if (local.get $count) (then {SUM})) {STORE}")).0, [0]);
}

#[test]
fn canonicalizes_in_the_loop_if_a_loaded_value_can_bypass_it() {
    assert_eq!(find_depths(&format!("{LOAD} (if (local.get $count) (then {SUM})) {STORE}")).0, [1]);
}

#[test]
fn keeps_the_undo_checks_of_the_function_and_of_loops_that_write() {
    assert_eq!(find_depths(&format!("(loop {SUM} {STORE} (loop (loop {STORE})))")).1, [0, 1, 2, 3]);
}
