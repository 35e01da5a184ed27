//! Reuses the pages of memtables.
//!
//! The allocator returns freed pages to the kernel, so without reuse every memtable would fault its
//! pages in again, on the lane.

use std::ops::Range;

use parking_lot::Mutex;
use tailfold_protocol::prefetch::prefetch_value;

const ITEMS_PER_PAGE: usize = 1024;
/// A push prefetches the space of a later item.
const PREFETCH_DISTANCE: usize = 8;

/// Reuses buffers of one capacity. If larger ones served smaller requests, every buffer in use would
/// eventually be a large one; see `journal/log-node-memory.md`.
pub(crate) struct BufferPool<T> {
    /// In items.
    buffer_capacity: usize,
    max_idle_count: usize,
    idle: Mutex<Vec<Vec<T>>>,
}

impl<T> BufferPool<T> {
    pub fn new(buffer_capacity: usize, max_size_bytes: usize) -> Self {
        let max_idle_count = max_size_bytes / (buffer_capacity * size_of::<T>()).max(1);
        Self { buffer_capacity, max_idle_count, idle: Mutex::default() }
    }

    /// Returns an empty buffer with the pool's capacity, or with `min_capacity` if that is larger.
    pub fn take_buffer(&self, min_capacity: usize) -> Vec<T> {
        if min_capacity > self.buffer_capacity {
            return Vec::with_capacity(min_capacity);
        }
        let reused = self.idle.lock().pop();
        reused.unwrap_or_else(|| Vec::with_capacity(self.buffer_capacity))
    }

    /// Frees `buffer` if it has another capacity or the pool is full.
    pub fn return_buffer(&self, mut buffer: Vec<T>) {
        let mut idle = self.idle.lock();
        if buffer.capacity() == self.buffer_capacity && idle.len() < self.max_idle_count {
            buffer.clear();
            idle.push(buffer);
        }
    }
}

/// An append-only sequence in pages of equal size. It never copies its items, and reserves less than
/// one page more than it uses.
#[derive(Default)]
pub(crate) struct PagedVec<T> {
    pages: Vec<Vec<T>>,
    len: usize,
}

impl<T> PagedVec<T> {
    pub fn create_pool(max_size_bytes: usize) -> BufferPool<T> {
        BufferPool::new(ITEMS_PER_PAGE, max_size_bytes)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        self.pages.get(index / ITEMS_PER_PAGE)?.get(index % ITEMS_PER_PAGE)
    }

    #[inline]
    pub fn push(&mut self, item: T, pool: &BufferPool<T>) {
        if self.len.is_multiple_of(ITEMS_PER_PAGE) {
            self.pages.push(pool.take_buffer(ITEMS_PER_PAGE));
        }
        let page = &mut self.pages[self.len / ITEMS_PER_PAGE];
        page.push(item);
        page.spare_capacity_mut().get(PREFETCH_DISTANCE).into_iter().for_each(prefetch_value);
        self.len += 1;
    }

    pub fn iter_range(&self, range: Range<usize>) -> impl Iterator<Item = &T> + Clone {
        let Range { start, end } = range;
        (start / ITEMS_PER_PAGE..end.div_ceil(ITEMS_PER_PAGE)).flat_map(move |page_index| {
            let page_start = page_index * ITEMS_PER_PAGE;
            let page = &self.pages[page_index];
            &page[start.saturating_sub(page_start)..ITEMS_PER_PAGE.min(end - page_start)]
        })
    }

    /// Like [`slice::partition_point`].
    pub fn partition_point(&self, is_before: impl Fn(&T) -> bool) -> usize {
        let page_count = self.pages.partition_point(|page| is_before(&page[0]));
        page_count.checked_sub(1).map_or(0, |page_index| {
            page_index * ITEMS_PER_PAGE + self.pages[page_index].partition_point(is_before)
        })
    }

    pub fn return_pages(self, pool: &BufferPool<T>) {
        self.pages.into_iter().for_each(|page| pool.return_buffer(page));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reuses_buffers_up_to_its_limit() {
        let pool = BufferPool::<u8>::new(16, 40);
        let buffers = [(); 3].map(|()| pool.take_buffer(1));
        let address = buffers[1].as_ptr();
        buffers.into_iter().for_each(|buffer| pool.return_buffer(buffer));
        assert_eq!(pool.idle.lock().len(), 2);
        let reused = pool.take_buffer(16);
        assert_eq!(reused.as_ptr(), address);
    }

    #[test]
    fn never_returns_a_large_buffer_for_a_small_request() {
        let pool = BufferPool::<u8>::new(16, 1000);
        let large = pool.take_buffer(100);
        assert_eq!(large.capacity(), 100);
        pool.return_buffer(large);
        assert_eq!(pool.take_buffer(1).capacity(), 16);
    }

    #[test]
    fn paged_vec_matches_a_range_at_page_boundaries() {
        let indexes =
            [0, 1, ITEMS_PER_PAGE - 1, ITEMS_PER_PAGE, ITEMS_PER_PAGE + 1, 3 * ITEMS_PER_PAGE];
        let pool = PagedVec::create_pool(1 << 20);
        for (position, &len) in indexes.iter().enumerate() {
            let mut items = PagedVec::default();
            (0..len).for_each(|item| items.push(item, &pool));
            for &end in &indexes[..=position] {
                assert_eq!(items.get(end), (end < len).then_some(&end));
                assert_eq!(items.partition_point(|&item| item < end), end);
                for &start in indexes.iter().filter(|&&start| start <= end) {
                    assert!(items.iter_range(start..end).copied().eq(start..end));
                }
            }
            items.return_pages(&pool);
        }
    }
}
