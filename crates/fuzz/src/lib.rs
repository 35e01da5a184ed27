//! Passes mutations of valid encodings to a parser, which must neither panic nor allocate without bound.
//!
//! Only tests may use this crate, because it replaces the global allocator.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind},
};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

/// The size of the largest block of a segment, with its alignment.
const MAX_ALLOCATION_BYTES: usize = 257 << 20;
const DEFAULT_CASE_COUNT: u64 = 3000;
const MAX_FAILURE_COUNT: usize = 50;

thread_local!(static LARGEST_ALLOCATION_BYTES: Cell<usize> = const { Cell::new(0) });

struct RecordingAllocator;

#[global_allocator]
static ALLOCATOR: RecordingAllocator = RecordingAllocator;

fn record_allocation(size_bytes: usize) {
    LARGEST_ALLOCATION_BYTES.set(LARGEST_ALLOCATION_BYTES.get().max(size_bytes));
}

// SAFETY: each method passes its arguments to `System` unchanged.
unsafe impl GlobalAlloc for RecordingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_allocation(layout.size());
        // SAFETY: the caller upholds the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        record_allocation(layout.size());
        // SAFETY: the caller upholds the same contract.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller upholds the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Makes one edit to `bytes`. `donor` is the source of spliced ranges.
fn mutate_bytes(bytes: &mut Vec<u8>, donor: &[u8], random: &mut Xoshiro256PlusPlus) {
    let start = random.random_range(0..=bytes.len());
    let byte = bytes.get(start).copied().unwrap_or_default();
    let (removed_bytes, replacement) = match random.random_range(0..12) {
        0 | 1 => (1, vec![byte ^ 1 << random.random_range(0..8)]),
        2 | 3 => (1, vec![random.random_range(0..32)]),
        4 => (1, vec![random.random()]),
        5..=7 => {
            // Replaces a varint with one next to a power of 2.
            let value =
                u64::MAX >> [0, 1, 32, random.random_range(0..64)][random.random_range(0..4)];
            let value = value.wrapping_add_signed(random.random_range(-1..=1));
            let length = bytes[start..].iter().take_while(|byte| **byte >= 0x80).count() + 1;
            (length, postcard::to_stdvec(&value).expect("an integer is encodable"))
        }
        8 => (random.random_range(1..16), Vec::new()),
        9 => (bytes.len(), Vec::new()),
        _ => {
            let range = donor.iter().skip(random.random_range(0..=donor.len()));
            let length = random.random_range(1..48);
            (length * random.random_range(0..2), range.take(length).copied().collect())
        }
    };
    bytes.splice(start..bytes.len().min(start + removed_bytes), replacement);
}

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| {
        text.parse().unwrap_or_else(|_| panic!("{name}={text} is not a non-negative integer"))
    })
}

/// Calls `parse` with one mutation of an element of `corpus` for each of `TAILFOLD_FUZZ_CASES` seeds,
/// from `TAILFOLD_FUZZ_FIRST_SEED`. `parse` adds any checksums, and returns whether the parser accepted.
///
/// # Panics
///
/// If a case panics or allocates over 257 MiB at once, if an element of `corpus` is refused, or if
/// all mutations are refused, which suggests that they stop at a checksum.
pub fn fuzz_parser(corpus: &[impl AsRef<[u8]>], mut parse: impl FnMut(&[u8]) -> bool) {
    for (index, element) in corpus.iter().enumerate() {
        assert!(parse(element.as_ref()), "corpus[{index}] is refused");
    }
    let case_count = read_variable("TAILFOLD_FUZZ_CASES", DEFAULT_CASE_COUNT);
    let first_seed = read_variable("TAILFOLD_FUZZ_FIRST_SEED", 0);
    let mut accepted_count = 0;
    let is_failure = |seed: &u64| {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(*seed);
        let [original, donor] =
            [(); 2].map(|()| corpus[random.random_range(0..corpus.len())].as_ref());
        let mut bytes = original.to_vec();
        while bytes == original || random.random_bool(0.4) {
            mutate_bytes(&mut bytes, donor, &mut random);
        }
        LARGEST_ALLOCATION_BYTES.set(0);
        let run_case = || {
            accepted_count += u64::from(parse(&bytes));
            let size_bytes = LARGEST_ALLOCATION_BYTES.get();
            assert!(size_bytes <= MAX_ALLOCATION_BYTES, "allocated size_bytes={size_bytes}");
        };
        catch_unwind(AssertUnwindSafe(run_case)).is_err()
    };
    let seeds = first_seed..first_seed + case_count;
    let failed_seeds: Vec<_> = seeds.filter(is_failure).take(MAX_FAILURE_COUNT).collect();
    assert!(failed_seeds.is_empty(), "failed_seeds={failed_seeds:?}");
    assert!(accepted_count > 0 || case_count < DEFAULT_CASE_COUNT, "every mutation is refused");
    println!("case_count={case_count}, accepted_count={accepted_count}");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_a_panic_a_large_allocation_and_a_parser_that_refuses_all_mutations() {
        let parsers: [fn(&[u8]) -> bool; 3] = [
            |bytes| bytes[usize::from(bytes[0])] < u8::MAX,
            |bytes| std::hint::black_box(vec![0_u8; bytes.len().min(3) * (100 << 20)]).len() > 1,
            |bytes| bytes == [1, 2],
        ];
        for (index, parse) in parsers.into_iter().enumerate() {
            assert!(catch_unwind(|| fuzz_parser(&[[1, 2]], parse)).is_err(), "index={index}");
        }
    }
}
