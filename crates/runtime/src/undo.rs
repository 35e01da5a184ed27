//! The undo log of one guest call, from which a rejection or a query rolls memory back.
//!
//! Before each store, instrumented code appends the overwritten bytes to its thread's slot of a
//! process-wide arena, which every instance maps as a second memory. A committed call discards the
//! slot at no cost. A half-full slot is flushed into images of the written pages, so the log never
//! exceeds the memory that the guest had before the call.
//!
//! # Invariants
//!
//! - A slot belongs to one [`UndoLog`] at a time.
//! - A saved page image equals that page at the start of the call.

use std::{
    ops::Range,
    sync::{Mutex, OnceLock},
};

use tailfold_module::undo::{
    ARENA_BYTES, FLUSH_THRESHOLD_BYTES, SLOT_BYTES, SLOT_COUNT, TRAILER_BYTES, compute_entry_bytes,
    encode_trailer,
};

use crate::{PAGE_BYTES, RuntimeError, region::Region};

/// The capacity for page images that a thread keeps between calls.
const RETAINED_IMAGE_BYTES: usize = 1 << 20;

#[cold]
fn create_log_error() -> RuntimeError {
    RuntimeError::Host("the module wrote a malformed undo log".into())
}

/// Removes the last entry, and returns its address range and its old bytes.
#[inline]
fn pop_entry<'a>(entries: &mut &'a [u8]) -> Option<(Range<usize>, &'a [u8])> {
    let (remainder, trailer) = entries.split_last_chunk()?;
    let trailer = u64::from_le_bytes(*trailer);
    let (address, length) = (trailer as u32 as usize, (trailer >> 32) as usize);
    let old_bytes;
    (*entries, old_bytes) =
        remainder.split_at(remainder.len().checked_sub(length.next_multiple_of(8))?);
    Some((address..address + length, old_bytes))
}

pub struct Arena {
    region: Region,
    free_slots: Mutex<Vec<usize>>,
}

impl Arena {
    pub fn get_shared() -> Result<&'static Self, RuntimeError> {
        static ARENA: OnceLock<Arena> = OnceLock::new();
        if let Some(arena) = ARENA.get() {
            return Ok(arena);
        }
        let region = Region::allocate(ARENA_BYTES)?;
        let free_slots = Mutex::new((0..SLOT_COUNT).rev().collect());
        Ok(ARENA.get_or_init(|| Self { region, free_slots }))
    }

    pub fn as_ptr(&self) -> *mut u8 {
        self.region.as_ptr()
    }
}

/// The original content of the pages that a call wrote.
#[derive(Default)]
struct PageImages {
    /// Pages from this index on were added by the call and need no image.
    original_page_count: usize,
    /// One plus the index in `pages`, or 0 for a page without an image.
    image_numbers: Vec<u32>,
    pages: Vec<usize>,
    bytes: Vec<u8>,
}

impl PageImages {
    /// Returns the index of the image of `page`, after copying the page if it has none.
    #[inline]
    fn save_page(&mut self, memory: &[u8], page: usize) -> Result<usize, RuntimeError> {
        if self.image_numbers.len() <= page {
            self.image_numbers.resize(self.original_page_count, 0);
        }
        if self.image_numbers[page] == 0 {
            self.bytes
                .try_reserve(PAGE_BYTES)
                .map_err(|error| RuntimeError::Host(error.to_string()))?;
            self.bytes.extend_from_slice(&memory[page * PAGE_BYTES..][..PAGE_BYTES]);
            self.pages.push(page);
            self.image_numbers[page] = self.pages.len() as u32;
        }
        Ok(self.image_numbers[page] as usize - 1)
    }

    #[inline]
    fn list_original_pages(&self, range: &Range<usize>) -> Range<usize> {
        range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES).min(self.original_page_count)
    }
}

pub struct UndoLog {
    arena: &'static Arena,
    /// The arena address of the slot.
    slot_address: usize,
    images: PageImages,
}

impl UndoLog {
    pub fn new() -> Result<Self, RuntimeError> {
        let arena = Arena::get_shared()?;
        let slot = arena.free_slots.lock().expect("no panic holds the lock").pop();
        let slot = slot.ok_or_else(|| {
            RuntimeError::Host(format!("more than {SLOT_COUNT} threads run guests"))
        })?;
        Ok(Self { arena, slot_address: slot * SLOT_BYTES, images: PageImages::default() })
    }

    /// Starts the log of a call on a memory of `memory_bytes`, and returns the initial cursor.
    #[inline]
    pub fn begin_call(&mut self, memory_bytes: usize) -> u32 {
        self.images.original_page_count = memory_bytes / PAGE_BYTES;
        self.slot_address as u32
    }

    #[inline]
    pub fn clear_images(&mut self) {
        if self.images.pages.is_empty() {
            return;
        }
        for page in self.images.pages.drain(..) {
            self.images.image_numbers[page] = 0;
        }
        self.images.bytes.clear();
        self.images.bytes.shrink_to(RETAINED_IMAGE_BYTES);
    }

    #[inline]
    fn split_slot(&mut self) -> (&mut [u8], &mut PageImages) {
        // SAFETY: the slot lies within the arena and belongs to this log. The only other writer is
        // the guest call that this log records, which is suspended while the host runs.
        let slot = unsafe {
            std::slice::from_raw_parts_mut(self.arena.as_ptr().add(self.slot_address), SLOT_BYTES)
        };
        (slot, &mut self.images)
    }

    /// Logs `memory[range]` before a write, and returns the next cursor.
    #[inline]
    pub fn save_range(
        &mut self,
        memory: &[u8],
        range: Range<usize>,
        cursor: u32,
    ) -> Result<u32, RuntimeError> {
        let start = (cursor as usize).wrapping_sub(self.slot_address) % SLOT_BYTES;
        let entry_bytes = compute_entry_bytes(range.len());
        if start + entry_bytes < FLUSH_THRESHOLD_BYTES {
            let entry = &mut self.split_slot().0[start..start + entry_bytes];
            let trailer = encode_trailer(range.start, range.len());
            entry[..range.len()].copy_from_slice(&memory[range]);
            entry[entry_bytes - TRAILER_BYTES..].copy_from_slice(&trailer.to_le_bytes());
            return Ok(cursor + entry_bytes as u32);
        }
        let cursor = self.flush_slot(memory, cursor)?;
        for page in self.images.list_original_pages(&range) {
            self.images.save_page(memory, page)?;
        }
        Ok(cursor)
    }

    /// Converts the entries before `cursor` to page images, and returns the next cursor.
    pub fn flush_slot(&mut self, memory: &[u8], cursor: u32) -> Result<u32, RuntimeError> {
        let size_bytes = (cursor as usize).wrapping_sub(self.slot_address);
        let (slot, images) = self.split_slot();
        let mut entries = slot.get(..size_bytes).ok_or_else(create_log_error)?;
        // An image from an earlier flush is already older than every entry.
        let first_new_image = images.pages.len();
        while !entries.is_empty() {
            let (Range { start: address, end }, old_bytes) =
                pop_entry(&mut entries).ok_or_else(create_log_error)?;
            let length = end - address;
            for page in images.list_original_pages(&(address..address + length)) {
                let image_index = images.save_page(memory, page)?;
                if image_index >= first_new_image {
                    let start = address.max(page * PAGE_BYTES);
                    let end = (address + length).min((page + 1) * PAGE_BYTES);
                    images.bytes[image_index * PAGE_BYTES + start % PAGE_BYTES..][..end - start]
                        .copy_from_slice(&old_bytes[start - address..end - address]);
                }
            }
        }
        Ok(self.slot_address as u32)
    }

    /// Visits ranges that cover every write of a call which ended at `cursor` with a memory of
    /// `memory_bytes`. The entries are first, from the newest.
    #[inline]
    pub fn visit_writes(
        &mut self,
        cursor: u32,
        memory_bytes: usize,
        mut visit: impl FnMut(Range<usize>),
    ) -> Result<(), RuntimeError> {
        let size_bytes = (cursor as usize).wrapping_sub(self.slot_address);
        let (slot, images) = self.split_slot();
        let mut entries = slot.get(..size_bytes).ok_or_else(create_log_error)?;
        while !entries.is_empty() {
            let entry = pop_entry(&mut entries).filter(|(range, _)| range.end <= memory_bytes);
            visit(entry.ok_or_else(create_log_error)?.0);
        }
        images.pages.iter().for_each(|page| visit(page * PAGE_BYTES..(page + 1) * PAGE_BYTES));
        visit(images.original_page_count * PAGE_BYTES..memory_bytes);
        Ok(())
    }

    /// Returns each written page and its content before the call. Complete after a final flush.
    pub fn list_images(&self) -> impl Iterator<Item = (usize, &[u8])> {
        self.images.pages.iter().copied().zip(self.images.bytes.chunks_exact(PAGE_BYTES))
    }

    pub fn get_original_memory_bytes(&self) -> usize {
        self.images.original_page_count * PAGE_BYTES
    }
}

impl Drop for UndoLog {
    fn drop(&mut self) {
        let mut free_slots = self.arena.free_slots.lock().expect("no panic holds the lock");
        free_slots.push(self.slot_address / SLOT_BYTES);
    }
}
