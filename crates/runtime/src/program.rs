//! A compiled deployment, its limits and its initial memory.

use std::sync::{Arc, Mutex};

use tailfold_module::MAX_STACK_SIZE;
use tailfold_protocol::deployment::{Deployment, GuestLimits};

use crate::{
    PAGE_BYTES, RuntimeError, WASM_PAGE_BYTES,
    call::Budget,
    instance::{CompiledModule, Instance},
    region::is_zero_page,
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
const MAX_RECYCLED_INSTANCES: usize = 256;
const MAX_RECYCLED_GROWTH_BYTES: usize = 256 << 10;
/// Recycled instances are outside every memory budget.
const MAX_RECYCLED_BYTES: usize = 32 << 20;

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

struct ProgramData {
    deployment: Deployment,
    module: Arc<CompiledModule>,
    has_effect_imports: bool,
    /// The memory after the start function. `None` is a zero page.
    initial_pages: Vec<Option<Box<[u8]>>>,
    initial_globals: Vec<u128>,
    /// Instances that were reset to the initial state.
    recycled_instances: Mutex<Vec<Instance>>,
}

/// A compiled deployment. Clones share the code.
#[derive(Clone)]
pub struct Program(Arc<ProgramData>);

impl Program {
    pub(crate) fn new(
        deployment: Deployment,
        module: Arc<CompiledModule>,
    ) -> Result<Self, RuntimeError> {
        let mut instance = Instance::new(&module, compute_input_budget(&deployment.limits))?;
        let pages = instance.get_memory().chunks_exact(PAGE_BYTES);
        let initial_pages = pages.map(|page| (!is_zero_page(page)).then(|| page.into())).collect();
        let initial_globals = instance.read_globals(&module);
        let recycled_instances = Mutex::default();
        Ok(Self(Arc::new(ProgramData {
            has_effect_imports: module.has_effect_imports(),
            deployment,
            module,
            initial_pages,
            initial_globals,
            recycled_instances,
        })))
    }

    #[inline]
    pub fn get_deployment(&self) -> &Deployment {
        &self.0.deployment
    }

    /// Returns the size of a new instance's memory.
    pub fn get_initial_memory_bytes(&self) -> usize {
        self.0.initial_pages.len() * PAGE_BYTES
    }

    pub fn has_timer_handler(&self) -> bool {
        self.0.module.has_entry(tailfold_module::format::Entry::HandleTimer)
    }

    /// Returns whether each instantiation runs guest code, with the full gas limit.
    pub fn has_start_function(&self) -> bool {
        self.0.module.has_entry(tailfold_module::format::Entry::Start)
    }

    #[inline]
    pub(crate) fn has_effect_imports(&self) -> bool {
        self.0.has_effect_imports
    }

    pub(crate) fn get_module(&self) -> &CompiledModule {
        &self.0.module
    }

    pub(crate) fn create_instance(&self) -> Result<Instance, RuntimeError> {
        if let Some(instance) =
            self.0.recycled_instances.lock().expect("no panic holds the lock").pop()
        {
            return Ok(instance);
        }
        Instance::new(&self.0.module, compute_input_budget(&self.0.deployment.limits))
    }

    /// Returns an instance with the state of `source`, which runs the same module.
    pub(crate) fn copy_instance(&self, source: &mut Instance) -> Result<Instance, RuntimeError> {
        let mut instance = self.create_instance()?;
        instance.grow_memory(source.get_memory_bytes() - instance.get_memory_bytes())?;
        let source_pages = source.get_memory().chunks(PAGE_BYTES);
        for (page, source_page) in
            instance.get_memory_mut().chunks_mut(PAGE_BYTES).zip(source_pages)
        {
            if page != source_page {
                page.copy_from_slice(source_page);
            }
        }
        instance.write_globals(&self.0.module, &source.read_globals(&self.0.module))?;
        Ok(instance)
    }

    pub(crate) fn recycle_instance(&self, mut instance: Instance) -> Result<(), RuntimeError> {
        let initial_bytes = self.0.initial_pages.len() * PAGE_BYTES;
        if instance.get_memory_bytes()
            > MAX_RECYCLED_BYTES.min(initial_bytes + MAX_RECYCLED_GROWTH_BYTES)
        {
            return Ok(());
        }
        // A write to an unchanged page would allocate it.
        for (index, page) in instance.get_memory_mut().chunks_mut(PAGE_BYTES).enumerate() {
            match self.get_initial_page(index) {
                Some(initial) if page != initial => page.copy_from_slice(initial),
                None if !is_zero_page(page) => page.fill(0),
                _ => {}
            }
        }
        instance.shrink_memory(initial_bytes)?;
        instance.write_globals(&self.0.module, &self.0.initial_globals)?;
        let mut instances = self.0.recycled_instances.lock().expect("no panic holds the lock");
        if instances.len() < MAX_RECYCLED_INSTANCES.min(MAX_RECYCLED_BYTES / initial_bytes.max(1)) {
            instances.push(instance);
        }
        Ok(())
    }

    /// Returns the initial content of `page`, or `None` if it is zero.
    pub(crate) fn get_initial_page(&self, page: usize) -> Option<&[u8]> {
        self.0.initial_pages.get(page)?.as_deref()
    }
}
