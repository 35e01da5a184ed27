//! Describes what a migration would lose.

use std::{borrow::Cow, collections::BTreeSet, fmt};

use serde_json::value::{RawValue, to_raw_value};
use tailfold_protocol::release::{QUERY_PREFIX, WILDCARD, format_pointer};

use super::{
    View,
    changed_paths::ChangedPaths,
    comparison::Change,
    initial_state::{InitialValue, MAX_FIELD_NAME_BYTES},
    json::Segment,
};

const MAX_VALUE_COUNT: usize = 5;
const MAX_EXCERPT_BYTES: usize = 200;
const MAX_SHOWN_PATH_BYTES: usize = 100;

/// A bounded part of a state.
#[derive(Clone, Debug)]
pub enum Excerpt {
    Json(Box<RawValue>),
    Bytes(Vec<u8>),
}

impl Excerpt {
    fn from_json(value: &RawValue) -> Self {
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
    /// A JSON Pointer, or `/bytes/OFFSET` in a state that is not JSON, after `query:` for a value of the
    /// answer. It can contain map keys.
    pub path: String,
    pub before: Excerpt,
    pub after: Option<Excerpt>,
}

/// What a migration would lose. Its text names fields of the module and no value of the state.
#[derive(Clone, Debug, Default)]
pub struct StateLoss {
    /// The first few.
    pub values: Vec<LostValue>,
    /// Covers every lost value that a deployment can declare.
    pub paths: ChangedPaths,
    /// The first few prefixes of lost values' paths that the initial state has, and that therefore
    /// reveal no input.
    fields: BTreeSet<String>,
    has_changed_bytes: bool,
    /// The pending timers, if the new module has no handler for them.
    pub(super) timer_count: usize,
    /// Why the new module's state could not be compared.
    pub(super) export_failure: Option<String>,
}

impl StateLoss {
    pub(super) fn is_empty(&self) -> bool {
        self.values.is_empty() && self.is_declarable()
    }

    /// Returns whether a deployment that declares [`Self::paths`] accepts the whole loss.
    pub fn is_declarable(&self) -> bool {
        !self.has_changed_bytes && self.timer_count == 0 && self.export_failure.is_none()
    }

    /// Describes the parts of the loss other than `values`.
    pub fn list_other_causes(&self) -> impl Iterator<Item = String> {
        let timers = (self.timer_count > 0).then(|| {
            format!(
                "{} timers are pending, and the new module does not export `handle_timer`",
                self.timer_count
            )
        });
        let failure = self.export_failure.as_ref();
        let failure = failure.map(|reason| format!("the new state cannot be compared: {reason}"));
        timers.into_iter().chain(failure)
    }

    /// `initial` is the source's `view` without any input.
    pub(super) fn add_change(
        &mut self,
        view: View,
        change: &Change<'_>,
        initial: Option<&InitialValue<'_>>,
    ) {
        let segments = change.path.list_segments();
        let (mut parent, mut field_count) = (initial, 0);
        let tokens = Vec::from_iter(segments.iter().map(|segment| {
            let child = parent.and_then(|parent| parent.get_child(segment));
            // A map starts empty, and a list has no initial element at this index.
            let is_entry = parent.is_some_and(InitialValue::is_empty_object)
                || (matches!(segment, Segment::Index(_)) && child.is_none());
            (parent, field_count) = (child, field_count + usize::from(child.is_some()));
            let token = segment.to_token();
            let is_unusable =
                token.len() > MAX_FIELD_NAME_BYTES || token.contains(char::is_control);
            if is_entry || is_unusable { Cow::Borrowed(WILDCARD) } else { token }
        }));
        self.paths.add_path(view, &tokens);
        if self.fields.len() < MAX_VALUE_COUNT {
            self.fields.insert(format_path(view, &tokens[..field_count]));
        }
        if self.values.len() < MAX_VALUE_COUNT {
            self.values.push(LostValue {
                path: format_path(
                    view,
                    &Vec::from_iter(segments.iter().map(|step| step.to_token())),
                ),
                before: Excerpt::from_json(change.before),
                after: change.after.map(Excerpt::from_json),
            });
        }
    }

    /// Records that `after` does not start with `before`, where either is not JSON.
    pub(super) fn add_changed_bytes(&mut self, view: View, before: &[u8], after: &[u8]) {
        let index = before.iter().zip(after).take_while(|(left, right)| left == right).count();
        let start = index - index % MAX_EXCERPT_BYTES;
        let [before, after] = [before, after].map(|bytes| {
            Excerpt::Bytes(bytes[start..bytes.len().min(start + MAX_EXCERPT_BYTES)].into())
        });
        let path = format_path(view, &["bytes", &start.to_string()]);
        self.values.push(LostValue { path, before, after: Some(after) });
        let root: [&str; 0] = [];
        self.fields.insert(format_path(view, &root));
        match view {
            View::Export => self.has_changed_bytes = true,
            View::Query => self.paths.add_path(view, &root),
        }
    }
}

fn format_path(view: View, tokens: &[impl AsRef<str>]) -> String {
    let prefix = if view == View::Query { QUERY_PREFIX } else { "" };
    format!("{prefix}{}", format_pointer(tokens))
}

impl fmt::Display for StateLoss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let paths = self.fields.iter().map(|path| match path.as_str() {
            "" => "the exported state",
            QUERY_PREFIX => "the answer of `query`",
            path => &path[..path.floor_char_boundary(MAX_SHOWN_PATH_BYTES)],
        });
        let paths = Vec::from_iter(paths).join(", ");
        let values = (!paths.is_empty()).then(|| format!("values are lost or changed in {paths}"));
        let causes: Vec<_> = values.into_iter().chain(self.list_other_causes()).collect();
        formatter.write_str(&causes.join("; "))
    }
}
