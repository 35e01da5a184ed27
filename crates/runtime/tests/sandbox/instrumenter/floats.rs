//! Random float programs, whose inputs are mostly NaNs with payloads, reveal the same bits as on an
//! engine that canonicalizes after every operator.

use proptest::prelude::*;
use proptest::test_runner::{RngAlgorithm, TestRng};

use super::run_reference;
use crate::{apply_data, build_module, create_workload};

const TYPES: [&str; 3] = ["f32", "f64", "v128"];
const UNARY: [&str; 7] = ["sqrt", "ceil", "floor", "trunc", "nearest", "neg", "abs"];
const BINARY: [&str; 6] = ["add", "sub", "mul", "div", "min", "max"];
const COMPARISONS: [&str; 6] = ["eq", "ne", "lt", "gt", "le", "ge"];
const CONSTANTS: [&str; 7] = ["0", "-0", "-1.5", "inf", "nan", "-nan", "nan:0x1234"];
const INPUT_BYTES: usize = 256;
const OUTPUT_BYTES: usize = 4096;

struct Generator {
    random: TestRng,
    /// The number of enclosing blocks without results, which a branch can leave.
    label_count: usize,
    loop_count: usize,
}

impl Generator {
    fn draw_index(&mut self, count: usize) -> usize {
        self.random.next_u32() as usize % count
    }

    fn draw_item(&mut self, items: &[&'static str]) -> &'static str {
        items[self.draw_index(items.len())]
    }

    fn draw_local(&mut self, value_type: &str) -> String {
        format!("${value_type}_{}", self.draw_index(3))
    }

    /// Returns the prefix of the arithmetic operators for `value_type`.
    fn draw_shape(&mut self, value_type: &'static str) -> &'static str {
        if value_type == "v128" { self.draw_item(&["f32x4", "f32x4", "f64x2"]) } else { value_type }
    }

    fn generate_condition(&mut self) -> String {
        let value_type = self.draw_item(&TYPES[..2]);
        let [first, second] = [(); 2].map(|()| self.generate_value(value_type, 0));
        match self.draw_index(4) {
            0 => format!("({value_type}.{} {first} {second})", self.draw_item(&COMPARISONS)),
            1 => format!("(i32.trunc_sat_{value_type}_s {first})"),
            _ => "(call $draw_bit)".into(),
        }
    }

    /// Returns a conversion from another type, or an operator that selects bits.
    fn generate_conversion(&mut self, value_type: &'static str, depth: u32) -> String {
        let operators: &[(&str, &[&str])] = match value_type {
            "f32" => &[
                ("f32.demote_f64", &["f64"]),
                ("f32x4.extract_lane 1", &["v128"]),
                ("f32.copysign", &["f32", "f32"]),
            ],
            "f64" => &[
                ("f64.promote_f32", &["f32"]),
                ("f64x2.extract_lane 1", &["v128"]),
                ("f64.copysign", &["f64", "f64"]),
            ],
            _ => &[
                ("f32x4.demote_f64x2_zero", &["v128"]),
                ("f64x2.promote_low_f32x4", &["v128"]),
                ("i32x4.trunc_sat_f32x4_s", &["v128"]),
                ("i32x4.trunc_sat_f64x2_u_zero", &["v128"]),
                ("f32x4.convert_i32x4_s", &["v128"]),
                ("f32x4.splat", &["f32"]),
                ("f64x2.replace_lane 0", &["v128", "f64"]),
                ("f32x4.pmin", &["v128", "v128"]),
                ("f64x2.pmax", &["v128", "v128"]),
                ("f32x4.lt", &["v128", "v128"]),
                ("f64x2.ne", &["v128", "v128"]),
                ("i32x4.add", &["v128", "v128"]),
            ],
        };
        let (operator, operand_types) = operators[self.draw_index(operators.len())];
        let operands = operand_types.iter().map(|operand| self.generate_value(operand, depth));
        format!("({operator} {})", operands.collect::<String>())
    }

    fn generate_value(&mut self, value_type: &'static str, depth: u32) -> String {
        let (shape, local) = (self.draw_shape(value_type), self.draw_local(value_type));
        let Some(depth) = depth.checked_sub(1) else {
            let constant = self.draw_item(&CONSTANTS);
            return match (self.draw_index(8), shape) {
                (0, "f32x4") => format!("(v128.const f32x4 1 {constant} 0 {constant})"),
                (0, "f64x2") => format!("(v128.const f64x2 {constant} 2)"),
                (0, _) => format!("({shape}.const {constant})"),
                (1 | 2, _) => {
                    format!("({value_type}.load (i32.const {}))", 8 * self.draw_index(30))
                }
                _ => format!("(local.get {local})"),
            };
        };
        let [first, second] = [depth, 0].map(|depth| self.generate_value(value_type, depth));
        let condition = self.generate_condition();
        match self.draw_index(16) {
            0 | 1 => format!("({shape}.{} {first})", self.draw_item(&UNARY)),
            2 | 3 => self.generate_conversion(value_type, depth),
            4 | 5 => format!("(select {first} {second} {condition})"),
            6 => format!("(local.tee {local} {first})"),
            7 => format!("(if (result {value_type}) {condition} (then {first}) (else {second}))"),
            8 => format!(
                "(block (result {value_type}) (drop (br_if 0 {first} {condition})) {second})"
            ),
            9 => format!("(call $copy_{value_type} {first})"),
            _ => format!("({shape}.{} {first} {second})", self.draw_item(&BINARY)),
        }
    }

    fn generate_block(&mut self, depth: u32) -> String {
        self.label_count += 1;
        let statements = (0..=self.draw_index(5)).map(|_| self.generate_statement(depth)).collect();
        self.label_count -= 1;
        statements
    }

    fn generate_statement(&mut self, depth: u32) -> String {
        let (value_type, value_depth) = (self.draw_item(&TYPES), self.draw_index(3) as u32);
        let (value, condition) =
            (self.generate_value(value_type, value_depth), self.generate_condition());
        let [label, other_label] = [(); 2].map(|()| self.draw_index(self.label_count));
        match self.draw_index(if depth == 0 { 16 } else { 24 }) {
            0..=2 => format!("({value_type}.store (call $allocate) {value})"),
            3 => format!("(br_if {label} {condition})"),
            4 if self.draw_index(3) == 0 => format!("(br_table {label} {other_label} {condition})"),
            5 if self.draw_index(3) == 0 => format!("{value} (br {label}) {value_type}.store"),
            4..=15 => format!("(local.set {} {value})", self.draw_local(value_type)),
            16 | 17 => format!("(if {condition} (then {}))", self.generate_block(depth - 1)),
            18 | 19 => {
                let [first, second] = [(); 2].map(|()| self.generate_block(depth - 1));
                format!("(if {condition} (then {first}) (else {second}))")
            }
            20 => format!("(block {})", self.generate_block(depth - 1)),
            _ => {
                // Any branch can repeat the loop, so its header leaves it once the fuel has run out.
                self.label_count += 1;
                self.loop_count += 1;
                let body = self.generate_block(depth - 1);
                self.label_count -= 1;
                format!(
                    "(block (loop (if (i32.lt_s (local.tee $fuel (i32.sub (local.get $fuel) (i32.const 1))) (i32.const 0))
                        (then return)) {body} (br_if 0 (i32.and (local.get $fuel) (i32.const 3)))))"
                )
            }
        }
    }

    fn generate_module(&mut self) -> String {
        let body: String = (0..4).map(|_| format!("(block {})", self.generate_block(3))).collect();
        let format_all = |pattern: &str| TYPES.map(|name| pattern.replace("TYPE", name)).concat();
        let copies = format_all("(func $copy_TYPE (param TYPE) (result TYPE) (local.get 0))");
        let (parameters, arguments) =
            (format_all("(param $TYPE_0 TYPE)"), format_all("(TYPE.load (i32.const 16))"));
        let locals = format_all("(local $TYPE_1 TYPE) (local $TYPE_2 TYPE)");
        let revealed = format_all("(TYPE.store (call $allocate) (local.get $TYPE_1))");
        build_module(&format!(
            r#"(global $count (mut i32) (i32.const 0)) (global $bits (mut i32) (i32.const 0)) {copies}
            (func $allocate (result i32)
                (global.set $count (i32.add (global.get $count) (i32.const 16)))
                (i32.add (i32.const {INPUT_BYTES}) (i32.rem_u (global.get $count) (i32.const {OUTPUT_BYTES}))))
            (func $draw_bit (result i32)
                (global.set $bits (i32.rotl (global.get $bits) (i32.const 1)))
                (i32.and (global.get $bits) (i32.const 1)))
            (func $run {parameters} {locals} (local $fuel i32)
                (local.set $fuel (i32.const {fuel})) {body} {revealed})
            (func (export "apply") (param i32 i64 i64)
                (call $read (i32.const 0))
                (global.set $bits (i32.load (i32.const {INPUT_BYTES})))
                (call $run {arguments})
                (call $emit (i32.const {INPUT_BYTES}) (i32.const {OUTPUT_BYTES})))"#,
            fuel = 20 * self.loop_count,
        ))
    }

    /// Most words are NaNs of one or both widths. The last one selects branches.
    fn generate_input(&mut self) -> Vec<u8> {
        let mut words: Vec<_> = (0..INPUT_BYTES / 4)
            .map(|_| self.random.next_u32() | [0, 0x7f80_0000, 0x7ff0_0000][self.draw_index(3)])
            .collect();
        words.push(self.random.next_u32());
        words.into_iter().flat_map(u32::to_le_bytes).collect()
    }
}

proptest! {
    #[test]
    fn reveals_the_same_nans_as_the_engines_canonicalization(seed in any::<[u8; 32]>()) {
        let random = TestRng::from_seed(RngAlgorithm::ChaCha, &seed);
        let mut generator = Generator { random, label_count: 0, loop_count: 0 };
        let source = generator.generate_module();
        let inputs: Vec<_> = (0..6).map(|_| generator.generate_input()).collect();
        let mut workload = create_workload(&source);
        let mut outputs: Vec<_> = inputs.iter().flat_map(|input| apply_data(&mut workload, input).unwrap()).collect();
        prop_assert!(outputs.pop() == Some(run_reference(&source, &inputs)), "{source}");
    }
}
