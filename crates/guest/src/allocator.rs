//! The global allocator, which zeroes every block that it frees.
//!
//! A snapshot holds the whole memory, so a freed block would otherwise keep an input's bytes.

use std::alloc::{GlobalAlloc, Layout, System};

const WORD_BYTES: usize = size_of::<u32>();
/// Up to this size, stores are faster than `memory.fill`, which calls the host.
const MAX_STORED_BYTES: usize = 48;

struct ErasingAllocator;

#[global_allocator]
static ALLOCATOR: ErasingAllocator = ErasingAllocator;

#[inline]
fn pad_layout(layout: Layout) -> Layout {
    let layout = layout.align_to(WORD_BYTES).unwrap_or_else(|_| crate::abi::report_out_of_memory());
    layout.pad_to_align()
}

// SAFETY: both methods pass the same padded layout to `System`. The default `realloc` calls them,
// so it also zeroes the old block.
unsafe impl GlobalAlloc for ErasingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller passes a layout of non-zero size.
        let pointer = unsafe { System.alloc(pad_layout(layout)) };
        if pointer.is_null() {
            crate::abi::report_out_of_memory();
        }
        pointer
    }

    #[inline(never)]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        let layout = pad_layout(layout);
        // SAFETY: `alloc` returned `pointer` for `layout`, which consists of aligned words.
        unsafe {
            if layout.size() <= MAX_STORED_BYTES {
                for index in 0..layout.size() / WORD_BYTES {
                    pointer.cast::<u32>().add(index).write_volatile(0);
                }
            } else {
                pointer.write_bytes(0, layout.size());
            }
            System.dealloc(std::hint::black_box(pointer), layout);
        }
    }
}
