//! A shard's slots by workload index.
//!
//! The table has pages, so that its size follows the number of slots and growth copies little.

use tailfold_protocol::{WorkloadIndex, agent::Assignment, prefetch::prefetch_value};

use crate::slot::Slot;

const PAGE_LENGTH: usize = 256;
/// The number of slots whose cache misses overlap.
pub const PREFETCH_GROUP_SIZE: usize = 16;

type Page = [Option<Box<Slot>>; PAGE_LENGTH];

#[derive(Default)]
pub struct Slots {
    pages: Vec<Option<Box<Page>>>,
    /// The next page of [`Self::sweep_page`].
    sweep_cursor: usize,
}

impl Slots {
    #[inline]
    pub fn find_slot(&mut self, index: WorkloadIndex) -> Option<&mut Slot> {
        let index = index.0 as usize;
        self.pages.get_mut(index / PAGE_LENGTH)?.as_mut()?[index % PAGE_LENGTH].as_deref_mut()
    }

    /// Starts loading slots and their results. Each pass follows the pointers that the previous one loaded.
    #[inline]
    pub fn prefetch_slots(&mut self, indexes: impl Iterator<Item = WorkloadIndex> + Clone) {
        let mut run_pass = |prefetch: fn(&mut Slot)| {
            indexes.clone().for_each(|index| self.find_slot(index).into_iter().for_each(prefetch));
        };
        run_pass(|slot| slot.prefetch_fields());
        run_pass(|slot| {
            slot.get_instance().into_iter().for_each(|instance| prefetch_value(instance))
        });
        run_pass(|slot| {
            slot.get_instance().into_iter().for_each(|instance| instance.results.prefetch_buffers())
        });
    }

    /// Starts loading what a guest call reads. Call it after [`Self::prefetch_slots`].
    #[inline]
    pub fn prefetch_instance(&mut self, index: WorkloadIndex) {
        if let Some(instance) = self.find_slot(index).and_then(Slot::get_instance) {
            instance.workload.prefetch_instance();
        }
    }

    pub fn find_or_add_slot(&mut self, assignment: &Assignment) -> &mut Slot {
        let index = assignment.workload.0 as usize;
        self.pages.resize_with(self.pages.len().max(index / PAGE_LENGTH + 1), || None);
        let page =
            self.pages[index / PAGE_LENGTH].get_or_insert_with(|| Box::new([const { None }; _]));
        page[index % PAGE_LENGTH].get_or_insert_with(|| Box::new(Slot::new(assignment)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.pages
            .iter_mut()
            .flatten()
            .flat_map(|page| page.iter_mut().filter_map(Option::as_deref_mut))
    }

    /// Removes the slots of the next page for which `is_kept` is false. After the last page,
    /// returns false once and starts again.
    pub fn sweep_page(&mut self, mut is_kept: impl FnMut(&mut Slot) -> bool) -> bool {
        for entry in &mut self.pages[self.sweep_cursor..] {
            self.sweep_cursor += 1;
            let Some(page) = entry else { continue };
            page.iter_mut().for_each(|slot| drop(slot.take_if(|slot| !is_kept(slot))));
            entry.take_if(|page| page.iter().all(Option::is_none));
            return true;
        }
        self.sweep_cursor = 0;
        false
    }
}
