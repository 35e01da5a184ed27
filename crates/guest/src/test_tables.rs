//! The tables of a native test.

use std::{collections::BTreeMap, io, path::Path};

use tailfold_rows::{RowError, RowSet, has_row_extension};

#[derive(Debug)]
enum TestTable {
    Rows(RowSet),
    Raw(Vec<u8>),
}

/// Reads files as a cluster does. Each method replaces the table with its `name`.
#[derive(Debug, Default)]
pub struct TestTables(BTreeMap<String, TestTable>);

impl TestTables {
    /// Like `tailfold run --table`: a `.csv`, `.tsv`, `.jsonl`, `.ndjson` or `.json` file has rows, and so
    /// has any file with a `key_field`. Any other is raw. The default `key_field` is the first field.
    pub fn load_file(
        &mut self,
        name: &str,
        path: impl AsRef<Path>,
        key_field: Option<&str>,
    ) -> io::Result<()> {
        let path = path.as_ref();
        let result = std::fs::read(path).and_then(|file| {
            if key_field.is_some() || has_row_extension(path) {
                return self.set_rows(name, file, key_field).map_err(io::Error::other);
            }
            self.set_raw(name, file);
            Ok(())
        });
        result.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    }

    /// `text` is CSV with a header, or JSON Lines.
    pub fn set_rows(
        &mut self,
        name: &str,
        text: impl AsRef<[u8]>,
        key_field: Option<&str>,
    ) -> Result<(), RowError> {
        self.0.insert(name.into(), TestTable::Rows(RowSet::parse(text.as_ref(), key_field)?));
        Ok(())
    }

    pub fn set_raw(&mut self, name: &str, bytes: impl Into<Vec<u8>>) {
        self.0.insert(name.into(), TestTable::Raw(bytes.into()));
    }

    pub(crate) fn get_rows(&self, name: &str) -> &RowSet {
        match self.0.get(name) {
            Some(TestTable::Rows(rows)) => rows,
            _ => panic!("`test_host.tables` has no table of rows with name={name:?}"),
        }
    }

    pub(crate) fn get_bytes(&self, name: &str) -> &[u8] {
        match self.0.get(name) {
            Some(TestTable::Raw(bytes)) => bytes,
            _ => panic!("`test_host.tables` has no raw table with name={name:?}"),
        }
    }
}
