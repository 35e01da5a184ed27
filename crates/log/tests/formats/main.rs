//! Checks that the encodings of released format versions never change.
//!
//! Release 0.N.0 wrote `samples_vN.txt`. Each line is a type, an
//! encoding in hexadecimal and the value in JSON, or `null` if JSON cannot hold it. Together they
//! cover every variant and field. Edit them only to follow a renamed field or variant in the JSON.

mod fuzz;
mod generator;
mod samples;
mod v1;
mod v2;
mod v3_and_v4;

use serde::Serialize;
use serde_json::Value;
use tailfold_protocol::{codec, version::FormatVersion};

type Sample = (&'static str, Vec<u8>, Value);

fn parse_samples(text: &'static str) -> impl Iterator<Item = Sample> {
    text.lines().map(|line| {
        let [name, hex, json] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else {
            panic!("{line}")
        };
        let parse_byte = |index| u8::from_str_radix(&hex[index..index + 2], 16).unwrap();
        (name, (0..hex.len()).step_by(2).map(parse_byte).collect(), json.parse().unwrap())
    })
}

fn encode_in(version: FormatVersion, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::encode_into_in(version, value, &mut bytes).unwrap();
    bytes
}

/// Removes the fields that later versions added.
fn retain_fields(actual: &mut Value, expected: &Value) {
    match actual {
        Value::Object(fields) => fields.retain(|name, field| {
            expected.get(name).inspect(|expected| retain_fields(field, expected)).is_some()
        }),
        Value::Array(items) => {
            items
                .iter_mut()
                .enumerate()
                .for_each(|(index, item)| retain_fields(item, &expected[index]));
        }
        _ => {}
    }
}
