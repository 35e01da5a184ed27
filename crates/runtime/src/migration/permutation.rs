//! Pairs the elements of an array with those that it has after a migration, whatever their order.
//!
//! The result only selects the pairs to compare, so a wrong one hides no change.

use std::collections::{HashMap, HashSet};

use serde_json::value::RawValue;

use super::{
    comparison::Declarations,
    json::{Node, PathHash, Segment, compute_hash, parse_node, visit_values},
};

/// The hashes of a value with and without the order of its arrays.
type Hashes = [u64; 2];

/// Another order of an array's elements.
pub struct Permutation {
    /// The index afterward of each element.
    pub new_indexes: Vec<usize>,
    /// Whether other orders within the elements give the same text, as for `[[1,2],[2,1]]`.
    pub is_ambiguous: bool,
}

/// Finds the permutations of one pair of documents.
#[derive(Default)]
pub struct PermutationSearch {
    /// The objects and arrays that are elements of nested arrays, by their address. An enclosing array's search
    /// has hashed them, so a deep state is not hashed again at each level.
    nested_hashes: HashMap<usize, Hashes>,
}

fn get_address(value: &RawValue) -> usize {
    value.get().as_ptr().addr()
}

fn is_container(value: &RawValue) -> bool {
    value.get().starts_with(['{', '['])
}

impl PermutationSearch {
    /// Returns a permutation if each element has a counterpart and any has moved. The elements are at
    /// `depth`, and `declarations` are those of their array.
    pub fn find_permutation(
        &mut self,
        elements: &[Vec<&RawValue>; 2],
        depth: usize,
        declarations: &Declarations<'_>,
    ) -> Option<Permutation> {
        let [old, new] = elements;
        let mut differences = old.iter().zip(new).filter(|(old, new)| old.get() != new.get());
        if old.len() != new.len() || differences.nth(1).is_none() {
            return None;
        }
        let (root, mut shared_paths) = (PathHash::default(), None);
        let hashes = elements.each_ref().map(|side| {
            Vec::from_iter(side.iter().enumerate().map(|(index, element)| {
                let declarations = declarations.select_child(&Segment::Index(index));
                if declarations.covers_value() {
                    return [0; 2];
                } else if let Some(hashes) = self.nested_hashes.remove(&get_address(element)) {
                    return hashes;
                }
                let shared_paths = match is_container(element) {
                    true => {
                        shared_paths.get_or_insert_with(|| collect_shared_paths(elements, depth))
                    }
                    false => &HashSet::new(),
                };
                self.hash_shared_values(element, root, depth, &declarations, shared_paths)
            }))
        });
        let new_indexes = pair_hashes(&hashes).filter(|indexes| !indexes.is_sorted())?;
        let is_ambiguous = hashes[0].iter().zip(&hashes[1]).all(|(old, new)| old[1] == new[1]);
        Some(Permutation { new_indexes, is_ambiguous })
    }

    /// Omits the declared values, and the names whose path is not among `shared_paths`.
    fn hash_shared_values(
        &mut self,
        value: &RawValue,
        path: PathHash,
        depth: usize,
        declarations: &Declarations<'_>,
        shared_paths: &HashSet<PathHash>,
    ) -> Hashes {
        let mut sums = [0u64; 2];
        let mut add_child = |segment: Segment<'_>, child| {
            let (path, declarations) =
                (path.append_segment(&segment), declarations.select_child(&segment));
            let index = if let Segment::Index(index) = segment { Some(index) } else { None };
            if shared_paths.contains(&path) && !declarations.covers_value() {
                let hashes =
                    self.hash_shared_values(child, path, depth + 1, &declarations, shared_paths);
                if index.is_some() && is_container(child) {
                    self.nested_hashes.insert(get_address(child), hashes);
                }
                sums[0] = sums[0].wrapping_add(compute_hash((path, index, hashes[0])));
                sums[1] = sums[1].wrapping_add(compute_hash((path, hashes[1])));
            }
        };
        match parse_node(value, depth) {
            Node::Scalar(text) => return [compute_hash(text); 2],
            Node::Array(elements) => (elements.into_iter().enumerate())
                .for_each(|(index, element)| add_child(Segment::Index(index), element)),
            Node::Object(members) => members
                .into_iter()
                .for_each(|(name, member)| add_child(Segment::Name(name), member)),
        }
        sums
    }
}

/// Returns the paths within `elements` that both sides have.
fn collect_shared_paths(elements: &[Vec<&RawValue>; 2], depth: usize) -> HashSet<PathHash> {
    let [old_paths, new_paths] = elements.each_ref().map(|side| {
        let mut paths = HashSet::new();
        for element in side {
            visit_values(element, PathHash::default(), depth, &mut |_, path, _| {
                _ = paths.insert(path)
            });
        }
        paths
    });
    &old_paths & &new_paths
}

/// Returns the index in `new` of each of `old`. Elements that differ in the order of their own arrays are paired
/// only after the equal ones.
fn pair_hashes([old, new]: &[Vec<Hashes>; 2]) -> Option<Vec<usize>> {
    let (mut new_indexes, mut is_paired) = (vec![None; old.len()], vec![false; new.len()]);
    for variant in 0..2 {
        // The unpaired indexes with one hash form an ascending linked list.
        let (mut first_indexes, mut next_indexes) = (HashMap::new(), vec![None; new.len()]);
        for index in (0..new.len()).rev().filter(|index| !is_paired[*index]) {
            next_indexes[index] = first_indexes.insert(new[index][variant], Some(index)).flatten();
        }
        for (new_index, hashes) in
            new_indexes.iter_mut().zip(old).filter(|(index, _)| index.is_none())
        {
            if let Some(first) = first_indexes.get_mut(&hashes[variant])
                && let Some(index) = *first
            {
                (*new_index, *first, is_paired[index]) = (Some(index), next_indexes[index], true);
            }
        }
    }
    new_indexes.into_iter().collect()
}
