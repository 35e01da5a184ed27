//! What the backups of one node's groups share: their memory, and the node's access to the archive.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
};

use tailfold_protocol::{
    GroupId, MonotonicTime,
    backup::{ArchiveHealth, BatchId},
    memory::MemoryBudget,
};
use tailfold_storage::{Storage, StorageError};

use crate::{batch::BatchHeader, chain::Chain, common_period::CommonPeriod};

/// The entries of all groups that wait for the archive, relative to the node's memory budget. They
/// are not charged to it, because an outage of the archive must not delay appends.
const BUFFER_MEMORY_PERCENT: usize = 25;

pub struct NodeBackup {
    pub(crate) memory: MemoryBudget,
    /// Lets one of the node's leaders upload a blob that all of them need.
    pub(crate) blob_upload_lock: Mutex<()>,
    state: Mutex<ArchiveState>,
}

#[derive(Default)]
pub(crate) struct ArchiveState {
    pub health: ArchiveHealth,
    /// The health of each other log node, or `None` if it does not respond.
    pub peers: Vec<Option<ArchiveHealth>>,
    /// The latest `metadata_batch` that this node has ever found at its URL.
    pub highest_batch: Option<BatchId>,
    /// When an upload of this node was last found failed or overdue.
    pub stalled_at: Option<MonotonicTime>,
    /// When a replica last followed a leader that cannot use the archive.
    pub leader_failed_at: Option<MonotonicTime>,
    /// Whether every log node responds to this node or to one of its peers.
    pub are_all_nodes_reachable: bool,
    /// Whether each replica has files that only the source of a restore holds.
    has_remote_files: BTreeMap<GroupId, bool>,
    pub common_period: CommonPeriod,
}

impl ArchiveState {
    fn find_peer_batch(&self) -> Option<BatchId> {
        self.peers.iter().flatten().filter_map(|peer| peer.metadata_batch).max()
    }

    /// Returns whether the shared archive has lost the batches after `found`: this node has read one
    /// of them, a majority of the log nodes has none, and no peer can still read one.
    fn is_archive_rolled_back(&self, found: Option<BatchId>) -> bool {
        let peers = self.peers.iter().flatten().filter(|peer| peer.has_seen_marker);
        let (later, others): (Vec<&ArchiveHealth>, _) =
            peers.partition(|peer| peer.metadata_batch > found);
        found < self.highest_batch
            && 2 * (others.len() + 1) > self.peers.len() + 1
            && later.iter().all(|peer| peer.failure_seconds.is_some())
    }
}

impl BatchHeader {
    pub(crate) fn get_id(self) -> BatchId {
        BatchId { time: self.time, number: self.number }
    }
}

impl NodeBackup {
    pub fn new(node_memory: &MemoryBudget) -> Self {
        let limit_bytes = node_memory.get_limit_bytes() / 100 * BUFFER_MEMORY_PERCENT;
        Self {
            blob_upload_lock: Mutex::default(),
            memory: MemoryBudget::new(limit_bytes),
            state: Mutex::default(),
        }
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, ArchiveState> {
        self.state.lock().expect("no holder panics")
    }

    /// `group_count` is the number of groups that the cluster map places on this node.
    pub fn record_remote_files(&self, group: GroupId, has_remote_files: bool, group_count: usize) {
        let mut state = self.lock_state();
        state.has_remote_files.insert(group, has_remote_files);
        let copied_count = state.has_remote_files.values().filter(|has_files| !**has_files).count();
        state.health.has_copied_files = copied_count >= group_count.max(1);
    }

    /// Returns what the node tells its peers.
    pub fn get_health(&self, storage: &Storage) -> ArchiveHealth {
        let has_seen_marker = storage.has_seen_marker();
        let seconds =
            if has_seen_marker { storage.get_config().restore_window.as_secs() } else { 0 };
        let restore_window_seconds = seconds.try_into().unwrap_or(u32::MAX);
        let (has_archive, health) = (storage.has_archive(), self.lock_state().health);
        ArchiveHealth { has_archive, has_seen_marker, restore_window_seconds, ..health }
    }

    /// Fails if a peer's archive has a later backup of the metadata group than this node's. The
    /// nodes then use different copies of the archive, and a restore reads only one. Blocks.
    pub(crate) fn verify_shared_archive(&self, storage: &Storage) -> Result<(), StorageError> {
        let archive = storage.get_archive().expect("a backup has an archive");
        let chain = Chain { archive, group: GroupId::METADATA };
        let (own_batch, peer_batch) = {
            let state = self.lock_state();
            (state.health.metadata_batch, state.find_peer_batch())
        };
        let found = match own_batch.max(peer_batch) {
            Some(id) if chain.read_header(id.number)?.map(BatchHeader::get_id) == Some(id) => {
                Some(id)
            }
            _ => chain.find_end(chain.read_index()?)?.header.map(BatchHeader::get_id),
        };
        // An upload of the metadata group can have set a later one meanwhile.
        let mut state = self.lock_state();
        state.highest_batch = state.highest_batch.max(own_batch).max(found);
        let batch = &mut state.health.metadata_batch;
        *batch = if *batch == own_batch { found } else { found.max(*batch) };
        match peer_batch.filter(|id| found < Some(*id) && !state.is_archive_rolled_back(found)) {
            None => Ok(()),
            Some(id) => Err(StorageError::new_unavailable(
                &chain.get_batch_name(id.number),
                "another log node reads this object and this node does not; give all log nodes \
                 the same archive",
            )),
        }
    }
}
