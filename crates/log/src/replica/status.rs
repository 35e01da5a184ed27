//! What a replica reports about itself and its group.

use tailfold_consensus::{RaftNode, UnconfirmedReason};
use tailfold_health::{GroupView, TICKS_PER_SECOND};
use tailfold_protocol::{
    LogIndex, NodeId,
    replication::{ReplicaId, ReplicaStatus},
};
use tailfold_storage::GroupStore;

use super::{checkpoints::Checkpoints, membership::is_leaderless};

const FORCE_CONFIRM: &str = "`tailfold node force-confirm` trusts this disk, and loses acknowledged \
                             inputs if the disk is an old image";

/// A voter that has not advanced for this long is reported.
const STALL_TICKS: u32 = 5 * TICKS_PER_SECOND as u32;

/// Measures for how long committed entries have waited while the replica applied none.
#[derive(Default)]
pub(super) struct ApplyStall {
    applied_index: LogIndex,
    tick_count: u32,
}

impl ApplyStall {
    /// Returns the followers that accept no entries from this leader, and this replica if it applies none.
    pub fn list_stalled_voters(&self, raft: &RaftNode) -> Vec<NodeId> {
        let followers = raft
            .list_followers()
            .map(|peer| (peer.replica, peer.stalled_ticks.max(peer.silent_ticks)));
        let voters = &raft.get_membership().voters;
        (followers.chain([(raft.get_replica_id(), self.tick_count)]))
            .filter(|(replica, tick_count)| *tick_count >= STALL_TICKS && voters.contains(replica))
            .map(|(replica, _)| replica.get_node())
            .collect()
    }

    pub fn tick(&mut self, raft: &RaftNode) {
        let applied_index = raft.get_applied_index();
        let is_stalled =
            applied_index == self.applied_index && applied_index < raft.get_commit_index();
        let tick_count = if is_stalled { self.tick_count.saturating_add(1) } else { 0 };
        *self = Self { applied_index, tick_count };
    }
}

/// The parts of a replica that its status describes.
pub struct StatusSource<'a> {
    pub view: GroupView<'a>,
    pub raft: &'a RaftNode,
    pub apply_stall: &'a ApplyStall,
    pub checkpoints: &'a Checkpoints,
    pub blob_damage: Option<String>,
    pub store: &'a GroupStore,
    pub is_catching_up: bool,
}

impl StatusSource<'_> {
    pub fn build_status(&self) -> ReplicaStatus {
        // A node that has a learner has given up the id under which it votes. One outside the
        // placement stays listed, because the remaining voters would look like the complete group.
        let placement = self.view.placement;
        let learners = &self.raft.get_membership().learners;
        let has_vote = |node: &NodeId| {
            !placement.contains(node) || learners.iter().all(|learner| learner.get_node() != *node)
        };
        let (voters, rejoining_voters) = self.list_electorate_nodes().partition(has_vote);
        let is_exportable = self.store.get_durable_index() >= self.raft.get_commit_index();
        ReplicaStatus {
            group: self.view.group,
            term: self.raft.get_term(),
            leader: self.raft.get_leader(),
            voters,
            applied_index: self.raft.get_applied_index(),
            unconfirmed_reason: (self.raft.find_unconfirmed_reason())
                .map(|reason| self.explain_unconfirmed_state(reason)),
            corruption: self
                .checkpoints
                .describe_corruption(self.store)
                .or(self.blob_damage.clone()),
            decode_failure: self.checkpoints.get_decode_failure(),
            remote_file_count: self.store.count_remote_files(),
            last_position: Some(self.raft.get_log().get_last_position()),
            override_count: self.raft.get_override_count(),
            has_lost_data: self.raft.has_lost_data(),
            is_catching_up: self.is_catching_up,
            source_error: self.store.find_source_error().map(str::to_owned),
            rejoining_voters,
            stalled_voters: self.apply_stall.list_stalled_voters(self.raft),
            conflict_index: self.raft.get_conflict_index().filter(|_| is_exportable),
        }
    }

    fn list_electorate_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.raft.list_electorate().into_iter().map(ReplicaId::get_node)
    }

    fn explain_unconfirmed_state(&self, reason: UnconfirmedReason) -> String {
        let silent_nodes: Vec<_> = (self.list_electorate_nodes().chain(self.raft.list_witnesses()))
            .filter(|node| self.view.peers.get_health(*node).is_none())
            .map(|node| node.to_string())
            .collect();
        match reason {
            UnconfirmedReason::Conflict { index } => format!(
                "the leader's history differs from this replica's committed one at index {index}, so \
                 the other replicas have lost acknowledged records. This replica keeps them and no \
                 longer replicates; follow \"Forked history\" in the operations manual"
            ),
            UnconfirmedReason::Superseded => "the cluster map records an override that this replica \
                 lacks; start the node that survived it. If that node's disk is lost, run `tailfold node \
                 force-sole-voter`"
                .into(),
            UnconfirmedReason::Stopping => "the node is stopping".into(),
            UnconfirmedReason::AwaitingHolder { holder } => format!(
                "the replica stopped cleanly, and {holder} did not answer the request to confirm \
                 that; start or reconnect it. If it is lost, {FORCE_CONFIRM}"
            ),
            UnconfirmedReason::Unproven if is_leaderless(self.raft) && !silent_nodes.is_empty() => {
                format!(
                    "nothing proves that the disk is current, and {} did not answer; start or reconnect \
                 them. If they are lost, {FORCE_CONFIRM}",
                    silent_nodes.join(", ")
                )
            }
            UnconfirmedReason::Unproven => {
                "nothing proves that the disk is current, so the replica rejoins under a new id"
                    .into()
            }
            UnconfirmedReason::DataLost => {
                "the replica lacks data and is not a voter; it is promoted or deleted once a \
                 majority of the group's voters is running with its data"
                    .into()
            }
            UnconfirmedReason::NotVoter | UnconfirmedReason::Replaced => {
                "the replica is not a voter; it is promoted or deleted once a majority of the \
                 group's voters is running"
                    .into()
            }
            UnconfirmedReason::Unverified => {
                "no peer has answered since the start, so the replica may have been replaced".into()
            }
            UnconfirmedReason::WritingMembership => "a membership change is being written".into(),
        }
    }
}
