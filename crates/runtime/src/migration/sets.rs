//! Builds the state that shows which reordered arrays are sets.
//!
//! A module drops a repeated element when it imports a set, and keeps it in a list or a tuple.

use std::{collections::HashMap, ops::Range};

use serde_json::value::RawValue;

use super::{
    comparison::Reordering,
    json::{Node, PathHash, get_address_range, parse_node, sum_by_path},
};

/// Returns the range of `value` in `state`, with the whitespace before it, which can be a marker of the SDK.
fn locate_value(state: &[u8], value: &RawValue) -> Range<usize> {
    let start = get_address_range(value).start - state.as_ptr().addr();
    state[..start].trim_ascii_end().len()..start + value.get().len()
}

/// Returns `state` with the second element of each of `arrays` replaced by its first. They must be
/// from `state`, and none may contain another.
pub fn build_probe(state: &[u8], arrays: &[Reordering<'_>]) -> Vec<u8> {
    let mut edits = Vec::from_iter(
        arrays
            .iter()
            .map(|array| [0, 1].map(|index| locate_value(state, array.elements[0][index]))),
    );
    edits.sort_by_key(|[first, _]| first.start);
    let (mut probe, mut position) = (Vec::with_capacity(state.len()), 0);
    for [first, second] in edits {
        probe.extend_from_slice(&state[position..second.start]);
        probe.extend_from_slice(&state[first]);
        position = second.end;
    }
    probe.extend_from_slice(&state[position..]);
    probe
}

/// Returns whether each of `arrays`, which are from `state`, is a set. `copy` and `probe` are the exports
/// after an import of `state` and of its [`build_probe`]. The arrays with one [`PathHash`] are sets if the
/// first import keeps all their elements, and the second drops one from each.
pub fn identify_sets(arrays: &[Reordering<'_>], [state, copy, probe]: [&[u8]; 3]) -> Vec<bool> {
    let mut array_counts = HashMap::<PathHash, u64>::new();
    arrays.iter().for_each(|array| *array_counts.entry(array.path.hash).or_default() += 1);
    // The high half counts arrays: an enclosing set drops one that the probe has made equal to another.
    let measure_array = |value: &RawValue, depth| match parse_node(value, depth) {
        Node::Array(elements) => (1 << 32) + elements.len() as u64,
        _ => 0,
    };
    let [state, copy, probe] = [state, copy, probe]
        .map(|text| sum_by_path(text, array_counts.keys().copied(), measure_array));
    let is_set =
        |path| copy[path] == state[path] && probe[path] + array_counts[path] == state[path];
    arrays.iter().map(|array| is_set(&array.path.hash)).collect()
}
