//! One group's replica on this node: its Raft state, its service and its store.
//!
//! [`RaftNode`] makes every decision that safety depends on. `Replica` executes its output, and calls
//! its parts in order. Each part is a type with its own state.

mod apply_pacing;
mod backup;
mod blobs;
mod checkpoints;
mod clock;
mod clock_readings;
mod first_election;
mod hard_state;
mod load_report;
mod membership;
mod recovery;
mod service_host;
mod status;
mod store_health;
mod tail_retention;

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tailfold_consensus::{Candidacy, RaftNode, StopConditions, Tick, WriteReceipt};
use tailfold_health::{
    LeaderCondition, LeadershipPolicy, PeerView, Succession, TICKS_PER_SECOND, compute_timeouts,
};
use tailfold_protocol::{
    Error, GroupId, LogIndex, MonotonicTime, NodeId,
    backup::{BackupRequest, BackupStatus},
    cluster::ClusterMap,
    codec::decode_stored,
    replication::{
        EntryKind, FollowerStatus, GroupMessage, LogEntry, LogPosition, Membership, RaftBody,
        RaftMessage, ReplicaStatus, VoteKind,
    },
};
use tailfold_service::{Context, Service};
use tailfold_shard_state::WorkloadTable;
use tailfold_storage::{Checkpoint, CheckpointExport, GroupStore, LoadedImport, StorageError};

use self::{
    apply_pacing::ApplyPacing,
    backup::ReplicaBackup,
    blobs::ReplicaBlobs,
    checkpoints::Checkpoints,
    clock_readings::ClockReadings,
    first_election::FirstElection,
    hard_state::queue_write,
    load_report::LoadMeter,
    membership::{MembershipPolicy, is_leaderless},
    recovery::{restore_raft, restore_service},
    service_host::ServiceHost,
    status::{ApplyStall, StatusSource},
    store_health::StoreHealth,
    tail_retention::TailRetention,
};
pub use self::{
    clock::TimeReference,
    hard_state::{INITIAL_POSITION, StoredGroup},
    recovery::{
        ConsensusState, OpenedStore, StoredReplica, build_initial_membership,
        list_checkpoint_blobs, open_store, recover_log,
    },
};
use crate::{
    lane_io::{LaneInfo, Peers, ServiceIo, WriteQueue},
    node::NodeError,
};

const REDEMPTION_TICKS: u64 = 2 * TICKS_PER_SECOND;
/// A replica starts no recovery for this long after its start, so that a later map can reach it.
/// Peers and gateways dial several times a second, and a kernel repeats a lost SYN after one second.
const MAP_COLLECTION_TICKS: u64 = 3 * TICKS_PER_SECOND / 2;
/// A follower with more unapplied bytes than this would stall clients if it became the leader.
const MAX_UNAPPLIED_BYTES_TO_LEAD: u64 = 4 << 20;

/// The longest time for which the stored commit index of an idle group lags.
const COMMIT_WRITE_INTERVAL_TICKS: u64 = TICKS_PER_SECOND / 2;

/// The results of the last polls.
#[derive(Default)]
struct Deadlines {
    store: Option<MonotonicTime>,
    service: Option<MonotonicTime>,
    steps: Option<MonotonicTime>,
    background: Option<MonotonicTime>,
}

impl Deadlines {
    fn get_earliest(&self) -> Option<MonotonicTime> {
        [self.store, self.service, self.steps, self.background].into_iter().flatten().min()
    }

    fn is_due(&self, now: MonotonicTime) -> bool {
        self.get_earliest().is_some_and(|deadline| deadline <= now)
    }
}

pub struct Replica {
    group: GroupId,
    raft: RaftNode,
    host: ServiceHost,
    deadlines: Deadlines,
    is_background_due: bool,
    apply_pacing: ApplyPacing,
    apply_stall: ApplyStall,
    checkpoints: Checkpoints,
    store_health: StoreHealth,
    tail_retention: TailRetention,
    membership: MembershipPolicy,
    leadership: LeadershipPolicy,
    succession: Succession,
    backup: ReplicaBackup,
    load: LoadMeter,
    random: Xoshiro256PlusPlus,
    tick_count: u64,
    first_election: FirstElection,
    /// The replica started as a sole voter without a proof, and has since led no request of another node.
    is_history_private: bool,
}

impl Replica {
    pub fn restore(
        lane: &LaneInfo,
        group: GroupId,
        opened: OpenedStore,
        stored: StoredReplica,
        seed: u64,
    ) -> Result<Self, NodeError> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut raft = restore_raft(&lane.node, group, &opened, stored, random.random())?;
        raft.set_placement(lane.get_placement(group));
        raft.set_awaits_placement(true);
        let (service, decode_failure) = restore_service(
            (&lane.node, random.random()),
            group,
            opened.store,
            opened.checkpoint.as_ref(),
        );
        let blob_digests =
            opened.checkpoint.as_ref().map(list_checkpoint_blobs).unwrap_or_default();
        let blobs =
            ReplicaBlobs::new(group, lane.node.storage.get_blobs().clone(), &raft, &blob_digests);
        Ok(Self {
            group,
            host: ServiceHost::new(group, service, blobs),
            deadlines: Deadlines::default(),
            is_background_due: false,
            apply_pacing: ApplyPacing::default(),
            apply_stall: ApplyStall::default(),
            checkpoints: Checkpoints::new(
                group,
                blob_digests.into(),
                raft.get_applied_index(),
                lane.now.monotonic,
                decode_failure,
            ),
            store_health: StoreHealth::default(),
            tail_retention: TailRetention::new(lane.node.clone()),
            membership: MembershipPolicy::new(group),
            leadership: LeadershipPolicy::default(),
            succession: Succession::default(),
            backup: ReplicaBackup::new(group),
            load: LoadMeter::default(),
            random,
            tick_count: 0,
            first_election: FirstElection::default(),
            is_history_private: raft.is_unproven_sole_voter(),

            raft,
        })
    }

    pub fn get_store(&mut self) -> &mut GroupStore {
        self.host.get_store()
    }

    /// Returns whether the store has a damaged file or completes no checkpoint.
    pub fn has_impaired_store(&mut self) -> bool {
        self.store_health.is_impaired(self.host.get_store())
    }

    /// Returns whether peers should keep leaderships from this lane because it reached no agent.
    pub fn is_cut_off(&self) -> bool {
        self.leadership.is_cut_off()
    }

    pub fn get_raft(&self) -> &RaftNode {
        &self.raft
    }

    pub fn handle_map_change(&mut self, lane: &LaneInfo, previous_map: &ClusterMap) {
        self.request_poll();
        let (placement, own_node) = (lane.get_placement(self.group), [lane.get_node_id()]);
        self.raft.set_placement(placement);
        let had_no_witness = previous_map
            .get_placement(self.group)
            .is_some_and(|placed| placed.replicas == own_node);
        let is_own_map = self.host.get_service().get_cluster_map() == Some(&lane.map);
        if had_no_witness && placement != own_node && !is_own_map {
            self.raft.repeat_sole_recovery();
        }
    }

    pub fn record_external_request(&mut self) {
        self.is_history_private &= !self.raft.is_leader();
    }

    /// Returns whether the replica forked from its group, and acknowledged nothing after the fork.
    pub fn has_private_fork(&self) -> bool {
        self.is_history_private
            && self.raft.is_startup_log_replicated()
            && self.raft.get_conflict_index().is_some()
    }

    /// Returns the reply to `message` if it can be from a majority that an override has abandoned.
    pub fn build_abandonment_notice(&mut self, message: &GroupMessage) -> Option<GroupMessage> {
        (self.membership.is_from_abandoned_majority(&self.raft, message))
            .then(|| self.build_removal_notice())
    }

    /// Handles any message but `Removed` and `Report`, which are for the lane.
    pub fn handle_peer_message(
        &mut self,
        lane: &LaneInfo,
        peers: &mut Peers,
        peer: NodeId,
        message: GroupMessage,
    ) {
        match &message {
            GroupMessage::Raft { message, .. }
                if !self.admit_raft_message(lane, peers, message) =>
            {
                return;
            }
            &GroupMessage::Join { replica, version } if replica.get_node() == peer => {
                let is_removed =
                    self.membership.handle_join(&mut self.raft, lane, replica, version);
                if is_removed {
                    peers.queue_message(peer, self.group, self.build_removal_notice());
                }
            }
            &GroupMessage::StageBlob { digest } => {
                return self.host.blobs.handle_announcement(lane.now.monotonic, peer, digest);
            }
            &GroupMessage::BlobStaged { digest } => {
                self.request_poll();
                return self.host.blobs.handle_staged_blob(peer, digest);
            }
            &GroupMessage::RequestSeal { index } => {
                self.checkpoints.propose_seal(&mut self.raft, index)
            }
            _ => {}
        }
        self.raft.handle_message(peer, message);
    }

    /// Returns whether Raft should receive `message`.
    fn admit_raft_message(
        &mut self,
        lane: &LaneInfo,
        peers: &mut Peers,
        message: &RaftMessage,
    ) -> bool {
        if self.is_premature_vote(&message.body) {
            return false;
        }
        if let (RaftBody::Vote(request), Some(leader)) = (&message.body, self.raft.get_leader())
            && request.kind == VoteKind::PreVote
            && message.term == self.raft.get_term() + 1
        {
            peers.monitor.record_corroboration(leader);
        }
        if !self.succession.filter_message(
            &mut self.raft,
            lane.view_group(self.group, peers),
            message,
        ) {
            return false;
        }
        if indicates_lag(&message.body) {
            lane.node.record_lag(lane.now.monotonic);
        }
        let lacks_blob = self.host.blobs.must_defer_appends(message);
        self.raft.set_follower_status(FollowerStatus {
            can_lead: self.can_campaign(lane)
                && self.raft.get_unapplied_bytes() <= MAX_UNAPPLIED_BYTES_TO_LEAD,
            is_backlogged: lacks_blob || self.is_backlogged(lane),
        });
        true
    }

    /// A vote request can have been sent to the previous process, whose pre-vote the candidate counted.
    /// Answering it gives up the stop token, so the holder first gets time to redeem that.
    fn is_premature_vote(&self, body: &RaftBody) -> bool {
        matches!(body, RaftBody::Vote(request) if request.kind != VoteKind::PreVote)
            && self.raft.has_stop_token()
            && self.tick_count < REDEMPTION_TICKS
    }

    pub fn handle_peer_connection(&mut self, peer: NodeId) {
        self.raft.handle_connection(peer);
        self.first_election.handle_connection(&mut self.raft);
    }

    pub fn handle_partial_frame(&mut self, now: MonotonicTime, peer: NodeId) {
        if !self.succession.is_deposing(now, peer) {
            self.raft.handle_partial_message(peer);
        }
    }

    pub fn handle_peer_disconnection(&mut self, peer: NodeId) {
        self.raft.handle_disconnection(peer);
    }

    /// Counts only committed entries. The others wait for a commit that can require this follower
    /// to accept a further one.
    fn is_backlogged(&self, lane: &LaneInfo) -> bool {
        let uncommitted_bytes = self.raft.get_log().count_bytes_after(self.raft.get_commit_index());
        self.raft.get_unapplied_bytes() - uncommitted_bytes
            > 2 * lane.get_config().max_unapplied_bytes
    }

    fn can_campaign(&self, lane: &LaneInfo) -> bool {
        self.checkpoints.can_apply() && !lane.is_stopping
    }

    /// A replica that cannot apply entries can still hold the only log that wins an election. After
    /// a long time without a leader it campaigns, replicates that log and hands over.
    fn must_share_log(&self, lane: &LaneInfo) -> bool {
        let leaderless_ticks = self.raft.get_leaderless_ticks().map_or(self.tick_count, u64::from);
        !lane.is_stopping && leaderless_ticks >= 2 * TICKS_PER_SECOND
    }

    /// Returns whether this replica started less than a second ago and knows no leader that has
    /// committed an entry of its term.
    pub fn is_in_election(&self) -> bool {
        let committed = self.raft.get_log().get_position(self.raft.get_commit_index());
        let has_committing_leader = self.raft.get_leader().is_some()
            && committed.is_some_and(|position| position.term == self.raft.get_term());
        !has_committing_leader && self.tick_count < TICKS_PER_SECOND
    }

    /// With `awaits_map`, a client has a later map that names a witness, so no recovery starts.
    pub fn tick(&mut self, lane: &LaneInfo, peers: &mut Peers, awaits_map: bool) {
        self.tick_count += 1;
        self.is_history_private &= self.raft.is_sole_voter_node();
        if self.is_backlogged(lane) {
            lane.node.record_lag(lane.now.monotonic);
        }
        if self.tick_count.is_multiple_of(COMMIT_WRITE_INTERVAL_TICKS) {
            self.raft.store_commit_index();
        }
        if self.tick_count.is_multiple_of(TICKS_PER_SECOND)
            && let Some(report) = self.load.take_report(&self.raft)
        {
            lane.node.publish_report(self.group, report);
        }
        self.apply_pacing.tick();
        let durable_index = self.host.get_store().get_durable_index();
        self.host.blobs.tick(&self.raft, lane.now.monotonic, durable_index);
        self.apply_stall.tick(&self.raft);
        self.store_health.tick(
            self.host.get_store(),
            lane.has_unstored_application(),
            lane.node.is_disk_full(),
        );
        self.tail_retention.tick(&self.raft, peers);
        self.membership.tick(&mut self.raft, lane, peers);
        for node in self.membership.list_nodes_to_notify(&self.raft, lane) {
            peers.queue_message(node, self.group, self.build_removal_notice());
        }
        self.tick_leadership(lane, peers);
        let service = self.host.get_service();
        self.checkpoints.tick(&mut self.raft, service, lane, peers);
        let blob_digests = &self.checkpoints.blob_digests;
        if let Some(index) = self.backup.tick(&self.raft, lane, peers, service, blob_digests) {
            self.checkpoints.propose_seal(&mut self.raft, index);
        }
        let is_preferred =
            lane.view_group(self.group, peers).placement.first() == Some(&lane.get_node_id());
        let defers_election = self.first_election.tick(&self.raft, peers, is_preferred);
        let view = lane.view_group(self.group, peers);
        let is_collecting_maps =
            self.tick_count < MAP_COLLECTION_TICKS && !self.raft.is_new_replicated_group();
        self.raft.set_awaits_placement(awaits_map || is_collecting_maps);
        let candidacy = match self.can_campaign(lane) {
            _ if defers_election => Candidacy::Ineligible,
            false if self.must_share_log(lane) => Candidacy::Normal,
            false => Candidacy::Ineligible,
            true if is_preferred => Candidacy::Preferred,
            true => Candidacy::Normal,
        };
        self.raft.tick(&Tick {
            timeouts: compute_timeouts(&self.raft, view),
            candidacy,
            rotation: view.rotation,
            random: self.random.random(),
        });
    }

    fn tick_leadership(&mut self, lane: &LaneInfo, peers: &mut Peers) {
        let condition = LeaderCondition {
            can_apply: self.checkpoints.can_apply(),
            has_failed_store: self.store_health.has_failed(),
            may_shed_load: lane.node.led_shards.may_shed_load(lane.now.monotonic),
            outage_duration: self.host.get_service().get_outage_duration(lane.now.monotonic),
        };
        if self.leadership.tick(&mut self.raft, lane.view_group(self.group, peers), condition) {
            lane.node.led_shards.record_transfer(lane.now.monotonic);
        }
        let followers = self.raft.list_followers().map(|follower| follower.replica.get_node());
        followers.chain(self.raft.get_leader()).for_each(|node| peers.monitor.watch_peer(node));
        self.succession.tick(&mut self.raft, lane.view_group(self.group, peers));
    }

    /// Advances the replacement of a suspected leader. Returns the time of the next call.
    pub fn poll_succession(&mut self, lane: &LaneInfo, peers: &Peers) -> Option<MonotonicTime> {
        let can_campaign = self.can_campaign(lane);
        self.succession.poll(&mut self.raft, lane.view_group(self.group, peers), can_campaign)
    }

    pub fn call_service<T>(
        &mut self,
        io: &mut ServiceIo<'_>,
        call: impl FnOnce(&mut dyn Service, &mut Context<'_>) -> T,
    ) -> T {
        self.host.call_service(&mut self.raft, io, call)
    }

    /// Makes the lane's next poll include the service and the store.
    pub fn request_poll(&mut self) {
        self.host.has_event = true;
    }

    /// Applies committed entries, and polls the service and the store if they have had an event or
    /// have reached their deadline. Returns that deadline.
    pub fn poll_service(
        &mut self,
        io: &mut ServiceIo<'_>,
    ) -> Result<Option<MonotonicTime>, NodeError> {
        let now = io.lane.now.monotonic;
        self.host.has_event |= self.deadlines.is_due(now);
        if self.host.has_event {
            self.deadlines.store =
                self.checkpoints.poll_store(&mut self.raft, self.host.get_store(), io.lane)?;
        }
        let mut has_more_work = self.apply_entries(io)?;
        self.host.complete_read_barriers(&mut self.raft, io);
        if let Some(start) = io.round.get_step_wait_start() {
            self.host.commit_timer.record_wait(start, now);
        }
        if !self.host.has_event && !self.host.has_leadership_change(&self.raft) {
            return Ok(self.deadlines.get_earliest());
        }
        (self.deadlines.service, self.deadlines.steps) = self
            .call_service(io, |service, context| {
                (service.poll(context), service.get_step_deadline())
            });
        // A sole voter completes a barrier as soon as the service requests it.
        has_more_work |= self.host.complete_read_barriers(&mut self.raft, io);
        if let Some(map) = self.host.get_service().get_cluster_map() {
            io.lane.node.publish_map(map);
        }
        if has_more_work {
            self.deadlines.service = Some(now);
        }
        (self.host.has_event, self.deadlines.background) = (false, None);
        self.is_background_due = true;
        Ok(self.deadlines.get_earliest())
    }

    /// Follows [`Self::poll_service`] in the same poll of the lane. Returns the next deadline.
    pub fn poll_background(&mut self, io: &mut ServiceIo<'_>) -> Option<MonotonicTime> {
        if std::mem::take(&mut self.is_background_due) {
            let has_event = self.host.has_event || self.host.has_leadership_change(&self.raft);
            self.deadlines.background =
                self.call_service(io, |service, context| service.poll_background(context));
            self.host.has_event = has_event;
        }
        self.deadlines.background
    }

    /// Returns until when the service waits for steps that would share the commit of its entries.
    pub fn get_step_deadline(&self) -> Option<MonotonicTime> {
        self.deadlines.steps
    }

    /// Returns whether it stopped at the limit of one poll.
    fn apply_entries(&mut self, io: &mut ServiceIo<'_>) -> Result<bool, NodeError> {
        let lane = io.lane;
        let interval =
            if self.group == GroupId::METADATA { Duration::ZERO } else { io.round.get_interval() };
        let Some(limit_bytes) = self.apply_pacing.take_limit_bytes(&self.raft, lane, interval)
        else {
            return Ok(false);
        };
        let mut applied_bytes = 0;
        while applied_bytes < limit_bytes && self.checkpoints.can_apply()
&& self.checkpoints.complete_seal(&self.raft, self.host.get_service(), lane.now.monotonic)
// A leader refuses inputs instead, so that steps and reads continue.
&& (self.raft.is_leader() || !self.host.get_store().is_backlogged() || self.can_defer_flushes(io))
&& let Some((index, entry)) = self.raft.get_next_committed_entry()
        {
            let entry = entry.clone();
            match self.apply_entry(io, index, &entry) {
                Ok(()) => {
                    applied_bytes +=
                        self.host.get_service().measure_entry(&entry.data) + size_of::<LogEntry>()
                }
                Err(error @ StorageError::Corrupt { .. }) => {
                    tracing::error!(group = %self.group, %error, "fetching a peer's checkpoint");
                    self.checkpoints.abandon_state(error.to_string());
                    self.host.close_service(&mut self.raft, io);
                }
                Err(StorageError::Malformed(cause)) => {
                    self.checkpoints.record_undecodable_entry(index, &cause);
                    self.host.close_service(&mut self.raft, io);
                }
                Err(error) => return Err(error.into()),
            }
        }
        if applied_bytes > 0 {
            self.load.count_applied_bytes(applied_bytes);
            let durable_index = self.host.get_store().get_durable_index();
            self.tail_retention.compact_log(&mut self.raft, lane, durable_index);
        }
        Ok(applied_bytes >= limit_bytes)
    }

    /// No flush succeeds on a full disk. If commits need this follower, it applies entries while its
    /// memory lasts. A quarter of the budget remains for those that it then accepts without applying.
    fn can_defer_flushes(&self, io: &ServiceIo<'_>) -> bool {
        let (membership, memory) = (self.raft.get_membership(), &io.lane.node.isolation.memory);
        let nodes = membership.voters.iter().map(|voter| voter.get_node());
        let voters_with_space = nodes.filter(|node| {
            !io.peers.is_silent(*node)
                && io.peers.get_health(*node).is_some_and(|health| !health.is_disk_full)
        });
        io.lane.node.is_disk_full()
            && memory.get_available_bytes() > memory.get_limit_bytes() / 4
            && voters_with_space.count() < membership.get_majority_count()
    }

    fn apply_entry(
        &mut self,
        io: &mut ServiceIo<'_>,
        index: LogIndex,
        entry: &LogEntry,
    ) -> Result<(), StorageError> {
        match entry.kind {
            EntryKind::Command if !entry.data.is_empty() => {
                self.host.apply_entry(&mut self.raft, io, index, &entry.data)?
            }
            EntryKind::Membership => {
                let membership: Membership =
                    decode_stored(&entry.data).map_err(StorageError::Malformed)?;
                tracing::debug!(group = %self.group, ?membership, "applying a membership");
                self.membership.record_change();
            }
            EntryKind::Blob => {
                entry
                    .find_blob()
                    .into_iter()
                    .for_each(|digest| self.host.blobs.record_applied_blob(digest));
                self.checkpoints.blob_digests = self.host.blobs.list_applied_digests();
            }
            EntryKind::BlobRelease => {
                self.host.blobs.record_applied_release(index, entry);
                self.checkpoints.blob_digests = self.host.blobs.list_applied_digests();
            }
            EntryKind::Command | EntryKind::Seal => {}
        }
        self.request_poll();
        self.raft.advance_applied_index(index);
        let (service, position) =
            (self.host.get_service(), LogPosition { term: entry.term, index });
        self.backup.record_entry(io.lane, service, index, entry);
        self.checkpoints.record_applied_entry(service.get_store(), position, entry.kind);
        Ok(())
    }

    pub fn rewrite_wal_entries(&mut self) {
        self.checkpoints.rewrite_entries(&mut self.raft);
    }

    /// Lets the WAL drop its oldest file, which holds this group's entries up to `index`.
    pub fn unpin_wal(&mut self, lane: &LaneInfo, peers: &mut Peers, index: LogIndex) {
        self.checkpoints.unpin_wal(&mut self.raft, lane, peers, index);
    }

    /// Returns the lowest index of a useful checkpoint, if the replica needs one from a peer.
    pub fn get_needed_checkpoint_index(&mut self) -> Option<LogIndex> {
        self.checkpoints.get_needed_index(&self.raft, self.host.get_store())
    }

    /// Returns whether a peer's checkpoint must replace the service's state.
    pub fn needs_replacement(&self) -> bool {
        self.checkpoints.needs_replacement(&self.raft)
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
        now: MonotonicTime,
        peers: &mut Peers,
        min_index: LogIndex,
    ) -> Option<CheckpointExport> {
        let (raft, service) = (&mut self.raft, self.host.get_service());
        let export = self.checkpoints.export_checkpoint(raft, service, peers, now, min_index)?;
        self.tail_retention.record_export(export.get_checkpoint().index);
        Some(export)
    }

    /// Fetches the blobs that the `checkpoint` of `source` names. Returns whether the node has them.
    pub fn prepare_import(&mut self, checkpoint: &Checkpoint, source: NodeId) -> bool {
        self.host.blobs.prepare_import(&list_checkpoint_blobs(checkpoint), source)
    }

    /// Replaces the service's state. Returns false if the import is no longer needed.
    pub fn install_import(
        &mut self,
        io: &mut ServiceIo<'_>,
        (import, workloads): (LoadedImport, WorkloadTable),
    ) -> Result<bool, NodeError> {
        if !self.needs_replacement()
            || import.get_checkpoint().index <= self.raft.get_applied_index()
        {
            self.get_store().drop_in_background((import, workloads));
            return Ok(false);
        }
        self.host.close_service(&mut self.raft, io);
        self.host.blobs.install_import(&list_checkpoint_blobs(import.get_checkpoint()));
        let (lane, mut result) = (io.lane, Ok(()));
        self.host.replace_service(|mut store| {
            let checkpoint = store.install_checkpoint(import);
            let (service, decode_failure) = restore_service(
                (&lane.node, self.random.random()),
                self.group,
                (store, workloads),
                Some(&checkpoint),
            );
            result =
                self.checkpoints.begin_install(lane.now.monotonic, &checkpoint, decode_failure);
            service
        });
        result.map(|()| true)
    }

    /// Returns whether a leader's notice that this node is not in `membership` justifies [`Self::discard`].
    pub fn should_accept_removal(&self, lane: &LaneInfo, membership: &Membership) -> bool {
        self.membership.should_accept_removal(&self.raft, lane, membership)
    }

    /// Fails the pending requests and closes the store.
    pub fn discard(mut self, io: &mut ServiceIo<'_>) {
        self.host.close_service(&mut self.raft, io);
        self.host.discard_service();
    }

    /// Continues the group from this replica alone, after an operator has declared its majority
    /// lost.
    pub fn force_sole_voter(&mut self) -> Result<(), Error> {
        if !is_leaderless(&self.raft) {
            let reason = "the group has a leader, so its majority is not lost";
            return Err(Error::InvalidRequest(reason.into()));
        }
        self.raft.force_sole_voter().map_err(|error| Error::InvalidRequest(error.to_string()))?;
        tracing::warn!(group = %self.group, "an operator made this replica the only voter");
        Ok(())
    }

    /// Trusts the disk because an operator has confirmed it.
    pub fn force_confirmation(&mut self) -> Result<(), Error> {
        if self.raft.has_lost_data() && self.raft.get_leader().is_none() {
            return Err(Error::InvalidRequest(
                "the replica has lost data, so its disk cannot be confirmed. Start the missing nodes, \
                 or run `tailfold node force-sole-voter` if they are destroyed"
                    .into(),
            ));
        }
        tracing::warn!(group = %self.group, "an operator confirmed the replica");
        self.raft.force_confirmation();
        Ok(())
    }

    /// Advances the time reference to `stored` and to the time on which the clocks agree. Returns
    /// the reference to store.
    pub fn update_time_reference(
        &mut self,
        lane: &LaneInfo,
        peers: &Peers,
        stored: Option<TimeReference>,
    ) -> Option<TimeReference> {
        let readings = ClockReadings::read_clocks(self.raft.get_membership(), peers, lane.now);
        self.host.clock.record_own_clock(lane.now);
        self.host.clock.update_reference(
            lane.now.monotonic,
            &readings,
            stored,
            lane.get_time_floor(),
        )
    }

    /// Adopts `stored` unless this process has seen the clocks agree. Returns the reference to store.
    pub fn merge_agreed_reference(
        &mut self,
        stored: Option<TimeReference>,
    ) -> Option<TimeReference> {
        self.host.clock.merge_agreed_reference(stored)
    }

    pub fn get_committed_time(&self) -> tailfold_protocol::Timestamp {
        self.host.clock.get_committed_time()
    }

    /// Returns whether the replica needs a checkpoint, or a replica of its node is far behind its leader.
    pub fn is_catching_up(&self, lane: &LaneInfo) -> bool {
        self.raft.get_required_checkpoint_index().is_some()
            || lane.node.is_catching_up(lane.now.monotonic)
    }

    pub fn build_status(&mut self, lane: &LaneInfo, peers: &Peers) -> ReplicaStatus {
        let is_catching_up = self.is_catching_up(lane);
        let Self { raft, apply_stall, checkpoints, host, group, .. } = self;
        StatusSource {
            view: lane.view_group(*group, peers),
            raft,
            apply_stall,
            checkpoints,
            blob_damage: host.blobs.describe_damage(),
            store: host.get_store(),
            is_catching_up,
        }
        .build_status()
    }

    pub fn list_stalled_voters(&self) -> Vec<NodeId> {
        self.apply_stall.list_stalled_voters(&self.raft)
    }

    /// Returns `None` unless the replica leads and its node has an archive.
    pub fn build_backup_status(&self, now: MonotonicTime) -> Option<BackupStatus> {
        self.backup.build_status(now)
    }

    /// Returns `None` if the leader's node has no archive.
    pub fn handle_backup_request(
        &mut self,
        lane: &LaneInfo,
        request: BackupRequest,
    ) -> Result<Option<BackupStatus>, Error> {
        self.backup.handle_request(&self.raft, lane, request)
    }

    /// Returns the smoothed size of the entries that the replica applies in a second.
    pub fn get_write_bytes_per_second(&self) -> u64 {
        self.load.get_bytes_per_second()
    }

    /// See [`RaftNode::send_bulk_entries`].
    pub fn send_bulk_entries(&mut self, acquire_chunk: impl FnMut() -> bool) {
        self.raft.send_bulk_entries(acquire_chunk);
    }

    /// Queues this poll's WAL records and messages.
    pub fn flush_output(&mut self, lane: &LaneInfo, peers: &mut Peers, writes: &mut WriteQueue) {
        // A restarted node has no vote until its promotion, which therefore waits for no tick.
        if !self.raft.get_membership().learners.is_empty() {
            self.membership.advance_membership(&mut self.raft, lane, peers);
        }
        self.host.blobs.poll(&mut self.raft, lane.now.monotonic, peers);
        let output = self.raft.take_output(writes.get_write_sequence());
        if let Some(write) = output.write {
            queue_write(writes, self.group, write);
        }
        for (peer, message) in output.messages {
            peers.queue_message(peer, self.group, message);
        }
        for (peer, message) in output.messages_after_sync {
            writes.defer_message(peer, self.group, message);
        }
    }

    pub fn handle_durable_write(&mut self, receipt: WriteReceipt) {
        self.raft.handle_durable_write(receipt);
    }

    /// Returns whether the group can continue without this replica, as far as waiting can help.
    pub fn has_handed_over(&self, lane: &LaneInfo, peers: &Peers) -> bool {
        let membership = self.raft.get_membership();
        let is_recovering = |node: NodeId| {
            membership.learners.iter().any(|learner| learner.get_node() == node)
                || peers.get_health(node).is_some_and(|health| health.is_catching_up)
        };
        let mut others = self.raft.list_voter_nodes();
        others.retain(|node| *node != lane.get_node_id());
        let has_other_leader = !self.raft.is_leader() && self.raft.get_leader().is_some();
        others.is_empty() || (has_other_leader && !others.into_iter().any(is_recovering))
    }

    pub fn begin_stop(&mut self) {
        self.raft.begin_stop();
    }

    /// Returns whether the replica has stopped.
    pub fn advance_stop(&mut self, conditions: StopConditions) -> bool {
        self.raft.advance_stop(conditions)
    }
}

/// Returns whether `body` shows that its recipient is far behind its sender.
fn indicates_lag(body: &RaftBody) -> bool {
    match body {
        RaftBody::Append { previous, entries, commit_index } => {
            previous.index + (entries.len() as u64) < *commit_index
        }
        body => matches!(body, RaftBody::Compacted { .. }),
    }
}
