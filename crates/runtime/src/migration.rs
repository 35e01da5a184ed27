//! The limits of a migration, and the import of a state into a new instance.
//!
//! Verdicts are part of the history, so the target's `sandbox_version` selects the rules.

use tailfold_module::format::Entry;
use tailfold_protocol::{deployment::GuestLimits, version::FormatVersion};

use crate::{
    Program, RuntimeError,
    call::{Budget, Call},
    effects::WorkloadKey,
    instance::{CallResult, Instance},
    program::{MAX_ADDRESSABLE_BYTES, compute_state_budget, compute_v1_migration_budget},
};

/// Returns the largest memory that a workload can have between calls.
pub fn compute_max_memory_bytes(limits: &GuestLimits) -> u64 {
    match limits.sandbox_version {
        FormatVersion::V1 => limits.memory_bytes,
        FormatVersion::V2 | FormatVersion::V3 => MAX_ADDRESSABLE_BYTES,
    }
}

/// One workload's move to `target`.
pub struct Migration<'a> {
    pub source_limits: GuestLimits,
    pub source_memory_bytes: usize,
    pub target: &'a Program,
    pub key: &'a WorkloadKey,
}

/// A new instance after its import. It is usable only if `result` has no fault.
pub struct Import {
    pub instance: Instance,
    pub result: CallResult,
    pub fault_detail: Option<String>,
}

impl Migration<'_> {
    fn get_target_limits(&self) -> &GuestLimits {
        &self.target.get_deployment().limits
    }

    fn is_v1(&self) -> bool {
        self.get_target_limits().sandbox_version == FormatVersion::V1
    }

    /// An earlier import can have exceeded the limit, which matters only if the target lowers it.
    pub fn is_within_memory_limit(&self) -> bool {
        let limit_bytes = self.get_target_limits().memory_bytes;
        self.source_memory_bytes as u64 <= limit_bytes
            || (!self.is_v1() && limit_bytes >= self.source_limits.memory_bytes)
    }

    pub fn compute_export_budget(&self) -> Budget {
        if self.is_v1() {
            return compute_v1_migration_budget(&self.source_limits, self.source_memory_bytes);
        }
        // Higher limits in the target must help a state that cannot leave its module.
        let mut limits = *self.get_target_limits();
        limits.gas_per_input = limits.gas_per_input.max(self.source_limits.gas_per_input);
        limits.memory_bytes = limits.memory_bytes.max(self.source_limits.memory_bytes);
        compute_state_budget(&limits, self.source_memory_bytes)
    }

    /// The same values can need more memory when they are inserted in another order, so a state
    /// that fits the limit gets twice as much, and room for `buffer_bytes` of its encoding.
    fn compute_import_budget(&self, state_bytes: usize, buffer_bytes: usize) -> Budget {
        let limits = self.get_target_limits();
        if self.is_v1() {
            return compute_v1_migration_budget(limits, state_bytes);
        }
        let memory_bytes = match self.is_within_memory_limit() {
            true => (2 * limits.memory_bytes + buffer_bytes as u64).min(MAX_ADDRESSABLE_BYTES),
            false => limits.memory_bytes,
        };
        Budget { memory_bytes, ..compute_state_budget(limits, state_bytes) }
    }

    /// Imports `state` in chunks if the target accepts that, and otherwise whole.
    pub fn import_state(&self, state: &[u8]) -> Result<Import, RuntimeError> {
        if !self.is_v1() && self.target.get_module().has_entry(Entry::ImportStateChunks) {
            let import = self.run_import(Entry::ImportStateChunks, state)?;
            if import.result.fault.is_none() {
                return Ok(import);
            }
        }
        self.run_import(Entry::ImportState, state)
    }

    fn run_import(&self, entry: Entry, state: &[u8]) -> Result<Import, RuntimeError> {
        let is_chunked = entry == Entry::ImportStateChunks;
        let mut instance = self.target.create_instance()?;
        let buffer_bytes = if is_chunked { 0 } else { state.len() };
        let budget =
            self.compute_import_budget(instance.get_memory_bytes() + state.len(), buffer_bytes);
        let mut call = Call::new(&[], state, budget)?;
        call.effects.set_key(self.key);
        call.next_chunk_start = is_chunked.then_some(0);
        let result = instance.run_call(&mut call, entry, state.len() as u64, 0)?;
        Ok(Import { instance, result, fault_detail: call.find_abort_detail() })
    }
}
