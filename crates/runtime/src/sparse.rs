//! Keeps a small state as the cache lines that differ from the initial memory.
//!
//! A ledger has about 1 KB of state, but touches six pages. Its calls therefore run on a scratch
//! memory that each thread keeps for the program, whose stack and constants stay in the cache. The
//! undo log names the lines to copy back. journal/sparse-memory.md has the measurements.
//!
//! A sparse memory also shares its constants without a kernel mapping, of which a process has too few
//! for 100,000 workloads.
//!
//! # Invariants
//!
//! - Between calls, a scratch memory equals the sparse memory that had its `version`, and
//!   `loaded_lines` has that memory's line indexes in order.
//! - No two different contents have the same version.

use std::{
    ops::Range,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use tailfold_protocol::prefetch::{LINE_BYTES, prefetch_value};

use crate::{
    PAGE_BYTES, RuntimeError,
    call::Call,
    initial_memory::{InitialMemory, Page},
    memory::GuestMemory,
    region::{MAX_SLOT_BYTES, has_free_mappings},
};

/// Copying more lines for each call would cost more than the cache misses of separate pages.
const MAX_FAST_LINE_COUNT: usize = 128;
/// Bounds the pages that a scratch memory keeps resident, and that a call scans after growth.
const MAX_SCRATCH_BYTES: usize = 16 << 20;
/// The processor continues a longer sequential read by itself.
const PREFETCHED_LINE_COUNT: usize = 24;
const LINES_PER_PAGE: usize = PAGE_BYTES / LINE_BYTES;

type Line = [u8; LINE_BYTES];

/// Returns whether a memory of `size_bytes` with `line_count` changed lines should be dense.
#[inline]
fn exceeds_line_limit(initial: &InitialMemory, size_bytes: usize, line_count: usize) -> bool {
    let constant_bytes = initial.get_constant_bytes();
    let is_slow =
        line_count > MAX_FAST_LINE_COUNT || size_bytes > constant_bytes + MAX_SCRATCH_BYTES;
    // Without a mapping, a dense memory needs a slot and its own copy of the constants.
    is_slow
        && (has_free_mappings()
            || size_bytes <= MAX_SLOT_BYTES && line_count * LINE_BYTES >= constant_bytes)
}

#[inline]
fn get_initial_line(initial: &InitialMemory, index: usize) -> &Line {
    &initial.get_page(index / LINES_PER_PAGE).as_chunks().0[index % LINES_PER_PAGE]
}

struct ChangedLine {
    index: u32,
    content: Line,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Version {
    /// Positive, so that the default matches no memory.
    memory_id: u64,
    change_count: u64,
}

pub struct SparseMemory {
    /// In index order.
    lines: Vec<ChangedLine>,
    size_bytes: usize,
    version: Version,
}

impl SparseMemory {
    /// Returns the initial memory, extended with zeros to `size_bytes`.
    pub fn new(size_bytes: usize) -> Self {
        static NEXT_MEMORY_ID: AtomicU64 = AtomicU64::new(1);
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

    pub fn grow_to(&mut self, size_bytes: usize) {
        self.version.change_count += 1;
        self.size_bytes = size_bytes;
    }

    pub fn exceeds_line_limit(&self, initial: &InitialMemory) -> bool {
        exceeds_line_limit(initial, self.size_bytes, self.lines.len())
    }

    #[inline]
    pub fn prefetch_lines(&self) {
        prefetch_value(&self.lines[..self.lines.len().min(PREFETCHED_LINE_COUNT)]);
    }

    /// Grows by a quarter, because doubling would waste much of an agent's memory.
    fn reserve_lines(&mut self, added_count: usize) {
        if self.lines.len() + added_count > self.lines.capacity() {
            self.lines.reserve_exact(added_count.max(4).max(self.lines.len() / 4));
        }
    }

    /// Returns the range of `self.lines` that lies in the page with `page_index`.
    fn find_page(&self, page_index: usize) -> Range<usize> {
        let find_start =
            |page| self.lines.partition_point(|line| (line.index as usize) < page * LINES_PER_PAGE);
        find_start(page_index)..find_start(page_index + 1)
    }

    /// Returns the page with `page_index`, or `None` if it has its initial content.
    pub fn read_page(&self, initial: &InitialMemory, page_index: usize) -> Option<Vec<u8>> {
        let mut page = None;
        for line in &self.lines[self.find_page(page_index)] {
            let page = page.get_or_insert_with(|| initial.get_page(page_index).to_vec());
            page.as_chunks_mut().0[line.index as usize % LINES_PER_PAGE] = line.content;
        }
        page
    }

    pub fn write_page(&mut self, initial: &InitialMemory, page_index: usize, page: &Page) {
        self.version.change_count += 1;
        let changed: Vec<_> = ((page_index * LINES_PER_PAGE..).zip(page.as_chunks().0))
            .filter(|(index, content)| *content != get_initial_line(initial, *index))
            .map(|(index, content)| ChangedLine { index: index as u32, content: *content })
            .collect();
        let replaced = self.find_page(page_index);
        self.reserve_lines(changed.len().saturating_sub(replaced.len()));
        self.lines.splice(replaced, changed);
    }

    /// Writes the changed lines to `memory`, which has the initial content.
    #[inline]
    pub fn copy_to(&self, memory: &mut GuestMemory) -> Result<(), RuntimeError> {
        memory.set_size(self.size_bytes)?;
        let target = memory.get_bytes_mut().as_chunks_mut().0;
        self.lines.iter().for_each(|line| target[line.index as usize] = line.content);
        Ok(())
    }
}

#[derive(Clone, Copy, Default)]
struct PageState {
    /// One bit for each line that the latest call wrote. Zero outside [`ScratchMemory::store_writes`].
    written_lines: u64,
    /// Whether the page is in `resident_pages`.
    is_resident: bool,
}

/// The pages of a scratch memory that any state has written.
#[derive(Default)]
struct PageTable {
    /// By page index. It only grows.
    states: Vec<PageState>,
    resident_pages: Vec<u32>,
}

impl PageTable {
    #[inline]
    fn extend_to(&mut self, memory: &GuestMemory) {
        let page_count = memory.get_bytes().len() / PAGE_BYTES;
        if self.states.len() < page_count {
            self.states.resize(page_count, PageState::default());
        }
    }

    #[inline]
    fn mark_resident(&mut self, page: usize) {
        if !std::mem::replace(&mut self.states[page].is_resident, true) {
            self.resident_pages.push(page as u32);
        }
    }
}

pub struct ScratchMemory {
    pub memory: GuestMemory,
    version: Version,
    loaded_lines: Vec<u32>,
    /// Empty outside [`Self::store_writes`].
    written_pages: Vec<u32>,
    pages: PageTable,
}

impl ScratchMemory {
    /// `memory` has the initial content.
    pub fn new(memory: GuestMemory) -> Self {
        let (version, loaded_lines, written_pages, pages) = Default::default();
        Self { memory, version, loaded_lines, written_pages, pages }
    }

    /// Returns the memory without the pages that only earlier states used.
    pub fn into_dense(mut self) -> GuestMemory {
        self.pages.resident_pages.sort_unstable();
        let pages = self.pages.resident_pages.iter();
        self.memory.discard_zero_pages(pages.map(|page| *page as usize * PAGE_BYTES));
        self.memory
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
        for index in self.loaded_lines.drain(..).map(|index| index as usize) {
            lines[index] = *get_initial_line(initial, index);
        }
        source.copy_to(&mut self.memory)?;
        self.pages.extend_to(&self.memory);
        for line in &source.lines {
            self.loaded_lines.push(line.index);
            self.pages.mark_resident(line.index as usize / LINES_PER_PAGE);
        }
        Ok(())
    }

    /// Copies what `call` wrote to `target`, which was loaded before it. Returns false if the state
    /// has outgrown a sparse memory. Only [`Self::into_dense`] is valid then.
    #[inline]
    pub fn store_writes(
        &mut self,
        initial: &InitialMemory,
        call: &mut Call,
        target: &mut SparseMemory,
    ) -> Result<bool, RuntimeError> {
        assert!(self.version == target.version, "the scratch memory holds another state");
        if exceeds_line_limit(initial, self.memory.get_bytes().len(), target.lines.len()) {
            return Ok(false);
        }
        self.pages.extend_to(&self.memory);
        let Self { memory, loaded_lines, written_pages, pages, .. } = self;
        let (bytes, cursor) = (memory.get_bytes(), call.undo_cursor);
        call.undo_log.visit_writes(cursor, bytes.len(), |range| {
            let (mut line, end) = (range.start / LINE_BYTES, range.end.div_ceil(LINE_BYTES));
            while line < end {
                let (page, first_bit) = (line / LINES_PER_PAGE, line % LINES_PER_PAGE);
                let count = (end - line).min(LINES_PER_PAGE - first_bit);
                let state = &mut pages.states[page];
                if state.written_lines == 0 {
                    written_pages.push(page as u32);
                }
                state.written_lines |= u64::MAX >> (LINES_PER_PAGE - count) << first_bit;
                line += count;
            }
        })?;
        let mut has_reverted_lines = false;
        for page in written_pages.drain(..).map(|page| page as usize) {
            let mut mask = std::mem::take(&mut pages.states[page].written_lines);
            let (content, initial_content) = (&bytes.as_chunks().0[page], initial.get_page(page));
            // Growth counts as a write of every added page, and leaves most of them zero.
            if mask == u64::MAX && !pages.states[page].is_resident && content == initial_content {
                continue;
            }
            pages.mark_resident(page);
            while mask != 0 {
                let bit = mask.trailing_zeros() as usize;
                mask &= mask - 1;
                let (index, content) =
                    ((page * LINES_PER_PAGE + bit) as u32, content.as_chunks().0[bit]);
                let is_changed = content != initial_content.as_chunks().0[bit];
                if let Ok(position) = loaded_lines.binary_search(&index) {
                    target.lines[position].content = content;
                    has_reverted_lines |= !is_changed;
                } else if is_changed {
                    target.reserve_lines(1);
                    target.lines.push(ChangedLine { index, content });
                }
            }
            if exceeds_line_limit(initial, bytes.len(), target.lines.len()) {
                return Ok(false);
            }
        }
        if has_reverted_lines || target.lines.len() != loaded_lines.len() {
            if has_reverted_lines {
                target
                    .lines
                    .retain(|line| line.content != *get_initial_line(initial, line.index as usize));
            }
            // The stable sort merges the few added lines into the sorted ones.
            target.lines.sort_by_key(|line| line.index);
            loaded_lines.clear();
            loaded_lines.extend(target.lines.iter().map(|line| line.index));
        }
        target.size_bytes = bytes.len();
        target.version.change_count += 1;
        self.version = target.version;
        Ok(true)
    }
}
