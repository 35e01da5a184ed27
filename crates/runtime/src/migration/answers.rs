//! Compares the answers of `query`, which can depend on the order of a hash map.
//!
//! Each new hash map has another seed, so repeated imports into one instance show which fields of the
//! answer depend on an order. See journal/bugs/query-depends-on-map-order.md.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
};

use tailfold_module::format::Entry;

use super::{
    LostValue, Migration,
    comparison::{MAX_F64_ERROR, list_losses_except, list_resets_except},
    list_losses,
};
use crate::{RuntimeError, instance::Instance};

/// A tie of two entries has the same winner in all these imports about once in a billion migrations.
const MAX_IMPORT_COUNT: usize = 32;
/// The relative difference between two sums of the same `f32` values that counts as rounding.
const MAX_F32_ERROR: f64 = 1e-6;

/// The answers of `query` on both sides of an import.
#[derive(Clone, Copy)]
pub struct Answers<'a> {
    pub before: &'a [u8],
    pub after: &'a [u8],
    /// The answer of the source without any input.
    pub initial: Option<&'a [u8]>,
}

impl Answers<'_> {
    /// Returns the resets of the values that have not varied. The order of a hash map can select zero
    /// too, but a varying value excuses no other reset in its field.
    pub(super) fn list_resets(self, variation: &Variation, max_error: f64) -> Vec<LostValue> {
        list_resets_except(self.before, self.after, self.initial, &|reset| {
            reset.is_rounding_error(max_error) || variation.contains_path(&reset.path)
        })
    }

    /// Returns the changes in the fields that have not varied, or if there is none, those resets.
    fn list_changes(self, variation: &Variation, max_error: f64) -> Vec<LostValue> {
        let changes = list_losses_except(self.before, self.after, self.initial, &|change| {
            change.is_rounding_error(max_error) || variation.contains_field(change)
        });
        if changes.is_empty() { self.list_resets(variation, max_error) } else { changes }
    }
}

/// What repeated imports of one state have shown.
#[derive(Default)]
pub(super) struct Variation {
    /// The `path` of each value of the answer that has varied.
    paths: BTreeSet<String>,
    /// The `field_path` of each of them.
    fields: BTreeSet<String>,
    /// That `field_path` with the result of [`find_entry_field`], for those that have one.
    entry_fields: BTreeSet<(String, String)>,
    /// The names whose values have varied, by the path of their object. Omits floats.
    object_names: BTreeMap<String, BTreeSet<String>>,
    /// Whether all imports ran, and the order of their exports varied.
    covers_orders: bool,
}

/// Returns the `field_path` and the last name of a value within an entry of a collection.
fn find_entry_field(change: &LostValue) -> Option<(String, String)> {
    let (entry_path, name) = change.path[change.field_path.len()..].rsplit_once('/')?;
    (!entry_path.is_empty() && name.parse::<usize>().is_err())
        .then(|| (change.field_path.clone(), name.to_owned()))
}

impl Variation {
    /// Adds every value that differs between two answers of the same state.
    fn add_differences(&mut self, [first, second]: [&[u8]; 2], initial: Option<&[u8]>) {
        let variation = RefCell::new(self);
        for [before, after] in [[first, second], [second, first]] {
            list_losses_except(before, after, initial, &|change| {
                if !change.is_rounding_error(MAX_F64_ERROR) {
                    let mut variation = variation.borrow_mut();
                    variation.paths.insert(change.path.clone());
                    variation.fields.insert(change.field_path.clone());
                    variation.entry_fields.extend(find_entry_field(change));
                    if !change.is_rounding_error(f64::INFINITY)
                        && let Some((object, name)) = change.path.rsplit_once('/')
                    {
                        let names = variation.object_names.entry(object.into()).or_default();
                        names.insert(name.into());
                    }
                }
                true
            });
        }
    }

    /// Returns whether the field of `change` has varied, in any entry of its collection. A float counts
    /// with the whole collection, because a sum can have one rare result. An object in which several names
    /// vary counts as a whole, because they can be keys among which a tie selects.
    fn contains_field(&self, change: &LostValue) -> bool {
        match find_entry_field(change) {
            Some(field) if change.after.is_some() && !change.is_rounding_error(f64::INFINITY) => {
                let names = (change.path.rsplit_once('/'))
                    .and_then(|(object, _)| self.object_names.get(object));
                self.entry_fields.contains(&field)
                    || self.contains_path(&change.path)
                    || names.is_some_and(|names| names.len() > 1)
            }
            _ => self.fields.contains(&change.field_path),
        }
    }

    /// Returns whether the value at `path`, or one that encloses it, has varied as a whole.
    fn contains_path(&self, path: &str) -> bool {
        let mut ends = path.match_indices('/').map(|(index, _)| index).chain([path.len()]);
        ends.any(|end| self.paths.contains(&path[..end]))
    }
}

impl Migration<'_> {
    /// Returns the values that `answers.after`, the answer of `copy`, has lost. `copy` runs the source,
    /// has imported `state`, and has exported it in the same order if `has_same_order`.
    pub(super) fn list_lost_answers(
        &mut self,
        copy: Instance,
        state: &[u8],
        has_same_order: bool,
        answers: Answers<'_>,
    ) -> Result<Vec<LostValue>, RuntimeError> {
        // Few orders of a sum may round differently, so that no import shows one.
        let max_error = if has_same_order { MAX_F64_ERROR } else { MAX_F32_ERROR };
        let variation = self.repeat_import(copy, state, answers, max_error)?;
        let resets = answers.list_resets(&variation, max_error);
        // A map without a seed has one order after every import, which can explain any other change.
        if resets.is_empty() && (has_same_order || variation.covers_orders) {
            return Ok(answers.list_changes(&variation, max_error));
        }
        Ok(resets)
    }

    /// Returns the changes in `answers`, except those in the fields that the source, which `instance`
    /// runs, derives from the order of a hash map. Leaves `instance` unchanged.
    pub fn list_changed_answers(
        &mut self,
        instance: &mut Instance,
        answers: Answers<'_>,
    ) -> Result<Vec<LostValue>, RuntimeError> {
        let mut variation = Variation::default();
        if answers.list_changes(&variation, MAX_F64_ERROR).is_empty() {
            return Ok(Vec::new());
        }
        if self.source.get_module().has_entry(Entry::ExportState)
            && let Ok(state) = self.export_state(instance)?
            && let Some((copy, _)) = self.copy_state(self.source, &state)?
        {
            variation = self.repeat_import(copy, &state, answers, MAX_F64_ERROR)?;
        }
        Ok(answers.list_changes(&variation, MAX_F64_ERROR))
    }

    /// Imports `state` into `copy` again until that explains every change in `answers`. Stops at an
    /// import that does not restore `state`.
    fn repeat_import(
        &mut self,
        mut copy: Instance,
        state: &[u8],
        answers: Answers<'_>,
        max_error: f64,
    ) -> Result<Variation, RuntimeError> {
        let mut variation = Variation::default();
        let (mut first_sample, mut has_other_order) = (None, false);
        let retained_bytes = copy.get_memory_bytes();
        for _ in 0..MAX_IMPORT_COUNT {
            if answers.list_changes(&variation, max_error).is_empty()
                || (first_sample.is_some()
                    && !self.import_again(&mut copy, state, retained_bytes)?)
            {
                return Ok(variation);
            }
            let exported = self.export_state(&mut copy)?.ok();
            let exported = exported.filter(|other| list_losses(state, other, None).is_empty());
            let Some((exported, answer)) = exported.zip(self.query_json(self.source, &mut copy)?)
            else {
                return Ok(variation);
            };
            let (first_export, first_answer) =
                &*first_sample.get_or_insert_with(|| (exported.clone(), answer.clone()));
            has_other_order |= exported != *first_export;
            variation.add_differences([first_answer, &answer], answers.initial);
        }
        Ok(Variation { covers_orders: has_other_order, ..variation })
    }

    /// Returns whether the import has succeeded.
    fn import_again(
        &mut self,
        copy: &mut Instance,
        state: &[u8],
        retained_bytes: usize,
    ) -> Result<bool, RuntimeError> {
        Ok(self.call_import(copy, Entry::ImportState, state, 0, retained_bytes)?.is_ok())
    }
}
