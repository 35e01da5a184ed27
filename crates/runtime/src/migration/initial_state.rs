//! A module's export or answer before any input, which tells its fields from the data in them.

use std::collections::HashMap;

use serde_json::value::RawValue;

use super::json::{Node, Segment, hash_unordered_value, parse_document, parse_node};

/// A longer name is no field. The limit keeps the time of a lookup constant.
pub const MAX_FIELD_NAME_BYTES: usize = 256;

/// A value of an initial state.
pub struct InitialValue<'a> {
    pub value: &'a RawValue,
    /// Its [`hash_unordered_value`].
    pub hash: u64,
    pub is_object: bool,
    children: HashMap<String, Self>,
}

impl<'a> InitialValue<'a> {
    /// Returns `None` unless `state` is JSON.
    pub fn parse(state: &'a [u8]) -> Option<Self> {
        parse_document(state).map(|value| Self::new(value, 0))
    }

    fn new(value: &'a RawValue, depth: usize) -> Self {
        let node = parse_node(value, depth);
        let is_object = matches!(node, Node::Object(_));
        let children = match node {
            Node::Scalar(_) => HashMap::new(),
            Node::Array(elements) => (elements.into_iter().enumerate())
                .map(|(index, element)| (index.to_string(), Self::new(element, depth + 1)))
                .collect(),
            Node::Object(members) => (members.into_iter())
                .map(|(name, member)| (name.into_owned(), Self::new(member, depth + 1)))
                .collect(),
        };
        Self { value, hash: hash_unordered_value(value, depth), is_object, children }
    }

    pub fn is_empty_object(&self) -> bool {
        self.is_object && self.children.is_empty()
    }

    pub fn get_child(&self, segment: &Segment<'_>) -> Option<&Self> {
        let token = Some(segment.to_token()).filter(|token| token.len() <= MAX_FIELD_NAME_BYTES)?;
        self.children.get(&*token)
    }

    pub fn find_value(&self, segments: &[&Segment<'_>]) -> Option<&Self> {
        segments.iter().try_fold(self, |value, segment| value.get_child(segment))
    }
}
