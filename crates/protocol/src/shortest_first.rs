//! A queue that serves the parts of small transfers before those of large ones, and starves none.

use std::collections::{BTreeMap, BTreeSet};

/// One in this many items is the oldest instead of the smallest.
const OLDEST_INTERVAL: u64 = 4;

/// Returns the size by which a restore is queued. Bytes for each waiting input minimize the inputs' total delay. A busy
/// workload must also fold its backlog afterward.
pub fn rank_restore(size_bytes: u64, waiting_input_count: u64) -> u64 {
    size_bytes / waiting_input_count.max(1)
}

pub struct ShortestFirstQueue<T> {
    /// By sequence number, with the size.
    items: BTreeMap<u64, (u64, T)>,
    /// The size and the sequence number of each item.
    sizes: BTreeSet<(u64, u64)>,
    push_count: u64,
    pop_count: u64,
}

impl<T> Default for ShortestFirstQueue<T> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), sizes: BTreeSet::new(), push_count: 0, pop_count: 0 }
    }
}

impl<T> ShortestFirstQueue<T> {
    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// `size` is that of the transfer to which `item` belongs. Items of one size keep their order.
    pub fn push(&mut self, size: u64, item: T) {
        self.push_count += 1;
        self.items.insert(self.push_count, (size, item));
        self.sizes.insert((size, self.push_count));
    }

    pub fn pop(&mut self) -> Option<T> {
        let (_, smallest) = *self.sizes.first()?;
        self.pop_count += 1;
        let (sequence, (size, item)) = match self.pop_count.is_multiple_of(OLDEST_INTERVAL) {
            true => self.items.pop_first()?,
            false => self.items.remove_entry(&smallest)?,
        };
        self.sizes.remove(&(size, sequence));
        Some(item)
    }

    /// Removes the items that match `predicate`, and returns them with their sizes, oldest first.
    pub fn extract_items(&mut self, mut predicate: impl FnMut(&T) -> bool) -> Vec<(u64, T)> {
        let extracted = self.items.extract_if(.., |_, (_, item)| predicate(item));
        let remove_size = |(sequence, (size, item))| {
            self.sizes.remove(&(size, sequence));
            (size, item)
        };
        extracted.map(remove_size).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_items_overtake_large_ones_but_leave_them_every_fourth_turn() {
        let mut queue = ShortestFirstQueue::default();
        "ABC".chars().for_each(|item| queue.push(100, item));
        "abcdefg".chars().for_each(|item| queue.push(1, item));
        assert_eq!(queue.extract_items(|item| *item == 'b'), [(1, 'b')]);
        assert_eq!(String::from_iter(std::iter::from_fn(|| queue.pop())), "acdAefgBC");
    }
}
