//! Construction of a replica from its checkpoint, its WAL records and its mark.
//!
//! Local state that is missing or inconsistent is never repaired by guessing. The replica takes a
//! new id and joins as a learner, from its checkpoint if that is intact.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tailfold_consensus::{HardState, LogTail, Mark, RaftNode, Startup};
use tailfold_metadata::Metadata;
use tailfold_protocol::{
    Digest, GroupId, LogIndex,
    machine::Executor,
    replication::{EntryKind, LogEntry, LogPosition, Membership, MembershipVersion, ReplicaId},
};
use tailfold_service::{RestoreError, Service};
use tailfold_shard_leader::Shard;
use tailfold_shard_state::WorkloadTable;
use tailfold_storage::{Checkpoint, GroupStore, StorageError, wal::Entry};

use super::{checkpoints::report_decode_failure, hard_state::INITIAL_POSITION};
use crate::node::{NodeError, NodeState, decode_versioned};

pub struct OpenedStore {
    pub(super) store: (GroupStore, WorkloadTable),
    pub(super) checkpoint: Option<Checkpoint>,
    /// The checkpoint was unreadable, so the store is empty.
    is_damaged: bool,
}

/// Opens or creates a group's store. Blocks.
pub fn open_store(
    node: &NodeState,
    group: GroupId,
    executor: Arc<dyn Executor>,
    seed: u64,
) -> Result<OpenedStore, StorageError> {
    let directory = node.directory.get_group_path(group);
    let mut workloads = WorkloadTable::default();
    let visit = &mut |index, state: &[u8]| workloads.load_workload(index, state);
    match GroupStore::open(&node.storage, &directory, group, executor.clone(), seed, visit) {
        Ok((store, checkpoint)) => {
            Ok(OpenedStore { store: (store, workloads), checkpoint, is_damaged: false })
        }
        Err(error @ StorageError::Corrupt { .. }) => {
            tracing::error!(%group, %error, "the replica will be fetched from a peer");
            let store = GroupStore::open_empty(&node.storage, &directory, group, executor, seed)?;
            Ok(OpenedStore {
                store: (store, Default::default()),
                checkpoint: None,
                is_damaged: true,
            })
        }
        Err(error) => Err(error),
    }
}

/// Returns the service, and why the checkpoint does not decode. In that case the service is empty
/// and must not apply entries.
pub(super) fn restore_service(
    (node, seed): (&NodeState, u64),
    group: GroupId,
    (store, workloads): (GroupStore, WorkloadTable),
    checkpoint: Option<&Checkpoint>,
) -> (Box<dyn Service>, Option<String>) {
    let state = checkpoint.map(|checkpoint| &checkpoint.service_state[..]);
    let service = if group == GroupId::METADATA {
        let initial_map = node.config.initial_map.clone();
        Metadata::restore(store, state, initial_map)
            .map(|service| Box::new(service) as Box<dyn Service>)
    } else {
        Shard::restore(store, state, workloads, node.config.dispatch, node.isolation.clone(), seed)
            .map(|service| Box::new(service) as Box<_>)
    };
    match service {
        Ok(service) => (service, None),
        Err(RestoreError { store, cause }) => {
            let (service, _) =
                restore_service((node, seed), group, (*store, Default::default()), None);
            (service, Some(report_decode_failure(group, "its checkpoint", &cause)))
        }
    }
}

/// The log's part of a checkpoint.
#[derive(Serialize, Deserialize)]
pub struct ConsensusState {
    pub membership: Membership,
    /// They let a leader that has restarted prove to a lagging follower that its last entries are
    /// committed. Those can be the only intact copy.
    #[serde(default, with = "tailfold_protocol::version::since_v3")]
    pub term_starts: Vec<LogPosition>,
    /// Named by the entries up to the checkpoint, in ascending order.
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    pub blob_digests: Vec<Digest>,
}

/// Returns no digests for a checkpoint that does not decode, which no replica can use.
pub fn list_checkpoint_blobs(checkpoint: &Checkpoint) -> Vec<Digest> {
    let state = decode_versioned::<ConsensusState>(&checkpoint.consensus_state, String::new);
    state.map(|state| state.blob_digests).unwrap_or_default()
}

pub(super) fn decode_checkpoint(
    group: GroupId,
    checkpoint: &Checkpoint,
) -> Result<(LogPosition, ConsensusState), NodeError> {
    let describe = || format!("the checkpoint of group {group}");
    let position = LogPosition { term: checkpoint.term, index: checkpoint.index };
    Ok((position, decode_versioned(&checkpoint.consensus_state, describe)?))
}

pub fn build_initial_membership(node: &NodeState, group: GroupId) -> Membership {
    let placement = node.config.initial_map.get_placement(group);
    let nodes = placement.into_iter().flat_map(|placement| &placement.replicas);
    let incarnation = ReplicaId::INITIAL_INCARNATION;
    Membership {
        version: MembershipVersion { override_count: 0, index: INITIAL_POSITION.index },
        voters: nodes.map(|node| ReplicaId { node_index: node.index, incarnation }).collect(),
        learners: Vec::new(),
    }
}

/// Returns the log after `base` and whether the WAL's entries conflict with `base`, or `None` if
/// entries are missing.
pub fn recover_log(
    base: LogPosition,
    entries: Vec<Entry>,
    expected_last_index: LogIndex,
) -> Option<(LogTail, bool)> {
    let mut log = LogTail::new(base);
    // A crash between the installation of a peer's checkpoint and the next write leaves these.
    if entries.iter().any(|entry| entry.index == base.index && entry.term != base.term) {
        return Some((log, true));
    }
    let first_index = entries.first().map(|entry| entry.index);
    if first_index.is_some_and(|first_index| first_index > base.index + 1) {
        return None;
    }
    let convert_entry = |entry: Entry| {
        let kinds = [
            EntryKind::Command,
            EntryKind::Membership,
            EntryKind::Seal,
            EntryKind::Blob,
            EntryKind::BlobRelease,
        ];
        let kind = kinds.into_iter().find(|kind| *kind as u8 == entry.kind)?;
        Some(LogEntry { term: entry.term, kind, data: entry.data })
    };
    let suffix = entries.into_iter().filter(|entry| entry.index > base.index).map(convert_entry);
    log.replace_suffix(base.index + 1, suffix.collect::<Option<Vec<_>>>()?.into_iter());
    (log.get_last_position().index >= expected_last_index).then_some((log, false))
}

/// What a node has of a group besides its store.
#[derive(Default)]
pub struct StoredReplica {
    /// The group's state in the WAL.
    pub wal_state: Option<(HardState, Vec<Entry>)>,
    /// From an earlier process.
    pub mark: Option<Mark>,
    /// The membership that last removed this node from the group.
    pub removal: MembershipVersion,
}

pub(super) fn restore_raft(
    node: &NodeState,
    group: GroupId,
    opened: &OpenedStore,
    stored: StoredReplica,
    nonce: u64,
) -> Result<RaftNode, NodeError> {
    let (OpenedStore { checkpoint, is_damaged, .. }, StoredReplica { wal_state, mark, removal }) =
        (opened, stored);
    let start =
        checkpoint.as_ref().map(|checkpoint| decode_checkpoint(group, checkpoint)).transpose()?;
    let (start, term_starts) =
        start.map(|(position, state)| ((position, state.membership), state.term_starts)).unzip();
    let recovered = wal_state.filter(|_| !is_damaged).and_then(|(state, entries)| {
        // An initial replica that rejoined under a new id still has its initial log.
        let is_initial = state.voting.replica.incarnation == ReplicaId::INITIAL_INCARNATION
            || state.last_index >= INITIAL_POSITION.index;
        let (base, membership) = match start.clone() {
            None if is_initial => (INITIAL_POSITION, build_initial_membership(node, group)),
            start => start.unwrap_or_default(),
        };
        let recovered_log = recover_log(base, entries, state.last_index);
        if recovered_log.is_none() {
            tracing::error!(%group, "entries are missing; the replica rejoins as a learner");
        }
        Some((Some(state), membership, recovered_log?))
    });
    let (state, membership, (mut log, has_stale_entries)) = recovered.unwrap_or_else(|| {
        let (base, membership) = start.unwrap_or_default();
        (None, membership, (LogTail::new(base), true))
    });
    log.restore_term_starts(term_starts.unwrap_or_default());
    let startup = Startup {
        node: node.config.node,
        state,
        log,
        membership,
        has_stale_entries,
        mark,
        removal,
        nonce,
    };
    let raft = RaftNode::new(startup);
    if let Some(reason) = raft.find_unconfirmed_reason() {
        tracing::info!(%group, replica = %raft.get_replica_id(), ?reason, "starting without a vote");
    }
    Ok(raft)
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::Term;

    use super::*;

    const BASE: LogPosition = LogPosition { term: Term(2), index: LogIndex(5) };

    fn recover_entries(
        indexes: std::ops::Range<u64>,
        term: u64,
        last_index: u64,
    ) -> Option<(u64, bool)> {
        let create_entry = |index| Entry {
            index: LogIndex(index),
            term: Term(term),
            kind: 0,
            data: Default::default(),
        };
        let (log, has_conflict) =
            recover_log(BASE, indexes.map(create_entry).collect(), LogIndex(last_index))?;
        Some((log.get_last_position().index.0, has_conflict))
    }

    #[test]
    fn continues_after_the_checkpoint() {
        assert_eq!(recover_entries(3..9, 2, 8), Some((8, false)));
        assert_eq!(recover_entries(6..9, 3, 8), Some((8, false)));
        assert_eq!(recover_entries(2..4, 1, 3), Some((5, false)));
    }

    #[test]
    fn discards_entries_that_conflict_with_the_checkpoint() {
        assert_eq!(recover_entries(3..9, 1, 8), Some((5, true)));
    }

    #[test]
    fn detects_a_checkpoint_that_is_older_than_the_wal() {
        assert_eq!(recover_entries(7..9, 2, 8), None);
        assert_eq!(recover_entries(0..0, 2, 8), None);
    }
}
