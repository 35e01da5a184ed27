//! Linear memories without guard pages, so that a process holds hundreds of thousands of them.
//!
//! Linux limits a process to about 65,000 mappings. Small memories therefore share slabs, and only
//! a memory above the largest slot size has a mapping of its own. Compiled code checks bounds
//! explicitly.
//!
//! # Invariants
//!
//! - A new region is zero, and so is every byte of a memory's region past its current size.

use std::{
    cell::Cell,
    ptr::null_mut,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use rustix::mm::{self, Advice, MapFlags, MremapFlags, ProtFlags};
use wasmtime::{LinearMemory, MemoryCreator, MemoryType};

use crate::{
    PAGE_BYTES, RuntimeError, WASM_PAGE_BYTES,
    undo::{ARENA_BYTES, Arena},
};

const SLOT_SIZES_BYTES: [usize; 2] = [256 << 10, 2 << 20];
const SLAB_BYTES: usize = 64 << 20;

/// The addresses of the free slots of each size. Slabs are never unmapped.
static FREE_SLOTS: [Mutex<Vec<usize>>; SLOT_SIZES_BYTES.len()] =
    [const { Mutex::new(Vec::new()) }; _];

fn create_allocation_error(size_bytes: usize, error: rustix::io::Errno) -> RuntimeError {
    RuntimeError::Host(format!("cannot allocate guest memory: size_bytes={size_bytes}: {error}"))
}

fn map_anonymous(size_bytes: usize) -> Result<usize, RuntimeError> {
    let (protection, flags) =
        (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
    // SAFETY: a mapping at an address of the kernel's choice aliases nothing.
    let pointer = unsafe { mm::mmap_anonymous(null_mut(), size_bytes, protection, flags) }
        .map_err(|error| create_allocation_error(size_bytes, error))?;
    // Guests touch few pages, which huge pages would inflate. A kernel without them fails this.
    // SAFETY: the advice does not change the mapping's content.
    let _ = unsafe { mm::madvise(pointer, size_bytes, Advice::LinuxNoHugepage) };
    Ok(pointer as usize)
}

/// Zeroes `bytes`, which is a whole number of WebAssembly pages of a region, and frees its RAM.
pub fn discard_pages(bytes: &mut [u8]) {
    // SAFETY: the range is exclusively borrowed, private and anonymous, so it reads as zero after.
    let result =
        unsafe { mm::madvise(bytes.as_mut_ptr().cast(), bytes.len(), Advice::LinuxDontNeed) };
    if result.is_err() {
        bytes.fill(0);
    }
}

pub fn is_zero_page(page: &[u8]) -> bool {
    static ZERO_PAGE: [u8; PAGE_BYTES] = [0; PAGE_BYTES];
    page == ZERO_PAGE
}

/// A slab slot or a dedicated mapping.
pub struct Region {
    address: usize,
    capacity_bytes: usize,
}

impl Region {
    pub fn allocate(size_bytes: usize) -> Result<Self, RuntimeError> {
        let Some(class) = Self::find_slot_class(size_bytes) else {
            let capacity_bytes = size_bytes.next_power_of_two();
            return Ok(Self { address: map_anonymous(capacity_bytes)?, capacity_bytes });
        };
        let capacity_bytes = SLOT_SIZES_BYTES[class];
        let mut free_slots = FREE_SLOTS[class].lock().expect("no panic holds the lock");
        if free_slots.is_empty() {
            let slab = map_anonymous(SLAB_BYTES)?;
            free_slots.extend((slab..slab + SLAB_BYTES).step_by(capacity_bytes).rev());
        }
        Ok(Self { address: free_slots.pop().expect("a slab has slots"), capacity_bytes })
    }

    fn find_slot_class(size_bytes: usize) -> Option<usize> {
        SLOT_SIZES_BYTES.iter().position(|&slot_bytes| size_bytes <= slot_bytes)
    }

    pub fn as_ptr(&self) -> *mut u8 {
        self.address as *mut u8
    }

    fn as_mut_slice(&mut self) -> &mut [u8] {
        // SAFETY: the region owns this mapped range.
        unsafe { std::slice::from_raw_parts_mut(self.as_ptr(), self.capacity_bytes) }
    }

    /// Raises the capacity to at least `size_bytes`, preserving the first `used_bytes`.
    fn reserve(&mut self, size_bytes: usize, used_bytes: usize) -> Result<(), RuntimeError> {
        if size_bytes <= self.capacity_bytes {
            return Ok(());
        }
        if Self::find_slot_class(self.capacity_bytes).is_none() {
            let capacity_bytes = size_bytes.next_power_of_two();
            // SAFETY: the region owns the whole mapping, and Wasmtime reloads its address.
            let pointer = unsafe {
                mm::mremap(
                    self.as_ptr().cast(),
                    self.capacity_bytes,
                    capacity_bytes,
                    MremapFlags::MAYMOVE,
                )
            };
            self.address =
                pointer.map_err(|error| create_allocation_error(size_bytes, error))? as usize;
            self.capacity_bytes = capacity_bytes;
            return Ok(());
        }
        let mut larger = Self::allocate(size_bytes)?;
        let source_pages = self.as_mut_slice()[..used_bytes].chunks_exact(PAGE_BYTES);
        for (source, target) in source_pages.zip(larger.as_mut_slice().chunks_exact_mut(PAGE_BYTES))
        {
            if !is_zero_page(source) {
                target.copy_from_slice(source);
            }
        }
        *self = larger;
        Ok(())
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        if let Some(class) = Self::find_slot_class(self.capacity_bytes) {
            discard_pages(self.as_mut_slice());
            FREE_SLOTS[class].lock().expect("no panic holds the lock").push(self.address);
            return;
        }
        // SAFETY: the region owns the whole mapping, and nothing borrows it.
        if let Err(error) = unsafe { mm::munmap(self.as_ptr().cast(), self.capacity_bytes) } {
            tracing::warn!(%error, size_bytes = self.capacity_bytes, "cannot unmap guest memory");
        }
    }
}

/// A guest memory's size, shared with its instance so that a rollback can lower it.
pub type SharedSize = Arc<AtomicUsize>;

thread_local! {
    static CREATED_SIZE: Cell<Option<SharedSize>> = const { Cell::new(None) };
}

/// Returns the size of the guest memory that this thread created last.
pub fn take_created_size() -> Option<SharedSize> {
    CREATED_SIZE.take()
}

struct GuestMemory {
    region: Region,
    size_bytes: SharedSize,
}

// SAFETY: the region is mapped for `byte_capacity` bytes and moves only when growth exceeds that.
// The engine is configured without guard pages or reservations.
unsafe impl LinearMemory for GuestMemory {
    fn byte_size(&self) -> usize {
        self.size_bytes.load(Relaxed)
    }

    fn byte_capacity(&self) -> usize {
        self.region.capacity_bytes
    }

    fn grow_to(&mut self, size_bytes: usize) -> wasmtime::Result<()> {
        self.region.reserve(size_bytes, self.byte_size())?;
        self.size_bytes.store(size_bytes, Relaxed);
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
            let region = Region::allocate(minimum).map_err(|error| error.to_string())?;
            let size_bytes = SharedSize::new(minimum.into());
            CREATED_SIZE.set(Some(size_bytes.clone()));
            return Ok(Box::new(GuestMemory { region, size_bytes }));
        }
        if (minimum, maximum) != (ARENA_BYTES, Some(ARENA_BYTES)) {
            return Err(format!(
                "invalid undo arena: size_bytes={minimum}, expected_bytes={ARENA_BYTES}"
            ));
        }
        Ok(Box::new(Arena::get_shared().map_err(|error| error.to_string())?))
    }
}
