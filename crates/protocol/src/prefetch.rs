//! Cache prefetching, by which the misses of a group of records overlap.

use std::ops::Range;

pub const LINE_BYTES: usize = 64;

/// Starts loading the cache lines of `addresses`, which need not be mapped.
#[inline]
pub fn prefetch_range(addresses: Range<usize>) {
    #[cfg(target_arch = "x86_64")]
    for address in (addresses.start & !(LINE_BYTES - 1)..addresses.end).step_by(LINE_BYTES) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: a prefetch has no effect on the program, whatever the address.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address as *const i8) };
    }
    #[cfg(not(target_arch = "x86_64"))]
    drop(addresses);
}

/// Starts loading `value` without reading it.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let address = std::ptr::from_ref(value).cast::<u8>() as usize;
    prefetch_range(address..address + size_of_val(value));
}
