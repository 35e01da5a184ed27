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

use crate::{Registration, chain::Chain};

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

/// Sends no request.
pub fn open_sources(
    opener: &dyn ArchiveOpener,
    restore: &RestoreConfig,
) -> Result<Sources, StorageError> {
    let open_source = |RestoreSource { cluster_id, archive }: &RestoreSource| {
        opener.open_archive(archive, cluster_id).map(SourceArchive::new)
    };
    let archives = restore.sources.iter().map(open_source).collect::<Result<_, _>>()?;
    Ok(Sources { time: restore.time, archives })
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
