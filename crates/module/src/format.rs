//! The names and indices of an instrumented module.
//!
//! An instrumented module is stored with its deployment and runs in every later replay, so the names and
//! signatures in this file are a stored format, whose version is in [`HOST_MODULE`]. Limits are
//! arguments of the dispatcher, not part of the module.
//!
//! The instrumented module has these index spaces:
//!
//! - Functions: the [`HostFunction`]s, a stub for each guest import, the guest's functions, and
//!   the dispatcher.
//! - Memories: the guest's, then the undo arena, and with table imports the open raw table. Validated
//!   guest code can name only the first.
//! - Globals: the guest's, the [`Counter`]s, then a saved copy of each mutable guest global.
//!   With stack erasure, the lowest stack pointer follows.

use wasm_encoder::{
    ValType::{self, I32, I64},
    reencode::{self, Reencode},
};
use wasmparser::{MemArg, Operator};

pub const HOST_MODULE: &str = "tailfold.v1";
/// `(entry, length, offset, timestamp_us, gas, stack, undo_cursor) -> (gas, undo_cursor)`
pub const DISPATCH_EXPORT: &str = "dispatch";
pub const MEMORY_EXPORT: &str = "memory";
pub const TABLE_MEMORY_EXPORT: &str = "raw_table";
/// Each mutable guest global is exported under this prefix, in index order.
pub const GLOBAL_EXPORT_PREFIX: &str = "global.";

/// A guest with this export has its shadow stack erased after each call.
pub(crate) const ERASE_STACK_EXPORT: &str = "tailfold_erase_stack";
/// The global that LLVM uses as the shadow stack pointer.
pub(crate) const STACK_POINTER_INDEX: u32 = 0;
pub(crate) const UNDO_MEMORY_INDEX: u32 = 1;
pub(crate) const TABLE_MEMORY_INDEX: u32 = 2;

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
    /// Like `ImportState`, but each `read` copies the next chunk of the state.
    ImportStateChunks,
    HandleTimer,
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
            Self::ImportStateChunks => "tailfold_import_chunks",
            Self::HandleTimer => "handle_timer",
        }
    }
}

/// The imports of an instrumented module, in index order. A module that uses neither timers,
/// messages, tables nor its key imports only the first [`HostFunction::BASIC_COUNT`], and any other
/// without tables the first [`HostFunction::EFFECT_COUNT`].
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
    /// This and the next two have the signatures of the guest's imports.
    SetTimer,
    CancelTimer,
    Send,
    /// `(pointer, undo_cursor) -> (length, undo_cursor)`
    ReadKey,
    /// `(pointer, undo_cursor) -> (length, undo_cursor)`
    ReadSender,
    /// `() -> timer_id`, for the dispatcher.
    GetTimerId,
    /// The guest's parameters and `undo_cursor` `-> (length, undo_cursor)`
    Lookup,
    /// `(name_pointer, name_length) -> size_bytes`
    OpenRawTable,
    /// `(offset, pointer, length, undo_cursor) -> undo_cursor`
    ReadRawTable,
    /// Only a guest imports this and the next two. Each call becomes a load from the open raw table.
    LoadRawU8,
    LoadRawU32,
    LoadRawU64,
}

impl HostFunction {
    pub const BASIC_COUNT: usize = 4;
    pub const EFFECT_COUNT: usize = 10;
    pub(crate) const ALL: [Self; 13] = [
        Self::Read,
        Self::Emit,
        Self::SaveRange,
        Self::FlushUndo,
        Self::SetTimer,
        Self::CancelTimer,
        Self::Send,
        Self::ReadKey,
        Self::ReadSender,
        Self::GetTimerId,
        Self::Lookup,
        Self::OpenRawTable,
        Self::ReadRawTable,
    ];

    pub fn get_name(self) -> &'static str {
        [
            "read",
            "emit",
            "save_range",
            "flush_undo",
            "set_timer",
            "cancel_timer",
            "send",
            "read_key",
            "read_sender",
            "get_timer_id",
            "lookup",
            "open_raw_table",
            "read_raw_table",
            "load_raw_u8",
            "load_raw_u32",
            "load_raw_u64",
        ][self as usize]
    }

    /// Returns the instruction that replaces a call of this import, if there is one.
    pub(crate) fn find_table_load(self) -> Option<Operator<'static>> {
        let create_memarg =
            |max_align| MemArg { align: 0, max_align, offset: 0, memory: TABLE_MEMORY_INDEX };
        match self {
            Self::LoadRawU8 => Some(Operator::I32Load8U { memarg: create_memarg(0) }),
            Self::LoadRawU32 => Some(Operator::I32Load { memarg: create_memarg(2) }),
            Self::LoadRawU64 => Some(Operator::I64Load { memarg: create_memarg(3) }),
            _ => None,
        }
    }

    pub(crate) fn get_signature(self) -> (&'static [ValType], &'static [ValType]) {
        match self {
            Self::Read => (&[I32, I32], &[I32]),
            Self::Emit => (&[I32, I32], &[]),
            Self::SaveRange => (&[I32, I32, I32], &[I32]),
            Self::FlushUndo => (&[I32], &[I32]),
            Self::SetTimer => (&[I64, I64], &[]),
            Self::CancelTimer => (&[I64], &[]),
            Self::Send => (&[I32; 6], &[]),
            Self::ReadKey | Self::ReadSender => (&[I32, I32], &[I32, I32]),
            Self::GetTimerId => (&[], &[I64]),
            Self::Lookup => (&[I32; 7], &[I32, I32]),
            Self::OpenRawTable => (&[I32, I32], &[I32]),
            Self::ReadRawTable => (&[I32; 4], &[I32]),
            Self::LoadRawU8 | Self::LoadRawU32 => (&[I32], &[I32]),
            Self::LoadRawU64 => (&[I32], &[I64]),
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
    pub(crate) const ALL: [Self; 4] =
        [Self::Gas, Self::Stack, Self::UndoCursor, Self::ArgumentLength];

    pub fn get_name(self) -> &'static str {
        ["gas", "stack", "undo_cursor", "argument_length"][self as usize]
    }
}

/// Maps the guest's indices to those of the instrumented module.
#[derive(Clone, Copy)]
pub(crate) struct IndexMap {
    pub host_function_count: u32,
    pub guest_global_count: u32,
    /// The global that holds the lowest stack pointer of a call, if the guest asks for erasure.
    pub lowest_stack_pointer: Option<u32>,
}

impl IndexMap {
    pub(crate) fn has_table_imports(self) -> bool {
        self.host_function_count as usize > HostFunction::EFFECT_COUNT
    }

    pub(crate) fn map_function(self, guest_index: u32) -> u32 {
        guest_index + self.host_function_count
    }

    pub(crate) fn get_counter(self, counter: Counter) -> u32 {
        self.guest_global_count + counter as u32
    }

    pub(crate) fn get_saved_global(self, mutable_index: usize) -> u32 {
        self.guest_global_count + (Counter::ALL.len() + mutable_index) as u32
    }
}

impl Reencode for IndexMap {
    type Error = std::convert::Infallible;

    fn function_index(&mut self, guest_index: u32) -> Result<u32, reencode::Error> {
        Ok(self.map_function(guest_index))
    }
}
