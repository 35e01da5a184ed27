//! Measures a log node's links and commits, and decides from them which replica should lead, and
//! how much bulk traffic the node can carry.
//!
//! Each signal has one owner here. Nothing in this crate can affect a result: consensus is safe
//! under any choice of leader and any timing.

mod backoff;
mod bulk_rate;
mod commit_timer;
mod group_view;
mod leadership;
mod led_shards;
mod monitor;
mod own_pauses;
mod packet_loss;
mod peer_delays;
mod proposal_interval;
mod round_trips;
mod silence;
mod succession;

use std::time::Duration;

pub use self::{
    bulk_rate::{BulkController, MeanDelay},
    commit_timer::CommitTimer,
    group_view::{GroupView, PeerView},
    leadership::{LeaderCondition, LeadershipPolicy},
    led_shards::LedShards,
    monitor::Monitor,
    peer_delays::PeerDelays,
    proposal_interval::{NodeInputRate, ProposalInterval},
    succession::{Succession, compute_timeouts},
};

/// The heartbeat interval, and the unit of every replication timeout. Ticks that a stalled process
/// missed are skipped, so its own pause does not count as its peers' silence.
pub const TICK: Duration = Duration::from_millis(1000 / TICKS_PER_SECOND);
pub const TICKS_PER_SECOND: u64 = 20;
