//! Rewrites a guest module so that it meters itself and logs the bytes that it overwrites.
//!
//! The result is stored with its deployment and runs in every later replay, so the names and
//! signatures in this file are a stored format, whose version is in [`HOST_MODULE`]. Limits are
//! arguments of the dispatcher, not part of the module.
//!
//! The instrumented module has these index spaces:
//!
//! - Functions: the [`HostFunction`]s, a stub for each guest import, the guest's functions, and
//!   the dispatcher.
//! - Memories: the guest's, then the undo arena, which validated guest code cannot name.
//! - Globals: the guest's, the [`Counter`]s, then a saved copy of each mutable guest global.

mod function;
mod generated;
mod validate;

use wasm_encoder::{
    BranchHints, CodeSection, ConstExpr, DataCountSection, DataSection, ElementSection, EntityType,
    ExportKind, ExportSection, FunctionSection, GlobalSection, GlobalType, ImportSection,
    MemorySection, MemoryType, Module, TableSection, TypeSection,
    ValType::{self, I32, I64},
    reencode::{self, Reencode},
};
use wasmparser::{Parser, Payload};

use self::validate::{GuestModule, validate_module};
use crate::{ModuleError, undo};

pub const HOST_MODULE: &str = "tailfold.v1";
/// `(entry, length, offset, timestamp_us, gas, stack, undo_cursor) -> (gas, undo_cursor)`
pub const DISPATCH_EXPORT: &str = "dispatch";
pub const MEMORY_EXPORT: &str = "memory";
/// Each mutable guest global is exported under this prefix, in index order.
pub const GLOBAL_EXPORT_PREFIX: &str = "global.";

const UNDO_MEMORY_INDEX: u32 = 1;

/// What the dispatcher runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    Apply,
    Query,
    ExportState,
    ImportState,
    Start,
    /// Resets the mutable globals to their values before the previous dispatch.
    RestoreGlobals,
}

impl Entry {
    /// Returns the name under which the instrumented module exports the entry, if it has it.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Apply => "apply",
            Self::Query => "query",
            Self::ExportState => "export_state",
            Self::ImportState => "import_state",
            Self::Start => "start",
            Self::RestoreGlobals => "restore_globals",
        }
    }
}

/// The imports of an instrumented module, in index order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostFunction {
    /// `(pointer, undo_cursor) -> undo_cursor`
    Read,
    /// `(pointer, length)`
    Emit,
    /// `(pointer, length, undo_cursor) -> undo_cursor`, before a bulk write.
    SaveRange,
    /// `(undo_cursor) -> undo_cursor`, when the undo slot is half full.
    FlushUndo,
}

impl HostFunction {
    const ALL: [Self; 4] = [Self::Read, Self::Emit, Self::SaveRange, Self::FlushUndo];

    pub fn get_name(self) -> &'static str {
        ["read", "emit", "save_range", "flush_undo"][self as usize]
    }

    fn get_signature(self) -> (&'static [ValType], &'static [ValType]) {
        match self {
            Self::Read => (&[I32, I32], &[I32]),
            Self::Emit => (&[I32, I32], &[]),
            Self::SaveRange => (&[I32, I32, I32], &[I32]),
            Self::FlushUndo => (&[I32], &[I32]),
        }
    }
}

/// The injected globals. The dispatcher sets all of them, so none is part of the state.
#[derive(Clone, Copy, Debug)]
pub enum Counter {
    /// The remaining gas. Negative once exhausted.
    Gas,
    /// The remaining stack units. Negative once exhausted.
    Stack,
    /// The arena address of the next undo entry.
    UndoCursor,
    ArgumentLength,
}

impl Counter {
    const ALL: [Self; 4] = [Self::Gas, Self::Stack, Self::UndoCursor, Self::ArgumentLength];

    pub fn get_name(self) -> &'static str {
        ["gas", "stack", "undo_cursor", "argument_length"][self as usize]
    }
}

/// Maps the guest's indices to those of the instrumented module.
#[derive(Clone, Copy)]
struct IndexMap {
    guest_global_count: u32,
}

impl IndexMap {
    fn map_function(self, guest_index: u32) -> u32 {
        guest_index + HostFunction::ALL.len() as u32
    }

    fn get_counter(self, counter: Counter) -> u32 {
        self.guest_global_count + counter as u32
    }

    fn get_saved_global(self, mutable_index: usize) -> u32 {
        self.guest_global_count + (Counter::ALL.len() + mutable_index) as u32
    }
}

impl Reencode for IndexMap {
    type Error = std::convert::Infallible;

    fn function_index(&mut self, guest_index: u32) -> Result<u32, reencode::Error> {
        Ok(self.map_function(guest_index))
    }
}

/// The sections that have guest content.
#[derive(Default)]
struct Sections {
    types: TypeSection,
    functions: FunctionSection,
    tables: TableSection,
    memories: MemorySection,
    globals: GlobalSection,
    elements: ElementSection,
    data: DataSection,
}

impl Sections {
    /// Appends the guest's definitions. Custom sections are dropped.
    fn copy_definitions(&mut self, binary: &[u8], mut map: IndexMap) -> Result<(), ModuleError> {
        for payload in Parser::new(0).parse_all(binary) {
            match payload? {
                Payload::TypeSection(reader) => map.parse_type_section(&mut self.types, reader)?,
                Payload::FunctionSection(reader) => {
                    map.parse_function_section(&mut self.functions, reader)?;
                }
                Payload::TableSection(reader) => {
                    map.parse_table_section(&mut self.tables, reader)?
                }
                Payload::MemorySection(reader) => {
                    map.parse_memory_section(&mut self.memories, reader)?;
                }
                Payload::GlobalSection(reader) => {
                    map.parse_global_section(&mut self.globals, reader)?;
                }
                Payload::ElementSection(reader) => {
                    map.parse_element_section(&mut self.elements, reader)?;
                }
                Payload::DataSection(reader) => map.parse_data_section(&mut self.data, reader)?,
                _ => {}
            }
        }
        Ok(())
    }

    fn add_type(&mut self, parameters: &[ValType], results: &[ValType]) -> u32 {
        self.types.ty().function(parameters.iter().copied(), results.iter().copied());
        self.types.len() - 1
    }

    fn add_global(&mut self, val_type: ValType) {
        let zero = match val_type {
            I32 => ConstExpr::i32_const(0),
            I64 => ConstExpr::i64_const(0),
            ValType::F32 => ConstExpr::f32_const(0.0.into()),
            ValType::F64 => ConstExpr::f64_const(0.0.into()),
            ValType::V128 => ConstExpr::v128_const(0),
            ValType::Ref(_) => unreachable!("validation refuses mutable reference globals"),
        };
        self.globals.global(GlobalType { val_type, mutable: true, shared: false }, &zero);
    }
}

/// Validates a binary module and returns its instrumented form.
pub fn instrument_module(binary: &[u8]) -> Result<Vec<u8>, ModuleError> {
    let mut guest = validate_module(binary)?;
    let mut map = IndexMap { guest_global_count: guest.global_count };
    let mut sections = Sections::default();
    let mut code = CodeSection::new();
    for &(host_function, type_index) in &guest.imports {
        sections.functions.function(type_index);
        code.function(&generated::build_import_stub(host_function, map));
    }
    sections.copy_definitions(binary, map)?;

    let mut branch_hints = BranchHints::new();
    for (validator, body) in std::mem::take(&mut guest.functions) {
        let function_index = map.map_function(validator.index);
        let (function, hints) = function::instrument_function(validator, &body, map)?;
        code.function(&function);
        branch_hints.function_hints(function_index, hints);
    }
    let dispatcher_index = map.map_function(code.len());
    let dispatcher_type = sections.add_type(&[I32, I32, I64, I64, I64, I32, I32], &[I64, I32]);
    sections.functions.function(dispatcher_type);
    code.function(&generated::build_dispatcher(&guest, map));

    let mut imports = ImportSection::new();
    for host_function in HostFunction::ALL {
        let (parameters, results) = host_function.get_signature();
        let function_type = EntityType::Function(sections.add_type(parameters, results));
        imports.import(HOST_MODULE, host_function.get_name(), function_type);
    }
    // A page size of one byte distinguishes the arena from every guest memory.
    sections.memories.memory(MemoryType {
        minimum: undo::ARENA_BYTES as u64,
        maximum: Some(undo::ARENA_BYTES as u64),
        memory64: false,
        shared: false,
        page_size_log2: Some(0),
    });
    for counter in Counter::ALL {
        sections.add_global(if matches!(counter, Counter::Gas) { I64 } else { I32 });
    }
    for &(_, value_type) in &guest.mutable_globals {
        sections.add_global(map.val_type(value_type)?);
    }
    // `ref.func` needs a declaration, which a guest export provided and is now dropped.
    let exported: Vec<_> = guest.exported_functions.iter().map(|&i| map.map_function(i)).collect();
    sections.elements.declared(wasm_encoder::Elements::Functions(exported.into()));

    let mut module = Module::new();
    module
        .section(&sections.types)
        .section(&imports)
        .section(&sections.functions)
        .section(&sections.tables)
        .section(&sections.memories)
        .section(&sections.globals)
        .section(&build_exports(&guest, map, dispatcher_index))
        .section(&sections.elements)
        .section(&DataCountSection { count: sections.data.len() })
        .section(&branch_hints)
        .section(&code)
        .section(&sections.data);
    Ok(module.finish())
}

fn build_exports(guest: &GuestModule<'_>, map: IndexMap, dispatcher_index: u32) -> ExportSection {
    let mut exports = ExportSection::new();
    exports.export(DISPATCH_EXPORT, ExportKind::Func, dispatcher_index);
    exports.export(MEMORY_EXPORT, ExportKind::Memory, 0);
    for &(entry, guest_index) in &guest.entries {
        exports.export(entry.get_name(), ExportKind::Func, map.map_function(guest_index));
    }
    for counter in Counter::ALL {
        exports.export(counter.get_name(), ExportKind::Global, map.get_counter(counter));
    }
    for &(index, _) in &guest.mutable_globals {
        exports.export(&format!("{GLOBAL_EXPORT_PREFIX}{index}"), ExportKind::Global, index);
    }
    exports
}
