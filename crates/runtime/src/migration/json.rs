//! Parses a JSON state one level at a time, and addresses and hashes its values.
//!
//! Only the parts whose text differs are parsed. Each byte is parsed once for each enclosing level,
//! and [`MAX_DEPTH`] bounds their number.

use std::{
    borrow::Cow,
    collections::HashMap,
    fmt,
    hash::{DefaultHasher, Hash, Hasher},
    ops::Range,
    rc::Rc,
};

use indexmap::IndexMap;
use serde::{
    Deserialize, Deserializer,
    de::{Error, MapAccess, Visitor},
};
use serde_json::value::RawValue;

/// A deeper value is a [`Node::Scalar`], so any change of its text is a change of the value.
const MAX_DEPTH: usize = 64;

/// One level of a JSON value.
pub enum Node<'a> {
    Object(Members<'a>),
    Array(Vec<&'a RawValue>),
    /// Has equal text for equal values. Includes an object that repeats a name.
    Scalar(Cow<'a, str>),
}

pub type Members<'a> = IndexMap<Cow<'a, str>, &'a RawValue>;

struct MembersVisitor;

impl<'a> Visitor<'a> for MembersVisitor {
    type Value = Members<'a>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut access: A) -> Result<Members<'a>, A::Error> {
        #[derive(Deserialize)]
        struct Name<'a>(#[serde(borrow)] Cow<'a, str>);
        let mut members = Members::new();
        while let Some((Name(name), value)) = access.next_entry()? {
            if members.insert(name, value).is_some() {
                return Err(A::Error::custom("a repeated name"));
            }
        }
        Ok(members)
    }
}

/// Returns `None` unless `text` is one JSON value.
pub fn parse_document(text: &[u8]) -> Option<&RawValue> {
    serde_json::from_slice(text).ok()
}

/// `depth` is the number of objects and arrays that enclose `value`.
pub fn parse_node(value: &RawValue, depth: usize) -> Node<'_> {
    let text = value.get();
    let node = match text.as_bytes()[0] {
        b'{' if depth < MAX_DEPTH => serde_json::Deserializer::from_str(text)
            .deserialize_map(MembersVisitor)
            .map(Node::Object)
            .ok(),
        b'[' if depth < MAX_DEPTH => serde_json::from_str(text).map(Node::Array).ok(),
        b'"' if text.contains('\\') => (serde_json::from_str::<String>(text).ok())
            .map(|decoded| Node::Scalar(format!("\"{decoded}\"").into())),
        _ => None,
    };
    // An integer that becomes a float keeps its value.
    node.unwrap_or(Node::Scalar(text.strip_suffix(".0").unwrap_or(text).into()))
}

/// Returns the addresses of the text of `value`.
pub fn get_address_range(value: &RawValue) -> Range<usize> {
    let start = value.get().as_ptr().addr();
    start..start + value.get().len()
}

/// One step from a value to its child.
#[derive(Clone, Debug)]
pub enum Segment<'a> {
    Name(Cow<'a, str>),
    Index(usize),
}

impl Segment<'_> {
    /// Returns the unescaped reference token of a JSON Pointer.
    pub fn to_token(&self) -> Cow<'_, str> {
        match self {
            Self::Name(name) => Cow::Borrowed(name),
            Self::Index(index) => index.to_string().into(),
        }
    }
}

/// The hash of a path without its array indexes, which another order of a set changes.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct PathHash(u64);

impl PathHash {
    pub fn append_segment(self, segment: &Segment<'_>) -> Self {
        match segment {
            Segment::Name(name) => Self(compute_hash((self, name))),
            Segment::Index(_) => Self(compute_hash(self)),
        }
    }
}

/// The location of a value. Paths share their prefixes, so each takes constant memory.
#[derive(Default)]
pub struct Path<'a> {
    parent: Option<(Rc<Path<'a>>, Segment<'a>)>,
    pub depth: usize,
    /// The number of enclosing arrays.
    pub array_depth: usize,
    pub hash: PathHash,
}

impl<'a> Path<'a> {
    pub fn append_segment(self: &Rc<Self>, segment: Segment<'a>) -> Rc<Self> {
        Rc::new(Self {
            depth: self.depth + 1,
            array_depth: self.array_depth + usize::from(matches!(segment, Segment::Index(_))),
            hash: self.hash.append_segment(&segment),
            parent: Some((self.clone(), segment)),
        })
    }

    /// Returns the segments from the root on.
    pub fn list_segments(&self) -> Vec<&Segment<'a>> {
        let links = std::iter::successors(self.parent.as_ref(), |(path, _)| path.parent.as_ref());
        let mut segments = Vec::from_iter(links.map(|(_, segment)| segment));
        segments.reverse();
        segments
    }
}

pub fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// Hashes `value` whatever its whitespace, its escape sequences and the order of its names.
pub fn hash_value(value: &RawValue, depth: usize) -> u64 {
    match parse_node(value, depth) {
        Node::Scalar(text) => compute_hash(text),
        Node::Array(elements) => {
            compute_hash(Vec::from_iter(elements.iter().map(|item| hash_value(item, depth + 1))))
        }
        Node::Object(members) => (members.iter())
            .map(|(name, member)| compute_hash((name, hash_value(member, depth + 1))))
            .fold(1, u64::wrapping_add),
    }
}

/// Like [`hash_value`], and also whatever the order of its arrays.
pub fn hash_unordered_value(value: &RawValue, depth: usize) -> u64 {
    match parse_node(value, depth) {
        Node::Scalar(text) => compute_hash(text),
        Node::Array(elements) => (elements.iter())
            .map(|element| compute_hash(hash_unordered_value(element, depth + 1)))
            .fold(0, u64::wrapping_add),
        Node::Object(members) => (members.iter())
            .map(|(name, member)| compute_hash((name, hash_unordered_value(member, depth + 1))))
            .fold(1, u64::wrapping_add),
    }
}

/// Calls `visit` with `value` and with each value within it, and with their paths' hashes and depths.
pub fn visit_values(
    value: &RawValue,
    path: PathHash,
    depth: usize,
    visit: &mut impl FnMut(&RawValue, PathHash, usize),
) {
    visit(value, path, depth);
    match parse_node(value, depth) {
        Node::Scalar(_) => {}
        Node::Array(elements) => {
            let path = path.append_segment(&Segment::Index(0));
            elements.into_iter().for_each(|element| visit_values(element, path, depth + 1, visit));
        }
        Node::Object(members) => {
            for (name, member) in members {
                visit_values(member, path.append_segment(&Segment::Name(name)), depth + 1, visit);
            }
        }
    }
}

/// Sums `measure` over the values of `state` at each of `paths`. Every sum is 0 unless `state` is JSON.
pub fn sum_by_path(
    state: &[u8],
    paths: impl IntoIterator<Item = PathHash>,
    measure: impl Fn(&RawValue, usize) -> u64,
) -> HashMap<PathHash, u64> {
    let mut sums = HashMap::from_iter(paths.into_iter().map(|path| (path, 0u64)));
    if let Some(state) = parse_document(state) {
        visit_values(state, PathHash::default(), 0, &mut |value, path, depth| {
            sums.entry(path).and_modify(|sum| *sum = sum.wrapping_add(measure(value, depth)));
        });
    }
    sums
}
