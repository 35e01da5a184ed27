//! The host functions for shared tables.
//!
//! # Invariants
//!
//! - An input, and each timer that precedes it, reads only the tables of its `table_version`.
//! - No other call reads a table, so a query and a migration depend on the state alone.
//! - Data that is not loaded ends the call like a fault, but the transaction does not happen.

use std::{collections::BTreeMap, sync::Arc};

use indexmap::IndexSet;
use tailfold_module::format::{HOST_MODULE, HostFunction};
use tailfold_protocol::{Digest, limits::MAX_NAME_BYTES, table::TableQuery};
use tailfold_table::{Table, TableError, TableView};
use wasmtime::{Caller, Linker};

use crate::{
    call::{Fault, HostState, check_range, split_caller, write_bytes},
    table_window::TableWindow,
};

/// Supplies a workload's tables.
pub trait TableSource: Send + Sync {
    /// Runs on the fold's thread for each lookup, so it must not block. `table_version` is the mark of
    /// the input. For the same arguments, every node must find the same version.
    fn find_table(&self, table_version: Option<u64>, name: &str) -> TableBinding;
}

#[derive(Clone, Debug)]
pub enum TableBinding {
    Found(Table),
    /// The set has no table with that name, which is a fault.
    Unknown,
    /// This process does not know the set yet.
    NotLoaded,
}

/// Gives every input the same tables.
impl TableSource for BTreeMap<String, Table> {
    fn find_table(&self, _table_version: Option<u64>, name: &str) -> TableBinding {
        self.get(name).cloned().map_or(TableBinding::Unknown, TableBinding::Found)
    }
}

impl TableSource for TableView {
    fn find_table(&self, table_version: Option<u64>, name: &str) -> TableBinding {
        match self.resolve_table(table_version, name) {
            Ok(set) => (set.and_then(|set| set.find_table(name).cloned()))
                .map_or(TableBinding::Unknown, TableBinding::Found),
            Err(_) => TableBinding::NotLoaded,
        }
    }
}

/// What the caller must load before it repeats a transaction.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MissingTableData {
    #[error("the tables of table_version={} are not loaded", table_version.unwrap_or_default())]
    Set { table_version: Option<u64> },
    #[error("the blob {digest} of the table {table:?} with version {version} is not loaded")]
    Blob { table_version: Option<u64>, table: String, version: Digest, digest: Digest },
}

impl MissingTableData {
    /// Returns the next read that `view` needs, or `None` if it has the data.
    pub fn find_query(&self, view: &TableView) -> Option<TableQuery> {
        match self {
            Self::Set { table_version } => view.find_set_query(*table_version),
            Self::Blob { table_version, table, digest, .. } => {
                view.find_block_query(*table_version, table, *digest)
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TableRead {
    pub name: String,
    pub table: Table,
    pub access: TableAccess,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum TableAccess {
    Lookup {
        key: Vec<u8>,
        value: Option<Vec<u8>>,
    },
    /// The guest opened a raw table. It reads one by plain loads, which the host does not see.
    Raw {
        size_bytes: u64,
    },
}

/// The part of a workload that it lends to each transaction's call.
#[derive(Default)]
pub struct WorkloadTables {
    pub source: Option<Arc<dyn TableSource>>,
    /// Present while the workload traces its reads.
    pub reads: Option<Box<IndexSet<TableRead>>>,
}

/// Present in the context of a call that may read tables.
pub struct TableContext {
    pub tables: WorkloadTables,
    pub table_version: Option<u64>,
}

impl TableContext {
    fn find_table<'a>(&self, name: &'a [u8]) -> Result<(&'a str, Table), Fault> {
        let (table_version, source) = (self.table_version, &self.tables.source);
        let text = (name.len() <= MAX_NAME_BYTES).then(|| str::from_utf8(name).ok()).flatten();
        let binding = match (text, source) {
            (Some(text), Some(source)) => source.find_table(table_version, text),
            (Some(_), None) if table_version.is_some() => TableBinding::NotLoaded,
            _ => TableBinding::Unknown,
        };
        match binding {
            TableBinding::Found(table) => Ok((text.expect("the source got the name"), table)),
            TableBinding::Unknown => {
                let name = &name[..name.len().min(MAX_NAME_BYTES)];
                Err(Fault::UnknownTable(name.escape_ascii().to_string()))
            }
            TableBinding::NotLoaded => {
                Err(Fault::TableUnavailable(Box::new(MissingTableData::Set { table_version })))
            }
        }
    }

    #[cold]
    fn convert_error(&self, error: TableError, name: &str, table: &Table) -> wasmtime::Error {
        let (table_version, version) = (self.table_version, table.get_version());
        match error {
            TableError::Missing(digest) => {
                let missing =
                    MissingTableData::Blob { table_version, table: name.into(), version, digest };
                Fault::TableUnavailable(Box::new(missing)).into()
            }
            TableError::WrongKind { is_raw: true } => Fault::Trap("`lookup` in a raw table").into(),
            TableError::WrongKind { is_raw: false } => {
                Fault::Trap("`open_raw_table` of a table of rows").into()
            }
            error => error.into(),
        }
    }

    #[inline]
    fn record_read(&mut self, name: &str, table: &Table, describe: impl FnOnce() -> TableAccess) {
        if let Some(reads) = &mut self.tables.reads {
            reads.insert(TableRead { name: name.into(), table: table.clone(), access: describe() });
        }
    }
}

const NO_TABLES: Fault = Fault::Trap("tables need `apply` or `handle_timer`");

#[expect(clippy::too_many_arguments, reason = "the signature of the import")]
fn look_up_key(
    mut caller: Caller<'_, HostState>,
    name_pointer: u32,
    name_length: u32,
    key_pointer: u32,
    key_length: u32,
    value_pointer: u32,
    value_capacity: u32,
    cursor: u32,
) -> wasmtime::Result<(i32, u32)> {
    let (memory, call) = split_caller(&mut caller)?;
    let context = call.tables.as_mut().ok_or(NO_TABLES)?;
    let key = &memory[check_range(memory, key_pointer, key_length as usize)?];
    check_range(memory, value_pointer, value_capacity as usize)?;
    let (name, table) =
        context.find_table(&memory[check_range(memory, name_pointer, name_length as usize)?])?;
    let value = table.get(key).map_err(|error| context.convert_error(error, name, &table))?;
    let describe = || TableAccess::Lookup { key: key.into(), value: value.map(Vec::from) };
    context.record_read(name, &table, describe);
    let Some(value) = value else { return Ok((-1, cursor)) };
    let copied = &value[..value.len().min(value_capacity as usize)];
    Ok((
        value.len() as i32,
        write_bytes(memory, &mut call.undo_log, copied, (value_pointer, cursor))?,
    ))
}

fn open_raw_table(
    mut caller: Caller<'_, HostState>,
    name_pointer: u32,
    name_length: u32,
) -> wasmtime::Result<u32> {
    let (memory, call) = split_caller(&mut caller)?;
    let context = call.tables.as_mut().ok_or(NO_TABLES)?;
    let (name, table) =
        context.find_table(&memory[check_range(memory, name_pointer, name_length as usize)?])?;
    let size_bytes =
        table.get_bytes().map_err(|error| context.convert_error(error, name, &table))?.len();
    context.record_read(name, &table, || TableAccess::Raw { size_bytes: size_bytes as u64 });
    TableWindow::set_table(&mut caller, Some(table))?;
    Ok(size_bytes as u32)
}

fn read_raw_table(
    mut caller: Caller<'_, HostState>,
    offset: u32,
    pointer: u32,
    length: u32,
    cursor: u32,
) -> wasmtime::Result<u32> {
    let table = caller.data().table_window.get_table().cloned();
    let bytes = table.as_ref().map(Table::get_bytes).transpose()?.unwrap_or_default();
    let source = &bytes[check_range(bytes, offset, length as usize)?];
    let (memory, call) = split_caller(&mut caller)?;
    write_bytes(memory, &mut call.undo_log, source, (pointer, cursor))
}

pub fn link_functions(linker: &mut Linker<HostState>) -> wasmtime::Result<()> {
    linker.func_wrap(HOST_MODULE, HostFunction::Lookup.get_name(), look_up_key)?;
    linker.func_wrap(HOST_MODULE, HostFunction::OpenRawTable.get_name(), open_raw_table)?;
    linker.func_wrap(HOST_MODULE, HostFunction::ReadRawTable.get_name(), read_raw_table)?;
    Ok(())
}
