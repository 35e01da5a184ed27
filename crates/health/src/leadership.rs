//! The rule that decides which replica leads a group.
//!
//! A leader that is *unfit* hands over to the follower that failed least recently. Any other leader
//! hands over only to the placement's preferred node, once that node's [`Backoff`] has ended, or, while
//! its own link is full and it only substitutes for that node, to one that leads fewer shards. Every
//! replica tracks the backoffs, so a new leader knows them. A silent or slow leader cannot hand over
//! in time, so its followers replace it: see [`crate::Succession`].

use std::{collections::BTreeMap, time::Duration};

use tailfold_consensus::RaftNode;
use tailfold_protocol::{
    GroupId, MonotonicTime, NodeId, delay::is_much_slower, replication::ReplicaId,
};

use crate::{GroupView, backoff::Backoff};

/// A leader that reaches no agent for this long advertises that it is cut off.
const CUT_OFF_DELAY: Duration = Duration::from_secs(2);
/// It is unfit once the advertisement has reached every peer, which would otherwise return the group.
const CUT_OFF_NOTICE: Duration = Duration::from_millis(500);
/// A transfer that has not elected its target in this time has failed. No other starts meanwhile,
/// because each one blocks proposals.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(2);
/// A checkpoint takes several writes in sequence. A follower whose writes take longer would complete
/// none for seconds either, so it does not replace a leader for that reason.
const MAX_STORE_WRITE_LATENCY: Duration = Duration::from_secs(1);

/// What only the replica itself knows about its fitness.
#[derive(Clone, Copy)]
pub struct LeaderCondition {
    pub can_apply: bool,
    /// Whether the store has been damaged, or has completed no checkpoint, for seconds.
    pub has_failed_store: bool,
    /// See [`crate::LedShards::may_shed_load`].
    pub may_shed_load: bool,
    /// For how long the service has been unable to reach the nodes that its work needs.
    pub outage_duration: Duration,
}

#[derive(Default)]
pub struct LeadershipPolicy {
    backoffs: BTreeMap<NodeId, Backoff>,

    /// The target and the start of a transfer whose result is unknown.
    transfer: Option<(NodeId, MonotonicTime)>,
    is_cut_off: bool,
}

impl LeadershipPolicy {
    /// Returns whether it has started a transfer.
    pub fn tick(
        &mut self,
        raft: &mut RaftNode,
        view: GroupView<'_>,
        condition: LeaderCondition,
    ) -> bool {
        self.is_cut_off = condition.outage_duration >= CUT_OFF_DELAY;
        self.update_backoffs(raft, view);
        if raft.is_leader()
            && !raft.is_transferring_leadership()
            && let Some((successor, reason)) = self.select_transfer(raft, view, condition)
        {
            tracing::info!(group = %view.group, %successor, reason, "transferring leadership");
            self.end_transfer(view.now);
            self.transfer = Some((successor.get_node(), view.now));
            raft.transfer_leadership(successor);
            return true;
        }
        false
    }

    /// Returns whether this replica leads and reaches no agent.
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }

    fn update_backoffs(&mut self, raft: &RaftNode, view: GroupView<'_>) {
        let (leader, voters) = (raft.get_leader(), raft.list_voter_nodes());
        self.transfer.take_if(|(target, _)| leader == Some(*target));
        if self.transfer.is_some_and(|(_, start)| view.now >= start + TRANSFER_TIMEOUT) {
            self.end_transfer(view.now);
        }
        for node in raft.get_membership().list_members().map(ReplicaId::get_node) {
            let (backoff, health) =
                (self.backoffs.entry(node).or_default(), view.peers.get_health(node));
            let is_degraded = view.is_slow_for_majority(raft, node)
                || health.is_some_and(|health| health.is_cut_off_from_agents);
            // A silent node is slow too, but it proves its recovery without leading.
            backoff.set_degraded(view.now, is_degraded && !view.peers.is_silent(node));
            // An idle link samples too few pauses to show that they continue, but the node knows.
            let is_still_slow = backoff.failed_at.is_some()
                && health.is_some_and(|health| {
                    is_much_slower(health.network_delay, view.get_own_health().network_delay)
                });
            let is_ready = view.is_usable(node)
                && !is_still_slow
                && !view.peers.is_silent(node)
                && !voters.iter().any(|voter| view.is_slow_for(node, *voter))
                && health.is_some_and(|health| !health.is_catching_up && !health.has_damage);
            // Whatever ends a leadership can be over before the next tick.
            if is_degraded || !is_ready || leader == Some(node) {
                backoff.record_unfit(view.now);
            }
        }
    }

    /// Counts a transfer that is still open as a failure of its target.
    fn end_transfer(&mut self, now: MonotonicTime) {
        if let Some((target, _)) = self.transfer.take() {
            self.backoffs.entry(target).or_default().record_failure(now);
        }
    }

    fn select_transfer(
        &self,
        raft: &RaftNode,
        view: GroupView<'_>,
        condition: LeaderCondition,
    ) -> Option<(ReplicaId, &'static str)> {
        let successors = self.list_successors(raft, view, |node| view.is_usable(node));
        let health = view.get_own_health();
        let reason = if !condition.can_apply {
            "the replica is damaged"
        } else if !raft.can_propose() {
            return None;
        } else if health.is_stopping {
            "the node is stopping"
        } else if self.transfer.is_some() {
            return None;
        } else if condition.outage_duration >= CUT_OFF_DELAY + CUT_OFF_NOTICE {
            "no agent or no metadata replica responds"
        } else if health.is_wal_out_of_space && successors.is_empty() {
            // Steps need only the WALs of the leader and of a majority.
            let has_space = |node| view.has_wal_space(node);
            let voter_count =
                raft.list_voter_nodes().into_iter().filter(|node| has_space(*node)).count();
            let successor = *self.list_successors(raft, view, has_space).first()?;
            let has_majority = voter_count >= raft.get_membership().get_majority_count();
            return has_majority.then_some((successor, "the WAL has only its reserve left"));
        } else if health.is_disk_full {
            "the disk is full"
        } else if condition.has_failed_store
            && let Some(successor) = successors.iter().find(|replica| {
                let health = view.peers.get_health(replica.get_node());
                health.is_some_and(|health| {
                    !health.has_damage
                        && !health.is_cut_off_from_agents
                        && health.write_latency.max(health.peak_write_latency)
                            < MAX_STORE_WRITE_LATENCY
                })
            })
        {
            return Some((*successor, "the store is damaged or cannot be written"));
        } else if health.archive.has_stalled_upload
            && view.lacks_archive(view.node)
            && let Some(successor) = successors.iter().find(|replica| {
                let health = view.peers.get_health(replica.get_node());
                health.is_some_and(|health| {
                    health.archive.can_take_over && !health.is_cut_off_from_agents
                })
            })
        {
            return Some((*successor, "only other nodes can use the archive"));
        } else if !view.placement.contains(&view.node) {
            // An unfit leader that has just handed over must not get the group back before any work is done.
            let is_eligible = |replica: &ReplicaId| {
                view.placement.contains(&replica.get_node())
                    && self.get_backoff(replica.get_node()).is_stable(view.now)
            };
            return Some((
                successors.into_iter().find(is_eligible)?,
                "the placement omits this node",
            ));
        } else if condition.may_shed_load
            && let Some(successor) = self.select_less_loaded_successor(raft, view, &successors)
        {
            return Some((successor, "the link is full, and another node leads fewer shards"));
        } else {
            let preferred = *view.placement.first()?;
            let successor =
                successors.into_iter().find(|replica| replica.get_node() == preferred)?;
            let is_eligible = self.get_backoff(preferred).has_ended(view.now)
                && (!view.lacks_archive(preferred) || view.lacks_archive(view.node));
            return is_eligible.then_some((successor, "the placement prefers another node"));
        };
        Some((*successors.first()?, reason))
    }

    /// The successor can still be catching up in other groups, because it then sends almost nothing.
    /// A preferred leader keeps its shard, which would otherwise return to it.
    fn select_less_loaded_successor(
        &self,
        raft: &RaftNode,
        view: GroupView<'_>,
        successors: &[ReplicaId],
    ) -> Option<ReplicaId> {
        (view.group != GroupId::METADATA && view.placement.first() != Some(&view.node))
            .then_some(())?;
        let own_count = view.get_own_health().led_shard_count?;
        let get_rank = |replica: &ReplicaId| {
            let (node, health) = (replica.get_node(), view.peers.get_health(replica.get_node())?);
            let is_fit = view.placement.contains(&node)
                && !self.get_backoff(node).has_recent_failure(view.now)
                && !health.has_damage
                && !health.is_cut_off_from_agents
                && (!view.lacks_archive(node) || view.lacks_archive(view.node))
                && !raft.list_voter_nodes().iter().any(|voter| view.is_slow_for(node, *voter));
            let count = health.led_shard_count.filter(|count| is_fit && count + 2 <= own_count)?;
            Some((view.placement.first() != Some(&node), count, *replica))
        };
        successors.iter().filter_map(get_rank).min().map(|(.., replica)| replica)
    }

    fn get_backoff(&self, node: NodeId) -> Backoff {
        self.backoffs.get(&node).copied().unwrap_or_default()
    }

    /// Returns the followers that satisfy `is_eligible` and could lead now, the best first. The order
    /// of equal ones depends on the group, which spreads a lane's groups.
    fn list_successors(
        &self,
        raft: &RaftNode,
        view: GroupView<'_>,
        is_eligible: impl Fn(NodeId) -> bool,
    ) -> Vec<ReplicaId> {
        let followers = raft.list_followers().filter(|follower| follower.can_lead);
        let mut successors: Vec<_> = (followers.map(|follower| follower.replica))
            .filter(|replica| is_eligible(replica.get_node()))
            .collect();
        let rotation = view.rotation.checked_rem(successors.len()).unwrap_or(0);
        successors.rotate_left(rotation);
        successors.sort_by_key(|replica| {
            let (node, backoff) = (replica.get_node(), self.get_backoff(replica.get_node()));
            let wait = (!backoff.has_ended(view.now)).then_some(backoff.failed_at);
            let is_preferred = view.placement.first() == Some(&node);
            (wait, view.lacks_archive(node), !is_preferred, !view.placement.contains(&node))
        });
        successors
    }
}
