//! Connects a node's storage to its archive, its backup and the source of its restore.

use std::{path::Path, sync::Arc};

use tailfold_protocol::{
    GroupId,
    archive::ArchiveConfig,
    backup::{RestoreConfig, RestoreSource},
};
use tailfold_storage::{
    Archive, ArchiveOpener, BackupContents, ExpiredObject, SourceArchive, Sources, Storage,
    StorageError, StoreConfig, fs::FileSystem,
};

use crate::{
    Registration,
    chain::Chain,
    restore::{PROBING_THREAD_COUNT, map_in_parallel},
};

/// The object stores in a log node's configuration.
pub struct NodeArchives<'a> {
    pub opener: Arc<dyn ArchiveOpener>,
    pub cluster_id: &'a str,
    pub data_directory: &'a Path,
    pub archive: Option<&'a ArchiveConfig>,
    pub restore: Option<&'a RestoreConfig>,
}

impl NodeArchives<'_> {
    /// Returns the node's storage, and its registration if it has an archive. Sends no request.
    pub fn create_storage(
        self,
        config: StoreConfig,
        file_system: Arc<dyn FileSystem>,
    ) -> Result<(Storage, Option<Arc<Registration>>), StorageError> {
        let Self { opener, cluster_id, data_directory, archive, restore } = self;
        let mut storage = Storage::new(config, file_system);
        if let Some(restore) = restore {
            storage = storage.with_sources(open_sources(&*opener, restore)?);
        }
        let Some(archive) = archive else { return Ok((storage, None)) };
        let storage = storage.open_archive(&*opener, archive, cluster_id, data_directory)?;
        let cluster = RestoreSource { cluster_id: cluster_id.to_owned(), archive: archive.clone() };
        let registration = Registration { opener, cluster, restore: restore.cloned() };
        Ok((storage.with_backup(Arc::new(ChainContents)), Some(Arc::new(registration))))
    }
}

/// Sends no request. A source that cannot be opened, as without credentials, refuses each read, because
/// a cluster that has copied it no longer needs it.
pub fn open_sources(
    opener: &dyn ArchiveOpener,
    restore: &RestoreConfig,
) -> Result<Sources, StorageError> {
    let open_source = |RestoreSource { cluster_id, archive }: &RestoreSource| match opener
        .open_archive(archive, cluster_id)
    {
        Err(StorageError::InvalidArchiveConfig(reason)) => Ok(SourceArchive::new_refusing(reason)),
        result => result.map(SourceArchive::new),
    };
    let archives = restore.sources.iter().map(open_source).collect::<Result<_, _>>()?;
    Ok(Sources::new(restore.time, archives))
}

/// Returns those of `groups` that have uploaded to the archive of `storage`, and so have run. Blocks.
pub fn list_backed_up_groups(
    storage: &Storage,
    groups: &[GroupId],
) -> Result<Vec<GroupId>, StorageError> {
    let Some(archive) = storage.get_archive() else { return Ok(Vec::new()) };
    storage.verify_new_archive()?;
    if !storage.has_seen_marker() {
        return Ok(Vec::new());
    }
    let backed_up = map_in_parallel(archive, PROBING_THREAD_COUNT, groups, |&group| {
        let chain = Chain { archive, group };
        let has_backup =
            chain.archive.has_object(&chain.get_batch_name(0))? || chain.read_index()?.is_some();
        Ok(has_backup.then_some(group))
    })?;
    Ok(backed_up.into_iter().flatten().collect())
}

/// Answers from the objects in the archive, so that followers can ask too.
struct ChainContents;

impl BackupContents for ChainContents {
    fn retain_deletable_objects(
        &self,
        archive: &dyn Archive,
        group: GroupId,
        objects: &mut Vec<ExpiredObject>,
    ) -> Result<(), StorageError> {
        Chain { archive, group }.retain_deletable_objects(objects)
    }

    fn is_independent(&self, archive: &dyn Archive, group: GroupId) -> Result<bool, StorageError> {
        let chain = Chain { archive, group };
        Ok(chain.measure_inherited_bytes(chain.find_end(chain.read_index()?)?)? == Some(0))
    }
}
