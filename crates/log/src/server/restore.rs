//! Creates the initial replicas of a cluster from another cluster's backup.
//!
//! Every initial node replays the same entries onto the same checkpoint, and seals the result with
//! the new membership. The replicas of a group therefore start with equal state and an empty log.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use parking_lot::Mutex;

use tailfold_backup::{
    GroupRestore, RestoreError, RestorePlan, SelectedSource, open_sources, select_source,
};
use tailfold_metadata::{ReplicatedState, TimerFreeApplication};
use tailfold_protocol::{
    Digest, GroupId, Timestamp,
    archive::ArchiveConfig,
    backup::RestoreConfig,
    cluster::ClusterMap,
    replication::{EntryKind, LogPosition, Membership, MembershipVersion},
};
use tailfold_shard_state::{ShardState, WorkloadTable};
use tailfold_storage::{
    ArchiveOpener, Checkpoint, GroupStore, ObjectStores, Storage, StorageError, StoreConfig,
    fs::MemoryFileSystem,
};

use crate::{
    node::{NodeError, NodeState, encode_versioned},
    replica::{ConsensusState, build_initial_membership, list_checkpoint_blobs},
    server::replay::ReplayedState,
};

/// Selects a backup and a time in it.
#[derive(Clone, Debug)]
pub struct RestoreRequest {
    pub archive: ArchiveConfig,
    /// Needed if several clusters use the archive.
    pub cluster_id: Option<String>,
    /// `None` for the latest time that all groups have reached.
    pub time: Option<Timestamp>,
}

/// What a new cluster takes from a backup before its nodes start.
#[derive(Clone, Debug)]
pub struct PreparedRestore {
    pub config: RestoreConfig,
    /// The source's map at the restored time.
    pub source_map: Arc<ClusterMap>,
    pub timer_free_applications: Vec<TimerFreeApplication>,
    /// The other clusters at the URL that never completed a backup, such as those of failed restores.
    pub skipped_cluster_ids: Vec<String>,
}

/// Reads the source's backup, and changes nothing. Blocks.
pub fn prepare_restore(request: &RestoreRequest) -> Result<PreparedRestore, RestoreError> {
    prepare_restore_with(&ObjectStores, request)
}

/// Like [`prepare_restore`], for the archives of `opener`.
pub fn prepare_restore_with(
    opener: &dyn ArchiveOpener,
    request: &RestoreRequest,
) -> Result<PreparedRestore, RestoreError> {
    let SelectedSource { archive, shard_count, mut sources, skipped_cluster_ids } =
        select_source(opener, &request.archive, request.cluster_id.as_deref(), request.time)?;
    let RestorePlan { time, source_time, needs_ancestors } =
        RestorePlan::plan_restore(&archive, shard_count, request.time)?;
    if !needs_ancestors {
        sources.truncate(1);
    }
    let config = RestoreConfig { time, source_time, sources };
    let storage = Storage::new(StoreConfig::default(), Arc::new(MemoryFileSystem::new()))
        .with_sources(open_sources(opener, &config)?.with_retries());
    let (source_map, Replay { state, store, .. }) = replay_source_metadata(&storage)?;
    let timer_free_applications = state.list_timer_free_applications(&store)?;
    Ok(PreparedRestore { config, source_map, timer_free_applications, skipped_cluster_ids })
}

/// Returns the map of the source of `storage` at the restored time. Writes to the file system of
/// `storage`, which should be in memory. Blocks.
pub fn read_source_map(storage: &Storage) -> Result<Arc<ClusterMap>, RestoreError> {
    replay_source_metadata(storage).map(|(map, _)| map)
}

fn replay_source_metadata(
    storage: &Storage,
) -> Result<(Arc<ClusterMap>, Replay<ReplicatedState>), RestoreError> {
    let replay = Replay::<ReplicatedState>::replay_backup(
        storage,
        Path::new("/metadata"),
        GroupId::METADATA,
    )?;
    let map = replay.state.get_cluster_map().expect("a backup starts after the initialization");
    Ok((map.clone(), replay))
}

/// Like [`read_source_map`], for the state and the store of a shard.
pub fn read_source_shard(
    storage: &Storage,
    shard: GroupId,
) -> Result<(ShardState, GroupStore), RestoreError> {
    Replay::replay_backup(storage, Path::new("/shard"), shard)
        .map(|replay| (replay.state, replay.store))
}

/// Replaces the stores of `groups` with their restored states, if the node has a source. Blocks.
pub(super) fn restore_groups(node: &NodeState, groups: &[GroupId]) -> Result<(), NodeError> {
    let thread_count = usize::from(node.config.initial_map.lane_count) + 1;
    // One group at a time copies blobs, so that the others find them present.
    let blob_lock = Mutex::new(());
    tailfold_backup::restore_groups(&node.storage, groups, thread_count, |storage, group| {
        let result = match group {
            GroupId::METADATA => restore_store::<ReplicatedState>(node, storage, group),
            _ => restore_store::<ShardState>(node, storage, group),
        };
        let result = result.and_then(|digests| {
            let _guard = blob_lock.lock();
            Ok(digests.into_iter().try_for_each(|digest| copy_blob(storage, digest))?)
        });
        result.map_err(|cause| NodeError::Restore { group, cause: cause.into() })
    })
}

/// A blob that the source has lost stays missing, which `status` reports.
fn copy_blob(storage: &Storage, digest: Digest) -> Result<(), StorageError> {
    if !storage.get_blobs().acquire_blob(digest, None).is_present()
        && let Some(content) = storage.read_source_blob(digest)?
    {
        storage.get_blobs().insert_blob(digest, &content)?;
    }
    Ok(())
}

/// Returns the blobs that the store's checkpoint names.
fn restore_store<S: ReplayedState>(
    node: &NodeState,
    storage: &Storage,
    group: GroupId,
) -> Result<BTreeSet<Digest>, RestoreError> {
    let path = node.directory.get_group_path(group);
    let mut replay = Replay::<S>::replay_backup(storage, &path, group)?;
    let time = node.storage.get_restore_time().expect("the node has a source");
    let override_count =
        replay.state.adopt_cluster(&node.config.initial_map, time, &mut replay.store);
    replay.position.index = replay.position.index + 1;
    let version = MembershipVersion { override_count, index: replay.position.index };
    replay.store.fetch_essential_files()?;
    replay.seal_checkpoint(Membership { version, ..build_initial_membership(node, group) })?;
    tracing::info!(%group, %time, index = %version.index, "restored a group from the backup");
    Ok(replay.blob_digests)
}

struct Replay<S> {
    state: S,
    store: GroupStore,
    position: LogPosition,
    blob_digests: BTreeSet<Digest>,
}

impl<S: ReplayedState> Replay<S> {
    fn replay_backup(storage: &Storage, path: &Path, group: GroupId) -> Result<Self, RestoreError> {
        let restore = GroupRestore::find_objects(storage, group)?;
        let replay_entries = || {
            let mut workloads = WorkloadTable::default();
            let visit = &mut |index, state: &[u8]| workloads.load_workload(index, state);
            let (store, checkpoint) = restore.open_store(storage, path, visit)?;
            let blob_digests = BTreeSet::from_iter(list_checkpoint_blobs(&checkpoint));
            let Checkpoint { index, term, service_state, .. } = checkpoint;
            let state =
                S::decode_state(&service_state, workloads).map_err(StorageError::Malformed)?;
            let mut replay =
                Self { state, store, position: LogPosition { term, index }, blob_digests };
            restore.visit_entries(index, |stamped| {
                replay.position = stamped.get_position();
                let entry = stamped.entry;
                replay.blob_digests.extend(entry.find_blob());
                for digest in entry.list_released_blobs() {
                    replay.blob_digests.remove(&digest);
                }
                if entry.kind == EntryKind::Command && !entry.data.is_empty() {
                    replay.state.replay_entry(&entry.data, &mut replay.store)?;
                }
                if replay.store.should_seal() {
                    replay.seal_checkpoint(Membership::default())?;
                }
                Ok(())
            })?;
            Ok(replay)
        };
        replay_entries().map_err(|cause| restore.explain_error(cause))
    }

    fn seal_checkpoint(&mut self, membership: Membership) -> Result<(), StorageError> {
        let LogPosition { term, index } = self.position;
        let blob_digests = self.blob_digests.iter().copied().collect();
        let consensus_state = ConsensusState { membership, term_starts: Vec::new(), blob_digests };
        let consensus_state = encode_versioned(&consensus_state).into();
        let service_state = self.state.encode_state(&mut self.store).into();
        self.store.seal(Checkpoint { index, term, consensus_state, service_state });
        self.store.flush_checkpoints()
    }
}
