//! A node's host: the directories of its data and its marks, and the events that invalidate marks.

use std::{
    collections::BTreeSet,
    fs::{self, File, TryLockError},
    os::unix::fs::{MetadataExt, symlink},
    path::{Path, PathBuf},
};

use tailfold_storage::fs::OsFileSystem;
use tailfold_transport::{
    NodeConfig, credentials::permits_fault_injection, files::create_private_directory,
};

use super::vm_generation::VmGeneration;
use crate::node::{DirectoryPair, HostMonitor, NodeError};

const SHARED_MEMORY_DIRECTORY: &str = "/dev/shm";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// systemd and shutdown(8) create this file when the host begins to shut down.
const SHUTDOWN_FILE: &str = "/run/nologin";
/// In a mark directory, a symbolic link to the node's data directory.
const DATA_LINK: &str = "data";
/// In a mark directory of a cluster from `dev` or `bench`, a symbolic link to the node's configuration.
const LOCAL_CONFIG_LINK: &str = "local-config";

pub struct OsHost {
    /// The counter and its value at the start of the process.
    vm_generation: Option<(VmGeneration, u64)>,
}

impl OsHost {
    pub fn new(vmclock_path: &Path) -> Self {
        let counter = VmGeneration::open(vmclock_path).unwrap_or_else(|error| {
            let path = vmclock_path.display();
            tracing::warn!(%path, %error, "cannot read the VM generation counter, so the restore of a VM snapshot is not prevented");
            None
        });
        Self { vm_generation: counter.map(|counter| (counter, counter.read_counter())) }
    }
}

impl HostMonitor for OsHost {
    fn will_lose_marks(&self) -> bool {
        rustix::process::getpid().is_init() || Path::new(SHUTDOWN_FILE).exists()
    }

    fn was_restored(&self) -> bool {
        self.vm_generation.is_some_and(|(counter, initial)| counter.read_counter() != initial)
    }
}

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

/// Locks the data directory, the WAL's configured directory and the one from which the WAL moves.
pub fn lock_node_directories(data_directory: &Path, wal_directory: &Path) -> Result<(), NodeError> {
    let resolve_path = |path: &Path| path.canonicalize().map_err(NodeError::map_io("open", path));
    lock_directory(data_directory)?;
    let current_directory =
        DirectoryPair { file_system: &OsFileSystem, data_directory, wal_directory }.find_wal()?;
    let mut paths = BTreeSet::new();
    for path in [wal_directory, &current_directory] {
        create_private_directory(path)?;
        paths.insert(resolve_path(path)?);
    }
    if paths.contains(&resolve_path(data_directory)?) {
        return Err(NodeError::SharedWalDirectory { path: data_directory.into() });
    }
    paths.iter().try_for_each(|path| lock_directory(path))
}

/// Returns the locked directory of the node's marks. Its name includes the boot id and the VM
/// generation, so that marks outlive neither a reboot nor the restore of a snapshot.
pub fn prepare_mark_directory(config: &NodeConfig, host: &OsHost) -> Result<PathBuf, NodeError> {
    let user_id = rustix::process::geteuid().as_raw();
    let root = Path::new(SHARED_MEMORY_DIRECTORY).join(format!("tailfold-{user_id}"));
    create_private_directory(&root)?;
    let metadata = root.symlink_metadata().map_err(NodeError::map_io("read", &root))?;
    if !metadata.is_dir() || metadata.uid() != user_id {
        return Err(NodeError::ForeignMarkDirectory { path: root, user_id });
    }
    let boot_id = fs::read_to_string(BOOT_ID_PATH)
        .map_err(NodeError::map_io("read", Path::new(BOOT_ID_PATH)))?;
    let generation = host.vm_generation.filter(|(_, generation)| *generation != 0);
    let suffix = generation.map_or(String::new(), |(_, generation)| format!("-{generation}"));
    let path = root.join(format!("{}-{}-{}{suffix}", config.cluster_id, config.id, boot_id.trim()));
    // The root's lock keeps another starting node from deleting `path` before it is locked.
    let root_lock = File::open(&root).and_then(|file| file.lock().map(|()| file));
    let _root_lock = root_lock.map_err(NodeError::map_io("lock", &root))?;
    lock_directory(&path)?;
    let is_local =
        permits_fault_injection(&config.directory).is_ok_and(|is_permitted| is_permitted);
    let config_link = is_local.then_some((LOCAL_CONFIG_LINK, &config.directory));
    for (name, target) in config_link.into_iter().chain([(DATA_LINK, &config.data_dir)]) {
        let link = path.join(name);
        drop(fs::remove_file(&link));
        let target = std::path::absolute(target).map_err(NodeError::map_io("resolve", target))?;
        symlink(target, &link).map_err(NodeError::map_io("create", &link))?;
    }
    remove_orphaned_marks(&root);
    Ok(path)
}

/// Frees the memory of the marks of deleted local clusters. Other marks stay until a reboot, because
/// a missing directory can be that of an unmounted disk. A failure leaves marks, so it is ignored.
fn remove_orphaned_marks(root: &Path) {
    for path in fs::read_dir(root).into_iter().flatten().flatten().map(|entry| entry.path()) {
        let link = path.join(LOCAL_CONFIG_LINK);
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
    fn removes_only_the_marks_of_stopped_nodes_of_deleted_local_clusters() {
        let (root, node) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let missing = node.path().join("missing");
        let paths = [
            ("stopped", Some(node.path())),
            ("running", Some(&missing)),
            ("orphaned", Some(&missing)),
            ("installed", None),
        ]
        .map(|(name, config_directory)| {
            let path = root.path().join(name);
            create_private_directory(&path).unwrap();
            symlink(&missing, path.join(DATA_LINK)).unwrap();
            if let Some(target) = config_directory {
                symlink(target, path.join(LOCAL_CONFIG_LINK)).unwrap();
            }
            path
        });
        lock_directory(&paths[1]).unwrap();
        assert!(matches!(lock_directory(&paths[1]), Err(NodeError::DirectoryLocked { .. })));
        remove_orphaned_marks(root.path());
        assert_eq!(paths.map(|path| path.exists()), [true, true, false, true]);
    }
}
