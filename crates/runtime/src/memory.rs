//! Provides Wasmtime with guest memories in [`Region`]s, and with the undo arena.

use std::{
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicPtr, AtomicUsize, Ordering::Relaxed},
    },
};

use tailfold_module::undo::ARENA_BYTES;
use wasmtime::{LinearMemory, MemoryCreator, MemoryType};

use crate::{WASM_PAGE_BYTES, data_image::DataImage, region::Region, undo::Arena};

/// A guest memory's address and size, shared with its instance. A rollback lowers the size, and host
/// functions avoid the cache misses of Wasmtime's own lookup.
pub struct Extent {
    address: AtomicPtr<u8>,
    pub size_bytes: AtomicUsize,
}

impl Extent {
    /// Valid until the memory grows, shrinks or is dropped.
    #[inline]
    pub fn get_bytes(&self) -> *mut [u8] {
        std::ptr::slice_from_raw_parts_mut(
            self.address.load(Relaxed),
            self.size_bytes.load(Relaxed),
        )
    }
}

thread_local! {
    static NEXT_IMAGE: Cell<Option<Arc<DataImage>>> = const { Cell::new(None) };
    static CREATED_EXTENT: Cell<Option<Arc<Extent>>> = const { Cell::new(None) };
}

/// Runs `instantiate`, whose guest memory starts with `image`, and also returns that memory's extent.
/// Wasmtime passes no context to a [`MemoryCreator`], so both travel in thread-local variables.
pub fn create_with_image<T>(
    image: &Arc<DataImage>,
    instantiate: impl FnOnce() -> T,
) -> (T, Option<Arc<Extent>>) {
    NEXT_IMAGE.set(Some(image.clone()));
    (instantiate(), CREATED_EXTENT.take())
}

struct GuestMemory {
    region: Region,
    extent: Arc<Extent>,
}

// SAFETY: the region is mapped for `byte_capacity` bytes and moves only when growth exceeds that.
// The engine is configured without guard pages or reservations.
unsafe impl LinearMemory for GuestMemory {
    fn byte_size(&self) -> usize {
        self.extent.size_bytes.load(Relaxed)
    }

    fn byte_capacity(&self) -> usize {
        self.region.get_capacity_bytes()
    }

    fn grow_to(&mut self, size_bytes: usize) -> wasmtime::Result<()> {
        self.region.reserve(size_bytes, self.byte_size())?;
        self.extent.address.store(self.region.as_ptr(), Relaxed);
        self.extent.size_bytes.store(size_bytes, Relaxed);
        Ok(())
    }

    fn as_ptr(&self) -> *mut u8 {
        self.region.as_ptr()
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

pub struct SlabCreator;

// SAFETY: each memory has at least `minimum` accessible bytes, and a request for guard pages or a
// reservation is refused.
unsafe impl MemoryCreator for SlabCreator {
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
            let image = NEXT_IMAGE.take().ok_or("the module has a second guest memory")?;
            let mut region = Region::allocate(minimum).map_err(|error| error.to_string())?;
            region.load_image(&image).map_err(|error| error.to_string())?;
            let extent =
                Arc::new(Extent { address: region.as_ptr().into(), size_bytes: minimum.into() });
            CREATED_EXTENT.set(Some(extent.clone()));
            return Ok(Box::new(GuestMemory { region, extent }));
        }
        if (minimum, maximum) != (ARENA_BYTES, Some(ARENA_BYTES)) {
            return Err(format!(
                "invalid undo arena: size_bytes={minimum}, expected_bytes={ARENA_BYTES}"
            ));
        }
        Ok(Box::new(Arena::get_shared().map_err(|error| error.to_string())?))
    }
}
