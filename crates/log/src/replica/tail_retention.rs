//! Decides how many entries before its checkpoint a replica keeps in memory for followers that lack them.
//!
//! A follower that fetches a checkpoint needs every later entry. If its leader dropped those, it would
//! fetch checkpoints for as long as the load lasts, so they can take all of the node's spare budget.
//!
//! While a voter is absent or catching up, the followers keep entries too. An election would otherwise
//! discard what that voter lacks, and make it fetch a checkpoint.

use std::sync::{Arc, atomic::Ordering};

use tailfold_consensus::{FollowerView, RaftNode};
use tailfold_health::PeerView;
use tailfold_protocol::LogIndex;

use crate::{
    lane_io::{LaneInfo, Peers},
    node::NodeState,
};

pub struct TailRetention {
    node: Arc<NodeState>,
    /// The index of a checkpoint that a peer has fetched, until every responsive follower has caught up.
    exported_index: Option<LogIndex>,
    /// Whether another voter is silent or catching up.
    has_lagging_voter: bool,
    /// This replica's part of [`NodeState::log_tail_bytes`].
    retained_bytes: u64,
}

impl TailRetention {
    pub fn new(node: Arc<NodeState>) -> Self {
        Self { node, exported_index: None, has_lagging_voter: false, retained_bytes: 0 }
    }

    pub fn record_export(&mut self, checkpoint: LogIndex) {
        self.exported_index.get_or_insert(checkpoint);
    }

    pub fn tick(&mut self, raft: &RaftNode, peers: &Peers) {
        let is_catching_up = |follower: FollowerView| {
            !follower.is_caught_up && peers.get_health(follower.replica.get_node()).is_some()
        };
        self.exported_index.take_if(|_| !raft.list_followers().any(is_catching_up));
        let own_node = raft.get_replica_id().get_node();
        let mut nodes = raft.get_membership().voters.iter().map(|voter| voter.get_node());
        self.has_lagging_voter = nodes.any(|node| {
            node != own_node
                && (peers.is_silent(node)
                    || peers.get_health(node).is_none_or(|health| health.is_catching_up))
        });
    }

    pub fn compact_log(&mut self, raft: &mut RaftNode, lane: &LaneInfo, checkpoint: LogIndex) {
        let max_bytes = self.node.compute_max_log_tail_bytes(&lane.map);
        let spare_bytes = self.node.compute_spare_log_tail_bytes(self.retained_bytes);
        let needed_after = raft.list_followers().map(|follower| follower.matched_index).min();
        let mut min_bytes = lane.get_config().min_log_tail_bytes;
        if self.has_lagging_voter && !raft.is_leader() {
            let follower_bytes = self.node.compute_follower_log_tail_bytes(&lane.map);
            min_bytes = min_bytes.max(follower_bytes.min(spare_bytes));
        }
        raft.compact_log(checkpoint, |index| {
            let is_needed = needed_after.is_some_and(|needed_after| index > needed_after);
            let follows_export = self.exported_index.is_some_and(|exported| index > exported);
            match (is_needed, follows_export) {
                (true, true) => spare_bytes.max(max_bytes),
                (true, false) => max_bytes,
                (false, _) => min_bytes,
            }
        });
        let log = raft.get_log();
        let total_bytes = log.count_bytes_after(log.get_base().index);
        self.set_retained_bytes(total_bytes.saturating_sub(log.count_bytes_after(checkpoint)));
    }

    fn set_retained_bytes(&mut self, size_bytes: u64) {
        let previous_bytes = std::mem::replace(&mut self.retained_bytes, size_bytes);
        if size_bytes != previous_bytes {
            let change_bytes = size_bytes.wrapping_sub(previous_bytes);
            self.node.log_tail_bytes.fetch_add(change_bytes, Ordering::Relaxed);
        }
    }
}

impl Drop for TailRetention {
    fn drop(&mut self) {
        self.set_retained_bytes(0);
    }
}
