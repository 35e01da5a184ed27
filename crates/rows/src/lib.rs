//! Reads the rows of a table from CSV or JSON Lines. A value is its row as a JSON object.
//!
//! A cluster and a guest's native tests both use this crate, so they see the same values.
//! `tailfold new` copies it into each project, so it depends on no other crate of this workspace.

mod columns;
mod delimited;
mod json_lines;
mod row_set;

use std::{collections::BTreeMap, fmt, path::Path};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub use crate::{
    columns::ColumnType,
    row_set::{Change, RowSet, hash_key},
};

pub const MAX_FILE_BYTES: usize = 2 << 30;
pub const MAX_KEY_BYTES: usize = 1024;
pub const MAX_VALUE_BYTES: usize = 1 << 20;
/// One thread converts about this much text at a time.
const BATCH_BYTES: usize = 1 << 20;

/// How a file's rows became keys and values. An update of the table follows the same rules.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    pub key_field: String,
    /// Of each CSV column that had a value.
    pub column_types: BTreeMap<String, ColumnType>,
}

/// Why a file or a list of changes is refused.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowError {
    /// Starts at 1.
    pub line: Option<usize>,
    pub reason: String,
}

impl RowError {
    /// Describes the row that starts at the first character from `offset` on that ends no line.
    fn at_offset(text: &str, offset: usize, reason: impl Into<String>) -> Self {
        Self { line: Some(compute_line(text, offset)), reason: reason.into() }
    }

    fn new(reason: impl Into<String>) -> Self {
        Self { line: None, reason: reason.into() }
    }
}

impl fmt::Display for RowError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.line {
            Some(line) => write!(formatter, "line {line}: {}", self.reason),
            None => formatter.write_str(&self.reason),
        }
    }
}

impl std::error::Error for RowError {}

/// A line ends with LF, CRLF or CR.
fn compute_line(text: &str, offset: usize) -> usize {
    let remainder = text.get(offset..).unwrap_or_default().trim_start_matches(['\r', '\n']);
    let before = &text[..text.len() - remainder.len()];
    1 + before.matches(['\r', '\n']).count() - before.matches("\r\n").count()
}

/// Converts `items` in order. Starts no thread for a single item.
pub fn map_in_parallel<T: Sync, U: Send>(
    items: &[T],
    convert: impl Fn(&T) -> U + Sync + Send,
) -> Vec<U> {
    match items.len() {
        0 | 1 => items.iter().map(convert).collect(),
        _ => items.par_iter().map(convert).collect(),
    }
}

/// Returns whether the extension of `path` is one of a file of rows. Any other file is a raw table.
pub fn has_row_extension(path: &Path) -> bool {
    let extension = path.extension().unwrap_or_default();
    ["csv", "tsv", "jsonl", "ndjson", "json"]
        .iter()
        .any(|name| extension.eq_ignore_ascii_case(name))
}

impl RowSet {
    /// Parses CSV with a header, or JSON Lines if the text starts with `{`. The default `key_field` is
    /// the first field.
    pub fn parse(file: &[u8], key_field: Option<&str>) -> Result<Self, RowError> {
        parse_file(file, key_field, &BTreeMap::new())
    }

    /// Like [`Self::parse`], for rows that replace some of a table with `schema`.
    pub fn parse_update(file: &[u8], schema: &Schema) -> Result<Self, RowError> {
        parse_file(file, Some(&schema.key_field), &schema.column_types)
    }
}

fn parse_file(
    file: &[u8],
    key_field: Option<&str>,
    column_types: &BTreeMap<String, ColumnType>,
) -> Result<RowSet, RowError> {
    if file.len() > MAX_FILE_BYTES {
        return Err(RowError::new(format!(
            "the file is too large: size_bytes={}, limit_bytes={MAX_FILE_BYTES}",
            file.len()
        )));
    }
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(file);
    let malformed_offset = is_malformed.then(|| text.find(char::REPLACEMENT_CHARACTER)).flatten();
    if let Some(offset) = malformed_offset.or_else(|| text.find('\0')) {
        let reason = "the text is neither UTF-8 nor UTF-16 with a byte order mark; save it as \
                      UTF-8 (in Excel: CSV UTF-8)";
        return Err(RowError::at_offset(&text, offset, reason));
    }
    let content = text.trim_start();
    let start = text.len() - content.len();
    let is_array = |rest: &str| rest.trim_start().starts_with(['{', ']']);
    let (schema, batches) = if content.is_empty() {
        return Err(RowError::new("the file is empty; a table without rows needs a CSV header"));
    } else if content.strip_prefix('[').is_some_and(is_array) {
        let reason =
            "expected one JSON object on each line, not an array; `jq -c '.[]'` converts it";
        return Err(RowError::at_offset(&text, start, reason));
    } else if content.starts_with('{') {
        json_lines::parse_rows(&text, key_field)?
    } else {
        delimited::parse_rows(&text, key_field, column_types)?
    };
    RowSet::from_batches(schema, batches).map_err(|duplicate| {
        let first_line = compute_line(&text, duplicate.first_offset);
        let reason = format!("the key {:?} is also on line {first_line}", duplicate.key);
        RowError::at_offset(&text, duplicate.second_offset, reason)
    })
}
