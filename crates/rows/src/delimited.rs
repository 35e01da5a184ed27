//! Parses CSV in two passes: one that checks the rows and finds each column's type, and a parallel
//! one that converts the rows to JSON.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Read,
    ops::Range,
};

use csv::{ReaderBuilder, StringRecord};

use crate::{
    BATCH_BYTES, ColumnType, RowError, Schema,
    columns::{ColumnSurvey, is_formatted_number, is_rounded_number},
    map_in_parallel,
    row_set::Batch,
};

/// A later one wins a tie.
const DELIMITERS: [u8; 4] = *b"|;\t,";
/// The parser accepts a quoted field that the end of the text closes. Such a field then ends with
/// this suffix, whose last character no text contains.
const END_MARKER: &str = "\n\0";
/// Each value repeats the header, so a small file can make a large table.
const MAX_TABLE_BYTES: usize = 8 << 30;

/// The offset of a row in the text, and why it is refused.
type Refusal = (usize, String);

/// Calls `visit` with each row in `range` that has a value, and its offset, while it returns true.
fn visit_rows(
    text: &str,
    range: Range<usize>,
    delimiter: u8,
    mut visit: impl FnMut(&StringRecord, usize) -> Result<bool, Refusal>,
) -> Result<(), Refusal> {
    // The first line end keeps the parser from removing a byte order mark from the first cell.
    let source = b"\n".chain(text[range.clone()].as_bytes()).chain(END_MARKER.as_bytes());
    let mut reader = ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(source);
    let mut row = StringRecord::new();
    loop {
        let offset = range.start + (reader.position().byte() as usize).saturating_sub(1);
        if !reader.read_record(&mut row).map_err(|error| (offset, error.to_string()))? {
            return Ok(());
        }
        if row.as_slice().ends_with(END_MARKER) {
            return Err((
                offset,
                "a field starts with a quotation mark that nothing closes".into(),
            ));
        }
        let has_value = !row.as_slice().trim().is_empty() && row.as_slice() != "\0";
        if has_value && !visit(&row, offset)? {
            return Ok(());
        }
    }
}

struct Header {
    delimiter: u8,
    names: Vec<String>,
    offset: usize,
}

/// Selects the delimiter that reveals `key_field`, or else the one that gives the most columns.
fn read_header(text: &str, key_field: Option<&str>) -> Result<Header, Refusal> {
    // Excel takes the delimiter from such a first line.
    let (start, delimiters) = match text.as_bytes() {
        [b's', b'e', b'p', b'=', delimiter, b'\r' | b'\n', ..] => {
            (5, std::slice::from_ref(delimiter))
        }
        _ => (0, &DELIMITERS[..]),
    };
    let headers = delimiters.iter().map(|&delimiter| {
        let mut header = Err((0, "the file has no header".into()));
        visit_rows(text, start..text.len(), delimiter, |row, offset| {
            let names = row.iter().map(|name| name.trim().to_owned()).collect();
            header = Ok(Header { delimiter, names, offset });
            Ok(false)
        })?;
        header
    });
    let rank_header = |header: &Result<Header, Refusal>| {
        let names = &header.as_ref().ok()?.names;
        Some((names.iter().any(|name| Some(&**name) == key_field), names.len()))
    };
    headers.max_by_key(rank_header).expect("there is a delimiter")
}

impl Header {
    fn find_key_index(&self, key_field: Option<&str>) -> Result<usize, Refusal> {
        let mut seen = BTreeSet::new();
        if let Some(name) = self.names.iter().find(|name| !name.is_empty() && !seen.insert(*name)) {
            return Err((self.offset, format!("the header has the column {name:?} twice")));
        }
        let is_key = |name: &String| key_field.map_or(!name.is_empty(), |field| field == name);
        self.names.iter().position(is_key).ok_or_else(|| {
            let (key_field, names) = (key_field.unwrap_or_default(), format!("{:?}", self.names));
            let reason = format!(
                "the first row must be a header with the column {key_field:?}, and it is {names:.500}"
            );
            (self.offset, reason)
        })
    }

    /// Checks every row, and shows its cells to `surveys`. Returns the ranges of the batches.
    fn survey_rows(
        &self,
        text: &str,
        surveys: &mut [ColumnSurvey],
    ) -> Result<Vec<Range<usize>>, Refusal> {
        let (mut starts, mut table_bytes) = (Vec::new(), text.len());
        let name_bytes: usize = self.names.iter().map(|name| name.len() + 4).sum();
        let mut is_header = true;
        visit_rows(text, self.offset..text.len(), self.delimiter, |row, offset| {
            if std::mem::take(&mut is_header) {
                return Ok(true);
            }
            if row.len() != self.names.len() {
                let (actual, expected) = (row.len(), self.names.len());
                let reason = format!("the row has {actual} fields, and the header has {expected}");
                return Err((offset, reason));
            }
            if starts.last().is_none_or(|start| offset - start >= BATCH_BYTES) {
                starts.push(offset);
            }
            table_bytes += name_bytes;
            if table_bytes > MAX_TABLE_BYTES {
                return Err((offset, format!("the rows as JSON exceed {MAX_TABLE_BYTES} bytes")));
            }
            for (index, cell) in row.iter().map(str::trim).enumerate() {
                let name = &self.names[index];
                // pandas writes its index as a first column without a name.
                if name.is_empty() && index > 0 && !cell.is_empty() {
                    return Err((offset, format!("column {} has a value and no name", index + 1)));
                }
                (surveys[index].add_cell(cell, self.delimiter, offset))
                    .map_err(|reason| (offset, format!("column {name:?}: {reason}")))?;
            }
            Ok(true)
        })?;
        starts.push(text.len());
        Ok(starts.windows(2).map(|pair| pair[0]..pair[1]).collect())
    }
}

/// A column that becomes a field.
struct Column {
    index: usize,
    /// The JSON that precedes the value.
    prefix: String,
    column_type: ColumnType,
}

fn convert_rows(
    text: &str,
    key_field: Option<&str>,
    fixed_types: &BTreeMap<String, ColumnType>,
) -> Result<(Schema, Vec<Batch>), Refusal> {
    let header = read_header(text, key_field)?;
    let key_index = header.find_key_index(key_field)?;
    let mut surveys: Vec<_> =
        header.names.iter().map(|name| ColumnSurvey::new(fixed_types.get(name).copied())).collect();
    surveys[key_index] = ColumnSurvey::new(Some(ColumnType::Text));
    let ranges = header.survey_rows(text, &mut surveys)?;

    let mut schema = Schema { key_field: header.names[key_index].clone(), ..Schema::default() };
    let mut columns = Vec::new();
    for (index, (name, survey)) in header.names.iter().zip(&surveys).enumerate() {
        let column_type = (survey.get_type())
            .map_err(|(offset, reason)| (offset, format!("column {name:?}: {reason}")))?;
        if name.is_empty() && (index > 0 || column_type.is_none()) {
            continue;
        }
        schema.column_types.extend(column_type.map(|column_type| (name.clone(), column_type)));
        let opening = if columns.is_empty() { '{' } else { ',' };
        let prefix = format!("{opening}{}:", serde_json::Value::from(name.as_str()));
        columns.push(Column {
            index,
            prefix,
            column_type: column_type.unwrap_or(ColumnType::Text),
        });
    }
    let batches = map_in_parallel(&ranges, |range| {
        let (mut batch, mut json) = (Batch::default(), Vec::new());
        visit_rows(text, range.clone(), header.delimiter, |row, offset| {
            let key = row[key_index].trim();
            if is_rounded_number(key) || is_formatted_number(key) {
                let reason = format!(
                    "the key {key:?} is a number that a spreadsheet has rounded or formatted; format the column as text"
                );
                return Err((offset, reason));
            }
            json.clear();
            for Column { index, prefix, column_type } in &columns {
                json.extend_from_slice(prefix.as_bytes());
                column_type.write_cell(row[*index].trim(), &mut json);
            }
            json.push(b'}');
            batch
                .add_change(key.as_bytes(), Some(&json), offset)
                .map_err(|reason| (offset, reason))?;
            Ok(true)
        })?;
        Ok(batch)
    });
    Ok((schema, batches.into_iter().collect::<Result<_, Refusal>>()?))
}

pub fn parse_rows(
    text: &str,
    key_field: Option<&str>,
    fixed_types: &BTreeMap<String, ColumnType>,
) -> Result<(Schema, Vec<Batch>), RowError> {
    convert_rows(text, key_field, fixed_types)
        .map_err(|(offset, reason)| RowError::at_offset(text, offset, reason))
}
