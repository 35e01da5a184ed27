//! Rewrites a stored module just before it is compiled.
//!
//! The result is never stored. It has the same outputs, memory, globals, gas counts and traps as the
//! stored module has on an engine that canonicalizes the NaNs of all float arithmetic, so the
//! rewriting can change in any release. journal/sandbox-speed.md has the measurements.

mod float_operators;
mod nan_flow;
mod undo_checks;

use std::{collections::HashMap, ops::Range};

use wasm_encoder::{
    BranchHint, BranchHints, CodeSection, ConstExpr, GlobalSection, GlobalType, InstructionSink,
    Module, RawSection, ValType,
    reencode::{Reencode, RoundtripReencoder},
};
use wasmparser::{
    FuncToValidate, FunctionBody, KnownCustom, Parser, Payload, ValidPayload, Validator,
    ValidatorResources,
};

use self::{
    float_operators::{CANONICAL_F32, CANONICAL_F64, Lane},
    nan_flow::Canonicalization,
};
use crate::{ValidationError, validate::INSTRUMENTED_FEATURES};

/// Appends code that replaces each NaN of the top operand by the canonical one. It keeps the operand
/// in a global, because a function can already have the most locals that the engine accepts.
fn emit_canonicalization(code: &mut Vec<u8>, site: Canonicalization, first_global: u32) {
    let global = first_global + if site.is_vector { 2 } else { site.lane as u32 };
    let mut sink = InstructionSink::new(code);
    sink.global_set(global).global_get(global);
    let (f32_nan, f64_nan) = (u128::from(CANONICAL_F32), u128::from(CANONICAL_F64));
    match (site.is_vector, site.lane) {
        (false, Lane::F32) => sink.f32_const(f32::from_bits(CANONICAL_F32).into()),
        (false, Lane::F64) => sink.f64_const(f64::from_bits(CANONICAL_F64).into()),
        (true, Lane::F32) => sink.v128_const((f32_nan * (u128::MAX / 0xffff_ffff)) as i128),
        (true, Lane::F64) => sink.v128_const((f64_nan << 64 | f64_nan) as i128),
    };
    sink.global_get(global).global_get(global);
    match (site.is_vector, site.lane) {
        (false, Lane::F32) => sink.f32_eq().select(),
        (false, Lane::F64) => sink.f64_eq().select(),
        (true, Lane::F32) => sink.f32x4_eq().v128_bitselect(),
        (true, Lane::F64) => sink.f64x2_eq().v128_bitselect(),
    };
}

/// Appends the globals of [`emit_canonicalization`].
fn add_operand_globals(globals: &mut GlobalSection) {
    for (val_type, zero) in [
        (ValType::F32, ConstExpr::f32_const(0.0.into())),
        (ValType::F64, ConstExpr::f64_const(0.0.into())),
        (ValType::V128, ConstExpr::v128_const(0)),
    ] {
        globals.global(GlobalType { val_type, mutable: true, shared: false }, &zero);
    }
}

/// Returns the new body, and `hints` with their new offsets. The hints are in the body's order.
fn rewrite_function(
    function: FuncToValidate<ValidatorResources>,
    body: &FunctionBody<'_>,
    hints: &[wasmparser::BranchHint],
    first_global: u32,
) -> Result<(Vec<u8>, Vec<BranchHint>), ValidationError> {
    let reader = body.get_operators_reader()?.into_iter_with_offsets();
    let (operators, offsets): (Vec<_>, Vec<_>) = reader.collect::<Result<_, _>>()?;
    let sites = nan_flow::place_canonicalizations(function, body, &operators)?;
    let is_removed = undo_checks::find_redundant_checks(&operators);

    let (start, bytes) = (body.range().start, body.as_bytes());
    let get_range = |index: usize| -> Range<usize> {
        offsets[index] - start..offsets.get(index + 1).map_or(bytes.len(), |end| end - start)
    };
    let (mut code, mut new_hints) = (bytes[..offsets[0] - start].to_vec(), Vec::new());
    for index in (0..operators.len()).filter(|index| !is_removed[*index]) {
        let range = get_range(index);
        if let Ok(hint) = hints.binary_search_by_key(&range.start, |hint| hint.func_offset as usize)
        {
            let (branch_func_offset, branch_hint_value) =
                (code.len() as u32, hints[hint].taken.into());
            new_hints.push(BranchHint { branch_func_offset, branch_hint_value });
        }
        code.extend_from_slice(&bytes[range]);
        if let Some(site) = sites[index] {
            emit_canonicalization(&mut code, site, first_global);
        }
    }
    Ok((code, new_hints))
}

/// Returns the form of an instrumented `module` that an engine compiles without canonicalizing NaNs.
pub fn optimize_module(module: &[u8]) -> Result<Vec<u8>, ValidationError> {
    let mut validator = Validator::new_with_features(INSTRUMENTED_FEATURES);
    let (mut output, mut first_global) = (Module::new(), None);
    let (mut code, mut function_count) = (CodeSection::new(), 0);
    let (mut old_hints, mut new_hints) = (HashMap::new(), BranchHints::new());
    for payload in Parser::new(0).parse_all(module) {
        let payload = payload?;
        let validated = validator.payload(&payload)?;
        match (payload, validated) {
            (_, ValidPayload::Func(function, body)) => {
                let (index, first_global) =
                    (function.index, first_global.ok_or(ValidationError::NotInstrumented)?);
                let hints: Vec<_> = old_hints.remove(&index).unwrap_or_default();
                let (body, hints) = rewrite_function(function, &body, &hints, first_global)?;
                code.raw(&body);
                new_hints.function_hints(index, hints);
                if code.len() == function_count {
                    output.section(&new_hints).section(&code);
                }
            }
            (Payload::CodeSectionStart { count, .. }, _) => function_count = count,
            (Payload::GlobalSection(reader), _) => {
                let mut globals = GlobalSection::new();
                RoundtripReencoder.parse_global_section(&mut globals, reader)?;
                first_global = Some(globals.len());
                add_operand_globals(&mut globals);
                output.section(&globals);
            }
            (Payload::CustomSection(reader), _) => {
                let KnownCustom::BranchHints(functions) = reader.as_known() else { continue };
                for function in functions {
                    let function = function?;
                    old_hints.insert(
                        function.func,
                        function.hints.into_iter().collect::<Result<_, _>>()?,
                    );
                }
            }
            (payload, _) => {
                if let Some((id, range)) = payload.as_section() {
                    output.section(&RawSection { id, data: &module[range] });
                }
            }
        }
    }
    Ok(output.finish())
}
