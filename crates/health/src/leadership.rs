//! When a leader hands its group to another replica.

use std::time::Duration;

use tailfold_consensus::RaftNode;
use tailfold_protocol::{MonotonicTime, NodeId, replication::ReplicaId};

use crate::{GroupView, TICKS_PER_SECOND, transfer_attempts::TransferAttempts};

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

/// The state of a replica that decides whether it can go on leading.
#[derive(Clone, Copy)]
pub struct LeaderCondition {
    pub can_apply: bool,
    /// For how long the service has been unable to reach the nodes that its work needs.
    pub outage_duration: Duration,
}

#[derive(Default)]
pub struct LeadershipPolicy {
    tick_count: u64,
    last_transfer_tick: Option<u64>,
    attempts: TransferAttempts,
    /// The latest leader other than this node.
    previous_leader: Option<NodeId>,
    slow_commit_ticks: u64,
    cut_off_until: MonotonicTime,
}

impl LeadershipPolicy {
    pub fn tick(&mut self, raft: &mut RaftNode, view: GroupView<'_>, condition: LeaderCondition) {
        self.tick_count += 1;
        if let Some(leader) = raft.get_leader() {
            self.attempts.record_leader(leader);
            if leader != view.node {
                self.previous_leader = Some(leader);
            }
        }
        if condition.outage_duration >= AGENT_OUTAGE_TIMEOUT - Duration::from_millis(500) {
            // The peers must know this before the transfer, or they would reverse it.
            self.cut_off_until = view.now + CUT_OFF_DURATION;
        }
        let transfer = if !condition.can_apply
            && !raft.is_transferring_leadership()
            && let Some(successor) = self.list_successors(raft, view).first()
        {
            Some((*successor, "the replica is damaged"))
        } else if raft.can_propose() {
            self.select_successor(raft, view, condition.outage_duration)
        } else {
            self.slow_commit_ticks = 0;
            None
        };
        if let Some((successor, reason)) = transfer {
            tracing::info!(group = %view.group, %successor, reason, "transferring leadership");
            self.last_transfer_tick = Some(self.tick_count);
            self.attempts.record_attempt(successor.get_node(), self.tick_count);
            raft.transfer_leadership(successor);
        }
    }

    /// Returns whether peers should keep leaderships from this node, which reached no agent.
    pub fn is_cut_off(&self, now: MonotonicTime) -> bool {
        now < self.cut_off_until
    }

    fn count_backoff_ticks(&self, replica: &ReplicaId) -> u64 {
        self.attempts.count_backoff_ticks(replica.get_node(), self.tick_count)
    }

    /// Returns the follower that should try to reach the agents instead of this leader.
    fn select_outage_successor(
        &self,
        view: GroupView<'_>,
        duration: Duration,
        successors: &[ReplicaId],
    ) -> Option<ReplicaId> {
        let get_rank = |replica: &&ReplicaId| {
            let node = replica.get_node();
            (
                self.count_backoff_ticks(replica),
                is_cut_off(view, replica),
                // A peer that reaches no other replica would return the leadership again.
                self.previous_leader == Some(node),
                node < view.node,
                node,
            )
        };
        let successor = successors.iter().min_by_key(get_rank)?;
        let timeout =
            if is_cut_off(view, successor) { AGENT_OUTAGE_TURN } else { AGENT_OUTAGE_TIMEOUT };
        (duration >= timeout).then_some(*successor)
    }

    /// Returns the followers that could lead now: the preferred leader first, and last the nodes
    /// outside the placement and those that failed to take over. The order in between depends on
    /// the group, which spreads a lane's groups.
    fn list_successors(&self, raft: &RaftNode, view: GroupView<'_>) -> Vec<ReplicaId> {
        let placement = view.placement;
        let is_usable = |replica: &ReplicaId| {
            let health = view.peers.get_health(replica.get_node());
            health.is_some_and(|health| !health.is_stopping && !health.is_disk_full)
        };
        let followers = raft.list_followers().filter(|follower| follower.can_lead);
        let mut successors: Vec<_> =
            followers.map(|follower| follower.replica).filter(is_usable).collect();
        let rotation = view.rotation.checked_rem(successors.len()).unwrap_or(0);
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

    fn select_successor(
        &mut self,
        raft: &RaftNode,
        view: GroupView<'_>,
        outage_duration: Duration,
    ) -> Option<(ReplicaId, &'static str)> {
        let successors = self.list_successors(raft, view);
        let is_faster =
            |replica: &ReplicaId| view.commits_much_slower(raft, view.node, replica.get_node());
        let faster = successors.iter().copied().find(is_faster);
        self.slow_commit_ticks = if faster.is_some() {
            SLOW_COMMIT_TICKS.min(self.slow_commit_ticks + 1)
        } else {
            self.slow_commit_ticks.saturating_sub(1)
        };
        let first = *successors.first()?;
        let elapsed_ticks = self.last_transfer_tick.map_or(u64::MAX, |tick| self.tick_count - tick);
        if view.get_own_health().is_stopping {
            return Some((first, "the node is stopping"));
        } else if elapsed_ticks >= OUTAGE_TRANSFER_INTERVAL_TICKS
            && let Some(successor) =
                self.select_outage_successor(view, outage_duration, &successors)
        {
            return Some((successor, "no agent responds"));
        } else if elapsed_ticks < TRANSFER_INTERVAL_TICKS {
            return None;
        } else if view.get_own_health().is_disk_full {
            return Some((first, "the disk is full"));
        } else if self.slow_commit_ticks >= SLOW_COMMIT_TICKS {
            return Some((faster?, "a follower would commit faster"));
        }
        let placement = view.placement;
        let is_leaving = !placement.contains(&view.node);
        let eligible_nodes = if is_leaving { placement } else { placement.get(..1)? };
        let is_eligible = |replica: &&ReplicaId| {
            eligible_nodes.contains(&replica.get_node())
                && !is_cut_off(view, replica)
                && !view.is_slow_for_majority(raft, replica.get_node())
                && self.count_backoff_ticks(replica) == 0
                && view.peers.get_monitor().is_stable(view.now, replica.get_node())
                && !view.commits_much_slower(raft, replica.get_node(), view.node)
        };
        Some((*successors.iter().find(is_eligible)?, "the placement prefers another node"))
    }
}

fn is_cut_off(view: GroupView<'_>, replica: &ReplicaId) -> bool {
    view.peers.get_health(replica.get_node()).is_some_and(|health| health.is_cut_off_from_agents)
}
