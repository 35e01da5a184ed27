//! Lists and reads an application's shared tables. `changes` publishes and updates them.

mod changes;
mod reader;
mod versions;

use std::sync::Arc;

use serde::Serialize;
use serde_json::value::RawValue;
use tailfold_protocol::{
    Digest, Error, Timestamp,
    table::{TableSummary, TableVersion},
};
use tailfold_table::OpenSet;

pub use self::{
    changes::{TableEdit, build_table},
    reader::TableReader,
};
use crate::Client;

/// One version of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TableReport {
    pub name: String,
    /// Counts the table's changes from 1.
    pub version: u64,
    pub digest: Digest,
    pub created_at: String,
    /// `rows` or `raw`.
    pub format: &'static str,
    pub size_bytes: u64,
    /// Without the effect of the `change_count` changes that are not yet merged into the rows.
    pub row_count: u64,
    pub change_count: u64,
}

impl TableReport {
    fn new(
        name: &str,
        &TableVersion { number, digest, created_at, summary }: &TableVersion,
    ) -> Self {
        let TableSummary { is_raw, size_bytes, row_count, change_count } = summary;
        let (name, created_at) = (name.to_owned(), created_at.to_string());
        let format = if is_raw { "raw" } else { "rows" };
        Self {
            name,
            version: number,
            digest,
            created_at,
            format,
            size_bytes,
            row_count,
            change_count,
        }
    }
}

/// The result of a lookup.
#[derive(Clone, Debug, Serialize)]
pub struct TableRow {
    pub table: String,
    pub version: u64,
    pub digest: Digest,
    pub key: String,
    /// `None` if the version lacks the key.
    pub value: Option<Box<RawValue>>,
}

impl TableRow {
    /// A value that is not JSON becomes a string.
    pub fn new(
        name: &str,
        (version, digest): (u64, Digest),
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Self {
        let convert_value = |value: &[u8]| {
            serde_json::from_slice(value).unwrap_or_else(|_| {
                serde_json::value::to_raw_value(&String::from_utf8_lossy(value))
                    .expect("a string is JSON")
            })
        };
        Self {
            table: name.to_owned(),
            version,
            digest,
            key: String::from_utf8_lossy(key).into(),
            value: value.map(convert_value),
        }
    }
}

fn build_unknown_table_error(name: &str) -> Error {
    Error::NotFound(format!("table {name:?}"))
}

impl Client {
    /// Every shard has the same tables. These reads use that of the empty key.
    async fn create_table_reader(&self, app_name: &str) -> Result<TableReader, Error> {
        Ok(TableReader::new(self, (self.find_application(app_name).await?, ""), Arc::default()))
    }

    /// Returns the current version of each table, ordered by name.
    pub async fn list_tables(&self, app_name: &str) -> Result<Vec<TableReport>, Error> {
        let installed = self.create_table_reader(app_name).await?.fetch_installed().await?;
        Ok(installed
            .set
            .tables
            .iter()
            .map(|(name, version)| TableReport::new(name, version))
            .collect())
    }

    /// Looks up `key` in the current version of a table, or in the one that inputs read at `time`.
    pub async fn read_table_row(
        &self,
        app_name: &str,
        (name, key): (&str, &str),
        time: Option<Timestamp>,
    ) -> Result<TableRow, Error> {
        let reader = self.create_table_reader(app_name).await?;
        let set: Arc<OpenSet> = match time {
            None => reader.view.sets.open_set(&reader.fetch_installed().await?.set),
            Some(time) => match reader.find_set_id(time).await? {
                0 => reader.view.sets.open_set(&Default::default()),
                id => reader.load_set(id).await?,
            },
        };
        let table = set.find_table(name).ok_or_else(|| match time {
            Some(time) => Error::NotFound(format!("a version of table {name:?} at {time}")),
            None => build_unknown_table_error(name),
        })?;
        let value = reader.read_set(&set, || table.get(key.as_bytes())).await?;
        let version = &set.set.tables[name];
        Ok(TableRow::new(name, (version.number, version.digest), key.as_bytes(), value))
    }
}
