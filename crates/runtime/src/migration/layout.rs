//! Tells a change of a state's layout from a loss that has the same form in JSON.
//!
//! A removed field looks like a dropped entry of a map or another variant of an enum, and a converted
//! value like an overwritten one. See journal/bugs/migration-check-excuses-lost-values.md.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde_json::value::{RawValue, Value};

use super::{
    Excerpt, LostValue, Migration,
    comparison::{Name, Node, collect_names, is_reset, parse_node},
    list_losses,
    order::{LayoutChange, apply_edits, list_layout_changes, locate_value},
};
use crate::{Program, RuntimeError};

/// After this many probes, each field's further names share one, because they can be keys of a nested map.
const MAX_ENTRY_PROBE_COUNT: usize = 16;

/// The values that a module gives the version of its layout.
pub(super) struct LayoutVersions {
    /// Its state without any input.
    initial: Value,
    /// The other module's state without any input.
    other_initial: Value,
    /// Its state after it has imported `other_initial`.
    imported: Value,
}

impl LayoutVersions {
    /// Returns whether `change` replaces a version of this module by one of `other`.
    pub(super) fn is_version_change(&self, change: &LostValue, other: &Self) -> bool {
        let is_component = |name: &&str| {
            matches!(*name, "major" | "minor" | "patch" | "revision")
                || name.parse::<usize>().is_ok()
        };
        // Below `format`, `number` is a setting.
        let path = change.path.strip_suffix("/number").filter(|path| {
            ["version", "schema"].iter().any(|name| path.to_ascii_lowercase().ends_with(name))
        });
        path.unwrap_or(&change.path)
            .rsplit('/')
            .find(|name| !is_component(name))
            .is_some_and(is_version_name)
            && self.contains_value(&change.path, Some(&change.before))
            && other.contains_value(&change.path, change.after.as_ref())
    }

    /// Returns whether `change`, at `path`, replaces this module's default by the other's. Where the
    /// initial states lack `path`, as in an entry, only the old value must be zero or empty.
    fn is_default_conversion(&self, change: &LayoutChange<'_>, path: &str) -> bool {
        let is_equal = |value: &RawValue, initial: &Value| {
            serde_json::from_str::<Value>(value.get()).is_ok_and(|value| value == *initial)
        };
        let was_default = match self.initial.pointer(path) {
            // An amount has a meaning of its own, which the other default need not have.
            Some(initial) => {
                is_equal(change.before, initial)
                    && !change.before.get().contains(|character| matches!(character, '1'..='9'))
            }
            None => is_reset(change.before.get(), None),
        };
        was_default
            && self.other_initial.pointer(path).is_none_or(|value| is_equal(change.after, value))
    }

    /// Returns whether `value` is the initial one at `path`, or if that is unset, the one that the
    /// import sets.
    fn contains_value(&self, path: &str, value: Option<&Excerpt>) -> bool {
        let (Some(Excerpt::Json(value)), Some(initial)) = (value, self.initial.pointer(path))
        else {
            return false;
        };
        let Ok(value) = serde_json::from_str::<Value>(value.get()) else { return false };
        value == *initial
            || (is_reset(&initial.to_string(), None)
                && self.imported.pointer(path) == Some(&value)
                && self.other_initial.pointer(path) != Some(&value))
    }
}

/// Only its name tells a version from a value that has each module's default, such as a limit.
fn is_version_name(name: &str) -> bool {
    let name = name.replace(['_', '-'], "").to_ascii_lowercase();
    matches!(&name[..], "v" | "version" | "stateversion")
        || matches!(name.strip_suffix("version").unwrap_or(&name), "layout" | "schema" | "format")
}

/// Returns the fields before and after `change`, if it is one of an object.
fn parse_objects<'a>(change: &LayoutChange<'a>) -> Option<[BTreeMap<Name<'a>, &'a RawValue>; 2]> {
    match [change.before, change.after].map(|value| parse_node(value, 0)) {
        [Node::Object(before), Node::Object(after)] => Some([before, after]),
        _ => None,
    }
}

/// Adds `increment` to the count of each scalar within `value`, whose quotes are ignored.
fn count_scalars<'a>(
    value: &'a RawValue,
    depth: usize,
    increment: i64,
    counts: &mut HashMap<&'a str, i64>,
) {
    let children = match parse_node(value, depth) {
        Node::Scalar(text) => {
            return *counts.entry(text.trim_matches('"')).or_default() += increment;
        }
        Node::Array(elements) => elements,
        Node::Object(fields) => fields.into_values().collect(),
    };
    children.into_iter().for_each(|child| count_scalars(child, depth + 1, increment, counts));
}

/// Returns whether the value after `change` contains every scalar of the value before it.
fn keeps_scalars(change: &LayoutChange<'_>) -> bool {
    let mut counts = HashMap::new();
    count_scalars(change.before, 0, -1, &mut counts);
    count_scalars(change.after, 0, 1, &mut counts);
    counts.into_values().all(|count| count >= 0)
}

impl Migration<'_> {
    /// `initial` and `other_initial` are the states of `program` and of the other module without any input.
    pub(super) fn read_layout_versions(
        &mut self,
        program: &Program,
        initial: Option<&[u8]>,
        other_initial: Option<&[u8]>,
    ) -> Result<LayoutVersions, RuntimeError> {
        let imported = match other_initial {
            Some(state) => self.copy_state(program, state)?.map(|(_, exported)| exported),
            None => None,
        };
        let [initial, other_initial, imported] =
            [initial, other_initial, imported.as_deref()].map(|text| {
                text.and_then(|text| serde_json::from_slice(text).ok()).unwrap_or_default()
            });
        Ok(LayoutVersions { initial, other_initial, imported })
    }

    /// Returns a removed name or a value of another type that is no change of the layout. `after` is the
    /// export of a target instance with `memory_bytes`, and `initial` the source's without any input.
    pub(super) fn find_layout_loss(
        &mut self,
        before: &[u8],
        after: &[u8],
        initial: Option<&[u8]>,
        [source_versions, target_versions]: [&LayoutVersions; 2],
        memory_bytes: usize,
    ) -> Result<Option<LostValue>, RuntimeError> {
        let (mut objects, mut conversions) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for change in list_layout_changes(before, after) {
            match parse_objects(&change) {
                // The names of the outermost object are fields, unless it starts empty.
                Some(_) if change.segments.is_empty() => {}
                // An enum is an object with the name of its variant.
                Some([old, new]) if old.len() == 1 && new.len() == 1 => {
                    return Ok(Some(change.describe_loss(initial)));
                }
                Some(_) => objects.push(change),
                None if keeps_scalars(&change) => {}
                None => {
                    // A lenient import restores a default from `null` although it reads the value.
                    let loss = change.describe_loss(initial);
                    if source_versions.is_default_conversion(&change, &loss.path)
                        || source_versions.is_version_change(&loss, target_versions)
                    {
                        continue;
                    }
                    // Each field of a map's or list's entries has its own probe.
                    let entry_depth = loss.field_path.matches('/').count() + 1;
                    let name = change.segments.iter().skip(entry_depth).next_back();
                    let mut key = (loss.field_path, name.map(|(name, _)| name.clone()));
                    if conversions.len() >= MAX_ENTRY_PROBE_COUNT && !conversions.contains_key(&key)
                    {
                        key.1 = None;
                    }
                    conversions.entry(key).or_default().push(change);
                }
            }
        }
        if let Some(map) = self.find_map(before, after, initial, &objects)? {
            return Ok(Some(map.describe_loss(initial)));
        }
        // The source has converted a value back only if it cannot restore it from `null`.
        for changes in conversions.values() {
            let edits = changes.iter().map(|change| (locate_value(after, change.after), "null"));
            let probe = apply_edits(after, edits.collect());
            let restored = self.restore_source_state(&probe, memory_bytes)?;
            if restored.is_some_and(|restored| list_losses(before, &restored, initial).is_empty()) {
                return Ok(Some(changes[0].describe_loss(initial)));
            }
        }
        Ok(None)
    }

    /// Returns one of `objects` in which the target keeps an unknown name, or drops it but parses its
    /// value, as no struct does.
    fn find_map<'a, 'b>(
        &mut self,
        before: &[u8],
        after: &[u8],
        initial: Option<&[u8]>,
        objects: &'b [LayoutChange<'a>],
    ) -> Result<Option<&'b LayoutChange<'a>>, RuntimeError> {
        if objects.is_empty() {
            return Ok(None);
        }
        // A small number is a valid key for strings and for every integer type.
        let values = objects.iter().flat_map(|object| [object.before, object.after]);
        let names = collect_names(&Vec::from_iter(values), 0);
        let key = (100u64..).map(|key| key.to_string()).find(|key| !names.contains(key));
        let key = key.expect("the names are finite");
        let insert_entry = |object: &LayoutChange<'_>, value: &[u8]| {
            let position = locate_value(before, object.before).end - 1;
            (position..position, [format!(",\"{key}\":").as_bytes(), value].concat())
        };
        let edits = objects.iter().filter_map(|object| {
            // The target may drop entries by their values, so the new entry copies one that it keeps.
            let [old, new] = parse_objects(object)?;
            let kept = old.iter().find(|(name, _)| new.contains_key(*name));
            let value = &before[locate_value(before, kept.or(old.first_key_value())?.1)];
            Some(insert_entry(object, value))
        });
        let probe = apply_edits(before, edits.collect());
        let Some((_, exported)) = self.copy_state(self.target, &probe)? else { return Ok(None) };
        let key = Name(key.as_str().into());
        let patterns: HashSet<_> = (list_layout_changes(&exported, after).iter())
            .filter(|change| parse_objects(change).is_some_and(|[old, _]| old.contains_key(&key)))
            .map(|change| change.pattern)
            .collect();
        if let Some(map) = objects.iter().find(|object| patterns.contains(&object.pattern)) {
            return Ok(Some(map));
        }
        // An allow list drops the name too, but only a map then refuses a value of another type.
        let mut fields = BTreeMap::<_, Vec<_>>::new();
        for object in objects {
            fields.entry(object.describe_loss(initial).field_path).or_default().push(object);
        }
        for objects in fields.values() {
            let edits = objects.iter().map(|object| insert_entry(object, b"null"));
            if self.copy_state(self.target, &apply_edits(before, edits.collect()))?.is_none() {
                return Ok(Some(objects[0]));
            }
        }
        Ok(None)
    }
}
