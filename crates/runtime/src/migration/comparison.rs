//! Finds the values of one JSON document that another lacks or has changed. Calls no guest.
//!
//! The only differences that it omits are an added name, another order of names, and those at a
//! declared path. It leaves a reordered array to its caller, because JSON does not tell a set from a list.

use std::{collections::BTreeMap, rc::Rc};

use serde_json::value::RawValue;
use tailfold_protocol::release::WILDCARD;

use super::{
    json::{Members, Node, Path, Segment, parse_node},
    permutation::{Permutation, PermutationSearch},
};

/// The remaining tokens of the declared paths that match the path of a value.
#[derive(Clone)]
pub struct Declarations<'a>(Vec<&'a [String]>);

impl<'a> Declarations<'a> {
    pub fn new(paths: &'a [Vec<String>]) -> Self {
        Self(paths.iter().map(Vec::as_slice).collect())
    }

    pub fn select_child(&self, segment: &Segment<'_>) -> Self {
        let matches = self.0.iter().filter_map(|tokens| {
            let (first, rest) = tokens.split_first()?;
            (first == WILDCARD || *first == segment.to_token()).then_some(rest)
        });
        Self(matches.collect())
    }

    /// Returns whether the value may change as a whole.
    pub fn covers_value(&self) -> bool {
        self.0.iter().any(|tokens| tokens.is_empty())
    }
}

/// A value that is absent or different afterward.
pub struct Change<'a> {
    pub path: Rc<Path<'a>>,
    pub before: &'a RawValue,
    pub after: Option<&'a RawValue>,
    /// Set for an absent name.
    pub siblings: Siblings,
}

/// What has happened to the other names of an object that lacks one afterward.
#[derive(Clone, Copy, Default)]
pub struct Siblings {
    pub has_added_name: bool,
    pub has_kept_name: bool,
}

/// An array that has its elements in another order afterward.
pub struct Reordering<'a> {
    pub path: Rc<Path<'a>>,
    /// The elements before and afterward. There are at least two.
    pub elements: [Vec<&'a RawValue>; 2],
    /// The index afterward of each element.
    new_indexes: Vec<u32>,
    declarations: Declarations<'a>,
}

/// A comparison, which is complete once [`Self::take_reorderings`] returns nothing.
#[derive(Default)]
pub struct Comparison<'a> {
    pub changes: Vec<Change<'a>>,
    /// Whether a set or the names of an object have another order.
    pub has_other_order: bool,
    /// By [`Path::array_depth`] and [`Permutation::is_ambiguous`]. A list of sets can be ambiguous, and must not
    /// share its probe with the sets beside it.
    reorderings: BTreeMap<(usize, bool), Vec<Reordering<'a>>>,
    search: PermutationSearch,
}

impl<'a> Comparison<'a> {
    pub fn new(before: &'a RawValue, after: &'a RawValue, declarations: Declarations<'a>) -> Self {
        let mut comparison = Self::default();
        if !declarations.covers_value() {
            comparison.compare_values(Rc::default(), [before, after], declarations);
        }
        comparison
    }

    /// Also compares `values`, which are at `path` and have no declared part.
    pub fn add_values(&mut self, path: Rc<Path<'a>>, values: [&'a RawValue; 2]) {
        self.compare_values(path, values, Declarations::new(&[]));
    }

    pub fn has_reorderings(&self) -> bool {
        !self.reorderings.is_empty()
    }

    /// Removes the outermost undecided arrays, none of which contains another. The caller must pass
    /// each to [`Self::compare_elements`].
    pub fn take_reorderings(&mut self) -> Option<Vec<Reordering<'a>>> {
        self.reorderings.pop_first().map(|(_, arrays)| arrays)
    }

    /// Compares each element of a set with its counterpart, and each of a list with that at its index.
    pub fn compare_elements(&mut self, array: Reordering<'a>, is_set: bool) {
        let Reordering { path, elements: [old, new], new_indexes, declarations } = array;
        self.has_other_order |= is_set;
        for (index, element) in old.into_iter().enumerate() {
            let pair = [element, new[if is_set { new_indexes[index] as usize } else { index }]];
            self.compare_child(&path, Segment::Index(index), pair, &declarations);
        }
    }

    /// Completes the comparison with one decision for all reordered arrays.
    pub fn finish_with_order(mut self, are_sets: bool) -> Self {
        while let Some(arrays) = self.take_reorderings() {
            arrays.into_iter().for_each(|array| self.compare_elements(array, are_sets));
        }
        self
    }

    fn compare_child(
        &mut self,
        parent: &Rc<Path<'a>>,
        segment: Segment<'a>,
        values: [&'a RawValue; 2],
        declarations: &Declarations<'a>,
    ) {
        if values[0].get() != values[1].get() {
            let declarations = declarations.select_child(&segment);
            if !declarations.covers_value() {
                self.compare_values(parent.append_segment(segment), values, declarations);
            }
        }
    }

    fn compare_values(
        &mut self,
        path: Rc<Path<'a>>,
        [before, after]: [&'a RawValue; 2],
        declarations: Declarations<'a>,
    ) {
        let is_declared = |index| declarations.select_child(&Segment::Index(index)).covers_value();
        match (parse_node(before, path.depth), parse_node(after, path.depth)) {
            (Node::Scalar(old), Node::Scalar(new)) if old == new => {}
            (Node::Object(old), Node::Object(new)) => {
                self.compare_objects(&path, old, &new, &declarations)
            }
            (Node::Array(old), Node::Array(new))
                if (old.len().min(new.len())..old.len().max(new.len())).all(is_declared) =>
            {
                self.compare_arrays(path, [old, new], declarations)
            }
            _ => {
                let (after, siblings) = (Some(after), Siblings::default());
                self.changes.push(Change { path, before, after, siblings });
            }
        }
    }

    fn compare_objects(
        &mut self,
        path: &Rc<Path<'a>>,
        old: Members<'a>,
        new: &Members<'a>,
        declarations: &Declarations<'a>,
    ) {
        let new_indexes = Vec::from_iter(old.keys().map(|name| new.get_index_of(name)));
        let kept_count = new_indexes.iter().flatten().count();
        self.has_other_order |= !new_indexes.iter().flatten().is_sorted();
        let siblings =
            Siblings { has_added_name: kept_count < new.len(), has_kept_name: kept_count > 0 };
        for ((name, before), new_index) in old.into_iter().zip(new_indexes) {
            let segment = Segment::Name(name);
            if let Some(index) = new_index {
                self.compare_child(path, segment, [before, new[index]], declarations);
            } else if !declarations.select_child(&segment).covers_value() {
                let path = path.append_segment(segment);
                self.changes.push(Change { path, before, after: None, siblings });
            }
        }
    }

    fn compare_arrays(
        &mut self,
        path: Rc<Path<'a>>,
        elements: [Vec<&'a RawValue>; 2],
        declarations: Declarations<'a>,
    ) {
        if let Some(Permutation { new_indexes, is_ambiguous }) =
            self.search.find_permutation(&elements, path.depth + 1, &declarations)
        {
            let arrays = self.reorderings.entry((path.array_depth, is_ambiguous)).or_default();
            return arrays.push(Reordering { path, elements, new_indexes, declarations });
        }
        let [old, new] = elements;
        for (index, pair) in old.into_iter().zip(new).enumerate() {
            self.compare_child(&path, Segment::Index(index), pair.into(), &declarations);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{super::json::parse_document, *};

    fn list_paths(before: &str, after: &str, declared: &[&str], are_sets: bool) -> Vec<String> {
        let declared = Vec::from_iter(
            declared.iter().map(|path| path.split('/').skip(1).map(String::from).collect()),
        );
        let [before, after] = [before, after].map(|text| parse_document(text.as_bytes()).unwrap());
        let comparison = Comparison::new(before, after, Declarations::new(&declared));
        let format_path = |change: &Change<'_>| {
            let segments = change.path.list_segments().into_iter();
            segments.fold(String::new(), |text, segment| text + "/" + &segment.to_token())
        };
        comparison.finish_with_order(are_sets).changes.iter().map(format_path).collect()
    }

    #[test]
    fn finds_lost_and_changed_values_only() {
        for (before, after, expected) in [
            (r#"{"a":1}"#, r#"{"b":2,"a":1.0}"#, &[][..]),
            (r#"{"a":1,"unused":null}"#, r#"{"a":1}"#, &["/unused"]),
            (r#"{"ids":[1,2,3]}"#, r#"{"ids":[3,1,2]}"#, &[]),
            (r#"[{"a":1},{"a":2}]"#, r#"[{"a":2,"b":0},{"a":1,"b":0}]"#, &[]),
            (r#"[{"a":1,"b":0},{"a":2,"b":0}]"#, r#"[{"a":2},{"a":1}]"#, &["/0/b", "/1/b"]),
            (r#"{"balance":7}"#, r#"{"funds":0}"#, &["/balance"]),
            (r#"{"ids":{"p1":null}}"#, r#"{"ids":{}}"#, &["/ids/p1"]),
            (r#"{"ids":[1,1,2]}"#, r#"{"ids":[1,2,2]}"#, &["/ids/1"]),
            (r#"{"ids":[1]}"#, r#"{"ids":[1,1]}"#, &["/ids"]),
            (r#"[{"a":1},{"a":2}]"#, r#"[{"a":1},{"a":3}]"#, &["/1/a"]),
            (r#"{"M\u00fcller":"\u00fc"}"#, r#"{"Müller":"ü"}"#, &[]),
            (r#"{"a":{"b":1,"b":2}}"#, r#"{"a":{"b":2}}"#, &["/a"]),
            (r#"["1","1.0"]"#, r#"[1,"1"]"#, &["/0", "/1"]),
            ("[[1,2],[3,4]]", "[[4,3],[1,2]]", &[]),
            ("18446744073709551617", "18446744073709551616", &[""]),
        ] {
            assert_eq!(list_paths(before, after, &[], true), expected, "{before} {after}");
        }
    }

    #[test]
    fn a_declaration_covers_its_values_and_no_others() {
        let (before, after) =
            (r#"{"m":{"x":{"a":1,"b":1},"y":{"a":1}}}"#, r#"{"m":{"x":{"b":2}}}"#);
        for (declared, expected) in [
            (&["/m/*/a"][..], &["/m/x/b", "/m/y"][..]),
            (&["/m/x", "/m/y/a/c"], &["/m/y"]),
            (&["/m/*"], &[]),
            (&[""], &[]),
        ] {
            assert_eq!(list_paths(before, after, declared, false), expected, "{declared:?}");
        }
        assert_eq!(list_paths("[1,2]", "[3,2,5]", &["/2"], false), ["/0"]);
        assert_eq!(list_paths("[1,2]", "[2,1]", &["/1"], false), ["/0"]);
        let (before, after) = (r#"[{"a":1,"b":1},{"a":2,"b":2}]"#, r#"[{"a":2,"b":7},{"a":1}]"#);
        assert!(list_paths(before, after, &["/*/b"], true).is_empty());
        assert_eq!(list_paths(before, after, &["/*/b"], false), ["/0/a", "/1/a"]);
    }

    #[test]
    fn compares_deep_nesting_without_exhausting_the_stack() {
        let [before, after] =
            [1, 2].map(|value| format!("{}{value}{}", "[0,".repeat(10_000), "]".repeat(10_000)));
        assert_eq!(list_paths(&before, &after, &[], true).len(), 1);
    }
}
