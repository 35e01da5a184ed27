//! Checks a guest module against the ABI and the deterministic subset of WebAssembly.

use wasmparser::{
    ExternalKind, FuncToValidate, FunctionBody, Operator, Parser, Payload, TypeRef,
    ValType::{self, I32, I64},
    ValidPayload, Validator, ValidatorResources, WasmFeatures,
    types::TypesRef,
};

use crate::{
    ValidationError,
    format::{ERASE_STACK_EXPORT, Entry, HostFunction, MEMORY_EXPORT, STACK_POINTER_INDEX},
};

pub const ALLOWED_FEATURES: WasmFeatures =
    WasmFeatures::WASM2.union(WasmFeatures::EXTENDED_CONST).difference(WasmFeatures::GC_TYPES);
/// The undo arena is a second memory with one-byte pages.
pub const INSTRUMENTED_FEATURES: WasmFeatures =
    ALLOWED_FEATURES.union(WasmFeatures::MULTI_MEMORY).union(WasmFeatures::CUSTOM_PAGE_SIZES);
const FORBIDDEN_FEATURES: [(WasmFeatures, &str); 11] = [
    (WasmFeatures::THREADS, "threads (shared memory and atomics)"),
    (WasmFeatures::RELAXED_SIMD, "relaxed SIMD"),
    (WasmFeatures::MEMORY64, "memory64"),
    (WasmFeatures::MULTI_MEMORY, "multi-memory"),
    (WasmFeatures::EXCEPTIONS.union(WasmFeatures::LEGACY_EXCEPTIONS), "exceptions"),
    (WasmFeatures::TAIL_CALL, "tail calls"),
    (WasmFeatures::GC, "garbage collection (GC)"),
    (WasmFeatures::GC_TYPES, "externref and GC types"),
    (WasmFeatures::FUNCTION_REFERENCES, "typed function references"),
    (WasmFeatures::CUSTOM_PAGE_SIZES, "custom page sizes"),
    (WasmFeatures::WIDE_ARITHMETIC, "wide arithmetic"),
];
/// Every instance allocates its tables and copies its mutable globals on every call.
const MAX_TABLE_ELEMENTS: u64 = 65_536;
const MAX_MUTABLE_GLOBALS: usize = 1024;

/// A function's parameters, and their description for an error.
type Signature = (&'static [ValType], &'static str);
const NO_PARAMETERS: Signature = (&[], "(func)");
const ONE_PARAMETER: Signature = (&[I32], "(func (param i32))");
const ONE_PARAMETER_AND_RESULT: Signature = (&[I32], "(func (param i32) (result i32))");
const LOOKUP: Signature = (&[I32; 6], "(func (param i32 i32 i32 i32 i32 i32) (result i32))");
/// What a guest can import, with each function's results.
pub(crate) const IMPORT_SIGNATURES: [(HostFunction, Signature, &[ValType]); 13] = [
    (HostFunction::Read, ONE_PARAMETER, &[]),
    (HostFunction::Emit, (&[I32, I32], "(func (param i32 i32))"), &[]),
    (HostFunction::SetTimer, (&[I64, I64], "(func (param i64 i64))"), &[]),
    (HostFunction::CancelTimer, (&[I64], "(func (param i64))"), &[]),
    (HostFunction::Send, (&[I32; 6], "(func (param i32 i32 i32 i32 i32 i32))"), &[]),
    (HostFunction::ReadKey, ONE_PARAMETER_AND_RESULT, &[I32]),
    (HostFunction::ReadSender, ONE_PARAMETER_AND_RESULT, &[I32]),
    (HostFunction::Lookup, LOOKUP, &[I32]),
    (HostFunction::OpenRawTable, (&[I32, I32], "(func (param i32 i32) (result i32))"), &[I32]),
    (HostFunction::ReadRawTable, (&[I32; 3], "(func (param i32 i32 i32))"), &[]),
    (HostFunction::LoadRawU8, ONE_PARAMETER_AND_RESULT, &[I32]),
    (HostFunction::LoadRawU32, ONE_PARAMETER_AND_RESULT, &[I32]),
    (HostFunction::LoadRawU64, (&[I32], "(func (param i32) (result i64))"), &[I64]),
];
const EXPORT_SIGNATURES: [(Entry, Signature); 6] = [
    (Entry::HandleTimer, (&[I64; 3], "(func (param i64 i64 i64))")),
    (Entry::Apply, (&[I32, I64, I64], "(func (param i32 i64 i64))")),
    (Entry::Query, ONE_PARAMETER),
    (Entry::ExportState, NO_PARAMETERS),
    (Entry::ImportState, ONE_PARAMETER),
    (Entry::ImportStateChunks, (&[I32, I64], "(func (param i32 i64))")),
];

/// What the instrumenter needs from a valid module. All indices are the guest's.
#[derive(Default)]
pub struct GuestModule<'a> {
    /// Each import and its type index.
    pub imports: Vec<(HostFunction, u32)>,
    pub entries: Vec<(Entry, u32)>,
    pub exported_functions: Vec<(&'a str, u32)>,
    /// The parameter count and the result count of each function.
    pub arities: Vec<(usize, usize)>,
    pub erases_stack: bool,
    pub global_count: u32,
    pub mutable_globals: Vec<(u32, ValType)>,
    pub functions: Vec<(FuncToValidate<ValidatorResources>, FunctionBody<'a>)>,
}

pub fn validate_module(binary: &[u8]) -> Result<GuestModule<'_>, ValidationError> {
    check_features(binary)?;
    let mut guest = GuestModule::default();
    let mut has_memory_export = false;
    let mut validator = Validator::new_with_features(ALLOWED_FEATURES);
    for payload in Parser::new(0).parse_all(binary) {
        let payload = payload?;
        match validator.payload(&payload)? {
            ValidPayload::Func(function, body) => guest.functions.push((function, body)),
            ValidPayload::End(types) => guest.check_types(types.as_ref())?,
            _ => {}
        }
        match payload {
            Payload::ImportSection(reader) => {
                for import in reader.into_imports() {
                    guest.imports.push(resolve_import(import?)?);
                }
            }
            Payload::ExportSection(reader) => {
                for export in reader {
                    let export = export?;
                    has_memory_export |=
                        export.name == MEMORY_EXPORT && export.kind == ExternalKind::Memory;
                    guest.add_export(export)?;
                }
            }
            Payload::StartSection { func, .. } => guest.entries.push((Entry::Start, func)),
            _ => {}
        }
    }
    if guest.find_entry(Entry::Apply).is_none() {
        return Err(ValidationError::MissingExport(Entry::Apply.get_name()));
    }
    if guest.imports.iter().any(|(import, _)| *import == HostFunction::SetTimer)
        && guest.find_entry(Entry::HandleTimer).is_none()
    {
        return Err(ValidationError::MissingTimerHandler);
    }
    if !has_memory_export {
        return Err(ValidationError::MissingExport(MEMORY_EXPORT));
    }
    Ok(guest)
}

/// Validates the module, and names a forbidden feature if the module is valid only with it.
fn check_features(binary: &[u8]) -> Result<(), ValidationError> {
    if Parser::is_component(binary) {
        return Err(ValidationError::ForbiddenFeature("the component model".into()));
    }
    let validate = |features| Validator::new_with_features(features).validate_all(binary).map(drop);
    let Err(error) = validate(ALLOWED_FEATURES) else { return Ok(()) };
    validate(WasmFeatures::all())?;
    let mut features = WasmFeatures::all().difference(WasmFeatures::SHARED_EVERYTHING_THREADS);
    for (feature, name) in FORBIDDEN_FEATURES {
        features.remove(feature);
        if validate(features).is_err() {
            return Err(ValidationError::ForbiddenFeature(format!("{name}: {error}")));
        }
    }
    Err(ValidationError::ForbiddenFeature(error.to_string()))
}

fn resolve_import(import: wasmparser::Import<'_>) -> Result<(HostFunction, u32), ValidationError> {
    let known = IMPORT_SIGNATURES.iter().find(|(function, ..)| function.get_name() == import.name);
    match (import.module, known, import.ty) {
        ("tailfold", Some(&(function, ..)), TypeRef::Func(type_index)) => {
            Ok((function, type_index))
        }
        (module, ..) => Err(ValidationError::ForbiddenImport {
            module: module.into(),
            name: import.name.into(),
        }),
    }
}

/// Refuses the instructions that change state outside linear memory and globals.
pub fn check_operator(operator: &Operator<'_>) -> Result<(), ValidationError> {
    let name = match operator {
        Operator::TableSet { .. } => "table.set",
        Operator::TableGrow { .. } => "table.grow",
        Operator::TableFill { .. } => "table.fill",
        Operator::TableCopy { .. } => "table.copy",
        Operator::TableInit { .. } => "table.init",
        Operator::ElemDrop { .. } => "elem.drop",
        Operator::DataDrop { .. } => "data.drop",
        _ => return Ok(()),
    };
    Err(ValidationError::ForbiddenFeature(format!(
        "the instruction `{name}`, because a snapshot holds only linear memory and globals"
    )))
}

impl<'a> GuestModule<'a> {
    pub fn find_entry(&self, entry: Entry) -> Option<u32> {
        self.entries.iter().find(|(candidate, _)| *candidate == entry).map(|&(_, index)| index)
    }

    /// Returns the imports of the instrumented module.
    pub fn list_host_functions(&self) -> &'static [HostFunction] {
        let timer_import = self.find_entry(Entry::HandleTimer).map(|_| HostFunction::GetTimerId);
        let imports = self.imports.iter().map(|(import, _)| *import).chain(timer_import);
        let last_index = imports.map(|import| import as usize).max().unwrap_or(0);
        let mut counts = [HostFunction::BASIC_COUNT, HostFunction::EFFECT_COUNT].into_iter();
        &HostFunction::ALL
            [..counts.find(|count| last_index < *count).unwrap_or(HostFunction::ALL.len())]
    }

    fn add_export(&mut self, export: wasmparser::Export<'a>) -> Result<(), ValidationError> {
        let is_function = export.kind == ExternalKind::Func;
        if is_function {
            self.exported_functions.push((export.name, export.index));
        }
        self.erases_stack |= export.name == ERASE_STACK_EXPORT;
        match EXPORT_SIGNATURES.iter().find(|(entry, _)| entry.get_name() == export.name) {
            Some(&(entry, _)) if is_function => self.entries.push((entry, export.index)),
            Some(&(_, (_, expected))) => {
                return Err(ValidationError::WrongType { name: export.name.into(), expected });
            }
            None => {}
        }
        Ok(())
    }

    fn check_types(&mut self, types: TypesRef<'_>) -> Result<(), ValidationError> {
        let check_signature =
            |name: &str, index: u32, (parameters, expected): Signature, results: &[ValType]| {
                let actual = types[types.core_function_at(index)].unwrap_func();
                if actual.params() == parameters && actual.results() == results {
                    return Ok(());
                }
                Err(ValidationError::WrongType { name: name.into(), expected })
            };
        for (index, &(import, _)) in (0..).zip(&self.imports) {
            let known = IMPORT_SIGNATURES.iter().find(|(function, ..)| *function == import);
            let &(_, signature, results) = known.expect("resolve_import found it");
            check_signature(&format!("tailfold.{}", import.get_name()), index, signature, results)?;
        }
        for (entry, signature) in EXPORT_SIGNATURES {
            if let Some(index) = self.find_entry(entry) {
                check_signature(entry.get_name(), index, signature, &[])?;
            }
        }

        self.arities = (0..types.function_count())
            .map(|index| types[types.core_function_at(index)].unwrap_func())
            .map(|signature| (signature.params().len(), signature.results().len()))
            .collect();
        self.global_count = types.global_count();
        self.mutable_globals = (0..self.global_count)
            .filter(|&index| types.global_at(index).mutable)
            .map(|index| (index, types.global_at(index).content_type))
            .collect();
        if self.mutable_globals.iter().any(|(_, value_type)| value_type.is_reference_type()) {
            return Err(ValidationError::ForbiddenFeature(
                "a mutable global of a reference type".into(),
            ));
        }
        if self.erases_stack && !self.mutable_globals.contains(&(STACK_POINTER_INDEX, I32)) {
            return Err(ValidationError::Invalid(format!(
                "`{ERASE_STACK_EXPORT}` requires global {STACK_POINTER_INDEX} to be the stack pointer, a mutable i32"
            )));
        }
        if self.mutable_globals.len() > MAX_MUTABLE_GLOBALS {
            return Err(ValidationError::Invalid(format!(
                "too many mutable globals: count={}, limit={MAX_MUTABLE_GLOBALS}",
                self.mutable_globals.len()
            )));
        }
        let element_count: u64 =
            (0..types.table_count()).map(|index| types.table_at(index).initial).sum();
        if element_count > MAX_TABLE_ELEMENTS {
            return Err(ValidationError::Invalid(format!(
                "too many table elements: count={element_count}, limit={MAX_TABLE_ELEMENTS}"
            )));
        }
        Ok(())
    }
}
