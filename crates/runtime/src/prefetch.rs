//! Cache prefetching. With thousands of instances, a call spends most of its time on cache and TLB
//! misses that depend on each other. Prefetching for a batch of instances overlaps them.

use std::ops::Range;

use tailfold_protocol::prefetch::{LINE_BYTES, prefetch_range};

const MAX_MEMORY_LINES: usize = 20;
/// A call's writes are sampled after this many calls.
const SAMPLE_INTERVAL: u16 = 256;
/// The estimated extents of Wasmtime's structures around the addresses that its API reveals. A
/// wrong extent only makes the prefetch less useful.
const STORE_BYTES_BEFORE_DATA: usize = 768;
const STORE_BYTES_AFTER_DATA: usize = 64;
const CONTEXT_BYTES_BEFORE_FUNCTION: usize = 640;
const CONTEXT_BYTES_AFTER_FUNCTION: usize = 64;

/// The addresses that a call of one instance probably touches.
#[derive(Default)]
pub struct WorkingSet {
    store_data_address: usize,
    function_address: usize,
    memory_address: usize,
    /// The lines of linear memory that the sampled call wrote.
    memory_lines: [u32; MAX_MEMORY_LINES],
    memory_line_count: u8,
    call_count: u16,
}

impl WorkingSet {
    pub fn new(store_data_address: usize, function_address: usize) -> Self {
        Self { store_data_address, function_address, ..Self::default() }
    }

    /// Counts a call, and returns whether to sample it. The first one initializes the guest.
    #[inline]
    pub fn count_call(&mut self) -> bool {
        self.call_count = (self.call_count + 1) % SAMPLE_INTERVAL;
        self.call_count == 2
    }

    #[cold]
    pub fn record_writes(&mut self, memory: &[u8], written: impl Iterator<Item = Range<usize>>) {
        let lines =
            written.flat_map(|range| range.start / LINE_BYTES..range.end.div_ceil(LINE_BYTES));
        let mut count = 0;
        for line in lines.map(|line| line as u32) {
            if count < MAX_MEMORY_LINES && !self.memory_lines[..count].contains(&line) {
                self.memory_lines[count] = line;
                count += 1;
            }
        }
        (self.memory_address, self.memory_line_count) = (memory.as_ptr() as usize, count as u8);
    }

    #[inline]
    pub fn prefetch_lines(&self) {
        let (data, function) = (self.store_data_address, self.function_address);
        prefetch_range(data - STORE_BYTES_BEFORE_DATA..data + STORE_BYTES_AFTER_DATA);
        prefetch_range(
            function - CONTEXT_BYTES_BEFORE_FUNCTION..function + CONTEXT_BYTES_AFTER_FUNCTION,
        );
        for line in &self.memory_lines[..usize::from(self.memory_line_count)] {
            let address = self.memory_address + *line as usize * LINE_BYTES;
            prefetch_range(address..address + 1);
        }
    }
}
