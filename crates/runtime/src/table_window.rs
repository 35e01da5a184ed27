//! The memory through which instrumented code loads from the open raw table.
//!
//! It has the address and the size of that table's one copy in the process, so Wasmtime's bounds check
//! is also the table's. It is empty at the start of each call.

use std::{
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicPtr, AtomicUsize, Ordering::Relaxed},
    },
};

use tailfold_table::Table;
use wasmtime::{AsContextMut, LinearMemory, Memory};

use crate::call::HostState;

/// What Wasmtime sees of a [`TableWindow`].
#[derive(Clone)]
pub struct WindowExtent(Arc<(AtomicPtr<u8>, AtomicUsize)>);

thread_local! {
    /// Wasmtime passes no context to a `MemoryCreator`.
    pub static NEXT_EXTENT: Cell<Option<WindowExtent>> = const { Cell::new(None) };
}

// SAFETY: the window owns the table that has these bytes, and publishes each change of them before guest
// code runs. The instrumenter emits only loads for this memory.
unsafe impl LinearMemory for WindowExtent {
    fn byte_size(&self) -> usize {
        self.0.1.load(Relaxed)
    }

    fn byte_capacity(&self) -> usize {
        self.byte_size()
    }

    fn grow_to(&mut self, _size_bytes: usize) -> wasmtime::Result<()> {
        wasmtime::bail!("a raw table has a fixed size")
    }

    fn as_ptr(&self) -> *mut u8 {
        self.0.0.load(Relaxed)
    }
}

pub struct TableWindow {
    extent: WindowExtent,
    table: Option<Table>,
    /// `None` if the module imports no table function.
    pub memory: Option<Memory>,
}

impl TableWindow {
    /// Returns the window of the thread's next instantiation.
    pub fn prepare_instantiation() -> Self {
        let extent = WindowExtent(Arc::new((AtomicPtr::new(std::ptr::dangling_mut()), 0.into())));
        NEXT_EXTENT.set(Some(extent.clone()));
        Self { extent, table: None, memory: None }
    }

    #[inline]
    pub fn get_table(&self) -> Option<&Table> {
        self.table.as_ref()
    }

    /// Shows a loaded raw `table` to the code of `store`, or no bytes.
    pub fn set_table(
        mut store: impl AsContextMut<Data = HostState>,
        table: Option<Table>,
    ) -> wasmtime::Result<()> {
        let mut store = store.as_context_mut();
        let window = &mut store.data_mut().table_window;
        let Some(memory) = window.memory else { wasmtime::bail!("the module has no table memory") };
        let bytes = table.as_ref().map(Table::get_bytes).transpose()?.unwrap_or_default();
        window.extent.0.0.store(bytes.as_ptr().cast_mut(), Relaxed);
        window.extent.0.1.store(bytes.len(), Relaxed);
        window.table = table;
        // Growth by zero pages makes Wasmtime publish the extent to compiled code.
        memory.grow(&mut store, 0).expect("growth by zero allocates nothing");
        Ok(())
    }
}
