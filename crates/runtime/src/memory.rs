//! A guest's linear memory, and the memories that Wasmtime sees: a bound one and the undo arena.

use std::{
    cell::Cell,
    ops::Range,
    ptr::NonNull,
    sync::{
        Arc,
        atomic::{AtomicPtr, Ordering::Relaxed},
    },
};

use tailfold_module::undo::ARENA_BYTES;
use wasmtime::{LinearMemory, MemoryCreator, MemoryType};

use crate::{
    PAGE_BYTES, RuntimeError, WASM_PAGE_BYTES,
    data_image::DataImage,
    region::{Region, discard_pages, is_zero_page},
    table_window::NEXT_EXTENT,
    undo::{Arena, UndoLog},
};

/// A linear memory on which a call can run.
pub struct GuestMemory {
    region: Region,
    size_bytes: usize,
}

impl GuestMemory {
    pub fn new(size_bytes: usize, image: &Arc<DataImage>) -> Result<Self, RuntimeError> {
        let mut region = Region::allocate(size_bytes)?;
        region.load_image(image)?;
        Ok(Self { region, size_bytes })
    }

    #[inline]
    pub fn get_bytes(&self) -> &[u8] {
        &self.region.as_slice()[..self.size_bytes]
    }

    #[inline]
    pub fn get_bytes_mut(&mut self) -> &mut [u8] {
        &mut self.region.as_mut_slice()[..self.size_bytes]
    }

    /// Returns the size of the constants that the memory shares with others.
    pub fn get_shared_bytes(&self) -> usize {
        self.region.get_shared_range().len()
    }

    /// Allocates the RAM of `range`, which the caller overwrites next.
    pub fn populate_range(&mut self, range: Range<usize>) {
        self.region.populate_range(range, self.size_bytes);
    }

    /// Frees the RAM at each of the sorted `addresses` whose host page is zero and private.
    pub fn discard_zero_pages(&mut self, addresses: impl Iterator<Item = usize>) {
        let (shared, page_bytes) = (self.region.get_shared_range(), rustix::param::page_size());
        let bytes = self.region.as_mut_slice();
        let is_unused = |page: &usize| {
            !shared.contains(&(page * page_bytes))
                && bytes[page * page_bytes..][..page_bytes].chunks(PAGE_BYTES).all(is_zero_page)
        };
        let pages: Vec<_> =
            addresses.map(|address| address / page_bytes).filter(is_unused).collect();
        for run in pages.chunk_by(|page, next| *next <= page + 1) {
            discard_pages(&mut bytes[run[0] * page_bytes..(run[run.len() - 1] + 1) * page_bytes]);
        }
    }

    /// The memory must be zero from `size_bytes` on.
    #[inline]
    pub fn set_size(&mut self, size_bytes: usize) -> Result<(), RuntimeError> {
        if size_bytes > self.region.get_capacity_bytes() {
            self.region.grow_capacity(size_bytes, self.size_bytes)?;
        }
        self.size_bytes = size_bytes;
        Ok(())
    }

    /// Restores the content and the size from before the call of `undo_log`, which is flushed.
    pub fn roll_back(&mut self, undo_log: &UndoLog) {
        let bytes = self.get_bytes_mut();
        for (page, image) in undo_log.list_images() {
            bytes[page * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(image);
        }
        match &mut bytes[undo_log.get_original_memory_bytes()..] {
            // The first allocation of a query or a rejection is not worth a system call.
            added if added.len() <= WASM_PAGE_BYTES => {
                let pages = added.chunks_mut(PAGE_BYTES);
                pages.filter(|page| !is_zero_page(page)).for_each(|page| page.fill(0));
            }
            added => discard_pages(added),
        }
        self.size_bytes = undo_log.get_original_memory_bytes();
    }
}

/// Names the memory that a Wasmtime instance uses. It is null outside [`Self::run_bound`].
#[derive(Clone, Default)]
pub struct MemoryBinding(Arc<AtomicPtr<GuestMemory>>);

thread_local! {
    /// Wasmtime passes no context to a [`MemoryCreator`].
    static NEXT_BINDING: Cell<Option<MemoryBinding>> = const { Cell::new(None) };
}

impl MemoryBinding {
    /// Becomes the guest memory of the thread's next instantiation.
    pub fn prepare_instantiation(&self) {
        NEXT_BINDING.set(Some(self.clone()));
    }

    /// Lends `memory` to the instance while `function` runs.
    #[inline]
    pub fn run_bound<T>(&self, memory: &mut GuestMemory, function: impl FnOnce() -> T) -> T {
        struct Guard<'a>(&'a AtomicPtr<GuestMemory>);
        impl Drop for Guard<'_> {
            fn drop(&mut self) {
                self.0.store(std::ptr::null_mut(), Relaxed);
            }
        }
        let _guard = Guard(&self.0);
        self.0.store(memory, Relaxed);
        function()
    }

    /// # Safety
    ///
    /// Only Wasmtime and the host functions may call this, within a use of the instance's store.
    /// The result must not outlive their call.
    #[inline]
    pub unsafe fn get_memory<'a>(&self) -> Option<&'a mut GuestMemory> {
        // SAFETY: `run_bound` borrows the memory exclusively, and a store has one user at a time.
        unsafe { self.0.load(Relaxed).as_mut() }
    }
}

// SAFETY: the bound region is mapped for `byte_capacity` bytes. The executor makes Wasmtime reload
// its address and size before guest code runs. The engine has no guard pages or reservations.
unsafe impl LinearMemory for MemoryBinding {
    fn byte_size(&self) -> usize {
        // SAFETY: Wasmtime is the caller.
        unsafe { self.get_memory() }.map_or(0, |memory| memory.size_bytes)
    }

    fn byte_capacity(&self) -> usize {
        // SAFETY: Wasmtime is the caller.
        unsafe { self.get_memory() }.map_or(0, |memory| memory.region.get_capacity_bytes())
    }

    fn grow_to(&mut self, size_bytes: usize) -> wasmtime::Result<()> {
        // SAFETY: Wasmtime is the caller.
        Ok(unsafe { self.get_memory() }
            .expect("only a call grows a memory")
            .set_size(size_bytes)?)
    }

    fn as_ptr(&self) -> *mut u8 {
        // SAFETY: Wasmtime is the caller.
        let memory = unsafe { self.get_memory() };
        memory.map_or(NonNull::dangling().as_ptr(), |memory| memory.region.as_ptr())
    }
}

// SAFETY: the arena is mapped for the life of the process. Instances alias it, but instrumented
// code writes only to its thread's slot and never reads the arena.
unsafe impl LinearMemory for &'static Arena {
    fn byte_size(&self) -> usize {
        ARENA_BYTES
    }

    fn byte_capacity(&self) -> usize {
        ARENA_BYTES
    }

    fn grow_to(&mut self, _size_bytes: usize) -> wasmtime::Result<()> {
        wasmtime::bail!("the undo arena has a fixed size")
    }

    fn as_ptr(&self) -> *mut u8 {
        Arena::as_ptr(self)
    }
}

pub struct BindingCreator;

// SAFETY: each bound memory has at least its module's initial size, and a request for guard pages or
// a reservation is refused.
unsafe impl MemoryCreator for BindingCreator {
    fn new_memory(
        &self,
        memory_type: MemoryType,
        minimum: usize,
        maximum: Option<usize>,
        reserved_bytes: Option<usize>,
        guard_bytes: usize,
    ) -> Result<Box<dyn LinearMemory>, String> {
        assert_eq!((reserved_bytes.unwrap_or(0), guard_bytes), (0, 0));
        if memory_type.page_size() == WASM_PAGE_BYTES as u64 {
            let binding = NEXT_BINDING.take().ok_or("the module has a second guest memory")?;
            return match binding.byte_size() == minimum {
                true => Ok(Box::new(binding)),
                false => Err("the module does not export its guest memory".into()),
            };
        }
        if minimum == 0 {
            return Ok(Box::new(NEXT_EXTENT.take().ok_or("the module has a second table memory")?));
        }
        if (minimum, maximum) != (ARENA_BYTES, Some(ARENA_BYTES)) {
            return Err(format!(
                "invalid undo arena: size_bytes={minimum}, expected_bytes={ARENA_BYTES}"
            ));
        }
        Ok(Box::new(Arena::get_shared().map_err(|error| error.to_string())?))
    }
}
