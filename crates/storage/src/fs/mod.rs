//! The file system interface. Storage code performs all I/O through it, so that tests and the
//! simulator can lose unsynced writes and inject errors.

mod aligned;
mod fault_file;
mod memory;
mod memory_inode;
mod os;

use std::{io, path::Path, sync::Arc};

pub use aligned::AlignedBuffer;
pub use fault_file::{FAULT_FILE_VARIABLE, open_data_file_system};
pub use memory::{DiskImage, MemoryFileSystem};
pub use os::OsFileSystem;

/// The alignment of offsets, lengths and buffer addresses for [`WriteMode::Direct`].
pub const BLOCK_SIZE_BYTES: usize = 4096;

/// How an open file uses the page cache, and when its writes are durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteMode {
    /// Writes are durable after [`File::sync`].
    Buffered,
    /// Reads and writes are aligned and bypass the page cache. Writes are durable after
    /// [`File::sync`].
    Direct,
    /// Like `Direct`, and each write is durable when it returns.
    DirectSynchronous,
}

/// Files and directories. Every method blocks.
pub trait FileSystem: Send + Sync {
    /// Creates or truncates a file. Its name is durable after [`Self::sync_directory`].
    fn create_file(&self, path: &Path, mode: WriteMode) -> io::Result<Arc<dyn File>>;
    fn open_file(&self, path: &Path, mode: WriteMode) -> io::Result<Arc<dyn File>>;
    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()>;
    /// Open handles remain readable.
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Frees the last `size_bytes` of a file that is about to be removed. Returns false, and changes
    /// nothing, if the file is not larger than that or must be removed whole.
    fn shrink_file(&self, path: &Path, size_bytes: u64) -> io::Result<bool>;
    /// Durably creates `path` and its missing parents.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the sorted names of the entries.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    fn get_available_bytes(&self, path: &Path) -> io::Result<u64>;
}

/// An open file with positional reads and writes. Every method blocks.
pub trait File: Send + Sync {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()>;
    /// After a failure the file's durable content is undefined, and a retry proves nothing.
    fn sync(&self) -> io::Result<()>;
    fn get_size_bytes(&self) -> io::Result<u64>;

    /// Extends the file to `size_bytes` without writing the new space, which reads as zeros. Fails with
    /// `Unsupported` where the file system cannot do so.
    fn allocate_space(&self, _size_bytes: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
