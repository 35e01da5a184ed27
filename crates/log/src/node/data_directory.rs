//! The layout of a log node's data directory.
//!
//! ```text
//! identity      the node and cluster that the directory belongs to, and the location of its WAL
//! bootstrap     present from `init` until the initial replicas are durable
//! cluster-map   the newest map that the node has seen
//! trim-reserve  space that a trim frees for itself on a full disk
//! wal/          the write-ahead log of all groups, unless `wal_dir` is set
//! groups/ID/    the store of one shard, or of `metadata`
//! ```

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use serde::Serialize;
use tailfold_protocol::{GroupId, cluster::ClusterMap};
use tailfold_storage::fs::{FileSystem, WriteMode};

use super::{DirectoryPair, LogConfig, NodeError, encode_checksummed, read_checksummed};

pub(super) const IDENTITY_FILE: &str = "identity";
const BOOTSTRAP_FILE: &str = "bootstrap";
const MAP_FILE: &str = "cluster-map";
const GROUPS_DIRECTORY: &str = "groups";
const METADATA_DIRECTORY: &str = "metadata";
/// The default directory of the write-ahead log, relative to the data directory.
pub const WAL_DIRECTORY: &str = "wal";

pub struct DataDirectory {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    wal_path: PathBuf,
}

/// Returns the directory of a group's store.
pub fn get_group_directory(data_directory: &Path, group: GroupId) -> PathBuf {
    let name =
        if group == GroupId::METADATA { METADATA_DIRECTORY.into() } else { group.to_string() };
    data_directory.join(GROUPS_DIRECTORY).join(name)
}

/// Returns the groups that have a directory in `data_directory`.
pub fn list_stored_groups(
    file_system: &dyn FileSystem,
    data_directory: &Path,
) -> Result<Vec<GroupId>, NodeError> {
    let path = data_directory.join(GROUPS_DIRECTORY);
    let names = file_system.list_directory(&path).map_err(NodeError::map_io("list", &path))?;
    let parse_name = |name: &String| match name.as_str() {
        METADATA_DIRECTORY => Some(GroupId::METADATA),
        shard => shard.parse().ok().map(GroupId),
    };
    Ok(names.iter().filter_map(parse_name).collect())
}

/// Returns the newest cluster map that the node of `data_directory` has stored.
pub fn read_stored_map(
    file_system: &dyn FileSystem,
    data_directory: &Path,
) -> Result<Option<Arc<ClusterMap>>, NodeError> {
    read_checksummed(file_system, &data_directory.join(MAP_FILE))
}

pub(super) fn sync_directory(file_system: &dyn FileSystem, path: &Path) -> Result<(), NodeError> {
    file_system
        .sync_directory(path)
        .map_err(|cause| NodeError::SyncFailed { path: path.into(), cause })
}

/// Atomically and durably replaces the file `name` in `directory`.
pub(super) fn replace_file(
    file_system: &dyn FileSystem,
    directory: &Path,
    name: &str,
    value: &impl Serialize,
) -> Result<(), NodeError> {
    let path = directory.join(format!("{name}.tmp"));
    let file = (file_system.create_file(&path, WriteMode::Buffered))
        .and_then(|file| file.write_all_at(&encode_checksummed(value), 0).map(|()| file))
        .map_err(NodeError::map_io("write", &path))?;
    file.sync().map_err(|cause| match cause.kind() {
        io::ErrorKind::StorageFull => NodeError::map_io("write", &path)(cause),
        _ => NodeError::SyncFailed { path: path.clone(), cause },
    })?;
    file_system
        .rename_file(&path, &directory.join(name))
        .map_err(NodeError::map_io("rename", &path))?;
    sync_directory(file_system, directory)
}

/// Marks the data directory of one of a new cluster's initial nodes. A node without the marker and
/// without data joins its groups as a learner, and never creates them.
pub fn write_bootstrap_marker(file_system: &dyn FileSystem, path: &Path) -> Result<(), NodeError> {
    file_system.create_directory(path).map_err(NodeError::map_io("create", path))?;
    let names = file_system.list_directory(path).map_err(NodeError::map_io("list", path))?;
    if names.iter().any(|name| [WAL_DIRECTORY, GROUPS_DIRECTORY].contains(&name.as_str())) {
        return Err(NodeError::DirectoryNotEmpty { path: path.into() });
    }
    replace_file(file_system, path, BOOTSTRAP_FILE, &())
}

impl DataDirectory {
    /// Creates the directory if necessary, checks that it belongs to the node of `config`, and moves
    /// the WAL to the configured directory. `seed` must be random.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        config: &LogConfig,
        seed: u64,
    ) -> Result<Self, NodeError> {
        let (path, wal_path) = (config.data_directory.clone(), config.wal.directory.clone());
        let groups_path = path.join(GROUPS_DIRECTORY);
        file_system
            .create_directory(&groups_path)
            .map_err(NodeError::map_io("create", &groups_path))?;
        DirectoryPair {
            file_system: &*file_system,
            data_directory: &path,
            wal_directory: &wal_path,
        }
        .prepare_wal(format!("{} of cluster {}", config.node, config.cluster_id), seed)?;
        Ok(Self { file_system, path, wal_path })
    }

    pub fn get_group_path(&self, group: GroupId) -> PathBuf {
        get_group_directory(&self.path, group)
    }

    pub fn list_groups(&self) -> Result<Vec<GroupId>, NodeError> {
        list_stored_groups(&*self.file_system, &self.path)
    }

    pub fn has_bootstrap_marker(&self) -> Result<bool, NodeError> {
        Ok(read_checksummed::<()>(&*self.file_system, &self.path.join(BOOTSTRAP_FILE))?.is_some())
    }

    pub fn remove_bootstrap_marker(&self) -> Result<(), NodeError> {
        let path = self.path.join(BOOTSTRAP_FILE);
        match self.file_system.remove_file(&path) {
            Ok(()) => sync_directory(&*self.file_system, &self.path),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            Err(error) => Err(NodeError::map_io("remove", &path)(error)),
        }
    }

    pub fn read_map(&self) -> Result<Option<Arc<ClusterMap>>, NodeError> {
        read_stored_map(&*self.file_system, &self.path)
    }

    pub fn write_map(&self, map: &ClusterMap) -> Result<(), NodeError> {
        replace_file(&*self.file_system, &self.path, MAP_FILE, map)
    }

    /// Returns the free space of the data's device and of the WAL's.
    pub fn get_available_bytes(&self) -> Result<(u64, u64), NodeError> {
        let measure_device = |path| {
            self.file_system.get_available_bytes(path).map_err(NodeError::map_io("measure", path))
        };
        Ok((measure_device(&self.path)?, measure_device(&self.wal_path)?))
    }
}
