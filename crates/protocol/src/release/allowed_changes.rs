//! The paths at which a deployment's migration may change a state.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Error, version::FormatVersion};

/// The reference token that matches any name or index.
pub const WILDCARD: &str = "*";
/// Restricts a path to the answer of `query`. Any other path covers both that answer and the export.
pub const QUERY_PREFIX: &str = "query:";
const MAX_PATH_COUNT: usize = 256;
const MAX_TOTAL_BYTES: usize = 16 << 10;

/// Returns the JSON Pointer with the unescaped `tokens`.
pub fn format_pointer(tokens: &[impl AsRef<str>]) -> String {
    let escape_token = |token: &str| token.replace('~', "~0").replace('/', "~1");
    tokens
        .iter()
        .fold(String::new(), |pointer, token| pointer + "/" + &escape_token(token.as_ref()))
}

/// Returns the unescaped tokens of `pointer`, or `None` if it is no JSON Pointer.
fn parse_pointer(pointer: &str) -> Option<Vec<String>> {
    let tokens =
        pointer.split('/').skip(1).map(|token| token.replace("~1", "/").replace("~0", "~"));
    Some(Vec::from_iter(tokens)).filter(|tokens| format_pointer(tokens) == pointer)
}

/// The values of `--allow-change`: JSON Pointers, each of which also covers the values below it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct AllowedChanges(pub(super) BTreeSet<String>);

impl AllowedChanges {
    pub fn parse(paths: impl IntoIterator<Item = impl Into<String>>) -> Result<Self, Error> {
        let paths = Self(paths.into_iter().map(Into::into).collect());
        paths.check_paths()?;
        Ok(paths)
    }

    fn check_paths(&self) -> Result<(), Error> {
        if self.0.len() > MAX_PATH_COUNT {
            return Err(Error::InvalidRequest(format!(
                "too many paths may change: path_count={}, limit={MAX_PATH_COUNT}",
                self.0.len()
            )));
        }
        Error::check_size(
            "the list of paths that may change",
            self.measure_paths(),
            MAX_TOTAL_BYTES,
        )?;
        let is_invalid = |path: &&str| {
            parse_pointer(path.strip_prefix(QUERY_PREFIX).unwrap_or(path)).is_none()
                || path.contains(char::is_control)
        };
        self.iter().find(is_invalid).map_or(Ok(()), |path| {
            Err(Error::InvalidRequest(format!(
                "invalid path {path:?}: expected a JSON Pointer without control characters, such as \
                 /balance, /cards/*/limit or {QUERY_PREFIX}/total, with ~0 for a ~ and ~1 for a / in a name"
            )))
        })
    }

    /// Refuses invalid paths, and any path before format version 5 is active.
    pub fn check_release(&self, active_version: FormatVersion) -> Result<(), Error> {
        if !self.is_empty() {
            active_version.require(FormatVersion::V5, "allowing a change at a path")?;
        }
        self.check_paths()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(String::as_str)
    }

    pub fn add_paths(&mut self, other: &Self) {
        self.0.extend(other.0.iter().cloned());
    }

    /// Returns about the encoded size of the paths.
    pub fn measure_paths(&self) -> usize {
        self.iter().map(|path| path.len() + 2).sum()
    }

    /// Returns the tokens of each path that applies to the export.
    pub fn list_export_paths(&self) -> Vec<Vec<String>> {
        self.iter().filter_map(parse_pointer).collect()
    }

    /// Returns the tokens of each path that applies to the answer of `query`.
    pub fn list_query_paths(&self) -> Vec<Vec<String>> {
        self.iter()
            .filter_map(|path| parse_pointer(path.strip_prefix(QUERY_PREFIX).unwrap_or(path)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_pointers_and_refuses_other_paths() {
        let paths = AllowedChanges::parse(["/a~1b/*/~01", "query:/best", "query:"]).unwrap();
        assert_eq!(paths.list_export_paths(), [["a/b", "*", "~1"]]);
        assert_eq!(paths.list_query_paths(), [&["a/b", "*", "~1"][..], &[], &["best"]]);
        for path in ["balance", "a/b", "/a~", "/a~2", "query:a", "*", "/a\n", &"/a".repeat(9000)] {
            assert!(AllowedChanges::parse([path]).is_err(), "{path}");
        }
        assert!(AllowedChanges::parse((0..257).map(|index| format!("/{index}"))).is_err());
        assert!(paths.check_release(FormatVersion::V4).is_err());
    }
}
