//! Summarizes the paths of any number of changes as a few paths for `--allow-change`.
//!
//! The summary only advises. It can be wider than the changes, and never narrower.

use std::collections::BTreeMap;

use tailfold_protocol::release::{QUERY_PREFIX, WILDCARD, format_pointer};

use super::View;

/// More names below one path are taken for the keys of a map.
const MAX_NAME_COUNT: usize = 32;
/// The paths of each view are shortened until they fit, which leaves room below a deployment's limits.
const MAX_PATH_COUNT: usize = 64;
const MAX_TOTAL_BYTES: usize = 4 << 10;

/// The paths at which migrations change values.
#[derive(Clone, Debug, Default)]
pub struct ChangedPaths {
    export: PathTree,
    query: PathTree,
}

impl ChangedPaths {
    pub(super) fn add_path(&mut self, view: View, tokens: &[impl AsRef<str>]) {
        let tree = match view {
            View::Export => &mut self.export,
            View::Query => &mut self.query,
        };
        let leaf = tokens.iter().fold(tree, |tree, token| tree.insert_child(token.as_ref()));
        leaf.is_changed = true;
    }

    pub fn add_paths(&mut self, other: Self) {
        self.export.merge_tree(other.export);
        self.query.merge_tree(other.query);
    }

    /// Returns values for `--allow-change` that cover every change.
    pub fn list_declarations(&self) -> Vec<String> {
        // A path without the prefix covers the answer too.
        let answers =
            self.query.list_paths().into_iter().filter(|path| !self.export.covers_path(path));
        let answers = answers.map(|path| format!("{QUERY_PREFIX}{}", format_pointer(&path)));
        self.export.list_paths().iter().map(|path| format_pointer(path)).chain(answers).collect()
    }
}

#[derive(Clone, Debug, Default)]
struct PathTree {
    is_changed: bool,
    /// A wildcard is the only child.
    children: BTreeMap<String, Self>,
}

impl PathTree {
    fn insert_child(&mut self, token: &str) -> &mut Self {
        let mut token = if self.children.contains_key(WILDCARD) { WILDCARD } else { token };
        if !self.children.contains_key(token) {
            let mut child = Self::default();
            if token == WILDCARD || self.children.len() >= MAX_NAME_COUNT {
                token = WILDCARD;
                std::mem::take(&mut self.children)
                    .into_values()
                    .for_each(|old| child.merge_tree(old));
            }
            self.children.insert(token.to_owned(), child);
        }
        self.children.get_mut(token).expect("the child exists")
    }

    fn merge_tree(&mut self, other: Self) {
        self.is_changed |= other.is_changed;
        for (token, child) in other.children {
            self.insert_child(&token).merge_tree(child);
        }
    }

    fn covers_path(&self, tokens: &[&str]) -> bool {
        self.is_changed
            || tokens.split_first().is_some_and(|(first, rest)| {
                let child = self.children.get(*first).or(self.children.get(WILDCARD));
                child.is_some_and(|child| child.covers_path(rest))
            })
    }

    fn list_paths(&self) -> Vec<Vec<&str>> {
        let mut paths = Vec::new();
        for max_depth in 0.. {
            let mut longer = Vec::new();
            self.collect_paths(&mut Vec::new(), max_depth, &mut longer);
            let size_bytes: usize = longer.iter().map(|path| format_pointer(path).len()).sum();
            if longer == paths || longer.len() > MAX_PATH_COUNT || size_bytes > MAX_TOTAL_BYTES {
                break;
            }
            paths = longer;
        }
        paths
    }

    fn collect_paths<'a>(
        &'a self,
        prefix: &mut Vec<&'a str>,
        max_depth: usize,
        paths: &mut Vec<Vec<&'a str>>,
    ) {
        if self.is_changed || (prefix.len() == max_depth && !self.children.is_empty()) {
            return paths.push(prefix.clone());
        }
        for (token, child) in &self.children {
            prefix.push(token);
            child.collect_paths(prefix, max_depth, paths);
            prefix.pop();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_many_names_and_omits_covered_paths() {
        let mut paths = ChangedPaths::default();
        assert!(paths.list_declarations().is_empty());
        for key in 0..1000 {
            let mut workload = ChangedPaths::default();
            workload.add_path(View::Export, &["cards", &key.to_string(), "limit"]);
            workload.add_path(View::Query, &["cards", "7", "limit"]);
            paths.add_paths(workload);
        }
        paths.add_path(View::Export, &["a/b", "c"]);
        paths.add_path(View::Export, &["a/b"]);
        paths.add_path(View::Query, &["best"]);
        assert_eq!(paths.list_declarations(), ["/a~1b", "/cards/*/limit", "query:/best"]);
    }

    #[test]
    fn shortens_paths_that_exceed_the_limits() {
        let mut paths = ChangedPaths::default();
        for key in 0..100 {
            paths.add_path(
                View::Export,
                &["a", &(key % 2).to_string(), &(key % 10).to_string(), &key.to_string()],
            );
        }
        assert_eq!(paths.list_declarations().len(), 10);
    }
}
