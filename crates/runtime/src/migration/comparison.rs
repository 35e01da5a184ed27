//! Finds the values of an exported state that another one lacks or has changed.
//!
//! Added fields are no loss. The order of an array is left to `order`, because a hash set has a
//! different one after each import. Only the parts whose text differs are parsed.

use std::{
    borrow::Cow,
    collections::{BTreeMap, HashMap, HashSet},
    hash::{DefaultHasher, Hash, Hasher},
};

use serde::Deserialize;
use serde_json::value::{RawValue, to_raw_value};

const MAX_LOSS_COUNT: usize = 5;
/// Deeper values are compared by their text, which bounds how often each byte is parsed.
const MAX_DEPTH: usize = 64;
const MAX_EXCERPT_BYTES: usize = 200;
/// The relative difference between two sums of the same `f64` values that counts as rounding. The
/// precision of `f32` would hide a cent in a balance of 10,000.
pub(super) const MAX_F64_ERROR: f64 = 1e-12;

/// A bounded part of a state.
#[derive(Clone, Debug)]
pub enum Excerpt {
    Json(Box<RawValue>),
    Bytes(Vec<u8>),
}

impl Excerpt {
    pub(super) fn from_json(value: &RawValue) -> Self {
        let text = value.get();
        if text.len() <= MAX_EXCERPT_BYTES {
            return Self::Json(value.to_owned());
        }
        let prefix = &text[..text.floor_char_boundary(MAX_EXCERPT_BYTES)];
        let abbreviation = format!("{prefix}… ({} bytes)", text.len());
        Self::Json(to_raw_value(&abbreviation).expect("a string is JSON"))
    }
}

/// A value that a migration loses or changes.
#[derive(Clone, Debug)]
pub struct LostValue {
    /// A JSON Pointer, or `/bytes/OFFSET` in a state that is not JSON. It can contain map keys.
    pub path: String,
    /// The longest prefix of `path` that the initial state has, and that therefore reveals no input.
    pub field_path: String,
    pub before: Excerpt,
    pub after: Option<Excerpt>,
}

impl LostValue {
    /// Returns whether the value is a float that has changed by at most the fraction `max_error`.
    pub(super) fn is_rounding_error(&self, max_error: f64) -> bool {
        let (Excerpt::Json(before), Some(Excerpt::Json(after))) = (&self.before, &self.after)
        else {
            return false;
        };
        let texts = [before.get(), after.get()];
        let [Ok(before), Ok(after)] = texts.map(str::parse::<f64>) else { return false };
        texts.iter().any(|text| text.contains(['.', 'e']))
            && (before - after).abs() <= max_error * before.abs().max(1.0)
    }
}

/// A field name, which is copied only if it has an escape sequence.
#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(super) struct Name<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// One level of a JSON value.
pub(super) enum Node<'a> {
    Object(BTreeMap<Name<'a>, &'a RawValue>),
    Array(Vec<&'a RawValue>),
    Scalar(&'a str),
}

pub(super) fn parse_node(value: &RawValue, depth: usize) -> Node<'_> {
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

/// Returns the first few values of `before` that `after` lacks or has changed. A field may be absent
/// if it has its value in `initial`, the state of the module of `before` without any input.
pub fn list_losses(before: &[u8], after: &[u8], initial: Option<&[u8]>) -> Vec<LostValue> {
    list_losses_except(before, after, initial, &|_| false)
}

/// Like [`list_losses`], without the JSON values for which `is_ignored` holds.
pub(super) fn list_losses_except(
    before: &[u8],
    after: &[u8],
    initial: Option<&[u8]>,
    is_ignored: &dyn Fn(&LostValue) -> bool,
) -> Vec<LostValue> {
    if before == after {
        return Vec::new();
    }
    match (serde_json::from_slice(before), serde_json::from_slice(after)) {
        (Ok(before), Ok(after)) => {
            let initial = initial.and_then(|initial| serde_json::from_slice(initial).ok());
            let mut comparison = Comparison { is_ignored: Some(is_ignored), ..Default::default() };
            comparison.compare_values(before, Some(after), initial);
            comparison.losses
        }
        // A binary state can gain fields at its end.
        _ if after.starts_with(before) => Vec::new(),
        _ => {
            let index = before.iter().zip(after).take_while(|(left, right)| left == right).count();
            let start = index - index % MAX_EXCERPT_BYTES;
            let [before, after] = [before, after].map(|bytes| {
                Excerpt::Bytes(bytes[start..bytes.len().min(start + MAX_EXCERPT_BYTES)].into())
            });
            let path = format!("/bytes/{start}");
            vec![LostValue { path, field_path: String::new(), before, after: Some(after) }]
        }
    }
}

/// Returns the first few values of `before` that `after` has reset: to their value in `initial`, or in
/// an entry of a map to zero or an empty value. That is how an import fills a field that it did not read.
pub(super) fn list_resets_except(
    before: &[u8],
    after: &[u8],
    initial: Option<&[u8]>,
    is_ignored: &dyn Fn(&LostValue) -> bool,
) -> Vec<LostValue> {
    let mut comparison = Comparison { is_ignored: Some(is_ignored), ..Default::default() };
    if let (Ok(before), Ok(after)) = (serde_json::from_slice(before), serde_json::from_slice(after))
    {
        let initial = initial.and_then(|initial| serde_json::from_slice(initial).ok());
        comparison.find_resets(before, after, initial);
    }
    comparison.losses
}

/// Like [`list_losses_except`] for JSON, without what can be a change of the layout: a removed field, and
/// a value of another type.
pub(super) fn list_overwrites(
    before: &[u8],
    after: &[u8],
    initial: Option<&[u8]>,
    is_ignored: &dyn Fn(&LostValue) -> bool,
) -> Vec<LostValue> {
    let mut comparison = Comparison {
        is_ignored: Some(&|loss| loss.is_rounding_error(MAX_F64_ERROR) || is_ignored(loss)),
        ignores_layout: true,
        ..Default::default()
    };
    if let (Ok(before), Ok(after)) = (serde_json::from_slice(before), serde_json::from_slice(after))
    {
        let initial = initial.and_then(|initial| serde_json::from_slice(initial).ok());
        comparison.compare_values(before, Some(after), initial);
    }
    comparison.losses
}

pub(super) fn is_reset(after: &str, initial: Option<&str>) -> bool {
    match (initial, after) {
        (Some(initial), text) => initial == text,
        (None, "0" | "0.0" | "false" | "\"\"") => true,
        (None, text) => is_empty_value(text.as_bytes()),
    }
}

/// Returns whether both values have a JSON type, and not the same one. `null` belongs to every type.
pub(super) fn have_different_types(values: [&RawValue; 2]) -> bool {
    let [before, after] = values.map(|value| match value.get().as_bytes()[0] {
        b'n' => None,
        b't' | b'f' => Some(b't'),
        first @ (b'"' | b'[' | b'{') => Some(first),
        _ => Some(b'0'),
    });
    before.zip(after).is_some_and(|(before, after)| before != after)
}

#[derive(Default)]
struct Comparison<'a> {
    is_ignored: Option<&'a dyn Fn(&LostValue) -> bool>,
    ignores_layout: bool,
    losses: Vec<LostValue>,
    /// The path of the current value, and whether the initial state has each segment.
    segments: Vec<(String, bool)>,
}

impl Comparison<'_> {
    fn find_resets(&mut self, before: &RawValue, after: &RawValue, initial: Option<&RawValue>) {
        if self.losses.len() >= MAX_LOSS_COUNT || before.get() == after.get() {
            return;
        }
        if is_reset(after.get(), initial.map(RawValue::get)) {
            return self.compare_values(before, Some(after), initial);
        }
        let depth = self.segments.len();
        let initial = initial.map_or(Node::Object(BTreeMap::new()), |node| parse_node(node, depth));
        if let (Node::Object(before), Node::Object(after), Node::Object(initial)) =
            (parse_node(before, depth), parse_node(after, depth), initial)
        {
            for (name, before) in before {
                let Some(after) = after.get(&name) else { continue };
                let initial = initial.get(&name).copied();
                self.segments.push((name.0.into_owned(), initial.is_some()));
                self.find_resets(before, after, initial);
                self.segments.pop();
            }
        }
    }

    fn compare_child(
        &mut self,
        name: &str,
        before: &RawValue,
        after: Option<&RawValue>,
        initial: Option<&RawValue>,
    ) {
        if self.losses.len() < MAX_LOSS_COUNT
            && after.is_none_or(|after| after.get() != before.get())
        {
            self.segments.push((name.to_owned(), initial.is_some()));
            self.compare_values(before, after, initial);
            self.segments.pop();
        }
    }

    fn compare_values(
        &mut self,
        before: &RawValue,
        after: Option<&RawValue>,
        initial: Option<&RawValue>,
    ) {
        if self.ignores_layout
            && after.is_some_and(|after| {
                have_different_types([before, after])
                    && !is_reset(after.get(), initial.map(RawValue::get))
            })
        {
            return;
        }
        let depth = self.segments.len();
        match after.map(|after| (parse_node(before, depth), parse_node(after, depth))) {
            None if initial.is_some_and(|initial| initial.get() == before.get()) => {}
            None if depth == 1 && is_empty_value(before.get().as_bytes()) => {}
            Some((Node::Scalar(before), Node::Scalar(after))) if before == after => {}
            Some((Node::Object(before), Node::Object(after))) => {
                let initial = match initial.map(|initial| parse_node(initial, depth)) {
                    Some(Node::Object(fields)) => Some(fields),
                    _ => None,
                };
                // A map starts empty. The names of any other object can be fields, also those that
                // only another variant of an enum has.
                let is_map = initial.as_ref().is_some_and(BTreeMap::is_empty);
                for (name, before) in before {
                    let after = after.get(&name).copied();
                    if self.ignores_layout && after.is_none() && !is_map {
                        continue;
                    }
                    let initial = initial.as_ref().and_then(|fields| fields.get(&name).copied());
                    self.compare_child(&name.0, before, after, initial);
                }
            }
            Some((Node::Array(before), Node::Array(after))) if after.len() <= before.len() => {
                let (lost, replacements) =
                    list_unmatched_elements(&before, &after, depth + 1, self.ignores_layout);
                let mut replacements = replacements.into_iter().map(|index| after[index]);
                for index in lost {
                    self.compare_child(
                        &index.to_string(),
                        before[index],
                        replacements.next(),
                        None,
                    );
                }
            }
            _ => {
                let field_count =
                    self.segments.iter().take_while(|(_, is_field)| *is_field).count();
                let loss = LostValue {
                    path: format_pointer(&self.segments),
                    field_path: format_pointer(&self.segments[..field_count]),
                    before: Excerpt::from_json(before),
                    after: after.map(Excerpt::from_json),
                };
                if !self.is_ignored.is_some_and(|is_ignored| is_ignored(&loss)) {
                    self.losses.push(loss);
                }
            }
        }
    }
}

pub(super) fn format_pointer(segments: &[(String, bool)]) -> String {
    let escape_name = |name: &str| name.replace('~', "~0").replace('/', "~1");
    segments.iter().fold(String::new(), |pointer, (name, _)| pointer + "/" + &escape_name(name))
}

/// Pairs the elements that are equal apart from added fields, and from removed ones if
/// `ignores_removed_fields`. Returns the indices of the others.
fn list_unmatched_elements(
    before: &[&RawValue],
    after: &[&RawValue],
    depth: usize,
    ignores_removed_fields: bool,
) -> (Vec<usize>, Vec<usize>) {
    let kept_names = ignores_removed_fields.then(|| collect_names(after, depth));
    let mut names = HashSet::new();
    let mut record_name = |name: &str| {
        kept_names.as_ref().is_none_or(|kept_names| kept_names.contains(name))
            && (names.contains(name) || names.insert(name.to_owned()))
    };
    let before = hash_values(before, depth, false, &mut record_name);
    let after = hash_values(after, depth, false, &mut |name| names.contains(name));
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

/// Returns the names in all objects within `values`.
pub(super) fn collect_names(values: &[&RawValue], depth: usize) -> HashSet<String> {
    let mut names = HashSet::new();
    let record_name = &mut |name: &str| names.contains(name) || names.insert(name.to_owned());
    hash_values(values, depth, false, record_name);
    names
}

/// Hashes each of `values` without the fields for which `is_included` fails. The order of their
/// arrays counts only if `is_ordered`.
pub(super) fn hash_values(
    values: &[&RawValue],
    depth: usize,
    is_ordered: bool,
    is_included: &mut dyn FnMut(&str) -> bool,
) -> Vec<u64> {
    values.iter().map(|value| hash_value(value, depth, is_ordered, is_included)).collect()
}

fn hash_value(
    value: &RawValue,
    depth: usize,
    is_ordered: bool,
    is_included: &mut dyn FnMut(&str) -> bool,
) -> u64 {
    let mut hasher = DefaultHasher::new();
    match parse_node(value, depth) {
        Node::Scalar(text) => text.hash(&mut hasher),
        Node::Array(elements) => {
            let hashes = hash_values(&elements, depth + 1, is_ordered, is_included);
            match is_ordered {
                true => hashes.hash(&mut hasher),
                false => hashes.into_iter().fold(0, u64::wrapping_add).hash(&mut hasher),
            }
        }
        Node::Object(fields) => {
            for (Name(name), field) in fields {
                if is_included(&name) {
                    (name, hash_value(field, depth + 1, is_ordered, is_included)).hash(&mut hasher);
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
            (r#"{"M\u00fcller":1}"#, r#"{"Müller":1}"#, &[]),
            ("18446744073709551617", "18446744073709551616", &[""]),
            ("\u{1}\0", "\0\0", &["/bytes/0"]),
        ] {
            let losses = list_losses(before.as_bytes(), after.as_bytes(), None);
            let paths: Vec<_> = losses.iter().map(|loss| &loss.path).collect();
            assert_eq!(paths, expected, "before={before}, after={after}");
        }
    }

    #[test]
    fn accepts_the_removal_of_a_field_only_with_its_initial_value() {
        let initial = br#"{"limit":100,"fees":{"rate":0,"paid":0},"cards":{}}"#;
        for (before, after, expected) in [
            (r#"{"limit":100,"fees":{"rate":0,"paid":3}}"#, r#"{"fees":{"paid":3}}"#, &[][..]),
            (r#"{"limit":0}"#, "{}", &[("/limit", "/limit")]),
            (r#"{"limit":100}"#, r#"{"limit":0}"#, &[("/limit", "/limit")]),
            (r#"{"fees":{"rate":0,"paid":3}}"#, "{}", &[("/fees", "/fees")]),
            (r#"{"cards":{"4111":0}}"#, r#"{"cards":{}}"#, &[("/cards/4111", "/cards")]),
        ] {
            let losses = list_losses(before.as_bytes(), after.as_bytes(), Some(initial));
            let paths = losses.iter().map(|loss| (loss.path.as_str(), loss.field_path.as_str()));
            assert_eq!(paths.collect::<Vec<_>>(), expected, "before={before}, after={after}");
        }
    }

    #[test]
    fn compares_deep_nesting_without_exhausting_the_stack() {
        let [before, after] = [1, 2].map(|value| {
            format!("{}{value}{}", "[".repeat(10_000), "]".repeat(10_000)).into_bytes()
        });
        assert_eq!(list_losses(&before, &after, None).len(), 1);
    }

    #[test]
    fn a_lost_cent_is_no_rounding_error() {
        for (before, after, expected) in
            [("14.750000000000002", "14.75", true), ("2499999.99", "2500000.0", false)]
        {
            let losses = list_losses(before.as_bytes(), after.as_bytes(), None);
            assert_eq!(losses[0].is_rounding_error(MAX_F64_ERROR), expected, "before={before}");
        }
    }
}
