//! Cache prefetching for dense memories. With thousands of them, a call spends most of its time on
//! cache and TLB misses that depend on each other.

use tailfold_protocol::prefetch::{LINE_BYTES, prefetch_range};

use crate::{RuntimeError, call::Call};

const MAX_LINE_COUNT: usize = 20;
/// A call's writes are sampled after this many calls.
const SAMPLE_INTERVAL: u16 = 256;

/// The lines of a memory that its next call probably touches: those that a sampled call wrote.
#[derive(Default)]
pub struct WorkingSet {
    lines: [u32; MAX_LINE_COUNT],
    line_count: u8,
    call_count: u16,
}

impl WorkingSet {
    /// Skips the first call, which can initialize the guest.
    #[inline]
    pub fn sample_call(
        &mut self,
        call: &mut Call,
        memory_bytes: usize,
    ) -> Result<(), RuntimeError> {
        self.call_count = (self.call_count + 1) % SAMPLE_INTERVAL;
        if self.call_count == 2 { self.record_writes(call, memory_bytes) } else { Ok(()) }
    }

    #[cold]
    fn record_writes(&mut self, call: &mut Call, memory_bytes: usize) -> Result<(), RuntimeError> {
        let (cursor, mut count) = (call.undo_cursor, 0);
        call.undo_log.visit_writes(cursor, memory_bytes, |range| {
            let lines = range.start / LINE_BYTES..range.end.div_ceil(LINE_BYTES);
            for line in lines.take(MAX_LINE_COUNT - count).map(|line| line as u32) {
                if !self.lines[..count].contains(&line) {
                    self.lines[count] = line;
                    count += 1;
                }
            }
        })?;
        self.line_count = count as u8;
        Ok(())
    }

    #[inline]
    pub fn prefetch_lines(&self, memory: &[u8]) {
        for line in &self.lines[..usize::from(self.line_count)] {
            let address = memory.as_ptr().addr() + *line as usize * LINE_BYTES;
            prefetch_range(address..address + 1);
        }
    }
}
