//! One file of the WAL: its creation, growth and erasure. Every method blocks.

use std::{
    io::{self, ErrorKind},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use super::{WalError, attach_path};
use crate::fs::{AlignedBuffer, BLOCK_SIZE_BYTES, File, FileSystem, WriteMode};

/// The size of one background read or write. Small enough that a commit never queues behind much
/// of it in the device.
pub(super) const BULK_CHUNK_BYTES: u64 = 256 << 10;

#[derive(Clone)]
pub(super) struct WalFile {
    pub path: PathBuf,
    pub handle: Arc<dyn File>,
    /// A multiple of the block size. All of it is allocated.
    pub size_bytes: u64,
    /// An erasure writes zeros up to this offset, over frames or over space that is only allocated.
    /// The file has only zeros after it.
    pub dirty_end: u64,
    /// The space from this offset on may be only allocated, so that a write changes file system metadata.
    pub written_end: u64,
}

pub(super) fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

impl WalFile {
    /// Creates a durable file. With `needs_zeros`, its erasure pre-writes it, so that frames change
    /// no file system metadata.
    pub fn create(
        file_system: &dyn FileSystem,
        path: &Path,
        size_bytes: u64,
        needs_zeros: bool,
    ) -> io::Result<Self> {
        let size_bytes = size_bytes.next_multiple_of(BLOCK_SIZE_BYTES as u64);
        let file = file_system.create_file(path, WriteMode::Direct)?;
        let has_zeros = reserve_space(&*file, 0..size_bytes)?;
        file_system.sync_directory(path.parent().expect("a WAL file lies in the WAL directory"))?;
        let handle = file_system.open_file(path, WriteMode::DirectSynchronous)?;
        let dirty_end = if needs_zeros && !has_zeros { size_bytes } else { 0 };
        let written_end = if needs_zeros || has_zeros { size_bytes } else { 0 };
        Ok(Self { path: path.into(), handle, size_bytes, dirty_end, written_end })
    }

    /// Durably extends the file to `size_bytes`, unless it has that size. Returns false on a full disk.
    pub fn grow_to(&mut self, size_bytes: u64) -> Result<bool, WalError> {
        if size_bytes > self.size_bytes {
            match reserve_space(&*self.handle, self.size_bytes..size_bytes) {
                Err(error) if is_disk_full(&error) => return Ok(false),
                result => result.map_err(attach_path(&self.path))?,
            };
            self.size_bytes = size_bytes;
        }
        Ok(true)
    }

    pub fn read_prefix(&self, size_bytes: u64) -> Result<AlignedBuffer, WalError> {
        let mut buffer = AlignedBuffer::new_zeroed(size_bytes as usize);
        for (index, chunk) in (0..).zip(buffer.chunks_mut(BULK_CHUNK_BYTES as usize)) {
            let result = self.handle.read_exact_at(chunk, index * BULK_CHUNK_BYTES);
            result.map_err(attach_path(&self.path))?;
        }
        Ok(buffer)
    }
}

/// Allocates `range`, which is the new end of `file`, and syncs. Returns whether that took zeros,
/// because the file system cannot allocate space without writing it.
fn reserve_space(file: &dyn File, range: Range<u64>) -> io::Result<bool> {
    let has_zeros = match file.allocate_space(range.end) {
        Ok(()) => false,
        Err(error) if is_disk_full(&error) => return Err(error),
        Err(_) => write_zeros(file, range).map(|()| true)?,
    };
    file.sync().map(|()| has_zeros)
}

pub(super) fn write_zeros(file: &dyn File, Range { start, end }: Range<u64>) -> io::Result<()> {
    let zeros = AlignedBuffer::new_zeroed((end - start).min(BULK_CHUNK_BYTES) as usize);
    (start..end).step_by(BULK_CHUNK_BYTES as usize).try_for_each(|offset| {
        file.write_all_at(&zeros[..(end - offset).min(BULK_CHUNK_BYTES) as usize], offset)
    })
}
