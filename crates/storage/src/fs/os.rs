//! The operating system's file system.

use std::{
    fs, io,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::Path,
    sync::Arc,
};

use rustix::fs::OFlags;

use super::{File, FileSystem, WriteMode};

#[derive(Clone, Copy, Debug, Default)]
pub struct OsFileSystem;

fn open_with_mode(path: &Path, mode: WriteMode, should_create: bool) -> io::Result<Arc<dyn File>> {
    let open_with_flags = |flags: OFlags, is_writable: bool| {
        let mut options = fs::OpenOptions::new();
        options.read(true).write(is_writable).create(should_create).truncate(should_create);
        options.mode(0o600).custom_flags(flags.bits() as i32).open(path)
    };
    let flags = match mode {
        WriteMode::Buffered => OFlags::empty(),
        WriteMode::Direct => OFlags::DIRECT,
        // `OFlags::DSYNC` equals O_SYNC in rustix 1.1, which would also sync the modification time.
        WriteMode::DirectSynchronous => {
            OFlags::DIRECT | OFlags::from_bits_retain(libc::O_DSYNC as _)
        }
    };
    let file = open_with_flags(flags, true).or_else(|error| match error.kind() {
        // Some file systems lack O_DIRECT. Durability depends only on O_DSYNC and fdatasync.
        io::ErrorKind::InvalidInput => {
            let file = open_with_flags(flags - OFlags::DIRECT, true)?;
            // After a failed sync the page cache can hold data that never reached the disk.
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
            Ok(file)
        }
        // A read-only copy of a data directory can still be inspected.
        io::ErrorKind::ReadOnlyFilesystem if !should_create => open_with_flags(flags, false),
        _ => Err(error),
    })?;
    Ok(Arc::new(file))
}

impl FileSystem for OsFileSystem {
    fn create_file(&self, path: &Path, mode: WriteMode) -> io::Result<Arc<dyn File>> {
        open_with_mode(path, mode, true)
    }

    fn open_file(&self, path: &Path, mode: WriteMode) -> io::Result<Arc<dyn File>> {
        open_with_mode(path, mode, false)
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn shrink_file(&self, path: &Path, size_bytes: u64) -> io::Result<bool> {
        let metadata = path.symlink_metadata()?;
        // Another link to the content can belong to a backup.
        if !metadata.is_file() || metadata.nlink() > 1 || metadata.len() <= size_bytes {
            return Ok(false);
        }
        fs::OpenOptions::new().write(true).open(path)?.set_len(metadata.len() - size_bytes)?;
        Ok(true)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::create_dir_all(&path)?;
        // An existing directory may have been created by a process that crashed before its sync.
        let mut parents = path.ancestors().skip(1).take(missing_count.max(1));
        parents.try_for_each(|parent| match self.sync_directory(parent) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied && missing_count == 0 => {
                Ok(())
            }
            result => result,
        })
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        fs::File::open(path)?.sync_all()
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(path)?;
        Ok(statistics.f_bavail * statistics.f_frsize)
    }
}

impl File for fs::File {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        FileExt::read_exact_at(self, buffer, offset)
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        FileExt::write_all_at(self, buffer, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn allocate_space(&self, size_bytes: u64) -> io::Result<()> {
        Ok(rustix::fs::fallocate(self, rustix::fs::FallocateFlags::empty(), 0, size_bytes)?)
    }

    fn get_size_bytes(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shrinks_a_file_unless_it_is_small_or_linked() {
        let directory = tempfile::tempdir().unwrap();
        let [path, symbolic_link, hard_link] =
            ["file", "symbolic", "hard"].map(|name| directory.path().join(name));
        fs::write(&path, b"abcde").unwrap();
        assert!(OsFileSystem.shrink_file(&path, 2).unwrap());
        assert!(!OsFileSystem.shrink_file(&path, 3).unwrap());
        std::os::unix::fs::symlink(&path, &symbolic_link).unwrap();
        assert!(!OsFileSystem.shrink_file(&symbolic_link, 1).unwrap());
        fs::hard_link(&path, &hard_link).unwrap();
        assert!(!OsFileSystem.shrink_file(&path, 1).unwrap());
        assert_eq!(fs::read(&hard_link).unwrap(), b"abc");
    }
}
