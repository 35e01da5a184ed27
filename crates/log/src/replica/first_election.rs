//! Keeps a new group's first election short. It needs every node, so no failure is tolerated until it ends.
//!
//! The preferred leader campaigns as soon as a node connects. A second candidate would split the votes.

use tailfold_consensus::RaftNode;
use tailfold_health::{PeerView, TICKS_PER_SECOND};

use crate::lane_io::Peers;

/// Any replica campaigns once all nodes have run for this long.
const PREFERENCE_TICKS: u64 = 2 * TICKS_PER_SECOND;

#[derive(Default)]
pub struct FirstElection {
    is_preferred: bool,
    /// For how long the preferred leader could have won.
    elapsed_ticks: u64,
}

fn is_outstanding(raft: &RaftNode) -> bool {
    raft.is_new_replicated_group() && !raft.is_voter() && !raft.has_lost_data()
}

impl FirstElection {
    /// Returns whether the replica leaves the election to the preferred leader.
    pub fn tick(&mut self, raft: &RaftNode, peers: &mut Peers, is_preferred: bool) -> bool {
        self.is_preferred = is_preferred;
        if !is_outstanding(raft) {
            return false;
        }
        let nodes = raft.list_voter_nodes();
        nodes.iter().for_each(|node| peers.require_link(*node));
        self.elapsed_ticks += u64::from(nodes.iter().all(|node| peers.get_health(*node).is_some()));
        !is_preferred && self.elapsed_ticks <= PREFERENCE_TICKS
    }

    pub fn handle_connection(&self, raft: &mut RaftNode) {
        if self.is_preferred
            && is_outstanding(raft)
            && raft.get_term() == raft.get_log().get_last_position().term
        {
            raft.campaign();
        }
    }
}
