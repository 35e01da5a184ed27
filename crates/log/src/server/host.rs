//! The directories that a node claims on its host: the data directory and that of its marks.

use std::{
    fs::{self, File, TryLockError},
    os::unix::fs::{MetadataExt, symlink},
    path::{Path, PathBuf},
};

use tailfold_transport::{NodeConfig, files::create_private_directory};

use super::NodeError;

const SHARED_MEMORY_DIRECTORY: &str = "/dev/shm";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// In a mark directory, a symbolic link to the node's data directory.
const DATA_LINK: &str = "data";

/// Creates the directory and locks it until the process exits, because jobs can outlive the lanes.
pub fn lock_directory(path: &Path) -> Result<(), NodeError> {
    create_private_directory(path)?;
    let directory = File::open(path).map_err(NodeError::map_io("open", path))?;
    directory.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => NodeError::DirectoryLocked { path: path.into() },
        TryLockError::Error(cause) => NodeError::map_io("lock", path)(cause),
    })?;
    std::mem::forget(directory);
    Ok(())
}

/// Returns the locked directory of the node's marks. Its name includes the boot id, so that marks
/// do not outlive a reboot even if the file system does.
pub fn prepare_mark_directory(config: &NodeConfig) -> Result<PathBuf, NodeError> {
    let user_id = rustix::process::geteuid().as_raw();
    let root = Path::new(SHARED_MEMORY_DIRECTORY).join(format!("tailfold-{user_id}"));
    create_private_directory(&root)?;
    let metadata = root.symlink_metadata().map_err(NodeError::map_io("read", &root))?;
    if !metadata.is_dir() || metadata.uid() != user_id {
        return Err(NodeError::ForeignMarkDirectory { path: root, user_id });
    }
    let boot_id = fs::read_to_string(BOOT_ID_PATH)
        .map_err(NodeError::map_io("read", Path::new(BOOT_ID_PATH)))?;
    let path = root.join(format!("{}-{}-{}", config.cluster_id, config.id, boot_id.trim()));
    // The root's lock keeps another starting node from deleting `path` before it is locked.
    let root_lock = File::open(&root).and_then(|file| file.lock().map(|()| file));
    let _root_lock = root_lock.map_err(NodeError::map_io("lock", &root))?;
    lock_directory(&path)?;
    let link = path.join(DATA_LINK);
    drop(fs::remove_file(&link));
    symlink(&config.data_dir, &link).map_err(NodeError::map_io("create", &link))?;
    remove_orphaned_marks(&root);
    Ok(path)
}

/// Frees the memory of marks whose node is not running and whose data directory is gone. Deleting
/// a mark is always safe, so errors are ignored.
fn remove_orphaned_marks(root: &Path) {
    for path in fs::read_dir(root).into_iter().flatten().flatten().map(|entry| entry.path()) {
        let link = path.join(DATA_LINK);
        let is_orphaned = link.is_symlink() && link.try_exists().is_ok_and(|exists| !exists);
        if is_orphaned && File::open(&path).is_ok_and(|directory| directory.try_lock().is_ok()) {
            drop(fs::remove_dir_all(&path));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removes_only_the_marks_of_stopped_nodes_without_data() {
        let (root, data) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let missing = data.path().join("missing");
        let paths = [("stopped", data.path()), ("running", &missing), ("orphaned", &missing)].map(
            |(name, data_directory)| {
                let path = root.path().join(name);
                create_private_directory(&path).unwrap();
                symlink(data_directory, path.join(DATA_LINK)).unwrap();
                path
            },
        );
        lock_directory(&paths[1]).unwrap();
        assert!(matches!(lock_directory(&paths[1]), Err(NodeError::DirectoryLocked { .. })));
        remove_orphaned_marks(root.path());
        assert_eq!(paths.map(|path| path.exists()), [true, true, false]);
    }
}
