//! Decides how much of its committed log a replica applies in one poll.

use std::time::Duration;

use tailfold_consensus::RaftNode;

use crate::lane_io::LaneInfo;

/// Bounds the time for which one replica keeps its lane from handling events.
const MAX_APPLY_BYTES_PER_POLL: usize = 1 << 20;
/// The same for a follower while a replica of its lane is starting. A restarted node replays its
/// logs then, and each round trip of a redemption or an election waits for a poll of every replica.
const MAX_APPLY_BYTES_DURING_ELECTION: usize = 32 << 10;
/// Under load a follower applies once per tick, or when this much waits. Consecutive entries find the
/// shard's tables in the cache; see journal/cache-misses.md.
const FOLLOWER_BATCH_BYTES: u64 = 32 << 10;

#[derive(Default)]
pub struct ApplyPacing {
    has_applied_in_tick: bool,
}

impl ApplyPacing {
    pub fn tick(&mut self) {
        self.has_applied_in_tick = false;
    }

    /// Returns the size of the entries that this poll may apply, or `None` if it defers them.
    pub fn take_limit_bytes(
        &mut self,
        raft: &RaftNode,
        lane: &LaneInfo,
        proposal_interval: Duration,
    ) -> Option<usize> {
        let has_applied = std::mem::replace(&mut self.has_applied_in_tick, true);
        if raft.is_leader() {
            return Some(MAX_APPLY_BYTES_PER_POLL);
        } else if lane.has_election {
            return Some(MAX_APPLY_BYTES_DURING_ELECTION);
        }
        let is_deferred = has_applied
            && !proposal_interval.is_zero()
            && raft.get_unapplied_bytes() < FOLLOWER_BATCH_BYTES;
        (!is_deferred).then_some(MAX_APPLY_BYTES_PER_POLL)
    }
}
