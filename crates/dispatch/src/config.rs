//! The settings of a shard's dispatcher.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailfold_protocol::delay::TimeoutPolicy;

/// How workloads leave an agent that stops answering. journal/takeover-policy.md compares them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TakeoverPolicy {
    /// Hedging, and a standby for each workload that is slow to restore.
    #[default]
    StandbysByCost,
    /// Removes the restore from every takeover. Off because it doubles the agents' fold time and
    /// memory. Use it when many workloads are each just too cheap for a standby.
    StandbysForAll,
    /// Saves the standbys' memory. Off because a large workload then stalls for its whole
    /// restore. Use it when a second copy of large states does not fit.
    HedgingOnly,
    /// Never duplicates work. Off because a frozen agent stalls its workloads for the whole
    /// lease. Use it when agents routinely pause for longer than the hedge timeout.
    LeaseOnly,
    /// Two agents own every workload, and leases never expire. It shows that the step condition
    /// alone keeps outputs correct, and has no use in production.
    TwoOwnersForTests,
}

impl TakeoverPolicy {
    pub(crate) fn is_hedging(self) -> bool {
        !matches!(self, Self::LeaseOnly | Self::TwoOwnersForTests)
    }

    pub(crate) fn requires_standby(self, is_slow_to_restore: bool) -> bool {
        self == Self::StandbysForAll || (self == Self::StandbysByCost && is_slow_to_restore)
    }
}

/// The table `[tuning.dispatch]` of a node's configuration file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DispatchConfig {
    pub takeover_policy: TakeoverPolicy,
    /// The mean CPU time of an input from which an application uses all of a shard's agents. Below it,
    /// the frames and wake-ups of further agents cost more than the inputs. 0 makes each takeover
    /// smaller for about half as much CPU time again; see journal/active-agents.md.
    pub expensive_input_us: u32,
    /// A fixed time for which an agent may leave inputs unanswered before its successors get them.
    /// With 0, it follows each agent's answer times. journal/adaptive-timeouts.md compares the two.
    pub hedge_timeout_ms: u64,
    /// The time without a report after which an agent loses its lease.
    pub lease_timeout_ms: u64,
    /// The number of agents that a shard uses when the cluster has few.
    pub min_agents_per_shard: usize,
    /// The unacknowledged bytes per agent above which inputs are skipped.
    pub window_bytes: u64,
    /// The age at which a snapshot with later inputs is replaced regardless of replay cost. A
    /// quarter of the audit horizon applies if that is shorter.
    pub max_snapshot_age_ms: u64,
    /// The number of checkpoints after which a small snapshot with later inputs is replaced. 0 saves
    /// those snapshots and lengthens takeovers; see journal/fragmented-replays.md.
    pub max_snapshot_age_checkpoints: usize,
}

impl Default for DispatchConfig {
    fn default() -> Self {
        Self {
            takeover_policy: TakeoverPolicy::default(),
            expensive_input_us: 40,
            hedge_timeout_ms: 0,
            lease_timeout_ms: 2000,
            min_agents_per_shard: 3,
            window_bytes: 4 << 20,
            max_snapshot_age_ms: 60 * 60 * 1000,
            max_snapshot_age_checkpoints: 4,
        }
    }
}

impl DispatchConfig {
    pub(crate) fn get_hedge_policy(&self) -> TimeoutPolicy {
        match self.hedge_timeout_ms {
            0 => TimeoutPolicy {
                min: Duration::from_millis(20),
                initial: Duration::from_millis(100),
                max: Duration::from_millis(250),
                min_outage: Duration::from_millis(150),
                factor: 2,
            },
            timeout_ms => TimeoutPolicy::from_fixed_timeout(Duration::from_millis(timeout_ms)),
        }
    }

    pub(crate) fn get_lease_timeout(&self) -> Duration {
        Duration::from_millis(self.lease_timeout_ms)
    }
}
