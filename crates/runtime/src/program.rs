//! A compiled deployment, its limits and its initial memory.

use std::{
    cell::{RefCell, RefMut},
    sync::Arc,
};

use tailfold_module::MAX_STACK_SIZE;
use tailfold_protocol::deployment::{Deployment, GuestLimits};
use thread_local::ThreadLocal;

use crate::{
    RuntimeError, WASM_PAGE_BYTES,
    call::Budget,
    executor::{CompiledModule, Executor},
    initial_memory::InitialMemory,
    instance::Instance,
    memory::GuestMemory,
    sparse::ScratchMemory,
};

/// A query or a migration may read the whole state, so it gets this much gas for each byte of
/// memory and argument, on top of `gas_per_input`. Migration verdicts depend on this value.
const GAS_PER_STATE_BYTE: u64 = 2000;
const V1_GAS_PER_STATE_BYTE: u64 = 500;
const MAX_STATE_OUTPUT_COUNT: u32 = 1 << 24;
/// JSON repeats field names, so it can be much larger than the memory that it describes.
const OUTPUT_BYTES_PER_MEMORY_BYTE: u64 = 16;
/// The size of a state must be a positive 32-bit integer.
const MAX_STATE_BYTES: u64 = i32::MAX as u64;
/// The largest memory whose size is a 32-bit integer.
pub const MAX_ADDRESSABLE_BYTES: u64 = (4 << 30) - WASM_PAGE_BYTES as u64;

#[inline]
pub fn compute_input_budget(limits: &GuestLimits) -> Budget {
    Budget {
        gas: limits.gas_per_input,
        stack_size: limits.stack_size,
        memory_bytes: limits.memory_bytes,
        output_bytes: limits.output_bytes_per_input.into(),
        output_count: limits.output_count_per_input,
        sandbox_version: limits.sandbox_version,
    }
}

/// Returns the limits of a query or an export that handles `state_bytes`. The call is rolled back,
/// so it may exceed `memory_bytes` by a buffer for its output, which grows by doubling.
pub fn compute_state_budget(limits: &GuestLimits, state_bytes: usize) -> Budget {
    let output_bytes = (OUTPUT_BYTES_PER_MEMORY_BYTE * state_bytes as u64).max(limits.memory_bytes);
    Budget {
        gas: limits.gas_per_input + GAS_PER_STATE_BYTE * state_bytes as u64,
        stack_size: MAX_STACK_SIZE,
        memory_bytes: (limits.memory_bytes + 4 * output_bytes).min(MAX_ADDRESSABLE_BYTES),
        output_bytes: output_bytes.min(MAX_STATE_BYTES),
        ..compute_v1_migration_budget(limits, state_bytes)
    }
}

/// Returns the limits of both calls of a migration to a deployment of sandbox version 1.
pub fn compute_v1_migration_budget(limits: &GuestLimits, state_bytes: usize) -> Budget {
    Budget {
        gas: limits.gas_per_input + V1_GAS_PER_STATE_BYTE * state_bytes as u64,
        output_bytes: limits.memory_bytes,
        output_count: MAX_STATE_OUTPUT_COUNT,
        ..compute_input_budget(limits)
    }
}

/// What one thread needs to run any instance of a program.
pub struct ThreadState {
    pub executor: Executor,
    /// `None` before its first use, during a call, and after a growing state has kept it.
    pub scratch: Option<Box<ScratchMemory>>,
}

struct ProgramData {
    deployment: Deployment,
    module: Arc<CompiledModule>,
    has_effect_imports: bool,
    has_table_imports: bool,
    initial_memory: InitialMemory,
    initial_globals: Vec<u128>,
    /// Boxed, so that threads share no cache line.
    thread_states: ThreadLocal<Box<RefCell<ThreadState>>>,
}

/// A compiled deployment. Clones share the code.
#[derive(Clone)]
pub struct Program(Arc<ProgramData>);

impl Program {
    pub(crate) fn new(
        deployment: Deployment,
        module: Arc<CompiledModule>,
    ) -> Result<Self, RuntimeError> {
        let (memory, initial_globals) =
            module.run_start(compute_input_budget(&deployment.limits))?;
        Ok(Self(Arc::new(ProgramData {
            has_effect_imports: module.has_effect_imports(),
            has_table_imports: module.has_table_imports(),
            initial_memory: InitialMemory::new(&module, &memory)?,
            deployment,
            module,
            initial_globals,
            thread_states: ThreadLocal::new(),
        })))
    }

    #[inline]
    pub fn get_deployment(&self) -> &Deployment {
        &self.0.deployment
    }

    /// Returns the size of a new instance's memory.
    pub fn get_initial_memory_bytes(&self) -> usize {
        self.0.initial_memory.get_size_bytes()
    }

    pub fn has_timer_handler(&self) -> bool {
        self.0.module.has_entry(tailfold_module::format::Entry::HandleTimer)
    }

    #[inline]
    pub fn has_table_imports(&self) -> bool {
        self.0.has_table_imports
    }

    #[inline]
    pub fn has_effect_imports(&self) -> bool {
        self.0.has_effect_imports
    }

    pub(crate) fn get_module(&self) -> &CompiledModule {
        &self.0.module
    }

    pub(crate) fn create_instance(&self) -> Result<Instance, RuntimeError> {
        Instance::new(self, self.get_initial_memory_bytes())
    }

    /// Returns a memory with the initial content.
    pub(crate) fn create_memory(&self) -> Result<GuestMemory, RuntimeError> {
        self.0.initial_memory.create_copy(&self.0.module)
    }

    #[inline]
    pub(crate) fn get_initial_memory(&self) -> &InitialMemory {
        &self.0.initial_memory
    }

    #[inline]
    pub(crate) fn get_initial_globals(&self) -> &[u128] {
        &self.0.initial_globals
    }

    #[inline]
    pub(crate) fn borrow_thread_state(&self) -> Result<RefMut<'_, ThreadState>, RuntimeError> {
        let create_state = || {
            let (executor, _) = Executor::new(&self.0.module)?;
            Ok(Box::new(RefCell::new(ThreadState { executor, scratch: None })))
        };
        self.0.thread_states.get_or_try(create_state).map(|state| state.borrow_mut())
    }
}
