//! A memtable's entry for each workload that changed in it.
//!
//! Slots are in the order of their first use, so those of busy workloads are adjacent, and the hash
//! table is small enough to stay in the cache.

use std::ops::Range;

use tailfold_protocol::prefetch::prefetch_value;

use crate::record::{Stream, Tail, Tails};

/// An index that no entry has.
const NO_ENTRY: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub(crate) struct StreamSlot {
    pub tail: Tail,
    pub last_entry: u32,
    /// By skip interval.
    pub skip_targets: [u32; 2],
}

/// By stream. Inputs and outputs share one cache line.
#[repr(align(64))]
pub(crate) struct Slot(pub [StreamSlot; 4]);

impl Slot {
    pub fn get_tails(&self) -> Tails {
        self.0.map(|stream| stream.tail)
    }
}

#[derive(Default)]
pub(crate) struct Slots {
    /// The index in `slots` and `state_ranges`, by workload index.
    indexes: hashbrown::HashMap<u32, u32>,
    slots: Vec<Slot>,
    /// Of each workload's state in the memtable's buffer.
    state_ranges: Vec<Range<usize>>,
}

impl Slots {
    pub fn with_capacity(count: usize) -> Self {
        let indexes = hashbrown::HashMap::with_capacity(count);
        Self { indexes, slots: Vec::with_capacity(count), state_ranges: Vec::with_capacity(count) }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    #[inline]
    pub fn find_slot(&self, workload: u32) -> Option<&Slot> {
        self.indexes.get(&workload).map(|&index| &self.slots[index as usize])
    }

    #[inline]
    pub fn prefetch_workload(&self, workload: u32) {
        if let Some(slot) = self.find_slot(workload) {
            prefetch_value(&slot.0[Stream::Inputs as usize]);
        }
    }

    #[inline]
    pub fn find_or_add_slot(
        &mut self,
        workload: u32,
        get_tails: impl FnOnce() -> Tails,
    ) -> &mut Slot {
        let index = self.find_or_add_index(workload, get_tails);
        &mut self.slots[index]
    }

    pub fn set_state_range(
        &mut self,
        workload: u32,
        get_tails: impl FnOnce() -> Tails,
        range: Range<usize>,
    ) {
        let index = self.find_or_add_index(workload, get_tails);
        self.state_ranges[index] = range;
    }

    /// Returns each workload with its slot and the range of its state, sorted by workload.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &Slot, Range<usize>)> {
        let mut indexes =
            Vec::from_iter(self.indexes.iter().map(|(workload, index)| (*workload, *index)));
        indexes.sort_unstable();
        indexes.into_iter().map(|(workload, index)| {
            (workload, &self.slots[index as usize], self.state_ranges[index as usize].clone())
        })
    }

    #[inline]
    fn find_or_add_index(&mut self, workload: u32, get_tails: impl FnOnce() -> Tails) -> usize {
        match self.indexes.get(&workload) {
            Some(&index) => index as usize,
            None => self.add_slot(workload, get_tails()),
        }
    }

    #[cold]
    fn add_slot(&mut self, workload: u32, tails: Tails) -> usize {
        let create_stream =
            |tail| StreamSlot { tail, last_entry: NO_ENTRY, skip_targets: [NO_ENTRY; 2] };
        self.indexes.insert(workload, self.slots.len() as u32);
        self.slots.push(Slot(tails.map(create_stream)));
        self.state_ranges.push(0..0);
        self.slots.len() - 1
    }
}
