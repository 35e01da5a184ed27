//! Address ranges for linear memories, without guard pages.
//!
//! Linux limits a process to about 65,000 mappings. Small memories therefore share slabs, and only
//! a memory above the largest slot size has a mapping of its own. Compiled code checks bounds
//! explicitly.
//!
//! # Invariants
//!
//! - Data images use at most the mappings that `vm.max_map_count` leaves above a reserve. Dedicated
//!   regions count too, and no memory becomes dense in one unless [`has_free_mappings`].
//! - A new region is zero, and so is every byte of a memory's region past its current size.
//! - A dedicated region is one kernel mapping from `tail_start` on, so that one `mremap` moves that part.

use std::{
    ffi::c_void,
    fs::{self, File},
    ops::Range,
    ptr::null_mut,
    sync::{
        Arc, LazyLock, Mutex,
        atomic::{AtomicIsize, Ordering::Relaxed},
    },
};

use rustix::mm::{self, Advice, MapFlags, MremapFlags, ProtFlags};

use crate::{PAGE_BYTES, RuntimeError, data_image::DataImage};

const SLOT_SIZES_BYTES: [usize; 3] = [256 << 10, 2 << 20, MAX_SLOT_BYTES];
/// Growth out of a slot copies the memory, which takes about 10 ms at this size.
pub const MAX_SLOT_BYTES: usize = 16 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const MIN_DENSE_RANGE_BYTES: usize = 128 << 10;
const SLOTS_PER_SLAB: usize = 64;
const PROTECTION: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);
const MAP_FLAGS: MapFlags = MapFlags::PRIVATE.union(MapFlags::NORESERVE);

/// The addresses of the free slots of each size. Slabs are never unmapped.
static FREE_SLOTS: [Mutex<Vec<usize>>; SLOT_SIZES_BYTES.len()] =
    [const { Mutex::new(Vec::new()) }; _];

const RESERVED_MAPPING_COUNT: isize = 25_000;
/// An image splits a mapping in two.
const MAPPINGS_PER_IMAGE: isize = 2;

/// The number of further mappings that data images and dedicated regions may add. It is negative
/// while memories that have grown out of their slots use the reserve.
static FREE_MAPPING_COUNT: LazyLock<AtomicIsize> = LazyLock::new(|| {
    let limit = fs::read_to_string("/proc/sys/vm/max_map_count").unwrap_or_default();
    (limit.trim().parse().unwrap_or(65_530isize) - RESERVED_MAPPING_COUNT).into()
});

/// Returns whether a new region of any size can share its data image.
pub fn has_free_mappings() -> bool {
    FREE_MAPPING_COUNT.load(Relaxed) > MAPPINGS_PER_IMAGE
}

fn create_allocation_error(size_bytes: usize, error: rustix::io::Errno) -> RuntimeError {
    RuntimeError::Host(format!("cannot allocate guest memory: size_bytes={size_bytes}: {error}"))
}

/// # Safety
///
/// With `MapFlags::FIXED`, the caller must own the range at `pointer`, and nothing may borrow it.
unsafe fn map_zero_pages(
    pointer: *mut c_void,
    size_bytes: usize,
    flags: MapFlags,
) -> rustix::io::Result<usize> {
    // SAFETY: by the caller's guarantee the mapping aliases nothing. The advice changes no content.
    unsafe {
        let pointer = mm::mmap_anonymous(pointer, size_bytes, PROTECTION, flags)?;
        // Guests touch few pages, which huge pages would inflate. A kernel without them fails this.
        let _ = mm::madvise(pointer, size_bytes, Advice::LinuxNoHugepage);
        Ok(pointer as usize)
    }
}

fn map_anonymous(size_bytes: usize) -> Result<usize, RuntimeError> {
    // SAFETY: the kernel chooses the address.
    unsafe { map_zero_pages(null_mut(), size_bytes, MAP_FLAGS) }
        .map_err(|error| create_allocation_error(size_bytes, error))
}

/// Zeroes `bytes`, which is a whole number of host pages of a region outside its image, and frees its RAM.
pub fn discard_pages(bytes: &mut [u8]) {
    // SAFETY: the range is exclusively borrowed, private and anonymous, so it reads as zero after.
    let result =
        unsafe { mm::madvise(bytes.as_mut_ptr().cast(), bytes.len(), Advice::LinuxDontNeed) };
    if result.is_err() {
        bytes.fill(0);
    }
}

pub static ZERO_PAGE: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

pub fn is_zero_page(page: &[u8]) -> bool {
    page == ZERO_PAGE
}

/// Counts in [`FREE_MAPPING_COUNT`] until it is dropped.
struct ImageMapping {
    image: Arc<DataImage>,
    range: Range<usize>,
}

impl Drop for ImageMapping {
    fn drop(&mut self) {
        FREE_MAPPING_COUNT.fetch_add(MAPPINGS_PER_IMAGE, Relaxed);
    }
}

/// A slab slot or a dedicated mapping.
pub struct Region {
    address: usize,
    capacity_bytes: usize,
    /// The index in [`SLOT_SIZES_BYTES`], or `None` for a dedicated mapping.
    slot_class: Option<usize>,
    image: Option<ImageMapping>,
    tail_start: usize,
}

impl Region {
    pub fn allocate(size_bytes: usize) -> Result<Self, RuntimeError> {
        let slot_class = SLOT_SIZES_BYTES.iter().position(|&slot_bytes| size_bytes <= slot_bytes);
        let Some(class) = slot_class else {
            let capacity_bytes = size_bytes.next_power_of_two();
            let address = map_anonymous(capacity_bytes)?;
            FREE_MAPPING_COUNT.fetch_sub(1, Relaxed);
            return Ok(Self { address, capacity_bytes, slot_class, image: None, tail_start: 0 });
        };
        let capacity_bytes = SLOT_SIZES_BYTES[class];
        let mut free_slots = FREE_SLOTS[class].lock().expect("no panic holds the lock");
        if free_slots.is_empty() {
            let slab_bytes = SLOTS_PER_SLAB * capacity_bytes;
            let slab = map_anonymous(slab_bytes)?;
            // The kernel rejoins the parts of a mapping only if it was written before an image split it.
            // SAFETY: the slab is new and writable.
            unsafe { (slab as *mut u8).write_volatile(0) };
            free_slots.extend((slab..slab + slab_bytes).step_by(capacity_bytes).rev());
        }
        Ok(Self {
            address: free_slots.pop().expect("a slab has slots"),
            capacity_bytes,
            slot_class,
            image: None,
            tail_start: 0,
        })
    }

    /// Writes `image` to a new region.
    pub fn load_image(&mut self, image: &Arc<DataImage>) -> Result<(), RuntimeError> {
        if self.map_image(image)?.is_none() {
            image.copy_to(self.as_mut_slice());
        }
        Ok(())
    }

    /// Returns the mapped range, or `None` if `image` has no file or no mappings remain.
    fn map_image(&mut self, image: &Arc<DataImage>) -> Result<Option<Range<usize>>, RuntimeError> {
        let Some((file, range)) = image.get_file() else { return Ok(None) };
        let take_mappings = |count| Some(count - MAPPINGS_PER_IMAGE).filter(|rest| *rest >= 0);
        if FREE_MAPPING_COUNT.fetch_update(Relaxed, Relaxed, take_mappings).is_err() {
            return Ok(None);
        }
        self.image = Some(ImageMapping { image: image.clone(), range: range.clone() });
        self.tail_start = range.end;
        self.replace_mapping(range, Some(file))
            .map_err(|error| create_allocation_error(range.len(), error))?;
        Ok(Some(range.clone()))
    }

    /// Maps `file`, or else zero pages, over `range` of the region.
    fn replace_mapping(
        &mut self,
        range: &Range<usize>,
        file: Option<&File>,
    ) -> rustix::io::Result<()> {
        let pointer = self.as_mut_slice()[range.clone()].as_mut_ptr().cast();
        let flags = MAP_FLAGS | MapFlags::FIXED;
        // SAFETY: the region owns the range and nothing borrows it. The file never changes.
        unsafe {
            match file {
                Some(file) => mm::mmap(pointer, range.len(), PROTECTION, flags, file, 0).map(drop),
                None => map_zero_pages(pointer, range.len(), flags).map(drop),
            }
        }
    }

    /// Allocates the RAM of `range` without a fault for each page. A long range shows that the state is
    /// dense, so a huge page that starts in it is allocated whole, unless that passes `used_bytes`.
    /// A kernel that lacks either feature allocates at the first write instead.
    pub fn populate_range(&mut self, range: Range<usize>, used_bytes: usize) {
        let apply_advice = |range: &Range<usize>, advice| {
            // SAFETY: the region owns the range, and no advice below changes its content.
            _ = unsafe { mm::madvise(self.as_ptr().add(range.start).cast(), range.len(), advice) };
        };
        assert!(range.end <= used_bytes && used_bytes <= self.capacity_bytes);
        let huge_start =
            (self.address + range.start).next_multiple_of(HUGE_PAGE_BYTES) - self.address;
        let huge_range = huge_start..huge_start + HUGE_PAGE_BYTES;
        if range.len() >= MIN_DENSE_RANGE_BYTES
            && (range.start.max(self.tail_start)..range.end).contains(&huge_start)
            && huge_range.end <= used_bytes
        {
            apply_advice(&huge_range, Advice::LinuxHugepage);
            apply_advice(&(huge_start..huge_start + PAGE_BYTES), Advice::LinuxPopulateWrite);
            // This rejoins the mapping.
            apply_advice(&huge_range, Advice::LinuxNoHugepage);
        }
        if range.len() > PAGE_BYTES {
            apply_advice(&range, Advice::LinuxPopulateWrite);
        }
    }

    /// Returns the range that maps the data image. It is empty if the image was copied.
    pub fn get_shared_range(&self) -> Range<usize> {
        self.image.as_ref().map(|mapping| mapping.range.clone()).unwrap_or_default()
    }

    pub fn get_capacity_bytes(&self) -> usize {
        self.capacity_bytes
    }

    pub fn as_ptr(&self) -> *mut u8 {
        self.address as *mut u8
    }

    #[inline]
    pub fn as_slice(&self) -> &[u8] {
        // SAFETY: the region owns this mapped range.
        unsafe { std::slice::from_raw_parts(self.as_ptr(), self.capacity_bytes) }
    }

    #[inline]
    pub fn as_mut_slice(&mut self) -> &mut [u8] {
        // SAFETY: the region owns this mapped range.
        unsafe { std::slice::from_raw_parts_mut(self.as_ptr(), self.capacity_bytes) }
    }

    /// Raises the capacity to at least `size_bytes`, preserving the first `used_bytes`.
    pub fn grow_capacity(
        &mut self,
        size_bytes: usize,
        used_bytes: usize,
    ) -> Result<(), RuntimeError> {
        let mut larger = Self::allocate(size_bytes)?;
        let image_range = self.image.as_ref().map(|mapping| larger.map_image(&mapping.image));
        let image_range = image_range.transpose()?.flatten().unwrap_or_default();
        let copied_bytes = if self.slot_class.is_some() { used_bytes } else { self.tail_start };
        let source_pages = self.as_mut_slice()[..copied_bytes].chunks_exact(PAGE_BYTES);
        let pages = source_pages.zip(larger.as_mut_slice().chunks_exact_mut(PAGE_BYTES));
        for (index, (source, target)) in pages.enumerate() {
            // A write would allocate an unchanged page, and a read would map a zero page.
            let is_unchanged = match image_range.contains(&(index * PAGE_BYTES)) {
                true => source == target,
                false => is_zero_page(source),
            };
            if !is_unchanged {
                target.copy_from_slice(source);
            }
        }
        if self.slot_class.is_none() && copied_bytes < self.capacity_bytes {
            larger.tail_start = copied_bytes;
            // SAFETY: each region owns its range, nothing borrows them, and Wasmtime reloads the address.
            let result = unsafe {
                mm::mremap_fixed(
                    self.as_ptr().add(copied_bytes).cast(),
                    self.capacity_bytes - copied_bytes,
                    larger.capacity_bytes - copied_bytes,
                    MremapFlags::MAYMOVE,
                    larger.as_ptr().add(copied_bytes).cast(),
                )
            };
            // The kernel unmaps the target first, and after a success also the source.
            let shortened = if result.is_ok() { &mut *self } else { &mut larger };
            shortened.capacity_bytes = copied_bytes;
            result.map_err(|error| create_allocation_error(size_bytes, error))?;
        }
        *self = larger;
        Ok(())
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        if let Some(class) = self.slot_class {
            if let Some(mapping) = self.image.take()
                && let Err(error) = self.replace_mapping(&mapping.range, None)
            {
                return tracing::warn!(%error, "cannot unmap a data image; its slot is not reused");
            }
            discard_pages(self.as_mut_slice());
            FREE_SLOTS[class].lock().expect("no panic holds the lock").push(self.address);
            return;
        }
        FREE_MAPPING_COUNT.fetch_add(1, Relaxed);
        if self.capacity_bytes == 0 {
            return;
        }
        // SAFETY: the region owns the whole mapping, and nothing borrows it.
        if let Err(error) = unsafe { mm::munmap(self.as_ptr().cast(), self.capacity_bytes) } {
            tracing::warn!(%error, size_bytes = self.capacity_bytes, "cannot unmap guest memory");
        }
    }
}
