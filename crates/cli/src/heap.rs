//! Keeps the page faults of a growing heap off the event loops. The first access to a huge page takes
//! 2 to 12 ms on a virtual machine; see journal/heap-reserve.md. An agent has no huge pages.

use std::{
    ffi::c_long,
    hint::black_box,
    thread,
    time::{Duration, Instant},
};

use libmimalloc_sys::{mi_collect, mi_option_allow_thp, mi_option_purge_delay, mi_option_set};
use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};
use tailfold_transport::read_private_memory_bytes;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The allocator assigns address space to its size classes in chunks of this size.
const CHUNK_BYTES: usize = 32 << 20;
/// Reaches each huge page of a chunk, and leaves space for the allocator's metadata.
const BLOCK_BYTES: usize = CHUNK_BYTES - HUGE_PAGE_BYTES + 1;
/// Several size classes can take a chunk at once. A small heap has a reserve of a third of its size.
const MAX_RESERVE_CHUNK_COUNT: usize = 5;
/// The growth within one check interval after which the reserve is populated.
const MIN_GROWTH_BYTES: u64 = 4 << 20;
const BUSY_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Free memory returns to the kernel at this interval while the heap does not grow. A log node reuses
/// its buffers within seconds, so earlier purges would cause page faults.
const PURGE_INTERVAL: Duration = Duration::from_secs(30);
/// Keeps the allocator from purging on the event loops.
const AUTOMATIC_PURGE_DELAY_MS: c_long = 3_600_000;

/// Keeps huge pages from the process until it knows whether it is an agent. An agent's heap is small
/// and sparse, so they would multiply its size, and those of the first allocations would stay.
pub struct SuspendedHugePages {
    were_enabled: bool,
}

impl SuspendedHugePages {
    /// Must precede the first allocation. A kernel that refuses the request changes nothing.
    pub fn suspend() -> Self {
        let were_enabled = transparent_huge_pages_are_disabled() == Ok(false)
            && disable_transparent_huge_pages(true).is_ok();
        Self { were_enabled }
    }

    pub fn resume(self) {
        if self.were_enabled {
            disable_transparent_huge_pages(false).expect("the same call has succeeded before");
        }
    }

    /// Also lets the allocator purge ranges that are smaller than a huge page.
    pub fn keep_disabled(self) {
        // SAFETY: the option exists, and no other thread has started.
        unsafe { mi_option_set(mi_option_allow_thp, 0) };
    }
}

/// Starts a thread that populates the memory that the allocator will use next while the heap grows,
/// and purges free memory otherwise.
pub fn start_heap_reserve() -> std::io::Result<()> {
    // SAFETY: the option exists, and the allocator reads it only to schedule purges.
    unsafe { mi_option_set(mi_option_purge_delay, AUTOMATIC_PURGE_DELAY_MS) };
    purge_free_memory();
    thread::Builder::new().name("heap".into()).spawn(maintain_reserve).map(drop)
}

fn maintain_reserve() {
    let read_size_bytes = || read_private_memory_bytes(std::process::id()).unwrap_or(0);
    let (mut previous_bytes, mut is_growing) = (read_size_bytes(), false);
    let mut purge_at = Instant::now() + PURGE_INTERVAL;
    loop {
        thread::sleep(if is_growing { BUSY_CHECK_INTERVAL } else { IDLE_CHECK_INTERVAL });
        let (size_bytes, now) = (read_size_bytes(), Instant::now());
        if size_bytes >= std::mem::replace(&mut previous_bytes, size_bytes) + MIN_GROWTH_BYTES {
            (is_growing, purge_at) = (true, now + PURGE_INTERVAL);
        } else if now >= purge_at {
            (is_growing, purge_at) = (false, now + PURGE_INTERVAL);
            purge_free_memory();
        }
        if is_growing {
            populate_reserve(MAX_RESERVE_CHUNK_COUNT.min(size_bytes as usize / 3 / CHUNK_BYTES));
        }
    }
}

fn purge_free_memory() {
    // SAFETY: any thread may request a collection.
    unsafe { mi_collect(true) };
}

/// The allocator uses its lowest free chunks first, so blocks of that size occupy the next ones. Each
/// is freed once it is populated, because other threads would otherwise allocate beyond them all.
///
/// `MADV_POPULATE_WRITE` would hold the lock of the address space, and block each start of a thread.
fn populate_reserve(chunk_count: usize) {
    let blocks: Vec<_> =
        (0..chunk_count).map(|_| Box::<[u8]>::new_uninit_slice(BLOCK_BYTES)).collect();
    for mut block in blocks {
        for byte in block.iter_mut().step_by(HUGE_PAGE_BYTES) {
            black_box(byte.write(0));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_purge_returns_the_memory_that_another_thread_freed() {
        const BLOCK_COUNT: u64 = 400;
        let read_size_mib = || read_private_memory_bytes(std::process::id()).unwrap() >> 20;
        start_heap_reserve().unwrap();
        let allocate_blocks = || drop(black_box(vec![vec![1u8; 1 << 20]; BLOCK_COUNT as usize]));
        thread::spawn(allocate_blocks).join().unwrap();
        let peak_mib = read_size_mib();
        purge_free_memory();
        assert!(read_size_mib() + BLOCK_COUNT / 2 < peak_mib, "peak_mib={peak_mib}");
    }
}
