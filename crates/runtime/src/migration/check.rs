//! Decides whether a migration keeps the state. The check fails closed.
//!
//! The target exports what it has imported. Each value of the source's export must be at its path in
//! that export, or the target's deployment must declare the path. There are two exceptions, and each
//! needs evidence from the source:
//!
//! - A set may have another order: see [`super::sets`].
//! - A field that has its default may be removed, in most cases only by a return to an earlier module.
//!
//! [`super::answers`] then looks for values that the export omits. See journal/migration-check.md.

use std::collections::{BTreeSet, HashSet};

use serde_json::value::RawValue;
use tailfold_protocol::deployment::Deployment;

use super::{
    LossCheck, StateLoss, View,
    comparison::{Change, Comparison, Declarations},
    initial_state::InitialValue,
    json::{
        Node, PathHash, get_address_range, hash_unordered_value, hash_value, parse_document,
        parse_node, sum_by_path,
    },
    sets::{build_probe, identify_sets},
};
use crate::RuntimeError;

/// One of a migration's two modules.
#[derive(Clone, Copy)]
pub enum Side {
    Source,
    Target,
}

/// The calls that the check makes to the modules.
pub trait Modules {
    type Instance;

    fn create_instance(&mut self, side: Side) -> Result<Self::Instance, RuntimeError>;

    /// Imports `state` into a new instance of the source. Returns `None` if that fails.
    fn import_into_source(&mut self, state: &[u8]) -> Result<Option<Self::Instance>, RuntimeError>;

    /// Leaves `instance` unchanged. Returns `None` if its module lacks the function, or if the call fails.
    fn read_view(
        &mut self,
        instance: &mut Self::Instance,
        view: View,
    ) -> Result<Option<Vec<u8>>, RuntimeError>;
}

/// The exports on both sides of a migration.
#[derive(Clone, Copy)]
pub struct Exports<'a> {
    pub before: &'a [u8],
    pub after: &'a [u8],
}

/// Returns whether `value` has only zeros, `false`, `null`, and empty strings and collections.
fn is_zero_value(value: &RawValue, depth: usize) -> bool {
    match parse_node(value, depth) {
        Node::Scalar(text) => matches!(&*text, "0" | "false" | "null" | "\"\""),
        Node::Array(elements) => elements.iter().all(|element| is_zero_value(element, depth + 1)),
        Node::Object(members) => members.values().all(|member| is_zero_value(member, depth + 1)),
    }
}

/// Returns whether `change` removes a name, and is neither another variant of an enum nor the renaming of
/// a value other than zero.
fn is_plain_removal(change: &Change<'_>) -> bool {
    let Change { path, before, after, siblings } = change;
    after.is_none()
        && (!siblings.has_added_name
            || (siblings.has_kept_name && is_zero_value(before, path.depth)))
}

/// The check of one migration.
pub struct Check<'a, M> {
    pub modules: &'a mut M,
    /// The target's.
    pub deployment: &'a Deployment,
}

impl<M: Modules> Check<'_, M> {
    /// Compares the source's `instance` with the target's `imported`. Leaves both unchanged.
    pub fn find_loss(
        &mut self,
        [instance, imported]: [&mut M::Instance; 2],
        exports: Exports<'_>,
        check: LossCheck,
    ) -> Result<StateLoss, RuntimeError> {
        let mut loss = StateLoss::default();
        self.compare_exports(exports, &mut loss)?;
        self.compare_answers([instance, imported], exports, check, &mut loss)?;
        Ok(loss)
    }

    /// Returns whether both `exports` are JSON, and each value of the source's is in the other one, where only sets
    /// and objects can have another order.
    pub fn has_same_values(&mut self, exports: Exports<'_>) -> Result<bool, RuntimeError> {
        let Some((old, new)) = parse_document(exports.before).zip(parse_document(exports.after))
        else {
            return Ok(false);
        };
        let mut comparison = Comparison::new(old, new, Declarations::new(&[]));
        self.resolve_reorderings(exports.before, &mut comparison)?;
        Ok(comparison.changes.is_empty())
    }

    fn compare_exports(
        &mut self,
        exports: Exports<'_>,
        loss: &mut StateLoss,
    ) -> Result<(), RuntimeError> {
        let Exports { before, after } = exports;
        if before == after {
            return Ok(());
        }
        let Some((old, new)) = parse_document(before).zip(parse_document(after)) else {
            // A binary state can gain fields at its end.
            if !after.starts_with(before) && !self.is_initial_suffix_removed(exports)? {
                loss.add_changed_bytes(View::Export, before, after);
            }
            return Ok(());
        };
        let declared = self.deployment.allowed_changes.list_export_paths();
        let mut comparison = Comparison::new(old, new, Declarations::new(&declared));
        self.resolve_reorderings(before, &mut comparison)?;
        let mut changes = comparison.changes;
        if changes.is_empty() {
            return Ok(());
        }
        let initial = self.read_initial_view(Side::Source, View::Export)?;
        let initial = InitialValue::parse(&initial);
        self.remove_initial_fields(View::Export, before, initial.as_ref(), &mut changes)?;
        if self.deployment.returns_to_earlier_module() {
            self.remove_restored_zeros(exports, &mut changes)?;
        }
        changes.iter().for_each(|change| loss.add_change(View::Export, change, initial.as_ref()));
        Ok(())
    }

    /// Returns whether a return to an earlier module removes only the bytes that the source's initial state
    /// has beyond the length of the target's.
    fn is_initial_suffix_removed(&mut self, exports: Exports<'_>) -> Result<bool, RuntimeError> {
        let suffix = exports.before.strip_prefix(exports.after);
        if suffix.is_none() || !self.deployment.returns_to_earlier_module() {
            return Ok(false);
        }
        let target_bytes = self.read_initial_view(Side::Target, View::Export)?.len();
        Ok(self.read_initial_view(Side::Source, View::Export)?.get(target_bytes..) == suffix)
    }

    /// Completes `comparison` with one import of `state`, and up to two more for each level of reordered arrays.
    fn resolve_reorderings(
        &mut self,
        state: &[u8],
        comparison: &mut Comparison<'_>,
    ) -> Result<(), RuntimeError> {
        let mut copy = None;
        while let Some(arrays) = comparison.take_reorderings() {
            let copy = match &copy {
                Some(copy) => copy,
                None => copy.insert(self.read_imported_view(state, View::Export)?),
            };
            let probe = self.read_imported_view(&build_probe(state, &arrays), View::Export)?;
            let verdicts = identify_sets(&arrays, [state, copy, &probe]);
            for (array, is_set) in arrays.into_iter().zip(verdicts) {
                comparison.compare_elements(array, is_set);
            }
        }
        Ok(())
    }

    /// Removes the absent fields that the target's initial state lacks, and that no input has changed: they
    /// are zero, as in the source's `initial` state. A return to an earlier module may also remove any other
    /// value of that state, or of the source after its import of the target's. `before` is the source's `view`.
    pub(super) fn remove_initial_fields(
        &mut self,
        view: View,
        before: &[u8],
        initial: Option<&InitialValue<'_>>,
        changes: &mut Vec<Change<'_>>,
    ) -> Result<(), RuntimeError> {
        let is_return = self.deployment.returns_to_earlier_module();
        let is_candidate = |change: &Change<'_>| {
            is_plain_removal(change)
                && (is_return || is_zero_value(change.before, change.path.depth))
        };
        if !changes.iter().any(is_candidate) {
            return Ok(());
        }
        let mut imported = Vec::new();
        if is_return {
            let target_state = self.read_initial_view(Side::Target, View::Export)?;
            imported = self.read_imported_view(&target_state, view)?;
        }
        let imported = InitialValue::parse(&imported);
        let target_initial = self.read_initial_view(Side::Target, view)?;
        let Some(target_initial) = InitialValue::parse(&target_initial) else { return Ok(()) };
        for defaults in initial.into_iter().chain(&imported) {
            let find_default = |change: &Change<'_>| {
                let segments = change.path.list_segments();
                let (name, parent) = segments.split_last().filter(|_| is_candidate(change))?;
                let object = target_initial.find_value(parent)?;
                let default = defaults.find_value(&segments)?;
                (object.is_object
                    && object.get_child(name).is_none()
                    && default.hash == hash_unordered_value(change.before, change.path.depth))
                .then_some(default.value)
            };
            // A field can still differ from its default in the order of an array, which only a set may.
            let mut comparison = Comparison::default();
            for change in changes.iter() {
                if let Some(default) = find_default(change) {
                    comparison.add_values(change.path.clone(), [change.before, default]);
                }
            }
            match view {
                View::Export => self.resolve_reorderings(before, &mut comparison)?,
                View::Query => comparison = comparison.finish_with_order(false),
            }
            let moved =
                comparison.changes.iter().map(|moved| get_address_range(moved.before).start);
            let moved_addresses = BTreeSet::from_iter(moved);
            changes.retain(|change| {
                find_default(change).is_none()
                    || moved_addresses.range(get_address_range(change.before)).next().is_some()
            });
        }
        Ok(())
    }

    /// Removes the absent zeros that the source has again after it imports the target's export. No initial
    /// state shows the fields of a collection's entries, and no import restores an entry of a map.
    fn remove_restored_zeros(
        &mut self,
        Exports { before, after }: Exports<'_>,
        changes: &mut Vec<Change<'_>>,
    ) -> Result<(), RuntimeError> {
        let is_candidate = |change: &Change<'_>| {
            is_plain_removal(change) && is_zero_value(change.before, change.path.depth)
        };
        let candidates = changes.iter().filter(|change| is_candidate(change));
        let paths: HashSet<PathHash> = candidates.map(|change| change.path.hash).collect();
        if paths.is_empty() {
            return Ok(());
        }
        let restored = self.read_imported_view(after, View::Export)?;
        let [old_sums, restored_sums] =
            [before, &restored].map(|state| sum_by_path(state, paths.iter().copied(), hash_value));
        // A removed field is absent from every element of an array.
        let new_counts = sum_by_path(after, paths, |_, _| 1);
        changes.retain(|change| {
            let path = &change.path.hash;
            !(is_candidate(change)
                && new_counts[path] == 0
                && old_sums[path] == restored_sums[path])
        });
        Ok(())
    }

    /// Returns the source's `view` after it has imported `state`, which is empty if either call fails.
    fn read_imported_view(&mut self, state: &[u8], view: View) -> Result<Vec<u8>, RuntimeError> {
        let Some(mut instance) = self.modules.import_into_source(state)? else {
            return Ok(Vec::new());
        };
        Ok(self.modules.read_view(&mut instance, view)?.unwrap_or_default())
    }

    /// Returns the `view` of a module without any input, which is empty if the call fails.
    pub(super) fn read_initial_view(
        &mut self,
        side: Side,
        view: View,
    ) -> Result<Vec<u8>, RuntimeError> {
        let mut instance = self.modules.create_instance(side)?;
        Ok(self.modules.read_view(&mut instance, view)?.unwrap_or_default())
    }
}
