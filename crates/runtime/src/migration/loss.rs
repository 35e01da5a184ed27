//! Decides whether a migration loses a part of the state.
//!
//! The new module exports what it has imported. A value of the old export that this one lacks or has
//! changed is lost, unless one of the following shows that it carries no information:
//!
//! - It is an absent field that had its initial value.
//! - The old module imports the new export, and then has every value again. This covers the default
//!   of a field in each item of a collection, and encodings that are not JSON.
//!
//! From sandbox version 4, another order of an array is a loss too, unless the array is a set. So is
//! a value that the old module's `query` shows and its export omits, and the old module's import
//! excuses only a change of the layout, because it can compute a value again without reading it.
//!
//! See journal/migration-check.md.

use std::{collections::BTreeSet, fmt};

use serde::de::IgnoredAny;
use tailfold_module::format::Entry;
use tailfold_protocol::version::FormatVersion;

use super::{
    Answers, LostValue, Migration,
    answers::Variation,
    comparison::{MAX_F64_ERROR, list_losses_except, list_overwrites},
    list_losses,
    order::{Reordering, build_probe, count_elements, list_inner_reorderings, list_reorderings},
};
use crate::{Program, RuntimeError, instance::Instance};

const MAX_SHOWN_PATH_BYTES: usize = 100;

/// What a migration would lose. Its text names fields of the module and no value of the state.
#[derive(Clone, Debug)]
pub struct StateLoss {
    /// The first few.
    pub values: Vec<LostValue>,
    /// The pending timers, if the new module has no handler for them.
    pub timer_count: usize,
    /// Why the new module's state could not be compared.
    pub export_failure: Option<String>,
}

impl StateLoss {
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
}

impl fmt::Display for StateLoss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let paths = self.values.iter().map(|value| match value.field_path.as_str() {
            "" => "the exported state",
            path => &path[..path.floor_char_boundary(MAX_SHOWN_PATH_BYTES)],
        });
        let paths = Vec::from_iter(BTreeSet::from_iter(paths)).join(", ");
        let values = (!paths.is_empty()).then(|| format!("values are lost or changed in {paths}"));
        let causes: Vec<_> = values.into_iter().chain(self.list_other_causes()).collect();
        formatter.write_str(&causes.join("; "))
    }
}

impl Migration<'_> {
    /// Compares `state`, the export of `instance`, with that of `imported`. Leaves both unchanged.
    pub(super) fn find_loss(
        &mut self,
        instance: &mut Instance,
        state: &[u8],
        imported: &mut Instance,
        timer_count: usize,
    ) -> Result<Option<StateLoss>, RuntimeError> {
        let timer_count = if self.target.has_timer_handler() { 0 } else { timer_count };
        let (mut values, export_failure) = match self.list_lost_values(state, imported)? {
            Ok(values) => (values, None),
            Err(reason) => (Vec::new(), Some(reason)),
        };
        if values.is_empty() && self.get_target_limits().sandbox_version >= FormatVersion::V4 {
            values = self.list_omitted_values(instance, state, imported)?;
        }
        let has_loss = !values.is_empty() || timer_count > 0 || export_failure.is_some();
        Ok(has_loss.then_some(StateLoss { values, timer_count, export_failure }))
    }

    /// Returns the reason instead if `imported` cannot export its state.
    fn list_lost_values(
        &mut self,
        before: &[u8],
        imported: &mut Instance,
    ) -> Result<Result<Vec<LostValue>, String>, RuntimeError> {
        if before.is_empty() {
            return Ok(Ok(Vec::new()));
        }
        if !self.target.get_module().has_entry(Entry::ExportState) {
            return Ok(Err("the new module does not export `export_state`".into()));
        }
        let after = match self.export_state(imported)? {
            Ok(after) => after,
            Err(fault) => return Ok(Err(format!("export_state failed: {fault}"))),
        };
        let mut losses = self.list_changed_values(before, &after, imported.get_memory_bytes())?;
        if losses.is_empty() && self.get_target_limits().sandbox_version >= FormatVersion::V4 {
            losses.extend(self.find_reordered_list(before, &after)?);
        }
        Ok(Ok(losses))
    }

    /// `after` is the export of a target instance with `memory_bytes`.
    fn list_changed_values(
        &mut self,
        before: &[u8],
        after: &[u8],
        memory_bytes: usize,
    ) -> Result<Vec<LostValue>, RuntimeError> {
        if list_losses(before, after, None).is_empty() {
            return Ok(Vec::new());
        }
        let initial = self.export_instance(self.source.create_instance()?)?;
        let initial = initial.as_deref();
        let versions = match self.get_target_limits().sandbox_version >= FormatVersion::V4 {
            true => {
                let target_initial = self.export_instance(self.target.create_instance()?)?;
                let target_initial = target_initial.as_deref();
                Some([
                    self.read_layout_versions(self.source, initial, target_initial)?,
                    self.read_layout_versions(self.target, target_initial, initial)?,
                ])
            }
            false => None,
        };
        let mut losses = list_losses(before, after, initial);
        if !losses.is_empty()
            && let Some(restored) = self.restore_source_state(after, memory_bytes)?
        {
            // A workload that has never migrated lacks a version that only the source's import sets.
            let unrestored = list_losses_except(before, &restored, initial, &|loss| {
                versions.as_ref().is_some_and(|[source, _]| source.is_version_change(loss, source))
            });
            losses.retain(|loss| unrestored.iter().any(|other| other.path == loss.path));
            if losses.is_empty() {
                losses = unrestored;
            }
        }
        if losses.is_empty()
            && let Some([source, target]) = &versions
        {
            losses = list_overwrites(before, after, initial, &|loss| {
                source.is_version_change(loss, target)
            });
            if losses.is_empty() {
                losses.extend(self.find_layout_loss(
                    before,
                    after,
                    initial,
                    [source, target],
                    memory_bytes,
                )?);
            }
        }
        Ok(losses)
    }

    /// Returns the values of the source's `query` that `imported` lacks because `state` does. A module
    /// that merely answers in another form has none, since the source then restores its own answer.
    fn list_omitted_values(
        &mut self,
        instance: &mut Instance,
        state: &[u8],
        imported: &mut Instance,
    ) -> Result<Vec<LostValue>, RuntimeError> {
        let (source, target) = (self.source, self.target);
        let before = self.query_json(source, instance)?.filter(|answer| answer != state);
        let Some(before) = before.filter(|_| source.get_module().has_entry(Entry::ImportState))
        else {
            return Ok(Vec::new());
        };
        let after = self.query_json(target, imported)?;
        if after.as_ref().is_some_and(|after| list_losses(&before, after, None).is_empty()) {
            return Ok(Vec::new());
        }
        // The source's import may be written for an earlier module's state, and drop a part of `state`.
        let mut copy = (self.copy_state(source, state)?)
            .filter(|(_, exported)| list_losses(state, exported, None).is_empty());
        let restored = match &mut copy {
            Some((copy, _)) => self.query_json(source, copy)?,
            None => after,
        };
        let Some(restored) = restored else { return Ok(Vec::new()) };
        let initial = self.query_json(source, &mut source.create_instance()?)?;
        let answers = Answers { before: &before, after: &restored, initial: initial.as_deref() };
        match copy {
            Some((copy, exported)) => {
                self.list_lost_answers(copy, state, exported == state, answers)
            }
            None => Ok(answers.list_resets(&Variation::default(), MAX_F64_ERROR)),
        }
    }

    /// Imports `state` into `program`, and returns the instance and its export unless either step fails.
    pub(super) fn copy_state(
        &mut self,
        program: &Program,
        state: &[u8],
    ) -> Result<Option<(Instance, Vec<u8>)>, RuntimeError> {
        if !program.get_module().has_entry(Entry::ImportState) {
            return Ok(None);
        }
        let Ok(mut instance) = self.import_state(program, state, 0)? else { return Ok(None) };
        Ok(self.export_state(&mut instance)?.ok().map(|exported| (instance, exported)))
    }

    /// Returns `None` unless `instance`, which runs `program`, answers an empty query with JSON. Other
    /// answers can differ in their order alone.
    pub(super) fn query_json(
        &mut self,
        program: &Program,
        instance: &mut Instance,
    ) -> Result<Option<Vec<u8>>, RuntimeError> {
        if !program.get_module().has_entry(Entry::Query) {
            return Ok(None);
        }
        let answer = self.read_state(instance, Entry::Query)?.ok();
        Ok(answer.filter(|text| serde_json::from_slice::<IgnoredAny>(text).is_ok()))
    }

    /// Returns an array of `before` that has another order in `after` and is no set.
    fn find_reordered_list(
        &mut self,
        before: &[u8],
        after: &[u8],
    ) -> Result<Option<LostValue>, RuntimeError> {
        let (ambiguous, certain): (Vec<_>, _) =
            list_reorderings(before, after).into_iter().partition(|array| array.is_ambiguous);
        let mut list = self.find_list(before, after, certain)?;
        if list.is_none() {
            list = self.find_ambiguous_list(before, after, &ambiguous)?;
        }
        let Some(list) = list else { return Ok(None) };
        let initial = self.export_instance(self.source.create_instance()?)?;
        Ok(Some(list.describe_loss(initial.as_deref())))
    }

    /// Either each of `arrays` or its elements are reordered. Returns an element for which neither is a set.
    fn find_ambiguous_list<'a>(
        &mut self,
        before: &[u8],
        after: &[u8],
        arrays: &[Reordering<'a>],
    ) -> Result<Option<Reordering<'a>>, RuntimeError> {
        if self.find_list(before, after, arrays.to_vec())?.is_none() {
            return Ok(None);
        }
        let element = self.find_list(before, after, list_inner_reorderings(arrays))?;
        if element.is_none() || arrays.len() == 1 {
            return Ok(element);
        }
        let (first, second) = arrays.split_at(arrays.len() / 2);
        match self.find_ambiguous_list(before, after, first)? {
            None => self.find_ambiguous_list(before, after, second),
            element => Ok(element),
        }
    }

    /// Returns one of `reorderings` that is no set.
    fn find_list<'a>(
        &mut self,
        before: &[u8],
        after: &[u8],
        reorderings: Vec<Reordering<'a>>,
    ) -> Result<Option<Reordering<'a>>, RuntimeError> {
        if reorderings.is_empty() {
            return Ok(None);
        }
        // The source decides about the arrays that it imports whole, and the target about the others.
        let copy = self.copy_state(self.source, before)?.map(|(_, exported)| exported);
        let [counts, copy_counts] =
            [before, &copy.unwrap_or_default()].map(|state| count_elements(state, &reorderings));
        let (source_arrays, target_arrays): (Vec<_>, Vec<_>) = reorderings
            .into_iter()
            .partition(|array| counts.get(&array.pattern) == copy_counts.get(&array.pattern));
        for (program, state, arrays) in
            [(self.source, before, source_arrays), (self.target, after, target_arrays)]
        {
            for mut arrays in arrays.chunk_by(|left, right| left.level == right.level) {
                if self.are_sets(program, before, state, arrays)? {
                    continue;
                }
                while arrays.len() > 1 {
                    let (first, second) = arrays.split_at(arrays.len() / 2);
                    arrays =
                        if self.are_sets(program, before, state, first)? { second } else { first };
                }
                return Ok(Some(arrays[0].clone()));
            }
        }
        Ok(None)
    }

    /// Returns whether `program` drops a repeated element from each of `arrays`, which have one level.
    /// `state` has the elements that it keeps of the unchanged `before`.
    fn are_sets(
        &mut self,
        program: &Program,
        before: &[u8],
        state: &[u8],
        arrays: &[Reordering<'_>],
    ) -> Result<bool, RuntimeError> {
        let Some((_, exported)) = self.copy_state(program, &build_probe(before, arrays))? else {
            return Ok(false);
        };
        let [mut counts, full_counts] = [&exported, state].map(|text| count_elements(text, arrays));
        Ok(arrays.iter().all(|array| {
            counts.get_mut(&array.pattern).is_some_and(|count| {
                *count += 1;
                Some(&*count) <= full_counts.get(&array.pattern)
            })
        }))
    }

    /// Migrates `state`, the export of a target instance with `memory_bytes`, back to the source, and
    /// returns the source's export. Returns `None` if that fails.
    pub(super) fn restore_source_state(
        &mut self,
        state: &[u8],
        memory_bytes: usize,
    ) -> Result<Option<Vec<u8>>, RuntimeError> {
        if !self.source.get_module().has_entry(Entry::ImportState) {
            return Ok(None);
        }
        let mut reversal = Migration::new(self.target, self.source, self.key);
        let restored = reversal.import_state(self.source, state, memory_bytes)?;
        self.gas_used += reversal.gas_used;
        restored.map_or(Ok(None), |instance| self.export_instance(instance))
    }

    fn export_instance(&mut self, mut instance: Instance) -> Result<Option<Vec<u8>>, RuntimeError> {
        Ok(self.export_state(&mut instance)?.ok())
    }
}
