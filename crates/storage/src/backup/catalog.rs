//! The list of the clusters that back up to one URL, from which a restore selects its source.
//!
//! Each cluster adds an object and changes no other, so a restored cluster can share its source's URL.

use std::io;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    GroupId, Timestamp,
    archive::ArchiveConfig,
    backup::{RestoreConfig, RestoreSource},
};

use super::{
    RestoreError,
    chain::{Chain, LOOKAHEAD_COUNT},
    object::{create_damage_error, encode_frame, skip_damage, take_last_frame},
};
use crate::{
    Archive, Storage, StorageError,
    archive::{MARKER_NAME, ObjectStoreArchive, create_archive_error},
};

const CATALOG_PREFIX: &str = "clusters";
const RECORD_NAME: &str = "backup/cluster";
const MAX_SLOT_BYTES: u64 = 256;

/// What a restore needs to know before it reads a group's backup.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct ClusterRecord {
    shard_count: u32,
    /// A [`RestoreConfig`] in JSON, whose optional fields postcard cannot omit.
    restore: Option<String>,
}

/// What a cluster writes about itself.
pub(crate) struct Registration {
    pub cluster: RestoreSource,
    pub restore: Option<RestoreConfig>,
}

struct Catalog {
    archive: ObjectStoreArchive,
    /// In the order of their registration.
    cluster_ids: Vec<String>,
    /// The first one after those in use.
    free_slot: u64,
}

impl Catalog {
    fn read_catalog(config: &ArchiveConfig) -> Result<Self, StorageError> {
        let archive = ObjectStoreArchive::new(config, CATALOG_PREFIX)?;
        let (mut cluster_ids, mut slot, mut free_slot) = (Vec::new(), 0, 0);
        while slot < free_slot + LOOKAHEAD_COUNT {
            let name = format!("{CATALOG_PREFIX}/{slot}");
            let result = archive.read_range(&slot.to_string(), 0..MAX_SLOT_BYTES);
            slot += 1;
            match result.map_err(|error| (error.kind(), error)) {
                Ok(object) => cluster_ids.extend(skip_damage(take_last_frame(&name, object))?),

                // Without s3:ListBucket, a missing object is forbidden.
                Err((io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied, _)) => continue,
                Err((_, error)) => return Err(create_archive_error(&name, error)),
            }
            free_slot = slot;
        }
        Ok(Self { archive, cluster_ids, free_slot })
    }
}

impl Storage {
    /// Makes the metadata group's backup add this cluster to the catalog at the archive's URL.
    pub fn with_registration(self, cluster: RestoreSource, restore: Option<RestoreConfig>) -> Self {
        Self { registration: Some(Registration { cluster, restore }.into()), ..self }
    }

    /// Writes what is missing of this cluster's record and its object in the catalog. Blocks.
    pub(super) fn register_cluster(&self, shard_count: u32) -> Result<(), StorageError> {
        let Some((registration, archive)) = self.registration.as_ref().zip(self.archive.as_deref())
        else {
            return Ok(());
        };
        if skip_damage(archive.fetch_value::<ClusterRecord>(RECORD_NAME))?.is_none() {
            let encode = |restore| serde_json::to_string(restore).expect("its keys are strings");
            let record =
                ClusterRecord { shard_count, restore: registration.restore.as_ref().map(encode) };
            archive.upload_object(RECORD_NAME, [Ok(encode_frame(&record))])?;
        }
        let RestoreSource { cluster_id, archive: config } = &registration.cluster;
        let catalog = Catalog::read_catalog(config)?;
        let (archive, slot): (&dyn Archive, _) = (&catalog.archive, catalog.free_slot.to_string());
        if catalog.cluster_ids.contains(cluster_id)
            || archive.insert_object(&slot, encode_frame(cluster_id))?
        {
            return Ok(());
        }
        let reason = "it exists and was not readable; permit s3:GetObject for this prefix";
        Err(create_archive_error(&format!("{CATALOG_PREFIX}/{slot}"), reason))
    }

    /// Returns a result for each object that [`Self::register_cluster`] writes. Blocks.
    pub(super) fn check_registration(&self) -> Vec<Result<(), StorageError>> {
        let Some((registration, archive)) = self.registration.as_ref().zip(self.archive.as_deref())
        else {
            return Vec::new();
        };
        let RestoreSource { cluster_id, archive: config } = &registration.cluster;
        let check_catalog = |catalog: Catalog| match catalog.cluster_ids.contains(cluster_id) {
            true => Ok(()),
            false => Err(create_damage_error("../clusters", "no object there names this cluster")),
        };
        vec![
            archive.fetch_value::<ClusterRecord>(RECORD_NAME).map(drop),
            Catalog::read_catalog(config).and_then(check_catalog),
        ]
    }
}

struct Candidate {
    source: RestoreSource,
    shard_count: u32,
    restore: Option<RestoreConfig>,
    /// The end of the metadata group's backup.
    last_time: Timestamp,
}

impl Candidate {
    fn read_candidate(config: &ArchiveConfig, cluster_id: String) -> Result<Self, StorageError> {
        let archive: &dyn Archive = &ObjectStoreArchive::new(config, &cluster_id)?;
        let ClusterRecord { shard_count, restore } = archive.fetch_value(RECORD_NAME)?;
        let restore = (restore.as_deref().map(serde_json::from_str).transpose())
            .map_err(|error| create_damage_error(RECORD_NAME, &error.to_string()))?;
        let chain = Chain { archive, group: GroupId::METADATA };
        let last_batch = chain.find_end(chain.read_index()?)?.header;
        let last_time = last_batch.map(|batch| batch.time).unwrap_or_default();
        let source = RestoreSource { cluster_id, archive: config.clone() };
        Ok(Self { source, shard_count, restore, last_time })
    }

    /// Returns whether this cluster was restored from `other`, which has not run since.
    fn succeeds(&self, other: &Self) -> bool {
        self.restore.as_ref().is_some_and(|restore| {
            restore.sources[0].cluster_id == other.source.cluster_id
                && other.last_time <= restore.source_time
        })
    }
}

/// Returns the shard count and the [`RestoreConfig::sources`] of the cluster at `config` that held
/// the history at `time`, or at the latest time. Fails unless `cluster_id` or the clusters' own
/// restores leave one candidate. Blocks.
pub fn select_source(
    config: &ArchiveConfig,
    cluster_id: Option<&str>,
    time: Option<Timestamp>,
) -> Result<(u32, Vec<RestoreSource>), RestoreError> {
    let cluster_ids = match cluster_id {
        Some(cluster_id) => vec![cluster_id.to_owned()],
        None => Catalog::read_catalog(config)?.cluster_ids,
    };
    let mut candidates = Vec::new();
    for cluster_id in cluster_ids.into_iter().rev() {
        // The prefix of a retired cluster is deleted, and its object in the catalog remains. A refusal
        // can mean the same, but must not hide the cluster that has the latest history.
        let marker = ObjectStoreArchive::new(config, &cluster_id)?.read_range(MARKER_NAME, 0..1);
        match (
            marker.map_err(|error| error.kind()),
            Candidate::read_candidate(config, cluster_id.clone()),
        ) {
            (Err(io::ErrorKind::NotFound), Err(StorageError::DamagedObject { .. })) => {}
            (Err(io::ErrorKind::PermissionDenied), Err(_)) if !candidates.is_empty() => {}
            (_, Err(cause)) => return Err(RestoreError::UnreadableCluster { cluster_id, cause }),
            (_, Ok(candidate)) => candidates.push(candidate),
        }
    }
    let starts_later = |candidate: &&Candidate| {
        let start = candidate.restore.as_ref().map(|restore| restore.source_time);
        time.is_some() && time <= start && candidates.iter().any(|other| candidate.succeeds(other))
    };
    let started: Vec<_> = candidates.iter().filter(|candidate| !starts_later(candidate)).collect();
    let mut current = started.clone();
    current.retain(|candidate| !started.iter().any(|other| other.succeeds(candidate)));
    match current[..] {
        [] => Err(RestoreError::NoBackup {
            location: cluster_id.map_or(config.url.clone(), |id| format!("{}/{id}", config.url)),
        }),
        [Candidate { source, shard_count, restore, .. }] => {
            let ancestors = restore.iter().flat_map(|restore| &restore.sources);
            Ok((*shard_count, [source].into_iter().chain(ancestors).cloned().collect()))
        }
        _ => {
            let describe = |Candidate { source, restore, last_time, .. }: &Candidate| {
                let origin = restore.as_ref().map(|restore| {
                    format!(
                        ", restored from {} as of {}",
                        restore.sources[0].cluster_id, restore.time
                    )
                });
                let (id, origin) = (&source.cluster_id, origin.unwrap_or_default());
                format!("\n  {id}: backed up until {last_time}{origin}")
            };
            let candidates = current.into_iter().map(describe).collect();
            Err(RestoreError::AmbiguousSource { url: config.url.clone(), candidates })
        }
    }
}
