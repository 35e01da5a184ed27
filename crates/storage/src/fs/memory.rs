//! A deterministic in-memory file system with fault injection, for tests and the simulator.
//!
//! A power loss keeps an arbitrary subset of the unsynced sectors and of the unsynced directory
//! operations. A rename is atomic. Direct I/O checks alignment as the kernel does.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rustix::io::Errno;

use super::{BLOCK_SIZE_BYTES, File, FileSystem, WriteMode, memory_inode::Inode};

type SharedInode = Arc<Mutex<Inode>>;
type Names = BTreeMap<PathBuf, SharedInode>;

/// A creation, removal or rename.
struct DirectoryOperation {
    unlinked: Option<PathBuf>,
    linked: Option<(PathBuf, SharedInode)>,
}

impl DirectoryOperation {
    fn apply_to(&self, names: &mut Names) {
        if let Some(path) = &self.unlinked {
            names.remove(path);
        }
        names.extend(self.linked.clone());
    }

    fn is_in_directory(&self, directory: &Path) -> bool {
        let path = self.linked.as_ref().map(|(path, _)| path).or(self.unlinked.as_ref());
        path.and_then(|path| path.parent()) == Some(directory)
    }
}

#[derive(Default)]
struct Disk {
    directories: BTreeSet<PathBuf>,
    names: Names,
    durable_names: Names,
    unsynced_operations: Vec<DirectoryOperation>,
    capacity_bytes: Option<u64>,
    writable_bytes: Option<u64>,
    is_allocation_disabled: bool,
    /// The number of mutating operations that succeed before the disk halts.
    operations_until_halt: Option<u64>,
    is_halted: bool,
    should_fail_write: bool,
    should_fail_sync: bool,
    /// No file at or below this path can be opened or created.
    failed_path: Option<(PathBuf, Errno)>,
    /// The total size and the number of the reads and writes.
    io_counts: (u64, u64),
}

impl Disk {
    fn count_io(&mut self, size_bytes: usize) {
        self.io_counts = (self.io_counts.0 + size_bytes as u64, self.io_counts.1 + 1);
    }

    /// Counts one mutating operation. Fails if the disk halts at it.
    fn count_operation(&mut self) -> io::Result<()> {
        match &mut self.operations_until_halt {
            Some(0) => self.is_halted = true,
            Some(count) => *count -= 1,
            None => {}
        }
        self.check_running()
    }

    fn check_running(&self) -> io::Result<()> {
        if self.is_halted {
            Err(io::Error::other("injected fault: the disk has halted"))
        } else {
            Ok(())
        }
    }

    fn check_path(&self, path: &Path) -> io::Result<()> {
        let failure = self.failed_path.as_ref().filter(|(prefix, _)| path.starts_with(prefix));
        failure.map_or(Ok(()), |(_, errno)| Err((*errno).into()))
    }

    fn check_directory(&self, path: Option<&Path>) -> io::Result<()> {
        let exists = path.is_some_and(|path| self.directories.contains(path));
        if exists { Ok(()) } else { Err(ErrorKind::NotFound.into()) }
    }

    fn find_inode(&self, path: &Path) -> io::Result<SharedInode> {
        self.names.get(path).cloned().ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn get_used_bytes(&self) -> u64 {
        self.names.values().map(|inode| inode.lock().content.len() as u64).sum()
    }

    fn get_available_bytes(&self) -> u64 {
        self.capacity_bytes
            .map_or(1 << 50, |capacity| capacity.saturating_sub(self.get_used_bytes()))
    }

    fn change_directory(&mut self, operation: DirectoryOperation) -> io::Result<()> {
        self.count_operation()?;
        operation.apply_to(&mut self.names);
        self.unsynced_operations.push(operation);
        Ok(())
    }
}

/// A point-in-time copy of every file, including unsynced writes. The default is an empty disk.
#[derive(Clone, Default)]
pub struct DiskImage {
    directories: BTreeSet<PathBuf>,
    files: BTreeMap<PathBuf, Inode>,
}

/// Clones share one disk.
#[derive(Clone, Default)]
pub struct MemoryFileSystem(Arc<Mutex<Disk>>);

impl MemoryFileSystem {
    pub fn new() -> Self {
        Self::default()
    }

    /// Makes every operation fail until [`Self::resume`] or [`Self::lose_power`]. Call it before
    /// dropping a crashed process, so that destructors cannot change the disk.
    pub fn halt(&self) {
        self.0.lock().is_halted = true;
    }

    /// Halts during the mutating operation that follows `operation_count` successful ones. An
    /// interrupted write is applied but not synced.
    pub fn halt_after(&self, operation_count: u64) {
        self.0.lock().operations_until_halt = Some(operation_count);
    }

    pub fn is_halted(&self) -> bool {
        self.0.lock().is_halted
    }

    /// Cancels a halt and all injected errors. Unsynced writes stay, as after a process crash.
    pub fn resume(&self) {
        let mut disk = self.0.lock();
        (disk.is_halted, disk.operations_until_halt) = (false, None);
        (disk.should_fail_write, disk.should_fail_sync) = (false, false);
        disk.failed_path = None;
    }

    /// Drops or tears unsynced writes and directory operations as `seed` selects, then resumes.
    /// Files that were open must not be used afterward.
    pub fn lose_power(&self, seed: u64) {
        self.resume();
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let disk = &mut *self.0.lock();
        let keep_probability = [0.0, 0.5, 1.0][random.random_range(0..3)];
        for operation in disk.unsynced_operations.drain(..) {
            if random.random_bool(keep_probability) {
                operation.apply_to(&mut disk.durable_names);
            }
        }
        disk.names = disk.durable_names.clone();
        disk.names.values().for_each(|inode| inode.lock().lose_power(&mut random));
    }

    pub fn capture_image(&self) -> DiskImage {
        let disk = self.0.lock();
        let files = disk.names.iter().map(|(path, inode)| (path.clone(), inode.lock().clone()));
        DiskImage { directories: disk.directories.clone(), files: files.collect() }
    }

    /// Durably replaces the disk's content with `image`.
    pub fn restore_image(&self, image: &DiskImage) {
        let mut disk = self.0.lock();
        let files = image.files.iter();
        disk.names =
            files.map(|(path, inode)| (path.clone(), Arc::new(inode.clone().into()))).collect();
        disk.names.values().for_each(|inode| inode.lock().complete_sync());
        disk.durable_names = disk.names.clone();
        disk.directories = image.directories.clone();
        disk.unsynced_operations.clear();
    }

    /// Returns the path and size of every file, sorted by path.
    pub fn list_files(&self) -> Vec<(PathBuf, u64)> {
        let disk = self.0.lock();
        disk.names
            .iter()
            .map(|(path, inode)| (path.clone(), inode.lock().content.len() as u64))
            .collect()
    }

    /// Inverts one bit of an existing file.
    pub fn flip_bit(&self, path: &Path, bit_offset: u64) {
        let inode = self.0.lock().find_inode(path).expect("flip_bit requires an existing file");
        Arc::make_mut(&mut inode.lock().content)[(bit_offset / 8) as usize] ^=
            1 << (bit_offset % 8);
    }

    /// Fails the next write after applying its first half.
    pub fn fail_next_write(&self) {
        self.0.lock().should_fail_write = true;
    }

    /// Fails the next file sync or synchronous write. Buffered sectors stay readable, but only a
    /// new write makes them durable.
    pub fn fail_next_sync(&self) {
        self.0.lock().should_fail_sync = true;
    }

    /// Fails each opening or creation of a file at or below `path` with the OS error `error_number`.
    pub fn fail_path(&self, path: &Path, error_number: i32) {
        self.0.lock().failed_path = Some((path.into(), Errno::from_raw_os_error(error_number)));
    }

    /// Limits the total size of the files. Growth past the limit fails with `StorageFull`.
    pub fn set_capacity_bytes(&self, capacity_bytes: Option<u64>) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Limits the total size of later writes, including overwrites, like a copy-on-write file system.
    /// A write past the limit applies the part that fits and fails with `StorageFull`.
    pub fn set_writable_bytes(&self, writable_bytes: Option<u64>) {
        self.0.lock().writable_bytes = writable_bytes;
    }

    /// Makes [`File::allocate_space`] fail with `Unsupported`.
    pub fn disable_allocation(&self) {
        self.0.lock().is_allocation_disabled = true;
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().get_used_bytes()
    }

    /// Returns the total size and the number of the reads and writes since the last call.
    pub fn take_io_counts(&self) -> (u64, u64) {
        std::mem::take(&mut self.0.lock().io_counts)
    }

    fn lock_running(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let disk = self.0.lock();
        disk.check_running()?;
        Ok(disk)
    }
}

impl FileSystem for MemoryFileSystem {
    fn create_file(&self, path: &Path, mode: WriteMode) -> io::Result<Arc<dyn File>> {
        let mut disk = self.lock_running()?;
        disk.check_path(path)?;
        disk.check_directory(path.parent())?;
        let inode = SharedInode::default();
        disk.change_directory(DirectoryOperation {
            unlinked: None,
            linked: Some((path.into(), inode.clone())),
        })?;
        Ok(Arc::new(MemoryFile { file_system: self.clone(), inode, mode }))
    }

    fn open_file(&self, path: &Path, mode: WriteMode) -> io::Result<Arc<dyn File>> {
        let disk = self.lock_running()?;
        disk.check_path(path)?;
        let inode = disk.find_inode(path)?;
        Ok(Arc::new(MemoryFile { file_system: self.clone(), inode, mode }))
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut disk = self.lock_running()?;
        disk.check_directory(to.parent())?;
        let linked = Some((to.into(), disk.find_inode(from)?));
        disk.change_directory(DirectoryOperation { unlinked: Some(from.into()), linked })
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let mut disk = self.lock_running()?;
        disk.find_inode(path)?;
        disk.change_directory(DirectoryOperation { unlinked: Some(path.into()), linked: None })
    }

    fn shrink_file(&self, path: &Path, size_bytes: u64) -> io::Result<bool> {
        let disk = self.lock_running()?;
        Ok(disk.find_inode(path)?.lock().shrink_content(size_bytes as usize))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.lock_running()?.directories.extend(path.ancestors().map(PathBuf::from));
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let disk = self.lock_running()?;
        disk.check_directory(Some(path))?;
        let entries =
            disk.names.keys().chain(&disk.directories).filter(|entry| entry.parent() == Some(path));
        let mut names: Vec<_> = entries
            .filter_map(|entry| Some(entry.file_name()?.to_string_lossy().into_owned()))
            .collect();
        names.sort();
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let disk = &mut *self.lock_running()?;
        disk.check_directory(Some(path))?;
        disk.count_operation()?;
        for operation in
            disk.unsynced_operations.extract_if(.., |operation| operation.is_in_directory(path))
        {
            operation.apply_to(&mut disk.durable_names);
        }
        Ok(())
    }

    fn get_available_bytes(&self, _path: &Path) -> io::Result<u64> {
        Ok(self.lock_running()?.get_available_bytes())
    }
}

struct MemoryFile {
    file_system: MemoryFileSystem,
    inode: SharedInode,
    mode: WriteMode,
}

impl MemoryFile {
    fn assert_aligned(&self, buffer: &[u8], offset: u64) {
        let bits = buffer.as_ptr().addr() | buffer.len() | offset as usize;
        assert!(
            self.mode == WriteMode::Buffered
                || buffer.is_empty()
                || bits.is_multiple_of(BLOCK_SIZE_BYTES),
            "misaligned direct I/O: offset={offset}, size_bytes={}",
            buffer.len()
        );
    }
}

impl File for MemoryFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.assert_aligned(buffer, offset);
        let mut disk = self.file_system.lock_running()?;
        disk.count_io(buffer.len());
        let inode = self.inode.lock();
        let content =
            inode.content.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(content.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.assert_aligned(buffer, offset);
        let mut disk = self.file_system.lock_running()?;
        disk.count_io(buffer.len());
        let growth_bytes = (offset + buffer.len() as u64).saturating_sub(self.get_size_bytes()?);
        if growth_bytes > 0 && growth_bytes > disk.get_available_bytes() {
            return Err(ErrorKind::StorageFull.into());
        }
        let mut inode = self.inode.lock();
        if std::mem::take(&mut disk.should_fail_write) {
            inode.write_at(&buffer[..buffer.len() / 2], offset as usize, false);
            return Err(io::Error::other("injected fault: the write failed"));
        }
        let is_synchronous = self.mode == WriteMode::DirectSynchronous;
        if let Some(writable_bytes) = disk.writable_bytes {
            disk.writable_bytes = Some(writable_bytes.saturating_sub(buffer.len() as u64));
            if writable_bytes < buffer.len() as u64 {
                inode.write_at(&buffer[..writable_bytes as usize], offset as usize, false);
                return Err(ErrorKind::StorageFull.into());
            }
        }
        let mut result = disk.count_operation();
        if is_synchronous && std::mem::take(&mut disk.should_fail_sync) {
            result = Err(io::Error::other("injected fault: the synchronous write failed"));
        }
        inode.write_at(buffer, offset as usize, is_synchronous && result.is_ok());
        result
    }

    fn allocate_space(&self, size_bytes: u64) -> io::Result<()> {
        if self.file_system.0.lock().is_allocation_disabled {
            return Err(ErrorKind::Unsupported.into());
        }
        let (file_system, inode) = (self.file_system.clone(), self.inode.clone());
        let offset = self.get_size_bytes()?;
        Self { file_system, inode, mode: WriteMode::Buffered }
            .write_all_at(&vec![0; size_bytes.saturating_sub(offset) as usize], offset)
    }

    fn sync(&self) -> io::Result<()> {
        let mut disk = self.file_system.lock_running()?;
        disk.count_operation()?;
        if std::mem::take(&mut disk.should_fail_sync) {
            // Direct writes leave no dirty page that the kernel could drop.
            if self.mode == WriteMode::Buffered {
                self.inode.lock().fail_sync();
            }
            return Err(io::Error::other("injected fault: the sync failed"));
        }
        self.inode.lock().complete_sync();
        Ok(())
    }

    fn get_size_bytes(&self) -> io::Result<u64> {
        Ok(self.inode.lock().content.len() as u64)
    }
}
