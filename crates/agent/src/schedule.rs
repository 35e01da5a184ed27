//! Decides when a workload takes a snapshot or a delta, from their cost against the replay that they
//! save. journal/deltas.md has the measurements behind the prices.

use std::{sync::Arc, time::Duration};

use tailfold_protocol::{DeploymentId, InputOffset};

use crate::{
    AgentConfig,
    charge::{Charge, ChargeTotal},
};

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
/// The due snapshots of an agent wait for the bulk budget while they save at most this much replay.
const MAX_DEBT_NS: u64 = 2 * LONG_REPLAY_NS;
/// The time to read, transfer and apply one byte of a delta.
const DELTA_RESTORE_NS_PER_BYTE: u64 = 20;
/// The replay that one byte of a delta must save. Every replica writes the byte several times, and
/// the chain's next snapshot adds as many again.
const DELTA_BYTE_PRICE_NS: u64 = 4000;
/// What a delta has besides its words and timers, in the log and in the store.
const DELTA_OVERHEAD_BYTES: u64 = 64;
/// The replay that one byte of a snapshot must save if no deltas follow it. It is lower, because a
/// takeover repeats that replay.
const SNAPSHOT_BYTE_PRICE_NS: u64 = 300;
/// Deltas that save less replay than this for each byte are no better than snapshots alone.
const MIN_DELTA_SAVING_NS: u64 = 100;
/// Tracking costs a few microseconds for each transaction, so cheaper ones have no deltas.
const MIN_TRACKED_FOLD_NS: u64 = 25_000;

/// Bounds the replay of an agent's workloads together, because a takeover repeats all of it.
#[derive(Clone, Default)]
pub struct ReplayBudget {
    /// Each owner that is among timers, or defers a snapshot for its size, holds a reference. They divide
    /// [`LONG_REPLAY_NS`] equally.
    owners: Arc<()>,
    /// The replay that the snapshots would save which are due and not yet uploaded.
    debt_ns: ChargeTotal,
}

impl ReplayBudget {
    /// The host's own reference takes no share.
    fn compute_share_ns(&self) -> u64 {
        LONG_REPLAY_NS / (Arc::strong_count(&self.owners) as u64 - 1)
    }

    /// Returns whether uploads are urgent, so that they no longer wait for the bulk budget.
    pub fn is_debt_excessive(&self) -> bool {
        self.debt_ns.get_amount() > MAX_DEBT_NS
    }
}

/// The estimated costs of a snapshot of the current state.
pub struct SnapshotCost {
    pub capture_duration: Duration,
    pub restore_duration: Duration,
    pub size_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeltaDecision {
    Wait,
    Take,
    StopTracking,
}

#[derive(Default)]
pub struct SnapshotSchedule {
    /// The offset of the last snapshot that this instance took or declared, or at which it was restored.
    snapshot_offset: InputOffset,
    /// The cost and the number of the transactions since then.
    replay_ns: u64,
    transaction_count: u64,
    /// Those two at the last delta, and the size of the deltas so far.
    delta_replay_ns: u64,
    delta_transaction_count: u64,
    delta_bytes: u64,
    restore_ns: u64,
    /// The part of a capture's cost that the stored bytes do not show.
    scan_ns: u64,
    /// The replay that justifies the CPU time of a snapshot, and that which justifies its bytes.
    threshold_ns: u64,
    priced_threshold_ns: u64,
    next_estimate_ns: u64,
    budget: Option<ReplayBudget>,
    /// The replay between the last snapshot and `snapshot_offset` that no delta covers.
    gap_ns: u64,
    /// Present while a due snapshot waits for its capture.
    debt: Option<Charge>,
    /// The last deployment under which changes were tracked.
    tracked_deployment: Option<DeploymentId>,
}

impl SnapshotSchedule {
    pub fn new(snapshot_offset: InputOffset) -> Self {
        Self { snapshot_offset, ..Self::default() }
    }

    /// Starts the interval after a snapshot at `snapshot_offset`.
    pub fn restart_interval(&mut self, snapshot_offset: InputOffset) {
        let (budget, tracked_deployment) = (self.budget.take(), self.tracked_deployment);
        *self = Self { budget, tracked_deployment, ..Self::new(snapshot_offset) };
    }

    /// Starts the interval of deltas at `offset`, whose snapshot is due and must wait. A restore folds
    /// the inputs before `offset`, and applies the deltas from there.
    pub fn restart_after_gap(&mut self, offset: InputOffset, state_bytes: usize) {
        let gap_ns = self.estimate_debt_ns(state_bytes);
        self.restart_interval(offset);
        self.gap_ns = gap_ns;
    }

    /// Returns how much longer a restore of a state of `state_bytes` takes than with a new snapshot and
    /// a full chain of deltas.
    fn estimate_debt_ns(&self, state_bytes: usize) -> u64 {
        let excess_bytes = self.delta_bytes.saturating_sub(state_bytes as u64);
        self.gap_ns + self.replay_ns - self.delta_replay_ns
            + excess_bytes * DELTA_RESTORE_NS_PER_BYTE
    }

    /// Adds the due snapshot to the agent's debt, or updates its part.
    pub fn update_debt(&mut self, budget: &ReplayBudget, state_bytes: usize) {
        self.debt = Some(budget.debt_ns.add_charge(self.estimate_debt_ns(state_bytes)));
    }

    pub fn take_debt(&mut self) -> Option<Charge> {
        self.debt.take()
    }

    pub fn record_tracking(&mut self, deployment: DeploymentId) {
        self.tracked_deployment = Some(deployment);
    }

    /// Takes or returns a share of `budget`, which is `None` unless the instance is an owner's.
    #[inline]
    pub fn update_budget(&mut self, budget: Option<&ReplayBudget>, is_among_timers: bool) {
        let budget =
            budget.filter(|_| is_among_timers || self.priced_threshold_ns > self.threshold_ns);
        if budget.is_some() != self.budget.is_some() {
            self.budget = budget.cloned();
        }
    }

    #[inline]
    pub fn record_input(&mut self, fold_ns: u64) {
        self.replay_ns += fold_ns + INPUT_READ_NS;
        self.transaction_count += 1;
    }

    /// Raises the cost of recorded inputs, which was `estimated_ns`, to what their `cpu_time` shows.
    pub fn record_cpu_time(&mut self, cpu_time: Duration, estimated_ns: u64) {
        let measured_ns = cpu_time.as_nanos() as u64 / CPU_TIME_DIVISOR;
        self.replay_ns += measured_ns.saturating_sub(estimated_ns);
    }

    pub fn get_mean_fold_ns(&self) -> u64 {
        self.replay_ns / self.transaction_count.max(1)
    }

    /// Refreshes the thresholds if enough inputs have passed. `seed` provides the jitter.
    #[inline]
    pub fn update_threshold(&mut self, seed: u64, estimate_cost: impl FnOnce() -> SnapshotCost) {
        if self.replay_ns < self.next_estimate_ns {
            return;
        }
        let SnapshotCost { capture_duration, restore_duration, size_bytes } = estimate_cost();
        let snapshot_ns = capture_duration.as_nanos() as u64 + SNAPSHOT_OVERHEAD_NS;
        self.restore_ns = restore_duration.as_nanos() as u64 + SNAPSHOT_OVERHEAD_NS;
        self.scan_ns = snapshot_ns.saturating_sub(self.restore_ns);
        let limit_ns = MAX_REPLAY_NS.max(snapshot_ns * MIN_REPLAY_COST_FACTOR);
        let random =
            xxhash_rust::xxh3::xxh3_64_with_seed(&self.snapshot_offset.0.to_le_bytes(), seed);
        let jitter_percent = 75 + random % 50;
        self.threshold_ns = limit_ns.min(snapshot_ns * REPLAY_COST_FACTOR) * jitter_percent / 100;
        self.priced_threshold_ns =
            size_bytes as u64 * SNAPSHOT_BYTE_PRICE_NS * jitter_percent / 100;
        self.next_estimate_ns = self.replay_ns + ESTIMATE_INTERVAL_NS;
        if self.replay_ns < self.threshold_ns {
            self.next_estimate_ns = self.next_estimate_ns.min(self.threshold_ns);
        }
    }

    /// Returns the replay cost between two snapshots that no deltas follow.
    #[inline]
    pub fn get_threshold_ns(&self) -> u64 {
        let share_ns = self.budget.as_ref().map_or(LONG_REPLAY_NS, ReplayBudget::compute_share_ns);
        self.threshold_ns.max(self.priced_threshold_ns.min(share_ns))
    }

    /// Returns whether the transactions are expensive enough for deltas.
    #[inline]
    pub fn is_worth_tracking(&self, config: &AgentConfig) -> bool {
        self.replay_ns > self.transaction_count * MIN_TRACKED_FOLD_NS
            || config.delta_interval_for_tests.is_some()
    }

    /// Returns whether deltas have yet to be tried under `deployment`, and are worth it.
    #[inline]
    pub fn should_try_tracking(&self, config: &AgentConfig, deployment: DeploymentId) -> bool {
        self.is_worth_tracking(config) && self.tracked_deployment != Some(deployment)
    }

    /// Returns whether a snapshot is due for `reason`.
    #[inline]
    pub fn is_due(
        &self,
        config: &AgentConfig,
        offset: InputOffset,
        reason: SnapshotReason,
    ) -> bool {
        let input_count = offset.0 - self.snapshot_offset.0;
        let threshold_ns = match reason {
            SnapshotReason::Replay => self.get_threshold_ns(),
            SnapshotReason::FirstDelta if config.delta_interval_for_tests.is_some() => 0,
            SnapshotReason::FirstDelta => self.threshold_ns.min(MAX_REPLAY_NS),
            SnapshotReason::FullChain => self.scan_ns * REPLAY_COST_FACTOR,
            SnapshotReason::None => u64::MAX,
        };
        input_count >= config.min_snapshot_interval_inputs.max(1)
            && (self.replay_ns >= threshold_ns
                || input_count >= config.max_snapshot_interval_inputs)
    }

    /// Snapshots among timers are rare, because only a restore uses them.
    #[inline]
    pub fn is_due_among_timers(&self, is_tracking: bool) -> bool {
        let replay_ns = self.replay_ns - if is_tracking { self.delta_replay_ns } else { 0 };
        (self.budget.as_ref())
            .is_some_and(|budget| replay_ns >= self.threshold_ns.max(budget.compute_share_ns()))
    }

    /// Judges a delta of `size_bytes` in a state of `state_bytes`. One that `is_urgent` does not wait
    /// until it has saved its price.
    pub fn judge_delta(
        &self,
        config: &AgentConfig,
        size_bytes: usize,
        state_bytes: usize,
        is_urgent: bool,
    ) -> DeltaDecision {
        let (size_bytes, state_bytes) = (size_bytes as u64, state_bytes as u64);
        let price_ns =
            ((size_bytes + DELTA_OVERHEAD_BYTES) * DELTA_BYTE_PRICE_NS).min(MAX_REPLAY_NS);
        let saved_ns = self.replay_ns - self.delta_replay_ns;
        // Snapshots alone would store a large state after each `LONG_REPLAY_NS`.
        let state_count = self.replay_ns as f64 / LONG_REPLAY_NS as f64;
        let allowed_bytes = state_bytes / 2
            + (self.replay_ns / MIN_DELTA_SAVING_NS).max((state_bytes as f64 * state_count) as u64);
        if let Some(interval) = config.delta_interval_for_tests {
            let is_due = self.transaction_count >= self.delta_transaction_count + interval;
            if is_due { DeltaDecision::Take } else { DeltaDecision::Wait }
        } else if self.transaction_count > 0 && !self.is_worth_tracking(config) {
            DeltaDecision::StopTracking
        } else if saved_ns < price_ns
            && !(is_urgent && saved_ns >= size_bytes * MIN_DELTA_SAVING_NS)
        {
            DeltaDecision::Wait
        } else if self.delta_bytes + size_bytes > allowed_bytes {
            DeltaDecision::StopTracking
        } else {
            DeltaDecision::Take
        }
    }

    /// Returns the replay cost that the delta saves.
    pub fn record_delta(&mut self, size_bytes: usize) -> u64 {
        self.delta_bytes += size_bytes as u64;
        self.delta_transaction_count = self.transaction_count;
        self.replay_ns - std::mem::replace(&mut self.delta_replay_ns, self.replay_ns)
    }

    /// Returns whether a restore and the shortest replay that the CPU time of snapshots permits are
    /// too slow. A replay that only saves bytes does not justify a standby's second fold.
    #[inline]
    pub fn is_slow_to_restore(&self, config: &AgentConfig, has_deltas: bool) -> bool {
        let replay_ns = match has_deltas {
            true => 0,
            false => self.threshold_ns + self.replay_ns.saturating_sub(self.get_threshold_ns()),
        };
        (self.restore_ns + replay_ns) / 1000 > config.standby_threshold_us
    }
}

/// What makes a workload's next snapshot due.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SnapshotReason {
    /// It has no deltas, so its replay grows.
    Replay,
    /// Its deltas need a snapshot to start from.
    FirstDelta,
    /// Its deltas have a gap, or have outgrown their snapshot.
    FullChain,
    /// Its deltas suffice.
    None,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_cost(duration: Duration, size_bytes: usize) -> SnapshotCost {
        SnapshotCost { capture_duration: duration, restore_duration: duration, size_bytes }
    }

    /// Returns the replay time at which a snapshot is due, and whether a standby is needed then.
    fn run_until_due(
        (duration, size_bytes): (Duration, usize),
        budget: &ReplayBudget,
        seed: u64,
    ) -> (Duration, bool) {
        let (config, mut schedule) = (AgentConfig::default(), SnapshotSchedule::default());
        for offset in 1.. {
            schedule.record_input(500);
            schedule.update_threshold(seed, || create_cost(duration, size_bytes));
            schedule.update_budget(Some(budget), false);
            if schedule.is_due(&config, InputOffset(offset), SnapshotReason::Replay) {
                break;
            }
        }
        (Duration::from_nanos(schedule.replay_ns), schedule.is_slow_to_restore(&config, false))
    }

    #[test]
    fn bounds_the_replay_of_a_compressible_state_and_varies_it_by_seed() {
        let (cost, budget) = ((Duration::from_millis(5), 1000), ReplayBudget::default());
        let results: Vec<_> = (0..20).map(|seed| run_until_due(cost, &budget, seed)).collect();
        assert!(results.iter().all(|(replay, is_slow)| replay.as_millis() < 50 && !is_slow));
        assert!(results.iter().any(|result| *result != results[0]));
    }

    #[test]
    fn spaces_the_snapshots_of_a_large_state_and_asks_for_a_standby() {
        let (replay, is_slow) =
            run_until_due((Duration::from_millis(500), 1000), &ReplayBudget::default(), 0);
        assert!(replay >= Duration::from_millis(750) && is_slow);
    }

    #[test]
    fn prices_the_bytes_of_a_snapshot_within_the_agents_replay_budget() {
        let (cost, budget) = ((Duration::from_millis(3), 1 << 20), ReplayBudget::default());
        let (replay, is_slow) = run_until_due(cost, &budget, 0);
        assert!((230..400).contains(&replay.as_millis()) && !is_slow, "replay={replay:?}");
        let _other_owners = vec![budget.clone(); 39];
        assert_eq!(run_until_due(cost, &budget, 0).0.as_millis(), 50);
    }

    /// Returns the number of deltas in 1,000 inputs that each change `changed_bytes` of 100 MB, or
    /// `None` if tracking stops.
    fn count_deltas(fold_ns: u64, changed_bytes: usize) -> Option<u32> {
        let (mut schedule, mut size_bytes, mut count) = (SnapshotSchedule::default(), 0, 0);
        for _ in 0..1000 {
            schedule.record_input(fold_ns);
            size_bytes += changed_bytes;
            match schedule.judge_delta(&AgentConfig::default(), size_bytes, 100_000_000, false) {
                DeltaDecision::Wait => {}
                DeltaDecision::Take => {
                    schedule.record_delta(std::mem::take(&mut size_bytes));
                    count += 1;
                }
                DeltaDecision::StopTracking => return None,
            }
        }
        Some(count)
    }

    #[test]
    fn takes_deltas_as_often_as_their_bytes_are_worth() {
        assert_eq!(count_deltas(500_000, 15), Some(1000));
        assert_eq!(count_deltas(500_000, 1000), Some(14));
        assert_eq!(count_deltas(500_000, 500_000), None);
        assert_eq!(count_deltas(1000, 15), None);
    }
}
