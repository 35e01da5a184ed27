//! One Wasmtime instance of an instrumented module: calls, rollback and access to its state.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use tailfold_module::format::{
    Counter, DISPATCH_EXPORT, Entry, GLOBAL_EXPORT_PREFIX, HostFunction, MEMORY_EXPORT,
};
use tailfold_protocol::{prefetch::prefetch_value, version::FormatVersion};
use wasmtime::{Global, InstancePre, Memory, Store, Trap, TypedFunc, Val};

use crate::{
    PAGE_BYTES, RuntimeError, WASM_PAGE_BYTES,
    call::{Budget, Call, Fault, HostState, OUT_OF_MEMORY_REASON},
    data_image::DataImage,
    memory::{self, Extent},
    monitor::check_monitor,
    native_stack::run_on_guest_stack,
    prefetch::WorkingSet,
    region::{discard_pages, is_zero_page},
};

type Dispatcher = TypedFunc<(u32, u32, u64, i64, i64, u32, u32), (i64, u32)>;

/// A compiled module, linked to the host functions.
pub struct CompiledModule {
    template: InstancePre<HostState>,
    global_names: Vec<String>,
    data_image: Arc<DataImage>,
}

impl CompiledModule {
    pub fn new(template: InstancePre<HostState>, data_image: DataImage) -> Self {
        let names = template.module().exports().map(|export| export.name());
        let global_names = names.filter(|name| name.starts_with(GLOBAL_EXPORT_PREFIX));
        Self {
            global_names: global_names.map(String::from).collect(),
            template,
            data_image: data_image.into(),
        }
    }

    /// Returns whether the module can use timers, messages or its key.
    pub fn has_effect_imports(&self) -> bool {
        self.template.module().imports().len() > HostFunction::BASIC_COUNT
    }

    pub fn has_entry(&self, entry: Entry) -> bool {
        self.template.module().get_export_index(entry.get_name()).is_some()
    }
}

pub struct CallResult {
    pub gas_used: u64,
    /// After a fault the caller must roll back or drop the instance.
    pub fault: Option<Fault>,
}

pub struct Instance {
    store: Store<HostState>,
    dispatcher: Dispatcher,
    memory: Memory,
    memory_bytes: usize,
    instance: wasmtime::Instance,
    extent: Arc<Extent>,
    working_set: WorkingSet,
}

fn create_export_error(name: &str) -> RuntimeError {
    RuntimeError::Host(format!("the instrumented module has no valid export `{name}`"))
}

impl Instance {
    /// Instantiates `module` and runs its start function within `budget`.
    pub fn new(module: &CompiledModule, budget: Budget) -> Result<Self, RuntimeError> {
        let mut store = Store::new(module.template.module().engine(), HostState::default());
        store.limiter(|state| state);
        store.epoch_deadline_callback(|_| {
            check_monitor(|monitor| !monitor.is_cancelled())?;
            Ok(wasmtime::UpdateDeadline::Continue(1))
        });
        let (instance, extent) = memory::create_with_image(&module.data_image, || {
            module.template.instantiate(&mut store)
        });
        let instance = instance.map_err(|error| {
            match error.downcast_ref().copied().and_then(Fault::from_trap) {
                Some(fault) => RuntimeError::StartFailed(fault.to_string()),
                None => error.into(),
            }
        })?;
        let (memory, extent) = instance
            .get_memory(&mut store, MEMORY_EXPORT)
            .zip(extent)
            .ok_or_else(|| create_export_error(MEMORY_EXPORT))?;
        store.data_mut().extent = Some(extent.clone());
        let memory_bytes = memory.data_size(&store);
        if memory_bytes as u64 > budget.memory_bytes {
            return Err(RuntimeError::StartFailed(Fault::Memory(budget.memory_bytes).to_string()));
        }
        let dispatcher: Dispatcher = instance.get_typed_func(&mut store, DISPATCH_EXPORT)?;
        let function_address = dispatcher.func().to_raw(&mut store) as usize;
        let working_set =
            WorkingSet::new(std::ptr::from_ref(store.data()) as usize, function_address);
        let mut instance =
            Self { store, dispatcher, memory, memory_bytes, instance, extent, working_set };
        if module.has_entry(Entry::Start) {
            let mut call = Call::new(&[], &[], budget)?;
            if let Some(fault) = instance.run_call(&mut call, Entry::Start, 0, 0)?.fault {
                return Err(RuntimeError::StartFailed(fault.to_string()));
            }
        }
        Ok(instance)
    }

    #[inline]
    pub fn prefetch_lines(&self) {
        prefetch_value(&*self.extent);
        self.working_set.prefetch_lines();
    }

    #[inline]
    pub fn run_call(
        &mut self,
        call: &mut Call,
        entry: Entry,
        offset: u64,
        timestamp_us: i64,
    ) -> Result<CallResult, RuntimeError> {
        let Budget { gas, stack_size, .. } = call.budget;
        let cursor = call.undo_log.begin_call(self.memory_bytes);
        let length = call.get_readable_range().len() as u32;
        let arguments =
            (entry as u32, length, offset, timestamp_us, gas as i64, stack_size, cursor);
        self.store.data_mut().context = call.0.take();
        let result = run_on_guest_stack(|| self.dispatcher.call(&mut self.store, arguments));
        call.0 = self.store.data_mut().context.take();
        self.memory_bytes = self.extent.size_bytes.load(Relaxed);
        match result {
            Ok((remaining_gas @ 0.., cursor)) => {
                call.undo_cursor = cursor;
                if self.working_set.count_call() {
                    let written = call.undo_log.list_written_ranges(cursor);
                    self.working_set.record_writes(self.memory.data(&self.store), written);
                }
                Ok(CallResult { gas_used: gas - remaining_gas as u64, fault: None })
            }
            _ => self.classify_failure(call, result.err()),
        }
    }

    #[cold]
    fn classify_failure(
        &mut self,
        call: &mut Call,
        error: Option<wasmtime::Error>,
    ) -> Result<CallResult, RuntimeError> {
        let remaining_gas = self.read_counter(Counter::Gas)?;
        call.undo_cursor = self.read_counter(Counter::UndoCursor)? as u32;
        let trap = error.as_ref().and_then(|error| error.downcast_ref::<Trap>()).copied();
        let fault = match (error, trap.and_then(Fault::from_trap)) {
            (Some(error), None) => error.downcast::<Fault>()?,
            (_, Some(fault)) => fault,
            (None, None) => Fault::Gas(call.budget.gas),
        };
        let fault = if remaining_gas < 0 {
            Fault::Gas(call.budget.gas)
        } else if self.read_counter(Counter::Stack)? < 0 {
            Fault::Stack(call.budget.stack_size)
        } else if trap == Some(Trap::UnreachableCodeReached) {
            call.find_abort_reason().map_or(fault, Fault::Abort)
        } else {
            fault
        };
        let fault = match fault {
            Fault::Abort(reason)
                if reason == OUT_OF_MEMORY_REASON
                    && call.budget.sandbox_version >= FormatVersion::V2 =>
            {
                Fault::Memory(self.memory_bytes as u64)
            }
            fault => fault,
        };
        let gas_used = call.budget.gas.saturating_sub(remaining_gas.max(0) as u64);
        Ok(CallResult { gas_used, fault: Some(fault) })
    }

    fn find_global(&mut self, name: &str) -> Result<Global, RuntimeError> {
        self.instance.get_global(&mut self.store, name).ok_or_else(|| create_export_error(name))
    }

    fn read_counter(&mut self, counter: Counter) -> Result<i64, RuntimeError> {
        match self.find_global(counter.get_name())?.get(&mut self.store) {
            Val::I32(value) => Ok(value.into()),
            Val::I64(value) => Ok(value),
            _ => Err(create_export_error(counter.get_name())),
        }
    }

    /// Completes the page images in the undo log of `call`.
    pub fn flush_undo_log(&self, call: &mut Call) -> Result<(), RuntimeError> {
        let cursor = call.undo_cursor;
        call.undo_cursor = call.undo_log.flush_slot(self.get_memory(), cursor)?;
        Ok(())
    }

    /// Restores the memory, its size and the globals to their values before `call`.
    pub fn roll_back(&mut self, call: &mut Call) -> Result<(), RuntimeError> {
        self.flush_undo_log(call)?;
        let memory = self.memory.data_mut(&mut self.store);
        for (page, image) in call.undo_log.list_images() {
            memory[page * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(image);
        }
        let original_bytes = call.undo_log.get_original_memory_bytes();
        if memory.len() > original_bytes {
            match &mut memory[original_bytes..] {
                // The first allocation of a query or a rejection is not worth a system call.
                added if added.len() == WASM_PAGE_BYTES => {
                    let pages = added.chunks_mut(PAGE_BYTES);
                    pages.filter(|page| !is_zero_page(page)).for_each(|page| page.fill(0));
                }
                added => discard_pages(added),
            }
            self.shrink_memory(original_bytes)?;
        }
        self.dispatcher.call(&mut self.store, (Entry::RestoreGlobals as u32, 0, 0, 0, 0, 0, 0))?;
        Ok(())
    }

    /// Lowers the size of the memory, which must be zero from `size_bytes` on.
    pub fn shrink_memory(&mut self, size_bytes: usize) -> Result<(), RuntimeError> {
        // Growth by zero pages makes Wasmtime publish the lowered size to compiled code.
        self.extent.size_bytes.store(size_bytes, Relaxed);
        self.grow_memory(0)?;
        assert_eq!(self.memory_bytes, size_bytes);
        Ok(())
    }

    /// Adds `added_bytes`, a multiple of the WebAssembly page size, to the memory.
    pub fn grow_memory(&mut self, added_bytes: usize) -> Result<(), RuntimeError> {
        self.memory.grow(&mut self.store, (added_bytes / WASM_PAGE_BYTES) as u64)?;
        self.memory_bytes = self.memory.data_size(&self.store);
        Ok(())
    }

    #[inline]
    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn get_memory(&self) -> &[u8] {
        self.memory.data(&self.store)
    }

    pub fn get_memory_mut(&mut self) -> &mut [u8] {
        self.memory.data_mut(&mut self.store)
    }

    fn list_globals(&mut self, module: &CompiledModule) -> Vec<Global> {
        module.global_names.iter().filter_map(|name| self.find_global(name).ok()).collect()
    }

    /// Returns the bits of each mutable guest global.
    pub fn read_globals(&mut self, module: &CompiledModule) -> Vec<u128> {
        let globals = self.list_globals(module).into_iter();
        globals
            .map(|global| match global.get(&mut self.store) {
                Val::I32(value) => (value as u32).into(),
                Val::I64(value) => (value as u64).into(),
                Val::F32(bits) => bits.into(),
                Val::F64(bits) => bits.into(),
                value => value.v128().map_or(0, |vector| vector.as_u128()),
            })
            .collect()
    }

    pub fn write_globals(
        &mut self,
        module: &CompiledModule,
        values: &[u128],
    ) -> Result<(), RuntimeError> {
        let globals = self.list_globals(module);
        if globals.len() != values.len() {
            return Err(RuntimeError::InvalidSnapshot(format!(
                "global_count={}, expected_count={}",
                values.len(),
                globals.len()
            )));
        }
        for (global, &bits) in globals.into_iter().zip(values) {
            let value = match global.get(&mut self.store) {
                Val::I32(_) => Val::I32(bits as i32),
                Val::I64(_) => Val::I64(bits as i64),
                Val::F32(_) => Val::F32(bits as u32),
                Val::F64(_) => Val::F64(bits as u64),
                _ => Val::V128(bits.into()),
            };
            global.set(&mut self.store, value)?;
        }
        Ok(())
    }
}
