//! Decides whether a migration loses a part of the state.
//!
//! The new module exports what it has imported. A value of the old export that this one lacks or has
//! changed is lost, unless one of the following shows that it carries no information:
//!
//! - It is an absent field that had its initial value.
//! - The old module imports the new export, and then has every value again. This covers the default
//!   of a field in each item of a collection, and encodings that are not JSON.
//!
//! See journal/migration-check.md.

use std::{collections::BTreeSet, fmt};

use tailfold_module::format::Entry;

use super::{LostValue, Migration, list_losses};
use crate::{RuntimeError, instance::Instance};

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
    /// Compares `state`, the source's export, with that of `imported`, which is left unchanged.
    pub(super) fn find_loss(
        &mut self,
        state: &[u8],
        imported: &mut Instance,
        timer_count: usize,
    ) -> Result<Option<StateLoss>, RuntimeError> {
        let timer_count = if self.target.has_timer_handler() { 0 } else { timer_count };
        let (values, export_failure) = match self.list_lost_values(state, imported)? {
            Ok(values) => (values, None),
            Err(reason) => (Vec::new(), Some(reason)),
        };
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
        if list_losses(before, &after, None).is_empty() {
            return Ok(Ok(Vec::new()));
        }
        let initial = self.export_source_instance(self.source.create_instance()?)?;
        let mut losses = list_losses(before, &after, initial.as_deref());
        if !losses.is_empty()
            && let Some(restored) = self.restore_source_state(after, imported.get_memory_bytes())?
        {
            let unrestored = list_losses(before, &restored, initial.as_deref());
            losses.retain(|loss| unrestored.iter().any(|other| other.path == loss.path));
            if losses.is_empty() {
                losses = unrestored;
            }
        }
        Ok(Ok(losses))
    }

    /// Migrates `state`, the export of a target instance with `memory_bytes`, back to the source, and
    /// returns the source's export. Returns `None` if that fails.
    fn restore_source_state(
        &mut self,
        state: Vec<u8>,
        memory_bytes: usize,
    ) -> Result<Option<Vec<u8>>, RuntimeError> {
        if !self.source.get_module().has_entry(Entry::ImportState) {
            return Ok(None);
        }
        let mut reversal = Migration::new(self.target, self.source, self.key);
        let restored = reversal.import_state(&state, memory_bytes)?;
        drop(state);
        self.gas_used += reversal.gas_used;
        restored.map_or(Ok(None), |instance| self.export_source_instance(instance))
    }

    fn export_source_instance(
        &mut self,
        mut instance: Instance,
    ) -> Result<Option<Vec<u8>>, RuntimeError> {
        Ok(self.export_state(&mut instance)?.ok())
    }
}
