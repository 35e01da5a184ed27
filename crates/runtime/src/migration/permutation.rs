//! Pairs the elements of an array with those that it has after a migration, whatever their order.
//!
//! The result only selects the pairs to compare, so a wrong one hides no change.

use std::collections::{HashMap, HashSet};

use serde_json::value::RawValue;

use super::{
    comparison::Declarations,
    json::{Node, PathHash, Segment, compute_hash, get_address_range, parse_node, visit_values},
};

/// The hashes of a value with and without the order of its arrays.
type Hashes = [u64; 2];

/// Another order of an array's elements.
pub struct Permutation {
    /// The index afterward of each element.
    pub new_indexes: Vec<u32>,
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
            let hashes = side.iter().enumerate().map(|(index, element)| {
                let declarations = declarations.select_child(&Segment::Index(index));
                if declarations.covers_value() {
                    return [0; 2];
                } else if let Some(hashes) =
                    self.nested_hashes.remove(&get_address_range(element).start)
                {
                    return hashes;
                }
                let shared_paths = match is_container(element) {
                    true => {
                        shared_paths.get_or_insert_with(|| collect_shared_paths(elements, depth))
                    }
                    false => &HashSet::new(),
                };
                self.hash_shared_values(element, root, depth, &declarations, shared_paths)
            });
            Vec::from_iter(hashes.zip(0..side.len() as u32))
        });
        let is_ambiguous = hashes[0].iter().zip(&hashes[1]).all(|(old, new)| old.0[1] == new.0[1]);
        let new_indexes = pair_hashes(hashes).filter(|indexes| !indexes.is_sorted())?;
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
                    self.nested_hashes.insert(get_address_range(child).start, hashes);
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

/// Takes the hashes and the index of each element, and returns the index in `new` of each of `old`. Elements that
/// differ in the order of their own arrays are paired only after the equal ones. Sorts in place, which needs half
/// the memory of a hash table.
fn pair_hashes([mut old, mut new]: [Vec<(Hashes, u32)>; 2]) -> Option<Vec<u32>> {
    let (mut new_indexes, mut is_paired) = (vec![0; old.len()], vec![false; new.len()]);
    for variant in 0..2 {
        for side in [&mut old, &mut new] {
            side.sort_unstable_by_key(|(hashes, index)| (hashes[variant], *index));
        }
        let mut candidates = new.iter().peekable();
        old.retain(|(hashes, index)| {
            while candidates.next_if(|(other, _)| other[variant] < hashes[variant]).is_some() {}
            let counterpart = candidates.next_if(|(other, _)| other[variant] == hashes[variant]);
            let Some((_, new_index)) = counterpart else { return true };
            (new_indexes[*index as usize], is_paired[*new_index as usize]) = (*new_index, true);
            false
        });
        new.retain(|(_, index)| !is_paired[*index as usize]);
    }
    old.is_empty().then_some(new_indexes)
}
