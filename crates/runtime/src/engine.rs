//! The Wasmtime engine, and the preparation and compilation of modules.

use std::{
    collections::VecDeque,
    path::PathBuf,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use tailfold_module::{
    ValidationError, check_limits, check_sandbox_version, instrument_module, optimize_module,
    verify_deployment,
};
use tailfold_protocol::{
    DeploymentId, Digest,
    deployment::{Deployment, GuestLimits},
    limits::MAX_MODULE_BYTES,
    text::strip_byte_order_mark,
};
use wasmtime::{Config, Engine, Linker, Module};

use crate::{
    ModuleError, Program, RuntimeError,
    call::{HostState, create_linker},
    compile_cache::{self, CompileCache},
    data_image::DataImage,
    executor::CompiledModule,
    memory::BindingCreator,
    native_stack::GUEST_STACK_BYTES,
    program::compute_input_budget,
};

const MEMORY_CACHE_MODULE_COUNT: usize = 32;

/// The settings of a [`Runtime`]. None of them affects a guest's results.
#[derive(Clone, Debug)]
pub struct RuntimeConfig {
    /// Holds compiled modules for all processes of one user. `None` disables the disk cache.
    /// The default is `tailfold/compiled` in the user's cache directory.
    pub cache_directory: Option<PathBuf>,
}

impl Default for RuntimeConfig {
    fn default() -> Self {
        Self { cache_directory: Some(compile_cache::get_default_directory()) }
    }
}

/// A validated and instrumented module.
#[derive(Clone, Debug)]
pub struct PreparedModule {
    pub bytes: Bytes,
    pub module_hash: Digest,
    pub source_hash: Digest,
}

impl PreparedModule {
    /// Describes a deployment of the module that no cluster has, for a local run.
    pub fn create_deployment(&self, id: DeploymentId, limits: GuestLimits) -> Deployment {
        let Self { module_hash, source_hash, .. } = *self;
        Deployment { id, module_hash, source_hash, limits, ..Deployment::default() }
    }
}

/// Locked while its module compiles, so that concurrent loads compile it once.
type ModuleCell = Arc<Mutex<Option<Arc<CompiledModule>>>>;

struct RuntimeData {
    linker: Linker<HostState>,
    disk_cache: Option<CompileCache>,
    /// The least recently used module is first.
    modules: Mutex<VecDeque<(Digest, ModuleCell)>>,
}

/// The engine and the compiled modules of one process. Clones share them.
#[derive(Clone)]
pub struct Runtime(Arc<RuntimeData>);

fn create_engine(is_interruptible: bool) -> wasmtime::Result<Engine> {
    let mut config = Config::new();
    config
        .epoch_interruption(is_interruptible)
        .wasm_relaxed_simd(false)
        .wasm_memory64(false)
        // The undo arena is a second memory with one-byte pages.
        .wasm_multi_memory(true)
        .wasm_custom_page_sizes(true)
        .wasm_branch_hinting(true)
        .max_wasm_stack(GUEST_STACK_BYTES)
        .async_stack_size(GUEST_STACK_BYTES)
        .wasm_backtrace_max_frames(None)
        .generate_address_map(false)
        .native_unwind_info(false)
        // Slab memory has no guard pages, so compiled code checks bounds. A failed check raises a
        // signal, because a call in its place would make the compiler spill registers around it.
        .with_host_memory(Arc::new(BindingCreator))
        .memory_init_cow(false)
        .memory_reservation(0)
        .memory_reservation_for_growth(0)
        .memory_guard_size(0)
        .guard_before_linear_memory(false);
    // SAFETY: this mitigation hides speculative reads from a guest's timing, and a guest has no clock.
    unsafe { config.cranelift_flag_set("enable_heap_access_spectre_mitigation", "false") };
    Engine::new(&config)
}

fn check_module_size(name: &'static str, module: &[u8]) -> Result<(), ValidationError> {
    if module.len() <= MAX_MODULE_BYTES {
        return Ok(());
    }
    Err(ValidationError::TooLarge { name, size_bytes: module.len(), limit_bytes: MAX_MODULE_BYTES })
}

impl Runtime {
    pub fn new(config: RuntimeConfig) -> Result<Self, RuntimeError> {
        Self::with_engine(config, create_engine(false)?)
    }

    /// Returns a runtime whose calls a [`crate::CallMonitor`] can cancel. Its code is slower, because
    /// each loop and function checks for an interruption.
    pub fn new_interruptible(config: RuntimeConfig) -> Result<Self, RuntimeError> {
        Self::with_engine(config, create_engine(true)?)
    }

    /// Makes each running call check whether its monitor has cancelled it.
    pub fn interrupt_calls(&self) {
        self.0.linker.engine().increment_epoch();
    }

    fn with_engine(config: RuntimeConfig, engine: Engine) -> Result<Self, RuntimeError> {
        Ok(Self(Arc::new(RuntimeData {
            linker: create_linker(&engine)?,
            disk_cache: config.cache_directory.map(CompileCache::new),
            modules: Mutex::default(),
        })))
    }

    /// Validates, instruments, compiles and starts a binary or text module. Blocks.
    pub fn prepare_module(
        &self,
        source: &[u8],
        limits: &GuestLimits,
    ) -> Result<PreparedModule, ModuleError> {
        check_limits(limits)?;
        check_module_size("module", source)?;
        let binary = wat::parse_bytes(strip_byte_order_mark(source))
            .map_err(|error| ValidationError::InvalidText(error.to_string()))?;
        let bytes = instrument_module(&binary)?;
        check_sandbox_version(&bytes, limits)?;
        check_module_size("instrumented module", &bytes)?;
        // Instrumentation can push a function past the engine's limits on size and locals.
        Module::validate(self.0.linker.engine(), &bytes).map_err(|error| {
            ValidationError::Invalid(format!("after instrumentation: {error:#}"))
        })?;
        let module_hash = Digest::from_content(&bytes);
        match self.compile_module(module_hash, &bytes)?.run_start(compute_input_budget(limits)) {
            Err(RuntimeError::StartFailed(reason)) => return Err(ModuleError::StartFailed(reason)),
            result => result?,
        };
        let source_hash = Digest::from_content(source);
        Ok(PreparedModule { bytes: bytes.into(), module_hash, source_hash })
    }

    /// Compiles the instrumented `module` of `deployment`, or loads it from a cache. Blocks.
    pub fn load_program(
        &self,
        deployment: &Deployment,
        module: &[u8],
    ) -> Result<Program, RuntimeError> {
        let (expected, actual) = (deployment.module_hash, Digest::from_content(module));
        if actual != expected {
            return Err(RuntimeError::ModuleMismatch { expected, actual });
        }
        check_limits(&deployment.limits)
            .map_err(|error| RuntimeError::StartFailed(error.to_string()))?;
        let compiled = self.compile_module(actual, module);
        if compiled.as_ref().is_ok_and(|compiled| compiled.has_table_imports()) {
            // An export can carry any module, and only a verified one never writes to a shared table.
            verify_deployment(module, &deployment.limits)
                .map_err(|cause| RuntimeError::InvalidModule(cause.to_string()))?;
        }
        compiled.and_then(|compiled| Program::new(deployment.clone(), compiled)).map_err(|error| {
            // Version 1 of the metadata group stored modules without verifying them.
            match verify_deployment(module, &deployment.limits) {
                Ok(()) => error,
                Err(cause) => RuntimeError::InvalidModule(cause.to_string()),
            }
        })
    }

    /// Prepares `source` and loads it as deployment `id`, for a local run. Blocks.
    pub fn load_source(
        &self,
        source: &[u8],
        id: DeploymentId,
        limits: GuestLimits,
    ) -> Result<Program, ModuleError> {
        let prepared = self.prepare_module(source, &limits)?;
        Ok(self.load_program(&prepared.create_deployment(id, limits), &prepared.bytes)?)
    }

    fn compile_module(
        &self,
        hash: Digest,
        bytes: &[u8],
    ) -> Result<Arc<CompiledModule>, RuntimeError> {
        let cell = self.find_module_cell(hash);
        let mut cell = cell.lock().expect("no panic holds the lock");
        if let Some(module) = &*cell {
            return Ok(module.clone());
        }
        let engine = self.0.linker.engine();
        let (code, data_image) = DataImage::extract_from(bytes);
        let code = optimize_module(&code)
            .map_err(|error| RuntimeError::InvalidModule(error.to_string()))?;
        let module = match &self.0.disk_cache {
            Some(cache) => cache.load_or_compile(engine, &code)?,
            None => Module::from_binary(engine, &code)?,
        };
        let module = CompiledModule::new(self.0.linker.instantiate_pre(&module)?, data_image)?;
        Ok(cell.insert(Arc::new(module)).clone())
    }

    fn find_module_cell(&self, hash: Digest) -> ModuleCell {
        let mut modules = self.0.modules.lock().expect("no panic holds the lock");
        let index = modules.iter().position(|(candidate, _)| *candidate == hash);
        let cell = index.and_then(|index| modules.remove(index)).unwrap_or_default().1;
        if modules.len() >= MEMORY_CACHE_MODULE_COUNT {
            modules.pop_front();
        }
        modules.push_back((hash, cell.clone()));
        cell
    }
}
