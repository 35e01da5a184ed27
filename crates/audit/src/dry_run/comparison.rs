//! Finds the values of a state that a migration loses or changes.
//!
//! Added fields are no loss. Neither is another order of an array, because a hash set or a heap
//! has a different order after each import. Only the parts whose text differs are parsed.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    hash::{DefaultHasher, Hash, Hasher},
};

use serde_json::value::{RawValue, to_raw_value};

use crate::{Payload, StateChange};

const MAX_LOSS_COUNT: usize = 5;
/// Deeper values are compared by their text.
const MAX_DEPTH: usize = 128;
const MAX_SHOWN_BYTES: usize = 200;

/// One level of a JSON value.
enum Node<'a> {
    Object(BTreeMap<String, &'a RawValue>),
    Array(Vec<&'a RawValue>),
    Scalar(&'a str),
}

fn parse_node(value: &RawValue, depth: usize) -> Node<'_> {
    let text = value.get();
    let node = match text.as_bytes()[0] {
        b'{' if depth < MAX_DEPTH => serde_json::from_str(text).map(Node::Object).ok(),
        b'[' if depth < MAX_DEPTH => serde_json::from_str(text).map(Node::Array).ok(),
        _ => None,
    };
    // An integer that becomes a float keeps its value.
    node.unwrap_or(Node::Scalar(text.strip_suffix(".0").unwrap_or(text)))
}

/// Returns whether `text` holds no value that could be lost.
pub fn is_empty_value(text: &[u8]) -> bool {
    matches!(text, b"" | b"null" | b"[]" | b"{}")
}

/// Returns the first few values of `before` that `after` lacks or has changed.
pub fn list_losses(before: &[u8], after: &[u8]) -> Vec<StateChange> {
    let mut losses = Vec::new();
    if before == after {
        return losses;
    }
    match (serde_json::from_slice(before), serde_json::from_slice(after)) {
        (Ok(before), Ok(after)) => append_losses("", 0, before, Some(after), &mut losses),
        // A binary state can gain fields at its end.
        _ if after.starts_with(before) => {}
        _ => {
            let index = before.iter().zip(after).take_while(|(left, right)| left == right).count();
            let start = index - index % MAX_SHOWN_BYTES;
            let [before, after] = [before, after].map(|bytes| {
                to_raw_value(&Payload(
                    bytes[start..bytes.len().min(start + MAX_SHOWN_BYTES)].into(),
                ))
                .ok()
            });
            losses.push(StateChange { path: format!("/bytes/{start}"), before, after });
        }
    }
    losses
}

fn abbreviate_value(value: &RawValue) -> Box<RawValue> {
    let text = value.get();
    if text.len() <= MAX_SHOWN_BYTES {
        return value.to_owned();
    }
    let prefix = &text[..text.floor_char_boundary(MAX_SHOWN_BYTES)];
    to_raw_value(&format!("{prefix}… ({} bytes)", text.len())).expect("a string is JSON")
}

fn append_losses(
    path: &str,
    depth: usize,
    before: &RawValue,
    after: Option<&RawValue>,
    losses: &mut Vec<StateChange>,
) {
    if losses.len() >= MAX_LOSS_COUNT {
        return;
    }
    match after.map(|after| (parse_node(before, depth), parse_node(after, depth))) {
        None if is_empty_value(before.get().as_bytes()) && depth == 1 => {}
        Some((Node::Scalar(before), Node::Scalar(after))) if before == after => {}
        Some((Node::Object(before), Node::Object(after))) => {
            for (name, before) in before {
                let after = after.get(&name).copied();
                if after.is_none_or(|after| after.get() != before.get()) {
                    let path = format!("{path}/{}", name.replace('~', "~0").replace('/', "~1"));
                    append_losses(&path, depth + 1, before, after, losses);
                }
            }
        }
        Some((Node::Array(before), Node::Array(after))) if after.len() <= before.len() => {
            let (lost, replacements) = list_unmatched_elements(&before, &after, depth + 1);
            let mut replacements = replacements.into_iter().map(|index| after[index]);
            for index in lost {
                append_losses(
                    &format!("{path}/{index}"),
                    depth + 1,
                    before[index],
                    replacements.next(),
                    losses,
                );
            }
        }
        _ => losses.push(StateChange {
            path: path.into(),
            before: Some(abbreviate_value(before)),
            after: after.map(abbreviate_value),
        }),
    }
}

/// Pairs the elements that are equal apart from added fields, and returns the indices of the others.
fn list_unmatched_elements(
    before: &[&RawValue],
    after: &[&RawValue],
    depth: usize,
) -> (Vec<usize>, Vec<usize>) {
    let mut names = HashSet::new();
    let mut record_name = |name: &str| names.contains(name) || names.insert(name.to_owned());
    let before: Vec<_> =
        before.iter().map(|value| hash_value(value, depth, &mut record_name)).collect();
    let after: Vec<_> = after
        .iter()
        .map(|value| hash_value(value, depth, &mut |name| names.contains(name)))
        .collect();
    let list_surplus = |hashes: &[u64], others: &[u64]| {
        let mut counts = HashMap::<_, usize>::with_capacity(others.len());
        others.iter().for_each(|&hash| *counts.entry(hash).or_default() += 1);
        let is_surplus = |&index: &usize| {
            let count = counts.get_mut(&hashes[index]).filter(|count| **count > 0);
            count.map(|count| *count -= 1).is_none()
        };
        (0..hashes.len()).filter(is_surplus).collect::<Vec<_>>()
    };
    let lost = list_surplus(&before, &after);
    let replacements = if lost.is_empty() { Vec::new() } else { list_surplus(&after, &before) };
    (lost, replacements)
}

/// Hashes `value` without the order of its arrays and the fields for which `is_included` fails.
fn hash_value(value: &RawValue, depth: usize, is_included: &mut dyn FnMut(&str) -> bool) -> u64 {
    let mut hasher = DefaultHasher::new();
    match parse_node(value, depth) {
        Node::Scalar(text) => text.hash(&mut hasher),
        Node::Array(elements) => {
            let hashes = elements.iter().map(|element| hash_value(element, depth + 1, is_included));
            hashes.fold(0, u64::wrapping_add).hash(&mut hasher);
        }
        Node::Object(fields) => {
            for (name, field) in fields {
                if is_included(&name) {
                    (name, hash_value(field, depth + 1, is_included)).hash(&mut hasher);
                }
            }
        }
    }
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_lost_and_changed_values_only() {
        for (before, after, expected) in [
            (r#"{"a":1}"#, r#"{"b":2,"a":1.0}"#, &[][..]),
            (r#"{"a":1,"unused":null}"#, r#"{"a":1}"#, &[]),
            (r#"{"ids":[1,2,3]}"#, r#"{"ids":[3,1,2]}"#, &[]),
            (r#"[{"a":1},{"a":2}]"#, r#"[{"a":2,"b":0},{"a":1,"b":0}]"#, &[]),
            ("\u{1}\0", "\u{1}\0\0\0", &[]),
            (r#"{"balance":7}"#, r#"{"funds":0}"#, &["/balance"]),
            (r#"{"ids":{"p1":null}}"#, r#"{"ids":{}}"#, &["/ids/p1"]),
            (r#"{"ids":[1,1,2]}"#, r#"{"ids":[1,2,2]}"#, &["/ids/1"]),
            (r#"{"ids":[1]}"#, r#"{"ids":[1,1]}"#, &["/ids"]),
            (r#"[{"a":1},{"a":2}]"#, r#"[{"a":1},{"a":3}]"#, &["/1/a"]),
            ("18446744073709551617", "18446744073709551616", &[""]),
            ("\u{1}\0", "\0\0", &["/bytes/0"]),
        ] {
            let losses = list_losses(before.as_bytes(), after.as_bytes());
            let paths: Vec<_> = losses.iter().map(|loss| &loss.path).collect();
            assert_eq!(paths, expected, "before={before}, after={after}");
        }
    }
}
