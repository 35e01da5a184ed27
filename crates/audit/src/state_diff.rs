//! The differences between two JSON values.

use std::collections::BTreeMap;

use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};

use crate::StateChange;

/// Bounds the recursion over a guest's JSON.
const MAX_DEPTH: usize = 128;
/// The allocator's overhead for a short text.
const ALLOCATION_BYTES: usize = 24;

/// Unlike `serde_json::Value`, it does not round a decimal or a 128-bit integer to a double.
#[derive(PartialEq, Serialize)]
#[serde(untagged)]
pub enum Value {
    Object(BTreeMap<String, Value>),
    Array(Vec<Value>),
    Scalar(Scalar),
}

/// A number, string, boolean or null, compared by its text.
#[derive(Serialize)]
pub struct Scalar(Box<RawValue>);

impl PartialEq for Scalar {
    fn eq(&self, other: &Self) -> bool {
        self.0.get() == other.0.get()
    }
}

impl Value {
    /// Returns a text that is equal for two values that differ only in the order of elements and fields.
    pub fn format_sorted(&self) -> String {
        match self {
            Self::Scalar(Scalar(text)) => text.get().to_owned(),
            Self::Object(fields) => {
                let fields = fields
                    .iter()
                    .map(|(name, field)| format!("{name:?}:{}", field.format_sorted()));
                format!("{{{}}}", Vec::from_iter(fields).join(","))
            }
            Self::Array(elements) => {
                let mut elements = Vec::from_iter(elements.iter().map(Self::format_sorted));
                elements.sort_unstable();
                format!("[{}]", elements.join(","))
            }
        }
    }
}

pub fn parse_state(json: &[u8]) -> serde_json::Result<Value> {
    parse_value(serde_json::from_slice(json)?, 0)
}

fn parse_value(json: &RawValue, depth: usize) -> serde_json::Result<Value> {
    if depth > MAX_DEPTH {
        return Err(serde::de::Error::custom(format!("the nesting depth exceeds {MAX_DEPTH}")));
    }
    let text = json.get();
    if text.starts_with('{') {
        let fields = serde_json::from_str::<BTreeMap<String, &RawValue>>(text)?.into_iter();
        let fields = fields.map(|(name, field)| Ok((name, parse_value(field, depth + 1)?)));
        fields.collect::<Result<_, _>>().map(Value::Object)
    } else if text.starts_with('[') {
        let elements = serde_json::from_str::<Vec<&RawValue>>(text)?.into_iter();
        let elements = elements.map(|element| parse_value(element, depth + 1));
        elements.collect::<Result<_, _>>().map(Value::Array)
    } else {
        Ok(Value::Scalar(Scalar(json.to_owned())))
    }
}

fn encode_value(value: &Value) -> Box<RawValue> {
    to_raw_value(value).expect("objects have string keys only")
}

pub fn list_changes(before: &Value, after: &Value) -> Vec<StateChange> {
    let mut changes = Vec::new();
    append_changes("", Some(before), Some(after), &mut changes);
    changes
}

/// Returns the memory of `change` in bytes.
pub fn measure_change(change: &StateChange) -> usize {
    let values = change.before.iter().chain(&change.after).map(|value| value.get().len());
    let allocations = values.chain([change.path.len()]);
    size_of::<StateChange>() + allocations.map(|length| length + ALLOCATION_BYTES).sum::<usize>()
}

fn append_changes(
    path: &str,
    before: Option<&Value>,
    after: Option<&Value>,
    changes: &mut Vec<StateChange>,
) {
    match (before, after) {
        _ if before == after => {}
        (Some(Value::Object(before)), Some(Value::Object(after))) => {
            for name in before.keys().chain(after.keys().filter(|name| !before.contains_key(*name)))
            {
                if before.get(name) != after.get(name) {
                    let path = format!("{path}/{}", name.replace('~', "~0").replace('/', "~1"));
                    append_changes(&path, before.get(name), after.get(name), changes);
                }
            }
        }
        // Ignoring the common suffix makes an insertion or a removal one change.
        (Some(Value::Array(before)), Some(Value::Array(after))) => {
            let pairs = before.iter().rev().zip(after.iter().rev());
            let suffix_length = pairs.take_while(|(before, after)| before == after).count();
            let [before, after] =
                [before, after].map(|array| &array[..array.len() - suffix_length]);
            for index in 0..before.len().max(after.len()) {
                if before.get(index) != after.get(index) {
                    append_changes(
                        &format!("{path}/{index}"),
                        before.get(index),
                        after.get(index),
                        changes,
                    );
                }
            }
        }
        _ => changes.push(StateChange {
            path: path.into(),
            before: before.map(encode_value),
            after: after.map(encode_value),
        }),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn reports_changed_added_and_removed_values() {
        let before = json!({"a": {"x/y": 1, "same": 2}, "list": [1, 2, 3], "old": null});
        let after = json!({"a": {"x/y": 5, "same": 2}, "list": [1, 3], "new": true});
        let expected = json!([
            {"path": "/a/x~1y", "before": 1, "after": 5},
            {"path": "/list/1", "before": 2},
            {"path": "/old", "before": null},
            {"path": "/new", "after": true},
        ]);
        let [before, after] =
            [before, after].map(|state| parse_state(format!("{state:#}").as_bytes()).unwrap());
        assert_eq!(json!(list_changes(&before, &after)), expected);
    }

    #[test]
    fn refuses_deep_nesting() {
        let json = "[".repeat(100_000) + &"]".repeat(100_000);
        assert!(parse_state(json.as_bytes()).is_err());
    }
}
