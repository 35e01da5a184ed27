//! A growable byte buffer whose address satisfies direct I/O.

use std::ops::{Deref, DerefMut};

use super::BLOCK_SIZE_BYTES;

/// The content is `storage[start..]`, and its address is a multiple of [`BLOCK_SIZE_BYTES`].
#[derive(Default)]
pub struct AlignedBuffer {
    storage: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    pub fn new_zeroed(size_bytes: usize) -> Self {
        let mut buffer = Self::default();
        buffer.resize(size_bytes);
        buffer
    }

    /// Truncates the content or extends it with zeros.
    pub fn resize(&mut self, size_bytes: usize) {
        self.reserve_total(size_bytes);
        self.storage.resize(self.start + size_bytes, 0);
    }

    #[inline]
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        self.reserve_total(self.len() + bytes.len());
        self.storage.extend_from_slice(bytes);
    }

    /// Reallocates here, because a reallocation by `Vec` would lose the alignment.
    #[inline]
    fn reserve_total(&mut self, size_bytes: usize) {
        if self.start + size_bytes <= self.storage.capacity() {
            return;
        }
        let mut storage =
            Vec::<u8>::with_capacity(size_bytes.max(2 * self.len()) + BLOCK_SIZE_BYTES);
        let start = storage.as_ptr().addr().wrapping_neg() % BLOCK_SIZE_BYTES;
        storage.resize(start, 0);
        storage.extend_from_slice(self);
        *self = Self { storage, start };
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.storage[self.start..]
    }
}

impl DerefMut for AlignedBuffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.storage[self.start..]
    }
}

impl std::io::Write for AlignedBuffer {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}
