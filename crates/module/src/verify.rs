//! Proves that a module is an output of the instrumenter.
//!
//! The injected code is removed, the remainder is validated and instrumented again, and the result
//! must equal the module byte for byte. The removal therefore needs no checks of its own: a wrong
//! guess about a foreign module can only cause a refusal.

use std::convert::Infallible;

use tailfold_protocol::{deployment::GuestLimits, version::FormatVersion};
use wasm_encoder::{
    CodeSection, DataCountSection, EntityType, ExportKind, ExportSection, Function, ImportSection,
    Instruction, Module, StartSection,
    reencode::{self, Reencode},
};
use wasmparser::{
    ElementItems, Export, ExternalKind, FunctionBody, Operator, Parser, Payload, Validator,
};

use crate::{
    ValidationError::{self, NotInstrumented},
    WASM_PAGE_BYTES, check_limits,
    format::{Counter, DISPATCH_EXPORT, ERASE_STACK_EXPORT, Entry, HostFunction, MEMORY_EXPORT},
    function::{SCRATCH_TYPES, is_guest_memory_write},
    instrument::{Sections, inject_counters},
    validate::{IMPORT_SIGNATURES, INSTRUMENTED_FEATURES, validate_module},
};

/// Checks that `module` is a valid guest with all its instrumentation, and that it fits `limits`.
pub fn verify_deployment(module: &[u8], limits: &GuestLimits) -> Result<(), ValidationError> {
    check_limits(limits)?;
    check_sandbox_version(module, limits)?;
    let mut parts = GuestParts::parse(module).map_err(|_| NotInstrumented)?;
    let binary = parts.build_module().map_err(|_| NotInstrumented)?;
    let mut guest = validate_module(&binary)?;
    guest.exported_functions = parts.exported_functions.iter().map(|&index| ("", index)).collect();
    if inject_counters(&binary, guest)? != module {
        return Err(NotInstrumented);
    }
    if parts.initial_memory_bytes > limits.memory_bytes {
        return Err(ValidationError::Invalid(format!(
            "the initial memory of {} bytes exceeds memory_bytes={}",
            parts.initial_memory_bytes, limits.memory_bytes
        )));
    }
    Ok(())
}

/// Returns the host functions that the guest of an instrumented `module` imports.
pub fn list_guest_imports(module: &[u8]) -> Result<Vec<HostFunction>, ValidationError> {
    let bodies = GuestParts::parse(module)?.bodies;
    let stubs = bodies.split_last().map_or(&[][..], |(_dispatcher, functions)| functions);
    stubs.iter().filter_map(|body| identify_import_stub(body).transpose()).collect()
}

fn count_imports(module: &[u8]) -> u32 {
    let mut payloads = Parser::new(0).parse_all(module).map_while(Result::ok);
    let count = payloads.find_map(|payload| match payload {
        Payload::ImportSection(reader) => Some(reader.count()),
        _ => None,
    });
    count.unwrap_or(0)
}

/// Refuses an instrumented `module` that needs host functions which the sandbox of `limits` lacks.
pub fn check_sandbox_version(module: &[u8], limits: &GuestLimits) -> Result<(), ValidationError> {
    let import_count = count_imports(module) as usize;
    if limits.sandbox_version < FormatVersion::V5 && import_count > HostFunction::EFFECT_COUNT {
        return Err(ValidationError::TablesUnavailable);
    }
    if limits.sandbox_version == FormatVersion::V1 && import_count == HostFunction::EFFECT_COUNT {
        return Err(ValidationError::EffectsUnavailable);
    }
    Ok(())
}

/// Maps an instrumented module's function indices to the guest's.
#[derive(Clone, Copy, Default)]
struct GuestIndices {
    host_function_count: u32,
}

impl Reencode for GuestIndices {
    type Error = Infallible;

    fn function_index(&mut self, index: u32) -> Result<u32, reencode::Error> {
        Ok(index.wrapping_sub(self.host_function_count))
    }
}

/// Returns the items of a section without the last `injected_count`.
fn list_guest_items<T>(
    items: impl IntoIterator<Item = wasmparser::Result<T>>,
    injected_count: usize,
) -> Result<Vec<T>, ValidationError> {
    let mut items = items.into_iter().collect::<Result<Vec<_>, _>>()?;
    items.truncate(items.len().checked_sub(injected_count).ok_or(NotInstrumented)?);
    Ok(items)
}

/// The guest's share of an instrumented module.
#[derive(Default)]
struct GuestParts<'a> {
    indices: GuestIndices,
    sections: Sections,
    /// Of the import stubs and the guest's functions.
    type_indices: Vec<u32>,
    bodies: Vec<FunctionBody<'a>>,
    globals: Vec<wasmparser::Global<'a>>,
    exports: Vec<Export<'a>>,
    exported_functions: Vec<u32>,
    initial_memory_bytes: u64,
}

impl<'a> GuestParts<'a> {
    fn parse(module: &'a [u8]) -> Result<Self, ValidationError> {
        let mut validator = Validator::new_with_features(INSTRUMENTED_FEATURES);
        let indices = GuestIndices { host_function_count: count_imports(module) };
        let mut parts = Self { indices, ..Self::default() };
        for payload in Parser::new(0).parse_all(module) {
            let payload = payload?;
            validator.payload(&payload)?;
            parts.add_payload(payload)?;
        }
        Ok(parts)
    }

    fn add_payload(&mut self, payload: Payload<'a>) -> Result<(), ValidationError> {
        let (sections, map) = (&mut self.sections, &mut self.indices);
        match payload {
            Payload::TypeSection(reader) => {
                for group in list_guest_items(reader, map.host_function_count as usize + 1)? {
                    map.parse_recursive_type_group(sections.types.ty(), group)?;
                }
            }
            Payload::FunctionSection(reader) => self.type_indices = list_guest_items(reader, 1)?,
            Payload::TableSection(reader) => {
                map.parse_table_section(&mut sections.tables, reader)?
            }
            Payload::MemorySection(reader) => {
                let has_tables = map.host_function_count as usize > HostFunction::EFFECT_COUNT;
                for memory in list_guest_items(reader, 1 + usize::from(has_tables))? {
                    self.initial_memory_bytes = memory.initial * WASM_PAGE_BYTES as u64;
                    sections.memories.memory(map.memory_type(memory)?);
                }
            }
            Payload::GlobalSection(reader) => self.globals = list_guest_items(reader, 0)?,
            Payload::ExportSection(reader) => self.exports = list_guest_items(reader, 0)?,
            Payload::ElementSection(reader) => {
                let mut elements = list_guest_items(reader, 0)?;
                let Some(ElementItems::Functions(declared)) = elements.pop().map(|last| last.items)
                else {
                    return Err(NotInstrumented);
                };
                for index in declared {
                    self.exported_functions.push(map.function_index(index?)?);
                }
                for element in elements {
                    map.parse_element(&mut sections.elements, element)?;
                }
            }
            Payload::CodeSectionEntry(body) => self.bodies.push(body),
            Payload::DataSection(reader) => map.parse_data_section(&mut sections.data, reader)?,
            _ => {}
        }
        Ok(())
    }

    fn find_export(&self, name: &str) -> Option<u32> {
        self.exports.iter().find(|export| export.name == name).map(|export| export.index)
    }

    fn build_exports(&mut self) -> Result<ExportSection, ValidationError> {
        let mut exports = ExportSection::new();
        for export in &self.exports {
            if [MEMORY_EXPORT, ERASE_STACK_EXPORT].contains(&export.name) {
                exports.export(export.name, ExportKind::Memory, 0);
            } else if export.kind == ExternalKind::Func && export.name != DISPATCH_EXPORT {
                exports.export(
                    export.name,
                    ExportKind::Func,
                    self.indices.function_index(export.index)?,
                );
            }
        }
        // The names are lost, but an export also declares its function for `ref.func`.
        for (number, &index) in self.exported_functions.iter().enumerate() {
            exports.export(&number.to_string(), ExportKind::Func, index);
        }
        Ok(exports)
    }

    fn build_module(&mut self) -> Result<Vec<u8>, ValidationError> {
        let global_count = self.find_export(Counter::Gas.get_name()).ok_or(NotInstrumented)?;
        let (exports, start) = (self.build_exports()?, self.find_export(Entry::Start.get_name()));
        let sections = &mut self.sections;
        for global in self.globals.drain(..).take(global_count as usize) {
            self.indices.parse_global(&mut sections.globals, global)?;
        }
        let (mut imports, mut code) = (ImportSection::new(), CodeSection::new());
        let mut table_loads = Vec::new();
        for (&type_index, body) in self.type_indices.iter().zip(&self.bodies) {
            if let Some(import) = identify_import_stub(body)? {
                if let Some(load) = import.find_table_load()
                    && table_loads.iter().all(|(known, _)| *known != load)
                {
                    table_loads.push((load, imports.len()));
                }
                imports.import("tailfold", import.get_name(), EntityType::Function(type_index));
            } else {
                sections.functions.function(type_index);
                code.function(&remove_injected_code(
                    body,
                    global_count,
                    &table_loads,
                    self.indices,
                )?);
            }
        }
        let mut module = Module::new();
        sections.write_definitions(&mut module, &imports, &exports);
        if let Some(index) = start {
            module.section(&StartSection { function_index: self.indices.function_index(index)? });
        }
        module
            .section(&sections.elements)
            .section(&DataCountSection { count: sections.data.len() })
            .section(&code)
            .section(&sections.data);
        Ok(module.finish())
    }
}

/// A stub has no locals, whereas every guest function has injected ones.
fn identify_import_stub(body: &FunctionBody<'_>) -> Result<Option<HostFunction>, ValidationError> {
    if body.get_locals_reader()?.get_count() > 0 {
        return Ok(None);
    }
    let operators = list_guest_items(body.get_operators_reader()?, 0)?;
    let mut imports = IMPORT_SIGNATURES.iter().map(|(import, ..)| *import);
    let called = imports.find(|import| {
        let call = Operator::Call { function_index: *import as u32 };
        operators.contains(&import.find_table_load().unwrap_or(call))
    });
    called.map(Some).ok_or(NotInstrumented)
}

/// Each injected sequence starts with an access to an injected global or local. `table_loads` has each
/// instruction that replaced a call, and the index of the called import.
fn remove_injected_code(
    body: &FunctionBody<'_>,
    global_count: u32,
    table_loads: &[(Operator<'_>, u32)],
    mut indices: GuestIndices,
) -> Result<Function, ValidationError> {
    let mut locals = Vec::new();
    for (count, value_type) in list_guest_items(body.get_locals_reader()?, SCRATCH_TYPES.len())? {
        locals.push((count, indices.val_type(value_type)?));
    }
    let mut function = Function::new(locals);
    let mut reader = body.get_operators_reader()?;
    // The stack check at the start of the function writes the last injected local.
    let Some(Ok(Operator::LocalTee { local_index })) = reader.clone().into_iter().nth(3) else {
        return Err(NotInstrumented);
    };
    let local_count = local_index.saturating_sub(SCRATCH_TYPES.len() as u32 - 1);
    while !reader.eof() {
        let mut operator = reader.read()?;
        match operator {
            Operator::GlobalGet { global_index } if global_index >= global_count => {
                skip_statement(&mut reader)?;
                continue;
            }
            Operator::LocalGet { local_index } if local_index >= local_count => {
                skip_statement(&mut reader)?;
                continue;
            }
            Operator::LocalSet { local_index } if local_index >= local_count => {
                while !is_guest_memory_write(&operator) {
                    operator = reader.read()?;
                }
            }
            _ => {}
        }
        match table_loads.iter().find(|(load, _)| *load == operator) {
            Some(&(_, import_index)) => function.instruction(&Instruction::Call(import_index)),
            None => function.instruction(&indices.instruction(operator)?),
        };
    }
    Ok(function)
}

/// Skips to the end of an assignment to a global, or of an `if` block.
fn skip_statement(reader: &mut wasmparser::OperatorsReader<'_>) -> Result<(), ValidationError> {
    let mut depth = 0;
    loop {
        match reader.read()? {
            Operator::GlobalSet { .. } if depth == 0 => return Ok(()),
            Operator::End if depth <= 1 => return Ok(()),
            Operator::End => depth -= 1,
            Operator::If { .. } => depth += 1,
            _ => {}
        }
    }
}
