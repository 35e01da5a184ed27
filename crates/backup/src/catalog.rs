//! The list of the clusters that back up to one URL, from which a restore selects its source.
//!
//! Each cluster adds an object and changes no other, so a restored cluster can share its source's URL.

use std::{io, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    GroupId, Timestamp,
    archive::{ArchiveConfig, DEFAULT_RESTORE_WINDOW},
    backup::{RestoreConfig, RestoreSource},
};
use tailfold_storage::{Archive, ArchiveOpener, SourceArchive, StorageError};

use crate::{
    RestoreError,
    chain::{Chain, LOOKAHEAD_COUNT},
    object::{ObjectRequests, encode_frame, skip_damage, take_last_frame},
    restore::lacks_first_backup,
};

const CATALOG_PREFIX: &str = "clusters";
const RECORD_NAME: &str = "backup/cluster";
const MAX_SLOT_BYTES: u64 = 256;
/// An entry without a usable clock advances a restored group's time by 1 µs. A time within this
/// duration after the restored one is therefore no evidence of when the cluster ran.
const MAX_UNCLOCKED_ADVANCE: Duration = Duration::from_secs(1);

/// What a restore needs to know before it reads a group's backup.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct ClusterRecord {
    shard_count: u32,
    /// A [`RestoreConfig`] in JSON, whose optional fields postcard cannot omit.
    restore: Option<String>,
}

/// What a cluster writes about itself.
pub struct Registration {
    pub(crate) opener: Arc<dyn ArchiveOpener>,
    pub(crate) cluster: RestoreSource,
    pub(crate) restore: Option<RestoreConfig>,
}

struct Catalog {
    archive: Arc<dyn Archive>,
    /// In the order of their registration.
    cluster_ids: Vec<String>,
    /// The first one after those in use.
    free_slot: u64,
}

impl Catalog {
    fn read_catalog(
        opener: &dyn ArchiveOpener,
        config: &ArchiveConfig,
    ) -> Result<Self, StorageError> {
        let archive = opener.open_archive(config, CATALOG_PREFIX)?;
        let (mut cluster_ids, mut slot, mut free_slot) = (Vec::new(), 0, 0);
        while slot < free_slot + LOOKAHEAD_COUNT {
            let name = format!("{CATALOG_PREFIX}/{slot}");
            let result = archive.read_range(&slot.to_string(), 0..MAX_SLOT_BYTES);
            slot += 1;
            match result.map_err(|error| (error.kind(), error)) {
                Ok(object) => cluster_ids.extend(skip_damage(take_last_frame(&name, object))?),

                // Without s3:ListBucket, a missing object is forbidden.
                Err((io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied, _)) => continue,
                Err((_, error)) => return Err(StorageError::new_unavailable(&name, error)),
            }
            free_slot = slot;
        }
        Ok(Self { archive, cluster_ids, free_slot })
    }
}

impl Registration {
    /// Returns the value of `BackupStatus::archive_config`, with a window of at least `min_restore_window`.
    pub fn encode_archive_config(&self, min_restore_window: Duration) -> String {
        let mut config = self.cluster.archive.clone();
        if config.restore_window_seconds.map_or(DEFAULT_RESTORE_WINDOW, Duration::from_secs)
            < min_restore_window
        {
            config.restore_window_seconds = Some(min_restore_window.as_secs());
        }
        serde_json::to_string(&config).expect("its keys are strings")
    }

    /// Writes what is missing of this cluster's record in `archive` and its object in the catalog.
    /// Blocks.
    pub(crate) fn write_objects(
        &self,
        archive: &dyn Archive,
        shard_count: u32,
    ) -> Result<(), StorageError> {
        if skip_damage(archive.fetch_value::<ClusterRecord>(RECORD_NAME))?.is_none() {
            let encode = |restore| serde_json::to_string(restore).expect("its keys are strings");
            let record = ClusterRecord { shard_count, restore: self.restore.as_ref().map(encode) };
            archive.upload_object(RECORD_NAME, [Ok(encode_frame(&record))])?;
        }
        let RestoreSource { cluster_id, archive: config } = &self.cluster;
        let catalog = Catalog::read_catalog(&*self.opener, config)?;
        let (archive, slot) = (&*catalog.archive, catalog.free_slot.to_string());
        if catalog.cluster_ids.contains(cluster_id)
            || archive.insert_object(&slot, encode_frame(cluster_id))?
        {
            return Ok(());
        }
        let reason = "it exists and was not readable; permit s3:GetObject for this prefix";
        Err(StorageError::new_unavailable(&format!("{CATALOG_PREFIX}/{slot}"), reason))
    }

    /// Returns a result for each object that [`Self::write_objects`] writes. Blocks.
    pub(crate) fn check_objects(&self, archive: &dyn Archive) -> [Result<(), StorageError>; 2] {
        let RestoreSource { cluster_id, archive: config } = &self.cluster;
        let check_catalog = |catalog: Catalog| match catalog.cluster_ids.contains(cluster_id) {
            true => Ok(()),
            false => {
                Err(StorageError::new_damaged("../clusters", "no object there names this cluster"))
            }
        };
        [
            archive.fetch_value::<ClusterRecord>(RECORD_NAME).map(drop),
            Catalog::read_catalog(&*self.opener, config).and_then(check_catalog),
        ]
    }
}

struct Candidate {
    archive: SourceArchive,
    source: RestoreSource,
    shard_count: u32,
    restore: Option<RestoreConfig>,
    /// The end of the metadata group's backup.
    last_time: Timestamp,
}

impl Candidate {
    fn read_candidate(
        source_archive: SourceArchive,
        source: RestoreSource,
    ) -> Result<Self, StorageError> {
        let archive: &dyn Archive = &source_archive;
        let ClusterRecord { shard_count, restore } = archive.fetch_value(RECORD_NAME)?;
        let restore = (restore.as_deref().map(serde_json::from_str).transpose())
            .map_err(|error| StorageError::new_damaged(RECORD_NAME, error))?;
        let chain = Chain { archive, group: GroupId::METADATA };
        let last_batch = chain.find_end(chain.read_index()?)?.header;
        let last_time = last_batch.map(|batch| batch.time).unwrap_or_default();
        Ok(Self { archive: source_archive, source, shard_count, restore, last_time })
    }

    fn get_id(&self) -> String {
        self.source.cluster_id.clone()
    }

    /// Returns whether this cluster was restored and had not started at `time`. Wrong clocks can have
    /// put `source_time` far beyond its start, which its own backup then shows. Blocks.
    fn starts_after(&self, time: Timestamp) -> Result<bool, StorageError> {
        let Some(restore) = self.restore.as_ref().filter(|restore| time <= restore.source_time)
        else {
            return Ok(false);
        };
        let chain = Chain { archive: &self.archive, group: GroupId::METADATA };
        let index = chain.read_index()?;
        let Some(last) = chain.find_end(index)?.header else { return Ok(true) };
        let min_time = restore.time.saturating_add(MAX_UNCLOCKED_ADVANCE);
        let first = chain.find_batch_at(&index.unwrap_or_default(), last, min_time)?;
        // The period's start and the history's id remain after the first batches have expired.
        let own_times = [
            Some(first.time),
            first.restorable_period.map(|period| period.start),
            first.history_ids.map(|[first_id, _]| first_id),
        ];
        Ok(!own_times.iter().flatten().any(|own_time| (min_time..=time).contains(own_time)))
    }

    /// Returns whether this cluster was restored from `other`, which has not run since.
    fn succeeds(&self, other: &Self) -> bool {
        self.restore.as_ref().is_some_and(|restore| {
            restore.sources[0].cluster_id == other.source.cluster_id
                && other.last_time <= restore.source_time
        })
    }
}

/// The cluster whose backup a restore reads.
pub struct SelectedSource {
    pub archive: SourceArchive,
    pub shard_count: u32,
    /// For [`RestoreConfig::sources`].
    pub sources: Vec<RestoreSource>,
    /// The other clusters that never completed a backup, such as those of failed restores.
    pub skipped_cluster_ids: Vec<String>,
}

fn list_candidates(
    opener: &dyn ArchiveOpener,
    config: &ArchiveConfig,
    mut cluster_ids: Vec<String>,
) -> Result<Vec<Candidate>, RestoreError> {
    let mut candidates = Vec::new();
    while let Some(cluster_id) = cluster_ids.pop() {
        let archive = opener.open_archive(config, &cluster_id)?;
        // The first request is not repeated, so that a wrong endpoint is reported at once.
        let (marker, archive) = (archive.require_marker(), SourceArchive::new(archive));
        let archive = if marker.is_ok() { archive.with_retries() } else { archive };
        let source = RestoreSource { cluster_id: cluster_id.clone(), archive: config.clone() };
        // The prefix of a retired cluster is deleted, and its object in the catalog remains. A refusal
        // or a partial deletion can mean the same, but must not hide the latest cluster.
        match (marker.map_err(|error| error.kind()), Candidate::read_candidate(archive, source)) {
            (Err(io::ErrorKind::NotFound), Err(StorageError::DamagedObject { .. })) => {}
            (Err(io::ErrorKind::PermissionDenied), Err(_))
            | (_, Err(StorageError::DamagedObject { .. }))
                if !candidates.is_empty() => {}
            (_, Err(cause)) => {
                let other_ids = candidates
                    .iter()
                    .map(Candidate::get_id)
                    .chain(cluster_ids.into_iter().rev())
                    .collect();
                return Err(RestoreError::UnreadableCluster { cluster_id, other_ids, cause });
            }
            (_, Ok(candidate)) => candidates.push(candidate),
        }
    }
    Ok(candidates)
}

/// Removes the clusters that never completed a backup, and returns their ids. Keeps the oldest one if
/// no other remains, so that its error is reported.
fn remove_incomplete_candidates(
    candidates: &mut Vec<Candidate>,
) -> Result<Vec<String>, RestoreError> {
    let (mut skipped_ids, mut index) = (Vec::new(), 0);
    while candidates.len() > 1
        && let Some(Candidate { archive, source, shard_count, .. }) = candidates.get(index)
    {
        let cluster_id = source.cluster_id.clone();
        match lacks_first_backup(archive, *shard_count) {
            Ok(true) => skipped_ids.push(candidates.remove(index).source.cluster_id),
            Ok(false) => index += 1,
            Err(cause) => {
                let other_ids = candidates
                    .iter()
                    .map(Candidate::get_id)
                    .filter(|id| *id != cluster_id)
                    .collect();
                return Err(RestoreError::UnreadableCluster { cluster_id, other_ids, cause });
            }
        }
    }
    Ok(skipped_ids)
}

/// Returns the cluster at `config` that held the history at `time`, or at the latest time. Fails
/// unless `cluster_id` or the clusters' own restores leave one candidate. Blocks.
pub fn select_source(
    opener: &dyn ArchiveOpener,
    config: &ArchiveConfig,
    cluster_id: Option<&str>,
    time: Option<Timestamp>,
) -> Result<SelectedSource, RestoreError> {
    let cluster_ids = match cluster_id {
        Some(cluster_id) => vec![cluster_id.to_owned()],
        None => Catalog::read_catalog(opener, config)?.cluster_ids,
    };
    let mut candidates = list_candidates(opener, config, cluster_ids)?;
    let skipped_cluster_ids = remove_incomplete_candidates(&mut candidates)?;
    let mut started = Vec::new();
    for candidate in &candidates {
        let time = time.filter(|_| candidates.iter().any(|other| candidate.succeeds(other)));
        if !time.map_or(Ok(false), |time| candidate.starts_after(time))? {
            started.push(candidate);
        }
    }
    let mut current = started.clone();
    current.retain(|candidate| !started.iter().any(|other| other.succeeds(candidate)));
    match current[..] {
        [] => Err(RestoreError::NoBackup {
            location: cluster_id.map_or(config.url.clone(), |id| format!("{}/{id}", config.url)),
        }),
        [Candidate { archive, source, shard_count, restore, .. }] => {
            let ancestors = restore.iter().flat_map(|restore| &restore.sources);
            let sources = [source].into_iter().chain(ancestors).cloned().collect();
            let (archive, shard_count) = (archive.clone(), *shard_count);
            Ok(SelectedSource { archive, shard_count, sources, skipped_cluster_ids })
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tailfold_protocol::backup::Period;
    use tailfold_storage::MemoryArchive;

    use super::*;
    use crate::batch::{BatchHeader, CheckpointRef, encode_batch};

    const SECOND_US: i64 = 1_000_000;

    struct MemoryOpener(BTreeMap<&'static str, Arc<MemoryArchive>>);

    impl ArchiveOpener for MemoryOpener {
        fn open_archive(
            &self,
            _: &ArchiveConfig,
            prefix: &str,
        ) -> Result<Arc<dyn Archive>, StorageError> {
            Ok(self.0[prefix].clone())
        }
    }

    /// The backup of "old" ends at `source_time_s`. "new" was restored from it as of 20 s, and ran
    /// from 100 s to 200 s. Returns the id of the source for each of `times_s`.
    fn select_cluster_ids(source_time_s: i64, times_s: &[i64]) -> Vec<String> {
        let archives = [CATALOG_PREFIX, "old", "new"].map(|prefix| (prefix, Arc::default()));
        let (opener, config) = (Arc::new(MemoryOpener(archives.into())), ArchiveConfig::default());
        let create_source =
            |id: &str| RestoreSource { cluster_id: id.to_owned(), archive: config.clone() };
        let restore = RestoreConfig {
            time: Timestamp(20 * SECOND_US),
            source_time: Timestamp(source_time_s * SECOND_US),
            sources: vec![create_source("old")],
        };
        for (id, restore, times_us) in [
            ("old", None, [10 * SECOND_US, 30 * SECOND_US, source_time_s * SECOND_US]),
            ("new", Some(restore), [20 * SECOND_US + 1, 100 * SECOND_US, 200 * SECOND_US]),
        ] {
            let chain = Chain { archive: &*opener.0[id], group: GroupId::METADATA };
            Registration { opener: opener.clone(), cluster: create_source(id), restore }
                .write_objects(chain.archive, 0)
                .unwrap();
            let start = Timestamp(times_us[0]);
            for (number, time) in (0..).zip(times_us.map(Timestamp)) {
                let header = BatchHeader {
                    number,
                    time,
                    checkpoint: Some(CheckpointRef { number: 0, time: start, first_batch: 0 }),
                    restorable_period: Some(Period { start, end: time }),
                    ..BatchHeader::default()
                };
                let object = encode_batch(&header, &[]);
                chain.archive.insert_object(&chain.get_batch_name(number), object).unwrap();
            }
        }
        let select_cluster_id = |time_s: &i64| {
            let time = Some(Timestamp(time_s * SECOND_US));
            select_source(&*opener, &config, None, time).unwrap().sources.remove(0).cluster_id
        };
        times_s.iter().map(select_cluster_id).collect()
    }

    #[test]
    fn a_source_with_a_future_time_is_selected_only_before_its_successor_started() {
        for source_time_s in [50, 86_400] {
            assert_eq!(
                select_cluster_ids(source_time_s, &[15, 25, 50, 100, 150, 250]),
                ["old", "old", "old", "new", "new", "new"],
                "source_time_s={source_time_s}"
            );
        }
    }
}
