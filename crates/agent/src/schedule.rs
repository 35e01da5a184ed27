//! Decides when a workload takes a snapshot, from its replay cost against its snapshot cost.

use std::{sync::Arc, time::Duration};

use tailfold_protocol::InputOffset;

use crate::AgentConfig;

/// The cost of replicating and storing a snapshot, whatever its size.
const SNAPSHOT_OVERHEAD_NS: u64 = 50_000;
/// A snapshot is due when replay costs this many times as much.
const REPLAY_COST_FACTOR: u64 = 4;
/// Keeps an audit query's replay near this bound while snapshots are cheap enough.
const MAX_REPLAY_NS: u64 = 35_000_000;
/// Snapshots of a large state are still this many times their own cost apart.
const MIN_REPLAY_COST_FACTOR: u64 = 2;
/// The state can grow, so the snapshot cost is estimated again after this much replay cost.
const ESTIMATE_INTERVAL_NS: u64 = 2_000_000;
/// The time to read one input from a shard's store and deliver it.
const INPUT_READ_NS: u64 = 500;
/// Measured CPU time is divided by this, so that a slower processor keeps the estimated schedule.
const CPU_TIME_DIVISOR: u64 = 2;
/// A takeover avoids more replay than this where that takes an exception from the schedule.
pub const LONG_REPLAY_NS: u64 = 2_000_000_000;

/// The [`LONG_REPLAY_NS`] that an agent's owners among timers divide equally, because a takeover
/// repeats the timers of all of them. Each holds a reference until its series or its instance ends.
#[derive(Clone, Default)]
pub struct TimerReplayBudget(Arc<()>);

impl TimerReplayBudget {
    /// The host's own reference takes no share.
    fn compute_share_ns(&self) -> u64 {
        LONG_REPLAY_NS / (Arc::strong_count(&self.0) as u64 - 1)
    }
}

#[derive(Default)]
pub struct SnapshotSchedule {
    /// The offset of the last snapshot that this instance took, declared or was restored from.
    snapshot_offset: InputOffset,
    replay_ns: u64,
    snapshot_ns: u64,
    threshold_ns: u64,
    next_estimate_ns: u64,
    timer_budget: Option<TimerReplayBudget>,
}

impl SnapshotSchedule {
    pub fn new(snapshot_offset: InputOffset) -> Self {
        Self { snapshot_offset, ..Self::default() }
    }

    /// Starts the interval after a snapshot at `snapshot_offset`.
    pub fn restart_interval(&mut self, snapshot_offset: InputOffset) {
        *self = Self { timer_budget: self.timer_budget.take(), ..Self::new(snapshot_offset) };
    }

    /// `budget` is `None` unless the instance is an owner's and is among timers.
    #[inline]
    pub fn set_timer_budget(&mut self, budget: Option<&TimerReplayBudget>) {
        self.timer_budget = budget.cloned();
    }

    #[inline]
    pub fn record_input(&mut self, fold_ns: u64) {
        self.replay_ns += fold_ns + INPUT_READ_NS;
    }

    /// Raises the cost of recorded inputs, which was `estimated_ns`, to what their `cpu_time` shows.
    pub fn record_cpu_time(&mut self, cpu_time: Duration, estimated_ns: u64) {
        let measured_ns = cpu_time.as_nanos() as u64 / CPU_TIME_DIVISOR;
        self.replay_ns += measured_ns.saturating_sub(estimated_ns);
    }

    /// Refreshes the threshold if enough inputs have passed. `seed` provides the jitter.
    #[inline]
    pub fn update_threshold(&mut self, seed: u64, estimate_snapshot: impl FnOnce() -> Duration) {
        if self.replay_ns < self.next_estimate_ns {
            return;
        }
        self.snapshot_ns = estimate_snapshot().as_nanos() as u64 + SNAPSHOT_OVERHEAD_NS;
        let limit_ns = MAX_REPLAY_NS.max(self.snapshot_ns * MIN_REPLAY_COST_FACTOR);
        let random =
            xxhash_rust::xxh3::xxh3_64_with_seed(&self.snapshot_offset.0.to_le_bytes(), seed);
        let jitter_percent = 75 + random % 50;
        self.threshold_ns =
            limit_ns.min(self.snapshot_ns * REPLAY_COST_FACTOR) * jitter_percent / 100;
        self.next_estimate_ns = self.replay_ns + ESTIMATE_INTERVAL_NS;
        if self.replay_ns < self.threshold_ns {
            self.next_estimate_ns = self.next_estimate_ns.min(self.threshold_ns);
        }
    }

    #[inline]
    pub fn is_due(&self, config: &AgentConfig, offset: InputOffset) -> bool {
        let input_count = offset.0 - self.snapshot_offset.0;
        input_count >= config.min_snapshot_interval_inputs.max(1)
            && (self.replay_ns >= self.threshold_ns
                || input_count >= config.max_snapshot_interval_inputs)
    }

    /// Snapshots among timers are rare, because only a restore uses them.
    #[inline]
    pub fn is_due_among_timers(&self) -> bool {
        (self.timer_budget.as_ref()).is_some_and(|budget| {
            self.replay_ns >= self.threshold_ns.max(budget.compute_share_ns())
        })
    }

    /// Returns the replay cost between two snapshots.
    #[inline]
    pub fn get_threshold_ns(&self) -> u64 {
        self.threshold_ns
    }

    /// Returns whether a restore and the longest replay before the next snapshot are too slow.
    #[inline]
    pub fn is_slow_to_restore(&self, config: &AgentConfig) -> bool {
        (self.snapshot_ns + self.replay_ns.max(self.threshold_ns)) / 1000
            > config.standby_threshold_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the replay time at which a snapshot is due, and whether a standby is needed then.
    fn run_until_due(snapshot_duration: Duration, seed: u64) -> (Duration, bool) {
        let (config, mut schedule) = (AgentConfig::default(), SnapshotSchedule::default());
        for offset in 1.. {
            schedule.record_input(500);
            schedule.update_threshold(seed, || snapshot_duration);
            if schedule.is_due(&config, InputOffset(offset)) {
                break;
            }
        }
        (Duration::from_nanos(schedule.replay_ns), schedule.is_slow_to_restore(&config))
    }

    #[test]
    fn bounds_the_replay_of_a_medium_state_and_varies_it_by_seed() {
        let results: Vec<_> =
            (0..20).map(|seed| run_until_due(Duration::from_millis(5), seed)).collect();
        assert!(results.iter().all(|(replay, is_slow)| replay.as_millis() < 50 && !is_slow));
        assert!(results.iter().any(|result| *result != results[0]));
    }

    #[test]
    fn spaces_the_snapshots_of_a_large_state_and_asks_for_a_standby() {
        let (replay, is_slow) = run_until_due(Duration::from_millis(500), 0);
        assert!(replay >= Duration::from_millis(750) && is_slow);
    }
}
