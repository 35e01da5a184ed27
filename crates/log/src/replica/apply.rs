//! Drives the service: committed entries, read barriers, leadership changes and requests.

use std::time::Duration;

use bytes::Bytes;
use tailfold_consensus::RaftNode;
use tailfold_health::ProposalInterval;
use tailfold_protocol::{
    ConnectionId, GroupId, LogIndex, MonotonicTime, NodeId, Now, Term, Timestamp,
    codec::decode_stored,
    machine::Network,
    message::Message,
    replication::{EntryKind, LogEntry, Membership, ReplicaId},
    time::select_earliest,
};
use tailfold_service::{Consensus, Context, Service, Session};
use tailfold_storage::StorageError;

use super::{
    Replica,
    checkpoints::report_decode_failure,
    clock::{GroupClock, list_node_times},
};
use crate::{
    lane_state::{LaneState, Peers, ReplicationDelay},
    node::NodeError,
};

/// Bounds the time for which one replica keeps its lane from handling events.
const MAX_APPLY_BYTES_PER_POLL: usize = 1 << 20;
/// The same for a follower while a replica of its lane is starting. A restarted node replays its
/// logs then, and each round trip of a redemption or an election waits for a poll of every replica.
const MAX_APPLY_BYTES_DURING_ELECTION: usize = 32 << 10;
/// Under load a follower applies once per tick, or when this much waits. Consecutive entries find the
/// shard's tables in the cache; see journal/cache-misses.md.
const FOLLOWER_BATCH_BYTES: u64 = 32 << 10;

struct ConsensusView<'a> {
    raft: &'a mut RaftNode,
    peers: &'a Peers,
    placement: &'a [NodeId],
    clock: &'a mut GroupClock,
    max_unapplied_bytes: u64,
    proposal_interval: &'a mut ProposalInterval,
    replication_delay: &'a mut ReplicationDelay,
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

    fn can_propose(&self) -> bool {
        self.raft.can_propose() && self.raft.get_unapplied_bytes() < self.max_unapplied_bytes
    }

    fn get_proposal_interval(&self) -> Duration {
        self.proposal_interval.get_interval()
    }

    fn record_applied_inputs(&mut self, input_count: u64) {
        self.proposal_interval.record_applied_inputs(input_count);
    }

    fn delay_replication(&mut self) {
        self.replication_delay.request_delay();
    }

    fn get_replication_delay_start(&self) -> Option<MonotonicTime> {
        self.replication_delay.get_start()
    }

    fn propose_entry(&mut self, data: Bytes) -> LogIndex {
        self.raft.propose_entry(EntryKind::Command, data)
    }

    fn request_read_barrier(&mut self, barrier_id: u64) {
        self.raft.request_read_barrier(barrier_id);
    }

    fn get_majority_time(&self, now: Now) -> Option<Timestamp> {
        let membership = self.raft.get_membership();
        let node_times = list_node_times(membership, self.placement, self.peers, now);
        self.clock.compute_majority_time(now.monotonic, node_times, membership.get_majority_count())
    }

    fn record_committed_time(&mut self, now: MonotonicTime, time: Timestamp) {
        self.clock.record_time(now, time);
    }

    fn has_stable_majority(&self) -> bool {
        let membership = self.raft.get_membership();
        let nodes = membership.voters.iter().map(|voter| voter.get_node()).filter(|node| {
            !self.peers.is_silent(*node)
                && self.peers.get_health(*node).is_some_and(|health| !health.is_stopping)
        });
        nodes.count() >= membership.get_majority_count()
    }

    fn find_full_disk(&self) -> Option<NodeId> {
        let membership = self.raft.get_membership();
        let list_nodes = |is_full: bool| {
            let nodes = membership.voters.iter().map(|voter| voter.get_node());
            nodes.filter(move |node| {
                self.peers.get_health(*node).is_some_and(|health| health.is_disk_full == is_full)
            })
        };
        // A leader applies only what it has written, so its own disk must have space.
        let leader = list_nodes(true).find(|node| Some(*node) == self.raft.get_leader());
        let has_majority = list_nodes(false).count() >= membership.get_majority_count();
        leader.or_else(|| list_nodes(true).next().filter(|_| !has_majority))
    }
}

impl Replica {
    /// Calls the service, after reporting any change of leadership to it.
    fn call_service<T>(
        &mut self,
        lane: &mut LaneState,
        network: &mut dyn Network,
        call: impl FnOnce(&mut dyn Service, &mut Context<'_>) -> T,
    ) -> T {
        let leading_term = self.raft.get_leading_term();
        let has_changed = std::mem::replace(&mut self.service_term, leading_term) != leading_term;
        let (node, max_unapplied_bytes) =
            (lane.get_node_id(), lane.get_config().max_unapplied_bytes);
        if has_changed && let Some(term) = leading_term {
            tracing::debug!(group = %self.group, %term, "leading");
            metrics::counter!("tailfold_elections_total").increment(1);
            lane.sessions.announce_leader(network, (self.group, term, node));
        }
        let service = self.service.as_deref_mut().expect("a replica has a service between calls");
        let mut context = Context {
            now: lane.now,
            node,
            group: self.group,
            network: &mut lane.sessions.wrap_network(network, self.group),
            consensus: &mut ConsensusView {
                raft: &mut self.raft,
                peers: &lane.peers,
                placement: lane.map.get_placement(self.group).map_or(&[], |group| &group.replicas),
                clock: &mut self.clock,
                max_unapplied_bytes,
                proposal_interval: &mut lane.proposal_interval,
                replication_delay: &mut lane.replication_delay,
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
    pub fn close_service(&mut self, lane: &mut LaneState, network: &mut dyn Network) {
        self.raft.step_down();
        self.call_service(lane, network, |_, _| {});
    }

    pub fn handle_service_message(
        &mut self,
        lane: &mut LaneState,
        network: &mut dyn Network,
        session: Session,
        message: Message,
    ) {
        self.call_service(lane, network, |service, context| {
            service.handle_message(context, session, message);
        });
    }

    pub fn handle_service_disconnection(
        &mut self,
        lane: &mut LaneState,
        network: &mut dyn Network,
        connection: ConnectionId,
    ) {
        self.call_service(lane, network, |service, context| {
            service.handle_disconnection(context, connection);
        });
    }

    /// Applies committed entries, and polls the service and the store. Returns the next deadline.
    pub fn poll_service(
        &mut self,
        lane: &mut LaneState,
        network: &mut dyn Network,
    ) -> Result<Option<MonotonicTime>, NodeError> {
        let mut deadline = self.poll_store(lane)?;
        let mut has_more_work = self.apply_entries(lane, network)?;
        self.complete_read_barriers(lane, network);
        let previous_last_index = self.raft.get_log().get_last_position().index;
        let service_deadline =
            self.call_service(lane, network, |service, context| service.poll(context));
        self.sample_commit_latency(lane, previous_last_index);
        deadline = select_earliest(deadline, service_deadline);
        // A sole voter completes a barrier as soon as the service requests it.
        has_more_work |= self.complete_read_barriers(lane, network);
        if let Some(map) = self.get_service().get_cluster_map() {
            lane.node.publish_map(map);
        }
        Ok(if has_more_work { Some(lane.now.monotonic) } else { deadline })
    }

    pub fn poll_background(
        &mut self,
        lane: &mut LaneState,
        network: &mut dyn Network,
    ) -> Option<MonotonicTime> {
        self.call_service(lane, network, |service, context| service.poll_background(context))
    }

    fn complete_read_barriers(&mut self, lane: &mut LaneState, network: &mut dyn Network) -> bool {
        let Some(barrier_id) = self.raft.take_completed_barrier() else { return false };
        self.call_service(lane, network, |service, context| {
            service.handle_read_barrier(context, barrier_id);
        });
        true
    }

    fn should_defer_entries(&self, lane: &LaneState) -> bool {
        self.apply_tick == self.tick_count
            && self.group != GroupId::METADATA
            && !self.raft.is_leader()
            && !lane.has_election
            && !lane.proposal_interval.get_interval().is_zero()
            && self.raft.get_unapplied_bytes() < FOLLOWER_BATCH_BYTES
    }

    /// Returns whether it stopped at the limit of one poll.
    fn apply_entries(
        &mut self,
        lane: &mut LaneState,
        network: &mut dyn Network,
    ) -> Result<bool, NodeError> {
        if self.should_defer_entries(lane) {
            return Ok(false);
        }
        self.apply_tick = self.tick_count;
        let limit_bytes = match lane.has_election && !self.raft.is_leader() {
            true => MAX_APPLY_BYTES_DURING_ELECTION,
            false => MAX_APPLY_BYTES_PER_POLL,
        };
        let mut applied_bytes = 0;
        while applied_bytes < limit_bytes
            && self.checkpoints.can_apply()
            && let Some((index, entry)) = self.raft.get_next_committed_entry()
        {
            let entry = entry.clone();
            // A leader refuses inputs instead, so that steps and reads continue.
            if !self.raft.is_leader() && self.get_service().get_store().is_backlogged() {
                break;
            }
            match self.apply_entry(lane, network, index, &entry) {
                Ok(()) => {}
                Err(NodeError::Storage(error @ StorageError::Corrupt { .. })) => {
                    tracing::error!(group = %self.group, %error, "fetching a peer's checkpoint");
                    self.checkpoints.abandon_state(error.to_string());
                    self.close_service(lane, network);
                    break;
                }
                Err(NodeError::Storage(StorageError::Malformed(cause))) => {
                    let reason =
                        report_decode_failure(self.group, &format!("entry {index}"), &cause);
                    self.checkpoints.decode_failure = Some(reason);
                    self.close_service(lane, network);
                    break;
                }
                Err(error) => return Err(error),
            }
            let size_bytes = self.get_service().measure_entry(&entry.data) + size_of::<LogEntry>();
            applied_bytes += size_bytes;
            self.raft.advance_applied_index(index);
            self.record_backup_entry(lane, index, &entry);
            if entry.kind == EntryKind::Seal || self.get_service().get_store().should_seal() {
                self.checkpoints.needs_seal_entry &= entry.kind != EntryKind::Seal;
                self.seal_checkpoint(lane.now.monotonic, index, entry.term);
            }
        }
        if applied_bytes > 0 {
            self.leadership.count_applied_bytes(applied_bytes);
            let (config, durable_index) =
                (lane.get_config(), self.get_service().get_store().get_durable_index());
            self.raft.compact_log(
                durable_index,
                config.min_log_tail_bytes,
                config.max_log_tail_bytes,
            );
        }
        Ok(applied_bytes >= limit_bytes)
    }

    fn apply_entry(
        &mut self,
        lane: &mut LaneState,
        network: &mut dyn Network,
        index: LogIndex,
        entry: &LogEntry,
    ) -> Result<(), NodeError> {
        match entry.kind {
            EntryKind::Command if !entry.data.is_empty() => {
                self.call_service(lane, network, |service, context| {
                    service.apply_entry(context, index, &entry.data)
                })?;
            }
            EntryKind::Membership => {
                let membership: Membership =
                    decode_stored(&entry.data).map_err(StorageError::Malformed)?;
                tracing::debug!(group = %self.group, ?membership, "applying a membership");
                self.leadership.membership_tick = self.tick_count;
            }
            EntryKind::Command | EntryKind::Seal => {}
        }
        Ok(())
    }
}
