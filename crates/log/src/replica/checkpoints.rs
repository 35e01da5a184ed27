//! Sealing of checkpoints, release of the WAL behind them, and installation of a peer's.
//!
//! # Invariants
//!
//! - Every replica seals at the same indexes: where the store asks for it, and at seal entries.
//!   Only a leader with a damaged workload run adds a seal of its own.
//! - A leader can apply entries that its own WAL lacks, but seals none of them.
//! - Raft learns of a peer's checkpoint only once it is durable. Until then the old log stays.

use std::sync::Arc;

use bytes::Bytes;
use tailfold_consensus::RaftNode;
use tailfold_health::TICKS_PER_SECOND;
use tailfold_protocol::{
    Digest, GroupId, LogIndex, MonotonicTime,
    codec::DecodeError,
    replication::{EntryKind, GroupMessage, LogPosition},
};
use tailfold_service::Service;
use tailfold_storage::{Checkpoint, CheckpointExport, GroupStore};

use super::{
    hard_state::INITIAL_POSITION,
    recovery::{ConsensusState, decode_checkpoint},
};
use crate::{
    lane_io::{LaneInfo, Peers},
    node::{NodeError, encode_versioned},
};

/// How long a replica pins the WAL without applying an entry before each rewrite of its entries.
const REWRITE_DELAY_TICKS: u64 = 3 * TICKS_PER_SECOND;

pub struct Checkpoints {
    group: GroupId,
    /// Named by the applied entries, in ascending order.
    pub blob_digests: Arc<[Digest]>,
    tick_count: u64,
    sealed_index: LogIndex,
    sealed_at: MonotonicTime,
    /// The applied position, from when it needs a seal until it has one.
    due_seal: Option<LogPosition>,
    /// The term and index of the last seal entry that this replica proposed.
    proposed_seal: LogPosition,
    /// Set by a seal that the peers lack. The store's next seal depends on its last one, so only a
    /// seal entry aligns the replicas again.
    needs_seal_entry: bool,
    released_index: LogIndex,
    /// The applied index while the replica pins the WAL, and the tick from which a rewrite is timed.
    stalled_since: Option<(LogIndex, u64)>,
    /// The first tick at which a full disk can cause another rewrite.
    next_rewrite_tick: u64,
    /// Why an entry failed to apply. The service's state is unusable while this is set.
    apply_failure: Option<String>,
    /// What the replica cannot decode. It keeps its log and its vote, and applies nothing until the
    /// process restarts.
    decode_failure: Option<String>,
    /// A peer's checkpoint that the service has adopted and that is not durable yet.
    installing: Option<(LogPosition, ConsensusState)>,
}

impl Checkpoints {
    pub fn new(
        group: GroupId,
        blob_digests: Arc<[Digest]>,
        sealed_index: LogIndex,
        now: MonotonicTime,
        decode_failure: Option<String>,
    ) -> Self {
        Self {
            group,
            blob_digests,
            tick_count: 0,
            sealed_index,
            sealed_at: now,
            due_seal: None,
            proposed_seal: LogPosition::default(),
            needs_seal_entry: false,
            released_index: LogIndex(0),
            stalled_since: None,
            next_rewrite_tick: 0,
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

    pub fn get_decode_failure(&self) -> Option<String> {
        self.decode_failure.clone()
    }

    /// Stops the replica at an entry that it cannot decode.
    pub fn record_undecodable_entry(&mut self, index: LogIndex, cause: &DecodeError) {
        self.decode_failure =
            Some(report_decode_failure(self.group, &format!("entry {index}"), cause));
    }

    /// Makes a seal due after the entry at `position` if it or the store asks for that.
    pub fn record_applied_entry(
        &mut self,
        store: &GroupStore,
        position: LogPosition,
        kind: EntryKind,
    ) {
        assert!(
            self.due_seal.is_none(),
            "entry {position:?} was applied before {:?}",
            self.due_seal
        );
        if kind == EntryKind::Seal || store.should_seal() {
            self.needs_seal_entry &= kind != EntryKind::Seal;
            self.due_seal = Some(position);
        }
    }

    /// Seals if that is due. Returns false while the seal waits for this replica's own WAL.
    pub fn complete_seal(
        &mut self,
        raft: &RaftNode,
        service: &mut dyn Service,
        now: MonotonicTime,
    ) -> bool {
        if let Some(position) = self.due_seal.take_if(|_| raft.is_applied_index_durable()) {
            self.seal_checkpoint(raft, service, now, position);
        }
        self.due_seal.is_none()
    }

    /// Starts over at a peer's `checkpoint`, which the service has adopted.
    pub fn begin_install(
        &mut self,
        now: MonotonicTime,
        checkpoint: &Checkpoint,
        decode_failure: Option<String>,
    ) -> Result<(), NodeError> {
        let (position, state) = decode_checkpoint(self.group, checkpoint)?;
        let blob_digests = state.blob_digests.as_slice().into();
        *self = Self {
            installing: Some((position, state)),
            ..Self::new(self.group, blob_digests, checkpoint.index, now, decode_failure)
        };
        Ok(())
    }

    fn seal_checkpoint(
        &mut self,
        raft: &RaftNode,
        service: &mut dyn Service,
        now: MonotonicTime,
        LogPosition { term, index }: LogPosition,
    ) {
        assert!(raft.is_applied_index_durable(), "the WAL lacks entry {index} of its checkpoint");
        self.due_seal = None;
        let consensus_state = ConsensusState {
            membership: raft.get_applied_membership().clone(),
            term_starts: raft.get_log().list_term_starts(index),
            blob_digests: self.blob_digests.to_vec(),
        };
        let consensus_state = encode_versioned(&consensus_state).into();
        let service_state = service.encode_state().into();
        service.get_store().seal(Checkpoint { index, term, consensus_state, service_state });
        (self.sealed_index, self.sealed_at) = (index, now);
    }

    /// Lets the WAL drop its oldest file, which holds this group's entries up to `index`.
    ///
    /// A replica that has no leader, or waits for a peer's checkpoint, reaches no seal entry. It moves
    /// its entries to the WAL's end instead, so that the traffic of other groups does not fill the disk.
    pub fn unpin_wal(
        &mut self,
        raft: &mut RaftNode,
        lane: &LaneInfo,
        peers: &mut Peers,
        index: LogIndex,
    ) {
        self.request_seal(raft, peers, index);
        let applied_index = raft.get_applied_index();
        self.stalled_since.take_if(|(stalled_index, _)| *stalled_index != applied_index);
        let (_, start_tick) = *self.stalled_since.get_or_insert((applied_index, self.tick_count));
        if index > self.sealed_index
            && self.tick_count >= start_tick + REWRITE_DELAY_TICKS
            && !lane.node.is_disk_full()
        {
            self.stalled_since = Some((applied_index, self.tick_count));
            raft.rewrite_entries_after(self.released_index);
        }
    }

    /// Moves the entries to the end of the WAL on a full disk, unless that may be in progress.
    pub fn rewrite_entries(&mut self, raft: &mut RaftNode) {
        if self.tick_count >= self.next_rewrite_tick {
            self.next_rewrite_tick = self.tick_count + REWRITE_DELAY_TICKS;
            raft.rewrite_entries_after(self.released_index);
        }
    }

    /// Arranges for a checkpoint at or after `index`, unless one is on its way.
    fn request_seal(&mut self, raft: &mut RaftNode, peers: &mut Peers, index: LogIndex) {
        match raft.get_leader() {
            Some(_) if raft.is_leader() => self.propose_seal(raft, index),
            Some(leader) if index > self.sealed_index => {
                peers.queue_message(leader, self.group, GroupMessage::RequestSeal { index });
            }
            _ => {}
        }
    }

    pub fn propose_seal(&mut self, raft: &mut RaftNode, index: LogIndex) {
        let term = raft.get_term();
        let is_covered =
            self.sealed_index >= index || self.proposed_seal >= LogPosition { term, index };
        if !is_covered && raft.can_propose() {
            let index = raft.propose_entry(EntryKind::Seal, Bytes::new());
            self.proposed_seal = LogPosition { term, index };
        }
    }

    /// Seals a group with little traffic, so that its store trims and archives.
    pub fn tick(
        &mut self,
        raft: &mut RaftNode,
        service: &mut dyn Service,
        lane: &LaneInfo,
        peers: &mut Peers,
    ) {
        self.tick_count += 1;
        if let Some(conflict_index) = raft.get_conflict_index() {
            return self.seal_conflicting_history(
                raft,
                service,
                lane.now.monotonic,
                conflict_index,
            );
        }
        if self.needs_seal_entry {
            self.request_seal(raft, peers, raft.get_applied_index() + 1);
        }
        let age = lane.now.monotonic.duration_since(self.sealed_at);
        if age >= lane.get_config().seal_interval && raft.get_applied_index() > self.sealed_index {
            self.propose_seal(raft, self.sealed_index + 1);
        }
    }

    /// Moves every record into the store, from which `tailfold inspect --inputs` exports it.
    fn seal_conflicting_history(
        &mut self,
        raft: &RaftNode,
        service: &mut dyn Service,
        now: MonotonicTime,
        conflict_index: LogIndex,
    ) {
        let LogPosition { term, index } = raft.get_log().get_last_position();
        if raft.get_applied_index() == index
            && raft.is_applied_index_durable()
            && self.sealed_index < index
        {
            tracing::error!(group = %self.group, %conflict_index, "the leader lacks committed entries of this replica, which keeps them and stops replicating");
            self.seal_checkpoint(raft, service, now, LogPosition { term, index });
        }
    }

    pub fn poll_store(
        &mut self,
        raft: &mut RaftNode,
        store: &mut GroupStore,
        lane: &LaneInfo,
    ) -> Result<Option<MonotonicTime>, NodeError> {
        let deadline = store.poll(lane.now.monotonic)?;
        let durable_index = store.get_durable_index();
        let installing = &mut self.installing;
        if let Some((position, ConsensusState { membership, term_starts, .. })) =
            installing.take_if(|(position, _)| position.index <= durable_index)
        {
            tracing::info!(group = %self.group, index = %position.index, "installed a checkpoint");
            raft.install_checkpoint(position, membership);
            raft.restore_term_starts(term_starts);
            return Ok(Some(lane.now.monotonic));
        }
        // Entries that conflict with the checkpoint are discarded, not released.
        if durable_index > self.released_index && !raft.has_stale_entries() {
            self.released_index = durable_index;
            lane.node.wal.release(self.group, durable_index);
        }
        Ok(deadline)
    }

    pub fn describe_corruption(&self, store: &GroupStore) -> Option<String> {
        let apply_failure = self.apply_failure.clone();
        apply_failure.or_else(|| store.get_corruption())
    }

    /// Returns the lowest index of a checkpoint that can replace the service's state, if the
    /// replica cannot continue without one.
    fn get_replacement_index(&self, raft: &RaftNode) -> Option<LogIndex> {
        let next_index = raft.get_applied_index() + 1;
        (raft.get_required_checkpoint_index())
            .or_else(|| self.apply_failure.as_ref().map(|_| next_index))
    }

    /// Returns the lowest index of a useful checkpoint, if the replica needs one from a peer.
    pub fn get_needed_index(&self, raft: &RaftNode, store: &GroupStore) -> Option<LogIndex> {
        if self.installing.is_some() || self.decode_failure.is_some() {
            return None;
        }
        self.get_replacement_index(raft).or_else(|| store.get_repair_index())
    }

    /// Returns a checkpoint at or after `min_index` for a peer, or arranges for one.
    pub fn export_checkpoint(
        &mut self,
        raft: &mut RaftNode,
        service: &mut dyn Service,
        peers: &mut Peers,
        now: MonotonicTime,
        min_index: LogIndex,
    ) -> Option<CheckpointExport> {
        if raft.get_conflict_index().is_some() {
            return None;
        }
        self.rewrite_damaged_workloads(raft, service, now);
        let export = service.get_store().export_checkpoint();
        let export = export.filter(|export| export.get_checkpoint().index >= min_index);
        if export.is_none() {
            // An initial replica counts its start as sealed, although it has no checkpoint there.
            self.request_seal(raft, peers, min_index.max(INITIAL_POSITION.index + 1));
        }
        export
    }

    /// Seals a leader at its applied index if that replaces a damaged workload run. It cannot wait for
    /// a seal entry, whose commit can depend on the peer that needs the checkpoint.
    fn rewrite_damaged_workloads(
        &mut self,
        raft: &RaftNode,
        service: &mut dyn Service,
        now: MonotonicTime,
    ) {
        let index = raft.get_applied_index();
        if raft.is_leader()
            && raft.is_applied_index_durable()
            && self.can_apply()
            && service.get_store().needs_workload_rewrite()
            && let Some(term) = raft.get_log().get_term(index)
        {
            tracing::warn!(group = %self.group, %index, "rewriting the workload table from memory");
            self.seal_checkpoint(raft, service, now, LogPosition { term, index });
            self.needs_seal_entry = true;
        }
    }

    /// Returns whether a peer's checkpoint must replace the service's state.
    pub fn needs_replacement(&self, raft: &RaftNode) -> bool {
        self.get_replacement_index(raft).is_some()
    }
}

/// Logs that the replica of `group` stops, and returns the reason for its status.
pub fn report_decode_failure(group: GroupId, subject: &str, cause: &DecodeError) -> String {
    let reason = format!("cannot decode {subject}: {cause}");
    tracing::error!(%group, "stopping the replica: {reason}; run the release that wrote it");
    reason
}
