//! Finds the arrays that a migration has reordered, and builds the states that show which are sets.
//!
//! JSON does not tell a set, whose order means nothing, from a list or a tuple. A module does: it
//! drops a repeated element when it imports a set. See journal/bugs/migration-swaps-tuple-fields.md.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    hash::{DefaultHasher, Hash, Hasher},
    ops::Range,
};

use serde_json::value::RawValue;

use super::comparison::{
    Excerpt, LostValue, Node, collect_names, format_pointer, hash_values, have_different_types,
    parse_node,
};

/// The hash of a path without its array indexes, which another order changes.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct PathPattern(u64);

impl PathPattern {
    /// Appends the field `name`, or without one any element of an array.
    fn append_segment(self, name: Option<&str>) -> Self {
        let mut hasher = DefaultHasher::new();
        (self, name).hash(&mut hasher);
        Self(hasher.finish())
    }
}

/// The number of elements in the arrays that match each pattern.
pub type ElementCounts = HashMap<PathPattern, usize>;

/// An array that has the same elements in another order after a migration.
#[derive(Clone)]
pub struct Reordering<'a> {
    /// The number of arrays that enclose it.
    pub level: usize,
    pub pattern: PathPattern,
    /// Whether other orders within its elements give the same text, as for `[[1,2],[2,1]]`.
    pub is_ambiguous: bool,
    /// Its first two elements before the migration.
    first_elements: [&'a RawValue; 2],
    segments: Vec<(String, bool)>,
    before: &'a RawValue,
    after: &'a RawValue,
}

impl Reordering<'_> {
    /// `initial` is the state without any input.
    pub fn describe_loss(&self, initial: Option<&[u8]>) -> LostValue {
        describe_change(&self.segments, [self.before, self.after], initial)
    }
}

/// An object that lacks a name after a migration, or a value that has another type.
pub struct LayoutChange<'a> {
    pub pattern: PathPattern,
    pub segments: Vec<(String, bool)>,
    pub before: &'a RawValue,
    pub after: &'a RawValue,
}

impl LayoutChange<'_> {
    /// `initial` is the state without any input.
    pub fn describe_loss(&self, initial: Option<&[u8]>) -> LostValue {
        describe_change(&self.segments, [self.before, self.after], initial)
    }
}

fn describe_change(
    segments: &[(String, bool)],
    [before, after]: [&RawValue; 2],
    initial: Option<&[u8]>,
) -> LostValue {
    let mut field = initial.and_then(|text| serde_json::from_slice::<&RawValue>(text).ok());
    let is_field = |(name, _): &&(String, bool)| {
        field = field.and_then(|value| match parse_node(value, 0) {
            Node::Object(fields) => {
                fields.into_iter().find(|(other, _)| other.0 == *name).map(|(_, child)| child)
            }
            _ => None,
        });
        field.is_some()
    };
    let field_count = segments.iter().take_while(is_field).count();
    LostValue {
        path: format_pointer(segments),
        field_path: format_pointer(&segments[..field_count]),
        before: Excerpt::from_json(before),
        after: Some(Excerpt::from_json(after)),
    }
}

/// Returns the changes of the layout, with the elements of arrays paired as for [`list_reorderings`].
pub fn list_layout_changes<'a>(before: &'a [u8], after: &'a [u8]) -> Vec<LayoutChange<'a>> {
    let mut search = Search { layout_changes: Some(Vec::new()), ..Default::default() };
    search.visit_states(before, after);
    search.layout_changes.unwrap_or_default()
}

/// Returns the reordered arrays by level, and then by their position in `before`.
pub fn list_reorderings<'a>(before: &'a [u8], after: &'a [u8]) -> Vec<Reordering<'a>> {
    let mut search = Search::default();
    search.visit_states(before, after);
    search.into_sorted_arrays()
}

/// Returns the arrays within the elements of `arrays` that are reordered if each element has kept its
/// index, in the order of [`list_reorderings`].
pub fn list_inner_reorderings<'a>(arrays: &[Reordering<'a>]) -> Vec<Reordering<'a>> {
    let mut search = Search::default();
    for array in arrays {
        search.segments.clone_from(&array.segments);
        let nodes =
            [array.before, array.after].map(|value| parse_node(value, array.segments.len()));
        if let [Node::Array(old), Node::Array(new)] = nodes {
            let pattern = array.pattern.append_segment(None);
            for (index, pair) in old.into_iter().zip(new).enumerate() {
                search.visit_child(&index, pair.into(), array.level + 1, pattern);
            }
        }
    }
    search.found.retain(|array| !array.is_ambiguous);
    search.into_sorted_arrays()
}

#[derive(Default)]
struct Search<'a> {
    found: Vec<Reordering<'a>>,
    /// `None` unless the caller needs them.
    layout_changes: Option<Vec<LayoutChange<'a>>>,
    segments: Vec<(String, bool)>,
}

impl<'a> Search<'a> {
    fn into_sorted_arrays(mut self) -> Vec<Reordering<'a>> {
        self.found.sort_by_key(|array| (array.level, array.before.get().as_ptr()));
        // One of the arrays of `list_inner_reorderings` can enclose another.
        self.found.dedup_by_key(|array| array.before.get().as_ptr());
        self.found
    }

    fn visit_states(&mut self, before: &'a [u8], after: &'a [u8]) {
        if before != after
            && let (Ok(before), Ok(after)) =
                (serde_json::from_slice(before), serde_json::from_slice(after))
        {
            self.visit_values(before, after, 0, PathPattern::default());
        }
    }

    fn visit_child(
        &mut self,
        name: &dyn ToString,
        pair: [&'a RawValue; 2],
        level: usize,
        pattern: PathPattern,
    ) {
        if pair[0].get() != pair[1].get() {
            self.segments.push((name.to_string(), false));
            self.visit_values(pair[0], pair[1], level, pattern);
            self.segments.pop();
        }
    }

    fn visit_values(
        &mut self,
        before: &'a RawValue,
        after: &'a RawValue,
        level: usize,
        pattern: PathPattern,
    ) {
        let depth = self.segments.len();
        let nodes = (parse_node(before, depth), parse_node(after, depth));
        if let Some(changes) = &mut self.layout_changes
            && match &nodes {
                (Node::Object(old), Node::Object(new)) => {
                    old.keys().any(|name| !new.contains_key(name))
                }
                _ => have_different_types([before, after]),
            }
        {
            changes.push(LayoutChange { pattern, segments: self.segments.clone(), before, after });
        }
        match nodes {
            (Node::Object(old), Node::Object(new)) => {
                for (name, old) in old {
                    if let Some(new) = new.get(&name) {
                        self.visit_child(
                            &name.0,
                            [old, new],
                            level,
                            pattern.append_segment(Some(&name.0)),
                        );
                    }
                }
            }
            (Node::Array(old), Node::Array(new)) if old.len() == new.len() => {
                let (pairs, is_reordered) = pair_elements(&old, &new, depth + 1);
                if is_reordered || !pairs.is_sorted() {
                    let (first_elements, segments) = ([old[0], old[1]], self.segments.clone());
                    self.found.push(Reordering {
                        level,
                        pattern,
                        is_ambiguous: !is_reordered,
                        first_elements,
                        segments,
                        before,
                        after,
                    });
                }
                let pattern = pattern.append_segment(None);
                for (index, new_index) in pairs.into_iter().enumerate() {
                    self.visit_child(&index, [old[index], new[new_index]], level + 1, pattern);
                }
            }
            _ => {}
        }
    }
}

/// Returns the index in `after` of each element of `before`, and whether their order differs. Ignores
/// the fields that only one side has. Elements that are equal apart from the order of their own arrays
/// count as equal, and are paired only if no element has the same order.
fn pair_elements(before: &[&RawValue], after: &[&RawValue], depth: usize) -> (Vec<usize>, bool) {
    let [old_names, new_names] = [before, after].map(|values| collect_names(values, depth));
    let is_shared = &mut |name: &str| old_names.contains(name) && new_names.contains(name);
    let (mut pairs, mut is_paired) = (vec![None; before.len()], vec![false; after.len()]);
    let mut has_same_order = true;
    for is_ordered in [true, false] {
        let [old, new] =
            [before, after].map(|values| hash_values(values, depth, is_ordered, is_shared));
        has_same_order = old == new;
        let mut candidates = HashMap::<_, VecDeque<_>>::new();
        for index in (0..after.len()).filter(|index| !is_paired[*index]) {
            candidates.entry(new[index]).or_default().push_back(index);
        }
        for (pair, hash) in pairs.iter_mut().zip(&old).filter(|(pair, _)| pair.is_none()) {
            *pair = candidates.get_mut(hash).and_then(VecDeque::pop_front);
            pair.iter().for_each(|index| is_paired[*index] = true);
        }
    }
    match pairs.into_iter().collect() {
        Some(pairs) => (pairs, !has_same_order),
        None => ((0..before.len()).collect(), false),
    }
}

/// Returns the range of `value` in `state`, with the whitespace before it, which can be a marker of the SDK.
pub fn locate_value(state: &[u8], value: &RawValue) -> Range<usize> {
    let start = value.get().as_ptr().addr() - state.as_ptr().addr();
    state[..start].trim_ascii_end().len()..start + value.get().len()
}

/// Returns `state` with each range of `edits` replaced. The ranges must not overlap.
pub fn apply_edits(state: &[u8], mut edits: Vec<(Range<usize>, impl AsRef<[u8]>)>) -> Vec<u8> {
    edits.sort_by_key(|(range, _)| range.start);
    let (mut probe, mut position) = (Vec::with_capacity(state.len()), 0);
    for (range, text) in edits {
        probe.extend_from_slice(&state[position..range.start]);
        probe.extend_from_slice(text.as_ref());
        position = range.end;
    }
    probe.extend_from_slice(&state[position..]);
    probe
}

/// Returns `state` with the second element of each of `arrays` replaced by its first. They must be
/// from `state`, of one level and in order.
pub fn build_probe(state: &[u8], arrays: &[Reordering<'_>]) -> Vec<u8> {
    let edits = arrays.iter().map(|array| {
        let [first, second] = array.first_elements.map(|element| locate_value(state, element));
        (second, &state[first])
    });
    apply_edits(state, edits.collect())
}

/// Counts the elements of `state` for the patterns of `arrays`. Omits a pattern that no array matches.
pub fn count_elements(state: &[u8], arrays: &[Reordering<'_>]) -> ElementCounts {
    fn visit_arrays(
        value: &RawValue,
        depth: usize,
        pattern: PathPattern,
        record_length: &mut dyn FnMut(PathPattern, usize),
    ) {
        match parse_node(value, depth) {
            Node::Scalar(_) => {}
            Node::Array(elements) => {
                record_length(pattern, elements.len());
                let pattern = pattern.append_segment(None);
                for element in elements {
                    visit_arrays(element, depth + 1, pattern, record_length);
                }
            }
            Node::Object(fields) => {
                for (name, field) in fields {
                    let pattern = pattern.append_segment(Some(&name.0));
                    visit_arrays(field, depth + 1, pattern, record_length);
                }
            }
        }
    }
    let patterns: HashSet<_> = arrays.iter().map(|array| array.pattern).collect();
    let mut counts = ElementCounts::new();
    if let Ok(state) = serde_json::from_slice(state) {
        visit_arrays(state, 0, PathPattern::default(), &mut |pattern, length| {
            if patterns.contains(&pattern) {
                *counts.entry(pattern).or_default() += length;
            }
        });
    }
    counts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_reordered_arrays_at_every_level() {
        for (before, after, expected) in [
            (r#"{"a":[1,2]}"#, r#"{"a":[1,2.0],"b":[2,1]}"#, &[][..]),
            (r#"{"a":[1,2]}"#, r#"{"a":[2,3]}"#, &[]),
            (r#"{"a":[1,2]}"#, r#"{"a":[2,1]}"#, &["/a"]),
            (r#"[{"a":1,"old":0},{"a":2,"old":0}]"#, r#"[{"a":2,"b":0},{"a":1,"b":0}]"#, &[""]),
            ("[[1,2],[3,4]]", "[[1,2],[4,3]]", &["/1"]),
            ("[[1,2],[3,4]]", "[[4,3],[1,2]]", &["", "/1"]),
            ("[[1,2],[2,1],[5,6]]", "[[5,6],[2,1],[1,2]]", &[""]),
        ] {
            let arrays = list_reorderings(before.as_bytes(), after.as_bytes());
            let paths: Vec<_> = arrays.iter().map(|array| array.describe_loss(None).path).collect();
            assert_eq!(paths, expected, "before={before}, after={after}");
        }
    }

    #[test]
    fn a_probe_repeats_the_first_element_with_its_marker() {
        let before = "{\"z\":[\r{\"$some\":1},7,8],\"a\":[10,2]}".as_bytes();
        let arrays = list_reorderings(before, br#"{"z":[7,8,{"$some":1}],"a":[2,10]}"#);
        let expected = "{\"z\":[\r{\"$some\":1},\r{\"$some\":1},8],\"a\":[10,10]}";
        assert_eq!(build_probe(before, &arrays), expected.as_bytes());
        let counts = count_elements(before, &arrays);
        assert_eq!([0, 1].map(|index| counts[&arrays[index].pattern]), [3, 2]);
    }
}
