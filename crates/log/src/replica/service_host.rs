//! Calls a group's service, with the view of consensus that it may use.

use std::time::Duration;

use bytes::Bytes;
use tailfold_consensus::RaftNode;
use tailfold_health::{CommitTimer, PeerView};
use tailfold_protocol::{
    Digest, GroupId, LogIndex, MonotonicTime, NodeId, Now, Term, Timestamp,
    backup::Period,
    replication::{EntryKind, NodeHealth, ReplicaId},
};
use tailfold_service::{Consensus, Context, Service};
use tailfold_storage::{GroupStore, StorageError};

use super::{blobs::ReplicaBlobs, clock::GroupClock, clock_readings::ClockReadings};
use crate::lane_io::{Peers, Round, ServiceIo};

struct ConsensusView<'a> {
    raft: &'a mut RaftNode,
    peers: &'a Peers,
    blobs: &'a mut ReplicaBlobs,
    clock: &'a mut GroupClock,
    commit_timer: &'a mut CommitTimer,
    now: MonotonicTime,
    max_unapplied_bytes: u64,
    round: &'a mut Round,
}

impl Consensus for ConsensusView<'_> {
    fn get_leading_term(&self) -> Option<Term> {
        self.raft.get_leading_term()
    }

    fn get_leader(&self) -> Option<NodeId> {
        self.raft.get_leader()
    }

    fn list_voters(&self) -> Vec<ReplicaId> {
        self.raft.get_membership().voters.clone()
    }

    fn get_override_count(&self) -> u32 {
        self.raft.get_membership().version.override_count
    }

    fn has_unrecorded_confirmation(&self) -> bool {
        self.raft.has_unrecorded_confirmation()
    }

    fn can_propose(&self) -> bool {
        self.raft.can_propose() && self.raft.get_unapplied_bytes() < self.max_unapplied_bytes
    }

    fn get_proposal_interval(&self) -> Duration {
        self.round.get_interval()
    }

    fn record_applied_inputs(&mut self, input_count: u64) {
        self.round.interval.record_applied_inputs(input_count);
    }

    fn get_commit_latency(&self) -> Duration {
        self.commit_timer.get_latency()
    }

    fn get_commit_delay(&self) -> Duration {
        self.commit_timer.get_delay(self.now)
    }

    fn propose_entry(&mut self, data: Bytes) -> LogIndex {
        let index = self.raft.propose_entry(EntryKind::Command, data);
        self.commit_timer.record_proposal(self.now, index);
        index
    }

    fn has_blob(&self, digest: Digest) -> bool {
        self.blobs.is_named(digest)
    }

    fn require_blob(&mut self, digest: Digest, source: Option<NodeId>) -> bool {
        self.blobs.require_blob(self.now, digest, source)
    }

    fn retain_blobs(&mut self, is_needed: &dyn Fn(&Digest) -> bool) {
        self.blobs.retain_blobs(self.raft, is_needed);
    }

    fn step_down(&mut self) {
        self.raft.step_down();
    }

    fn request_read_barrier(&mut self, barrier_id: u64) {
        self.raft.request_read_barrier(barrier_id);
    }

    fn get_majority_time(&self, now: Now) -> Option<Timestamp> {
        let readings = ClockReadings::read_clocks(self.raft.get_membership(), self.peers, now);
        self.clock.compute_majority_time(now.monotonic, &readings)
    }

    fn is_time_confirmed(&self, now: Now, time: Timestamp) -> bool {
        let readings = ClockReadings::read_clocks(self.raft.get_membership(), self.peers, now);
        self.clock.is_time_confirmed(now, &readings, time)
    }

    fn get_slowdown(&self) -> Option<Period> {
        self.clock.get_slowdown()
    }

    fn record_committed_time(&mut self, now: MonotonicTime, time: Timestamp) {
        self.clock.record_committed_time(now, time);
    }

    fn has_stable_majority(&self) -> bool {
        let membership = self.raft.get_membership();
        let nodes = membership.voters.iter().map(|voter| voter.get_node()).filter(|node| {
            !self.peers.is_silent(*node)
                && self.peers.get_health(*node).is_some_and(|health| !health.is_stopping)
        });
        nodes.count() >= membership.get_majority_count()
    }

    fn is_node_reachable(&self, node: NodeId) -> bool {
        !self.peers.is_silent(node) && self.peers.get_health(node).is_some()
    }

    fn find_full_disk(&self) -> Option<NodeId> {
        self.find_node_without_space(|health| health.is_disk_full)
    }

    fn has_majority_with_space(&self) -> bool {
        self.has_majority(|health| !health.is_disk_full)
    }

    fn find_exhausted_wal(&self) -> Option<NodeId> {
        self.find_node_without_space(|health| health.is_wal_out_of_space)
    }
}

impl ConsensusView<'_> {
    /// Returns a node that commits need, and of which `lacks_space` holds.
    fn find_node_without_space(&self, lacks_space: fn(NodeHealth) -> bool) -> Option<NodeId> {
        // A leader applies only what it has written, so its own disk must have space.
        let list_full_nodes = || self.list_voters(lacks_space);
        let leader = list_full_nodes().find(|node| Some(*node) == self.raft.get_leader());
        let has_majority = self.has_majority(|health| !lacks_space(health));
        leader.or_else(|| list_full_nodes().next().filter(|_| !has_majority))
    }

    fn has_majority(&self, predicate: impl Fn(NodeHealth) -> bool) -> bool {
        self.list_voters(predicate).count() >= self.raft.get_membership().get_majority_count()
    }

    /// Returns the voters whose health is known and satisfies `predicate`.
    fn list_voters(&self, predicate: impl Fn(NodeHealth) -> bool) -> impl Iterator<Item = NodeId> {
        let nodes = self.raft.get_membership().voters.iter().map(|voter| voter.get_node());
        nodes.filter(move |node| self.peers.get_health(*node).is_some_and(&predicate))
    }
}

/// A group's service, and the blobs and time measurements that it uses.
pub struct ServiceHost {
    group: GroupId,
    /// `None` only while a checkpoint replaces it.
    service: Option<Box<dyn Service>>,
    /// The leading term that the service last saw.
    term: Option<Term>,
    /// Whether the service needs a poll. Each call of the service sets it.
    pub has_event: bool,
    pub blobs: ReplicaBlobs,
    pub clock: GroupClock,
    pub commit_timer: CommitTimer,
}

impl ServiceHost {
    pub fn new(group: GroupId, service: Box<dyn Service>, blobs: ReplicaBlobs) -> Self {
        Self {
            group,
            service: Some(service),
            term: None,
            has_event: true,
            blobs,
            clock: GroupClock::default(),
            commit_timer: CommitTimer::default(),
        }
    }

    pub fn get_service(&mut self) -> &mut dyn Service {
        self.service.as_deref_mut().expect("a replica has a service between calls")
    }

    pub fn get_store(&mut self) -> &mut GroupStore {
        self.get_service().get_store()
    }

    /// Discards the service's state, and creates the next service from its store.
    pub fn replace_service(&mut self, create: impl FnOnce(GroupStore) -> Box<dyn Service>) {
        assert!(
            self.term.is_none(),
            "the service of group {} is replaced while it leads",
            self.group
        );
        self.service = self.service.take().map(|service| create(service.into_store()));
    }

    /// Closes the store, and frees the service's state off the lane.
    pub fn discard_service(self) {
        drop(self.service.map(|service| service.into_store()));
    }

    pub fn has_leadership_change(&self, raft: &RaftNode) -> bool {
        self.term != raft.get_leading_term()
    }

    /// Calls the service, after reporting any change of leadership to it.
    pub fn call_service<T>(
        &mut self,
        raft: &mut RaftNode,
        io: &mut ServiceIo<'_>,
        call: impl FnOnce(&mut dyn Service, &mut Context<'_>) -> T,
    ) -> T {
        let (lane, group, leading_term) = (io.lane, self.group, raft.get_leading_term());
        self.has_event = true;
        let has_changed = std::mem::replace(&mut self.term, leading_term) != leading_term;
        if has_changed && let Some(term) = leading_term {
            tracing::debug!(%group, %term, "leading");
            metrics::counter!("tailfold_elections_total").increment(1);
            io.sessions.announce_leader(io.network, (group, term, lane.get_node_id()));
            self.commit_timer = CommitTimer::default();
        }
        let service = self.service.as_deref_mut().expect("a replica has a service between calls");
        let mut context = Context {
            now: lane.now,
            node: lane.get_node_id(),
            group,
            network: &mut io.sessions.wrap_network(io.network, group),
            consensus: &mut ConsensusView {
                raft,
                now: lane.now.monotonic,
                peers: io.peers,
                blobs: &mut self.blobs,
                clock: &mut self.clock,
                commit_timer: &mut self.commit_timer,
                max_unapplied_bytes: lane.get_config().max_unapplied_bytes,
                round: io.round,
            },
            executor: &lane.executor,
            cluster_map: &lane.map,
            stored_application_count: lane.node.get_stored_application_count(),
        };
        if has_changed {
            service.handle_leadership_change(&mut context);
        }
        call(service, &mut context)
    }

    /// Steps down, so that the service fails its pending requests and closes its connections.
    pub fn close_service(&mut self, raft: &mut RaftNode, io: &mut ServiceIo<'_>) {
        raft.step_down();
        self.call_service(raft, io, |_, _| {});
    }

    /// Returns whether a barrier was completed.
    pub fn complete_read_barriers(&mut self, raft: &mut RaftNode, io: &mut ServiceIo<'_>) -> bool {
        let Some(barrier_id) = raft.take_completed_barrier() else { return false };
        self.call_service(raft, io, |service, context| {
            service.handle_read_barrier(context, barrier_id)
        });
        true
    }

    /// Applies a committed entry that a service proposed.
    pub fn apply_entry(
        &mut self,
        raft: &mut RaftNode,
        io: &mut ServiceIo<'_>,
        index: LogIndex,
        data: &[u8],
    ) -> Result<(), StorageError> {
        if raft.is_leader()
            && let Some(latency) = self.commit_timer.record_apply(io.lane.now.monotonic, index)
        {
            io.round.interval.record_commit_latency(latency);
        }
        self.call_service(raft, io, |service, context| service.apply_entry(context, index, data))
    }
}
