//! Copies one state in slices while the workload continues to fold.
//!
//! # Invariants
//!
//! - A page is recorded once, with its content at the start of the capture: either by the scan,
//!   or from the undo log of the first input that writes it.

use std::collections::BTreeMap;

use tailfold_protocol::step::Position;

use super::format::{CapturedSnapshot, Header, PAGES_PER_CHUNK, PageGroup};
use crate::{PAGE_BYTES, PendingTimers, instance::Instance, undo::UndoLog};

pub struct Capture {
    snapshot: CapturedSnapshot,
    next_page: usize,
    /// The original content of the unscanned pages that inputs have written.
    overwritten_pages: BTreeMap<usize, Vec<u8>>,
}

impl Capture {
    pub fn new(instance: &Instance, position: Position, timers: PendingTimers) -> Self {
        let program = instance.get_program();
        let header = Header {
            module_hash: program.get_deployment().module_hash,
            memory_bytes: instance.get_memory_bytes() as u64,
            globals: instance.get_globals().to_vec(),
        };
        let running_deployment = program.get_deployment().id;
        Self {
            snapshot: CapturedSnapshot {
                position,
                running_deployment,
                header,
                groups: Vec::new(),
                timers,
            },
            next_page: 0,
            overwritten_pages: BTreeMap::new(),
        }
    }

    fn get_page_count(&self) -> usize {
        self.snapshot.header.memory_bytes as usize / PAGE_BYTES
    }

    pub fn is_complete(&self) -> bool {
        self.next_page == self.get_page_count()
    }

    /// Keeps the page images of a committed call, whose undo log is flushed.
    pub fn preserve_pages(&mut self, undo_log: &UndoLog) {
        let unscanned_pages = self.next_page..self.get_page_count();
        for (page, image) in
            undo_log.list_images().filter(|(page, _)| unscanned_pages.contains(page))
        {
            self.overwritten_pages.entry(page).or_insert_with(|| image.into());
        }
    }

    /// Scans up to `budget_bytes` of the memory of `instance`, and at least one page.
    pub fn scan_pages(&mut self, instance: &Instance, budget_bytes: usize) {
        let end_page =
            self.get_page_count().min(self.next_page + (budget_bytes / PAGE_BYTES).max(1));
        for page in self.next_page..end_page {
            let initial = instance.get_program().get_initial_memory().get_page(page);
            let changed = match self.overwritten_pages.remove(&page) {
                Some(content) => (content != initial).then_some(content.into()),
                None => instance.read_changed_page(page),
            };
            let Some(content) = changed else { continue };
            let (groups, index) = (&mut self.snapshot.groups, (page / PAGES_PER_CHUNK) as u32);
            if groups.last().is_none_or(|group| group.index != index) {
                // A state that fills its previous group probably fills this one too.
                let differences =
                    Vec::with_capacity(groups.last().map_or(0, |group| group.differences.len()));
                groups.push(PageGroup { index, page_mask: 0, differences });
            }
            groups.last_mut().expect("a group was added").add_page(page, &content, initial);
        }
        self.next_page = end_page;
    }

    pub fn into_snapshot(self) -> CapturedSnapshot {
        assert!(self.is_complete());
        self.snapshot
    }
}
