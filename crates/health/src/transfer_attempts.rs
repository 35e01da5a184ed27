//! Remembers the leadership transfers that did not elect their target.
//!
//! A follower that reaches only the leader looks healthy and cannot win an election. Each transfer
//! to it deposes the leader for nothing.

use std::collections::BTreeMap;

use tailfold_protocol::NodeId;

use crate::TICKS_PER_SECOND;

/// The backoff after a node's first failure, which outlasts the interval between two transfers. It
/// doubles with each further failure.
const MIN_BACKOFF_TICKS: u64 = 8 * TICKS_PER_SECOND;
const MAX_BACKOFF_TICKS: u64 = 32 * TICKS_PER_SECOND;

#[derive(Default)]
struct Backoff {
    duration_ticks: u64,
    end_tick: u64,
}

#[derive(Default)]
pub(crate) struct TransferAttempts(BTreeMap<NodeId, Backoff>);

impl TransferAttempts {
    /// Records a transfer, which counts as failed until [`Self::record_leader`] names `node`.
    pub fn record_attempt(&mut self, node: NodeId, tick: u64) {
        let backoff = self.0.entry(node).or_default();
        backoff.duration_ticks =
            (2 * backoff.duration_ticks).clamp(MIN_BACKOFF_TICKS, MAX_BACKOFF_TICKS);
        backoff.end_tick = tick + backoff.duration_ticks;
    }

    pub fn record_leader(&mut self, node: NodeId) {
        self.0.remove(&node);
    }

    pub fn count_backoff_ticks(&self, node: NodeId, tick: u64) -> u64 {
        self.0.get(&node).map_or(0, |backoff| backoff.end_tick.saturating_sub(tick))
    }
}
