//! One Wasmtime instance of an instrumented module, which runs the calls of many workloads.
//!
//! Validation refuses every instruction that changes a table or a segment, so a guest's state is its
//! memory and its mutable globals. Each call brings both.

use std::sync::Arc;

use tailfold_module::format::{
    Counter, DISPATCH_EXPORT, Entry, GLOBAL_EXPORT_PREFIX, HostFunction, MEMORY_EXPORT,
    TABLE_MEMORY_EXPORT,
};
use tailfold_protocol::version::FormatVersion;
use wasmtime::{Global, InstancePre, Memory, Store, Trap, TypedFunc, Val};

use crate::{
    RuntimeError, WASM_PAGE_BYTES,
    call::{Budget, Call, Fault, HostState, OUT_OF_MEMORY_REASON},
    data_image::DataImage,
    memory::{GuestMemory, MemoryBinding},
    monitor::check_monitor,
    native_stack::run_on_guest_stack,
    table_window::TableWindow,
};

type Dispatcher = TypedFunc<(u32, u32, u64, i64, i64, u32, u32), (i64, u32)>;

/// A compiled module, linked to the host functions.
pub struct CompiledModule {
    template: InstancePre<HostState>,
    data_image: Arc<DataImage>,
    min_memory_bytes: usize,
}

fn create_export_error(name: &str) -> RuntimeError {
    RuntimeError::Host(format!("the instrumented module has no valid export `{name}`"))
}

impl CompiledModule {
    pub fn new(
        template: InstancePre<HostState>,
        data_image: DataImage,
    ) -> Result<Self, RuntimeError> {
        let export = template.module().get_export(MEMORY_EXPORT);
        let memory_type = (export.as_ref().and_then(|export| export.memory()))
            .filter(|memory_type| memory_type.page_size() == WASM_PAGE_BYTES as u64)
            .ok_or_else(|| create_export_error(MEMORY_EXPORT))?;
        let min_memory_bytes = memory_type.minimum() as usize * WASM_PAGE_BYTES;
        Ok(Self { template, data_image: data_image.into(), min_memory_bytes })
    }

    /// Returns whether the module can use timers, messages or its key.
    pub fn has_effect_imports(&self) -> bool {
        self.template.module().imports().len() > HostFunction::BASIC_COUNT
    }

    pub fn has_table_imports(&self) -> bool {
        self.template.module().imports().len() > HostFunction::EFFECT_COUNT
    }

    pub fn has_entry(&self, entry: Entry) -> bool {
        self.template.module().get_export_index(entry.get_name()).is_some()
    }

    /// Returns a memory that holds only the data image.
    pub fn create_memory(&self) -> Result<GuestMemory, RuntimeError> {
        GuestMemory::new(self.min_memory_bytes, &self.data_image)
    }

    /// Runs the start function within `budget`, and returns the memory and the globals after it.
    pub fn run_start(&self, budget: Budget) -> Result<(GuestMemory, Vec<u128>), RuntimeError> {
        let (mut executor, mut memory) = Executor::new(self)?;
        let fault = if self.min_memory_bytes as u64 > budget.memory_bytes {
            Some(Fault::Memory(budget.memory_bytes))
        } else if self.has_entry(Entry::Start) {
            let mut call = Call::new(&[], &[], budget)?;
            executor.run_call(&mut memory, &mut call, Entry::Start, 0, 0)?.fault
        } else {
            None
        };
        match fault {
            Some(fault) => Err(RuntimeError::StartFailed(fault.to_string())),
            None => Ok((memory, executor.global_values)),
        }
    }
}

pub struct CallResult {
    pub gas_used: u64,
    pub fault: Option<Fault>,
}

pub struct Executor {
    store: Store<HostState>,
    instance: wasmtime::Instance,
    dispatcher: Dispatcher,
    memory: Memory,
    binding: MemoryBinding,
    min_memory_bytes: usize,
    /// The address and the size of the memory, as compiled code knows them.
    published_extent: (usize, usize),
    /// The mutable guest globals, and their bits.
    globals: Vec<Global>,
    global_values: Vec<u128>,
}

fn get_extent(memory: &GuestMemory) -> (usize, usize) {
    (memory.get_bytes().as_ptr().addr(), memory.get_bytes().len())
}

impl Executor {
    /// Also returns the memory after the instantiation, which precedes the start function.
    pub fn new(module: &CompiledModule) -> Result<(Self, GuestMemory), RuntimeError> {
        let (binding, mut guest_memory) = (MemoryBinding::default(), module.create_memory()?);
        let table_window = TableWindow::prepare_instantiation();
        let state = HostState { context: None, binding: binding.clone(), table_window };
        let mut store = Store::new(module.template.module().engine(), state);
        store.limiter(|state| state);
        store.epoch_deadline_callback(|_| {
            check_monitor(|monitor| !monitor.is_cancelled())?;
            Ok(wasmtime::UpdateDeadline::Continue(1))
        });
        binding.prepare_instantiation();
        let instance = binding
            .run_bound(&mut guest_memory, || module.template.instantiate(&mut store))
            .map_err(|error| match error.downcast_ref().copied().and_then(Fault::from_trap) {
                Some(fault) => RuntimeError::StartFailed(fault.to_string()),
                None => error.into(),
            })?;
        store.data_mut().table_window.memory = instance.get_memory(&mut store, TABLE_MEMORY_EXPORT);
        let names = module.template.module().exports().map(|export| export.name());
        let globals: Vec<_> = (names.filter(|name| name.starts_with(GLOBAL_EXPORT_PREFIX)))
            .filter_map(|name| instance.get_global(&mut store, name))
            .collect();
        let mut executor = Self {
            instance,
            dispatcher: instance.get_typed_func(&mut store, DISPATCH_EXPORT)?,
            memory: instance.get_memory(&mut store, MEMORY_EXPORT).expect("the module exports it"),
            binding,
            min_memory_bytes: module.min_memory_bytes,
            published_extent: get_extent(&guest_memory),
            global_values: vec![0; globals.len()],
            globals,
            store,
        };
        executor.read_globals();
        Ok((executor, guest_memory))
    }

    /// Leaves the call's writes in `memory` and in the globals, also after a fault.
    #[inline]
    pub fn run_call(
        &mut self,
        memory: &mut GuestMemory,
        call: &mut Call,
        entry: Entry,
        offset: u64,
        timestamp_us: i64,
    ) -> Result<CallResult, RuntimeError> {
        let (Budget { gas, stack_size, .. }, extent) = (call.budget, get_extent(memory));
        // Compiled code omits the bounds checks of addresses below the minimum.
        assert!(extent.1 >= self.min_memory_bytes, "the memory is below its module's minimum");
        let cursor = call.undo_log.begin_call(extent.1);
        let length = call.get_readable_range().len() as u32;
        let arguments =
            (entry as u32, length, offset, timestamp_us, gas as i64, stack_size, cursor);
        self.store.data_mut().context = call.0.take();
        let result = self.binding.run_bound(memory, || {
            if extent != self.published_extent {
                // Growth by zero pages makes Wasmtime publish the extent to compiled code.
                self.memory.grow(&mut self.store, 0).expect("growth by zero allocates nothing");
            }
            run_on_guest_stack(|| self.dispatcher.call(&mut self.store, arguments))
        });
        call.0 = self.store.data_mut().context.take();
        self.published_extent = get_extent(memory);
        if self.store.data().table_window.get_table().is_some() {
            TableWindow::set_table(&mut self.store, None)?;
        }
        self.read_globals();
        match result {
            Ok((remaining_gas @ 0.., cursor)) => {
                call.undo_cursor = cursor;
                Ok(CallResult { gas_used: gas - remaining_gas as u64, fault: None })
            }
            _ => self.classify_failure(call, result.err(), memory.get_bytes().len()),
        }
    }

    #[cold]
    fn classify_failure(
        &mut self,
        call: &mut Call,
        error: Option<wasmtime::Error>,
        memory_bytes: usize,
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
                    && call.budget.sandbox_version >= FormatVersion::V2
                    && (call.budget.sandbox_version < FormatVersion::V4
                        || call.has_refused_growth) =>
            {
                Fault::Memory(memory_bytes as u64)
            }
            fault => fault,
        };
        let gas_used = call.budget.gas.saturating_sub(remaining_gas.max(0) as u64);
        Ok(CallResult { gas_used, fault: Some(fault) })
    }

    fn read_counter(&mut self, counter: Counter) -> Result<i64, RuntimeError> {
        let global = self.instance.get_global(&mut self.store, counter.get_name());
        match global.map(|global| global.get(&mut self.store)) {
            Some(Val::I32(value)) => Ok(value.into()),
            Some(Val::I64(value)) => Ok(value),
            _ => Err(create_export_error(counter.get_name())),
        }
    }

    #[inline]
    fn read_globals(&mut self) {
        for (global, bits) in self.globals.iter().zip(&mut self.global_values) {
            *bits = match global.get(&mut self.store) {
                Val::I32(value) => (value as u32).into(),
                Val::I64(value) => (value as u64).into(),
                Val::F32(bits) => bits.into(),
                Val::F64(bits) => bits.into(),
                value => value.v128().map_or(0, |vector| vector.as_u128()),
            };
        }
    }

    /// Returns the bits of each mutable guest global.
    #[inline]
    pub fn get_globals(&self) -> &[u128] {
        &self.global_values
    }

    #[inline]
    pub fn set_globals(&mut self, values: &[u128]) -> Result<(), RuntimeError> {
        if values == self.global_values {
            return Ok(());
        }
        for (global, &bits) in self.globals.iter().zip(values) {
            let value = match global.get(&mut self.store) {
                Val::I32(_) => Val::I32(bits as i32),
                Val::I64(_) => Val::I64(bits as i64),
                Val::F32(_) => Val::F32(bits as u32),
                Val::F64(_) => Val::F64(bits as u64),
                _ => Val::V128(bits.into()),
            };
            global.set(&mut self.store, value)?;
        }
        self.read_globals();
        Ok(())
    }
}
