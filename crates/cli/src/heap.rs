//! Keeps the page faults of a growing heap off the event loops. The first access to a huge page takes
//! about 2 ms on a virtual machine; see journal/mixed-traffic.md.

use std::{ffi::c_long, thread, time::Duration};

use libmimalloc_sys::{mi_free, mi_malloc, mi_option_purge_delay, mi_option_set};
use rustix::mm::{Advice, madvise};
use tailfold_transport::read_private_memory_bytes;

/// A log node reuses its buffers within seconds. Returning them to the kernel sooner causes page
/// faults on the lanes.
const PURGE_DELAY_MS: c_long = 10_000;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const RESERVE_BYTES: usize = 64 << 20;
/// The growth within one check interval after which the reserve is populated.
const MIN_GROWTH_BYTES: u64 = 4 << 20;
const BUSY_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The checks without growth after which the reserve is left to be purged.
const BUSY_CHECK_COUNT: u32 = 200;

/// Delays purges, and populates the free memory that the allocator will use next while the heap grows.
pub fn start_heap_reserve() -> std::io::Result<()> {
    // SAFETY: the option exists, and the allocator reads it only to schedule purges.
    unsafe { mi_option_set(mi_option_purge_delay, PURGE_DELAY_MS) };
    thread::Builder::new().name("heap".into()).spawn(maintain_reserve).map(drop)
}

fn maintain_reserve() {
    let read_size_bytes = || read_private_memory_bytes(std::process::id()).unwrap_or(0);
    let (mut previous_bytes, mut remaining_count) = (read_size_bytes(), 0);
    loop {
        thread::sleep(if remaining_count > 0 { BUSY_CHECK_INTERVAL } else { IDLE_CHECK_INTERVAL });
        let size_bytes = read_size_bytes();
        if size_bytes >= std::mem::replace(&mut previous_bytes, size_bytes) + MIN_GROWTH_BYTES {
            remaining_count = BUSY_CHECK_COUNT;
        }
        if remaining_count > 0 {
            remaining_count -= 1;
            populate_reserve();
        }
    }
}

/// The allocator uses its lowest free addresses first, so a large block shows which ones are next.
/// The block is freed first, because other threads would otherwise allocate beyond it.
fn populate_reserve() {
    // SAFETY: the block is freed once and never accessed.
    let start = unsafe {
        let block = mi_malloc(RESERVE_BYTES - HUGE_PAGE_BYTES);
        mi_free(block);
        block.addr() / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES
    };
    // Each call blocks changes to the address space, so it covers one page.
    for address in (start..start + RESERVE_BYTES).step_by(HUGE_PAGE_BYTES) {
        // SAFETY: populating changes no content, and fails for a range that is not writable.
        let _ = unsafe { madvise(address as *mut _, HUGE_PAGE_BYTES, Advice::LinuxPopulateWrite) };
    }
}
