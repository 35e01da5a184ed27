//! Rewrites a guest module so that it meters itself and logs the bytes that it overwrites.

use wasm_encoder::{
    BranchHints, CodeSection, ConstExpr, DataCountSection, DataSection, ElementSection, EntityType,
    ExportKind, ExportSection, FunctionSection, GlobalSection, GlobalType, ImportSection,
    MemorySection, MemoryType, Module, TableSection, TypeSection,
    ValType::{self, I32, I64},
    reencode::Reencode,
};
use wasmparser::{Parser, Payload};

use crate::{
    ValidationError,
    compile_memory::check_compile_memory,
    constructors::move_constructors_to_start,
    format::{
        Counter, DISPATCH_EXPORT, ERASE_STACK_EXPORT, GLOBAL_EXPORT_PREFIX, HOST_MODULE, IndexMap,
        MEMORY_EXPORT, TABLE_MEMORY_EXPORT, TABLE_MEMORY_INDEX,
    },
    function, generated, undo,
    validate::{GuestModule, validate_module},
};

/// The sections that have guest content.
#[derive(Default)]
pub(crate) struct Sections {
    pub types: TypeSection,
    pub functions: FunctionSection,
    pub tables: TableSection,
    pub memories: MemorySection,
    pub globals: GlobalSection,
    pub elements: ElementSection,
    pub data: DataSection,
}

impl Sections {
    /// Appends the guest's definitions. Custom sections are dropped.
    fn copy_definitions(
        &mut self,
        binary: &[u8],
        mut map: IndexMap,
    ) -> Result<(), ValidationError> {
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

    /// Writes the sections from the types to the exports.
    pub fn write_definitions(
        &self,
        module: &mut Module,
        imports: &ImportSection,
        exports: &ExportSection,
    ) {
        module
            .section(&self.types)
            .section(imports)
            .section(&self.functions)
            .section(&self.tables)
            .section(&self.memories)
            .section(&self.globals)
            .section(exports);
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
pub fn instrument_module(binary: &[u8]) -> Result<Vec<u8>, ValidationError> {
    let guest = validate_module(binary)?;
    let instrumented = match move_constructors_to_start(binary, &guest)? {
        Some(binary) => inject_counters(&binary, validate_module(&binary)?),
        None => inject_counters(binary, guest),
    }?;
    check_compile_memory(&instrumented)?;
    Ok(instrumented)
}

pub(crate) fn inject_counters(
    binary: &[u8],
    mut guest: GuestModule<'_>,
) -> Result<Vec<u8>, ValidationError> {
    let host_functions = guest.list_host_functions();
    let mut map = IndexMap {
        host_function_count: host_functions.len() as u32,
        guest_global_count: guest.global_count,
        lowest_stack_pointer: None,
    };
    map.lowest_stack_pointer =
        guest.erases_stack.then(|| map.get_saved_global(guest.mutable_globals.len()));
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
        let (function, hints) =
            function::instrument_function(validator, &body, &guest.imports, map)?;
        code.function(&function);
        branch_hints.function_hints(function_index, hints);
    }
    let dispatcher_index = map.map_function(code.len());
    let dispatcher_type = sections.add_type(&[I32, I32, I64, I64, I64, I32, I32], &[I64, I32]);
    sections.functions.function(dispatcher_type);
    code.function(&generated::build_dispatcher(&guest, map));

    let mut imports = ImportSection::new();
    for host_function in host_functions {
        let (parameters, results) = host_function.get_signature();
        let function_type = EntityType::Function(sections.add_type(parameters, results));
        imports.import(HOST_MODULE, host_function.get_name(), function_type);
    }
    // A page size of one byte distinguishes the arena from every guest memory.
    let arena = MemoryType {
        minimum: undo::ARENA_BYTES as u64,
        maximum: Some(undo::ARENA_BYTES as u64),
        memory64: false,
        shared: false,
        page_size_log2: Some(0),
    };
    sections.memories.memory(arena);
    if map.has_table_imports() {
        sections.memories.memory(MemoryType { minimum: 0, maximum: None, ..arena });
    }
    for counter in Counter::ALL {
        sections.add_global(if matches!(counter, Counter::Gas) { I64 } else { I32 });
    }
    for &(_, value_type) in &guest.mutable_globals {
        sections.add_global(map.val_type(value_type)?);
    }
    if guest.erases_stack {
        sections.add_global(I32);
    }
    // `ref.func` needs a declaration, which a guest export provided and is now dropped.
    let exported: Vec<_> =
        guest.exported_functions.iter().map(|&(_, index)| map.map_function(index)).collect();
    sections.elements.declared(wasm_encoder::Elements::Functions(exported.into()));

    let mut module = Module::new();
    sections.write_definitions(
        &mut module,
        &imports,
        &build_exports(&guest, map, dispatcher_index),
    );
    module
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
    if map.has_table_imports() {
        exports.export(TABLE_MEMORY_EXPORT, ExportKind::Memory, TABLE_MEMORY_INDEX);
    }
    for &(entry, guest_index) in &guest.entries {
        exports.export(entry.get_name(), ExportKind::Func, map.map_function(guest_index));
    }
    for counter in Counter::ALL {
        exports.export(counter.get_name(), ExportKind::Global, map.get_counter(counter));
    }
    for &(index, _) in &guest.mutable_globals {
        exports.export(&format!("{GLOBAL_EXPORT_PREFIX}{index}"), ExportKind::Global, index);
    }
    if let Some(index) = map.lowest_stack_pointer {
        exports.export(ERASE_STACK_EXPORT, ExportKind::Global, index);
    }
    exports
}
