//! Parses JSON Lines. A value is its line, unchanged.

use std::{borrow::Cow, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{MapAccess, Visitor},
};
use serde_json::value::RawValue;

use crate::{BATCH_BYTES, RowError, Schema, map_in_parallel, row_set::Batch};

const LINE_ENDS: [char; 2] = ['\r', '\n'];

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// The fields of an object, in their order.
struct Fields<'a>(Vec<(Text<'a>, &'a RawValue)>);

impl<'a> Visitor<'a> for Fields<'a> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(field) = map.next_entry()? {
            self.0.push(field);
        }
        Ok(self)
    }
}

fn parse_fields(line: &str) -> Result<Fields<'_>, String> {
    let mut deserializer = serde_json::Deserializer::from_str(line);
    let fields = deserializer.deserialize_map(Fields(Vec::new()));
    fields.and_then(|fields| deserializer.end().map(|()| fields)).map_err(|error| {
        let message = error.to_string().replace("at line 1 column", "at column");
        format!("expected one JSON object on each line: {message}")
    })
}

fn parse_key<'a>(line: &'a str, key_field: &str) -> Result<Cow<'a, str>, String> {
    let Fields(fields) = parse_fields(line)?;
    let mut values = fields.iter().filter(|(name, _)| name.0 == key_field);
    match (values.next().map(|(_, value)| value.get()), values.next()) {
        (None, _) => Err(format!("the row has no field {key_field:?}")),
        (_, Some(_)) => Err(format!("the row has the field {key_field:?} twice")),
        (Some(value), None) if value.parse::<i128>().is_ok() => Ok(value.into()),
        (Some(value), None) => serde_json::from_str(value).map(|Text(key)| key).map_err(|_| {
            format!("the field {key_field:?} must be a string or an integer, not {value:.64}")
        }),
    }
}

/// Returns each line of `part` that is not blank, and its offset in `text`, which contains `part`.
fn list_lines<'a>(text: &'a str, part: &'a str) -> impl Iterator<Item = (usize, &'a str)> {
    let lines = part.split(LINE_ENDS).map(str::trim).filter(|line| !line.is_empty());
    lines.map(|line| (line.as_ptr().addr() - text.as_ptr().addr(), line))
}

pub fn parse_rows(text: &str, key_field: Option<&str>) -> Result<(Schema, Vec<Batch>), RowError> {
    let key_field = match key_field {
        Some(key_field) => key_field.to_owned(),
        None => {
            let (offset, line) = list_lines(text, text).next().expect("the text is not blank");
            let create_error = |reason| RowError::at_offset(text, offset, reason);
            let Fields(fields) = parse_fields(line).map_err(create_error)?;
            let first =
                fields.first().ok_or_else(|| create_error("the row has no field".into()))?;
            first.0.0.to_string()
        }
    };
    let (mut parts, mut remainder) = (Vec::new(), text);
    while !remainder.is_empty() {
        let start = remainder.floor_char_boundary(BATCH_BYTES);
        let end = remainder[start..].find(LINE_ENDS).map_or(remainder.len(), |index| start + index);
        parts.push(&remainder[..end]);
        remainder = &remainder[end..];
    }
    let batches = map_in_parallel(&parts, |part| {
        let mut batch = Batch::default();
        for (offset, line) in list_lines(text, part) {
            parse_key(line, &key_field)
                .and_then(|key| batch.add_change(key.as_bytes(), Some(line.as_bytes()), offset))
                .map_err(|reason| (offset, reason))?;
        }
        Ok(batch)
    });
    let batches = batches.into_iter().collect::<Result<_, _>>();
    let batches = batches.map_err(|(offset, reason)| RowError::at_offset(text, offset, reason))?;
    Ok((Schema { key_field, ..Schema::default() }, batches))
}
