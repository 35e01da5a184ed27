//! Sealing of checkpoints, release of the WAL behind them, and installation of a peer's.
//!
//! # Invariants
//!
//! - Every replica seals at the same indexes: where the store asks for it, and at seal entries.
//!   Only a leader with a damaged workload run adds a seal of its own.
//! - Raft learns of a peer's checkpoint only once it is durable. Until then the old log stays.

use bytes::Bytes;
use tailfold_health::TICKS_PER_SECOND;
use tailfold_protocol::{
    GroupId, LogIndex, MonotonicTime, NodeId, Term,
    codec::DecodeError,
    machine::Network,
    replication::{EntryKind, GroupMessage, LogPosition, Membership},
};
use tailfold_shard_state::WorkloadTable;
use tailfold_storage::{Checkpoint, CheckpointExport, LoadedImport};

use super::{
    Replica,
    hard_state::INITIAL_POSITION,
    recovery::{decode_checkpoint, restore_service},
};
use crate::{
    lane_state::LaneState,
    node::{NodeError, encode_versioned},
};

/// How long a replica pins the WAL without applying an entry before each rewrite of its entries.
const REWRITE_DELAY_TICKS: u64 = 3 * TICKS_PER_SECOND;

pub struct CheckpointState {
    sealed_index: LogIndex,
    sealed_at: MonotonicTime,
    /// The term and index of the last seal entry that this replica proposed.
    proposed_seal: LogPosition,
    /// Set by a seal that the peers lack. The store's next seal depends on its last one, so only a
    /// seal entry aligns the replicas again.
    pub needs_seal_entry: bool,
    released_index: LogIndex,
    /// The applied index while the replica pins the WAL, and the tick from which a rewrite is timed.
    stalled_since: Option<(LogIndex, u64)>,
    /// Why an entry failed to apply. The service's state is unusable while this is set.
    apply_failure: Option<String>,
    /// What the replica cannot decode. It keeps its log and its vote, and applies nothing until the
    /// process restarts.
    pub decode_failure: Option<String>,
    /// A peer's checkpoint that the service has adopted and that is not durable yet.
    installing: Option<(LogPosition, Membership)>,
}

impl CheckpointState {
    pub fn new(sealed_index: LogIndex, now: MonotonicTime, decode_failure: Option<String>) -> Self {
        Self {
            sealed_index,
            sealed_at: now,
            proposed_seal: LogPosition::default(),
            needs_seal_entry: false,
            released_index: LogIndex(0),
            stalled_since: None,
            apply_failure: None,
            decode_failure,
            installing: None,
        }
    }

    pub fn can_apply(&self) -> bool {
        self.apply_failure.is_none() && self.decode_failure.is_none() && self.installing.is_none()
    }

    pub fn abandon_state(&mut self, reason: String) {
        self.apply_failure = Some(reason);
    }
}

/// Logs that the replica of `group` stops, and returns the reason for its status.
pub(super) fn report_decode_failure(group: GroupId, subject: &str, cause: &DecodeError) -> String {
    let reason = format!("cannot decode {subject}: {cause}");
    tracing::error!(%group, "stopping the replica: {reason}; run the release that wrote it");
    reason
}

impl Replica {
    pub(super) fn seal_checkpoint(&mut self, now: MonotonicTime, index: LogIndex, term: Term) {
        let consensus_state = encode_versioned(self.raft.get_applied_membership()).into();
        let service = self.get_service();
        let service_state = service.encode_state().into();
        service.get_store().seal(Checkpoint { index, term, consensus_state, service_state });
        (self.checkpoints.sealed_index, self.checkpoints.sealed_at) = (index, now);
    }

    /// Lets the WAL drop its oldest file, which holds this group's entries up to `index`.
    ///
    /// A replica that has no leader, or waits for a peer's checkpoint, reaches no seal entry. It moves
    /// its entries to the WAL's end instead, so that the traffic of other groups does not fill the disk.
    pub fn unpin_wal(&mut self, lane: &mut LaneState, index: LogIndex) {
        self.request_seal(lane, index);
        let (state, applied_index) = (&mut self.checkpoints, self.raft.get_applied_index());
        state.stalled_since.take_if(|(stalled_index, _)| *stalled_index != applied_index);
        let (_, start_tick) = *state.stalled_since.get_or_insert((applied_index, self.tick_count));
        if index > state.sealed_index
            && self.tick_count >= start_tick + REWRITE_DELAY_TICKS
            && !lane.node.is_disk_full()
        {
            state.stalled_since = Some((applied_index, self.tick_count));
            self.raft.rewrite_entries_after(state.released_index);
        }
    }

    /// Arranges for a checkpoint at or after `index`, unless one is on its way.
    fn request_seal(&mut self, lane: &mut LaneState, index: LogIndex) {
        match self.raft.get_leader() {
            Some(_) if self.raft.is_leader() => self.propose_seal(index),
            Some(leader) if index > self.checkpoints.sealed_index => {
                lane.peers.queue_message(leader, self.group, GroupMessage::RequestSeal { index });
            }
            _ => {}
        }
    }

    pub(super) fn propose_seal(&mut self, index: LogIndex) {
        let term = self.raft.get_term();
        let is_covered = self.checkpoints.sealed_index >= index
            || self.checkpoints.proposed_seal >= LogPosition { term, index };
        if !is_covered && self.raft.can_propose() {
            let index = self.raft.propose_entry(EntryKind::Seal, Bytes::new());
            self.checkpoints.proposed_seal = LogPosition { term, index };
        }
    }

    /// Seals a group with little traffic, so that its store trims and archives.
    pub(super) fn tick_checkpoints(&mut self, lane: &mut LaneState) {
        if let Some(conflict_index) = self.raft.get_conflict_index() {
            return self.seal_conflicting_history(lane, conflict_index);
        }
        if self.checkpoints.needs_seal_entry {
            self.request_seal(lane, self.raft.get_applied_index() + 1);
        }
        let age = lane.now.monotonic.duration_since(self.checkpoints.sealed_at);
        if age >= lane.get_config().seal_interval
            && self.raft.get_applied_index() > self.checkpoints.sealed_index
        {
            self.propose_seal(self.checkpoints.sealed_index + 1);
        }
    }

    /// Moves every record into the store, from which `tailfold inspect --inputs` exports it.
    fn seal_conflicting_history(&mut self, lane: &LaneState, conflict_index: LogIndex) {
        let LogPosition { term, index } = self.raft.get_log().get_last_position();
        if self.raft.get_applied_index() == index && self.checkpoints.sealed_index < index {
            tracing::error!(group = %self.group, %conflict_index, "the leader lacks committed entries of this replica, which keeps them and stops replicating");
            self.seal_checkpoint(lane.now.monotonic, index, term);
        }
    }

    pub(super) fn poll_store(
        &mut self,
        lane: &mut LaneState,
    ) -> Result<Option<MonotonicTime>, NodeError> {
        let store = self.get_service().get_store();
        let deadline = store.poll(lane.now.monotonic)?;
        let durable_index = store.get_durable_index();
        let installing = &mut self.checkpoints.installing;
        if let Some((position, membership)) =
            installing.take_if(|(position, _)| position.index <= durable_index)
        {
            tracing::info!(group = %self.group, index = %position.index, "installed a checkpoint");
            self.raft.install_checkpoint(position, membership);
            return Ok(Some(lane.now.monotonic));
        }
        // Entries that conflict with the checkpoint are discarded, not released.
        if durable_index > self.checkpoints.released_index && !self.raft.has_stale_entries() {
            self.checkpoints.released_index = durable_index;
            lane.node.wal.release(self.group, durable_index);
        }
        Ok(deadline)
    }

    pub(super) fn describe_corruption(&mut self) -> Option<String> {
        let apply_failure = self.checkpoints.apply_failure.clone();
        apply_failure.or_else(|| self.get_service().get_store().get_corruption())
    }

    /// Returns the lowest index of a checkpoint that can replace the service's state, if the
    /// replica cannot continue without one.
    fn get_replacement_index(&self) -> Option<LogIndex> {
        let next_index = self.raft.get_applied_index() + 1;
        (self.raft.get_required_checkpoint_index())
            .or_else(|| self.checkpoints.apply_failure.as_ref().map(|_| next_index))
    }

    /// Returns the lowest index of a useful checkpoint, if the replica needs one from a peer.
    pub fn get_needed_checkpoint_index(&mut self) -> Option<LogIndex> {
        if self.checkpoints.installing.is_some() || self.checkpoints.decode_failure.is_some() {
            return None;
        }
        self.get_replacement_index().or_else(|| self.get_service().get_store().get_repair_index())
    }

    /// Returns the peers that can supply a checkpoint, the leader first.
    pub fn list_checkpoint_sources(&self) -> Vec<NodeId> {
        let leader = self.raft.get_leader();
        let voters = self.raft.list_voter_nodes().into_iter().filter(|node| Some(*node) != leader);
        let own_node = self.raft.get_replica_id().get_node();
        leader.into_iter().chain(voters).filter(|node| *node != own_node).collect()
    }

    /// Returns a checkpoint at or after `min_index` for a peer, or arranges for one.
    pub fn export_checkpoint(
        &mut self,
        lane: &mut LaneState,
        min_index: LogIndex,
    ) -> Option<CheckpointExport> {
        if self.raft.get_conflict_index().is_some() {
            return None;
        }
        self.rewrite_damaged_workloads(lane.now.monotonic);
        let export = self.get_service().get_store().export_checkpoint();
        let export = export.filter(|export| export.get_checkpoint().index >= min_index);
        if export.is_none() {
            // An initial replica counts its start as sealed, although it has no checkpoint there.
            self.request_seal(lane, min_index.max(INITIAL_POSITION.index + 1));
        }
        export
    }

    /// Seals a leader at its applied index if that replaces a damaged workload run. It cannot wait for
    /// a seal entry, whose commit can depend on the peer that needs the checkpoint.
    fn rewrite_damaged_workloads(&mut self, now: MonotonicTime) {
        let index = self.raft.get_applied_index();
        if self.raft.is_leader()
            && self.checkpoints.can_apply()
            && self.get_service().get_store().needs_workload_rewrite()
            && let Some(term) = self.raft.get_log().get_term(index)
        {
            tracing::warn!(group = %self.group, %index, "rewriting the workload table from memory");
            self.seal_checkpoint(now, index, term);
            self.checkpoints.needs_seal_entry = true;
        }
    }

    /// Closes the store, and frees the service's state off the lane.
    pub fn discard_service(self) {
        drop(self.service.map(|service| service.into_store()));
    }

    /// Returns whether a peer's checkpoint must replace the service's state.
    pub fn needs_replacement(&self) -> bool {
        self.get_replacement_index().is_some()
    }

    /// Replaces the service's state. Returns false if the import is no longer needed.
    pub fn install_import(
        &mut self,
        lane: &mut LaneState,
        network: &mut dyn Network,
        (import, workloads): (LoadedImport, WorkloadTable),
    ) -> Result<bool, NodeError> {
        if !self.needs_replacement()
            || import.get_checkpoint().index <= self.raft.get_applied_index()
        {
            self.get_service().get_store().drop_in_background((import, workloads));
            return Ok(false);
        }
        self.close_service(lane, network);
        let mut store = self.service.take().expect("a replica has a service").into_store();
        let checkpoint = store.install_checkpoint(import);
        let (service, decode_failure) =
            restore_service(lane, self.group, (store, workloads), Some(&checkpoint));
        self.service = Some(service);
        self.checkpoints = CheckpointState {
            installing: Some(decode_checkpoint(self.group, &checkpoint)?),
            ..CheckpointState::new(checkpoint.index, lane.now.monotonic, decode_failure)
        };
        Ok(true)
    }
}
