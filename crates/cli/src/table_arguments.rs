//! Tables from local files on the command line.

use std::{collections::BTreeMap, fs::File, io::Read, path::Path};

use anyhow::{Context, ensure};
use tailfold_table::{
    MAX_FILE_BYTES, RowSet, Table, TableStore, build_raw, build_rows, has_row_extension,
};

use crate::output::escape_controls;

#[derive(clap::Args)]
pub struct TableArguments {
    /// Give the guest this table: the rows of a .csv, .tsv, .jsonl, .ndjson or .json file, or the bytes of
    /// any other; can be repeated
    #[arg(long = "table", value_name = "NAME=FILE", value_parser = parse_assignment)]
    tables: Vec<(String, String)>,
    /// Read that table's file as rows, with their keys in this field [default: the first field]
    #[arg(long = "table-key-field", value_name = "NAME=FIELD", value_parser = parse_assignment)]
    table_key_fields: Vec<(String, String)>,
}

fn parse_assignment(text: &str) -> Result<(String, String), &'static str> {
    let parts = text.split_once('=').filter(|(name, value)| !name.is_empty() && !value.is_empty());
    parts
        .map(|(name, value)| (name.into(), value.into()))
        .ok_or("expected a table's name, `=` and a value")
}

fn collect_by_name<'a>(
    option: &str,
    pairs: &'a [(String, String)],
) -> anyhow::Result<BTreeMap<&'a str, &'a str>> {
    let mut values = BTreeMap::new();
    for (name, value) in pairs {
        ensure!(
            values.insert(&**name, &**value).is_none(),
            "{option} names the table {name:?} twice"
        );
    }
    Ok(values)
}

/// Reads one byte more than the limit from a pipe, so that the table's builder refuses it.
fn read_table_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    let (file, mut bytes) = (File::open(path)?, Vec::new());
    let size_bytes = file.metadata()?.len();
    ensure!(
        size_bytes <= MAX_FILE_BYTES as u64,
        "the file is too large: size_bytes={size_bytes}, limit_bytes={MAX_FILE_BYTES}"
    );
    bytes.reserve(size_bytes as usize);
    file.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    Ok(bytes)
}

fn load_table(name: &str, path: &Path, key_field: Option<&str>) -> anyhow::Result<Table> {
    let file = read_table_file(path)?;
    let (version, content) = if key_field.is_some() || has_row_extension(path) {
        let rows = RowSet::parse(&file, key_field)?;
        drop(file);
        let key_field = &rows.get_schema().key_field;
        (build_rows(&rows)?, format!("{} rows with the key field {key_field:?}", rows.get_count()))
    } else {
        (build_raw(&file)?, format!("{} raw bytes", file.len()))
    };
    eprintln!("{}", escape_controls(&format!("The table {name} has {content}.")));
    Ok(TableStore::default().add_version(&version)?)
}

impl TableArguments {
    /// Says on stderr how it has read each file.
    pub fn load_tables(&self) -> anyhow::Result<BTreeMap<String, Table>> {
        let paths = collect_by_name("--table", &self.tables)?;
        let key_fields = collect_by_name("--table-key-field", &self.table_key_fields)?;
        for name in key_fields.keys() {
            ensure!(
                paths.contains_key(name),
                "--table-key-field names {name:?}, and no --table does"
            );
        }
        let tables = paths.into_iter().map(|(name, path)| {
            let table = load_table(name, Path::new(path), key_fields.get(name).copied());
            Ok((
                name.into(),
                table.with_context(|| format!("cannot load the table {name} from {path}"))?,
            ))
        });
        tables.collect()
    }
}
