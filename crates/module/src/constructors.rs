//! Makes a module's constructors run exactly once, before its first call.
//!
//! A linker leaves constructors to the host in one of two ways. It exports an initializer for the
//! host to call, or it treats the module as a command and wraps every export in a function that
//! runs the constructors and destructors again. Both forms become a start function here.

use std::collections::BTreeMap;

use wasm_encoder::{CodeSection, Function, FunctionSection, Module, RawSection, StartSection};
use wasmparser::{FunctionBody, KnownCustom, Name, Operator, Parser, Payload};

use crate::{ValidationError, format::Entry, validate::GuestModule};

const CONSTRUCTORS_NAME: &str = "__wasm_call_ctors";
/// In the order in which they run.
const INITIALIZER_EXPORTS: [&str; 3] = [CONSTRUCTORS_NAME, "_initialize", "_start"];
/// The opcode and a function index of five bytes.
const PADDED_CALL_BYTES: usize = 6;

/// The function indices that a command wrapper calls.
struct Wrapper {
    constructors: u32,
    target: u32,
}

fn find_body<'a, 'b>(guest: &'b GuestModule<'a>, index: u32) -> Option<&'b FunctionBody<'a>> {
    Some(&guest.functions.get((index as usize).checked_sub(guest.imports.len())?)?.1)
}

fn list_operators<'a>(guest: &GuestModule<'a>, index: u32) -> impl Iterator<Item = Operator<'a>> {
    let reader = find_body(guest, index).and_then(|body| body.get_operators_reader().ok());
    reader.into_iter().flatten().flatten()
}

/// Matches `constructors(); target(parameters); destructors();`, where the last call is optional.
fn parse_wrapper(guest: &GuestModule<'_>, index: u32) -> Option<Wrapper> {
    let is_procedure = |index: u32| guest.arities[index as usize] == (0, 0);
    let mut operators = list_operators(guest, index);
    let Operator::Call { function_index: constructors } = operators.next()? else { return None };
    let forwards_parameters = (0..guest.arities[index as usize].0 as u32)
        .all(|local_index| operators.next() == Some(Operator::LocalGet { local_index }));
    let Operator::Call { function_index: target } = operators.next()? else { return None };
    let is_complete = match operators.next()? {
        Operator::Call { function_index } => {
            is_procedure(function_index) && operators.next()? == Operator::End
        }
        operator => operator == Operator::End,
    };
    (is_procedure(constructors) && forwards_parameters && is_complete)
        .then_some(Wrapper { constructors, target })
}

fn find_function_name(binary: &[u8], index: u32) -> Option<&str> {
    Parser::new(0).parse_all(binary).find_map(|payload| {
        let Payload::CustomSection(section) = payload.ok()? else { return None };
        let KnownCustom::Name(subsections) = section.as_known() else { return None };
        subsections.map_while(Result::ok).find_map(|subsection| {
            let Name::Function(names) = subsection else { return None };
            Some(names.into_iter().map_while(Result::ok).find(|name| name.index == index)?.name)
        })
    })
}

/// Returns whether the function has a call whose index is padded for a relocation.
fn has_padded_call(guest: &GuestModule<'_>, index: u32) -> bool {
    let reader = find_body(guest, index).and_then(|body| body.get_operators_reader().ok());
    let Some(mut reader) = reader else { return false };
    while let Ok((operator, start)) = reader.read_with_offset() {
        if matches!(operator, Operator::Call { .. })
            && reader.original_position() - start == PADDED_CALL_BYTES
        {
            return true;
        }
    }
    false
}

/// Returns the wrappers of a command by function index, and none for any other module.
///
/// wasm-ld puts the constructors first and the wrappers last, and wraps every exported function. A
/// guest's own code can have that form too, so the module must also show who wrote the exports: by
/// their names, or because a compiler pads its calls and the linker does not. A tool that encodes
/// the module again removes all padding.
fn find_wrappers(
    binary: &[u8],
    guest: &GuestModule<'_>,
) -> Result<BTreeMap<u32, Wrapper>, ValidationError> {
    let wrappers: BTreeMap<_, _> = (guest.exported_functions.iter())
        .map(|&(_, index)| Some((index, parse_wrapper(guest, index)?)))
        .collect::<Option<_>>()
        .unwrap_or_default();
    let first_function = guest.imports.len() as u32;
    let first_wrapper = (guest.arities.len() - wrappers.len()) as u32;
    let has_command_form = wrappers.iter().all(|(&index, wrapper)| {
        index >= first_wrapper
            && wrapper.constructors == first_function
            && !has_padded_call(guest, index)
    });
    if wrappers.is_empty() || !has_command_form {
        return Ok(BTreeMap::new());
    }
    let is_command = match find_function_name(binary, first_function) {
        Some(name) => name == CONSTRUCTORS_NAME,
        None if (first_function..first_wrapper).any(|index| has_padded_call(guest, index)) => true,
        None => return Err(ValidationError::AmbiguousConstructors(first_function)),
    };
    Ok(if is_command { wrappers } else { BTreeMap::new() })
}

/// Returns the functions to call once, in order, without those that another of them calls.
fn list_initializers(
    guest: &GuestModule<'_>,
    wrappers: &BTreeMap<u32, Wrapper>,
) -> Result<Vec<u32>, ValidationError> {
    let mut candidates = Vec::from_iter(guest.find_entry(Entry::Start));
    candidates.extend(wrappers.values().next().map(|wrapper| wrapper.constructors));
    for name in INITIALIZER_EXPORTS {
        let export = guest.exported_functions.iter().find(|export| export.0 == name);
        let Some(&(_, index)) = export else { continue };
        if guest.arities[index as usize] != (0, 0) {
            return Err(ValidationError::WrongType { name: name.into(), expected: "(func)" });
        }
        candidates.push(wrappers.get(&index).map_or(index, |wrapper| wrapper.target));
    }
    let mut initializers = Vec::new();
    for &function_index in &candidates {
        let is_called = (candidates.iter().filter(|&&caller| caller != function_index))
            .flat_map(|&caller| list_operators(guest, caller))
            .any(|operator| operator == Operator::Call { function_index });
        if !is_called && !initializers.contains(&function_index) {
            initializers.push(function_index);
        }
    }
    Ok(initializers)
}

/// Returns the code of all functions, with wrappers that only forward, and then the start function.
fn build_code(
    guest: &GuestModule<'_>,
    wrappers: &BTreeMap<u32, Wrapper>,
    initializers: &[u32],
) -> CodeSection {
    let build_caller = |parameter_count: usize, callees: &[u32]| {
        let mut function = Function::new([]);
        let sink = &mut function.instructions();
        for local_index in 0..parameter_count as u32 {
            sink.local_get(local_index);
        }
        for &callee in callees {
            sink.call(callee);
        }
        sink.end();
        function
    };
    let mut code = CodeSection::new();
    for (function, body) in &guest.functions {
        let (parameter_count, _) = guest.arities[function.index as usize];
        match wrappers.get(&function.index) {
            Some(wrapper) => code.function(&build_caller(parameter_count, &[wrapper.target])),
            None => code.raw(body.as_bytes()),
        };
    }
    code.function(&build_caller(0, initializers));
    code
}

/// Returns the rewritten module, or `None` if `binary` needs no change.
pub fn move_constructors_to_start(
    binary: &[u8],
    guest: &GuestModule<'_>,
) -> Result<Option<Vec<u8>>, ValidationError> {
    let wrappers = find_wrappers(binary, guest)?;
    let initializers = list_initializers(guest, &wrappers)?;
    if wrappers.is_empty() && initializers == guest.find_entry(Entry::Start).as_slice() {
        return Ok(None);
    }
    let initializer =
        guest.functions.iter().find(|(function, _)| initializers.contains(&function.index));
    let (initializer, _) = initializer
        .ok_or_else(|| ValidationError::Invalid("the initializers call each other".into()))?;
    let mut module = Module::new();
    for payload in Parser::new(0).parse_all(binary) {
        let payload = payload?;
        let Some((id, range)) = payload.as_section() else { continue };
        let original = RawSection { id, data: &binary[range] };
        match payload {
            Payload::FunctionSection(reader) => {
                let mut functions = FunctionSection::new();
                for type_index in reader {
                    functions.function(type_index?);
                }
                module.section(functions.function(initializer.ty))
            }
            Payload::ExportSection(_) => module
                .section(&original)
                .section(&StartSection { function_index: guest.arities.len() as u32 }),
            Payload::StartSection { .. } => continue,
            Payload::CodeSectionStart { .. } => {
                module.section(&build_code(guest, &wrappers, &initializers))
            }
            _ => module.section(&original),
        };
    }
    Ok(Some(module.finish()))
}
