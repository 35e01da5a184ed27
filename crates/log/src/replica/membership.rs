//! Moves a group's membership toward its placement in the cluster map.
//!
//! A node that should hold a replica asks to join. The leader adds it as a learner, and once it has
//! caught up replaces a voter that the placement omits with it. A learner replaces its
//! node's earlier id, if any. A replica without a leader also asks to join, and learns from the reply
//! that it was removed.
//!
//! # Invariants
//!
//! - A node has one voter at most.
//! - A group of three or five voters does not pass through four or six, half of which could be in one
//!   zone, unless the voter that leaves has the last intact files, or leads and has no successor.
//! - A voter is removed only if a majority of the remaining voters is caught up.
//! - A voter stays while every remaining one lags or has damaged files, unless an operator removed its
//!   node.
//! - A leader never removes itself. It transfers its leadership first.

mod abandonment;

use tailfold_consensus::{FollowerView, RaftNode};
use tailfold_health::{PeerView, TICKS_PER_SECOND};
use tailfold_protocol::{
    GroupId, LogIndex, NodeId,
    replication::{GroupMessage, Membership, MembershipVersion, RaftBody, ReplicaId},
};

use crate::lane_io::{LaneInfo, Peers};

const JOIN_INTERVAL_TICKS: u64 = 4;
const JOIN_AFTER_LEADERLESS_TICKS: u32 = 12;
const LEARNER_TIMEOUT_TICKS: u32 = 10 * TICKS_PER_SECOND as u32;
/// A removed replica keeps its data until the remaining voters have had this long to learn of the
/// removal. Until they do, they may need its vote.
const REMOVAL_DELAY_TICKS: u64 = TICKS_PER_SECOND;
/// A leaving leader that has not handed over in this time can need a new voter as its successor.
const HANDOVER_TIMEOUT_TICKS: u64 = 2 * TICKS_PER_SECOND;

/// The only member that is not a follower is the leader.
fn is_caught_up(followers: &[FollowerView], member: ReplicaId) -> bool {
    followers.iter().all(|follower| follower.replica != member || follower.is_caught_up)
}

/// A node that the placement omits keeps its vote until its successor has caught up, so it can rejoin.
fn has_voter(membership: &Membership, node: NodeId) -> bool {
    membership.voters.iter().any(|voter| voter.get_node() == node)
}

/// Returns the next membership on the way to `placement`, apart from new learners.
fn plan_membership(
    current: &Membership,
    placement: &[NodeId],
    followers: &[FollowerView],
    awaits_handover: bool,
) -> Option<Membership> {
    let is_placed = |replica: ReplicaId| placement.contains(&replica.get_node());
    let find_follower =
        |replica: ReplicaId| followers.iter().find(|follower| follower.replica == replica);
    let remove_member = |replica: ReplicaId| {
        let mut next = current.clone();
        next.voters.retain(|voter| *voter != replica);
        next.learners.retain(|learner| *learner != replica);
        next
    };
    let mut newcomers = Vec::new();
    for &replica in &current.learners {
        // A learner on the leader's node is an id that no longer runs.
        let Some(learner) = find_follower(replica) else { return Some(remove_member(replica)) };
        let is_needed = is_placed(replica) || has_voter(current, replica.get_node());
        if !is_needed || learner.silent_ticks > LEARNER_TIMEOUT_TICKS {
            return Some(remove_member(replica));
        } else if !(learner.is_caught_up && learner.has_stored_membership) {
            continue;
        }
        let mut next = remove_member(replica);
        if let Some(predecessor) =
            next.voters.iter_mut().find(|voter| voter.node_index == replica.node_index)
        {
            // A node runs one id at a time, so the one that answered last is the current one.
            let predecessor_ticks = find_follower(*predecessor)?.silent_ticks;
            if learner.silent_ticks > predecessor_ticks + TICKS_PER_SECOND as u32 {
                return Some(next);
            } else if learner.silent_ticks > predecessor_ticks {
                continue;
            }
            *predecessor = replica;
            return Some(next);
        }
        newcomers.push(replica);
    }
    let mut next = current.clone();
    next.learners.retain(|learner| !newcomers.contains(learner));
    next.voters.extend(newcomers);
    let mut surplus = current.voters.clone();
    surplus.retain(|voter| !is_placed(*voter) && find_follower(*voter).is_some());
    surplus.sort_by_key(|voter| is_caught_up(followers, *voter));
    for replica in surplus {
        let remaining = next.voters.iter().copied().filter(|voter| *voter != replica);
        let smaller = Membership { voters: remaining.collect(), ..next.clone() };
        let caught_up = smaller.voters.iter().filter(|voter| is_caught_up(followers, **voter));
        if next.voters.len() > placement.len() && caught_up.count() >= smaller.get_majority_count()
        {
            next = smaller;
        }
    }
    let [count, next_count] = [current, &next].map(|membership| membership.voters.len());
    let becomes_even = count >= 3 && count % 2 == 1 && next_count % 2 == 0;
    let must_wait =
        next_count < placement.len() || (next_count > placement.len() && awaits_handover);
    (next != *current && !(becomes_even && must_wait)).then_some(next)
}

pub fn is_leaderless(raft: &RaftNode) -> bool {
    !raft.is_leader()
        && raft.get_leaderless_ticks().is_none_or(|ticks| ticks >= JOIN_AFTER_LEADERLESS_TICKS)
}

pub struct MembershipPolicy {
    group: GroupId,
    tick_count: u64,
    /// The tick at which the membership last changed or the leadership began.
    change_tick: u64,
    /// The last tick at which the placement named this node, or this replica did not lead.
    placed_tick: u64,
    /// An abandoned replica still asks to join, so that the notice is repeated.
    abandonment: Option<abandonment::Abandonment>,
}

impl MembershipPolicy {
    pub fn new(group: GroupId) -> Self {
        Self { group, tick_count: 0, change_tick: 0, placed_tick: 0, abandonment: None }
    }

    pub fn record_change(&mut self) {
        self.change_tick = self.tick_count;
    }

    /// Proposes the next membership on the way to the placement, if there is one.
    pub fn advance_membership(&self, raft: &mut RaftNode, lane: &LaneInfo, peers: &Peers) {
        if raft.can_change_membership() {
            let (current, placement) = (raft.get_membership(), lane.get_placement(self.group));
            let followers: Vec<_> = raft.list_followers().collect();
            // A voter that lags or has just died can lack the file that the others need.
            let is_intact = |voter: &ReplicaId| {
                is_caught_up(&followers, *voter)
                    && peers.get_health(voter.get_node()).is_some_and(|health| !health.has_damage)
            };
            let deletes_last_intact_copy = |next: &Membership| {
                let is_removed = |voter: &ReplicaId| {
                    lane.map.nodes.contains_key(&voter.get_node())
                        && next.voters.iter().all(|other| other.node_index != voter.node_index)
                };
                current.voters.iter().any(is_removed) && !next.voters.iter().any(is_intact)
            };
            let awaits_handover = self.tick_count < self.placed_tick + HANDOVER_TIMEOUT_TICKS;
            let plan = |placement| plan_membership(current, placement, &followers, awaits_handover);
            let (mut next, mut all_nodes) = (plan(placement), raft.list_voter_nodes());
            if next.as_ref().is_some_and(deletes_last_intact_copy) {
                all_nodes.retain(|node| !placement.contains(node));
                all_nodes.extend(placement);
                next = plan(&all_nodes);
            }
            if let Some(next) = next {
                self.propose_membership(raft, next);
            }
        }
    }

    pub fn tick(&mut self, raft: &mut RaftNode, lane: &LaneInfo, peers: &mut Peers) {
        self.tick_count += 1;
        raft.set_settled_override_count(lane.map.get_settled_override_count(self.group));
        // An operator can make it the sole voter.
        self.abandonment.take_if(|_| raft.get_conflict_index().is_none());
        if !raft.is_leader() || lane.get_placement(self.group).contains(&lane.get_node_id()) {
            self.placed_tick = self.tick_count;
        }
        self.advance_membership(raft, lane, peers);
        if !raft.is_leader() {
            self.change_tick = self.tick_count;
        }
        // The first requests can be lost while the links open.
        let is_due = self.tick_count < JOIN_INTERVAL_TICKS
            || self.tick_count.is_multiple_of(JOIN_INTERVAL_TICKS);
        if is_due && is_leaderless(raft) {
            self.request_join(raft, lane, peers);
        }
        for member in raft.get_membership().list_members() {
            peers.require_link(member.get_node());
        }
    }

    fn propose_membership(&self, raft: &mut RaftNode, membership: Membership) {
        let format_ids =
            |ids: &[ReplicaId]| ids.iter().map(ReplicaId::to_string).collect::<Vec<_>>();
        let (voters, learners) = (format_ids(&membership.voters), format_ids(&membership.learners));
        tracing::info!(group = %self.group, ?voters, ?learners, "changing the membership");
        raft.propose_membership(membership);
    }

    fn request_join(&self, raft: &RaftNode, lane: &LaneInfo, peers: &mut Peers) {
        let abandoned_id = self.abandonment.as_ref().map(|_| raft.get_replica_id());
        let Some(replica) = raft.get_joining_id().or(abandoned_id) else { return };
        let mut nodes = raft.list_voter_nodes();
        nodes.extend(lane.get_placement(self.group));
        // A placement that replaces every voter names no node that can answer.
        if self.tick_count.is_multiple_of(JOIN_INTERVAL_TICKS * TICKS_PER_SECOND) {
            nodes.extend(lane.map.list_nodes(replica.get_node().role).map(|(node, _)| node));
        }
        nodes.sort();
        nodes.dedup();
        let version = raft.get_join_version();
        for node in nodes.into_iter().filter(|node| *node != replica.get_node()) {
            peers.queue_message(node, self.group, GroupMessage::Join { replica, version });
        }
    }

    /// Returns whether the node of `replica` must be told that it was removed.
    pub fn handle_join(
        &self,
        raft: &mut RaftNode,
        lane: &LaneInfo,
        replica: ReplicaId,
        version: MembershipVersion,
    ) -> bool {
        let current = raft.get_membership();
        // An abandoned leader's entries would stop the override's survivor as a fork.
        let is_leader_abandoned = is_abandoned(current.version, version);
        if !raft.can_change_membership() || current.has_member(replica) || is_leader_abandoned {
            return false;
        }
        let node = replica.get_node();
        let is_abandoned = is_abandoned(version, current.version);
        let is_needed = lane.get_placement(self.group).contains(&node)
            || (has_voter(current, node) && lane.map.nodes.contains_key(&node));
        if is_needed && !is_abandoned {
            let mut next = current.clone();
            next.learners.retain(|learner| learner.get_node() != node);
            next.learners.push(replica);
            self.propose_membership(raft, next);
            return false;
        }
        self.may_announce_removal(raft, node)
    }

    fn may_announce_removal(&self, raft: &RaftNode, node: NodeId) -> bool {
        let current = raft.get_membership();
        raft.can_change_membership()
            && current.list_members().all(|member| member.get_node() != node)
            && current == raft.get_applied_membership()
            && self.tick_count >= self.change_tick + REMOVAL_DELAY_TICKS
    }

    /// Returns the placed nodes that are due a notice of an override. They can follow an abandoned leader,
    /// and then never ask to join.
    pub fn list_nodes_to_notify(&self, raft: &RaftNode, lane: &LaneInfo) -> Vec<NodeId> {
        let is_due =
            raft.get_override_count() > 0 && self.tick_count.is_multiple_of(JOIN_INTERVAL_TICKS);
        let nodes = lane.get_placement(self.group).iter().copied();
        nodes.filter(|node| is_due && self.may_announce_removal(raft, *node)).collect()
    }

    /// Returns whether `message` is from a candidate or a leader that an override can have abandoned. Such
    /// a majority elects its own leader, and so never asks to join.
    pub fn is_from_abandoned_majority(&self, raft: &RaftNode, message: &GroupMessage) -> bool {
        let GroupMessage::Raft { message, .. } = message else { return false };
        let current = raft.get_applied_membership();
        let can_be_abandoned = match &message.body {
            RaftBody::Vote(request) => is_abandoned(request.version, current.version),
            RaftBody::Heartbeat { .. } => current.version.override_count > 0,
            _ => false,
        };
        can_be_abandoned
            && current.list_members().all(|member| member.node_index != message.from.node_index)
    }

    /// Returns whether a leader's notice that this node is not in `membership` justifies deleting
    /// the replica.
    pub fn should_accept_removal(
        &self,
        raft: &RaftNode,
        lane: &LaneInfo,
        membership: &Membership,
    ) -> bool {
        let version = raft.get_membership().version;
        let is_placed = lane.get_placement(self.group).contains(&lane.get_node_id());
        let is_abandoned = is_abandoned(version, membership.version);
        let is_removed = !is_placed && membership.version >= version;
        raft.get_conflict_index().is_none() && (is_abandoned || (is_removed && is_leaderless(raft)))
    }
}

/// Returns whether a replica at `version` belongs to a history that an operator has overridden.
/// Its log can conflict with committed entries, so it must be deleted before it joins.
fn is_abandoned(version: MembershipVersion, current: MembershipVersion) -> bool {
    version.index != LogIndex(0) && version.override_count < current.override_count
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::Role;

    use super::*;

    /// Parses `31` as incarnation 1 on node 3.
    fn parse_id(id: &u32) -> ReplicaId {
        ReplicaId { node_index: id / 10, incarnation: id % 10 }
    }

    /// Plans for leader 11. Returns the next voters.
    fn plan_voters(
        voters: &[u32],
        learners: &[u32],
        nodes: &[u32],
        lagging: &[u32],
    ) -> Option<Vec<u32>> {
        plan_voters_with(voters, learners, nodes, lagging, true)
    }

    fn plan_voters_with(
        voters: &[u32],
        learners: &[u32],
        nodes: &[u32],
        lagging: &[u32],
        awaits_handover: bool,
    ) -> Option<Vec<u32>> {
        let current = Membership {
            version: MembershipVersion::default(),
            voters: voters.iter().map(parse_id).collect(),
            learners: learners.iter().map(parse_id).collect(),
        };
        let create_view = |id: &u32| FollowerView {
            replica: parse_id(id),
            matched_index: LogIndex(0),
            silent_ticks: 0,
            stalled_ticks: 0,
            is_caught_up: !lagging.contains(id),
            has_stored_membership: true,
            can_lead: false,
        };
        let followers: Vec<_> = voters[1..].iter().chain(learners).map(create_view).collect();
        let placement: Vec<_> = nodes.iter().map(|index| NodeId::new(Role::Log, *index)).collect();
        let next = plan_membership(&current, &placement, &followers, awaits_handover)?;
        Some(next.voters.iter().map(|id| id.node_index * 10 + id.incarnation).collect())
    }

    #[test]
    fn replaces_a_voter_once_its_replacement_has_caught_up() {
        assert_eq!(plan_voters(&[11, 21, 31], &[42], &[1, 2, 4], &[42]), None);
        assert_eq!(plan_voters(&[11, 21, 31], &[42], &[1, 2, 4], &[]), Some(vec![11, 21, 42]));
        assert_eq!(plan_voters(&[11, 21, 31, 42], &[], &[1, 2, 4], &[]), Some(vec![11, 21, 42]));
    }

    #[test]
    fn changes_between_three_and_five_voters_in_one_step() {
        let (three, five) = ([11, 21, 31], [11, 21, 31, 42, 52]);
        assert_eq!(plan_voters(&three, &[42], &[1, 2, 3, 4, 5], &[]), None);
        assert_eq!(plan_voters(&three, &[42, 52], &[1, 2, 3, 4, 5], &[52]), None);
        assert_eq!(plan_voters(&three, &[42, 52], &[1, 2, 3, 4, 5], &[]), Some(five.into()));
        assert_eq!(plan_voters(&five, &[], &[1, 2, 3], &[]), Some(three.into()));
        assert_eq!(plan_voters(&five, &[], &[2, 3, 4], &[]), None);
        assert_eq!(plan_voters(&five, &[], &[1, 2, 3, 4], &[]), Some(vec![11, 21, 31, 42]));
    }

    #[test]
    fn a_leaving_leader_adds_a_fourth_voter_only_without_a_successor() {
        let plan = |awaits_handover| {
            plan_voters_with(&[11, 21, 31], &[42], &[2, 3, 4], &[], awaits_handover)
        };
        assert_eq!([true, false].map(plan), [None, Some(vec![11, 21, 31, 42])]);
    }

    #[test]
    fn replaces_an_earlier_id_in_one_change() {
        assert_eq!(plan_voters(&[11, 21, 31], &[22], &[1, 2, 3], &[21]), Some(vec![11, 22, 31]));
    }

    #[test]
    fn keeps_the_leader_and_a_voter_that_the_majority_needs() {
        assert_eq!(plan_voters(&[11, 21, 31, 42], &[], &[2, 3, 4], &[]), None);
        assert_eq!(plan_voters(&[11, 21, 31, 42], &[], &[1, 2, 4], &[21, 42]), None);
    }
}
