//! A compiled deployment, its limits and its initial memory.

use std::sync::Arc;

use tailfold_protocol::{
    deployment::{Deployment, GuestLimits},
    limits::MAX_RECORD_BYTES,
};

use crate::{
    ModuleError, PAGE_BYTES, RuntimeError, WASM_PAGE_BYTES,
    call::Budget,
    instance::{CompiledModule, Instance},
    region::is_zero_page,
};

/// A query or a migration may read the whole state, so it gets this much gas for each byte of
/// memory and argument, on top of `gas_per_input`. Migration verdicts depend on this value.
const GAS_PER_STATE_BYTE: u64 = 500;
const MAX_STATE_OUTPUT_COUNT: u32 = 1 << 24;
/// Keeps the deepest guest stack within the engine's native stack limit.
const MAX_STACK_SIZE: u64 = 32 << 10;

pub fn check_limits(limits: &GuestLimits) -> Result<(), ModuleError> {
    let ranges = [
        ("gas_per_input", limits.gas_per_input, 1, 10_000_000_000),
        ("memory_bytes", limits.memory_bytes, WASM_PAGE_BYTES as u64, 2 << 30),
        ("stack_size", limits.stack_size.into(), 1, MAX_STACK_SIZE),
        (
            "output_bytes_per_input",
            limits.output_bytes_per_input.into(),
            1,
            MAX_RECORD_BYTES as u64,
        ),
        ("output_count_per_input", limits.output_count_per_input.into(), 1, 1 << 16),
    ];
    for (name, value, minimum, maximum) in ranges {
        if !(minimum..=maximum).contains(&value) {
            return Err(ModuleError::InvalidLimit { name, value, minimum, maximum });
        }
    }
    Ok(())
}

#[inline]
pub fn compute_input_budget(limits: &GuestLimits) -> Budget {
    Budget {
        gas: limits.gas_per_input,
        stack_size: limits.stack_size,
        memory_bytes: limits.memory_bytes,
        output_bytes: limits.output_bytes_per_input.into(),
        output_count: limits.output_count_per_input,
    }
}

/// Returns the limits of a query or a migration that handles `state_bytes`.
pub fn compute_state_budget(limits: &GuestLimits, state_bytes: usize) -> Budget {
    Budget {
        gas: limits.gas_per_input + GAS_PER_STATE_BYTE * state_bytes as u64,
        output_bytes: limits.memory_bytes,
        output_count: MAX_STATE_OUTPUT_COUNT,
        ..compute_input_budget(limits)
    }
}

struct ProgramData {
    deployment: Deployment,
    module: Arc<CompiledModule>,
    /// The memory after the start function. `None` is a zero page.
    initial_pages: Vec<Option<Box<[u8]>>>,
}

/// A compiled deployment. Clones share the code.
#[derive(Clone)]
pub struct Program(Arc<ProgramData>);

impl Program {
    pub(crate) fn new(
        deployment: Deployment,
        module: Arc<CompiledModule>,
    ) -> Result<Self, RuntimeError> {
        let instance = Instance::new(&module, compute_input_budget(&deployment.limits))?;
        let pages = instance.get_memory().chunks_exact(PAGE_BYTES);
        let initial_pages = pages.map(|page| (!is_zero_page(page)).then(|| page.into())).collect();
        Ok(Self(Arc::new(ProgramData { deployment, module, initial_pages })))
    }

    #[inline]
    pub fn get_deployment(&self) -> &Deployment {
        &self.0.deployment
    }

    pub(crate) fn get_module(&self) -> &CompiledModule {
        &self.0.module
    }

    pub(crate) fn create_instance(&self) -> Result<Instance, RuntimeError> {
        Instance::new(&self.0.module, compute_input_budget(&self.0.deployment.limits))
    }

    /// Returns the initial content of `page`, or `None` if it is zero.
    pub(crate) fn get_initial_page(&self, page: usize) -> Option<&[u8]> {
        self.0.initial_pages.get(page)?.as_deref()
    }
}
