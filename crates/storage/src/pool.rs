//! Reuses the large buffers of memtables.
//!
//! The allocator returns freed pages to the kernel, so without reuse every memtable would fault its
//! pages in again, on the lane.

use parking_lot::Mutex;

pub(crate) struct BufferPool<T> {
    /// The capacity of a new buffer, in items.
    min_capacity: usize,
    max_size_bytes: usize,
    /// Empty buffers and their total capacity in bytes.
    idle: Mutex<(Vec<Vec<T>>, usize)>,
}

impl<T> BufferPool<T> {
    pub fn new(min_capacity: usize, max_size_bytes: usize) -> Self {
        Self { min_capacity, max_size_bytes, idle: Mutex::default() }
    }

    /// Returns an empty buffer with at least `capacity`.
    pub fn take_buffer(&self, capacity: usize) -> Vec<T> {
        let (buffers, size_bytes) = &mut *self.idle.lock();
        match buffers.iter().rposition(|buffer| buffer.capacity() >= capacity) {
            Some(index) => {
                *size_bytes -= buffers[index].capacity() * size_of::<T>();
                buffers.swap_remove(index)
            }
            None => Vec::with_capacity(capacity.max(self.min_capacity).next_power_of_two()),
        }
    }

    /// Frees `buffer` if it is too small or the pool is full.
    pub fn return_buffer(&self, mut buffer: Vec<T>) {
        let (buffers, size_bytes) = &mut *self.idle.lock();
        let total_bytes = *size_bytes + buffer.capacity() * size_of::<T>();
        if buffer.capacity() >= self.min_capacity && total_bytes <= self.max_size_bytes {
            buffer.clear();
            buffers.push(buffer);
            *size_bytes = total_bytes;
        }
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
        assert_eq!(pool.idle.lock().1, 32);
        assert_eq!(pool.take_buffer(17).capacity(), 32);
        let reused = pool.take_buffer(16);
        assert_eq!(reused.as_ptr(), address);
    }
}
