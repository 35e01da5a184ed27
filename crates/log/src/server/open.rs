//! Recovery of a whole node, without threads or sockets.

use std::{collections::BTreeMap, sync::Arc};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tailfold_backup::{RestoreError, list_backed_up_groups};
use tailfold_consensus::HardState;
use tailfold_protocol::{
    GroupId, LaneId, Role, cluster::ClusterMap, machine::Executor, replication::ReplicaId,
};
use tailfold_storage::{
    Archive, Sources, Storage,
    wal::{Recovery, Wal, WalError},
};

use super::restore::restore_groups;
use crate::{
    lane::Lane,
    lane_io::LaneExecutor,
    node::{DataDirectory, LogConfig, NodeError, NodeState, Resources},
    replica::StoredGroup,
};

/// Opens the WAL. A corrupt one is discarded, which makes every replica rejoin from its checkpoint.
fn open_wal(
    config: &LogConfig,
    resources: &Resources,
    directory: &DataDirectory,
    map: &ClusterMap,
) -> Result<(Wal, Recovery), NodeError> {
    let open = || Wal::open(config.wal.clone(), resources.file_system.clone(), resources.seed);
    match open() {
        Err(error @ WalError::Corrupt { .. }) => {
            // With fewer than three replicas, the others cannot form a majority to rejoin.
            let mut placements = map.shards.iter().chain([&map.metadata_group]);
            if placements.any(|placement| {
                placement.replicas.len() < 3 && placement.replicas.contains(&config.node)
            }) {
                return Err(NodeError::Irreparable(error));
            }
            tracing::error!(%error, "discarding the WAL; the replicas rejoin from their peers");
            metrics::counter!("tailfold_corrupt_files_total").increment(1);
            directory.remove_bootstrap_marker()?;
            Wal::discard(&config.wal.directory, &*resources.file_system)?;
            Ok(open()?)
        }
        result => Ok(result?),
    }
}

/// Returns whether a node without WAL records creates its replicas. Otherwise it joins its peers.
/// Returns `None` if it cannot restore them, and only a peer can show that the cluster has run.
fn is_initial_node(
    directory: &DataDirectory,
    storage: &Storage,
) -> Result<Option<bool>, NodeError> {
    let is_retired = storage.has_retired_source()?;
    if is_retired != Some(false) {
        tracing::warn!(
            "the source of the restore is deleted or not mounted; the replicas join their peers"
        );
    }
    if is_retired == Some(true) {
        directory.remove_bootstrap_marker()?;
    }
    Ok(is_retired.map(|is_retired| !is_retired))
}

/// Returns whether a restore has failed because its source has expired the restored time or is deleted.
fn has_source_expired(error: &NodeError, storage: &Storage) -> bool {
    let NodeError::Restore { cause, .. } = error else { return false };
    let lacks_marker =
        |sources: &Sources| <dyn Archive>::require_marker(&sources.archives[0]).is_err();
    matches!(**cause, RestoreError::TooEarly { .. })
        || storage.get_sources().is_some_and(lacks_marker)
}

/// Returns the replicas that a new cluster places on this node. Omits the groups that have a backup:
/// they have run, and a second history would replace that backup. Blocks.
fn list_initial_groups(config: &LogConfig, storage: &Storage) -> Vec<(GroupId, StoredGroup)> {
    let map = &config.initial_map;
    let replica =
        ReplicaId { node_index: config.node.index, incarnation: ReplicaId::INITIAL_INCARNATION };
    let groups = map.list_groups().filter(|group| {
        map.get_placement(*group).is_some_and(|placement| placement.replicas.contains(&config.node))
    });
    let groups: Vec<_> = groups.collect();
    // A new cluster also starts while its archive is unavailable.
    let started_groups = list_backed_up_groups(storage, &groups).unwrap_or_default();
    if !started_groups.is_empty() {
        tracing::warn!(
            ?started_groups,
            "the archive shows that these groups have run, so this node joins its peers; if none has its data, restore the backup with `tailfold init --restore-from`"
        );
    }
    let groups = groups.into_iter().filter(|group| !started_groups.contains(group));
    groups.map(|group| (group, StoredGroup::Active(HardState::new(replica)))).collect()
}

/// Recovers a node and returns its lanes in the order of `resources.executors`. Blocks.
pub fn open_lanes(config: LogConfig, resources: Resources) -> Result<Vec<Lane>, NodeError> {
    open_node(config, resources)?.into_iter().map(|open_lane| open_lane()).collect()
}

/// Recovers what the lanes share, and returns a function for each lane that recovers its replicas.
/// They can run in parallel, and all must return before any lane is polled.
pub fn open_node(
    config: LogConfig,
    mut resources: Resources,
) -> Result<Vec<impl FnOnce() -> Result<Lane, NodeError> + Send>, NodeError> {
    if config.node.role != Role::Log {
        return Err(NodeError::WrongRole(config.node));
    }
    assert_eq!(resources.executors.len(), usize::from(config.initial_map.lane_count) + 1);
    let directory = DataDirectory::open(resources.file_system.clone(), &config, resources.seed)?;
    let executors = resources.executors.drain(..).map(LaneExecutor::new).map(Arc::new);
    let executors = Vec::from_iter(executors);
    resources.executors.extend(executors.iter().map(|executor| executor.clone() as _));
    let wakers = executors.iter().map(|executor| executor.get_waker()).collect();
    resources.storage = resources.storage.open_blobs(&config.data_directory, wakers)?;
    let stored_map = directory.read_map()?.filter(|map| map.version > config.initial_map.version);
    let map = stored_map.unwrap_or_else(|| config.initial_map.clone());
    let (wal, recovery) = open_wal(&config, &resources, &directory, &map)?;

    let mut groups: BTreeMap<_, _> =
        directory.list_groups()?.into_iter().map(|group| (group, None)).collect();
    let (mut initial_records, mut initial_groups) = (Vec::new(), Vec::new());
    let new_groups = match recovery.groups.is_empty() && directory.has_bootstrap_marker()? {
        true => list_initial_groups(&config, &resources.storage),
        false => Vec::new(),
    };
    // A node that has no group to restore does not need the source.
    let is_initial = match new_groups.is_empty() {
        true => Some(false),
        false => is_initial_node(&directory, &resources.storage)?,
    };
    if is_initial == Some(true) {
        for (group, stored) in new_groups {
            initial_records.push(stored.build_record(group));
            initial_groups.push(group);
            groups.insert(group, Some((stored, Vec::new())));
        }
    }
    for (group, recovered) in recovery.groups {
        let stored =
            recovered.hard_state.map(|bytes| StoredGroup::decode(group, &bytes)).transpose()?;
        groups.insert(group, stored.map(|stored| (stored, recovered.entries)));
    }

    let node = Arc::new(NodeState::new(config, &resources, directory, wal));
    node.publish_map(&map);
    node.record_stored_map(&map);
    node.measure_disk_space()?;
    // The initial records make the stores count as replicas, so every store is complete and durable
    // first. A start that ends before those records are durable restores all groups again.
    let is_awaiting_cluster = match restore_groups(&node, &initial_groups) {
        // Without an archive, only a peer can show that the cluster no longer needs its source.
        Err(error) if !node.storage.has_archive() && has_source_expired(&error, &node.storage) => {
            tracing::warn!(%error, "the replicas join their peers");
            true
        }
        result => result.map(|()| is_initial.is_none())?,
    };
    if is_awaiting_cluster {
        node.set_awaiting_cluster(true);
        // An interrupted restore can have left directories.
        groups.clear();
        initial_records.clear();
    }
    let mut random = Xoshiro256PlusPlus::seed_from_u64(resources.seed);
    let mut lanes = Vec::new();
    for (id, executor) in (0..).map(LaneId).zip(executors) {
        let is_assigned = |group| map.get_placement(group).is_some() && map.get_lane(group) == id;
        let lane_groups = groups.extract_if(.., |group, _| is_assigned(*group)).collect();
        let records = is_assigned(GroupId::METADATA).then(|| std::mem::take(&mut initial_records));
        let (node, seed) = (node.clone(), random.random());
        lanes.push(move || {
            let mut lane = Lane::open(id, node, executor, lane_groups, seed)?;
            records.into_iter().for_each(|records| lane.submit_initial_records(records));
            Ok(lane)
        });
    }
    Ok(lanes)
}
