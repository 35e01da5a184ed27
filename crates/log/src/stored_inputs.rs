//! Reads the inputs in the checkpoints and the WAL of a log node that is not running.

use std::{collections::BTreeMap, ops::Range, path::Path, sync::Arc};

use tailfold_backup::open_sources;
use tailfold_protocol::{
    AppId, GroupId, Timestamp, WorkloadIndex,
    records::{InputBatch, InputRecord, hash_payload},
    replication::{EntryKind, LogPosition},
};
use tailfold_shard_state::{ShardState, WorkloadTable};
use tailfold_storage::{
    ArchiveOpener, GroupStore, KeyRecord, ManualExecutor, ObjectStores, Query, ReadResult, Storage,
    StorageError, StoreConfig,
    fs::OsFileSystem,
    inspect_store,
    wal::{Entry, Recovery},
};
use tailfold_transport::config::NodeConfig;
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    node::{NodeError, get_group_directory},
    replica::{INITIAL_POSITION, StoredGroup, recover_log},
};

/// Returns each group of which the WAL has a replica, and whether that replica was removed.
pub fn list_wal_replicas(recovery: &Recovery) -> Result<BTreeMap<GroupId, bool>, NodeError> {
    let mut groups = BTreeMap::new();
    for (&group, recovered) in &recovery.groups {
        if let Some(bytes) = &recovered.hard_state {
            groups.insert(
                group,
                matches!(StoredGroup::decode(group, bytes)?, StoredGroup::Removed(_)),
            );
        }
    }
    Ok(groups)
}

/// Returns a storage that reads the archive and the source of the restore of `config`. Sends no request.
pub fn open_inspection_storage(config: Option<&NodeConfig>) -> Result<Storage, StorageError> {
    let mut storage = Storage::new(StoreConfig::default(), Arc::new(OsFileSystem));
    let Some(NodeConfig { cluster_id, archive, restore, .. }) = config else { return Ok(storage) };
    if let Some(archive) = archive {
        storage = storage.with_archive(ObjectStores.open_archive(archive, cluster_id)?);
    }
    if let Some(restore) = restore {
        storage = storage.with_sources(open_sources(&ObjectStores, restore)?);
    }
    Ok(storage)
}

struct StoredKey {
    record: KeyRecord,
    hash: u128,
    /// The number of the shard's inputs that match `record`.
    input_count: u32,
}

/// The hashes of a shard's idempotency keys, sorted by their records.
#[derive(Default)]
pub struct KeyHashes(Vec<StoredKey>);

impl KeyHashes {
    /// Returns the hash of the key that was saved with the offset, timestamp and payload of `input`.
    /// A key's record names no workload, so several keys or inputs can match. The result is then `Some(None)`.
    /// A stored hash is unique only in its shard, so the result also covers `workload_key`.
    pub fn find_hash(&self, workload_key: &str, input: &InputRecord<'_>) -> Option<Option<u128>> {
        match &self.0[self.find_matches(input)] {
            [] => None,
            [StoredKey { hash, input_count: 1, .. }] => {
                Some(Some(xxh3_128(&[&hash.to_le_bytes(), workload_key.as_bytes()].concat())))
            }
            _ => Some(None),
        }
    }

    fn find_matches(&self, input: &InputRecord<'_>) -> Range<usize> {
        let InputRecord { offset, timestamp, data, .. } = *input;
        let expected = KeyRecord { offset, timestamp, payload_hash: hash_payload(data) };
        let start = self.0.partition_point(|key| key.record < expected);
        start..self.0.partition_point(|key| key.record <= expected)
    }

    /// Reads the inputs after `time` of every application. After an error, all hashes are ambiguous. Blocks.
    fn count_inputs(
        &mut self,
        store: &GroupStore,
        workloads: &WorkloadTable,
        time: Timestamp,
    ) -> Result<(), StorageError> {
        if self.0.is_empty() {
            return Ok(());
        }
        let mut count_batch = |inputs: &InputBatch| {
            for input in inputs.iter() {
                let matches = self.find_matches(&input.map_err(StorageError::Malformed)?);
                self.0[matches].iter_mut().take(1).for_each(|key| key.input_count += 1);
            }
            Ok(())
        };
        (workloads.iter_from(WorkloadIndex(0)))
            .try_for_each(|(index, _)| visit_batches(store, index, time, &mut count_batch))
            .inspect_err(|_| self.0.iter_mut().for_each(|key| key.input_count = 0))
    }
}

/// Passes the inputs of `workload` that are stamped after `time` to `visit`. Blocks.
fn visit_batches<E: From<StorageError>>(
    store: &GroupStore,
    workload: WorkloadIndex,
    time: Timestamp,
    mut visit: impl FnMut(&InputBatch) -> Result<(), E>,
) -> Result<(), E> {
    let mut from = match store.plan_read(Query::OffsetAtTime { workload, time }).execute()? {
        ReadResult::Offset(offset) => offset,
        other => unreachable!("OffsetAtTime returned {other:?}"),
    };
    while let query = (Query::Inputs { workload, from, limit: u32::MAX })
        && let ReadResult::Inputs(inputs) = store.plan_read(query).execute()?
        && let Some(last) = inputs.iter().last()
    {
        from = last.map_err(StorageError::Malformed)?.offset + 1;
        visit(&inputs)?;
    }
    Ok(())
}

/// Passes the retained inputs of `app` in `shard` that are stamped after `time` to `visit`, by
/// workload key and in offset order. Applies `wal_entries` in memory, and writes nothing. Blocks.
pub fn visit_stored_inputs<E: From<StorageError>>(
    (storage, data_directory): (&Storage, &Path),
    (shard, wal_entries): (GroupId, Vec<Entry>),
    app: AppId,
    time: Timestamp,
    mut visit: impl FnMut(&str, &InputBatch, &KeyHashes) -> Result<(), E>,
) -> Result<(), E> {
    let (path, mut workloads) =
        (get_group_directory(data_directory, shard), WorkloadTable::default());
    let load_workload = &mut |index, state: &[u8]| workloads.load_workload(index, state);
    // Opening would create a missing manifest.
    inspect_store(Arc::new(OsFileSystem), &path, shard, false, |_| {})?;
    let (mut store, checkpoint) =
        GroupStore::open(storage, &path, shard, ManualExecutor::new(), 0, load_workload)?;
    let (base, mut state) = match checkpoint {
        None => (INITIAL_POSITION, ShardState::default()),
        Some(checkpoint) => (
            LogPosition { term: checkpoint.term, index: checkpoint.index },
            ShardState::decode_checkpoint(&checkpoint.service_state, workloads)
                .map_err(StorageError::Malformed)?,
        ),
    };
    let log = recover_log(base, wal_entries, base.index).map(|(log, _)| log);
    for entry in log.iter().flat_map(|log| log.list_entries_after(base.index)) {
        if entry.kind == EntryKind::Command && !entry.data.is_empty() {
            state.apply_entry(&entry.data, &mut store, &mut ())?;
        }
    }
    // A damaged file of keys is reported after the inputs.
    let mut key_hashes = KeyHashes::default();
    let key_result = store.visit_keys(time, |hash, record| {
        key_hashes.0.push(StoredKey { record, hash, input_count: 0 });
    });
    key_hashes.0.sort_unstable_by_key(|key| key.record);
    let count_result = key_hashes.count_inputs(&store, &state.workloads, time);
    let workloads = state.workloads.iter_from(WorkloadIndex(0));
    for (index, workload) in
        workloads.filter(|(_, workload)| workload.app == app && !workload.is_table_log())
    {
        visit_batches(&store, index, time, |inputs| visit(&workload.key, inputs, &key_hashes))?;
    }
    key_result.and(count_result)?;
    let reason = format!("the WAL does not continue the checkpoint at index {}", base.index);
    log.map(drop).ok_or_else(|| StorageError::Corrupt { path, reason }.into())
}
