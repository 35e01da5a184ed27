//! Moves a state to another deployment's module, and checks that no value is lost on the way.
//!
//! Whether a migration fails is part of the history, so the target's `sandbox_version` selects the
//! limits. The check leaves both instances unchanged, so no history depends on it.

mod answers;
mod changed_paths;
mod check;
mod comparison;
mod initial_state;
mod json;
mod loss;
mod permutation;
#[cfg(test)]
mod properties;
mod sets;

use tailfold_module::format::Entry;
use tailfold_protocol::{deployment::GuestLimits, version::FormatVersion};

use self::check::{Check, Exports, Modules, Side};
pub use self::{
    changed_paths::ChangedPaths,
    loss::{Excerpt, LostValue, StateLoss},
};
use crate::{
    Program, RuntimeError,
    call::{Budget, Call, Fault},
    effects::WorkloadKey,
    instance::Instance,
    program::{MAX_ADDRESSABLE_BYTES, compute_state_budget, compute_v1_migration_budget},
};

/// Returns the largest memory that a workload can have between calls.
pub fn compute_max_memory_bytes(limits: &GuestLimits) -> u64 {
    match limits.sandbox_version {
        FormatVersion::V1 => limits.memory_bytes,
        _ => MAX_ADDRESSABLE_BYTES,
    }
}

/// Whether a migration looks for a [`StateLoss`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LossCheck {
    Run,
    /// For a dry run: also reports a changed answer of `query` whose values the export keeps.
    RunWithAnswers,
    Skip,
}

/// The two texts in which a module shows its state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum View {
    Export,
    /// The answer to an empty query.
    Query,
}

impl LossCheck {
    /// Returns the check that a workload needs before it enters the deployment of `target`.
    pub fn from_target(target: &Program) -> Self {
        if target.get_deployment().pauses_on_state_change() { Self::Run } else { Self::Skip }
    }
}

/// Why a state cannot move to another deployment.
#[derive(Clone, Debug)]
pub struct MigrationFailure {
    pub reason: String,
    /// The guest's full message. It can contain input values, so it is never stored.
    pub detail: Option<String>,
}

impl MigrationFailure {
    fn new(reason: impl Into<String>) -> Self {
        Self { reason: reason.into(), detail: None }
    }
}

/// A state after a successful migration.
pub struct Transfer {
    /// `None` if the target has the same module, so that the instance is kept.
    pub instance: Option<Instance>,
    pub loss: Option<StateLoss>,
}

/// One workload's move from `source` to `target`.
pub struct Migration<'a> {
    source: &'a Program,
    target: &'a Program,
    key: &'a WorkloadKey,
    gas_used: u64,
}

impl<'a> Migration<'a> {
    pub fn new(source: &'a Program, target: &'a Program, key: &'a WorkloadKey) -> Self {
        Self { source, target, key, gas_used: 0 }
    }

    /// Returns the gas of all guest calls so far.
    pub fn get_gas_used(&self) -> u64 {
        self.gas_used
    }

    /// Leaves `instance`, which runs the source and has `timer_count` pending timers, unchanged.
    pub fn transfer_state(
        &mut self,
        instance: &mut Instance,
        timer_count: usize,
        check: LossCheck,
    ) -> Result<Result<Transfer, MigrationFailure>, RuntimeError> {
        let (source, target) = (self.source, self.target);
        let fail = |reason: String| Ok(Err(MigrationFailure::new(reason)));
        let memory_bytes = instance.get_memory_bytes();
        if target.get_deployment().module_hash == source.get_deployment().module_hash {
            if !self.is_within_memory_limit(memory_bytes) {
                return fail(Fault::Memory(self.get_target_limits().memory_bytes).to_string());
            }
            return Ok(Ok(Transfer { instance: None, loss: None }));
        }
        if !source.get_module().has_entry(Entry::ExportState) {
            return fail("the running module does not export `export_state`".into());
        }
        if !target.get_module().has_entry(Entry::ImportState) {
            return fail("the new module does not export `import_state`".into());
        }
        let state = match self.export_state(instance)? {
            Ok(state) => state,
            Err(fault) => return fail(format!("export_state failed: {fault}")),
        };
        let mut imported = match self.import_state(target, &state, memory_bytes)? {
            Ok(imported) => imported,
            Err(failure) => return Ok(Err(failure)),
        };
        let loss = match check {
            LossCheck::Skip => None,
            check => self.find_loss([instance, &mut imported], &state, timer_count, check)?,
        };
        Ok(Ok(Transfer { instance: Some(imported), loss }))
    }

    /// Compares `before`, the export of `instance`, with that of `imported`. Leaves both unchanged.
    fn find_loss(
        &mut self,
        [instance, imported]: [&mut Instance; 2],
        before: &[u8],
        timer_count: usize,
        check: LossCheck,
    ) -> Result<Option<StateLoss>, RuntimeError> {
        let after = match self.target.get_module().has_entry(Entry::ExportState) {
            true => self
                .export_state(imported)?
                .map_err(|fault| format!("export_state failed: {fault}")),
            false => Err("the new module does not export `export_state`".into()),
        };
        let mut loss = StateLoss::default();
        match after {
            Err(reason) if !before.is_empty() => loss.export_failure = Some(reason),
            after => {
                let exports = Exports { before, after: after.as_deref().unwrap_or_default() };
                let mut checker = Check { deployment: self.target.get_deployment(), modules: self };
                loss = checker.find_loss([instance, imported], exports, check)?;
            }
        }
        loss.timer_count = if self.target.has_timer_handler() { 0 } else { timer_count };
        Ok(Some(loss).filter(|loss| !loss.is_empty()))
    }

    /// Returns whether `after` has each value of `before`, which the source has exported, in the same order except
    /// in sets and objects.
    pub fn has_same_values(&mut self, before: &[u8], after: &[u8]) -> Result<bool, RuntimeError> {
        let mut checker = Check { deployment: self.target.get_deployment(), modules: self };
        checker.has_same_values(Exports { before, after })
    }

    fn get_target_limits(&self) -> &'a GuestLimits {
        &self.target.get_deployment().limits
    }

    fn is_v1(&self) -> bool {
        self.get_target_limits().sandbox_version == FormatVersion::V1
    }

    /// An earlier import can have exceeded the limit, which matters only if the target lowers it.
    fn is_within_memory_limit(&self, source_memory_bytes: usize) -> bool {
        let limit_bytes = self.get_target_limits().memory_bytes;
        source_memory_bytes as u64 <= limit_bytes
            || (!self.is_v1() && limit_bytes >= self.source.get_deployment().limits.memory_bytes)
    }

    fn compute_export_budget(&self, memory_bytes: usize) -> Budget {
        let source_limits = &self.source.get_deployment().limits;
        if self.is_v1() {
            return compute_v1_migration_budget(source_limits, memory_bytes);
        }
        // Higher limits in the target must help a state that cannot leave its module.
        let mut limits = *self.get_target_limits();
        limits.gas_per_input = limits.gas_per_input.max(source_limits.gas_per_input);
        limits.memory_bytes = limits.memory_bytes.max(source_limits.memory_bytes);
        compute_state_budget(&limits, memory_bytes)
    }

    /// The same values can need more memory when they are inserted in another order, so a state
    /// that fits the limit gets twice as much, and room for `buffer_bytes` of its encoding. From
    /// version 4 it gets four times as much, which a vector that grows by doubling needs together
    /// with its freed buffers.
    fn compute_import_budget(
        &self,
        source_memory_bytes: usize,
        state_bytes: usize,
        buffer_bytes: usize,
    ) -> Budget {
        let limits = self.get_target_limits();
        if self.is_v1() {
            return compute_v1_migration_budget(limits, state_bytes);
        }
        let factor = if limits.sandbox_version >= FormatVersion::V4 { 4 } else { 2 };
        let memory_bytes = match self.is_within_memory_limit(source_memory_bytes) {
            true => (factor * limits.memory_bytes + buffer_bytes as u64).min(MAX_ADDRESSABLE_BYTES),
            false => limits.memory_bytes,
        };
        Budget { memory_bytes, ..compute_state_budget(limits, state_bytes) }
    }

    /// Calls `export_state`, which the module of `instance` must have, and undoes its writes.
    fn export_state(
        &mut self,
        instance: &mut Instance,
    ) -> Result<Result<Vec<u8>, Fault>, RuntimeError> {
        self.read_state(instance, Entry::ExportState)
    }

    /// Calls `entry` without an argument, undoes its writes, and returns what it has emitted.
    fn read_state(
        &mut self,
        instance: &mut Instance,
        entry: Entry,
    ) -> Result<Result<Vec<u8>, Fault>, RuntimeError> {
        let budget = self.compute_export_budget(instance.get_memory_bytes());
        let mut call = Call::new(&[], &[], budget)?;
        call.effects.set_key(self.key);
        let result = instance.run_call(&mut call, entry, 0, 0)?;
        instance.roll_back(&mut call)?;
        self.gas_used += result.gas_used;
        Ok(result.fault.map_or_else(|| Ok(call.list_outputs().collect::<Vec<_>>().concat()), Err))
    }

    /// Imports `state` into a new instance of `program`, within the target's limits: in chunks if
    /// `program` accepts that, and otherwise whole.
    fn import_state(
        &mut self,
        program: &Program,
        state: &[u8],
        source_memory_bytes: usize,
    ) -> Result<Result<Instance, MigrationFailure>, RuntimeError> {
        if !self.is_v1()
            && program.get_module().has_entry(Entry::ImportStateChunks)
            && let Ok(instance) =
                self.run_import(program, Entry::ImportStateChunks, state, source_memory_bytes)?
        {
            return Ok(Ok(instance));
        }
        self.run_import(program, Entry::ImportState, state, source_memory_bytes)
    }

    fn run_import(
        &mut self,
        program: &Program,
        entry: Entry,
        state: &[u8],
        source_memory_bytes: usize,
    ) -> Result<Result<Instance, MigrationFailure>, RuntimeError> {
        let mut instance = program.create_instance()?;
        let is_chunked = entry == Entry::ImportStateChunks;
        let buffer_bytes = if is_chunked { 0 } else { state.len() };
        let state_bytes = instance.get_memory_bytes() + state.len();
        let budget = self.compute_import_budget(source_memory_bytes, state_bytes, buffer_bytes);
        let mut call = Call::new(&[], state, budget)?;
        call.effects.set_key(self.key);
        call.next_chunk_start = is_chunked.then_some(0);
        let result = instance.run_call(&mut call, entry, state.len() as u64, 0)?;
        self.gas_used += result.gas_used;
        Ok(match result.fault {
            None => {
                instance.commit_call(&mut call)?;
                Ok(instance)
            }
            Some(fault) => Err(MigrationFailure {
                reason: format!("import_state failed: {fault}"),
                detail: call.find_abort_detail(),
            }),
        })
    }
}

impl Modules for Migration<'_> {
    type Instance = Instance;

    fn create_instance(&mut self, side: Side) -> Result<Instance, RuntimeError> {
        match side {
            Side::Source => self.source.create_instance(),
            Side::Target => self.target.create_instance(),
        }
    }

    fn import_into_source(&mut self, state: &[u8]) -> Result<Option<Instance>, RuntimeError> {
        if !self.source.get_module().has_entry(Entry::ImportState) {
            return Ok(None);
        }
        Ok(self.import_state(self.source, state, 0)?.ok())
    }

    fn read_view(
        &mut self,
        instance: &mut Instance,
        view: View,
    ) -> Result<Option<Vec<u8>>, RuntimeError> {
        let entry = match view {
            View::Export => Entry::ExportState,
            View::Query => Entry::Query,
        };
        if !instance.get_program().get_module().has_entry(entry) {
            return Ok(None);
        }
        Ok(self.read_state(instance, entry)?.ok())
    }
}
