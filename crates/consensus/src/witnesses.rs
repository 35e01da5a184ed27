//! The recovery of a group whose logs cannot show who votes now.
//!
//! A recovery asks the voters in the candidate's own log. If that is an old image or a new copy of the
//! node's first directory, the group can have gained voters since, which form a majority without those.
//! The other nodes of the group's placement are then *witnesses*: the recovery needs their votes too,
//! and they do not become voters by it.

use tailfold_protocol::{
    NodeId,
    replication::{LogPosition, ReplicaId},
};

use crate::RaftNode;

const RANDOM_TERM_COUNT: u64 = 1 << 16;
const WITNESSED_TERM_COUNT: u64 = 1 << 20;

impl RaftNode {
    /// Sets the nodes that should hold the group, according to the newest cluster map.
    pub fn set_placement(&mut self, placement: &[NodeId]) {
        let own_node = self.get_node_id();
        self.placed_peers.clear();
        self.placed_peers.extend(placement.iter().filter(|node| **node != own_node));
    }

    /// Sets the highest override count after which the group can have gained voters. A sole voter that
    /// has had no witnesses, and gains some by this, repeats its recovery.
    pub fn set_settled_override_count(&mut self, count: u32) {
        let was_exempt = self.is_unsettled_survivor();
        self.restart.settled_override_count = count;
        if was_exempt && !self.list_witnesses().is_empty() {
            self.repeat_sole_recovery();
        }
    }

    /// Returns whether the placement can still name the nodes that an override has declared lost.
    fn is_unsettled_survivor(&self) -> bool {
        self.get_override_count() > self.restart.settled_override_count && self.is_sole_voter_node()
    }

    /// Sets whether a later placement can still arrive, which suspends recoveries but not elections.
    pub fn set_awaits_placement(&mut self, awaits_placement: bool) {
        self.awaits_placement = awaits_placement;
    }

    /// Returns whether the group's first election is outstanding, and has at least three voters. Only
    /// the loss of all their disks could hide a later history from it.
    pub fn is_new_replicated_group(&self) -> bool {
        self.has_initial_log() && self.get_membership().voters.len() >= 3
    }

    /// Returns whether only this node votes in the active memberships, under any id.
    pub fn is_sole_voter_node(&self) -> bool {
        let mut voters = self.log.list_active_memberships().flat_map(|active| &active.voters);
        self.has_membership() && voters.all(|voter| voter.get_node() == self.get_node_id())
    }

    /// Returns whether this replica can lead only after a recovery in which no other voter takes part.
    pub fn is_unproven_sole_voter(&self) -> bool {
        self.is_sole_voter_node() && !self.log.is_active_voter(self.voting.replica)
    }

    /// Returns the nodes outside the electorate whose votes a recovery needs.
    pub fn list_witnesses(&self) -> Vec<NodeId> {
        if self.is_unsettled_survivor() {
            return Vec::new();
        }
        let electorate = self.list_electorate();
        let is_witness = |node: &NodeId| electorate.iter().all(|voter| voter.get_node() != *node);
        self.placed_peers.iter().copied().filter(is_witness).collect()
    }

    /// Returns how many terms an election skips. Two copies of a sole voter's disk would otherwise write
    /// different entries at the same position, and no replica could detect that fork. A recovery with
    /// witnesses skips more, so that agents and clients prefer its history to a copy's.
    pub(crate) fn count_skipped_terms(&self) -> u64 {
        if !self.is_unproven_sole_voter() {
            return 0;
        }
        let random_count = u64::from(self.voting.replica.incarnation) % RANDOM_TERM_COUNT;
        random_count + if self.list_witnesses().is_empty() { 0 } else { WITNESSED_TERM_COUNT }
    }

    /// Returns whether `voter` is a witness whose `committed` position this log lacks.
    pub(crate) fn is_contradicted_by_witness(
        &self,
        voter: ReplicaId,
        committed: LogPosition,
    ) -> bool {
        self.list_witnesses().contains(&voter.get_node())
            && committed.index >= self.get_log().get_base().index
            && !self.get_log().contains(committed)
    }

    /// Makes a sole voter that had no witnesses repeat its recovery with those of the new placement.
    /// The cluster map that names them can be older than this replica's election.
    pub fn repeat_sole_recovery(&mut self) {
        if self.is_sole_voter_node() && self.log.is_active_voter(self.voting.replica) {
            self.retire_id();
            self.campaign();
        }
    }
}
