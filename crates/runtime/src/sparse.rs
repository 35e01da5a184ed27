//! Keeps a small state as the cache lines that differ from the initial memory.
//!
//! A ledger has about 1 KB of state, but touches six pages. Its calls therefore run on a scratch
//! memory that each thread keeps for the program, whose stack and constants stay in the cache. The
//! undo log names the lines to copy back. journal/sparse-memory.md has the measurements.
//!
//! # Invariants
//!
//! - Between calls, a scratch memory equals the sparse memory that had its `version`, and
//!   `loaded_lines` has that memory's line indexes in order.
//! - No two different contents have the same version.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tailfold_protocol::prefetch::{LINE_BYTES, prefetch_value};

use crate::{
    PAGE_BYTES, RuntimeError,
    call::Call,
    initial_memory::{InitialMemory, Page},
    memory::GuestMemory,
};

/// Bounds what a scratch memory keeps resident outside every memory budget.
pub const MAX_SPARSE_MEMORY_BYTES: usize = 2 << 20;
/// Copying more lines for each call would cost more than the cache misses of separate pages.
const MAX_LINE_COUNT: usize = 128;
/// The processor continues a longer sequential read by itself.
const PREFETCHED_LINE_COUNT: usize = 24;
const LINES_PER_PAGE: usize = PAGE_BYTES / LINE_BYTES;

type Line = [u8; LINE_BYTES];

#[inline]
fn get_initial_line(initial: &InitialMemory, index: usize) -> &Line {
    &initial.get_page(index / LINES_PER_PAGE).as_chunks().0[index % LINES_PER_PAGE]
}

struct ChangedLine {
    index: u16,
    content: Line,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Version {
    /// Positive, so that the default matches no memory.
    memory_id: u64,
    change_count: u64,
}

pub struct SparseMemory {
    /// In no order.
    lines: Vec<ChangedLine>,
    size_bytes: usize,
    version: Version,
}

impl SparseMemory {
    /// Returns the initial memory, extended with zeros to `size_bytes`.
    pub fn new(size_bytes: usize) -> Self {
        static NEXT_MEMORY_ID: AtomicU64 = AtomicU64::new(1);
        assert!(size_bytes <= MAX_SPARSE_MEMORY_BYTES, "size_bytes={size_bytes}");
        let version = Version { memory_id: NEXT_MEMORY_ID.fetch_add(1, Relaxed), change_count: 0 };
        Self { lines: Vec::new(), size_bytes, version }
    }

    #[inline]
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    #[inline]
    pub fn get_allocated_bytes(&self) -> usize {
        self.lines.capacity() * size_of::<ChangedLine>()
    }

    pub fn exceeds_line_limit(&self) -> bool {
        self.lines.len() > MAX_LINE_COUNT
    }

    #[inline]
    pub fn prefetch_lines(&self) {
        prefetch_value(&self.lines[..self.lines.len().min(PREFETCHED_LINE_COUNT)]);
    }

    fn push_line(&mut self, index: usize, content: &Line) {
        if self.lines.len() == self.lines.capacity() {
            self.lines.reserve_exact(4.max(self.lines.len() / 4));
        }
        self.lines.push(ChangedLine { index: index as u16, content: *content });
    }

    /// Returns the page with `page_index`, or `None` if it has its initial content.
    pub fn read_page(&self, initial: &InitialMemory, page_index: usize) -> Option<Vec<u8>> {
        let mut page = None;
        for line in &self.lines {
            if usize::from(line.index) / LINES_PER_PAGE == page_index {
                let page = page.get_or_insert_with(|| initial.get_page(page_index).to_vec());
                page.as_chunks_mut().0[usize::from(line.index) % LINES_PER_PAGE] = line.content;
            }
        }
        page
    }

    pub fn write_page(&mut self, initial: &InitialMemory, page_index: usize, page: &Page) {
        self.version.change_count += 1;
        self.lines.retain(|line| usize::from(line.index) / LINES_PER_PAGE != page_index);
        for (index, content) in (page_index * LINES_PER_PAGE..).zip(page.as_chunks().0) {
            if content != get_initial_line(initial, index) {
                self.push_line(index, content);
            }
        }
    }

    /// Writes the changed lines to `memory`, which has the initial content.
    #[inline]
    pub fn copy_to(&self, memory: &mut GuestMemory) -> Result<(), RuntimeError> {
        memory.set_size(self.size_bytes)?;
        let target = memory.get_bytes_mut().as_chunks_mut().0;
        self.lines.iter().for_each(|line| target[usize::from(line.index)] = line.content);
        Ok(())
    }
}

#[derive(Clone, Copy, Default)]
struct LineState {
    /// One plus the index in `loaded_lines`, or 0 for a line with its initial content.
    loaded_number: u8,
    /// Whether the line is in `written_lines`.
    is_written: bool,
}

pub struct ScratchMemory {
    pub memory: GuestMemory,
    version: Version,
    loaded_lines: Vec<u16>,
    /// Empty outside [`Self::store_writes`].
    written_lines: Vec<u16>,
    /// By line index. It only grows.
    line_states: Vec<LineState>,
}

impl ScratchMemory {
    /// `memory` has the initial content.
    pub fn new(memory: GuestMemory) -> Self {
        let (version, loaded_lines, written_lines, line_states) = Default::default();
        Self { memory, version, loaded_lines, written_lines, line_states }
    }

    #[inline]
    fn extend_line_states(&mut self) {
        let line_count = self.memory.get_bytes().len() / LINE_BYTES;
        if self.line_states.len() < line_count {
            self.line_states.resize(line_count, LineState::default());
        }
    }

    /// Makes the memory equal to `source`. After an error it must be dropped.
    #[inline]
    pub fn load_lines(
        &mut self,
        initial: &InitialMemory,
        source: &SparseMemory,
    ) -> Result<(), RuntimeError> {
        if std::mem::replace(&mut self.version, source.version) == source.version {
            return Ok(());
        }
        let lines = self.memory.get_bytes_mut().as_chunks_mut().0;
        for index in self.loaded_lines.drain(..).map(usize::from) {
            lines[index] = *get_initial_line(initial, index);
            self.line_states[index].loaded_number = 0;
        }
        source.copy_to(&mut self.memory)?;
        self.extend_line_states();
        for line in &source.lines {
            self.loaded_lines.push(line.index);
            self.line_states[usize::from(line.index)].loaded_number = self.loaded_lines.len() as u8;
        }
        Ok(())
    }

    /// Copies what `call` wrote to `target`, which was loaded before it. Returns false if the state
    /// has outgrown a sparse memory. Only `self.memory` is valid then.
    #[inline]
    pub fn store_writes(
        &mut self,
        initial: &InitialMemory,
        call: &mut Call,
        target: &mut SparseMemory,
    ) -> Result<bool, RuntimeError> {
        assert!(self.version == target.version, "the scratch memory holds another state");
        if self.memory.get_bytes().len() > MAX_SPARSE_MEMORY_BYTES {
            return Ok(false);
        }
        self.extend_line_states();
        let Self { memory, loaded_lines, written_lines, line_states, .. } = self;
        let (bytes, cursor) = (memory.get_bytes(), call.undo_cursor);
        call.undo_log.visit_writes(cursor, bytes.len(), |range| {
            let lines = range.start / LINE_BYTES..range.end.div_ceil(LINE_BYTES);
            for (index, state) in lines.clone().zip(&mut line_states[lines]) {
                if !std::mem::replace(&mut state.is_written, true) {
                    written_lines.push(index as u16);
                }
            }
        })?;
        for index in written_lines.drain(..).map(usize::from) {
            line_states[index].is_written = false;
            let content = &bytes.as_chunks().0[index];
            let is_changed = content != get_initial_line(initial, index);
            match usize::from(line_states[index].loaded_number).checked_sub(1) {
                Some(position) if is_changed => target.lines[position].content = *content,
                Some(position) => {
                    let last_index = usize::from(loaded_lines[loaded_lines.len() - 1]);
                    line_states[last_index].loaded_number = position as u8 + 1;
                    line_states[index].loaded_number = 0;
                    loaded_lines.swap_remove(position);
                    target.lines.swap_remove(position);
                }
                None if !is_changed => {}
                None if target.lines.len() == MAX_LINE_COUNT => return Ok(false),
                None => {
                    target.push_line(index, content);
                    loaded_lines.push(index as u16);
                    line_states[index].loaded_number = loaded_lines.len() as u8;
                }
            }
        }
        target.size_bytes = bytes.len();
        target.version.change_count += 1;
        self.version = target.version;
        Ok(true)
    }
}
