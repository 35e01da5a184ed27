//! When a leader hands its group to another replica, and what it reports to the controller.

use std::time::Duration;

use tailfold_health::TICKS_PER_SECOND;
use tailfold_protocol::{
    LogIndex, MonotonicTime, NodeId,
    replication::{GroupReport, ReplicaId},
};

use super::{Replica, transfer_attempts::TransferAttempts};
use crate::lane_state::LaneState;

/// A leader hands over after a follower would have committed much faster in this many more ticks than not.
const SLOW_COMMIT_TICKS: u64 = 8;
/// The minimum interval between transfers that are not urgent. A failed one blocks proposals.
const TRANSFER_INTERVAL_TICKS: u64 = 5 * TICKS_PER_SECOND;
const OUTAGE_TRANSFER_INTERVAL_TICKS: u64 = 2 * TICKS_PER_SECOND;
/// A leader that reaches no agent for this long hands over to a peer that has not failed to.
const AGENT_OUTAGE_TIMEOUT: Duration = Duration::from_millis(2500);
/// If every peer has failed as well, the replicas take turns of this length.
const AGENT_OUTAGE_TURN: Duration = Duration::from_secs(4);
const CUT_OFF_DURATION: Duration = Duration::from_secs(30);
/// The time constant of the reported load.
const LOAD_AVERAGE_SECONDS: u64 = 10;

#[derive(Default)]
pub struct LeadershipState {
    /// The tick at which the membership last changed or the leadership began.
    pub membership_tick: u64,
    last_transfer_tick: Option<u64>,
    attempts: TransferAttempts,
    /// The latest leader other than this node.
    previous_leader: Option<NodeId>,
    slow_commit_ticks: u64,
    applied_bytes: u64,
    bytes_per_second: u64,
    /// The entry whose commit latency is being measured, and the time of its proposal.
    timed_proposal: Option<(LogIndex, MonotonicTime)>,
}

impl LeadershipState {
    pub fn count_applied_bytes(&mut self, size_bytes: usize) {
        self.applied_bytes += size_bytes as u64;
    }
}

impl Replica {
    pub(super) fn tick_leadership(&mut self, lane: &mut LaneState) {
        if self.tick_count.is_multiple_of(TICKS_PER_SECOND) {
            self.report_load(lane);
        }
        if let Some(leader) = self.raft.get_leader() {
            self.leadership.attempts.record_leader(leader);
            if leader != lane.get_node_id() {
                self.leadership.previous_leader = Some(leader);
            }
        }
        if self.get_outage_duration(lane) >= AGENT_OUTAGE_TIMEOUT - Duration::from_millis(500) {
            // The peers must know this before the transfer, or they would reverse it.
            lane.cut_off_until = lane.now.monotonic + CUT_OFF_DURATION;
        }
        if !self.checkpoints.can_apply()
            && !self.raft.is_transferring_leadership()
            && let Some(successor) = self.list_successors(lane).first()
        {
            self.transfer_leadership(*successor, "the replica is damaged");
        } else if !self.raft.can_propose() {
            self.leadership.slow_commit_ticks = 0;
        } else if let Some((successor, reason)) = self.select_successor(lane) {
            self.transfer_leadership(successor, reason);
        }
    }

    fn transfer_leadership(&mut self, successor: ReplicaId, reason: &str) {
        tracing::info!(group = %self.group, %successor, reason, "transferring leadership");
        self.leadership.last_transfer_tick = Some(self.tick_count);
        self.leadership.attempts.record_attempt(successor.get_node(), self.tick_count);
        self.raft.transfer_leadership(successor);
    }

    fn count_backoff_ticks(&self, replica: &ReplicaId) -> u64 {
        self.leadership.attempts.count_backoff_ticks(replica.get_node(), self.tick_count)
    }

    /// Times one proposal at a time. `previous_last_index` is the log's end before this poll.
    pub(super) fn sample_commit_latency(
        &mut self,
        lane: &mut LaneState,
        previous_last_index: LogIndex,
    ) {
        let (now, timed_proposal) = (lane.now.monotonic, &mut self.leadership.timed_proposal);
        let applied_index = self.raft.get_applied_index();
        if let Some((_, proposed_at)) = timed_proposal.take_if(|(index, _)| *index <= applied_index)
        {
            lane.proposal_interval.record_commit_latency(now.duration_since(proposed_at));
        }
        let last_index = self.raft.get_log().get_last_position().index;
        if last_index > previous_last_index {
            timed_proposal.get_or_insert((last_index, now));
        }
    }

    fn get_outage_duration(&self, lane: &LaneState) -> Duration {
        self.service
            .as_ref()
            .map(|service| service.get_outage_duration(lane.now.monotonic))
            .unwrap_or_default()
    }

    /// Returns the follower that should try to reach the agents instead of this leader.
    fn select_outage_successor(
        &self,
        lane: &LaneState,
        successors: &[ReplicaId],
    ) -> Option<ReplicaId> {
        let duration = self.get_outage_duration(lane);
        let get_rank = |replica: &&ReplicaId| {
            let node = replica.get_node();
            (
                self.count_backoff_ticks(replica),
                is_cut_off(lane, replica),
                // A peer that reaches no other replica would return the leadership again.
                self.leadership.previous_leader == Some(node),
                node < lane.get_node_id(),
                node,
            )
        };
        let successor = successors.iter().min_by_key(get_rank)?;
        let timeout =
            if is_cut_off(lane, successor) { AGENT_OUTAGE_TURN } else { AGENT_OUTAGE_TIMEOUT };
        (duration >= timeout).then_some(*successor)
    }

    fn report_load(&mut self, lane: &LaneState) {
        let state = &mut self.leadership;
        let history = state.bytes_per_second * (LOAD_AVERAGE_SECONDS - 1);
        let bytes_per_second = (history + state.applied_bytes) / LOAD_AVERAGE_SECONDS;
        (state.bytes_per_second, state.applied_bytes) = (bytes_per_second, 0);
        if self.raft.get_leading_term().is_some() {
            let voters = self.raft.list_voter_nodes();
            lane.node.publish_report(self.group, GroupReport { voters, bytes_per_second });
        }
    }

    /// Returns the followers that could lead now: the preferred leader first, and last the nodes
    /// outside the placement and those that failed to take over. The order in between depends on
    /// the group, which spreads a lane's groups.
    fn list_successors(&self, lane: &LaneState) -> Vec<ReplicaId> {
        let placement = lane.get_placement(self.group);
        let is_usable = |replica: &ReplicaId| {
            let health = lane.peers.get_health(replica.get_node());
            health.is_some_and(|health| !health.is_stopping && !health.is_disk_full)
        };
        let followers = self.raft.list_followers().filter(|follower| follower.can_lead);
        let mut successors: Vec<_> =
            followers.map(|follower| follower.replica).filter(is_usable).collect();
        let rotation = lane.get_rotation(self.group).checked_rem(successors.len()).unwrap_or(0);
        successors.rotate_left(rotation);
        successors.sort_by_key(|replica| {
            let node = replica.get_node();
            (
                self.count_backoff_ticks(replica),
                placement.first() != Some(&node),
                !placement.contains(&node),
            )
        });
        successors
    }

    fn find_faster_successor(
        &self,
        lane: &LaneState,
        successors: &[ReplicaId],
    ) -> Option<ReplicaId> {
        let is_faster = |replica: &ReplicaId| {
            self.commits_much_slower(lane, lane.get_node_id(), replica.get_node())
        };
        successors.iter().copied().find(is_faster)
    }

    fn select_successor(&mut self, lane: &LaneState) -> Option<(ReplicaId, &'static str)> {
        let successors = self.list_successors(lane);
        let faster = self.find_faster_successor(lane, &successors);
        let state = &mut self.leadership;
        state.slow_commit_ticks = if faster.is_some() {
            SLOW_COMMIT_TICKS.min(state.slow_commit_ticks + 1)
        } else {
            state.slow_commit_ticks.saturating_sub(1)
        };
        let first = *successors.first()?;
        let elapsed_ticks =
            state.last_transfer_tick.map_or(u64::MAX, |tick| self.tick_count - tick);
        if lane.is_stopping() {
            return Some((first, "the node is stopping"));
        } else if elapsed_ticks >= OUTAGE_TRANSFER_INTERVAL_TICKS
            && let Some(successor) = self.select_outage_successor(lane, &successors)
        {
            return Some((successor, "no agent responds"));
        } else if elapsed_ticks < TRANSFER_INTERVAL_TICKS {
            return None;
        } else if lane.node.is_disk_full() {
            return Some((first, "the disk is full"));
        } else if self.leadership.slow_commit_ticks >= SLOW_COMMIT_TICKS {
            return Some((faster?, "a follower would commit faster"));
        }
        let placement = lane.get_placement(self.group);
        let is_leaving = !placement.contains(&lane.get_node_id());
        let eligible_nodes = if is_leaving { placement } else { placement.get(..1)? };
        let is_eligible = |replica: &&ReplicaId| {
            eligible_nodes.contains(&replica.get_node())
                && !is_cut_off(lane, replica)
                && !self.is_slow_for_majority(lane, replica.get_node())
                && self.count_backoff_ticks(replica) == 0
                && lane.peers.monitor.is_stable(lane.now.monotonic, replica.get_node())
                && !self.commits_much_slower(lane, replica.get_node(), lane.get_node_id())
        };
        Some((*successors.iter().find(is_eligible)?, "the placement prefers another node"))
    }
}

fn is_cut_off(lane: &LaneState, replica: &ReplicaId) -> bool {
    lane.peers.get_health(replica.get_node()).is_some_and(|health| health.is_cut_off_from_agents)
}
